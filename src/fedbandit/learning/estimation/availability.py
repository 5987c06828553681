"""How an offer's eligible share changes over time, as in a stock-out. `eligibility` fits the share at its peak.

Each offer's chain-wide share is a hidden Markov chain over its rows in the order of time. The counts give the share,
but they are much noisier than the sums. So a second chain finds where redemptions stop or begin, and the share is
likely to change there. Neither depends on an earlier fit.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation.rows import Rows

MIN_SHARE = 0.01
MAX_BIN_COUNT = 128
"""An offer's consecutive rows form at most this many bins."""
_SHARE_STEP = 0.05
MIN_RESOLVED_SHARE = 2 * _SHARE_STEP
"""A lower share cannot be told from 0."""
_FULL_WEIGHT_SHARE = 0.5
_SHARES = np.arange(0, 1 + _SHARE_STEP / 2, _SHARE_STEP)[:, None]
_SHARE_PRIOR = 0.3 / len(_SHARES) + 0.2 * (_SHARES == 0) + 0.5 * (_SHARES.max() == _SHARES)
_RATES = np.append(0, 2.0 ** np.arange(-9, 1))[:, None]
_RATE_PRIOR = np.full(_RATES.shape, 1 / len(_RATES))
_RATE_STEP_VARIANCE = 0.25
"""Of a bin's rate around the nearest of `_RATES`, over its square."""
_CHANGE_COUNT = 0.2
"""The expected changes of an offer's share among its rows."""
_MAX_ROW_LOG_RATIO = 3.0
"""One store may lack the offer, be alone in having it, or be faulty, so a change needs several rows."""


class Availability(NamedTuple):
    ratios: FloatArray
    """By row, the offer's share at that time over its peak."""
    weights: FloatArray
    """By row. The error of a low ratio is common to its rows, so more of them do not show the rate better."""
    peak_shares: FloatArray
    """By offer."""

    @property
    def relative_variance(self) -> FloatArray:
        """By row. Below the peak, it is unknown which stores lack the offer."""
        return (1 - self.ratios) ** 2 / self.ratios

    def scale_rows(self, rows: Rows) -> Rows:
        """Return rows whose counts have the peak's share of their decisions."""
        decisions = self.ratios * rows.decisions
        count_variance = rows.count_variance + self.relative_variance * decisions**2
        return rows._replace(decisions=decisions, count_variance=count_variance)


NO_AVAILABILITY = Availability(*np.zeros((3, 0)))


def fit_availability(rows: Rows, offer_count: int) -> Availability:
    measured, offers, sizes = np.unique(rows.offers, return_inverse=True, return_counts=True)
    ranks = np.empty(len(offers), np.intp)
    ranks[np.lexsort((rows.times_s, offers))] = np.arange(len(offers)) - np.repeat(sizes.cumsum() - sizes, sizes)
    bin_counts = np.minimum(sizes, MAX_BIN_COUNT)
    bins = ranks * bin_counts[offers] // sizes[offers]
    shape = int(bin_counts.max()), len(measured)
    cells = bins * len(measured) + offers
    change_probability = _compute_change_probability(rows, cells, shape)
    posterior = _smooth_states(_compute_sum_likelihood(rows, cells, shape), _RATE_PRIOR, change_probability)
    # Short runs cannot tell the lowest rates from 0, so each rate far below the offer's peak counts as 0.
    is_zero = MIN_RESOLVED_SHARE * (_RATES * posterior).sum(axis=1).max(axis=0) >= _RATES
    zero_probability = (is_zero * posterior).sum(axis=1)
    change_probability[1:] = np.maximum(np.abs(np.diff(zero_probability, axis=0)), change_probability[1:])
    posterior = _smooth_states(_compute_count_likelihood(rows, cells, shape), _SHARE_PRIOR, change_probability)
    path = np.maximum((_SHARES * posterior).sum(axis=1), MIN_SHARE)
    peak_shares = np.ones(offer_count)
    peak_shares[measured] = path.max(axis=0, where=np.arange(len(path))[:, None] < bin_counts, initial=0.0)
    ratios = np.where(peak_shares[measured] < MIN_RESOLVED_SHARE, 1.0, path / peak_shares[measured])
    padded = np.pad(ratios, ((1, 1), (0, 0)), "edge")  # A change can lie anywhere in the bins next to it.
    weights = np.minimum.reduce([padded[:-2], ratios, padded[2:]]) ** 3
    # The rows of an offer that may never have been eligible do not show a low rate.
    sums, noise_variance = (np.bincount(offers, rows.trust * each) for each in (rows.sums, rows.sum_variance))
    is_unredeemed = sums < constants.RESIDUAL_LIMIT * np.sqrt(noise_variance)
    weights *= np.where(is_unredeemed, np.minimum(peak_shares[measured] / _FULL_WEIGHT_SHARE, 1.0) ** 2, 1.0)
    return Availability(ratios[bins, offers], weights[bins, offers], peak_shares)


