"""Offers that are limited to tags or store IDs, or have local dates, in the coordinator's state and results."""

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.admin.change_parts import split_change
from fedbandit.coordinator.admin.handlers import decode_change_request
from fedbandit.coordinator.admin.schema import ChangeRequest
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.results.runs import decode_runs
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.store_profile import StoreProfile, compute_utc_offsets
from tests.coordinator.harness import InMemoryCoordinator
from tests.coordinator.test_late_settings import apply_around_restore
from tests.coordinator.test_results import DAY_S, Chain, get_day_start_s
from tests.expected_failures import guard_setup


def build_profiles(store_ids, segment="city", **fields):
    enrolments = tuple(changes.Enrolment(each, segment, None, None) for each in store_ids)
    return changes.UpsertStores(enrolments, dict.fromkeys(store_ids, StoreProfile(**fields)))


tag_lists = st.lists(st.sampled_from("xyz"), max_size=2).map(tuple)
store_ids = st.sampled_from("abcd")
steps = (
    st.just(changes.UpsertStores((changes.Enrolment("d", "coast", bytes(32), 10**9),)))
    | st.builds(build_profiles, st.sets(store_ids), st.sampled_from(["city", "rural"]), tags=tag_lists)
    | st.builds(changes.SetStoreToken, store_ids, st.sampled_from([None, bytes(32)]))
    | st.builds(
        lambda tags, ids: changes.UpsertOffers((Offer("tea", tags=tags, store_ids=tuple(ids)),)),
        tag_lists,
        st.lists(store_ids),
    )
)


@given(st.lists(steps, max_size=8))
def test_served_shares_follow_every_change_and_a_snapshot(drawn):
    coordinator = InMemoryCoordinator()
    for change in drawn:
        coordinator.apply_change(change)
        state, is_served = coordinator.state, {}
        (tea,) = (offer for offer in state.catalogue.offers if offer.offer_id == "tea")
        for account in (each for each in state.accounts.values() if each.token_hash):
            served = tea.limit_to_profile(account.store_id, account.profile or StoreProfile())
            is_served.setdefault(account.segment, []).append(not served.is_paused)
        shares = tuple(sorted((name, sum(each) / len(each)) for name, each in is_served.items() if any(each)))
        assert state.get_served_shares() == ({"tea": shares} if tea.has_store_limit else {})
    assert decode_state(coordinator.create_backup()).get_served_shares() == coordinator.state.get_served_shares()


def test_offer_of_few_stores_has_its_rate_and_counts_by_their_share():
    chain = Chain(offers=[Offer("cocoa", store_ids=("a", *map(str, range(19))))])
    chain.add_rows(0, {"cocoa": 0.6}, range(3, 22))
    chain.add_rows(0, {"tea": 0.3, "coffee": 0.2}, range(22, 100))
    chain.advance_time(DAY_S)
    chain.run_estimator()
    recorded = chain.get_recorded(campaign=1, end_s=get_day_start_s(1))
    for query in ({}, {"campaign": 1}):
        estimates, (gain,) = chain.get_estimates(**query), chain.get_gains(campaign=1)
        assert estimates["cocoa"].rate_lower < 0.6 < estimates["cocoa"].rate_upper
        assert (estimates["tea"].rank, estimates["cocoa"].rank) == (1, 3)
        assert gain.leading_value == pytest.approx(0.2 * 0.6 + 0.8 * 0.3, rel=0.1)
    chain.apply_change(changes.UpsertOffers((Offer("cocoa"),)))
    chain.run_estimator()
    assert chain.get_recorded(campaign=1, end_s=get_day_start_s(1)) == recorded


def test_local_dates_are_recorded_from_the_first_start_to_the_last_end():
    chain, start_s = Chain(day_count=4), get_day_start_s(1)
    offsets_s = compute_utc_offsets(["America/Bogota", "America/Phoenix"], start_s)
    chain.apply_change(replace(build_profiles("a", time_zone="America/Bogota"), utc_offsets_s=offsets_s))
    chain.apply_change(changes.UpsertOffers((Offer("flyer", local_start_s=start_s, local_end_s=start_s + DAY_S),)))
    chain.wait_days(4)
    runs = [run for each in chain.state.results.periods for run in decode_runs(each.runs) if run.offer_id == "flyer"]
    assert [(each / 1000 - start_s) / 3600 for each in (runs[0].start_ms, runs[-1].end_ms)] == [5, 24 + 7]


