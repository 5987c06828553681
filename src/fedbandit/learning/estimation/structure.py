"""How stores differ: their level, factors that couple offers, each offer's spread, and its zeros and outliers.

The covariance of the stores' residuals is estimated by weighted moments, with weights from the previous fit.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, find_largest, sum_by_index
from fedbandit.learning.estimation.misfit import confirm_factors
from fedbandit.learning.view.delay import normalize_log_weights
from fedbandit.learning.view.prior import MAX_FACTOR_COUNT
from fedbandit.protocol.limits import MAX_STORE_COUNT

MAX_CELL_COUNT = 1_000_000
"""The factors are fitted to the best measured stores that fill a table of this size."""
MAX_FACTOR_OFFER_COUNT = 1_000
"""And to this many of the best measured offers, because the time grows with the cube of their number."""
_NODES, _NODE_WEIGHTS = np.polynomial.hermite_e.hermegauss(5)
_TAIL_PROBABILITIES = np.geomspace(1e-3, 0.5, 10)
_OUTLIER_RATIOS = np.array([0.7, 1.0, 1.4])
_ZERO_RATIO = 0.03
_MAX_LIKELIHOOD_RATIO = 3000.0
"""Faulty stores can report anything, so no single cell proves a tail."""
_VARIANCE_SPREADS, _VARIANCE_SPREAD_LOG_PRIOR = np.array([0.1, 0.35, 0.6, 1.0]), np.log([0.7, 0.1, 0.1, 0.1])
"""The standard deviations of the log variance between offers. The first stands for equal variances."""


class Cells(NamedTuple):
    """One entry for each store and offer with evidence. `expected` is at the segment's mean rate, without zeros."""

    stores: IndexArray
    offers: IndexArray
    observed: FloatArray
    expected: FloatArray
    noise_variance: FloatArray
    dispersion: FloatArray
    weight: FloatArray
    best_ratio: FloatArray
    """The segment's best revenue over this offer's."""


@dataclass(frozen=True, slots=True)
class Structure:
    level_variance: float
    loadings: FloatArray
    store_variance: FloatArray
    zero_probability: FloatArray
    outlier_probability: FloatArray
    information: FloatArray
    """By offer, the precision of a loading."""
    niche_probability: FloatArray
    """By offer, the part of `outlier_probability` that stores are told to test."""
    niche_uncertainty: FloatArray
    """By offer, the variance of the hypothesis that it is an outlier in more stores than can be faulty."""
    tail_share: float = 0.3 * constants.TAIL_SHARE

    @property
    def spread(self) -> FloatArray:
        """Each offer's variance between the stores of a segment, without their level."""
        return np.asarray(self.store_variance + (self.loadings**2).sum(axis=0))


def create_structure(offer_count: int) -> Structure:
    ones = np.ones(offer_count)
    return Structure(
        constants.STORE_LEVEL_VARIANCE,
        np.zeros((0, offer_count)),
        constants.STORE_VARIANCE * ones,
        constants.OUTLIER_PROBABILITY * ones,
        constants.OUTLIER_PROBABILITY * ones,
        0 * ones,
        constants.OUTLIER_PROBABILITY * ones,
        0 * ones,
    )


def compute_search_share(store_count: int) -> float:
    """Return how far the search for niches is the chain's, from 0 to 1. A small chain leaves it to its stores."""
    return store_count / (store_count + constants.LARGE_CHAIN_SIZE)


