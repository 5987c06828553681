"""Damage that etcd has copied to a majority is repaired: from memory, or from the last intact database."""

import pytest

from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.etcd.store import ENTRY_KEY
from tests.replication.cluster import retry_until
from tests.replication.test_damage import (
    commit_more_than_etcd_retains,
    damage_database,
    fence_member,
    get_database_path,
    pause_replica,
    take_raft_snapshot,
)
from tests.waiting import wait_until


def save_requested_snapshots(cluster, repaired_name):
    def is_repaired():
        if cluster.call(repaired_name, "get_status")["needs_snapshot"]:
            cluster.append(repaired_name)
            cluster.save_snapshot(repaired_name)
        return "has repaired the database" in cluster.read_output(repaired_name)

    retry_until(is_repaired, cluster.describe)


@pytest.mark.parametrize("content", [b"record-", pytest.param(b"1/chunk/000", marks=pytest.mark.slow)])
def test_member_that_the_quorum_needs_is_repaired_by_snapshots(create_cluster, monkeypatch, content):
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "1")
    cluster = create_cluster(3)
    cluster.kill("c")
    damage_database(cluster, "a", content, content.upper())
    save_requested_snapshots(cluster, "a")
    cluster.kill("a", "b")
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()
    assert "joining as a new member" not in cluster.read_output("a")


@pytest.mark.slow
def test_copy_of_damage_that_no_scrub_has_found_is_repaired_without_the_third_replica(create_cluster, monkeypatch):
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "3600")
    cluster = create_cluster(3)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    with pause_replica(cluster, "c"):
        cluster.append("a")
        commit_more_than_etcd_retains(cluster, "a")
        (follower,) = {"a", "b"} - {leader := cluster.wait_for_leader()}
        damage_database(cluster, follower, record, record.upper())
        cluster.kill(leader)
    save_requested_snapshots(cluster, "c")
    cluster.append("c", 3)
    cluster.kill(follower, "c")
    cluster.wipe_disk(leader)
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()


@pytest.mark.slow
def test_last_intact_database_is_copied_although_its_log_ends_before_the_others_snapshots(create_cluster):
    cluster = create_cluster(3)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    cluster.kill("c")
    cluster.append("a", 3)
    take_raft_snapshot(cluster, "a")
    cluster.append("a", 3)
    for name in "ab":
        damage_database(cluster, name, record, record.upper())
    cluster.kill("a", "b")
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()


@pytest.mark.slow
def test_cold_start_does_not_copy_damage_that_nobody_has_found(create_cluster):
    cluster = create_cluster(5)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    cluster.kill("d", "e")
    take_raft_snapshot(cluster, "a")
    wait_until(lambda: all(record in get_database_path(cluster, name).read_bytes() for name in "ab"))
    cluster.kill(*"abc")
    damaged = max("ab", key=lambda name: (cluster.read_state(name).last_entry, cluster.read_state(name).commit_index))
    damage_database(cluster, damaged, record, record.upper())
    cluster.start(*"abde")
    cluster.assert_acknowledged_records()
    assert [name for name in "abde" if f" {name}: the disk is damaged" in cluster.read_output(name)] == [damaged]


@pytest.mark.slow
def test_failed_copy_is_repeated_from_another_source(create_cluster):
    """etcd reads the compacted revision only when it opens a database, so the leader cannot find this damage."""
    cluster = create_cluster(3, fence_delay_s=1.0, election_timeout_s=0.5, has_stable_leader=True)
    position = max(cluster.acknowledged)
    cluster.save_snapshot("a")
    take_raft_snapshot(cluster, "a")
    fence_member(cluster, "c")
    path = get_database_path(cluster, leader := cluster.wait_for_leader())
    intact, damaged = (b"finishedCompactRev" + value.to_bytes(8) for value in (position, position ^ 1024))

    def damage_revision():
        """Return False if an open transaction had a copy of the inline bucket, and its commit undid the damage."""
        damage_database(cluster, leader, intact, damaged)
        cluster.append("a")
        wait_until(lambda: cluster.acknowledged[max(cluster.acknowledged)].encode() in path.read_bytes())
        cluster.run_etcd_client(leader, lambda client: client.read(ENTRY_KEY))  # It waits for the commit's end.
        return intact not in path.read_bytes()

    wait_until(damage_revision)
    cluster.start("c")
    cluster.assert_acknowledged_records()
    assert cluster.read_output("c").count("joining as a new member") > 1, cluster.describe()


@pytest.mark.slow
def test_damaged_leader_of_a_fenced_pair_does_not_outvote_its_intact_follower(create_cluster, monkeypatch):
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "1")
    cluster = create_cluster(3, fence_delay_s=1.0)
    cluster.save_snapshot("a")
    take_raft_snapshot(cluster, "a")
    fence_member(cluster, "c")
    (follower,) = {"a", "b"} - {leader := cluster.wait_for_leader()}
    damage_database(cluster, leader, b"1/chunk/000", b"1/CHUNK/000")

    def is_outvoted():
        return f" {follower}: the disk is damaged" in cluster.read_output(follower)

    retry_until(lambda: is_outvoted() or cluster.call(follower, "get_status")["is_leader"], cluster.describe)
    assert not is_outvoted()
    cluster.kill("a", "b")
    cluster.start("a", "b")  # The pair also repairs the damage without the third replica.
    cluster.assert_acknowledged_records()
    assert not is_outvoted()


@pytest.mark.slow
def test_damaged_voter_is_repaired_while_two_new_members_have_not_joined(create_cluster, monkeypatch):
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "1")
    cluster = create_cluster(3)
    cluster.members.update({name: cluster.create_member(name) for name in "de"})
    cluster.write_configurations()
    wait_until(lambda: "members are now" in cluster.read_output("a"), cluster.describe)
    damage_database(cluster, "a", b"record-", b"RECORD-")
    save_requested_snapshots(cluster, "a")
    cluster.kill("c")  # It is not fenced, and the new members join without it.
    cluster.start("d", "e")
    cluster.assert_acknowledged_records()


@pytest.mark.slow
def test_cold_start_replaces_a_database_whose_verification_times_out(create_cluster):
    cluster = create_cluster(5)
    cluster.kill("d", "e")
    cluster.append("a")
    commit_more_than_etcd_retains(cluster, "a")
    cluster.kill(*"abc")
    damage_database(cluster, "b", b"consistent_index\0", b"consistent_index\1")
    cluster.start(*"bcde")
    cluster.assert_acknowledged_records()


@pytest.mark.parametrize(("has_moved_log", "expected_name"), [(False, "previous"), (True, "received")])
def test_crash_during_the_installation_of_a_database_leaves_one_whole_log(tmp_path, has_moved_log, expected_name):
    directory = DataDirectory(tmp_path)
    (directory.etcd_directory / "previous").mkdir(parents=True)
    with directory.replace_etcd_data() as path:
        (path / "received").mkdir(parents=True)
        if has_moved_log:
            directory.retain_etcd_data()
        with DataDirectory(tmp_path).lock():  # The next process.
            assert [item.name for item in directory.etcd_directory.glob("*")] == [expected_name]
            assert not path.exists()