def test_late_copy_of_the_settings_keeps_the_new_fields():
    offer = Offer("tea", payload="text", tags=("x",), store_ids=("b",), local_start_s=1e9, local_end_s=2e9)
    lost = [
        build_profiles("ab", time_zone="Asia/Tokyo"),
        changes.SetLevelLifts((1.0, 3.0)),
        changes.UpsertOffers((offer,)),
    ]
    new = [build_profiles("b", tags=("x",)), changes.SetCampaign(1.0, None), changes.UpdateOffers(("tea",), value=2.0)]
    reference, state = InMemoryCoordinator(), apply_around_restore(lost, new)
    for change in lost + new:
        reference.apply_change(change)
    assert state.catalogue == reference.state.catalogue
    assert [each.profile for each in state.accounts.values()] == [
        StoreProfile("Asia/Tokyo"),
        StoreProfile(tags=("x",)),
        None,
    ]


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (
            changes.UpsertOffers((Offer("tea", tags=("dely",)),)),
            r"no store has the tag 'dely'; there are \['deli', 'fuel'\]",
        ),
        (changes.UpsertOffers((Offer("tea", store_ids=("a", "d")),)), "store_id 'd' is not enrolled"),
        (changes.UpsertOffers((Offer("tea", local_start_s=2.0, local_end_s=1.0),)), "local_end_s 1.0 is not after"),
        *(
            (build_profiles("a", time_zone=each), f"'{each}' is not an IANA")
            for each in ("Berlin", "../x", "localtime")
        ),
        (replace(build_profiles("ab"), stores=()), "'a' is in profiles, but not in stores"),
        (
            changes.UpsertOffers(
                tuple(Offer(str(i), tags=("deli",) * (i % 100 + 1) + ("fuel",) * (i // 100)) for i in range(257))
            ),
            "257 different lists of tags",
        ),
    ],
)
def test_invalid_change_is_refused_before_it_is_logged(change, message):
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(build_profiles("a", tags=("deli", "fuel")))
    with pytest.raises(InputError, match=message):
        check_new_change(coordinator.state, change)


def test_enrolment_without_profiles_has_the_bytes_and_so_the_digest_of_earlier_releases():
    change = changes.UpsertStores((changes.Enrolment("a", "city", None, None),))
    expected = {"type": "upsert_stores", "stores": [["a", "city", None, None, None]]}
    assert encode_message(replace(change, profiles={})) == encode_message(expected)


def test_import_of_many_tags_is_split_into_requests_that_the_api_takes():
    change = build_profiles(list(map(str, range(6_000))), tags=tuple(map(str, range(100))))
    parts = [
        decode_change_request(msgspec.json.encode(ChangeRequest("id", each))).change for each in split_change(change)
    ]
    assert [key for part in parts for key in part.profiles] == [each.store_id for part in parts for each in part.stores]
    assert tuple(each for part in parts for each in part.stores) == change.stores


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gain treats the offers' stores as independent")
def test_recorded_gain_counts_two_offers_of_the_same_stores_once():
    with guard_setup():
        chain = Chain(offers=[Offer(each, store_ids=tuple(map(str, range(50)))) for each in ("tea", "coffee")])
        chain.add_rows(0, {"tea": 0.4, "coffee": 0.4}, range(3, 53), decision_count=500)
        chain.add_rows(0, {"cocoa": 0.1}, range(53, 100), decision_count=500)
        chain.advance_time(DAY_S)
        chain.run_estimator()
        (gain,) = chain.get_gains(campaign=1)
    assert gain.leading_value == pytest.approx(0.5 * 0.4 + 0.5 * 0.1, rel=0.1)
