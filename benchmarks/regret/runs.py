"""A learner on a case: its process, and its cached result."""

import ast
import hashlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from benchmarks.regret.sources import LOCAL_CACHE_DIRECTORY, copy_source, identify_source
from benchmarks.regret.suites import Case, hash_file
from fedbandit.simulation.workload import save_workload

WORKER_PATH = Path(__file__).with_name("worker.py")
SAMPLED_LEARNERS = ("federated", "local-only")
SAMPLE_SIZE = 1000
"""The stores whose private decisions these learners simulate."""
THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS")


class RunError(Exception):
    pass


class Result(msgspec.Struct, frozen=True):
    figures: dict[str, float]
    curve: list[float] = []
    """Regret per store at equal intervals."""


class Run(msgspec.Struct, frozen=True):
    case: Case
    learner: str
    """`NAME[@REVISION][,OPTION=VALUE...]`."""

    def __str__(self) -> str:
        return f"{self.case} {self.learner}"

    @property
    def revision(self) -> str:
        return self.learner.split(",")[0].partition("@")[2]

    @property
    def is_reproducible(self) -> bool:
        """Whether the result is independent of the working tree, in which only `centralized` is frozen."""
        return not self.case.is_file and (bool(self.revision) or self.learner == "centralized")

    def build_job(self) -> dict[str, object]:
        """Return the worker's arguments apart from the workload. Raise `ValueError` for a malformed option."""
        head, *pairs = self.learner.split(",")
        name = head.partition("@")[0]
        options = {key: ast.literal_eval(value) for key, value in (pair.split("=") for pair in pairs)}
        sample_size = options.pop("sample", SAMPLE_SIZE if name in SAMPLED_LEARNERS else 0)
        return {
            "learner": name,
            "settings": self.case.settings | {key: value for key, value in options.items() if "." not in key},
            "constants": {key: value for key, value in options.items() if "." in key},
            "sample_size": sample_size,
        }

    def get_result_path(self) -> Path:
        """`FEDBANDIT_REGRET_CACHE` names a directory that several checkouts may share."""
        content = hash_file(self.case.workload) if self.case.is_file else None
        key = msgspec.json.encode(
            [self.case, content, identify_source(self.revision), self.build_job()], order="sorted"
        )
        directory = Path(os.environ.get("FEDBANDIT_REGRET_CACHE", LOCAL_CACHE_DIRECTORY / "results"))
        return directory / f"{hashlib.sha256(key).hexdigest()[:24]}.json"


def read_result(run: Run) -> Result | None:
    path = run.get_result_path()
    return msgspec.json.decode(path.read_bytes(), type=Result) if path.exists() else None


def write_result(run: Run, result: Result) -> None:
    path = run.get_result_path()
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(f".{os.getpid()}")
    temporary_path.write_bytes(msgspec.json.encode(result))
    temporary_path.replace(path)


def execute_run(run: Run, profile_path: Path | None = None) -> Result:
    """Simulate `run` in a process with one thread."""
    source = copy_source(run.revision)
    environment = os.environ | dict.fromkeys(THREAD_VARIABLES, "1") | {"PYTHONPATH": f"{source / 'src'}:{source}"}
    profiler = ["-m", "cProfile", "-o", str(profile_path)] if profile_path else []
    with tempfile.NamedTemporaryFile(suffix=".npz") as file:
        save_workload(run.case.create_workload(), Path(file.name))
        job = msgspec.json.encode(run.build_job() | {"workload_path": file.name}).decode()
        command = [sys.executable, "-P", *profiler, str(WORKER_PATH), job]
        process = subprocess.run(command, env=environment, capture_output=True, text=True)
    if process.returncode or not process.stdout:
        raise RunError(f"{run} exited with code {process.returncode}\n{process.stderr}")
    return msgspec.json.decode(process.stdout.splitlines()[-1], type=Result)
