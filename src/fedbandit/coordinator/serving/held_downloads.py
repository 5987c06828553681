"""Holds a store's download until its view has a section that the store lacks.

Invariant: a hold only delays a request. A released request starts again like a new one, so its reply follows a quorum
read that began after the release. A store has at most one held request on a replica.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from fedbandit.coordinator.serving.store_api import StoreRequest, get_hold_duration_s
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.replication.group_commit import ROUND_INTERVAL_S, GroupCommit
from fedbandit.server.http import HELD_RESPONSE, Respond

CHECK_INTERVAL_S = 0.05
RELEASES_PER_ROUND = 250
"""About 5 ms of the core's time, so that uploads go on while a change reaches every store."""
CHECKS_PER_ROUND = 2_500


@dataclass(slots=True)
class _HeldDownload:
    request: StoreRequest
    respond: Respond
    start_s: float
    end_s: float
    timer: asyncio.TimerHandle


class HeldDownloads:
    def __init__(
        self,
        group_commit: GroupCommit[CoordinatorMachine],
        handle_request: Callable[[StoreRequest, Respond], None],
        max_count: int,
    ) -> None:
        self._group_commit = group_commit
        self._machine = group_commit.replicated.machine
        self._handle_request = handle_request
        self._max_count = max_count
        self._downloads: dict[str, _HeldDownload] = {}
        self._unchecked_ids: OrderedDict[str, None] = OrderedDict()
        self._has_downloads = asyncio.Event()

    def __len__(self) -> int:
        return len(self._downloads)

    def hold_download(self, request: StoreRequest, respond: Respond) -> bool:
        """Hold a request that a quorum has just confirmed, or return False if it must be answered now."""
        duration_s = get_hold_duration_s(self._machine.state, request)
        if duration_s <= 0:
            return False
        if request.store_id in self._downloads:  # Usually one that the store has abandoned.
            self._release_download(request.store_id)
        if len(self._downloads) >= self._max_count:
            return False
        now_s, timer = time.monotonic(), self._start_timer(request.store_id, duration_s)
        self._downloads[request.store_id] = _HeldDownload(request, respond, now_s, now_s + duration_s, timer)
        self._has_downloads.set()
        respond(HELD_RESPONSE)
        return True

    async def run(self) -> None:
        checked_revision = None
        while True:
            await self._has_downloads.wait()
            state = self._machine.state
            revision = (state.change_count, state.estimates_revision, self._group_commit.is_available)
            if revision != checked_revision:
                checked_revision = revision
                self._unchecked_ids.update(dict.fromkeys(self._downloads))
            self._check_downloads()
            if not self._downloads:
                self._has_downloads.clear()
            await asyncio.sleep(ROUND_INTERVAL_S if self._unchecked_ids else CHECK_INTERVAL_S)

    def _check_downloads(self) -> None:
        """A replica without a quorum releases every download, and its refusals send the stores to another."""
        state, now_s, release_count = self._machine.state, time.monotonic(), 0
        for _ in range(min(len(self._unchecked_ids), CHECKS_PER_ROUND)):
            store_id, _ = self._unchecked_ids.popitem(last=False)
            download = self._downloads[store_id]
            end_s = download.start_s + get_hold_duration_s(state, download.request)
            if end_s <= now_s + CHECK_INTERVAL_S or not self._group_commit.is_available:
                self._release_download(store_id)
                if (release_count := release_count + 1) == RELEASES_PER_ROUND:
                    return
            elif end_s != download.end_s:
                download.timer.cancel()
                download.end_s, download.timer = end_s, self._start_timer(store_id, end_s - now_s)

    def _start_timer(self, store_id: str, delay_s: float) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(delay_s, self._unchecked_ids.setdefault, store_id)

    def _release_download(self, store_id: str) -> None:
        download = self._downloads.pop(store_id)
        download.timer.cancel()
        self._unchecked_ids.pop(store_id, None)
        request = replace(download.request, hold=None, held_s=time.monotonic() - download.start_s)
        self._handle_request(request, download.respond)
