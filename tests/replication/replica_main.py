"""A replica without a state machine, which a test drives through a Unix socket. Usage: CONFIGURATION_PATH SOCKET."""

import asyncio
import logging
import os
import signal
import socket
import sys
from pathlib import Path

import msgspec
import uvloop

from fedbandit.replication.configuration import ReplicationConfiguration
from fedbandit.replication.lifecycle import open_log
from fedbandit.replication.log import LogUnavailableError, Snapshot
from fedbandit.replication.supervisor import leadership, verification


class Replica:
    """Its state is the list of all (position, record) pairs."""

    def __init__(self, log):
        self.log = log
        self.position = -1
        self.entries = []

    async def follow(self):
        async for item in self.log.follow():
            assert item.position > self.position
            if isinstance(item, Snapshot):
                self.entries = msgspec.json.decode(item.state)
            elif not item.record.startswith(b" "):
                self.entries.append([item.position, item.record.decode()])
            self.position = item.position

    async def append(self, record):
        return await self.log.append(record.encode())

    async def append_padding(self, count, record_bytes):
        """Append records that do not enter the state."""
        for _ in range(count):
            await self.log.append(b" " * record_bytes)

    async def read(self):
        position = await self.log.read_commit_position()
        async with asyncio.timeout(5):
            while self.position < position:
                await asyncio.sleep(0.005)
        return self.entries

    async def save_snapshot(self, state_bytes=0):
        await self.read()
        await self.log.save_snapshot(Snapshot(self.position, msgspec.json.encode(self.entries).ljust(state_bytes)))

    async def get_status(self):
        return self.log.get_status()

    async def handle_connection(self, reader, writer):
        method, *arguments = msgspec.json.decode(await reader.read())
        try:
            reply = {"result": await getattr(self, method)(*arguments)}
        except (LogUnavailableError, TimeoutError) as error:
            reply = {"error": str(error)}
        writer.write(msgspec.json.encode(reply))
        writer.close()


async def serve(configuration_path, socket_name):
    def load_configuration():
        return msgspec.json.decode(configuration_path.read_bytes(), type=ReplicationConfiguration)

    terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
    async with open_log(load_configuration(), lambda: load_configuration().members) as log:
        replica = Replica(log)
        listener = socket.create_server(f"\0{socket_name}", family=socket.AF_UNIX)
        server = await asyncio.start_unix_server(replica.handle_connection, sock=listener)
        follower = asyncio.create_task(replica.follow())
        follower.add_done_callback(lambda _: terminated.set())
        await terminated.wait()
        server.close()
    await follower


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    logging.getLogger("fedbandit.replication.etcd").setLevel(logging.DEBUG)
    if interval_s := os.environ.get("TEST_SCRUB_INTERVAL_S"):
        verification.MIN_SCRUB_INTERVAL_S = verification.MIN_SOURCE_SCRUB_INTERVAL_S = float(interval_s)
    leadership.SLOW_FSYNC_S = float(os.environ.get("TEST_SLOW_FSYNC_S", leadership.SLOW_FSYNC_S))
    uvloop.run(serve(Path(sys.argv[1]), sys.argv[2]))
