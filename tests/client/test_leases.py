"""What a crash forfeits, and what a store keeps of a quota through changes of the offer."""

import itertools
import random
import shutil

import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.client.decisions.traffic import Traffic
from fedbandit.client.quotas.balances import QuotaBalances, Step
from fedbandit.client.storage.records import Records, Section
from fedbandit.coordinator.operator_changes.changes import ResumeGrants, RetireOffers, UpdateOffers, UpsertOffers
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.learning.store import learner
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant
from tests.client.harness import START_S, FixedPlanner, SnapshotClient
from tests.client.test_cap_restores import confirm_caps, lose_history, print_quotas
from tests.client.test_caps import CAPPED, Chain, IdlePlanner, replace_state, restore_coordinator

WEEK_S = 7 * DAY_S


def load_balances(saved, catalogue, step):
    balances = QuotaBalances(saved, catalogue, step, lambda offer_ids: 0, is_original=True)
    balances.set_catalogue(catalogue)
    return balances


def run_step(balances, saved, step):
    balances.start_step(step)
    balances.update_shared_limits({"apple": 1.0})
    if balances.is_renewal_due():
        balances.prepare_leases(saved, step.campaign_s, is_closing=False)
        balances.activate_leases()


@settings(max_examples=300, phases=[Phase.generate])
@given(
    st.integers(1, 400),
    st.lists(st.tuples(st.text("pstn", max_size=12), st.sampled_from([0.9, 20.0, 400.0])), max_size=30),
)
def test_crash_forfeits_at_most_an_eighth_of_the_quota_or_one_print(quota, slots):
    """A checkout is private, shared, transferred from the reserve, or for no capped offer."""
    catalogue, saved, step = Catalogue((replace(CAPPED, end_s=20_000.0),)), Records(), Step(0, 0.0, 0.0)
    balances, print_count = load_balances(saved, catalogue, step), 0
    balances.ensure_holder_id()
    balances.accept_view(catalogue, QuotaGrant(QuotaCursor(1, 1), [0], [quota], [0], [100]), 1, 0.0)
    for checkouts, duration_s in slots:
        run_step(balances, saved, step)
        for kind in checkouts:
            if kind == "t" and balances.use_shared_print("apple"):
                balances.transfer_shared_print("apple")
            print_count += kind == "p" and balances.use_private_print("apple")
            print_count += kind == "s" and balances.use_shared_print("apple")
        step = Step(step.checkout_count + len(checkouts), *[step.real_s + duration_s] * 2)
        used_count = load_balances(saved, catalogue, step).build_pacing_quotas()["apple"].print_count
        assert print_count <= used_count <= min(quota, print_count + max(1, quota // 8))


@pytest.mark.parametrize("cap", [8, 15, 30])
def test_small_quota_survives_a_crash_of_a_busy_store(tmp_path, cap):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=cap))
    chain.serve_all(3, eligible_offer_ids=["bread"])
    chain.stores[0].restart_after_crash()
    chain.serve_all(20)
    assert chain.print_count == cap - cap // 8


@pytest.mark.parametrize("fields", [{"start_s": START_S + HOUR_S}, {"is_paused": True}, {"end_s": START_S + 30}])
def test_crash_forfeits_nothing_of_an_inactive_offer(tmp_path, fields):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=8))
    chain.change_offer(**fields)
    for _ in range(3):
        chain.synchronize_stores(60.0)
        chain.stores[0].restart_after_crash()
    chain.change_offer(is_paused=False, end_s=None)
    chain.synchronize_stores(HOUR_S)
    chain.serve_all()
    assert chain.print_count == 8


@pytest.mark.parametrize("cap", [7, 30, 60])
def test_store_that_is_switched_off_every_night_prints_its_quota(tmp_path, cap):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=cap, start_s=START_S + 1.5 * DAY_S, end_s=START_S + 8.5 * DAY_S))
    for day in range(8):
        for _ in range(16):
            chain.serve_all(2, eligible_offer_ids=["apple"])
            chain.synchronize_stores(HOUR_S - 3)
        chain.serve_all(3, eligible_offer_ids=["apple"])
        chain.stores[0].crash_client()
        chain.coordinator.clock.advance_time(START_S + (day + 1.5) * DAY_S - chain.coordinator.clock.true_s)
        chain.stores[0].start_client()
    assert 0.9 * cap <= chain.print_count <= cap


