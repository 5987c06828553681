"""Simulates the comparators in a child process during the campaign, because compiling them takes up to a minute."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

import msgspec

from fedbandit.protocol.errors import FedbanditError
from fedbandit.protocol.host_tuning import lower_priority
from fedbandit.replication.processes import start_process
from fedbandit.simulation.demo.campaign import Conditions
from fedbandit.simulation.engine import Result, Settings, summarize_regret
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.workload import Workload, load_workload, save_workload

COMPARATOR_NAMES = ("centralized", "local-only")
NICENESS = 19


@dataclass(frozen=True)
class LearnerOutcome:
    figures: dict[str, float]
    curve_time_s: list[float]
    curve_regret_per_store: list[float]
    best_value_per_store: float

    @classmethod
    def create(cls, result: Result) -> "LearnerOutcome":
        figures = summarize_regret(result.regret, result.best_value)
        figures |= {name: value for name, value in result.statistics.items() if name.endswith("_delivery")}
        curve = result.curve_time_s.tolist(), result.curve_regret_per_store.tolist()
        return cls(figures, *curve, float(result.best_value.mean()))

    def scale_regret(self, best_value_per_store: float) -> "LearnerOutcome":
        """Return the outcome on checkouts of another total value. The share of the value that is lost stays."""
        factor = best_value_per_store / self.best_value_per_store if self.best_value_per_store else 1.0
        return LearnerOutcome(
            self.figures | {"regret_per_store": factor * self.figures["regret_per_store"]},
            self.curve_time_s,
            [factor * regret for regret in self.curve_regret_per_store],
            best_value_per_store,
        )


@contextlib.contextmanager
def start_comparators(
    workload: Workload, conditions: Conditions, directory: Path
) -> Iterator[Callable[[], dict[str, LearnerOutcome]]]:
    """Yield a function that waits for the outcomes. The child is killed when the context exits."""
    workload_path = directory / "workload.npz"
    save_workload(workload, workload_path)
    # Linux compares niceness only within a session, so the child stays in that of the demo and the launcher.
    command = [sys.executable, "-P", "-m", __name__, str(workload_path), msgspec.json.encode(conditions).decode()]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    with start_process(command, env=environment, stdout=subprocess.PIPE, process_group=0) as process:

        def wait_for_outcomes() -> dict[str, LearnerOutcome]:
            output, _ = process.communicate()
            if process.returncode:
                raise FedbanditError(f"the simulation of the comparators exited with code {process.returncode}")
            return msgspec.json.decode(output, type=dict[str, LearnerOutcome])

        try:
            yield wait_for_outcomes
        finally:
            process.kill()


def simulate_comparator(workload: Workload, name: str, conditions: Conditions) -> LearnerOutcome:
    return LearnerOutcome.create(simulate_learner(workload, name, Settings(**asdict(conditions))))


def print_outcomes(workload_path: Path, conditions: Conditions) -> None:
    lower_priority(NICENESS)
    workload = load_workload(workload_path)
    outcomes = {name: simulate_comparator(workload, name, conditions) for name in COMPARATOR_NAMES}
    sys.stdout.buffer.write(msgspec.json.encode(outcomes))


if __name__ == "__main__":
    print_outcomes(Path(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=Conditions))
