"""The prior that a view gives a store: the only path from chain-wide knowledge to private decisions.

A store's redemption rate for offer k is modelled on the log scale as

    log rate[k] = segment mean[k] + store level + loadings[:, k] @ store factors + store-offer effect[k]

Every variance in this module is a variance of a log rate, so 0.04 is a spread of about 20%.
"""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.traffic_effect import compute_traffic_offset

MAX_RANK = 4

DEFAULT_MEAN_RATE = 0.04
DEFAULT_MEAN_VARIANCE = 0.3
DEFAULT_STORE_VARIANCE = 0.05
DEFAULT_LEVEL_VARIANCE = 1.0
DEFAULT_DRIFT_VARIANCE_PER_DAY = 1e-3
DEFAULT_STORE_DRIFT_VARIANCE_PER_DAY = 1e-4
DEFAULT_VALUE_SLOPE_SD = 0.5
DEFAULT_MISFIT_PROBABILITY = 0.02
DEFAULT_OUTLIER_PROBABILITY = 1e-7
UNINFORMED_OUTLIER_PROBABILITY = 1e-3  # For a store that no evidence tells whether it has outliers.


@dataclass(frozen=True, slots=True)
class Prior:
    """One segment's prior at `time_s`. Each array has one entry per offer, in the caller's order of offers.

    Attributes:
        time_s: Time at which `mean_rate` and `mean_variance` hold. The store adds the drift since then.
        mean_rate: Estimated arithmetic mean of the redemption rate over the segment's stores, > 0.
        mean_variance: Error variance of `mean_rate`, independent between offers.
        store_variance: Variance of the store-offer effect, net of the store level and the factors.
        drift_variance_per_day: Random-walk variance of the segment mean.
        loadings: Shape (rank, offer count), rank <= MAX_RANK. Store factors are standard normal.
        level_variance: Variance of the store level, plus any error that is common to all of `mean_rate`.
        store_drift_variance_per_day: Random-walk variance of the store-offer effect.
        outlier_probability: Probability that an offer does several times better in a store than predicted.
        misfit_probability: Probability that a store is much further from `mean_rate` than the variances say.
        pending_variance: The part of `mean_variance` that the chain is about to resolve, so that the store need not
            explore on account of it. None means 0.
        traffic_slope: The slope of the log rate in the log of a store's traffic. None means 0.
        reference_checkouts_per_day: The traffic at which `mean_rate` holds.
        shift_time_s: The time of the last shift that the chain has confirmed.
        shift_step: The change of the log of `mean_rate` since just before that shift. None means that there was none.
    """

    time_s: float
    mean_rate: FloatArray
    mean_variance: FloatArray
    store_variance: FloatArray
    drift_variance_per_day: FloatArray
    loadings: FloatArray
    level_variance: float
    store_drift_variance_per_day: float
    outlier_probability: float = DEFAULT_OUTLIER_PROBABILITY
    misfit_probability: float = DEFAULT_MISFIT_PROBABILITY
    pending_variance: FloatArray | None = None
    traffic_slope: FloatArray | None = None
    reference_checkouts_per_day: float = 1.0
    shift_time_s: float = 0.0
    shift_step: FloatArray | None = None

    def select_offers(self, offer_indexes: IndexArray) -> Self:
        """Return the prior of the offers at `offer_indexes`, in that order."""
        return replace(
            self,
            mean_rate=self.mean_rate[offer_indexes],
            mean_variance=self.mean_variance[offer_indexes],
            store_variance=self.store_variance[offer_indexes],
            drift_variance_per_day=self.drift_variance_per_day[offer_indexes],
            loadings=self.loadings[:, offer_indexes],
            pending_variance=None if self.pending_variance is None else self.pending_variance[offer_indexes],
            traffic_slope=None if self.traffic_slope is None else self.traffic_slope[offer_indexes],
            shift_step=None if self.shift_step is None else self.shift_step[offer_indexes],
        )

    def adjust_to_traffic(self, checkouts_per_day: float) -> Self:
        """Return the prior of a store with `checkouts_per_day`, where 0 means unknown."""
        if self.traffic_slope is None:
            return self
        offset = compute_traffic_offset(checkouts_per_day, self.reference_checkouts_per_day)
        mean_rate = np.minimum(self.mean_rate * np.exp(self.traffic_slope * offset), 1)
        return replace(self, mean_rate=mean_rate, traffic_slope=None)


def create_default_prior(offer_value: FloatArray, time_s: float) -> Prior:
    """Return the prior of a store without a view: the offers' common level and its slope in log value are unknown."""
    offer_count, log_value = len(offer_value), np.log(offer_value)
    loadings = DEFAULT_VALUE_SLOPE_SD * (log_value - log_value.sum() / max(offer_count, 1))
    return Prior(
        time_s=time_s,
        mean_rate=DEFAULT_MEAN_RATE * np.exp(0.5 * loadings**2),
        mean_variance=np.full(offer_count, DEFAULT_MEAN_VARIANCE),
        store_variance=np.full(offer_count, DEFAULT_STORE_VARIANCE),
        drift_variance_per_day=np.full(offer_count, DEFAULT_DRIFT_VARIANCE_PER_DAY),
        loadings=loadings[None],
        level_variance=DEFAULT_LEVEL_VARIANCE,
        store_drift_variance_per_day=DEFAULT_STORE_DRIFT_VARIANCE_PER_DAY,
        outlier_probability=UNINFORMED_OUTLIER_PROBABILITY,
    )
