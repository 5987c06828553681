"""From amounts of information to the fields of a `Demand`."""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.demand.design import Runs, Yields, compute_available_share
from fedbandit.learning.demand.rounds import Schedule
from fedbandit.learning.demand.supply import Supply
from fedbandit.learning.demand_history import Round
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S
from fedbandit.learning.view.demand import MAX_RUN_COUNT, MAX_RUN_LENGTH, MAX_SLOT_EXPONENT, MIN_SLOT_EXPONENT, Demand
from fedbandit.learning.view.model import MIN_DOWNLOAD_INTERVAL_S
from fedbandit.protocol.clock import DAY_S

LAUNCH_SLOT_EXPONENT = 15
LAUNCH_WAIT_S = 1.0
"""The shortest wait that a store's steps resolve. Until the first seals, every checkout of the chain is a guess."""
MIN_TRUSTED_SIZE = 4
"""A panel of this expected size has the two members that give it a weight with a probability of 0.9."""
_RUN_COUNT_SLACK = 1.5


class Slots(NamedTuple):
    """A steady demand's slots should last about `duration_s`, and must differ from those of the other demand."""

    duration_s: float
    last_exponent: int
    taken_exponent: int | None = None


def create_steady_demand(information_rates: FloatArray, runs: Runs, supply: Supply, slots: Slots) -> Demand:
    """Return the demand that yields `information_rates` per second. Each store's slots have their own phase."""
    run_rates = information_rates / runs.information
    total_rate, run_count = float(run_rates.sum()) + 1e-12, _choose_run_count(run_rates, runs, slots.duration_s)
    panel_size = min(constants.MIN_PANEL_SIZE, max(3 * constants.FAULTY_SHARE * supply.store_count, MIN_TRUSTED_SIZE))
    exponent = math.log2(np.clip(panel_size * run_count / total_rate, slots.duration_s, 64 * slots.duration_s))
    # Another length means another panel, whose stores start from the beginning.
    is_close = -1.0 < slots.last_exponent - exponent < 1.5
    slot_exponent = (
        slots.last_exponent if is_close else int(np.clip(round(exponent), MIN_SLOT_EXPONENT, MAX_SLOT_EXPONENT))
    )
    if slot_exponent == slots.taken_exponent:  # The rows of a slot are compared, so two demands must not share one.
        slot_exponent += 1 if slot_exponent == MIN_SLOT_EXPONENT else -1
    slot_s = 2.0**slot_exponent
    return _create_demand(run_rates * slot_s, run_count, runs, supply, slot_s, slot_exponent)


def create_round(
    run_counts: FloatArray, runs: Runs, supply: Supply, schedule: Schedule, duration_s: float
) -> tuple[Demand, tuple[Round, ...]]:
    """Return the demand for `run_counts` in the current round, and the rounds with that request."""
    run_count, current = _choose_run_count(run_counts, runs, runs.cycle_s), schedule.current_round
    # About half of the stores that are still waiting seal in time to join.
    free_share = max(1 - schedule.pending_counts.sum() / (2 * run_count * supply.store_count), 0.3)
    demand = _create_demand(run_counts / free_share, run_count, runs, supply, duration_s, current.slot_exponent)
    total_count = demand.panel_probability * free_share * supply.store_count * run_count
    rounds = schedule.record_request(demand.panel_probability, total_count * run_counts / (run_counts.sum() + 1e-12))
    return replace(demand, round_start_s=current.start_s), rounds


def _choose_run_count(run_counts: FloatArray, runs: Runs, slot_s: float) -> int:
    """An offer is measured at most once in a slot, so the most needed one limits a slot's runs."""
    max_run_count = _RUN_COUNT_SLACK * (run_counts.sum() + 1e-12) / (run_counts.max() + 1e-12)
    return int(np.clip(min(runs.runs_per_s * slot_s + 0.5, max_run_count), 1, MAX_RUN_COUNT))


