"""The static part of the model, fitted to the stores' marginal likelihoods.

Stores serve what is good for them, so no average of their outcomes is a segment's mean. The likelihood is not biased
by that choice.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.simulation.learners.centralized.cells import (
    CURVATURE,
    PRECISION,
    RESIDUAL,
    RESIDUAL_ROW_COUNT,
    ZERO_SCORE,
    Prior,
    Stores,
    infer_stores,
)

DEFAULT_RATE = 0.035
VALUE_SLOPE = -0.4
REGRESSION_VARIANCE = np.array([1.0, 0.25])
"""Of the offers' common log rate, and of its slope in log value."""
OFFER_VARIANCE, SEGMENT_VARIANCE, STORE_VARIANCE, LEVEL_VARIANCE = 0.3, 0.02, 0.03, 0.05
PRIOR_DEGREES_OF_FREEDOM = 3.0
"""The weight of each initial variance."""
MIN_VARIANCE = 1e-4
MIN_STORE_VARIANCE = 0.0015
"""With less, the factors absorb what the model misses, and the iteration diverges."""
OFFER_SPREAD_PRECISION = 20.0
"""Of one offer's variance between stores, relative to the common one."""
MIN_ZERO_SHARE, ZERO_Z_SCORE = 1e-3, 3.0
VARIANCE_STEP = 0.5
LOADING_STEP, MAX_LOADING_STEP = 0.7, 0.1
RELEVANCE_PENALTY = 1.5
MIN_LOADING_VARIANCE = 2e-4
MIN_LOADING_PRECISION = 15.0
MIN_PAIR_WEIGHT = 30.0
FACTOR_MARGIN = 2.5
MAX_FACTOR_COUNT = 8
CENTRING_STORE_COUNT = 20.0
"""A segment of this size gets half of its stores' mean factors."""
MEAN_ITERATION_COUNT = 4


