"""The learner's state in the formats that earlier releases saved.

| Format | Release | Evidence |
|---|---|---|
| 3 | 0.1.0 | One count of decisions and one of redemptions for each offer |
| 4 | 0.2.0 | Nine time buckets, and a histogram of delays apart |
| 5 | 0.3.0 | The same, with the histogram in the table |
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import state as layout
from fedbandit.learning.view import delay

_BUCKET_COUNT = 9
_ROW_COUNTS = {3: 24, 4: 52, 5: 119}


def migrate_state(
    format_version: int, offer_count: int, table: FloatArray, store: FloatArray, histograms: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the evidence and the schedule of one store, from flat arrays. Raise `ValueError` if they are malformed."""
    if format_version not in _ROW_COUNTS:
        raise ValueError(f"format version is {format_version}, expected 3 to 6")
    table = table.reshape(_ROW_COUNTS[format_version], offer_count)
    if format_version == 3:
        return _migrate_totals(table, store.reshape(9))
    if format_version == 4:
        table = np.vstack([table, histograms.reshape(delay.BIN_COUNT, offer_count)])
    return _migrate_buckets(table, store.reshape(5 + 3 * _BUCKET_COUNT))


def date_decisions(schedule: FloatArray, clock_offset_s: float, downtime_end_s: float, downtime_s: float) -> None:
    """Move the migrated cohorts' starts to the clock of decisions, which lacks `downtime_s` up to `downtime_end_s`."""
    starts_s = schedule[layout.get_cohort_rows(layout.DECISION_START_S)]
    starts_s -= clock_offset_s
    starts_s += downtime_s * (starts_s < downtime_end_s - downtime_s / 2)


def _migrate_totals(table: FloatArray, store: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Put all evidence into one cohort. Its delays are unknown, so its redemptions count as reported in full."""
    refresh_time_s, new_decision_count, decision_count, observed_s = store[:4]
    evidence, schedule = (
        np.zeros((layout.EVIDENCE_ROW_COUNT, table.shape[1])),
        layout.create_schedule(1, refresh_time_s),
    )
    evidence[layout.REDEEMED], evidence[layout.EXPOSURE] = table[[0, 10]].sum(axis=0), table[[1, 11, 12]].sum(axis=0)
    schedule[[layout.DECISION_START_S, layout.START_S]] -= observed_s
    schedule[layout.TIME_S] -= observed_s / 2
    schedule[[layout.CHECKOUT_COUNT, layout.COHORT_CHECKOUT_COUNT]] = decision_count + new_decision_count
    schedule[layout.OBSERVED_S] = observed_s
    return evidence, schedule


def _migrate_buckets(table: FloatArray, store: FloatArray) -> tuple[FloatArray, FloatArray]:
    """The buckets become the latest cohorts, with their counts before the discount that merging them has applied."""
    exposure, redeemed, weight, offset_s = table[16:52].reshape(4, _BUCKET_COUNT, -1)
    start_s, time_s, checkout_count = store[5:].reshape(3, _BUCKET_COUNT)
    evidence, schedule = np.zeros((layout.EVIDENCE_ROW_COUNT, table.shape[1])), layout.create_schedule(1, start_s[0])
    cohorts, weight = np.arange(layout.COHORT_COUNT - _BUCKET_COUNT, layout.COHORT_COUNT), np.clip(weight, 1e-2, 1.0)
    evidence[layout.EXPOSURE + cohorts], evidence[layout.REDEEMED + cohorts] = exposure / weight, redeemed / weight
    evidence[layout.OFFSET_S + cohorts[:-1]] = (offset_s - (time_s - start_s)[:, None])[:-1]
    evidence[[layout.EXPOSURE + layout.LAST, layout.REDEEMED + layout.LAST]] = table[:2]
    np.add.at(evidence, layout.REPORT_COUNT + layout.DELAY_BINS, table[52 : 52 + delay.BIN_COUNT])
    schedule[[layout.NEW_CHECKOUT_COUNT, layout.CHECKOUT_COUNT, layout.OBSERVED_S], 0] = store[1:4]
    schedule[layout.COHORT_CHECKOUT_COUNT + cohorts[:-1], 0] = checkout_count[:-1]
    schedule[layout.START_S + cohorts, 0], schedule[layout.TIME_S + cohorts, 0] = start_s, time_s
    schedule[layout.DECISION_START_S + cohorts, 0] = start_s
    schedule[layout.END_S + cohorts, 0] = np.append(start_s[1:], start_s[-1])
    return evidence, schedule


def migrate_plan_times(start_s: float, wait_s: float, plan_s: float) -> tuple[float, float, float]:
    """Return the wait, the mean time and the latest time of a plan in the planner's format 2, of release 0.3.

    Its `wait_s` follows the last decision, and `plan_s` is its expected duration. It is sealed at the same time if that
    was right.
    """
    return float(np.sqrt(wait_s * (wait_s + plan_s))), start_s + plan_s / 2, start_s
