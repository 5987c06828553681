"""How far a store counts, judged from its residuals. `trust` judges the public fields.

One row that is far from the fit may be a niche or a jump, so it is only clipped. A pattern in one store's rows must be
confirmed by other stores, because faulty stores could otherwise imitate a shock, a factor or a wide spread.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX
from fedbandit.learning.estimation.trust import DECAY_POWER, count_faulty_stores
from fedbandit.protocol.limits import MAX_STORE_COUNT

_MAX_ROW_MISFIT = 2 * constants.RESIDUAL_LIMIT**2
_FALSE_ROW_SHARES = (0.12, 0.7)
"""The hypotheses about a faulty store: it falsifies a few of its rows, or most."""


class Predictions(NamedTuple):
    """By row, the fit's distribution of the sum. `relative_variance` is that of the rate, without the store's level."""

    expected: FloatArray
    sampling_variance: FloatArray
    relative_variance: FloatArray
    tail_probability: FloatArray


def limit_misfit(stores: IndexArray, trust: FloatArray, squared_residuals: FloatArray) -> FloatArray:
    """Return `trust`, lowered in the stores whose standardized residuals add up to more than one outlier explains.

    Clipping alone lets a few stores that are wrong in every row inflate each variance, and with it the clipping limit.
    """
    stores = stores - COHORT_STORE_INDEX
    misfit = np.bincount(stores, trust * np.minimum(squared_residuals, _MAX_ROW_MISFIT))
    allowed = constants.MISFIT_SLACK * np.bincount(stores, trust) + _MAX_ROW_MISFIT
    weight = (allowed / np.maximum(misfit, allowed)) ** DECAY_POWER
    weight[0] = 1.0  # Pooled rows.
    return np.asarray(trust * weight[stores])


def limit_patterns(
    stores: IndexArray,
    time_bins: IndexArray,
    trust: FloatArray,
    sums: FloatArray,
    predictions: Predictions,
    level_variance: float,
    store_count: int = MAX_STORE_COUNT,
) -> tuple[FloatArray, FloatArray]:
    """Return, by row, the probability that its store is honest, and its sum with the store's residuals shrunk.

    Without its largest one, a store's squared residuals in a time bin exceed their mean by at most the log odds against
    a faulty store, and they count in full only once a quorum of stores has answered since. The few stores that answer
    first in a time bin therefore cannot prove a shock.
    """
    is_pooled, stores = stores == COHORT_STORE_INDEX, stores - COHORT_STORE_INDEX
    trust, (expected, sampling_variance, relative_variance, tail_probability) = trust * ~is_pooled, predictions
    variance = sampling_variance + relative_variance * expected**2
    limit = constants.RESIDUAL_LIMIT * np.sqrt(variance + level_variance * expected**2)
    weight = trust * expected / variance
    score, information = weight * np.clip(sums - expected, -limit, limit), weight * expected
    level_error = 1 / (1 / level_variance + np.bincount(stores, information)[stores] - information)
    level = np.maximum(1 + (np.bincount(stores, score)[stores] - score) * level_error, 0.2)
    mean = level * expected
    residual, variance = sums - mean, sampling_variance + (relative_variance + level_error) * mean**2
    # A store can lower its own level to make one row look like a jump, so the limit applies at that level.
    limit = constants.RESIDUAL_LIMIT * np.sqrt(variance)
    clipped = np.clip(residual, -limit, limit)

    groups = stores * (time_bins.max() + 1) + time_bins
    sizes = np.bincount(groups, trust)
    misfit = trust * residual**2 / variance
    largest = _find_maxima(groups, misfit)
    excess = np.bincount(groups, misfit) - largest + 1e-9
    shrinkage = np.sqrt(np.minimum(((sizes - np.log(constants.FAULTY_ROW_SHARE)) / excess)[groups], 1.0))
    votes = trust / (sizes[groups] + 1e-9)
    store_counts = np.bincount(time_bins, votes)
    store_count = min(store_count, int(stores.max()))
    quorum = min(constants.MIN_PANEL_SIZE / 2, constants.FAULTY_ROW_SHARE * store_count) + 1e-9
    quorum_share = np.minimum(store_counts[::-1].cumsum()[::-1] / quorum, 1.0)
    shrinkage *= np.where(misfit < largest[groups], quorum_share[time_bins], 1.0)

    # With the variance at this point, a squared residual is about a Poisson deviance.
    point = (2 * mean + np.maximum(sums, 0)) / 3
    variance = np.maximum(sampling_variance + point - expected, 0.3 * sampling_variance)
    variance += (relative_variance + level_error / level**2) * point**2
    deviance = np.minimum(residual**2 / variance, 2 * _MAX_ROW_MISFIT)
    # After a shock all stores misfit, so each is compared with the others in its time bin.
    totals = np.bincount(time_bins, votes * np.minimum(deviance, _MAX_ROW_MISFIT / 4))
    deviance /= np.maximum((totals + quorum) / (store_counts + quorum), 1.0)[time_bins]
    widening = 1.5 + 0.6 * mean**2 / variance  # A false row's variance, over an honest one's.
    ratio = np.exp(deviance * (1 - 1 / widening) / 2) / np.sqrt(widening)
    ratio /= 1 + np.minimum(tail_probability + 3 * constants.OUTLIER_PROBABILITY, 1.0) * (ratio - 1)
    return _compute_honest_probability(stores, trust, ratio, store_count)[stores], mean + shrinkage * clipped


def _compute_honest_probability(
    stores: IndexArray, trust: FloatArray, ratio: FloatArray, store_count: int
) -> FloatArray:
    """`ratio` is a row's likelihood if it is false, over that if it is true. Each store's worst row is left out.

    The odds are lowered until no more stores are probably faulty than the chain can have.
    """
    excess = ratio - 1
    worst = _find_maxima(stores, trust * excess)
    log_ratios = [
        np.bincount(stores, trust * np.log1p(share * excess)) - np.log1p(share * worst) for share in _FALSE_ROW_SHARES
    ]
    log_odds = np.logaddexp(*log_ratios) + np.log(constants.FAULTY_ROW_SHARE / len(log_ratios))
    index = max(len(log_odds) - 1 - int(count_faulty_stores(store_count)), 0)
    log_odds -= max(np.partition(log_odds, index)[index], 0.0)
    return np.asarray(0.5 - 0.5 * np.tanh(log_odds / 2))


def _find_maxima(groups: IndexArray, values: FloatArray) -> FloatArray:
    """Return each group's largest value, or 0 if that is greater."""
    maxima = np.zeros(groups.max() + 1)
    np.maximum.at(maxima, groups, values)
    return maxima


