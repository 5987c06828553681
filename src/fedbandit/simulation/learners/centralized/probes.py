"""Probes: decisions at random checkouts that measure an offer's chain-wide mean, by the knowledge gradient."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray

INFORMATION_GROWTH = np.array([0.0, 0.1, 0.5, 2.0, 8.0, 32.0])
"""The candidate batches, as multiples of the information that the offer's mean will have without them."""
_GRID = np.linspace(-1.0, 1.0, 49)


class Outlook(NamedTuple):
    """The last axis is the offer. The first, if there is one, is a future time at which reports are used.

    Attributes:
        log_value: Of the expected value of a decision.
        variance: Of the error of `log_value`.
        spread: The variance of log values between the stores, as far as they can exploit it.
        pending_information: What the decisions so far will have added.
        information: What one more decision will have added.
        checkouts: Those that benefit.
        cost: The regret of one probe.
    """

    log_value: FloatArray
    variance: FloatArray
    spread: FloatArray
    pending_information: FloatArray
    information: FloatArray
    checkouts: FloatArray
    cost: FloatArray


def plan_probe_counts(outlook: Outlook) -> FloatArray:
    """Return, by offer, the batch that maximizes the rise of the stores' expected best value less its cost."""
    log_value, variance, spread, pending_information, information, checkouts, cost = outlook
    counts = INFORMATION_GROWTH[:, None] * (1 / variance + pending_information[-1]) / information[-1]
    resolved = variance - variance / (1 + variance * (pending_information + counts[:, None] * information))
    total_variance = (spread + resolved)[..., None]  # The axes are batch, time, offer and level.
    levels = log_value.max() + (0.3 + _GRID) * 3.2 * np.sqrt(total_variance.max())
    z_score = (levels - log_value[:, None] + (total_variance - spread[:, None]) / 2) / np.sqrt(total_variance)
    cumulative = 0.5 + 0.5 * np.tanh(0.7979 * z_score * (1 + 0.0447 * z_score**2)) + 1e-12  # About the normal one.
    others = cumulative[0].prod(axis=1, keepdims=True) / cumulative[0]
    gain = ((cumulative[0] - cumulative) * others) @ np.exp(levels) * (levels[1] - levels[0])
    best = ((gain * checkouts).sum(axis=1) - counts * cost).argmax(axis=0)
    return np.asarray(np.take_along_axis(counts, best[None], axis=0)[0])
