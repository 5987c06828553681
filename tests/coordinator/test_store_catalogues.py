"""What each store is told to serve."""

import random

import msgspec
import pytest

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
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.view import KnownSections
from tests.coordinator.harness import START_S, InMemoryCoordinator


def list_active_offers(coordinator, store_id, time_s=START_S):
    catalogue = decode_message(coordinator.download(store_id).view.catalogue, Catalogue)
    return [offer.offer_id for offer in catalogue.offers if offer.is_active(time_s)]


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


def test_store_of_the_release_gets_only_the_fields_that_it_knows():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(UpsertOffers((Offer("tea", segments=("rural",), prior_rate=0.1, max_view_age_s=60),)))
    coordinator.apply_change(SetCampaign(0, None, limits_offers=True))
    coordinator.apply_change(SetHoldout(("a",)))
    section = coordinator.state.get_store_catalogue(coordinator.state.accounts["a"], is_released_format=True)
    catalogue = msgspec.msgpack.decode(section.encoded)
    assert catalogue.keys() <= {"offers", "campaign_start_s", "campaign_end_s"}
    assert catalogue["offers"][0].keys() <= {"offer_id", "start_s", "is_paused"}


@pytest.mark.parametrize("fields", [None, {"is_paused": True}, {"segments": ("rural",)}, {"end_s": 100.0}])
def test_holdout_serves_the_other_offers_once_its_own_is_unavailable(fields):
    def list_active_ids(offers, time_s):
        catalogue = Catalogue((*offers, Offer("coffee"), Offer("cocoa", is_paused=True))).specialize("city", ("tea",))
        return [offer.offer_id for offer in catalogue.offers if offer.is_active(time_s)]

    assert list_active_ids([Offer("tea", end_s=100.0)], 99) == list_active_ids([Offer("tea")], 100) == ["tea"]
    assert list_active_ids([] if fields is None else [Offer("tea", **fields)], 100) == ["coffee"]


@pytest.mark.parametrize("seed", range(10))
def test_holdout_serves_the_other_offers_exactly_while_no_fixed_offer_is_active(seed):
    source, coordinator = random.Random(seed), InMemoryCoordinator()
    coordinator.apply_change(SetHoldout(("a",), ("tea", "cocoa")))
    for offer_id in ("tea", "cocoa"):
        start_s, end_s = (START_S + each for each in sorted(source.sample(range(-3, 18), 2)))
        coordinator.apply_change(UpsertOffers((Offer(offer_id, start_s=start_s, end_s=end_s),)))
    for _ in range(20):
        section = coordinator.state.get_store_catalogue(coordinator.state.accounts["a"])
        offers = msgspec.msgpack.decode(section.encoded, type=Catalogue).offers
        active_ids = [offer.offer_id for offer in offers if offer.is_active(coordinator.time_s)]
        assert active_ids == ["coffee"] or (active_ids and "coffee" not in active_ids)
        coordinator.advance_time(1)


@pytest.mark.parametrize(("version", "expected"), [("0.1.0", None), ("0.2.0", None), ("0.3.0", ["tea"])])
def test_fixed_offer_ids_go_only_to_versions_that_decode_them(version, expected):
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(SetHoldout(("a",), ("tea",)))
    reply = coordinator.call(VIEW_PATH, ViewRequest("a", KnownSections(), version))
    assert msgspec.msgpack.decode(reply.view.catalogue).get("fixed_offer_ids") == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="those releases know one period per offer")
@pytest.mark.parametrize("is_released_format", [False, True])
def test_offline_holdout_on_an_old_release_serves_other_offers_before_and_after_its_fixed_one(is_released_format):
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(SetHoldout(("a",), ("tea",)))
    coordinator.apply_change(UpsertOffers((Offer("tea", start_s=START_S + 10, end_s=START_S + 20),)))
    section = coordinator.state.get_store_catalogue(coordinator.state.accounts["a"], is_released_format)
    offers = decode_message(section.encoded, Catalogue).offers
    active_ids = [[each.offer_id for each in offers if each.is_active(START_S + delay_s)] for delay_s in (5, 15, 25)]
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
