"""A replica's copy of the settings on a disk that fails for a while."""

import asyncio
import contextlib
import errno
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedbandit.coordinator.operator_changes.changes import SetStoreToken
from fedbandit.coordinator.restore import settings_mirror
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.settings_mirror import SettingsMirror, read_settings_file, write_settings_file
from fedbandit.coordinator.state.commands import Tick
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.errors import StorageError
from fedbandit.replication import pacing
from tests.coordinator.harness import InMemoryCoordinator, seal_increment
from tests.waiting import wait_until


class InMemoryGroupCommit:
    def __init__(self, coordinator):
        self.replicated = coordinator
        self.log = SimpleNamespace(get_status=lambda: SimpleNamespace(voter_count=1))

    async def wait_for_state(self):
        pass

    async def confirm_state(self):
        pass

    async def wait_for_next_entry(self):
        await asyncio.sleep(0.01)

    async def commit(self, command):
        self.replicated.apply(command)


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(settings_mirror, "RETRY_DELAY_S", 0.01)
    monkeypatch.setattr(settings_mirror, "LEDGER_INTERVAL_S", float("inf"))
    (tmp_path / "disk").mkdir()
    replication = SimpleNamespace(cluster_id="chain", members=["replica"])
    return SimpleNamespace(
        name="replica", settings_path=tmp_path / "disk" / "settings.backup", replication=replication, clock=Clock()
    )


@contextlib.contextmanager
def unmount_directory(path):
    hidden_path = path.parent.rename(path.parent.with_name("unmounted"))
    yield
    hidden_path.rename(path.parent)


@contextlib.contextmanager
def fail_reads(path):
    def read_bytes(self, read_original=Path.read_bytes):
        if self == path:
            raise PermissionError(errno.EACCES, "Permission denied", str(path))
        return read_original(self)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Path, "read_bytes", read_bytes)
        yield


@pytest.mark.parametrize("inject_fault", [unmount_directory, fail_reads])
def test_copy_that_is_inaccessible_at_the_start_is_reported_before_it_is_replaced(config, inject_fault):
    async def run_mirror():
        mirror = SettingsMirror(InMemoryGroupCommit(coordinator), config)
        with inject_fault(config.settings_path):
            await mirror.report_settings()
        task = asyncio.create_task(mirror.run())
        await asyncio.to_thread(wait_until, lambda: read_settings_file(config).version.epoch > 1 and not mirror.error)
        task.cancel()

    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.apply_change(SetStoreToken("a", None))
    write_settings_file(config, capture_settings(coordinator.state))
    coordinator.restore_backup(backup)
    asyncio.run(run_mirror())
    assert coordinator.state.accounts["a"].token_hash is None


