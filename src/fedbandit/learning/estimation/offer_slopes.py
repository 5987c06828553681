"""How far each offer's slope in the keyless gap departs from the common one of `customer_mix`.

Only rows of one offer with different gaps at similar times show its departure. The others have that of a new offer.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation.mix_record import Statistics, complete_statistics
from fedbandit.learning.estimation.smoother import compute_log_evidence, filter_backward, smooth_forward
from fedbandit.learning.view.delay import normalize_log_weights
from fedbandit.protocol.clock import DAY_S, HOUR_S

_VARIANCES = np.array(constants.OFFER_SLOPE_SDS)[:, None] ** 2
_WALK_VARIANCE_PER_DAY = 0.03
"""Ten times that of an offer's drift and jumps, so that a jump between the two kinds of rows is no departure."""
_AGE_BIN_RATIO = 1.5


class OfferSlopes(NamedTuple):
    """By offer, the posterior mean and variance of its departure, and the table's `MixRecord.slope_spread`."""

    means: FloatArray
    variances: FloatArray
    statistics: Statistics = ()


def find_age_bins(times_s: FloatArray, offers: IndexArray, offer_count: int) -> IndexArray:
    """Return each row's bin of the time since its offer's first row. Keyless customers come early, so the bins grow."""
    first_s = np.full(offer_count, np.inf)
    np.minimum.at(first_s, offers, times_s)
    return np.asarray(np.log1p((times_s - first_s[offers]) / HOUR_S) / np.log(_AGE_BIN_RATIO), np.intp)


def measure_offer_slopes(
    age_bins: IndexArray, offers: IndexArray, gaps: FloatArray, precision: FloatArray, score: FloatArray, count: int
) -> FloatArray:
    """Return the precision and the score of the slopes of `count` offers, with each offer's walk integrated out.

    `precision` and `score` are those of each row's log rate.
    """
    shape, cells = (int(age_bins.max()) + 1, count), age_bins * count + offers
    information, gap_sums = (sum_by_index(cells, each, *shape) for each in (precision, precision * gaps))
    steps = _WALK_VARIANCE_PER_DAY * np.diff(_AGE_BIN_RATIO ** (np.arange(shape[0]) + 0.5)) * HOUR_S / DAY_S
    # A start without a prior leaves no information to an offer whose rows all have one gap.
    smoothed_gaps, _ = smooth_forward(filter_backward(information, gap_sums, steps), steps, 0.0, 1e6)
    residuals = gaps - smoothed_gaps[age_bins, offers]
    slope_precision, slope_score = (sum_by_index(offers, each * residuals, count) for each in (precision * gaps, score))
    return np.array([np.maximum(slope_precision, 0.0), slope_score])


def infer_offer_slopes(precision: FloatArray, score: FloatArray, recorded: Statistics) -> OfferSlopes:
    """Average over the spread between offers. The departures are from the offers' mean, so level errors cancel."""
    retention = 1 / (1 + precision * _VARIANCES)
    mean_precision = (retention @ precision + 1 / max(constants.KEY_SLOPE_SDS) ** 2)[:, None]
    centred = score - precision * (retention @ score)[:, None] / mean_precision
    log_evidence = compute_log_evidence(precision, score, _VARIANCES).sum(axis=1)
    log_evidence += ((retention @ score) ** 2 / mean_precision[:, 0] - np.log(mean_precision[:, 0])) / 2
    statistics = float(retention[len(retention) // 2] @ precision), *(log_evidence - log_evidence[0]).tolist()
    probabilities = normalize_log_weights(
        complete_statistics(statistics, recorded)[1:] + np.log(constants.OFFER_SLOPE_PROBABILITIES)
    )
    means = _VARIANCES * retention * centred
    # The mean of a few offers is not that of the next ones.
    mean_error = _VARIANCES / np.maximum((1 - retention).sum(axis=1, keepdims=True), 1.0)
    variances = retention * _VARIANCES + retention**2 * mean_error * (1 - retention).max(axis=1, keepdims=True)
    mean = probabilities @ means
    return OfferSlopes(mean, probabilities @ (variances + (means - mean) ** 2), statistics)