def _compute_change_probability(rows: Rows, cells: IndexArray, shape: tuple[int, int]) -> FloatArray:
    """Return it before each bin. Half of it follows the time between bins, so a change is likely between two panels."""
    counts = sum_by_index(cells, np.ones(len(cells)), *shape)
    times_s = sum_by_index(cells, rows.times_s - rows.times_s.min(), *shape) / np.maximum(counts, 1)
    gaps_s = np.maximum(np.diff(times_s, axis=0, prepend=times_s[:1]), 0.0)
    return np.asarray(_CHANGE_COUNT / 2 * (gaps_s / (gaps_s.sum(axis=0) + 1) + 1 / MAX_BIN_COUNT))


def _compute_count_likelihood(rows: Rows, cells: IndexArray, shape: tuple[int, int]) -> FloatArray:
    """The axes are bin, share and offer."""
    weight = rows.trust / (rows.count_variance / rows.decisions**2 + constants.STORE_VARIANCE)
    columns = rows.trust, weight, weight**2 / rows.trust, weight * rows.counts / rows.decisions
    trust, precision, squared_weight, counts = (sum_by_index(cells, each, *shape)[:, None] + 1e-12 for each in columns)
    variance = 1 / precision + _SHARES * (1 - _SHARES) * squared_weight / precision**2 + _SHARE_STEP**2
    return _bound_likelihood((counts / precision - _SHARES) ** 2 / variance + np.log(variance), trust)


def _compute_sum_likelihood(rows: Rows, cells: IndexArray, shape: tuple[int, int]) -> FloatArray:
    """The axes are bin, rate and offer."""
    columns = np.ones(len(cells)), rows.decisions, rows.sums, rows.sum_variance
    trust, decisions, sums, noise_variance = (
        sum_by_index(cells, rows.trust * each, *shape)[:, None] + 1e-12 for each in columns
    )
    means = _RATES * decisions
    variance = noise_variance + means + _RATE_STEP_VARIANCE * means**2
    return _bound_likelihood((sums - means) ** 2 / variance + np.log(variance), trust)


def _bound_likelihood(deviance: FloatArray, trust: FloatArray) -> FloatArray:
    log_ratio = (deviance - deviance.min(axis=1, keepdims=True)) / 2
    return np.asarray(np.exp(-np.minimum(log_ratio, _MAX_ROW_LOG_RATIO * trust)) + 1e-100)


def _smooth_states(likelihood: FloatArray, prior: FloatArray, change_probability: FloatArray) -> FloatArray:
    """Return the posterior by bin, state and offer, by the forward-backward algorithm.

    `change_probability` is that of a new draw from `prior` before each bin.
    """
    posterior, previous = np.empty_like(likelihood), prior
    for index, each in enumerate(likelihood):
        joint = (previous + change_probability[index] * (prior - previous)) * each
        previous = posterior[index] = joint / joint.sum(axis=0)
    later = np.ones_like(likelihood[0])
    for index in reversed(range(len(likelihood))):
        posterior[index] *= later
        later *= likelihood[index]
        later = (1 - change_probability[index]) * later / (prior * later).sum(axis=0) + change_probability[index]
    return np.asarray(posterior / posterior.sum(axis=1, keepdims=True))
