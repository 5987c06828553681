"""How large the log has grown since its last snapshot, whichever replica saved that, and how fast it grows."""

import math
from collections import deque

from fedbandit.replication.log import Entry, SnapshotInfo

ENTRY_OVERHEAD_BYTES = 500
"""What an entry costs to store and replay, beyond its record."""
GROUPS_PER_LIMIT = 64
RATE_AVERAGING_S = 0.1


class GrowthRate:
    """An exponential moving average. The replicas apply the same entries, so theirs agree."""

    def __init__(self) -> None:
        self._bytes_per_s, self._update_s = 0.0, -math.inf

    def add_entry(self, entry: Entry, now_s: float) -> None:
        self._bytes_per_s = self.get_bytes_per_s(now_s) + len(entry.record) / RATE_AVERAGING_S
        self._update_s = now_s

    def get_bytes_per_s(self, now_s: float) -> float:
        return self._bytes_per_s * math.exp((self._update_s - now_s) / RATE_AVERAGING_S)


class LogSize:
    """It sums consecutive entries in groups, so `byte_count` can include one group's entries from before a snapshot."""

    def __init__(self, min_limit_bytes: int) -> None:
        self.limit_bytes = self._min_limit_bytes = min_limit_bytes
        self.byte_count = 0
        self._snapshot_position = -1
        self._groups: deque[tuple[int, int]] = deque()
        """The last position and the bytes of each."""

    @property
    def is_over_limit(self) -> bool:
        return self.byte_count > self.limit_bytes

    def add_entry(self, entry: Entry) -> None:
        byte_count = len(entry.record) + ENTRY_OVERHEAD_BYTES
        self.byte_count += byte_count
        if self._groups and self._groups[-1][1] < self.limit_bytes // GROUPS_PER_LIMIT:
            byte_count += self._groups.pop()[1]
        self._groups.append((entry.position, byte_count))

    def record_snapshot(self, snapshot: SnapshotInfo) -> None:
        if snapshot.position > self._snapshot_position:
            self._snapshot_position = snapshot.position
            self.limit_bytes = max(self._min_limit_bytes, snapshot.byte_count)
        while self._groups and self._groups[0][0] <= snapshot.position:
            self.byte_count -= self._groups.popleft()[1]
