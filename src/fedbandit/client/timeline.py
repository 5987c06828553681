"""The store's three measures of time, in campaign seconds.

- Proven time counts only what the monotonic clock measured. Budget renewal uses it.
- Elapsed time adds the downtime across reboots. It never decreases. Windows, retention and schedules use it.
- Campaign time is elapsed time plus an offset that each view corrects. Offer dates and the learner use it.

Invariant: a wrong wall clock moves elapsed time by at most `MAX_PLAUSIBLE_DOWNTIME_S` per reboot, and the other
effects of the wall clock end with the next view.
"""

import functools
from pathlib import Path

import msgspec

from fedbandit.client.storage.records import Records, Section
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.files import has_file

WALL_CLOCK_TOLERANCE_S = 60.0
LOGGED_TIME_LAG_REAL_S = 5.0
REPLY_TIME_RESOLUTION_REAL_S = 1.0
"""A held reply is dated by the snapshot before it."""
MAX_MONOTONIC_DRIFT_RATE = 0.01
MAX_PLAUSIBLE_DOWNTIME_S = 3 * DAY_S
"""Covers a long weekend. After a longer downtime, outcome windows stay open longer, which loses nothing."""
MAX_CONSTANT_ERROR_S = 35 * DAY_S
"""A clock that was slower and now shows a later time has been set. Otherwise the store was down for even longer."""


class _TimeRecord(msgspec.Struct, frozen=True, array_like=True):
    boot_id: bytes
    monotonic_s: float
    wall_s: float
    elapsed_s: float
    unproven_s: float
    campaign_offset_s: float | None
    reboot_wall_offset_s: float | None = None
    excess_s: float = 0.0
    correction_number: int = 0


@functools.cache
def read_boot_id() -> bytes:
    """Return the ID under which readings of the monotonic clock are comparable. Only Linux has one."""
    path = Path("/proc/sys/kernel/random/boot_id")
    return path.read_bytes() if has_file(path) else b""


