"""Turns the need for information into a demand: run lengths, waits, and the size of the panel."""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.value import Need, compute_chain_weight, compute_need, describe_market
from fedbandit.learning.estimation import reporting
from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S
from fedbandit.learning.view import delay
from fedbandit.learning.view.demand import MAX_RUN_COUNT, MAX_RUN_LENGTH, MAX_SLOT_EXPONENT, MIN_SLOT_EXPONENT, Demand
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, MIN_DOWNLOAD_INTERVAL_S
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S

LAUNCH_SLOT_EXPONENT = 12
DEFAULT_CHECKOUTS_PER_DAY = 3000.0


class Request(NamedTuple):
    demands: tuple[Demand, Demand]
    """Probes, which answer quickly, and a survey, in which each store measures many offers."""

    download_interval_s: float
    resolved_share: FloatArray
    """By offer, the share of its mean's error variance that the demand is about to remove."""
    response_s: float
    """The time from a change of the demand to its evidence."""


class _Supply(NamedTuple):
    """What the stores can deliver. Arrays run over the offers."""

    store_count: int
    checkouts_per_s: float
    age_s: float
    """The time since the first evidence."""
    keyless_spent_share: float
    budget_s: float
    """The time that the keyless budgets must last."""
    wait_s: FloatArray
    is_active: FloatArray

    def get_cycle_s(self, run_length: FloatArray, plan_duration_s: float) -> tuple[float, float]:
        """Return the time of a typical run, and that of a typical increment."""
        length, wait_s = (float(np.average(each, weights=self.is_active + 1e-9)) for each in (run_length, self.wait_s))
        run_s = length / self.checkouts_per_s
        return run_s, max(run_s, plan_duration_s) + wait_s


