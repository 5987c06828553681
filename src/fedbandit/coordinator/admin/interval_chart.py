"""Lays out estimates and their intervals over time as SVG paths in a square of side 100."""

from collections.abc import Sequence
from typing import NamedTuple

AXIS_MARGIN = 1.1
MAX_AXIS_FACTOR = 3.0
"""Times the highest estimate. A first day's interval can be so wide that it would flatten all the others."""


class Step(NamedTuple):
    start_s: float
    end_s: float
    estimate: float
    lower: float
    upper: float


class IntervalChart(NamedTuple):
    start_s: float
    end_s: float
    min_value: float
    max_value: float
    line: str
    band: str


def build_interval_chart(steps: Sequence[Step], start_s: float, end_s: float) -> IntervalChart | None:
    """The time between steps stays empty. The value axis includes 0, and cuts off the widest intervals."""
    if not steps or end_s <= start_s:
        return None
    highest = min(max(step.upper for step in steps), MAX_AXIS_FACTOR * max(step.estimate for step in steps))
    min_value, max_value = min(0.0, *(step.lower for step in steps)), AXIS_MARGIN * highest if highest > 0 else 1.0
    line, band = [], []
    for step in steps:
        left, right = (f"{100 * (time_s - start_s) / (end_s - start_s):.2f}" for time_s in step[:2])
        middle, bottom, top = (f"{100 * max(0, max_value - each) / (max_value - min_value):.1f}" for each in step[2:])
        line.append(f"M{left} {middle}H{right}")
        band.append(f"M{left} {top}H{right}V{bottom}H{left}Z")
    return IntervalChart(start_s, end_s, min_value, max_value, "".join(line), "".join(band))
