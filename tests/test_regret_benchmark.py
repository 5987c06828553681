from types import SimpleNamespace

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.regret import report, worker
from benchmarks.regret.__main__ import main
from benchmarks.regret.baselines import read_baselines
from benchmarks.regret.runs import Result, Run, RunError, execute_run, read_result, write_result
from benchmarks.regret.suites import GROUPS, SUITES, Case, select_cases
from fedbandit.simulation.engine import Settings
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import save_workload


@pytest.fixture(autouse=True)
def use_empty_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("FEDBANDIT_REGRET_CACHE", str(tmp_path / "results"))


def create_result(regret):
    return Result({"regret": regret, "value_lost_percent": 1.0})


def test_suites_have_valid_settings_and_no_report_seeds():
    cases = [case for name in (*SUITES, *GROUPS) for case in select_cases(name)]
    assert {Settings(**case.settings).redemption_delay_s for case in cases} == {0, 2 * 86_400, 4 * 86_400}
    assert {case.seed for case in cases if case.seed >= 1000} == {7012}
    assert set(select_cases("quick")) - set(select_cases("tuning")) <= set(select_cases("chains"))


def test_a_selector_names_workloads_and_seeds():
    assert list(select_cases("standard:week:0-1,5")) == [Case("standard", "week", seed) for seed in (0, 1, 5)]
    assert [case.seed for case in select_cases("late-chains:6-11")] == [6, 7, 8, 9]


@pytest.mark.parametrize("arguments", [["unknown"], ["hard:week"], ["hard", "-l", "federated,epsilon"]])
def test_malformed_arguments_are_usage_errors(arguments):
    assert CliRunner().invoke(main, arguments).exit_code == 2


def test_a_failed_run_is_named():
    with pytest.raises(RunError, match=r"(?s)small-chain:0 unknown .*unknown learner"):
        execute_run(Run(Case("small-chains", "small-chain", 0), "unknown"))


def test_only_runs_without_a_cached_result_are_simulated():
    cached, missing = (Run(case, "pooled-ucb") for case in select_cases("small-chains:0-1"))
    write_result(cached, create_result(123.0))
    assert CliRunner().invoke(main, ["small-chains:0-1", "-l", "pooled-ucb"]).exit_code == 0
    assert read_result(cached) == create_result(123.0)
    assert read_result(missing).figures["regret"] == pytest.approx(read_result(missing).curve[-1])
    assert read_result(Run(missing.case, "pooled-ucb,seed=1")) is None


def test_an_option_replaces_a_field_of_a_named_tuple(monkeypatch):
    constants = SimpleNamespace(LIMITS=np.linalg.eigh([[1.0]]))
    monkeypatch.setattr(worker, "constants", constants, raising=False)
    worker.override_constant("benchmarks.regret.worker.constants.LIMITS.eigenvalues", 5)
    assert constants.LIMITS.eigenvalues == 5
    with pytest.raises(AttributeError, match="MISSPELLED"):
        worker.override_constant("simulation.engine.MISSPELLED", 1)


def test_sampled_private_decisions_estimate_the_whole_chains_regret(tmp_path):
    save_workload(generate_workload("launch-day", 1500), path := tmp_path / "workload.npz")
    full, sampled = (worker.simulate_job(path, "local-only", {"end_s": 600}, {}, size) for size in (0, 500))
    assert sampled["figures"]["regret"] != full["figures"]["regret"]
    assert sampled["figures"]["regret"] == pytest.approx(full["figures"]["regret"], rel=0.05)


def test_ratios_divide_by_the_best_reference_on_each_case():
    cases = list(select_cases("hard:1-3"))
    regrets = {"federated": [2, 16, 5], "centralized": [1, 4], "centralized@0.3.0": [3, 2]}
    results = {
        Run(case, learner): create_result(regret)
        for learner, each in regrets.items()
        for case, regret in zip(cases, each, strict=False)
    }
    assert "| 4.00 ±2.77 (8.00) n=2 > 1.35 |" in report.format_table(results.get, cases, ["federated"])


def test_report_divides_by_the_recorded_baselines():
    case = Case("chains", "random-chain", 1021)
    regret = read_baselines()[Run(case, "centralized@0.1.0")].figures["regret"]
    write_result(Run(case, "federated"), create_result(2 * regret))
    assert " 2.00 " in CliRunner().invoke(main, ["chains:1021", "--cached"]).output
