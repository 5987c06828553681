"""A pytest plugin that builds logs-0.4.0.msgpack.xz: the logs of a release's own tests, and their replayed states.

Its version in commit ca9d3096 built logs-0.3.0.msgpack.xz. Copy this one into a checkout of that commit, and run:

    .venv/bin/python -m pytest -p tests.compatibility.record_logs -m 'not slow' tests/coordinator tests/aggregator \\
        tests/client/test_cap*.py
"""

import lzma
from collections import Counter
from pathlib import Path

import pytest

from fedbandit.coordinator.state.evidence import view_rows
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.codec import encode_message
from fedbandit.replication.state_machine import FORMAT_VERSION
from tests.compatibility.state_description import describe_state

OUTPUT_PATH = Path("logs-0.4.0.msgpack.xz")
MAX_LOG_BYTES = 60_000
MAX_LOGS_PER_FUNCTION = 8
MAX_HISTORY_LOG_COUNT = 120
"""For each function of test_restore_histories.py, whose logs have restores and late copies of the settings."""

logs, log_counts = [], Counter()


@pytest.fixture(autouse=True)
def record_logs(request):
    logs_by_machine, apply_batch = {}, CoordinatorMachine.apply_batch

    def record_batch(machine, position, encoded_commands, format_version=FORMAT_VERSION):
        if machine not in logs_by_machine:
            logs_by_machine[machine] = {"genesis": encode_state(machine.state), "batches": []}
        logs_by_machine[machine]["batches"].append((position, bytes(encoded_commands), format_version))
        apply_batch(machine, position, encoded_commands, format_version)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(CoordinatorMachine, "apply_batch", record_batch)
        yield
    if "test_unknown_fields" in request.node.nodeid:  # Its logs do not replay.
        return
    name = request.node.originalname
    max_count = MAX_HISTORY_LOG_COUNT if "restore_histories" in request.node.nodeid else MAX_LOGS_PER_FUNCTION
    for log in logs_by_machine.values():
        if log_counts[name] < max_count and len(encode_message(log)) <= MAX_LOG_BYTES:
            log_counts[name] += 1
            logs.append(log | {"name": name})


def pytest_sessionfinish():
    """A test can patch a limit or write to the state, so the expected state comes from a replay."""
    for log in logs:
        machine = CoordinatorMachine(decode_state(log["genesis"]))
        for batch in log["batches"]:
            machine.apply_batch(*batch)
        log["state"] = describe_state(machine.state, view_rows)
    OUTPUT_PATH.write_bytes(lzma.compress(encode_message(logs)))