def count_week_prints(quota, demand, closing_hours, seed=0, *, is_closed=False):
    """The store opens at 06:00 with a checkout every 10 minutes, of which `demand` a day want the offer.

    It loses power after its last checkout, unless it `is_closed`. The offer follows one of a single day.
    """
    offers = replace(CAPPED, start_s=DAY_S, end_s=8 * DAY_S), Offer("earlier", 1, print_cap=1, end_s=DAY_S)
    catalogue, saved, source, print_count = Catalogue(offers), Records(), random.Random(seed), 0
    grant = QuotaGrant(QuotaCursor(1, 1), [0, 1], [quota, 1], [0, 0], [100, 100])
    for day, closing_hour in enumerate(closing_hours):
        times_s = range(int(day * DAY_S + 6 * HOUR_S), int(day * DAY_S + closing_hour * HOUR_S), 600)
        balances = load_balances(saved, catalogue, Step(0, times_s[0], times_s[0]))
        balances.ensure_holder_id()
        balances.accept_view(catalogue, grant, 1, times_s[0])
        for index, time_s in enumerate(times_s):
            run_step(balances, saved, Step(8 * index, time_s, time_s))
            print_count += source.random() < demand / 96 and balances.use_private_print("apple")
        if is_closed:
            balances.prepare_leases(saved, times_s[-1], is_closing=True)
    return print_count


@pytest.mark.parametrize(("quota", "demand"), [(3, 1), (7, 2), (7, 96), (30, 6), (100, 20), (400, 5)])
def test_power_off_at_about_the_usual_time_costs_few_prints(quota, demand):
    """A rare customer's print is leased for hours. The closing period has a twentieth of the customers."""
    counts = {False: 0, True: 0}
    for seed, is_closed in itertools.product(range(4), counts):
        closing_hours = [22, *(22 + random.Random(8 * seed + day).uniform(-0.3, 0.3) for day in range(7))]
        counts[is_closed] += count_week_prints(quota, demand, closing_hours, seed, is_closed=is_closed)
    assert counts[False] >= counts[True] * 19 // 20


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a leased print may have been made just before the cut")
def test_power_off_at_another_time_each_day_costs_no_print():
    closing_hours = [8, 22, 10, 20, 12, 18, 14, 16]
    assert count_week_prints(7, 2, closing_hours) == count_week_prints(7, 2, closing_hours, is_closed=True)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a downtime under 4 hours is taken for a crash")
def test_brief_power_off_at_the_same_time_each_day_becomes_a_closing_time():
    assert list_withheld_days(build_sessions("open", range(7), outage_hours=1)) != []


