"""The demo's report: one HTML file without scripts or external resources."""

import functools

import jinja2
import numpy as np

from fedbandit.coordinator.admin.formatting import format_number
from fedbandit.simulation.demo.charts import Annotation, Series, choose_time_unit, format_duration, render_chart
from fedbandit.simulation.demo.result import DemoResult
from fedbandit.simulation.demo.timeline import Quantiles
from fedbandit.simulation.fleet.resources import GIB


def _build_quantile_series(times_s: list[float], quantiles: list[Quantiles], unit: float) -> list[Series]:
    return [
        Series("median store", "primary", times_s, [item.median / unit for item in quantiles]),
        Series("90th percentile", "tertiary", times_s, [item.p90 / unit for item in quantiles]),
        Series("maximum", "secondary", times_s, [item.maximum / unit for item in quantiles]),
    ]


def _render_charts(result: DemoResult) -> list[str]:
    annotations = [
        Annotation("⅓ of stores offline", "outage", result.regional_outage.start_s, result.regional_outage.end_s),
        Annotation("leader killed", "leader", result.leader_outage.start_s, result.leader_outage.end_s),
    ]
    render = functools.partial(render_chart, duration_s=result.campaign_duration_s, annotations=annotations)
    samples = result.samples
    times_s = [sample.time_s for sample in samples]
    age_unit_name, age_unit_s = choose_time_unit(max((sample.view_age_s.maximum for sample in samples), default=0))
    upload_bin_s = result.campaign_duration_s / len(result.upload_counts)
    upload_times_s = [index * upload_bin_s for index in range(len(result.upload_counts))]
    return [
        render(
            "Cumulative regret per store",
            [Series(name, name, curve.times_s, curve.regret_per_store) for name, curve in result.regret_curves.items()],
        ),
        render(
            f"Uploads per {format_duration(upload_bin_s)}",
            [Series("increments merged", "primary", upload_times_s, result.upload_counts, is_bars=True)],
        ),
        render(
            f"View age ({age_unit_name})",
            _build_quantile_series(times_s, [sample.view_age_s for sample in samples], age_unit_s),
        ),
        render(
            "Most budget spent on one customer (%)",
            [
                Series("mean of stores", "primary", times_s, [100 * item.mean_budget_fraction for item in samples]),
                Series("maximum", "secondary", times_s, [100 * item.max_budget_fraction for item in samples]),
            ],
        ),
        render("Decisions per real second (thousands)", [_build_throughput_series(result)]),
        render(
            "Memory (GiB, proportional set size)",
            [
                Series("stores", "primary", times_s, [sample.fleet_pss_bytes / GIB for sample in samples]),
                Series("coordinator", "tertiary", times_s, [item.coordinator_pss_bytes / GIB for item in samples]),
            ],
        ),
    ]


def _build_throughput_series(result: DemoResult) -> Series:
    edges_s = np.linspace(0, max((sample.time_s for sample in result.samples), default=1), 21)
    times_s, counts = zip((0.0, 0), *((item.time_s, item.decision_count) for item in result.samples), strict=True)
    rates = np.diff(np.interp(edges_s, times_s, counts)) / np.diff(edges_s) * result.time_scale / 1000
    return Series("all stores", "primary", ((edges_s[:-1] + edges_s[1:]) / 2).tolist(), rates.tolist())


def _format_regret_ratio(result: DemoResult, learner_name: str) -> str:
    regret = result.learners[learner_name]["regret_per_store"]
    return f"{result.learners['federated']['regret_per_store'] / regret:.2f}x" if regret > 0 else "n/a"


def format_conclusion(result: DemoResult) -> str:
    """Return one sentence for a reader who does not know the project's terms."""
    lost = {name: f"{format_number(figures['value_lost_percent'], 2)}%" for name, figures in result.learners.items()}
    statuses = {check.status for check in result.checks if check.promise == "P1"}
    if "failed" in statuses:
        uploads = "UPLOADS WERE LOST OR MISCOUNTED"
    elif "untested" in statuses:
        uploads = "no store uploaded, so the safety of uploads was not tested"
    else:
        uploads = f"none of their {result.merged_count:,} uploads was lost or counted twice"
    return (
        f"Stores that share only noised totals missed {lost['federated']} of the best possible coupon revenue "
        f"(lower is better), against {lost['local-only']} if each learns alone and {lost['centralized']} if all raw "
        f"data is pooled, and {uploads}."
    )


def render_report(result: DemoResult) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, ""), autoescape=True, undefined=jinja2.StrictUndefined
    )
    environment.filters |= {"number": "{:,}".format, "duration": format_duration}
    return environment.get_template("report.html").render(
        result=result,
        conclusion=format_conclusion(result),
        format_number=format_number,
        charts=_render_charts(result),
        ratios={name: _format_regret_ratio(result, name) for name in result.learners},
    )
