import pytest

from fedbandit.learning.demand.cohorts import pool_cohort_rows
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, create_evidence_table
from fedbandit.privacy.budget import COHORT_NOISE_DRAW_COUNT, STORE_NOISE_SHARE


def test_a_cohort_has_one_row_per_offer():
    rows = create_evidence_table(
        store_index=[7, 7, 9],
        slot_id=[48, 48, 80],
        wait_s=[5, 5, 9],
        keyless_share=[0.5, 0.5, 0],
        offer_number=[5, 2, 5],
        time_s=[10, 10, 50],
        decision_count=[30, 20, 10],
        noised_sum=[3, 2, -1],
        count_cost=[10, 10, 8],
        sum_cost=[90, 90, 95],
    )
    alone, pooled = pool_cohort_rows(rows)
    assert (alone["offer_number"], alone["store_index"], alone["effective_store_count"]) == (2, 7, 1)
    assert (pooled["store_index"], pooled["decision_count"], pooled["noised_sum"]) == (COHORT_STORE_INDEX, 40, 2)
    assert (pooled["count_cost"], pooled["sum_cost"]) == (8, 90)
    assert pooled["time_s"] == pytest.approx(20)
    assert pooled["effective_store_count"] == pytest.approx(40**2 / (30**2 + 10**2))
    assert pooled["noise_variance_factor"] == pytest.approx(COHORT_NOISE_DRAW_COUNT + 2 * STORE_NOISE_SHARE)
    assert (alone["slot_id"], alone["wait_s"], alone["keyless_share"]) == (48, 5, 0.5)
    assert (pooled["wait_s"], pooled["keyless_share"]) == pytest.approx((6, 0.375))
