"""A member that knows of its damage keeps its vote only for as long as an intact leader needs it."""

import errno
import re
from pathlib import Path

import pytest

from fedbandit.replication.data_directory import DataDirectory, Identity
from tests.replication.test_damage import (
    commit_more_than_etcd_retains,
    damage_database,
    get_database_path,
    pause_replica,
)
from tests.waiting import wait_until


@pytest.mark.slow
def test_damaged_follower_does_not_overwrite_a_lagging_member_when_the_leader_stops(create_cluster, monkeypatch):
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "1")
    cluster = create_cluster(3)
    with pause_replica(cluster, "c"):
        cluster.append("a", 3)
        record = cluster.acknowledged[max(cluster.acknowledged)].encode()
        commit_more_than_etcd_retains(cluster, "a")
        leader = cluster.wait_for_leader()
        (follower,) = {"a", "b"} - {leader}
        damage_database(cluster, follower, record, record.upper())
        wait_until(lambda: "is damaged" in cluster.read_output(follower), cluster.describe)
        cluster.kill(leader)

    def has_damaged_copy():
        return record.upper() in get_database_path(cluster, "c").read_bytes()

    wait_until(lambda: has_damaged_copy() or not cluster.get_etcd_processes(follower), cluster.describe)
    assert not has_damaged_copy()
    cluster.start(leader)
    cluster.assert_acknowledged_records()
    assert "is damaged" not in cluster.read_output("c")


def test_unreadable_identity_file_is_read_from_its_copy(tmp_path, monkeypatch):
    directory, identity = DataDirectory(tmp_path), Identity(cluster_id="chain", epoch=2, name="a")
    directory.write_identity(identity)
    read_bytes, unreadable_names = Path.read_bytes, {"identity"}

    def read_or_fail(path):
        if path.name in unreadable_names:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_or_fail)
    assert directory.read_identity("chain") == identity
    directory.write_identity(identity)
    unreadable_names.add("identity.copy")
    with pytest.raises(OSError, match="identity"):
        directory.read_identity("chain")


@pytest.mark.slow
def test_four_of_five_start_although_one_is_damaged_and_two_lag(create_cluster, monkeypatch):
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "1")
    cluster = create_cluster(5)
    cluster.kill("d", "e")
    cluster.append("a", 3)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    commit_more_than_etcd_retains(cluster, "a")
    leader = cluster.wait_for_leader()
    follower = min({"a", "b", "c"} - {leader})
    damage_database(cluster, follower, record, record.upper())
    wait_until(lambda: "is damaged" in cluster.read_output(follower), cluster.describe)
    cluster.kill(leader)
    offset = len(cluster.read_output("d"))
    cluster.start("d", "e")

    def find_result():
        return re.search("the log is available|has records that no voter has", cluster.read_output("d")[offset:])

    assert wait_until(find_result, cluster.describe)[0] == "the log is available"
    cluster.assert_acknowledged_records()
    assert not any(f" {name}: the disk is damaged" in cluster.read_output(name) for name in "de")
