"""Never worse than alone: shared decisions may cost only a part of what the chain's knowledge saves its stores.

Evidence about jumps and niches is worth its price on average, and yet a pure loss in a chain that has none. So the
survey, the monitoring and the search for niches end when all shared decisions together have spent this budget.

A store alone serves each offer until it can tell it from the best, which costs log(1 + n V) / sqrt(V) redemptions times
a constant (Lai and Robbins, 1985), for n redemptions per offer and the variance V between its offers. It then keeps
testing for rises. With the chain's means, the part of V that is left is the spread between stores and the means' error.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.panels import MIN_TRUSTED_SIZE
from fedbandit.learning.demand.revenue import RevenueSummary
from fedbandit.learning.demand.supply import Supply
from fedbandit.learning.demand.value import compute_chain_weight
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.view.demand import Demand
from fedbandit.protocol.clock import DAY_S

_EXPLORATION_SCALE = 0.7
"""Measured on `local-only`."""


class Budget(NamedTuple):
    """For all stores and the offers in the fit. `decision_cost` is by offer."""

    total: float
    spent: float
    decision_cost: FloatArray

    @property
    def scale(self) -> float:
        """Multiplies a request. It falls to 0 over the budget's second half."""
        return float(np.clip(2 - 2 * self.spent / self.total, 0.0, 1.0))

    def compute_affordable_share(self, demand: Demand, store_count: int) -> float:
        """Return the share of one slot of `demand` that fits into what is left."""
        run_cost = np.average(demand.run_length * self.decision_cost, weights=demand.weight + 1e-12)
        cost = demand.panel_probability * store_count * demand.slot_run_count * run_cost
        return float(np.clip((self.total - self.spent) / (cost + 1e-30), 0.0, 1.0))

    def allows_census(self, census: Demand, store_count: int) -> bool:
        """A member loses about as much as by its own exploration, so a small share of the stores is always allowed."""
        is_small_share = constants.FREE_REGRET_SHARE * store_count >= MIN_TRUSTED_SIZE
        return is_small_share or self.compute_affordable_share(census, store_count) == 1

    def limit_demand(self, demand: Demand, store_count: int) -> Demand:
        """A small chain's panels are large shares of it, and would overspend before their rows arrive."""
        share = max(self.compute_affordable_share(demand, store_count) ** 2, compute_chain_weight(store_count))
        return replace(demand, panel_probability=share * demand.panel_probability)


def compute_budget(
    fit: Fit, rows: Rows, supply: Supply, summary: RevenueSummary, now_s: float, free_s: float
) -> Budget:
    """A decision within `free_s` of its offer's start is free: a store alone would explore that offer too."""
    log_rate = np.log(summary.average_segments(summary.revenue) / fit.offers.values)
    error = float(np.median(fit.structure.spread)) + fit.paths.dynamics.segment_variance
    error += supply.compute_mean(fit.paths.offer_variance)
    # Only what the evidence has shown counts as saved, and a few stores cannot tell it from their own differences.
    shown = _compute_variance(log_rate - fit.offers.prior.log_rate, supply)
    saved_share = (1 - np.sqrt(error / (error + shown))) / (1 + constants.MIN_PANEL_SIZE / supply.store_count)
    variance = error + _compute_variance(log_rate + np.log(fit.offers.values), supply)
    total = supply.store_count * _predict_regret_alone(fit, supply, summary, variance, now_s)
    total *= constants.FREE_REGRET_SHARE + constants.SAVED_REGRET_SHARE * saved_share
    # A small chain may miss how its stores differ, so it adds half of the best revenue to each regret.
    doubt = (1 - compute_chain_weight(supply.store_count)) / 2
    cost = summary.average_segments(summary.regret + doubt * fit.eligibility.shares * summary.best_revenue)
    free_end_s = np.maximum(fit.offers.prior.start_s, now_s - supply.age_s) + free_s
    is_charged = rows.times_s > free_end_s[rows.offers]
    return Budget(total + 1e-30, float((is_charged * rows.trust * rows.decisions) @ cost[rows.offers]), cost)


def _compute_variance(values: FloatArray, supply: Supply) -> float:
    return supply.compute_mean((values - supply.compute_mean(values)) ** 2)


def _predict_regret_alone(fit: Fit, supply: Supply, summary: RevenueSummary, variance: float, now_s: float) -> float:
    """Return a typical store's regret, until the offers end or its horizon does."""
    offers, best_revenue = fit.offers, float(summary.average_segments(summary.best_revenue)[0])
    value = float(np.average(offers.values, weights=summary.margin_density.sum(axis=0) * supply.is_active + 1e-30))
    start_s = np.maximum(offers.prior.start_s, now_s - supply.age_s)
    duration_s = np.maximum(np.minimum(offers.end_s, now_s + supply.remaining_s) - start_s, 0.0)
    offer_count, redemptions_per_s = max(supply.is_active.sum(), 1.0), supply.checkouts_per_s * best_revenue / value
    exploration = np.log1p(redemptions_per_s * duration_s * variance / offer_count) / np.sqrt(variance)
    # Until half of the redemptions have arrived, a store serves the offers almost at random.
    ages_s = duration_s * np.geomspace(1e-3, 1, 16)[:, None]
    delay_s = (ages_s * (fit.delays.predict_shares(ages_s) < 0.5)).max(axis=0)
    waiting = redemptions_per_s * delay_s / offer_count * -np.expm1(-np.sqrt(variance))
    hazard_per_s = fit.paths.dynamics.jump_hazard_per_day / constants.JUMP_HAZARD_PER_DAY / DAY_S
    testing = np.sqrt(constants.STORE.rise_hazard_per_day * hazard_per_s * redemptions_per_s) * duration_s
    return value * float((_EXPLORATION_SCALE * exploration + waiting + testing).sum())
