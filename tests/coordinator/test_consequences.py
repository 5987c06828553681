"""No import or change of the campaign stops an offer in a store, or lists an unserved one, without confirmation."""

import random

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.consequences import (
    UnconfirmedChangeError,
    check_consequences,
    compute_consequence_digest,
    list_consequences,
)
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile
from tests.coordinator.harness import START_S, InMemoryCoordinator

NOW_S = START_S + 100 * DAY_S
PROFILES = {"a": StoreProfile("Asia/Tokyo", ("deli",)), "c": StoreProfile("America/Denver", ("fuel",))}
FILE_FIELDS = ("is_paused", "payload")
"""The `copied_fields` of a flyer with dates."""


def create_offer(start_day, end_day, offer_id="tea", **fields):
    return Offer(offer_id, start_s=NOW_S + start_day * DAY_S, end_s=NOW_S + end_day * DAY_S, **fields)


def create_coordinator(*offers):
    coordinator = InMemoryCoordinator()
    coordinator.advance_time(NOW_S - START_S)
    enrolments = (changes.Enrolment("a", "city", None, None), changes.Enrolment("c", "rural", None, None))
    coordinator.apply_change(changes.UpsertStores(enrolments, PROFILES))
    coordinator.apply_change(changes.SetStoreToken("b", None))
    coordinator.apply_change(changes.UpsertOffers(offers, retires_others=True))
    return coordinator


def list_refusals(coordinator, change):
    return [each.message for each in list_consequences(coordinator.state, change) if each.needs_confirmation]


def import_offers(*offers, **fields):
    return changes.UpsertOffers(offers, **{"copied_fields": FILE_FIELDS} | fields)


def import_store(store_id, segment, **fields):
    profiles = {store_id: replace(PROFILES[store_id], **fields)} if fields else {}
    return changes.UpsertStores((changes.Enrolment(store_id, segment, None, None),), profiles)


def list_served_pairs(state, time_s):
    return {
        (store_id, offer.offer_id)
        for store_id, account in state.accounts.items()
        if account.token_hash
        for offer in state.catalogue.specialize(account.segment)
        .limit_to_profile(store_id, account.profile or EMPTY_PROFILE)
        .offers
        if offer.is_active(time_s)
    }


RUNNING = create_offer(-3, 4)
UNDATED = Offer("tea", end_s=NOW_S + 4 * DAY_S)


@pytest.mark.parametrize(
    ("listed", "change", "expected"),
    [
        (RUNNING, import_offers(create_offer(4, 11)), "stop until their new start"),
        (RUNNING, import_offers(create_offer(-10, -3)), "stop now"),
        (RUNNING, import_offers(create_offer(-10, 1)), "end sooner"),
        (RUNNING, import_offers(create_offer(-3, -1)), "stop now"),
        (RUNNING, import_offers(create_offer(-3, -1, value=2.0), create_offer(0, 7, "jam")), "stop now"),
        (create_offer(4, 11), import_offers(create_offer(10, 17)), "lose their planned period"),
        (Offer("tea", local_end_s=NOW_S + DAY_S), import_store("a", "city", time_zone=""), "lose their time zone"),
        (UNDATED, import_offers(replace(UNDATED, end_s=NOW_S - DAY_S)), "stop now"),
        (create_offer(4, 11), import_offers(create_offer(11, 18)), "lose their planned period"),
        (create_offer(-10, -3, is_paused=True), import_offers(create_offer(0, 7, is_paused=True)), "still paused"),
        (RUNNING, import_offers(replace(RUNNING, segments=("city",), tags=("fuel",))), "no store serves"),
        (RUNNING, import_offers(replace(RUNNING, store_ids=("b",))), "no store serves"),
        (create_offer(0, 1, "jam"), import_offers(create_offer(-9, -2)), "have ended"),
        (RUNNING, import_offers(create_offer(4, 11, "jam"), retires_others=True), "retired now"),
        (RUNNING, changes.SetCampaign(NOW_S + 4 * DAY_S, None, True), "before the campaign's new start"),
        (RUNNING, changes.SetCampaign(0.0, NOW_S - 9 * DAY_S, True), "end has passed"),
        (create_offer(4, 11), changes.SetCampaign(0.0, NOW_S + DAY_S, True), "outside its new dates"),
        (replace(RUNNING, segments=("rural",)), import_store("c", "country"), "lose their last store"),
        (replace(RUNNING, tags=("deli",)), import_store("a", "city", tags=()), "lose their last store"),
    ],
)
def test_harmful_change_is_refused_with_its_offers(listed, change, expected):
    coordinator = create_coordinator(listed)
    (message,) = list_refusals(coordinator, change)
    assert expected in message and "'tea'" in message
    consequences = list_consequences(coordinator.state, change)
    for confirmation in (False, "", "the digest of other consequences"):
        with pytest.raises(UnconfirmedChangeError, match="--confirm"):
            check_consequences(consequences, confirmation)
    check_consequences(consequences, True)
    check_consequences(consequences, compute_consequence_digest(consequences))


