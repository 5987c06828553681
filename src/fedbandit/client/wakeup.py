"""The sleep of the background thread, which another thread or a reply can end."""

import os
import select
import weakref
from contextlib import suppress

_PIPE_BYTES = 4_096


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
        poller = select.poll()
        for each in {self._read_descriptor, descriptor or self._read_descriptor}:
            poller.register(each, select.POLLIN)
        if self._read_descriptor in dict(poller.poll(max(timeout_s, 0.0) * 1000)):
            os.read(self._read_descriptor, _PIPE_BYTES)
