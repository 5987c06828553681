"""The coordinator as the virtual-time simulator sees it: the evidence table and the real estimator, without the log.

The noise of the stores and the aggregators is added here, as seeded discrete Laplace draws.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.estimation.evidence import ChainDescription, EvidenceTable, create_evidence_table
from fedbandit.learning.estimator import Estimate, estimate_models
from fedbandit.learning.view.demand import compute_store_key
from fedbandit.learning.view.model import encode_model
from fedbandit.privacy.budget import convert_to_epsilon, convert_to_nanoepsilon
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


class CoordinatorModel:
    """Offer numbers are the workload's offer indexes."""

    def __init__(self, campaign: Campaign, settings: Settings, rng: np.random.Generator) -> None:
        columns = zip(campaign.offer_value, np.maximum(campaign.offer_start_s, 0), campaign.offer_end_s, strict=True)
        offers = (
            Offer(str(number), number, "", value, start_s, end_s, settings.outcome_window_s)
            for number, (value, start_s, end_s) in enumerate(columns)
            if start_s < end_s
        )
        self._catalogue = Catalogue(tuple(offers), 0.0, campaign.duration_s)
        self._segment_store_counts = np.bincount(campaign.segment)
        keys = [compute_store_key(f"{settings.seed}-{store}") for store in range(campaign.store_count)]
        self.store_keys = np.array(keys, np.uint64)
        self.budget_limit = convert_to_nanoepsilon(settings.epsilon)
        self._period_s = (settings.renew_every_days or np.inf) * DAY_S
        self._rng = rng
        self.table = create_evidence_table()
        self.estimate: Estimate | None = None
        self.view_number = 0
        self.view_bytes = 0

    def merge_rows(self, rows: EvidenceTable, now_s: float) -> None:
        """Add the noise to the exact values in `rows`, and merge them."""
        for value, cost in (("noised_count", "count_cost"), ("noised_sum", "sum_cost")):
            rows[value] += draw_noise(rows[cost], self._rng)
        if len(rows):
            self.table = np.concatenate([self.table, rows])[-MAX_ROW_COUNT:]

    def update_models(self, now_s: float) -> None:
        budget_end_s = now_s - now_s % self._period_s + self._period_s
        chain = ChainDescription(
            now_s, self._catalogue, self._segment_store_counts, self.store_keys, self.budget_limit, budget_end_s
        )
        if estimate := estimate_models(self.table, chain, self.estimate and self.estimate.fit):
            self.estimate = estimate
            self.view_number += 1
            self.view_bytes = VIEW_OVERHEAD_BYTES + len(encode_model(estimate.models[0]))
