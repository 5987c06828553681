import json
import subprocess
import sys

import pytest

from benchmarks.storm.chain import create_chain
from benchmarks.storm.exchanges import sum_increments
from benchmarks.storm.summary import check_totals


@pytest.mark.slow
def test_storm_acknowledges_and_merges_every_store(tmp_path, pytestconfig):
    options = ["--stores", "200", "--enrolled", "1", "--replicas", "1", "--cores", "1", "--json", tmp_path / "out.json"]
    targets = ["--target", "fedbandit", "--target", "empty-handler"]
    subprocess.run(
        [sys.executable, "-m", "benchmarks.storm", *options, *targets], check=True, cwd=pytestconfig.rootpath
    )
    figures = json.loads((tmp_path / "out.json").read_text())
    assert figures["acknowledged_count"] == figures["merged_count"] == 200
    assert figures["runs"]["empty-handler"][0]["acknowledged_count"] == 200


@pytest.mark.slow
def test_storm_is_merged_exactly_although_a_gateway_is_killed(tmp_path, pytestconfig):
    options = ["--stores=200", "--enrolled=1", "--replicas=1", "--cores=1", "--gateways=2", "--fault=kill-gateway"]
    command = [sys.executable, "-m", "benchmarks.storm", *options, "--holds=20", "--json", tmp_path / "out.json"]
    subprocess.run(command, check=True, cwd=pytestconfig.rootpath)
    figures = json.loads((tmp_path / "out.json").read_text())
    assert figures["acknowledged_count"] == figures["merged_count"] == 200
    assert 0 < figures["reconnected_hold_count"] < 20


def test_totals_check_detects_a_lost_and_a_repeated_increment(tmp_path):
    exchanges = create_chain(tmp_path, store_count=3, offer_count=8, replica_count=1).exchanges
    first, second, third = (exchange.increment for exchange in exchanges)
    check_totals(exchanges, 3, sum_increments([first, second, third]))
    with pytest.raises(AssertionError, match="2 were merged"):
        check_totals(exchanges, 2, sum_increments([first, second]))
    with pytest.raises(AssertionError, match="totals differ"):
        check_totals(exchanges, 3, sum_increments([first, second, second]))
