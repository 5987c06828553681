"""A grant is made in time, goes to the stores that can use it, and stays until they have fetched it."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import Struct
from msgspec.structs import asdict, replace

from fedbandit.coordinator.caps import transitions
from fedbandit.coordinator.caps.records import TRANCHE_ROW, Round, pack_indexes
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.state import archiving
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import ViewRequest
from fedbandit.protocol.quotas import QuotaCursor, ReportedHolder
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.server.http import hash_token
from tests.coordinator.harness import BUDGET, START_S
from tests.coordinator.test_archiving import run_pass
from tests.coordinator.test_grant_recipients import UNDATED, WEEK_S, list_print_quotas
from tests.coordinator.test_grants import TEA, Chain

COAST_IDS = [f"coast-{index}" for index in range(5)]


def enrol_stores(chain, store_ids, segment="coast", profiles=None, offsets_s=None):
    enrolments = tuple(changes.Enrolment(each, segment, hash_token(each), BUDGET) for each in store_ids)
    chain.apply_change(changes.UpsertStores(enrolments, profiles or {}, offsets_s))


def record_contact(chain, store_id, **fields):
    chain.apply(replace(chain.create_tick("replica", 1, chain.time_s), contacted_store_ids=(store_id,), **fields))


def test_reclaim_succeeds_although_a_store_claims_before_each_one_is_applied():
    chain, store_ids = Chain(), [f"store-{index}" for index in range(40)]
    enrol_stores(chain, store_ids)
    chain.download_quota("a")
    chain.grant_quotas()
    chain.advance_time(4 * DAY_S)
    claimed_ids = ["a"]
    while commands := chain.plan_commands():
        claimed_ids.append(store_ids.pop())
        chain.download_quota(claimed_ids[-1])
        chain.apply(*commands)
    chain.grant_quotas()
    assert len(claimed_ids) == 3
    assert np.sum([chain.download_quota(each) for each in claimed_ids], axis=0).tolist() == [1_000, 100]


def test_reclaim_returns_the_part_of_a_retired_offer_too():
    chain = Chain()
    chain.upsert_offer(replace(TEA, offer_id="coffee"))
    chain.download_quota("a")
    chain.grant_quotas()
    chain.apply_change(changes.RetireOffers(("coffee",)))
    chain.advance_time(4 * DAY_S)
    chain.download_quota("a")
    chain.grant_quotas()
    chain.upsert_offer(replace(TEA, offer_id="coffee"))
    chain.grant_quotas()
    assert chain.download_quota("a") == (2_000, 200)


@pytest.mark.parametrize("limit", ["MAX_RETAINED_ROUND_COUNT", "MAX_RETAINED_BYTES"])
def test_rounds_of_a_live_offer_outlast_the_limits_for_90_days(monkeypatch, limit):
    monkeypatch.setattr(transitions, limit, 2)
    chain = Chain(UNDATED)
    chain.download_quotas()
    for number in range(1, 7):
        chain.upsert_offer(replace(UNDATED, print_cap=900 * number))
        chain.grant_quotas()
    assert list_print_quotas(chain) == [1_800] * 3
    chain.advance_time(91 * DAY_S)
    chain.upsert_offer(replace(UNDATED, print_cap=6_300))
    chain.grant_quotas()
    assert len(chain.state.quotas.round_details) == len(chain.state.quotas.rounds) <= 2


@pytest.mark.xfail(raises=AssertionError, reason="beyond the limits, a round is dropped after 90 days")
def test_store_that_returns_after_91_days_gets_all_its_grants(monkeypatch):
    monkeypatch.setattr(transitions, "MAX_RETAINED_ROUND_COUNT", 2)
    chain = Chain(UNDATED)
    chain.download_quotas()
    for number in range(1, 7):
        chain.upsert_offer(replace(UNDATED, print_cap=900 * number))
        chain.grant_quotas()
    chain.advance_time(91 * DAY_S)
    chain.upsert_offer(replace(UNDATED, print_cap=6_300))
    chain.grant_quotas()
    assert min(list_print_quotas(chain)) >= 1_800


@pytest.mark.parametrize("is_retired", [False, True])
def test_rounds_of_an_offer_that_can_return_stay_until_it_is_archived(is_retired):
    chain = Chain()
    chain.download_quotas()
    chain.grant_quotas()
    chain.advance_time(9 * DAY_S)
    if is_retired:
        chain.apply_change(changes.RetireOffers(("tea",)))
    chain.upsert_offer(Offer("coffee", print_cap=3))
    chain.grant_quotas()
    assert sum(list_print_quotas(chain)) == 803
    chain.apply_change(changes.RetireOffers(("tea",)))
    run_pass(chain, 1)
    run_pass(chain, 91)
    chain.upsert_offer(Offer("coffee", print_cap=6))
    chain.grant_quotas()
    assert [each.number for each in chain.state.quotas.rounds] == [2, 3]


def test_offers_for_few_stores_share_one_small_round():
    chain, store_ids = Chain(replace(TEA, is_paused=True)), [f"store-{index}" for index in range(20_000)]
    enrol_stores(chain, store_ids)
    offers = (Offer(f"local-{each}", print_cap=10, store_ids=("a", each)) for each in store_ids[:500])
    chain.apply_change(changes.UpsertOffers(tuple(offers)))
    chain.download_quota("a")
    chain.grant_quotas()
    (only,) = chain.state.quotas.rounds
    assert only.byte_count < 60_000 and chain.download_quota("a") == (2_000, 0)


@given(st.integers(1, 2_000).flatmap(lambda count: st.tuples(st.just(count), st.sets(st.integers(0, count - 1)))))
def test_both_forms_of_a_mask_have_the_same_stores(arguments):
    store_count, members = arguments
    indexes, row = np.array(sorted(members), np.intp), np.zeros(1, TRANCHE_ROW)
    for allows_list in (False, True):
        mask = pack_indexes(indexes, store_count, allows_list=allows_list)
        each = Round(1, bytes(store_count), (mask,), row.tobytes())
        assert each.list_stores(row[0]).tolist() == indexes.tolist()
        probes = {0, 1, 256, store_count, *members, *(index >> 8 for index in members)}
        assert {index for index in probes if each.compute_store_quotas(index)} == members


def test_added_budget_follows_the_schedule_of_its_own_dates():
    chain = Chain()
    for duration_s in (0, 4 * DAY_S):
        chain.advance_time(duration_s)
        chain.download_quotas()
        chain.grant_quotas()
    dates = {"start_s": START_S + 5 * DAY_S, "end_s": START_S + 12 * DAY_S}
    chain.upsert_offer(replace(TEA, print_cap=1_100, redemption_cap=110, **dates))
    chain.grant_quotas()
    assert chain.granted_counts == (1_080, 108)


def test_connected_store_without_a_claim_gets_its_part_unless_its_release_has_no_caps():
    chain = Chain(replace(UNDATED, is_paused=True))
    chain.download_quota("a")
    chain.advance_time(4 * DAY_S)
    chain.download_quota("a")
    for store_id, version in (("b", "0.4.0"), ("c", "0.3.0")):
        record_contact(chain, store_id, new_client_versions={store_id: version})
    chain.upsert_offer(UNDATED)
    chain.grant_quotas()
    assert [chain.download_quota(each)[0] for each in "ab"] == [360, 360]


@pytest.mark.parametrize(("has_connected", "silent_s"), [(True, 4 * DAY_S), (True, 40 * DAY_S), (False, 20 * DAY_S)])
def test_first_store_of_a_silent_region_gets_only_its_part(has_connected, silent_s):
    chain = Chain(replace(UNDATED, is_paused=True))
    enrol_stores(chain, COAST_IDS)
    for store_id in [*"abc", *(COAST_IDS if has_connected else ())]:
        chain.download_quota(store_id)
    chain.advance_time(silent_s)
    chain.download_quotas()
    chain.upsert_offer(replace(UNDATED, segments=("coast",), print_cap=1_000))
    for store_id in COAST_IDS:
        chain.grant_quotas()
        chain.advance_time(HOUR_S)
        chain.download_quota(store_id)
    chain.grant_quotas()
    assert [chain.download_quota(each)[0] for each in COAST_IDS] == [200] * 5


@pytest.mark.parametrize(("store_ids", "expected_counts"), [(("east",), [100, 0]), (("east", "west"), [50, 50])])
def test_last_tranche_precedes_the_local_end_in_every_store(store_ids, expected_counts):
    chain, noon_s = Chain(replace(TEA, is_paused=True)), (START_S // DAY_S + 1.5) * DAY_S
    profiles = {"east": StoreProfile("Etc/GMT+4"), "west": StoreProfile("Etc/GMT+10")}
    enrol_stores(chain, profiles, profiles=profiles, offsets_s=(-10 * HOUR_S, -4 * HOUR_S))
    chain.upsert_offer(
        Offer("tea", print_cap=100, store_ids=store_ids, local_start_s=noon_s, local_end_s=noon_s + 4 * HOUR_S)
    )
    for duration_s in (0, noon_s + 6 * HOUR_S - START_S):
        chain.advance_time(duration_s)
        for store_id in profiles:
            chain.download_quota(store_id)
        chain.grant_quotas()
    assert [chain.download_quota(each)[0] for each in profiles] == expected_counts


def test_raise_of_only_the_redemption_cap_goes_to_the_stores_with_print_quotas():
    offer, store_ids = replace(UNDATED, redemption_cap=6), [*"abc", *COAST_IDS]
    chain = Chain(offer)
    enrol_stores(chain, COAST_IDS)
    for cap in (6, 60):
        chain.upsert_offer(replace(offer, redemption_cap=cap))
        for store_id in store_ids:
            chain.download_quota(store_id)
        chain.grant_quotas()
    assert sorted(chain.download_quota(each) for each in store_ids) == [(0, 0)] * 6 + [(450, 30)] * 2


@pytest.mark.parametrize(("restore_count", "format_version"), [(1, 6), (2, 6), (1, 5)])
def test_store_that_was_offline_through_a_restore_gets_its_earlier_rounds_once(restore_count, format_version):
    chain = Chain(UNDATED)
    chain.download_quotas()
    chain.machine.apply_commands(chain.state.version.position + 1, chain.plan_commands(), format_version)
    chain.grant_quotas()
    for _ in range(restore_count):
        copy = capture_settings(chain.state)
        chain.restore_backup(chain.create_backup())
        chain.apply(ReportSettings("replica", 1, copy))
    assert decode_state(encode_state(chain.state)).quotas == chain.state.quotas
    assert chain.download_quota("a", cursor=QuotaCursor(1, 1)) == (0, 0)
    assert chain.download_quota("b", holder_id=b"holder-2") == (0, 0)
    assert chain.download_quota("c", cursor=QuotaCursor(1, 0)) == (300, 0)
    assert chain.download_quota("c", cursor=QuotaCursor(2, 0)) == (0, 0)


def test_claim_is_logged_in_the_shape_of_release_0_4_until_the_upgrade_is_finalized():
    chain, known = Chain(), Chain().build_known()
    known = replace(known, quota_holder=ReportedHolder(b"holder-1", generation=7))
    request = store_api.parse_view_request(hash_token("a"), encode_message(ViewRequest("a", known)))
    released = [60, "a", hash_token("a"), [b"holder-1", 0, False], [0, 0]]
    for version, expected in ((6, [63, *released[1:], 7]), (5, released)):
        chain.state.cluster_version = version
        assert decode_message(encode_message(store_api.add_generation(chain.state, request).command), list) == expected


def list_times_ms(value, path="state"):
    """Yield the path and the value of every number under a name that ends with `_ms`."""
    if isinstance(value, Struct) or hasattr(value, "_asdict"):
        fields = asdict(value) if isinstance(value, Struct) else value._asdict()
        for name, each in fields.items():
            yield from list_times_ms(each, f"{path}.{name}")
    elif isinstance(value, dict | tuple | list):
        for each in value.values() if isinstance(value, dict) else value:
            yield from list_times_ms(each, path)
    elif isinstance(value, int) and path.endswith("_ms"):
        yield path, value


def test_time_correction_leaves_only_the_records_of_changes_and_expiries_in_the_future(monkeypatch):
    monkeypatch.setattr(archiving, "MAX_RETIRED_COUNT", 1)
    chain = Chain(replace(TEA, is_paused=True))
    chain.advance_time(4 * DAY_S)
    for offer_id in ("coffee", "cocoa"):
        chain.upsert_offer(replace(TEA, offer_id=offer_id))
    chain.download_quotas()
    chain.grant_quotas()
    chain.restore_backup(chain.create_backup())
    chain.apply_change(changes.ResumeGrants(chain.state.version.epoch))
    chain.upsert_offer(TEA)
    chain.download_quota("a", is_settled=False)
    chain.grant_quotas()
    chain.apply_change(changes.RetireOffers(("coffee", "cocoa")))
    run_pass(chain)
    chain.time_s = START_S
    chain.apply_change(changes.SetTime(START_S))
    times_ms = list(list_times_ms(chain.state))
    assert {path for path, time_ms in times_ms if time_ms > chain.state.time_ms} == {
        "state.audit_trail.time_ms",
        "state.change_receipts.time_ms",
        "state.offer_archive.grant_expiries_ms",
    }
    assert chain.granted_counts == (40, 4)
    chain.advance_time(WEEK_S / 10)
    chain.grant_quotas()
    assert chain.granted_counts == (400, 40)
