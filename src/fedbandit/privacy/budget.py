"""Privacy costs in nanoepsilon (integer units of 1e-9 epsilon), and the discrete Laplace noise that a cost buys.

Invariant: a budget is rounded down to a cost. Costs compose by integer addition, with delta = 0.

At L1 sensitivity 1, epsilon buys noise with P(x) proportional to q ** abs(x), where q = exp(-epsilon).
"""

import math
from fractions import Fraction
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.own_budget import OwnBudget
from fedbandit.protocol.store_config import PrivacyConfig

NANOEPSILON_PER_EPSILON = 10**9
NOISE_BOUND_ERROR_PROBABILITY = 1e-12
MIN_NOISE_VARIANCE = 1e-12
"""Reached at epsilon = 28. The exact variance underflows at larger costs, and estimators divide by it."""

MIN_INCREMENT_COST = 50_000_000
MIN_INCREMENTS_PER_BUDGET = 10

COHORT_NOISE_DRAW_COUNT = 2
"""Under secure aggregation, the aggregator and the coordinator each add the full noise to every sum of a cohort."""
STORE_NOISE_SHARE = 0.01
"""The part of the full noise variance that each store adds before masking."""

_CHERNOFF_FRACTION = 0.9

FloatOrArray = TypeVar("FloatOrArray", float, NDArray[np.float64])


def convert_to_nanoepsilon(epsilon: float) -> int:
    """Return the largest cost within `epsilon`, which is read as the decimal number that it prints as.

    >>> convert_to_nanoepsilon(0.3)
    300000000
    """
    if not 0 < epsilon < math.inf:
        raise ValueError(f"epsilon must be positive and finite, not {epsilon}")
    return math.floor(Fraction(str(epsilon)) * NANOEPSILON_PER_EPSILON)


def convert_to_renewal_ms(renew_every_days: float | None) -> int | None:
    return None if renew_every_days is None else max(1, round(renew_every_days * DAY_S * 1000))


def convert_to_own_budget(config: PrivacyConfig) -> OwnBudget:
    return OwnBudget(convert_to_nanoepsilon(config.epsilon), convert_to_renewal_ms(config.renew_every_days))


def compute_min_cost(own_limit: int) -> int:
    """Return the least cost of an increment, so that a store's exact public fields are never sent for free."""
    return min(MIN_INCREMENT_COST, own_limit // MIN_INCREMENTS_PER_BUDGET)


def convert_to_epsilon(cost: FloatOrArray) -> FloatOrArray:
    return cost / NANOEPSILON_PER_EPSILON


def compute_noise_variance(cost: FloatOrArray) -> FloatOrArray:
    """Return the variance 2 q / (1 - q) ** 2 of the noise that `cost` buys."""
    epsilon = convert_to_epsilon(cost)
    variance: FloatOrArray = np.maximum(2 * np.exp(-epsilon) / np.expm1(-epsilon) ** 2, MIN_NOISE_VARIANCE)
    return variance


def compute_share_cost(cost: FloatOrArray, variance_share: float) -> FloatOrArray:
    """Return the cost whose noise has `variance_share` times the variance that `cost` buys.

    It solves sinh(result / 2) = sinh(epsilon / 2) / sqrt(variance_share), in a form that does not overflow.
    """
    epsilon = convert_to_epsilon(cost)
    term = -np.expm1(-epsilon) / (2 * math.sqrt(variance_share))
    share_cost: FloatOrArray = cost + 2 * NANOEPSILON_PER_EPSILON * np.log(term + np.sqrt(term**2 + np.exp(-epsilon)))
    return share_cost


def compute_cohort_noise_factor(increment_count: FloatOrArray) -> FloatOrArray:
    """Return the noise variance of a cohort's sum over `increment_count` increments, as a multiple of one draw's."""
    return COHORT_NOISE_DRAW_COUNT + STORE_NOISE_SHARE * increment_count


def compute_noise_bound(cost: FloatOrArray, variance_factor: FloatOrArray) -> FloatOrArray:
    """Return a magnitude that the noise exceeds with a probability below `NOISE_BOUND_ERROR_PROBABILITY`.

    The noise is a sum of independent draws, each with at most the variance that `cost` buys, and together with
    `variance_factor` times that. Its moment generating function at t * epsilon is then at most
    (1 - t ** 2) ** -variance_factor, which gives a Chernoff bound.
    """
    exponent = math.log(2 / NOISE_BOUND_ERROR_PROBABILITY) - variance_factor * math.log1p(-(_CHERNOFF_FRACTION**2))
    return exponent / (_CHERNOFF_FRACTION * convert_to_epsilon(cost))
