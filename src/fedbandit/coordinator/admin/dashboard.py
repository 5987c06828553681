"""The read-only dashboard, rendered from privatized and public data only."""

import asyncio
from datetime import UTC, datetime
from typing import Any

from msgspec.structs import replace

from fedbandit.coordinator.admin import handlers, history, schema
from fedbandit.coordinator.admin.offer_reports import (
    Totals,
    capture_totals,
    list_campaigns,
    list_estimates,
    list_offer_states,
)
from fedbandit.coordinator.admin.rankings import Rankings, ReportSource, build_rankings, capture_source, estimate_gain
from fedbandit.coordinator.admin.store_reports import build_chain_status
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.results.combination import ReportSizeError
from fedbandit.coordinator.results.tables import CHAIN, SERVED_SHARE
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import HttpRequest, Response

MAX_ROW_COUNT = 100
MAX_READ_COUNT = 3_000_000
"""The stored rates that listing every segment's leader may need, which take about a second."""
MAX_MISSED_TICK_COUNT = 4
"""A healthy replica reports its clock to the log once a second. It counts as down after this many missed reports."""


@register_report()
async def get_overview(context: ReportContext, request: HttpRequest) -> Response:
    query, state = handlers.parse_query(request, schema.DashboardQuery), context.state
    replica_names = [member.name for member in context.config.replication.members]
    values: dict[str, Any] = await describe_campaign(state, _convert_query(query), context.clock.scale) | {
        "replica_states": _describe_replicas(state, replica_names),
        "dates": query,
    }
    return render_page("overview.html", **(describe_visit(context, request) | values))


async def refuse_unknown_page(coordinator: Coordinator, request: HttpRequest) -> Response:
    raise RefusedError(Refusal(RefusalCode.NOT_FOUND, f"there is no page {request.path[:100]!r}"))


async def describe_campaign(
    state: CoordinatorState, query: schema.ResultsQuery, clock_scale: float = 1.0
) -> dict[str, Any]:
    """Return the overview's values, with the offers and the chart of `query.segment`."""
    source, totals = capture_source(state)._replace(max_read_count=MAX_READ_COUNT), capture_totals(state, query)
    chain = await build_chain_status(state, clock_scale)
    return await asyncio.to_thread(_describe_results, source, query, totals) | {"chain": chain}


def _convert_query(query: schema.DashboardQuery) -> schema.ResultsQuery:
    start_s, end_s = convert_days(query.first_day, query.last_day)
    return schema.ResultsQuery(segment=query.segment, campaign=query.campaign, start_s=start_s, end_s=end_s)


def convert_days(first_day: str, last_day: str) -> tuple[float | None, float | None]:
    """Return the start and the end of a range of UTC days. A form sends an empty value for no limit."""
    try:
        start_s, last_s = (
            datetime.strptime(text, "%Y-%m-%d").replace(tzinfo=UTC).timestamp() if text else None
            for text in (first_day, last_day)
        )
    except ValueError as error:
        raise ProtocolError(
            f"invalid query: first_day and last_day must be dates such as 2027-03-01: {error}"
        ) from error
    if start_s is not None and last_s is not None and last_s < start_s:
        raise ProtocolError(f"invalid query: last_day {last_day} is before first_day {first_day}")
    end_s = None if last_s is None else max(last_s + DAY_S, 1.0)
    return None if start_s is None else max(start_s, 0.0), end_s


def _describe_results(source: ReportSource, query: schema.ResultsQuery, totals: Totals | None) -> dict[str, Any]:
    name = query.segment or CHAIN
    try:
        rankings, lists_segments = build_rankings(source, replace(query, segment=None)), True
    except ReportSizeError:
        rankings, lists_segments = build_rankings(source, query), False
    store_counts = rankings.table.store_counts
    handlers.check_key(store_counts, "segment", name)
    scope = list(store_counts).index(name)
    indexes = rankings.list_offers(scope)[:MAX_ROW_COUNT]
    estimates = list_estimates(rankings, scope, source.time_ms / 1000, list_offer_states(source), totals, indexes)
    selection = {key: value for key in ("campaign", "start_s", "end_s") if (value := getattr(query, key)) is not None}
    if rankings.periods and not selection:
        selection = {"campaign": rankings.periods[0].campaign_number}
    shares = rankings.table.cells[SERVED_SHARE]
    return {
        "scope_name": name,
        "selection": selection,
        "periods": rankings.periods,
        "is_present": not query.selects_periods,
        "has_own_evidence": rankings.has_own_evidence(scope),
        "lists_segments": lists_segments,
        "leaders": [(*item, _find_leader(rankings, index)) for index, item in enumerate(store_counts.items())],
        "served_names": {each for each, row in zip(store_counts, shares, strict=True) if row[rankings.is_ranked].any()},
        "estimates": estimates,
        "listed_offers": {} if query.selects_periods else {each.offer_id: each for each in source.catalogue.offers},
        "is_truncated": len(estimates) == MAX_ROW_COUNT < len(rankings.is_ranked),
        "axis_limit": max(
            ((item.expected_value or 0) * (item.rate_upper or 0) / item.rate for item in estimates if item.rate),
            default=0,
        )
        or 1,
        "chart": history.chart_leaders(source, rankings, scope),
        "gain": estimate_gain(rankings.table.gains[0]),
        "campaigns": list_campaigns(source, name)[::-1][:MAX_ROW_COUNT],
        "estimated_count": len(rankings.sort_offers(0)),
        "ranked_count": int(rankings.is_ranked.sum()),
    }


def _find_leader(rankings: Rankings, scope: int) -> dict[str, Any] | None:
    if not (rankings.has_own_evidence(scope) and len(order := rankings.sort_offers(scope))):
        return None
    return {
        "name": rankings.table.offer_names[order[0]] or rankings.table.offer_ids[order[0]],
        "value": rankings.compute_values(scope)[order[0]],
        "probability": rankings.compute_best_probabilities(scope)[order[0]],
    }


def _describe_replicas(state: CoordinatorState, replica_names: list[str]) -> dict[str, str]:
    """Replicas that were added after this one started are known only from their reports."""
    logged_time = state.logged_time
    replica_names = sorted({*replica_names, *logged_time.reports})
    oldest_index = logged_time.tick_count - MAX_MISSED_TICK_COUNT * len(replica_names)
    reporting_names = {name for name, report in logged_time.reports.items() if report.tick_index >= oldest_index}
    roles = {name: "leader" if name == state.leader_name else "follower" for name in reporting_names}
    return {name: roles.get(name, "down") for name in replica_names}