def fit_structure(
    previous: Structure, cells: Cells, store_count: int = MAX_STORE_COUNT, segment_error_variance: float = 0.0
) -> Structure:
    """`segment_error_variance` is that of a typical segment's effect, which its stores must learn like their own."""
    offer_count, offers = len(previous.store_variance), cells.offers
    own_variance = previous.spread * (1 + previous.level_variance)
    variance = (cells.dispersion + cells.noise_variance / cells.expected) / cells.expected + own_variance[offers]
    limit = 1.5 * constants.RESIDUAL_LIMIT * np.sqrt(variance + previous.level_variance)
    residual = np.clip(cells.observed / cells.expected - 1, -limit, limit)
    level, level_error = _predict_levels(cells, residual, variance, previous.level_variance)
    structure, core_probability, outlier_likelihood_ratio = _fit_tails(previous, cells, level, level_error)

    # The score of each cell under a model in which only the level couples a store's offers.
    # A cell beyond the limit is left out, because a few clipped ones would decide the variances.
    has_signal = cells.expected**2 > constants.MIN_SIGNAL_SHARE * cells.noise_variance
    weight = cells.weight * core_probability * (np.abs(residual) < limit) * has_signal
    precision = weight / variance
    store_precision = np.bincount(cells.stores, precision)
    retention = (1 / (1 / previous.level_variance + store_precision))[cells.stores]
    score = precision * (residual - retention * np.bincount(cells.stores, precision * residual)[cells.stores])
    diagonal = precision * (1 - retention * precision)
    information = sum_by_index(offers, diagonal**2, offer_count) / 2
    excess = sum_by_index(offers, score**2 / (weight + 1e-9) - diagonal, offer_count) / (2 * information + 1e-9)

    columns = np.array([score, precision * retention**0.5, diagonal])
    loadings = _fit_factors(cells, precision, columns, information)

    total_variance = previous.level_variance + np.average(own_variance + excess, weights=information + 1e-9)
    prior_variance = _split_total_variance(float(total_variance), float(information.sum()))
    level_variance = _fit_level_variance(cells.stores, precision, residual, previous.level_variance, prior_variance)
    loadings /= np.sqrt(1 + level_variance)
    spread = (own_variance + excess - (level_variance - previous.level_variance)) / (1 + level_variance)
    others = (store_precision[cells.stores] - precision) * previous.spread.mean() / constants.FACTOR_COUNT**1.5
    store_variance, heterogeneity = shrink_variances(spread - (loadings**2).sum(axis=0), information)
    structure = replace(
        structure,
        # Rare large effects are hard to count, but they make the offers' variances differ.
        tail_share=constants.TAIL_SHARE * heterogeneity,
        level_variance=level_variance,
        loadings=loadings,
        store_variance=store_variance,
        information=sum_by_index(offers, precision * others / (1 + others), offer_count),
    )
    # A large chain will soon know its spread, which may be far lower. A small one's stores act on the estimate.
    search_share = compute_search_share(store_count)
    min_spread = max(float(np.median(structure.spread) - 2.5 * search_share / np.sqrt(information.sum() + 1e-9)), 0.0)
    return _limit_niches(
        structure, previous, cells, outlier_likelihood_ratio, min_spread + segment_error_variance, search_share
    )


