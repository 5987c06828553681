"""Members that reach each other through proxies with a wide-area delay."""

import asyncio
import shutil
from contextlib import ExitStack, closing, suppress
from functools import partial

from msgspec.structs import replace

from fedbandit.replication.etcd.wal import read_raft_state
from tests.replication.cluster import Cluster

ONE_WAY_DELAY_S = 0.06


class ProxiedCluster(Cluster):
    def __init__(self, directory, **settings):
        super().__init__(directory, 3, **settings)
        self.listen_ports = {name: self.find_port() for name in self.members}

    def get_configuration(self, name):
        return replace(super().get_configuration(name), listen_peer_port=self.listen_ports[name])


async def forward_with_delay(reader, writer):
    pending = asyncio.Queue()
    loop = asyncio.get_running_loop()

    async def receive():
        with suppress(OSError):
            while data := await reader.read(65_536):
                pending.put_nowait((loop.time() + ONE_WAY_DELAY_S, data))
        pending.put_nowait(None)

    async def send():
        with closing(writer):
            while item := await pending.get():
                await asyncio.sleep(item[0] - loop.time())
                writer.write(item[1])

    await asyncio.gather(receive(), send())


async def handle_connection(host, port, reader, writer):
    with closing(writer), suppress(OSError, asyncio.CancelledError):
        target_reader, target_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(forward_with_delay(reader, target_writer), forward_with_delay(target_reader, writer))


def restart_follower(cluster):
    """Return the number of terms that its admission took."""
    cluster.initialize()
    cluster.start(*cluster.members)
    cluster.append("a")
    cluster.assert_acknowledged_records()
    leader = cluster.wait_for_leader()
    follower = next(name for name in cluster.members if name != leader)
    cluster.kill(follower)
    previous_term = read_raft_state(cluster.directory / leader / "etcd").term
    cluster.start(follower)
    cluster.assert_acknowledged_records()
    return read_raft_state(cluster.directory / leader / "etcd").term - previous_term


def test_admission_moves_the_leadership_once(tmp_path):
    async def run(cluster):
        with ExitStack() as stack:
            for name, member in cluster.members.items():
                handler = partial(handle_connection, member.host, cluster.listen_ports[name])
                stack.enter_context(closing(await asyncio.start_server(handler, member.host, member.peer_port)))
            return await asyncio.to_thread(restart_follower, cluster)

    cluster = ProxiedCluster(tmp_path, has_stable_leader=True, election_timeout_s=3.0, request_timeout_s=20.0)
    with closing(cluster):
        assert asyncio.run(run(cluster)) == 1, cluster.describe()
    shutil.rmtree(tmp_path)
