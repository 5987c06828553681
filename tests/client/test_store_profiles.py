"""A store filters the shared catalogue by its ID, its tags and its time zone."""

import os
import subprocess
import sys
from datetime import UTC, datetime
from importlib import resources

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import Enrolment, UpsertOffers, UpsertStores
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import FORMAT_1_OFFER_FIELDS, WHOLE_CATALOGUE_FORMAT, convert_catalogue
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import ViewReply
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile, compute_utc_offsets
from tests.client.harness import CATALOGUE, START_S, STORE_ID, Coordinator, ManualClock, Store, create_config
from tests.client.holding_link import HoldingLink
from tests.client.test_totals import get_day, read_counts

APPLE, BREAD, CHEESE = CATALOGUE.offers
LIMITED = Catalogue((APPLE, replace(BREAD, tags=("bakery",)), replace(CHEESE, tags=("deli",), store_ids=(STORE_ID,))))
TIME_ZONES = ["Pacific/Kiritimati", "Asia/Kathmandu", "Europe/Berlin", "America/Santiago", "Pacific/Pago_Pago"]


def parse_time_s(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()


def set_profile(store, time_zone="", tags=()):
    change = UpsertStores((Enrolment(STORE_ID, "all", None, None),), {STORE_ID: StoreProfile(time_zone, tags)})
    store.coordinator.apply_change(change)


def list_served_ids(store):
    return sorted(offer.offer_id for offer in store.client.get_ranking())


def create_store(directory, catalogue=LIMITED):
    coordinator = Coordinator(ManualClock())
    coordinator.apply_change(UpsertOffers(catalogue.offers))
    coordinator.publish_demand()
    config = create_config(catalogue=catalogue)
    return Store(coordinator, directory, config=config, link_class=HoldingLink, create_planner=lambda: None)


@pytest.mark.parametrize("sends_notices", [False, True])
def test_new_tags_end_a_held_download_and_survive_an_offline_restart(tmp_path, sends_notices):
    store = create_store(tmp_path)
    for tags, expected in [(("bakery", "fuel"), ["apple", "bread", "cheese"]), ((), ["apple", "cheese"])]:
        store.link.is_down, store.link.sends_notices = False, sends_notices
        store.run_for(200)
        assert list_served_ids(store) != expected
        set_profile(store, tags=tags)
        store.run_for(3)
        assert list_served_ids(store) == expected
        store.link.is_down = True
        store.restart_after_crash()
        assert list_served_ids(store) == expected


def test_store_without_a_view_withholds_tagged_offers(coordinator, tmp_path):
    store = Store(coordinator, tmp_path, config=create_config(catalogue=LIMITED), link_class=create_down_link)
    assert (store.status.view_version, list_served_ids(store)) == (None, ["apple", "cheese"])


def create_down_link(coordinator):
    return HoldingLink(coordinator, is_down=True)


def test_new_limit_applies_before_a_large_catalogue_has_arrived(tmp_path):
    store = create_store(tmp_path, CATALOGUE)
    version = store.status.view_version
    others = (Offer(str(index), payload=os.urandom(500).hex()) for index in range(200))
    store.coordinator.apply_change(UpsertOffers((replace(BREAD, store_ids=("other",)), *others)))

    def cut_link(path, status, body):
        store.link.is_down = decode_message(body, ViewReply).view.offer_state is not None
        return status, body

    store.link.rewrite_reply = cut_link
    store.run_for(60)
    assert (store.status.view_version, list_served_ids(store)) == (version, ["apple", "cheese"])


def test_offer_of_other_stores_is_in_no_increment_even_if_it_is_eligible(tmp_path):
    store = create_store(tmp_path)
    for index in range(1500):
        decision = store.client.select_offer(["apple", "bread"], f"card-{index}", match_levels={"bread": 7})
        assert decision.offer_id == "apple"
        store.run_for(0.5)
    assert {offer_id for each in store.link.list_increments() for offer_id in each.offer_ids} == {"apple", "cheese"}


def test_offer_runs_from_local_midnight_while_offline_and_totals_use_local_days(tmp_path):
    midnight_s = (START_S // DAY_S + 2) * DAY_S
    offer = replace(BREAD, local_start_s=midnight_s, local_end_s=midnight_s + DAY_S)
    store = create_store(tmp_path, Catalogue((APPLE, offer, CHEESE)))
    set_profile(store, "Asia/Tokyo")
    store.run_for(60)
    store.link.is_down, offer_ids = True, []
    for local_s in (-5, 5, DAY_S - 5, DAY_S + 5):
        store.clock.advance_time(midnight_s - 9 * HOUR_S + local_s - store.clock.true_s)
        offer_ids.append(store.client.select_offer(["bread"]).offer_id)
    assert offer_ids == [None, "bread", "bread", None]
    assert read_counts(store) == {(get_day(midnight_s), "bread"): (2, 0)}


def test_time_zone_that_the_store_lacks_is_reported(tmp_path):
    store = create_store(tmp_path)
    set_profile(store, "Mars/Tharsis")
    store.run_for(60)
    assert "lacks the time zone 'Mars/Tharsis'" in store.status.last_error


@pytest.mark.parametrize(
    ("time_zone", "local", "expected"),
    [
        ("Europe/Berlin", "2027-03-28", "2027-03-27T23:00"),
        ("Europe/Berlin", "2027-03-29", "2027-03-28T22:00"),
        ("America/Santiago", "2027-09-05", "2027-09-05T04:00"),  # That day begins at 01:00.
        ("America/Havana", "2027-11-07", "2027-11-07T04:00"),  # That day has two midnights.
    ],
)
def test_local_midnight_is_the_start_of_the_day_at_a_clock_change(time_zone, local, expected):
    first, second = Offer("a", local_end_s=parse_time_s(local)), Offer("b", local_start_s=parse_time_s(local))
    first, second = Catalogue((first, second)).limit_to_profile("", StoreProfile(time_zone)).offers
    assert first.end_s == second.start_s == parse_time_s(expected)


@given(
    start_h=st.none() | st.integers(0, 8_000),
    duration_h=st.none() | st.integers(1, 100),
    tags=st.sampled_from([(), ("deli",)]),
    store_ids=st.sampled_from([(), ("other",)]),
    time_zone=st.sampled_from(TIME_ZONES),
)
def test_old_store_serves_at_most_what_it_may_and_the_chain_covers_every_store(
    start_h, duration_h, tags, store_ids, time_zone
):
    local_s = START_S + (start_h or 0) * HOUR_S
    dates = {"local_start_s": start_h and local_s, "local_end_s": duration_h and local_s + duration_h * HOUR_S}
    offer = Offer("a", payload="text", tags=tags, store_ids=store_ids, **dates)
    catalogue = Catalogue((offer,), level_lifts=(1.0, 2.0), utc_offsets_s=compute_utc_offsets([time_zone], START_S))
    shared = catalogue.specialize("all")
    encoded = convert_catalogue(encode_message(shared), WHOLE_CATALOGUE_FORMAT)
    assert decode_message(encoded, dict).keys() == {"offers"}
    assert decode_message(encoded, dict)["offers"][0].keys() <= FORMAT_1_OFFER_FIELDS
    catalogues = (
        decode_message(encoded, Catalogue),
        shared.limit_to_profile(STORE_ID, EMPTY_PROFILE),
        shared.limit_to_profile(STORE_ID, StoreProfile(time_zone)),
        catalogue.limit_to_campaign(),
    )
    for hour in range(-16, 120):
        is_active = [each.offers[0].is_active(local_s + hour * HOUR_S) for each in catalogues]
        assert is_active == sorted(is_active)
        assert not (is_active[2] and (tags or store_ids))


@pytest.mark.parametrize(("system_version", "expected_hours"), [("2000a", 9), ("2999a", 0)])
def test_newer_time_zone_database_applies(tmp_path, system_version, expected_hours):
    """The system's database has the rules of UTC for Tokyo."""
    (tmp_path / "Asia").mkdir()
    (tmp_path / "Asia" / "Tokyo").write_bytes((resources.files("tzdata") / "zoneinfo" / "UTC").read_bytes())
    (tmp_path / "tzdata.zi").write_text(f"# version {system_version}\n")
    program = (
        "from fedbandit.protocol.store_profile import *; print(convert_local_time(1e9, load_time_zone('Asia/Tokyo')))"
    )
    output = subprocess.check_output([sys.executable, "-c", program], env=os.environ | {"PYTHONTZPATH": str(tmp_path)})
    assert 1e9 - float(output) == expected_hours * 3_600
