"""How an offer's eligible share changes over time, as in a stock-out. `eligibility` fits the share at its peak.

Each offer's chain-wide share is a hidden Markov chain over its rows in the order of time. The counts give the share,
but they are much noisier than the sums. So a second chain finds where redemptions stop or begin, and the share is
likely to change there. Neither depends on an earlier fit.
"""

import itertools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.learning.estimation.rows import Rows

MIN_SHARE = 0.01
MAX_BIN_COUNT = 128
"""An offer's consecutive rows form at most this many bins."""
_SHARE_STEP = 0.05
MIN_RESOLVED_SHARE = 2 * _SHARE_STEP
"""A lower share cannot be told from 0."""
_FULL_WEIGHT_SHARE = 0.5
_SHARES = np.arange(0, 1 + _SHARE_STEP / 2, _SHARE_STEP, dtype=np.float32)
_SHARE_PRIOR = 0.3 / len(_SHARES) + 0.2 * (_SHARES == 0) + 0.5 * (_SHARES.max() == _SHARES)
_RATES = np.append(0, 2.0 ** np.arange(-9, 1)).astype(np.float32)
_RATE_PRIOR = np.full(_RATES.shape, 1 / len(_RATES))
_RATE_STEP_VARIANCE = 0.25
"""Of a bin's rate around the nearest of `_RATES`, over its square."""
_MAX_BIN_LOG_RATIO = 80.0
"""Within the range of 32-bit floats."""

_Table = NDArray[np.float32]
"""By bin and state."""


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


class _Bins(NamedTuple):
    """The bins of all offers, ordered by their position in the offer's sequence and then by the offer's length.

    Each step of the forward-backward algorithm thus reads one slice, and the next step continues a prefix of it.
    """

    by_row: IndexArray
    starts: IndexArray
    """By position, and then the number of bins."""
    offers: IndexArray
    previous: IndexArray
    """The offer's previous bin. The first one is its own."""

    def sum_rows(self, values: FloatArray) -> FloatArray:
        return np.asarray(np.bincount(self.by_row, values) + 1e-12)

    def find_offer_maxima(self, values: FloatArray) -> FloatArray:
        maxima = np.zeros(self.offers.max() + 1)
        np.maximum.at(maxima, self.offers, values)
        return maxima[self.offers]


