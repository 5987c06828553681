"""Designs for late redemptions in an idealized chain, at about a second per run (journal/design/late-demand.md).

    python -m experiments.ideal_chain hard:1-24 "" wait_days=2 pooled_count=10

The chain knows the delays and the offers' prior, and computes exact posteriors. Stores always serve its best offer.
Each argument after the selector is a design, as fields of `Design` separated by commas.
"""

import ast
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.special import ndtr

from benchmarks.regret.suites import select_cases
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.customers import DEFAULT_KEYED_SHARE, CustomerPools
from fedbandit.simulation.engine import Customers, Settings
from fedbandit.simulation.retail_chains import RETAIL_CHAINS, generate_retail_chain

NOISE_VARIANCE, STORE_VARIANCE, GRID = 2.1, 0.05, np.linspace(-3.5, 3.5, 57)
HOUR_COUNT = 512
"""The hours for which a store's decisions are kept."""


class Design(NamedTuple):
    """A first round starts with each set of offers, and a second one after `second_days`."""

    probability: float = 0.7
    launch_probability: float = 1.0
    run_length: float = 500
    launch_run_length: float = 800
    plan_hours: float = 14
    """Opening hours after which a run is cut off."""
    wait_days: float = 1.1
    launch_wait_days: float = 0.9
    """From the middle of a run to its seal."""
    wait_spread: float = 2.0
    weight_power: float = 0.5
    second_days: float = 2.0
    second_scale: float = 2.0
    second_run_length: float = 300
    second_wait_days: float = 1.1
    pooled_count: float = 1
    """The stores that share one draw of the noise."""
    counts_one_redemption: bool = False
    """Every checkout can be shared, but only a customer's first redemption counts, at half of epsilon."""
    day_count: int = 0
    """If set, it replaces the duration of a retail workload."""


