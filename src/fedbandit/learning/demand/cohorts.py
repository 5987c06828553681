"""Cohorts of securely aggregated increments: when to close one, and how it enters the evidence table."""

from dataclasses import dataclass

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, EvidenceTable, create_evidence_table
from fedbandit.privacy.budget import compute_cohort_noise_factor


@dataclass(frozen=True, slots=True)
class CohortRule:
    """Close a segment's cohort when it has `size` increments, or when its oldest one has waited `deadline_s`."""

    size: int
    deadline_s: float


SINGLE_STORE_RULE = CohortRule(1, 0.0)


def pool_cohort_rows(rows: EvidenceTable) -> EvidenceTable:
    """Return one row per offer, in ascending order of the offer numbers, for the rows of one segment's cohort.

    The caller sets the noised values, which are sums of those in `rows`. The noise is that of the smallest costs. A
    row that covers a single increment keeps its store and slot, so that the estimator can check its assignment.
    """
    numbers, first, offers, member_counts = np.unique(
        rows["offer_number"], return_index=True, return_inverse=True, return_counts=True
    )
    weight = rows["decision_count"] + 1e-9
    total_weight = np.bincount(offers, weight)

    def average_column(name: str) -> FloatArray:
        return np.asarray(np.bincount(offers, weight / total_weight[offers] * rows[name]))

    return create_evidence_table(
        store_index=np.where(member_counts == 1, rows["store_index"][first], COHORT_STORE_INDEX),
        slot_id=np.where(member_counts == 1, rows["slot_id"][first], 0),
        segment_index=rows["segment_index"][first],
        offer_number=numbers,
        **{name: average_column(name) for name in ("time_s", "wait_s", "checkouts_per_day", "keyless_share")},
        **{name: np.bincount(offers, rows[name]) for name in ("decision_count", "noised_count", "noised_sum")},
        count_cost=rows["count_cost"].min(),
        sum_cost=rows["sum_cost"].min(),
        effective_store_count=total_weight**2 / np.bincount(offers, weight**2),
        noise_variance_factor=compute_cohort_noise_factor(member_counts.astype(float)),
    )
