"""The coordinator as the virtual-time simulator sees it: the evidence table and the real estimator, without the log."""

import numpy as np

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import ChainDescription, EvidenceTable, create_evidence_table
from fedbandit.learning.fit import Fit
from fedbandit.learning.model import SegmentModel, decode_model
from fedbandit.learning.prior import DAY_S
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.simulation.engine import Campaign, Settings

MAX_ROW_COUNT = 200_000
VIEW_OVERHEAD_BYTES = 200
TOTALS_BYTES_PER_OFFER = 14


class CoordinatorModel:
    """Offer numbers are the workload's offer indexes."""

    store_noise_share = 1.0
    """The part of the full noise variance that each store adds."""

    def __init__(self, campaign: Campaign, settings: Settings, budget_limit: int) -> None:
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
        self._table = create_evidence_table()
        self.fit: Fit | None = None
        self.models: list[SegmentModel] = []
        self.view_number = 0
        self.view_bytes = 0

    @property
    def download_interval_s(self) -> float:
        return self.models[0].download_interval_s

    def merge_rows(self, rows: EvidenceTable, now_s: float) -> None:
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
        )
        estimate = estimate_models(self._table, chain, self.fit)
        self.fit, self.models = estimate.fit, [decode_model(model) for model in estimate.models]
        self.view_number += 1
        totals_bytes = TOTALS_BYTES_PER_OFFER * len(self.fit.offer_numbers)
        self.view_bytes = VIEW_OVERHEAD_BYTES + totals_bytes + max(map(len, estimate.models))
