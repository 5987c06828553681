"""Keeps a copy of the settings outside the replica's log, and reports it to the next epoch.

Invariants:
- A copy from another epoch is replaced only after the log holds it.
- The log says that a replica has mirrored a change or a round of tranches only after its copy is on disk.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import ChangePosition
from fedbandit.coordinator.restore.epochs import capture_settings, get_contact_times
from fedbandit.coordinator.restore.late_settings import select_writes
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.restore.settings_file import decode_settings, encode_settings, encode_update
from fedbandit.coordinator.restore.settings_report import needs_report, plan_report, plan_time_correction
from fedbandit.coordinator.state.commands import ReportMirroredChange
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.coordinator.state.store_changes import StoreChangeCursor
from fedbandit.protocol.errors import FedbanditError, StorageError
from fedbandit.protocol.files import has_file, write_atomically
from fedbandit.protocol.view import ViewVersion
from fedbandit.protocol.worker import start_call
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.pacing import pace_steps, split_parts
from fedbandit.server.config import ReplicaConfig

logger = logging.getLogger(__name__)

T = TypeVar("T")

POLL_INTERVAL_S = 0.1
MAX_DUTY_CYCLE = 0.05
MAX_DELAY_S = 2.0
"""Both limit the writes that first contacts cause. An operator change or a round is written at once."""
RETRY_DELAY_S = 30.0
WRITE_TIMEOUT_S = 30.0
"""For the write, and for the read that precedes it."""
START_TIMEOUT_S = 10.0
LEDGER_INTERVAL_S = 600.0
"""The whole copy, with the ledgers, is written this often. In between, changes are appended."""
MIN_APPENDED_BYTES = 1_000_000
"""The whole copy is also written once the appended bytes exceed both this and its own size."""
MAJORITY_TIMEOUT_S = 3.0
MAX_UNPACED_STORE_COUNT = 2_000
STORES_PER_STEP = 500


def read_settings_file(config: ReplicaConfig) -> Settings | None:
    """Return None if there is none. Raises `FedbanditError` or `OSError`."""
    path = Path(config.settings_path)
    return decode_settings(path.read_bytes(), config.replication.cluster_id, str(path)) if has_file(path) else None


def capture_update(state: CoordinatorState, store_ids: Sequence[str]) -> Settings:
    """Return the argument of `encode_update`, at a cost that does not grow with the other stores."""
    return capture_settings(_select_writes(state, store_ids), store_ids)


async def capture_in_steps(state: CoordinatorState, store_ids: Sequence[str] | None = None) -> Settings:
    """Return the present result of `capture_update`, or of `capture_settings` for all stores, while requests go on."""
    if store_ids is not None and len(store_ids) <= MAX_UNPACED_STORE_COUNT:
        return capture_update(state, store_ids)
    settings = capture_settings(state if store_ids is None else _select_writes(state, store_ids), ())
    accounts, contacts = state.accounts.copy(), state.contacts.copy()
    selected = accounts.values() if store_ids is None else filter(None, map(accounts.get, store_ids))
    async for part in pace_steps(split_parts(selected, STORES_PER_STEP)):
        settings.accounts.extend(part)
    pairs = contacts.items() if store_ids is None else ((key, contacts[key]) for key in store_ids if key in contacts)
    async for contact_pairs in pace_steps(split_parts(pairs, STORES_PER_STEP)):
        times = {store_id: get_contact_times(contact) for store_id, contact in contact_pairs}
        settings.contacted_store_ids.extend(times)
        settings.contacts.update(times)
    return settings


def _select_writes(state: CoordinatorState, store_ids: Sequence[str]) -> CoordinatorState:
    if (recovery := state.recovery) is None:
        return state
    accounts = list(filter(None, map(state.accounts.get_settings, store_ids)))
    return replace(state, recovery=replace(recovery, write_epochs=select_writes(recovery.write_epochs, accounts)))


class _FileStamp(NamedTuple):
    device: int
    inode: int
    size: int
    modified_ns: int

    @classmethod
    def from_status(cls, status: os.stat_result) -> "_FileStamp":
        return cls(status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns)


def write_settings_file(config: ReplicaConfig, settings: Settings) -> _FileStamp | None:
    """Return None if another file has replaced this one already, as after a mount."""
    path, content = Path(config.settings_path), encode_settings(settings, config.replication.cluster_id)
    write_atomically(path, content)
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        if file.read() == content:
            return _FileStamp.from_status(os.fstat(file.fileno()))
    return None


def _append_settings(config: ReplicaConfig, settings: Settings, last: "_LastWrite") -> _FileStamp | None:
    """Return None, and write nothing, if the file is not that of the last write."""
    with contextlib.suppress(FileNotFoundError), Path(config.settings_path).open("r+b") as file:
        if _FileStamp.from_status(os.fstat(file.fileno())) == last.stamp:
            file.seek(0, os.SEEK_END)
            file.write(encode_update(settings, last.settings, config.replication.cluster_id))
            file.flush()
            os.fsync(file.fileno())
            return _FileStamp.from_status(os.fstat(file.fileno()))
    return None


def _read_stamp(config: ReplicaConfig) -> _FileStamp | None:
    with contextlib.suppress(FileNotFoundError):
        return _FileStamp.from_status(Path(config.settings_path).stat())
    return None


class _LastWrite(NamedTuple):
    settings: Settings
    """Without stores."""
    stamp: _FileStamp
    max_size: int
    expiry_s: float


async def _call_in_daemon_thread(function: Callable[..., T], *arguments: object) -> T:
    """Unlike with `asyncio.to_thread`, a call that hangs does not keep the process alive."""
    future = start_call("settings-mirror", lambda: function(*arguments), is_daemon=True)
    return await asyncio.shield(asyncio.wrap_future(future))  # A `Worker` cannot complete a cancelled future.


async def read_mirrored_version(config: ReplicaConfig) -> ViewVersion | None:
    """Return None if the copy is absent or unreadable, which must not keep the replica from starting."""
    try:
        async with asyncio.timeout(START_TIMEOUT_S):
            settings = await _call_in_daemon_thread(read_settings_file, config)
    except (FedbanditError, OSError) as error:
        logger.warning("cannot compare the log with settings_path %s: %r", config.settings_path, error)
        return None
    return None if settings is None else settings.version


def is_mirrored(state: CoordinatorState, position: ChangePosition, replica_count: int) -> bool:
    """Return whether the copies of a majority have every change up to `position`."""
    return 2 * sum(each >= position for each in state.mirrored_changes.values()) > replica_count


class SettingsMirror:
    def __init__(self, group_commit: GroupCommit[CoordinatorMachine], config: ReplicaConfig) -> None:
        self._group_commit = group_commit
        self._machine = group_commit.replicated.machine
        self._config = config
        self._cursor = StoreChangeCursor()
        self._last_write: _LastWrite | None = None
        self._mirrored_position: ChangePosition | None = None
        self._mirrored_round_count = 0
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

    async def wait_for_majority(self) -> bool:
        """Return whether the copies of a majority have every change up to now, within `MAJORITY_TIMEOUT_S`."""
        expected = self._machine.state.change_position
        replica_count = self._count_replicas()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAJORITY_TIMEOUT_S):
                while not is_mirrored(self._machine.state, expected, replica_count):
                    await self._group_commit.wait_for_next_entry()
                return True
        return False

    def _count_replicas(self) -> int:
        return max(len(self._config.replication.members), self._group_commit.log.get_status().voter_count)

    def _is_report_due(self, state: CoordinatorState) -> bool:
        has_new_rounds = self._mirrored_round_count > state.quotas.mirrored_counts.get(self._config.name, 0)
        return has_new_rounds or state.change_position != state.mirrored_changes.get(self._config.name)

    async def run(self) -> None:
        next_write_s, first_change_s = 0.0, math.inf
        while True:
            state, start_s = self._machine.state, time.monotonic()
            is_expired = self._last_write is None or start_s >= self._last_write.expiry_s
            if has_changes := self._cursor.has_changes(state):
                first_change_s = min(first_change_s, start_s)
                if self._cursor.count_new_contacts(state) > MAX_UNPACED_STORE_COUNT:  # The storm goes first.
                    next_write_s = max(next_write_s, first_change_s + MAX_DELAY_S)
                has_changes = start_s >= next_write_s
            is_urgent = (state.change_position, state.quotas.round_count) != (
                self._mirrored_position,
                self._mirrored_round_count,
            )
            if is_expired or has_changes or is_urgent:
                try:
                    await self._update_copy()
                except OSError as error:
                    self._record_error(error)
                    await asyncio.sleep(RETRY_DELAY_S)
                    continue
                if self._last_write is None:
                    await asyncio.sleep(POLL_INTERVAL_S)
                self.error, first_change_s, end_s = None, math.inf, time.monotonic()
                next_write_s = end_s + min(POLL_INTERVAL_S + (end_s - start_s) / MAX_DUTY_CYCLE, MAX_DELAY_S)
            elif self._is_report_due(state):
                counts = self._mirrored_round_count, self._count_replicas()
                try:
                    await self._group_commit.commit(
                        ReportMirroredChange(self._config.name, state.change_position, *counts)
                    )
                except LogUnavailableError:
                    await asyncio.sleep(POLL_INTERVAL_S)
            else:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(POLL_INTERVAL_S if self._cursor.has_changes(state) else MAX_DELAY_S):
                        await self._group_commit.wait_for_next_entry()

    async def _update_copy(self) -> None:
        last, self._last_write = self._last_write, None  # After a failed append, the whole copy is written.
        # A disk with an unread copy may have been mounted since the last write.
        if last is None or last.stamp != await self._call_on_disk(_read_stamp):
            last = None
            if (copy := await self._read_settings()) and copy.version.epoch != self._machine.state.version.epoch:
                await self._commit_settings(copy)
            self._check_log_position(copy)
            self._start_position = None
        state = self._machine.state
        position, round_count = state.change_position, state.quotas.round_count
        store_ids = self._cursor.read_store_ids(state)
        if last and store_ids is not None and last.stamp.size < last.max_size and time.monotonic() < last.expiry_s:
            settings = await capture_in_steps(state, store_ids)
            if stamp := await self._call_on_disk(_append_settings, settings, last):
                self._last_write = last._replace(settings=settings.omit_stores(), stamp=stamp)
        else:
            settings = await capture_in_steps(state)
            if stamp := await self._call_on_disk(write_settings_file, settings):
                max_size, expiry_s = (
                    stamp.size + max(stamp.size, MIN_APPENDED_BYTES),
                    time.monotonic() + LEDGER_INTERVAL_S,
                )
                self._last_write = _LastWrite(settings.omit_stores(), stamp, max_size, expiry_s)
        if self._last_write is not None:
            self._mirrored_position, self._mirrored_round_count = position, round_count

    async def _read_settings(self) -> Settings | None:
        """Return None if the copy is absent or invalid. Raises `OSError`."""
        try:
            return await self._call_on_disk(read_settings_file)
        except FedbanditError as error:
            logger.warning("ignoring the copy of the settings: %s", error)
            return None

    async def _commit_settings(self, settings: Settings | None) -> None:
        await self._group_commit.wait_for_state()
        name, replica_count = self._config.name, len(self._config.replication.members)
        while True:
            try:
                await self._group_commit.confirm_state()
                if settings is None:
                    return
                state = self._machine.state
                if not needs_report(state, name, settings):
                    # It follows the copy, which a change of this epoch would turn into a late one.
                    if correction := plan_time_correction(state, settings, self._config.clock.get_time_s()):
                        await self._group_commit.commit(correction)
                    return
                for command in plan_report(state, name, replica_count, settings):
                    await (asyncio.sleep(0) if command is None else self._group_commit.commit(command))
            except LogUnavailableError:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _call_on_disk(self, function: Callable[..., T], *arguments: object) -> T:
        with self._report_timeout():
            return await _call_in_daemon_thread(function, self._config, *arguments)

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
