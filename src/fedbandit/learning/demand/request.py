"""Turns the value of evidence into demands: probes, a survey, and two anchors."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.demand import anchors, design, panels, regret_budget, rounds, value
from fedbandit.learning.demand.design import Runs, Yields
from fedbandit.learning.demand.revenue import RevenueSummary, summarize_revenue
from fedbandit.learning.demand.supply import Supply, describe_supply
from fedbandit.learning.demand.value import Stakes
from fedbandit.learning.demand_history import DemandHistory
from fedbandit.learning.estimation.availability import MIN_RESOLVED_SHARE
from fedbandit.learning.estimation.evidence import ChainDescription
from fedbandit.learning.estimation.fit import Fit
from fedbandit.learning.estimation.rows import Rows
from fedbandit.learning.estimation.structure import compute_search_share
from fedbandit.learning.store.sharing import MAX_PLAN_S, MIN_DEADLINE_S, split_cost
from fedbandit.learning.view.demand import MAX_SLOT_EXPONENT, MAX_WAIT_S, Demand
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, MIN_DOWNLOAD_INTERVAL_S
from fedbandit.privacy.budget import compute_noise_variance
from fedbandit.protocol.catalogue import compute_segment_shares
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S, MIN_PERIOD_LIMIT

LAUNCH_DOWNLOAD_INTERVAL_S = 60.0
"""Before any evidence the model does not change, and stores that hold their download get the first one that does."""
LAUNCH_INTERVAL_PER_DISTANCE = 4.0
"""That interval grows with the distance from an offer's start. It would otherwise empty the token buckets of downloads
and of publications before the launch needs them (journal/design/launch-waits.md)."""
MIN_TRUSTED_ROWS = 1.5
SERVED_LIFT_Z_SCORE = 2.0
"""Of the log lift at which a private decision shows an offer. It counts as far as reports arrive within a day."""
_STOCK_INFORMATION = (3 / MIN_RESOLVED_SHARE) ** 2
"""The precision of an eligible share that tells the lowest resolved one from 0."""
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
    history: DemandHistory


def plan_request(fit: Fit, chain: ChainDescription, noise_variance_factor: float) -> Request:
    assert fit.prepared is not None
    supply, offers, now_s = describe_supply(fit, fit.prepared, chain), fit.offers, chain.now_s
    rows = fit.prepared.rows
    is_unstocked, stock_probability = find_unstocked_offers(fit, rows, now_s)
    supply = supply._replace(is_active=supply.is_active * stock_probability)
    # An unstocked offer's runs are worth something only if the stock has arrived, and it is then like the others.
    shares = np.clip(fit.eligibility.shares, 0.0, 1.0)
    shares[:, is_unstocked] = np.average(shares, axis=1, weights=supply.is_active * ~is_unstocked + 1e-9)[:, None]
    fit = replace(fit, eligibility=fit.eligibility._replace(shares=shares))
    log_rate = fit.paths.log_rate[-1] + fit.cycles.get_log_factors(np.array(now_s), np.arange(len(offers.values)))
    checkouts_per_s = supply.checkouts_per_s * (chain.segment_store_counts + 1e-3)
    summary = summarize_revenue(fit, log_rate, supply.is_active * _get_served_shares(fit, chain), checkouts_per_s)
    count_cost, sum_cost = split_cost(max(chain.budget_limit, MIN_PERIOD_LIMIT))
    noise_variance = noise_variance_factor * float(compute_noise_variance(float(sum_cost)))
    yields = _estimate_yields(fit, supply, summary, noise_variance)

    offer_age_s = np.minimum(supply.age_s, np.abs(now_s - offers.prior.start_s))
    redemptions_per_s = supply.checkouts_per_s * supply.compute_mean(yields.rate)
    if fit.levels:  # A store serves each offer to the customers who match it, and so learns its rate sooner.
        z_score = SERVED_LIFT_Z_SCORE * supply.compute_mean(fit.delays.predict_shares(np.array(DAY_S)))
        redemptions_per_s *= float(np.exp(z_score * np.sqrt(fit.levels.customer_variance)))
    stakes = value.compute_stakes(fit, summary, offer_age_s, supply.remaining_s, redemptions_per_s)
    run_s = supply.compute_mean(yields.compute_efficient_length(np.ones(1))) / supply.checkouts_per_s
    change_s = max(offer_age_s[offers.end_s > now_s].min(), min(run_s / constants.RUN_LENGTH_RATIO, supply.age_s))
    download_interval_s = float(np.clip(0.1 * change_s, MIN_DOWNLOAD_INTERVAL_S, MAX_DOWNLOAD_INTERVAL_S))
    stakes, runs = _design_probes(fit, supply, yields, stakes, float(summary.best_revenue.mean()), download_interval_s)
    # The survey is not urgent. Its longer wait yields more, and shows the delays beyond those of the probes.
    wait_s = np.minimum(constants.WAIT_SPREAD * runs.wait_s, MAX_WAIT_S)
    plan_s = float(np.clip(supply.compute_mean(runs.wait_s) / 2, DEFAULT_UPLOAD_INTERVAL_S, MAX_PLAN_S))
    survey_runs = design.create_runs(fit, supply, yields, constants.RUN_LENGTH_RATIO, plan_s, MAX_PLAN_S, wait_s)

    response_s = runs.cycle_s + download_interval_s
    chain_weight = value.compute_chain_weight(chain.store_count)
    budget = regret_budget.compute_budget(fit, rows, supply, summary, now_s, chain_weight * response_s)
    # A large chain can check that its probes pay, so the budget ends only those of a small one.
    weight = chain_weight * max(budget.scale, chain_weight) * supply.is_active
    start_s = float(offers.prior.start_s.max(where=supply.is_active > 0, initial=0.0))
    schedule = rounds.advance_rounds(fit.demand_history.rounds, offers.numbers, now_s, response_s, start_s)
    pending, cost = schedule.pending_counts * runs.information, stakes.decision_cost * runs.length / runs.information
    deficit = weight * value.compute_mean_deficit(fit, summary, stakes, cost, response_s, pending)
    # The counts of these runs show whether the stock has arrived.
    check_counts = _STOCK_INFORMATION * float(compute_noise_variance(float(count_cost))) / runs.length**2
    check_counts = stock_probability * np.maximum(check_counts, panels.MIN_TRUSTED_SIZE)
    check_information = np.where(is_unstocked, check_counts * runs.information, np.inf)
    deficit = np.minimum(deficit, check_information)
    if supply.age_s:
        survey, amounts = _plan_survey(fit, supply, stakes, runs, survey_runs, weight, deficit, response_s, budget)
        probes, history = _plan_probes(
            fit, supply, runs, schedule, np.minimum(amounts, check_information), response_s, survey.slot_exponent
        )
        is_unmeasured = supply.is_active * (np.bincount(rows.offers, rows.trust, len(weight)) < MIN_TRUSTED_ROWS)
        probes, survey = (budget.limit_demand(each, chain.store_count) for each in (probes, survey))
        census = panels.plan_census(survey, survey_runs, supply, is_unmeasured, max(now_s - start_s, 0.0), now_s)
        if census is not None and budget.allows_census(census, chain.store_count):
            survey = census
    else:
        immediate_share = supply.compute_mean(fit.delays.predict_shares(np.array(MIN_DEADLINE_S)))
        probes = panels.plan_launch(supply, yields, immediate_share, anchors.compute_waiting_share(chain.store_count))
        probes = panels.apply_min_delays(probes, runs, supply, chain_weight)
        survey = replace(probes, panel_probability=0.0, final_probability=0.0, slot_exponent=MAX_SLOT_EXPONENT)
        history = DemandHistory()
        if not fit.refit_row_count:
            interval_s = LAUNCH_INTERVAL_PER_DISTANCE * np.abs(now_s - offers.prior.start_s).min()
            download_interval_s = float(np.clip(interval_s, LAUNCH_DOWNLOAD_INTERVAL_S, MAX_DOWNLOAD_INTERVAL_S))
    supplied = (deficit + pending) * fit.paths.offer_variance * min(1.0, chain.store_count / constants.LARGE_CHAIN_SIZE)
    # If even the chain's evidence takes a day, one store cannot learn a mean before it.
    resolved_share = np.maximum(supplied / (1 + supplied), weight * min(runs.cycle_s / DAY_S, 1.0))
    # A capped offer's reserve may allow no run, so its stores must not wait for the chain.
    capped_numbers = [offer.number for offer in chain.catalogue.offers if offer.has_cap]
    resolved_share = resolved_share * ~np.isin(offers.numbers, capped_numbers)
    demands = probes, survey, *anchors.plan_anchors(fit, supply, yields, stakes, survey_runs, weight)
    return Request(demands, download_interval_s, resolved_share, response_s, history)


def _get_served_shares(fit: Fit, chain: ChainDescription) -> FloatArray:
    """Return, by segment and offer, the share of the stores that serve it."""
    shares = np.ones((len(chain.segment_store_counts), len(fit.offers.numbers)))
    indexes = {number: index for index, number in enumerate(fit.offers.numbers.tolist())}
    for offer in chain.catalogue.offers if len(chain.segment_names) == len(shares) else ():
        served_shares = chain.served_shares.get(offer.offer_id)
        if offer.number in indexes and (offer.segments or served_shares is not None):
            shares[:, indexes[offer.number]] = compute_segment_shares(
                offer.segments, served_shares, chain.segment_names
            )
    return shares


def _estimate_yields(fit: Fit, supply: Supply, summary: RevenueSummary, noise_variance: float) -> Yields:
    values, shares = fit.offers.values, summary.average_segments(fit.eligibility.shares)
    # A run that is too short for the true level loses more than one that is too long.
    shares *= np.exp(-np.sqrt(fit.paths.level_variance) * (supply.age_s > 0))
    best_rate = np.minimum(summary.best_revenue.mean() / values, 1.0)
    # Of an offer far below the best, only a rise matters.
    rate = np.clip(summary.average_segments(summary.revenue) / values, MIN_RESOLVED_SHARE * best_rate, 1.0)
    spread = fit.structure.spread + fit.structure.level_variance / 4
    return Yields(shares * rate, shares * np.sqrt(rate * np.maximum(rate, best_rate)), spread, noise_variance)


def _design_probes(
    fit: Fit, supply: Supply, yields: Yields, stakes: Stakes, best_revenue: float, download_interval_s: float
) -> tuple[Stakes, Runs]:
    """Return `stakes` with the customers' price, and the runs. At that price the offers' needs fit their allowance."""
    priced, eligible_share = stakes, supply.compute_mean(fit.eligibility.shares.mean(axis=0))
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
        price = max(price, eligible_share * depletion_price * min(runs.run_s / (DAY_S / 4), 1.0))
        priced = stakes._replace(decision_cost=stakes.decision_cost + price * best_revenue)
        if price < _PRICES[1]:
            break
    return priced, runs


def _plan_survey(
    fit: Fit,
    supply: Supply,
    stakes: Stakes,
    runs: Runs,
    survey_runs: Runs,
    weight: FloatArray,
    deficit: FloatArray,
    response_s: float,
    budget: regret_budget.Budget,
) -> tuple[Demand, FloatArray]:
    """Return the survey, and the information that it leaves to the next probes. `deficit` is that of the means."""
    cost = stakes.decision_cost * runs.length / runs.information
    remaining_s, jump_loss_rate = np.maximum(supply.remaining_s - response_s, 0.0), stakes.jump_loss_rate / cost
    monitoring_rate, suspicion_rate = value.compute_check_rates(fit, jump_loss_rate, remaining_s, response_s)
    monitoring_rate /= 1 + deficit * fit.paths.offer_variance  # The probes of an unknown mean also show its jumps.
    niche_loss = compute_search_share(supply.store_count) ** 2 * jump_loss_rate * remaining_s
    checks = weight * (suspicion_rate * response_s + budget.scale * value.compute_niche_deficit(fit, niche_loss))

    survey_s = min(constants.SURVEY_RUN_COUNT, max(supply.is_active.sum(), 1)) / survey_runs.runs_per_s
    mean_value = stakes._replace(lifetime_s=supply.remaining_s).compute_target(cost, survey_s) ** 2
    structure_rate = value.compute_structure_deficit(fit, mean_value) / survey_s
    # A store alone would test the return of a fallen offer too, so the budget does not limit that.
    monitoring_rate *= np.maximum(budget.scale, -(np.expm1(-value.compute_falls(fit)) ** 3))
    survey_rate = weight * np.maximum(budget.scale * structure_rate, monitoring_rate)
    # Stores that the probes need are not free for the survey.
    probe_share = (deficit / runs.information).sum() / (runs.runs_per_s * response_s * supply.store_count)
    survey_rate /= max(probe_share / design.compute_available_share(response_s, supply.age_s), 1.0)
    slots = panels.Slots(survey_s, fit.demand_history.slot_exponents[1])
    timely = survey_rate * response_s * min(1.0, response_s / survey_runs.cycle_s) ** 2
    survey = panels.create_steady_demand(survey_rate, survey_runs, supply, slots)
    return survey, np.maximum(deficit - timely, 0.0) + checks


def _plan_probes(
    fit: Fit,
    supply: Supply,
    runs: Runs,
    schedule: rounds.Schedule,
    amounts: FloatArray,
    response_s: float,
    survey_exponent: int,
) -> tuple[Demand, DemandHistory]:
    """Ask for `amounts` of information in a round, or at a steady rate if so few runs would not fill a panel."""
    if supply.next_start_s < runs.cycle_s:  # A store that is still waiting misses the new offers' first round.
        amounts = amounts * (1 - supply.next_start_share * min(runs.cycle_s / (DAY_S / 2), 1.0))
    run_counts, new_rounds = amounts / runs.information, schedule.past_rounds
    if schedule.current_round.probability or run_counts.sum() >= min(constants.MIN_PANEL_SIZE, supply.store_count / 4):
        probes, new_rounds = panels.create_round(run_counts, runs, supply, schedule, response_s)
    else:
        slots = panels.Slots(runs.cycle_s, fit.demand_history.slot_exponents[0], survey_exponent)
        probes = panels.create_steady_demand(amounts / response_s, runs, supply, slots)
    return probes, DemandHistory((probes.slot_exponent, survey_exponent), new_rounds)


def find_unstocked_offers(fit: Fit, rows: Rows, now_s: float) -> tuple[BoolArray, FloatArray]:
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
    information = np.bincount(rows.offers, rows.trust * rows.decisions**2 / rows.count_variance, count)
    is_unstocked = (weights < MIN_RESOLVED_SHARE) & (information > _STOCK_INFORMATION)
    return is_unstocked, np.where(is_unstocked, probability, 1.0)
