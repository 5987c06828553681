"""The Raft state of a stopped etcd member, from its write-ahead log (WAL). No etcd API or tool reports it.

The format is that of etcd's `wal`, `walpb`, `snappb` and `raftpb` packages.
"""

import os
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any

import google_crc32c
import msgspec
from google.protobuf.message import DecodeError

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd.protobuf import define_message

_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_BITS = 56
_PADDING_FLAG = 0x80
_CONF_CHANGE_ENTRY = 1


class _RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    STATE = 3
    CRC = 4
    SNAPSHOT = 5


class _ChangeType(IntEnum):
    ADD_VOTER = 0
    REMOVE = 1


_Record = define_message("Record", type=int, crc=int, data=bytes)
_Metadata = define_message("Metadata", member_id=int)
_Entry = define_message("Entry", type=int, term=int, index=int, data=bytes)
_HardState = define_message("HardState", term=int, vote=int, commit=int)
_SnapshotRecord = define_message("SnapshotRecord", index=int, term=int)
_ConfChange = define_message("ConfChange", id=int, type=int, member_id=int, context=bytes)
_SnapshotFile = define_message("SnapshotFile", crc=int, data=bytes)
_Snapshot = define_message("Snapshot", data=bytes, metadata=bytes)
_SnapshotMetadata = define_message("SnapshotMetadata", conf_state=bytes)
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
    """The voters before the last membership change since the snapshot. Empty in a report of an earlier release."""
    is_removed: bool = False
    """Whether this log holds the removal of its own member."""


@dataclass(slots=True)
class _Replay:
    """The result of reading WAL records in order."""

    member_id: int = 0
    hard_state: Any = field(default_factory=_HardState)
    last_entry: tuple[int, int] = (0, 0)
    snapshots: list[tuple[int, int]] = field(default_factory=list)
    changes: list[tuple[int, Any]] = field(default_factory=list)
    crc: int = 0
    end_offset: int = 0
    """Where the last valid record of the last file ends."""

    def read_file(self, path: Path) -> None:
        self.end_offset = 0
        for record_type, data in self._read_records(path):
            if record_type == _RecordType.ENTRY:
                self._append_entry(_Entry.FromString(data))
            elif record_type == _RecordType.STATE:
                self.hard_state = _HardState.FromString(data)
            elif record_type == _RecordType.METADATA:
                self.member_id = _Metadata.FromString(data).member_id
            elif record_type == _RecordType.SNAPSHOT:
                snapshot = _SnapshotRecord.FromString(data)
                self.snapshots.append((snapshot.term, snapshot.index))

    def _append_entry(self, entry: Any) -> None:
        # An entry replaces those at and after its index.
        while self.changes and self.changes[-1][0] >= entry.index:
            self.changes.pop()
        if entry.type == _CONF_CHANGE_ENTRY:
            self.changes.append((entry.index, _ConfChange.FromString(entry.data)))
        self.last_entry = (entry.term, entry.index)

    def _read_records(self, path: Path) -> Iterator[tuple[int, bytes]]:
        """Stop at the preallocated zeros or at a torn write. The CRC is chained, also from one file to the next."""
        with path.open("rb") as file:
            os.fsync(file.fileno())  # What is reported to other replicas must survive power loss.
            file_size = os.fstat(file.fileno()).st_size
            while len(header := file.read(_FRAME_HEADER.size)) == _FRAME_HEADER.size:
                padding, length = divmod(_FRAME_HEADER.unpack(header)[0], 1 << _LENGTH_BITS)
                frame_size = length + (padding & 7 if padding & _PADDING_FLAG else 0)
                if not 0 < length <= file_size - self.end_offset:
                    return
                try:
                    record = _Record.FromString(file.read(frame_size)[:length])
                except DecodeError:
                    return
                data = record.data
                if record.type == _RecordType.CRC:
                    if self.crc not in (0, record.crc):
                        raise DamagedDataError(f"the WAL file before {path.name} is truncated or damaged")
                elif record.crc != google_crc32c.extend(self.crc, data):
                    return
                self.crc = record.crc
                self.end_offset += _FRAME_HEADER.size + frame_size
                yield record.type, data


