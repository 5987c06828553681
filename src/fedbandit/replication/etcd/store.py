"""How a log is stored in etcd's keys.

Every entry is a new revision of one key, and its position is that revision. The key's version counts the entries, so a
missing one is detected. A snapshot is a set of chunks that becomes visible when the manifest names it.

Invariant: the history is compacted only up to the position of a committed manifest.
"""

import asyncio
import hashlib
import math
import time
from collections.abc import AsyncGenerator
from contextlib import closing
from dataclasses import dataclass
from typing import Any

import msgspec

from fedbandit.replication.checksums import DamagedDataError, add_checksum, verify_checksum
from fedbandit.replication.etcd.client import CONFLICT_KEY, EtcdClient
from fedbandit.replication.log import Entry, LogUnavailableError, Snapshot, SnapshotInfo

# The prefix is the format version.
ENTRY_KEY = b"1/entry"
MANIFEST_KEY = b"1/manifest"
CHUNK_PREFIX = b"1/chunk/"
BARRIER_PREFIX = b"1/barrier/"
REMOVAL_KEY = b"1/removal"
CONDITIONAL_KEYS = (MANIFEST_KEY, REMOVAL_KEY, CONFLICT_KEY)
"""Written by `compare_and_put`."""
KEY_RANGE = (b"1/", b"10")

# etcd keeps its last 5,000 to 7,000 writes in memory, whatever their size.
CHUNK_BYTES = 64 * 1024
CONCURRENT_CHUNK_COUNT = 8
CHUNK_RETRY_DELAY_S = 0.05
MAX_CHUNK_DELAY_S = 0.2
"""Chunks that commit within this time delay no round noticeably."""


class Manifest(msgspec.Struct, frozen=True):
    position: int
    entry_count: int
    chunk_count: int
    digest: bytes

    def get_chunk_key(self, index: int) -> bytes:
        return b"%s/%s/%d" % (_get_chunk_prefix(self.position), self.digest[:8].hex().encode(), index)


@dataclass(slots=True)
class Cursor:
    """The last item that a follower has received."""

    position: int = -1
    entry_count: int = 0


async def append_record(client: EtcdClient, record: bytes) -> int:
    return int((await client.put(ENTRY_KEY, add_checksum(record))).revision)


async def read_commit_position(client: EtcdClient) -> int:
    last_entry = await client.read(ENTRY_KEY, keys_only=True)
    return last_entry.mod_revision if last_entry else 0


async def has_snapshot(client: EtcdClient) -> bool:
    """A manifest is never deleted, so only its absence needs a quorum."""
    return (await client.read_local(MANIFEST_KEY) or await client.read(MANIFEST_KEY, keys_only=True)) is not None


async def read_snapshot_info(client: EtcdClient) -> SnapshotInfo:
    manifest = await _read_local_manifest(client)
    return SnapshotInfo(manifest.position, (manifest.chunk_count - 1) * CHUNK_BYTES)


async def save_snapshot(client: EtcdClient, snapshot: Snapshot, *, is_repair: bool = False) -> None:
    previous = await client.read(MANIFEST_KEY)
    if previous and _decode_manifest(previous).position >= snapshot.position:
        return
    chunk_count = math.ceil(len(snapshot.state) / CHUNK_BYTES)
    entry_count = await _read_entry_count(client, snapshot.position)
    manifest = Manifest(snapshot.position, entry_count, chunk_count, await _compute_digest(snapshot.state))
    await _put_chunks(client, manifest, snapshot.state)
    value = add_checksum(msgspec.msgpack.encode(manifest))
    older_chunks = (CHUNK_PREFIX, _get_chunk_prefix(snapshot.position))
    if not await client.compare_and_put(MANIFEST_KEY, previous, value, [older_chunks]):
        await save_snapshot(client, snapshot, is_repair=is_repair)  # The other writer may have deleted these chunks.
    elif snapshot.position > 0:
        await client.compact(snapshot.position, is_physical=is_repair)


async def follow(client: EtcdClient, cursor: Cursor) -> AsyncGenerator[Snapshot | Entry]:
    """Yield the items after `cursor` and advance it, until the member stops or its data proves damaged.

    The member must have applied the first snapshot. When etcd 3.4 installs the leader's database, it restarts each open
    watch at its first revision: it repeats events, or reports a compaction of revisions that it has delivered.
    """
    if cursor.position < 0:
        yield await load_snapshot(client, cursor)
    while True:
        with closing(client.watch(ENTRY_KEY, cursor.position + 1)) as watch:
            while not (response := await watch.read()).canceled:
                for event in response.events:
                    if event.kv.mod_revision > cursor.position or event.kv.version > cursor.entry_count:
                        yield decode_entry(event.kv, response.header.revision, cursor)
        if not response.compact_revision:
            raise LogUnavailableError(f"etcd cancelled the watch: {response.cancel_reason}")
        if response.compact_revision > cursor.position:
            yield await load_snapshot(client, cursor)


