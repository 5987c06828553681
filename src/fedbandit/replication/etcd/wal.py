"""The Raft state of a stopped etcd member, from its write-ahead log (WAL). No etcd API or tool reports it.

The format is that of etcd's `wal`, `walpb`, `snappb` and `raftpb` packages.
"""

import math
import os
import struct
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any

import google_crc32c
import msgspec
from google.protobuf.message import DecodeError

from fedbandit.protocol.files import sync_directory, write_atomically
from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd.protobuf import define_message
from fedbandit.replication.log import LogUnavailableError

MAX_EARLIER_ENTRY_COUNT = 5_000
"""How many entries before its snapshot a stopped member can copy to another. A running one retains as many."""

_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_BITS = 56
_LENGTH_MASK = (1 << _LENGTH_BITS) - 1
_PADDING_FLAG = 0x80
_CONF_CHANGE_ENTRY = 1
_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = range(1, 6)


class _ChangeType(IntEnum):
    ADD_VOTER = 0
    REMOVE = 1


_Record = define_message("Record", type=int, crc=int, data=bytes)
_Metadata = define_message("Metadata", member_id=int, cluster_id=int)
_Entry = define_message("Entry", type=int, term=int, index=int, data=bytes)
_HardState = define_message("HardState", term=int, vote=int, commit=int)
_SnapshotRecord = define_message("SnapshotRecord", index=int, term=int)
_ConfChange = define_message("ConfChange", id=int, type=int, member_id=int, context=bytes)
_SnapshotFile = define_message("SnapshotFile", crc=int, data=bytes)
_Snapshot = define_message("Snapshot", data=bytes, metadata=bytes)
_SnapshotMetadata = define_message("SnapshotMetadata", conf_state=bytes)
_Request = define_message(
    "InternalRaftRequest",
    id=int,
    **dict.fromkeys(("v2", "range", "put", "delete", "txn", "compaction", "grant", "revoke", "alarm"), bytes),
)
_ConfState = define_message("ConfState", voters=list)


class RaftState(msgspec.Struct, frozen=True, kw_only=True):
    member_id: int
    term: int
    last_entry: tuple[int, int]
    """(term, index), which orders logs as Raft's elections do."""
    commit_index: int
    committed_voter_ids: frozenset[int]
    latest_voter_ids: frozenset[int]
    """The voters once every membership change in this log has committed."""
    previous_voter_ids: frozenset[int] = frozenset()
    """The voters before the last committed change since the snapshot. Empty in a report of an earlier release."""
    is_removed: bool = False
    """Whether this log holds the removal of its own member."""
    snapshot_entry: tuple[int, int] | None = None
    """The WAL holds every entry after this one. None if the member has never started."""
    first_entry: tuple[int, int] | None = None
    """The entries after this one can be copied. It is at most `snapshot_entry`."""


class EntryBatch(msgspec.Struct, frozen=True):
    """Consecutive Raft entries, as in an AppendEntries message."""

    previous_entry: tuple[int, int]
    entries: list[bytes]
    term: int
    commit_index: int


