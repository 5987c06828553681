"""What is expected to change between a store's cohorts."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.store.likelihood import TINY
from fedbandit.learning.store.parameters import StoreParameters
from fedbandit.learning.store.state import Table
from fedbandit.protocol.clock import DAY_S

_MAX_DRIFT_SQUARE = 9.0  # A change of over three standard deviations is a jump.


class Dynamics(NamedTuple):
    """The first six fields are by cohort, and the first four of those end with a row for the present.

    Attributes:
        interval_s: Since the previous cohort, by store.
        variance: Of an offer's drift in that interval.
        level_variance: Of the level's drift in that interval.
        open_shares: The share that is left of the time in which reports may arrive.
        discounts: The share of the cohort's evidence that the uncertainty of the reported shares has removed.
        straddle_shares: The share of an offer's decisions that can lie in one interval between refreshes.
        usual_variance: Of a usual rate before any evidence.
        store_variance: Of the factor that is common to the store's usual rates.
        zero_probability: That an offer is in an episode from the start, and for ever.
        first_cohort: The earlier ones are unused.
    """

    interval_s: Table
    variance: Table
    level_variance: Table
    open_shares: Table
    discounts: Table
    straddle_shares: Table
    usual_variance: Table
    store_variance: Table
    zero_probability: Table
    first_cohort: int


def estimate_excess_drift(
    redeemed: Table, expected: Table, interval_s: Table, drift_per_s: Table, parameters: StoreParameters
) -> Table:
    """Return the variance per second of each store's log rates beyond `drift_per_s`, from successive cohorts."""
    scale_per_s, interval_s = parameters.excess_drift_per_day / DAY_S, interval_s[1:-1]
    total, share = redeemed[:-1] + redeemed[1:], expected[:-1] / (expected[:-1] + expected[1:] + TINY)
    precision = total * share * (1.0 - share)
    damping = 1.0 / (1.0 + precision * (interval_s * (drift_per_s + scale_per_s)))
    squares = (redeemed[:-1] - total * share) ** 2 / (precision + TINY) * damping
    weight = precision * damping * (interval_s * scale_per_s) * (squares < _MAX_DRIFT_SQUARE)
    score, information = (weight * (squares - 1.0 + weight)).sum(axis=(0, 2)), (weight**2).sum(axis=(0, 2))
    # Where the level jumps, the errors of merged cohorts look like drift.
    jump_counts = (squares.max(axis=2) > 2 * _MAX_DRIFT_SQUARE).sum(axis=0, dtype=np.float32)
    excess_per_s: Table = scale_per_s * np.maximum(score, 0.0) / ((information + 1.0) * (1.0 + jump_counts**2))
    return excess_per_s[:, None]
