"""How often an offer that a segment ranks low is by far the best in one of its stores.

A store cannot notice such an outlier without showing the offer, and searches in proportion to the probability that
the view gives. A large chain waits until the presence of outliers is nearly certain, because the survey
(`survey_requirement`) settles that far more cheaply than a search. A small chain gives an upper bound, and so does one
whose survey has ended undecided.
"""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray, Number
from fedbandit.learning.chain_size import compute_small_chain_weight
from fedbandit.learning.fit_result import Fit, OfferColumns
from fedbandit.learning.observations import Observations, compute_poisson_density, sum_by_index
from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY
from fedbandit.learning.small_chain import compute_spread_margin
from fedbandit.learning.spread import TYPICAL_STORE_VARIANCE

OUTLIER_REVENUE_RATIO = 2.4  # An outlier's median revenue, over the best of the segment's mean revenues.
OUTLIER_REVENUE_VARIANCE = 0.15  # Of an outlier's log revenue.
MAX_RELATIVE_RATE = 0.45  # Stores explore an offer anyway if its revenue exceeds this share of the best.
CERTAIN_RATIO = 1e4  # Such an offer's row counts only above this likelihood ratio.

# The first candidate stands for no outliers. It allows for a stray faulty store, which is not worth a search.
CANDIDATE_PROBABILITIES = np.array([2e-5, 6e-4, 2e-3, 6e-3, 2e-2])
CANDIDATE_PRIOR_ODDS = np.array([0.2, 0.12, 0.06, 0.02])  # Against the first, at `TYPICAL_STORE_VARIANCE`.
PRIOR_SPREAD_EXPONENT = 1.5  # Those odds are proportional to the store-offer variance to this power.
SPREAD_MARGIN_SHARE = 0.33  # The part of a small chain's margin that is added to that variance.
SPREAD_DISCOUNT_SD = 3.0  # A large chain halves that variance at a relative error of 1 over this.
MAX_PRIOR_SCALE = 3.0  # The largest factor by which a wider spread raises them.
OFFER_CHANGE_PROBABILITY = 0.002  # That one offer's high rows are due to a chain-wide change instead.
MAX_SURVEY_ROW_COUNT = 14_000.0  # The survey ends at this many decisive rows.
MAX_SURVEY_ROWS_PER_STORE = 4.0  # It also ends at this many per store.
UPPER_BOUND_MARGIN = 4.0  # The upper bound, over the posterior mean of the probability.
MAX_UPPER_BOUND = 0.0015  # Above a lone store's probability, because a narrow prior finds fewer outliers by chance.
SEARCH_MARGIN = 2.5  # The probability that a search is sized for, over that mean.
MAX_SEARCH_PROBABILITY = 0.006  # A longer search finds few further outliers.
CONFIDENCE_EXPONENT = 8.0  # A large chain scales its search by `presence_probability` to this power.
SMALL_CONFIDENCE_SCALE = 15.0  # A small chain divides that exponent by up to 1 plus this.
WIDE_STORE_VARIANCE = 0.22  # Above it, a chain of any size gives the upper bound.
LINEAR_RATIO_LIMIT = 3.0  # Up to this likelihood ratio, a row's log likelihood is linearized in the probability.

SPREAD_MARGIN = 1.1  # Multiplies the variance between stores under the hypothesis of no outlier.
MAX_ORDINARY_ROW_COUNT = 5_000  # The size of the sample of rows that are not high.
ORDINARY_SD = 2.0  # A row is high above this standard score.
MIN_DENSITY = 1e-30  # Keeps the likelihood ratios finite.
NODE_VARIANCE = 0.16  # The variance that widens a quadrature node, over that of the log rate.
NODES = np.arange(-3.0, 6.0)  # In standard deviations of the log rate.
NODE_WEIGHTS = np.exp(-0.5 * NODES**2) / np.sqrt(2 * np.pi)


@dataclass(frozen=True, slots=True)
class OutlierEstimate:
    """What the rows say about outliers.

    Attributes:
        probability: That one offer is an outlier in one store, for the stores' prior.
        presence_probability: That the chain has outliers at all.
        remaining_row_count: The decisive rows that the survey may still require. Such a row would show an outlier
            beyond doubt.
    """

    probability: float
    presence_probability: float
    remaining_row_count: float


def compute_decisive_count(noise_variance: Number) -> Number:
    """Return the redemptions that a row must expect at the best offer's revenue for an outlier to stand out."""
    count: Number = 4 + 3 * noise_variance**0.5
    return count


