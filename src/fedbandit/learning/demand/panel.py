"""Turns the value of evidence into demands: probes, a survey, and two anchors."""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.demand import anchors, design, value
from fedbandit.learning.demand.design import Runs, Yields
from fedbandit.learning.demand.supply import Supply, describe_supply
from fedbandit.learning.demand.value import RevenueSummary, Stakes
from fedbandit.learning.estimation.availability import MIN_RESOLVED_SHARE
from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S, MIN_DEADLINE_S, split_cost
from fedbandit.learning.view.demand import MAX_RUN_COUNT, MAX_RUN_LENGTH, MAX_SLOT_EXPONENT, MIN_SLOT_EXPONENT, Demand
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, MIN_DOWNLOAD_INTERVAL_S
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S, MIN_PERIOD_LIMIT

LAUNCH_SLOT_EXPONENT = 15
LAUNCH_DOWNLOAD_INTERVAL_S = 60.0
"""Before any evidence the model does not change, and stores that hold their download get the first one that does."""
_PRICES = np.append(0.0, np.geomspace(0.02, 200, 40))
"""Of a customer, over the best revenue of a checkout."""


class Request(NamedTuple):
    demands: tuple[Demand, ...]
    """Probes, which answer quickly; a survey, in which each store measures many offers; and the anchors."""

    download_interval_s: float
    resolved_share: FloatArray
    """By offer, the share of its mean's error variance that the demand is about to remove."""
    response_s: float
    """The time from a change of the demand to its evidence."""


def plan_request(fit: Fit, chain: ChainDescription, noise_variance_factor: float) -> Request:
    assert fit.prepared is not None
    supply, offers, now_s = describe_supply(fit, fit.prepared, chain), fit.offers, chain.now_s
    is_unstocked, stock_probability = _find_unstocked_offers(fit, fit.prepared.rows, now_s)
    supply = supply._replace(is_active=supply.is_active * stock_probability)
    log_rate = fit.paths.log_rate[-1] + fit.cycles.get_log_factors(np.array(now_s), np.arange(len(offers.values)))
    checkouts_per_s = supply.checkouts_per_s * (chain.segment_store_counts + 1e-3)
    summary = value.summarize_revenue(fit, log_rate, supply.is_active, checkouts_per_s)
    _, sum_cost = split_cost(max(chain.budget_limit, MIN_PERIOD_LIMIT))
    noise_variance = noise_variance_factor * float(compute_noise_variance(float(sum_cost)))
    yields = _estimate_yields(fit, supply, summary, is_unstocked, noise_variance)

    offer_age_s = np.minimum(supply.age_s, np.abs(now_s - offers.prior.start_s))
    redemptions_per_s = supply.checkouts_per_s * supply.compute_mean(yields.rate)
    stakes = value.compute_stakes(fit, summary, offer_age_s, supply.remaining_s, redemptions_per_s)
    run_s = supply.compute_mean(yields.compute_efficient_length(np.ones(1))) / supply.checkouts_per_s
    change_s = max(offer_age_s[offers.end_s > now_s].min(), min(run_s / constants.RUN_LENGTH_RATIO, supply.age_s))
    download_interval_s = float(np.clip(0.1 * change_s, MIN_DOWNLOAD_INTERVAL_S, MAX_DOWNLOAD_INTERVAL_S))
    stakes, runs = _design_probes(fit, supply, yields, stakes, float(summary.best_revenue.mean()), download_interval_s)
    plan_s = max(DEFAULT_UPLOAD_INTERVAL_S, supply.compute_mean(runs.wait_s) / 2)
    survey_runs = design.create_runs(fit, supply, yields, constants.RUN_LENGTH_RATIO, plan_s, DAY_S, runs.wait_s)

    response_s, weight = (
        runs.cycle_s + download_interval_s,
        value.compute_chain_weight(chain.store_count) * supply.is_active,
    )
    cost = stakes.decision_cost * runs.length / runs.information
    deficit = weight * value.compute_mean_deficit(fit, summary, stakes, cost, response_s)
    probes, survey = _plan_panels(fit, supply, stakes, runs, survey_runs, weight, deficit, response_s)
    if not supply.age_s:
        probes = _plan_launch(fit, supply, yields)
        download_interval_s = download_interval_s if fit.refit_row_count else LAUNCH_DOWNLOAD_INTERVAL_S
        survey = replace(survey, panel_probability=0.0, final_probability=0.0, slot_exponent=MAX_SLOT_EXPONENT)
    supplied = deficit * fit.paths.offer_variance * min(1.0, chain.store_count / constants.LARGE_CHAIN_SIZE)
    # If even the chain's evidence takes a day, one store cannot learn a mean before it.
    resolved_share = np.maximum(supplied / (1 + supplied), weight * min(runs.cycle_s / DAY_S, 1.0))
    demands = probes, survey, *anchors.plan_anchors(fit, supply, yields, stakes, survey_runs, weight)
    return Request(demands, download_interval_s, resolved_share, response_s)


