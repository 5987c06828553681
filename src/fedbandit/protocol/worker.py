"""Runs calls that can block in another thread.

`ThreadPoolExecutor` refuses calls once the main thread has returned, and a blocked call keeps its process alive.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")


class Worker:
    """Runs one caller's calls in order. Its thread starts with the first call."""

    def __init__(self, name: str, *, is_threaded: bool = True, is_daemon: bool = True) -> None:
        """Without `is_threaded`, or while the interpreter can start no thread, a call runs within `submit_call`."""
        self._name, self._is_threaded, self._is_daemon = name, is_threaded, is_daemon
        self._calls: SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None] | None = None
        self._last_future: Future[Any] | None = None

    @property
    def is_busy(self) -> bool:
        return self._last_future is not None and not self._last_future.done()

    def submit_call(self, function: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        self._last_future = future
        if self._calls is None and self._is_threaded:
            self._start_thread()
        if self._calls is None:
            _run_call(function, future)
        else:
            self._calls.put((function, future))
        return future

    def close(self) -> None:
        """End the thread after the submitted calls, without waiting for them."""
        if self._calls is not None:
            self._calls.put(None)
            self._calls = None

    def _start_thread(self) -> None:
        def run_calls() -> None:
            for call in iter(calls.get, None):
                _run_call(*call)

        self._calls = calls = SimpleQueue[Any]()
        try:
            threading.Thread(target=run_calls, name=self._name, daemon=self._is_daemon).start()
        except RuntimeError:
            self._calls = None


def start_call(name: str, function: Callable[[], T], *, is_daemon: bool) -> Future[T]:
    """Run `function` in a thread that ends with it."""
    worker = Worker(name, is_daemon=is_daemon)
    future = worker.submit_call(function)
    worker.close()
    return future


def _run_call(function: Callable[[], T], future: Future[T]) -> None:
    try:
        future.set_result(function())
    except Exception as error:
        future.set_exception(error)
