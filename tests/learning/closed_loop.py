"""Identical stores that follow the estimator's demand, with any timing of their reports."""

from dataclasses import replace
from unittest import mock

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.estimation.evidence import create_evidence_table
from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.store.sharing import SharingPolicy, split_cost
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.coordinator_model import draw_noise
from tests.learning.samples import BUDGET, START_S, describe_chain

RATES = np.array([0.18, 0.1, 0.08, 0.06])
STORE_COUNT, CHECKOUTS_PER_S = 400, 0.07


def iterate_estimates(
    get_factor, window_s, duration_s, max_step_s, rng, open_s=DAY_S, closed_s=(0, 0), lifetime_s=None
):
    """Yield the campaign's age, the estimate and the chain after each step. Stores open for `open_s` of each day.

    `get_factor(offers, decision_s, seal_s)` returns the rate that is reported by the seal, over `RATES`. No store
    opens within `closed_s`. With `lifetime_s`, new offers with the same rates replace all offers at that interval.
    """
    chain = describe_chain(STORE_COUNT, len(RATES), START_S, outcome_window_s=window_s)
    if lifetime_s:
        starts_s = np.repeat(START_S + np.arange(0, duration_s + lifetime_s, lifetime_s), len(RATES)).tolist()
        offers = (
            Offer(str(number), number, "", 1.0, each, each + lifetime_s, window_s)
            for number, each in enumerate(starts_s)
        )
        chain = replace(chain, catalogue=Catalogue(tuple(offers), START_S))
    policy, table, estimate = SharingPolicy(chain.store_keys), create_evidence_table(), None
    spans_s = np.zeros((2, STORE_COUNT))
    while (age_s := chain.now_s - START_S) < duration_s:
        estimate = estimate_models(table, chain, estimate and estimate.fit)
        yield age_s, estimate, chain
        now_s, demands, step_s = chain.now_s, estimate.request.demands, np.clip(age_s / 8, 60, max_step_s)
        numbers = estimate.models[0].offer_numbers
        policy.update_waits(np.flatnonzero(policy.has_plan), demands, numbers, now_s)
        if age_s % DAY_S < open_s and not closed_s[0] <= age_s < closed_s[1]:
            counts, idle = rng.poisson(CHECKOUTS_PER_S * step_s, STORE_COUNT) + 1, np.flatnonzero(~policy.has_plan)
            policy.add_checkouts(np.arange(STORE_COUNT), counts, counts, counts, step_s)
            spans_s[0, policy.start_plans(idle, demands, numbers, np.ones(len(idle), bool), now_s)] = now_s
            stores = np.flatnonzero(policy.is_serving(now_s))
            shared_counts = np.minimum(counts, policy.remaining_count)[stores]
            spans_s[1, stores] = now_s + step_s * shared_counts / counts[stores]
            policy.add_shared_decisions(stores, shared_counts, spans_s[1, stores])
        chain = replace(chain, now_s=now_s + step_s)
        rows = seal_plans(policy, spans_s, chain.now_s, get_factor, rng)
        # A store's traffic is an exponentially weighted mean with a time constant of one day.
        since_days = np.maximum((rows["time_s"] + rows["wait_s"] - START_S)[:, None] - closed_s, 0) / DAY_S
        rows["checkouts_per_day"] *= 1 - np.diff(np.exp(-since_days))[:, 0]
        table = np.concatenate([table, rows])


def summarize_at_evidence_time(estimate, chain):
    """Return the intervals of a day that ends with the newest row, which allow for no later jump."""
    with mock.patch.object(constants, "MIN_STABLE_DAYS", np.inf):
        return summarize_estimate(estimate, replace(chain, now_s=estimate.fit.prepared.rows.times_s.max()))


def seal_plans(policy, spans_s, now_s, get_factor, rng):
    """Return the rows of the plans that are due. `spans_s` has each store's first and last shared decision."""
    due = np.flatnonzero(policy.is_due(now_s))
    served_counts = policy.count_served(due)
    indexes, runs = np.nonzero(served_counts)
    stores, counts = due[indexes], served_counts[indexes, runs]
    offers, times_s, seal_s = policy.offers[stores, runs], np.linspace(*spans_s[:, stores], 10), policy.seal_s[stores]
    rates = RATES[offers % len(RATES)] * get_factor(offers, times_s - START_S, seal_s - START_S).mean(axis=0)
    count_cost, sum_cost = (np.full(len(stores), cost) for cost in split_cost(BUDGET))
    policy.end_plans(due)
    return create_evidence_table(
        store_index=stores,
        slot_id=policy.slot_id[stores],
        offer_number=offers,
        time_s=times_s.mean(axis=0),
        wait_s=seal_s - times_s.mean(axis=0),
        decision_count=counts,
        noised_count=counts + draw_noise(count_cost, rng),
        noised_sum=rng.binomial(counts, rates) + draw_noise(sum_cost, rng),
        count_cost=count_cost,
        sum_cost=sum_cost,
        checkouts_per_day=CHECKOUTS_PER_S * DAY_S,
    )
