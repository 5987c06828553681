"""Checks of a member's database, which has no checksums of its own. Each raises DamagedDataError on proof of damage."""

import asyncio
import hashlib
import os
from contextlib import aclosing, closing
from pathlib import Path
from typing import Any

import msgspec
from aetcd import rpc

from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd import store, wal
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.log import LogUnavailableError


class Barrier(msgspec.Struct, frozen=True):
    """A write that identifies one point of the history on every member, whatever revision it has there."""

    key: bytes
    nonce: bytes


class Fingerprint(msgspec.Struct, frozen=True):
    """Members that applied the same writes to intact databases have equal fingerprints."""

    positions: tuple[int, ...]
    """The barrier's revision, and the position and count of the entries before it."""
    digest: bytes
    """Of every key, with its revisions and version."""


async def write_unique_barrier(client: EtcdClient, name: str) -> tuple[Barrier, int]:
    """Return the barrier and its revision on this member."""
    barrier = Barrier(store.BARRIER_PREFIX + name.encode(), os.urandom(8))
    return barrier, (await client.put(barrier.key, barrier.nonce)).revision


async def find_barrier_revision(client: EtcdClient, barrier: Barrier) -> int:
    pair = await client.read(barrier.key)
    if pair is None or pair.value != barrier.nonce:
        raise LogUnavailableError("its database does not hold the barrier")
    return int(pair.mod_revision)


async def compute_fingerprint(client: EtcdClient, revision: int) -> Fingerprint:
    """The removal is the only value that matters and that `verify_checksums` does not cover."""
    pairs = await client.list_local_keys(store.KEY_RANGE, revision)
    removal = await client.read_local(store.REMOVAL_KEY, revision)
    rows = [(pair.key, pair.create_revision, pair.mod_revision, pair.version) for pair in pairs]
    entry_numbers = [number for row in rows if row[0] == store.ENTRY_KEY for number in row[2:]]
    digest = hashlib.sha256(msgspec.msgpack.encode((rows, removal and removal.value))).digest()
    return Fingerprint((revision, *entry_numbers), digest)


async def verify_checksums(client: EtcdClient) -> None:
    """Read the snapshot and every later entry again."""
    last_entry = await client.read_local(store.ENTRY_KEY)
    if last_entry is None and not await store.has_snapshot(client):
        return
    cursor = store.Cursor()
    try:
        async with aclosing(store.follow(client, cursor)) as items:
            while cursor.position < (last_entry.mod_revision if last_entry else 0):
                # The snapshot's requests have their own timeouts.
                async with asyncio.timeout(client.timeout_s if cursor.position >= 0 else None):
                    await anext(items)
    except TimeoutError:
        raise LogUnavailableError(f"etcd sent no entry after position {cursor.position}") from None


async def verify_against_wal(client: EtcdClient, etcd_directory: Path, barrier: Barrier, revision: int) -> None:
    """Check that the database applied each write before `barrier` once, as far back as it and the WAL both reach.

    A database that skipped or repeated writes in its replay passes its checksums.
    """
    await store.write_barrier(client, "@wal")  # etcd can apply a write before it logs it, but not two.
    requests = map(rpc.PutRequest.FromString, await asyncio.to_thread(wal.read_put_requests, etcd_directory))
    logged = [(request.key, request.value) for request in requests if request.key not in store.CONDITIONAL_KEYS]
    if (barrier.key, barrier.nonce) not in logged:
        raise LogUnavailableError("the WAL does not hold the barrier yet")
    del logged[logged.index((barrier.key, barrier.nonce)) + 1 :]
    pairs = await _read_history(client, revision)
    applied = [(pair.key, pair.value) for pair in pairs if pair.version and pair.key not in store.CONDITIONAL_KEYS]
    count = min(len(logged), len(applied))
    if logged[-count:] != applied[-count:]:
        raise DamagedDataError("the database differs from the writes in its WAL")


async def _read_history(client: EtcdClient, end_revision: int) -> list[Any]:
    """Return the key-value pairs after the compacted revision, up to `end_revision`. A deletion has version 0."""
    start_revision = 1
    while start_revision <= end_revision:
        pairs: list[Any] = []
        with closing(client.watch(store.KEY_RANGE[0], start_revision, store.KEY_RANGE[1])) as watch:
            while not (response := await asyncio.wait_for(watch.read(), client.timeout_s)).canceled:
                pairs += [event.kv for event in response.events]
                if pairs and pairs[-1].mod_revision >= end_revision:
                    return [pair for pair in pairs if pair.mod_revision <= end_revision]
        start_revision = (response.compact_revision or end_revision) + 1
    raise LogUnavailableError(f"etcd no longer has revision {end_revision}")
