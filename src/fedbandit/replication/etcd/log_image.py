"""Copies the database and the Raft log of one stopped member to another, which keeps its ID, term and vote."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedbandit.protocol.files import sync_directory, write_atomically
from fedbandit.replication.checksums import add_checksum, verify_checksum
from fedbandit.replication.etcd import wal
from fedbandit.replication.log import LogUnavailableError

UNLIMITED_BYTES = 2**63


class _LogImage(msgspec.Struct, frozen=True):
    state: wal.RaftState
    database: bytes
    snapshot_file: bytes
    """Empty before the first Raft snapshot."""
    snapshot_record: bytes
    batch: wal.EntryBatch


def read_log_image(etcd_directory: Path, state: wal.RaftState) -> bytes:
    term, index = state.snapshot_entry or (0, 0)
    image = _LogImage(
        state,
        wal.get_database_path(etcd_directory).read_bytes(),
        wal.get_snapshot_path(etcd_directory, term, index).read_bytes() if index else b"",
        wal.read_snapshot_record(etcd_directory, index),
        wal.read_entry_batch(etcd_directory, state, index, UNLIMITED_BYTES),
    )
    return add_checksum(msgspec.msgpack.encode(image))


def write_log_image(
    content: bytes, output_directory: Path, previous_directory: Path, previous_state: wal.RaftState
) -> None:
    """Create the data with which the member in `previous_directory` continues. Its log must not become shorter."""
    image = msgspec.msgpack.decode(verify_checksum(content, "the received log"), type=_LogImage)
    if image.state.last_entry < previous_state.last_entry:
        raise LogUnavailableError(f"its log is newer than the received one, which ends at {image.state.last_entry}")
    term, index = image.state.snapshot_entry or (0, 0)
    wal.create_wal_at_snapshot(output_directory, previous_directory, image.snapshot_record)
    database_path = wal.get_database_path(output_directory)
    database_path.parent.mkdir(mode=0o700)
    sync_directory(database_path.parent.parent)
    write_atomically(database_path, image.database)
    if index:
        write_atomically(wal.get_snapshot_path(output_directory, term, index), image.snapshot_file)
    batch = replace(image.batch, commit_index=max(image.batch.commit_index, previous_state.commit_index))
    wal.append_entry_batch(output_directory, replace(image.state, commit_index=index), batch)
    state = wal.read_raft_state(output_directory)
    if state is None or state.last_entry != image.state.last_entry:
        raise LogUnavailableError(f"the received log lacks entries up to (term, index) {image.state.last_entry}")
