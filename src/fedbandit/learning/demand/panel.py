"""Turns the need for information into a demand: run lengths, waits, and the size of the panel."""

import math
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.value import compute_need, describe_market
from fedbandit.learning.estimation import reporting
from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.view import delay
from fedbandit.learning.view.demand import MAX_RUN_LENGTH, MAX_SLOT_EXPONENT, Demand
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, MIN_DOWNLOAD_INTERVAL_S
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.clock import DAY_S

MIN_SLOT_S = 16.0
DEFAULT_CHECKOUTS_PER_DAY = 3000.0


class Request(NamedTuple):
    demand: Demand
    download_interval_s: float
    resolved_share: FloatArray
    """By offer, the share of its mean's error variance that the demand is about to remove."""
    response_s: float
    """The time from a change of the demand to its evidence."""


def plan_request(fit: Fit, rows: Rows, chain: ChainDescription, noise_variance_factor: float) -> Request:
    offers, now_s = fit.offers, chain.now_s
    is_active = (offers.prior.start_s <= now_s + MAX_DOWNLOAD_INTERVAL_S) * (1 - offers.is_paused)
    checkouts_per_s, age_s, keyless_spent_share = _measure_stores(rows, chain)
    end_s = chain.catalogue.campaign_end_s or np.inf
    end_s = end_s if end_s > now_s else np.inf
    wait_s = np.array([reporting.get_wait_s(shares) for shares in fit.reported_shares])
    remaining_s = np.clip(np.minimum(offers.end_s, end_s) - now_s - wait_s, 0, constants.STORE.max_horizon_s)

    cycle = fit.cycles.get_log_factors(np.array(now_s), np.arange(len(wait_s)))
    log_rate = fit.paths.log_rate[-1] + cycle
    segment_counts = chain.segment_store_counts + 1e-3
    market = describe_market(fit, log_rate, is_active, checkouts_per_s * segment_counts)
    rate = np.minimum(np.average(np.exp(log_rate), axis=0, weights=segment_counts), 1.0)
    reported_share = fit.reported_shares[
        np.arange(len(rate)), delay.get_delay_bins(wait_s + 0.2 / rate / checkouts_per_s)
    ]
    rate = rate * fit.eligible_shares * reported_share

    noise_variance = noise_variance_factor * float(
        compute_noise_variance((1 - constants.COUNT_COST_SHARE) * chain.budget_limit)
    )
    spread = fit.structure.spread + fit.structure.level_variance / 4
    best_size = constants.RUN_SIZE * np.sqrt((noise_variance + 0.5) / spread)
    launch_size = (
        constants.LAUNCH_RUN_REDEMPTIONS * math.sqrt(noise_variance / 2 + 0.1)
        + constants.LAUNCH_TIME_SHARE * age_s * checkouts_per_s * rate
    )
    # A poor offer's run need only be long enough to show a rise.
    test_rate = np.sqrt(
        rate * np.maximum(rate, (market.best_revenue.mean() / offers.values) * fit.eligible_shares * reported_share)
    )
    run_length = np.clip(np.minimum(best_size, launch_size) / test_rate, 1, MAX_RUN_LENGTH)
    size = run_length * rate
    information_per_decision = rate / (
        np.maximum(1 - rate, constants.STORE.min_dispersion) + noise_variance / size + spread * size
    )

    mean_length, mean_wait_s = (float(np.average(each, weights=is_active + 1e-9)) for each in (run_length, wait_s))
    run_s = mean_length / checkouts_per_s
    plan_duration_s = max(min(constants.PLAN_DURATION_S, constants.LAUNCH_TIME_SHARE * age_s), mean_wait_s / 2)
    newest_age_s = min(age_s, float(np.abs(now_s - offers.prior.start_s).min()))
    download_interval_s = float(
        np.clip(0.1 * max(newest_age_s, run_s), MIN_DOWNLOAD_INTERVAL_S, MAX_DOWNLOAD_INTERVAL_S)
    )
    cycle_s = max(run_s, plan_duration_s) + mean_wait_s
    response_s = cycle_s + download_interval_s

    self_learning_s = constants.SELF_LEARNING_COUNT / (checkouts_per_s * float(rate.mean()))
    need = compute_need(fit, market, information_per_decision, remaining_s, self_learning_s, response_s)
    run_rates = is_active * (need.deficit / response_s + need.monitoring_rate) / information_per_decision / run_length
    total_rate = float(run_rates.sum()) + 1e-12

    # An offer is measured at most once in a slot, so the most needed one limits a slot's runs.
    slot_run_count = int(np.clip(total_rate / (run_rates.max() + 1e-12) * 1.5, 1, constants.SLOT_RUN_COUNT))
    runs_per_s = max(1.0, plan_duration_s / run_s) / cycle_s
    slot_s = min(slot_run_count / runs_per_s, max(age_s / 2, cycle_s))
    slot_s = max(
        slot_s, min(constants.MIN_PANEL_SIZE, chain.store_count / 10) * slot_run_count / total_rate, MIN_SLOT_S
    )
    slot_exponent = min(round(math.log2(min(slot_s, max(age_s, cycle_s, MIN_SLOT_S)))), MAX_SLOT_EXPONENT)
    slot_s = 2.0**slot_exponent
    slot_runs = total_rate * slot_s / chain.store_count
    probability = (
        slot_runs / min(slot_run_count, runs_per_s * slot_s)
        if age_s
        else constants.LAUNCH_PANEL_SIZE / chain.store_count
    )
    panel_probability = min(probability, constants.MAX_PANEL_PROBABILITY)

    budget_s = max(min(end_s, chain.budget_end_s, now_s + max(age_s, constants.STORE.max_horizon_s)) - now_s, slot_s)
    affordable = slot_s / budget_s + constants.FINAL_LAUNCH_SHARE * slot_s / (age_s + slot_s)
    final_run_count = np.clip(constants.FINAL_PLAN_STRETCH * plan_duration_s / run_s, 1, slot_run_count)
    final_probability = min(
        slot_runs / final_run_count / (1.01 - keyless_spent_share) if age_s else 1.0, affordable, 1.0
    )

    demand = Demand(
        panel_probability,
        float(final_probability),
        slot_exponent,
        slot_run_count,
        plan_duration_s,
        run_rates / (run_rates.max() + 1e-300),
        run_length,
        wait_s,
    )
    supplied = need.deficit * min(1.0, panel_probability / (probability + 1e-12)) * fit.paths.offer_variance
    return Request(demand, download_interval_s, supplied / (1 + supplied), response_s)


def _measure_stores(rows: Rows, chain: ChainDescription) -> tuple[float, float, float]:
    """Return a typical store's checkouts per second, the time since the first evidence, and the share of stores that
    have used their keyless budget."""
    is_trusted = (rows.trust > 0.3) & (rows.stores >= 0)
    if not is_trusted.any():
        return DEFAULT_CHECKOUTS_PER_DAY / DAY_S, 0.0, 0.0
    traffic = np.zeros(len(chain.store_keys))
    traffic[rows.stores[is_trusted][-5000:]] = rows.checkouts_per_day[is_trusted][-5000:] + 1
    is_spent = np.zeros(len(chain.store_keys), bool)
    is_spent[rows.stores[is_trusted & (rows.keyless_shares > 0)]] = True
    age_s = max(chain.now_s - float(rows.times_s[is_trusted].min()), 1.0)
    return float(np.median(traffic[traffic > 0])) / DAY_S, age_s, min(float(is_spent.sum()) / chain.store_count, 1.0)