def list_withheld_days(sessions):
    """Return the days on which a small quota has no lease at 12:30. A session is (first hour, last hour, is_closed)."""
    catalogue, saved, days = Catalogue((replace(CAPPED, start_s=0.0, end_s=30 * DAY_S),)), Records(), []
    for first_hour, last_hour, is_closed in sessions:
        times_s = range(int(first_hour * HOUR_S), int(last_hour * HOUR_S) + 1, 600)
        balances = load_balances(saved, catalogue, Step(0, times_s[0], times_s[0]))
        balances.ensure_holder_id()
        balances.accept_view(catalogue, QuotaGrant(QuotaCursor(1, 1), [0], [3_000], [0], [100]), 1, times_s[0])
        for index, time_s in enumerate(times_s):
            run_step(balances, saved, Step(8 * index, time_s, time_s))
            if time_s % DAY_S == 12.5 * HOUR_S and not balances.has_private_print("apple"):
                days.append(int(time_s // DAY_S))
            while 6 * HOUR_S <= time_s % DAY_S < 8 * HOUR_S and balances.use_private_print("apple"):
                pass  # Without prints, the quota would have a surplus and keep its lease.
        if is_closed:
            balances.prepare_leases(saved, times_s[-1], is_closing=True)
    return days


def build_sessions(night, outage_days, outage_hours=4.5):
    """The store is open from 06:00 to 22:00 for 8 days, or always. Each outage begins at 12:30."""
    stops = [(24 * day + 12.5, 24 * day + 12.5 + outage_hours, False) for day in outage_days]
    if night != "open":
        stops += [(24 * day + 22, 24 * day + 30, night == "close") for day in range(7)]
    sessions, first_hour = [], 6
    for last_hour, next_hour, is_closed in sorted(stops):
        if last_hour > first_hour:
            sessions.append((first_hour, last_hour, is_closed))
        first_hour = max(first_hour, next_hour)
    return [*sessions, (first_hour, 24 * 7 + 22, True)]


@pytest.mark.parametrize("outage_hours", [4.5, 17.5])
@pytest.mark.parametrize("night", ["close", "power_off", "open"])
@pytest.mark.parametrize("outage_day", [1, 3])
def test_single_outage_withholds_no_offer(night, outage_day, outage_hours):
    assert list_withheld_days(build_sessions(night, [outage_day], outage_hours)) == []


@pytest.mark.parametrize("night", ["close", "power_off"])
def test_outage_on_the_first_day_withholds_no_offer_after_a_night(night):
    assert list_withheld_days(build_sessions(night, [0])) == []


@pytest.mark.parametrize(("outage_days", "expected_days"), [([0], [1]), ([2, 3], [4])])
def test_closing_time_ends_when_the_store_stays_open(outage_days, expected_days):
    assert list_withheld_days(build_sessions("open", outage_days)) == expected_days


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the store has observed no other end of a day")
def test_outage_until_the_second_morning_withholds_no_offer():
    assert list_withheld_days(build_sessions("close", [0], 17.5)) == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a store knows only the offer's number in the old epoch")
def test_grant_of_a_retired_offer_is_kept_through_a_restore(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, is_paused=True))
    chain.change_offer(is_paused=False)
    chain.coordinator.grant_quotas()
    chain.coordinator.apply_change(RetireOffers(("apple",)))
    chain.synchronize_stores()
    restore_coordinator(chain, chain.coordinator.create_backup(), keeps_settings=True)
    chain.change_offer()
    assert print_quotas(chain) == 194


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the lost history can have given it to another holder")
def test_store_without_a_claim_gets_its_part_after_a_restore(tmp_path):
    chain = Chain(tmp_path, store_count=2, started_count=1)
    restore_coordinator(chain, chain.coordinator.create_backup(), keeps_settings=True)
    chain.start_store("store-2")
    assert print_quotas(chain) >= 190


def test_offline_store_gets_its_lease_at_the_start_of_the_offer(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=8, start_s=START_S + HOUR_S))
    chain.stores[0].link.is_down = True
    chain.stores[0].restart_after_crash()
    chain.stores[0].skip_time(HOUR_S)
    chain.serve_all()
    assert chain.print_count == 8


def test_quota_with_a_lease_of_one_print_still_has_shared_decisions(tmp_path):
    offer = replace(CAPPED, print_cap=12, start_s=START_S + DAY_S / 2, end_s=START_S + WEEK_S)
    chain = Chain(tmp_path, offer, create_planner=lambda: FixedPlanner(decision_count=1_000))
    for duration_s in (DAY_S, DAY_S):
        chain.serve_all(2, eligible_offer_ids=["bread"])
        chain.synchronize_stores(duration_s)
    chain.serve_all(12)
    assert chain.stores[0].status.shared_decision_count == 2


@pytest.mark.parametrize("is_restarted", [False, True])
def test_grant_that_arrives_while_its_offer_is_retired_is_kept(tmp_path, is_restarted):
    chain = Chain(tmp_path)
    cherry = Offer("cherry", value=100.0, print_cap=20)
    chain.coordinator.apply_change(UpsertOffers((cherry,)))
    chain.coordinator.grant_quotas()
    chain.coordinator.apply_change(RetireOffers(("cherry",)))
    chain.synchronize_stores()
    if is_restarted:
        chain.stores[0].restart_after_crash()
    chain.coordinator.apply_change(UpsertOffers((cherry,)))
    chain.synchronize_stores(60 * DAY_S)
    print_count = 0
    for _ in range(12):
        print_count += sum(chain.stores[0].client.select_offer(["cherry"]).offer_id is not None for _ in range(8))
        chain.stores[0].run_for(1)
    assert print_count == 20


