"""A leader whose path loses large packets still sends heartbeats and answers small probes."""

import asyncio
import shutil
from contextlib import ExitStack, closing, suppress
from functools import partial

import psutil
import pytest
from msgspec.structs import replace

from fedbandit.replication.log import LogUnavailableError
from tests.replication.cluster import Cluster

MAX_PACKET_BYTES = 1_400


class LossyCluster(Cluster):
    """Every connection passes a proxy. One of `lossy_name` delivers nothing after its first large packet."""

    lossy_name = None

    def __init__(self, directory):
        super().__init__(directory, 5)
        self.listen_ports = {name: (self.find_port(), self.find_port()) for name in self.members}

    def get_configuration(self, name):
        peer_port, control_port = self.listen_ports[name]
        return replace(super().get_configuration(name), listen_peer_port=peer_port, listen_control_port=control_port)

    def is_lossy(self, target_name, source_port):
        if self.lossy_name in (None, target_name):
            return self.lossy_name is not None
        with suppress(psutil.NoSuchProcess):
            processes = [self.processes[self.lossy_name], *self.get_etcd_processes(self.lossy_name)]
            return any(each.laddr.port == source_port for process in processes for each in process.net_connections())
        return False

    async def relay_connection(self, name, port, reader, writer):
        async def forward_packets(source, destination):
            with closing(destination):
                is_stalled, source_port = False, writer.get_extra_info("peername")[1]
                while data := await source.read(65_536):
                    is_stalled = is_stalled or (len(data) > MAX_PACKET_BYTES and self.is_lossy(name, source_port))
                    if not is_stalled:
                        destination.write(data)

        with closing(writer), suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(self.host, port)
            await asyncio.gather(forward_packets(reader, target_writer), forward_packets(target_reader, writer))


def append_without_large_packets_of_leader(cluster):
    cluster.initialize()
    cluster.start(*cluster.members)
    cluster.append("a")
    cluster.assert_acknowledged_records()
    leader = cluster.wait_for_leader()
    killed, *followers = (name for name in cluster.members if name != leader)
    cluster.kill(killed)
    cluster.lossy_name = leader
    with suppress(LogUnavailableError):
        cluster.call(leader, "append_padding", 1, 100 * MAX_PACKET_BYTES)
    cluster.append_padding(followers[0], 1, 100 * MAX_PACKET_BYTES)
    cluster.append(followers[0])
    cluster.lossy_name = None
    cluster.assert_acknowledged_records()


@pytest.mark.slow
def test_healthy_majority_replaces_a_leader_whose_large_packets_are_lost(tmp_path):
    async def run_scenario(cluster):
        with ExitStack() as stack:
            for name, member in cluster.members.items():
                for port, target in zip(
                    (member.peer_port, member.control_port), cluster.listen_ports[name], strict=True
                ):
                    handler = partial(cluster.relay_connection, name, target)
                    stack.enter_context(closing(await asyncio.start_server(handler, member.host, port)))
            await asyncio.to_thread(append_without_large_packets_of_leader, cluster)

    with closing(LossyCluster(tmp_path)) as cluster:
        asyncio.run(run_scenario(cluster))
    shutil.rmtree(tmp_path)
