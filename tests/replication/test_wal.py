"""The reader of etcd's write-ahead log, on files that a real member wrote."""

import shutil
from contextlib import closing, suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd.process import compute_founder_id, get_cluster_token
from fedbandit.replication.etcd.wal import advance_hard_state, list_wal_files, read_raft_state
from tests.replication.cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with closing(Cluster(tmp_path_factory.mktemp("wal"), 3)) as cluster:
        cluster.initialize()
        cluster.start(*cluster.members)
        cluster.append("a", 10)
    yield cluster
    shutil.rmtree(cluster.directory)


@pytest.fixture(scope="module")
def wal_content(cluster):
    return list_wal_files(cluster.directory / "a/etcd")[0].read_bytes().rstrip(b"\0") + bytes(64)


def write_wal(cluster, content):
    directory = cluster.directory / "copy"
    (directory / "member/wal").mkdir(parents=True, exist_ok=True)
    (directory / "member/wal/0-0.wal").write_bytes(content)
    return directory


def test_state_names_the_founders_and_covers_the_acknowledged_entries(cluster):
    state = read_raft_state(cluster.directory / "a/etcd")
    token = get_cluster_token("test", 1)
    member_ids = [compute_founder_id(member, token) for member in cluster.members.values()]
    assert state.member_id == member_ids[0]
    assert state.committed_voter_ids == state.latest_voter_ids == set(member_ids)
    assert state.last_entry[1] >= max(cluster.acknowledged)
    assert state.last_entry[0] <= state.term


def test_hard_state_advances_after_a_torn_write(cluster, wal_content):
    directory = write_wal(cluster, wal_content[:-100])
    before = read_raft_state(directory)
    advance_hard_state(directory, term=before.term + 5)
    after = read_raft_state(directory)
    assert (after.term, after.last_entry, after.commit_index) == (
        before.term + 5,
        before.last_entry,
        before.commit_index,
    )


@given(st.data())
def test_damage_never_makes_a_log_look_newer(cluster, wal_content, data):
    original = read_raft_state(write_wal(cluster, wal_content))
    content = bytearray(wal_content[: data.draw(st.integers(1, len(wal_content)))])
    for _ in range(data.draw(st.integers(0, 3))):
        content[data.draw(st.integers(0, len(content) - 1))] = data.draw(st.integers(0, 255))
    with suppress(DamagedDataError):
        state = read_raft_state(write_wal(cluster, content))
        assert state is None or state.last_entry <= original.last_entry
