"""Cohorts of securely aggregated increments: when to close one, and how it enters the evidence table."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.evidence import COHORT_STORE_INDEX, EvidenceTable, create_evidence_table
from fedbandit.learning.observations import sum_by_index

COHORT_NOISE_DRAW_COUNT = 2
"""The aggregator and the coordinator each add the full noise to every sum of a cohort."""
STORE_NOISE_SHARE = 0.01
"""The part of the full noise variance that each store adds before masking."""
INITIAL_POOLED_STORE_COUNT = 2.0  # The prior, which counts as one row of this many stores.
POOLING_ROWS_PER_SEGMENT = 30  # The newest rows that the estimate of the pooled stores reads.


@dataclass(frozen=True, slots=True)
class CohortRule:
    """Close a segment's cohort when it has `size` increments, or when its oldest one has waited `deadline_s`."""

    size: int
    deadline_s: float


def pool_cohort_rows(rows: EvidenceTable) -> EvidenceTable:
    """Return one row per offer, in ascending order of the offer numbers, for the rows of one segment's cohort.

    The caller sets the noised values, which are sums of those in `rows`. The noise is that of the smallest costs. A
    row that covers a single store keeps its index, so that the store's rows can still be compared with each other.
    """
    numbers, first, offer, store_count = np.unique(
        rows["offer_number"], return_index=True, return_inverse=True, return_counts=True
    )
    weight = rows["decision_count"] + 1e-9
    total_weight = sum_by_index(offer, weight)
    return create_evidence_table(
        store_index=np.where(store_count == 1, rows["store_index"][first], COHORT_STORE_INDEX),
        sequence=rows["sequence"][first],
        segment_index=rows["segment_index"][first],
        offer_number=numbers,
        time_s=sum_by_index(offer, weight * rows["time_s"]) / total_weight,
        **{name: sum_by_index(offer, rows[name]) for name in ("decision_count", "noised_count", "noised_sum")},
        count_cost=rows["count_cost"].min(),
        sum_cost=rows["sum_cost"].min(),
        checkouts_per_day=sum_by_index(offer, rows["checkouts_per_day"].astype(np.float64)) / store_count,
        effective_store_count=total_weight**2 / sum_by_index(offer, weight**2),
        noise_variance_factor=COHORT_NOISE_DRAW_COUNT + STORE_NOISE_SHARE * store_count,
    )


def estimate_pooled_store_counts(table: EvidenceTable, segment_count: int) -> FloatArray:
    """Return, by segment, the stores in the row that a store's evidence has lately ended up in, on average."""
    rows = table[-POOLING_ROWS_PER_SEGMENT * segment_count :]
    segment, size = rows["segment_index"].astype(np.intp), rows["effective_store_count"].astype(np.float64)
    square_sum, size_sum = (sum_by_index(segment, values, segment_count)[:segment_count] for values in (size**2, size))
    return (square_sum + INITIAL_POOLED_STORE_COUNT**2) / (size_sum + INITIAL_POOLED_STORE_COUNT)
