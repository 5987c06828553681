"""Long computations on the event loop that also runs the rounds of group commit."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import TypeVar

SLICE_S = 0.005
PAUSE_S = 0.002
"""A round takes about ten iterations of the event loop, so a pause of one iteration would make it ten slices long."""
MAX_BUFFER_BYTES = 1024 * 1024

T = TypeVar("T")


async def pace_steps(steps: Iterable[T]) -> AsyncIterator[T]:
    """Yield `steps`, with a pause whenever producing and consuming them has taken `SLICE_S`."""
    slice_end_s = time.monotonic() + SLICE_S
    for step in steps:
        yield step
        if time.monotonic() > slice_end_s:
            await asyncio.sleep(PAUSE_S)
            slice_end_s = time.monotonic() + SLICE_S


def split_parts(items: Iterable[T], max_count: int) -> Iterator[list[T]]:
    iterator = iter(items)
    while part := list(itertools.islice(iterator, max_count)):
        yield part


def split_buffers(buffers: Iterable[bytes | memoryview]) -> Iterator[memoryview]:
    for buffer in buffers:
        for start in range(0, len(buffer), MAX_BUFFER_BYTES):
            yield memoryview(buffer)[start : start + MAX_BUFFER_BYTES]
