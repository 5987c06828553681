"""A backup file: one line of JSON that describes and checksums the snapshot that follows it."""

import hashlib
from pathlib import Path

import msgspec

from fedbandit.protocol.errors import InputError

FORMAT_VERSION = 2


class BackupHeader(msgspec.Struct, frozen=True):
    fedbandit_backup_version: int
    cluster_id: str
    sha256: str


def encode_backup(cluster_id: str, snapshot_state: bytes) -> bytes:
    header = BackupHeader(FORMAT_VERSION, cluster_id, hashlib.sha256(snapshot_state).hexdigest())
    return b"\n".join([msgspec.json.encode(header), snapshot_state])


def decode_backup(content: bytes, path: Path) -> tuple[str, bytes]:
    """Return the cluster's ID and the snapshot's state. `path` names the file in errors."""
    encoded_header, _, snapshot_state = content.partition(b"\n")
    try:
        header = msgspec.json.decode(encoded_header, type=BackupHeader)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"{path} is not a file from `fedbandit backup create`") from error
    if header.fedbandit_backup_version != FORMAT_VERSION:
        raise InputError(f"{path} has format version {header.fedbandit_backup_version}; expected {FORMAT_VERSION}")
    if header.sha256 != hashlib.sha256(snapshot_state).hexdigest():
        raise InputError(f"{path} is truncated or damaged: its SHA-256 checksum does not match")
    return header.cluster_id, snapshot_state
