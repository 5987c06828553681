"""Repeated access to a file that can block, such as one on a network share or a pipe."""

from collections.abc import Callable
from concurrent.futures import Future, wait

from fedbandit.protocol.worker import Worker

QUICK_IO_TIMEOUT_S = 0.08
"""A step waits this long for a file. With the interval between snapshots, it is below a second."""
MAX_SKIPPED_RUN_COUNT = 5


class FileTask:
    def __init__(self, name: str, function: Callable[[], None], *, is_threaded: bool) -> None:
        self._worker, self._function = Worker(name, is_threaded=is_threaded), function
        self._future: Future[None] | None = None
        self._is_threaded, self._skipped_count = is_threaded, 0

    @property
    def is_blocked(self) -> bool:
        """It counts runs instead of seconds, so that a suspend of the process does not set it."""
        return self._worker.is_busy and self._skipped_count >= MAX_SKIPPED_RUN_COUNT

    def run_first_time(self, function: Callable[[], object], timeout_s: float) -> Future[object]:
        """Run `function` instead of the task's own, and wait up to `timeout_s` for it."""
        wait([future := self._worker.submit_call(function)], timeout_s)
        return future

    def run_unless_busy(self) -> None:
        """Raises the exception of the previous run, if it had one, or without a thread that of this run."""
        if not self._is_threaded:
            self._function()
            return
        if self._worker.is_busy:
            self._skipped_count += 1
            return
        self._skipped_count, previous_future = 0, self._future
        self._future = self._worker.submit_call(self._function)
        wait([self._future], QUICK_IO_TIMEOUT_S)
        if previous_future is not None:
            previous_future.result()

    def run_last_time(self, timeout_s: float) -> bool:
        """Return whether that run completed within `timeout_s`."""
        future = self._worker.submit_call(self._function)
        self.close()
        return bool(wait([future], timeout_s).done)

    def close(self) -> None:
        self._worker.close()
