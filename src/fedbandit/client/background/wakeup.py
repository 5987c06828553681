"""The sleep of the background thread, which another thread or a reply can end.

Invariant: the wake-up time does not depend on when the sleep started, which is the end of a padded step's work.
"""

import math
import os
import select
import time
import weakref
from collections.abc import Collection
from contextlib import suppress

_PIPE_BYTES = 4_096
_POLL_RESOLUTION_S = 0.001
_SELECT_DESCRIPTOR_LIMIT = 1_024


class Wakeup:
    def __init__(self) -> None:
        self._read_descriptor, self._write_descriptor = os.pipe()
        for descriptor in (self._read_descriptor, self._write_descriptor):
            os.set_blocking(descriptor, False)
            weakref.finalize(self, os.close, descriptor).atexit = False

    def interrupt_wait(self) -> None:
        """End the current or the next `wait`."""
        with suppress(BlockingIOError):
            os.write(self._write_descriptor, b"\0")

    def wait(self, timeout_s: float, descriptor: int | None) -> None:
        """Sleep until `interrupt_wait`, the timeout, or `descriptor` is readable."""
        descriptors, timeout_s = {self._read_descriptor, descriptor or self._read_descriptor}, max(timeout_s, 0.0)
        if max(descriptors) < _SELECT_DESCRIPTOR_LIMIT:
            readable: Collection[int] = select.select(descriptors, (), (), timeout_s)[0]
        else:
            readable = _poll_descriptors(descriptors, timeout_s)
        if self._read_descriptor in readable:
            os.read(self._read_descriptor, _PIPE_BYTES)


def _poll_descriptors(descriptors: set[int], timeout_s: float) -> Collection[int]:
    """Like `select`, which counts microseconds, but for any descriptor. It takes up to three wake-ups."""
    end_s = time.monotonic() + timeout_s
    # `poll` counts whole milliseconds from its call, so it starts on the millisecond grid that ends at `end_s`.
    time.sleep(timeout_s % _POLL_RESOLUTION_S)
    poller = select.poll()
    for each in descriptors:
        poller.register(each, select.POLLIN)
    events = dict(poller.poll(max(math.floor((end_s - time.monotonic()) / _POLL_RESOLUTION_S), 0)))
    if not events:
        time.sleep(max(end_s - time.monotonic(), 0.0))
    return events
