"""The recorded gain and each offer's rate by day, with their intervals. The daily exports have the same values."""

import asyncio
from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
import numpy as np

from fedbandit.coordinator.admin import handlers, schema
from fedbandit.coordinator.admin.dashboard import convert_days
from fedbandit.coordinator.admin.interval_chart import IntervalChart, Step, build_interval_chart
from fedbandit.coordinator.admin.offer_reports import group_periods, list_estimates, list_gains, list_offer_states
from fedbandit.coordinator.admin.rankings import ReportSource, capture_source, rank_periods, select_periods
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.results.records import Period
from fedbandit.coordinator.results.tables import CHAIN, RATE, SERVED_SHARE, UPPER
from fedbandit.server.http import HttpRequest, Response

PAGE_OFFER_COUNT = 12


class TrendQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    """Without a campaign or a day, it selects the last campaign."""

    segment: str = CHAIN
    campaign: Annotated[str, msgspec.Meta(pattern=r"\A[0-9]{0,9}\Z")] = ""
    first_day: str = ""
    last_day: str = ""
    search: str = ""
    page: Annotated[int, msgspec.Meta(ge=1)] = 1


@register_report()
async def get_trend(context: ReportContext, request: HttpRequest) -> Response:
    query, state = handlers.parse_query(request, TrendQuery), context.state
    handlers.check_key([CHAIN, *state.segments], "segment", query.segment)
    visit: dict[str, Any] = describe_visit(context, request) | {
        "segment_names": sorted(state.segments),
        "is_refreshed": False,
    }
    values: dict[str, Any] = await asyncio.to_thread(describe_trend, capture_source(state), query)
    return render_page("trend.html", **(visit | values))


def describe_trend(source: ReportSource, query: TrendQuery) -> dict[str, Any]:
    campaign_numbers = sorted({period.campaign_number for period in source.results.periods}, reverse=True)
    start_s, end_s = convert_days(query.first_day, query.last_day)
    campaign = int(query.campaign) if query.campaign else None
    if campaign_numbers and not (query.campaign or query.first_day or query.last_day):
        campaign = campaign_numbers[0]  # The form does not keep this choice, which would limit the days entered next.
    selection = schema.ResultsQuery("json", query.segment, campaign, start_s, end_s, daily=True)
    periods = select_periods(source.results, selection)
    days = group_periods(periods, is_daily=True)
    span_s = (periods[0].start_ms / 1000, periods[-1].end_ms / 1000) if periods else (0.0, 0.0)
    gains = [record for day in days for record in list_gains(day, selection)]
    gain_steps = [
        Step(each.start_s, each.end_s, each.gain, each.gain_lower, each.gain_upper)
        for each in gains
        if each.gain is not None and each.gain_lower is not None and each.gain_upper is not None
    ]
    offers, offer_count = _select_offers(source, periods, selection, query)
    steps = _list_rate_steps(source, days, selection, offers)
    export = {key: value for key in ("campaign", "start_s", "end_s") if (value := getattr(selection, key)) is not None}
    return {
        "query": query,
        "parameters": msgspec.to_builtins(query),
        "export": export | {"segment": query.segment, "daily": "true"},
        "campaign_numbers": campaign_numbers,
        "gains": gains,
        "gain_chart": build_interval_chart(gain_steps, *span_s),
        "offers": [(each, steps[each.offer_id], _chart_rates(each, steps[each.offer_id])) for each in offers],
        "offer_count": offer_count,
        "page_count": -(-offer_count // PAGE_OFFER_COUNT),
    }


def _chart_rates(offer: schema.OfferEstimate, steps: Sequence[Step]) -> IntervalChart | None:
    return build_interval_chart(steps, offer.start_s or 0.0, offer.end_s or 0.0)


def _select_offers(
    source: ReportSource, periods: Sequence[Period], selection: schema.ResultsQuery, query: TrendQuery
) -> tuple[list[schema.OfferEstimate], int]:
    """Return the offers of `query.page`, best first, and the number on all pages."""
    rankings = rank_periods(source, periods, selection)
    table, text = rankings.table, query.search.strip().casefold()
    if query.segment not in table.store_counts:
        return [], 0
    scope = list(table.store_counts).index(query.segment)
    indexes = [
        index
        for index in rankings.list_offers(scope)
        if text in table.offer_ids[index].casefold() or text in table.offer_names[index].casefold()
    ]
    shown = indexes[(query.page - 1) * PAGE_OFFER_COUNT :][:PAGE_OFFER_COUNT]
    return list_estimates(rankings, scope, source.time_ms / 1000, list_offer_states(source), None, shown), len(indexes)


def _list_rate_steps(
    source: ReportSource,
    days: Sequence[Sequence[Period]],
    selection: schema.ResultsQuery,
    offers: Sequence[schema.OfferEstimate],
) -> dict[str, list[Step]]:
    """Return each offer's rates on the days on which it was served and had evidence."""
    steps: dict[str, list[Step]] = {offer.offer_id: [] for offer in offers}
    spans_s = [(each.start_s, each.end_s) for each in offers if each.start_s is not None and each.end_s is not None]
    for day in days:
        if not any(start_s < day[-1].end_ms / 1000 and day[0].start_ms / 1000 < end_s for start_s, end_s in spans_s):
            continue
        rankings = rank_periods(source, day, selection, steps.keys())
        if selection.segment not in (table := rankings.table).store_counts:
            continue
        scope = list(table.store_counts).index(selection.segment or CHAIN)
        is_served = (table.offers["served_s"] > 0) & (table.cells[SERVED_SHARE, scope] > 0)
        for index in np.flatnonzero(rankings.find_estimated(scope) & is_served):
            times_s = table.offers[["first_served_s", "last_served_s"]][index].tolist()
            steps[table.offer_ids[index]].append(Step(*times_s, *table.cells[RATE : UPPER + 1, scope, index].tolist()))
    return steps
