"""Poisson counts whose means have Gamma priors."""

import functools

import numpy as np

from fedbandit.learning.store.state import Table

TINY = 1e-9
MAX_LOG_ODDS = 30.0


def compute_log_marginal(redeemed: Table, expected: Table, size: Table | float) -> Table:
    """Return the log likelihood of `redeemed` under a prior with the mean `expected` and the shape `size`.

    It uses Stirling's formula, and leaves out a term in `redeemed` alone.
    """
    total = size + redeemed
    log_ratio = np.log(total / (size + expected))
    log_marginal: Table = total * log_ratio + redeemed * np.log(expected + TINY) - 0.5 * np.log(total / size)
    return log_marginal


def clip_values(values: Table, lower: float, upper: float) -> Table:
    """`np.clip` takes three times as long on small arrays."""
    clipped: Table = np.minimum(np.maximum(values, lower), upper)
    return clipped


def compute_odds(log_odds: Table) -> Table:
    odds: Table = np.exp(clip_values(log_odds, -MAX_LOG_ODDS, MAX_LOG_ODDS))
    return odds


def compute_softmax(log_weights: Table) -> Table:
    """Return the probabilities along the first axis."""
    weights = compute_odds(log_weights - log_weights.max(axis=0))
    probabilities: Table = weights / weights.sum(axis=0)
    return probabilities


def dot_offers(weights: Table, values: Table) -> Table:
    sums: Table = np.vecdot(weights, values)[..., None]
    return sums


def sum_offers(values: Table) -> Table:
    """`np.sum` takes four times as long on short rows."""
    return dot_offers(values, _get_ones(values.shape[-1]))


@functools.lru_cache(4)
def _get_ones(count: int) -> Table:
    return np.ones(count, np.float32)


def pool_cohorts(redeemed: Table, expected: Table) -> Table:
    """Return each offer's redemptions over those expected, under a prior that stands for one redemption."""
    rates: Table = (redeemed.sum(axis=0) + 1.0) / (expected.sum(axis=0) + 1.0)
    return rates
