"""Chain-wide rankings, certainty, gain and history, against closed forms."""

import asyncio
import math

import numpy as np
import pytest
from scipy import stats

from fedbandit.coordinator.admin.history import build_chart
from fedbandit.coordinator.admin.offer_reports import list_estimates
from fedbandit.coordinator.admin.rankings import CHAIN, Rankings
from fedbandit.coordinator.estimates.estimate_history import MAX_POINT_COUNT
from fedbandit.coordinator.estimates.offer_summaries import describe_rows, encode_summaries
from fedbandit.coordinator.operator_changes.changes import SetStoreToken, UpsertOffers
from fedbandit.coordinator.state.commands import PublishEstimates, RecordEstimates
from fedbandit.learning.estimation.evidence import create_evidence_table
from fedbandit.learning.estimation.summary import RateSummary
from fedbandit.protocol.catalogue import Offer
from tests.coordinator.harness import START_S, InMemoryCoordinator

RATES = {"city": [0.10, 0.09, 0.01], "rural": [0.04, 0.16, 0.01]}
"""Of tea, coffee and cocoa. Two stores are in the city, and one is rural."""
LOG_SD = 0.1


def round_rate(rate):
    """The log holds a rate's logarithm as a float16."""
    return math.exp(np.float16(math.log(rate)))


def compute_chain_mean(city_rate, rural_rate):
    return (2 * round_rate(city_rate) + round_rate(rural_rate)) / 3


def publish_rates(coordinator, evidence_offer_count, delay_log_sd=0.0):
    """Only the city has evidence, about the first offers."""
    rates, factor = np.array([*RATES.values()]), math.exp(1.96 * LOG_SD)
    has_evidence = np.outer([True, False], np.arange(3) < evidence_offer_count)
    times_s, log_sd = np.where(has_evidence[0], START_S, -np.inf), np.full(rates.shape, LOG_SD)
    columns = rates, log_sd, rates / factor, rates * factor, np.full(3, delay_log_sd)
    summary = RateSummary(np.arange(3), times_s, has_evidence, *columns)
    bases = describe_rows(create_evidence_table(), [0, 1], np.zeros(0, int), 0, 0)
    summaries = encode_summaries(summary, [0, 1], bases)
    coordinator.apply(PublishEstimates(0, coordinator.state.estimation_basis, None, summaries))


@pytest.fixture
def coordinator():
    coordinator = InMemoryCoordinator()
    publish_rates(coordinator, 2)
    return coordinator


def build_rankings(coordinator):
    rankings = Rankings(coordinator.state)
    return rankings, asyncio.run(rankings.build_all_rankings())


def test_chain_weighs_the_segments_that_serve_an_offer_by_their_stores(coordinator):
    rankings, by_name = build_rankings(coordinator)
    estimates = list_estimates(coordinator.state, rankings, by_name[CHAIN])
    assert [(item.rank, item.offer_id, item.rate) for item in estimates] == [
        (1, "coffee", pytest.approx(compute_chain_mean(0.09, 0.16))),
        (2, "tea", pytest.approx(compute_chain_mean(0.10, 0.04))),
        (None, "cocoa", None),
    ]
    factor = math.exp(1.96 * LOG_SD)
    assert estimates[1].rate_upper == pytest.approx(compute_chain_mean(0.10 * factor, 0.04 * factor))
    coordinator.apply_change(UpsertOffers((Offer("tea", segments=("rural",)),)))
    assert build_rankings(coordinator)[1][CHAIN].rate[0] == pytest.approx(round_rate(0.04))


@pytest.mark.parametrize(("revoked_ids", "city_share"), [("a", 1 / 2), ("ab", 0), ("c", 1), ("abc", 2 / 3)], ids=str)
def test_revoked_stores_have_no_weight_unless_all_are_revoked(coordinator, revoked_ids, city_share):
    for store_id in revoked_ids:
        coordinator.apply_change(SetStoreToken(store_id, None))
    rankings, by_name = build_rankings(coordinator)
    weights = [city_share, 1 - city_share]
    assert by_name[CHAIN].rate == pytest.approx(np.dot(weights, [*RATES.values()]), rel=0.003)
    assert rankings.estimate_gain(by_name).leading_value == pytest.approx(np.dot(weights, [0.1, 0.16]), rel=0.003)


