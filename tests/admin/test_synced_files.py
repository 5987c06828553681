"""A command that reports success has synced every file and directory that it has changed."""

import os
import stat

import pytest

from fedbandit.protocol import files
from tests.admin.harness import Chain


def describe_content(path_or_descriptor):
    status = os.stat(path_or_descriptor)
    if stat.S_ISDIR(status.st_mode):
        entries = list(os.scandir(path_or_descriptor))
        return status.st_ino, frozenset((each.name, each.inode()) for each in entries if ".sqlite" not in each.name)
    return status.st_ino, status.st_size, status.st_mtime_ns


def list_contents(directory):
    """SQLite and the running replica sync their own files."""
    paths = [directory, *directory.rglob("*")]
    paths = [each for each in paths if "replica-1" not in each.parts and "sqlite" not in each.name]
    return {describe_content(path): path for path in paths}


@pytest.fixture
def synced_contents(monkeypatch):
    contents, sync_descriptor = set(), os.fsync
    monkeypatch.setattr(os, "fsync", lambda each: contents.add(describe_content(each)) or sync_descriptor(each))
    return contents


def test_commands_sync_what_they_write(tmp_path, synced_contents):
    (stores_path := tmp_path / "stores.csv").write_text("store_id,segment\n004,city\n005,city\n")
    chain = Chain(tmp_path / "chain", 1)
    assert [path for content, path in list_contents(chain.directory).items() if content not in synced_contents] == []
    with chain.cluster:
        for arguments in (
            ("stores", "import", stores_path),
            ("stores", "rotate-token", "001"),
            ("stores", "rotate-tokens"),
            ("stores", "set-budget", "--epsilon", 2),
            ("stores", "write-configs"),
            ("users", "add", "maria", "--role", "viewer", "--json", chain.directory / "maria.json"),
            ("gateways", "add", "west", "--host", "127.0.0.2"),
            ("gateways", "remove", "west"),
            ("backup", "create", chain.directory / "chain.backup"),
            ("token", "rotate"),
            ("replicas", "add", "--host", "127.0.0.2", "--host", "127.0.0.3"),
            ("replicas", "cancel-growth"),
        ):
            chain.run_command(*arguments)
            unsynced = [path for key, path in list_contents(chain.directory).items() if key not in synced_contents]
            assert unsynced == [], arguments


def test_many_paths_are_synced_with_their_file_system(tmp_path, synced_contents):
    files.sync_paths([tmp_path] * (files.MAX_SYNCED_PATH_COUNT + 1), tmp_path)
    assert not synced_contents
