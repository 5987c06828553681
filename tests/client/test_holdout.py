"""A store of the holdout ignores what it has learned, and shares nothing."""

import random
from collections import Counter

import pytest

from fedbandit.coordinator.holdout.assignment import HoldoutDesign
from fedbandit.coordinator.operator_changes.changes import SetHoldout, UpsertOffers
from fedbandit.protocol.catalogue import Offer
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


def test_existing_system_gets_every_checkout_until_the_holdout_ends(store):
    set_holdout(store, (STORE_ID,))
    assert not store.client.select_offer(eligible_offer_ids=[]).uses_existing_system
    set_holdout(store, (STORE_ID,), (), HoldoutDesign(store.clock.true_s, uses_existing_system=True))
    store.link.is_down = True
    store.restart_after_crash()
    for decision in (store.client.select_offer(), store.client.select_offer(match_levels={"bread": 1})):
        assert decision.uses_existing_system and decision.offer_id is None
    assert [(each.offer_id, each.uses_existing_system) for each in store.client.select_offers(3)] == [(None, True)]
    store.link.is_down = False
    set_holdout(store, ())
    assert not (decision := store.client.select_offer(is_private=True)).uses_existing_system
    assert decision.offer_id == "bread"


def test_fixed_policy_serves_another_offer_only_to_a_customer_who_is_not_eligible_for_its_own(store):
    set_holdout(store, (STORE_ID,), ("cheese",))
    assert count_offers(store, 100) == {"cheese": 100}
    assert count_offers(store, 100, eligible_offer_ids=["bread"]) == {"bread": 100}
    assert count_offers(store, 100, eligible_offer_ids=["other"]) == {None: 100}
    rankings = {store.skip_time(601) or tuple(each.offer_id for each in store.client.get_ranking()) for _ in range(30)}
    assert rankings == {("cheese", "apple", "bread"), ("cheese", "bread", "apple")}
    assert [each.offer_id == "cheese" for each in store.client.select_offers(2)] == [True, False]


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_holdout_serves_the_other_offers_exactly_while_no_fixed_offer_is_active(tmp_path, seed, is_offline):
    """The checkouts are in the middle of each step, and the schedules' limits between the steps."""
    source, store, step_s = random.Random(seed), Store(Coordinator(ManualClock()), tmp_path), 700
    first_s = store.clock.true_s + step_s / 2
    schedules = {offer_id: range(*sorted(source.sample(range(-3, 18), 2))) for offer_id in ("apple", "cheese")}
    store.coordinator.apply_change(SetHoldout((STORE_ID,), tuple(schedules)))
    for offer_id, steps in schedules.items():
        offer = Offer(offer_id, start_s=first_s + step_s * steps.start, end_s=first_s + step_s * steps.stop)
        store.coordinator.apply_change(UpsertOffers((offer,)))
    with store.client:
        for step in range(20):
            store.skip_time(step_s)
            store.link.is_down = is_offline
            expected = {offer_id for offer_id, steps in schedules.items() if step in steps} or {"bread"}
            assert count_offers(store, 40).keys() == expected


@pytest.mark.parametrize("cap_name", ["print_cap", "redemption_cap"])
def test_other_offers_replace_a_fixed_offer_whose_quota_is_used(store, cap_name):
    store.coordinator.apply_change(UpsertOffers((Offer("cheese", **{cap_name: 20}),)))
    set_holdout(store, (STORE_ID,), ("cheese",))
    counts = Counter()
    for _ in range(300):
        counts[(decision := store.client.select_offer()).offer_id] += 1
        store.client.record_outcome(decision.decision_id, redeemed=True)
    assert None not in counts and counts["cheese"] <= 25 and min(counts["apple"], counts["bread"]) > 100


def test_other_offers_replace_a_blocked_fixed_offer(store):
    set_holdout(store, (STORE_ID,), ("cheese",))
    for blocklist_text, expected in (("cheese", {"apple", "bread"}), ("", {"cheese"})):
        (store.directory / "blocklist.txt").write_text(blocklist_text)
        store.run_for(1)
        assert count_offers(store, 100).keys() == expected


@pytest.mark.parametrize("limit_name", ["end_s", "max_view_age_s"])
def test_offline_holdout_serves_other_offers_before_and_after_a_postponed_fixed_offer(store, limit_name):
    now_s = store.clock.true_s
    limit = {limit_name: 2_000 + (now_s if limit_name == "end_s" else 0)}
    store.coordinator.apply_change(SetHoldout((STORE_ID,), ("cheese",)))
    store.coordinator.apply_change(UpsertOffers((Offer("cheese", start_s=now_s + 1_000, **limit),)))
    store.skip_time(100)
    store.link.is_down = True
    store.restart_after_crash()
    for expected in ({"apple", "bread"}, {"cheese"}, {"apple", "bread"}):
        assert count_offers(store, 100).keys() == expected
        store.skip_time(1_100)
