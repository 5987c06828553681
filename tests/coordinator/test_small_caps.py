"""A small redemption cap goes to fewer stores, which are the same in every tranche."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.learning.quotas import compute_ranks, find_max_rank
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.server.http import hash_token
from tests.coordinator.harness import BUDGET, START_S
from tests.coordinator.test_grants import Chain

STORE_IDS = [*"abc", *(f"store-{index}" for index in range(37))]
LATE = Offer("tea", redemption_cap=200, end_s=START_S + 7 * DAY_S, outcome_window_s=28 * DAY_S)


def grant_whole_cap(offer, store_ids=STORE_IDS, rate=4_096):
    """Return the print and redemption quotas of `store_ids`. The other stores never connect."""
    chain = Chain(offer)
    enrolments = tuple(changes.Enrolment(each, "city", hash_token(each), BUDGET) for each in STORE_IDS[3:])
    chain.apply_change(changes.UpsertStores(enrolments))
    for duration_s in (0, DAY_S / 2, DAY_S, 2.5 * DAY_S):
        chain.advance_time(duration_s)
        for store_id in store_ids:
            chain.download_quota(store_id, rate, is_settled=False)
        chain.grant_quotas()
    quotas = np.array([chain.download_quota(store_id, rate) for store_id in store_ids]).T
    assert tuple(quotas.sum(axis=1)) == chain.granted_counts == (offer.print_cap or 0, offer.redemption_cap)
    return quotas


@pytest.mark.parametrize(
    ("fields", "rate", "store_count"),
    [
        ({}, 4_096, 5),
        ({"redemption_cap": 1}, 4_096, 1),
        ({"redemption_cap": 1_600}, 4_096, 40),
        ({"outcome_window_s": 7 * DAY_S}, 4_096, 20),
        ({"outcome_window_s": 30.0}, 4_096, 40),
        ({"end_s": None}, 4_096, 40),
        ({}, 512, 11),
    ],
)
def test_late_redemptions_concentrate_a_small_cap_as_far_as_the_traffic_allows(fields, rate, store_count):
    assert np.count_nonzero(grant_whole_cap(replace(LATE, **fields), rate=rate)[1]) == store_count


def test_print_quotas_go_to_the_stores_with_a_redemption_quota():
    prints, redemptions = grant_whole_cap(replace(LATE, print_cap=4_000, redemption_cap=20, outcome_window_s=30.0))
    assert redemptions[prints > 0].all()


def test_part_of_the_stores_that_never_connect_is_reclaimed_exactly():
    assert grant_whole_cap(replace(LATE, print_cap=4_000), STORE_IDS[::3])[1].sum() == 200


@given(st.integers(0, 2**40), st.integers(1, 200), st.integers(1, 10_000), st.floats(1.01, 40))
def test_selected_stores_have_the_minimum_quota_on_average(offer_number, store_count, cap, min_quota):
    ranks = compute_ranks(np.array([offer_number], np.uint64), np.arange(store_count, dtype=np.uint64))
    selected_count = np.count_nonzero(ranks <= find_max_rank(ranks, cap, min_quota))
    assert selected_count == pytest.approx(np.clip(cap / min_quota - 0.5, 1, store_count), abs=0.5001)


def test_offers_select_independent_stores():
    ranks = compute_ranks(np.arange(400, dtype=np.uint64)[:, None], np.arange(100, dtype=np.uint64))
    assert np.abs((ranks < 0.25).sum(axis=0) - 100).max() < 40
