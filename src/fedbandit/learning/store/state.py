"""Array layout of one store's learning state.

The state is plain float64 arrays, so that the client (CPython) and the simulator (numba) run the same functions.
Evidence is kept as counts in a few buckets of time, finer towards the present, and the posterior is computed anew from
them and the latest view. A wrong view therefore leaves almost no trace once it is corrected.
"""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.view import delay
from fedbandit.learning.view.prior import HOURS_PER_WEEK, MAX_CYCLE_COUNT, MAX_EPOCH_COUNT, MAX_FACTOR_COUNT, Prior
from fedbandit.protocol.clock import DAY_S, HOUR_S

BUCKET_COUNT = 9
"""The oldest comes first. The last is used only during a refresh."""

# Rows of the offer table, which has one column per offer. The first eight are all that a decision reads.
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
INDEX_ROW_COUNT = 11
RATE = 11  # The posterior mean of the rate, without the cycle.
MEAN_DELAY_S = 12
WINDOW_S = 13  # 0 until it is known.
RETURN_HAZARD_PER_DAY = 14  # That an offer which has fallen returns.
# One row per bucket each.
TAIL_ODDS = 15  # That the offer is the store's best although it is predicted to be worse.
EXPOSURE = 16  # Decisions, times their weight and the factor that converts their rate to that at the bucket's time.
REDEEMED = EXPOSURE + BUCKET_COUNT  # Redemptions, times their weight.
WEIGHT = REDEEMED + BUCKET_COUNT  # The mean weight. Merging buckets lowers it, for the change between them.
OFFSET_S = WEIGHT + BUCKET_COUNT  # The decisions' mean time since the start of the bucket.
REPORT_COUNT = OFFSET_S + BUCKET_COUNT  # One row per bin of `view.delay`: redemptions, exponentially weighted.
WINDOW_CLASS = REPORT_COUNT + delay.BIN_COUNT  # Numbered from 0.
PEAK_RATE = WINDOW_CLASS + 1  # The highest rate that the evidence has shown.
LOG_VALUE = PEAK_RATE + 1  # Read only after the offer has left the catalogue.
MAX_WINDOW_S = LOG_VALUE + 1  # Of all offers, so that offers which are refreshed apart merge the same buckets.
LATE_WEIGHT = MAX_WINDOW_S + 1  # One row per bucket: the mean weight of the redemptions that are still to be reported.
OFFER_ROW_COUNT = LATE_WEIGHT + BUCKET_COUNT

# Rows of a refresh's scratch space. The first five have one row per bucket each.
SCRATCH_SHARE = 0  # The mean share of redemptions that is reported at the bucket's age.
SCRATCH_REDEEMED = SCRATCH_SHARE + BUCKET_COUNT  # With SCRATCH_EXPOSURE, the evidence that the filter takes.
SCRATCH_EXPOSURE = SCRATCH_REDEEMED + BUCKET_COUNT
SCRATCH_COUNT = SCRATCH_EXPOSURE + BUCKET_COUNT  # The exposure once all redemptions are reported.
SCRATCH_LEVEL = SCRATCH_COUNT + BUCKET_COUNT  # The store's level in the bucket, over its present level.
SCRATCH_REPORT_COUNT = SCRATCH_REDEEMED  # The cumulative sums of REPORT_COUNT, until the evidence replaces them.

# Entries of the store vector. Only `EXCESS_DRIFT_PER_S` depends on outcomes.
REFRESH_TIME_S = 0
NEW_CHECKOUT_COUNT = 1
CHECKOUT_COUNT = 2  # With OBSERVED_S, an exponentially weighted checkout rate.
OBSERVED_S = 3
EXCESS_DRIFT_PER_S = 4  # Beyond the view's.
BUCKET_START_S = 5
BUCKET_TIME_S = BUCKET_START_S + BUCKET_COUNT  # The mean time of the bucket's checkouts.
BUCKET_CHECKOUT_COUNT = BUCKET_TIME_S + BUCKET_COUNT
STORE_ENTRY_COUNT = BUCKET_CHECKOUT_COUNT + BUCKET_COUNT

# Rows of a packed prior's table.
PRIOR_RATE = 0
PRIOR_VARIANCE = 1  # Of the store-offer effect and of the path's error.
PRIOR_PENDING_VARIANCE = 2
PRIOR_ZERO_PROBABILITY = 3
PRIOR_OUTLIER_PROBABILITY = 4
PRIOR_CYCLE_LOADINGS = 5
PRIOR_LOADINGS = PRIOR_CYCLE_LOADINGS + MAX_CYCLE_COUNT  # The store's level, the view's contrasts, then the factors.
PRIOR_PATH = PRIOR_LOADINGS + 2 + MAX_FACTOR_COUNT  # By epoch, the rate over that of the last epoch.
PRIOR_ROW_COUNT = PRIOR_PATH + MAX_EPOCH_COUNT

# Entries of a packed prior's vector.
PRIOR_TIME_S = 0
PRIOR_DRIFT_PER_S = 1
PRIOR_LEVEL_DRIFT_PER_S = 2
PRIOR_RISE_HAZARD_PER_S = 3
PRIOR_TAIL_SHARE = 4
PRIOR_LOADING_COUNT = 5
PRIOR_CYCLE_COUNT = 6
PRIOR_EPOCH_COUNT = 7
PRIOR_STALE_S = 8  # From this time the store takes its link to be down.
PRIOR_EPOCH_START_S = 9
PRIOR_CYCLE_PROFILE = PRIOR_EPOCH_START_S + MAX_EPOCH_COUNT
PRIOR_ENTRY_COUNT = PRIOR_CYCLE_PROFILE + MAX_CYCLE_COUNT * HOURS_PER_WEEK

