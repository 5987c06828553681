"""The estimator's inputs: privatized evidence and the public description of the chain."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.learning.view.demand import KeyArray
from fedbandit.protocol.catalogue import Catalogue, SegmentLimit, ServedShares

COHORT_STORE_INDEX = -1
FIRST_SEQUENCE = 1

EVIDENCE_DTYPE = np.dtype(
    [
        ("store_index", np.int64),
        ("sequence", np.int64),
        ("slot_id", np.int64),
        ("segment_index", np.int64),
        ("offer_number", np.int64),
        ("time_s", np.float64),
        ("wait_s", np.float64),
        ("decision_count", np.float64),
        ("noised_count", np.float64),
        ("noised_sum", np.float64),
        ("count_cost", np.float64),
        ("sum_cost", np.float64),
        ("checkouts_per_day", np.float32),
        ("keyless_share", np.float32),
        ("effective_store_count", np.float32),
        ("noise_variance_factor", np.float32),
    ]
)

EvidenceTable = NDArray[np.void]
"""One row of `EVIDENCE_DTYPE` for each offer of each increment.

`time_s` is the middle of the decisions' time span, and `wait_s` the time from then to the seal. `sequence`
numbers a store's increments from `FIRST_SEQUENCE`, and shows how many the table lacks. It is 0 if it is unknown.

A row of a securely aggregated cohort holds the sums over its stores. Its `store_index` is `COHORT_STORE_INDEX`, its
`effective_store_count` is sum(n)^2 / sum(n^2) over the stores' decision counts n, and its noise variances are
`noise_variance_factor` times those that `count_cost` and `sum_cost` buy. Both are 1 in the row of a single store.
"""


def create_evidence_table(**columns: ArrayLike) -> EvidenceTable:
    """Build a table from columns of equal length, or scalars. Without arguments the table is empty."""
    table = np.zeros(np.size(columns.get("offer_number", ())), dtype=EVIDENCE_DTYPE)
    for name, column in {"effective_store_count": 1, "noise_variance_factor": 1, **columns}.items():
        table[name] = column
    return table


@dataclass(frozen=True, slots=True)
class ChainDescription:
    """Public facts about the chain.

    Attributes:
        now_s: The coordinator's time.
        catalogue: The offers, with their numbers assigned.
        segment_store_counts: The number of stores that may upload, by segment index.
        store_keys: `compute_store_key` of each store, by store index.
        budget_limit: A typical store's budget for one period, in nanoepsilon.
        budget_end_s: The end of the current budget period, or infinity if the budget does not renew.
        budget_period_s: The length of that period.
        is_aggregated: Whether most stores use secure aggregation.
        segment_names: By segment index. Needed only for offers that are limited to some segments.
        connected_spans_s: By store index, the times at which the store began and ceases to count as part of the chain.
            Both are infinite for one that never counts. None if the chain has always had `store_count` stores.
        past_segment_limits: By offer number, its earlier limits, oldest first.
        served_shares: By offer ID, for the offers that are limited to tags or store IDs.
        mix_record: `Estimate.mix_record` of the last estimate.
    """

    now_s: float
    catalogue: Catalogue
    segment_store_counts: IntArray
    store_keys: KeyArray
    budget_limit: int
    budget_end_s: float = np.inf
    is_aggregated: bool = False
    segment_names: tuple[str, ...] = ()
    connected_spans_s: FloatArray | None = None
    past_segment_limits: dict[int, tuple[SegmentLimit, ...]] = field(default_factory=dict)
    budget_period_s: float = np.inf
    served_shares: dict[str, ServedShares] = field(default_factory=dict)
    mix_record: MixRecord = field(default_factory=MixRecord)

    @property
    def store_count(self) -> int:
        return max(int(self.segment_store_counts.sum()), 1)

    def count_connected_stores(self, times_s: FloatArray) -> IntArray:
        if self.connected_spans_s is None:
            return np.full(len(times_s), self.store_count)
        starts_s, ends_s = np.sort(self.connected_spans_s.T)
        counts = np.searchsorted(starts_s, times_s, "right") - np.searchsorted(ends_s, times_s)
        return np.asarray(np.maximum(counts, 1))
