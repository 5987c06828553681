"""The turns of long computations. A fake CPU clock says whether the event loop was busy during a pause."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from fedbandit.replication import pacing


@pytest.fixture
def events(monkeypatch):
    """Each pause advances the monotonic clock by `PAUSE_S`, and adds its start and its end."""
    events, sleep = [], asyncio.sleep

    async def record_pause(duration_s):
        events.append("start")
        await sleep(0)
        events.append("end")

    clock = SimpleNamespace(monotonic=lambda: events.count("end") * pacing.PAUSE_S, thread_time=lambda: 0.0)
    monkeypatch.setattr(pacing, "time", clock)
    monkeypatch.setattr(pacing, "SLICE_S", -1.0)
    monkeypatch.setattr(pacing.asyncio, "sleep", record_pause)
    return events


def test_computations_take_turns_with_a_whole_pause_between_any_two_slices(events):
    async def compute(name):
        async for step in pacing.pace_steps(range(4)):
            if step:
                events.append(name)

    async def compute_all():
        await asyncio.gather(*map(compute, "abc"))

    asyncio.run(compute_all())
    assert events[:27] == [event for name in "abc" * 3 for event in ("start", "end", name)]


def test_busy_loop_lengthens_a_pause_up_to_its_limit(events):
    pacing.time.thread_time = itertools.count().__next__
    asyncio.run(pacing.wait_for_turn())
    assert events.count("end") == round(pacing.MAX_PAUSE_S / pacing.PAUSE_S)
