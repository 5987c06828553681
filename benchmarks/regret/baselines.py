"""Recorded results of the released learners and of the frozen `centralized`, which are never simulated again."""

import csv
import functools
from collections.abc import Mapping
from pathlib import Path

from benchmarks.regret.runs import Result, Run, read_result
from benchmarks.regret.suites import Case

BASELINES_PATH = Path(__file__).with_name("baselines.csv")
"""The rows of 0.1.0 come from its own simulator, with steps of up to 20 minutes and without sampling."""
FIGURE_NAMES = ("regret", "value_lost_percent")


@functools.cache
def read_baselines() -> dict[Run, Result]:
    return {
        Run(Case(row["group"], row["workload"], int(row["seed"])), row["learner"]): Result(
            {name: float(row[name]) for name in FIGURE_NAMES if row[name]}
        )
        for row in csv.DictReader(BASELINES_PATH.read_text().splitlines())
    }


def find_result(run: Run) -> Result | None:
    return read_result(run) or read_baselines().get(run)


def record_baselines(results: Mapping[Run, Result]) -> None:
    rows = [
        [*(run.case.group, run.case.workload, run.case.seed, run.learner)]
        + [f"{result.figures[name]:.5g}" if name in result.figures else "" for name in FIGURE_NAMES]
        for run, result in (read_baselines() | dict(results)).items()
    ]
    with BASELINES_PATH.open("w") as file:
        csv.writer(file, lineterminator="\n").writerows(
            [["group", "workload", "seed", "learner", *FIGURE_NAMES], *sorted(rows)]
        )
    read_baselines.cache_clear()
