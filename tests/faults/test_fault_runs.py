"""Short runs of the real harness: replica processes, store processes and the checkers."""

import json
import subprocess
import sys

import pytest

from tests.faults.cluster import REPOSITORY_DIRECTORY
from tests.faults.gateway_faults import GATEWAY_FAULTS
from tests.faults.planted_bugs import PLANTED_BUGS
from tests.faults.terminal_faults import RECALL_FAULTS, TERMINAL_FAULTS

SEARCH_DURATIONS_S = (6, 15, 30, 60)


def run_harness(tmp_path, *arguments):
    report_path = tmp_path / "report.json"
    report_path.unlink(missing_ok=True)
    command = [sys.executable, "-m", "tests.faults", "--stores", "6", "--directory", tmp_path, "--json", report_path]
    process = subprocess.run([*command, *arguments], cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True)
    assert report_path.exists(), process.stderr
    return process.returncode, json.loads(report_path.read_text())


@pytest.mark.parametrize("arguments", ["--replicas 1", "--replicas 3", "--replicas 1 --privacy distributed"])
def test_promises_hold_under_faults(tmp_path, arguments):
    exit_code, report = run_harness(tmp_path, *arguments.split(), "--duration", "20")
    assert report["violations"] == []
    assert exit_code == 0
    assert report["fault_count"] > 0 and report["held_reply_count"] > 0 and report["terminal_decision_count"] > 0
    assert report["request_count"] > report["acknowledged_count"] > 0
    assert report["capped_print_count"] > 0


@pytest.mark.slow
def test_terminals_keep_their_promises_under_each_of_their_faults(tmp_path):
    options = [f"--fault={fault.name}" for fault in (*TERMINAL_FAULTS, *RECALL_FAULTS)]
    exit_code, report = run_harness(tmp_path, *options, "--replicas", "1", "--duration", "40")
    assert (report["violations"], exit_code) == ([], 0)
    assert report["fault_count"] > 0 and report["terminal_decision_count"] > 0


@pytest.mark.slow
def test_promises_hold_through_failing_gateways(tmp_path):
    names = [*(fault.name for fault in GATEWAY_FAULTS), "recall_within_large_change", "restore_old_backup"]
    options = [f"--fault={name}" for name in names] + ["--gateways", "2", "--restores", "--privacy", "distributed"]
    exit_code, report = run_harness(tmp_path, *options, "--replicas", "1", "--duration", "30")
    assert (report["violations"], exit_code) == ([], 0)
    assert report["fault_count"] > 0 and report["held_reply_count"] > 0


@pytest.mark.slow
def test_promises_hold_through_an_outage_of_hours(tmp_path):
    exit_code, report = run_harness(tmp_path, "--fault=cut_links_for_hours", "--replicas", "1", "--duration", "1")
    assert (report["violations"], exit_code, report["fault_count"]) == ([], 0, 1)


@pytest.mark.slow
def test_promises_hold_with_limited_bandwidth(tmp_path):
    options = "--fault=limit_bandwidth --replicas 1 --gateways 1 --duration 1"
    exit_code, report = run_harness(tmp_path, *options.split())
    if report["skipped_faults"]:
        pytest.skip(f"needs {', '.join(report['skipped_faults'])}")
    assert (report["violations"], exit_code, report["fault_count"]) == ([], 0, 1)


@pytest.mark.parametrize("name", PLANTED_BUGS)
@pytest.mark.slow
def test_checker_catches_planted_bug(tmp_path, name):
    """Some bugs show only in certain interleavings, so the search continues with longer schedules."""
    bug = PLANTED_BUGS[name]
    arguments = ["--planted-bug", name, "--fault", bug.fault_name, "--privacy", bug.privacy_mode]
    for seed, duration_s in enumerate(SEARCH_DURATIONS_S):
        options = f"--replicas {bug.replica_count} --gateways {bug.gateway_count} --seed {seed} --duration {duration_s}"
        exit_code, report = run_harness(tmp_path, *arguments, *options.split())
        if bug.checker_name in report["violation_counts"]:
            break
    assert bug.checker_name in report["violation_counts"]
    assert exit_code == 1


def test_simultaneous_uploads_are_all_acknowledged(tmp_path):
    _, report = run_harness(tmp_path, "--storms", "--replicas", "1", "--stores", "24")
    assert report["violations"] == []
    assert [(storm["pending_store_count"], storm["acknowledged_store_count"]) for storm in report["storms"]] == [
        (24, 24)
    ] * 3


@pytest.mark.slow
def test_promises_hold_when_stores_and_the_ledger_lose_state_together(tmp_path):
    names = ("restore_old_backup", "wipe_store", "restore_store", "clone_store", "change_budget")
    options = [f"--fault={name}" for name in names]
    exit_code, report = run_harness(tmp_path, *options, "--restores", "--replicas", "1", "--duration", "30")
    assert (report["violations"], exit_code) == ([], 0)
    assert report["fault_count"] > 0
