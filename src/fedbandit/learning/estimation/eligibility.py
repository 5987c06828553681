"""Which share of a row's decisions had an eligible customer. It can differ by offer, by segment and by store."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation.availability import MIN_SHARE, Availability
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.estimation.smoother import compute_log_evidence
from fedbandit.learning.view.delay import normalize_log_weights

_SEGMENT_VARIANCES, _SEGMENT_LOG_PRIOR = np.array([0.0, 0.01, 0.25])[:, None, None], np.log([0.98, 0.01, 0.01])
_CONCENTRATIONS = np.linspace(0.0, 1.0, 5)
_MAX_PEAK_CHANGE = 0.1
_MAX_CONCENTRATED_SHARE = 0.9
"""Above this share, the few stores without an eligible customer are left to the structure's zeros."""


class Eligibility(NamedTuple):
    shares: FloatArray
    """By segment and offer, the mean over the stores while the offer is most available."""
    concentration: FloatArray
    """By offer: 0 if every store has its segment's share, and 1 if each has the share 0 or 1."""
    peak_shares: FloatArray
    """Those of the `Availability` under which it was fitted."""

    def is_outdated(self, availability: Availability) -> bool:
        return bool(np.abs(np.log(availability.peak_shares / self.peak_shares)).max() > _MAX_PEAK_CHANGE)


def compute_count_misfit(rows: Rows, eligibility: Eligibility) -> FloatArray:
    """Return the squared standardized residuals of the counts. A store's own eligible share may be 0 or 1."""
    shares = eligibility.shares[rows.segments, rows.offers]
    spread = constants.STORE_VARIANCE + np.maximum(shares * (1 - shares), 0.0)
    return np.asarray((rows.counts - shares * rows.decisions) ** 2 / (rows.count_variance + spread * rows.decisions**2))


def predict_row_shares(rows: Rows, eligibility: Eligibility) -> tuple[FloatArray, FloatArray]:
    """Return each row's expected eligible share, given its own count, and its variance over the mean squared.

    A store's other rows are not used, because it can be out of stock in one and not in the next.
    """
    shares, relative_variance = eligibility.shares[rows.segments, rows.offers], np.zeros(len(rows.offers))
    indexes = _find_uncertain_rows(rows, shares)
    concentration = eligibility.concentration[rows.offers[indexes]]
    store_share, log_joint = _compute_log_joint(rows, indexes, shares[indexes], concentration)
    probability = np.maximum(normalize_log_weights(log_joint.T)[:, 1], 1e-3)
    shares[indexes], relative_variance[indexes] = probability * store_share, 1 / probability - 1
    return shares, relative_variance


def fit_eligibility(rows: Rows, trust: FloatArray, availability: Availability, segment_count: int) -> Eligibility:
    rows, offer_count = availability.scale_rows(rows), len(availability.peak_shares)
    shares = _fit_segment_shares(rows, trust, segment_count, offer_count)
    row_shares = shares[rows.segments, rows.offers]
    indexes = _find_uncertain_rows(rows, row_shares)
    _, log_joint = _compute_log_joint(rows, indexes, row_shares[indexes], _CONCENTRATIONS[:, None])
    log_evidence = [
        sum_by_index(rows.offers[indexes], trust[indexes] * each, offer_count) for each in np.logaddexp(*log_joint)
    ]
    concentration = normalize_log_weights(np.transpose(log_evidence)) @ _CONCENTRATIONS
    return Eligibility(shares, concentration, availability.peak_shares)


def discount_ineligible_segments(rows: Rows, segment_count: int, offer_count: int) -> Rows:
    """Return `rows` with the trust that they have for `fit_availability`.

    Consecutive rows of a segment that never has the offer would otherwise look like a stock-out of the whole chain.
    """
    shares = _fit_segment_shares(rows, rows.trust, segment_count, offer_count)
    return rows._replace(trust=rows.trust * (shares / shares.max(axis=0))[rows.segments, rows.offers] ** 2)


def _find_uncertain_rows(rows: Rows, shares: FloatArray) -> IndexArray:
    """Return the rows whose store may have had no eligible customer."""
    return np.flatnonzero((shares < _MAX_CONCENTRATED_SHARE) & (rows.stores != COHORT_STORE_INDEX))


def _compute_log_joint(
    rows: Rows, indexes: IndexArray, shares: FloatArray, concentration: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return, by row, the share of a store that has eligible customers, and the log joint probabilities of the row's
    count with the share 0 and with that share. The likelihood is Laplace's, like the noise."""
    counts, decisions, noise_variance = rows.counts[indexes], rows.decisions[indexes], rows.count_variance[indexes]
    store_share = shares + concentration * (1 - shares)
    means = np.array([0 * store_share, store_share]) * decisions
    scale = np.sqrt((noise_variance + means * (1 - store_share) + constants.STORE_VARIANCE * means**2) / 2)
    log_prior = np.log([1 - shares / store_share + 1e-300, shares / store_share])
    return store_share, log_prior - np.abs(counts - means) / scale - np.log(scale)


def _fit_segment_shares(rows: Rows, trust: FloatArray, segment_count: int, offer_count: int) -> FloatArray:
    """Each offer has its own variance between segments, because few offers are limited to some of them."""
    cells = rows.segments * offer_count + rows.offers
    weight = trust / (rows.count_variance / rows.decisions**2 + constants.STORE_VARIANCE)
    precision, score = (
        sum_by_index(cells, each, segment_count, offer_count)
        for each in (weight, weight * rows.counts / rows.decisions)
    )
    retention = 1 / (1 + precision * _SEGMENT_VARIANCES)
    totals = np.array([(retention * precision).sum(axis=1), (retention * score).sum(axis=1)])
    log_evidence = compute_log_evidence(precision, score - precision, _SEGMENT_VARIANCES).sum(axis=1)
    log_evidence += compute_log_evidence(totals[0], totals[1] - totals[0], _SEGMENT_VARIANCES.max())
    posterior = normalize_log_weights(log_evidence.T + _SEGMENT_LOG_PRIOR).T
    means = _fit_offer_shares(*(posterior * totals).sum(axis=1))
    effects = (posterior[:, None] * retention * _SEGMENT_VARIANCES).sum(axis=0) * (score - precision * means)
    return np.asarray(np.clip(means + effects, MIN_SHARE, 1.05))


def _fit_offer_shares(precision: FloatArray, score: FloatArray) -> FloatArray:
    variances = np.geomspace(1e-6, 0.1, 11)[:, None]
    retention = 1 / (1 + precision * variances)
    means = ((retention * score).sum(axis=1, keepdims=True) + 10) / (
        (retention * precision).sum(axis=1, keepdims=True) + 10
    )
    residual = score - precision * means
    log_evidence = (retention * (score**2 * variances + means * (score + residual)) + np.log(retention)).sum(axis=1) / 2
    return np.asarray(normalize_log_weights(log_evidence) @ (means + retention * variances * residual))
