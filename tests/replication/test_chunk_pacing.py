"""A snapshot's chunks adapt to the link and the disk, and an interrupted snapshot resumes."""

import asyncio
from types import SimpleNamespace

import pytest

from fedbandit.replication.etcd import store
from fedbandit.replication.log import LogUnavailableError, Snapshot

STATE = bytes(range(256)) * (40 * store.CHUNK_BYTES // 256)


class SimulatedClient:
    """Concurrent puts share one fsync, and queue on the link."""

    timeout_s = 0.0

    def __init__(self, monkeypatch, fsync_s, transfer_s):
        self.values, self.time_s, self.fsync_s, self.transfer_s = {}, 0.0, fsync_s, transfer_s
        self.open_count = self.max_open_count = self.put_count = 0
        self.max_put_count = 1_000
        monkeypatch.setattr(store, "time", SimpleNamespace(monotonic=lambda: self.time_s))

    async def put(self, key, value):
        if self.put_count >= self.max_put_count:
            raise LogUnavailableError("timeout")
        self.time_s += self.transfer_s + self.fsync_s * (not self.open_count)
        self.open_count, self.put_count = self.open_count + 1, self.put_count + 1
        self.max_open_count = max(self.max_open_count, self.open_count)
        await asyncio.sleep(0)
        self.values[key], self.open_count = value, self.open_count - 1

    async def read_local(self, key):
        return SimpleNamespace(value=self.values[key]) if key in self.values else None

    read = read_local

    async def compare_and_put(self, key, previous, value, deleted_ranges):
        return True


@pytest.mark.parametrize(
    ("fsync_s", "transfer_s", "expected_count"), [(0.002, 0.001, 8), (1.5, 0.001, 8), (0.002, 1, 2)]
)
def test_few_chunks_are_in_flight_only_on_a_slow_link(monkeypatch, fsync_s, transfer_s, expected_count):
    client = SimulatedClient(monkeypatch, fsync_s, transfer_s)
    asyncio.run(store.save_snapshot(client, Snapshot(0, STATE)))
    assert (client.max_open_count, b"".join(client.values.values())) == (expected_count, STATE)


def test_repeated_genesis_sends_only_the_missing_chunks(monkeypatch):
    client = SimulatedClient(monkeypatch, 0.002, 1)
    client.max_put_count = 25
    with pytest.raises(LogUnavailableError):
        asyncio.run(store.save_snapshot(client, Snapshot(0, STATE)))
    client.max_put_count = 41
    asyncio.run(store.save_snapshot(client, Snapshot(0, STATE)))
    assert b"".join(client.values.values()) == STATE
