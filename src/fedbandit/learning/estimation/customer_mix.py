"""How a row's customers differ from all customers of its store.

A store's keyless budget usually pays for one increment, so its later ones have only customers with a key, who can
redeem several times as often as the others. A row's *keyless gap* is its store's share of keyless checkouts minus its
own, and its rate is that of all customers times exp(slope * gap). `offer_slopes` has each offer's part of the slope.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, FIRST_SEQUENCE, ChainDescription, EvidenceTable
from fedbandit.learning.estimation.mix_record import MixRecord, Statistics, complete_statistics
from fedbandit.learning.estimation.offer_slopes import OfferSlopes, infer_offer_slopes, measure_offer_slopes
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
    """The common slope's posterior mean and variance, the offers' departures, and the table's `MixRecord.slope`."""

    slope: float
    variance: float
    offers: OfferSlopes
    statistics: Statistics = ()

    @property
    def slopes(self) -> FloatArray:
        return self.slope + self.offers.means

    def compute_factors(self, offers: IndexArray, keyless_gaps: FloatArray) -> FloatArray:
        return np.exp(self.slopes[offers] * keyless_gaps)


def create_customer_mix(offer_count: int, record: MixRecord) -> CustomerMix:
    """Return the mix of a table that shows no slope."""
    offers = infer_offer_slopes(np.zeros(offer_count), np.zeros(offer_count), record.slope_spread)
    return _infer_slope((0.0, 0.0), record, offers)


class KeylessShares(NamedTuple):
    """Of the checkouts, by store index. The last entry, for the index -1, is that of cohorts."""

    means: FloatArray
    variances: FloatArray
    """That between the stores, for a store whose own share is unknown."""
    record: MixRecord
    """Of the table alone."""


def estimate_keyless_shares(table: EvidenceTable, chain: ChainDescription) -> KeylessShares:
    stores, size, record = table["store_index"].copy(), len(chain.store_keys) + 1, chain.mix_record
    mixed, faulty_count = np.flatnonzero(table["keyless_share"] > 0), count_faulty_stores(chain.store_count)
    shares, traffic, has_first_increment = np.zeros(size), np.zeros(size), np.zeros(size, bool)
    np.maximum.at(shares, stores[mixed], table["keyless_share"][mixed].astype(float))
    has_first_increment[stores[table["sequence"] <= FIRST_SEQUENCE]] = True
    traffic[stores[mixed]] = table["checkouts_per_day"][mixed]
    decision_counts = sum_by_index(stores[mixed] % size, table["decision_count"][mixed], size)
    is_short = (shares > 0) & (decision_counts <= _SHORT_INCREMENT_DAYS * traffic)
    samples = (each for each in (shares[is_short], shares[shares > 0]) if len(each) > faulty_count)
    typical_share = np.median(next(samples, np.array([constants.KEYLESS_CHECKOUT_SHARE])))
    if len(sampled := np.flatnonzero(shares[:-1])):
        values = np.where(is_short, shares, np.maximum(shares, typical_share))[sampled]
        shares[sampled] = _shrink_shares(values, decision_counts[sampled])
    # A store's first increment shows that all of its customers have keys, unless it was evicted or lost.
    is_known = ((shares > 0) | has_first_increment)[:-1]
    known_shares = shares[:-1][is_known & (is_known.sum() > faulty_count)]
    cohort_count = float(np.count_nonzero(stores[mixed] == COHORT_STORE_INDEX))
    moments = tuple(float((known_shares**power).sum()) for power in range(3))
    current, variances = MixRecord(moments, (cohort_count, cohort_count * float(shares[-1]))), np.zeros(size)
    count, total, square_total = complete_statistics(current.store_shares, record.store_shares)
    shares[:-1][~is_known] = total / count if count else constants.UNKNOWN_KEYLESS_SHARE
    variances[:-1][~is_known] = square_total / count - (total / count) ** 2 if count else 0.0
    count, total = complete_statistics(current.cohort_shares, record.cohort_shares)
    shares[-1] = max(shares[-1], total / max(count, 1.0))
    return KeylessShares(shares, variances, current)


