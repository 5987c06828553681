"""The coordinator as the virtual-time simulator sees it: the evidence table and the real estimator, without the log.

The noise of the stores and the aggregators is added here, as seeded discrete Laplace draws.
"""

import numpy as np

from fedbandit.learning import cohorts
from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.learning.cohorts import STORE_NOISE_SHARE, CohortRule, pool_cohort_rows
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import ChainDescription, EvidenceTable, create_evidence_table
from fedbandit.learning.fit_result import Fit
from fedbandit.learning.model import SegmentModel, decode_model
from fedbandit.privacy.budget import compute_share_cost, convert_to_epsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.workload import Campaign

MAX_ROW_COUNT = 200_000
VIEW_OVERHEAD_BYTES = 200
TOTALS_BYTES_PER_OFFER = 14


def draw_noise(costs: FloatArray, rng: np.random.Generator) -> IntArray:
    """Return discrete Laplace noise for each cost, as the difference of two geometric variables."""
    success_probability = -np.expm1(-convert_to_epsilon(costs))
    return rng.geometric(success_probability) - rng.geometric(success_probability)


class CoordinatorModel:
    """Offer numbers are the workload's offer indexes."""

    def __init__(self, campaign: Campaign, settings: Settings, budget_limit: int, rng: np.random.Generator) -> None:
        columns = zip(campaign.offer_value, np.maximum(campaign.offer_start_s, 0), campaign.offer_end_s, strict=True)
        offers = (
            Offer(str(number), number, "", value, start_s, end_s, settings.outcome_delay_s)
            for number, (value, start_s, end_s) in enumerate(columns)
            if start_s < end_s
        )
        self._catalogue = Catalogue(tuple(offers), 0.0, campaign.duration_s)
        self._segment_store_counts = np.bincount(campaign.segment).tolist()
        self._budget_limit = budget_limit
        self._period_s = (settings.renew_every_days or np.inf) * DAY_S
        self._is_aggregated = settings.privacy == "distributed"
        self._rng = rng
        self._table = create_evidence_table()
        self._waiting = create_evidence_table()
        self._waiting_since_s = np.full(campaign.store_count, np.inf)
        self._cohort_rules: list[CohortRule] = []
        self.fit: Fit | None = None
        self.models: list[SegmentModel] = []
        self.view_number = 0
        self.view_bytes = 0

    @property
    def download_interval_s(self) -> float:
        return self.models[0].download_interval_s

    @property
    def is_waiting(self) -> BoolArray:
        """By store, whether its increment waits for its cohort to close."""
        return self._waiting_since_s < np.inf

    def merge_rows(self, rows: EvidenceTable, now_s: float) -> None:
        """Add the noise to the exact values in `rows`, and merge them, or the cohorts that they complete."""
        self._add_noise(rows, STORE_NOISE_SHARE if self._is_aggregated else 1.0)
        if self._is_aggregated:
            self._waiting = np.concatenate([self._waiting, rows])
            self._waiting_since_s[rows["store_index"]] = now_s
            rows = self._close_cohorts(now_s)
            for _ in range(cohorts.COHORT_NOISE_DRAW_COUNT):
                self._add_noise(rows, 1.0)
        if len(rows):
            self._table = np.concatenate([self._table, rows])[-MAX_ROW_COUNT:]

    def update_models(self, now_s: float, budget_left_fraction: float) -> None:
        period_start_s = now_s - now_s % self._period_s
        chain = ChainDescription(
            now_s,
            self._catalogue,
            self._segment_store_counts,
            self._budget_limit,
            budget_left_fraction,
            period_start_s + self._period_s,
            period_start_s,
            self._is_aggregated,
        )
        estimate = estimate_models(self._table, chain, self.fit)
        self.fit, self.models = estimate.fit, [decode_model(model) for model in estimate.models]
        self._cohort_rules = estimate.cohort_rules
        self.view_number += 1
        totals_bytes = TOTALS_BYTES_PER_OFFER * len(self.fit.offer_numbers)
        self.view_bytes = VIEW_OVERHEAD_BYTES + totals_bytes + max(map(len, estimate.models))

    def _add_noise(self, rows: EvidenceTable, variance_share: float) -> None:
        for value, cost in (("noised_count", "count_cost"), ("noised_sum", "sum_cost")):
            rows[value] += draw_noise(compute_share_cost(rows[cost], variance_share), self._rng)

    def _close_cohorts(self, now_s: float) -> EvidenceTable:
        cohort_rows = [create_evidence_table()]
        for segment, rule in enumerate(self._cohort_rules):
            rows = self._waiting[self._waiting["segment_index"] == segment]
            # The rows of one increment are adjacent.
            starts = np.flatnonzero(np.diff(rows["store_index"], prepend=-1))[:: rule.size]
            for members in np.split(rows, starts)[1:]:
                stores = np.unique(members["store_index"])
                if len(stores) == rule.size or self._waiting_since_s[stores].min() + rule.deadline_s <= now_s:
                    cohort_rows.append(pool_cohort_rows(members))
                    self._waiting_since_s[stores] = np.inf
        self._waiting = self._waiting[self.is_waiting[self._waiting["store_index"]]]
        return np.concatenate(cohort_rows)
