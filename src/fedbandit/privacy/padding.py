"""Hides the running time of work that reads outcomes or draws noise.

Invariant: the next observable action waits for a multiple of a public duration after a public start time. Work that
fits in one such duration is invisible, and longer work shows only how many it took.
"""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager


def find_next_slot_s(origin_s: float, interval_s: float, now_s: float) -> float:
    """Return the first time after `now_s` on a fixed grid, so that the duration of earlier work does not shift it."""
    slot_s = origin_s + interval_s * (math.floor((now_s - origin_s) / interval_s) + 1)
    return slot_s if slot_s > now_s else slot_s + interval_s


@contextmanager
def pad_running_time(padding_s: float) -> Iterator[None]:
    """Sleep after the block, until it has taken a multiple of `padding_s` real seconds."""
    start_s = time.monotonic()
    try:
        yield
    finally:
        end_s = time.monotonic()
        time.sleep(find_next_slot_s(start_s, padding_s, end_s) - end_s)
