"""Turns the need for information into a demand: run lengths, waits, and the size of the panel."""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.demand.value import (
    Need,
    compute_chain_weight,
    compute_need,
    compute_search_share,
    summarize_revenue,
)
from fedbandit.learning.estimation import late_shares, reporting
from fedbandit.learning.estimation.availability import MIN_RESOLVED_SHARE
from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S, MIN_DEADLINE_S, split_cost
from fedbandit.learning.view import delay
from fedbandit.learning.view.demand import (
    MAX_RUN_COUNT,
    MAX_RUN_LENGTH,
    MAX_SLOT_EXPONENT,
    MAX_WAIT_S,
    MIN_SLOT_EXPONENT,
    Demand,
)
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, MIN_DOWNLOAD_INTERVAL_S
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S, MIN_PERIOD_LIMIT

LAUNCH_SLOT_EXPONENT = 12
DEFAULT_CHECKOUTS_PER_DAY = 3000.0
RESOLVED_LATE_VARIANCE = 0.01
"""The survey waits for an offer's late redemptions until it knows their effect on the rate to about 10%."""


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
    remaining_s: FloatArray
    """The time for which evidence that is requested now can be used."""
    wait_s: FloatArray
    is_active: FloatArray
    reported_ratios: FloatArray
    """By offer and bin of age, the reported share over that of an increment after the launch."""

    def compute_mean(self, values: FloatArray) -> float:
        return float(np.average(values, weights=self.is_active + 1e-9))

    def compute_reported_ratio(self, plan_s: float) -> float:
        """Return the redemptions that a plan of `plan_s` would count now, over those that it would after the launch.

        An increment that is sealed before its redemptions only shows the delay, for which few stores are enough.
        """
        age_bins = delay.get_delay_bins(np.maximum(self.wait_s + plan_s / 2, MIN_DEADLINE_S))
        return min(self.compute_mean(self.reported_ratios[np.arange(len(age_bins)), age_bins]), 1.0)


class _Runs(NamedTuple):
    """The runs of one demand: by offer their length and information, and a typical store's times."""

    length: FloatArray
    information: FloatArray
    plan_duration_s: float
    run_s: float
    cycle_s: float
    """From the start of a plan to its seal."""

    @property
    def runs_per_s(self) -> float:
        return max(1.0, self.plan_duration_s / self.run_s) / self.cycle_s