def _estimate_yields(
    fit: Fit, supply: Supply, summary: RevenueSummary, is_unstocked: BoolArray, noise_variance: float
) -> Yields:
    weights, values = summary.checkouts_per_s[:, 0], fit.offers.values
    # An unstocked offer's runs are worth something only if the stock has arrived.
    shares = np.where(is_unstocked, 1.0, np.average(fit.eligibility.shares, axis=0, weights=weights))
    # A run that is too short for the true level loses more than one that is too long.
    shares *= np.exp(-np.sqrt(fit.paths.level_variance) * (supply.age_s > 0))
    best_rate = np.minimum(summary.best_revenue.mean() / values, 1.0)
    # Of an offer far below the best, only a rise matters.
    rate = np.clip(np.average(summary.revenue, axis=0, weights=weights) / values, MIN_RESOLVED_SHARE * best_rate, 1.0)
    spread = fit.structure.spread + fit.structure.level_variance / 4
    return Yields(shares * rate, shares * np.sqrt(rate * np.maximum(rate, best_rate)), spread, noise_variance)


def _design_probes(
    fit: Fit, supply: Supply, yields: Yields, stakes: Stakes, best_revenue: float, download_interval_s: float
) -> tuple[Stakes, Runs]:
    """Return `stakes` with the customers' price, and the runs. At that price the offers' needs fit their allowance."""
    priced = stakes
    for _ in range(2):
        plan_s, wait_s = design.choose_design(fit, supply, yields, priced, download_interval_s)
        runs = design.create_runs(fit, supply, yields, 1 / constants.RUN_LENGTH_RATIO, plan_s, plan_s, wait_s)
        decisions_per_unit = runs.length / runs.information
        costs = (stakes.decision_cost + _PRICES[:, None] * best_revenue) * decisions_per_unit
        deficits = np.maximum(stakes.compute_target(costs, runs.cycle_s) - 1 / fit.paths.offer_variance, 0.0)
        price = _PRICES[(deficits @ decisions_per_unit > supply.decision_allowance)[:-1].sum()]
        # A spent customer also lengthens all later runs, which matters as far as they take hours.
        depletion_price = (
            constants.DEPLETION_PRICE_PER_DAY * supply.customer_budget_s / DAY_S / supply.usable_share**0.5
        )
        price = max(price, depletion_price * min(runs.run_s / (DAY_S / 4), 1.0))
        priced = stakes._replace(decision_cost=stakes.decision_cost + price * best_revenue)
        if price < _PRICES[1]:
            break
    return priced, runs


def _plan_panels(
    fit: Fit,
    supply: Supply,
    stakes: Stakes,
    runs: Runs,
    survey_runs: Runs,
    weight: FloatArray,
    deficit: FloatArray,
    response_s: float,
) -> tuple[Demand, Demand]:
    """Return the probes and the survey. `deficit` is that of the means."""
    cost = stakes.decision_cost * runs.length / runs.information
    remaining_s, jump_loss_rate = np.maximum(supply.remaining_s - response_s, 0.0), stakes.jump_loss_rate / cost
    monitoring_rate, suspicion_rate = value.compute_check_rates(fit, jump_loss_rate, remaining_s, response_s)
    monitoring_rate /= 1 + deficit * fit.paths.offer_variance  # The probes of an unknown mean also show its jumps.
    niche_loss = value.compute_search_share(supply.store_count) ** 2 * jump_loss_rate * remaining_s
    suspicion_rate += value.compute_niche_deficit(fit, niche_loss) / response_s

    survey_s = min(constants.SURVEY_RUN_COUNT, max(supply.is_active.sum(), 1)) / survey_runs.runs_per_s
    mean_value = stakes._replace(lifetime_s=supply.remaining_s).compute_target(cost, survey_s) ** 2
    survey_rate = weight * np.maximum(value.compute_structure_deficit(fit, mean_value) / survey_s, monitoring_rate)
    # Stores that the probes need are not free for the survey.
    probe_share = (deficit / runs.information).sum() / (runs.runs_per_s * response_s * supply.store_count)
    survey_rate /= max(probe_share / design.compute_available_share(response_s, supply.age_s), 1.0)
    survey = _create_demand(survey_rate, survey_runs, supply, survey_s, fit.slot_exponents[1])

    timely_rate = survey_rate * min(1.0, response_s / survey_runs.cycle_s) ** 2
    probe_rate = np.maximum(deficit / (response_s + constants.ONSET_SHARE * runs.cycle_s) - timely_rate, 0.0)
    probe_rate += weight * suspicion_rate
    if supply.next_start_s < runs.cycle_s:  # A store that is still waiting misses the new offers' first panel.
        probe_rate *= 1 - supply.next_start_share * min(runs.cycle_s / (DAY_S / 2), 1.0)
    return _create_demand(probe_rate, runs, supply, runs.cycle_s, fit.slot_exponents[0], survey.slot_exponent), survey