def plan_request(fit: Fit, rows: Rows, chain: ChainDescription, noise_variance_factor: float) -> Request:
    offers, now_s = fit.offers, chain.now_s
    is_active = (offers.prior.start_s <= now_s + MAX_DOWNLOAD_INTERVAL_S) * (1 - offers.is_paused)
    checkouts_per_s, age_s, keyless_spent_share = _measure_stores(rows, chain)
    end_s = chain.catalogue.campaign_end_s or np.inf
    end_s = end_s if end_s > now_s else np.inf
    wait_s = reporting.choose_waits_s(
        fit.reported_shares, min(age_s + MIN_DOWNLOAD_INTERVAL_S, constants.MAX_LATENCY_S)
    )
    remaining_s = np.clip(np.minimum(offers.end_s, end_s) - now_s - wait_s, 0, constants.STORE.max_horizon_s)
    budget_s = min(end_s, chain.budget_end_s) - now_s
    budget_s = budget_s if budget_s < np.inf else max(age_s, constants.STORE.max_horizon_s)
    supply = _Supply(chain.store_count, checkouts_per_s, age_s, keyless_spent_share, budget_s, wait_s, is_active)

    log_rate = fit.paths.log_rate[-1] + fit.cycles.get_log_factors(np.array(now_s), np.arange(len(wait_s)))
    segment_counts = chain.segment_store_counts + 1e-3
    market = describe_market(fit, log_rate, is_active, checkouts_per_s * segment_counts)
    rate = np.minimum(np.average(np.exp(log_rate), axis=0, weights=segment_counts), 1.0)
    age_bins = delay.get_delay_bins(np.maximum(wait_s, 1 / rate / checkouts_per_s))
    seen_share = fit.eligible_shares * fit.reported_shares[np.arange(len(rate)), age_bins]
    # A poor offer's run need only be long enough to show a rise.
    test_rate = seen_share * np.sqrt(rate * np.maximum(rate, market.best_revenue.mean() / offers.values))
    rate = rate * seen_share

    noise_variance = noise_variance_factor * float(
        compute_noise_variance((1 - constants.COUNT_COST_SHARE) * chain.budget_limit)
    )
    spread = fit.structure.spread + fit.structure.level_variance / 4
    best_size = np.sqrt((noise_variance + 0.5) / spread)
    first_size = constants.LAUNCH_RUN_REDEMPTIONS * math.sqrt(noise_variance / 2 + 0.1)
    launch_size = first_size + constants.LAUNCH_TIME_SHARE * age_s * checkouts_per_s * rate
    probe_length = np.clip(np.minimum(constants.RUN_SIZE * best_size, launch_size) / test_rate, 1, MAX_RUN_LENGTH)
    survey_length = np.clip(constants.SURVEY_RUN_SIZE * best_size / test_rate, 1, MAX_RUN_LENGTH)

    def compute_run_information(length: FloatArray) -> FloatArray:
        size = length * rate
        return np.asarray(
            size / (np.maximum(1 - rate, constants.STORE.min_dispersion) + noise_variance / size + spread * size)
        )

    probe_information, survey_information = (
        compute_run_information(probe_length),
        compute_run_information(survey_length),
    )
    shortest_plan_s = float(np.average(wait_s, weights=is_active + 1e-9)) / 2
    survey_plan_s = max(constants.PLAN_DURATION_S, shortest_plan_s)
    probe_plan_s = max(min(constants.PLAN_DURATION_S, constants.LAUNCH_TIME_SHARE * age_s), shortest_plan_s)
    run_s, cycle_s = supply.get_cycle_s(probe_length, probe_plan_s)
    offer_age_s = np.minimum(age_s, np.abs(now_s - offers.prior.start_s))
    download_interval_s = float(
        np.clip(0.1 * max(offer_age_s.min(), min(run_s, age_s)), MIN_DOWNLOAD_INTERVAL_S, MAX_DOWNLOAD_INTERVAL_S)
    )
    response_s = cycle_s + download_interval_s
    self_learning_s = constants.SELF_LEARNING_COUNT / (
        checkouts_per_s * float(rate.mean()) * (float(np.median(fit.structure.spread)) + constants.STORE_VARIANCE / 2)
    )
    need = compute_need(
        fit, market, probe_information / probe_length, remaining_s, self_learning_s, response_s, offer_age_s
    )
    need = Need(*(compute_chain_weight(chain.store_count) * each for each in need))

    survey_run_s, survey_cycle_s = supply.get_cycle_s(survey_length, survey_plan_s)
    survey_run_count = min(constants.SURVEY_RUN_COUNT, max(int(is_active.sum()), 1))
    survey_s = survey_run_count * survey_cycle_s / max(1.0, survey_plan_s / survey_run_s)
    survey_rate = is_active * np.maximum(
        need.structure_deficit / (survey_s * constants.SURVEY_TIME_SHARE), need.monitoring_rate
    )
    survey = _create_demand(
        survey_rate / survey_information, survey_length, survey_plan_s, survey_s, fit.slot_exponents[1], supply
    )
    supplied_rate = survey_rate * min(1.0, response_s / survey_cycle_s) ** 2
    probe_rate = is_active * (np.maximum(need.deficit / response_s - supplied_rate, 0.0) + need.suspicion_rate)
    probes = _create_demand(
        probe_rate / probe_information,
        probe_length,
        probe_plan_s,
        cycle_s,
        fit.slot_exponents[0],
        supply,
        survey.slot_exponent,
    )
    if not age_s:  # The stores' traffic is unknown.
        probes = replace(
            probes,
            panel_probability=min(constants.LAUNCH_PANEL_SIZE / chain.store_count, constants.MAX_PANEL_PROBABILITY),
            slot_exponent=LAUNCH_SLOT_EXPONENT,
            weight=is_active,
        )
    supplied = need.deficit * fit.paths.offer_variance * min(1.0, chain.store_count / constants.LAUNCH_PANEL_SIZE)
    return Request((probes, survey), download_interval_s, supplied / (1 + supplied), response_s)


