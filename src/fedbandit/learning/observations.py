"""Turns the evidence table into observations of rates: validated rows, with eligibility pooled over the stores."""

from dataclasses import dataclass, fields, replace
from typing import Self

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, IntArray
from fedbandit.learning.evidence import COHORT_STORE_INDEX, EvidenceTable
from fedbandit.privacy.budget import compute_noise_bound, compute_noise_variance

MAX_SUM_NOISE_VARIANCE = 1e12  # A noisier row holds no information, and rounding errors would dominate its density.
MIN_ELIGIBILITY = 0.01
MAX_ELIGIBILITY = 1.05  # Above 1, so that clipping a noised estimate of 1 does not bias it.
PRIOR_ELIGIBILITY_WEIGHT = 10.0  # The precision of the prior that every customer is eligible.
STORE_ELIGIBILITY_VARIANCE = 0.01  # Between stores.
PRIOR_OFFER_ELIGIBILITY_VARIANCE = 1e-3  # Between offers. It only weights the estimate of that variance.


@dataclass(frozen=True, slots=True)
class Observations:
    """Parallel columns, except `eligibility`, which has one entry per offer.

    Attributes:
        group: Rows of one store share a group, and so a store level. A cohort's row is a group by itself.
        exposure: The estimated number of customers who could contribute.
        rate: Noised redemptions per contributing customer. It may be negative.
        noise_variance: The variance of `rate` that is due to privacy noise.
        spread_share: The factor of a between-store variance in this row: 1 / stores for a cohort.
        repeat_count: The number of rows with this row's store and offer, which share one store-offer effect.
        checkouts_per_day: The store's traffic as it reported it, or 0 if it did not.
        eligibility: The probability that a shared decision contributes.
    """

    offer: IndexArray
    segment: IndexArray
    group: IndexArray
    time_s: FloatArray
    exposure: FloatArray
    rate: FloatArray
    noise_variance: FloatArray
    spread_share: FloatArray
    repeat_count: FloatArray
    checkouts_per_day: FloatArray
    eligibility: FloatArray

    def select_rows(self, is_kept: BoolArray) -> Self:
        columns = {field.name: getattr(self, field.name) for field in fields(self) if field.name != "eligibility"}
        return replace(self, **{name: column[is_kept] for name, column in columns.items()})


def find_indexes(numbers: IntArray, queries: IntArray) -> IndexArray:
    """Return the index of each query in the ascending `numbers`, or -1 where it is missing."""
    indexes = np.searchsorted(numbers, queries)
    return np.where(np.append(numbers, -1)[indexes] == queries, indexes, -1)


def renumber_indexes(indexes: IndexArray) -> IndexArray:
    """Replace each index by its rank among the distinct `indexes`."""
    return np.cumsum(np.bincount(indexes) > 0)[indexes] - 1


def sum_by_index(indexes: IndexArray, values: FloatArray, length: int = 0) -> FloatArray:
    return np.bincount(indexes, values, length).astype(np.float64, copy=False)


def compute_poisson_density(
    noised_sum: FloatArray, expected: FloatArray, noise_variance: FloatArray, dispersion: FloatArray | float = 1.0
) -> FloatArray:
    """Return the density of a Poisson count plus Laplace noise, with `dispersion` times their variance.

    Counts plus `noise_variance` are about Poisson. Limiting the tilt of its saddlepoint approximation gives it the
    noise's exponential tails.
    """
    count, mean = noised_sum + noise_variance, expected + noise_variance
    max_tilt = np.sqrt(2 / noise_variance)
    tilt = np.clip(np.log(np.maximum(count, 1e-3) / mean), -max_tilt, max_tilt)
    tilted_mean = mean * np.exp(tilt)
    exponent = (tilted_mean - mean - count * tilt) / dispersion
    density: FloatArray = np.exp(exponent) / np.sqrt(2 * np.pi * dispersion * tilted_mean)
    return density


def extract_observations(
    table: EvidenceTable, offer_numbers: IntArray, segment_count: int, now_s: float
) -> Observations:
    """Keep the rows of `offer_numbers` whose values an honest store could have produced, and are not all noise."""
    offer = find_indexes(offer_numbers, table["offer_number"])
    decision_count = table["decision_count"]
    variance_factor = table["noise_variance_factor"].astype(np.float64)
    count_variance = variance_factor * compute_noise_variance(table["count_cost"])
    sum_variance = variance_factor * compute_noise_variance(table["sum_cost"])
    is_valid = (offer >= 0) & (table["segment_index"] < segment_count) & (decision_count > 0)
    is_valid &= sum_variance <= MAX_SUM_NOISE_VARIANCE
    for value, cost in (("noised_count", "count_cost"), ("noised_sum", "sum_cost")):
        margin = compute_noise_bound(table[cost], variance_factor)
        is_valid &= np.abs(table[value] - decision_count / 2) <= decision_count / 2 + margin
    rows = np.flatnonzero(is_valid)
    offer, decision_count = offer[rows], decision_count[rows]
    spread_share = 1 / np.maximum(table["effective_store_count"][rows].astype(np.float64), 1)
    eligibility = _estimate_eligibility(
        offer,
        table["noised_count"][rows] / decision_count,
        count_variance[rows] / decision_count**2 + 0.1 / decision_count + STORE_ELIGIBILITY_VARIANCE * spread_share,
        len(offer_numbers),
    )
    exposure = decision_count * eligibility[offer]
    store = table["store_index"][rows].astype(np.intp)
    group = np.where(store == COHORT_STORE_INDEX, store.max(initial=0) + 1 + np.arange(len(rows)), store)
    _, pair, pair_row_count = np.unique(group * len(offer_numbers) + offer, return_inverse=True, return_counts=True)
    return Observations(
        offer=offer,
        segment=table["segment_index"][rows].astype(np.intp),
        group=group,
        time_s=np.minimum(table["time_s"][rows], now_s),
        exposure=exposure,
        rate=table["noised_sum"][rows] / exposure,
        noise_variance=sum_variance[rows] / exposure**2,
        spread_share=spread_share,
        repeat_count=pair_row_count[pair].astype(np.float64),
        checkouts_per_day=table["checkouts_per_day"][rows].astype(np.float64),
        eligibility=eligibility,
    )


def _estimate_eligibility(offer: IndexArray, share: FloatArray, variance: FloatArray, offer_count: int) -> FloatArray:
    """Shrink each offer's contributing share towards the mean of all offers (DerSimonian and Laird, 1986)."""
    precision = sum_by_index(offer, 1 / variance, offer_count) + 1e-9
    offer_mean = sum_by_index(offer, share / variance, offer_count) / precision
    common_mean = (precision @ offer_mean + PRIOR_ELIGIBILITY_WEIGHT) / (precision.sum() + PRIOR_ELIGIBILITY_WEIGHT)
    weight = 1 / (1 / precision + PRIOR_OFFER_ELIGIBILITY_VARIANCE) ** 2
    excess = weight @ ((offer_mean - common_mean) ** 2 - 1 / precision)
    # Subtracting one standard error keeps noise out of the rates of a chain where every customer is eligible.
    between_variance = max(0.0, excess - np.sqrt(2 * weight.sum())) / (weight.sum() + 1)
    weight = 1 / (1 / precision + between_variance)
    common_mean = (weight @ offer_mean + PRIOR_ELIGIBILITY_WEIGHT) / (weight.sum() + PRIOR_ELIGIBILITY_WEIGHT)
    estimate: FloatArray = common_mean + between_variance * weight * (offer_mean - common_mean)
    return np.clip(estimate, MIN_ELIGIBILITY, MAX_ELIGIBILITY)
