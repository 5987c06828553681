"""Ties a client to the process that opened it: the process's exit closes it, and a forked child cannot use it."""

import atexit
import multiprocessing
import multiprocessing.util
import os
import sys
import threading
import weakref
from collections.abc import Callable

from fedbandit.protocol.errors import ConfigurationError, FedbanditError

_PATCHERS = (("gevent.monkey", "is_module_patched", "threading"), ("eventlet.patcher", "is_monkey_patched", "thread"))


class ForkedError(FedbanditError):
    def __init__(self) -> None:
        super().__init__("the client was opened before this process was forked; open a client after the fork")


def check_monkey_patches() -> None:
    """Raise `ConfigurationError` for green threads with blocking calls, and for real threads with green ones."""
    for module_name, query_name, thread_name in _PATCHERS:
        if (is_patched := getattr(sys.modules.get(module_name), query_name, None)) is not None:
            names = (thread_name, "select", "socket", "time")
            if 0 < len(missing_names := [name for name in names if not is_patched(name)]) < len(names):
                raise ConfigurationError(
                    f"{module_name} has patched some of {names}, but not {missing_names}; a client needs all or none"
                )


class ProcessHooks:
    def __init__(self) -> None:
        self.is_inherited = False
        """True in a forked child, which has neither the client's threads nor valid locks."""
        self._close: Callable[[], None] | None = None
        self._finalizer: multiprocessing.util.Finalize[None] | None = None
        _instances.add(self)

    def check_owner(self) -> None:
        if self.is_inherited:
            raise ForkedError

    def close_at_exit(self, close: Callable[[], None]) -> None:
        self._close = close
        atexit.register(close)
        if multiprocessing.parent_process() is not None and multiprocessing.get_start_method() != "spawn":
            # A forked child ends with `os._exit`, after these finalizers and then its non-daemon threads.
            self._finalizer = multiprocessing.util.Finalize(None, _ExitThread(close).start, exitpriority=0)
            if multiprocessing.util.is_exiting():  # The finalizers may have run already. Each runs only once.
                self._finalizer()

    def cancel_exit_hook(self) -> None:
        if self._close is not None:
            atexit.unregister(self._close)
            self._close = None
        if self._finalizer is not None:
            self._finalizer.cancel()


class _ExitThread(threading.Thread):
    """Closes a client after the application's threads, which may still use it."""

    def __init__(self, close: Callable[[], None]) -> None:
        super().__init__(name="fedbandit-exit", daemon=False)
        self._close = close

    def run(self) -> None:
        while threads := [each for each in threading.enumerate() if _is_application_thread(each)]:
            threads[0].join()
        self._close()


def _is_application_thread(thread: threading.Thread) -> bool:
    return thread.is_alive() and not thread.daemon and not isinstance(thread, _ExitThread)


_instances: weakref.WeakSet[ProcessHooks] = weakref.WeakSet()


def _mark_inherited() -> None:
    for hooks in _instances:
        hooks.is_inherited = True


if hasattr(os, "register_at_fork"):  # A terminal can run on Windows.
    os.register_at_fork(after_in_child=_mark_inherited)
