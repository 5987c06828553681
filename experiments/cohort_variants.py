"""Rejected cohort designs for distributed privacy, and upper bounds on their gain (journal/secure-aggregation.md).

    python -m experiments.cohort_variants --workloads launch-day similar-stores --seeds 0 1 \
        --variants epsilon=0.25,privacy=distributed epsilon=0.25,privacy=distributed,span=1,concentrate=2

The arguments are those of `sharing_variants`. A variant may also name the keys of `PATCHES`.
`pooling.MAX_POOLED_SETTLED_SHARE=0` never pools, and `=1` always does.
"""

from dataclasses import replace

import numpy as np

from experiments import sharing_variants
from fedbandit.learning import cohorts, demand, pooling
from fedbandit.learning.cohorts import CohortRule, pool_cohort_rows
from fedbandit.learning.evidence import COHORT_STORE_INDEX
from fedbandit.simulation.coordinator_model import CoordinatorModel

NEGLIGIBLE_NOISE_COSTS = {"count_cost": 3e8, "sum_cost": 3e9}


def limit_single_segments(single_count):
    """After the launch, only the first `single_count` segments have cohorts of one store. The others keep pooling."""

    def pool_supply(inputs, supply):
        single, rules = pooling.pool_supply(inputs, supply)
        if rules[0].size > 1:
            return single, rules
        is_single = np.arange(len(rules)) < single_count
        wait_s = pooling.compute_cohort_deadline_s(inputs)
        pooled_count = np.where(is_single, 1, pooling.MAX_POOLED_STORE_COUNT)
        mixed = replace(
            single,
            noise_variance=single.noise_variance / pooled_count,
            spread_weight=single.spread_weight * is_single,
            wait_s=wait_s * ~is_single,
        )
        return mixed, [rules[0] if flag else CohortRule(pooling.COHORT_SIZE, wait_s) for flag in is_single]

    demand.pool_supply = pool_supply


def concentrate_demand(noise_multiple):
    """Ask so few segments for an offer that each row expects `noise_multiple` * noise variance redemptions."""
    compute_plans = demand._compute_plans

    def compute_concentrated_plans(inputs, requirement, supply):
        is_pooled = supply.spread_weight == 0
        row_count = requirement.row_count * is_pooled
        redemptions = row_count * requirement.run_length * inputs.comparison.design_rate * inputs.eligibility
        segment_count = redemptions.sum(axis=1, keepdims=True) / (noise_multiple * supply.single_noise_variance)
        # The segment whose own effect is least known comes first, so an offer moves on after each round.
        tie_break = (inputs.fit.offer_numbers[inputs.is_open, None] + np.arange(len(is_pooled))) % len(is_pooled)
        score = np.log(inputs.comparison.own_variance) + np.log(row_count + 1e-30) / 2 + 0.02 * tie_break
        kept_share = np.clip(np.maximum(segment_count, 1) - (-score).argsort(axis=1).argsort(axis=1), 0, 1)
        kept_count = row_count * kept_share
        kept_count *= row_count.sum(axis=1, keepdims=True) / (kept_count.sum(axis=1, keepdims=True) + 1e-30)
        concentrated = replace(
            requirement,
            row_count=np.where(is_pooled, kept_count, requirement.row_count),
            spare_weight=requirement.spare_weight * np.where(is_pooled, kept_share, 1),
        )
        return compute_plans(inputs, concentrated, supply)

    demand._compute_plans = compute_concentrated_plans


def span_segments(_):
    """While every segment pools, close one cohort for the chain, and divide each row by the segments' decisions."""
    merge_rows = CoordinatorModel.merge_rows

    def merge_spanning_rows(model, rows, now_s):
        if not model._cohort_rules or min(rule.size for rule in model._cohort_rules) == 1:
            merge_rows(model, rows, now_s)
            return
        waiting = model._waiting = np.concatenate([model._waiting, rows])
        model._waiting_since_s[rows["store_index"]] = now_s
        if now_s < model._waiting_since_s.min() + model._cohort_rules[0].deadline_s:
            return
        chain_rows = pool_cohort_rows(waiting)
        for _ in range(cohorts.COHORT_NOISE_DRAW_COUNT):
            model._add_noise(chain_rows, 1.0)
        segment = waiting["segment_index"]
        parts = np.concatenate([pool_cohort_rows(waiting[segment == index]) for index in np.unique(segment)])
        source = chain_rows[np.searchsorted(chain_rows["offer_number"], parts["offer_number"])]
        for name in ("noised_count", "noised_sum", "noise_variance_factor"):
            parts[name] = source[name] * parts["decision_count"] / source["decision_count"]
        parts["store_index"] = COHORT_STORE_INDEX
        parts["effective_store_count"] += 0.01  # No part counts as a single store's row.
        model._table, model._waiting = np.concatenate([model._table, parts]), waiting[:0]
        model._waiting_since_s[:] = np.inf

    CoordinatorModel.merge_rows = merge_spanning_rows


def remove_pooled_noise(_):
    """An upper bound on any grouping, and not private: a row of two or more stores has almost no noise."""
    close_cohorts = CoordinatorModel._close_cohorts

    def close_noiseless_cohorts(model, now_s):
        rows = close_cohorts(model, now_s)
        for name, cost in NEGLIGIBLE_NOISE_COSTS.items():
            rows[name][rows["store_index"] == COHORT_STORE_INDEX] = cost
        return rows

    CoordinatorModel._close_cohorts = close_noiseless_cohorts


def set_draw_count(draw_count):
    """With 1, an upper bound on any design that avoids the second party's noise."""
    cohorts.COHORT_NOISE_DRAW_COUNT = pooling.COHORT_NOISE_DRAW_COUNT = int(draw_count)


PATCHES = {
    "single_segments": limit_single_segments,
    "concentrate": concentrate_demand,
    "span": span_segments,
    "noiseless": remove_pooled_noise,
    "draws": set_draw_count,
}


def run_variant(job):
    workload_name, seed, variant = job
    other_overrides = []
    for override in variant.split(","):
        name, _, text = override.partition("=")
        if name in PATCHES:
            PATCHES[name](float(text))
        else:
            other_overrides.append(override)
    return sharing_variants.run_variant((workload_name, seed, ",".join(other_overrides))) | {"variant": variant}


if __name__ == "__main__":
    sharing_variants.main(run_variant, __doc__)
