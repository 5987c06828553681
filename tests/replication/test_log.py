"""The contract of `Log`, on both implementations."""

import asyncio
import math
import random
import shutil
from contextlib import AsyncExitStack, asynccontextmanager

import pytest

from fedbandit.protocol.errors import StorageError
from fedbandit.replication.lifecycle import initialize_data_directory, open_log, read_log_offline
from fedbandit.replication.log import MAX_RECORD_BYTES, Entry, LogUnavailableError, Snapshot, read_until
from fedbandit.replication.supervisor import leadership
from tests.replication.cluster import Deployment

GENESIS = Snapshot(0, b"genesis")


@pytest.fixture(params=[1, 3], ids=["sqlite", "etcd"])
def deployment(request, tmp_path, monkeypatch):
    # The members share one event loop, and no test here needs an election, which would fail its open requests.
    monkeypatch.setattr(leadership, "SLOW_FSYNC_S", math.inf)
    deployment = Deployment(tmp_path, request.param, election_timeout_s=2.0, request_timeout_s=30.0)
    deployment.initialize(GENESIS.state)
    yield deployment
    shutil.rmtree(tmp_path)


@asynccontextmanager
async def open_logs(deployment):
    async with AsyncExitStack() as stack:
        logs = [
            await stack.enter_async_context(open_log(deployment.get_configuration(name))) for name in deployment.members
        ]
        while not all(log.get_status().is_available for log in logs):
            await asyncio.sleep(0.05)
        yield logs


async def read_all(log):
    return await read_until(log.follow(), await log.read_commit_position())


def test_all_replicas_follow_concurrent_appends_in_one_order(deployment):
    async def run():
        async with open_logs(deployment) as logs:
            assert await logs[0].read_commit_position() == 0
            records = [b"", bytes(MAX_RECORD_BYTES), *(b"record %d" % index for index in range(100))]
            positions = await asyncio.gather(
                *(logs[index % len(logs)].append(record) for index, record in enumerate(records))
            )
            expected = [GENESIS, *(Entry(*pair) for pair in sorted(zip(positions, records, strict=True)))]
            for log in logs:
                assert await log.read_commit_position() == max(positions)
                assert await read_all(log) == expected
            with pytest.raises(ValueError, match="MAX_RECORD_BYTES"):
                await logs[0].append(bytes(MAX_RECORD_BYTES + 1))

    asyncio.run(run())


def test_snapshot_replaces_entries_across_a_restart_and_offline(deployment):
    async def run():
        async with open_logs(deployment) as logs:
            older_position = await logs[0].append(b"first")
            snapshot = Snapshot(await logs[0].append(b"second"), random.Random(0).randbytes(3_000_000))
            expected = [snapshot, Entry(await logs[0].append(b"third"), b"third")]
            await logs[-1].save_snapshot(snapshot)
            await logs[0].save_snapshot(Snapshot(older_position, b"an older snapshot is ignored"))
            assert await read_all(logs[0]) == expected
        assert await read_log_offline(deployment.get_configuration("a")) == expected
        async with open_logs(deployment) as logs:
            assert await read_all(logs[-1]) == expected
            assert await logs[0].append(b"fourth") > expected[-1].position

    asyncio.run(run())


def test_follower_behind_the_compaction_receives_the_snapshot_and_ends_at_close(deployment):
    async def run():
        async with open_logs(deployment) as logs:
            items = logs[0].follow()
            assert await anext(items) == GENESIS
            await logs[0].append(b"first")
            snapshot = Snapshot(await logs[0].append(b"second"), b"")
            await logs[0].save_snapshot(snapshot)
            assert await anext(items) == snapshot
            next_item = asyncio.ensure_future(anext(items, None))
        assert await next_item is None
        with pytest.raises(LogUnavailableError, match="closed"):
            await logs[0].append(b"third")

    asyncio.run(run())


def test_data_directory_is_locked_and_belongs_to_one_cluster(deployment):
    async def run():
        configuration = deployment.get_configuration("a")
        with pytest.raises(StorageError, match="already holds a log"):
            initialize_data_directory(configuration, b"")
        with pytest.raises(StorageError, match="must be higher"):
            initialize_data_directory(configuration, b"", epoch=1, force=True)
        async with open_log(configuration):
            with pytest.raises(StorageError, match="in use"):
                await read_log_offline(configuration)
        assert await read_log_offline(configuration) == [GENESIS]
        deployment.settings["cluster_id"] = "other"
        with pytest.raises(StorageError, match="belongs to cluster 'test'"):
            async with open_logs(deployment):
                pass

    asyncio.run(run())
