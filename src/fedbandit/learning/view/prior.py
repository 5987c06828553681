"""The prior that a view gives a store: the only path from the chain's evidence to private decisions.

    log rate[offer](time) = path[offer](time) + cycle[offer](hour of the week) + loadings[:, offer] @ store factors
                            + store-offer effect(time)

Every variance is that of a log rate, so 0.04 is a spread of about 20%. docs/learning.md states the whole model.
"""

from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT

MAX_TIME_BIN_COUNT = 26
MAX_FACTOR_COUNT = 8
MAX_CYCLE_COUNT = 4
HOURS_PER_WEEK = 168


@dataclass(frozen=True, slots=True)
class Prior:
    """One segment's prior at `time_s`. The last axis of every array but two runs over the offers.

    Attributes:
        bin_start_s: Ascending. The path is constant within a time bin. The last time bin includes the future.
        log_path: By time bin, the log of the mean rate over stores, without the cycle, zeros and outliers.
        mean_variance: The error variance of the path's last time bin.
        pending_variance: The part of that error which the chain is about to remove, so that no store explores for it.
        store_variance: The variance of the store-offer effect.
        zero_probability: That a store's rate is about 0.
        outlier_probability: That the offer is a store's best, whatever its mean.
        loadings: One row per standard normal store factor, apart from the store's level.
        cycle_profile: One row per cycle, with one column per hour since a multiple of seven days in Unix time.
        cycle_loadings: One row per cycle.
        delay_median_share, delay_shape: The mean distribution of the delays, for `delay.compute_mean_share`.
        delay_size: The reports that this mean stands for in a store, for `delay.compute_relative_variance`.
        level_counts: By match level, the chain's redemptions, and then those expected at the offer's mean rate.
        level_variance: The variance of the effect that is common to a store's offers.
        drift_variance_per_day: Of the change in a store's rates that the path does not show.
        level_drift_variance_per_day: The same for the change that is common to its offers.
        rise_hazard_per_day: The rate at which an offer becomes a store's best without the path showing it.
        tail_share: The weight of Student's t distribution in the store-offer effect.
        is_from_view: False for the prior of a store without a view, which cannot become stale.
    """

    time_s: float
    bin_start_s: FloatArray
    log_path: FloatArray
    mean_variance: FloatArray
    pending_variance: FloatArray
    store_variance: FloatArray
    zero_probability: FloatArray
    outlier_probability: FloatArray
    loadings: FloatArray
    cycle_profile: FloatArray
    cycle_loadings: FloatArray
    delay_median_share: FloatArray
    delay_shape: FloatArray
    delay_size: FloatArray
    level_counts: FloatArray
    level_variance: float
    drift_variance_per_day: float
    level_drift_variance_per_day: float

    rise_hazard_per_day: float
    tail_share: float
    is_from_view: bool = True

    @property
    def mean_rate(self) -> FloatArray:
        """The mean rate over stores and over the cycles."""
        return np.asarray(np.minimum(np.exp(self.log_path[-1]) * (1 - self.zero_probability), 1.0))

    def select_offers(self, offer_indexes: IndexArray) -> Self:
        return replace(self, **{name: getattr(self, name)[..., offer_indexes] for name in OFFER_FIELDS})


DEFAULT_DELAY = {"delay_median_share": constants.DELAY_WINDOW_SHARE, "delay_shape": 1.0, "delay_size": 1.0}
OFFER_FIELDS = (
    "log_path",
    "mean_variance",
    "pending_variance",
    "store_variance",
    "zero_probability",
    "outlier_probability",
    "loadings",
    "cycle_loadings",
    *DEFAULT_DELAY,
    "level_counts",
)


def create_default_delays(offer_count: int) -> dict[str, Any]:
    """Return the delay fields of a `Prior` without any evidence about delays."""
    return {name: np.full(offer_count, value) for name, value in DEFAULT_DELAY.items()}


def compute_tail_probability(log_ratio: FloatArray, variance: FloatArray) -> FloatArray:
    """Return about the probability that an effect with three degrees of freedom lies around `log_ratio`."""
    probability: FloatArray = (1.0 + log_ratio**2 / (3.0 * variance)) ** -1.5
    return probability


def get_initial_log_rates(values: FloatArray, prior_rates: FloatArray) -> FloatArray:
    """Return the log rates that are expected before any evidence. A prior rate is NaN if the catalogue has none."""
    is_known = np.isfinite(prior_rates)
    log_rates = np.log(np.clip(np.where(is_known, prior_rates, constants.DEFAULT_RATE), 1e-4, 1.0))
    typical = np.median(log_rates) if len(log_rates) else 0.0  # A few exceptional offers say little about the others.
    return np.asarray(np.where(is_known, log_rates, typical + constants.VALUE_SLOPE * center_log_values(values)))


def center_log_values(values: FloatArray) -> FloatArray:
    return np.asarray(np.log(values) - np.log(values).sum() / max(len(values), 1))


def create_default_prior(values: FloatArray, prior_rates: FloatArray, time_s: float) -> Prior:
    """Return the prior of a store without a view: the offers' common level and its slope in log value are unknown."""
    ones, loadings = np.ones(len(values)), constants.VALUE_SLOPE_SD * center_log_values(values)
    return Prior(
        time_s=time_s,
        bin_start_s=np.zeros(1),
        log_path=(get_initial_log_rates(values, prior_rates) + loadings**2 / 2)[None],
        mean_variance=constants.OFFER_VARIANCE * ones,
        pending_variance=0 * ones,
        store_variance=constants.STORE_VARIANCE * ones,
        zero_probability=constants.OUTLIER_PROBABILITY * ones,
        outlier_probability=constants.OUTLIER_PROBABILITY * ones,
        loadings=loadings[None],
        cycle_profile=np.zeros((0, HOURS_PER_WEEK)),
        cycle_loadings=np.zeros((0, len(values))),
        level_variance=constants.UNKNOWN_LEVEL_VARIANCE,
        drift_variance_per_day=constants.DRIFT_VARIANCE_PER_DAY,
        level_drift_variance_per_day=constants.DRIFT_VARIANCE_PER_DAY,
        rise_hazard_per_day=constants.STORE.rise_hazard_per_day,
        tail_share=constants.TAIL_SHARE,
        is_from_view=False,
        level_counts=np.zeros((2, MATCH_LEVEL_COUNT, len(values))),
        **create_default_delays(len(values)),
    )
