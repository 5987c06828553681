"""A sample of the stores estimates what all of them would lose."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from fedbandit.cli.commands import simulate
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation import sampling
from fedbandit.simulation.engine import Settings, summarize_sample
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import save_workload
from tests.waiting import wait_until


@pytest.mark.parametrize("sample_size", [1, 7, 150, 299])
def test_the_weights_of_a_sample_have_the_mean_1(sample_size):
    workload = generate_workload("retail", 300)
    weights = np.array([sampling.draw_store_weights(workload, sample_size, seed) for seed in range(400)])
    assert (np.count_nonzero(weights, axis=1) == sample_size).all()
    assert weights @ workload.checkouts_per_day == pytest.approx(workload.checkouts_per_day.sum())
    assert weights.mean() == pytest.approx(1, rel=0.06)


def test_the_default_sample_is_the_whole_chain_unless_the_campaign_is_large(monkeypatch):
    workload = generate_workload("retail", 300)
    assert sampling.draw_store_weights(workload, sampling.choose_sample_size(workload), 0) is None
    monkeypatch.setattr(sampling, "OFFER_DAY_BUDGET", 200 * 60 * 21)
    assert sampling.choose_sample_size(workload) == 200


@pytest.mark.parametrize(("name", "delay_s"), [("retail", 0.0), ("retail-contexts", HOUR_S)])
def test_a_sample_estimates_the_loss_of_all_stores(name, delay_s):
    workload = generate_workload(name, 400)
    settings = Settings(end_s=DAY_S / 2, redemption_delay_s=delay_s, step_scale=3.0)
    weights = sampling.draw_store_weights(workload, 100, 0)
    exact = summarize_sample(simulate_learner(workload, "local-only", settings), None)
    sampled = summarize_sample(
        simulate_learner(workload, "local-only", replace(settings, store_weights=weights)), weights
    )
    assert 0 < sampled["sampling_error_percent"] < 0.05 * exact["value_lost_percent"]
    assert sampled["value_lost_percent"] == pytest.approx(
        exact["value_lost_percent"], abs=3 * sampled["sampling_error_percent"]
    )
    assert sampled["worst_decile_value_lost_percent"] == pytest.approx(
        exact["worst_decile_value_lost_percent"], rel=0.1
    )


def test_stores_outside_the_sample_still_make_shared_decisions():
    workload = generate_workload("retail-contexts", 400)
    weights = sampling.draw_store_weights(workload, 10, 0)
    result = simulate_learner(workload, "federated", Settings(end_s=DAY_S / 3, step_scale=3.0, store_weights=weights))
    assert np.count_nonzero(result.regret[weights == 0]) > 50
    assert not result.extrapolated_regret[weights == 0].any()


def test_simulate_reports_the_sample_of_the_learners_that_use_one(tmp_path):
    save_workload(replace(generate_workload("retail", 30), duration_s=HOUR_S), tmp_path / "chain.npz")
    options = ["--learners", "local-only", "pooled-ucb", "--sample-stores", "10", "--json", str(tmp_path / "out.json")]
    output = CliRunner().invoke(simulate.command, [str(tmp_path / "chain.npz"), *options]).output
    learners = json.loads((tmp_path / "out.json").read_text())["learners"]
    assert [each.get("sampled_store_count") for each in learners.values()] == [10, None]
    assert output.count("from 10 stores") == 1


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_the_learners_processes_end_with_the_command(tmp_path, signal_number):
    """The output pipe closes once no process holds it."""
    save_workload(generate_workload("retail-119-days"), tmp_path / "chain.npz")
    command = [sys.executable, "-m", "fedbandit", "simulate", tmp_path / "chain.npz", "--learners", "federated"]
    command = ["env", "--default-signal=INT", *command]  # A shell's background job inherits an ignored SIGINT.
    with subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0) as process:
        try:
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
            wait_until(lambda: len(children.read_text().split()) >= 2)  # The resource tracker and a worker.
            time.sleep(1)
            process.send_signal(signal_number)
            assert b"federated" not in process.communicate(timeout=40)[0]
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_simulate_refuses_a_sample_of_one_store_which_has_no_standard_error(tmp_path):
    save_workload(replace(generate_workload("retail", 30), duration_s=HOUR_S), tmp_path / "chain.npz")
    options = ["--learners", "local-only", "--sample-stores", "1"]
    result = CliRunner().invoke(simulate.command, [str(tmp_path / "chain.npz"), *options])
    assert "--sample-stores is 1" in str(result.exception)
