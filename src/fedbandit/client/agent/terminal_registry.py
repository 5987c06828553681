"""Which terminals may hold reports that the agent lacks. An increment is sealed only once they could deliver them.
One that is silent after the longest hold is missing. If it still is at the seal, the increment is discarded.
It may still be taking redemptions, so no other increment starts until it returns or departs.

Invariant: both depend only on when terminals refresh their rankings, which they do every second, and never on
their reports. The coordinator sees the time of a seal.
"""

import logging
import math
import re
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedbandit.client.agent import api
from fedbandit.client.storage.database_reader import convert_read_errors, retry_read
from fedbandit.protocol.clock import read_uptime_s
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import write_private_file

logger = logging.getLogger(__name__)

FILE_NAME = "terminals.txt"
HOLD_FILE_NAME = "seal-hold.txt"
"""The current hold's duration in seconds. It has its own file, because a power loss after any write can empty it."""
MISSING_FILE_NAME = "missing-terminals.txt"
SILENCE_TIMEOUT_S = 5.0
REPORT_LAG_S = 2 * SILENCE_TIMEOUT_S
"""A terminal that is not silent has refreshed within one half of it, and had the other half to deliver."""
CATCH_UP_DURATION_S = 60.0
"""For the backlog of a terminal that returns."""
MAX_HOLD_S = 1_800.0
"""From the start of the latest silence in a hold. After that, silent terminals count as missing."""
MAX_TOTAL_HOLD_S = 2 * MAX_HOLD_S
"""For overlapping silences and frequent restarts, which could otherwise prevent every seal."""
MAX_TERMINAL_COUNT = 1_024
SAVE_INTERVAL_S = 0.5
_TEMPORARY_ID_PATTERN = re.compile("[0-9a-f]{24}")
"""That of a terminal without a state file, and of every terminal of release 0.4.0."""


