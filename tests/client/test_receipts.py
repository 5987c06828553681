"""Several coupons for one checkout."""

import functools

import pytest

from fedbandit import OutcomeResult
from fedbandit.protocol.errors import InputError
from tests.client.harness import OFFER_IDS, Coordinator, FixedPlanner, ManualClock, Store
from tests.client.test_running_time import REFRESH_CALL, record_calls


def list_offer_ids(decisions):
    return [decision.offer_id for decision in decisions]


def create_trained_store(directory, favourite_id):
    """Return a store whose earlier customers redeemed only `favourite_id`, and which shares "apple" from now on."""
    planner = FixedPlanner(0)
    store = Store(Coordinator(ManualClock()), directory, create_planner=lambda: planner)
    for offer_id in OFFER_IDS:
        store.serve_customers(200, eligible_offer_ids=[offer_id], redeemed=offer_id == favourite_id)
    store.run_for(20)
    assert list_offer_ids(store.client.select_offers(2))[0] == favourite_id
    planner.decision_count = 4
    store.run_for(1)
    return store


@pytest.mark.parametrize("eligible_offer_ids", [None, ["apple", "cheese"], ["bread", "cheese", "other"], []])
def test_receipt_has_distinct_eligible_offers_and_is_one_checkout(store, eligible_offer_ids):
    expected = sorted(set(OFFER_IDS if eligible_offer_ids is None else eligible_offer_ids) - {"other"})
    for _ in range(6):
        decisions = store.client.select_offers(count=4, eligible_offer_ids=eligible_offer_ids)
        assert sorted(list_offer_ids(decisions)) == expected
        assert all(store.client.record_outcome(each.coupon_code, True) is OutcomeResult.RECORDED for each in decisions)
    assert (store.status.decision_count, store.status.shared_decision_count) == (6, 4)


@pytest.mark.parametrize("count", [0, 11, 2.0, True, None, ["apple"]])
def test_invalid_count_changes_nothing(store, count):
    with pytest.raises(InputError, match="count must be"):
        store.client.select_offers(count)
    assert store.status.decision_count == 0


def test_only_one_coupon_of_a_receipt_enters_the_increment(store):
    for _ in range(4):
        for decision in store.client.select_offers(3):
            store.client.record_outcome(decision.decision_id, True)
    store.skip_time(601)
    (increment,) = store.link.list_increments()
    assert (increment.offer_ids, list(increment.unpack_values())) == (("apple",), [(4, 4)])


def test_earlier_outcomes_do_not_reach_an_increment_through_competing_coupons(tmp_path):
    """These customers redeem "apple" unless "cheese" is on the same receipt."""
    increments = []
    for favourite_id in ("bread", "cheese"):
        store = create_trained_store(tmp_path / favourite_id, favourite_id)
        for _ in range(4):
            first, second = store.client.select_offers(2)
            store.client.record_outcome(first.decision_id, second.offer_id != "cheese")
        assert set(list_offer_ids(store.client.select_offers(2))) >= {favourite_id}
        store.skip_time(601)
        increments.append(store.link.list_increments())
    assert increments[0] == increments[1] != []


def test_refreshes_and_padding_do_not_depend_on_a_receipts_eligibility(tmp_path):
    traces = []
    for eligible_offer_ids in (None, ()):
        store = Store(Coordinator(ManualClock()), tmp_path / str(eligible_offer_ids))
        traces.append([])
        for _ in range(30):
            for _ in range(10):
                store.client.select_offers(3, eligible_offer_ids)
            calls = record_calls(functools.partial(store.run_for, 1))
            traces[-1].append((calls.count(REFRESH_CALL), store.client._engine.padding_end_s))
    assert traces[0] == traces[1]
    assert any(refresh_count for refresh_count, _ in traces[0])
