"""An operator's connection to the cluster, together with the files beside `admin.toml`."""

import contextlib
import secrets
from pathlib import Path

from fedbandit.admin.client import AdminClient
from fedbandit.coordinator.admin.schema import ChainStatus
from fedbandit.coordinator.changes import Change, ChangePosition, ChangeSummary
from fedbandit.coordinator.enrolment import STORES_DIRECTORY_NAME
from fedbandit.coordinator.operator_records import CHANGES_FILE_NAME, TOKENS_FILE_NAME, ChangeRecords, TokenRecords
from fedbandit.coordinator.settings import SETTINGS_PATH
from fedbandit.protocol.errors import FedbanditError
from fedbandit.protocol.refusals import RefusedError


class AdminSession:
    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        self.client = AdminClient.open(config_path)
        self.tokens = TokenRecords(config_path.with_name(TOKENS_FILE_NAME))
        self.changes = ChangeRecords(config_path.with_name(CHANGES_FILE_NAME))
        self.stores_directory = config_path.parent / STORES_DIRECTORY_NAME

    def apply_change(self, change: Change) -> ChangeSummary:
        """Record `change` for a later restore, apply it, and record the cluster's confirmation."""
        status = self.client.get_status()
        command_id, position = secrets.token_hex(16), ChangePosition(status.epoch, status.change_count + 1)
        self.changes.add_change(command_id, position, change)
        try:
            reply = self.client.submit_command(command_id, change)
        except RefusedError:
            self.changes.remove_change(command_id)
            raise
        self.changes.confirm_change(command_id, reply.receipt)
        self.record_settings()
        return ChangeSummary(reply.added_count, reply.updated_count, reply.retired_count, reply.unchanged_count)

    def record_settings(self, status: ChainStatus | None = None) -> None:
        """Copy the cluster's settings, with the changes made elsewhere, unless the records have those of `status`.

        A failure, as in a read-only directory, fails no command, because each replica keeps a copy too.
        """
        with contextlib.suppress(FedbanditError, OSError):
            if status is None or not self.changes.has_settings(status.epoch, status.change_count):
                self.changes.save_settings(self.client.send_request(SETTINGS_PATH))
