"""A finished period changes only through late evidence about it. These tests run the real estimator."""

import asyncio

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.admin import dashboard
from fedbandit.coordinator.admin.offer_reports import iterate_estimates, iterate_gains
from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings_file import decode_settings, encode_settings, encode_update
from fedbandit.coordinator.results import combination, periods, recorder, tables
from fedbandit.coordinator.results.migrations import CELL_DTYPE
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.results.released import OfferBasis, OfferSummary, RecordEstimates
from fedbandit.coordinator.state.commands import PublishEstimates, Tick
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW, view_rows
from fedbandit.learning import constants
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.learning.estimation.summary import INTERVAL_SD
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.refusals import RefusedError
from fedbandit.server.http import hash_token
from tests.coordinator.harness import START_S, InMemoryCoordinator
from tests.coordinator.settings_reports import report_copy

DAY_S = 86_400
FIRST_DAY_S = (START_S // DAY_S + 1) * DAY_S
RATES = {"tea": 0.3, "coffee": 0.2, "cocoa": 0.1}
STORE_COUNT = 100


def get_day_start_s(day):
    return FIRST_DAY_S + day * DAY_S


def collect_records(batches):
    async def collect_batches():
        return [record async for batch in batches for record in batch]

    return asyncio.run(collect_batches())


class Chain(InMemoryCoordinator):
    """Has 100 connected stores, and a campaign from day 0 to `day_count`. It is the start of day 0."""

    def __init__(self, day_count=2, offers=()):
        super().__init__()
        self.enrol_stores([str(index) for index in range(STORE_COUNT - 3)], "city")
        self.apply_change(changes.UpsertOffers(tuple(offers)))
        self.apply_change(changes.SetCampaign(get_day_start_s(0), get_day_start_s(day_count), True))
        self.advance_time(FIRST_DAY_S - START_S)

    def enrol_stores(self, store_ids, segment):
        enrolments = (changes.Enrolment(each, segment, hash_token(each), 10**9) for each in store_ids)
        self.apply_change(changes.UpsertStores(tuple(enrolments)))

    def add_rows(self, day, rates, store_indexes=range(STORE_COUNT), hour=12, decision_count=100):
        """Each store shares decisions about one of the offers."""
        state, time_s = self.state, get_day_start_s(day) + 3_600 * hour
        self.apply(Tick("replica", 1, state.time_ms, tuple(state.accounts)[:STORE_COUNT]))
        accounts, slot_id = list(state.accounts.values()), (2 * (time_s >> 12) + 1) << 12
        for index in store_indexes:
            offer_id, segment = list(rates)[index % len(rates)], state.segments[accounts[index].segment].index
            columns = (
                index,
                day + 1,
                segment,
                6 * 10**7,
                94 * 10**7,
                1000 * time_s,
                3000,
                1.0,
                1.0,
                0.0,
                30.0,
                slot_id,
            )
            values = (
                index,
                state.offer_numbers[offer_id],
                decision_count,
                decision_count,
                round(decision_count * rates[offer_id]),
            )
            state.evidence.extend(EVIDENCE_ROW.pack(*columns, *values))

    def run_day(self, rates=RATES):
        day = int(self.time_s - FIRST_DAY_S) // DAY_S
        self.add_rows(day, rates)
        self.advance_time(get_day_start_s(day + 1) - self.time_s)
        self.run_estimator()

    def wait_days(self, day_count):
        """In steps that are too short to count as an outage."""
        for step_day_count in [10] * (day_count // 10) + [day_count % 10]:
            self.advance_time(step_day_count * DAY_S)
            self.run_estimator()

    def run_estimator(self):
        """Each run is a new leader's."""
        while True:
            self.apply(JobRunner().run_job(JobBuilder(False).build_job(self.state)).command)
            if not self.state.results.has_backlog:
                return

    def get_estimates(self, segment="", **query):
        records = collect_records(iterate_estimates(self.state, ResultsQuery(segment=segment, **query)))
        return {each.offer_id: each for each in records}

    def get_gains(self, segment="", **query):
        return collect_records(iterate_gains(self.state, ResultsQuery(segment=segment, **query)))

    def get_recorded(self, **query):
        """Return every record of the selection, without the fields that describe the present."""
        estimates = [
            replace(record, state="", evidence_age_s=None)
            for segment in ("", None)
            for record in collect_records(iterate_estimates(self.state, ResultsQuery(segment=segment, **query)))
        ]
        return estimates, [
            replace(each, is_final=False) for each in self.get_gains(None, **query) + self.get_gains(**query)
        ]

    def evict_rows(self, count):
        del self.state.evidence[: count * EVIDENCE_ROW.size]
        self.state.eviction_count += 1


def run_campaign():
    chain = Chain()
    chain.run_day()
    chain.run_day()
    return chain


def test_valuable_offer_without_evidence_makes_no_gain_negative():
    chain = Chain(offers=[Offer("cocoa", value=1_250.0)])
    chain.run_day({"tea": 0.3, "coffee": 0.2})
    (gain,) = chain.get_gains()
    assert chain.get_estimates()["cocoa"].rate is None and gain.gain_lower < gain.gain and gain.gain > 0


def get_limits(estimate):
    return estimate.rate_lower, estimate.rate_upper


def test_offer_that_returns_with_a_new_start_is_less_certain_than_one_that_was_not_measured():
    chain = Chain(60)
    for _ in range(3):
        chain.run_day()
    chain.wait_days(40)
    expected, unchanged = (chain.get_estimates()[offer_id] for offer_id in ("tea", "coffee"))
    chain.apply_change(changes.UpsertOffers((Offer("tea", start_s=chain.time_s),)))
    chain.run_estimator()
    tea = chain.get_estimates()["tea"]
    # One jump's variance replaces that of the 40 days' drift, and the lognormal mean has the variance between runs.
    added_variance = constants.STORE.jump_variance - 40 * constants.DRIFT_VARIANCE_PER_DAY
    log_error = np.sqrt(np.log(expected.rate / expected.rate_lower) ** 2 + INTERVAL_SD**2 * added_variance)
    assert np.log(tea.rate / tea.rate_lower) == pytest.approx(log_error, rel=0.02)
    assert tea.rate == pytest.approx(expected.rate * np.exp(constants.RETURN_VARIANCE / 2), rel=0.02)
    assert get_limits(chain.get_estimates()["coffee"]) == pytest.approx(get_limits(unchanged), rel=0.02)
    assert tea.rate_lower < expected.rate_lower and tea.rate_upper >= expected.rate_upper


@pytest.mark.parametrize("keeps_start", [False, True])
@pytest.mark.parametrize("store_count", [0, 12, 100])
def test_record_of_a_campaign_has_only_its_own_evidence(store_count, keeps_start):
    chain = Chain(3)
    for _ in range(3):
        chain.run_day()
    chain.apply_change(changes.SetCampaign(get_day_start_s(0 if keeps_start else 3), get_day_start_s(6), True))
    chain.add_rows(3, RATES | {"tea": 0.04}, range(store_count), hour=1, decision_count=30)
    chain.wait_days(4)
    tea = chain.get_estimates(campaign=2)["tea"]
    assert tea.rate is None if not store_count else tea.rate is None or tea.rate_lower < 0.04 < tea.rate_upper
    assert store_count < 100 or tea.rate == pytest.approx(0.04, rel=0.5)
    assert chain.get_estimates(campaign=1)["tea"].rate == pytest.approx(0.3, rel=0.1)


@pytest.mark.parametrize("cluster_version", [5, 6])
def test_new_leader_has_the_rates_of_all_customers_after_the_keyless_rows_are_evicted(cluster_version):
    """Before the finalization, the log has nothing that release 0.4.0 cannot read."""
    chain = Chain(60)
    chain.state.cluster_version = cluster_version
    chain.add_rows(0, {key: rate / 2 for key, rate in RATES.items()})
    view_rows(chain.state.evidence)["keyless_share"] = 0.6
    keyless_bytes = len(chain.state.evidence)
    chain.add_rows(0, RATES, hour=14)
    chain.run_day()
    chain.run_day()
    del chain.state.evidence[: 3 * keyless_bytes]
    chain.run_day()
    tea = chain.get_estimates()["tea"]
    assert tea.rate == pytest.approx(0.15 if cluster_version == 6 else 0.3, rel=0.15) and tea.rate_lower < 0.15
    assert (chain.state.mix_record == MixRecord()) == (cluster_version == 5)


def test_value_per_checkout_and_gain_count_only_the_eligible_customers():
    chain = Chain(offers=[Offer("cocoa", value=20.0)])
    chain.add_rows(0, RATES, decision_count=500)
    rows = view_rows(chain.state.evidence)
    for name in ("noised_count", "noised_sum"):
        rows[name][rows["offer_number"] == chain.state.offer_numbers["cocoa"]] //= 5
    del rows
    chain.wait_days(1)
    for query in {}, {"campaign": 1}:
        cocoa = chain.get_estimates(**query)["cocoa"]
        assert (cocoa.rate, cocoa.expected_value) == pytest.approx((0.1, 0.2 * 20 * 0.1), rel=0.1)
    (gain,) = chain.get_gains()
    expected = 0.2 * 2 + 0.8 * 0.3, 0.2 * (2 + 0.3 + 0.2) / 3 + 0.8 * 0.25
    assert (gain.leading_value, gain.uniform_value) == pytest.approx(expected, rel=0.05)


def test_value_that_is_corrected_within_seconds_changes_no_gain():
    chain = Chain()
    for value, duration_s in (1.0, 3_600), (100_000.0, 2), (1.0, 0):
        chain.apply_change(changes.UpsertOffers((Offer("tea", value=value),)))
        chain.advance_time(duration_s)
    chain.run_day()
    assert chain.get_gains()[0].gain == pytest.approx(0.5, abs=0.06)


def test_interval_of_a_returning_offer_allows_for_half_of_its_earlier_rate():
    chain = Chain(60)
    for _ in range(3):
        chain.run_day()
    chain.wait_days(14)
    chain.apply_change(changes.UpsertOffers((Offer("tea", start_s=chain.time_s),)))
    chain.run_estimator()
    assert chain.get_estimates()["tea"].rate_lower < RATES["tea"] / 2


def test_offer_that_ends_last_is_not_the_winner():
    chain = Chain(offers=[Offer("tea", end_s=get_day_start_s(1)), Offer("coffee", end_s=get_day_start_s(1))])
    chain.run_day()
    chain.run_day({"cocoa": 0.1})
    estimates = chain.get_estimates()
    assert [(key, each.rank) for key, each in estimates.items()] == [("tea", 1), ("coffee", 2), ("cocoa", 3)]
    assert all(each.rate_lower < RATES[key] < each.rate_upper for key, each in estimates.items())
    assert (estimates["tea"].start_s, estimates["tea"].end_s) == (get_day_start_s(0), get_day_start_s(1))
    assert [each.gain for each in chain.get_gains(daily=True)] == pytest.approx([0.5, 0.0], abs=0.06)
    assert chain.get_gains()[0].gain == pytest.approx((0.3 + 0.1) / (0.2 + 0.1) - 1, abs=0.05)


def test_offer_that_was_mostly_paused_has_no_rank_and_counts_only_while_served():
    chain = Chain(3)
    chain.run_day()
    chain.apply_change(changes.UpdateOffers(("tea",), is_paused=True))
    for _ in range(2):
        chain.run_day({"coffee": 0.2, "cocoa": 0.1})
    estimates = chain.get_estimates()
    assert [(key, each.rank) for key, each in estimates.items()] == [("coffee", 1), ("cocoa", 2), ("tea", None)]
    assert estimates["tea"].rate == pytest.approx(0.3, rel=0.1)
    assert chain.get_gains()[0].gain == pytest.approx((0.3 + 2 * 0.2) / (0.2 + 2 * 0.15) - 1, abs=0.05)
    assert chain.get_estimates(end_s=get_day_start_s(1))["tea"].rank == 1


@pytest.mark.parametrize("offset_hour_count", [-1, 8])
@pytest.mark.parametrize("is_daily", [False, True])
def test_dates_outside_utc_rank_only_the_offers_that_were_served_in_them(offset_hour_count, is_daily):
    start_s, end_s = (get_day_start_s(day) + 3_600 * offset_hour_count for day in (1, 2))
    chain = Chain(3, [Offer("tea", end_s=start_s), Offer("cocoa", start_s=start_s, end_s=end_s)])
    chain.apply_change(changes.UpsertOffers((Offer("coffee", start_s=end_s),)))
    for day, offer_id in enumerate(("tea", "cocoa", "coffee")):
        chain.add_rows(day, {offer_id: RATES[offer_id]}, hour=4 if day == 0 else 12)
        chain.advance_time(DAY_S)
        chain.run_estimator()
    assert list(chain.get_estimates(start_s=start_s, end_s=end_s, daily=is_daily)) == ["cocoa"]
    assert chain.get_estimates(start_s=start_s, end_s=end_s)["cocoa"].rank == 1


@pytest.mark.parametrize("segment", ["", "city"])
@pytest.mark.parametrize("query", [{"campaign": 1}, {}])
def test_value_per_checkout_is_the_mean_of_the_days_although_the_value_changed(segment, query):
    chain = Chain()
    chain.run_day()
    chain.apply_change(changes.UpdateOffers(("tea",), value=10.0))
    chain.run_day(RATES | {"tea": 0.01})
    days = [
        chain.get_estimates(segment, start_s=get_day_start_s(day), end_s=get_day_start_s(day + 1)) for day in (0, 1)
    ]
    estimates = chain.get_estimates(segment, **query)
    assert estimates["tea"].expected_value == pytest.approx(np.mean([each["tea"].expected_value for each in days]))
    assert estimates["tea"].expected_value == pytest.approx(estimates["tea"].value * estimates["tea"].rate)
    assert estimates["tea"].value < 5 and estimates["coffee"].value == 1


def test_campaign_that_is_extended_while_nothing_is_served_keeps_its_number():
    chain = Chain(3, [Offer(offer_id, end_s=get_day_start_s(1)) for offer_id in RATES])
    chain.run_day()
    chain.advance_time(DAY_S)
    chain.apply_change(changes.SetCampaign(get_day_start_s(0), get_day_start_s(9), True))
    chain.advance_time(2 * DAY_S)
    chain.apply_change(changes.UpsertOffers((Offer("jam"),)))
    chain.run_day({"jam": 0.1})
    assert [(each.campaign, each.end_s) for each in chain.get_gains()] == [(1, get_day_start_s(5))]


def move_stores(segment):
    return changes.UpsertStores(tuple(changes.Enrolment(str(index), segment, None, None) for index in range(50)))


LATER_CHANGES = st.sampled_from(
    [
        changes.UpdateOffers(("tea",), is_paused=True),
        changes.UpdateOffers(("cocoa",), value=100.0),
        changes.RetireOffers(("tea",)),
        changes.RetireOffers(tuple(RATES)),
        changes.UpsertOffers((Offer("tea", name="Other", segments=("rural",), outcome_window_s=DAY_S),)),
        changes.UpsertOffers((Offer("jam"),), retires_others=True),
        changes.SetCampaign(get_day_start_s(2), get_day_start_s(9), True),
        changes.SetCampaign(get_day_start_s(30), None, True),
        changes.SetCampaign(get_day_start_s(0), get_day_start_s(9), True),
        changes.SetStoreToken("c", None),
        changes.SetHoldout(("a", "c")),
        changes.UpsertStores((changes.Enrolment("new", "airport", hash_token("new"), 10**9),)),
        move_stores("rural"),
        move_stores("coast"),
    ]
)


@pytest.fixture(scope="module")
def campaign_backup():
    return run_campaign().create_backup()


@settings(max_examples=15)
@given(st.lists(st.tuples(LATER_CHANGES, st.integers(0, 150), st.sampled_from([1, 20])), min_size=1, max_size=3))
def test_later_changes_rows_and_evictions_leave_a_finished_campaign_unchanged(campaign_backup, steps):
    chain = Chain()
    chain.time_s = get_day_start_s(2)
    chain.restore_backup(campaign_backup)
    expected = chain.get_recorded(campaign=1)
    assert len(expected[0]) == 9 and all(each.rate for each in expected[0])
    for change, evicted_count, day_count in steps:
        chain.apply_change(change)
        chain.evict_rows(evicted_count)
        chain.run_day(dict.fromkeys(RATES, 0.02))
        chain.advance_time((day_count - 1) * DAY_S)
        assert chain.get_recorded(campaign=1) == expected


@pytest.mark.parametrize(("day_count", "campaigns"), [(1, [1]), (2, [1, 2])])
def test_later_end_extends_only_a_running_campaign(day_count, campaigns):
    chain = Chain()
    for day in range(3):
        if day == day_count:
            chain.apply_change(changes.SetCampaign(get_day_start_s(0), get_day_start_s(9), True))
        chain.run_day()
    assert [each.campaign for each in chain.get_gains()] == campaigns


def test_failing_fit_of_a_day_stops_no_model_and_is_repeated(monkeypatch, caplog):
    chain = Chain()
    with monkeypatch.context() as patch:
        patch.setattr(recorder, "summarize_past_rates", None)
        chain.run_day()
    assert chain.get_estimates()["tea"].rank == 1 and not chain.get_gains() and "failed" in caplog.text
    chain.run_estimator()
    assert chain.get_estimates(campaign=1)["tea"].rank == 1


@pytest.mark.parametrize("fields", [{"is_paused": True}, {"end_s": 1.0}])
def test_gain_stays_on_the_page_when_no_offer_is_active(fields):
    chain = Chain(9)
    chain.run_day()
    expected = chain.get_gains()[0].leading_value, chain.get_gains()[0].uniform_value
    chain.apply_change(changes.UpsertOffers(tuple(Offer(offer_id, **fields) for offer_id in RATES)))
    chain.wait_days(3)
    assert asyncio.run(dashboard.describe_campaign(chain.state, ResultsQuery(segment="")))["gain"][:2] == expected


def test_last_campaign_stays_on_show_until_the_next_begins():
    chain = run_campaign()
    chain.apply_change(changes.UpsertOffers((Offer("jam"),), retires_others=True))
    chain.apply_change(changes.SetCampaign(get_day_start_s(3), get_day_start_s(4), True))
    chain.advance_time(DAY_S - 1)
    chain.run_estimator()
    rows = [(key, each.rank, each.state) for key, each in chain.get_estimates().items()]
    assert rows == [
        ("tea", 1, "retired"),
        ("coffee", 2, "retired"),
        ("cocoa", 3, "retired"),
        ("jam", None, "scheduled"),
    ]
    page = dashboard.render_page(
        "overview.html",
        replica=None,
        replica_states={},
        **asyncio.run(dashboard.describe_campaign(chain.state, ResultsQuery(segment=""))),
    )
    assert b"recorded results of campaign 1" in page.body
    chain.advance_time(1)
    chain.run_day({"jam": 0.2})
    assert [each.campaign for each in chain.get_gains()] == [1, 2]
    assert (list(chain.get_estimates()), list(chain.get_estimates(campaign=1))) == (["jam"], list(RATES))
    with pytest.raises(RefusedError, match="campaign 3 is unknown"):
        chain.get_estimates(campaign=3)
    with pytest.raises(InputError, match="not after"):
        chain.get_estimates(start_s=2.0, end_s=1.0)


@pytest.mark.parametrize("end_hour", [18, 24])
def test_new_segment_and_falling_level_leave_an_ended_offer_unchanged(end_hour):
    chain = Chain(9, [Offer("tea", end_s=FIRST_DAY_S + 3_600 * end_hour)])
    chain.add_rows(0, RATES)
    chain.advance_time(3_600 * end_hour)
    chain.run_estimator()
    expected = replace(chain.get_estimates()["tea"], evidence_age_s=None)
    assert expected.rate == pytest.approx(0.3, rel=0.1)
    for day, level in enumerate((0.5, 0.25, 0.1)):
        chain.enrol_stores([f"new-{day}"], f"airport-{day}")
        chain.add_rows(day, {"coffee": 0.2 * level, "cocoa": 0.1 * level}, hour=end_hour + 2)
        chain.advance_time(DAY_S)
        chain.run_estimator()
        assert replace(chain.get_estimates()["tea"], evidence_age_s=None) == expected


def test_late_uploads_change_their_own_day_although_the_offers_are_retired():
    chain = Chain()
    chain.run_day()
    chain.add_rows(1, RATES, range(0))
    chain.advance_time(DAY_S)
    chain.apply_change(changes.RetireOffers(tuple(RATES)))
    chain.run_estimator()
    first_day = chain.get_recorded(end_s=get_day_start_s(1))
    chain.wait_days(30)
    chain.add_rows(1, {"tea": 0.05, "coffee": 0.2, "cocoa": 0.1})
    chain.run_estimator()
    second_day = chain.get_estimates(start_s=get_day_start_s(1))
    assert (second_day["coffee"].rank, second_day["tea"].increment_count) == (1, 34)
    assert chain.get_recorded(end_s=get_day_start_s(1)) == first_day
    assert not chain.get_gains()[0].is_final

    chain.wait_days(31)
    expected = chain.get_recorded(campaign=1)
    chain.add_rows(1, RATES, hour=6)
    chain.run_estimator()
    assert chain.get_gains()[0].is_final and chain.get_recorded(campaign=1) == expected


@pytest.mark.parametrize(("first_decision_count", "is_replaced"), [(100, False), (5, True)])
def test_late_rows_after_an_eviction_count_only_if_they_narrow_the_interval(first_decision_count, is_replaced):
    chain = Chain(1)
    for hour in (2, 4, 6):
        chain.add_rows(0, RATES, hour=hour, decision_count=first_decision_count)
    chain.advance_time(2 * DAY_S)
    chain.run_estimator()
    before = chain.get_recorded(campaign=1)
    chain.evict_rows(300)
    chain.add_rows(0, RATES)
    chain.run_estimator()
    assert chain.get_estimates(campaign=1)["tea"].increment_count == (34 if is_replaced else 102)
    assert (chain.get_recorded(campaign=1) != before) == is_replaced


@pytest.mark.parametrize("evicted_count", [0, 100])
def test_exclusion_corrects_a_rate_or_is_reported_as_ignored(evicted_count):
    chain = Chain(1)
    chain.add_rows(0, {"tea": 0.9}, range(30))
    chain.add_rows(0, {"tea": 0.2}, range(30, STORE_COUNT))
    chain.advance_time(DAY_S)
    chain.run_estimator()
    before = chain.get_estimates()["tea"]
    chain.evict_rows(evicted_count)
    for store_id in list(chain.state.accounts)[:30]:
        chain.apply_change(changes.SetExcluded(store_id, True))
    chain.run_estimator()
    after = chain.get_estimates()["tea"]
    assert before.rate > 0.3 and after.ignores_exclusions == bool(evicted_count)
    assert after.rate == (before.rate if evicted_count else pytest.approx(0.2, rel=0.15))


@pytest.mark.parametrize(("store_id", "is_ignored"), [("5", True), ("new", False)])
def test_final_result_ignores_only_the_exclusion_of_a_store_that_it_could_have_used(store_id, is_ignored):
    chain = Chain(1)
    chain.run_day()
    chain.wait_days(70)
    chain.enrol_stores(["new"], "city")
    chain.apply_change(changes.SetExcluded(store_id, True))
    chain.run_estimator()
    assert chain.get_estimates(campaign=1)["tea"].ignores_exclusions == is_ignored


def test_late_rows_of_a_store_that_has_moved_to_a_new_segment_are_counted():
    chain = Chain(1)
    chain.add_rows(0, {"tea": 0.2}, range(3, STORE_COUNT))
    chain.advance_time(2 * DAY_S)
    chain.apply_change(changes.UpsertStores((changes.Enrolment("a", "port", None, None),)))
    chain.add_rows(0, {"tea": 0.2}, range(3))
    chain.run_estimator()
    estimate = chain.get_estimates(campaign=1)["tea"]
    assert (estimate.increment_count, estimate.decision_count) == (STORE_COUNT, 100 * STORE_COUNT)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_rows_whose_plan_outlasted_the_offer_count_for_its_last_served_time(is_resumed):
    """A row is dated at the middle of its whole plan, which goes on with the other offers."""
    chain = Chain(3)
    chain.advance_time(11.5 * 3_600)
    chain.apply_change(changes.UpdateOffers(("tea",), is_paused=True))
    chain.advance_time(DAY_S)
    chain.add_rows(0, RATES)
    chain.apply_change(changes.UpdateOffers(("tea",), is_paused=not is_resumed))
    chain.advance_time(DAY_S / 2)
    if is_resumed:
        chain.add_rows(1, {"tea": 0.05})
    chain.run_estimator()
    estimate = chain.get_estimates(end_s=get_day_start_s(1))["tea"]
    assert estimate.increment_count == 34 and estimate.rate == pytest.approx(RATES["tea"], rel=0.15)


def test_rows_that_outlasted_an_offer_until_after_midnight_count_for_one_day_only():
    chain = Chain(3)
    chain.advance_time(DAY_S)
    chain.apply_change(changes.UpdateOffers(("tea",), is_paused=True))
    chain.advance_time(6 * 3_600)
    chain.add_rows(1, {"tea": 0.3}, hour=0)
    view_rows(chain.state.evidence)["time_ms"] += 600_000
    chain.apply_change(changes.UpdateOffers(("tea",), is_paused=False))
    chain.advance_time(2 * DAY_S)
    chain.run_estimator()
    assert chain.get_estimates(end_s=get_day_start_s(1))["tea"].increment_count == STORE_COUNT
    assert chain.get_estimates(campaign=1)["tea"].increment_count == STORE_COUNT


@pytest.mark.parametrize("delay_s", [0, 3_600])
def test_copy_of_the_settings_restores_the_results_that_a_backup_lacks(delay_s):
    chain = Chain(3)
    backup = chain.create_backup()
    chain.run_day()
    first_copy = capture_settings(chain.state)
    chain.apply_change(changes.RetireOffers(("tea",)))
    chain.run_day({"coffee": 0.2, "cocoa": 0.1})
    expected, update = (
        chain.get_recorded(end_s=chain.time_s),
        encode_update(capture_settings(chain.state), first_copy, "cluster"),
    )
    assert first_copy.results.periods[0].estimates.offers not in update
    content = encode_settings(first_copy, "cluster") + update
    chain.restore_backup(backup)
    chain.advance_time(delay_s)
    chain.run_estimator()
    report_copy(chain, decode_settings(content, "cluster", "the copy"))
    chain.run_estimator()
    assert chain.get_recorded(end_s=get_day_start_s(2)) == expected
    chain.run_day({"coffee": 0.2, "cocoa": 0.1})
    spans = [(each.campaign, each.start_s, each.end_s) for each in chain.get_gains(daily=True)]
    assert spans == [(1, get_day_start_s(day), get_day_start_s(day + 1)) for day in range(3)]


def test_backups_rows_that_were_evicted_since_replace_no_later_day():
    chain = Chain(9)
    for _ in range(3):
        chain.run_day()
    backup = chain.create_backup()
    chain.evict_rows(3 * STORE_COUNT)
    chain.run_day({"tea": 0.05, "coffee": 0.2, "cocoa": 0.4})
    dates = {"start_s": get_day_start_s(3), "end_s": get_day_start_s(4)}
    expected, copy = chain.get_recorded(**dates), capture_settings(chain.state)
    chain.restore_backup(backup)
    report_copy(chain, copy)
    chain.advance_time(3_600)
    chain.run_estimator()
    assert chain.get_recorded(**dates) == expected


def test_summaries_of_release_0_3_become_a_period():
    """Tea has ended, coffee is paused, and cocoa is retired. Their rows were evicted."""
    chain = Chain(9, [Offer("tea", end_s=get_day_start_s(1)), Offer("jam")])
    chain.state.results, summaries = Results(), {}
    for number, rate in enumerate(RATES.values()):
        cells = np.array([(index, True, 0.1, *np.log([rate, rate / 2, rate * 2])) for index in range(2)], CELL_DTYPE)
        summaries[number] = OfferSummary(1000 * (FIRST_DAY_S + 60), cells.tobytes(), OfferBasis(30))
    chain.apply(PublishEstimates(0, chain.state.estimation_basis, None, summaries))
    chain.apply(RecordEstimates(1000 * FIRST_DAY_S, {"": {0: 0.3}}))
    chain.advance_time(2 * DAY_S)
    chain.apply_change(changes.UpdateOffers(("coffee",), is_paused=True))
    chain.apply_change(changes.RetireOffers(("cocoa",)))
    assert chain.state.results == Results()
    chain.restore_backup(chain.create_backup())
    chain.run_estimator()
    chain.run_day({"jam": 0.5})
    estimates = chain.get_estimates(campaign=1)
    assert {key: estimates[key].rate for key in RATES} == pytest.approx(RATES, rel=0.003)
    assert [key for key, each in estimates.items() if each.rank] == ["jam", "tea"]
    assert chain.state.results.migrated_points == ((1000 * FIRST_DAY_S, {"": {"tea": 0.3}}),)
    assert not chain.state.offer_summaries and not chain.state.history.points


def test_retention_drops_segments_then_offers_then_gains(monkeypatch):
    chain = Chain(9)
    chain.run_day()
    monkeypatch.setattr(periods, "RATE_DAY_COUNT", 2)
    monkeypatch.setattr(periods, "MAX_PERIOD_COUNT", 3)
    chain.run_day()
    gains = chain.get_recorded(daily=True)[1][-2:]
    chain.run_day()
    assert chain.get_recorded(daily=True)[1][-3:-1] == gains
    assert chain.get_estimates(campaign=1)["tea"].start_s == get_day_start_s(1)
    chain.run_day()
    assert chain.get_gains()[0].start_s == get_day_start_s(1)

    *older, last = chain.state.results.periods
    large = replace(older[-1], estimates=replace(older[-1].estimates, segment_rates=bytes(periods.MAX_PART_BYTES)))
    chain.state.results = replace(chain.state.results, periods=(large, last))
    chain.apply(
        PublishEstimates(
            chain.state.estimates_revision, chain.state.estimation_basis, None, results=periods.ResultsUpdate()
        )
    )
    starts_s = [chain.get_estimates(name, campaign=1)["tea"].start_s for name in ("", "city")]
    assert starts_s == [get_day_start_s(2), get_day_start_s(3)]


def test_jump_of_logged_time_adds_few_periods_and_a_step_back_removes_them():
    chain = Chain(10_000)
    chain.run_day()
    expected = chain.state.results.periods
    chain.advance_time(5_000 * DAY_S)
    chain.apply_change(changes.UpdateOffers(("tea",), value=2.0))
    assert len(chain.state.results.periods) <= periods.MAX_SPLIT_DAY_COUNT + 2
    results = periods.rewind_results(chain.state.results, 1000 * get_day_start_s(1) + 5)
    assert results.periods[:-1] == expected and results.periods[-1].end_ms == results.until_ms


def test_report_above_the_limit_is_refused_and_the_dashboard_shows_one_segment(monkeypatch):
    chain = run_campaign()
    monkeypatch.setattr(combination, "MAX_CELL_COUNT", 8)
    combination._combine_records.cache_clear()
    with pytest.raises(InputError, match="would have 9 rows"):
        chain.get_estimates(None, campaign=1)
    context = asyncio.run(dashboard.describe_campaign(chain.state, ResultsQuery(segment="city", campaign=1)))
    assert [name for name, _, leader in context["leaders"] if leader] == ["", "city"]


@given(st.integers(0, 2**32), st.integers(1, 4), st.integers(0, 5))
def test_cells_keep_their_values_and_do_not_drift_when_encoded_again(seed, scope_count, offer_count):
    generator, cells = np.random.default_rng(seed), tables.create_cells(scope_count, offer_count)
    cells[:] = generator.choice([0.0, 1e-12, 0.0123, 0.5, 1.0, np.nan], cells.shape)
    cells[tables.HAS_EVIDENCE :] = generator.integers(0, 2**30, cells[tables.HAS_EVIDENCE :].shape)
    decoded = tables._decode_cells(
        encoded := tables._encode_cells(cells), scope_count, offer_count, [*range(scope_count)]
    )
    last = tables._decode_cells(encoded, scope_count, offer_count, [scope_count - 1])
    np.testing.assert_array_equal(last, decoded[:, -1:])
    np.testing.assert_allclose(decoded[: tables.LOG_SD], cells[: tables.LOG_SD], rtol=0.001, atol=1e-40)
    np.testing.assert_allclose(decoded[tables.LOG_SD :], cells[tables.LOG_SD :], rtol=0, atol=0.001)
    assert tables._encode_cells(decoded) == encoded


def test_lower_limit_of_zero_is_decoded_as_zero():
    cells = tables.create_cells(2, 1)
    cells[: tables.LOG_SD + 1, :, 0] = [[0.02], [0.0], [0.6], [0.5]]
    assert tables._decode_cells(tables._encode_cells(cells), 2, 1, [0, 1])[tables.LOWER].tolist() == [[0.0], [0.0]]
