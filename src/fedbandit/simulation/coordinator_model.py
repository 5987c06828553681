"""The coordinator as the virtual-time simulator sees it: the evidence table and the real estimator, without the log.

The noise of the stores and the aggregators is added here, as seeded discrete Laplace draws.
"""

from dataclasses import replace

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.demand.cohorts import pool_cohort_rows
from fedbandit.learning.estimation.evidence import ChainDescription, EvidenceTable, create_evidence_table
from fedbandit.learning.estimator import Estimate, estimate_models
from fedbandit.learning.view.demand import compute_store_key
from fedbandit.learning.view.model import encode_model
from fedbandit.privacy.budget import (
    COHORT_NOISE_DRAW_COUNT,
    STORE_NOISE_SHARE,
    compute_share_cost,
    convert_to_epsilon,
    convert_to_nanoepsilon,
)
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.workload import Campaign

MAX_ROW_COUNT = 400_000
VIEW_OVERHEAD_BYTES = 200


def draw_noise(costs: FloatArray, rng: np.random.Generator) -> IntArray:
    """Return discrete Laplace noise for each cost, as the difference of two geometric variables."""
    success_probability = -np.expm1(-convert_to_epsilon(costs))
    return rng.geometric(success_probability) - rng.geometric(success_probability)


def build_catalogue(campaign: Campaign, settings: Settings) -> Catalogue:
    """Offer numbers are the workload's offer indexes."""
    columns = zip(campaign.offer_value, np.maximum(campaign.offer_start_s, 0), campaign.offer_end_s, strict=True)
    offers = (
        Offer(
            str(number),
            number,
            "",
            value,
            start_s,
            end_s,
            settings.outcome_window_s,
            min_delay_s=settings.min_delay_s,
            print_cap=campaign.get_offer_cap(number, "print"),
            redemption_cap=campaign.get_offer_cap(number, "redemption"),
            category=campaign.get_offer_label(number, "category"),
            brand=campaign.get_offer_label(number, "brand"),
        )
        for number, (value, start_s, end_s) in enumerate(columns)
        if start_s < end_s
    )
    return Catalogue(tuple(offers), 0.0, campaign.duration_s)


class CoordinatorModel:
    def __init__(self, campaign: Campaign, settings: Settings, rng: np.random.Generator) -> None:
        self._catalogue = build_catalogue(campaign, settings)
        self._segment_store_counts = np.bincount(campaign.segment)
        keys = [compute_store_key(f"{settings.seed}-{store}") for store in range(campaign.store_count)]
        self.store_keys = np.array(keys, np.uint64)
        self.budget_limit = convert_to_nanoepsilon(settings.epsilon)
        self._period_s = (settings.renew_every_days or np.inf) * DAY_S
        self._is_aggregated = settings.privacy == "distributed"
        self._rng = rng
        self._waiting = create_evidence_table()
        self._received_s = np.zeros(0)
        self.table = self._buffer = create_evidence_table()
        self.estimate: Estimate | None = None
        self.view_number = 0
        self.view_bytes = 0

    def merge_rows(self, rows: EvidenceTable, now_s: float) -> None:
        """Add the noise to the exact values in `rows`, and merge them, or the cohorts that are due."""
        self._add_noise(rows, STORE_NOISE_SHARE if self._is_aggregated else 1.0)
        if self._is_aggregated:
            self._waiting = np.concatenate([self._waiting, rows])
            self._received_s = np.append(self._received_s, np.full(len(rows), now_s))
            rows = self._close_cohorts(now_s)
            for _ in range(COHORT_NOISE_DRAW_COUNT):
                self._add_noise(rows, 1.0)
        if len(rows):
            self._append_rows(rows)

    def update_models(self, now_s: float) -> None:
        budget_end_s = now_s - now_s % self._period_s + self._period_s
        chain = ChainDescription(
            now_s,
            self._catalogue,
            self._segment_store_counts,
            self.store_keys,
            self.budget_limit,
            budget_end_s,
            self._is_aggregated,
            budget_period_s=self._period_s,
        )
        if estimate := estimate_models(self.table, chain, self.estimate.fit if self.estimate else None):
            self.estimate = estimate
            self.view_number += 1
            self.view_bytes = VIEW_OVERHEAD_BYTES + len(encode_model(estimate.models[0]))

    def confirm_models(self, now_s: float, min_age_s: float) -> None:
        """Date models of at least `min_age_s` to `now_s`, as an estimate that changes nothing else would."""
        if self.estimate is not None and now_s - self.estimate.models[0].prior.time_s >= min_age_s:
            models = [replace(each, prior=replace(each.prior, time_s=now_s)) for each in self.estimate.models]
            self.estimate, self.view_number = replace(self.estimate, models=models), self.view_number + 1

    def _append_rows(self, rows: EvidenceTable) -> None:
        """The table is a view of a buffer, which is replaced, without its oldest rows, when it is full."""
        count = len(self.table)
        if count + len(rows) > len(self._buffer):
            kept = self.table[-int(0.9 * MAX_ROW_COUNT) :]
            self._buffer, count = np.empty(MAX_ROW_COUNT + len(rows), rows.dtype), len(kept)
            self._buffer[:count] = kept
        self._buffer[count : count + len(rows)] = rows
        self.table = self._buffer[: count + len(rows)]

    def _add_noise(self, rows: EvidenceTable, variance_share: float) -> None:
        for value, cost in (("noised_count", "count_cost"), ("noised_sum", "sum_cost")):
            rows[value] += draw_noise(compute_share_cost(rows[cost], variance_share), self._rng)

    def _close_cohorts(self, now_s: float) -> EvidenceTable:
        cohorts, is_closed = [create_evidence_table()], np.zeros(len(self._waiting), bool)
        for segment, rule in enumerate(self.estimate.cohort_rules if self.estimate else ()):
            indexes = np.flatnonzero(self._waiting["segment_index"] == segment)
            # The rows of one increment are adjacent.
            starts = np.flatnonzero(
                np.diff(self._waiting["store_index"][indexes], prepend=-1)
                | (np.diff(self._received_s[indexes], prepend=0) != 0)
            )
            for number, members in enumerate(np.split(indexes, starts[:: rule.size])[1:], 1):
                if number * rule.size <= len(starts) or self._received_s[members[0]] + rule.deadline_s <= now_s:
                    cohorts.append(pool_cohort_rows(self._waiting[members]))
                    is_closed[members] = True
        self._waiting, self._received_s = self._waiting[~is_closed], self._received_s[~is_closed]
        return np.concatenate(cohorts)
