"""Which simulations the tables need, and how to run one."""

import itertools
import time
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np

from benchmarks.regret.peers import PEERS
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Settings, run_learner, summarize_regret
from fedbandit.simulation.learners import load_learner_factory
from fedbandit.simulation.scenarios import SCENARIOS, STANDARD_SCENARIOS, STRESS_SCENARIOS, generate_workload

CHAIN_STORE_COUNT = 12_000
SMALL_STORE_COUNTS = (2_000, 500, 50)
SAMPLE_STORE_COUNT = 8
"""The libraries run on this many of the chain's first stores."""
CURVE_POINT_COUNT = 60
LAST_MONTH_S = 30 * DAY_S
LONG_SEED_COUNT = 3
LONG_STEP_S = HOUR_S
"""The longest step of `half-year`, for every learner."""
COMPARATORS = ("local-only", "pooled-ucb", "fedlinucb", "async-linucb")

CONDITIONS = {
    "default": {},
    "ε = 0.25": {"epsilon": 0.25},
    "ε = 4": {"epsilon": 4.0},
    "distributed": {"privacy": "distributed"},
    "distributed, ε = 0.25": {"privacy": "distributed", "epsilon": 0.25},
    "one download in ten minutes": {"min_download_interval_s": 600.0},
    "three-day outcome delay": {"outcome_delay_s": 3 * DAY_S},
    "30% repeats, 70% eligibility": {"repeat_probability": 0.3, "eligibility": 0.7},
    "renewal every 28 days": {"renew_every_days": 28.0},
}
CONDITIONS_FOR_ALL_LEARNERS = ("default", "three-day outcome delay", "30% repeats, 70% eligibility")
"""The other conditions change only `federated`."""
STANDARD_CONDITIONS = tuple(CONDITIONS)[:-1]


class Run(msgspec.Struct, frozen=True):
    workload: str
    learner: str
    seed: int
    store_count: int = CHAIN_STORE_COUNT
    condition: str = "default"


class Record(msgspec.Struct, frozen=True):
    run: Run
    figures: dict[str, float]
    curve: list[float]
    """Regret per store at equal intervals."""


class RunError(Exception):
    pass


def list_runs(study: str, seeds: Sequence[int]) -> Iterator[Run]:
    if study == "half-year":
        for seed in seeds[:LONG_SEED_COUNT]:
            yield from (Run(study, learner, seed) for learner in ("federated", "centralized", "local-only"))
            yield Run(study, "federated", seed, condition="renewal every 28 days")
    elif study == "libraries":
        yield from (Run(name, peer, seeds[0]) for name, peer in itertools.product(STANDARD_SCENARIOS, PEERS))
    elif study == "standard":
        for name, seed in itertools.product(STANDARD_SCENARIOS, seeds):
            yield from (Run(name, learner, seed) for learner in ("federated", "centralized", *COMPARATORS))
    elif study == "conditions":
        for name, seed, condition in itertools.product(STANDARD_SCENARIOS, seeds, STANDARD_CONDITIONS[1:]):
            others = ("centralized", "local-only") if condition in CONDITIONS_FOR_ALL_LEARNERS else ()
            yield from (Run(name, learner, seed, condition=condition) for learner in ("federated", *others))
    elif study == "stress":
        for name, seed in itertools.product(STRESS_SCENARIOS, seeds):
            yield from (Run(name, learner, seed) for learner in ("federated", "centralized", "local-only"))
    else:
        for name, seed, count in itertools.product(STANDARD_SCENARIOS | STRESS_SCENARIOS, seeds, SMALL_STORE_COUNTS):
            yield from (Run(name, learner, seed, count) for learner in ("federated", "local-only"))


STUDIES = ("half-year", "libraries", "standard", "conditions", "stress", "small-chains")


def estimate_relative_cost(run: Run) -> float:
    """Rough, and only for ordering. A library is slow per decision, and the estimator has a cost at any chain size."""
    scenario = SCENARIOS[run.workload]
    day_count = (scenario.day_count + 2) * (1.5 if scenario.new_offers_per_day else 1)
    if run.learner in PEERS:
        return 2 * CHAIN_STORE_COUNT * scenario.day_count * scenario.peak_decisions_per_s
    store_count = {"federated": 1.3 * run.store_count + 4_000, "centralized": 1.3 * run.store_count}
    return day_count * scenario.active_offer_count / 60 * store_count.get(run.learner, run.store_count)


def plan_runs(studies: Iterable[str], seeds: Sequence[int]) -> list[Run]:
    """Return each run of `studies` once, longest first, so that all processes finish at about the same time."""
    planned = dict.fromkeys(run for study in studies for run in list_runs(study, seeds))
    return sorted(planned, key=estimate_relative_cost, reverse=True)


def compile_kernels() -> None:
    """Fill numba's cache, or every process would compile the same kernels."""
    execute_run(Run("launch-day", "centralized", seed=0, store_count=1))


def execute_run(run: Run) -> Record:
    try:
        return _simulate_run(run)
    except Exception as error:
        raise RunError(f"{run} failed") from error


def _simulate_run(run: Run) -> Record:
    start_s = time.process_time()
    workload = generate_workload(run.workload, run.store_count, run.seed)
    if run.learner in PEERS:
        workload = workload.select_first_stores(SAMPLE_STORE_COUNT)
    create_learner = PEERS.get(run.learner) or load_learner_factory(run.learner)
    step = {"max_step_s": LONG_STEP_S} if run.workload == "half-year" else {}
    result = run_learner(workload, create_learner, Settings(seed=run.seed, **CONDITIONS[run.condition], **step))
    times_s = [workload.duration_s - LAST_MONTH_S, *np.linspace(0, workload.duration_s, CURVE_POINT_COUNT + 1)]
    month_ago, *curve = np.interp(times_s, result.curve_time_s, result.curve_regret_per_store).tolist()
    figures = summarize_regret(result.regret, result.best_value) | result.statistics
    figures["last_month_regret_per_store"] = curve[-1] - month_ago
    figures["sample_regret_per_store"] = float(result.regret[:SAMPLE_STORE_COUNT].mean())
    figures["cpu_time_s"] = time.process_time() - start_s
    return Record(run, figures, curve)