def _assign_bins(rows: Rows, offer_count: int) -> _Bins:
    sizes, ranks = np.bincount(rows.offers, minlength=offer_count), np.empty(len(rows.offers), np.intp)
    by_time = np.argsort(rows.times_s, kind="stable")  # The rows are nearly in this order, and 16 bits sort by radix.
    ranks[by_time[np.argsort(rows.offers[by_time].astype(np.uint16), kind="stable")]] = np.arange(
        len(ranks)
    ) - np.repeat(sizes.cumsum() - sizes, sizes)
    lengths = np.minimum(sizes, MAX_BIN_COUNT)
    order = np.argsort(-lengths, kind="stable")
    positions, columns = np.nonzero(np.arange(lengths.max())[:, None] < lengths[order])
    starts = np.append(0, np.bincount(positions).cumsum())
    by_row = starts[ranks * lengths[rows.offers] // sizes[rows.offers]] + order.argsort()[rows.offers]
    return _Bins(by_row, starts, order[columns], starts[np.maximum(positions - 1, 0)] + columns)


def fit_availability(rows: Rows, offer_count: int) -> Availability:
    bins = _assign_bins(rows, offer_count)
    change_probability = _compute_change_probability(rows, bins)
    posterior = _smooth_states(_compute_sum_likelihood(rows, bins), bins, _RATE_PRIOR, change_probability)
    # Short runs cannot tell the lowest rates from 0, so each rate far below the offer's peak counts as 0.
    is_zero = MIN_RESOLVED_SHARE * bins.find_offer_maxima(posterior @ _RATES)[:, None] >= _RATES
    zero_probability = (is_zero * posterior).sum(axis=1)
    steps = zero_probability - zero_probability[bins.previous]
    change_probability = np.maximum(np.abs(steps), change_probability)
    stop_share = (np.maximum(steps, 0.0) / change_probability / 2)[:, None]
    priors = (1 - stop_share) * _SHARE_PRIOR + stop_share * (_SHARES == 0)
    posterior = _smooth_states(_compute_count_likelihood(rows, bins), bins, priors, change_probability)
    path, peak_shares = np.maximum(posterior @ _SHARES, MIN_SHARE), np.ones(offer_count)
    # The highest mean itself is often that of a few noisy rows at one end.
    lower = 1 + path - np.sqrt(np.maximum(posterior @ _SHARES**2 - path**2, 0.0))
    peak_shares[bins.offers] = peaks = bins.find_offer_maxima(path * (lower == bins.find_offer_maxima(lower)))
    ratios = np.where(peaks < MIN_RESOLVED_SHARE, 1.0, np.minimum(path / peaks, 1.0))
    weights = np.minimum(ratios, ratios[bins.previous])  # A change can lie anywhere in the bins next to it.
    np.minimum.at(weights, bins.previous, ratios)
    # The rows of an offer that may never have been eligible do not show a low rate.
    is_eligible = _is_above_noise(rows, rows.sums, rows.sum_variance, 1.0)
    is_eligible |= _is_above_noise(rows, rows.counts, rows.count_variance, rows.decisions)
    weights = weights**3 * np.where(is_eligible[bins.offers], 1.0, np.minimum(peaks / _FULL_WEIGHT_SHARE, 1.0) ** 2)
    return Availability(ratios[bins.by_row], weights[bins.by_row], peak_shares)


def _is_above_noise(rows: Rows, values: FloatArray, variance: FloatArray, scale: FloatArray | float) -> BoolArray:
    """Return, by offer, whether the sum of `values`, which would be proportional to `scale`, is significant."""
    weights = rows.trust * scale / variance
    totals, total_variance = np.bincount(rows.offers, weights * values), np.bincount(rows.offers, weights * scale)
    return np.asarray(totals > constants.RESIDUAL_LIMIT * np.sqrt(total_variance))


def _compute_change_probability(rows: Rows, bins: _Bins) -> FloatArray:
    """Return it before each bin. Half of it follows the time between bins, so a change is likely between two panels."""
    times_s = bins.sum_rows(rows.times_s - rows.times_s.min()) / np.bincount(bins.by_row)
    gaps_s = np.maximum(times_s - times_s[bins.previous], 0.0)
    spans_s = np.bincount(bins.offers, gaps_s)[bins.offers]
    return np.asarray(constants.AVAILABILITY_CHANGE_COUNT / 2 * (gaps_s / (spans_s + 1) + 1 / MAX_BIN_COUNT))


def _compute_count_likelihood(rows: Rows, bins: _Bins) -> _Table:
    weight = rows.trust / (rows.count_variance / rows.decisions**2 + constants.STORE_VARIANCE)
    columns = rows.trust, weight, weight**2 / rows.trust, weight * rows.counts / rows.decisions
    trust, precision, squared_weight, counts = (bins.sum_rows(each).astype(np.float32)[:, None] for each in columns)
    variance = 1 / precision + _SHARE_STEP**2 + _SHARES * (1 - _SHARES) * (squared_weight / precision**2)
    return _bound_likelihood((counts / precision - _SHARES) ** 2 / variance + np.log(variance), trust)


def _compute_sum_likelihood(rows: Rows, bins: _Bins) -> _Table:
    row_sums, least_variance = rows.reduce_noise(np.zeros(len(rows.trust)))
    columns = np.ones(len(row_sums)), rows.decisions, row_sums, rows.sum_variance, rows.sum_variance - least_variance
    trust, decisions, sums, noise_variance, reduction = (
        bins.sum_rows(rows.trust * each).astype(np.float32)[:, None] for each in columns
    )
    means = _RATES * decisions
    variance = noise_variance - reduction / (1 + means / trust) + means + _RATE_STEP_VARIANCE * means**2
    return _bound_likelihood((sums - means) ** 2 / variance + np.log(variance), trust)


def _bound_likelihood(deviance: _Table, trust: _Table) -> _Table:
    log_ratio = (deviance - deviance.min(axis=1, keepdims=True)) / 2
    return np.asarray(
        np.exp(-np.minimum(log_ratio, np.minimum(constants.MAX_ROW_LOG_RATIO * trust, _MAX_BIN_LOG_RATIO)))
    )


def _smooth_states(likelihood: _Table, bins: _Bins, priors: FloatArray, change_probability: FloatArray) -> FloatArray:
    """Return the posterior by bin and state, by the forward-backward algorithm.

    `change_probability` is that of a new draw from `priors` before each bin. They broadcast with `likelihood`.
    """
    change, ones = np.minimum(change_probability, 1.0)[:, None], np.ones(likelihood.shape[1])
    posterior, kept = likelihood * priors, likelihood * (1 - change)
    redrawn, joints = posterior * change, posterior.copy()
    slices = [slice(*each) for each in itertools.pairwise(bins.starts.tolist())]
    posterior[slices[0]] /= (posterior[slices[0]] @ ones)[:, None]
    for before, present in itertools.pairwise(slices):
        joint = posterior[before][: present.stop - present.start] * kept[present] + redrawn[present]
        np.divide(joint, (joint @ ones)[:, None], out=posterior[present])
    later = np.ones_like(posterior)
    for present, before in itertools.pairwise(reversed(slices)):
        message = later[present] * kept[present] / ((later[present] * joints[present]) @ ones)[:, None]
        np.add(message, change[present], out=later[before][: len(message)])
    posterior *= later
    return np.asarray(posterior / (posterior @ ones)[:, None])
