"""The held-out generator writes loadable workloads that depend only on its arguments."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np

from fedbandit.simulation.workload import load_workload


def generate_workloads(output_directory, seed):
    options = ["--output-directory", str(output_directory), "--seed", str(seed), "--stores", "6"]
    subprocess.run(
        [sys.executable, "-m", "benchmarks.held_out_workloads", *options],
        cwd=Path(__file__).parents[1],
        check=True,
    )
    manifest = json.loads((output_directory / "manifest.json").read_text(encoding="utf-8"))
    return [output_directory / entry["file"] for entry in manifest["workloads"]]


def read_arrays(path):
    with np.load(path) as archive:
        return dict(archive)


def test_workloads_load_and_are_determined_by_the_seed(tmp_path):
    paths = generate_workloads(tmp_path / "first", seed=1)
    repeated_paths = generate_workloads(tmp_path / "repeated", seed=1)
    other_paths = generate_workloads(tmp_path / "other", seed=2)

    assert len(set(paths)) == 12
    for path, repeated_path, other_path in zip(paths, repeated_paths, other_paths, strict=True):
        load_workload(path)
        arrays = read_arrays(path)
        assert arrays["redemption_rate"].shape[1] == 6
        np.testing.assert_equal(read_arrays(repeated_path), arrays)
        other_rates = read_arrays(other_path)["redemption_rate"]
        assert not np.array_equal(other_rates, arrays["redemption_rate"])
