"""The design of the probes: how long a store serves shared decisions, and how long it then waits for redemptions.

A run's information grows with the square of its reported redemptions until they exceed the noise. A longer wait thus
gives more evidence, while the stores keep losing value by the errors that it will remove. The design is the one with
the shortest payback time: the loss until its evidence arrives, plus its cost, over the loss rate that it removes.
"""

from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, Number
from fedbandit.learning.demand.supply import Supply
from fedbandit.learning.demand.value import Stakes
from fedbandit.learning.estimation.availability import MIN_RESOLVED_SHARE
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.store.sharing import MAX_PLAN_S
from fedbandit.learning.view.demand import MAX_RUN_LENGTH, MAX_WAIT_S
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S

_WAITS_S = np.geomspace(2.0, MAX_WAIT_S, 50)
_MAX_COMPARED_OFFER_COUNT = 48
_SHARPNESS = 100.0
_MAX_WAIT_OVER_AGE = 1.3
_MAX_ADDED_WAIT_S = DAY_S / 6


class Runs(NamedTuple):
    """The runs of one demand: by offer their length, information and wait, and a typical store's times."""

    length: FloatArray
    information: FloatArray
    wait_s: FloatArray
    plan_duration_s: float
    run_s: float
    cycle_s: float
    """From the start of a plan to its seal."""

    @property
    def runs_per_s(self) -> float:
        return max(1.0, self.plan_duration_s / self.run_s) / self.cycle_s


class Yields(NamedTuple):
    """By offer, what a shared decision yields once its window has closed."""

    rate: FloatArray
    test_rate: FloatArray
    """The rate that a run must be long enough to show. A poor offer's need only show a rise."""
    spread: FloatArray
    noise_variance: float

    def compute_efficient_length(self, shares: FloatArray) -> FloatArray:
        """Noise makes a shorter run wasteful, and the spread between stores a longer one."""
        return np.asarray(np.sqrt((self.noise_variance + 0.5) / self.spread) / (self.test_rate * shares))

    def compute_information(self, length: FloatArray, shares: FloatArray) -> FloatArray:
        rate = self.rate * shares
        size, dispersion = length * rate + 1e-9, np.maximum(1 - rate, constants.STORE.min_dispersion)
        return np.asarray(size / (dispersion + self.noise_variance / size + self.spread * size))


def compute_available_share(slot_s: Number, age_s: float) -> Number:
    """A store uploads once in an interval, so a launch must not use all stores for its first, shortest runs."""
    share: Number = np.minimum(
        constants.LAUNCH_SHARE * slot_s / (age_s + slot_s) + slot_s / DEFAULT_UPLOAD_INTERVAL_S,
        constants.MAX_PANEL_PROBABILITY,
    )
    return share


def create_runs(
    fit: Fit, supply: Supply, yields: Yields, length_ratio: float, plan_s: float, max_run_s: float, wait_s: FloatArray
) -> Runs:
    """Return runs of `length_ratio` times the efficient length."""
    shares = fit.delays.predict_shares(_compute_age_s(plan_s, wait_s))
    length = np.minimum(length_ratio * yields.compute_efficient_length(shares), max_run_s * supply.decisions_per_s)
    length = np.clip(length, 1, MAX_RUN_LENGTH)
    run_s = supply.compute_mean(length) / supply.decisions_per_s
    half_s, weights = max(run_s, plan_s) / 2, supply.is_active * fit.paths.offer_variance + 1e-12
    cycle_s = half_s + float(np.hypot(half_s, np.average(wait_s, weights=weights)))
    return Runs(length, yields.compute_information(length, shares), wait_s, plan_s, run_s, cycle_s)


def _compute_age_s(plan_s: Number, wait_s: FloatArray) -> FloatArray:
    """Return the mean age of a plan's decisions at its seal, as `SharingPolicy` schedules it."""
    return np.asarray(np.hypot(plan_s / 2, wait_s))


