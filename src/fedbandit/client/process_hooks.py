"""Ties a client to the process that opened it: the process's exit closes it, and a forked child cannot use it."""

import atexit
import os
import weakref
from collections.abc import Callable

from fedbandit.protocol.errors import FedbanditError


class ForkedError(FedbanditError):
    def __init__(self) -> None:
        super().__init__("the client was opened before this process was forked; open a client after the fork")


class ProcessHooks:
    def __init__(self) -> None:
        self.is_inherited = False
        """True in a forked child, which has neither the client's threads nor valid locks."""
        self._close: Callable[[], None] | None = None
        _instances.add(self)

    def check_owner(self) -> None:
        if self.is_inherited:
            raise ForkedError

    def close_at_exit(self, close: Callable[[], None]) -> None:
        self._close = close
        atexit.register(close)

    def cancel_exit_hook(self) -> None:
        if self._close is not None:
            atexit.unregister(self._close)
            self._close = None


_instances: weakref.WeakSet[ProcessHooks] = weakref.WeakSet()


def _mark_inherited() -> None:
    for hooks in _instances:
        hooks.is_inherited = True


if hasattr(os, "register_at_fork"):  # A terminal can run on Windows.
    os.register_at_fork(after_in_child=_mark_inherited)
