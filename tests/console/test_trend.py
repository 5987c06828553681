"""The page of results over time shows the values of the daily exports."""

import asyncio
import re

import pytest

from fedbandit.coordinator.admin.dashboard import describe_campaign
from fedbandit.coordinator.admin.formatting import format_day
from fedbandit.coordinator.admin.interval_chart import Step, build_interval_chart
from fedbandit.coordinator.admin.offer_reports import iterate_estimates, iterate_gains
from fedbandit.coordinator.admin.rankings import capture_source
from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.console import trend_page
from fedbandit.coordinator.console.rendering import render_page
from fedbandit.coordinator.console.trend_page import TrendQuery, describe_trend
from fedbandit.coordinator.operator_changes import changes
from fedbandit.protocol.catalogue import Offer
from tests.coordinator.test_results import Chain, collect_records, get_day_start_s

MARKUP = "<b>Grüner TEE</b>"


@pytest.fixture(scope="module")
def chain():
    """Coffee is paused on day 1, and cocoa is retired after it."""
    chain = Chain(4, [Offer("tea", name=MARKUP)])
    chain.run_day()
    chain.apply_change(changes.UpdateOffers(("coffee",), is_paused=True))
    chain.run_day({"tea": 0.3, "cocoa": 0.1})
    chain.apply_change(changes.UpdateOffers(("coffee",), is_paused=False))
    chain.apply_change(changes.RetireOffers(("cocoa",)))
    for _ in range(2):
        chain.run_day({"tea": 0.3, "coffee": 0.2})
    return chain


def describe_page(chain, **query):
    return describe_trend(capture_source(chain.state), TrendQuery(**query))


def list_offer_ids(values):
    return [offer.offer_id for offer, _, _ in values["offers"]]


@pytest.mark.parametrize("segment", ["", "city"])
def test_charts_have_the_exported_values_on_the_served_days(chain, segment):
    values = describe_page(chain, segment=segment)
    query = ResultsQuery(**(values["export"] | {"daily": True}))
    assert values["gains"] == collect_records(iterate_gains(chain.state, query)) and len(values["gains"]) == 4
    records = collect_records(iterate_estimates(chain.state, query))
    assert {offer.offer_id: len(steps) for offer, steps, _ in values["offers"]} == {"tea": 4, "coffee": 3, "cocoa": 2}
    for offer, steps, _ in values["offers"]:
        served = [each for each in records if each.offer_id == offer.offer_id and each.start_s is not None]
        assert steps == [(each.start_s, each.end_s, each.rate, each.rate_lower, each.rate_upper) for each in served]


def test_offers_have_a_search_and_pages(chain, monkeypatch):
    assert list_offer_ids(describe_page(chain, search=" GRÜNER")) == ["tea"]
    monkeypatch.setattr(trend_page, "PAGE_OFFER_COUNT", 2)
    assert [list_offer_ids(describe_page(chain, page=page)) for page in (1, 2, 3)] == [["tea", "coffee"], ["cocoa"], []]


@pytest.mark.parametrize(("query", "expected"), [({}, "retired"), ({"first_day": "2090-01-01"}, "No result")])
def test_page_escapes_names(chain, query, expected):
    page = render_page("trend.html", segment_names=["city"], **describe_page(chain, **query)).body.decode()
    assert expected in page and MARKUP not in page


@pytest.fixture(scope="module")
def two_campaigns():
    """Days 2 to 4 have no campaign."""
    chain = Chain(2)
    for _ in range(2):
        chain.run_day()
    chain.wait_days(3)
    chain.apply_change(changes.SetCampaign(get_day_start_s(5), get_day_start_s(7), True))
    for _ in range(2):
        chain.run_day()
    return chain


def test_days_of_an_earlier_campaign_are_found_from_the_first_page(two_campaigns):
    first_page, day = describe_page(two_campaigns), format_day(get_day_start_s(0))
    (gain,) = describe_page(two_campaigns, **first_page["parameters"], first_day=day, last_day=day)["gains"]
    assert {each.campaign for each in first_page["gains"]} == {gain.campaign + 1}


def test_overview_chart_has_no_line_between_campaigns(two_campaigns):
    chart = asyncio.run(describe_campaign(two_campaigns.state, ResultsQuery(start_s=0.0)))["chart"]
    assert {tuple(re.findall(r"M([\d.]+)", path)) for _, path in chart.lines} == {("0.0", "71.4")}


def test_chart_leaves_gaps_and_cuts_off_a_wide_interval():
    steps = [Step(0, 1, 1.0, 0.0, 50.0), Step(3, 4, 1.0, 0.5, 1.5)]
    chart = build_interval_chart(steps, 0, 4)
    assert chart.max_value == pytest.approx(3.3)
    assert chart.line == "M0.00 69.7H25.00M75.00 69.7H100.00"
    assert chart.band == "M0.00 0.0H25.00V100.0H0.00ZM75.00 54.5H100.00V84.8H75.00Z"