def plan_request(fit: Fit, rows: Rows, chain: ChainDescription, noise_variance_factor: float) -> Request:
    supply, offers, now_s = _describe_supply(fit, rows, chain), fit.offers, chain.now_s
    log_rate = fit.paths.log_rate[-1] + fit.cycles.get_log_factors(np.array(now_s), np.arange(len(offers.values)))
    segment_counts = chain.segment_store_counts + 1e-3
    summary = summarize_revenue(fit, log_rate, supply.is_active, supply.checkouts_per_s * segment_counts)
    rate = np.minimum(np.average(np.exp(log_rate), axis=0, weights=segment_counts), 1.0)
    age_bins = delay.get_delay_bins(np.maximum(supply.wait_s, 1 / rate / supply.checkouts_per_s))
    eligible_shares = np.average(fit.eligibility.shares, axis=0, weights=segment_counts)
    is_unstocked, stock_probability = _find_unstocked_offers(fit, rows, now_s)
    eligible_shares[is_unstocked] = 1.0  # Their runs are worth something only if the stock has arrived.
    seen_share = eligible_shares * fit.reported_shares[np.arange(len(rate)), age_bins]
    # A poor offer's run need only be long enough to show a rise.
    test_rate = np.sqrt(rate * np.maximum(rate, summary.best_revenue.mean() / offers.values))
    _, sum_cost = split_cost(max(chain.budget_limit, MIN_PERIOD_LIMIT))
    noise_variance = noise_variance_factor * float(compute_noise_variance(float(sum_cost)))
    probe_runs, survey_runs = _design_runs(fit, supply, seen_share * rate, seen_share * test_rate, noise_variance)

    offer_age_s = np.minimum(supply.age_s, np.abs(now_s - offers.prior.start_s))
    change_s = max(offer_age_s.min(), min(probe_runs.run_s, supply.age_s))
    download_interval_s = float(np.clip(0.1 * change_s, MIN_DOWNLOAD_INTERVAL_S, MAX_DOWNLOAD_INTERVAL_S))
    response_s = probe_runs.cycle_s + download_interval_s
    spread = float(np.median(fit.structure.spread)) + constants.STORE_VARIANCE / 2
    self_learning_s = constants.SELF_LEARNING_COUNT / (spread * supply.checkouts_per_s * (seen_share * rate).mean())
    per_decision = probe_runs.information / probe_runs.length
    need = compute_need(
        fit,
        summary,
        per_decision,
        supply.remaining_s,
        self_learning_s,
        response_s,
        offer_age_s,
        compute_search_share(chain.store_count),
    )
    weight = compute_chain_weight(chain.store_count) * supply.is_active * stock_probability
    need = Need._make(weight * each for each in need)

    late_deficit, late_wait_s = _plan_late_check(fit, supply, probe_runs, offer_age_s)
    survey_supply, usual_cycle_s = supply._replace(wait_s=np.maximum(supply.wait_s, late_wait_s)), survey_runs.cycle_s
    _, survey_runs = _design_runs(fit, survey_supply, seen_share * rate, seen_share * test_rate, noise_variance)
    survey_s = min(constants.SURVEY_RUN_COUNT, max(supply.is_active.sum(), 1)) / survey_runs.runs_per_s
    # A few stores could supply that deficit, but their panel would get no weight.
    late_deficit *= max(constants.MIN_PANEL_SIZE / ((late_deficit / survey_runs.information).sum() + 1e-9), 1.0)
    late_rate = weight * late_deficit / survey_runs.cycle_s
    panel_size = compute_chain_weight(chain.store_count) * constants.MIN_PANEL_SIZE * (late_wait_s > 0)
    # As far as that wait slows the survey, the probes take over the monitoring.
    usual_share = usual_cycle_s / survey_runs.cycle_s
    survey_s = max(survey_s, survey_runs.cycle_s - usual_cycle_s)
    survey_rate = np.maximum.reduce([need.structure_deficit / survey_s, usual_share * need.monitoring_rate, late_rate])
    survey = _create_demand(
        survey_rate, survey_runs, survey_supply, survey_s, fit.slot_exponents[1], min_panel_size=panel_size
    )
    timely_rate = survey_rate * min(1.0, response_s / survey_runs.cycle_s) ** 2
    probe_rate = np.maximum(need.deficit / response_s - timely_rate, 0.0) + need.suspicion_rate
    probe_rate = np.maximum.reduce([probe_rate, (1 - usual_share) * need.monitoring_rate, late_rate])
    probes = _create_demand(
        probe_rate, probe_runs, supply, probe_runs.cycle_s, fit.slot_exponents[0], survey.slot_exponent
    )
    if not supply.age_s:  # The stores' traffic is unknown.
        probability = min(constants.LAUNCH_PANEL_SIZE / chain.store_count, constants.MAX_PANEL_PROBABILITY)
        useful_share = probability * supply.compute_reported_ratio(plan_s=0.0)
        probability = min(probability, max(useful_share, constants.MIN_PANEL_SIZE / chain.store_count))
        probes = replace(
            probes, panel_probability=probability, slot_exponent=LAUNCH_SLOT_EXPONENT, weight=supply.is_active
        )
    supplied = need.deficit * fit.paths.offer_variance * min(1.0, chain.store_count / constants.LAUNCH_PANEL_SIZE)
    return Request((probes, survey), download_interval_s, supplied / (1 + supplied), response_s)


