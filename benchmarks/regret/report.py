"""Tables of each learner's regret, and of its ratios to the baselines and to the first learner."""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from statistics import fmean, geometric_mean, stdev

from benchmarks.regret.runs import Result, Run
from benchmarks.regret.suites import GROUPS, Case

REFERENCES = {
    "federated@0.3.0": ["federated@0.3.0"],
    "local-only@0.3.0": ["local-only@0.3.0"],
    "centralized@0.3.0": ["centralized@0.3.0"],
    "best centralized": ["centralized@0.1.0", "centralized@0.3.0", "centralized"],
}
"""By column, the learners whose lowest regret on each case is the denominator."""
MIN_REGRET = 1e-6
"""Two learners without regret have a ratio of 1."""
ResultFinder = Callable[[Run], Result | None]


def compute_ratios(
    find_result: ResultFinder, cases: Sequence[Case], learner: str, references: Sequence[str]
) -> list[float]:
    """Return the ratio on each of `cases` for which `learner` and one of `references` have results."""
    references = [each for each in references if each != learner]

    def find_regrets(case: Case, learners: Sequence[str]) -> list[float]:
        results = (find_result(Run(case, each)) for each in learners)
        return [max(result.figures["regret"], MIN_REGRET) for result in results if result]

    pairs = ((find_regrets(case, [learner]), find_regrets(case, references)) for case in cases)
    return [numerator[0] / min(denominators) for numerator, denominators in pairs if numerator and denominators]


def format_ratios(ratios: Sequence[float], case_count: int, target: float | None = None) -> str:
    """Return the geometric mean, its standard error, the worst ratio, and the number of ratios if some are missing."""
    if not ratios:
        return ""
    mean = geometric_mean(ratios)
    text = f"{mean:.2f}"
    if len(ratios) > 1:
        text += f" ±{mean * stdev(map(math.log, ratios)) / math.sqrt(len(ratios)):.2f} ({max(ratios):.2f})"
    if len(ratios) < case_count:
        text += f" n={len(ratios)}"
    return text if target is None else f"{text} {'≤' if mean <= target else '>'} {target:g}"


def _list_rows(
    find_result: ResultFinder,
    sections: Sequence[tuple[str, Sequence[Case]]],
    learners: Sequence[str],
    figure_names: Sequence[str],
) -> Iterator[list[str]]:
    references = REFERENCES | ({"first learner": learners[:1]} if len(learners) > 1 else {})
    figure_names = ["regret", "value_lost_percent", *figure_names, "cpu_time_s"]
    yield ["cases", "learner", "runs", *figure_names, *(f"/ {name}" for name in references)]
    for (title, cases), learner in itertools.product(sections, learners):
        results = [result for case in cases if (result := find_result(Run(case, learner)))]
        figures = ([each.figures[name] for each in results if name in each.figures] for name in figure_names)
        targets = GROUPS[title].targets if title in GROUPS and learner.startswith("federated") else {}
        ratios = (
            format_ratios(compute_ratios(find_result, cases, learner, others), len(results), targets.get(name))
            for name, others in references.items()
        )
        if results:
            yield [
                title,
                learner,
                str(len(results)),
                *(f"{fmean(each):.4g}" if each else "" for each in figures),
                *ratios,
            ]


def format_table(
    find_result: ResultFinder,
    cases: Sequence[Case],
    learners: Sequence[str],
    has_details: bool = False,
    figure_names: Sequence[str] = (),
) -> str:
    """Return a Markdown table with each learner's means in each group, and with `has_details` in each case."""
    groups = dict.fromkeys(case.group for case in cases)
    sections = [(str(case), [case]) for case in cases] if has_details else []
    sections += [(group, [case for case in cases if case.group == group]) for group in groups]
    sections += [("all", cases)] if len(groups) > 1 else []
    header, *rows = _list_rows(find_result, sections, learners, figure_names)
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    rows = [header, ["-" * width for width in widths], *rows]
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows)
