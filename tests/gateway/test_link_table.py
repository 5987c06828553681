"""What the core grants to the gateways' links, and what it reports about them."""

import math
from collections import Counter

import msgspec
from msgspec.structs import replace

from fedbandit.admin.health import ReplicaReport, is_degraded
from fedbandit.coordinator.serving.gateway_links import GatewayLinkTable
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.protocol.codec import decode_message, load_toml
from fedbandit.server.core_link import MAX_FORWARDED_HOLD_COUNT
from fedbandit.server.gateway.config import GatewayConfig
from fedbandit.server.gateway.messages import Grant, LinkCheck, WorkerLoad
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH
from fedbandit.server.replica_status import ReplicaStatus
from tests.admin.harness import run_chain
from tests.gateway.harness import run_gateways
from tests.waiting import wait_until


def test_idle_links_do_not_narrow_the_window_of_busy_ones():
    def list_windows(open_counts):
        for _ in range(2):
            checks = [LinkCheck(bytes([x]), bytes(32), "1", 0, WorkerLoad(0, {}), n) for x, n in enumerate(open_counts)]
            grants = [decode_message(table.answer_check(check, gateways).body, Grant) for check in checks]
        return [grant.window.request_count for grant in grants]

    table, gateways = GatewayLinkTable(Counter()), {"west": Gateway("https://west:1", bytes(32))}
    assert list_windows([1_000] * 20) == [MAX_CORE_QUEUE_LENGTH // 20] * 20
    assert list_windows([1_000] * 2 + [1] * 18)[:2] == [MAX_CORE_QUEUE_LENGTH // 2] * 2


def test_link_with_more_holds_may_forward_more_of_them(monkeypatch):
    def list_windows(held_counts):
        for _ in range(2):
            checks = [LinkCheck(bytes([x]), bytes(32), "1", 0, WorkerLoad(n, {})) for x, n in enumerate(held_counts)]
            grants = [decode_message(table.answer_check(check, gateways).body, Grant) for check in checks]
        return [grant.window.hold_count for grant in grants]

    monkeypatch.setattr("fedbandit.coordinator.serving.gateway_links.LINK_EXPIRY_S", math.inf)
    table, gateways = GatewayLinkTable(Counter()), {"west": Gateway("https://west:1", bytes(32))}
    even_count = MAX_FORWARDED_HOLD_COUNT // 20
    windows = list_windows([10_000, 0] + [1_300] * 18)
    assert windows[0] > 3 * even_count and min(windows) == even_count // 2
    assert sum(windows) <= MAX_FORWARDED_HOLD_COUNT + len(windows)
    assert list_windows([700] * 20) == list_windows([0] * 20) == [even_count] * 20


def test_status_warns_of_a_gateway_that_lacks_a_replica(tmp_path):
    with run_chain(tmp_path, replica_count=3) as chain, run_gateways(chain.deployment) as gateways:
        assert "lacks" not in chain.run_command("status", "--wait", 60)
        gateways.kill_replica(0)
        config = load_toml(gateways.config_paths[0], GatewayConfig)
        gateways.config_paths[0].write_bytes(msgspec.toml.encode(replace(config, replicas=config.replicas[:1])))
        gateways.start_replica(0)
        warning = "the gateway.toml of gateway-1 lacks 2 of the replicas"
        wait_until(lambda: warning in chain.run_command("status", "--wait", 60))
        assert warning in chain.run_command("gateways", "list")


def test_status_warns_of_a_gateway_with_the_old_host_of_a_replica(tmp_path):
    with run_chain(tmp_path, replica_count=3) as chain, run_gateways(chain.deployment) as gateways:
        gateways.kill_replica(0)
        config = load_toml(gateways.config_paths[0], GatewayConfig)
        replicas = (*config.replicas[:2], replace(config.replicas[2], host="127.0.0.2"))
        gateways.config_paths[0].write_bytes(msgspec.toml.encode(replace(config, replicas=replicas)))
        gateways.start_replica(0)
        warning = "the gateway.toml of gateway-1 lacks 1 of the replicas"
        wait_until(lambda: warning in chain.run_command("status", "--wait", 60))


def test_one_stalled_worker_fails_the_status():
    table, gateways = GatewayLinkTable(Counter()), {"west": Gateway("https://west:1", bytes(32))}

    def is_cluster_degraded(stalled_flags):
        for index, is_stalled in enumerate(stalled_flags):
            load = WorkerLoad(0, {}, is_stalled)
            table.answer_check(LinkCheck(bytes([index]), bytes(32), "1", math.inf, load), gateways)
        status = ReplicaStatus("replica-1", True, True, "", 1, 0, 0, gateways=table.describe_gateways(gateways))
        return is_degraded([ReplicaReport("https://replica-1:1", True, status)])

    assert is_cluster_degraded([False, True]) and not is_cluster_degraded([False, False])