def _plan_late_check(fit: Fit, supply: _Supply, probes: _Runs, offer_age_s: FloatArray) -> tuple[FloatArray, float]:
    """Return, by offer, the information that each demand needs to show late redemptions, and the survey's wait.

    The wait grows with the offer's age until it reaches the window, so a short delay shows early in a long window.
    """
    window_classes = fit.offers.window_classes
    wait_s = np.minimum(late_shares.compute_longest_windows_s(window_classes), np.minimum(offer_age_s / 2, MAX_WAIT_S))
    probe_age_s = supply.wait_s + max(probes.run_s, probes.plan_duration_s) / 2
    variance = late_shares.compute_gain_variance(fit.late_posterior, window_classes, probe_age_s, wait_s)
    is_checked = (supply.is_active * variance > RESOLVED_LATE_VARIANCE) & (wait_s < 2 * supply.remaining_s)
    return constants.CHECK_INFORMATION * np.minimum(variance**0.5, 1.0) * is_checked, float((wait_s * is_checked).max())


def _find_unstocked_offers(fit: Fit, rows: Rows, now_s: float) -> tuple[BoolArray, FloatArray]:
    """Return a mask of the offers whose rows show no eligible customer, and the probability that each has some now.

    It grows with the age of the offer's newest row, and is 1 at the age of its first row, or after a day.
    """
    count = len(fit.offers.numbers)
    first_s, last_s, weights = np.full(count, now_s - 1), np.full(count, -np.inf), np.zeros(count)
    if not len(rows.offers):
        return np.zeros(count, bool), np.ones(count)
    np.minimum.at(first_s, rows.offers, rows.times_s)
    np.maximum.at(last_s, rows.offers, rows.times_s)
    np.maximum.at(weights, rows.offers, fit.availability.weights)
    probability = np.minimum((now_s - last_s) / np.minimum(now_s - first_s, DAY_S), 1.0)
    is_unstocked = (weights < MIN_RESOLVED_SHARE) & np.isfinite(last_s)
    return is_unstocked, np.where(is_unstocked, probability, 1.0)


def _describe_supply(fit: Fit, rows: Rows, chain: ChainDescription) -> _Supply:
    offers, now_s, max_horizon_s = fit.offers, chain.now_s, constants.STORE.max_horizon_s
    checkouts_per_s, age_s, keyless_spent_share = _measure_stores(rows, chain)
    end_s = chain.catalogue.campaign_end_s or np.inf
    end_s = end_s if end_s > now_s else np.inf
    budget_s = min(end_s, chain.budget_end_s) - now_s
    wait_s = reporting.choose_waits_s(
        fit.reported_shares, min(age_s + MIN_DOWNLOAD_INTERVAL_S, constants.MAX_LATENCY_S)
    )
    later_bins = delay.get_delay_bins(reporting.choose_waits_s(fit.reported_shares, constants.MAX_LATENCY_S))
    return _Supply(
        store_count=chain.store_count,
        checkouts_per_s=checkouts_per_s,
        age_s=age_s,
        keyless_spent_share=keyless_spent_share,
        budget_s=budget_s if budget_s < np.inf else max(age_s, max_horizon_s),
        remaining_s=np.clip(np.minimum(offers.end_s, end_s) - now_s - wait_s, 0, max_horizon_s),
        wait_s=wait_s,
        is_active=(offers.prior.start_s <= now_s + MAX_DOWNLOAD_INTERVAL_S) * (1 - offers.is_paused),
        reported_ratios=fit.reported_shares / np.take_along_axis(fit.reported_shares, later_bins[:, None], 1),
    )


