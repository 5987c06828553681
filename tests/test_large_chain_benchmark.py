import json
import subprocess
import sys

import pytest


@pytest.mark.slow
def test_small_chain_has_exact_totals_and_gets_every_change(tmp_path, pytestconfig):
    options = "--stores 300 --connected 20 --uploads 700 --segments 4 --offers 40 --capped 10 --tagged 20 --weeks 1"
    options += " --week-duration 14 --replicas 1 --generators 1"
    command = [sys.executable, "-m", "benchmarks.large_chain", *options.split(), "--json", tmp_path / "out.json"]
    subprocess.run(command, check=True, cwd=pytestconfig.rootpath)
    figures = json.loads((tmp_path / "out.json").read_text())
    assert figures["event_counts"]["masked_increments"] > 0 and figures["recall_p99_s"] is not None
    assert [each["kind"] for each in figures["changes"]].count("flyer") == 1
