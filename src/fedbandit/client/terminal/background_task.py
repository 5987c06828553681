"""A thread that repeats one step, and reports a step that fails or does not end.

Invariant: its caller takes no lock, so a signal handler may interrupt any method and call `stop_thread`.
"""

import logging
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue

from fedbandit.protocol.clock import read_uptime_s

logger = logging.getLogger(__name__)

RETRY_INTERVAL_S = 0.5


class BackgroundTask:
    def __init__(
        self, name: str, run_step: Callable[[], float], stall_timeout_s: float, finish: Callable[[], None] | None = None
    ) -> None:
        """`run_step` returns the seconds until the next step. The thread calls `finish` after the last one."""
        self._name, self._run_step, self._stall_timeout_s, self._finish = name, run_step, stall_timeout_s, finish
        self._requests: SimpleQueue[SimpleQueue[None] | None] = SimpleQueue()
        self._is_stopping = self._has_ended = False
        self._end_token: SimpleQueue[None] = SimpleQueue()
        self._step_start_s: float | None = None
        self._error: str | None = None
        self._thread = threading.Thread(target=self._run_thread, name=f"fedbandit-{name}", daemon=True)

    @property
    def error(self) -> str | None:
        start_s = self._step_start_s
        if start_s is not None and (duration_s := read_uptime_s() - start_s) > self._stall_timeout_s:
            return f"a step of the {self._name} thread has not completed for {duration_s:.0f} s"
        return self._error

    def start_thread(self) -> None:
        self._thread.start()

    def request_step(self) -> None:
        self._requests.put(None)

    def wait_for_step(self, timeout_s: float) -> None:
        """Return after a step that starts after this call, or after `timeout_s`."""
        completion: SimpleQueue[None] = SimpleQueue()
        self._requests.put(completion)
        with suppress(Empty):
            completion.get(timeout=timeout_s)

    def stop_thread(self, timeout_s: float) -> bool:
        """Request a last step, and return whether the thread has ended within `timeout_s`, which may be negative."""
        self._is_stopping, timeout_s = True, max(0.0, timeout_s)
        self.request_step()
        with suppress(Empty):  # Under eventlet on Python 3.14, `Thread.join` raises at its timeout.
            self._end_token.put(self._end_token.get(timeout=timeout_s))
            self._thread.join(timeout_s)
        return self._has_ended

    def _run_thread(self) -> None:
        try:
            self._run_steps()
        finally:
            self._has_ended = True
            self._end_token.put(None)

    def _run_steps(self) -> None:
        delay_s, is_last_step = 0.0, False
        while not is_last_step:
            requests = []
            with suppress(Empty):
                requests.append(self._requests.get(timeout=max(0.0, delay_s)))
            requests += [self._requests.get() for _ in range(self._requests.qsize())]
            is_last_step, self._step_start_s = self._is_stopping, read_uptime_s()
            try:
                delay_s, self._error = self._run_step(), None
            except Exception as error:  # The thread must survive, or no later step would run.
                logger.exception("a step of the %s thread failed", self._name)
                delay_s, self._error = RETRY_INTERVAL_S, f"internal error: {error!r}"
            self._step_start_s = None
            for completion in filter(None, requests):
                completion.put(None)
        if self._finish is not None:
            self._finish()
