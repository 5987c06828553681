"""Lays out the recorded values of the leading offers as the dashboard's chart."""

import bisect
import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from fedbandit.coordinator.admin.rankings import Rankings, ReportSource
from fedbandit.coordinator.results.records import Period, Results
from fedbandit.coordinator.results.tables import decode_table

MAX_POINT_COUNT = 32
CHARTED_OFFER_COUNT = 5
AXIS_MARGIN = 1.1

Point = tuple[int, Mapping[str, float]]
"""A time in milliseconds, and values per checkout by offer ID."""


@dataclass(frozen=True)
class Chart:
    start_s: float
    end_s: float
    max_value: float
    lines: list[tuple[str, str]]
    """Each offer's name, and its SVG path in a square of side 100, which breaks where the offer has no value."""


def chart_leaders(source: ReportSource, rankings: Rankings, scope: int) -> Chart | None:
    """Chart the selected periods, or for the present, the campaign so far."""
    table, results, scope_name = rankings.table, source.results, list(rankings.table.store_counts)[scope]
    leaders = rankings.sort_offers(scope)[:CHARTED_OFFER_COUNT].tolist()
    periods = rankings.periods or [
        each for each in results.periods if each.campaign_number == results.periods[-1].campaign_number
    ]
    periods = [each for each in periods if each.estimates and each.estimates.offers]
    step = -(-len(periods) // MAX_POINT_COUNT) or 1
    points: list[Point] = []
    for period in periods[::-step][::-1]:
        migrated = [
            (time_ms, values.get(scope_name, {}))
            for time_ms, values in results.migrated_points
            if period.start_ms <= time_ms <= period.end_ms
        ]
        values = _list_values(period, scope_name) if not migrated else {}
        points += migrated or [(period.start_ms, values), (period.end_ms, values)]
    if not rankings.periods:
        present = rankings.compute_values(scope)
        points.append((source.time_ms, {table.offer_ids[index]: float(present[index]) for index in leaders}))
    points = _insert_gaps(points, results)
    return build_chart(points, {table.offer_ids[index]: table.offer_names[index] for index in leaders})


def _insert_gaps(points: Sequence[Point], results: Results) -> list[Point]:
    """Put a point without values between two points that have a time without served offers between them."""
    next_starts_ms = [*(each.start_ms for each in results.periods), results.until_ms or 0][1:]
    pairs = zip(results.periods, next_starts_ms, strict=True)
    gap_starts_ms = [period.end_ms for period, start_ms in pairs if period.end_ms < start_ms]
    separated = list(points[:1])
    for (previous_ms, _), point in itertools.pairwise(points):
        if bisect.bisect_left(gap_starts_ms, previous_ms) < bisect.bisect_left(gap_starts_ms, point[0]):
            separated.append((previous_ms, {}))
        separated.append(point)
    return separated


def build_chart(points: Sequence[Point], offer_names: Mapping[str, str]) -> Chart | None:
    """Return None unless the offers have values at two times."""
    points = list(itertools.dropwhile(lambda point: not point[1].keys() & offer_names.keys(), points))
    if not points or points[0][0] >= points[-1][0]:
        return None
    start_ms, end_ms = points[0][0], points[-1][0]
    max_value = AXIS_MARGIN * max(values.get(offer_id, 0) for _, values in points for offer_id in offer_names) or 1.0
    lines = []
    for offer_id, name in offer_names.items():
        path, is_connected = "", False
        for time_ms, values in points:
            if offer_id in values:
                x, y = 100 * (time_ms - start_ms) / (end_ms - start_ms), 100 * (1 - values[offer_id] / max_value)
                path += f"L{x:.1f} {y:.1f}" if is_connected else f"M{x:.1f} {y:.1f}h0"
            is_connected = offer_id in values
        lines.append((name or offer_id, path))
    return Chart(start_ms / 1000, end_ms / 1000, max_value, lines)


def _list_values(period: Period, scope_name: str) -> dict[str, float]:
    assert period.estimates is not None
    table = decode_table(period.estimates, scope_name)
    if scope_name not in table.store_counts:
        return {}
    rankings, scope = Rankings(table, table.has_evidence, ()), list(table.store_counts).index(scope_name)
    values = rankings.compute_values(scope)
    return {table.offer_ids[index]: float(values[index]) for index in np.flatnonzero(rankings.find_estimated(scope))}