def choose_design(
    fit: Fit, supply: Supply, yields: Yields, stakes: Stakes, download_interval_s: float
) -> tuple[float, FloatArray]:
    """Return the duration of a plan, and each offer's wait."""
    stakes = stakes._replace(loss_rate=stakes.loss_rate * supply.is_active)
    min_plan_s = float(np.clip(constants.LAUNCH_SHARE * supply.age_s, 2.0, DEFAULT_UPLOAD_INTERVAL_S))
    plans_s = np.geomspace(min_plan_s, MAX_PLAN_S, int(1.5 * np.log2(MAX_PLAN_S / min_plan_s)) + 1)[:, None, None]
    # Offers share a wait if half of their redemptions have arrived at about the same age.
    curves, wait_s = fit.delays.planning_curves, np.zeros(len(yields.rate))
    classes = fit.offers.window_classes * curves.shape[1] + (curves < np.log(0.5)).sum(axis=1) // 4
    importance = np.sqrt(stakes.loss_rate * fit.paths.offer_variance) + 1e-30 * supply.is_active
    best_plan_s, best_importance = min_plan_s, -1.0
    for window_class in np.unique(classes[importance > 0]):
        members = np.flatnonzero((classes == window_class) & (importance > 0))
        share = float(importance[members].sum() / importance.sum())
        # A sample by rank stands for the class.
        offers = members[np.argsort(-importance[members])][:: -(-len(members) // _MAX_COMPARED_OFFER_COUNT)]
        store_count = supply.store_count * share * len(offers) / len(members)
        payback_s = _compute_payback_s(fit, supply, yields, stakes, offers, plans_s, store_count, download_interval_s)
        # A soft minimum, so that the design is continuous in the evidence.
        weights = np.exp(-_SHARPNESS * np.log(payback_s / payback_s.min()))
        wait_s[classes == window_class] = np.exp(np.average(np.log(_WAITS_S), weights=weights.sum(axis=0)))
        if share > best_importance:
            log_plan_s = np.average(np.log(plans_s.ravel()), weights=weights.sum(axis=1))
            best_plan_s, best_importance = float(np.exp(log_plan_s)), share
    # While hardly any redemption has arrived, each wait that proves too short has cost increments. So it is raised.
    doubt = np.clip(fit.delays.class_errors[0] + np.log(MIN_RESOLVED_SHARE), 0.0, 1.0)
    wait_s += doubt * np.minimum(wait_s, _MAX_ADDED_WAIT_S)
    # If all stores waited longer, no row could show that a shorter wait is enough.
    wait_s = np.minimum(wait_s, max(_MAX_WAIT_OVER_AGE * supply.age_s, DAY_S))
    return best_plan_s, np.minimum(np.maximum(wait_s, constants.WAIT_SPREAD * supply.min_delay_s), MAX_WAIT_S)


def _compute_payback_s(
    fit: Fit,
    supply: Supply,
    yields: Yields,
    stakes: Stakes,
    offers: IndexArray,
    plans_s: FloatArray,
    store_count: float,
    download_interval_s: float,
) -> FloatArray:
    """Return the payback time by plan duration and wait."""
    yields = Yields(yields.rate[offers], yields.test_rate[offers], yields.spread[offers], yields.noise_variance)
    curve = np.log(np.exp(fit.delays.planning_curves[offers]).mean(axis=0, keepdims=True))
    ages_s = _compute_age_s(plans_s, _WAITS_S[:, None])
    shares = fit.delays._replace(window_s=fit.delays.window_s[offers[:1]], planning_curves=curve).predict_shares(ages_s)
    latency_s, capacity = plans_s / 2 + ages_s + download_interval_s, plans_s * supply.decisions_per_s
    length = np.clip(
        np.minimum(yields.compute_efficient_length(shares) / constants.RUN_LENGTH_RATIO, capacity), 1, None
    )
    information = yields.compute_information(length, shares)
    stakes, variance = stakes.select_offers(offers), fit.paths.offer_variance[offers]
    cost = stakes.decision_cost * length / information
    horizon_s, full_horizon_s = stakes.compute_horizon_s(latency_s), stakes.compute_horizon_s(0.0) + 1e-9
    # Without a deficit, the design serves the checks for jumps.
    amounts = np.maximum(stakes.compute_deficit(cost, variance, latency_s), 0.05 / variance)
    decisions = (amounts * length / information).sum(axis=2, keepdims=True)
    available = store_count * capacity * compute_available_share(latency_s, supply.age_s)
    amounts *= np.minimum(available / decisions, 1.0)
    loss_rate = stakes.loss_rate * variance + 1e-30
    gain_rate = (loss_rate * (1 - 1 / (1 + variance * amounts)) * horizon_s / full_horizon_s).sum(axis=2)
    loss = loss_rate.sum() * latency_s[:, :, 0] + (cost * amounts).sum(axis=2)
    return np.asarray(loss / (gain_rate + 1e-200))