class Timeline:
    def __init__(self, clock: Clock, saved: Records) -> None:
        self.clock = clock
        monotonic_s, wall_s = clock.get_monotonic_s(), clock.get_time_s()
        record = saved.decode_section(Section.TIME, _TimeRecord) or _TimeRecord(b"", 0, wall_s, 0, 0, None)
        self._unproven_s = record.unproven_s
        self.excess_s = record.excess_s
        """The downtime in elapsed time that later views have disproved."""
        self.correction_number = record.correction_number
        """That of the last view."""
        confirmed_offset_s = record.campaign_offset_s if record.reboot_wall_offset_s is None else None
        self.saved_offset_s = record.wall_s - record.elapsed_s if confirmed_offset_s is None else confirmed_offset_s
        """The campaign offset of the previous process, for the events that a start replays."""
        self._confirmed_offset_s = record.campaign_offset_s
        """The campaign offset that the last view set."""
        self._reboot_wall_offset_s = record.reboot_wall_offset_s
        """From a reboot until the next view: wall time minus elapsed time before that reboot."""
        if record.boot_id and record.boot_id == read_boot_id() and monotonic_s >= record.monotonic_s:
            downtime_s = monotonic_s - record.monotonic_s
        else:
            if self._reboot_wall_offset_s is None:
                self._reboot_wall_offset_s = record.wall_s - record.elapsed_s
            estimate_s = self._estimate_missing_s(wall_s - record.elapsed_s)
            downtime_s = estimate_s if estimate_s <= MAX_PLAUSIBLE_DOWNTIME_S else 0.0
            self._unproven_s += downtime_s
        self._elapsed_offset_s = record.elapsed_s + downtime_s - monotonic_s
        self._last_correction_s = self.get_elapsed_s()
        self.missing_s = 0.0
        """The downtime that the wall clock shows and elapsed time lacks. It counts in the age of the view in use."""
        self.campaign_offset_s = record.campaign_offset_s or 0.0
        self.follow_wall_clock()

    @property
    def follows_wall_clock(self) -> bool:
        """True before the first view, and from a reboot until the next view."""
        return self._reboot_wall_offset_s is not None or self._confirmed_offset_s is None

    def get_elapsed_s(self) -> float:
        return self.clock.get_monotonic_s() + self._elapsed_offset_s

    def get_campaign_s(self) -> float:
        return self.get_elapsed_s() + self.campaign_offset_s

    def get_proven_s(self) -> float:
        return self.get_elapsed_s() - self._unproven_s

    def follow_wall_clock(self) -> None:
        """Call it regularly, because the wall clock is often corrected some time after a boot."""
        if not self.follows_wall_clock:
            return
        wall_offset_s = self.clock.get_time_s() - self.get_elapsed_s()
        if self._confirmed_offset_s is None:
            self.campaign_offset_s, self._reboot_wall_offset_s = wall_offset_s, None
        else:
            self.missing_s = self._estimate_missing_s(wall_offset_s)
            self.campaign_offset_s = self._confirmed_offset_s + self.missing_s

    def set_coordinator_time(
        self, time_s: float, request_s: float, reply_s: float, disputed_lag_s: float = 0, correction_number: int = 0
    ) -> None:
        """Correct campaign time by a logged `time_s` that was read between the elapsed `request_s` and `reply_s`.

        That only bounds the time. The store's own estimate stays if it is within the bounds. After an outage, logged
        time can follow a replica's slow clock, so it does not overrule both an earlier view and the wall clock.
        Nor does it overrule an estimate that agrees with another replica's clock, which is `disputed_lag_s` ahead.
        A higher `correction_number` overrules both: the operator has confirmed `time_s` since the last view.
        """
        scale, previous_offset_s = self.clock.scale, self._confirmed_offset_s
        self.follow_wall_clock()
        min_offset_s, request_offset_s = time_s - reply_s - REPLY_TIME_RESOLUTION_REAL_S * scale, time_s - request_s
        max_offset_s, tolerance_s = request_offset_s, WALL_CLOCK_TOLERANCE_S * scale
        if previous_offset_s is not None and correction_number > self.correction_number:
            self.campaign_offset_s = min(self.campaign_offset_s, request_offset_s)
        self.correction_number = correction_number
        if min_offset_s - tolerance_s <= self.campaign_offset_s - disputed_lag_s <= request_offset_s + tolerance_s:
            max_offset_s += disputed_lag_s
        if self.campaign_offset_s > max_offset_s + LOGGED_TIME_LAG_REAL_S * scale:
            self.campaign_offset_s = self._limit_backward_step(max_offset_s, reply_s)
        elif self.campaign_offset_s < min_offset_s:  # Without an estimate, the later bound serves no ended offer.
            self.campaign_offset_s = request_offset_s if self.follows_wall_clock else time_s - reply_s
        if self._reboot_wall_offset_s is not None and previous_offset_s is not None:
            self.missing_s = max(0.0, self.campaign_offset_s - previous_offset_s)
            self.excess_s = min(self._unproven_s, self.excess_s + max(0.0, previous_offset_s - self.campaign_offset_s))
        self._confirmed_offset_s, self._reboot_wall_offset_s = self.campaign_offset_s, None
        self._last_correction_s = reply_s

    def save_state(self, unsaved: Records) -> None:
        monotonic_s = self.clock.get_monotonic_s()
        record = _TimeRecord(
            read_boot_id(),
            monotonic_s,
            self.clock.get_time_s(),
            monotonic_s + self._elapsed_offset_s,
            self._unproven_s,
            self._confirmed_offset_s,
            self._reboot_wall_offset_s,
            self.excess_s,
            self.correction_number,
        )
        unsaved.put_section(Section.TIME, record)

    def _limit_backward_step(self, view_offset_s: float, reply_s: float) -> float:
        """Return the new campaign offset. An error that drift cannot explain is corrected by a few seconds a view."""
        drift_s = MAX_MONOTONIC_DRIFT_RATE * (reply_s - self._last_correction_s)
        lag_s = LOGGED_TIME_LAG_REAL_S * self.clock.scale
        if self.follows_wall_clock:
            return view_offset_s
        wall_offset_s = self.clock.get_time_s() - self.get_elapsed_s()
        if self.campaign_offset_s - view_offset_s <= drift_s + lag_s:
            return max(view_offset_s, min(view_offset_s + lag_s, wall_offset_s))
        return max(view_offset_s, min(self.campaign_offset_s - min(drift_s, lag_s), wall_offset_s))

    def _estimate_missing_s(self, wall_offset_s: float) -> float:
        """The wall clock has the same error as before the reboot, unless only a corrected one explains its time."""
        references_s = [each for each in (self._reboot_wall_offset_s, self._confirmed_offset_s) if each is not None]
        gaps_s = [wall_offset_s - reference_s for reference_s in references_s]
        gaps_s = [gap_s for gap_s in gaps_s if gap_s > -WALL_CLOCK_TOLERANCE_S]
        return max(0.0, next((gap_s for gap_s in gaps_s if gap_s - min(gaps_s) <= MAX_CONSTANT_ERROR_S), 0.0))
