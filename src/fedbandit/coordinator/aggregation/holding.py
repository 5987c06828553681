"""Holds the request of a masked upload until its cohort is merged, which saves the store a second request.

Invariant: a held request was confirmed by a quorum, and is answered once, from a state that is at least as new.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import NamedTuple

from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.replication.group_commit import GroupCommit

MAX_HELD_COUNT = 6_000
"""For each replica: half of a storm of 12,000 stores, so that one of three replicas can be down."""
EXPIRY_CHECK_INTERVAL_S = 0.1


class _Hold(NamedTuple):
    end_s: float
    digest: bytes
    answer: Callable[[], None]


class HeldUploads:
    def __init__(self, group_commit: GroupCommit[CoordinatorMachine], hold_s: float) -> None:
        self._group_commit = group_commit
        self._machine = group_commit.replicated.machine
        self._hold_s = hold_s
        self._holds: list[_Hold] = []
        self._has_holds = asyncio.Event()

    def can_hold(self, digest: bytes) -> bool:
        return digest in self._machine.state.aggregation.pending and len(self._holds) < MAX_HELD_COUNT

    def hold_upload(self, digest: bytes, answer: Callable[[], None]) -> None:
        """Call `answer` when the increment is no longer pending, or after `hold_s`."""
        self._holds.append(_Hold(time.monotonic() + self._hold_s, digest, answer))
        self._has_holds.set()

    async def run(self) -> None:
        while True:
            await self._has_holds.wait()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(EXPIRY_CHECK_INTERVAL_S, self._hold_s)):
                    await self._wait_for_merged_batch()
            holds, self._holds = self._holds, []
            pending, now_s = self._machine.state.aggregation.pending, time.monotonic()
            for hold in holds:
                if hold.end_s > now_s and hold.digest in pending:
                    self._holds.append(hold)
                else:
                    hold.answer()
            if not self._holds:
                self._has_holds.clear()

    async def _wait_for_merged_batch(self) -> None:
        batch_count = self._machine.state.aggregation.batch_count
        while self._machine.state.aggregation.batch_count == batch_count:
            await self._group_commit.wait_for_next_entry()
