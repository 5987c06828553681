"""Probes: decisions at random checkouts that measure an offer's chain-wide mean, by the knowledge gradient."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.learners.centralized.delays import Cohorts, Delays
from fedbandit.simulation.learners.centralized.hierarchy import Hierarchy
from fedbandit.simulation.learners.centralized.paths import Paths

MAX_PROBE_GROWTH = 0.6
SELF_LEARNING_COUNT = 2.0
"""The redemptions, times an offer's spread, after which a store depends little on the chain's mean."""
EXPLOITED_SPREAD_SHARE = 0.5
FUTURE_TIMES = np.array([0.12, 0.25, 0.5, 1.0, 2.0])
"""In median delays: when the reports of a probe are valued."""
PROBE_HORIZON_DELAYS = 0.7
"""In median delays: the time constant after which later probes could have supplied the same information."""
INFORMATION_GROWTH = np.array([0.0, 0.1, 0.5, 2.0, 8.0, 32.0])
"""The candidate batches, as multiples of the information that the offer's mean will have without them."""
_GRID = np.linspace(-1.0, 1.0, 49)


class Supply(NamedTuple):
    """`can_serve` is by class of customers and offer, and the other arrays are by offer."""

    can_serve: BoolArray
    rates: FloatArray
    values: FloatArray
    store_count: int
    round_checkout_count: int
    checkouts_per_s: float
    remaining_s: FloatArray


class Forecast(NamedTuple):
    """By future time and offer: the exposure that will have matured, a new probe's share, and the checkouts served."""

    pending_exposure: FloatArray
    reported_share: FloatArray
    checkouts: FloatArray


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


def forecast_reports(delays: Delays, cohorts: Cohorts, now_s: float, supply: Supply) -> Forecast:
    times_s, horizon_s = FUTURE_TIMES * delays.median_s, PROBE_HORIZON_DELAYS * delays.median_s
    exposure = np.array([cohorts.sum_exposure(delays, now_s + each) for each in times_s])
    edges_s = np.minimum(np.append(times_s / 2**0.5, times_s[-1] * 2**0.5)[:, None], supply.remaining_s)
    useful_s = -np.diff(np.exp(-edges_s / horizon_s), axis=0) * horizon_s
    pending_exposure = exposure - cohorts.sum_exposure(delays, now_s)
    return Forecast(pending_exposure, delays.get_shares(times_s)[:, None], supply.checkouts_per_s * useful_s)


def plan_probe_shares(
    hierarchy: Hierarchy, paths: Paths, offers: IndexArray, supply: Supply, forecast: Forecast | None
) -> tuple[FloatArray, bool]:
    """Return each offer's share of each class's checkouts, and whether more probes will be needed.

    Without a `forecast`, outcomes are immediate, so a round's probes add only a part of an offer's information.
    """
    static_variance, path_variance = hierarchy.chain_variance[offers], paths.offer.variance[0]
    variance, store_spread = static_variance + path_variance, hierarchy.get_spread(offers)
    retention = (static_variance * hierarchy.retention[offers] + path_variance) / variance
    information = supply.rates * np.maximum(retention, 0.01)
    limit = MAX_PROBE_GROWTH / (variance * information) if forecast is None else np.inf
    if forecast is None:
        self_learning = SELF_LEARNING_COUNT * supply.store_count / (supply.rates * store_spread)
        useful_s = np.minimum(supply.remaining_s, DAY_S * variance / paths.offer.drift_per_day + HOUR_S)
        checkouts = np.minimum(supply.checkouts_per_s * useful_s, self_learning * variance / static_variance)
        forecast = Forecast(np.zeros((1, len(offers))), np.ones((1, 1)), checkouts[None])
    value, class_count = supply.rates * supply.values, len(supply.can_serve)
    spread = hierarchy.segment_variance + EXPLOITED_SPREAD_SHARE * store_spread + 0.001
    counts = np.zeros(supply.can_serve.shape)
    for row, is_eligible in zip(counts, supply.can_serve, strict=True):
        if is_eligible.sum() > 1:
            outlook = Outlook(
                log_value=np.log(value),
                variance=variance,
                spread=spread,
                pending_information=forecast.pending_exposure * information,
                information=forecast.reported_share * information,
                checkouts=forecast.checkouts / class_count,
                cost=value[is_eligible].max() * np.exp(0.5 * spread**0.5) - value,
            )
            row[is_eligible] = plan_probe_counts(Outlook._make(each[..., is_eligible] for each in outlook))
    totals = counts.sum(axis=0)
    shares = counts * np.minimum(1.0, limit / (totals + 1e-9)) * class_count / max(supply.round_checkout_count, 1)
    return shares / np.maximum(shares.sum(axis=1, keepdims=True), 1.0), bool((totals > limit).any())
