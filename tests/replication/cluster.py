"""Real replica processes on loopback ports."""

import asyncio
import mmap
import os
import random
import secrets
import shutil
import socket
import subprocess
import sys
from contextlib import chdir, suppress
from pathlib import Path

import msgspec
import psutil
import pytest

from fedbandit.protocol.files import write_atomically
from fedbandit.replication.certificates import create_authority, issue_peer_certificate, write_bundle
from fedbandit.replication.configuration import Member, ReplicationConfiguration, find_etcd
from fedbandit.replication.etcd.client import EtcdClient
from fedbandit.replication.etcd.process import SOCKET_NAME
from fedbandit.replication.etcd.wal import read_raft_state
from fedbandit.replication.lifecycle import initialize_data_directory
from fedbandit.replication.log import LogUnavailableError
from tests.waiting import wait_for_processes, wait_until

TIMEOUT_S = 120
STABLE_ELECTION_TIMEOUT_S = 2.0
EMPTY_STATE = b"[]"
MAX_INLINE_BUCKET_BYTES = mmap.PAGESIZE // 4
"""bbolt can keep a smaller bucket in memory, where damage to the file does not reach it."""


def retry_until(get_result, describe_failure):
    """Return the first truthy result, retrying through unavailability."""

    def try_once():
        with suppress(LogUnavailableError):
            return get_result()

    return wait_until(try_once, describe_failure)


def write_etcd_wrapper(directory, shell_command):
    """Return an executable that runs `shell_command`, and then the real etcd."""
    path = directory / "etcd-wrapper"
    write_atomically(path, f'#!/bin/sh\n{shell_command}\nexec {find_etcd()} "$@"\n'.encode(), mode=0o755)
    return path


class Deployment:
    """Certificates and configurations. Each has its own loopback address, so that parallel tests share no port."""

    def __init__(self, directory, member_count, **settings):
        self.directory = directory
        self.host = "127.{}.{}.{}".format(*(random.SystemRandom().randrange(1, 255) for _ in range(3)))
        self.settings = {"cluster_id": "test", "grace_period_s": 1.0, "fence_delay_s": 3600.0, **settings}
        self._ports = iter(range(20_000, 32_000))
        self.authority = authority = create_authority("test")
        write_bundle(directory / "ca.pem", [authority.certificate])
        issue_peer_certificate(authority, "peer", [self.host]).save(directory / "peer.pem", directory / "peer.key")
        self.members = {name: self.create_member(name) for name in "abcde"[:member_count]}

    def create_member(self, name):
        return Member(name=name, host=self.host, peer_port=self.find_port(), control_port=self.find_port())

    def get_configuration(self, name):
        return ReplicationConfiguration(
            name=name,
            data_directory=name,
            members=tuple(self.members.values()),
            ca_path="ca.pem",
            certificate_path="peer.pem",
            key_path="peer.key",
            **self.settings,
        ).resolve_paths(self.directory)

    def initialize(self, genesis_state=EMPTY_STATE):
        for name in self.members:
            initialize_data_directory(self.get_configuration(name), genesis_state)

    def find_port(self):
        for port in self._ports:
            with suppress(OSError), socket.create_server((self.host, port)):
                return port
        raise AssertionError("no free port")


