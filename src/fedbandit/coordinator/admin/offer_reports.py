"""Reports over the offers: exact totals, and rankings and gains as records."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Mapping, Sequence

import numpy as np

from fedbandit.coordinator.admin import rankings as ranking
from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.admin.rankings import Rankings, ReportSource
from fedbandit.coordinator.admin.schema import ChainTotals, GainEstimate, OfferEstimate, OfferTotals, ResultsQuery
from fedbandit.coordinator.results import tables
from fedbandit.coordinator.results.combination import check_report_size, sum_gains
from fedbandit.coordinator.results.periods import DAY_MS
from fedbandit.coordinator.results.records import Period
from fedbandit.coordinator.results.tables import CHAIN
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.offer_archive import REMAINDER_ID
from fedbandit.protocol.view import TotalsRow

Totals = Mapping[str, Mapping[str, TotalsRow]]
"""By segment and offer ID."""

_ESTIMATE_FIELDS = ("rate", "rate_lower", "rate_upper", "expected_value", "evidence_age_s", "best_probability")


async def build_chain_totals(state: CoordinatorState) -> ChainTotals:
    """Capture every segment at one version, then yield to the event loop between segments."""
    result = ChainTotals(*state.version, state.merged_count, [])
    for name, rows in [(name, list(state.get_totals(name).values())) for name in state.segments]:
        await asyncio.sleep(0)
        result.totals.extend(OfferTotals(name, *row) for row in rows if row[0] != REMAINDER_ID)
    return result


def capture_totals(state: CoordinatorState, query: ResultsQuery) -> Totals | None:
    """Return the totals by segment that the records of `query` show, or None if they show the periods' counts."""
    names = [name for name in state.segments if query.segment in (None, CHAIN, name)]
    return None if query.selects_periods else {name: state.get_totals(name).copy() for name in names}


async def iterate_estimates(state: CoordinatorState, query: ResultsQuery) -> AsyncIterator[list[OfferEstimate]]:
    """Yield the records of `query.segment`, or of each segment for None. Arrays are computed in another thread."""
    source, totals = ranking.capture_source(state), capture_totals(state, query)
    offer_states, row_count = list_offer_states(source), 0
    groups = group_periods(ranking.select_periods(source.results, query), True) if query.daily else [[]]
    for periods in groups:
        if periods:
            rankings = await asyncio.to_thread(ranking.rank_periods, source, periods, query)
        else:
            rankings = await asyncio.to_thread(ranking.build_rankings, source, query)
        scopes = [index for index, name in enumerate(rankings.table.store_counts) if _is_listed(name, query)]
        check_report_size(row_count + len(scopes) * len(rankings.is_ranked) * (1 if row_count else len(groups)))
        row_count += len(scopes) * len(rankings.is_ranked)
        for scope in scopes:
            await asyncio.sleep(0)
            yield list_estimates(rankings, scope, source.time_ms / 1000, offer_states, totals)


def list_offer_states(source: ReportSource) -> dict[str, str]:
    catalogue = source.catalogue
    return {offer.offer_id: get_offer_state(offer, catalogue, source.time_ms / 1000) for offer in catalogue.offers}


