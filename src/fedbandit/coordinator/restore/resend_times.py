"""Corrects the evidence time of increments that were sent again while most clocks were behind.

Invariant: a row is dated neither after logged time, nor after its merge plus what logged time has skipped since. An
increment from an epoch whose clocks were ahead therefore still ages from its resend.
"""

import numpy as np

from fedbandit.coordinator.state.commands import Merge
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.evidence import MAX_EVIDENCE_ROW_COUNT, view_rows
from fedbandit.coordinator.state.logged_time import LoggedTime

MIN_SKIP_MS = 60_000
"""Far above the interval between ticks, and the rounding of an increment's times."""
_SEQUENCE_BITS = 32
_RESEND_DTYPE = np.dtype([(name, "<i8") for name in ("key", "start_ms", "end_ms", "limit_ms")])


def record_early_resend(state: CoordinatorState, store_index: int, command: Merge) -> None:
    """Call it when the rows of a resend are added."""
    is_full = len(state.early_resends) >= MAX_EVIDENCE_ROW_COUNT * _RESEND_DTYPE.itemsize
    if state.recovery is not None and command.evidence_end_ms >= state.time_ms + MIN_SKIP_MS and not is_full:
        key = store_index << _SEQUENCE_BITS | command.sequence
        fields = (key, command.evidence_start_ms, command.evidence_end_ms, state.time_ms)
        state.early_resends += np.array(fields, _RESEND_DTYPE).tobytes()


def correct_resend_times(state: CoordinatorState, previous: LoggedTime) -> None:
    """Call it after each tick. A single replica's logged time does not jump, but gradually reduces `clock_lead_ms`."""
    if not state.early_resends:
        return
    skipped_ms = state.time_ms - previous.time_ms
    if skipped_ms < MIN_SKIP_MS:
        skipped_ms = max(0, min(skipped_ms, previous.clock_lead_ms - state.logged_time.clock_lead_ms))
    state.skipped_ms += skipped_ms
    if state.skipped_ms >= MIN_SKIP_MS:
        _raise_limits(state, state.skipped_ms)
        state.skipped_ms = 0


def _raise_limits(state: CoordinatorState, skipped_ms: int) -> None:
    resends, rows = np.frombuffer(state.early_resends, _RESEND_DTYPE), view_rows(state.evidence)
    resends = resends[np.argsort(resends["key"], kind="stable")]
    resends["limit_ms"] = np.minimum(resends["limit_ms"] + skipped_ms, np.minimum(resends["end_ms"], state.time_ms))
    times_ms = (np.minimum(resends["start_ms"], resends["limit_ms"]) + resends["limit_ms"]) // 2
    keys = rows["store_index"].astype(np.int64) << _SEQUENCE_BITS | rows["sequence"]
    indexes = np.minimum(np.searchsorted(resends["key"], keys), len(resends) - 1)
    is_early = resends["key"][indexes] == keys
    rows["time_ms"][is_early] = np.maximum(times_ms[indexes[is_early]], state.created_ms)
    state.time_correction_count += 1
    has_rows = np.bincount(indexes[is_early], minlength=len(resends)) > 0
    state.early_resends = bytearray(resends[has_rows & (resends["limit_ms"] < resends["end_ms"])].tobytes())
