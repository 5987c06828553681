"""Probes: decisions at random checkouts, as many as the product's value of evidence asks for when it has no noise."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.demand.value import compute_need, summarize_revenue
from fedbandit.simulation.learners.centralized.fit import RawFit

ROUND_COUNT = 2
"""The time between two updates stands for this many rounds of the product's demand, which has to wait for links."""
RUN_REDEMPTIONS = 1.0
"""The expected redemptions of one store's probes in one step, unless more are needed."""
MONITORING_SCALE = 0.6
"""A probe without noise shows a jump sooner than the product's."""


class Supply(NamedTuple):
    """What the checkouts can deliver.

    Attributes:
        checkouts_per_s: Of the whole chain.
        response_s: The time from a probe to an update that knows its outcome.
        remaining_s: By offer, the time for which that outcome can be used.
        age_s: By offer, the time since its first decision.
        private_shares: By offer, its share of the latest checkouts without the probes.
    """

    checkouts_per_s: float
    response_s: float
    remaining_s: FloatArray
    age_s: FloatArray
    private_shares: FloatArray


class ProbePlan(NamedTuple):
    """By offer: its share of the checkouts, and the share of its mean's error variance that those remove."""

    shares: FloatArray
    resolved_share: FloatArray
    run_length: int


def plan_probes(raw_fit: RawFit, supply: Supply, now_s: float) -> ProbePlan:
    fit, store_counts = raw_fit.combine_paths(), raw_fit.store_counts
    ones, store_rate = np.ones(len(supply.age_s)), supply.checkouts_per_s / store_counts.sum()
    log_rate = fit.paths.log_rate[-1] + fit.cycles.get_log_factors(np.array(now_s), np.arange(len(ones)))
    summary = summarize_revenue(fit, log_rate, ones, store_rate * store_counts)
    rate = np.minimum(np.average(np.exp(log_rate), axis=0, weights=store_counts), 1.0)
    information = rate / np.maximum(1 - rate, constants.STORE.min_dispersion)
    self_learning_s = constants.SELF_LEARNING_COUNT / float(store_rate * rate.mean() * np.median(fit.structure.spread))

    probe_counts, resolved_share = np.zeros((2, len(ones)))
    # A probe at a store that knows its own rate says little about the mean, but it still measures a change.
    for paths, per_decision in ((fit.paths, information * raw_fit.retention), (raw_fit.walks.paths, information)):
        deficit, variance = 0 * ones, paths.offer_variance
        for _ in range(ROUND_COUNT):
            later = replace(fit, paths=replace(paths, offer_variance=variance / (1 + variance * deficit)))
            need = compute_need(
                later,
                summary,
                per_decision,
                supply.remaining_s,
                self_learning_s,
                supply.response_s,
                supply.age_s,
            )
            deficit += need.deficit
        probe_counts = np.maximum(probe_counts, deficit / per_decision)
        resolved_share = np.maximum(resolved_share, deficit * variance / (1 + deficit * variance))
    monitoring_shares = (
        MONITORING_SCALE * (need.monitoring_rate + need.suspicion_rate) / information / supply.checkouts_per_s
    )
    shares = probe_counts / (supply.response_s * supply.checkouts_per_s)
    shares += np.maximum(monitoring_shares - supply.private_shares, 0)
    excess = max(shares.sum(), 1.0)
    return ProbePlan(shares / excess, resolved_share / excess, int(RUN_REDEMPTIONS / rate.mean()) + 1)


def draw_probes(
    plan: ProbePlan, checkout_counts: IntArray, rng: np.random.Generator
) -> tuple[IntArray, IntArray, IntArray]:
    """Return stores, offers' positions in `plan`, and counts. `checkout_counts` is by store.

    One run of checkouts from each store, in a random order, is cut into one range for each offer.
    """
    probe_counts = rng.poisson(plan.shares * checkout_counts.sum())
    run_length = max(plan.run_length, 2 * probe_counts.sum() // len(checkout_counts) + 1)
    stores, offers = rng.permutation(len(checkout_counts)), rng.permutation(len(probe_counts))
    store_ends, offer_ends = np.minimum(checkout_counts[stores], run_length).cumsum(), probe_counts[offers].cumsum()
    if offer_ends[-1] > store_ends[-1]:
        offer_ends = offer_ends * store_ends[-1] // offer_ends[-1]
    ends = np.union1d(store_ends[store_ends < offer_ends[-1]], offer_ends)
    ends = ends[ends > 0]
    return (
        stores[np.searchsorted(store_ends, ends)],
        offers[np.searchsorted(offer_ends, ends)],
        np.diff(ends, prepend=0),
    )