def list_estimates(
    rankings: Rankings,
    scope: int,
    time_s: float,
    offer_states: Mapping[str, str],
    totals: Totals | None,
    indexes: Sequence[int] | None = None,
) -> list[OfferEstimate]:
    """`indexes` is a part of `rankings.list_offers(scope)`, and by default all of it."""
    table, name = rankings.table, list(rankings.table.store_counts)[scope]
    cells, offers, offer_values = table.cells[:, scope], table.offers, table.get_values()[scope]
    ranks = {index: rank for rank, index in enumerate(rankings.sort_offers(scope).tolist(), 1)}
    columns = [*cells[: tables.UPPER + 1], rankings.compute_values(scope), time_s - offers["evidence_time_s"]]
    values = np.column_stack([*columns, rankings.compute_best_probabilities(scope)])
    is_estimated, records = rankings.find_estimated(scope), []
    segment_totals = [rows for segment, rows in (totals or {}).items() if name in (CHAIN, segment)]
    first_s = _find_first_rate_time_s(rankings.periods, name)
    for index in rankings.list_offers(scope) if indexes is None else indexes:
        offer_id, offer = table.offer_ids[index], offers[index]
        counts = cells[tables.INCREMENT_COUNT :, index].astype(int).tolist()
        if totals is not None:
            rows = [row for each in segment_totals if (row := each.get(offer_id))]
            counts = [sum(row[1] for row in rows), sum(row[2] for row in rows)]
        estimate = values[index].tolist() if is_estimated[index] else [None] * len(_ESTIMATE_FIELDS)
        is_recorded = offer["served_s"] > 0
        records.append(
            OfferEstimate(
                segment=name,
                rank=ranks.get(index),
                offer_id=offer_id,
                name=table.offer_names[index],
                state=offer_states.get(offer_id, "retired"),
                value=float(f"{offer_values[index]:.13g}"),  # A mean of equal values has rounding errors.
                increment_count=counts[0],
                decision_count=counts[1],
                start_s=max(float(offer["first_served_s"]), first_s) if is_recorded else None,
                end_s=float(offer["last_served_s"]) if is_recorded else None,
                ignores_exclusions=bool(offer["ignores_exclusions"]),
                **dict(zip(_ESTIMATE_FIELDS, estimate, strict=True)),
            )
        )
    return records


async def iterate_gains(state: CoordinatorState, query: ResultsQuery) -> AsyncIterator[list[GainEstimate]]:
    """Yield the records of each campaign, or of each day of each campaign."""
    for periods in group_periods(ranking.select_periods(state.results, query), query.daily):
        yield await asyncio.to_thread(list_gains, periods, query)


def list_campaigns(source: ReportSource, segment: str) -> list[GainEstimate]:
    query = ResultsQuery(segment=segment)
    groups = group_periods(ranking.select_periods(source.results, query), False)
    return [record for periods in groups for record in list_gains(periods, query)]


def list_gains(periods: Sequence[Period], query: ResultsQuery) -> list[GainEstimate]:
    """`periods` is not empty, and belongs to one campaign."""
    (store_counts, gains), records = sum_gains(periods), []
    for name in filter(lambda name: _is_listed(name, query), store_counts):
        gain = ranking.estimate_gain(gains[name])
        records.append(
            GainEstimate(
                campaign=periods[0].campaign_number,
                segment=name,
                start_s=periods[0].start_ms / 1000,
                end_s=periods[-1].end_ms / 1000,
                store_count=store_counts[name],
                leading_value=gain.leading_value if gain else None,
                uniform_value=gain.uniform_value if gain else None,
                gain=gain.leading_value / gain.uniform_value - 1 if gain else None,
                gain_lower=gain.ratio_lower - 1 if gain else None,
                gain_upper=gain.ratio_upper - 1 if gain else None,
                is_final=not any(each.runs for each in periods),
            )
        )
    return records


def _is_listed(scope_name: str, query: ResultsQuery) -> bool:
    return scope_name != CHAIN if query.segment is None else scope_name == query.segment


def group_periods(periods: Sequence[Period], is_daily: bool) -> list[list[Period]]:
    groups = itertools.groupby(periods, lambda each: (each.campaign_number, is_daily and each.start_ms // DAY_MS))
    return [list(group) for _, group in groups]


def _find_first_rate_time_s(periods: Sequence[Period], scope_name: str) -> float:
    """Return the time before which the scope's rates have expired, although the chain's have not."""
    expired = [each for each in periods if each.estimates and not each.estimates.segment_rates]
    return expired[-1].end_ms / 1000 if expired and scope_name != CHAIN else 0.0
