"""A ranking and its age, also after a terminal's restart."""

import time
from typing import NamedTuple, Self

from fedbandit.client.agent import api
from fedbandit.client.terminal.terminal_state import SavedRanking
from fedbandit.protocol.clock import read_uptime_s

WALL_CLOCK_TOLERANCE_S = 5.0


class DatedRanking(NamedTuple):
    ranking: api.Ranking
    requested_s: float
    """The uptime of its request. For a restored ranking, it omits the downtime."""
    restored_unix_time_s: float | None = None
    """The wall time of a restored ranking's request. The wall clock is often corrected some time after a boot."""

    @classmethod
    def restore_ranking(cls, saved: SavedRanking) -> Self:
        return cls(saved.ranking, read_uptime_s() - saved.measured_age_s, saved.ranking_unix_time_s)

    def measure_age(self) -> tuple[float, bool]:
        """Return the age, and whether it is only a lower bound, because the wall clock has gone back."""
        measured_age_s = read_uptime_s() - self.requested_s
        if self.restored_unix_time_s is None:
            return measured_age_s, False
        wall_age_s = time.time() - self.restored_unix_time_s
        return max(measured_age_s, wall_age_s), wall_age_s < measured_age_s - WALL_CLOCK_TOLERANCE_S

    def estimate_time_s(self) -> float | None:
        """Return the agent's campaign time."""
        return None if self.ranking.time_s is None else self.ranking.time_s + self.measure_age()[0]

    def build_record(self, terminal_id: str) -> SavedRanking:
        age_s = read_uptime_s() - self.requested_s
        unix_time_s = time.time() - age_s if self.restored_unix_time_s is None else self.restored_unix_time_s
        return SavedRanking(self.ranking, unix_time_s, measured_age_s=age_s, terminal_id=terminal_id)