def test_probability_of_being_best(coordinator):
    rankings, by_name = build_rankings(coordinator)
    expected = stats.norm.cdf(math.log(0.10 / 0.09) / (LOG_SD * math.sqrt(2)))
    assert rankings.compute_best_probabilities(by_name["city"]) == pytest.approx([expected, 1 - expected, 0], abs=0.03)


@pytest.mark.parametrize(("window_s", "log_sd"), [(30.0, LOG_SD), (86_400.0, math.hypot(LOG_SD, 0.5))])
def test_error_of_a_delay_lowers_the_probability_only_between_window_classes(coordinator, window_s, log_sd):
    offers = Offer("tea", outcome_window_s=window_s), Offer("coffee", outcome_window_s=30.0)
    coordinator.apply_change(UpsertOffers(offers))
    publish_rates(coordinator, 3, delay_log_sd=0.5)
    rankings, by_name = build_rankings(coordinator)
    expected = stats.norm.cdf(math.log(0.10 / 0.09) / (log_sd * math.sqrt(2)))
    assert rankings.compute_best_probabilities(by_name["city"])[0] == pytest.approx(expected, abs=0.03)


def test_gain_and_leaders_need_evidence(coordinator):
    rankings, by_name = build_rankings(coordinator)
    gain = rankings.estimate_gain(by_name)
    uniform_value = np.mean([compute_chain_mean(*rates) for rates in zip(*RATES.values(), strict=True)])
    assert gain[:2] == pytest.approx((compute_chain_mean(0.10, 0.16), uniform_value))
    assert gain.ratio_lower < gain.leading_value / gain.uniform_value * math.exp(-1.96 * LOG_SD)
    assert [ranking.has_own_evidence for ranking in by_name.values()] == [True, True, False]
    publish_rates(coordinator, 0)
    rankings, by_name = build_rankings(coordinator)
    assert rankings.estimate_gain(by_name) is None
    assert not any(ranking.has_own_evidence for ranking in by_name.values())


def test_history_is_bounded_and_spans_the_campaign(coordinator):
    for minute in range(10_000):
        coordinator.apply(RecordEstimates(60_000 * minute, {CHAIN: {0: 1.0}}))
    coordinator.restore_backup(coordinator.create_backup())
    minutes = [point.time_ms // 60_000 for point in coordinator.state.history.points]
    assert MAX_POINT_COUNT / 2 <= len(minutes) <= MAX_POINT_COUNT
    assert max(np.diff([0, *minutes, 10_000])) <= 2 * 10_000 / MAX_POINT_COUNT


def test_chart_breaks_a_line_where_the_offer_was_not_recorded():
    values = [{}, {0: 1.0}, {0: 0.5}, {1: 1.0}, {0: 1.0}, {0: 1.0}]
    points = [RecordEstimates(1000 * index, {CHAIN: item}) for index, item in enumerate(values)]
    assert build_chart(points[:2], CHAIN, [Offer("tea")]) is None
    assert build_chart(points, CHAIN, [Offer("tea")]).lines == [
        (Offer("tea"), "M0.0 9.1h0L25.0 54.5M75.0 9.1h0L100.0 9.1")
    ]


def test_offer_of_one_segment_counts_chain_wide_by_its_share_of_the_stores(coordinator):
    coordinator.apply_change(UpsertOffers((Offer("coffee", segments=("rural",)),)))
    rankings, by_name = build_rankings(coordinator)
    first, second, _ = list_estimates(coordinator.state, rankings, by_name[CHAIN])
    assert (first.offer_id, second.expected_value) == ("tea", pytest.approx(round_rate(0.16) / 3))


@pytest.mark.parametrize("fields", [{"is_paused": True}, {"end_s": 1.0}])
def test_gain_stays_when_no_offer_is_active(coordinator, fields):
    expected = Rankings.estimate_gain(*build_rankings(coordinator))
    coordinator.apply_change(UpsertOffers(tuple(Offer(name, **fields) for name in ("tea", "coffee", "cocoa"))))
    assert Rankings.estimate_gain(*build_rankings(coordinator)) == expected


def test_single_offer_has_no_gain(coordinator):
    coordinator.apply_change(UpsertOffers((Offer("tea"),), retires_others=True))
    assert Rankings.estimate_gain(*build_rankings(coordinator))[2:] == (1, 1)