def test_store_that_is_wiped_between_two_capped_offers_gets_its_part_of_the_second(tmp_path):
    chain = Chain(tmp_path, store_count=2)
    chain.coordinator.apply_change(RetireOffers(("apple",)))
    chain.synchronize_stores()
    replace_state(chain.stores[1], None)
    chain.change_offer(print_cap=400)
    chain.synchronize_stores()
    chain.serve_all()
    assert chain.print_counts["store-2"] == 97


@pytest.mark.parametrize(
    ("retired_day_count", "retained_offer_count"), [(10, 1_000), (40, 1_000), (87, 1_000), (10, 0)]
)
def test_added_redemption_budget_of_a_returning_offer_is_used_once(
    tmp_path, monkeypatch, retired_day_count, retained_offer_count
):
    monkeypatch.setattr(learner, "RETIRED_OFFER_COUNT", retained_offer_count)
    chain = Chain(tmp_path, replace(CAPPED, print_cap=None, redemption_cap=50))
    chain.serve_all(6)
    assert 45 <= chain.print_count <= 52
    chain.coordinator.apply_change(RetireOffers(("apple",)))
    chain.synchronize_stores()
    chain.coordinator.apply_change(UpsertOffers((Offer("cherry", is_paused=True),)))
    chain.synchronize_stores(retired_day_count * DAY_S)
    chain.stores[0].restart_after_crash()
    chain.change_offer(redemption_cap=100)
    chain.synchronize_stores()
    chain.serve_all(6)
    assert 92 <= chain.print_count <= 104


@pytest.mark.parametrize("create_planner", [IdlePlanner, lambda: FixedPlanner(decision_count=1_000)])
def test_withdrawn_checkout_returns_its_print_once(tmp_path, create_planner):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=40), create_planner=create_planner)
    (store,) = chain.stores
    for number in range(50):
        assert store.client.select_offer(["apple"], checkout_id=f"c{number:024}-1").offer_id == "apple"
        for _ in range(2):
            store.client.withdraw_checkout(f"c{number:024}-1")
        store.run_for(1)
    chain.serve_all()
    assert 39 <= chain.print_count <= 40


def test_withdrawn_checkout_from_before_the_cap_returns_no_print(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=None))
    chain.stores[0].client.select_offer(["apple"], checkout_id=f"c{0:024}-1")
    chain.change_offer(print_cap=8)
    chain.synchronize_stores()
    chain.stores[0].client.withdraw_checkout(f"c{0:024}-1")
    chain.serve_all()
    assert chain.print_count == 8


@pytest.mark.parametrize(
    "is_offline",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="it looks like a reboot")
        ),
    ],
)
def test_snapshot_of_the_machine_does_not_print_its_quota_again(tmp_path, is_offline):
    chain = Chain(tmp_path, client_class=SnapshotClient)
    (store,) = chain.stores
    backup = shutil.copytree(store.directory, tmp_path / "backup")
    chain.serve_all()
    chain.synchronize_stores()
    store.link.is_down = is_offline
    replace_state(store, backup)
    chain.serve_all()
    assert chain.print_count == 194


def test_quotas_of_a_lost_round_are_not_granted_again_by_a_wrong_confirmation(tmp_path):
    chain, _ = lose_history(tmp_path, "raise")
    confirm_caps(chain, new_offer_ids=("apple",))
    chain.change_offer()
    assert print_quotas(chain) == 30
    chain.change_offer(print_cap=33)
    assert print_quotas(chain) == 33