STALE_VIEW_AGE_S = 5 * HOUR_S
MIN_RATE = 1e-5
MAX_RATE = 0.999


def create_offer_table(offer_count: int) -> FloatArray:
    """Return the offer table of a store without evidence."""
    table = np.zeros((OFFER_ROW_COUNT, offer_count))
    table[RATE] = constants.DEFAULT_RATE
    table[WEIGHT : WEIGHT + BUCKET_COUNT] = table[LATE_WEIGHT : LATE_WEIGHT + BUCKET_COUNT] = 1.0
    return table


def set_windows(tables: FloatArray, columns: IntArray, windows_s: FloatArray) -> None:
    """Set the outcome windows of `columns`, which are refreshed together, in one offer table or in an array of them."""
    tables[..., WINDOW_S, columns] = np.maximum(windows_s, delay.MIN_DELAY_S)
    tables[..., MAX_WINDOW_S, :] = tables[..., WINDOW_S, :].max(axis=-1, keepdims=True)
    tables[..., WINDOW_CLASS, columns] = np.unique(delay.get_window_classes(windows_s), return_inverse=True)[1]


def create_store_vector(now_s: float) -> FloatArray:
    """Return the store vector of a store that starts at `now_s`."""
    vector = np.zeros(STORE_ENTRY_COUNT)
    vector[REFRESH_TIME_S] = vector[BUCKET_START_S:BUCKET_CHECKOUT_COUNT] = now_s
    return vector


def pack_prior(prior: Prior, values: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return `prior` as a table and a vector."""
    table, vector = np.zeros((PRIOR_ROW_COUNT, len(values))), np.zeros(PRIOR_ENTRY_COUNT)
    factor_count, cycle_count, epoch_count = len(prior.loadings), len(prior.cycle_profile), len(prior.epoch_start_s)
    table[PRIOR_RATE] = np.clip(np.exp(prior.log_path[-1]), MIN_RATE, MAX_RATE)
    table[PRIOR_VARIANCE] = prior.store_variance + prior.mean_variance
    table[PRIOR_PENDING_VARIANCE] = np.minimum(prior.pending_variance, prior.mean_variance)
    table[PRIOR_ZERO_PROBABILITY] = prior.zero_probability
    # Where one offer has a niche, others are likely to have one that the chain has not found.
    mean_probability = prior.is_from_view * prior.outlier_probability.sum() / max(len(values), 1)
    table[PRIOR_OUTLIER_PROBABILITY] = np.maximum(prior.outlier_probability, mean_probability)
    table[PRIOR_CYCLE_LOADINGS:][:cycle_count] = prior.cycle_loadings
    table[PRIOR_LOADINGS] = np.sqrt(prior.level_variance + constants.STORE_VARIANCE)
    log_revenue = np.log(table[PRIOR_RATE] * values)
    contrast = log_revenue - log_revenue.sum() / max(len(values), 1)
    table[PRIOR_LOADINGS + 1] = constants.CONTRAST_SD * np.clip(contrast, -2.0, 2.0)
    table[PRIOR_LOADINGS + 2 :][:factor_count] = prior.loadings
    table[PRIOR_PATH:][:epoch_count] = np.exp(prior.log_path - prior.log_path[-1])
    vector[:PRIOR_EPOCH_START_S] = (
        prior.time_s,
        prior.drift_variance_per_day / DAY_S,
        prior.level_drift_variance_per_day / DAY_S,
        prior.rise_hazard_per_day / DAY_S,
        prior.tail_share,
        2 + factor_count,
        cycle_count,
        epoch_count,
        prior.time_s + STALE_VIEW_AGE_S if prior.is_from_view else -1.0,
    )
    vector[PRIOR_EPOCH_START_S:][:epoch_count] = prior.epoch_start_s
    vector[PRIOR_CYCLE_PROFILE:][: prior.cycle_profile.size] = prior.cycle_profile.ravel()
    return table, vector


def add_redemptions(
    tables: FloatArray, vectors: FloatArray, stores: IntArray, columns: IntArray, decision_s: FloatArray
) -> None:
    """Count each redemption in the bucket of its decision. `tables` and `vectors` are by store."""
    buckets = _find_buckets(vectors[stores, :BUCKET_TIME_S], decision_s)
    rows = np.where(buckets == BUCKET_COUNT - 1, NEW_REDEEMED, REDEEMED + buckets)
    np.add.at(tables, (stores, rows, columns), tables[stores, LATE_WEIGHT + buckets, columns])


def remove_decision(table: FloatArray, vector: FloatArray, column: int, decision_s: float) -> None:
    """Take an unredeemed decision out of a closed bucket, which keeps the exposure of its redemptions."""
    (bucket,) = _find_buckets(vector[None], np.array([decision_s]))
    exposure, redeemed, weight = table[[EXPOSURE + bucket, REDEEMED + bucket, WEIGHT + bucket], column]
    table[EXPOSURE + bucket, column] = max(exposure - weight, min(exposure, redeemed))


def _find_buckets(vectors: FloatArray, decision_s: FloatArray) -> IntArray:
    buckets: IntArray = (vectors[:, BUCKET_START_S + 1 : BUCKET_TIME_S] <= decision_s[:, None]).sum(axis=1)
    return buckets
