"""A body may take any time while it arrives at the minimum rate."""

import asyncio
from types import SimpleNamespace

import pytest

from fedbandit.protocol.refusals import RefusedError
from fedbandit.server import request_body
from fedbandit.server.request_body import BODY_TIMEOUT_S, MIN_BYTES_PER_S, BodyReader


def read_slow_body(monkeypatch, bytes_per_s):
    """Each of ten chunks takes half of `BODY_TIMEOUT_S` on the reader's clock."""
    clock, chunks = SimpleNamespace(now_s=0.0), [b"", *[bytes(int(bytes_per_s * BODY_TIMEOUT_S / 2))] * 10]

    def read_chunk(on_data, on_error):
        clock.now_s += BODY_TIMEOUT_S / 2
        timer = asyncio.get_running_loop().call_later(0.001, on_data, chunks.pop(), not chunks)
        return timer.cancel

    monkeypatch.setattr(request_body, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    protocol = SimpleNamespace(reader=lambda: SimpleNamespace(read=read_chunk))
    return asyncio.run(BodyReader(protocol).read_body(10**9))


def test_slow_body_is_read_beyond_the_timeout(monkeypatch):
    assert len(read_slow_body(monkeypatch, MIN_BYTES_PER_S)) == 5 * BODY_TIMEOUT_S * MIN_BYTES_PER_S


def test_body_below_the_minimum_rate_is_refused(monkeypatch):
    with pytest.raises(RefusedError, match="the body is incomplete"):
        read_slow_body(monkeypatch, MIN_BYTES_PER_S / 100)
