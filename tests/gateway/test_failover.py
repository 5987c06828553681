"""A gateway's link to fake replicas on loopback."""

import asyncio
import contextlib
import ssl
import typing

import msgspec
import pytest
import uvloop

from benchmarks.storm.packet_loss import drop_packets
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.server.channel import Channel
from fedbandit.server.config import load_replica_config
from fedbandit.server.core_link import Window
from fedbandit.server.gateway import link as link_module
from fedbandit.server.gateway.config import ReplicaAddress
from fedbandit.server.gateway.messages import PING_PATH, Grant, Hello, RelayedRequest
from fedbandit.server.hold_messages import HoldQuery, Revision
from fedbandit.server.http import HELD_RESPONSE, HttpRequest, Response
from tests.waiting import TIMEOUT_S

WINDOW = Window(2, 1)


class FakeReplica:
    """Grants `WINDOW` unless it is silent, and leaves the requests open."""

    def __init__(self):
        self.request_ids, self.channel, self.is_silent = [], None, False
        self.is_core_frozen = False
        """If set, pings get responses, but no grant is sent."""

    def accept_link(self):
        self.request_ids, self.channel = [], Channel(tuple[int, typing.Any], self._receive_message)
        return self.channel

    def set_power(self, has_power):
        self.is_silent = not has_power
        drop_packets(self.channel._transport.get_extra_info("socket"), is_dropping=not has_power)

    def _receive_message(self, message):
        if message[1][0] == Hello.__struct_config__.tag:
            self._send_grants(self.channel)
        elif message[1][1] == PING_PATH:
            if not self.is_silent:
                self.channel.send((message[0], Response(404)))
        else:
            self.request_ids.append(message[0])

    def _send_grants(self, channel):
        if not (self.is_silent or self.is_core_frozen or channel.closed.is_set()):
            channel.send(Grant(WINDOW))
            asyncio.get_running_loop().call_later(0.02, self._send_grants, channel)


async def wait_until(is_done):
    while not is_done():
        await asyncio.sleep(0.005)


def run_with_link(scenario, replica_count=2):
    """`scenario` starts with five open requests, whose IDs are 0 to 4."""

    async def run_scenario():
        replicas, addresses, statuses = [FakeReplica() for _ in range(replica_count)], [], {}
        async with contextlib.AsyncExitStack() as stack:
            for replica in replicas:
                server = await asyncio.get_running_loop().create_server(replica.accept_link, "127.0.0.1", 0)
                stack.callback(server.close)
                addresses.append(ReplicaAddress(*server.sockets[0].getsockname()))
            link = link_module.RemoteCoreLink(addresses, None, Hello(1, "token", "1", 0))
            stack.callback(asyncio.create_task(link.run()).cancel)
            await wait_until(lambda: link.window == WINDOW)
            for index in range(5):
                link.forward(
                    RelayedRequest("/v4/view", b"", b""), lambda each, key=index: statuses.update({key: each.status})
                )
            await wait_until(lambda: replicas[0].request_ids)
            await scenario(link, *replicas, statuses)
            for replica in replicas:
                if replica.channel is not None:
                    replica.channel.close()
            await asyncio.sleep(0)

    asyncio.run(asyncio.wait_for(run_scenario(), TIMEOUT_S))


def test_window_limits_requests_but_neither_a_query_nor_held_uploads(monkeypatch):
    async def check_window(link, first, second, statuses):
        link.forward(HoldQuery(Revision(1, 0, 0), [], False), print)
        await wait_until(lambda: 5 in first.request_ids)
        assert first.request_ids == [0, 1, 5] and link.get_queue_length() == 6
        first.channel.send((0, Response(200)))
        first.channel.send((1, HELD_RESPONSE))
        await wait_until(lambda: len(first.request_ids) > 3)
        assert first.request_ids == [0, 1, 5, 2] and statuses == {0: 200} and link.get_held_count() == 1

    monkeypatch.setattr(link_module, "MAX_STALLED_INTERVAL_COUNT", 10_000)
    run_with_link(check_window)


