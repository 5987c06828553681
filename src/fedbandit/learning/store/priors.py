"""Priors in the arrays that a refresh reads. The simulator keeps many, one in each slot."""

from typing import NamedTuple, Self

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.store.likelihood import TINY
from fedbandit.learning.store.state import DELAY_END_S, MAX_RATE, MIN_RATE, Table
from fedbandit.learning.view import delay
from fedbandit.learning.view.prior import HOURS_PER_WEEK, MAX_CYCLE_COUNT, MAX_FACTOR_COUNT, MAX_TIME_BIN_COUNT, Prior
from fedbandit.protocol.clock import DAY_S, HOUR_S

STALE_VIEW_AGE_S = 5 * HOUR_S
_MIN_DELAY_DENSITY = 1e-5
_MAX_LOG_CYCLE_FACTOR = 4.0


class Offers(NamedTuple):
    """The catalogue's facts about the offers that are refreshed.

    Attributes:
        values: Over the highest value.
        end_s: The time after which nothing that is learned can be used.
        classes: By offer and window class, 1 for a member and otherwise 0.
    """

    values: Table
    end_s: FloatArray
    window_s: FloatArray
    classes: Table

    @classmethod
    def create(cls, values: FloatArray, end_s: FloatArray, window_s: FloatArray) -> Self:
        classes = delay.get_window_classes(window_s)[:, None]
        is_member = classes == np.unique(classes)
        window_s = np.maximum(window_s, delay.MIN_DELAY_S)
        return cls(values.astype(np.float32), end_s, window_s, is_member.astype(np.float32))


class StorePriors(NamedTuple):
    """The fields of a `Prior`. The first axis of every array runs over the slots, and rates are per second."""

    rate: Table
    variance: Table
    mean_variance: Table
    pending_variance: Table
    zero_probability: Table
    outlier_probability: Table
    delay_size: Table
    delay_density: Table
    loadings: Table
    """The store's level, the view's contrasts, then the factors."""
    path: Table
    """By time bin, the rate over that of the last bin."""
    cycle_loadings: Table
    cycle_profile: Table
    level_counts: Table
    bin_start_s: FloatArray
    time_s: FloatArray
    stale_s: FloatArray
    """From this time the store takes its link to be down."""
    drift_per_s: Table
    level_drift_per_s: Table
    rise_hazard_per_s: Table
    tail_share: Table
    factor_count: IntArray
    has_cycles: BoolArray

    @classmethod
    def pack(cls, prior: Prior, offers: Offers) -> Self:
        """Return `prior` in one slot."""
        rate = np.clip(np.exp(prior.log_path[-1]), MIN_RATE, MAX_RATE)
        log_revenue = np.log(rate * offers.values)
        contrast = constants.CONTRAST_SD * np.clip(log_revenue - log_revenue.mean(), -2.0, 2.0)
        level = np.full(len(rate), np.sqrt(prior.level_variance + constants.STORE_VARIANCE))
        shares = delay.compute_mean_share(
            DELAY_END_S[:, None], offers.window_s, prior.delay_median_share, prior.delay_shape
        )
        tables = (
            rate,
            prior.store_variance + prior.mean_variance,
            prior.mean_variance,
            np.minimum(prior.pending_variance, prior.mean_variance),
            prior.zero_probability,
            prior.outlier_probability,
            prior.delay_size,
            np.maximum(np.diff(shares, axis=0, prepend=0.0), _MIN_DELAY_DENSITY),
            _pad_rows(np.vstack([level, contrast, prior.loadings]), 2 + MAX_FACTOR_COUNT),
            _pad_rows(np.exp(prior.log_path - prior.log_path[-1]), MAX_TIME_BIN_COUNT),
            _pad_rows(prior.cycle_loadings, MAX_CYCLE_COUNT),
            _pad_rows(prior.cycle_profile, MAX_CYCLE_COUNT).T,
            prior.level_counts,
        )
        bin_start_s = np.full(MAX_TIME_BIN_COUNT, np.inf)
        bin_start_s[: len(prior.bin_start_s)] = prior.bin_start_s
        times_s = [prior.time_s], [prior.time_s + STALE_VIEW_AGE_S if prior.is_from_view else -np.inf]
        daily = prior.drift_variance_per_day, prior.level_drift_variance_per_day, prior.rise_hazard_per_day
        scalars = *([each / DAY_S] for each in daily), [prior.tail_share]
        return cls._make(
            [
                *(np.array([each], np.float32) for each in tables),
                *(np.array([each]) for each in (bin_start_s, *times_s)),
                *(np.array([each], np.float32) for each in scalars),
                np.array([2 + len(prior.loadings)]),
                np.array([len(prior.cycle_profile) > 0]),
            ]
        )

    def get_path_factors(self, slots: IntArray, time_s: FloatArray) -> Table:
        """Return the view's rates at `time_s`, which is by row and store, over its present rates."""
        time_bins = (self.bin_start_s[slots, 1:] <= time_s[..., None]).sum(axis=-1)
        factors: Table = self.path[slots, time_bins]
        return factors

    def compute_cycle_factors(self, slots: IntArray, time_s: FloatArray) -> Table:
        profile = self.cycle_profile[slots, (time_s // HOUR_S).astype(int) % HOURS_PER_WEEK]
        log_factors = (profile[:, None] @ self.cycle_loadings[slots])[:, 0]
        factors: Table = np.exp(np.minimum(np.maximum(log_factors, -_MAX_LOG_CYCLE_FACTOR), _MAX_LOG_CYCLE_FACTOR))
        return factors


def compute_unknown_shares(log_rates: Table, variance: Table) -> tuple[Table, Table]:
    """Return each mean's error `variance` over the variance between the offers' log rates, and the latter."""
    offer_variance = log_rates.var(axis=-1, keepdims=True) + variance.mean(axis=-1, keepdims=True) + TINY
    return np.minimum(variance / offer_variance, 1.0), offer_variance


def _pad_rows(rows: FloatArray, row_count: int) -> FloatArray:
    return np.vstack([rows, np.zeros((row_count - len(rows), rows.shape[1]))])
