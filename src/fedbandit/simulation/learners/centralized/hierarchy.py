"""Empirical Bayes fit of the chain's hierarchical model to every store's evidence.

The fit maximizes the marginal likelihood, in which each store's effects are integrated out. Unlike pooled
rates, that is unbiased although each store prefers the offers that do well there.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.learning.components import update_variance
from fedbandit.learning.prior import DEFAULT_MEAN_RATE, DEFAULT_OUTLIER_PROBABILITY, MAX_RANK
from fedbandit.learning.traffic_effect import step_slopes

INITIAL_OFFER_VARIANCE = 0.3
INITIAL_SEGMENT_VARIANCE = 0.03
INITIAL_STORE_VARIANCE = 0.05
INITIAL_LEVEL_VARIANCE = 0.05
MIN_COMPONENT_VARIANCE = 1e-4
PRIOR_DEGREES_OF_FREEDOM = 3.0  # The weight of each initial variance.
OFFER_SPREAD_PRECISION = 20.0  # Of one offer's store-offer variance, relative to the common one.
VARIANCE_STEP = 0.5  # Damps a scoring step, which oscillates because it ignores the covariances between offers.
MIN_LOADING_PRECISION = 20.0
MIN_LOADING_VARIANCE_SHARE = 0.025  # The prior variance of an unsupported factor's loadings, over the store-offer one.
RELEVANCE_PENALTY = 2.0  # Multiplies the estimated prior precision of a factor's loadings.
MIN_ADDED_VARIANCE = 0.06  # A store's outlier or misfit variance counts only from this.
MAX_LEVEL_PER_MEDIAN = 7.0  # A store whose level has a larger z-score, over the median one, is implausible.
MIN_OUTLIER_REDEMPTIONS = 10.0  # A cell with fewer is not tested.
OUTLIER_TEST_VARIANCE_MARGIN = 0.005  # Added to the variance of a cell's predicted log rate.
OUTLIER_Z_SCORE = 4.5
MIN_OUTLIER_LOG_RATIO = 0.7
MIN_OUTLIER_COUNT = 1.5  # The count is significant from this, plus `FALSE_OUTLIER_SHARE` of the tested cells.
FALSE_OUTLIER_SHARE = 2e-5
OUTLIER_SCALE = 1.5  # The published probability, over the counted share of the cells.
MIN_OUTLIER_PROBABILITY = 2e-3
FREEZING_DRIFT_SHARE = 0.25  # The drift, over the store-offer variance, that damps its update by a factor of e.
MIN_FREEZING_VARIANCE = 0.01  # A lower bound on the variance in that ratio.
LOADING_STEP = 0.7  # The damping factor of a scoring step.
MAX_NEGLIGIBLE_SQUARED_STEP = 0.005
"""A step of the means below this share of the residuals' variance leaves the residuals as they are."""
LOADING_PERTURBATION = 0.015  # In standard deviations of the store-offer effect.


class Evidence(NamedTuple):
    """Shape (stores, offers): a Gaussian approximation of each likelihood, on the scale of the log rate.

    Stores are sorted by segment. Single precision is enough, and halves the time of a refit.
    The variances are what the store has added to its prior's because one offer, or all of them, contradict it.
    `had_alarm` marks the stores that have discounted their evidence after a sudden change. `traffic_offset` is each
    store's log traffic relative to the reference. `drift_variance` is, per offer, the drift since its start for which
    the stores have discounted their evidence, and `untracked_variance` the drift by which it was not shifted.
    `spans_jump` says that some evidence was shifted by a large chain-wide jump. Outcomes from between the jump and its
    detection are shifted too, and then look like outliers.
    """

    redeemed: FloatArray
    exposure: FloatArray
    information: FloatArray
    weighted_log_rate: FloatArray
    outlier_variance: FloatArray
    misfit_variance: FloatArray
    had_alarm: BoolArray
    traffic_offset: FloatArray
    drift_variance: FloatArray
    untracked_variance: FloatArray
    spans_jump: bool


