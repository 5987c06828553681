"""The last phase of a worker's drain, with a fake core and fake connections."""

import asyncio
from types import SimpleNamespace

import pytest

from fedbandit.protocol.messages import UPLOAD_PATH
from fedbandit.server import ingress as ingress_module
from fedbandit.server.core_link import Window
from fedbandit.server.http import Response
from tests.waiting import TIMEOUT_S


def test_connected_store_finishes_its_exchange_with_a_closing_worker(monkeypatch):
    async def check_drain():
        callbacks, statuses = [], []
        core = SimpleNamespace(window=Window(9, 9), get_queue_length=callbacks.__len__)
        core.forward = lambda request, respond: callbacks.append(respond)
        ingress = ingress_module.Ingress({UPLOAD_PATH: lambda token_hash, body: body}, core, worker_count=1)
        protocol = SimpleNamespace(write_bytes=lambda status, headers, body: statuses.append(status))
        scope = SimpleNamespace(method="POST", path=UPLOAD_PATH, headers={"authorization": "Bearer token"})
        ingress.handle_request(protocol, scope, b"")
        ingress.start_draining()
        drain = asyncio.create_task(ingress._drain())
        await asyncio.sleep(ingress_module.DRAIN_INTERVAL_S)
        callbacks.pop()(Response(200))
        ingress.handle_request(protocol, scope, b"")
        assert statuses == [200] and ingress.is_closing
        callbacks.pop()(Response(200))
        await drain
        assert statuses == [200, 200]

    monkeypatch.setattr(ingress_module, "LAST_REQUEST_TIMEOUT_S", 10 * TIMEOUT_S)
    asyncio.run(asyncio.wait_for(check_drain(), TIMEOUT_S))


@pytest.mark.xfail(raises=AssertionError, reason="no response asks the client to close its connection")
def test_connection_that_stays_busy_is_closed_before_a_request_is_refused(monkeypatch):
    async def list_responses():
        callbacks, responses = [], []
        core = SimpleNamespace(window=Window(9, 9), get_queue_length=callbacks.__len__)
        core.forward = lambda request, respond: callbacks.append(respond)
        ingress = ingress_module.Ingress({UPLOAD_PATH: lambda token_hash, body: body}, core, worker_count=1)
        protocol = SimpleNamespace(write_bytes=lambda status, headers, body: responses.append((status, dict(headers))))
        scope = SimpleNamespace(method="POST", path=UPLOAD_PATH, headers={"authorization": "Bearer token"})
        ingress.start_draining()
        drain = asyncio.create_task(ingress._drain())
        while not drain.done() and not any(headers.get("connection") == "close" for _, headers in responses):
            ingress.handle_request(protocol, scope, b"")
            await asyncio.sleep(0)
            while callbacks:
                callbacks.pop()(Response(200))
        await drain
        return responses

    monkeypatch.setattr(ingress_module, "LAST_REQUEST_TIMEOUT_S", 0.2)
    assert {status for status, _ in asyncio.run(list_responses())} == {200}
