"""The estimator's inputs: privatized evidence and the public description of the chain."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedbandit.learning.arrays import FloatArray
from fedbandit.protocol.catalogue import Catalogue

COHORT_STORE_INDEX = -1

EVIDENCE_DTYPE = np.dtype(
    [
        ("store_index", np.int32),
        ("sequence", np.int32),
        ("segment_index", np.int32),
        ("offer_number", np.int64),
        ("time_s", np.float64),
        ("decision_count", np.float64),
        ("noised_count", np.float64),
        ("noised_sum", np.float64),
        ("count_cost", np.float64),
        ("sum_cost", np.float64),
        ("checkouts_per_day", np.float32),
        ("effective_store_count", np.float32),
        ("noise_variance_factor", np.float32),
    ]
)

EvidenceTable = NDArray[np.void]
"""One row of `EVIDENCE_DTYPE` for each offer of each increment. `time_s` is the middle of the evidence's time span.

A row of a securely aggregated cohort holds the sums over its stores. Its `store_index` is `COHORT_STORE_INDEX`, its
`effective_store_count` is sum(n)^2 / sum(n^2) over the stores' decision counts n, and its noise variances are
`noise_variance_factor` times those that `count_cost` and `sum_cost` buy. Both are 1 in the row of a single store.
"""

ShiftHistory = tuple[tuple[float, float], ...]
"""The `time_s` and `source_s` of each confirmed `shifts.Shift`."""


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
        segment_store_counts: The number of enrolled stores, by segment index.
        budget_limit: A typical store's budget for one period, in nanoepsilon.
        budget_left_fraction: The unspent part of the current period's budget, averaged over the stores.
        budget_end_s: The end of the current budget period, or None if the budget does not renew.
        budget_start_s: The start of that period.
        is_aggregated: Whether most stores use secure aggregation.
        shift_history: That of the last published model. Only a fit without a previous one reads it.
    """

    now_s: float
    catalogue: Catalogue
    segment_store_counts: Sequence[int]
    budget_limit: int
    budget_left_fraction: float = 1.0
    budget_end_s: float | None = None
    budget_start_s: float = 0.0
    is_aggregated: bool = False
    shift_history: ShiftHistory = ()

    def get_store_counts(self) -> FloatArray:
        """Return `segment_store_counts` with a small positive count for each empty segment."""
        return np.maximum(np.array(self.segment_store_counts, dtype=np.float64), 1e-3)
