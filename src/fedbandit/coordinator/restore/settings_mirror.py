"""Keeps a copy of the settings outside the replica's log, and reports it to the next epoch.

Invariant: a copy from another epoch is replaced only after the log holds it.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings import Settings, decode_settings, encode_settings
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.errors import FedbanditError, StorageError
from fedbandit.protocol.files import write_atomically
from fedbandit.protocol.view import ViewVersion
from fedbandit.protocol.worker import start_call
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import LogUnavailableError
from fedbandit.server.config import ReplicaConfig

logger = logging.getLogger(__name__)

T = TypeVar("T")

POLL_INTERVAL_S = 0.1
MAX_DUTY_CYCLE = 0.05
MAX_DELAY_S = 2.0
RETRY_DELAY_S = 30.0
WRITE_TIMEOUT_S = 30.0
"""For the write, and for the read that precedes it."""
START_TIMEOUT_S = 10.0
LEDGER_INTERVAL_S = 600.0
"""Uploads alone renew the copy only this often."""


def read_settings_file(config: ReplicaConfig) -> Settings | None:
    """Return None if there is none. Raises `FedbanditError` or `OSError`."""
    path = Path(config.settings_path)
    return decode_settings(path.read_bytes(), config.replication.cluster_id, str(path)) if path.exists() else None


def write_settings_file(config: ReplicaConfig, settings: Settings) -> None:
    write_atomically(Path(config.settings_path), encode_settings(settings, config.replication.cluster_id))


async def _call_in_daemon_thread(function: Callable[..., T], *arguments: object) -> T:
    """Unlike with `asyncio.to_thread`, a call that hangs does not keep the process alive."""
    future = start_call("settings-mirror", lambda: function(*arguments), is_daemon=True)
    return await asyncio.shield(asyncio.wrap_future(future))  # A `Worker` cannot complete a cancelled future.


class SettingsMirror:
    def __init__(self, group_commit: GroupCommit[CoordinatorMachine], config: ReplicaConfig) -> None:
        self._group_commit = group_commit
        self._machine = group_commit.replicated.machine
        self._config = config
        self._reported_version: ViewVersion | None = None
        self._start_position: tuple[ViewVersion, int] | None = None
        """A single replica's `version` and `change_count` at its start, until this process first writes the copy."""
        self.error: str | None = None
        """Why the last read or write failed, or that one hangs."""

    async def report_settings(self) -> None:
        """Wait until the state is current, and includes this replica's copy if it is readable. Call it before `run`."""
        try:
            async with asyncio.timeout(START_TIMEOUT_S):
                settings = await self._read_settings()
        except TimeoutError:
            self._record_timeout(START_TIMEOUT_S)
            settings = None
        except OSError as error:
            self._record_error(error)
            settings = None
        await self._commit_settings(settings)
        if len(self._config.replication.members) == 1:
            self._start_position = self._machine.state.version, self._machine.state.change_count
        self._check_log_position(settings)

    def _check_log_position(self, copy: Settings | None) -> None:
        """A copy holds only committed state, so it reveals a `data_directory` that was rolled back."""
        if copy is None or self._start_position is None:
            return
        version, change_count = self._start_position
        has_later_change = change_count < copy.change_counts.get(version.epoch, 0)
        if version.epoch == copy.version.epoch and (version.position < copy.version.position or has_later_change):
            raise StorageError(
                f"data_directory is an old copy: its log, which ended at position {version.position}, lacks records "
                f"that settings_path {self._config.settings_path} had at position {copy.version.position}; "
                "force a start (`fedbandit replicas force-start`) or restore a backup, so that the stores resend "
                "their increments"
            )

    async def run(self) -> None:
        written_key = None
        while True:
            state, start_s = self._machine.state, time.monotonic()
            key = (state.version.epoch, state.settings_revision, len(state.contacts), start_s // LEDGER_INTERVAL_S)
            try:
                if key != written_key:  # A disk may have been mounted since the last write, with an unread copy.
                    if (settings := await self._read_settings()) and settings.version.epoch != key[0]:
                        await self._commit_settings(settings)
                    self._check_log_position(settings)
                    self._start_position = None
                    await self._write_settings()
                written_key, self.error = key, None
            except OSError as error:
                self._record_error(error)
                await asyncio.sleep(RETRY_DELAY_S)
            await asyncio.sleep(min(POLL_INTERVAL_S + (time.monotonic() - start_s) / MAX_DUTY_CYCLE, MAX_DELAY_S))

    async def _read_settings(self) -> Settings | None:
        """Return None if the copy is absent or invalid. Raises `OSError`."""
        try:
            with self._report_timeout():
                return await _call_in_daemon_thread(read_settings_file, self._config)
        except FedbanditError as error:
            logger.warning("ignoring the copy of the settings: %s", error)
            return None

    async def _commit_settings(self, settings: Settings | None) -> None:
        await self._group_commit.wait_for_state()
        while True:
            with contextlib.suppress(LogUnavailableError):
                await self._group_commit.confirm_state()
                epoch = self._machine.state.version.epoch
                if settings and settings.version.epoch != epoch and settings.version != self._reported_version:
                    replica_count = len(self._config.replication.members)
                    report = ReportSettings(self._config.name, replica_count, settings, counts_filled_gap=True)
                    await self._group_commit.commit(report)
                    self._reported_version = settings.version
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _write_settings(self) -> None:
        with self._report_timeout():
            await _call_in_daemon_thread(write_settings_file, self._config, capture_settings(self._machine.state))

    @contextlib.contextmanager
    def _report_timeout(self) -> Iterator[None]:
        """The call is not cancelled, because each retry would block another thread."""
        timer = asyncio.get_running_loop().call_later(WRITE_TIMEOUT_S, self._record_timeout, WRITE_TIMEOUT_S)
        try:
            yield
        finally:
            timer.cancel()

    def _record_timeout(self, timeout_s: float) -> None:
        self._record_error(TimeoutError(f"the disk has not answered within {timeout_s:g} s"))

    def _record_error(self, error: OSError) -> None:
        self.error = f"cannot write settings_path {self._config.settings_path}: {error}"
        logger.warning("%s", self.error)
