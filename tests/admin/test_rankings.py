"""Chain-wide rankings, certainty, gain and history, against closed forms."""

import math

import numpy as np
import pytest
from scipy import stats

from fedbandit.coordinator.admin.history import build_chart
from fedbandit.coordinator.admin.rankings import build_rankings, capture_source, estimate_gain
from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.operator_changes.changes import SetStoreToken, UpsertOffers
from fedbandit.coordinator.results import evaluation, periods, tables
from fedbandit.coordinator.results.records import ResultsUpdate
from fedbandit.coordinator.results.tables import CHAIN, RATE
from fedbandit.coordinator.state.commands import PublishEstimates
from fedbandit.protocol.catalogue import Catalogue, Offer
from tests.coordinator.harness import CATALOGUE, START_S, InMemoryCoordinator
from tests.coordinator.test_estimates import rank_offers

RATES = {"city": [0.10, 0.09, 0.01], "rural": [0.04, 0.16, 0.01]}
"""Of tea, coffee and cocoa. Two stores are in the city, and one is rural."""
LOG_SD = 0.1


def round_rate(rate):
    """The log holds a rate's logarithm in steps of 1/512."""
    return math.exp(round(512 * math.log(rate)) / 512)


def compute_chain_mean(city_rate, rural_rate):
    return (2 * round_rate(city_rate) + round_rate(rural_rate)) / 3


def publish_rates(coordinator, evidence_offer_count, delay_log_sd=0.0):
    """Only the city has evidence, about the first offers."""
    rates, factor = np.array([*RATES.values()]), math.exp(1.96 * LOG_SD)
    table = evaluation.create_table(periods.list_runs(CATALOGUE, 0, 1), dict.fromkeys(RATES, 1))
    table.cells[: tables.LOG_SD + 1, 1:] = rates, rates / factor, rates * factor, np.full(rates.shape, LOG_SD)
    table.cells[tables.HAS_EVIDENCE, 1, :evidence_offer_count] = True
    table.offers["evidence_time_s"][:evidence_offer_count], table.offers["delay_log_sd"] = START_S, delay_log_sd
    update = ResultsUpdate(latest=tables.encode_table(table))
    coordinator.apply(PublishEstimates(0, coordinator.state.estimation_basis, None, results=update))


@pytest.fixture
def coordinator():
    coordinator = InMemoryCoordinator()
    publish_rates(coordinator, 2)
    return coordinator


def rank_present(coordinator):
    """The scopes are the chain, the city and the rural segment."""
    return build_rankings(capture_source(coordinator.state), ResultsQuery())


def test_chain_weighs_the_segments_that_serve_an_offer_by_their_stores(coordinator):
    estimates = rank_offers(coordinator.state, CHAIN)
    assert [(item.rank, item.offer_id, item.rate) for item in estimates] == [
        (1, "coffee", pytest.approx(compute_chain_mean(0.09, 0.16))),
        (2, "tea", pytest.approx(compute_chain_mean(0.10, 0.04))),
        (None, "cocoa", None),
    ]
    factor = math.exp(1.96 * LOG_SD)
    assert estimates[1].rate_upper == pytest.approx(compute_chain_mean(0.10 * factor, 0.04 * factor))
    coordinator.apply_change(UpsertOffers((Offer("tea", segments=("rural",)),)))
    assert rank_present(coordinator).table.cells[RATE, 0, 0] == pytest.approx(round_rate(0.04))


@pytest.mark.parametrize(("revoked_ids", "city_share"), [("a", 1 / 2), ("ab", 0), ("c", 1), ("abc", 2 / 3)], ids=str)
def test_revoked_stores_have_no_weight_unless_all_are_revoked(coordinator, revoked_ids, city_share):
    for store_id in revoked_ids:
        coordinator.apply_change(SetStoreToken(store_id, None))
    rankings = rank_present(coordinator)
    weights = [city_share, 1 - city_share]
    assert rankings.table.cells[RATE, 0] == pytest.approx(np.dot(weights, [*RATES.values()]), rel=0.003)
    assert estimate_gain(rankings.table.gains[0]).leading_value == pytest.approx(
        np.dot(weights, [0.1, 0.16]), rel=0.003
    )


