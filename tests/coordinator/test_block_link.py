"""When a worker sends its requests to the core, on a virtual clock."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedbandit.coordinator.serving import block_link
from fedbandit.coordinator.serving.block_link import MIN_BLOCK_INTERVAL_S, BlockLink
from fedbandit.coordinator.serving.block_messages import RequestBlock
from fedbandit.coordinator.serving.store_api import StoreRequest
from fedbandit.protocol.view import KnownSections

ROUND_S = 1.018


def list_messages(monkeypatch, arrivals):
    """For (time, request count, is_relayed), return each message's time, and its block's size or 0."""

    def run_timers(end_s):
        while timers and min(timers)[0] <= end_s:
            timers.remove(timer := min(timers))
            clock.now_s = timer[0]
            if not timer[2].cancel.called:
                timer[3]()
        clock.now_s = end_s

    def call_later(delay_s, callback):
        timers.append((clock.now_s + max(0, delay_s), len(timers), handle := Mock(), callback))
        return handle

    def record_message(message):
        sent.append((round(clock.now_s, 6), len(message[1].store_ids) if type(message[1]) is RequestBlock else 0))

    async def create_link():
        return BlockLink(os.getpid(), min_block_size=4)

    link, timers, sent = asyncio.run(create_link()), [], []
    link.channel, clock = SimpleNamespace(send=record_message), SimpleNamespace(monotonic=lambda: clock.now_s)
    monkeypatch.setattr(block_link, "time", clock)
    monkeypatch.setattr(block_link, "asyncio", Mock(get_running_loop=lambda: Mock(call_later=call_later)))
    monkeypatch.setattr(block_link, "get_next_interval_start_s", lambda *_: ROUND_S)
    for time_s, count, is_relayed in arrivals:
        run_timers(time_s)
        for _ in range(count):
            link.forward(StoreRequest("a", bytes(32), None, KnownSections()), print, is_relayed=is_relayed)
    assert link.get_queue_length() == sum(count for _, count, _ in arrivals)
    run_timers(2.0)
    assert link.get_queue_length() == sum(count for _, count, _ in arrivals)
    return sent


@pytest.mark.parametrize(
    ("arrivals", "expected"),
    [
        ([(1.0, 2, False)], [(1.0, 0), (1.0, 0)]),
        ([(1.0, 5, False)], [(1.0, 5)]),
        ([(1.0, 1, True), (1.01, 1, True)], [(ROUND_S, 0), (ROUND_S, 0)]),
        ([(1.0, 3, True), (1.01, 3, True)], [(1.01, 6)]),
        ([(1.0, 4, True), (1.001, 4, True), (1.002, 4, True)], [(1.0, 4), (1.0 + MIN_BLOCK_INTERVAL_S, 8)]),
        ([(1.016, 4, True), (1.017, 4, True)], [(1.016, 4), (ROUND_S, 4)]),
    ],
)
def test_frames_share_blocks_without_missing_the_next_round(monkeypatch, arrivals, expected):
    assert list_messages(monkeypatch, arrivals) == expected
