"""The store's three measures of time, in campaign seconds. A jump of the wall clock while it runs moves none of them.

- Elapsed time never decreases, and includes downtime. Ages, windows and schedules use it.
- Proven time counts only what the monotonic clock measured. Budget renewal uses it.
- Campaign time is elapsed time plus an offset that each view corrects. Offer dates and the learner use it.
"""

import functools
from pathlib import Path

import msgspec

from fedbandit.client.records import Records, Section
from fedbandit.protocol.clock import Clock

WALL_CLOCK_TOLERANCE_S = 60.0
LOGGED_TIME_LAG_REAL_S = 5.0


class _TimeRecord(msgspec.Struct, frozen=True, array_like=True):
    boot_id: bytes
    monotonic_s: float
    wall_s: float
    elapsed_s: float
    unproven_s: float
    campaign_offset_s: float | None


@functools.cache
def read_boot_id() -> bytes:
    """Return the ID under which readings of the monotonic clock are comparable. Only Linux has one."""
    path = Path("/proc/sys/kernel/random/boot_id")
    return path.read_bytes() if path.exists() else b""


class Timeline:
    def __init__(self, clock: Clock, saved: Records) -> None:
        self.clock = clock
        monotonic_s, wall_s = clock.get_monotonic_s(), clock.get_time_s()
        record = saved.decode_section(Section.TIME, _TimeRecord) or _TimeRecord(b"", 0, wall_s, 0, 0, None)
        self._unproven_s = record.unproven_s
        if record.boot_id and record.boot_id == read_boot_id() and monotonic_s >= record.monotonic_s:
            downtime_s = monotonic_s - record.monotonic_s
        else:
            downtime_s = max(0.0, wall_s - record.wall_s)
            self._unproven_s += downtime_s
        self._elapsed_offset_s = record.elapsed_s + downtime_s - monotonic_s
        self._has_coordinator_time = record.campaign_offset_s is not None
        self.campaign_offset_s = record.campaign_offset_s or 0.0
        self.follow_wall_clock()

    def get_elapsed_s(self) -> float:
        return self.clock.get_monotonic_s() + self._elapsed_offset_s

    def get_campaign_s(self) -> float:
        return self.get_elapsed_s() + self.campaign_offset_s

    def get_proven_s(self) -> float:
        return self.get_elapsed_s() - self._unproven_s

    def follow_wall_clock(self) -> None:
        """Until the first view arrives, the wall clock is the only source of campaign time."""
        if not self._has_coordinator_time:
            self.campaign_offset_s = self.clock.get_time_s() - self.get_elapsed_s()

    def set_coordinator_time(self, time_s: float, reply_s: float) -> None:
        """Adopt the `time_s` of a reply that arrived at the elapsed time `reply_s`.

        Logged time advances in ticks, so the wall clock is the more precise one while the two agree.
        """
        wall_s = self.clock.get_time_s()
        is_close = abs(wall_s - time_s) <= WALL_CLOCK_TOLERANCE_S + LOGGED_TIME_LAG_REAL_S * self.clock.scale
        self.campaign_offset_s = wall_s - self.get_elapsed_s() if is_close else time_s - reply_s
        self._has_coordinator_time = True

    def save_state(self, unsaved: Records) -> None:
        monotonic_s = self.clock.get_monotonic_s()
        record = _TimeRecord(
            read_boot_id(),
            monotonic_s,
            self.clock.get_time_s(),
            monotonic_s + self._elapsed_offset_s,
            self._unproven_s,
            self.campaign_offset_s if self._has_coordinator_time else None,
        )
        unsaved.put_section(Section.TIME, record)