def _create_demand(
    run_counts: FloatArray, run_count: int, runs: Runs, supply: Supply, slot_s: float, slot_exponent: int
) -> Demand:
    """Return the demand for `run_counts` in each `slot_s`. A store makes up to `run_count` of them."""
    store_runs = float(run_counts.sum()) / supply.store_count
    probability = store_runs / min(run_count, max(runs.runs_per_s * slot_s, 1e-3))
    final_plan_s = min(constants.FINAL_DURATION_FACTOR * runs.plan_duration_s, MAX_KEYLESS_SPAN_S / 2)
    final_share = store_runs / np.clip(final_plan_s / runs.run_s, 1, run_count) / (1.01 - supply.keyless_spent_share)
    spending_s = min(slot_s, 8 * runs.cycle_s)  # The members of a long slot all start at once.
    affordable_share = spending_s / max(supply.budget_s, spending_s)
    affordable_share += constants.FINAL_LAUNCH_SHARE * slot_s / (supply.age_s + slot_s)
    final_probability = float(min(final_share, affordable_share, 1.0))
    final_count = final_probability * supply.keyless_store_count
    if supply.is_keyless and (final_count < MIN_TRUSTED_SIZE or not supply.can_spend_keyless(final_count)):
        final_probability = 0.0
    return Demand(
        panel_probability=float(min(probability, compute_available_share(slot_s, supply.age_s))),
        final_probability=final_probability,
        slot_exponent=slot_exponent,
        slot_run_count=run_count,
        plan_duration_s=runs.plan_duration_s,
        weight=run_counts / (run_counts.max() + 1e-300),
        run_length=runs.length,
        wait_s=runs.wait_s,
        min_unspent_share=supply.min_unspent_share,
    )


def plan_launch(supply: Supply, yields: Yields, immediate_share: float, max_waiting_share: float) -> Demand:
    """Return the first probes, which show the stores' traffic, and whether redemptions come at once.

    `immediate_share` is what the outcome windows suggest. As far as it is low, a few stores are enough.
    """
    count = supply.store_count
    probability = max(
        immediate_share**2 * min(constants.LAUNCH_PANEL_SIZE / count, constants.MAX_PANEL_PROBABILITY),
        min(constants.MIN_PANEL_SIZE / count, max_waiting_share),
    )
    # A few stores must show some redemptions if there are any.
    redemption_count = max(
        constants.LAUNCH_RUN_REDEMPTIONS, min(constants.CHECK_INFORMATION / (probability * count), 1.5)
    )
    length = np.clip(redemption_count * math.sqrt(yields.noise_variance / 2 + 0.1) / yields.rate, 1, MAX_RUN_LENGTH)
    final_probability = min(probability, max(constants.FINAL_LAUNCH_SHARE, MIN_TRUSTED_SIZE / count))
    wait_s = np.clip(constants.WAIT_SPREAD * supply.min_delay_s, LAUNCH_WAIT_S, MIN_DOWNLOAD_INTERVAL_S)
    return Demand(probability, final_probability, LAUNCH_SLOT_EXPONENT, 1, 0.0, supply.is_active, length, wait_s)


def apply_min_delays(launch: Demand, runs: Runs, supply: Supply, chain_weight: float) -> Demand:
    """Leave out the offers that cannot be redeemed at once. If that is all of them, ask for `runs` instead, once."""
    may_be_immediate = supply.is_active * (supply.min_delay_s < MIN_DOWNLOAD_INTERVAL_S)
    if may_be_immediate.any() or not supply.is_active.any():
        return replace(launch, weight=may_be_immediate)
    max_probability = min(constants.LAUNCH_PANEL_SIZE / supply.store_count, constants.MAX_PANEL_PROBABILITY)
    return replace(
        launch,
        panel_probability=max(launch.panel_probability, chain_weight * max_probability),
        slot_exponent=MAX_SLOT_EXPONENT - 1,
        plan_duration_s=runs.plan_duration_s,
        run_length=runs.length,
        wait_s=runs.wait_s,
    )


def plan_census(
    survey: Demand, runs: Runs, supply: Supply, is_unmeasured: FloatArray, age_s: float, now_s: float
) -> Demand | None:
    """Return a daily round of the fewest stores that count, if `survey` is too small to measure the new offers.

    A small chain gains little from evidence, but its operator needs rates. The stores explore new offers anyway.
    `age_s` is that of the newest offer.
    """
    count = supply.keyless_store_count if supply.is_keyless else supply.store_count
    size = count * (survey.final_probability if supply.is_keyless else survey.panel_probability)
    if size >= MIN_TRUSTED_SIZE or not is_unmeasured.any():
        return None
    probability = min(MIN_TRUSTED_SIZE / max(count, 1), 1.0)
    return replace(
        survey,
        panel_probability=probability,
        final_probability=probability * supply.can_spend_keyless(0),
        slot_exponent=LAUNCH_SLOT_EXPONENT,
        slot_run_count=min(int(np.count_nonzero(is_unmeasured)), constants.SURVEY_RUN_COUNT),
        plan_duration_s=max(runs.plan_duration_s, MAX_KEYLESS_SPAN_S / 2),
        weight=is_unmeasured,
        run_length=runs.length / constants.RUN_LENGTH_RATIO**2,
        round_start_s=now_s - age_s % max(DAY_S, 2 * runs.cycle_s),
    )