def estimate_outliers(rows: Observations, fit: Fit, offers: OfferColumns, store_count: float) -> OutlierEstimate:
    """Estimate from single stores' noised rows. One store counts as at most one outlier."""
    rate, contender_rate, log_variance = _predict_rows(rows, fit, offers)
    is_single, is_poor = rows.spread_share == 1, rate < MAX_RELATIVE_RATE * contender_rate
    count_noise = rows.noise_variance * rows.exposure**2
    # Most rows only show that they are no outliers, and a sample of those measures their sum well enough.
    is_high = rows.rate > rate + ORDINARY_SD * np.sqrt(rows.noise_variance + rate / rows.exposure)
    stride = 1 + len(rate) // MAX_ORDINARY_ROW_COUNT
    is_sampled = is_poor & (np.arange(len(rate)) % stride == 0)
    kept = np.flatnonzero(is_single & (is_high | is_sampled) & (contender_rate <= 1))
    counts = (rows.rate * rows.exposure)[kept], rows.exposure[kept], count_noise[kept]
    outlier_log_rate = np.log(OUTLIER_REVENUE_RATIO * contender_rate[kept])
    ratio = compute_count_density(*counts, outlier_log_rate, OUTLIER_REVENUE_VARIANCE)
    ratio /= compute_count_density(*counts, np.log(rate[kept]) - log_variance[kept] / 2, log_variance[kept])

    group, max_ratio = rows.group[kept], np.zeros(rows.group.max(initial=0) + 1)
    np.maximum.at(max_ratio, group, ratio)
    is_counted = ((ratio <= LINEAR_RATIO_LIMIT) | (ratio == max_ratio[group])) & (
        is_poor[kept] | (ratio > CERTAIN_RATIO)
    )
    weight = is_counted * np.where(is_high[kept], 1, stride) / rows.repeat_count[kept]
    # The more stores differ, the more likely some differ by far.
    # A large chain settles the spread more cheaply than it surveys, so it uses a lower bound until then.
    discount = 1 + (1 - compute_small_chain_weight(store_count)) * (SPREAD_DISCOUNT_SD * fit.spread.relative_error) ** 2
    store_variance = fit.spread.store_variance / discount
    store_variance += SPREAD_MARGIN_SHARE * compute_spread_margin(fit.spread, store_count)
    prior_scale = (store_variance / TYPICAL_STORE_VARIANCE) ** PRIOR_SPREAD_EXPONENT
    prior_odds = CANDIDATE_PRIOR_ODDS * min(prior_scale, MAX_PRIOR_SCALE)
    posterior = np.append(1, prior_odds) * _compute_likelihoods(rows.offer[kept], ratio, weight)
    posterior /= posterior.sum()
    presence_probability, mean = 1 - float(posterior[0]), float(posterior[1:] @ CANDIDATE_PROBABILITIES[1:])
    power = np.minimum(rows.exposure * contender_rate / compute_decisive_count(count_noise), 1) ** 3
    max_row_count = min(MAX_SURVEY_ROW_COUNT, MAX_SURVEY_ROWS_PER_STORE * store_count)
    remaining_row_count = max_row_count - float(power[is_single & is_poor].sum())
    bound_weight = compute_small_chain_weight(store_count) if remaining_row_count >= 1 else 1.0
    return OutlierEstimate(
        probability=_choose_search_probability(presence_probability, mean, fit, bound_weight),
        presence_probability=presence_probability,
        remaining_row_count=remaining_row_count,
    )


def _choose_search_probability(presence_probability: float, mean: float, fit: Fit, bound_weight: float) -> float:
    """Return the probability for the view, given the posterior `mean`.

    A search's cost grows with the logarithm of the probability, so one that takes place is sized above the mean.
    `bound_weight` is 0 if the chain can wait for near certainty, and 1 if no further rows will come. The chain does not
    wait if stores try most offers anyway.
    """
    confidence = presence_probability ** (CONFIDENCE_EXPONENT / (1 + SMALL_CONFIDENCE_SCALE * bound_weight))
    lowest_variance = fit.factors.own_variance - 2 * fit.spread.store_variance_error
    upper_bound = min(UPPER_BOUND_MARGIN * mean, MAX_UPPER_BOUND)
    upper_bound *= 1 if (lowest_variance > WIDE_STORE_VARIANCE).all() else bound_weight
    return max(confidence * min(SEARCH_MARGIN * mean, MAX_SEARCH_PROBABILITY), upper_bound, DEFAULT_OUTLIER_PROBABILITY)


def _predict_rows(rows: Observations, fit: Fit, offers: OfferColumns) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return each row's mean rate, the rate at which it would equal the best offer, and its log rate's variance."""
    log_rates = fit.compute_log_rates()
    is_started = offers.start_s[:, None, None] <= fit.knot_s
    best_revenue = (np.exp(log_rates) * offers.value[:, None, None] * is_started).max(axis=0, initial=0)
    knot = np.searchsorted((fit.knot_s[:-1] + fit.knot_s[1:]) / 2, rows.time_s)
    rate = np.exp(log_rates[rows.offer, rows.segment, knot])
    # An offer with a wider spread than the others has no outliers on that account.
    store_variance = np.maximum(fit.factors.total_variance, np.log1p(fit.spread.store_variance))
    spread_variance = SPREAD_MARGIN * (store_variance + np.log1p(fit.spread.level_variance))
    return (
        rate,
        np.maximum(best_revenue[rows.segment, knot] / offers.value[rows.offer], rate),
        spread_variance[rows.offer] + fit.cell_variance[rows.offer, rows.segment],
    )


def _compute_likelihoods(offer: IndexArray, likelihood_ratio: FloatArray, weight: FloatArray) -> FloatArray:
    """Return the relative likelihoods of `CANDIDATE_PROBABILITIES`, from each row's ratio of outlier to none.

    One offer's rows may instead show a chain-wide change of that offer, which bounds their influence.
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
    log_likelihood = np.logaddexp(by_offer, by_offer.max(axis=0) + np.log(OFFER_CHANGE_PROBABILITY)).sum(axis=1)
    likelihood: FloatArray = np.exp(log_likelihood - log_likelihood.max())
    return likelihood


def compute_count_density(
    noised_sum: FloatArray,
    exposure: FloatArray,
    noise_variance: FloatArray,
    log_median: FloatArray,
    log_variance: FloatArray | float,
) -> FloatArray:
    """Return the density of Poisson counts at a lognormal rate, plus Laplace noise.

    Each quadrature node is widened to fill the gap to the next.
    """
    expected = exposure * np.exp(np.minimum(log_median + np.sqrt(log_variance) * NODES[:, None], 0))
    dispersion = 1 + NODE_VARIANCE * log_variance * expected**2 / (expected + noise_variance)
    densities = compute_poisson_density(noised_sum, expected, noise_variance, dispersion)
    density: FloatArray = NODE_WEIGHTS @ densities + MIN_DENSITY
    return density