class _Residuals(NamedTuple):
    """Per store: the likelihood's derivatives in the segment means, and the factors' posterior."""

    precision: FloatArray
    score: FloatArray
    curvature: FloatArray
    factors: FloatArray
    factor_covariance: FloatArray
    whitened: FloatArray


class Hierarchy:
    """`log_mean[segment, offer]` is the mean log rate at the reference traffic.

    Row 0 of `loadings` is the store level's.
    """

    def __init__(self, members: list[slice], offer_value: FloatArray, rng: np.random.Generator) -> None:
        self._members, self._rng = members, rng
        self._offer_features = np.column_stack([np.ones(len(offer_value)), np.log(offer_value / offer_value.mean())])
        shape = len(members), len(offer_value)
        self.log_mean = np.full(shape, np.log(DEFAULT_MEAN_RATE))
        self.mean_variance = np.full(shape, INITIAL_OFFER_VARIANCE + INITIAL_SEGMENT_VARIANCE)
        self.store_variance = np.full(shape[1], INITIAL_STORE_VARIANCE)
        self.loadings = np.zeros((1 + MAX_RANK, shape[1]))
        self.loadings[0] = INITIAL_LEVEL_VARIANCE**0.5
        self._loading_precision = np.full(MAX_RANK, 1 / (MIN_LOADING_VARIANCE_SHARE * INITIAL_STORE_VARIANCE))
        self.outlier_probability = DEFAULT_OUTLIER_PROBABILITY
        self.traffic_slope = np.zeros(shape[1])
        self._offer_variance = INITIAL_OFFER_VARIANCE
        self._segment_variance = INITIAL_SEGMENT_VARIANCE
        self._common_store_variance = INITIAL_STORE_VARIANCE

    def refit(self, evidence: Evidence, offers: IndexArray) -> None:
        """Take one step for every parameter. `evidence` has one column for each of `offers`."""
        evidence = _remove_traffic_effect(_drop_small_variances(evidence), self.traffic_slope[offers])
        residuals, previous_log_mean = self._compute_residuals(evidence, offers), self.log_mean[:, offers]
        is_typical = _find_typical_stores(residuals)
        self._fit_means(residuals, is_typical, offers)
        mean_precision = np.array([residuals.precision[stores].mean(axis=0) for stores in self._members])
        squared_step = mean_precision * (self.log_mean[:, offers] - previous_log_mean) ** 2
        if squared_step.mean(axis=0).max() > MAX_NEGLIGIBLE_SQUARED_STEP:
            residuals = self._compute_residuals(evidence, offers)
        max_probability = self.outlier_probability if evidence.spans_jump else 1.0
        self.outlier_probability = min(self._estimate_outlier_probability(evidence, residuals, offers), max_probability)
        self._fit_store_variance(residuals, is_typical & ~evidence.had_alarm, evidence.drift_variance, offers)
        self._fit_loadings(residuals, is_typical, offers)
        self._fit_traffic_slopes(residuals, evidence.traffic_offset, is_typical, offers)

    def _compute_residuals(self, evidence: Evidence, offers: IndexArray) -> _Residuals:
        loadings, dtype = self.loadings[:, offers], evidence.information.dtype
        rank, store_counts = len(loadings), [stores.stop - stores.start for stores in self._members]
        log_mean = np.repeat(self.log_mean[:, offers].astype(dtype), store_counts, axis=0)
        variance = self.store_variance[offers].astype(dtype) + evidence.outlier_variance + evidence.misfit_variance
        weight = 1 / (1 + evidence.information * variance)
        precision = evidence.information * weight
        score = (evidence.weighted_log_rate - evidence.information * log_mean) * weight
        loadings = loadings.astype(dtype)
        products = (loadings[:, None] * loadings).reshape(rank * rank, -1)
        root = _invert_cholesky(np.eye(rank)[..., None] + (products @ precision.T).reshape(rank, rank, -1)).astype(
            dtype
        )
        covariance = np.einsum("kis,kjs->ijs", root, root)
        factors = np.einsum("ijs,js->si", covariance, loadings @ score.T)
        whitened = root.mT @ loadings
        whitened *= precision
        curvature = precision - np.einsum("isk,isk->sk", whitened, whitened)
        return _Residuals(precision, score - precision * (factors @ loadings), curvature, factors, covariance, whitened)

    def _fit_means(self, residuals: _Residuals, is_used: BoolArray, offers: IndexArray) -> None:
        """One Newton step for all segment means, which are shrunk to a chain mean that regresses on log value."""
        identity, between = np.eye(len(offers)), self._segment_variance
        information = np.empty((len(self._members), len(offers), len(offers)))
        linear = np.empty(information.shape[:2])
        for segment, span in enumerate(self._members):
            stores = span if is_used[span].all() else span.start + np.flatnonzero(is_used[span])
            whitened, score = residuals.whitened[:, stores], residuals.score[stores].sum(axis=0, dtype=float)
            information[segment] = np.diag(residuals.precision[stores].sum(axis=0, dtype=float))
            information[segment] -= (whitened.mT @ whitened).sum(axis=0)
            linear[segment] = information[segment] @ self.log_mean[segment, offers] + score
        covariance = np.linalg.inv(information + identity / between)
        shrinkage, own_part = covariance / between, np.einsum("gkl,gl->gk", covariance, linear)

        features = self._offer_features * [1.0, 0.5]
        prior_precision = np.linalg.inv(self._offer_variance * identity + features[offers] @ features[offers].T)
        chain_covariance = np.linalg.inv((identity - shrinkage).sum(axis=0) / between + prior_precision)
        centre = np.log(DEFAULT_MEAN_RATE)
        chain_mean = chain_covariance @ (own_part.sum(axis=0) / between + centre * prior_precision.sum(axis=1))
        log_mean = own_part + shrinkage @ chain_mean
        own_variance = np.einsum("gkk->gk", covariance)

        step = np.clip(log_mean - self.log_mean[:, offers], -1.0, 1.0)
        pull = prior_precision @ (chain_mean - centre)
        unstarted = np.flatnonzero(self.mean_variance[0] >= INITIAL_OFFER_VARIANCE + INITIAL_SEGMENT_VARIANCE)
        updated = self.log_mean[:, offers] + step
        self.log_mean[:, unstarted] = centre + features[unstarted] @ (features[offers].T @ pull)
        self.log_mean[:, offers] = updated
        self.mean_variance[:, offers] = own_variance + ((shrinkage @ chain_covariance) * shrinkage).sum(axis=2)

        complement = identity - shrinkage
        deviation_variance = own_variance + ((complement @ chain_covariance) * complement).sum(axis=2)
        self._segment_variance = _update_variance(
            ((log_mean - chain_mean) ** 2).sum(), (1 - deviation_variance / between).sum(), INITIAL_SEGMENT_VARIANCE
        )
        offer_degrees = np.trace(prior_precision - prior_precision @ chain_covariance @ prior_precision)
        self._offer_variance = _update_variance(
            self._offer_variance**2 * pull @ pull, self._offer_variance * offer_degrees, INITIAL_OFFER_VARIANCE
        )

    def _estimate_outlier_probability(self, evidence: Evidence, residuals: _Residuals, offers: IndexArray) -> float:
        """Count the cells that are far above the rate that the store's other offers predict.

        Before the stores search, only the offers that they show anyway can be counted, hence the lower bound.
        The offer with the highest count is left out of the test, so that its chain-wide change does not count.
        """
        cells = np.nonzero(evidence.redeemed >= MIN_OUTLIER_REDEMPTIONS)
        redeemed, information = evidence.redeemed[cells], evidence.information[cells]
        curvature = np.maximum(residuals.curvature[cells], 1e-9)
        predicted = evidence.weighted_log_rate[cells] / information - residuals.score[cells] / curvature
        variance = np.maximum(1 / curvature - 1 / information - evidence.outlier_variance[cells], 0)
        offer_variance = self.mean_variance.max(axis=0)[offers] + evidence.untracked_variance
        variance += offer_variance[cells[1]] + OUTLIER_TEST_VARIANCE_MARGIN
        excess = np.log(redeemed / evidence.exposure[cells].clip(1e-9)) - predicted
        # The geometric mean of the observed and the predicted count keeps Poisson skewness from raising the z-score.
        z_score = excess / np.sqrt(variance + np.exp(np.minimum(excess, 50) / 2) / redeemed)
        is_outlier = (z_score > OUTLIER_Z_SCORE) & (excess > MIN_OUTLIER_LOG_RATIO)
        counts = np.bincount(cells[1][is_outlier], minlength=1)
        is_significant = counts.sum() - counts.max() >= MIN_OUTLIER_COUNT + FALSE_OUTLIER_SHARE * len(redeemed)
        probability = max(OUTLIER_SCALE * counts.sum() / evidence.redeemed.size, MIN_OUTLIER_PROBABILITY)
        return float(probability) if is_significant else DEFAULT_OUTLIER_PROBABILITY

    def _fit_store_variance(
        self, residuals: _Residuals, is_used: BoolArray, drift_variance: FloatArray, offers: IndexArray
    ) -> None:
        """Fisher scoring for each offer's variance, shrunk to the offers' common variance.

        Discounted evidence scatters less than it claims, so an offer's estimate freezes as its drift accumulates.
        """
        store_weight = is_used.astype(residuals.score.dtype) / 2
        information = store_weight @ residuals.curvature**2
        previous = self.store_variance[offers]
        weighted = information * previous + store_weight @ (residuals.score**2 - residuals.curvature)
        common = self._common_store_variance
        freshness = np.exp(-((drift_variance / (FREEZING_DRIFT_SHARE * max(common, MIN_FREEZING_VARIANCE))) ** 2))
        spread_precision = OFFER_SPREAD_PRECISION / common**2
        weight = freshness * spread_precision / (spread_precision + information)
        prior_precision = PRIOR_DEGREES_OF_FREEDOM / INITIAL_STORE_VARIANCE**2
        target = (weight @ weighted + prior_precision * INITIAL_STORE_VARIANCE) / (
            weight @ information + prior_precision
        )
        target = common + is_used.mean() * freshness.max() * (max(target, 0) - common)
        common = max(float(np.clip(target, common / 1.5, common * 1.5)), MIN_COMPONENT_VARIANCE)
        self.store_variance[:] = self._common_store_variance = common
        own = np.clip(
            (weighted + spread_precision * common) / (information + spread_precision), common / 3, common * 30
        )
        self.store_variance[offers] = previous + VARIANCE_STEP * freshness * (own - previous)

    def _fit_loadings(self, residuals: _Residuals, is_used: BoolArray, offers: IndexArray) -> None:
        """A damped scoring step. Zero loadings are a saddle point, so each step adds a small perturbation."""
        factors, loadings = residuals.factors * is_used[:, None], self.loadings[:, offers]
        store_count, rank = factors.shape
        covariance = residuals.factor_covariance.reshape(-1, store_count).T * is_used[:, None]
        expected = (residuals.precision.T @ covariance).reshape(-1, rank, rank)
        gradient = residuals.score.T @ factors - np.einsum("kij,jk->ki", expected, loadings)
        products = (factors[:, 1:, None] * factors[:, None, 1:]).reshape(store_count, -1)
        hessian = (residuals.precision.T @ products).reshape(-1, rank - 1, rank - 1)
        ridge = self._loading_precision
        hessian += 0.1 * expected[:, 1:, 1:] + np.diag(ridge)
        step = np.linalg.solve(hessian, (gradient[:, 1:] - ridge * loadings[1:].T)[..., None])[..., 0].T
        perturbation = self._rng.normal(0, LOADING_PERTURBATION * self._common_store_variance**0.5, step.shape)
        self.loadings[1:, offers] += np.clip(LOADING_STEP * step, -0.1, 0.1) + perturbation
        # Automatic relevance determination: a factor that the evidence does not support shrinks to nothing.
        degrees_of_freedom = (1 - ridge * np.einsum("kii->ki", np.linalg.inv(hessian))).sum(axis=0)
        relevance = RELEVANCE_PENALTY * (degrees_of_freedom + 1) / (self.loadings[1:, offers] ** 2).sum(axis=1)
        max_precision = 1 / (MIN_LOADING_VARIANCE_SHARE * self._common_store_variance)
        self._loading_precision = np.maximum(np.minimum(relevance, max_precision), MIN_LOADING_PRECISION)

        level_variance = _update_variance(
            loadings[0, 0] ** 2 * (factors[:, 0] ** 2).sum(), (is_used - covariance[:, 0]).sum(), INITIAL_LEVEL_VARIANCE
        )
        self.loadings[0] = level_variance**0.5

    def _fit_traffic_slopes(
        self, residuals: _Residuals, offset: FloatArray, is_used: BoolArray, offers: IndexArray
    ) -> None:
        """Step each offer's slope in log traffic, about the `offset` at which its segment means are most precise."""
        powers = (is_used * offset ** np.arange(3)[:, None]).astype(residuals.score.dtype)
        precision_moments, score_moments = powers @ residuals.precision, powers[:2] @ residuals.score
        centre = precision_moments[1] / (precision_moments[0] + 1e-9)
        score = score_moments[1] - centre * score_moments[0]
        information = precision_moments[2] - centre * precision_moments[1]
        previous = self.traffic_slope[offers]
        self.traffic_slope[offers] = slope = step_slopes(previous, score, information)[0]
        self.log_mean[:, offers] -= centre * (slope - previous)


