"""One demand for each match level. Its runs serve only customers with that level, and charge the others too.

The rule is that of `value`: ask for a cell's evidence while the regret that it saves exceeds its cost. A run at a high
level costs little regret, because its offer is often the best one for those customers anyway.
"""

import math
from dataclasses import replace

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.anchors import compute_waiting_share
from fedbandit.learning.demand.design import Yields
from fedbandit.learning.demand.supply import Supply, describe_supply
from fedbandit.learning.demand.value import compute_chain_weight
from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.match_levels import LevelFit
from fedbandit.learning.store.sharing import MAX_PLAN_S, split_cost
from fedbandit.learning.view.demand import MAX_RUN_LENGTH, Demand
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import MIN_PERIOD_LIMIT

INFORMATION_VALUE = 0.1
"""Scales the regret that a cell's error causes. 0 leaves the lifts to the stores: journal/design/match-levels.md."""
SHARED_LIFT_HORIZON_S = 14 * DAY_S  # Stores have then learned the shared lifts by themselves.
MAX_SHARED_PRECISION = 50.0  # Beyond it, a store's own difference from the chain is the larger error.
CUSTOMER_PRICE = 0.02  # Over the best revenue of a checkout.
RUN_REDEMPTIONS = 4.0
REPORTED_SHARE = 0.3  # Of its redemptions, what a run waits for.
_WAITS_S = np.geomspace(1.0, 3 * DAY_S, 100)
MAX_PANEL_SHARE = 0.3  # Of the stores, on the panels of all levels.
MAX_ALLOWANCE_SHARE = 0.2  # Of the customers that the present offers may still use, in one slot.
_PRICES = np.append(0.0, np.geomspace(0.01, 100, 17))
"""Of a run, over the best revenue of the longest run's checkouts."""
_DISCOVERY_RUN_LENGTH = 10.0
_DISCOVERY_SLOT_EXPONENT = 20
_SLOT_EXPONENTS = (16, 18)
_CUSTOMER_COUNT, _QUANTILE_COUNT = 256, 16


def plan_level_demands(fit: Fit, chain: ChainDescription, probes: Demand) -> tuple[Demand, ...]:
    """Return the demands from level 0 up to the highest one that is measured."""
    if chain.is_aggregated:  # A cohort would add up the runs of different levels.
        return ()
    if fit.levels is None:
        return (_plan_discovery(fit, chain),)
    assert fit.prepared is not None
    supply, levels = describe_supply(fit, fit.prepared, chain), fit.levels
    wait_s = np.maximum(probes.wait_s, _find_waits_s(fit))
    rates = np.minimum(np.exp(fit.paths.log_rate[-1]).mean(axis=0) * levels.lifts, 1.0)
    revenue = rates * fit.offers.values * (supply.is_active > 0) + 1e-12
    density, regret, best_revenue = _compare_cells(
        levels, revenue, np.sqrt(levels.variance + fit.structure.spread + fit.paths.offer_variance)
    )

    typical_wait_s = supply.compute_mean(wait_s)
    plan_s = float(np.clip(typical_wait_s / 2, DAY_S / 4, MAX_PLAN_S))
    reported_rates = rates * fit.delays.predict_shares(wait_s + DAY_S / 16)
    yields = levels.shares * reported_rates + 1e-12
    length = np.clip(RUN_REDEMPTIONS / yields, 1, min(plan_s * supply.decisions_per_s + 1, MAX_RUN_LENGTH))
    costs = split_cost(max(chain.budget_limit, MIN_PERIOD_LIMIT), names_level=True)
    count_variance, sum_variance = compute_noise_variance(np.array(costs, float))
    cell_yields = Yields(yields, yields, fit.structure.spread, sum_variance + count_variance * reported_rates**2)
    information = cell_yields.compute_information(length, np.ones(1))
    cost = length * (levels.shares * regret + CUSTOMER_PRICE * best_revenue) / information

    cycle_s, weight = plan_s + typical_wait_s, compute_chain_weight(supply.store_count) * (supply.age_s > 0)
    if supply.next_start_s < cycle_s:  # A store that is still waiting misses the new offers' first round.
        weight *= 1 - supply.next_start_share * min(cycle_s / DAY_S, 1.0)
    # Scarce stores and customers have a price, so that the runs of rare levels do not displace those that yield more.
    for price in _PRICES * best_revenue * length.max():
        arguments = levels, supply, levels.shares * density, cost + price / information, cycle_s
        deficit = _compute_cell_deficit(*arguments) + _compute_shared_deficit(*arguments)
        run_counts = weight * supply.is_active * deficit / information
        affordable_share = min(
            MAX_PANEL_SHARE * supply.store_count / (run_counts.sum() + 1e-9),
            MAX_ALLOWANCE_SHARE * supply.decision_allowance / ((run_counts * length).sum() + 1e-9),
            1.0,
        )
        if affordable_share > 0.5:
            break
    run_counts *= affordable_share
    # A smaller panel's rows would get no weight.
    run_counts *= run_counts.sum(axis=1, keepdims=True) > constants.MIN_PANEL_SIZE / 2
    sizes = np.maximum(run_counts.sum(axis=1), constants.MIN_PANEL_SIZE) * run_counts.any(axis=1)
    template = Demand(0.0, 0.0, _SLOT_EXPONENTS[cycle_s > DAY_S / 2], 1, 0.0, wait_s, wait_s, wait_s)
    return tuple(
        replace(
            template,
            panel_probability=min(float(size) / supply.store_count, MAX_PANEL_SHARE),
            weight=counts / (counts.max() + 1e-300),
            run_length=np.where(counts > 0, lengths, 1.0),
            min_unspent_share=probes.min_unspent_share,
        )
        for size, counts, lengths in zip(np.trim_zeros(sizes, "b"), run_counts, length, strict=False)
    )


