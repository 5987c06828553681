"""Keeps an ingress worker from running out of file descriptors, and recovers it if it does.

granian polls its open handshakes only after `accept` has found the queue empty, and `accept` fails without a free
descriptor. Handshakes that hold the last descriptors would therefore neither finish nor time out.
"""

import contextlib
import logging
import os
import resource
import select
import socket

logger = logging.getLogger(__name__)

SAMPLING_STEP = 32
MAX_USED_SHARE = 0.875
"""Of the file limit. The rest is for the accept queue, the operators and the links between gateways and replicas."""
SPARE_COUNT = 16
MAX_EXHAUSTED_S = 30.0
"""Three handshake timeouts."""


def estimate_descriptor_count(end: int) -> int:
    """Count a sample of the descriptors below `end`. Listing them in /proc took a tenth of a busy worker's time."""
    poller, descriptors = select.poll(), range(SAMPLING_STEP // 2, end, SAMPLING_STEP)
    for descriptor in descriptors:
        poller.register(descriptor, 0)
    closed_count = sum(events == select.POLLNVAL for _, events in poller.poll(0))
    return (len(descriptors) - closed_count) * SAMPLING_STEP


class DescriptorGuard:
    def __init__(self, listening_socket: socket.socket) -> None:
        """`listening_socket` is non-blocking."""
        self.is_low = False
        """Whether the worker must admit no store."""
        self._socket, self._file_limit = listening_socket, 0
        self._spares: list[int] = []
        self._exhausted_since_s: float | None = None
        self._open_spares()

    def check_usage(self) -> None:
        self._file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)  # `prlimit` can change it.
        max_count = MAX_USED_SHARE * self._file_limit
        lowest_free = self._find_lowest_free()  # All descriptors below it are open.
        was_low = self.is_low
        self.is_low = lowest_free > max_count or (was_low and estimate_descriptor_count(self._file_limit) > max_count)
        if self.is_low and not was_low:
            logger.warning("admitting no store, because the file limit of %d is nearly reached", self._file_limit)
        elif not self.is_low:
            self._open_spares()

    def resolve_exhaustion(self, now_s: float) -> None:
        """If `is_low` and no descriptor is free, free one and empty the accept queue.

        Raises `OSError` if that has not helped for `MAX_EXHAUSTED_S`, so that the worker is restarted.
        """
        if not self.is_low or self._find_lowest_free() < self._file_limit:
            self._exhausted_since_s = None
            return
        if self._exhausted_since_s is None:
            self._exhausted_since_s = now_s
        if now_s > self._exhausted_since_s + MAX_EXHAUSTED_S:
            raise OSError(f"all {self._file_limit} file descriptors have been in use for {MAX_EXHAUSTED_S:.0f} s")
        if self._spares:
            os.close(self._spares.pop())
        with contextlib.suppress(OSError):  # The queue is empty, or granian has taken the descriptor.
            while True:
                self._socket.accept()[0].close()

    def _find_lowest_free(self) -> int:
        try:
            os.close(descriptor := os.dup(self._socket.fileno()))
        except OSError:
            return self._file_limit
        return descriptor

    def _open_spares(self) -> None:
        with contextlib.suppress(OSError):
            while len(self._spares) < SPARE_COUNT:
                self._spares.append(os.open(os.devnull, os.O_RDONLY))
