import contextlib
import json
import os
import subprocess
import sys
import time

import pytest

from benchmarks.storm.chain import create_chain
from benchmarks.storm.exchanges import sum_increments
from benchmarks.storm.monitor import Recording, Sample
from benchmarks.storm.summary import check_totals
from fedbandit.server.deployment import find_free_ports
from fedbandit.server.gateway.config import find_gateway_configs
from fedbandit.server.local_cluster import LocalCluster, LocalGateways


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


@pytest.mark.slow
def test_remote_commands_run_two_storms_and_a_recall_through_a_gateway(tmp_path, pytestconfig):
    def start_command(package, *arguments):
        command = [sys.executable, "-m", f"benchmarks.{package}.remote", *map(str, arguments)]
        return stack.enter_context(subprocess.Popen(command, cwd=pytestconfig.rootpath, stdout=subprocess.PIPE))

    def run_command(package, *arguments):
        output, _ = (process := start_command(package, *arguments)).communicate()
        assert process.returncode == 0
        return output

    directory, port = tmp_path / "chain", find_free_ports(4)
    options = ["--host", "127.0.0.1", "--port", port, "--gateway", "127.0.0.1", port + 3, "--workers", 1]
    with contextlib.ExitStack() as stack:
        run_command("storm", "prepare", directory, "--enrolled", 30, *options)
        replica_path = directory / "replica-1" / "replica.toml"
        stack.enter_context(LocalCluster([replica_path]))
        run_command("storm", "register", directory)
        stack.enter_context(LocalGateways(find_gateway_configs(directory), [sorted(os.sched_getaffinity(0))[:1]]))
        monitor = start_command("storm", "monitor", tmp_path / "machine", "--duration", 5)
        for index in (0, 20):  # Ten stores take part in both.
            run_command("storm", "generate", directory, tmp_path / f"{index}", "--stores", 20, "--first-store", index)
        run_command("storm", "save-totals", directory, tmp_path / "totals")
        assert b"sum of 40 " in run_command("storm", "check", tmp_path / "totals", tmp_path / "0", tmp_path / "20")
        monitor.wait()
        report = json.loads(
            run_command("storm", "report", tmp_path / "0", "--stores", 20, "--machine", tmp_path / "machine")
        )
        assert report["acknowledged_count"] == 20 and len(report["machines"]) == 1

        start_s = time.time() + 10
        options = ["--stores", 30, "--window", 0, "--duration", 10, "--late-models", "--start-at", start_s]
        watcher = start_command("propagation", "watch", directory, tmp_path / "arrivals", *options)
        run_command("propagation", "change", directory, tmp_path / "changes", "--at", start_s + 5)
        watcher.wait()
        report = json.loads(run_command("propagation", "report", tmp_path / "changes", tmp_path / "arrivals"))
    assert report["event_counts"]["recall_count"] == 30 and report["p99_s"] is not None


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
