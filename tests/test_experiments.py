import json
import subprocess
import sys

import numpy as np
import pytest

from experiments import ablations, pooled_probes, rotating_panel, tune_comparators
from experiments.comparison import measure_regret
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S
from fedbandit.simulation.engine import Settings, run_learner
from fedbandit.simulation.learners.federated import FederatedLearner
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import save_workload

STORE_COUNT = 300
SETTINGS = Settings(end_s=12 * HOUR_S, step_scale=3.0)


@pytest.fixture(scope="module")
def workload():
    return generate_workload("launch-day", STORE_COUNT)


@pytest.fixture(scope="module")
def complete_regret(workload):
    return run_learner(workload, FederatedLearner, SETTINGS).regret.mean()


@pytest.fixture
def workload_path(tmp_path):
    path = tmp_path / "workload.npz"
    save_workload(generate_workload("launch-day", 20), path)
    return path


def test_a_sample_of_all_stores_gives_the_exact_regret(workload, complete_regret):
    assert measure_regret(workload, FederatedLearner, SETTINGS, STORE_COUNT)["regret"] == pytest.approx(complete_regret)


@pytest.mark.parametrize("part", ablations.PATCH_FACTORIES)
def test_an_ablation_runs(workload, part):
    assert 0 < ablations.measure_ablation(part, workload, SETTINGS, 30)["regret"] < np.inf


def test_an_ablation_changes_the_regret_and_is_reverted(workload, complete_regret):
    regrets = [ablations.measure_ablation(part, workload, SETTINGS, STORE_COUNT)["regret"] for part in ("probes", None)]
    assert regrets[0] != pytest.approx(complete_regret)
    assert regrets[1] == pytest.approx(complete_regret)


def test_a_panel_uploads_only_its_own_runs_within_the_upload_interval(workload):
    learners = []

    def create_learner(*arguments):
        learners.append(rotating_panel.PanelLearner(rotating_panel.parse_variant("demand_count=0"), *arguments))
        return learners[0]

    result = run_learner(workload, create_learner, SETTINGS)
    table = learners[0].coordinator.table
    assert len(table) > 0
    assert (table["slot_id"] < 0).all()
    assert len(learners[0].coordinator.estimate.fit.prepared.rows.trust) > 0
    assert 1 < result.statistics["max_uploads_per_store"] <= SETTINGS.end_s / DEFAULT_UPLOAD_INTERVAL_S


@pytest.mark.parametrize(
    ("module", "options", "expected_name"),
    [(rotating_panel, [], "default"), (ablations, ["--parts", "survey"], "survey"), (pooled_probes, [], "spanning")],
)
def test_a_command_prints_its_last_variant(module, options, expected_name, workload_path, monkeypatch, capsys):
    monkeypatch.setattr(sys, "argv", [module.__name__, str(workload_path), *options])
    module.main()
    assert capsys.readouterr().out.splitlines()[-1].startswith(expected_name)


def test_a_comparator_rule_is_measured(monkeypatch):
    monkeypatch.setattr(tune_comparators, "STANDARD_SCENARIOS", ["launch-day"])
    monkeypatch.setattr(tune_comparators, "generate_workload", lambda name: generate_workload(name, 10))
    (regret,) = tune_comparators.measure_rule(tune_comparators.GRIDS[0][0])
    assert regret > 0


def test_a_storm_variant_merges_every_store(tmp_path, pytestconfig):
    options = ["--stores", "50", "--enrolled", "1", "--replicas", "3", "--cores", "1", "--json", tmp_path / "out.json"]
    command = [
        sys.executable,
        "-m",
        "experiments.storm_variants",
        "--state-per-worker",
        *options,
        "--target",
        "fedbandit",
    ]
    subprocess.run(command, check=True, cwd=pytestconfig.rootpath)
    figures = json.loads((tmp_path / "out.json").read_text())
    assert figures["acknowledged_count"] == figures["merged_count"] == 50
