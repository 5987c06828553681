"""A store of the holdout ignores what it has learned, and shares nothing."""

from collections import Counter

import pytest

from fedbandit.coordinator.changes import SetHoldout
from tests.client.harness import OFFER_IDS, STORE_ID, Coordinator, ManualClock, Store


@pytest.fixture
def store(tmp_path):
    store = Store(Coordinator(ManualClock()), tmp_path)
    for offer_id in OFFER_IDS:
        store.serve_customers(300, redeemed=offer_id == "bread", eligible_offer_ids=[offer_id])
    store.skip_time(601)
    yield store
    store.client.close()


def set_holdout(store, *arguments):
    store.coordinator.apply_change(SetHoldout(*arguments))
    store.skip_time(601)


def count_offers(store, count, **arguments):
    return Counter(store.client.select_offer(**arguments).offer_id for _ in range(count))


def test_uniform_policy_holds_across_a_restart_and_ends(store):
    set_holdout(store, (STORE_ID,))
    store.restart_after_crash()
    shared_count = store.status.shared_decision_count
    assert count_offers(store, 3_000) == pytest.approx(dict.fromkeys(OFFER_IDS, 1_000), abs=4 * 26)
    assert count_offers(store, 100, eligible_offer_ids=["apple", "cheese", "other"]).keys() == {"apple", "cheese"}
    assert {store.client.select_offers(2)[1].offer_id for _ in range(100)} == set(OFFER_IDS)
    assert len({store.skip_time(601) or store.client.get_ranking()[0].offer_id for _ in range(30)}) == 3
    assert store.status.shared_decision_count == shared_count
    set_holdout(store, ())
    assert store.client.get_ranking()[0].offer_id == "bread"


def test_fixed_policy_serves_its_offer_or_none(store):
    set_holdout(store, (STORE_ID,), ("cheese",))
    assert count_offers(store, 100) == {"cheese": 100}
    assert count_offers(store, 100, eligible_offer_ids=["bread"]) == {None: 100}
    assert [offer.offer_id for offer in store.client.get_ranking()] == ["cheese"]
