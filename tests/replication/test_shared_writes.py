"""The leader's joining of proposals, on a fake etcd whose writes finish when the test says so."""

import asyncio
from types import SimpleNamespace

from fedbandit.replication.checksums import verify_checksum
from fedbandit.replication.supervisor import shared_writes
from fedbandit.replication.supervisor.messages import Propose


class FakeClient:
    def __init__(self):
        self.writes = asyncio.Queue()

    async def put(self, key, value):
        self.writes.put_nowait((verify_checksum(value, "entry"), is_finished := asyncio.Event()))
        await is_finished.wait()
        return SimpleNamespace(revision=1)


def test_after_a_slow_write_only_one_is_open_and_the_next_has_all_waiting_records():
    async def run():
        client = FakeClient()
        writes = shared_writes.SharedWrites(SimpleNamespace(client=client, epoch=1, is_available=True), None)
        for name in "ab":
            writes.handle_proposal(1, Propose(name, name.encode()))
            await asyncio.sleep(2 * shared_writes.MAX_COLLECTION_S)
        (_, first), (_, second) = await client.writes.get(), await client.writes.get()  # Fast writes overlap.
        await asyncio.sleep(shared_writes.SLOW_WRITE_S)
        first.set()
        await asyncio.sleep(0.01)
        for name in "ac":
            writes.handle_proposal(1, Propose(name, name.encode()))
            await asyncio.sleep(2 * shared_writes.SLOW_COLLECTION_S)
        assert client.writes.empty()
        second.set()
        assert (await client.writes.get())[0] == b"ac"

    asyncio.run(run())
