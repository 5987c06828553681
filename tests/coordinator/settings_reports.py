"""Reports a copy of the settings as a replica does, and checks that against merging the whole copy."""

from unittest import mock

from msgspec.structs import replace

from fedbandit.coordinator.restore import settings_report
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine


def report_copy(coordinator, settings, replica_name="replica-3"):
    """Return the logged commands."""
    if not settings_report.needs_report(coordinator.state, replica_name, settings):
        return []
    reference, commands = CoordinatorMachine(decode_state(encode_state(coordinator.state))), []
    reference.apply_commands(0, [ReportSettings(replica_name, 3, settings, counts_filled_gap=True)])
    with mock.patch.object(settings_report, "STORES_PER_PART", 2):
        while settings_report.needs_report(coordinator.state, replica_name, settings):
            for command in filter(None, settings_report.plan_report(coordinator.state, replica_name, 3, settings)):
                coordinator.apply(command)
                commands.append(command)
    actual = decode_state(encode_state(coordinator.state))
    reference.state.recovery.settings_part_count = actual.recovery.settings_part_count
    expected = replace(reference.state, version=actual.version, settings_revision=actual.settings_revision)
    assert actual == decode_state(encode_state(expected))
    return commands
