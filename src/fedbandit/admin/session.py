"""An operator's connection to the cluster, together with the files beside `admin.toml`."""

import contextlib
import logging
import secrets
from collections.abc import Callable
from pathlib import Path

from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import STORES_DIRECTORY_NAME
from fedbandit.admin.operator_records import CHANGES_FILE_NAME, TOKENS_FILE_NAME, ChangeRecords, TokenRecords
from fedbandit.coordinator.admin.schema import ChainStatus
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, ChangeSummary
from fedbandit.coordinator.restore.settings import SETTINGS_PATH
from fedbandit.protocol.errors import FedbanditError, InputError
from fedbandit.protocol.refusals import RefusalCode, RefusedError

logger = logging.getLogger(__name__)

MAX_ATTEMPT_COUNT = 100


class AdminSession:
    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        self.client = AdminClient.open(config_path)
        self.tokens = TokenRecords(config_path.with_name(TOKENS_FILE_NAME))
        self.changes = ChangeRecords(config_path.with_name(CHANGES_FILE_NAME))
        self.stores_directory = config_path.parent / STORES_DIRECTORY_NAME

    def apply_change(self, change: Change) -> ChangeSummary:
        """Apply a change that does not depend on what the command has read."""
        return self.run_transaction(lambda _: change)

    def run_transaction(self, plan_change: Callable[[ChainStatus], Change | None]) -> ChangeSummary:
        """Apply the result of `plan_change`, unless it is None. `plan_change` runs again after a conflict.

        It must itself read all that its result depends on. A request that arrives late never undoes a newer change.
        """
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            status = self.client.get_status()
            if (change := plan_change(status)) is None:
                self.record_settings(status)  # An interrupted run of this command may have made the change.
                return ChangeSummary()
            try:
                position = ChangePosition(status.epoch, status.change_count)
                return self._submit_change(change, position, is_retry=attempt_index > 0)
            except RefusedError as error:
                if error.refusal.code is not RefusalCode.CONFLICT:
                    raise
            logger.warning("a concurrent change conflicts with this one, which is planned again")
        raise InputError(f"nothing was changed, because concurrent changes conflicted {MAX_ATTEMPT_COUNT} times")

    def _submit_change(self, change: Change, base_position: ChangePosition, *, is_retry: bool) -> ChangeSummary:
        """Record `change` for a later restore, apply it, and record the cluster's confirmation."""
        command_id = secrets.token_hex(16)
        self.changes.add_change(command_id, ChangePosition(base_position.epoch, base_position.number + 1), change)
        try:
            reply = self.client.submit_command(command_id, change, base_position, is_retry)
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
