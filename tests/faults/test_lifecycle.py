"""The shortest run of `python -m tests.faults.lifecycle`, and the checker of its planned restarts."""

import json
import subprocess
import sys

import pytest

from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import UPLOAD_PATH, UploadRequest
from fedbandit.protocol.view import KnownSections
from tests.faults import events
from tests.faults.checkers.restarts import check_planned_restarts_fail_no_upload
from tests.faults.cluster import REPOSITORY_DIRECTORY
from tests.faults.history import History


@pytest.mark.slow
def test_pilot_grows_gains_a_gateway_and_is_upgraded_under_faults(tmp_path):
    options = ["--duration=0", "--stores=4", "--gateways=1", "--directory", tmp_path, "--json", tmp_path / "report"]
    command = [sys.executable, "-m", "tests.faults.lifecycle", *options]
    process = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True)
    assert (tmp_path / "report").exists(), process.stderr
    report = json.loads((tmp_path / "report").read_text())
    assert (report["violations"], report["final_replica_count"], process.returncode) == ([], 3, 0)
    assert report["fault_count"] > 0 and report["acknowledged_count"] > 0 and report["capped_print_count"] > 0


@pytest.mark.parametrize(
    ("answers", "interval_s", "violation_count"),
    [([False] * 4, 1.0, 1), ([False] * 4, 0.1, 0), ([False] * 3 + [True] + [False] * 3, 1.0, 0)],
)
def test_checker_reports_an_upload_that_keeps_failing_during_a_planned_restart(answers, interval_s, violation_count):
    body, file = encode_message(UploadRequest("store", b"sealed", KnownSections())), []
    for index, is_answered in enumerate(answers):
        time_s = 1 + index * interval_s
        file.append(events.RequestSent(time_s, index, "https://replica", UPLOAD_PATH, body, 0, 0, False))
        file.append(events.CallReturned(time_s, index, 0, is_answered))
    header = events.FileHeader(0, 4, "host", "store", "lineage")
    history = History([[header, *file, events.RestartsPlanned(10, 0, "the upgrade")]])
    assert len(list(check_planned_restarts_fail_no_upload(history))) == violation_count
