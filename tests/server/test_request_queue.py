"""The queue of an ingress worker, with a fake core, and its heartbeats from a real gateway."""

import asyncio
import contextlib
import os
import signal

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import (
    FIRST_QUEUE_HEARTBEAT_S,
    HEARTBEAT,
    HEARTBEAT_PREFERENCE,
    QUEUE_HEARTBEAT_INTERVAL_S,
    VIEW_PATH,
    ViewReply,
    ViewRequest,
)
from fedbandit.protocol.view import KnownSections
from fedbandit.server import request_queue
from fedbandit.server.core_link import Window
from fedbandit.server.http import Response
from fedbandit.server.request_queue import MAX_SILENCE_S, RequestQueue
from tests.admin.harness import run_chain
from tests.gateway.harness import create_gateway_client, run_gateways
from tests.waiting import TIMEOUT_S, wait_until


class FakeCore:
    def __init__(self, request_count):
        self.window, self.callbacks = Window(request_count, 0), {}

    def forward(self, request, respond):
        self.callbacks[request] = respond


class FakeStream:
    def __init__(self):
        self.heartbeat_count, self.is_finished, self.is_disconnected = 0, False, False

    def watch_connection(self):
        pass

    def write_heartbeat(self):
        assert not self.is_finished
        self.heartbeat_count += 1

    def write_response(self, response):
        self.is_finished = True


def test_window_bounds_the_forwarded_requests_and_uploads_go_first():
    queue = RequestQueue(core := FakeCore(2))
    for name in ("reserve 1", "reserve 2", "reserve 3", "upload 1", "upload 2"):
        queue.add_request(name, FakeStream(), is_upload=name.startswith("upload"))
    assert list(core.callbacks) == ["reserve 1", "reserve 2"] and queue.count == 5
    order = []
    while core.callbacks:
        assert len(core.callbacks) <= 2
        order.append(name := next(iter(core.callbacks)))
        core.callbacks.pop(name)(Response(200))
    assert order == ["reserve 1", "reserve 2", "upload 1", "upload 2", "reserve 3"] and queue.count == 0


def test_window_counts_a_resend_by_its_increments():
    queue = RequestQueue(core := FakeCore(64))
    for name in ("resend 1", "resend 2", "resend 3"):
        queue.add_request(name, FakeStream(), is_upload=False, weight=32)
    assert list(core.callbacks) == ["resend 1", "resend 2"] and (queue.count, queue.weight) == (3, 96)
    core.callbacks.pop("resend 1")(Response(200))
    assert list(core.callbacks) == ["resend 2", "resend 3"] and (queue.count, queue.weight) == (2, 64)


def test_abandoned_and_expired_requests_do_not_reach_the_core(monkeypatch):
    async def check_queue():
        queue = RequestQueue(core := FakeCore(1))
        streams = {name: FakeStream() for name in ("first", "abandoned", "waiting", "expired")}
        for name, stream in streams.items():
            queue.add_request(name, stream, is_upload=False)
        streams["abandoned"].watch_connection = lambda: setattr(streams["abandoned"], "is_disconnected", True)
        task = asyncio.create_task(queue.run())
        while not streams["abandoned"].is_disconnected:
            await asyncio.sleep(0.01)
        core.callbacks.pop("first")(Response(200))
        monkeypatch.setattr(request_queue, "MAX_WAIT_S", 0)
        while not streams["expired"].is_finished:
            await asyncio.sleep(0.01)
        task.cancel()
        assert list(core.callbacks) == ["waiting"] and streams["abandoned"].is_finished and queue.count == 1

    asyncio.run(asyncio.wait_for(check_queue(), TIMEOUT_S))


def test_heartbeats_are_sent_only_while_the_core_serves_requests():
    async def answer_others(status, duration_s):
        """Return how many heartbeats the waiting request gets meanwhile."""
        start_count, loop = waiting.heartbeat_count, asyncio.get_running_loop()
        end_s = loop.time() + duration_s
        while loop.time() < end_s:
            queue.add_request("other", FakeStream(), is_upload=False)
            core.callbacks.pop("other")(Response(status))
            await asyncio.sleep(0.01)
        return waiting.heartbeat_count - start_count

    async def check_heartbeats():
        task = asyncio.create_task(queue.run())
        queue.add_request("waiting", waiting, is_upload=False)
        assert await answer_others(503, 2 * FIRST_QUEUE_HEARTBEAT_S) == 0
        assert await answer_others(200, 2 * QUEUE_HEARTBEAT_INTERVAL_S) in (1, 2, 3)
        await answer_others(503, MAX_SILENCE_S)
        assert await answer_others(503, 2 * QUEUE_HEARTBEAT_INTERVAL_S) == 0
        assert not task.done()

    queue, waiting = RequestQueue(core := FakeCore(2)), FakeStream()
    asyncio.run(check_heartbeats())


def test_gateway_sends_a_heartbeat_during_a_pause_of_the_core_and_then_the_reply(tmp_path):
    def download_during_pause():
        """Return None if a loaded host has delayed the heartbeat until the gateway takes the core for stuck."""
        with client.connect() as connection, contextlib.suppress(TimeoutError):
            connection.request("POST", VIEW_PATH, body, headers)
            connection.getresponse().read()
            os.kill(core_pid, signal.SIGSTOP)
            try:
                connection.request("POST", VIEW_PATH, body, headers)
                connection.sock.settimeout(MAX_SILENCE_S)
                response = connection.getresponse()
                assert response.read(1) == HEARTBEAT
            finally:
                os.kill(core_pid, signal.SIGCONT)
            return response.read().lstrip(HEARTBEAT)

    with run_chain(tmp_path) as chain, run_gateways(chain.deployment) as gateways:
        client, core_pid = create_gateway_client(chain.deployment, gateways), chain.cluster.get_pid(0)
        body = encode_message(ViewRequest("001", KnownSections()))
        headers = client.get_headers("001") | {"Prefer": HEARTBEAT_PREFERENCE}
        content = wait_until(download_during_pause)
    assert int.from_bytes(content[:2]) == 200 and decode_message(content[2:], ViewReply).ledger is not None
