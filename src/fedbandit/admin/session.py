"""An operator's connection to the cluster, together with the files beside `admin.toml`."""

import contextlib
import logging
import os
import secrets
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from fedbandit.admin.change_parts import split_change
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deferred_recalls import defer_recall, handle_refused_recall
from fedbandit.admin.enrolment import ADMIN_FILE_NAME, STORES_DIRECTORY_NAME, AdminConfig
from fedbandit.admin.operator_records import CHANGES_FILE_NAME, TOKENS_FILE_NAME, ChangeRecords, TokenRecords
from fedbandit.coordinator.admin.schema import ChainStatus
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, ChangeReply, ChangeSummary, is_recall
from fedbandit.coordinator.restore.settings import SETTINGS_PATH
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.errors import ConfigurationError, FedbanditError, InputError
from fedbandit.protocol.refusals import RefusalCode, RefusedError

logger = logging.getLogger(__name__)

MAX_ATTEMPT_COUNT = 100


def _find_records(user_path: Path, user_config: AdminConfig) -> Path | None:
    """Return the chain's changes.sqlite, if the user's file or the command is in its deployment directory."""
    for directory in (user_path.absolute().parent, user_path.absolute().parent.parent, Path()):
        path = directory / CHANGES_FILE_NAME
        with contextlib.suppress(ConfigurationError):
            config = load_toml(directory / ADMIN_FILE_NAME, AdminConfig)
            is_same_chain = config.user is None and not set(config.replica_urls).isdisjoint(user_config.replica_urls)
            if is_same_chain and os.access(path, os.W_OK) and os.access(directory, os.W_OK):
                return path
    return None


class AdminSession:
    def __init__(self, config_path: Path, credentials: AdminConfig | None = None) -> None:
        """The token and the user of `credentials` replace those in `config_path`."""
        config = load_toml(config_path, AdminConfig)
        records_path = (
            config_path.with_name(CHANGES_FILE_NAME) if config.user is None else _find_records(config_path, config)
        )
        if credentials is not None:
            config = replace(config, token=credentials.token, user=credentials.user)
        self.config_path = config_path
        self.client = AdminClient(config)
        self.tokens = TokenRecords(config_path.with_name(TOKENS_FILE_NAME))
        self.changes = ChangeRecords(records_path or config_path.with_name(CHANGES_FILE_NAME))
        self.is_recording = records_path is not None
        """A restore reads only the deployment's records, so a user keeps none elsewhere."""
        self.stores_directory = config_path.parent / STORES_DIRECTORY_NAME
        self.is_confirmed = False
        """Whether the operator accepts the consequences that need confirmation."""
        self.show_warning: Callable[[str], None] = logger.warning

    def preview_change(self, change: Change) -> ChangeSummary:
        """Check the change and show its consequences, without applying it."""
        reply = self.client.preview_change(change)
        self._show_consequences(reply)
        if not self.is_confirmed and any(each.needs_confirmation for each in reply.consequences):
            self.show_warning("This change needs --confirm.")
        return reply

    def apply_change(self, change: Change) -> ChangeSummary:
        """Apply a change that does not depend on what the command has read. May raise `RecallDeferredError`."""
        try:
            return self._run_attempts(lambda: (self.client.get_position(), change))
        except RefusedError as error:
            if is_recall(change):
                records = self.changes if self.is_recording else None
                handle_refused_recall(self.client, records, change, error.refusal, self.apply_change)
            raise

    def run_transaction(self, plan_change: Callable[[ChainStatus], Change | None]) -> ChangeSummary:
        """Apply the result of `plan_change`, unless it is None. `plan_change` runs again after a conflict.

        It must itself read all that its result depends on. A request that arrives late never undoes a newer change.
        """

        def plan_attempt() -> tuple[ChangePosition, Change | None]:
            status = self.client.get_status()
            return ChangePosition(status.epoch, status.change_count), plan_change(status)

        return self._run_attempts(plan_attempt)

    def _run_attempts(self, plan_attempt: Callable[[], tuple[ChangePosition, Change | None]]) -> ChangeSummary:
        """The parts of a large change are applied one by one. Each conflicts with any concurrent change of a store."""
        outcome = "nothing was changed"
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            position, change = plan_attempt()
            counts: Counter[str] = Counter()
            try:  # Without a change, an interrupted run of this command may have made it.
                for part in () if change is None else split_change(change):
                    reply = self._submit_change(part, position, is_retry=attempt_index > 0)
                    self._show_consequences(reply)
                    counts.update({name: getattr(reply, name) for name in ChangeSummary.__struct_fields__})
                    position = ChangePosition(reply.receipt.epoch, reply.receipt.number) if reply.receipt else position
                    outcome = "only a part of the stores was changed"
            except FedbanditError as error:
                if isinstance(error, RefusedError) and error.refusal.code is RefusalCode.CONFLICT:
                    logger.warning("a concurrent change conflicts with this one, which is planned again")
                    continue
                if counts:
                    logger.warning("%s; repeat the command to change the others", outcome)
                raise
            self.record_settings(position)
            return ChangeSummary(**counts)
        raise InputError(f"{outcome}, because concurrent changes conflicted {MAX_ATTEMPT_COUNT} times")

    def _show_consequences(self, reply: ChangeReply) -> None:
        for consequence in reply.consequences:
            self.show_warning(consequence.message)

    def _submit_change(self, change: Change, base_position: ChangePosition, *, is_retry: bool) -> ChangeReply:
        """Record `change` for a later restore, apply it, and record the cluster's confirmation."""
        command_id = secrets.token_hex(16)
        if not self.is_recording:
            reply = self.client.submit_command(command_id, change, base_position, is_retry, self.is_confirmed)
            if reply.is_deferred:
                defer_recall(self.client, None, change, command_id, base_position)
            if not reply.is_mirrored:
                logger.warning("the change is in effect, but a restore can lose it: most settings.backup lack it")
            return reply
        position = ChangePosition(base_position.epoch, base_position.number + 1)
        self.changes.add_change(command_id, position, change, self.client.config.user)
        try:
            reply = self.client.submit_command(command_id, change, base_position, is_retry, self.is_confirmed)
        except RefusedError:
            self.changes.remove_change(command_id)
            raise
        if reply.is_deferred:
            self.changes.remove_change(command_id)
            defer_recall(self.client, self.changes, change, command_id, base_position)
        self.changes.confirm_change(command_id, reply.receipt)
        if not reply.is_mirrored:
            logger.warning(
                "the change is in effect, but most replicas' settings.backup lack it; a restore needs %s to keep it",
                self.changes.path,
            )
        return reply

    def record_replica_count(self, replica_count: int) -> None:
        """Call it while all replicas serve. A failure fails no command."""
        if self.is_recording:
            with contextlib.suppress(FedbanditError, OSError):
                self.changes.record_replica_count(replica_count)

    def record_settings(self, position: ChangePosition | None = None) -> None:
        """Copy the cluster's settings, with the changes made elsewhere, unless the records reach `position`.

        A failure, as in a read-only directory, fails no command, because each replica keeps a copy too.
        """
        if not self.is_recording:
            return
        with contextlib.suppress(FedbanditError, OSError):
            if position is None or not self.changes.has_settings(*position):
                self.changes.save_settings(self.client.send_request(SETTINGS_PATH))
