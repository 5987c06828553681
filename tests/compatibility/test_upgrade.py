"""A chain that release 0.1.0 created."""

import pytest

from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    UpsertStores,
)
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.protocol.codec import encode_message
from fedbandit.replication import certificates
from fedbandit.replication.log import Entry, Snapshot
from fedbandit.replication.state_machine import Record, ReplicatedState, encode_record
from tests.coordinator.harness import ADMIN_HASH, InMemoryCoordinator


@pytest.mark.parametrize("format_version, expected_segment", [(2, "first0"), (3, "second0"), (4, "second0")])
def test_import_replays_under_the_segment_limit_of_its_log_format(format_version, expected_segment):
    coordinator, commands = InMemoryCoordinator(), []
    for name in ("first", "second"):
        enrolments = tuple(Enrolment(str(index), f"{name}{index}", bytes(32), 1) for index in range(150))
        commands.append(ApplyChange(name, ADMIN_HASH, UpsertStores(enrolments)))
    replicated = ReplicatedState(coordinator.machine)
    replicated.restore_snapshot(Snapshot(0, coordinator.create_backup()))
    record = Record(format_version, "replica-1", b"nonce", 0, 0, 1, encode_message(commands))
    replicated.apply_entry(Entry(1, encode_record(record)))
    assert coordinator.state.accounts["0"].segment == expected_segment


@pytest.mark.parametrize("release_version, released_files", [("0.1.0", "etcd")], indirect=["released_files"])
def test_renewal_makes_the_authority_valid_for_a_slow_clock(released_files):
    directory = released_files.directory
    (previous,) = certificates.read_bundle(directory / "ca.crt")
    assert "stores write-configs" in released_files.run_command("certificates", "renew")
    (authority,) = certificates.read_bundle(directory / "ca.crt")
    assert authority.not_valid_before_utc == certificates.VALIDITY_START < previous.not_valid_before_utc
    assert released_files.admin.config.ca_certificate == (directory / "ca.crt").read_text()
    for trusted in (previous, authority):
        certificates.read_bundle(directory / "replica-1" / "server.crt")[0].verify_directly_issued_by(trusted)