class TerminalRegistry:
    """Thread-safe. It starts as after an outage, with every saved terminal silent."""

    def __init__(self, state_directory: Path, get_time_s: Callable[[], float] = read_uptime_s) -> None:
        self._directory, self._get_time_s = state_directory.absolute(), get_time_s
        self._lock = threading.Lock()
        self._saved_lines = {
            FILE_NAME: self._load_lines(FILE_NAME, api.TERMINAL_ID_PATTERN),
            HOLD_FILE_NAME: self._load_lines(HOLD_FILE_NAME, re.compile("[0-9]{1,9}")),
            MISSING_FILE_NAME: self._load_lines(MISSING_FILE_NAME, api.TERMINAL_ID_PATTERN),
        }
        self._missing_ids = set(self._saved_lines[MISSING_FILE_NAME])
        """The terminals whose hold has timed out, and which have not returned."""
        self._contact_times_s = dict.fromkeys(self._saved_lines[FILE_NAME], -math.inf)
        saved_hold_s = min(map(float, self._saved_lines[HOLD_FILE_NAME]), default=0.0)
        self._previous_hold_s = min(saved_hold_s, MAX_TOTAL_HOLD_S - REPORT_LAG_S)
        """The current hold's duration in earlier processes. After a start, terminals have at least `REPORT_LAG_S`."""
        self._catch_up_end_s = get_time_s() + CATCH_UP_DURATION_S
        self._hold_start_s = math.inf
        self._silence_starts_s: dict[str, float] = {}
        """The last contact before each terminal's latest silence in the current hold."""
        self._has_save_failed = False
        self._running_s = math.inf
        """When this process last ran, once `save_ids` is called regularly."""

    def record_contact(self, terminal_id: str) -> None:
        with self._lock:
            now_s = self._get_time_s()
            self._end_silence(terminal_id, now_s)
            self._contact_times_s[terminal_id] = now_s
            if len(self._contact_times_s) > MAX_TERMINAL_COUNT:
                del self._contact_times_s[next(iter(self._contact_times_s))]

    def remove_terminal(self, terminal_id: str) -> None:
        """The terminal may still be delivering its reports."""
        with self._lock:
            self._end_silence(terminal_id, self._get_time_s())

    def end_catch_up(self) -> None:
        """Wait only for the saved terminals. A silent one can also redeem the coupons of later decisions."""
        with self._lock:
            self._catch_up_end_s = -math.inf

    def get_report_lag_s(self) -> float:
        with self._lock:
            now_s = self._get_time_s()
            self._skip_suspension(now_s)
            for terminal_id, time_s in self._contact_times_s.items():
                if now_s - time_s > SILENCE_TIMEOUT_S:
                    self._record_silence(terminal_id, time_s)
            latest_start_s = max([self._hold_start_s, *self._silence_starts_s.values()])
            if now_s > latest_start_s + MAX_HOLD_S or self._measure_hold_s(now_s) > MAX_TOTAL_HOLD_S:
                self._end_hold(now_s)
            silent_s = now_s - min(self._contact_times_s.values(), default=now_s)
            is_held = silent_s > SILENCE_TIMEOUT_S or now_s < self._catch_up_end_s
            self._hold_start_s = min(self._hold_start_s, now_s) if is_held else math.inf
            if not is_held:
                self._silence_starts_s.clear()
                self._previous_hold_s = 0.0
            return math.inf if is_held else REPORT_LAG_S

    def has_missing_terminals(self) -> bool:
        return bool(self._missing_ids)

    def forget_temporary_terminals(self) -> None:
        """A missing terminal whose ID does not outlive its process may never return."""
        with self._lock:
            self._missing_ids = {each for each in self._missing_ids if not _TEMPORARY_ID_PATTERN.fullmatch(each)}

    def describe_missing_terminals(self) -> str | None:
        """Return None while the store has no other terminal either, as at night."""
        with self._lock:
            if not (self._missing_ids and self._contact_times_s):
                return None
            return (
                f"no increment starts while terminals are missing, such as {min(self._missing_ids)}; "
                f"start each one, or post to {api.DEPARTURES_PATH} with its ID in the header {api.TERMINAL_ID_HEADER}"
            )

    def save_ids(self) -> float:
        """Also save the hold's duration. Return the seconds until the next call."""
        with self._lock:
            self._skip_suspension(now_s := self._get_time_s())
            self._running_s, terminal_ids = now_s, sorted(self._contact_times_s)
            hold_s, missing_ids = int(self._measure_hold_s(now_s)), sorted(self._missing_ids)
        hold_lines = [str(hold_s)] if hold_s else []
        try:
            for name, lines in (
                (MISSING_FILE_NAME, missing_ids),
                (FILE_NAME, terminal_ids),
                (HOLD_FILE_NAME, hold_lines),
            ):
                if lines != self._saved_lines[name]:
                    write_private_file(self._directory / name, "\n".join(lines).encode())
                    self._saved_lines[name] = lines
            self._has_save_failed = False
        except OSError as error:
            if not self._has_save_failed:
                logger.warning("cannot write %s: %s", self._directory / name, error)
            self._has_save_failed = True
        return SAVE_INTERVAL_S

    def _measure_hold_s(self, now_s: float) -> float:
        return self._previous_hold_s + max(0.0, now_s - self._hold_start_s)

    def _skip_suspension(self, now_s: float) -> None:
        """No terminal can deliver while this process is suspended, so that time does not count towards a hold."""
        if (gap_s := now_s - self._running_s) > SILENCE_TIMEOUT_S:
            self._hold_start_s += gap_s
            self._silence_starts_s = {each: time_s + gap_s for each, time_s in self._silence_starts_s.items()}
            for terminal_id, time_s in self._contact_times_s.items():
                self._record_silence(terminal_id, min(time_s + gap_s, now_s))
        self._running_s = max(self._running_s, now_s)

    def _record_silence(self, terminal_id: str, start_s: float) -> None:
        self._silence_starts_s[terminal_id] = max(start_s, self._silence_starts_s.get(terminal_id, start_s))

    def _end_silence(self, terminal_id: str, now_s: float) -> None:
        """Remove the terminal's last contact, and wait for its backlog if it was silent."""
        if (
            now_s - self._contact_times_s.pop(terminal_id, now_s) > SILENCE_TIMEOUT_S
            or terminal_id in self._missing_ids
        ):
            self._missing_ids.discard(terminal_id)
            self._catch_up_end_s = now_s + CATCH_UP_DURATION_S

    def _end_hold(self, now_s: float) -> None:
        for terminal_id, time_s in list(self._contact_times_s.items()):
            if now_s - time_s > SILENCE_TIMEOUT_S:
                logger.warning(
                    "terminal %s is missing; unless it returns, the unsealed increment is discarded", terminal_id
                )
                del self._contact_times_s[terminal_id]
                self._missing_ids.add(terminal_id)
        self._catch_up_end_s, self._hold_start_s, self._previous_hold_s = -math.inf, math.inf, 0.0

    def _load_lines(self, file_name: str, pattern: re.Pattern[str]) -> list[str]:
        def read_text() -> str:
            with convert_read_errors(path), suppress(FileNotFoundError):
                return path.read_text("ascii", "replace")
            return ""

        path = self._directory / file_name
        try:
            return list(filter(pattern.fullmatch, retry_read(read_text).split()))
        except StorageError as error:
            logger.warning("%s counts as empty: %s", file_name, error)
            return []