@dataclass(slots=True)
class _Replay:
    """The verified records of consecutive WAL files. A file has up to 700,000, so few of them are decoded."""

    records: defaultdict[int, list[bytes]] = field(default_factory=lambda: defaultdict(list))
    """By type."""
    crc: int = 0
    end_offset: int = 0
    """Where the last valid record of the last file ends."""

    def read_file(self, path: Path) -> None:
        """Stop at the preallocated zeros or at a torn write. The CRC is chained, also from one file to the next."""
        with path.open("rb") as file:
            os.fsync(file.fileno())  # What is reported to other replicas must survive power loss.
            content = file.read()
        offset, crc, records = 0, self.crc, self.records
        read_header, parse_record, extend_crc = _FRAME_HEADER.unpack_from, _Record.FromString, google_crc32c.extend
        with suppress(struct.error, DecodeError):
            while (header := read_header(content, offset)[0]) & _LENGTH_MASK:
                end = offset + 8 + (header & _LENGTH_MASK)
                record = parse_record(content[offset + 8 : end])
                record_type, data, record_crc = record.type, record.data, record.crc
                if record_type == _CRC_RECORD:
                    if crc not in (0, record_crc):
                        raise DamagedDataError(f"the WAL file before {path.name} is truncated or damaged")
                elif record_crc != extend_crc(crc, data):
                    break
                end += header >> _LENGTH_BITS & 7 if header >> 63 else 0
                if end > len(content):
                    break
                records[record_type].append(data)
                offset, crc = end, record_crc
        self.end_offset, self.crc = offset, crc

    def decode_last(self, record_type: int, message_type: Any) -> Any:
        return _decode_record(message_type, b"".join(self.records[record_type][-1:]))

    def find_snapshot(self, commit_index: int) -> tuple[int, int] | None:
        snapshots = (_decode_record(_SnapshotRecord, data) for data in self.records[_SNAPSHOT_RECORD])
        return max(((item.term, item.index) for item in snapshots if item.index <= commit_index), default=None)

    def list_changes(self, snapshot_index: int) -> tuple[list[tuple[int, Any]], bool]:
        """Return the membership changes after the snapshot, and whether no earlier file can have more."""
        entries, is_complete = self.list_entries(snapshot_index)
        entries = [entry for entry in entries if entry.type == _CONF_CHANGE_ENTRY]
        return [(entry.index, _decode_record(_ConfChange, entry.data)) for entry in entries], is_complete

    def list_tail(self, snapshot: tuple[int, int]) -> tuple[dict[int, int], list[Any]]:
        """Return the term at each index from `RaftState.first_entry` on, and the entries at these indexes."""
        entries, _ = self.list_entries(max(0, snapshot[1] - MAX_EARLIER_ENTRY_COUNT))
        if not any((entry.term, entry.index) == snapshot for entry in entries):  # A received snapshot voids them.
            entries = [entry for entry in entries if entry.index > snapshot[1]]
        terms = {entry.index: entry.term for entry in entries} | {snapshot[1]: snapshot[0]}
        return terms, entries

    def list_entries(self, after_index: int) -> tuple[list[Any], bool]:
        """Return the last consecutive entries after `after_index`, and whether no earlier file can have more."""
        entries: list[Any] = []
        end_index = math.inf
        for data in reversed(self.records[_ENTRY_RECORD]):
            entry = _decode_record(_Entry, data)
            if entry.index + 1 < end_index < math.inf:
                return entries[::-1], True  # The member received a snapshot in place of the missing entries.
            if after_index < entry.index < end_index:
                entries.append(entry)
            end_index = min(end_index, entry.index)  # An entry replaces those at and after its index.
            if end_index <= after_index + 1:
                return entries[::-1], True
        return entries[::-1], False


def list_wal_files(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / "member" / "wal").glob("*.wal"))


def get_database_path(etcd_directory: Path) -> Path:
    return etcd_directory / "member" / "snap" / "db"


def get_snapshot_path(etcd_directory: Path, term: int, index: int) -> Path:
    return etcd_directory / "member" / "snap" / f"{term:016x}-{index:016x}.snap"


def read_raft_state(etcd_directory: Path) -> RaftState | None:
    """Return None if the member has no committed entry. Raise DamagedDataError if its files are unusable.

    Files before the last snapshot are skipped: etcd exits on damage in them, and truncates only its last file.
    """
    replay, snapshot, changes = _replay_since_snapshot(etcd_directory)
    hard_state = replay.decode_last(_STATE_RECORD, _HardState)
    if (commit_index := hard_state.commit) == 0:
        return None
    if snapshot is None:
        raise DamagedDataError("the WAL has no snapshot record")
    conf_state = _read_conf_state(etcd_directory, *snapshot)
    committed_changes = [change for index, change in changes if index <= commit_index]
    member_id = replay.decode_last(_METADATA_RECORD, _Metadata).member_id
    last_entry = replay.decode_last(_ENTRY_RECORD, _Entry)
    terms, _ = replay.list_tail(snapshot)
    return RaftState(
        member_id=member_id,
        term=hard_state.term,
        last_entry=max((last_entry.term, last_entry.index), snapshot),
        commit_index=commit_index,
        committed_voter_ids=_compute_voters(conf_state, committed_changes),
        latest_voter_ids=_compute_voters(conf_state, [change for _, change in changes]),
        previous_voter_ids=_compute_voters(conf_state, committed_changes[:-1]),
        is_removed=any((change.type, change.member_id) == (_ChangeType.REMOVE, member_id) for _, change in changes),
        snapshot_entry=snapshot,
        first_entry=(terms[min(terms)], min(terms)),
    )


def find_snapshot_index(etcd_directory: Path) -> int:
    """Return the index of the newest Raft snapshot file, or 0."""
    paths = (etcd_directory / "member" / "snap").glob(f"*-{'[0-9a-f]' * 16}.snap")
    return max((int(path.stem[-16:], 16) for path in paths), default=0)


