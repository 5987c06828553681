"""How a row's customers differ from all customers of its store.

A store's keyless budget usually pays for one increment, so its later ones have only customers with a key, who can
redeem several times as often as the others. A row's *keyless gap* is its store's share of keyless checkouts minus its
own, and its rate is that of all customers times exp(slope * gap).
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation.evidence import FIRST_SEQUENCE, EvidenceTable
from fedbandit.learning.estimation.smoother import compute_log_evidence, linearize_counts
from fedbandit.learning.estimation.trust import count_faulty_stores
from fedbandit.learning.view.delay import normalize_log_weights

_SLOPE_VARIANCES = np.array(constants.KEY_SLOPE_SDS) ** 2
_MAX_SLOPE = 4.0
_SHORT_INCREMENT_DAYS = 0.25
"""Of checkouts. An increment takes keyless decisions for 12 hours, so a longer one can understate their share."""
_CELL_VARIANCE = 0.02
"""Of an offer's log rate in one time bin, around its mean and the common level."""
_LEVEL_VARIANCE_PER_DAY = (
    constants.DRIFT_VARIANCE_PER_DAY + constants.SHOCK_HAZARD_PER_DAY * constants.STORE.jump_variance
)


class CustomerMix(NamedTuple):
    """The posterior mean and variance of the slope."""

    slope: float = 0.0
    variance: float = float(_SLOPE_VARIANCES.mean())

    def compute_factors(self, keyless_gaps: FloatArray) -> FloatArray:
        return np.exp(self.slope * keyless_gaps)


def estimate_keyless_shares(table: EvidenceTable, store_count: int, index_count: int) -> FloatArray:
    """Return the share of keyless checkouts by store index. The last entry, for the index -1, is that of cohorts."""
    stores, size = table["store_index"], index_count + 1
    mixed = np.flatnonzero(table["keyless_share"] > 0)
    shares, traffic, first_sequences = np.zeros(size), np.zeros(size), np.full(size, np.iinfo(np.int64).max)
    np.maximum.at(shares, stores[mixed], table["keyless_share"][mixed].astype(float))
    np.minimum.at(first_sequences, stores, table["sequence"])
    traffic[stores[mixed]] = table["checkouts_per_day"][mixed]
    decision_counts = sum_by_index(stores[mixed] % size, table["decision_count"][mixed], size)
    is_short = (shares > 0) & (decision_counts <= _SHORT_INCREMENT_DAYS * traffic)
    samples = (each for each in (shares[is_short], shares[shares > 0]) if len(each) > count_faulty_stores(store_count))
    typical_share = np.median(next(samples, np.array([constants.KEYLESS_CHECKOUT_SHARE])))
    # A store's first increment shows that all of its customers have keys, unless it was evicted or lost.
    is_unknown = np.where(shares > 0, ~is_short, first_sequences > FIRST_SEQUENCE)
    is_unknown[-1] = False
    return np.where(is_unknown, np.maximum(shares, typical_share), shares)


class MixRows(NamedTuple):
    """By row. `observed` and `expected` behave like Poisson counts, and `log_ratios` are the fit's over the prior."""

    time_bins: IndexArray
    offers: IndexArray
    keyless_gaps: FloatArray
    observed: FloatArray
    expected: FloatArray
    log_ratios: FloatArray


def fit_customer_mix(previous: CustomerMix, rows: MixRows, step_days: FloatArray, offer_variance: float) -> CustomerMix:
    """Make one Newton step, with the common level's walk and each offer's mean integrated out.

    The fitted walks are no part of its prior, because they may have taken the change of the mix for one of the rates.
    """
    shape, gaps = (len(step_days) + 1, int(rows.offers.max()) + 1), rows.keyless_gaps
    # Blending the observed counts in by group, and not by row, leaves the noise of a row out of its weight.
    groups = 2 * rows.time_bins + (gaps > gaps.max() / 2)
    observed, expected = (sum_by_index(groups, each, 2 * shape[0]) + 1e-12 for each in (rows.observed, rows.expected))
    precision = rows.expected * (linearize_counts(observed, expected, 0 * expected)[0] / expected)[groups]
    score = precision * (rows.log_ratios + previous.slope * gaps) + rows.observed - rows.expected

    # With v = (each time bin's level, slope, -1), `v @ form @ v` is -2 log likelihood.
    cells = rows.time_bins * shape[1] + rows.offers
    information, gap_sums, scores = (sum_by_index(cells, each, *shape) for each in (precision, precision * gaps, score))
    retention = 1 / (1 + _CELL_VARIANCE * information)
    columns = retention * np.array([gap_sums, scores])
    form = np.diag(np.append((retention * information).sum(axis=1), [0.0, 0.0]))
    form[-2:, :-2], form[:-2, -2:] = columns.sum(axis=2), columns.sum(axis=2).T
    form[-2, -2:] = np.array([precision * gaps, score]) @ gaps - _CELL_VARIANCE * (columns * gap_sums).sum(axis=(1, 2))
    by_offer = np.concatenate([retention * information, columns.sum(axis=1)])
    form -= (by_offer / (1 / offer_variance + by_offer[:-2].sum(axis=0))) @ by_offer.T

    level_variances = constants.UNKNOWN_LEVEL_VARIANCE + _LEVEL_VARIANCE_PER_DAY * np.append(0.0, step_days.cumsum())
    covariance = np.minimum.outer(level_variances, level_variances)
    gain = np.linalg.solve(np.eye(shape[0]) + covariance @ form[:-2, :-2], covariance @ form[:-2, -2])
    return _infer_slope(*(form[-2, -2:] - gain @ form[:-2, -2:]))


def _infer_slope(precision: FloatArray, score: FloatArray) -> CustomerMix:
    precision = np.maximum(precision, 0.0)
    probabilities = normalize_log_weights(compute_log_evidence(precision, score, _SLOPE_VARIANCES))
    variances = _SLOPE_VARIANCES / (1 + precision * _SLOPE_VARIANCES)
    mean = probabilities @ (variances * score)
    variance = probabilities @ (variances + (variances * score - mean) ** 2)
    return CustomerMix(float(np.clip(mean, -_MAX_SLOPE, _MAX_SLOPE)), float(variance))
