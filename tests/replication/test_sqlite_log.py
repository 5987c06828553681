import asyncio
import shutil
import sqlite3
from contextlib import closing

import pytest

from fedbandit.protocol.errors import StorageError
from fedbandit.replication.lifecycle import open_log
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
        ("PRAGMA user_version = 2", "schema version 2"),
    ],
)
def test_damaged_database_is_an_error(configuration, statement, message):
    with closing(sqlite3.connect(f"{configuration.data_directory}/sqlite/log.sqlite3")) as connection, connection:
        connection.execute(statement)
    with pytest.raises(StorageError, match=message):
        asyncio.run(append_records(configuration))


@pytest.mark.parametrize("subdirectory", ["", "sqlite"])
def test_missing_data_is_an_error_and_not_a_new_log(configuration, subdirectory):
    shutil.rmtree(f"{configuration.data_directory}/{subdirectory}")
    with pytest.raises(StorageError, match="restore a backup"):
        asyncio.run(append_records(configuration))