def _create_demand(
    run_rates: FloatArray,
    run_length: FloatArray,
    plan_duration_s: float,
    slot_s: float,
    last_exponent: int,
    supply: _Supply,
    taken_exponent: int | None = None,
) -> Demand:
    """Return the demand that yields `run_rates` runs per second, with slots of about `slot_s`."""
    total_rate = float(run_rates.sum()) + 1e-12
    run_s, cycle_s = supply.get_cycle_s(run_length, plan_duration_s)
    runs_per_s = max(1.0, plan_duration_s / run_s) / cycle_s
    # An offer is measured at most once in a slot, so the most needed one limits a slot's runs.
    max_run_count = constants.RUN_COUNT_SLACK * total_rate / (run_rates.max() + 1e-12)
    run_count = int(np.clip(min(runs_per_s * slot_s + 0.5, max_run_count), 1, MAX_RUN_COUNT))
    panel_size = min(constants.MIN_PANEL_SIZE, 3 * constants.FAULTY_SHARE * supply.store_count)
    exponent = math.log2(max(slot_s, min(panel_size * run_count / total_rate, 8 * slot_s)))
    # Another length means another panel, whose stores start from the beginning.
    is_close = -1.0 < last_exponent - exponent < 1.5
    slot_exponent = last_exponent if is_close else int(np.clip(round(exponent), MIN_SLOT_EXPONENT, MAX_SLOT_EXPONENT))
    if slot_exponent == taken_exponent:  # The rows of a slot are compared, so two demands must not share one.
        slot_exponent += 1 if slot_exponent == MIN_SLOT_EXPONENT else -1
    slot_s = 2.0**slot_exponent
    slot_runs = total_rate * slot_s / supply.store_count
    # A store uploads once in an interval, so a launch must not use all stores for its first, shortest runs.
    available_share = (
        constants.LAUNCH_PANEL_SHARE * slot_s / (supply.age_s + slot_s) + slot_s / DEFAULT_UPLOAD_INTERVAL_S
    )
    probability = min(slot_runs / min(run_count, runs_per_s * slot_s), available_share)

    final_run_count = np.clip(
        min(constants.FINAL_PLAN_STRETCH * plan_duration_s, MAX_KEYLESS_SPAN_S / 2) / run_s, 1, run_count
    )
    affordable = slot_s / max(supply.budget_s, slot_s) + constants.FINAL_LAUNCH_SHARE * slot_s / (supply.age_s + slot_s)
    final_probability = min(slot_runs / final_run_count / (1.01 - supply.keyless_spent_share), affordable, 1.0)
    return Demand(
        min(probability, constants.MAX_PANEL_PROBABILITY),
        float(final_probability),
        slot_exponent,
        run_count,
        plan_duration_s,
        run_rates / (run_rates.max() + 1e-300),
        run_length,
        supply.wait_s,
    )


def _measure_stores(rows: Rows, chain: ChainDescription) -> tuple[float, float, float]:
    """Return a typical store's checkouts per second, the time since the first evidence, and the share of stores that
    have used their keyless budget."""
    is_trusted = (rows.trust > 0.3) & (rows.stores >= 0)
    if not is_trusted.any():
        return DEFAULT_CHECKOUTS_PER_DAY / DAY_S, 0.0, 0.0
    traffic = np.zeros(len(chain.store_keys))
    traffic[rows.stores[is_trusted]] = rows.checkouts_per_day[is_trusted] + 1
    is_spent = np.zeros(len(chain.store_keys), bool)
    is_spent[rows.stores[is_trusted & (rows.keyless_shares > 0)]] = True
    age_s = max(chain.now_s - float(rows.times_s[is_trusted].min()), 1.0)
    return float(np.median(traffic[traffic > 0])) / DAY_S, age_s, min(float(is_spent.sum()) / chain.store_count, 1.0)
