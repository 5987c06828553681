"""The reader of etcd's write-ahead log, on files that a real member wrote."""

import shutil
from contextlib import closing, suppress

import google_crc32c
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd import log_image, wal
from fedbandit.replication.etcd.process import compute_founder_id, get_cluster_token
from fedbandit.replication.etcd.wal import advance_hard_state, list_wal_files, read_raft_state
from fedbandit.replication.log import LogUnavailableError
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


def write_wal(cluster, content, name="copy"):
    directory = cluster.directory / name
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


@given(st.lists(st.tuples(st.integers(0, 2), st.sampled_from(["data", "add", "new file"])), max_size=30))
def test_state_matches_a_list_that_gets_the_same_appends_and_overwrites(tmp_path_factory, steps):
    directory = tmp_path_factory.mktemp("synthetic")
    (directory / "member/wal").mkdir(parents=True)
    files, crc, added_ids = [bytearray()], 0, []

    def write_record(record_type, message=None):
        nonlocal crc
        data = message.SerializeToString() if message else b""
        crc = google_crc32c.extend(crc, data)
        record = wal._Record(type=record_type, crc=crc, data=data).SerializeToString()
        files[-1] += len(record).to_bytes(8, "little") + record

    write_record(wal._SNAPSHOT_RECORD, wal._SnapshotRecord(index=0, term=0))
    for term, (overwritten_count, kind) in enumerate([(0, "add"), *steps], start=1):
        if kind == "new file":
            files.append(bytearray())
            write_record(wal._CRC_RECORD)
        del added_ids[max(1, len(added_ids) - overwritten_count) :]
        added_ids.append(term if kind == "add" else None)
        change = wal._ConfChange(type=0, member_id=term).SerializeToString()
        write_record(
            wal._ENTRY_RECORD, wal._Entry(type=int(kind == "add"), term=term, index=len(added_ids), data=change)
        )
        write_record(wal._STATE_RECORD, wal._HardState(term=term, commit=1))
    for index, content in enumerate(files):
        (directory / f"member/wal/{index:02}.wal").write_bytes(content)
    state = read_raft_state(directory)
    assert state.last_entry == (term, len(added_ids))
    assert (state.committed_voter_ids, state.latest_voter_ids) == ({1}, set(added_ids) - {None})


@given(st.data())
def test_entry_batches_extend_any_prefix_of_a_log_to_the_whole_log(cluster, wal_content, data):
    source_directory = write_wal(cluster, wal_content, "source")
    directory = write_wal(cluster, wal_content[: data.draw(st.integers(len(wal_content) // 2, len(wal_content)))])
    source, max_bytes = read_raft_state(source_directory), data.draw(st.integers(100, 2_000))
    index = read_raft_state(directory).commit_index
    while (batch := wal.read_entry_batch(source_directory, source, index, max_bytes)).entries:
        wal.append_entry_batch(directory, read_raft_state(directory), batch)
        index += len(batch.entries)
    assert read_raft_state(directory).last_entry == source.last_entry
    assert wal.read_put_requests(directory) == wal.read_put_requests(source_directory) != []
    with pytest.raises(LogUnavailableError, match="does not match"):
        wal.append_entry_batch(directory, source, wal.EntryBatch((source.term + 1, index), [], source.term, index))


def test_log_image_keeps_the_id_term_and_vote_of_its_target_and_never_shortens_a_log(cluster, wal_content, tmp_path):
    def read_vote(directory):
        return wal._replay_wal(list_wal_files(directory)).decode_last(wal._STATE_RECORD, wal._HardState).vote

    source_directory = cluster.directory / "b/etcd"
    directory = write_wal(cluster, wal_content[: len(wal_content) // 2])
    source, previous = read_raft_state(source_directory), read_raft_state(directory)
    image = log_image.read_log_image(source_directory, source)
    log_image.write_log_image(image, tmp_path / "etcd", directory, previous)
    assert read_raft_state(tmp_path / "etcd") == replace(source, member_id=previous.member_id)
    assert read_vote(tmp_path / "etcd") == (read_vote(directory) if previous.term == source.term else 0)
    with pytest.raises(LogUnavailableError, match="its log is newer"):
        log_image.write_log_image(image, tmp_path / "shorter", directory, replace(previous, last_entry=(2**40, 1)))
    with pytest.raises(DamagedDataError, match="the received log"):
        log_image.write_log_image(image[:-1], tmp_path / "truncated", directory, previous)
