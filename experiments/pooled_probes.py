"""The rejected design for secure aggregation: short probes share a cohort's noise, and the survey stays single.

    python -m experiments.pooled_probes WORKLOAD.npz [--epsilon 0.1]

`spanning` bounds cohorts that cover all segments, which the protocol does not have: each segment keeps its own row,
and the rows of one offer split one cohort's noise. journal/design/secure-aggregation.md has the results.
"""

import argparse
from dataclasses import replace
from pathlib import Path
from unittest import mock

import numpy as np

from fedbandit.learning import estimator
from fedbandit.learning.demand.cohorts import pool_cohort_rows
from fedbandit.learning.demand.request import plan_request
from fedbandit.privacy.budget import COHORT_NOISE_DRAW_COUNT, STORE_NOISE_SHARE, compute_noise_variance
from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.coordinator_model import CoordinatorModel
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import federated, simulate_learner
from fedbandit.simulation.workload import load_workload

DEADLINE_AGE_SHARE = 0.3
DEADLINE_RANGE_S = (60.0, 3 * HOUR_S)
INITIAL_MEMBER_COUNT = 50.0
MIN_MEMBER_COUNT = 2.5


class PoolingCoordinator(CoordinatorModel):
    is_spanning = False
    deadline_s = 0.0
    survey_exponent = 0

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.probes, self.first_probe_s = self.table[:0], 0.0

    def update_models(self, now_s):
        with mock.patch.object(estimator, "plan_request", self.plan_pooled_request):
            super().update_models(now_s)

    def plan_pooled_request(self, fit, chain, noise_variance_factor):
        """Find the probes whose cohorts have as many members as their length assumes."""
        # The planner reads the stores' traffic only from rows that name a store.
        rows = fit.prepared.rows
        any_store = np.arange(len(rows.stores)) % chain.store_count
        rows = rows._replace(stores=np.where(rows.stores < 0, any_store, rows.stores))
        fit = replace(fit, prepared=fit.prepared._replace(rows=rows))
        single = plan_request(fit, chain, noise_variance_factor)
        age_s = chain.now_s - rows.times_s.min(initial=chain.now_s)
        deadline_s = float(np.clip(DEADLINE_AGE_SHARE * age_s, *DEADLINE_RANGE_S))
        segment_share = 1.0 if self.is_spanning else ((chain.segment_store_counts / chain.store_count) ** 2).sum()
        member_count = INITIAL_MEMBER_COUNT
        for _ in range(4):
            pooled = plan_request(fit, chain, STORE_NOISE_SHARE + COHORT_NOISE_DRAW_COUNT / member_count)
            probes = pooled.demands[0]
            run_rate = probes.panel_probability * chain.store_count * probes.slot_run_count / 2**probes.slot_exponent
            offer_share = (probes.weight**2).sum() / (probes.weight.sum() ** 2 + 1e-12)
            member_count = 1 + run_rate * deadline_s * segment_share * offer_share
        self.deadline_s = deadline_s * (member_count >= MIN_MEMBER_COUNT)
        if not self.deadline_s:
            return single
        # The length of its slot tells a survey's increment from a probe's.
        survey = single.demands[1]
        self.survey_exponent = survey.slot_exponent + (survey.slot_exponent == probes.slot_exponent)
        return pooled._replace(
            demands=(probes, replace(survey, slot_exponent=self.survey_exponent), *single.demands[2:])
        )

    def merge_rows(self, rows, now_s):
        is_single = (rows["slot_id"] & -rows["slot_id"] == 2**self.survey_exponent) | (not self.deadline_s)
        super().merge_rows(rows[is_single], now_s)
        probes = rows[~is_single]
        self._add_noise(probes, STORE_NOISE_SHARE)
        if not len(self.probes):
            self.first_probe_s = now_s
        self.probes = np.concatenate([self.probes, probes])
        if len(self.probes) and now_s >= self.first_probe_s + self.deadline_s:
            segments = self.probes["segment_index"]
            rows = np.concatenate([pool_cohort_rows(self.probes[segments == each]) for each in np.unique(segments)])
            decisions, offers = rows["decision_count"], rows["offer_number"]
            share = decisions / np.bincount(offers, decisions)[offers] if self.is_spanning else 1.0
            rows["noise_variance_factor"] -= COHORT_NOISE_DRAW_COUNT * (1 - share)
            for value, cost in (("noised_count", "count_cost"), ("noised_sum", "sum_cost")):
                variance = COHORT_NOISE_DRAW_COUNT * share * compute_noise_variance(rows[cost])
                rows[value] += self._rng.normal(0, np.sqrt(variance))
            self._append_rows(rows)
            self.probes = self.probes[:0]


class SpanningCoordinator(PoolingCoordinator):
    is_spanning = True


VARIANTS = {
    "local": ("local", CoordinatorModel),
    "single": ("distributed", CoordinatorModel),
    "pooled": ("distributed", PoolingCoordinator),
    "spanning": ("distributed", SpanningCoordinator),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--epsilon", type=float, default=0.1)
    arguments = parser.parse_args()
    workload = load_workload(arguments.workload)
    for name, (privacy, coordinator_class) in VARIANTS.items():
        with mock.patch.object(federated, "CoordinatorModel", coordinator_class):
            result = simulate_learner(workload, "federated", Settings(epsilon=arguments.epsilon, privacy=privacy))
        print(f"{name:9} {result.regret.mean():.1f}")


if __name__ == "__main__":
    main()