def test_write_that_hangs_is_an_error_until_it_ends(config, monkeypatch):
    async def run_mirror():
        mirror = SettingsMirror(InMemoryGroupCommit(InMemoryCoordinator()), config)
        task = asyncio.create_task(mirror.run())
        try:
            assert "settings_path" in await asyncio.to_thread(wait_until, lambda: mirror.error)
        finally:
            has_recovered.set()
        await asyncio.to_thread(wait_until, lambda: mirror.error is None)
        task.cancel()

    has_recovered = threading.Event()
    monkeypatch.setattr(settings_mirror, "WRITE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(settings_mirror, "write_atomically", lambda *_: has_recovered.wait())
    asyncio.run(run_mirror())


def test_copy_that_appears_after_the_first_write_is_reported_before_it_is_replaced(config):
    async def run_mirror():
        task = asyncio.create_task(SettingsMirror(InMemoryGroupCommit(coordinator), config).run())
        await asyncio.to_thread(wait_until, config.settings_path.exists)
        write_settings_file(config, late_settings)
        coordinator.apply_change(SetStoreToken("b", None))
        await asyncio.to_thread(wait_until, lambda: read_settings_file(config).version.epoch > 1)
        task.cancel()

    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.apply_change(SetStoreToken("a", None))
    late_settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    asyncio.run(run_mirror())
    assert coordinator.state.accounts["a"].token_hash is coordinator.state.accounts["b"].token_hash is None


@pytest.mark.parametrize("is_start", [False, True])
def test_read_that_hangs_is_an_error_and_its_copy_is_reported_when_it_ends(config, monkeypatch, is_start):
    async def run_mirror():
        mirror = SettingsMirror(InMemoryGroupCommit(coordinator), config)
        try:
            if is_start:
                await asyncio.wait_for(mirror.report_settings(), 60)
            task = asyncio.create_task(mirror.run())
            assert "has not answered" in await asyncio.to_thread(wait_until, lambda: mirror.error)
        finally:
            has_recovered.set()
        await asyncio.to_thread(wait_until, lambda: mirror.error is None)
        task.cancel()

    coordinator, has_recovered = InMemoryCoordinator(), threading.Event()
    backup = coordinator.create_backup()
    coordinator.apply_change(SetStoreToken("a", None))
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    monkeypatch.setattr(settings_mirror, "WRITE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(settings_mirror, "START_TIMEOUT_S", 0.01)
    monkeypatch.setattr(settings_mirror, "read_settings_file", lambda _: has_recovered.wait() and settings)
    asyncio.run(run_mirror())
    assert coordinator.state.accounts["a"].token_hash is None


def test_single_replica_refuses_a_log_that_is_older_than_its_copy(config):
    def start_mirror(coordinator):
        asyncio.run(SettingsMirror(InMemoryGroupCommit(coordinator), config).report_settings())

    current, rolled_back = InMemoryCoordinator(), InMemoryCoordinator()
    current.apply_change(SetStoreToken("a", None))
    write_settings_file(config, capture_settings(current.state))
    start_mirror(current)
    with pytest.raises(StorageError, match="force-start"):
        start_mirror(rolled_back)
    rolled_back.restore_backup(rolled_back.create_backup())
    start_mirror(rolled_back)
    assert rolled_back.state.accounts["a"].token_hash is None


def create_rolled_back_coordinator(config):
    current = InMemoryCoordinator()
    current.apply_change(SetStoreToken("a", None))
    write_settings_file(config, capture_settings(current.state))
    return InMemoryCoordinator()


@pytest.mark.parametrize("inject_fault", [unmount_directory, fail_reads])
def test_newer_copy_that_is_inaccessible_at_the_start_stops_the_replica_and_is_kept(config, monkeypatch, inject_fault):
    async def run_mirror():
        mirror = SettingsMirror(InMemoryGroupCommit(coordinator), config)
        with inject_fault(config.settings_path):
            await mirror.report_settings()
        for _ in range(3):  # The log passes the copy's position.
            coordinator.advance_time()
        await mirror.run()

    coordinator = create_rolled_back_coordinator(config)
    monkeypatch.setattr(settings_mirror, "write_settings_file", Mock(side_effect=AssertionError("copy replaced")))
    with pytest.raises(StorageError, match="force-start"):
        asyncio.run(run_mirror())
    with pytest.raises(StorageError, match="force-start"):
        asyncio.run(SettingsMirror(InMemoryGroupCommit(coordinator), config).report_settings())


def test_change_is_appended_unless_the_last_append_has_failed(config, monkeypatch):
    async def apply_change(change):
        coordinator.apply_change(change)
        expected = {"replica": coordinator.state.change_position}
        await asyncio.to_thread(wait_until, lambda: coordinator.state.mirrored_changes == expected)
        assert read_settings_file(config).accounts == list(coordinator.state.accounts.values())
        return config.settings_path.read_bytes()

    def append_part(config, *_):
        with config.settings_path.open("ab") as file:
            file.write(b"part")
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_mirror():
        task = asyncio.create_task(SettingsMirror(InMemoryGroupCommit(coordinator), config).run())
        first_content = await apply_change(SetStoreToken("a", None))
        assert (await apply_change(SetStoreToken("b", None))).startswith(first_content)
        monkeypatch.setattr(settings_mirror, "_append_settings", append_part)
        assert not (await apply_change(SetStoreToken("c", None))).startswith(first_content)
        task.cancel()

    coordinator = InMemoryCoordinator()
    asyncio.run(run_mirror())


@pytest.mark.parametrize("store_ids", [None, ["c", "unknown", "a"]])
def test_capture_in_steps_has_the_settings_of_its_start(monkeypatch, store_ids):
    async def capture_during_changes():
        task = asyncio.create_task(settings_mirror.capture_in_steps(coordinator.state, store_ids))
        await asyncio.sleep(0)
        assert not task.done()
        coordinator.exchange(seal_increment("a", 1))
        coordinator.apply(Tick("replica", 1, coordinator.state.time_ms + 1, ("a", "b", "c")))
        return await task

    monkeypatch.setattr(pacing, "SLICE_S", -1.0)
    monkeypatch.setattr(settings_mirror, "MAX_UNPACED_STORE_COUNT", 0)
    coordinator = InMemoryCoordinator()
    coordinator.apply(Tick("replica", 1, coordinator.state.time_ms, ("c", "b")))
    expected = capture_settings(coordinator.state, store_ids)
    assert asyncio.run(capture_during_changes()) == expected


@pytest.mark.parametrize("cause", ["delay", "operator's change"])
def test_burst_of_first_contacts_is_written_after_the_longest_delay_or_with_a_change(config, monkeypatch, cause):
    async def wait_for_contacts(store_ids):
        await asyncio.to_thread(wait_until, lambda: set(read_settings_file(config).contacts) == store_ids)

    async def run_mirror():
        task = asyncio.create_task(SettingsMirror(InMemoryGroupCommit(coordinator), config).run())
        await asyncio.to_thread(wait_until, lambda: coordinator.state.mirrored_changes)
        coordinator.apply(Tick("replica", 1, coordinator.state.time_ms, ("a",)))
        clock.now_s += settings_mirror.MAX_DELAY_S / 2
        await wait_for_contacts({"a"})
        read_count = clock.read_count
        await asyncio.to_thread(wait_until, lambda: clock.read_count > read_count + 5)
        coordinator.apply(Tick("replica", 1, coordinator.state.time_ms, ("b", "c")))
        clock.now_s, read_count = clock.now_s + settings_mirror.MAX_DELAY_S / 2, clock.read_count
        await asyncio.to_thread(wait_until, lambda: clock.read_count > read_count + 5)
        assert set(read_settings_file(config).contacts) == {"a"}
        if cause == "delay":
            clock.now_s += settings_mirror.MAX_DELAY_S
        else:
            coordinator.apply_change(SetStoreToken("a", None))
        await wait_for_contacts({"a", "b", "c"})
        task.cancel()

    def read_clock():
        clock.read_count += 1
        return clock.now_s

    coordinator, clock = InMemoryCoordinator(), SimpleNamespace(now_s=0.0, read_count=0, monotonic=read_clock)
    monkeypatch.setattr(settings_mirror, "time", clock)
    monkeypatch.setattr(settings_mirror, "MAX_UNPACED_STORE_COUNT", 1)
    asyncio.run(run_mirror())