class Cluster(Deployment):
    def __init__(self, directory, member_count, *, has_stable_leader=False, **settings):
        """With `has_stable_leader`, other tests' load on the disk and the cores does not move the leadership."""
        super().__init__(directory, member_count, **settings)
        self._environment = {}
        if has_stable_leader:
            self.settings.setdefault("election_timeout_s", STABLE_ELECTION_TIMEOUT_S)
            self._environment["TEST_SLOW_FSYNC_S"] = "inf"
        self.processes = {}
        self.acknowledged = {}
        self._socket_prefix = f"fedbandit-test-{secrets.token_hex(8)}"

    def close(self):
        self.kill(*self.processes)

    def write_configurations(self):
        for name in self.members:
            write_atomically(self.directory / f"{name}.json", msgspec.json.encode(self.get_configuration(name)))

    def start(self, *names):
        self.write_configurations()
        for name in names:
            arguments = [self.directory / f"{name}.json", self._socket_prefix + name]
            with (self.directory / f"{name}.log").open("a") as output:
                self.processes[name] = psutil.Popen(
                    [sys.executable, Path(__file__).with_name("replica_main.py"), *arguments],
                    env=os.environ | self._environment,
                    stdout=output,
                    stderr=subprocess.STDOUT,
                )

    def kill(self, *names):
        """Kill only the Python processes, and wait until their etcd processes have died with them."""
        children = [child for name in names for child in self.get_etcd_processes(name)]
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for process in processes:
            process.wait()
        wait_for_processes(children)

    def terminate(self, name):
        process = self.processes.pop(name)
        process.terminate()
        assert process.wait(TIMEOUT_S) == 0, self.read_output(name)

    def get_etcd_processes(self, name):
        with suppress(psutil.NoSuchProcess):
            return [child for child in self.processes[name].children() if child.name() != "timeout"]
        return []

    def call(self, name, method, *arguments, timeout_s=20):
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.settimeout(timeout_s)
                connection.connect(f"\0{self._socket_prefix}{name}")
                connection.sendall(msgspec.json.encode([method, *arguments]))
                connection.shutdown(socket.SHUT_WR)
                with connection.makefile("rb") as stream:
                    reply = msgspec.json.decode(stream.read())
        except (OSError, msgspec.DecodeError) as error:
            raise LogUnavailableError(str(error)) from error
        if "error" in reply:
            raise LogUnavailableError(reply["error"])
        return reply["result"]

    def append(self, name, count=1):
        for _ in range(count):
            record = f"record-{secrets.token_hex(8)}"
            position = retry_until(lambda record=record: self.call(name, "append", record), self.describe)
            assert self.acknowledged.setdefault(position, record) == record, f"position {position} was reused"

    def append_padding(self, name, count, record_bytes=1):
        retry_until(lambda: self.call(name, "append_padding", count, record_bytes) is None, self.describe)

    def run_etcd_client(self, name, use_client):
        """Run the coroutine function `use_client` with a client of this replica's etcd member."""

        async def run_client():
            client = EtcdClient(SOCKET_NAME, 60)
            async with asyncio.timeout(TIMEOUT_S):
                while not client.leader_id:
                    await asyncio.sleep(0.01)
                await use_client(client)
            await client.close()

        with chdir(self.directory / name / "etcd-socket"):  # The absolute path can exceed a socket's limit.
            asyncio.run(run_client())

    def save_snapshot(self, name, state_bytes=0):
        retry_until(lambda: self.call(name, "save_snapshot", state_bytes) is None, self.describe)

    def assert_acknowledged_records(self, *names):
        """Every named replica (default: every running one) serves every acknowledged record at its position."""
        for name in names or self.processes:
            expected = dict(self.acknowledged)
            (entries,) = retry_until(lambda name=name: [self.call(name, "read")], self.describe)
            assert expected.items() <= dict(entries).items(), f"{name} lost acknowledged records\n{self.describe()}"

    def assert_unavailable(self, name):
        for arguments in (["read"], ["append", "refused"]):
            with pytest.raises(LogUnavailableError):
                self.call(name, *arguments)

    def read_state(self, name):
        return read_raft_state(self.directory / name / "etcd")

    def wait_for_leader(self):
        def find_leader():
            return next((name for name in self.processes if self.call(name, "get_status")["is_leader"]), None)

        return retry_until(find_leader, self.describe)

    def wait_for_detail(self, name, text):
        retry_until(lambda: text in self.call(name, "get_status")["detail"], self.describe)

    def save_disk(self, name):
        """Copy a data directory, and return a function that restores the copy."""
        copy = self.directory / f"{name}-copy-{secrets.token_hex(4)}"
        subprocess.run(["cp", "--archive", "--sparse=always", self.directory / name, copy], check=True)

        def restore_disk():
            self.wipe_disk(name)
            copy.rename(self.directory / name)

        return restore_disk

    def wipe_disk(self, name):
        shutil.rmtree(self.directory / name)

    def read_output(self, name):
        return (self.directory / f"{name}.log").read_text()

    def describe(self):
        return "\n".join(
            f"--- {path.name}\n{path.read_text()[-3000:]}" for path in sorted(self.directory.glob("*.log"))
        )
