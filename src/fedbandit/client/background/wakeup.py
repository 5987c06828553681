"""The sleep of the background thread, which another thread or a reply can end.

Invariant: the wake-up time does not depend on when the sleep started, which is the end of a padded step's work.
"""

import math
import os
import select
import time
import weakref
from contextlib import suppress

_PIPE_BYTES = 4_096
_POLL_RESOLUTION_S = 0.001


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
        end_s = time.monotonic() + timeout_s
        # `poll` counts whole milliseconds from its call, so it starts on the millisecond grid that ends at `end_s`.
        time.sleep(max(timeout_s, 0.0) % _POLL_RESOLUTION_S)
        poller = select.poll()
        for each in {self._read_descriptor, descriptor or self._read_descriptor}:
            poller.register(each, select.POLLIN)
        events = dict(poller.poll(max(math.floor((end_s - time.monotonic()) / _POLL_RESOLUTION_S), 0)))
        if self._read_descriptor in events:
            os.read(self._read_descriptor, _PIPE_BYTES)
        if not events:
            time.sleep(max(end_s - time.monotonic(), 0.0))
