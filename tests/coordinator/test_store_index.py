"""The index of the stores against a scan of their accounts, and the checks of changes that rely on it."""

import random

import pytest

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.consequences import list_consequences
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.limits import MIN_PERIOD_LIMIT
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile
from fedbandit.server.http import hash_token
from tests.coordinator.harness import START_S, InMemoryCoordinator

STORE_IDS, SEGMENTS, TAGS = "abcdefgh", ("city", "rural", "coast"), ("bakery", "fuel", "pharmacy")
TIME_ZONES = "", "Europe/Berlin", "Asia/Tokyo"


def create_enrolment(store_id, segment, time_zone="", tags=()):
    enrolment = changes.Enrolment(store_id, segment, hash_token(store_id), MIN_PERIOD_LIMIT)
    return changes.UpsertStores((enrolment,), {store_id: StoreProfile(time_zone, tags)})


def draw_names(source, names):
    return tuple(sorted(source.sample(names, source.randrange(3))))


@pytest.mark.parametrize("seed", range(10))
def test_index_agrees_with_the_accounts_after_every_change(seed):
    source, coordinator = random.Random(seed), InMemoryCoordinator()
    for _ in range(40):
        store_id, segment = source.choice(STORE_IDS), source.choice(SEGMENTS)
        enrolment = create_enrolment(store_id, segment, source.choice(TIME_ZONES), draw_names(source, TAGS))
        coordinator.apply_change(source.choice([enrolment, enrolment, changes.SetStoreToken(store_id, None)]))
        index, accounts = coordinator.state.get_store_index(), list(coordinator.state.accounts.values())
        profiles = {each.index: each.profile or EMPTY_PROFILE for each in accounts if each.token_hash}
        assert index.count_tags() == sum(len(each.profile.tags) for each in accounts if each.profile)
        assert sorted(index.list_time_zones()) == sorted({each.time_zone for each in profiles.values()})
        assert index.find_stores_without_time_zone().tolist() == [x for x in profiles if not profiles[x].time_zone]
        limits = [draw_names(source, names) for names in (SEGMENTS, TAGS, STORE_IDS)]
        offer = Offer("limited", segments=limits[0], tags=limits[1], store_ids=limits[2])
        assert index.select_stores(offer).tolist() == [
            each.index in profiles
            and offer.is_in_segment(each.segment)
            and not offer.limit_to_profile(each.store_id, profiles[each.index]).is_paused
            for each in accounts
        ]


class UnscannableList(list):
    def __iter__(self):
        raise AssertionError("the check has read every account")


@pytest.mark.parametrize(
    "change",
    [
        changes.UpsertOffers((Offer("flyer", tags=("fuel",), local_end_s=START_S + 10**6, print_cap=500),)),
        changes.UpdateOffers(("coffee",), is_paused=True),
        create_enrolment("new", "city", "Asia/Tokyo", ("fuel",)),
        create_enrolment("a", "rural", "Asia/Tokyo"),
    ],
    ids=["flyer", "recall", "enrolment", "move"],
)
def test_checks_of_the_weekly_changes_scan_no_accounts(change):
    coordinator = InMemoryCoordinator()
    for store_id in "ab":
        coordinator.apply_change(create_enrolment(store_id, "city", "Europe/Berlin", ("fuel",)))
    coordinator.apply_change(changes.UpsertOffers((Offer("coffee"), Offer("petrol", tags=("fuel",)))))
    coordinator.apply_change(changes.SetHoldout(("c",), ("tea",)))
    state = coordinator.state
    state.get_store_index()
    state.accounts.settings = UnscannableList(state.accounts.settings)
    check_new_change(state, change)
    assert not any(each.needs_confirmation for each in list_consequences(state, change))


def test_stores_with_equal_profiles_share_one_after_a_snapshot():
    coordinator = InMemoryCoordinator()
    for store_id, tags in zip("abc", [TAGS, TAGS, TAGS[:1]], strict=True):
        coordinator.apply_change(create_enrolment(store_id, "city", "Asia/Tokyo", tags))
    accounts = decode_state(coordinator.create_backup()).accounts
    assert accounts["a"].profile is accounts["b"].profile
    assert dict(accounts) == dict(coordinator.state.accounts)
