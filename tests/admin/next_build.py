"""Builds a later release from this one's source. It has a new cluster version, store condition and command."""

import shutil
import subprocess
import sys
from pathlib import Path

import fedbandit
from fedbandit.protocol.version import VERSION
from fedbandit.replication.state_machine import FORMAT_VERSION

NEXT_VERSION = "99.0.0"
NEXT_CLUSTER_VERSION = FORMAT_VERSION + 1

_CASE = "        case changes.FinalizeUpgrade():\n"
_EDITS = [
    ("coordinator/admin/store_reports.py", "counts_by_condition={\n", 'counts_by_condition={"renamed": 0} | {\n'),
    ("protocol/version.py", f'"{VERSION}"', f'"{NEXT_VERSION}"'),
    (
        "replication/state_machine.py",
        f"\nFORMAT_VERSION = {FORMAT_VERSION}",
        f"\nFORMAT_VERSION = {NEXT_CLUSTER_VERSION}",
    ),
    (
        "coordinator/operator_changes/changes.py",
        "class FinalizeUpgrade(",
        f"""class RenameOffer(OperatorChange, frozen=True, tag="rename_offer"):
    offer_id: Identifier
    name: str

    def get_min_cluster_version(self):
        return {NEXT_CLUSTER_VERSION}


class FinalizeUpgrade(""",
    ),
    ("coordinator/operator_changes/changes.py", "    | FinalizeUpgrade\n", "    | FinalizeUpgrade | RenameOffer\n"),
    (
        "coordinator/operator_changes/change_conflicts.py",
        "changes.FinalizeUpgrade()",
        "changes.FinalizeUpgrade() | changes.RenameOffer()",
    ),
    (
        "coordinator/operator_changes/operator_commands.py",
        _CASE,
        """        case changes.RenameOffer():
            offer = next(each for each in state.catalogue.offers if each.offer_id == change.offer_id)
            return plan_change(state, changes.UpsertOffers((replace(offer, name=change.name),)))
"""
        + _CASE,
    ),
    (
        "coordinator/restore/late_settings.py",
        _CASE,
        '        case changes.RenameOffer():\n            yield "name", [change.offer_id]\n' + _CASE,
    ),
]
_RENAME_PROGRAM = """
import pathlib, sys
from fedbandit.admin.session import AdminSession
from fedbandit.coordinator.operator_changes.changes import RenameOffer
AdminSession(pathlib.Path(sys.argv[1])).apply_change(RenameOffer(*sys.argv[2:]))
"""


class NextBuild:
    def __init__(self, directory):
        shutil.copytree(Path(fedbandit.__file__).parent, directory / "fedbandit")
        for name, old, new in _EDITS:
            path = directory / "fedbandit" / name
            assert path.read_text().count(old) == 1, (name, old)
            path.write_text(path.read_text().replace(old, new))
        self.environment = {"PYTHONPATH": str(directory)}
        self.python_command = ("env", f"PYTHONPATH={directory}", sys.executable)

    def get_command(self, *arguments):
        return (*self.python_command, "-m", "fedbandit", *map(str, arguments))

    def rename_offer(self, admin_config_path, offer_id, name):
        """Return the error output, which is empty after a success."""
        command = (*self.python_command, "-c", _RENAME_PROGRAM, admin_config_path, offer_id, name)
        return subprocess.run(command, capture_output=True, text=True, check=False).stderr
