import json
import subprocess
import sys

import pytest

from benchmarks.storm.chain import create_chain
from benchmarks.storm.exchanges import sum_increments
from benchmarks.storm.monitor import Recording, Sample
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
    (run,) = figures["runs"]["fedbandit"]
    assert sum(run["held_counts_by_gateway"]) == 20
    assert 0 < figures["leader_core_us"] <= run["exchange_cpu_us"]["core"] + 1


def test_recording_interpolates_cpu_time_of_processes_that_start_and_exit():
    cpu_s_by_time_s = {0.0: {1: 5.0}, 1.0: {1: 6.0}, 2.0: {1: 6.5, 2: 0.25}, 3.0: {2: 1.25}}
    recording = Recording(2, {1: "core", 2: "gateway"}, [Sample(*each, {}) for each in cpu_s_by_time_s.items()])
    assert recording.measure_roles_s(0.5, 3.0) == {"core": 1.0, "gateway": 1.25}
    assert recording.measure_roles_s(2.0, 2.5) == {"core": 0.0, "gateway": 0.5}


def test_totals_check_detects_a_lost_and_a_repeated_increment(tmp_path):
    exchanges = create_chain(tmp_path, store_count=3, offer_count=8, replica_count=1).exchanges
    first, second, third = (exchange.increment for exchange in exchanges)
    check_totals(exchanges, 3, sum_increments([first, second, third]))
    with pytest.raises(AssertionError, match="2 were merged"):
        check_totals(exchanges, 2, sum_increments([first, second]))
    with pytest.raises(AssertionError, match="totals differ"):
        check_totals(exchanges, 3, sum_increments([first, second, second]))
