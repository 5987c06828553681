"""Changes of the stores add no runs to a day, and runs never evict rates."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.results import periods, runs
from fedbandit.coordinator.results.records import Results
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from tests.coordinator.test_limited_offers import build_profiles
from tests.coordinator.test_results import Chain, get_day_start_s

SEGMENTS = ("north", "south", "west")
CATALOGUE = Catalogue((Offer("wine", tags=("alcohol",)), Offer("tea")))
share_dicts = st.dictionaries(st.sampled_from(SEGMENTS), st.floats(1e-5, 1.0))
spans = st.lists(st.tuples(st.integers(1, 3_600_000), share_dicts), min_size=1, max_size=10)


def record_spans(drawn, format_versions):
    results = Results(0)
    for (duration_ms, shares), version in zip(drawn, format_versions, strict=True):
        time_ms, served_shares = results.until_ms + duration_ms, {"wine": tuple(sorted(shares.items()))}
        results = periods.extend_results(
            results, CATALOGUE, dict.fromkeys(SEGMENTS, 9), time_ms, served_shares, version
        )
    (period,) = results.periods
    return period


@given(spans, st.integers(0, 9))
def test_shares_are_their_mean_over_time_also_across_the_finalization(drawn, old_count):
    period = record_spans(drawn, [5 + (index >= old_count) for index in range(len(drawn))])
    wine_runs = [run for run in runs.decode_runs(period.runs) if run.offer_id == "wine"]
    assert len(wine_runs) <= max(old_count, 1)
    for name in SEGMENTS:
        recorded = sum((run.end_ms - run.start_ms) * dict(run.served_shares).get(name, 0) for run in wine_runs)
        assert recorded == pytest.approx(sum(time_ms * shares.get(name, 0) for time_ms, shares in drawn), rel=1e-5)


def test_log_format_5_keeps_a_list_with_a_run_for_each_share():
    period = record_spans([(10, {"north": 0.5}), (10, {"north": 0.5}), (10, {"north": 0.25})], [5] * 3)
    wine, tea = (periods.create_run(offer, 0.0) for offer in CATALOGUE.offers)
    assert period.runs == encode_message(
        [
            replace(wine, end_ms=20, served_shares=(("north", 0.5),)),
            replace(tea, end_ms=30),
            replace(wine, start_ms=20, end_ms=30, served_shares=(("north", 0.25),)),
        ]
    )


def test_offer_that_loses_its_tags_begins_another_run():
    counts = dict.fromkeys(SEGMENTS, 9)
    results = periods.extend_results(Results(0), CATALOGUE, counts, 10, {"wine": ()}, 6)
    results = periods.extend_results(results, Catalogue((Offer("wine"),)), counts, 20, {}, 6)
    wine_runs = [run for run in runs.decode_runs(results.periods[0].runs) if run.offer_id == "wine"]
    assert [(run.end_ms, run.served_shares) for run in wine_runs] == [(10, ()), (20, None)]


def test_catalogue_above_the_byte_limit_of_a_period_does_not_split_the_day(monkeypatch):
    monkeypatch.setattr(runs, "MAX_TABLE_BYTES", 10)
    assert record_spans([(10, {"north": 0.5})] * 5, [6] * 5).end_ms == 50


def test_enrolments_leave_a_finished_day_its_rates(monkeypatch):
    chain = Chain(day_count=3)
    chain.apply_change(build_profiles("ab", tags=("alcohol",)))
    chain.apply_change(changes.UpsertOffers(tuple(Offer(f"wine-{index}", tags=("alcohol",)) for index in range(20))))
    chain.run_day()
    query = {"campaign": 1, "end_s": get_day_start_s(1)}
    expected = chain.get_recorded(**query)
    monkeypatch.setattr(periods, "MAX_PART_BYTES", 20_000)
    for index in range(30):
        chain.advance_time(60)
        chain.enrol_stores([f"new-{index}"], "city")
    chain.run_estimator()
    assert chain.get_recorded(**query) == expected and chain.get_estimates(**query)["tea"].rate
    assert len(runs.decode_runs(chain.state.results.periods[-1].runs)) == len(chain.state.catalogue.offers)


def test_runs_beyond_their_limit_make_old_days_final_with_their_rates(monkeypatch):
    chain = Chain(day_count=3)
    chain.run_day()
    chain.run_day()
    expected = chain.get_recorded(daily=True)
    monkeypatch.setattr(periods, "MAX_RUN_BYTES", len(chain.state.results.periods[-1].runs))
    chain.run_estimator()
    assert [bool(each.runs) for each in chain.state.results.periods[-2:]] == [False, True]
    assert chain.get_recorded(daily=True) == expected