def read_put_requests(etcd_directory: Path) -> list[bytes]:
    """Return the last unconditional writes in the WAL, which follow the last alarm: a space alarm voids writes."""
    requests: list[bytes] = []
    replay = _replay_wal(list_wal_files(etcd_directory))
    snapshots = (_decode_record(_SnapshotRecord, data) for data in replay.records[_SNAPSHOT_RECORD])
    snapshot_terms = {snapshot.index: snapshot.term for snapshot in snapshots}
    for entry in replay.list_entries(0)[0]:
        if snapshot_terms.get(entry.index, entry.term) != entry.term:
            requests.clear()  # A received snapshot replaced this entry, which never committed.
        elif entry.type != _CONF_CHANGE_ENTRY:
            request = _decode_record(_Request, entry.data)
            if request.v2:
                continue  # This field is the method of a version 2 request, whose other fields have other meanings.
            if request.HasField("alarm"):
                requests.clear()
            elif request.put:
                requests.append(request.put)
    return requests


def read_entry_batch(etcd_directory: Path, state: RaftState, after_index: int, max_bytes: int) -> EntryBatch:
    """Return entries after `after_index` and after `first_entry`. Only the last one can exceed `max_bytes`."""
    terms, entries = _read_tail(etcd_directory, state)
    previous_index = min(max(after_index, min(terms)), max(terms))
    batch = EntryBatch((terms[previous_index], previous_index), [], state.term, state.commit_index)
    for entry in entries:
        if entry.index > previous_index and max_bytes > 0:
            batch.entries.append(entry.SerializeToString())
            max_bytes -= len(batch.entries[-1])
    return batch


def append_entry_batch(etcd_directory: Path, state: RaftState, batch: EntryBatch) -> None:
    """Apply Raft's rule for AppendEntries to a stopped member. The batch must come from the best log."""
    terms, _ = _read_tail(etcd_directory, state)

    def has_entry(term: int, index: int) -> bool:
        return index < min(terms) or terms.get(index) == term

    entries = [_decode_record(_Entry, data) for data in batch.entries]
    missing_entries = [entry for entry in entries if not has_entry(entry.term, entry.index)]
    if not has_entry(*batch.previous_entry) or any(entry.index <= state.commit_index for entry in missing_entries):
        raise LogUnavailableError(f"its log does not match the entries after (term, index) {batch.previous_entry}")
    advance_hard_state(etcd_directory, term=batch.term)
    path = list_wal_files(etcd_directory)[-1]
    _append_records(path, _replay_wal([path]), _ENTRY_RECORD, [entry.SerializeToString() for entry in missing_entries])
    advance_hard_state(etcd_directory, commit_index=min(batch.commit_index, batch.previous_entry[1] + len(entries)))


def _read_tail(etcd_directory: Path, state: RaftState) -> tuple[dict[int, int], list[Any]]:
    return _replay_since_snapshot(etcd_directory)[0].list_tail(state.snapshot_entry or (0, 0))


def advance_hard_state(etcd_directory: Path, *, term: int = 0, commit_index: int = 0) -> None:
    """Raise a stopped member's term and commit index to at least these values."""
    paths = list_wal_files(etcd_directory)
    # A file begins with the CRC, and with the hard state if that changed since etcd started.
    replay = _replay_wal(paths[-1:])
    if not replay.records[_STATE_RECORD]:
        replay = _replay_wal(paths)
    previous = replay.decode_last(_STATE_RECORD, _HardState)
    data = _HardState(
        term=max(term, previous.term),
        vote=0 if term > previous.term else previous.vote,
        commit=max(commit_index, previous.commit),
    ).SerializeToString()
    _append_records(paths[-1], replay, _STATE_RECORD, [data])


def create_empty_wal(etcd_directory: Path, member_id: int, cluster_id: int) -> None:
    """Write what etcd writes when it joins a cluster. It then restarts instead of joining, and resolves no name."""
    path = etcd_directory / "member" / "wal" / f"{0:016x}-{0:016x}.wal"
    for directory in (etcd_directory, path.parent.parent, path.parent):
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)
    write_atomically(path, b"")
    metadata = _Metadata(member_id=member_id, cluster_id=cluster_id).SerializeToString()
    snapshot = _SnapshotRecord(index=0, term=0).SerializeToString()
    for record_type, data in ((_CRC_RECORD, b""), (_METADATA_RECORD, metadata), (_SNAPSHOT_RECORD, snapshot)):
        _append_records(path, _replay_wal([path]), record_type, [data])


