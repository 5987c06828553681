"""Measures whether the running member advances. etcd keeps naming its last leader while its disk hangs."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

from fedbandit.replication.etcd import store
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.local_member import LocalMember

POLL_INTERVAL_S = 2.0
TICK_INTERVAL_S = 0.25
MIN_PAUSE_S = 1.0


class StallTimer:
    """Excludes the time for which this process did not run, as on a suspended machine.

    etcd may have been paused too, and then still names a leader that has failed meanwhile. If both followers stopped
    for that stall instead of electing another leader, they could not start again without the failed one.
    """

    def __init__(self, local: LocalMember) -> None:
        self._local = local
        self._last_tick_s = time.monotonic()

    async def run(self) -> None:
        while True:
            self.measure_stall_s()
            await asyncio.sleep(TICK_INTERVAL_S)

    def measure_stall_s(self) -> float:
        local, now_s = self._local, time.monotonic()
        if (gap_s := now_s - self._last_tick_s) > MIN_PAUSE_S:
            local.last_progress_s = min(now_s, local.last_progress_s + gap_s)
        self._last_tick_s = now_s
        return now_s - local.last_progress_s


async def track_progress(local: LocalMember) -> None:
    """A member must apply writes, answer a quorum read, or receive part of a database.

    Raft's applied index does not count, because it also advances while a damaged member skips every write.
    """
    revision = received_bytes = 0
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if (client := local.client) and client.revision != revision:
            revision, local.last_progress_s = client.revision, time.monotonic()
            continue
        await probe_progress(local)
        previous_bytes = received_bytes
        with suppress(OSError):
            received_bytes = await asyncio.to_thread(_count_received_bytes, local.directory.etcd_directory)
        if received_bytes != previous_bytes:
            local.last_progress_s = time.monotonic()


async def probe_progress(local: LocalMember) -> None:
    if local.client and local.is_available:
        with suppress(LogUnavailableError):
            await store.read_commit_position(local.client)
            local.last_progress_s = time.monotonic()


def _count_received_bytes(etcd_directory: Path) -> int:
    """etcd writes a database that it receives to a temporary file."""
    return sum(path.stat().st_size for path in (etcd_directory / "member" / "snap").glob("tmp*"))
