"""Finds a process's descendants without reading every process again, as `psutil.Process.children` does.

Among 12,000 busy stores that would delay the demo's faults by seconds.
"""

import contextlib
from collections.abc import Iterable

import psutil


class ProcessTree:
    def __init__(self) -> None:
        self._parent_pids: dict[int, int] = {}

    def list_pids(self, root_pids: Iterable[int]) -> set[int]:
        """Return `root_pids` and their descendants."""
        known, self._parent_pids = self._parent_pids, {}
        for pid in psutil.pids():
            with contextlib.suppress(psutil.Error):
                self._parent_pids[pid] = known[pid] if pid in known else psutil.Process(pid).ppid()
        pids = set(root_pids)
        while children := {pid for pid, parent_pid in self._parent_pids.items() if parent_pid in pids} - pids:
            pids |= children
        return pids