def test_probability_of_being_best(coordinator):
    rankings = rank_present(coordinator)
    expected = stats.norm.cdf(math.log(0.10 / 0.09) / (LOG_SD * math.sqrt(2)))
    assert rankings.compute_best_probabilities(1) == pytest.approx([expected, 1 - expected, 0], abs=0.03)


@pytest.mark.parametrize(("window_s", "log_sd"), [(30.0, LOG_SD), (86_400.0, math.hypot(LOG_SD, 0.5))])
def test_error_of_a_delay_lowers_the_probability_only_between_window_classes(coordinator, window_s, log_sd):
    offers = Offer("tea", outcome_window_s=window_s), Offer("coffee", outcome_window_s=30.0)
    coordinator.apply_change(UpsertOffers(offers))
    publish_rates(coordinator, 3, delay_log_sd=0.5)
    rankings = rank_present(coordinator)
    expected = stats.norm.cdf(math.log(0.10 / 0.09) / (log_sd * math.sqrt(2)))
    assert rankings.compute_best_probabilities(1)[0] == pytest.approx(expected, abs=0.03)


def test_gain_and_leaders_need_evidence(coordinator):
    rankings = rank_present(coordinator)
    gain = estimate_gain(rankings.table.gains[0])
    uniform_value = np.mean([compute_chain_mean(*rates) for rates in zip(*RATES.values(), strict=True)])
    assert gain[:2] == pytest.approx((compute_chain_mean(0.10, 0.16), uniform_value))
    assert gain.ratio_lower < gain.leading_value / gain.uniform_value * math.exp(-1.96 * LOG_SD)
    assert list(map(rankings.has_own_evidence, range(3))) == [True, True, False]
    publish_rates(coordinator, 0)
    rankings = rank_present(coordinator)
    assert estimate_gain(rankings.table.gains[0]) is None
    assert not any(map(rankings.has_own_evidence, range(3)))


def test_chart_breaks_a_line_where_the_offer_was_not_recorded():
    values = [{}, {"tea": 1.0}, {"tea": 0.5}, {"jam": 1.0}, {"tea": 1.0}, {"tea": 1.0}]
    points = [(1000 * index, item) for index, item in enumerate(values)]
    assert build_chart(points[:2], {"tea": "Tea"}) is None
    assert build_chart(points, {"tea": "Tea"}).lines == [("Tea", "M0.0 9.1h0L25.0 54.5M75.0 9.1h0L100.0 9.1")]


def test_offer_of_one_segment_counts_chain_wide_by_its_share_of_the_stores(coordinator):
    coordinator.apply_change(UpsertOffers((Offer("coffee", segments=("rural",)),)))
    first, second, _ = rank_offers(coordinator.state, CHAIN)
    assert (first.offer_id, second.expected_value) == ("tea", pytest.approx(round_rate(0.16) / 3))


def test_gain_of_many_short_runs_is_their_mean_over_time():
    """Tea and coffee are served in the city for 300 of 400 seconds, and cocoa alone in between."""
    runs = [
        run
        for start_ms in range(0, 400_000, 4_000)
        for offers, span_ms in [(CATALOGUE.offers[:2], (0, 3_000)), (CATALOGUE.offers[2:], (3_000, 4_000))]
        for run in periods.list_runs(Catalogue(offers), start_ms + span_ms[0], start_ms + span_ms[1])
    ]
    table = evaluation.create_table(runs, {"city": 2})
    table.cells[: tables.LOG_SD + 1, 1], table.offers["evidence_time_s"] = RATES["city"], 0.0
    evaluation.fill_chain_cells(table)
    evaluation.fill_gains(table, runs)
    expected = 0.75 * 0.10 + 0.25 * 0.01, 0.75 * 0.095 + 0.25 * 0.01
    assert estimate_gain(table.gains[0])[:2] == pytest.approx(expected, rel=0.02)


def test_single_offer_has_no_gain(coordinator):
    coordinator.apply_change(UpsertOffers((Offer("tea"),), retires_others=True))
    assert estimate_gain(rank_present(coordinator).table.gains[0])[2:] == (1, 1)
