"""A leader whose path loses large packets still sends heartbeats and answers small probes."""

import asyncio
import glob
import os
import re
import shutil
import subprocess
from contextlib import ExitStack, closing, suppress
from functools import cache, partial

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
        self.stalled_targets = set()
        self.listen_ports = {name: (self.find_port(), self.find_port()) for name in self.members}

    def get_configuration(self, name):
        peer_port, control_port = self.listen_ports[name]
        return replace(super().get_configuration(name), listen_peer_port=peer_port, listen_control_port=control_port)

    def is_lossy(self, lossy_name, target_name, source_port):
        """`ss` filters in the kernel. psutil would parse the machine's whole socket table, which can take seconds."""
        if lossy_name == target_name:
            return True
        command = ["ss", "-Htne", "src", f":{source_port}", "dst", self.host]
        links = {f"socket:[{inode}]" for inode in re.findall(r"ino:(\d+)", subprocess.check_output(command, text=True))}
        for process in [self.processes[lossy_name], *self.get_etcd_processes(lossy_name)]:
            for path in glob.glob(f"/proc/{process.pid}/fd/*"):
                with suppress(OSError):
                    if os.readlink(path) in links:
                        return True
        return False

    async def relay_connection(self, name, port, reader, writer):
        @cache
        def start_lookup(lossy_name):
            """Once per connection and in a thread, because the other connections' heartbeats share this loop."""
            source_port = writer.get_extra_info("peername")[1]
            return asyncio.create_task(asyncio.to_thread(self.is_lossy, lossy_name, name, source_port))

        async def forward_packets(source, destination):
            with closing(destination):
                is_stalled = False
                while data := await source.read(65_536):
                    if not is_stalled and len(data) > MAX_PACKET_BYTES and self.lossy_name is not None:
                        is_stalled = await start_lookup(self.lossy_name)
                    if is_stalled:
                        self.stalled_targets.add(name)
                    else:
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
    assert cluster.stalled_targets - {leader}, "no connection from the leader was stalled"
    cluster.lossy_name = None
    cluster.assert_acknowledged_records()


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("ss"), reason="needs ss")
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
