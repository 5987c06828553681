import json
import subprocess
import sys

import pytest


@pytest.mark.slow
def test_storm_during_an_import_has_exact_totals_and_every_hold_gets_each_change(tmp_path, pytestconfig):
    options = "--stores 120 --segments 4 --offers 200 --capped 10 --tagged 20 --replicas 1 --cores 1 --gateways 0"
    options += " --scenario storm-recall --scenario storm-flyer"
    command = [sys.executable, "-m", "benchmarks.hard_case", *options.split(), "--json", tmp_path / "out.json"]
    subprocess.run(command, check=True, cwd=pytestconfig.rootpath)
    figures = json.loads((tmp_path / "out.json").read_text())
    assert [each["storm"]["acknowledged_count"] for each in figures["scenarios"]] == [40, 40]
    assert figures["hold_event_counts"]["recall_count"] == 2 * 120