def _find_waits_s(fit: Fit) -> FloatArray:
    """A level's run yields a fraction of a probe's redemptions, so it needs more of them to exceed the noise."""
    is_early = fit.delays.predict_shares(_WAITS_S[:, None]) < REPORTED_SHARE
    return np.asarray(_WAITS_S[is_early[:-1].sum(axis=0)])


def _compute_cell_deficit(
    levels: LevelFit, supply: Supply, density: FloatArray, cost: FloatArray, cycle_s: float
) -> FloatArray:
    checkout_count = supply.store_count * supply.checkouts_per_s * np.maximum(supply.remaining_s - 2 * cycle_s, 0.0)
    target, precision = np.sqrt(INFORMATION_VALUE / 2 * checkout_count * density / cost), 1 / levels.variance
    return np.asarray(np.clip(target - precision, 0.0, 10 + 2 * precision))


def _compute_shared_deficit(
    levels: LevelFit, supply: Supply, density: FloatArray, cost: FloatArray, cycle_s: float
) -> FloatArray:
    """Return, by cell, the information that the shared lifts need. They concern all offers, future ones too."""
    cost = cost / levels.shared_weights
    weights = supply.is_active * density / cost + 1e-300
    weights /= weights.sum(axis=1, keepdims=True)
    horizon_s = min(SHARED_LIFT_HORIZON_S**2 / (SHARED_LIFT_HORIZON_S + supply.age_s), supply.customer_budget_s)
    checkout_count = supply.store_count * supply.checkouts_per_s * max(horizon_s - cycle_s, 0.0)
    target = np.sqrt(
        INFORMATION_VALUE / 2 * checkout_count * (density @ supply.is_active) / (weights * cost).sum(axis=1)
    )
    precision = 1 / levels.shared_variance
    return np.asarray(np.maximum(np.minimum(target, MAX_SHARED_PRECISION) - precision, 0.0)[:, None] * weights)


def _plan_discovery(fit: Fit, chain: ChainDescription) -> Demand:
    """A few short runs show whether the stores pass levels. They cost nothing if the stores do not."""
    probability = min(constants.MIN_PANEL_SIZE / chain.store_count, compute_waiting_share(chain.store_count))
    ones = np.ones(len(fit.offers.numbers))
    weight = ones * (1 - fit.offers.is_paused)
    return Demand(probability, 0.0, _DISCOVERY_SLOT_EXPONENT, 1, 0.0, weight, _DISCOVERY_RUN_LENGTH * ones, ones)


def _compare_cells(
    levels: LevelFit, revenue: FloatArray, deviation: FloatArray
) -> tuple[FloatArray, FloatArray, float]:
    """From a sample of customers, return two arrays by cell and the mean of a checkout's best revenue.

    The first is the density at which the cell ties with that best revenue, times it. The second is the cell's regret.
    """
    rng, edges = np.random.default_rng(0), (levels.shares / levels.shares.sum(axis=0)).cumsum(axis=0)
    drawn = (rng.random((_CUSTOMER_COUNT, 1, edges.shape[1])) > edges[:-1]).sum(axis=1)
    sample = np.take_along_axis(revenue, drawn, 0)
    best = (sample * np.exp(np.take_along_axis(deviation, drawn, 0) * rng.normal(size=drawn.shape))).max(axis=1)
    quantiles = np.quantile(best, np.arange(0.5, _QUANTILE_COUNT) / _QUANTILE_COUNT)[:, None, None]
    weights = np.exp(-0.5 * (np.log(quantiles / revenue) / deviation) ** 2) / (deviation * math.sqrt(2 * math.pi))
    # A private decision cannot use what is still unknown.
    known = np.quantile(sample.max(axis=1), np.arange(0.5, _QUANTILE_COUNT) / _QUANTILE_COUNT)[:, None, None]
    regret = np.maximum(known - revenue, 0.0).mean(axis=0)
    return (weights * quantiles).mean(axis=0), regret, float(sample.max(axis=1).mean())