def confirm_factors(
    vectors: FloatArray, margins: FloatArray, pair_weights: FloatArray, tables: NDArray[np.float32]
) -> BoolArray:
    """Return, by eigenvector, whether it stays significant without the stores that support it most.

    Args:
        vectors: One row per eigenvector of the stores' summed products of two residuals, times `pair_weights`.
        margins: By eigenvector, its eigenvalue over the threshold of significance.
        pair_weights: By pair of offers.
        tables: By store and offer: the scores, their couplings through the level, and their information.
    """
    is_confirmed = np.zeros(len(vectors), bool)
    for index, vector in enumerate(vectors):
        matrix = (np.outer(vector, vector) * pair_weights).astype(tables.dtype)
        np.fill_diagonal(matrix, 0.0)
        support = np.sort(((tables[:2] @ matrix) * tables[:2]).sum(axis=(0, 2), dtype=float))[::-1]
        information = ((tables[2] @ matrix**2) * tables[2]).sum(axis=1, dtype=float)
        faulty_count = 1 + constants.FAULTY_ROW_SHARE * information.sum() ** 2 / ((information**2).sum() + 1e-300)
        remainder = support @ np.clip(np.arange(1, len(support) + 1) - faulty_count, 0, 1)
        # Trimming lowers an honest factor's support too, by about a fifth.
        is_confirmed[index] = margins[index] * remainder > 0.8 * abs(support.sum())
    return is_confirmed
