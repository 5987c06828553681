"""Markdown tables and a plot from the records of the runs. A table lists only what has records."""

import csv
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from statistics import geometric_mean, median

import numpy as np

from benchmarks.regret.runs import Record, Run
from benchmarks.regret.studies import RELEASE, STUDIES, Ratio, Study
from fedbandit.simulation.scenarios import STANDARD_SCENARIOS

RELEASE_PATH = Path(__file__).with_name("release.csv")
"""Results of `fedbandit simulate` at commit ce64bd3, with its defaults."""
STATISTICS = {"mean": geometric_mean, "median": median, "worst": max}
MIN_FIGURE = 1e-6
"""Two learners without regret have a ratio of 1."""
Rows = Iterator[Sequence[object]]


def read_release_records() -> Iterator[Record]:
    for row in csv.DictReader(RELEASE_PATH.read_text().splitlines()):
        run = Run(row.pop("workload"), int(row.pop("seed")), row.pop("learner"), RELEASE)
        yield Record(run, {name: float(value) for name, value in row.items()})


def compute_ratios(figures: dict[Run, dict[str, float]], study: Study, ratio: Ratio) -> dict[str, float]:
    """Return the ratio for each workload and seed of `study` that has both records."""
    ratios = {}
    for workload, seed in sorted({(run.workload, run.seed) for run in figures if run.workload in study.workloads}):
        pair = [figures.get(Run(workload, seed, *variant)) for variant in (ratio.numerator, ratio.denominator)]
        if study.includes_seed(seed) and all(pair):
            numerator, denominator = (max(item[ratio.figure], MIN_FIGURE) for item in pair)
            ratios[f"{workload} {seed}"] = numerator / denominator
    return ratios


def _format_title(ratio: Ratio) -> str:
    return f"{ratio.numerator} / {ratio.denominator}" + ("" if ratio.figure == "regret" else f", {ratio.figure}")


def list_summary_rows(figures: dict[Run, dict[str, float]]) -> Rows:
    yield ["Study", "Ratio", "Runs", "Geometric mean", "Median", "Worst", "Worst on", "Target"]
    for name, study in STUDIES.items():
        for ratio in study.ratios:
            if ratios := compute_ratios(figures, study, ratio):
                values = {statistic: compute(ratios.values()) for statistic, compute in STATISTICS.items()}
                verdicts = (
                    f"{statistic} ≤ {limit:g} {'met' if values[statistic] <= limit else 'MISSED'}"
                    for statistic, limit in ratio.targets.items()
                )
                cells = (f"{value:.3f}" for value in values.values())
                yield [
                    name,
                    _format_title(ratio),
                    len(ratios),
                    *cells,
                    max(ratios, key=ratios.get),
                    ", ".join(verdicts),
                ]


def list_detail_rows(figures: dict[Run, dict[str, float]], name: str) -> Rows:
    study = STUDIES[name]
    columns = [compute_ratios(figures, study, ratio) for ratio in study.ratios]
    yield [name, *map(_format_title, study.ratios)]
    for case in dict.fromkeys(case for column in columns for case in column):
        yield [case, *(f"{column[case]:.2f}" if case in column else "" for column in columns)]


def format_tables(records: Iterable[Record], has_details: bool = False) -> str:
    figures = {record.run: record.figures for record in (*read_release_records(), *records)}
    details = [list_detail_rows(figures, name) for name in STUDIES] if has_details else []
    return "\n\n".join(
        "\n".join(f"| {' | '.join(map(str, row))} |" for row in [header, ["---"] * len(header), *rows])
        for header, *rows in (*details, list_summary_rows(figures))
        if rows
    )


def save_plot(records: Sequence[Record], path: Path) -> None:
    """Plot the mean regret over time on each standard workload."""
    from matplotlib.figure import Figure

    figure = Figure(figsize=(11, 5), layout="constrained")
    *panels, legend_panel = figure.subplots(2, 4).flat
    for panel, (workload, scenario) in zip(panels, STANDARD_SCENARIOS.items(), strict=True):
        for learner in ("local-only", "federated", "centralized"):
            if curves := [item.curve for item in records if item.run == Run(workload, item.run.seed, learner)]:
                panel.plot(np.linspace(0, scenario.day_count, len(curves[0])), np.mean(curves, axis=0), label=learner)
        panel.set(title=workload, xlabel="days")
        panel.spines[["top", "right"]].set_visible(False)
    figure.supylabel("regret per store")
    legend_panel.legend(*panels[0].get_legend_handles_labels(), loc="center", frameon=False)
    legend_panel.axis("off")
    figure.savefig(path, dpi=80)
