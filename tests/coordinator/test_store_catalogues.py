"""What each store is told to serve."""

import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    RetireOffers,
    SetCampaign,
    SetHoldout,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.store_catalogues import CatalogueEncoder
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import WHOLE_CATALOGUE_FORMAT, convert_catalogue, encode_catalogue
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import InputError
from tests.coordinator.harness import START_S, InMemoryCoordinator


def list_preferred_ids(catalogue, time_s):
    active_ids = [offer.offer_id for offer in catalogue.offers if offer.is_active(time_s)]
    return [each for each in active_ids if each in catalogue.fixed_offer_ids] or active_ids


def list_active_offers(coordinator, store_id, time_s=START_S):
    return list_preferred_ids(decode_message(coordinator.download(store_id).view.catalogue, Catalogue), time_s)


def test_offer_is_served_only_in_its_segments():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(UpsertOffers((Offer("tea", segments=("rural",)),)))
    assert list_active_offers(coordinator, "a") == ["coffee", "cocoa"]
    assert list_active_offers(coordinator, "c") == ["tea", "coffee", "cocoa"]
    revision = coordinator.state.catalogue_revision
    coordinator.apply_change(UpsertStores((Enrolment("a", "rural", None, None),)))
    assert list_active_offers(coordinator, "a") == ["tea", "coffee", "cocoa"]
    assert coordinator.state.catalogue_revision > revision


@pytest.mark.parametrize(
    ("offer", "message"),
    [
        (Offer("tea", segments=("City",)), "no store is in the segment 'City'"),
        (Offer("tea", outcome_window_s=2e7), "limit"),
    ],
)
def test_new_offer_is_checked_but_a_logged_one_is_applied(offer, message):
    coordinator = InMemoryCoordinator()
    with pytest.raises(InputError, match=message):
        check_new_change(coordinator.state, UpsertOffers((offer,)))
    assert coordinator.apply_change(UpsertOffers((offer,))).updated_count == 1
    check_new_change(coordinator.state, UpsertOffers((offer,)))


def test_offers_are_served_only_within_the_campaign():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(UpsertOffers((Offer("tea", end_s=150), Offer("coffee", start_s=200))))
    coordinator.apply_change(SetCampaign(100, 200, limits_offers=True))
    assert [list_active_offers(coordinator, "a", time_s) for time_s in (99, 100, 199, 200)] == [
        [],
        ["tea", "cocoa"],
        ["cocoa"],
        [],
    ]
    coordinator.apply_change(SetCampaign(100, 300, limits_offers=True))
    assert list_active_offers(coordinator, "a", 250) == ["coffee", "cocoa"]


def test_holdout_serves_its_offers_until_it_ends():
    coordinator = InMemoryCoordinator()
    assert "'x' is unknown" in coordinator.apply_change(SetHoldout(("a", "x")))
    coordinator.apply_change(SetHoldout(("a",), ("tea",)))
    coordinator.restore_backup(coordinator.create_backup())
    assert [len(list_active_offers(coordinator, store_id)) for store_id in "ab"] == [1, 3]
    coordinator.apply_change(SetHoldout(()))
    assert len(list_active_offers(coordinator, "a")) == 3


@pytest.mark.parametrize("fields", [None, {"is_paused": True}, {"segments": ("rural",)}, {"end_s": 100.0}])
def test_holdout_serves_the_other_offers_once_its_own_is_unavailable(fields):
    def list_active_ids(offers, time_s):
        catalogue = Catalogue((*offers, Offer("coffee"), Offer("cocoa", is_paused=True)))
        return list_preferred_ids(catalogue.limit_to_store("city", ("tea",)), time_s)

    assert list_active_ids([Offer("tea", end_s=100.0)], 99) == list_active_ids([Offer("tea")], 100) == ["tea"]
    assert list_active_ids([] if fields is None else [Offer("tea", **fields)], 100) == ["coffee"]


def test_offline_holdout_serves_other_offers_before_and_after_its_fixed_one():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(SetHoldout(("a",), ("tea",)))
    coordinator.apply_change(UpsertOffers((Offer("tea", start_s=START_S + 10, end_s=START_S + 20),)))
    active_ids = [list_active_offers(coordinator, "a", START_S + delay_s) for delay_s in (5, 15, 25)]
    assert active_ids == [["coffee", "cocoa"], ["tea"], ["coffee", "cocoa"]]


@pytest.mark.parametrize(
    ("recall", "reversal", "expected_ids"),
    [
        (UpsertOffers((Offer("tea", is_paused=True),)), UpsertOffers((Offer("tea"),)), []),
        (SetCampaign(0, 1, limits_offers=True), SetCampaign(0, None), []),
        (RetireOffers(("soap",)), UpsertOffers((Offer("soap", segments=("city",)),)), ["c"]),
        (SetHoldout(("a",), ("tea",)), SetHoldout(()), ["b", "c"]),
        (SetHoldout(("a",), ("tea",)), SetHoldout(("a",)), ["b", "c"]),
        (*(UpsertStores((Enrolment("a", each, None, None),)) for each in ("rural", "city")), ["b", "c"]),
    ],
)
def test_confirmation_does_not_count_again_after_an_unreported_change(recall, reversal, expected_ids):
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(UpsertOffers((Offer("soap", segments=("city",)),)))
    coordinator.apply_change(recall)
    state = coordinator.state
    tags = {store_id: state.get_store_catalogue(account).tag for store_id, account in state.accounts.items()}
    coordinator.apply(Tick("replica", 1, state.time_ms, tuple(tags), new_catalogue_tags=tags))
    coordinator.apply_change(reversal)
    coordinator.apply_change(recall)
    assert [each.store_id for each in state.accounts.values() if state.has_current_catalogue(each)] == expected_ids


drawn_offers = st.lists(
    st.fixed_dictionaries(
        {},
        optional={
            "segments": st.sampled_from([("city",), ("rural",), ("city", "rural")]),
            "is_paused": st.booleans(),
            "value": st.sampled_from([1.0, 2.0]),
            "end_s": st.sampled_from([50.0, 150.0]),
            "local_end_s": st.just(1e6),
            "tags": st.just(("deli",)),
            "print_cap": st.just(5),
            "payload": st.text(max_size=3),
        },
    ),
    max_size=20,
).map(lambda rows: tuple(Offer(f"thé-{index}", index, **fields) for index, fields in enumerate(rows)))


@given(st.lists(st.tuples(drawn_offers, st.booleans()), max_size=3))
def test_shared_offers_give_the_bytes_of_a_separate_encoding(drawn):
    encoder = CatalogueEncoder()
    for offers, limits_offers in drawn:
        catalogue = Catalogue(offers, 100.0, 200.0, limits_offers, level_lifts=(1.0, 2.0), utc_offsets_s=(0.0, 0.0))
        roles = (None, False), (("thé-0",), False), ((), True)
        for segment, (holdout_ids, uses_existing_system) in itertools.product(("city", "rural", "coast"), roles):
            expected = catalogue.limit_to_store(segment, holdout_ids)
            expected = expected.limit_to_existing_system() if uses_existing_system else expected
            result = encoder.encode_for_store(catalogue, segment, holdout_ids, uses_existing_system)
            assert result.encoded == encode_catalogue(expected)
            assert result.encode_format_1() == convert_catalogue(result.encoded, WHOLE_CATALOGUE_FORMAT)
            assert result.find_served_offers().tolist() == [not offer.is_paused for offer in expected.offers]
