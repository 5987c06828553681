"""Charts as inline SVG. Colours come from the report's style sheet."""

import html
import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from fedbandit.protocol.clock import DAY_S, HOUR_S

WIDTH, HEIGHT = 520, 250
LEFT, RIGHT, TOP, BOTTOM = 48, WIDTH - 14, 22, HEIGHT - 26
TIME_UNITS = (("d", DAY_S), ("h", HOUR_S), ("min", 60.0), ("s", 1.0))


@dataclass(frozen=True)
class Series:
    label: str
    css_class: str
    times_s: Sequence[float]
    values: Sequence[float]
    is_bars: bool = False
    """Draw each value as a bar that starts at its time."""


@dataclass(frozen=True)
class Annotation:
    label: str
    css_class: str
    start_s: float
    end_s: float


def choose_time_unit(duration_s: float) -> tuple[str, float]:
    """Return the name and length of the largest unit that fits twice into `duration_s`."""
    return next((unit for unit in TIME_UNITS if duration_s >= 2 * unit[1]), TIME_UNITS[-1])


def format_duration(duration_s: float) -> str:
    name, unit_s = choose_time_unit(duration_s)
    return f"{duration_s / unit_s:.3g} {name}"


def choose_tick_step(maximum: float, max_step_count: int) -> float:
    magnitude = 10.0 ** math.floor(math.log10(maximum / max_step_count))
    return next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude * max_step_count >= maximum)


def _draw_series(series: Series, to_x: Callable[[float], float], to_y: Callable[[float], float]) -> Iterator[str]:
    points = [(to_x(time_s), to_y(value)) for time_s, value in zip(series.times_s, series.values, strict=True)]
    if series.is_bars:
        for (x, y), (next_x, _) in itertools.pairwise([*points, (RIGHT, 0.0)]):
            size = f'width="{(next_x - x) * 0.85:.1f}" height="{BOTTOM - y:.1f}"'
            yield f'<rect class="bar {series.css_class}" x="{x:.1f}" y="{y:.1f}" {size}/>'
    else:
        coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points if math.isfinite(y))
        yield f'<polyline class="{series.css_class}" points="{coordinates}"/>'


def _draw_annotation(annotation: Annotation, to_x: Callable[[float], float]) -> str:
    x, end_x = to_x(annotation.start_s), to_x(annotation.end_s)
    size = f'width="{max(end_x - x, 1):.1f}" height="{BOTTOM - TOP}"'
    return (
        f'<g class="annotation {annotation.css_class}"><rect x="{x:.1f}" y="{TOP}" {size}/>'
        f'<text x="{(x + end_x) / 2:.1f}" y="{TOP - 7}">{html.escape(annotation.label)}</text></g>'
    )


def render_chart(title: str, series: Sequence[Series], duration_s: float, annotations: Sequence[Annotation]) -> str:
    """Return a figure with campaign time on the horizontal axis and a vertical axis that starts at 0."""
    max_value = max((value for item in series for value in item.values if math.isfinite(value)), default=0) or 1
    value_step = choose_tick_step(max_value, 5)
    value_step_count = math.ceil(max_value / value_step)
    unit_name, unit_s = choose_time_unit(duration_s)
    time_step = choose_tick_step(duration_s / unit_s, 8)

    def to_x(time_s: float) -> float:
        return LEFT + (RIGHT - LEFT) * min(max(time_s / duration_s, 0), 1)

    def to_y(value: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * value / (value_step * value_step_count)

    elements = [_draw_annotation(annotation, to_x) for annotation in annotations]
    for value in (index * value_step for index in range(value_step_count + 1)):
        elements.append(f'<path class="grid" d="M{LEFT} {to_y(value):.1f}H{RIGHT}"/>')
        elements.append(f'<text class="y" x="{LEFT - 7}" y="{to_y(value) + 4:.1f}">{value:,g}</text>')
    for tick in (index * time_step for index in range(int(duration_s / unit_s / time_step) + 1)):
        elements.append(f'<text x="{to_x(tick * unit_s):.1f}" y="{HEIGHT - 8}">{tick:g} {unit_name}</text>')
    for item in reversed(series):
        elements += _draw_series(item, to_x, to_y)
    legend = "".join(f'<li class="{item.css_class}">{html.escape(item.label)}</li>' for item in series)
    return (
        f'<figure><figcaption><h2>{html.escape(title)}</h2><ul class="legend">{legend}</ul></figcaption>'
        f'<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{html.escape(title)}">{"".join(elements)}</svg>'
        "</figure>"
    )