class Hierarchy:
    """Arrays have one column for each offer of the campaign, so that ended offers inform the new ones' prior.

    Attributes:
        chain_variance: The error variance of an offer's log rate, averaged over the segments.
        own_variance: That of a segment's log rate, given the chain's.
        retention: The share of a random decision's information that concerns the offer's mean.
    """

    def __init__(self, segment_store_counts: IndexArray, offer_values: FloatArray) -> None:
        self._store_counts, shape = segment_store_counts, (len(segment_store_counts), len(offer_values))
        self._segment_starts = segment_store_counts.cumsum() - segment_store_counts
        log_values = np.log(offer_values)
        self._features = np.column_stack([np.ones(shape[1]), log_values - log_values.mean()])
        self._prior_mean = self._features @ [np.log(DEFAULT_RATE), VALUE_SLOPE]
        self._precision, self._weighted_mean = np.zeros((2, shape[1]))
        self.offer_variance, self.segment_variance = OFFER_VARIANCE, SEGMENT_VARIANCE * (shape[0] > 1) + MIN_VARIANCE
        self.common_store_variance, self.level_variance = STORE_VARIANCE, LEVEL_VARIANCE
        self.log_mean = np.tile(self._prior_mean, (shape[0], 1))
        self.chain_variance = np.full(shape[1], OFFER_VARIANCE)
        self.own_variance = np.full(shape, self.segment_variance)
        self.store_variance, self.retention = np.full(shape[1], STORE_VARIANCE), np.ones(shape[1])
        self.zero_share = np.full(shape[1], MIN_ZERO_SHARE)
        self.loadings, self._loading_precision = np.zeros((0, shape[1])), np.zeros(0)

    def get_spread(self, offers: IndexArray) -> FloatArray:
        """Return the variance between the stores of a segment, without their level."""
        return np.asarray(self.store_variance[offers] + (self.loadings[:, offers] ** 2).sum(axis=0))

    def build_prior(self, offers: IndexArray, pending_information: FloatArray | float = 0.0) -> Prior:
        """`pending_information` is what the decisions of each segment and offer will show once they are reported."""
        own_variance = self.own_variance[:, offers]
        loadings = np.vstack([np.full(len(offers), self.level_variance**0.5), self.loadings[:, offers]])
        return Prior(
            np.ascontiguousarray(self.log_mean[:, offers]),
            np.ascontiguousarray(own_variance / (1 + own_variance * pending_information)),
            self.store_variance[offers],
            self.zero_share[offers],
            np.ascontiguousarray(loadings),
        )

    def get_mean_correction(self, offers: IndexArray) -> FloatArray:
        """Return the log of the expected rate over the rate at the mode, which is 0 where the data dominate."""
        return np.asarray(0.5 * self.chain_variance[offers] ** 2 / self.offer_variance)

    def refit(self, stores: Stores, offers: IndexArray, fits_variances: bool) -> None:
        """Take one step for every parameter. The stores must be sorted by segment."""
        prior = self.build_prior(offers)
        residuals = np.empty((len(stores.tables), RESIDUAL_ROW_COUNT, len(offers)))
        whitened = np.empty((len(stores.tables), *prior.loadings.shape))
        infer_stores(stores, prior, residuals, whitened)
        previous = prior.log_mean
        self._fit_means(np.add.reduceat(residuals, self._segment_starts), offers, fits_variances)
        change = self.log_mean[:, offers] - previous
        self._centre_factors(stores, prior.loadings, offers)
        if fits_variances:
            score, precision, curvature = (residuals[:, row] for row in (RESIDUAL, PRECISION, CURVATURE))
            score = score - curvature * change[stores.segment]
            self.retention[offers] = np.mean((1 - precision * prior.store_variance).clip(0) ** 2, axis=0)
            self._fit_level(stores.factors[:, 0], precision, whitened)
            variance_gradient = self._fit_store_variance(score, curvature, offers)
            self._fit_loadings(stores, score, precision, curvature, whitened, variance_gradient, offers)
            self._fit_zero_shares(residuals[:, ZERO_SCORE], score, precision, offers)

    def _fit_zero_shares(
        self, zero_score: FloatArray, score: FloatArray, precision: FloatArray, offers: IndexArray
    ) -> None:
        """Step the share of the stores that cannot redeem each offer, by the information that the mean leaves."""
        overlap = np.einsum("sk,sk->k", zero_score, score)
        information = np.einsum("sk,sk->k", zero_score, zero_score) + 10.0
        marginal = np.maximum(information - overlap**2 / (precision.sum(axis=0) + 1.0), 0.1 * information)
        previous = self.zero_share[offers]
        target = previous + zero_score.sum(axis=0) / information
        is_significant = target * np.sqrt(marginal) > ZERO_Z_SCORE
        self.zero_share[offers] = np.clip(
            np.where(is_significant, target, np.minimum(target, previous) / 2), MIN_ZERO_SHARE, 0.9
        )

    def _fit_means(self, sums: FloatArray, offers: IndexArray, fits_variances: bool) -> None:
        """Treat each segment's score and precision as Poisson counts, and shrink segments to offers to a regression."""
        start = log_mean = self.log_mean[:, offers]
        observed = np.maximum(sums[:, PRECISION] + sums[:, RESIDUAL], 0.0)
        for iteration in range(MEAN_ITERATION_COUNT):
            precision = sums[:, PRECISION] * np.exp(log_mean - start)
            weighted = precision * log_mean + observed - precision
            shrinkage = 1 / (1 + precision * self.segment_variance)
            self._precision[offers] = (shrinkage * precision).sum(axis=0)
            self._weighted_mean[offers] = (shrinkage * weighted).sum(axis=0)
            chain_mean = self._fit_offer_means(fits_variances and not iteration)
            deviation = self.segment_variance * shrinkage * (weighted - precision * chain_mean[offers])
            log_mean = log_mean + np.clip(chain_mean[offers] + deviation - log_mean, -0.7, 0.7)
        self.log_mean[:, self._precision == 0] = chain_mean[self._precision == 0]
        self.log_mean[:, offers], self.own_variance[:, offers] = log_mean, self.segment_variance * shrinkage
        shares = self._store_counts / self._store_counts.sum()
        self.chain_variance[offers] *= (shares @ shrinkage) ** 2
        self.chain_variance[offers] += shares**2 @ self.own_variance[:, offers]
        if fits_variances and len(log_mean) > 1:
            marginal_precision = sums[:, CURVATURE] / (1 + sums[:, CURVATURE] * self.segment_variance)
            curvature = marginal_precision * (
                1 - marginal_precision / (marginal_precision.sum(axis=0) + 1 / self.offer_variance)
            )
            self.segment_variance = self._step_variance(
                self.segment_variance, deviation / self.segment_variance, curvature, SEGMENT_VARIANCE
            )

    @staticmethod
    def _step_variance(variance: float, score: FloatArray, curvature: FloatArray, initial_variance: float) -> float:
        """Take a step of Fisher scoring for the variance of effects with the marginal `score` and `curvature`."""
        prior_information = PRIOR_DEGREES_OF_FREEDOM / initial_variance**2
        gradient = (score**2 - curvature).sum() + prior_information * (initial_variance - variance)
        target = variance + VARIANCE_STEP * gradient / ((curvature**2).sum() + prior_information)
        return float(max(np.clip(target, variance / 1.5, variance * 1.5), MIN_VARIANCE))

    def _fit_offer_means(self, fits_variances: bool) -> FloatArray:
        shrinkage = 1 / (1 + self._precision * self.offer_variance)
        precision, features = shrinkage * self._precision, self._features
        score = shrinkage * self._weighted_mean - precision * self._prior_mean
        coefficients = np.linalg.solve(
            features.T @ (precision[:, None] * features) + np.diag(1 / REGRESSION_VARIANCE), features.T @ score
        )
        score -= precision * (features @ coefficients)
        self.chain_variance = self.offer_variance * shrinkage
        mean = self._prior_mean + features @ coefficients + self.offer_variance * score
        if fits_variances:
            self.offer_variance = self._step_variance(self.offer_variance, score, precision, OFFER_VARIANCE)
        return np.asarray(mean)

    def _centre_factors(self, stores: Stores, loadings: FloatArray, offers: IndexArray) -> None:
        """Move the stores' mean factors into the means, which is parameter expansion (Liu, Rubin and Wu, 1998)."""
        factors, counts = stores.factors[:, : len(loadings)], self._store_counts[:, None]
        common = factors.mean(axis=0)
        offset = (np.add.reduceat(factors, self._segment_starts) - counts * common) / (counts + CENTRING_STORE_COUNT)
        offset = offset * min(1.0, self.segment_variance / SEGMENT_VARIANCE) + common * len(factors) / (
            len(factors) + 1
        )
        factors -= offset[stores.segment]
        self.log_mean[:, offers] += offset @ loadings

    def _fit_level(self, levels: FloatArray, precision: FloatArray, whitened: FloatArray) -> None:
        projection = np.einsum("srk,sk->sr", whitened, precision)
        curvature = np.maximum(precision.sum(axis=1) - (projection**2).sum(axis=1), 0.0)
        previous = self.level_variance
        self.level_variance = max(
            self._step_variance(previous, levels / previous**0.5, curvature, LEVEL_VARIANCE), MIN_STORE_VARIANCE
        )
        levels *= (previous / self.level_variance) ** 0.5

    def _fit_store_variance(self, score: FloatArray, curvature: FloatArray, offers: IndexArray) -> FloatArray:
        """Fisher scoring on the negative binomial likelihood of each offer, shrunk to the offers' common variance."""
        previous, common = self.store_variance[offers], self.common_store_variance
        excess = np.maximum(score * previous, -0.9)
        gradient = (excess - np.log1p(excess)).sum(axis=0) / previous**2
        gradient -= (curvature + score - curvature * excess).sum(axis=0) / 2
        information = np.einsum("sk,sk->k", curvature, curvature) / 2
        weighted = information * previous + gradient
        factor_variance = (self.loadings[:, offers] ** 2).sum(axis=0)
        typical_factor_variance = information @ factor_variance / (information.sum() + 1e-9)
        spread_precision = OFFER_SPREAD_PRECISION / (common + typical_factor_variance) ** 2
        weight = spread_precision / (spread_precision + information)
        prior_precision = PRIOR_DEGREES_OF_FREEDOM / STORE_VARIANCE**2
        target = (weight @ weighted + prior_precision * STORE_VARIANCE) / (weight @ information + prior_precision)
        common = max(float(np.clip((target + common) / 2, common / 1.5, common * 1.5)), MIN_STORE_VARIANCE)
        self.common_store_variance = common
        # An offer whose loadings are still unknown has their variance as its own.
        self.store_variance[:] = common + typical_factor_variance
        expected = common + np.maximum(typical_factor_variance - factor_variance, 0.0) * weight
        own = np.clip(
            (weighted + spread_precision * expected) / (information + spread_precision),
            max(common / 3, MIN_STORE_VARIANCE),
            2 * previous + 0.01,
        )
        self.store_variance[offers] = np.minimum(previous + VARIANCE_STEP * (own - previous), 2.0)
        return np.asarray(gradient)

    def _fit_loadings(
        self,
        stores: Stores,
        score: FloatArray,
        precision: FloatArray,
        curvature: FloatArray,
        whitened: FloatArray,
        variance_gradient: FloatArray,
        offers: IndexArray,
    ) -> None:
        """Take a damped scoring step for each offer's loadings, drop the irrelevant factors, and add a missing one."""
        flat = (whitened * precision[:, None]).reshape(-1, len(offers))
        gradient = score.T @ score + flat.T @ flat
        np.fill_diagonal(gradient, 2 * variance_gradient)
        loadings, ridge, rank = self.loadings[:, offers], self._loading_precision, len(self.loadings)
        factors = stores.factors[:, 1 : 1 + rank]
        products = (factors[:, :, None] * factors[:, None]).reshape(len(factors), rank * rank)
        information = (curvature.T @ products).reshape(len(offers), rank, rank)
        # A loading also changes its offer's variance.
        information += np.einsum("k,ik,jk->kij", 2 * np.einsum("sk,sk->k", curvature, curvature), loadings, loadings)
        covariance = np.linalg.inv(information + np.diag(ridge))
        step = np.einsum("kij,jk->ik", covariance, loadings @ gradient - ridge[:, None] * loadings)
        loadings = loadings + np.clip(LOADING_STEP * step, -MAX_LOADING_STEP, MAX_LOADING_STEP)
        # Automatic relevance determination (MacKay, 1992).
        degrees_of_freedom = (1 - ridge * np.einsum("kii->ki", covariance)).sum(axis=0)
        ridge = np.maximum(
            RELEVANCE_PENALTY * (degrees_of_freedom + 1) / ((loadings**2).sum(axis=1) + 1e-9), MIN_LOADING_PRECISION
        )
        is_kept = ridge * MIN_LOADING_VARIANCE < 1
        loadings, ridge, kept_factors = loadings[is_kept], ridge[is_kept], factors[:, is_kept]
        stores.factors[:, 1:], stores.factors[:, 1 : 1 + len(ridge)] = 0.0, kept_factors
        if len(ridge) < MAX_FACTOR_COUNT and (factor := _find_factor(gradient, curvature)) is not None:
            loadings, ridge = np.vstack([loadings, factor]), np.append(ridge, 1 / (factor**2).max())
        self.loadings, self._loading_precision = np.zeros((len(loadings), self.loadings.shape[1])), ridge
        self.loadings[:, offers] = loadings


def _find_factor(gradient: FloatArray, curvature: FloatArray) -> FloatArray | None:
    """Return the loadings of a factor that stands out from the noise of `gradient`, a Wigner matrix once scaled."""
    pair_information = curvature.T @ curvature
    np.fill_diagonal(pair_information, 0.0)
    totals = pair_information.sum(axis=1)
    weight = totals / np.sqrt(totals.sum() + 1e-9) + MIN_PAIR_WEIGHT  # A pair's information is about their product.
    product = np.outer(weight, weight)
    scaled = gradient * np.sqrt(product) / np.maximum(product, pair_information)
    np.fill_diagonal(scaled, 0.0)
    eigenvalues, vectors = np.linalg.eigh(scaled)
    noise = 2 * np.sqrt((np.minimum(pair_information / product, 1.0)).sum(axis=1).max())
    if eigenvalues[-1] < noise + FACTOR_MARGIN:
        return None
    return np.asarray(np.clip(vectors[:, -1] * np.sqrt(0.5 * eigenvalues[-1] / weight), -0.3, 0.3))