def simulate_design(case, design):
    settings, rng, chain = Settings(**case.settings), np.random.default_rng(case.seed), RETAIL_CHAINS[case.workload]
    workload = generate_retail_chain(replace(chain, day_count=design.day_count or chain.day_count), case.seed)
    customers, store_count = Customers(workload, settings, np.random.default_rng(0)), workload.store_count
    true_rates, values = workload.redemption_rate[0], workload.offer_value
    log_means, everyone = np.log(true_rates.mean(axis=0)), np.arange(store_count)
    grid = np.exp(log_means.mean() + log_means.std() * GRID)
    log_posterior = np.tile(-(GRID**2) / 2, (len(values), 1))
    pools, has_keyless = CustomerPools(workload.checkouts_per_day, DEFAULT_KEYED_SHARE), np.ones(store_count)
    offers, remaining, hours, waits_s, end_s = np.full(store_count, -1), *np.zeros((4, store_count))
    served = np.zeros((store_count, HOUR_COUNT))
    noise_variance = (8.9 if design.counts_one_redemption else NOISE_VARIANCE) / design.pooled_count
    losses, best_value, counted_share = np.zeros(2), 0.0, np.ones(store_count)
    for hour in range(int(workload.duration_s // HOUR_S)):
        now_s, age_hours = hour * HOUR_S, (hour - np.arange(HOUR_COUNT)) % HOUR_COUNT
        customers.set_time(now_s)
        pools.replace_customers(HOUR_S)
        eligible_shares = customers.can_serve.mean(axis=0)
        if len(due := np.flatnonzero((offers >= 0) & (remaining <= 0) & (end_s + waits_s <= now_s))):
            shares = ndtr(np.log(np.maximum(age_hours - 0.5, 0.5) * HOUR_S / settings.redemption_delay_s))
            exposure = served[due] @ shares * eligible_shares[offers[due]] * counted_share[due]
            sums = rng.poisson(exposure * true_rates[due, offers[due]])
            sums = sums + rng.laplace(0, np.sqrt(noise_variance / 2), len(due))
            means = exposure[:, None] * grid
            variance = noise_variance + means + STORE_VARIANCE * means**2
            np.add.at(log_posterior, offers[due], -((sums[:, None] - means) ** 2 / variance + np.log(variance)) / 2)
            if design.counts_one_redemption:  # A customer who has redeemed counts no more. They come about weekly.
                counted_share[due] *= 1 - np.e * np.maximum(sums, 0) / pools.customer_count[due]
            offers[due], served[due], has_keyless[due] = -1, 0, 0
        posterior = np.exp(log_posterior - log_posterior.max(axis=1, keepdims=True))
        posterior /= posterior.sum(axis=1, keepdims=True)
        is_first, second_s = now_s in workload.offer_start_s, now_s - design.second_days * DAY_S
        if is_first or (design.second_scale and second_s in workload.offer_start_s):
            active = np.flatnonzero(customers.active)
            quantiles = rng.random((1000, len(active), 1))
            draws = grid[(posterior[active].cumsum(axis=1)[:, :-1] < quantiles).sum(axis=2)] * values[active]
            draws *= rng.lognormal(0, 0.08, draws.shape)
            best = active[(draws[:, None] * customers.can_serve[:, active]).argmax(axis=2)]
            chances = np.bincount(best.ravel(), minlength=len(values)) / best.size
            if is_first:
                weights = chances**design.weight_power * (workload.offer_start_s == now_s) + 1e-12 * customers.active
                probability = design.probability if hour else design.launch_probability
                length = design.run_length if hour else design.launch_run_length
                wait_days = design.wait_days if hour else design.launch_wait_days
            else:
                variance = posterior @ np.log(grid) ** 2 - (posterior @ np.log(grid)) ** 2
                weights = np.sqrt(chances * (1 - chances)) * np.sqrt(variance) + 1e-12 * customers.active
                probability, length = design.second_scale * weights.sum(), design.second_run_length
                wait_days = design.second_wait_days
            stores = np.flatnonzero((offers < 0) & (rng.random(store_count) < probability))
            positions = (np.arange(len(stores)) + rng.random()) / max(len(stores), 1)
            offers[stores] = np.searchsorted(weights.cumsum() / weights.sum(), positions)
            remaining[stores], hours[stores], end_s[stores] = length, 0, 0
            waits_s[stores] = wait_days * DAY_S * design.wait_spread ** rng.uniform(-1, 1, len(stores))
        checkouts = workload.peak_decisions_per_s * workload.traffic_profile[workload.time_zone, hour % 24] * HOUR_S
        if not checkouts.any():
            continue
        stores = np.flatnonzero((remaining > 0) & (offers >= 0) & (checkouts > 0))
        keyed = DEFAULT_KEYED_SHARE * checkouts[stores]
        keyless = (checkouts[stores] - keyed) * has_keyless[stores] * (hours[stores] < 12)
        usable = keyless + (keyed if design.counts_one_redemption else pools.count_unspent_visitors(stores, keyed))
        served[stores, hour % HOUR_COUNT] = counts = np.minimum(usable, remaining[stores])
        if not design.counts_one_redemption:
            pools.spend_customers(stores, counts * (1 - keyless / usable))
        hours[stores] += 1
        remaining[stores] = (remaining[stores] - counts) * (hours[stores] < design.plan_hours)
        end_s[stores] = served[stores] @ (hour - age_hours + 0.5) * HOUR_S / served[stores].sum(axis=1)
        best_revenue = customers.best_value.mean(axis=1)
        choices = ((posterior @ grid) * values * customers.can_serve).argmax(axis=1)
        private_loss = np.maximum(customers.best_value - customers.rates[:, choices] * values[choices], 0).mean(axis=1)
        can_serve = customers.can_serve[:, offers[stores]].T
        revenue = customers.rates[stores, offers[stores]] * values[offers[stores]]
        shared_loss = ((customers.best_value[stores] - revenue[:, None]) * can_serve).mean(axis=1)
        checkouts_left = checkouts - np.bincount(stores, counts * can_serve.mean(axis=1), len(everyone))
        losses += counts @ shared_loss, checkouts_left @ private_loss
        best_value += checkouts @ best_revenue
    return 100 * losses / best_value


def main(selector, *texts):
    cases = [case for part in selector.split() for case in select_cases(part)]
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), len(cases))) as executor:
        for text in texts:
            pairs = (pair.split("=") for pair in text.split(",") if pair)
            design = Design(**{name: ast.literal_eval(value) for name, value in pairs})
            losses = np.array(list(executor.map(simulate_design, cases, [design] * len(cases))))
            error = losses.sum(axis=1).std() / np.sqrt(len(cases))
            print(f"{losses.sum(axis=1).mean():.1f} ± {error:.1f}% lost, {losses[:, 0].mean():.1f}% shared: {text}")


if __name__ == "__main__":
    main(*sys.argv[1:])