def _design_runs(
    fit: Fit, supply: _Supply, rate: FloatArray, test_rate: FloatArray, noise_variance: float
) -> tuple[_Runs, _Runs]:
    """Return the probes' runs and the survey's. Noise makes a short run wasteful, and the spread a long one."""
    spread, wait_s = fit.structure.spread + fit.structure.level_variance / 4, supply.compute_mean(supply.wait_s)

    def create_runs(redemption_count: FloatArray, plan_duration_s: float) -> _Runs:
        length, plan_duration_s = (
            np.clip(redemption_count / test_rate, 1, MAX_RUN_LENGTH),
            max(plan_duration_s, wait_s / 2),
        )
        size, run_s = length * rate, supply.compute_mean(length) / supply.checkouts_per_s
        overdispersion = np.maximum(1 - rate, constants.STORE.min_dispersion) + noise_variance / size + spread * size
        return _Runs(length, size / overdispersion, plan_duration_s, run_s, max(run_s, plan_duration_s) + wait_s)

    best_count = np.sqrt((noise_variance + 0.5) / spread)
    # A small chain has few uploads to spend, so its first plans are longer.
    panel_s = constants.LAUNCH_PANEL_SIZE * supply.compute_mean(best_count / test_rate) / supply.checkouts_per_s
    launch_s = constants.LAUNCH_SHARE * (
        supply.age_s + min(panel_s / supply.store_count, 3 * DEFAULT_UPLOAD_INTERVAL_S)
    )
    launch_s *= supply.age_s > 0
    first_count = constants.LAUNCH_RUN_REDEMPTIONS * math.sqrt(noise_variance / 2 + 0.1)
    probe_count = np.minimum(
        best_count / constants.RUN_LENGTH_RATIO, first_count + launch_s * supply.checkouts_per_s * rate
    )
    probe_runs = create_runs(probe_count, min(DEFAULT_UPLOAD_INTERVAL_S, launch_s))
    return probe_runs, create_runs(best_count * constants.RUN_LENGTH_RATIO, DEFAULT_UPLOAD_INTERVAL_S)


def _create_demand(
    information_rates: FloatArray,
    runs: _Runs,
    supply: _Supply,
    slot_s: float,
    last_exponent: int,
    taken_exponent: int | None = None,
    min_panel_size: float = 0.0,
) -> Demand:
    """Return the demand that yields `information_rates` per second, with slots of about `slot_s`."""
    run_rates = information_rates / runs.information
    total_rate = float(run_rates.sum()) + 1e-12
    # An offer is measured at most once in a slot, so the most needed one limits a slot's runs.
    max_run_count = constants.RUN_COUNT_SLACK * total_rate / (run_rates.max() + 1e-12)
    max_run_count = min(max_run_count, total_rate * slot_s / (min_panel_size + 1e-300))
    run_count = int(np.clip(min(runs.runs_per_s * slot_s + 0.5, max_run_count), 1, MAX_RUN_COUNT))
    panel_size = min(constants.MIN_PANEL_SIZE, 3 * constants.FAULTY_SHARE * supply.store_count)
    exponent = math.log2(max(slot_s, min(panel_size * run_count / total_rate, 8 * slot_s)))
    # Another length means another panel, whose stores start from the beginning.
    is_close = -1.0 < last_exponent - exponent < 1.5
    slot_exponent = last_exponent if is_close else int(np.clip(round(exponent), MIN_SLOT_EXPONENT, MAX_SLOT_EXPONENT))
    if slot_exponent == taken_exponent:  # The rows of a slot are compared, so two demands must not share one.
        slot_exponent += 1 if slot_exponent == MIN_SLOT_EXPONENT else -1
    slot_s = 2.0**slot_exponent
    slot_runs, age_share = total_rate * slot_s / supply.store_count, slot_s / (supply.age_s + slot_s)
    # A store uploads once in an interval, so a launch must not use all stores for its first, shortest runs.
    available_share = min(
        constants.LAUNCH_SHARE * age_share + slot_s / DEFAULT_UPLOAD_INTERVAL_S, constants.MAX_PANEL_PROBABILITY
    )
    available_share *= supply.compute_reported_ratio(max(runs.run_s, runs.plan_duration_s))

    final_plan_s = min(constants.FINAL_DURATION_FACTOR * runs.plan_duration_s, MAX_KEYLESS_SPAN_S / 2)
    final_share = slot_runs / np.clip(final_plan_s / runs.run_s, 1, run_count) / (1.01 - supply.keyless_spent_share)
    affordable_share = slot_s / max(supply.budget_s, slot_s) + constants.FINAL_LAUNCH_SHARE * age_share
    return Demand(
        panel_probability=min(slot_runs / min(run_count, runs.runs_per_s * slot_s), available_share),
        final_probability=float(min(final_share, affordable_share, 1.0)),
        slot_exponent=slot_exponent,
        slot_run_count=run_count,
        plan_duration_s=runs.plan_duration_s,
        weight=run_rates / (run_rates.max() + 1e-300),
        run_length=runs.length,
        wait_s=supply.wait_s,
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
