"""How often an offer that a segment ranks low is by far the best in one of its stores.

A store cannot notice such an outlier without showing the offer, and searches in proportion to the probability that
the view gives. That is the posterior mean, so the search fades as rows without outliers accumulate.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.fit import Fit, OfferColumns
from fedbandit.learning.observations import IndexArray, Observations, sum_by_index
from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY

OUTLIER_REVENUE_VARIANCE = 0.15
OUTLIER_REVENUE_RATIO = 2.4  # An outlier's median revenue, over the best of the segment's mean revenues.

CANDIDATE_PROBABILITIES = np.append(DEFAULT_OUTLIER_PROBABILITY, np.geomspace(2e-4, 2e-2, 5))
CANDIDATE_PRIOR_ODDS = 0.25  # Of each candidate, against the first.
OFFER_CHANGE_PROBABILITY = 0.003
UNREPORTED_ROW_COUNT = 1.0  # The informative rows to expect from a store that has not spent its budget.
LINEAR_RATIO_LIMIT = 3.0

SPREAD_MARGIN = 1.1
MAX_ORDINARY_ROW_COUNT = 5_000
ORDINARY_SD = 2.0
MIN_DENSITY = 1e-30
NODE_VARIANCE = 0.16
NODES = np.arange(-3.0, 6.0)
NODE_WEIGHTS = np.exp(-0.5 * NODES**2) / np.sqrt(2 * np.pi)


def estimate_outlier_probability(
    offer: IndexArray, likelihood_ratio: FloatArray, weight: FloatArray, unreported_store_count: float
) -> float:
    """Return the posterior mean, given each observation's likelihood as an outlier over that as none.

    One offer's observations may instead show a chain-wide change of that offer, which bounds their influence. Stores
    need not search for outliers that the unreported stores are about to reveal, so those lower the prior.
    """
    is_large = likelihood_ratio > LINEAR_RATIO_LIMIT
    large_offer, large_excess, large_weight = offer[is_large], likelihood_ratio[is_large] - 1, weight[is_large]
    small_excess = sum_by_index(offer, np.where(is_large, 0, weight * (likelihood_ratio - 1)))
    by_offer = np.array(
        [
            probability * small_excess
            + sum_by_index(large_offer, large_weight * np.log1p(probability * large_excess), len(small_excess))
            for probability in CANDIDATE_PROBABILITIES
        ]
    )
    log_posterior = np.logaddexp(by_offer, by_offer.max(axis=0) + np.log(OFFER_CHANGE_PROBABILITY)).sum(axis=1)
    log_posterior[1:] += np.log(CANDIDATE_PRIOR_ODDS)
    log_posterior -= 2 * np.log1p(CANDIDATE_PROBABILITIES * UNREPORTED_ROW_COUNT * unreported_store_count)
    return float(np.average(CANDIDATE_PROBABILITIES, weights=np.exp(log_posterior - log_posterior.max())))


def estimate_row_outlier_probability(
    rows: Observations, fit: Fit, offers: OfferColumns, unreported_store_count: float
) -> float:
    """Estimate the probability from single stores' noised rows. One store counts as at most one outlier."""
    log_rates = fit.compute_log_rates()
    is_started = offers.start_s[:, None, None] <= fit.knot_s
    best_revenue = (np.exp(log_rates) * offers.value[:, None, None] * is_started).max(axis=0, initial=0)
    knot = np.searchsorted((fit.knot_s[:-1] + fit.knot_s[1:]) / 2, rows.time_s)
    rate = np.exp(log_rates[rows.offer, rows.segment, knot])
    # An offer with a wider spread than the others has no outliers on that account.
    store_variance = np.maximum(fit.factors.total_variance, np.log1p(fit.spread.store_variance))
    spread_variance = SPREAD_MARGIN * (store_variance + np.log1p(fit.spread.level_variance))
    log_variance = spread_variance[rows.offer] + fit.cell_variance[rows.offer, rows.segment]

    # Most rows only show that they are no outliers, and a sample of those measures their sum well enough.
    is_high = rows.rate > rate + ORDINARY_SD * np.sqrt(rows.noise_variance + rate / rows.exposure)
    stride = 1 + len(rate) // MAX_ORDINARY_ROW_COUNT
    kept = np.flatnonzero((rows.spread_share == 1) & (is_high | (np.arange(len(rate)) % stride == 0)))
    exposure = rows.exposure[kept]
    counts = rows.rate[kept] * exposure, exposure, rows.noise_variance[kept] * exposure**2
    contender_rate = np.maximum(best_revenue[rows.segment, knot] / offers.value[rows.offer], rate)[kept]
    ratio = compute_count_density(*counts, np.log(OUTLIER_REVENUE_RATIO * contender_rate), OUTLIER_REVENUE_VARIANCE)
    ratio /= compute_count_density(*counts, np.log(rate[kept]) - log_variance[kept] / 2, log_variance[kept])
    ratio[contender_rate > 1] = 1
    group, max_ratio = rows.group[kept], np.zeros(rows.group.max(initial=0) + 1)
    np.maximum.at(max_ratio, group, ratio)
    is_counted = (ratio <= LINEAR_RATIO_LIMIT) | (ratio == max_ratio[group])
    weight = is_counted * np.where(is_high[kept], 1, stride) / rows.repeat_count[kept]
    return estimate_outlier_probability(rows.offer[kept], ratio, weight, unreported_store_count)


def compute_count_density(
    noised_sum: FloatArray,
    exposure: FloatArray,
    noise_variance: FloatArray,
    log_median: FloatArray,
    log_variance: FloatArray | float,
) -> FloatArray:
    """Return the density of Poisson counts at a lognormal rate, plus Laplace noise.

    Counts plus `noise_variance` are about Poisson. Limiting the tilt of its saddlepoint approximation gives it the
    noise's exponential tails. Each quadrature node is widened to fill the gap to the next.
    """
    expected = exposure * np.exp(np.minimum(log_median + np.sqrt(log_variance) * NODES[:, None], 0))
    count, mean = noised_sum + noise_variance, expected + noise_variance
    max_tilt = np.sqrt(2 / noise_variance)
    tilt = np.clip(np.log(np.maximum(count, 1e-3) / mean), -max_tilt, max_tilt)
    tilted_mean, dispersion = mean * np.exp(tilt), 1 + NODE_VARIANCE * log_variance * expected**2 / mean
    densities = np.exp((tilted_mean - mean - count * tilt) / dispersion) / np.sqrt(2 * np.pi * dispersion * tilted_mean)
    density: FloatArray = NODE_WEIGHTS @ densities + MIN_DENSITY
    return density
