"""Conversions between (epsilon, delta) and zCDP costs in nanorho: integer units of 1e-9 of the parameter rho.

Invariant: every conversion rounds towards more privacy. Costs compose by integer addition.

The bound is the one that OpenDP's `make_zCDP_to_approxDP` evaluates, and the tests compare the two. For every Renyi
order alpha > 1, rho-zCDP implies (alpha * rho + offset(alpha, delta), delta)-DP, so an inexact search over alpha can
only loosen it. It is evaluated here because OpenDP has no inverse, and overflows at large rho.
"""

import functools
import math
from collections.abc import Callable

NANORHO_PER_RHO = 10**9

_ROUNDING_MARGIN = 1e-10
"""Relative. Several orders of magnitude above the floating-point error of the bound."""
_LOG_ORDER_RANGE = (-15.0, 25.0)
_SEARCH_STEP_COUNT = 60


@functools.lru_cache(maxsize=256)
def convert_to_nanorho(epsilon: float, delta: float) -> int:
    """Return the largest cost that satisfies (epsilon, delta)-DP.

    >>> convert_to_nanorho(1.0, 1e-6)
    24355970
    """
    if not 0 < epsilon < math.inf:
        raise ValueError(f"epsilon must be positive and finite, not {epsilon}")
    rho = -_minimize_over_orders(lambda order: (_compute_offset(order, delta) - epsilon) / order)
    return max(0, math.floor(rho * NANORHO_PER_RHO * (1 - 2 * _ROUNDING_MARGIN)))


@functools.lru_cache(maxsize=256)
def convert_to_epsilon(cost: int, delta: float) -> float:
    """Return an epsilon for which releases of `cost` nanorho in total satisfy (epsilon, delta)-DP."""
    if cost < 0:
        raise ValueError(f"cost must not be negative, not {cost}")
    rho = cost / NANORHO_PER_RHO
    epsilon = _minimize_over_orders(lambda order: order * rho + _compute_offset(order, delta))
    return max(0.0, epsilon * (1 + _ROUNDING_MARGIN)) if cost else 0.0


def compute_noise_variance(cost: float) -> float:
    """Return the variance 1 / (2 rho) of the Gaussian noise that `cost` nanorho buys at L2 sensitivity 1."""
    return NANORHO_PER_RHO / (2 * cost)


def _compute_offset(order: float, delta: float) -> float:
    if not 0 < delta < 1:
        raise ValueError(f"delta must be in (0, 1), not {delta}")
    return math.log1p(-1 / order) - math.log(delta * order) / (order - 1)


def _minimize_over_orders(objective: Callable[[float], float]) -> float:
    """Ternary search over log(order - 1). Both objectives are unimodal."""
    low, high = _LOG_ORDER_RANGE
    for _ in range(_SEARCH_STEP_COUNT):
        left, right = (2 * low + high) / 3, (low + 2 * high) / 3
        if objective(1 + math.exp(left)) < objective(1 + math.exp(right)):
            high = right
        else:
            low = left
    return objective(1 + math.exp(low))