def _fit_factors(cells: Cells, precision: FloatArray, columns: FloatArray, information: FloatArray) -> FloatArray:
    """Return the loadings. `columns` holds the cells' scores, couplings through the level, and information."""
    offers = find_largest(information, MAX_FACTOR_OFFER_COUNT)
    if not len(offers):
        return np.zeros((0, len(information)))
    store_precision = np.bincount(cells.stores, precision)
    store_count = min(MAX_CELL_COUNT // len(offers), len(store_precision))
    ranks = np.empty(len(store_precision), np.intp)
    ranks[np.argsort(np.bincount(cells.stores, precision**2) - store_precision**2)] = np.arange(len(ranks))
    is_used = (ranks[cells.stores] < store_count) & np.isin(cells.offers, offers)
    tables = np.zeros((3, store_count, len(offers)), np.float32)
    tables[:, ranks[cells.stores[is_used]], np.searchsorted(offers, cells.offers[is_used])] = columns[:, is_used]
    scores, couplings, pair_information = ((each.T @ each).astype(float) for each in tables)
    # The stores per pair of offers. While they are few, each one's own deviations look like a factor.
    sample_size = float((pair_information**2).sum() / (((tables[2] ** 2).sum(axis=1) ** 2).sum() + 1e-9))
    fitted = _fit_loadings(scores + couplings, pair_information, sample_size, tables)
    loadings = np.zeros((len(fitted), len(information)))
    loadings[:, offers] = fitted
    return loadings


def _predict_levels(
    cells: Cells, residual: FloatArray, variance: FloatArray, level_variance: float
) -> tuple[FloatArray, FloatArray]:
    """Return, for each cell, the store's level as a ratio and its variance, given the store's other cells."""
    precision = cells.weight / variance
    total = np.bincount(cells.stores, precision)[cells.stores] - precision + 1 / level_variance
    score = np.bincount(cells.stores, precision * residual)[cells.stores] - precision * residual
    return np.maximum(1 + score / total, 0.1), 1 / total


def _fit_tails(
    previous: Structure, cells: Cells, level: FloatArray, level_variance: FloatArray
) -> tuple[Structure, FloatArray, FloatArray]:
    """Fit zeros and outliers. Also return, by cell, the probability of neither and an outlier's likelihood ratio."""
    offers, expected = cells.offers, cells.expected * level
    # A Poisson count with a background of the noise's variance has the right variance and skew.
    background = cells.noise_variance / cells.dispersion**2 + 1e-3
    count = np.maximum(cells.observed / cells.dispersion + background, 0.0)
    # An offer's own spread may be large only because its tails have not been recognized yet.
    sd = np.sqrt(np.minimum(previous.spread, 1.5 * np.median(previous.spread))[offers] + level_variance)
    outlier_ratio = np.maximum(
        constants.STORE.rise_ratio * cells.best_ratio,
        np.exp(constants.OUTLIER_DISTANCE * np.sqrt(np.median(previous.spread) + level_variance)),
    )
    ratios = np.vstack(
        [
            np.exp(_NODES[:, None] * sd - sd**2 / 2),
            _OUTLIER_RATIOS[:, None] * outlier_ratio,
            np.full_like(sd, _ZERO_RATIO),
        ]
    )
    means = ratios * (expected / cells.dispersion) + background
    # Tempered where the count is more precise than the nodes are dense.
    log_likelihood = (count * np.log(means) - means) / (
        1 + 0.3 * sd**2 * expected**2 / (expected * cells.dispersion + cells.noise_variance)
    )
    likelihood = np.exp(log_likelihood - log_likelihood.max(axis=0)) + 1e-9
    core = _NODE_WEIGHTS @ likelihood[: len(_NODES)] / _NODE_WEIGHTS.sum()
    outlier, zero = likelihood[len(_NODES) : -1].mean(axis=0), likelihood[-1]
    zero = np.where(expected**2 > cells.noise_variance, zero, core)  # Noise hides a zero in a short run.
    # A faulty store can report an outlier before its misfit shows, so only outliers beyond that rate are evidence.
    cell_counts = np.bincount(cells.stores)
    faulty_probability = 2 * constants.FAULTY_SHARE / (cell_counts.mean() * cell_counts[cells.stores])
    # Where noise alone gives such outliers, discounting them would cut its upper tail, and so lower the variances.
    signal_variance = (sd * expected) ** 2
    signal_share = signal_variance / (signal_variance + cells.dispersion * expected + cells.noise_variance)
    honest_share = core / (core + signal_share**2 * faulty_probability * outlier)
    core = core + faulty_probability * outlier
    zero_part, outlier_part = previous.zero_probability[offers], previous.outlier_probability[offers]
    zero_probability, _ = _fit_tail_probability(
        cells, zero / ((1 - outlier_part) * core + outlier_part * outlier), len(previous.spread)
    )
    zero_part = zero_probability[offers]
    likelihood_ratio = outlier / ((1 - zero_part) * core + zero_part * zero)
    outlier_probability, niche_uncertainty = _fit_tail_probability(cells, likelihood_ratio, len(previous.spread))
    outlier_part = outlier_probability[offers]
    core = core * (1 - zero_part) * (1 - outlier_part)
    structure = replace(
        previous,
        zero_probability=zero_probability,
        outlier_probability=outlier_probability,
        niche_uncertainty=niche_uncertainty,
    )
    return structure, honest_share * core / (core + zero_part * zero + outlier_part * outlier), likelihood_ratio


def _limit_niches(
    structure: Structure,
    previous: Structure,
    cells: Cells,
    likelihood_ratio: FloatArray,
    variance: float,
    search_share: float,
) -> Structure:
    """Limit what stores spend on niches that faulty stores could explain to a share of their other regret.

    That regret grows with the `variance` that each store must learn by itself. It bounds the number of such niches,
    their probability, and the probes for them. A low probability leaves the test to the busiest stores, which gain
    most. The admitted offers keep their rank. What exceeds the faulty stores' share of the rows has no limit.
    """
    probability, uncertainty = structure.outlier_probability, structure.niche_uncertainty
    likelihood_ratio = likelihood_ratio / (1 + constants.FAULTY_ROW_SHARE * likelihood_ratio)
    confirmed_probability, confirmed_uncertainty = _fit_tail_probability(cells, likelihood_ratio, len(probability))
    ranks = (-probability - 3 * previous.niche_probability).argsort().argsort()
    is_admitted = ranks <= variance / constants.VARIANCE_PER_NICHE
    max_probability = min(constants.NICHE_PROBABILITY_PER_VARIANCE * variance, constants.MAX_NICHE_PROBABILITY)
    probe_share = min(variance / (constants.NICHE_SEARCH_VARIANCE * search_share), 1.0) ** 2
    # Once a few faulty stores have answered, more rows cannot tell them from a niche of their size.
    faulty_counts = constants.FAULTY_SHARE * sum_by_index(cells.offers, cells.weight, len(probability))
    uncertainty = np.clip(confirmed_uncertainty, probe_share * uncertainty, uncertainty)
    return replace(
        structure,
        niche_probability=np.minimum(probability, np.maximum(confirmed_probability, is_admitted * max_probability)),
        niche_uncertainty=uncertainty * np.exp(-((faulty_counts / 5) ** 2)),
    )


def _fit_tail_probability(
    cells: Cells, likelihood_ratio: FloatArray, offer_count: int
) -> tuple[FloatArray, FloatArray]:
    """Return posterior means, and the variances of the hypothesis that they exceed `FAULTY_SHARE`.

    Most offers have no such tail, and the share that has one is estimated too.
    """
    likelihood_ratio = np.minimum(likelihood_ratio, _MAX_LIKELIHOOD_RATIO)
    log_likelihood = np.array(
        [
            sum_by_index(cells.offers, cells.weight * np.log1p(each * (likelihood_ratio - 1)), offer_count)
            for each in _TAIL_PROBABILITIES
        ]
    )
    shift = np.maximum(log_likelihood.max(axis=0), 0.0)
    weights, spike = np.exp(log_likelihood - shift) / len(log_likelihood), np.exp(-shift)
    share = constants.TAIL_OFFER_SHARE
    for _ in range(5):
        total = share * weights.sum(axis=0) + (1 - share) * spike
        share = (1 + (share * weights.sum(axis=0) / total).sum()) / (1 / constants.TAIL_OFFER_SHARE + offer_count)
    posterior = share * weights / (share * weights.sum(axis=0) + (1 - share) * spike)
    excess_probability = posterior[_TAIL_PROBABILITIES > constants.FAULTY_SHARE].sum(axis=0)
    return _TAIL_PROBABILITIES @ posterior + 1e-7, excess_probability * (1 - excess_probability)


def _fit_loadings(
    gradient: FloatArray, pair_information: FloatArray, sample_size: float, tables: NDArray[np.float32]
) -> FloatArray:
    """Keep the eigenvectors of the covariance that stand out from its sampling noise, and shrink them.

    After scaling, the noise is about a Wigner matrix, whose eigenvalues lie within twice the root of its dimension.
    """
    np.fill_diagonal(pair_information, 0.0)
    totals = pair_information.sum(axis=1) + 1e-9
    weight = totals / np.sqrt(totals.sum())  # The information of a pair is about the product of these.
    scale, direction = np.sqrt(weight), np.sqrt(weight / weight.sum())
    # Some pairs are measured together more often than others, and the root keeps their noise equal.
    expected_information = np.outer(weight, weight)
    scaled = gradient / np.sqrt(np.maximum(pair_information, expected_information))
    dimension = (pair_information > 0.1 * expected_information).sum() / len(weight) + 1
    threshold = 2 * np.sqrt(dimension) + dimension / np.sqrt(sample_size + 1e-9) + 1
    loadings = np.zeros((0, len(weight)))
    for _ in range(3):  # The diagonal holds the store-offer effects too, so it is imputed.
        np.fill_diagonal(scaled, (loadings**2).sum(axis=0))
        projected = scaled - np.outer(direction, direction @ scaled)
        eigenvalues, vectors = np.linalg.eigh(projected - np.outer(projected @ direction, direction))
        is_signal = eigenvalues > max(threshold, eigenvalues[-MAX_FACTOR_COUNT - 1 :][0])
        strength = (eigenvalues[is_signal] + np.sqrt(np.maximum(eigenvalues[is_signal] ** 2 - 4 * dimension, 0))) / 2
        loadings = (vectors[:, is_signal] * np.sqrt(np.maximum(strength - dimension / strength, 0))).T
        if not is_signal.any():
            return np.zeros((0, len(weight)))
    retention = 1 / (1 + weight.sum() / (strength[:, None] ** 2 * weight))
    retention /= np.average(retention, axis=1, weights=weight)[:, None]
    pair_weights = np.maximum(pair_information, expected_information) ** -0.5
    is_confirmed = confirm_factors(vectors.T[is_signal], eigenvalues[is_signal] / threshold, pair_weights, tables)
    return np.asarray(np.clip(loadings / scale * retention, -1.0, 1.0)[is_confirmed][::-1])


def _split_total_variance(total_variance: float, information: float) -> float:
    """Return the level's expected part of the variance between stores, whose estimate has the precision `information`.

    While each store has measured one offer, only the total is known. If the level kept its prior variance, a lower
    total would leave nothing for the spread, and stores would not look for their own best offer.
    """
    grid = np.geomspace(1e-3, 1.0, 60)
    levels, error_variance = grid[:, None], 1 / (information + 1e-9) + (0.1 * total_variance) ** 2 + grid[0] ** 2
    squares = np.log(levels / constants.STORE_LEVEL_VARIANCE) ** 2 + np.log(grid / constants.STORE_VARIANCE) ** 2
    log_weights = -0.5 * squares / constants.VARIANCE_PRIOR_SD**2
    log_weights -= 0.5 * (levels + grid * (1 + levels) - total_variance) ** 2 / error_variance
    return float(normalize_log_weights(log_weights.ravel()) @ grid.repeat(len(grid)))


def _fit_level_variance(
    stores: IndexArray, precision: FloatArray, residual: FloatArray, variance: float, prior_variance: float
) -> float:
    """Return the weighted mean product of two residuals of one store, shrunk toward `prior_variance`."""
    total = np.bincount(stores, precision)
    weight = 1 / (1 + variance * total) ** 2
    products, pairs = (
        np.bincount(stores, each) ** 2 - np.bincount(stores, each**2) for each in (precision * residual, precision)
    )
    prior_weight = 2 / prior_variance**2
    estimate = (weight @ products + prior_weight * prior_variance) / (weight @ pairs + prior_weight)
    return float(np.clip(estimate, 1 / np.sqrt(weight @ pairs + prior_weight), 1.0))


def shrink_variances(estimates: FloatArray, information: FloatArray) -> tuple[FloatArray, float]:
    """Return each offer's posterior mean, and the probability that the variances of several offers differ.

    The prior is lognormal, and its median and spread are fitted on a grid.
    """
    grid = np.geomspace(5e-4, 1.0, 60)
    log_likelihood = -0.5 * information[:, None] * (estimates[:, None] - grid) ** 2
    likelihood = np.exp(np.maximum(log_likelihood - log_likelihood.max(axis=1, keepdims=True), -12.0))
    medians, spreads = (each.ravel() for each in np.meshgrid(np.log(grid), _VARIANCE_SPREADS))
    priors = np.exp(-0.5 * ((np.log(grid)[:, None] - medians) / spreads) ** 2)
    priors /= priors.sum(axis=0)
    evidence = likelihood @ priors
    log_prior = _VARIANCE_SPREAD_LOG_PRIOR.repeat(len(grid))
    log_prior -= 0.5 * ((medians - np.log(constants.STORE_VARIANCE)) / constants.VARIANCE_PRIOR_SD) ** 2
    weight = normalize_log_weights(np.log(evidence).sum(axis=0) + log_prior)
    # A niche or faulty stores can widen a few offers, which says little about the others.
    robust_evidence = evidence + constants.TAIL_OFFER_SHARE * likelihood.mean(axis=1, keepdims=True)
    heterogeneity = normalize_log_weights(np.log(robust_evidence).sum(axis=0) + log_prior)[len(grid) :].sum()
    return np.asarray(((likelihood * grid) @ priors / evidence) @ weight), float(heterogeneity)
