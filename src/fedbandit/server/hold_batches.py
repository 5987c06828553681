"""Paces a worker's work on held downloads, which comes in waves of thousands, so that uploads do not queue behind it.

Invariants:
- Notices and heartbeats go first. New holds, and holds for the core, get the rest of a batch.
- A batch starts once the HTTPS thread has finished the previous one, or after a timeout, so each wave ends.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from fedbandit.server.http import Response
from fedbandit.server.thread_activity import ThreadActivity

BATCH_SIZE = 200
MAX_WRITE_INTERVAL_S = 0.01
MAX_INTERVAL_S = 0.03
"""Between batches without notices, while other requests keep the HTTPS thread busy."""

DownloadT = TypeVar("DownloadT")


class HoldBatches(Generic[DownloadT]):
    def __init__(
        self, write_reply: Callable[[DownloadT, Response | None], None], forward_holds: Callable[[], None]
    ) -> None:
        """Each batch calls `forward_holds`, which must call `take_slot` for each hold."""
        self._write_reply, self._forward_holds = write_reply, forward_holds
        self._writes: deque[tuple[DownloadT, Response | None]] = deque()
        self._calls: deque[Callable[[], None]] = deque()
        self._slot_count = BATCH_SIZE
        self._has_work = asyncio.Event()

    @property
    def write_count(self) -> int:
        return len(self._writes)

    def add_write(self, download: DownloadT, response: Response | None) -> None:
        if not self._writes:
            self._has_work.set()
        self._writes.append((download, response))

    def defer_call(self, call: Callable[[], None]) -> None:
        """`call` handles a new hold."""
        if not self._calls:
            self._has_work.set()
        self._calls.append(call)

    def take_slot(self) -> bool:
        """Return False if the hold must wait for the next batch."""
        if not self._slot_count:
            self._has_work.set()
            return False
        self._slot_count -= 1
        return True

    def process_batch(self) -> None:
        self._has_work.clear()
        for _ in range(write_count := min(len(self._writes), BATCH_SIZE)):
            self._write_reply(*self._writes.popleft())
        self._slot_count = BATCH_SIZE - write_count
        self._forward_holds()
        for _ in range(min(len(self._calls), BATCH_SIZE - write_count)):
            self._calls.popleft()()
        if self._writes or self._calls:
            self._has_work.set()

    async def run(self) -> None:
        activity = ThreadActivity()
        while True:
            await self._has_work.wait()
            self.process_batch()
            await activity.wait_until_idle(MAX_WRITE_INTERVAL_S if self._writes else MAX_INTERVAL_S)
