"""Array layout of the learning state.

Every array has the axes (row, store, offer), so that a client refreshes its one store and the simulator many stores
with the same functions. Evidence is kept as counts by cohort, which is a span of decision times. The posterior is
computed anew from them and the latest view, so a wrong view leaves almost no trace once it is corrected.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.view import delay
from fedbandit.protocol.clock import HOUR_S

Table = NDArray[np.floating[Any]]
"""Of 32-bit floats, which halve a refresh's time in the simulator."""

COHORT_COUNT = 12
"""The oldest comes first. The last has the decisions since the last refresh."""
LAST = COHORT_COUNT - 1
_IS_DELAY_EDGE = (delay.BIN_END_S > HOUR_S) | (np.arange(delay.BIN_COUNT) % 6 == 1)
DELAY_END_S = delay.BIN_END_S[_IS_DELAY_EDGE]
"""The bins of `view.delay`, which are joined in sixes below an hour."""
DELAY_BINS = np.searchsorted(DELAY_END_S, delay.BIN_END_S)
"""For each bin of `view.delay`, the bin of `DELAY_END_S` that contains it."""

# Rows of the evidence table. The first three have one row per cohort each.
EXPOSURE = 0  # Decisions, each weighted by its expected rate over that at the cohort's mean time.
REDEEMED = EXPOSURE + COHORT_COUNT  # Their reported redemptions.
OFFSET_S = REDEEMED + COHORT_COUNT  # Their mean time minus the cohort's.
REPORT_COUNT = OFFSET_S + COHORT_COUNT  # One row per bin of `DELAY_END_S`: redemptions, exponentially weighted.
EVIDENCE_ROW_COUNT = REPORT_COUNT + len(DELAY_END_S)

# Rows of the index table, which are the arguments of `compute_index`. A refresh derives them from the evidence.
NEW_COUNT = 0  # Decisions since the last refresh.
NEW_REDEEMED = 1  # Their redemptions.
SUCCESSES = 2  # With TRIALS, the Beta approximation of the posterior at the last refresh.
TRIALS = 3
PENDING = 4  # The expected number of earlier decisions whose redemption would not have been reported yet.
HORIZON = 5  # Decisions that can still use what is learned about the offer.
MATURITY = 6  # The share of a new decision's redemptions that is reported before the next refresh.
RISE_ODDS = 7  # With RISE_RATE, the hypothesis that the offer has become the store's best, weighted by its value.
RISE_RATE = 8
RISE_LOG_RATIO = 9
FALL_ODDS = 10  # The hypothesis that the rate has fallen to about 0, weighted by its cost.
MAX_FALL_DEFICIT = 11  # How far a fall's log odds can be below FALL_ODDS, because it can begin at any time.
FALL_DEFICIT = 12  # The most by which the new decisions have lowered them so far.
INDEX_ROW_COUNT = 13

# Rows of the schedule, whose axes are (row, store). The last five have one row per cohort each.
NEW_CHECKOUT_COUNT = 0
CHECKOUT_COUNT = 1  # With OBSERVED_S, an exponentially weighted checkout rate.
OBSERVED_S = 2
NEW_REPORT_COUNT = 3  # Since the last refresh.
REPORTS_PER_S = 4  # Between the last two refreshes.
TOTAL_REPORT_COUNT = 5  # Exponentially weighted.
REPORT_PAIR_COUNT = 6  # The same for pairs of reports that arrived between the same refreshes, beyond a steady flow.
COHORT_CHECKOUT_COUNT = 7
DECISION_START_S = COHORT_CHECKOUT_COUNT + COHORT_COUNT  # On the clock of decisions, which can lack a downtime.
START_S = DECISION_START_S + COHORT_COUNT  # From here on, rows are in campaign time.
TIME_S = START_S + COHORT_COUNT  # The mean time of the cohort's checkouts.
END_S = TIME_S + COHORT_COUNT
SCHEDULE_ROW_COUNT = END_S + COHORT_COUNT
REFRESH_TIME_S = START_S + LAST
LAST_CHECKOUT_S = END_S + LAST

MIN_RATE = 1e-5
MAX_RATE = 0.999
_SUFFIX_SUMS = np.triu(np.ones((COHORT_COUNT + 1, COHORT_COUNT), np.float32))


def get_cohort_rows(first_row: int) -> slice:
    return slice(first_row, first_row + COHORT_COUNT)


def to_column(values: FloatArray) -> Table:
    """Give values by store an axis for the offers."""
    return values.astype(np.float32)[..., None]


def sum_suffixes(values: Table) -> Table:
    """Return, for each cohort and then for the present, the sum of `values` over that cohort and all later ones."""
    return (_SUFFIX_SUMS @ values.reshape(COHORT_COUNT, -1)).reshape(-1, *values.shape[1:])


def create_evidence(store_count: int, offer_count: int) -> Table:
    return np.zeros((EVIDENCE_ROW_COUNT, store_count, offer_count), np.float32)


def create_schedule(store_count: int, now_s: float) -> FloatArray:
    """Return the schedule of stores that start at `now_s`."""
    schedule = np.zeros((SCHEDULE_ROW_COUNT, store_count))
    schedule[DECISION_START_S:] = now_s
    return schedule


def find_cohorts(schedule: FloatArray, stores: IntArray, decision_s: FloatArray) -> IntArray:
    cohorts: IntArray = (schedule[DECISION_START_S + 1 : START_S, stores] <= decision_s).sum(axis=0)
    return cohorts
