import asyncio
import itertools
import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.protocol.errors import StorageError
from fedbandit.replication.lifecycle import open_log, read_log_offline
from fedbandit.replication.log import Snapshot
from fedbandit.replication.position_file import SLOT_BYTES, SLOT_COUNT, read_position, write_position
from tests.replication.cluster import Deployment


async def append_records(configuration):
    async with open_log(configuration) as log:
        for _ in range(3):
            await log.append(b"record")


@pytest.fixture
def configuration(tmp_path):
    deployment = Deployment(tmp_path, 1)
    deployment.initialize()
    asyncio.run(append_records(deployment.get_configuration("a")))
    return deployment.get_configuration("a")


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("UPDATE entry SET record = x'00' WHERE position = 2", "entry 2 is missing or fails its checksum"),
        ("DELETE FROM entry WHERE position = 2", "entry 2 is missing"),
        ("UPDATE snapshot SET state = x'00'", "snapshot is missing or fails its checksum"),
        ("UPDATE snapshot SET position = 1", "entry 1 is not after the snapshot"),
        ("PRAGMA user_version = 2", "schema version 2"),
    ],
)
def test_damaged_database_is_an_error(configuration, statement, message):
    with closing(sqlite3.connect(f"{configuration.data_directory}/sqlite/log.sqlite3")) as connection, connection:
        connection.execute(statement)
    with pytest.raises(StorageError, match=message):
        asyncio.run(append_records(configuration))


def test_flipped_bit_in_a_row_is_an_error_or_changes_nothing(configuration):
    async def save_snapshot():
        async with open_log(configuration) as log:
            await log.save_snapshot(Snapshot(2, b"state"))

    asyncio.run(save_snapshot())
    expected = asyncio.run(read_log_offline(configuration))
    path = Path(configuration.data_directory) / "sqlite/log.sqlite3"
    content = path.read_bytes()
    # Each window has a row's header and integers, and the start of its first string.
    ends = [content.rindex(text) + 1 for text in (b"snapshotsnapshot", b"state", b"record")]
    for offset, bit in itertools.product([end - index for end in ends for index in range(16)], range(8)):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1 << bit]) + content[offset + 1 :])
        with suppress(StorageError):
            assert asyncio.run(read_log_offline(configuration)) == expected, f"offset {offset}, bit {bit}"


@pytest.mark.parametrize("subdirectory", ["", "sqlite"])
def test_missing_data_is_an_error_and_not_a_new_log(configuration, subdirectory):
    shutil.rmtree(f"{configuration.data_directory}/{subdirectory}")
    with pytest.raises(StorageError, match="restore a backup"):
        asyncio.run(append_records(configuration))


@pytest.mark.parametrize("damage", ["flip", "delete"])
def test_log_that_lost_committed_entries_opens_only_for_a_forced_start(configuration, tmp_path, damage):
    directory = Path(configuration.data_directory) / "sqlite"

    async def copy_open_database():
        async with open_log(configuration) as log:
            for _ in range(10):
                await log.append(b"record")
            return shutil.copytree(directory, tmp_path / "crashed", ignore=shutil.ignore_patterns("*-shm"))

    crashed_directory = asyncio.run(copy_open_database())
    shutil.rmtree(directory)
    wal_path = crashed_directory.rename(directory) / "log.sqlite3-wal"
    content = bytearray(wal_path.read_bytes())
    content[len(content) // 2] ^= 1
    wal_path.write_bytes(content) if damage == "flip" else wal_path.unlink()
    for _ in range(2):
        with pytest.raises(StorageError, match="but 13 was committed"):
            asyncio.run(append_records(configuration))
        assert 3 <= asyncio.run(read_log_offline(configuration))[-1].position < 13


@given(st.integers(0, 2**63), st.integers(0, SLOT_COUNT - 1), st.integers(0, 40), st.binary(min_size=1, max_size=9))
def test_position_file_survives_damage_in_one_block(tmp_path_factory, position, slot_index, offset, garbage):
    path = tmp_path_factory.mktemp("position") / "position"
    write_position(path, position)
    with path.open("r+b") as file:
        file.seek(slot_index * SLOT_BYTES + offset)
        file.write(garbage)
    assert read_position(path) == position