def _plan_launch(fit: Fit, supply: Supply, yields: Yields) -> Demand:
    """Return the first probes, which show the stores' traffic, and whether redemptions come at once.

    As far as the outcome windows suggest that they do not, a few stores are enough for that.
    """
    count, share = supply.store_count, supply.compute_mean(fit.delays.predict_shares(np.array(MIN_DEADLINE_S)))
    probability = max(
        share**2 * min(constants.LAUNCH_PANEL_SIZE / count, constants.MAX_PANEL_PROBABILITY),
        min(constants.MIN_PANEL_SIZE / count, anchors.compute_waiting_share(count)),
    )
    # A few stores must show some redemptions if there are any.
    redemption_count = max(
        constants.LAUNCH_RUN_REDEMPTIONS, min(constants.CHECK_INFORMATION / (probability * count), 1.5)
    )
    length = np.clip(redemption_count * math.sqrt(yields.noise_variance / 2 + 0.1) / yields.rate, 1, MAX_RUN_LENGTH)
    final_probability, wait_s = (
        min(probability, constants.FINAL_LAUNCH_SHARE),
        np.full(len(length), MIN_DOWNLOAD_INTERVAL_S),
    )
    return Demand(probability, final_probability, LAUNCH_SLOT_EXPONENT, 1, 0.0, supply.is_active, length, wait_s)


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


def _create_demand(
    information_rates: FloatArray,
    runs: Runs,
    supply: Supply,
    slot_s: float,
    last_exponent: int,
    taken_exponent: int | None = None,
) -> Demand:
    """Return the demand that yields `information_rates` per second, with slots of about `slot_s`."""
    run_rates = information_rates / runs.information
    total_rate = float(run_rates.sum()) + 1e-12
    # An offer is measured at most once in a slot, so the most needed one limits a slot's runs.
    max_run_count = constants.RUN_COUNT_SLACK * total_rate / (run_rates.max() + 1e-12)
    run_count = int(np.clip(min(runs.runs_per_s * slot_s + 0.5, max_run_count), 1, MAX_RUN_COUNT))
    panel_size = min(constants.MIN_PANEL_SIZE, 3 * constants.FAULTY_SHARE * supply.store_count)
    exponent = math.log2(max(slot_s, min(panel_size * run_count / total_rate, 64 * slot_s)))
    # Another length means another panel, whose stores start from the beginning.
    is_close = -1.0 < last_exponent - exponent < 1.5
    slot_exponent = last_exponent if is_close else int(np.clip(round(exponent), MIN_SLOT_EXPONENT, MAX_SLOT_EXPONENT))
    if slot_exponent == taken_exponent:  # The rows of a slot are compared, so two demands must not share one.
        slot_exponent += 1 if slot_exponent == MIN_SLOT_EXPONENT else -1
    slot_s = 2.0**slot_exponent
    slot_runs, age_share = total_rate * slot_s / supply.store_count, slot_s / (supply.age_s + slot_s)
    final_plan_s = min(constants.FINAL_DURATION_FACTOR * runs.plan_duration_s, MAX_KEYLESS_SPAN_S / 2)
    final_share = slot_runs / np.clip(final_plan_s / runs.run_s, 1, run_count) / (1.01 - supply.keyless_spent_share)
    spending_s = min(slot_s, 8 * runs.cycle_s)  # The members of a long slot all start at once.
    affordable_share = spending_s / max(supply.budget_s, spending_s) + constants.FINAL_LAUNCH_SHARE * age_share
    return Demand(
        panel_probability=min(
            slot_runs / min(run_count, runs.runs_per_s * slot_s), design.compute_available_share(slot_s, supply.age_s)
        ),
        final_probability=float(min(final_share, affordable_share, 1.0)),
        slot_exponent=slot_exponent,
        slot_run_count=run_count,
        plan_duration_s=runs.plan_duration_s,
        weight=run_rates / (run_rates.max() + 1e-300),
        run_length=runs.length,
        wait_s=runs.wait_s,
    )