def test_open_requests_move_from_a_silent_replica_and_return_to_the_preferred_one(monkeypatch):
    async def check_failover(link, first, second, statuses):
        first.is_silent = True
        await wait_until(lambda: second.request_ids == [0, 1])
        second.channel.send((0, Response(200)))
        await wait_until(lambda: statuses)
        first.is_silent = False
        await wait_until(lambda: first.request_ids == [1, 2])
        assert statuses == {0: 200}

    monkeypatch.setattr(link_module, "MAX_STALLED_INTERVAL_COUNT", 10_000)
    monkeypatch.setattr(link_module, "STABLE_LINK_S", 0.1)
    run_with_link(check_failover)


def test_open_requests_move_before_the_silence_timeout_from_a_replica_without_power(monkeypatch):
    async def check_failover(link, first, second, statuses):
        first.set_power(False)
        await wait_until(lambda: second.request_ids == [0, 1])

    for name in ("MAX_SILENT_INTERVAL_COUNT", "MAX_STALLED_INTERVAL_COUNT"):
        monkeypatch.setattr(link_module, name, 10_000)
    run_with_link(check_failover)


def test_link_stays_if_its_replica_answers_before_the_other_one(monkeypatch):
    async def check_link(link, first, second, statuses):
        first.set_power(False)
        second.is_silent = True
        await wait_until(lambda: second.channel)
        first.set_power(True)
        first.channel.send((0, Response(200)))
        first._send_grants(first.channel)
        await wait_until(lambda: statuses)
        second.is_silent = False
        second._send_grants(spare := second.channel)
        await spare.closed.wait()
        await wait_until(lambda: first.request_ids == [0, 1, 2])
        assert not second.request_ids and not first.channel.closed.is_set()

    for name in ("CONNECT_TIMEOUT_S", "MAX_SILENT_INTERVAL_COUNT", "MAX_STALLED_INTERVAL_COUNT"):
        monkeypatch.setattr(link_module, name, 10_000)
    run_with_link(check_link)


@pytest.mark.parametrize("cause", ["busy worker", "congestion"])
def test_link_does_not_move_early_from_a_busy_worker_or_on_a_congested_path(monkeypatch, cause):
    async def check_link(link, first, second, statuses):
        if cause == "congestion":
            monkeypatch.setattr(link._congestion, "end_ping", lambda: None)
            link._congestion.request_count = 100
            first.set_power(False)
        first.is_silent = True
        await wait_until(lambda: link._connection.silent_count > 3 * link_module.MAX_UNREACHABLE_INTERVAL_COUNT)
        assert second.channel is None

    for name in ("MAX_SILENT_INTERVAL_COUNT", "MAX_STALLED_INTERVAL_COUNT"):
        monkeypatch.setattr(link_module, name, 10_000)
    run_with_link(check_link)


def test_silent_replicas_do_not_delay_the_failover_by_their_connection_timeout(monkeypatch):
    async def check_failover(link, *arguments):
        *replicas, _ = arguments
        for target in (replicas[2], replicas[0], replicas[1]):
            for replica in replicas:
                replica.is_silent, replica.request_ids = replica is not target, []
            await wait_until(lambda target=target: target.request_ids == [0, 1])

    for name in ("CONNECT_TIMEOUT_S", "MAX_OUTAGE_S", "MAX_STALLED_INTERVAL_COUNT"):
        monkeypatch.setattr(link_module, name, 10_000)
    monkeypatch.setattr(link_module, "MAX_TIMEOUT_FACTOR", 1)
    run_with_link(check_failover, replica_count=3)


def test_open_requests_move_from_a_replica_that_grants_and_does_not_answer():
    async def check_failover(link, first, second, statuses):
        await wait_until(lambda: second.request_ids == [0, 1])
        assert not statuses

    run_with_link(check_failover)


def test_gateway_leaves_a_replica_that_answers_pings_and_sends_no_grant(monkeypatch):
    async def check_failover(link, first, second, statuses):
        first.is_core_frozen = True
        await wait_until(lambda: second.request_ids == [0, 1])
        assert not statuses

    monkeypatch.setattr(link_module, "MAX_STALLED_INTERVAL_COUNT", 10_000)  # As for a link without open requests.
    run_with_link(check_failover)


