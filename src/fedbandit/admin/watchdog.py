"""Tells a slow request from a hung replica, whose workers may still accept connections."""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator

PROBE_INTERVAL_S = 1.0


@contextlib.contextmanager
def watch_connection(connection: socket.socket, probe_replica: Callable[[], bool]) -> Iterator[None]:
    """Call `probe_replica` periodically. Once it fails, shut down `connection`, so that blocked calls fail too.

    The context then raises `TimeoutError` in place of their errors.
    """
    is_finished, has_timed_out, lock = threading.Event(), threading.Event(), threading.Lock()

    def send_probes() -> None:
        while not is_finished.wait(PROBE_INTERVAL_S):
            if not probe_replica():
                with lock, contextlib.suppress(OSError):
                    if not is_finished.is_set():
                        has_timed_out.set()
                        socket.socket.shutdown(connection, socket.SHUT_RDWR)  # `SSLSocket`'s is not thread-safe.
                return

    threading.Thread(target=send_probes, daemon=True).start()
    try:
        yield
    finally:
        with lock:
            is_finished.set()
        if has_timed_out.is_set():
            raise TimeoutError("the replica answers neither the request nor a health probe")