@pytest.mark.parametrize("name", ["new_offer_ids", "repeated_offer_ids"])
def test_unused_quota_of_a_lost_offer_shrinks_to_the_cap_with_which_it_is_added_again(tmp_path, name):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=None))
    backup = chain.coordinator.create_backup()
    chain.change_offer(print_cap=40)
    chain.synchronize_stores()
    chain.coordinator.restore_backup(backup)
    chain.coordinator.apply_change(ResumeGrants(chain.coordinator.machine.state.version.epoch, forfeits_caps=True))
    chain.change_offer(print_cap=20)
    confirm_caps(chain, **{name: ("apple",)})
    assert print_quotas(chain) == 20


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the absent store knows of the round")
def test_old_disk_of_a_single_replica_does_not_grant_again_what_an_absent_store_holds(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, is_paused=True), store_count=2)
    old_disk = chain.coordinator.create_backup()
    chain.change_offer(is_paused=False, store_ids=("store-1",))
    chain.stores[0].skip_time(100)
    chain.stores[0].link.is_down = True
    chain.coordinator.machine = CoordinatorMachine(decode_state(old_disk))
    chain.change_offer(store_ids=("store-2",))
    chain.synchronize_stores()
    chain.serve_all()
    assert chain.print_count <= 200


def serve_days(chain, day_count):
    """Return the prints of each day."""
    counts = []
    for _ in range(day_count):
        first_count = chain.print_count
        for _ in range(8):
            chain.serve_all(2)
            chain.synchronize_stores(DAY_S / 8 - 3)
        counts.append(chain.print_count - first_count)
    return counts


@pytest.mark.parametrize("name", ["print_cap", "redemption_cap"])
def test_added_budget_is_spread_over_the_new_dates(tmp_path, name):
    chain = Chain(tmp_path, replace(CAPPED, **{"print_cap": None, name: 400}, end_s=START_S + 3 * DAY_S))
    assert sum(serve_days(chain, 3)) > 380
    chain.change_offer(**{name: 500}, start_s=START_S + 4 * DAY_S, end_s=START_S + 8 * DAY_S)
    _, *counts = serve_days(chain, 5)
    assert counts[0] > 15 and sum(counts[2:]) > 15 and 480 <= chain.print_count <= 505


def test_later_end_does_not_stop_the_offer(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=400, end_s=START_S + 4 * DAY_S))
    serve_days(chain, 2)
    chain.change_offer(end_s=START_S + 14 * DAY_S)
    assert all(serve_days(chain, 3))


def test_pause_keeps_the_period_of_the_quota(tmp_path):
    chain = Chain(tmp_path, replace(CAPPED, print_cap=200, end_s=START_S + 4 * DAY_S))
    for is_paused in (True, False):
        serve_days(chain, 1)
        chain.coordinator.apply_change(UpdateOffers(("apple",), is_paused=is_paused))
    serve_days(chain, 2)
    assert chain.print_count == 200


@pytest.mark.parametrize("open_day_count", [2, 30])
def test_closed_day_changes_the_rate_for_quotas_by_at_most_one_class(open_day_count):
    stores = Traffic(), Traffic()
    for hour in range(24 * open_day_count + 33):
        for traffic, is_open in zip(stores, (True, hour < 24 * open_day_count), strict=True):
            traffic.checkout_count += 12 * is_open
            traffic.update_rate(hour * HOUR_S)
    assert 0.75 < stores[1].weekly_count / stores[1].weekly_duration_s * HOUR_S / 12 <= 1
    open_class, closed_class = (each.describe_holder(bytes(8)).rate_class for each in stores)
    assert open_class - closed_class <= 1


def test_renewal_writes_only_the_leases_of_the_listed_offers():
    offers = tuple(Offer(f"offer-{number}", number, print_cap=10**6) for number in range(100))
    saved, step = Records(), Step(0, 0.0, 0.0)
    balances = load_balances(saved, Catalogue(offers), step)
    balances.ensure_holder_id()
    grant = QuotaGrant(QuotaCursor(1, 1), list(range(100)), [80] * 100, [0] * 100, [100] * 100)
    balances.accept_view(Catalogue(offers), grant, 1, 0.0)
    balances.accept_view(Catalogue(offers[:10]), None, 1, 0.0)
    run_step(balances, saved, step)
    run_step(balances, unsaved := Records(), Step(10, 1.0, 1.0))
    assert unsaved.change_count == 1 and len(unsaved.decode_section(Section.LEASES, list)[1][1]) == 80
