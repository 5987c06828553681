"""Long computations on the event loop that also runs the rounds of group commit.

Invariant: the computations of one event loop take turns, with a pause between any two slices. Otherwise each would
run during the other's pauses, and every iteration of the loop would take a slice.
"""

import asyncio
import itertools
import time
import weakref
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import TypeVar

SLICE_S = 0.005
PAUSE_S = 0.002
"""A round takes about ten iterations of the event loop, so a pause of one iteration would make it ten slices long."""
MAX_PAUSE_S = 0.02
"""A pause is repeated while requests keep the loop busy, so a computation gets a fifth of a saturated core."""
MAX_BUFFER_BYTES = 1024 * 1024

T = TypeVar("T")

_turn_locks: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Lock] = weakref.WeakKeyDictionary()


async def wait_for_turn() -> None:
    """Call it after each slice of at most about `SLICE_S`."""
    async with _turn_locks.setdefault(asyncio.get_running_loop(), asyncio.Lock()):
        deadline_s = time.monotonic() + MAX_PAUSE_S
        while True:
            start_cpu_s = time.thread_time()
            await asyncio.sleep(PAUSE_S)
            if time.thread_time() - start_cpu_s < PAUSE_S / 2 or time.monotonic() >= deadline_s:
                return


async def pace_steps(steps: Iterable[T]) -> AsyncIterator[T]:
    """Yield `steps`, with a pause whenever producing and consuming them has taken `SLICE_S`."""
    slice_end_s = time.monotonic() + SLICE_S
    for step in steps:
        yield step
        if time.monotonic() > slice_end_s:
            await wait_for_turn()
            slice_end_s = time.monotonic() + SLICE_S


def split_parts(items: Iterable[T], max_count: int) -> Iterator[list[T]]:
    iterator = iter(items)
    while part := list(itertools.islice(iterator, max_count)):
        yield part


def split_buffers(buffers: Iterable[bytes | memoryview]) -> Iterator[memoryview]:
    for buffer in buffers:
        for start in range(0, len(buffer), MAX_BUFFER_BYTES):
            yield memoryview(buffer)[start : start + MAX_BUFFER_BYTES]