async def write_barrier(client: EtcdClient, name: str) -> int:
    """Commit a write on behalf of the replica `name`, and return the term in which it was applied."""
    return int((await client.put(BARRIER_PREFIX + name.encode(), b"")).raft_term)


def decode_entry(pair: Any, current_revision: int, cursor: Cursor) -> Entry:
    if pair.version != cursor.entry_count + 1 or not cursor.position < pair.mod_revision <= current_revision:
        raise DamagedDataError(f"the entry after position {cursor.position} is missing")
    entry = Entry(pair.mod_revision, verify_checksum(pair.value, "an entry"))
    cursor.position, cursor.entry_count = entry.position, pair.version
    return entry


async def load_snapshot(client: EtcdClient, cursor: Cursor) -> Snapshot:
    revision = await client.read_local_revision()  # The manifest's own revision has no checksum.
    manifest = await _read_local_manifest(client, revision)  # A manifest precedes the compaction that it permits.
    if manifest.position <= cursor.position:
        raise DamagedDataError(f"the entries after the snapshot at position {manifest.position} were compacted")
    chunks, keys = [], list(map(manifest.get_chunk_key, range(manifest.chunk_count)))
    for start in range(0, len(keys), CONCURRENT_CHUNK_COUNT):
        reads = (client.read_local(key, revision) for key in keys[start : start + CONCURRENT_CHUNK_COUNT])
        chunks += await asyncio.gather(*reads)
    state = b"".join(chunk.value for chunk in chunks if chunk)
    if await _compute_digest(state) != manifest.digest:
        raise DamagedDataError(f"the snapshot at position {manifest.position} fails its checksum")
    cursor.position, cursor.entry_count = manifest.position, manifest.entry_count
    return Snapshot(manifest.position, state)


async def _read_local_manifest(client: EtcdClient, revision: int = 0) -> Manifest:
    if (pair := await client.read_local(MANIFEST_KEY, revision)) is None:
        raise DamagedDataError("the snapshot manifest is missing")
    return _decode_manifest(pair)


async def _put_chunks(client: EtcdClient, manifest: Manifest, state: bytes) -> None:
    """Entries queue behind the chunks, so as few are in flight as fill the links. A slow disk takes many at once."""
    start, window_size, min_duration_s, may_resume = 0, 1, math.inf, True
    while start < manifest.chunk_count:
        indexes = range(manifest.chunk_count)[start : start + window_size]
        chunks = {manifest.get_chunk_key(i): state[i * CHUNK_BYTES : (i + 1) * CHUNK_BYTES] for i in indexes}
        start, start_s = indexes.stop, time.monotonic()
        if may_resume:  # An earlier attempt at this snapshot has stored a prefix.
            stored = await client.read_local(key := manifest.get_chunk_key(indexes[0]))
            if may_resume := stored is not None and stored.value == chunks[key]:
                continue
        await asyncio.gather(*(_put_chunk(client, key, value) for key, value in chunks.items()))
        min_duration_s = min(min_duration_s, duration_s := time.monotonic() - start_s)
        is_queueing = duration_s > max(MAX_CHUNK_DELAY_S, 1.5 * min_duration_s)
        window_size = max(1, window_size // 2) if is_queueing else min(window_size + 1, CONCURRENT_CHUNK_COUNT)


async def _put_chunk(client: EtcdClient, key: bytes, value: bytes) -> None:
    """Retry after a leader change. Only a complete snapshot deletes the chunks of abandoned ones."""
    deadline_s = time.monotonic() + client.timeout_s
    while True:
        try:
            await client.put(key, value)
            return
        except LogUnavailableError:
            if time.monotonic() >= deadline_s:
                raise
        await asyncio.sleep(CHUNK_RETRY_DELAY_S)


async def _read_entry_count(client: EtcdClient, position: int) -> int:
    last_entry = await client.read_local(ENTRY_KEY, position) if position > 0 else None
    return last_entry.version if last_entry else 0


async def _compute_digest(state: bytes) -> bytes:
    return (await asyncio.to_thread(hashlib.sha256, state)).digest()


def _decode_manifest(pair: Any) -> Manifest:
    return msgspec.msgpack.decode(verify_checksum(pair.value, "the snapshot manifest"), type=Manifest)


def _get_chunk_prefix(position: int) -> bytes:
    return b"%s%020d" % (CHUNK_PREFIX, position)