@pytest.mark.parametrize(
    ("listed", "change"),
    [
        (RUNNING, changes.UpdateOffers(("tea",), is_paused=True)),
        (RUNNING, changes.RetireOffers(("tea",))),
        (RUNNING, changes.UpsertOffers((replace(RUNNING, is_paused=True),))),
        (RUNNING, import_offers(create_offer(-3, 11))),
        (RUNNING, import_offers(create_offer(-3, 1))),
        (RUNNING, import_offers(create_offer(-3, 0))),
        (RUNNING, import_offers(create_offer(-3, -1), create_offer(0, 7, "jam"))),
        (RUNNING, import_offers(create_offer(0, 7))),
        (RUNNING, import_offers(create_offer(4, 11, "jam"))),
        (RUNNING, import_offers(create_offer(0, 7, "jam"), retires_others=True)),
        (UNDATED, import_offers(replace(UNDATED, end_s=NOW_S - DAY_S), copied_fields=("name", "value"))),
        (RUNNING, import_offers(create_offer(-3, 1, value=2.0), copied_fields=("name", "start_s"))),
        (create_offer(4, 11), import_offers(create_offer(5, 12))),
        (create_offer(-10, -3), import_offers(create_offer(4, 11))),
        (create_offer(-10, -3), import_offers(create_offer(-10, -3, name="Corrected"))),
        (replace(RUNNING, is_paused=True), import_offers(replace(RUNNING, is_paused=True, name="Corrected"))),
        (replace(RUNNING, tags=("deli", "fuel")), import_store("a", "city", tags=())),
        (replace(RUNNING, tags=("deli",)), import_store("a", "town")),
        (create_offer(-10, -3, tags=("deli",)), import_store("a", "city", tags=())),
        (RUNNING, changes.SetCampaign(0.0, NOW_S + DAY_S, True)),
        (RUNNING, changes.SetCampaign(0.0, NOW_S - 1, True)),
        (RUNNING, changes.SetCampaign(NOW_S + 10, NOW_S + 90 * DAY_S, True)),
    ],
)
def test_pause_retirement_earlier_end_and_the_remedies_are_one_step(listed, change):
    assert list_refusals(create_coordinator(listed), change) == []


@pytest.mark.parametrize(
    ("listed", "imported", "is_refused"),
    [
        (create_offer(-3, 4, "jam"), [create_offer(-3, 11, "jam"), create_offer(4, 11, "soap")], True),
        (create_offer(-10, -3, "jam"), [create_offer(-10, -3, "jam")], True),
        (create_offer(4, 11, "jam"), [create_offer(4, 11, "jam", value=2.0)], True),
        (create_offer(-3, 4, "jam"), [create_offer(-3, 4, "jam")], False),
        (create_offer(-7, 1, "jam"), [create_offer(0, 7, "jam"), create_offer(3, 7, "soap")], False),
    ],
)
def test_file_of_another_period_does_not_retire_the_running_offers(listed, imported, is_refused):
    refusals = list_refusals(create_coordinator(RUNNING, listed), import_offers(*imported, retires_others=True))
    assert ["retired now" in each and "'tea'" in each for each in refusals] == [True] * is_refused


def draw_offer(random_source, offer_id):
    start_s = NOW_S + random_source.randrange(-40, 40) * 3 * HOUR_S
    end_s = start_s + random_source.randrange(1, 60) * 3 * HOUR_S
    names = random_source.choice((("start_s", "end_s"), ("local_start_s", "local_end_s")))
    return Offer(offer_id, **dict(zip(names, (start_s, end_s), strict=True)))


@pytest.mark.parametrize("seed", range(10))
def test_unconfirmed_change_stops_no_offer_and_schedules_no_unserved_one(seed):
    random_source, accepted_count = random.Random(seed), 0
    for _ in range(40):
        old, new, campaign = (draw_offer(random_source, "tea") for _ in range(3))
        coordinator = create_coordinator(old)
        campaign_change = changes.SetCampaign(campaign.start_s or campaign.local_start_s, campaign.end_s, True)
        if random_source.random() < 0.3:
            coordinator.apply_change(campaign_change)
        is_import = random_source.random() < 0.7
        change = import_offers(new) if is_import else campaign_change
        has_same_start = (old.start_s, old.local_start_s) == (new.start_s, new.local_start_s)
        if list_refusals(coordinator, change) or (is_import and has_same_start):
            continue
        accepted_count += 1
        before = list_served_pairs(coordinator.state, NOW_S)
        coordinator.apply_change(change)
        assert before <= list_served_pairs(coordinator.state, NOW_S)
        if is_import:
            assert any(list_served_pairs(coordinator.state, NOW_S + hour * HOUR_S) for hour in range(320))
    assert accepted_count > 5
