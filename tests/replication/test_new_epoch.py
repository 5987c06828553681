"""The replacement of a replica's log by the genesis of a new epoch."""

import asyncio
import contextlib
import itertools
import os
import shutil
from unittest import mock

import pytest

from fedbandit.replication.etcd.wal import list_wal_files
from fedbandit.replication.lifecycle import initialize_data_directory, read_log_offline
from tests.replication.cluster import Cluster, Deployment, retry_until, write_etcd_wrapper


@contextlib.contextmanager
def interrupt_call(name, call_index):
    function, indexes = getattr(os, name), itertools.count()

    def call_function(*arguments):
        if next(indexes) == call_index:
            raise KeyboardInterrupt
        return function(*arguments)

    with mock.patch.object(os, name, call_function), contextlib.suppress(KeyboardInterrupt):
        yield


@pytest.mark.parametrize("name", ["fsync", "rename"])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_interruption_leaves_the_previous_log_or_the_new_one(tmp_path, replica_count, name):
    configuration, states = Deployment(tmp_path, replica_count).get_configuration("a"), []
    for index in range(15):
        initialize_data_directory(configuration, b"previous", epoch=2 * index + 1, force=True)
        with interrupt_call(name, index):
            initialize_data_directory(configuration, b"new", epoch=2 * index + 2, force=True)
        states += [snapshot.state for snapshot in asyncio.run(read_log_offline(configuration))]
    assert [state for state, _ in itertools.groupby(states)] == [b"previous", b"new"]


@pytest.fixture(params=[3, pytest.param(5, marks=pytest.mark.slow)])
def interrupted_cluster(request, tmp_path):
    """Return a cluster that was killed while a's forced genesis started, when only founder b had no WAL yet."""
    etcd_path = write_etcd_wrapper(tmp_path, '[ "$ETCD_NAME" = b ] && exec sleep 600')
    with contextlib.closing(Cluster(tmp_path, request.param, etcd_path=str(etcd_path))) as cluster:
        initialize_data_directory(cluster.get_configuration("a"), b'[[-1, "genesis"]]', epoch=2, force=True)
        cluster.acknowledged = {-1: "genesis"}
        cluster.start(*cluster.members)
        directories = [tmp_path / name / "etcd" for name in "ac"[: request.param // 2]]
        retry_until(lambda: all(map(list_wal_files, directories)), cluster.describe)
        cluster.kill(*cluster.members)
        write_etcd_wrapper(tmp_path, "")
        yield cluster
    shutil.rmtree(tmp_path)


def test_replicas_name_the_remedy_after_a_crash_during_the_first_start_of_a_forced_genesis(interrupted_cluster):
    cluster = interrupted_cluster
    cluster.start(*cluster.members)
    for name in cluster.members:
        retry_until(
            lambda name=name: "on the host where it last ran" in cluster.call(name, "get_status")["detail"],
            cluster.describe,
        )
        assert not cluster.call(name, "get_status")["is_available"]


def test_forced_start_keeps_the_genesis_after_a_crash_during_its_first_start(interrupted_cluster):
    cluster, configuration = interrupted_cluster, interrupted_cluster.get_configuration("a")
    (snapshot,) = asyncio.run(read_log_offline(configuration))
    initialize_data_directory(configuration, snapshot.state, epoch=3, force=True)
    cluster.start(*cluster.members)
    cluster.append("b")
    cluster.assert_acknowledged_records()
