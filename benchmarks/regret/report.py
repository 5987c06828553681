"""Markdown tables and a plot from the records of the runs. A table lists only what has records."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from statistics import fmean, geometric_mean, median

from benchmarks.regret import runs
from benchmarks.regret.peers import PEERS
from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.scenarios import STANDARD_SCENARIOS, STRESS_SCENARIOS

REGRET = "regret_per_store"
Rows = Iterator[Sequence[object]]


class Results:
    def __init__(self, records: Iterable[runs.Record]) -> None:
        self._records: defaultdict[tuple, dict[int, runs.Record]] = defaultdict(dict)
        self.seeds: set[int] = set()
        for record in records:
            run = record.run
            self.seeds.add(run.seed)
            self._records[run.workload, run.learner, run.store_count, run.condition][run.seed] = record

    def get_records(
        self, workload: str, learner: str, store_count: int = runs.CHAIN_STORE_COUNT, condition: str = "default"
    ) -> dict[int, runs.Record]:
        """Return the records by seed."""
        if learner != "federated" and condition not in runs.CONDITIONS_FOR_ALL_LEARNERS:
            condition = "default"
        return self._records[workload, learner, store_count, condition]

    def get_figures(self, workload: str, learner: str, key: str = REGRET, **setting) -> list[float]:
        return [record.figures[key] for record in self.get_records(workload, learner, **setting).values()]

    def get_ratios(self, workload: str, other: str, key: str = REGRET, **setting) -> list[float]:
        """Return `federated` over `other`, for each seed that both have."""
        federated, comparator = (self.get_records(workload, learner, **setting) for learner in ("federated", other))
        seeds = federated.keys() & comparator.keys()
        return [federated[seed].figures[key] / comparator[seed].figures[key] for seed in seeds]

    def get_mean_ratio(self, other: str, **setting) -> float:
        ratios = (self.get_ratios(workload, other, **setting) for workload in STANDARD_SCENARIOS)
        return geometric_mean(map(geometric_mean, ratios))

    def has_workloads(self, learner: str, **setting) -> bool:
        return all(self.get_records(workload, learner, **setting) for workload in STANDARD_SCENARIOS)


def _format_spread(ratios: list[float]) -> str:
    return f"{median(ratios):.2f} ({max(ratios):.2f})" if ratios else ""


def list_standard_rows(results: Results) -> Rows:
    learners = [name for name in ("federated", "centralized", *runs.COMPARATORS) if results.has_workloads(name)]
    yield ["Workload", *learners, "federated / centralized"]
    if not {"federated", "centralized"} <= set(learners):
        return
    for workload in STANDARD_SCENARIOS:
        regrets = (f"{median(results.get_figures(workload, learner)):,.0f}" for learner in learners)
        yield [workload, *regrets, _format_spread(results.get_ratios(workload, "centralized"))]
    ratios = (f"{1 / results.get_mean_ratio(learner):.2f}" for learner in learners)
    yield ["Geometric mean, over federated", *ratios, f"**{results.get_mean_ratio('centralized'):.2f}**"]


def list_condition_rows(results: Results) -> Rows:
    yield ["Condition", "/ centralized", "/ local-only", "Shared decisions", "Uploads per store", "Most MB per day"]
    for condition in runs.STANDARD_CONDITIONS:
        if results.has_workloads("federated", condition=condition):
            shared, uploads, megabytes = (
                [
                    value
                    for name in STANDARD_SCENARIOS
                    for value in results.get_figures(name, "federated", key, condition=condition)
                ]
                for key in ("shared_decision_percent", "uploads_per_store", "max_megabytes_per_store_day")
            )
            ratios = (
                f"{results.get_mean_ratio(other, condition=condition):.2f}" for other in ("centralized", "local-only")
            )
            yield [condition, *ratios, f"{fmean(shared):.2f}%", f"{fmean(uploads):.2f}", f"{max(megabytes):.2f}"]


def list_robustness_rows(results: Results) -> Rows:
    counts = (runs.CHAIN_STORE_COUNT, *runs.SMALL_STORE_COUNTS)
    yield ["Workload", *(title for count in counts for title in (f"{count:,} stores", "worst decile")), "/ centralized"]
    for workload in STANDARD_SCENARIOS | STRESS_SCENARIOS:
        cells = [
            results.get_ratios(workload, "local-only", key, store_count=count)
            for count in counts
            for key in (REGRET, "worst_decile_value_lost_percent")
        ]
        centralized = results.get_ratios(workload, "centralized") if workload in STRESS_SCENARIOS else []
        yield [workload, *map(_format_spread, [*cells, centralized])]


def list_half_year_rows(results: Results) -> Rows:
    yield ["Budget", "Last month / centralized", "Last month / local-only", "All / local-only"]
    month = "last_month_regret_per_store"
    for condition in ("renewal every 28 days", "default"):
        columns = (("centralized", month), ("local-only", month), ("local-only", REGRET))
        ratios = (results.get_ratios("half-year", other, key, condition=condition) for other, key in columns)
        yield [condition.replace("default", "no renewal"), *map(_format_spread, ratios)]


def list_library_rows(results: Results) -> Rows:
    libraries = list(dict.fromkeys(peer.split()[0] for peer in PEERS))
    yield ["Workload", "federated", "local-only", *libraries]
    for workload in STANDARD_SCENARIOS:
        for seed in results.get_records(workload, next(iter(PEERS))):
            groups = [["federated"], ["local-only"], *([peer for peer in PEERS if name in peer] for name in libraries)]
            regrets = (
                min(
                    results.get_records(workload, learner)[seed].figures["sample_regret_per_store"] for learner in group
                )
                for group in groups
            )
            yield [workload, *(f"{regret:,.0f}" for regret in regrets)]


def list_cost_rows(results: Results) -> Rows:
    yield ["Study", "Runs", "Core-hours"]
    for study in runs.STUDIES:
        records = (
            results.get_records(run.workload, run.learner, run.store_count, run.condition).get(run.seed)
            for run in runs.list_runs(study, sorted(results.seeds))
        )
        cpu_times_s = [record.figures["cpu_time_s"] for record in records if record]
        yield [study, len(cpu_times_s), f"{sum(cpu_times_s) / HOUR_S:.2f}"]


def format_tables(results: Results) -> str:
    tables = []
    for list_rows in (
        list_standard_rows,
        list_condition_rows,
        list_robustness_rows,
        list_half_year_rows,
        list_library_rows,
        list_cost_rows,
    ):
        header, *rows = list_rows(results)
        tables.append("\n".join(f"| {' | '.join(map(str, row))} |" for row in [header, ["---"] * len(header), *rows]))
    return "\n\n".join(tables)


def save_plot(results: Results, path: Path) -> None:
    import numpy as np
    from matplotlib.figure import Figure

    figure = Figure(figsize=(11, 5), layout="constrained")
    *panels, legend_panel = figure.subplots(2, 4).flat
    for panel, (workload, scenario) in zip(panels, STANDARD_SCENARIOS.items(), strict=True):
        for learner in ("local-only", "federated", "centralized"):
            curve = np.mean([record.curve for record in results.get_records(workload, learner).values()], axis=0)
            panel.plot(np.linspace(0, scenario.day_count, len(curve)), curve, label=learner)
        panel.set(title=workload, xlabel="days")
        panel.spines[["top", "right"]].set_visible(False)
    figure.supylabel("regret per store")
    legend_panel.legend(*panels[0].get_legend_handles_labels(), loc="center", frameon=False)
    legend_panel.axis("off")
    figure.savefig(path, dpi=80)