def _shrink_shares(shares: FloatArray, decision_counts: FloatArray) -> FloatArray:
    """Remove the sampling error, which would look like a contrast of gaps without an effect on the rates."""
    mean = np.median(shares)
    sampling_variance = mean * (1 - mean) / np.maximum(decision_counts, 1.0)
    variance = max(float(np.mean((shares - mean) ** 2 - sampling_variance)), 0.0) + 1e-9
    return np.asarray(mean + (shares - mean) * variance / (variance + sampling_variance))


class MixRows(NamedTuple):
    """By row. `observed` and `expected` behave like Poisson counts. The log ratios are the fit's over the prior."""

    time_bins: IndexArray
    age_bins: IndexArray
    offers: IndexArray
    keyless_gaps: FloatArray
    observed: FloatArray
    expected: FloatArray
    level_log_ratios: FloatArray
    offer_log_ratios: FloatArray


def fit_customer_mix(
    previous: CustomerMix,
    rows: MixRows,
    step_days: FloatArray,
    offer_variance: float,
    has_contrast: BoolArray,
    record: MixRecord,
) -> CustomerMix:
    """Make one Newton step, with the common level's walk and each offer's mean integrated out.

    The fitted walks are no part of its prior, because they may have taken the change of the mix for one of the rates.
    `has_contrast` selects the offers whose rows may show their own slopes.
    """
    shape, gaps = (len(step_days) + 1, len(has_contrast)), rows.keyless_gaps
    # Blending the observed counts in by group, and not by row, leaves the noise of a row out of its weight.
    groups = (2 * rows.time_bins + (gaps > gaps.max() / 2)) * shape[1] + rows.offers
    observed, expected = (
        sum_by_index(groups, each, 2 * shape[0], shape[1]) + 1e-12 for each in (rows.observed, rows.expected)
    )
    residuals, own_slopes = rows.observed - rows.expected, previous.offers.means
    precision = rows.expected * _compute_blend_factors(observed, expected).ravel()[groups]
    score = precision * (rows.offer_log_ratios + own_slopes[rows.offers] * gaps) + residuals
    own = has_contrast * measure_offer_slopes(rows.age_bins, rows.offers, gaps, precision, score, shape[1])
    offers = infer_offer_slopes(own[0], own[1], record.slope_spread)

    precision = rows.expected * _compute_blend_factors(observed.sum(axis=1), expected.sum(axis=1))[groups // shape[1]]
    slopes = (previous.slope + own_slopes - offers.means)[rows.offers]
    score = precision * (rows.level_log_ratios + rows.offer_log_ratios + slopes * gaps) + residuals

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
    slope_precision, slope_score = (form[-2, -2:] - gain @ form[:-2, -2:]).tolist()
    return _infer_slope((max(slope_precision, 0.0), slope_score), record, offers)


def _compute_blend_factors(observed: FloatArray, expected: FloatArray) -> FloatArray:
    return np.asarray(linearize_counts(observed, expected, 0 * expected)[0] / expected)


def _infer_slope(statistics: Statistics, record: MixRecord, offers: OfferSlopes) -> CustomerMix:
    precision, score = complete_statistics(statistics, record.slope)
    probabilities = normalize_log_weights(compute_log_evidence(precision, score, _SLOPE_VARIANCES))
    variances = _SLOPE_VARIANCES / (1 + precision * _SLOPE_VARIANCES)
    mean = probabilities @ (variances * score)
    variance = probabilities @ (variances + (variances * score - mean) ** 2)
    offers = offers._replace(means=np.clip(offers.means, -_MAX_SLOPE, _MAX_SLOPE))
    return CustomerMix(float(np.clip(mean, -_MAX_SLOPE, _MAX_SLOPE)), float(variance), offers, statistics)
