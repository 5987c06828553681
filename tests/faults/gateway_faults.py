"""Faults of gateways, and wrong addresses in the stores' views."""

import contextlib
import functools
import signal
import time

from fedbandit.admin.client import UnavailableError
from fedbandit.coordinator.operator_changes.changes import SetGateway, SetStoreUrls
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.server.deployment import find_free_ports
from fedbandit.server.gateway.link import MAX_OUTAGE_S
from fedbandit.server.http import hash_token
from tests.faults import events
from tests.faults.cluster import Part
from tests.faults.fault import Fault, Requirement, define_fault, enter_all
from tests.faults.operator_faults import open_session
from tests.faults.schedule import RECOVERY_TIMEOUT_S

GATEWAY_FAULTS: list[Fault] = []
WRONG_URL_COUNT = 5
REVOKED_S = 2.5

define_gateway_fault = functools.partial(define_fault, GATEWAY_FAULTS, Requirement.GATEWAYS)


def _choose_gateway(system, random_source):
    return random_source.choice(system.gateways.replicas)


def _cut_links(system, gateway, replicas):
    network = system.gateways.network
    return enter_all(network.drop_packets_between(gateway.config.host, each.config.host) for each in replicas)


def _apply_after_round(system, change, on_start=lambda: None) -> None:
    """Another fault of the round can keep the cluster without a quorum until it is healed."""

    def apply_change():
        on_start()
        open_session(system, RECOVERY_TIMEOUT_S).apply_change(change)

    system.deferred_repairs.append(apply_change)


@define_gateway_fault()
def kill_gateway(system, random_source):
    with (gateway := _choose_gateway(system, random_source)).stop():
        yield str(gateway)


@define_gateway_fault()
def kill_all_gateways(system, random_source):
    with enter_all(gateway.stop() for gateway in system.gateways.replicas):
        yield ""


@define_gateway_fault()
def kill_gateway_workers(system, random_source):
    (gateway := _choose_gateway(system, random_source)).send_signal(Part.WORKERS, signal.SIGKILL)
    yield str(gateway)


@define_gateway_fault()
def terminate_gateway(system, random_source):
    (gateway := _choose_gateway(system, random_source)).send_signal(Part.CORE, signal.SIGTERM)
    yield str(gateway)


@define_gateway_fault()
def pause_gateway(system, random_source):
    """It resumes with reports and replies from before the pause."""
    with (gateway := _choose_gateway(system, random_source)).pause(Part.ALL):
        yield str(gateway)


@define_gateway_fault(Requirement.NAMESPACES)
def cut_gateway_from_cores(system, random_source):
    """It keeps accepting stores. Half of the cuts outlast its wait for another replica."""
    gateway, extra_s = _choose_gateway(system, random_source), random_source.choice([0, MAX_OUTAGE_S])
    with _cut_links(system, gateway, system.cluster.replicas):
        time.sleep(extra_s)
        yield f"{gateway}, {extra_s} s earlier"


@define_gateway_fault(Requirement.NAMESPACES, Requirement.REPLICAS, Requirement.PEERS)
def leave_gateway_with_stale_replica(system, random_source):
    """A site is cut off: the gateway reaches only one replica, which reaches no other."""
    gateway = _choose_gateway(system, random_source)
    stale, *others = random_source.sample(system.cluster.replicas, len(system.cluster.replicas))
    with _cut_links(system, gateway, others), _cut_links(system, stale, others):
        yield f"{gateway} and {stale}"


@contextlib.contextmanager
def disconnect_site(system, index: int):
    """Site N has replica N and gateway N. With namespaces, nobody receives a reset."""
    with contextlib.ExitStack() as stack:
        for cluster in (system.cluster, system.gateways):
            if cluster.network:
                stack.enter_context(cluster.network.drop_packets_of(index))
            stack.enter_context(cluster.replicas[index].stop())
        yield


@define_gateway_fault(Requirement.REPLICAS, Requirement.PEERS)
def lose_site(system, random_source):
    index = random_source.randrange(min(len(system.cluster.replicas), len(system.gateways.replicas)))
    with disconnect_site(system, index):
        yield f"{system.cluster.replicas[index]} and {system.gateways.replicas[index]}"


@define_gateway_fault(exclusion_group="gateway token")
def revoke_gateway(system, random_source):
    """It keeps running with its token, which is registered again after the round."""
    config, revoked_s = _choose_gateway(system, random_source).config, None

    def record_revocation():
        if revoked_s is not None:
            system.writer.write(events.GatewayRevoked(time.time(), revoked_s, config.url))

    _apply_after_round(
        system, SetGateway(config.name, Gateway(config.url, hash_token(config.token))), record_revocation
    )
    try:
        open_session(system).apply_change(SetGateway(config.name, None))
    except UnavailableError:
        yield f"{config.name}, unconfirmed"
    else:
        revoked_s = time.time()
        time.sleep(REVOKED_S)
        yield config.name


@define_gateway_fault(exclusion_group="addresses")
def publish_wrong_addresses(system, random_source):
    """Nothing listens on them, so a store learns the correction only through the URLs of its store.toml."""
    first_port = find_free_ports(WRONG_URL_COUNT)
    urls = tuple(f"https://127.0.0.1:{first_port + index}" for index in range(WRONG_URL_COUNT))
    _apply_after_round(system, SetStoreUrls(()))
    try:
        open_session(system).apply_change(SetStoreUrls(urls))
    except UnavailableError:
        yield "unconfirmed"
    else:
        yield ""
