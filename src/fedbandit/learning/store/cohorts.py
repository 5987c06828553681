"""When a store refreshes, and how its cohorts age.

Each refresh ends a cohort, and merges the two neighbours that differ least for their age. So a fixed number of cohorts
covers any history, finer towards the present and around changes.

Invariant: the times of refreshes depend on no outcome and on no eligibility.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.likelihood import TINY
from fedbandit.learning.store.state import COHORT_COUNT, LAST, Table, get_cohort_rows
from fedbandit.protocol.clock import DAY_S, HOUR_S

# The schedule trades CPU time for freshness.
REFRESH_GROWTH = 0.25  # The new checkouts that make a refresh due, as a share of the earlier ones.
MIN_REFRESH_CHECKOUT_COUNT = 48.0
HOURLY_REFRESH_CHECKOUT_COUNT = 300.0  # These make it due on the hour, as do none at all and cycles in the view.
MAX_REFRESH_HOUR_COUNT = 4
MIN_COHORT_SPAN_S = 600.0  # Shorter pairs merge first, so a launch with frequent views filters few cohorts.
CHECKOUT_RATE_MEMORY_S = 7 * DAY_S
_MAX_EXPOSURE = 1e12  # No sequence of views can make it overflow.


class Merge(NamedTuple):
    """By store, the older cohort of the merged pair; and by member and store, how the pair's members change.

    Attributes:
        factors: Of a member's exposure, for the change between its mean time and the pair's.
        shift_s: A member's mean time minus the pair's.
    """

    cohorts: IntArray
    factors: Table
    shift_s: Table


class Ages(NamedTuple):
    """By cohort and store, the decisions' mean age and half of their span; by store, a new decision's mean age."""

    mean_s: Table
    half_span_s: Table
    new_s: Table


def count_checkouts_until_refresh(schedule: FloatArray) -> IntArray:
    threshold = np.maximum(REFRESH_GROWTH * schedule[layout.CHECKOUT_COUNT], MIN_REFRESH_CHECKOUT_COUNT)
    counts: FloatArray = threshold - schedule[layout.NEW_CHECKOUT_COUNT]
    return counts.astype(np.int64)


def is_refresh_due(schedule: FloatArray, now_s: FloatArray | float, has_cycles: BoolArray | bool) -> BoolArray:
    hour_count = now_s // HOUR_S - schedule[layout.REFRESH_TIME_S] // HOUR_S
    count = schedule[layout.NEW_CHECKOUT_COUNT]
    is_hourly = has_cycles | (count >= HOURLY_REFRESH_CHECKOUT_COUNT) | (count == 0)
    is_due: BoolArray = np.abs(hour_count) >= np.where(is_hourly, 1, MAX_REFRESH_HOUR_COUNT)
    return is_due | (count_checkouts_until_refresh(schedule) <= 0)


def get_checkouts_per_s(schedule: FloatArray) -> FloatArray:
    rate: FloatArray = (schedule[layout.CHECKOUT_COUNT] + 1.0) / (np.maximum(schedule[layout.OBSERVED_S], 0.0) + 10.0)
    return rate


def end_cohort(schedule: FloatArray, now_s: FloatArray) -> FloatArray:
    """Date the last cohort, and move its checkouts into the checkout rate. Return the time since the last refresh."""
    start_s, checkout_count = schedule[layout.REFRESH_TIME_S], schedule[layout.NEW_CHECKOUT_COUNT]
    elapsed_s: FloatArray = np.maximum(now_s - start_s, 0.0)
    schedule[layout.END_S + LAST] = np.maximum(schedule[layout.END_S + LAST], start_s)
    schedule[layout.TIME_S + LAST] = (start_s + schedule[layout.END_S + LAST]) / 2
    schedule[layout.COHORT_CHECKOUT_COUNT + LAST] = checkout_count
    retention = np.exp(-elapsed_s / CHECKOUT_RATE_MEMORY_S)
    schedule[layout.CHECKOUT_COUNT] = retention * schedule[layout.CHECKOUT_COUNT] + checkout_count
    observed_s = np.minimum(elapsed_s, DAY_S) * (schedule[layout.CHECKOUT_COUNT] > 0)
    schedule[layout.OBSERVED_S] = retention * schedule[layout.OBSERVED_S] + observed_s
    schedule[layout.NEW_CHECKOUT_COUNT] = 0.0
    return elapsed_s


def limit_clock_offset(schedule: FloatArray, offset_s: float) -> None:
    """Date back the cohorts whose campaign time is more than `offset_s` ahead of the clock of decisions."""
    times_s = schedule[layout.START_S :].reshape(-1, COHORT_COUNT, schedule.shape[1])
    times_s = times_s - np.maximum(times_s[0] - schedule[get_cohort_rows(layout.DECISION_START_S)] - offset_s, 0.0)
    times_s[1:, :-1] = np.minimum(times_s[1:, :-1], times_s[0, 1:])
    schedule[layout.START_S :] = times_s.reshape(-1, schedule.shape[1])


def count_unused_cohorts(schedule: FloatArray) -> int:
    """Return the number of first cohorts that have no span and no checkouts in any of the stores."""
    start_s, counts = schedule[get_cohort_rows(layout.START_S)], schedule[get_cohort_rows(layout.COHORT_CHECKOUT_COUNT)]
    is_used = (start_s[1:] > start_s[0]) | (counts[:-1] > 0)
    return int(np.append(is_used.any(axis=1), True).argmax())


def compute_ages(schedule: FloatArray, now_s: FloatArray) -> Ages:
    start_s, time_s, end_s = (schedule[get_cohort_rows(row)] for row in (layout.START_S, layout.TIME_S, layout.END_S))
    new_s = 0.5 * np.minimum(count_checkouts_until_refresh(schedule) / get_checkouts_per_s(schedule), HOUR_S)
    ages_s = now_s - time_s, np.minimum(time_s - start_s, end_s - time_s), new_s
    return Ages._make(np.maximum(each, 0.0).astype(np.float32) for each in ages_s)


def merge_times(
    schedule: FloatArray, now_s: FloatArray, min_age_s: FloatArray, penalties: FloatArray
) -> tuple[Merge, FloatArray]:
    """Merge the pair with the least span for its age, times its penalty, and start a new cohort at `now_s`.

    Return a merge that takes the rates as constant, and the mean times of the two members and of the pair.
    """
    columns = schedule[layout.COHORT_CHECKOUT_COUNT :].reshape(-1, COHORT_COUNT, len(now_s))
    counts, _, start_s, _, end_s = columns
    age_s = np.maximum(now_s - end_s[1:], 0.0) + min_age_s + 1.0
    costs = (np.abs(end_s[1:] - start_s[:-1]) + 1.0) / age_s * penalties * (counts[1:] * counts[:-1] > 0)
    costs[(end_s[1:] - start_s[:-1] < MIN_COHORT_SPAN_S) & (start_s[1:] > start_s[0])] = -1.0
    cohorts, stores, new_start_s = costs.argmin(axis=0), np.arange(len(now_s)), np.maximum(now_s, end_s[LAST])
    old_count, old_decision_start_s, old_start_s, old_s, old_end_s = columns[:, cohorts, stores]
    new_count, _, _, new_s, new_end_s = columns[:, cohorts + 1, stores]
    time_s = old_s + (new_s - old_s) * new_count / np.maximum(old_count + new_count, TINY)
    last_s = np.where(new_count > 0, new_end_s, old_end_s)
    columns[:] = columns[:, _list_sources(cohorts), stores]
    columns[:, cohorts, stores] = old_count + new_count, old_decision_start_s, old_start_s, time_s, last_s
    columns[0, LAST], columns[1:, LAST] = 0.0, new_start_s
    schedule[layout.COHORT_CHECKOUT_COUNT :] = columns.reshape(-1, len(now_s))
    shift_s = layout.to_column(np.array([old_s, new_s]) - time_s)
    return Merge(cohorts, np.ones_like(shift_s), shift_s), np.array([old_s, new_s, time_s])


def merge_evidence(evidence: Table, merge: Merge) -> None:
    """Do to `evidence` what `merge_times` has done to the schedule."""
    stores, sources = np.arange(evidence.shape[1]), _list_sources(merge.cohorts)
    pair = merge.cohorts + np.arange(2)[:, None]
    exposure = evidence[layout.EXPOSURE + pair, stores] * merge.factors
    offset_s = evidence[layout.OFFSET_S + pair, stores] + merge.shift_s
    total = exposure[0] + exposure[1]
    for row, merged in (
        (layout.EXPOSURE, np.minimum(total, _MAX_EXPOSURE)),
        (layout.REDEEMED, evidence[layout.REDEEMED + pair, stores].sum(axis=0)),
        (layout.OFFSET_S, (exposure * offset_s).sum(axis=0) / (total + TINY)),
    ):
        evidence[get_cohort_rows(row)] = evidence[row + sources, stores]
        evidence[row + merge.cohorts, stores], evidence[row + LAST] = merged, 0.0


def _list_sources(merged_cohorts: IntArray) -> IntArray:
    """Return, by cohort and store, the cohort that moves there."""
    cohorts = np.arange(COHORT_COUNT)[:, None]
    sources: IntArray = np.minimum(cohorts + (cohorts > merged_cohorts), LAST)
    return sources