def test_gateway_without_a_replica_refuses_its_requests_and_is_not_ready(monkeypatch):
    async def check_outage(link, first, second, statuses):
        first.is_silent = second.is_silent = True
        await wait_until(lambda: statuses)
        link.forward(HttpRequest("GET", "/readyz", "", b"", b""), lambda each: statuses.update(ready=each.status))
        await wait_until(lambda: "ready" in statuses)
        assert list(statuses.values()) == [503] * 6 and link.get_queue_length() == 0

    monkeypatch.setattr(link_module, "MAX_OUTAGE_S", 0.2)
    run_with_link(check_outage)


async def get_readiness(link):
    link.forward(HttpRequest("GET", "/readyz", "", b"", b""), (response := asyncio.Future()).set_result)
    return (await response).status


def test_response_that_arrives_slowly_keeps_the_link(monkeypatch):
    async def check_link(link, first, second, statuses):
        first.is_silent = True
        await asyncio.sleep(0)
        frame = msgspec.msgpack.encode([(0, Response(200, bytes(200)))])
        for byte in len(frame).to_bytes(4) + frame:
            first.channel._transport.write(bytes([byte]))
            await asyncio.sleep(0.01)
        await wait_until(lambda: statuses)
        assert statuses == {0: 200} and second.channel is None

    monkeypatch.setattr(link_module, "MAX_SILENT_INTERVAL_COUNT", 10_000)
    run_with_link(check_link)


def test_gateway_whose_requests_get_no_response_is_not_ready_until_they_expire(monkeypatch):
    async def check_expiry(link, first, second, statuses):
        assert await get_readiness(link) == 200
        await wait_until(lambda: link.is_stalled)
        assert await get_readiness(link) == 503 and not statuses
        monkeypatch.setattr(link_module, "MAX_REQUEST_AGE_S", 0)
        await wait_until(lambda: len(statuses) == 5 and not link.is_stalled)
        assert set(statuses.values()) == {503} and await get_readiness(link) == 200

    monkeypatch.setattr(link_module, "MAX_READY_INTERVAL_COUNT", 20)
    monkeypatch.setattr(link_module, "MAX_TIMEOUT_FACTOR", 1)
    run_with_link(check_expiry)


def test_timeouts_return_to_their_minimum_after_one_stable_period(monkeypatch):
    async def check_factor(link, first, second, statuses):
        link._timeout_factor, factors = link_module.MAX_TIMEOUT_FACTOR, set()
        await wait_until(lambda: factors.add(link._timeout_factor) or link._timeout_factor == 1)
        assert factors == {1, link_module.MAX_TIMEOUT_FACTOR}

    for name in ("MAX_SILENT_INTERVAL_COUNT", "MAX_STALLED_INTERVAL_COUNT"):
        monkeypatch.setattr(link_module, name, 10_000)
    monkeypatch.setattr(link_module, "STABLE_LINK_S", 0.1)
    run_with_link(check_factor)


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_interval_is_counted_in_every_iteration_while_a_tls_link_closes(tmp_path, run):
    async def close_link():
        loop, replica = asyncio.get_running_loop(), FakeReplica()
        server = await loop.create_server(replica.accept_link, "127.0.0.1", 0, ssl=config.listener.create_tls_context())
        address = ReplicaAddress(*server.sockets[0].getsockname())
        connection, context = link_module._Connection(address, print), ssl.create_default_context(cafile=config.ca_path)
        await loop.create_connection(lambda: connection, address.host, address.port, ssl=context)
        connection.send((0, Hello(1, "token", "1", 0)))
        await connection.has_answered.wait()
        replica.channel.close()
        while not connection.closed.is_set():
            connection.count_interval()
            await asyncio.sleep(0)
        server.close()
        connection.count_interval()
        assert not connection.is_unreachable.is_set()

    deployment = create_deployment(tmp_path / "chain", DeploymentOptions(replica_count=1), {})
    config = load_replica_config(deployment.replica_config_paths[0])
    run(close_link())