def read_snapshot_record(etcd_directory: Path, index: int) -> bytes:
    """Since etcd 3.5, the record has more fields than the snapshot's term and index."""
    records = _replay_since_snapshot(etcd_directory)[0].records[_SNAPSHOT_RECORD]
    return b"".join([data for data in records if _decode_record(_SnapshotRecord, data).index == index][-1:])


def create_wal_at_snapshot(etcd_directory: Path, previous_directory: Path, snapshot_record: bytes) -> None:
    """Write a WAL without entries for the member in `previous_directory`, which keeps its ID, term and vote."""
    previous, _, _ = _replay_since_snapshot(previous_directory)
    metadata = previous.decode_last(_METADATA_RECORD, _Metadata)
    hard_state = previous.decode_last(_STATE_RECORD, _HardState)
    hard_state.commit = _decode_record(_SnapshotRecord, snapshot_record).index
    create_empty_wal(etcd_directory, metadata.member_id, metadata.cluster_id)
    (path,) = list_wal_files(etcd_directory)
    for record_type, data in ((_SNAPSHOT_RECORD, snapshot_record), (_STATE_RECORD, hard_state.SerializeToString())):
        _append_records(path, _replay_wal([path]), record_type, [data])


def append_promotion(etcd_directory: Path, state: RaftState) -> None:
    """Append an entry that makes the stopped member a voter. This forks its log, so it is only for an isolated copy."""
    paths = list_wal_files(etcd_directory)
    context = msgspec.json.encode({"id": state.member_id, "isPromote": True})
    change = _ConfChange(type=_ChangeType.ADD_VOTER, member_id=state.member_id, context=context)
    term, index = state.last_entry
    entry = _Entry(type=_CONF_CHANGE_ENTRY, term=term, index=index + 1, data=change.SerializeToString())
    _append_records(paths[-1], _replay_wal(paths[-1:]), _ENTRY_RECORD, [entry.SerializeToString()])


def _append_records(path: Path, replay: _Replay, record_type: int, payloads: list[bytes]) -> None:
    crc = replay.crc
    with path.open("r+b") as file:
        file.truncate(replay.end_offset)
        file.seek(replay.end_offset)
        for data in payloads:
            crc = google_crc32c.extend(crc, data)
            record = _Record(type=record_type, crc=crc, data=data).SerializeToString()
            padding = -len(record) % 8
            header = len(record) | ((_PADDING_FLAG | padding) << _LENGTH_BITS if padding else 0)
            file.write(_FRAME_HEADER.pack(header) + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())


def _replay_since_snapshot(etcd_directory: Path) -> tuple[_Replay, tuple[int, int] | None, list[tuple[int, Any]]]:
    """Return the replay of the fewest files that reach the snapshot, the snapshot, and the later membership changes."""
    paths = list_wal_files(etcd_directory)
    for start in reversed(range(len(paths) or 1)):
        replay = _replay_wal(paths[start:])
        snapshot = replay.find_snapshot(replay.decode_last(_STATE_RECORD, _HardState).commit)
        changes, is_complete = replay.list_changes(snapshot[1]) if snapshot else ([], False)
        if is_complete:
            break
    return replay, snapshot, changes


def _replay_wal(paths: list[Path]) -> _Replay:
    replay = _Replay()
    for path in paths:
        replay.read_file(path)
    return replay


def _decode_record(message_type: Any, data: bytes) -> Any:
    try:
        return message_type.FromString(data)
    except DecodeError as error:
        raise DamagedDataError("a WAL record has the wrong type") from error


def _read_conf_state(etcd_directory: Path, term: int, index: int) -> Any:
    if index == 0:
        return _ConfState()
    path = get_snapshot_path(etcd_directory, term, index)
    try:
        file = _SnapshotFile.FromString(path.read_bytes())
    except (FileNotFoundError, DecodeError) as error:
        raise DamagedDataError(f"{path.name} is missing or damaged") from error
    if not file.data or file.crc != google_crc32c.value(file.data):
        raise DamagedDataError(f"{path.name} fails its checksum")
    return _ConfState.FromString(_SnapshotMetadata.FromString(_Snapshot.FromString(file.data).metadata).conf_state)


def _compute_voters(conf_state: Any, changes: list[Any]) -> frozenset[int]:
    voter_ids = set(conf_state.voters)
    removed_ids = set()
    for change in changes:
        if change.type == _ChangeType.REMOVE:
            removed_ids.add(change.member_id)
        elif change.type == _ChangeType.ADD_VOTER:
            voter_ids.add(change.member_id)
    # etcd never reuses an ID, and ignores a promotion that follows the removal.
    return frozenset(voter_ids - removed_ids)