def _drop_small_variances(evidence: Evidence) -> Evidence:
    """Stores add small variances to the larger of their ordinary residuals, which would bias the fitted spread down."""
    outlier_variance, misfit_variance = (
        variance * (variance > MIN_ADDED_VARIANCE) for variance in (evidence.outlier_variance, evidence.misfit_variance)
    )
    return evidence._replace(outlier_variance=outlier_variance, misfit_variance=misfit_variance)


def _remove_traffic_effect(evidence: Evidence, slope: FloatArray) -> Evidence:
    """Return the evidence that stores with the same store-offer effects would have at the reference traffic."""
    if not slope.any():
        return evidence
    effect = np.outer(evidence.traffic_offset, slope).astype(evidence.information.dtype)
    return evidence._replace(
        exposure=evidence.exposure * np.exp(effect),
        weighted_log_rate=evidence.weighted_log_rate - evidence.information * effect,
    )


def _update_variance(sum_of_squares: float, degrees_of_freedom: float, initial_variance: float) -> float:
    variance = update_variance(sum_of_squares, degrees_of_freedom, initial_variance, PRIOR_DEGREES_OF_FREEDOM)
    return max(float(variance), MIN_COMPONENT_VARIANCE)


def _invert_cholesky(matrices: FloatArray) -> FloatArray:
    """Return the inverse Cholesky factor of each `matrices[:, :, store]`, none of whose eigenvalues is below 1.

    `np.linalg` would spend most of its time on the overhead of each small matrix.
    """
    inverse = np.zeros_like(matrices)
    for row in range(len(matrices)):
        overlap = np.einsum("ijs,js->is", inverse[:row, :row], matrices[row, :row])
        inverse[row, :row] = -np.einsum("is,ijs->js", overlap, inverse[:row, :row])
        inverse[row, row] = 1
        inverse[row] /= np.sqrt(np.maximum(matrices[row, row] - (overlap**2).sum(axis=0), 1))
    return inverse


def _find_typical_stores(residuals: _Residuals) -> BoolArray:
    """Return the stores whose level is plausible. One that reports every offer as redeemed would show no spread."""
    z_score = np.abs(residuals.factors[:, 0]) / np.sqrt(np.maximum(1 - residuals.factor_covariance[0, 0], 1e-6))
    has_evidence = residuals.factor_covariance[0, 0] < 0.99
    median = np.median(z_score[has_evidence]) if has_evidence.any() else np.inf
    is_typical: BoolArray = z_score <= MAX_LEVEL_PER_MEDIAN * median
    return is_typical
