"""Asks every replica for its own status."""

import functools
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from msgspec.structs import replace

from fedbandit.admin.client import RETRY_DELAY_S, ConfigT, ServiceClient, UnavailableError, decode_body
from fedbandit.protocol.refusals import RefusedError
from fedbandit.server.replica_status import REPLICA_PATH, GatewayLinks, ReplicaStatus
from fedbandit.server.routes import HEALTH_PATH, READY_PATH

PROBE_TIMEOUT_S = 5.0


@dataclass(frozen=True)
class ReplicaReport:
    url: str
    is_running: bool
    status: ReplicaStatus | None
    error: str | None = None
    clock_lead_s: float = 0.0
    """The replica's clock minus this machine's."""

    @property
    def is_available(self) -> bool:
        return self.status is not None and self.status.is_available


def probe_replicas(client: ServiceClient[ConfigT]) -> list[ReplicaReport]:
    with ThreadPoolExecutor(len(client.config.replica_urls)) as executor:
        return list(executor.map(functools.partial(_probe_replica, client), client.config.replica_urls))


def wait_for_replicas(client: ServiceClient[ConfigT], timeout_s: float) -> list[ReplicaReport]:
    """Return the reports as soon as every replica is available and every gateway connected, or after `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    reports = probe_replicas(client)
    while is_degraded(reports) and time.monotonic() < deadline_s:
        time.sleep(RETRY_DELAY_S)
        reports = probe_replicas(client)
    return reports


def is_degraded(reports: Sequence[ReplicaReport]) -> bool:
    if any(not each.worker_count or each.stalled_count or has_expired(each) for each in combine_gateways(reports)):
        return True
    return bool(count_unlisted_replicas(reports)) or not all(report.is_available for report in reports)


def has_expired(gateway: GatewayLinks) -> bool:
    """Its link needs only its token, but stores refuse its certificate."""
    return gateway.certificate_expiry_s is not None and gateway.certificate_expiry_s < time.time()


def count_unlisted_replicas(reports: Sequence[ReplicaReport]) -> int:
    """Return how many of the cluster's replicas no URL stands for. Two URLs can reach one replica."""
    statuses = [report.status for report in reports if report.status is not None]
    listed_count = len({status.name for status in statuses}) + len(reports) - len(statuses)
    return max([0, *(status.replica_count - listed_count for status in statuses)])


def combine_gateways(reports: Sequence[ReplicaReport], urls: Mapping[str, str] | None = None) -> list[GatewayLinks]:
    """Sum each gateway's links to all replicas. `urls` has the gateways by name; by default, the newest replica's."""
    statuses = [report.status for report in reports if report.status is not None and report.is_available]
    if urls is None:
        newest = max(statuses, key=lambda status: (status.epoch or 0, status.position), default=None)
        urls = {} if newest is None else {each.name: each.url for each in newest.gateways}
    gateways = {name: GatewayLinks(name, url) for name, url in sorted(urls.items())}
    for links in (each for status in statuses for each in status.gateways):
        if links.worker_count and (total := gateways.get(links.name)) is not None:
            worker_count, held_count = total.worker_count + links.worker_count, total.held_count + links.held_count
            missing_count = max(total.missing_replica_count, _count_missing_replicas(links, statuses))
            gateways[links.name] = replace(
                links,
                worker_count=worker_count,
                held_count=held_count,
                missing_replica_count=missing_count,
                stalled_count=total.stalled_count + links.stalled_count,
            )
    return list(gateways.values())


def _count_missing_replicas(links: GatewayLinks, statuses: Sequence[ReplicaStatus]) -> int:
    """An available replica is missing if the gateway lacks its host. Those that are down count only by their number."""
    if not links.replica_hosts:
        return 0
    missing_hosts = Counter(status.host for status in statuses if status.host) - Counter(links.replica_hosts)
    return max(missing_hosts.total(), max(status.replica_count for status in statuses) - len(links.replica_hosts))


def _probe_replica(client: ServiceClient[ConfigT], url: str) -> ReplicaReport:
    send_request = functools.partial(client.send_to_replica, url, timeout_s=PROBE_TIMEOUT_S)
    is_running, refusal = False, None
    try:
        try:
            content = send_request(REPLICA_PATH)
        except (UnavailableError, RefusedError) as error:
            refusal = error if isinstance(error, RefusedError) else None
            # A replica without its state cannot check the token, and one that is replaying its log checks it against
            # an earlier token. The readiness probe either says what it waits for, or confirms that it has caught up.
            send_request(HEALTH_PATH)
            is_running = True
            send_request(READY_PATH)
            content = send_request(REPLICA_PATH)
    except UnavailableError as error:
        advice = "" if refusal is None else f". Unless its state is outdated, {refusal}"
        return ReplicaReport(url, is_running, None, f"{error}{advice}")
    status = decode_body(content, ReplicaStatus)
    return ReplicaReport(
        url, True, status, clock_lead_s=0.0 if status.clock_s is None else status.clock_s - time.time()
    )
