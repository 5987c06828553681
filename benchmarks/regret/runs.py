"""One simulation and its record. `python -m benchmarks.regret.runs RUN_JSON` prints the record."""

import os
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.regret.peers import PEERS
from benchmarks.regret.studies import CONDITIONS
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Settings, run_learner, summarize_regret
from fedbandit.simulation.learners import load_learner_factory
from fedbandit.simulation.random_chains import get_checkouts_and_days
from fedbandit.simulation.scenarios import RANDOM_CHAIN_NAME, SCENARIOS, generate_workload

FIRST_STORE_COUNT = 8
"""The libraries run on this many of the chain's first stores."""
CURVE_POINT_COUNT = 60
MONTH_S = 30 * DAY_S
HALF_YEAR_STEP_S = HOUR_S


class Run(msgspec.Struct, frozen=True):
    workload: str
    seed: int
    """Of the workload. Checkouts and noise have the default seed of `fedbandit simulate`, as in release.csv."""
    learner: str
    condition: str = "default"


class Record(msgspec.Struct, frozen=True):
    run: Run
    figures: dict[str, float]
    curve: list[float] = []
    """Regret per store at equal intervals."""


class RunError(Exception):
    pass


def read_records(path: Path) -> list[Record]:
    return msgspec.json.Decoder(Record).decode_lines(path.read_bytes()) if path.exists() else []


def get_day_count(run: Run) -> int:
    """Return the campaign's length, on which the time of a run mostly depends. A small chain counts as 0."""
    if run.workload == RANDOM_CHAIN_NAME:
        return get_checkouts_and_days(run.seed)[1]
    return SCENARIOS[run.workload].day_count if run.workload in SCENARIOS else 0


def execute_in_subprocess(run: Run) -> Record:
    environment = os.environ | dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"), "1")
    command = [sys.executable, "-m", __name__, msgspec.json.encode(run).decode()]
    process = subprocess.run(command, env=environment, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    if process.returncode:
        raise RunError(f"{run} exited with code {process.returncode}\n{process.stderr}")
    return msgspec.json.decode(process.stdout.splitlines()[-1], type=Record)


def simulate_run(run: Run) -> Record:
    start_s = time.process_time()
    workload = generate_workload(run.workload, seed=run.seed)
    if run.learner in PEERS:
        workload = workload.select_first_stores(FIRST_STORE_COUNT)
    create_learner = PEERS.get(run.learner) or load_learner_factory(run.learner)
    step = {"max_step_s": HALF_YEAR_STEP_S} if run.workload == "half-year" else {}
    result = run_learner(workload, create_learner, Settings(**CONDITIONS[run.condition], **step))
    times_s = [workload.duration_s - MONTH_S, *np.linspace(0, workload.duration_s, CURVE_POINT_COUNT + 1)]
    month_ago, *curve = np.interp(times_s, result.curve_time_s, result.curve_regret_per_store).tolist()
    summary = summarize_regret(result.regret, result.best_value)
    figures = {
        "regret": summary["regret_per_store"],
        "worst decile": summary["worst_decile_value_lost_percent"],
        "last month": curve[-1] - month_ago,
        "first stores": result.regret[:FIRST_STORE_COUNT].mean(),
        "cpu_time_s": time.process_time() - start_s,
    }
    return Record(run, {name: float(value) for name, value in (result.statistics | figures).items()}, curve)


if __name__ == "__main__":
    print(msgspec.json.encode(simulate_run(msgspec.json.decode(sys.argv[1], type=Run))).decode())
