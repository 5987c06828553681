"""From the coordinator's state, through the real estimator, to the operator's reports."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.admin.dashboard import describe_campaign
from fedbandit.coordinator.admin.offer_reports import iterate_estimates
from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.admin.store_reports import MAX_ESTIMATOR_LAG_S, build_chain_status
from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.estimates.publication_policy import PUBLICATION_BURST
from fedbandit.coordinator.estimates.publisher import BACKLOG_INTERVAL_MS, is_estimation_due
from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    RetireOffers,
    SetBudgets,
    SetCampaign,
    SetExcluded,
    UpdateOffers,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.state.commands import ReportEstimatorFailure, Tick
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW, evict_rows
from fedbandit.protocol.catalogue import Offer
from fedbandit.server.http import hash_token
from tests.coordinator.harness import START_S, InMemoryCoordinator
from tests.coordinator.test_results import collect_records

SLOT_ID = (2 * (START_S >> 12) + 1) << 12


def connect_stores(coordinator, count):
    coordinator.apply(Tick("replica", 1, coordinator.state.time_ms, tuple(coordinator.state.accounts)[:count]))


def append_row(coordinator, index, redemption_count, offer_number=None, age_s=0):
    offer_number = index % 3 if offer_number is None else offer_number
    time_ms, slot_id = 1000 * (START_S + age_s), SLOT_ID + 2 * age_s
    columns = (index, 1, 0, 6 * 10**7, 94 * 10**7, time_ms, 3000, 1.0, 1.0, 0.0, 30.0, slot_id, index)
    coordinator.state.evidence.extend(EVIDENCE_ROW.pack(*columns, offer_number, 100, 100, redemption_count))


def create_pilot(enrolled_count=100, redemption_count=30, connected_count=100):
    """Return a chain in which 100 stores have connected, and have each shared 100 decisions."""
    coordinator = InMemoryCoordinator()
    names = map(str, range(enrolled_count))
    coordinator.apply_change(UpsertStores(tuple(Enrolment(name, "city", hash_token(name), 10**9) for name in names)))
    connect_stores(coordinator, connected_count)
    for index in range(100):
        append_row(coordinator, index, redemption_count)
    coordinator.advance_time()
    return coordinator


def rank_offers(state, segment):
    return collect_records(iterate_estimates(state, ResultsQuery(segment=segment)))


def estimate_tea(coordinator):
    coordinator.apply(JobRunner().run_job(JobBuilder(False).build_job(coordinator.state)).command)
    return next(each for each in rank_offers(coordinator.state, "city") if each.offer_id == "tea")


def test_stores_that_never_connected_do_not_dilute_a_pilot():
    assert estimate_tea(create_pilot(4000)).rate == pytest.approx(0.3, rel=0.25)


def test_first_model_with_evidence_precedes_the_recorded_results_by_one_job():
    coordinator, builder, runner = create_pilot(), JobBuilder(False), JobRunner()
    state = coordinator.state
    rows = bytes(state.evidence)
    state.evidence.clear()
    coordinator.apply(runner.run_job(builder.build_job(state)).command)
    state.evidence.extend(rows)
    coordinator.apply(Tick("replica", 1, state.time_ms + 600_000))
    coordinator.apply(first := runner.run_job(builder.build_job(state)).command)
    assert first.segments and not first.results.periods
    coordinator.apply(Tick("replica", 1, state.time_ms + BACKLOG_INTERVAL_MS))
    assert is_estimation_due(state)
    coordinator.apply(second := runner.run_job(builder.build_job(state)).command)
    assert second.results.periods[0].estimates and not state.results.has_backlog


def test_row_of_a_store_that_the_state_lacks_is_ignored():
    coordinator = create_pilot()
    expected = estimate_tea(coordinator)
    append_row(coordinator, 600, 0)
    assert estimate_tea(coordinator) == expected


@pytest.mark.parametrize(
    "change",
    [SetBudgets(tuple(map(str, range(100))), 1), UpdateOffers(("coffee",), value=1e-300)],
    ids=["budget", "value"],
)
def test_tiny_budget_or_value_gives_a_model_that_decodes(change):
    coordinator = create_pilot()
    coordinator.apply_change(change)
    assert estimate_tea(coordinator).rate == pytest.approx(0.3, rel=0.25)


def test_pilot_keeps_its_weight_when_the_other_stores_connect():
    coordinator = create_pilot(4000)
    connect_stores(coordinator, 4000)
    assert estimate_tea(coordinator).rate == pytest.approx(0.3, rel=0.25)


@pytest.mark.parametrize(("store_count", "expected_rate"), [(400, pytest.approx(0.3, rel=0.25)), (4000, None)])
def test_pilot_from_before_the_upgrade_is_judged_by_all_stores_that_had_connected_until_then(
    store_count, expected_rate
):
    """Release 0.2.0 recorded no first contacts, and a panel needs 5% of the stores that it asked."""
    coordinator = create_pilot(store_count)
    connect_stores(coordinator, store_count)
    contacts = coordinator.state.contacts
    contacts.update({store_id: replace(contact, first_time_ms=0) for store_id, contact in contacts.items()})
    assert estimate_tea(coordinator).rate == expected_rate


def test_interval_reaches_zero_without_any_redemption():
    assert estimate_tea(create_pilot(redemption_count=0)).rate_lower < 1e-4


def test_ended_offer_keeps_its_estimate():
    coordinator = create_pilot()
    coordinator.apply_change(UpsertOffers((Offer("tea", end_s=START_S + 1),)))
    assert estimate_tea(coordinator).rate == pytest.approx(0.3, rel=0.25)


def test_ended_offer_follows_exclusions_and_outlasts_the_eviction_of_its_rows():
    coordinator = create_pilot()
    coordinator.apply_change(SetCampaign(0, START_S + 1, True))
    set_exclusions(coordinator, True)
    assert estimate_tea(coordinator).rate is None
    set_exclusions(coordinator, False)
    expected = estimate_tea(coordinator)
    assert expected.rate == pytest.approx(0.3, rel=0.25) and expected.rank
    evict_rows(coordinator.state.evidence, 5)
    coordinator.state.eviction_count += 1
    coordinator.restore_backup(coordinator.create_backup())
    assert estimate_tea(coordinator) == expected


def create_ended_pilot(kept_row_count):
    """Return a pilot and its estimate from before an eviction. The oldest of its 101 rows is not about tea."""
    coordinator = create_pilot()
    coordinator.state.evidence.clear()
    for index in (1, *range(100)):
        append_row(coordinator, index, 30)
    coordinator.apply_change(SetCampaign(0, START_S + 1, True))
    estimate = estimate_tea(coordinator)
    del coordinator.state.evidence[: (101 - kept_row_count) * EVIDENCE_ROW.size]
    coordinator.state.eviction_count += 1
    return coordinator, estimate


@pytest.mark.parametrize("kept_row_count", [100, 50])
def test_ended_offer_follows_exclusions_after_an_eviction(kept_row_count):
    coordinator, _ = create_ended_pilot(kept_row_count)
    set_exclusions(coordinator, True)
    assert estimate_tea(coordinator).rate is None
    set_exclusions(coordinator, False)
    assert estimate_tea(coordinator).rate == pytest.approx(0.3, rel=0.25)


@pytest.mark.parametrize("kept_row_count", [5, 0])
def test_evicted_offer_keeps_its_estimate_and_reports_later_exclusions(kept_row_count):
    coordinator, expected = create_ended_pilot(kept_row_count)
    set_exclusions(coordinator, True)
    assert estimate_tea(coordinator) == replace(expected, ignores_exclusions=True)
    set_exclusions(coordinator, False)
    assert estimate_tea(coordinator) == expected


def test_exclusion_of_an_unrelated_store_changes_nothing():
    coordinator, expected = create_ended_pilot(101)
    coordinator.apply_change(SetExcluded("99", True))
    assert estimate_tea(coordinator) == expected


def test_evicted_offer_keeps_its_estimate_after_an_upload_of_an_excluded_store():
    coordinator, _ = create_ended_pilot(101)
    coordinator.apply_change(SetExcluded("a", True))
    expected = estimate_tea(coordinator)
    coordinator.state.evidence.clear()
    coordinator.state.eviction_count += 1
    for _ in range(2):
        append_row(coordinator, 0, 30)
    assert estimate_tea(coordinator) == expected


def test_postponed_offer_follows_exclusions():
    coordinator = create_pilot()
    estimate_tea(coordinator)
    coordinator.apply_change(UpsertOffers((Offer("tea", start_s=START_S + 3 * 86_400),)))
    set_exclusions(coordinator, True)
    assert estimate_tea(coordinator).rate is None
    set_exclusions(coordinator, False)
    assert estimate_tea(coordinator).rate == pytest.approx(0.3, rel=0.25)


def test_postponed_campaign_has_estimates():
    coordinator = create_pilot()
    coordinator.apply_change(SetCampaign(START_S + 60 * 86_400, None, True))
    assert estimate_tea(coordinator).rate == pytest.approx(0.3, rel=0.25)


@pytest.mark.parametrize("seed", range(5))
def test_rate_follows_exclusions_under_any_dates(seed):
    def draw_period():
        return sorted(START_S + 86_400 * day for day in generator.sample([-9, -1, 1, 2, 5, 60, 900], 2))

    generator, coordinator = random.Random(seed), create_pilot()
    coordinator.advance_time(2**17)
    for index in range(100):
        append_row(coordinator, index, 30, age_s=2**17)
    for _ in range(8):
        start_s, end_s = draw_period()
        coordinator.apply_change(UpsertOffers((Offer("tea", start_s=start_s, end_s=end_s),)))
        coordinator.apply_change(SetCampaign(*draw_period(), generator.random() < 0.5))
        coordinator.state.eviction_count += generator.randrange(2)
        set_exclusions(coordinator, is_excluded := generator.random() < 0.5)
        assert estimate_tea(coordinator).rate == (None if is_excluded else pytest.approx(0.3, rel=0.25))


def test_offer_after_the_campaign_does_not_displace_its_ranking():
    coordinator, expected = create_ended_pilot(101)
    coordinator.apply_change(UpsertOffers((Offer("jam", start_s=START_S + 10, end_s=START_S + 20),)))
    coordinator.advance_time(30)
    assert expected.rank and estimate_tea(coordinator).rank == expected.rank


def test_offer_outside_the_campaign_is_not_reported_as_paused():
    coordinator = create_pilot()
    coordinator.apply_change(SetCampaign(0, START_S + 86_400, True))
    coordinator.apply_change(UpsertOffers((Offer("tea", start_s=START_S + 3 * 86_400),)))
    assert estimate_tea(coordinator).state == "outside-campaign"
    coordinator.apply_change(UpdateOffers(("tea",), is_paused=True))
    assert estimate_tea(coordinator).state == "paused"


def set_exclusions(coordinator, is_excluded):
    for store_id in list(coordinator.state.accounts):
        coordinator.apply_change(SetExcluded(store_id, is_excluded))


def test_rows_without_weight_are_not_reported_as_evidence():
    coordinator = create_pilot(4000, connected_count=4000)
    tea = estimate_tea(coordinator)
    assert (tea.rate, tea.rank, tea.evidence_age_s) == (None, None, None)
    context = asyncio.run(describe_campaign(coordinator.state, ResultsQuery(segment="")))
    assert (context["gain"], context["leaders"][0][2], context["chain"].estimated_offer_count) == (None, None, 0)


def test_estimator_that_has_never_finished_a_run_becomes_stale():
    def get_estimator_state(clock_scale=1.0):
        return asyncio.run(build_chain_status(coordinator.state, clock_scale)).estimator_state

    coordinator = InMemoryCoordinator()
    assert get_estimator_state() == "running"
    coordinator.advance_time(MAX_ESTIMATOR_LAG_S + 1)
    assert (get_estimator_state(), get_estimator_state(clock_scale=100)) == ("stale", "running")
    coordinator.apply(ReportEstimatorFailure("it exited"))
    assert get_estimator_state() == "failing"
    estimate_tea(coordinator)
    assert get_estimator_state() == "running"


def test_lifting_a_segment_limit_keeps_the_weight_of_earlier_rows():
    def estimate_rate():
        coordinator.apply(JobRunner().run_job(JobBuilder(False).build_job(coordinator.state)).command)
        return next(each for each in rank_offers(coordinator.state, "rural") if each.offer_id == "new")

    coordinator = create_pilot()
    coordinator.apply_change(UpsertStores(tuple(Enrolment(str(index), "rural", None, None) for index in range(8))))
    coordinator.apply_change(UpsertOffers((Offer("new", segments=("rural",)),)))
    for index in range(3, 11):
        append_row(coordinator, index, 10, offer_number=3)
    expected = estimate_rate()
    coordinator.advance_time(2**13)
    coordinator.apply_change(UpsertOffers((Offer("new"),)))
    actual = estimate_rate()
    assert (actual.rate, actual.rate_upper) == pytest.approx((expected.rate, expected.rate_upper), rel=0.03)


@pytest.mark.parametrize("is_retired", [False, True])
def test_rows_from_before_a_longer_window_do_not_rule_out_a_delay(is_retired):
    coordinator = create_pilot()
    if is_retired:
        coordinator.apply_change(RetireOffers(("tea",)))
    coordinator.apply_change(UpsertOffers((Offer("tea", outcome_window_s=86_400),)))
    coordinator.advance_time(2**14)
    for index in range(100):
        append_row(coordinator, index, 30 if index % 3 else 0, age_s=2**14)
    assert estimate_tea(coordinator).rate == pytest.approx(0.3, rel=0.25)


def test_leader_is_not_certain_while_the_delay_of_another_window_is_unknown():
    coordinator = create_pilot()
    coordinator.state.evidence.clear()
    coordinator.apply_change(UpsertOffers((Offer("voucher", outcome_window_s=86_400),)))
    for index in range(100):
        append_row(coordinator, index, (30, 10, 10, 1)[index % 4], offer_number=index % 4)
    tea = estimate_tea(coordinator)
    assert tea.rank == 1 and tea.best_probability < 0.99


def test_new_estimator_processes_share_one_limit_on_publications():
    coordinator = InMemoryCoordinator()
    for _ in range(150):
        coordinator.apply(JobRunner().run_job(JobBuilder(False).build_job(coordinator.state)).command)
    assert coordinator.state.estimates_revision == 1 + PUBLICATION_BURST
    coordinator.apply_change(UpdateOffers(("tea",), is_paused=True))
    estimate_tea(coordinator)
    assert coordinator.state.estimates_revision == 2 + PUBLICATION_BURST


def create_ended_pilot_with_two_rates():
    """Also return 96 store IDs, of which the first half redeem 30%, and the others 10%."""
    coordinator = create_pilot()
    coordinator.state.evidence.clear()
    for index in range(96):
        append_row(coordinator, index, 30 if index < 48 else 10)
    coordinator.apply_change(SetCampaign(0, START_S + 1, True))
    return coordinator, list(coordinator.state.accounts)[:96]


def test_ended_offer_follows_an_exchange_of_excluded_stores():
    coordinator, store_ids = create_ended_pilot_with_two_rates()
    for is_first_half_excluded, expected in ((False, 0.3), (True, 0.1)):
        for index, store_id in enumerate(store_ids):
            coordinator.apply_change(SetExcluded(store_id, (index < 48) == is_first_half_excluded))
        assert estimate_tea(coordinator).rate == pytest.approx(expected, rel=0.25)


def test_ended_offer_ignores_an_exchange_of_stores_between_segments():
    coordinator, store_ids = create_ended_pilot_with_two_rates()
    expected = estimate_tea(coordinator)
    for segments in (("city", "rural"), ("rural", "city")):
        moves = (Enrolment(store_id, segments[index // 48], None, None) for index, store_id in enumerate(store_ids))
        coordinator.apply_change(UpsertStores(tuple(moves)))
        assert estimate_tea(coordinator) == expected


def test_leader_publishes_again_after_its_model_lost_to_that_of_a_deposed_leader():
    coordinator, runner, builder = create_pilot(), JobRunner(), JobBuilder(False)
    stale_command = JobRunner().run_job(JobBuilder(False).build_job(coordinator.state)).command
    set_exclusions(coordinator, True)
    rejected_command = runner.run_job(builder.build_job(coordinator.state)).command
    coordinator.apply(stale_command)
    coordinator.apply(rejected_command)
    for _ in range(2):
        coordinator.apply(runner.run_job(builder.build_job(coordinator.state)).command)
        assert coordinator.state.estimates_revision == 2
    assert not any(each.rate for each in rank_offers(coordinator.state, "city"))
