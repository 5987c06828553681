"""An operator's connection to the cluster, together with the files beside `admin.toml`."""

from pathlib import Path

from fedbandit.admin.client import AdminClient
from fedbandit.coordinator.changes import Change, ChangeSummary
from fedbandit.coordinator.enrolment import STORES_DIRECTORY_NAME
from fedbandit.coordinator.operator_records import CHANGES_FILE_NAME, TOKENS_FILE_NAME, ChangeRecords, TokenRecords
from fedbandit.protocol.refusals import RefusedError


class AdminSession:
    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        self.client = AdminClient.open(config_path)
        self.tokens = TokenRecords(config_path.with_name(TOKENS_FILE_NAME))
        self.changes = ChangeRecords(config_path.with_name(CHANGES_FILE_NAME))
        self.stores_directory = config_path.parent / STORES_DIRECTORY_NAME

    def apply_change(self, change: Change) -> ChangeSummary:
        """Record `change` for a later restore, and apply it. The record stays unless the cluster refuses."""
        status = self.client.get_status()
        record_id = self.changes.add_change(status.epoch, status.change_count, change)
        try:
            return self.client.submit_change(change)
        except RefusedError:
            self.changes.remove_change(record_id)
            raise