def list_wal_files(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / "member" / "wal").glob("*.wal"))


def read_raft_state(etcd_directory: Path) -> RaftState | None:
    """Return None if the member has no committed entry. Raise DamagedDataError if its files are unusable."""
    replay = _replay_wal(list_wal_files(etcd_directory))
    commit_index = replay.hard_state.commit
    if commit_index == 0:
        return None
    snapshot = max((item for item in replay.snapshots if item[1] <= commit_index), default=None)
    if snapshot is None:
        raise DamagedDataError("the WAL has no snapshot record")
    conf_state = _read_conf_state(etcd_directory, *snapshot)
    changes = [(index, change) for index, change in replay.changes if index > snapshot[1]]
    return RaftState(
        member_id=replay.member_id,
        term=replay.hard_state.term,
        last_entry=max(replay.last_entry, snapshot),
        commit_index=commit_index,
        committed_voter_ids=_compute_voters(conf_state, [change for index, change in changes if index <= commit_index]),
        latest_voter_ids=_compute_voters(conf_state, [change for _, change in changes]),
        previous_voter_ids=_compute_voters(conf_state, [change for _, change in changes[:-1]]),
        is_removed=any(
            (change.type, change.member_id) == (_ChangeType.REMOVE, replay.member_id) for _, change in replay.changes
        ),
    )


def advance_hard_state(etcd_directory: Path, *, term: int = 0, commit_index: int = 0) -> None:
    """Raise a stopped member's term and commit index to at least these values."""
    paths = list_wal_files(etcd_directory)
    # A file begins with the CRC, and with the hard state if that changed since etcd started.
    replay = _replay_wal(paths[-1:])
    if not replay.hard_state.term:
        replay = _replay_wal(paths)
    previous = replay.hard_state
    data = _HardState(
        term=max(term, previous.term),
        vote=0 if term > previous.term else previous.vote,
        commit=max(commit_index, previous.commit),
    ).SerializeToString()
    _append_record(paths[-1], replay, _RecordType.STATE, data)


def append_promotion(etcd_directory: Path, state: RaftState) -> None:
    """Append an entry that makes the stopped member a voter. This forks its log, so it is only for an isolated copy."""
    paths = list_wal_files(etcd_directory)
    context = msgspec.json.encode({"id": state.member_id, "isPromote": True})
    change = _ConfChange(type=_ChangeType.ADD_VOTER, member_id=state.member_id, context=context)
    term, index = state.last_entry
    entry = _Entry(type=_CONF_CHANGE_ENTRY, term=term, index=index + 1, data=change.SerializeToString())
    _append_record(paths[-1], _replay_wal(paths[-1:]), _RecordType.ENTRY, entry.SerializeToString())


def _append_record(path: Path, replay: _Replay, record_type: _RecordType, data: bytes) -> None:
    record = _Record(type=record_type, crc=google_crc32c.extend(replay.crc, data), data=data).SerializeToString()
    padding = -len(record) % 8
    header = len(record) | ((_PADDING_FLAG | padding) << _LENGTH_BITS if padding else 0)
    with path.open("r+b") as file:
        file.truncate(replay.end_offset)
        file.seek(replay.end_offset)
        file.write(_FRAME_HEADER.pack(header) + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())


def _replay_wal(paths: list[Path]) -> _Replay:
    replay = _Replay()
    try:
        for path in paths:
            replay.read_file(path)
    except DecodeError as error:
        raise DamagedDataError("a WAL record has the wrong type") from error
    return replay


def _read_conf_state(etcd_directory: Path, term: int, index: int) -> Any:
    if index == 0:
        return _ConfState()
    path = etcd_directory / "member" / "snap" / f"{term:016x}-{index:016x}.snap"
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
