"""Decides which estimates are published. Every publication costs each store a download."""

import math

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.view.demand import Demand
from fedbandit.learning.view.model import SegmentModel
from fedbandit.protocol.clock import DAY_S

MIN_INTERVAL_SHARE, MAX_INTERVAL_SHARE = 0.2, 3.0
"""Of a model's `download_interval_s`: the time until the next publication after a large change, and after none."""
MEAN_TOLERANCE = 1.0
"""A mean's change, in its standard deviations, that is published after one `download_interval_s`."""
DEMAND_TOLERANCE = 0.5
"""The same for the change of the demanded runs, as a share of them."""
MAX_PUBLICATIONS_PER_DAY = 100.0
PUBLICATION_BURST = 120.0
"""The refill rate and the capacity of a token bucket. A model of 60 offers takes about 1.3 KB."""


class PublicationPolicy:
    def __init__(self) -> None:
        self._published: list[SegmentModel] = []
        self._change_count = -1
        self.bucket_full_s = 0.0
        """When the token bucket is full again."""

    def accept_models(self, models: list[SegmentModel], change_count: int) -> bool:
        """Return whether `models` replace the last accepted ones. They do after each change by the operator."""
        now_s, token_s = models[0].prior.time_s, DAY_S / MAX_PUBLICATIONS_PER_DAY
        if change_count == self._change_count:
            bucket_full_s, max_full_s = max(self.bucket_full_s, now_s) + token_s, now_s + PUBLICATION_BURST * token_s
            if not self._is_due(models, may_publish=bucket_full_s <= max_full_s):
                return False
            self.bucket_full_s = min(bucket_full_s, max_full_s)
        self._published, self._change_count = models, change_count
        return True

    def resume_from_log(self, change_count: int, bucket_full_s: float) -> None:
        """Call it if the published models are not the last accepted ones. The next ones then need only a token."""
        self._published, self._change_count, self.bucket_full_s = [], change_count, bucket_full_s

    def _is_due(self, models: list[SegmentModel], *, may_publish: bool) -> bool:
        """Other offers are published even without `may_publish`."""
        if not self._published:
            return may_publish
        old, new, change = self._published[0], models[0], max(map(measure_change, self._published, models))
        share = max(MIN_INTERVAL_SHARE, 1 / max(change, 1 / MAX_INTERVAL_SHARE))
        interval_s = share * min(old.download_interval_s, new.download_interval_s)
        return math.isinf(change) or (may_publish and new.prior.time_s - old.prior.time_s >= interval_s)


def measure_change(old: SegmentModel, new: SegmentModel) -> float:
    """Return the largest change in units of its tolerance, or infinity if the offers differ."""
    if not np.array_equal(old.offer_numbers, new.offer_numbers):
        return math.inf
    sd = np.sqrt(np.minimum(old.prior.mean_variance, new.prior.mean_variance) + new.prior.store_variance / 4)
    mean_change = np.abs(new.prior.log_path[-1] - old.prior.log_path[-1]) / sd
    old_rates, new_rates = (sum(map(_get_run_rates, each.demands), np.zeros((2, 1))) for each in (old, new))
    demand_change = np.abs(new_rates - old_rates).sum(axis=1) / (np.minimum(old_rates, new_rates).sum(axis=1) + 1e-12)
    pairs = zip(old.demands, new.demands, strict=False)
    has_new_round = any(second.round_start_s not in (None, first.round_start_s) for first, second in pairs)
    demand_change = np.maximum(demand_change, has_new_round)  # All of a new round's runs are new.
    return max(float(mean_change.max()) / MEAN_TOLERANCE, float(demand_change.max()) / DEMAND_TOLERANCE)


def _get_run_rates(demand: Demand) -> FloatArray:
    """Return the demanded runs per store and second by offer: in one row for each of the two kinds of plan."""
    runs_per_s = demand.weight / (demand.weight.sum() + 1e-12) * demand.slot_run_count / 2**demand.slot_exponent
    return np.outer([demand.panel_probability, demand.final_probability], runs_per_s)
