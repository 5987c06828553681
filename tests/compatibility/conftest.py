"""Copies of what the releases stored (see build_fixture.py). On any date, the campaign resumes where it stopped."""

import contextlib
import json
import re
import socket
import tarfile
import time
from pathlib import Path

import pytest

from fedbandit.aggregator.deployment import AGGREGATOR_COMMAND
from fedbandit.protocol.clock import Clock
from fedbandit.server.deployment import find_free_ports, find_replica_configs
from fedbandit.server.local_cluster import LocalCluster
from tests.admin.harness import Chain
from tests.client.harness import SnapshotClient


class ReleasedChain(Chain):
    """`expected` holds what the release read from the same files."""

    def __init__(self, directory):
        self.directory = directory
        self.expected = json.loads((directory / "expected.json").read_bytes())
        self.clock = Clock(scale=self.expected["time_s"] / time.time())
        for path in find_replica_configs(directory):
            path.write_text(path.read_text().replace("clock_scale = 1.0", f"clock_scale = {self.clock.scale!r}"))
        self.cluster = LocalCluster(find_replica_configs(directory))

    def open_store(self, store_id, **options):
        """An upgrade leaves the files in place, so the store must not take the extracted ones for a copy."""
        return SnapshotClient.open(self.get_store_path(store_id), clock=self.clock, **options)

    def run_aggregator(self):
        if self.directory.name != "sqlite":
            return contextlib.nullcontext()
        return LocalCluster(find_replica_configs(self.directory.parent / "aggregator"), AGGREGATOR_COMMAND)


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def release_version(request):
    return request.param


@pytest.fixture(params=["etcd", "sqlite"])
def released_files(request, release_version, tmp_path):
    """Three etcd replicas under local privacy, or one SQLite replica with an aggregator."""
    with tarfile.open(Path(__file__).with_name(f"release-{release_version}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    https_ports = {port: str(find_free_ports(1)) for port in ("1920", "1930")}  # SQLite's logs hold no address.
    for path in tmp_path.rglob("*.toml"):
        path.write_text(re.sub(r"(?<=[ :])19[23]0\b", lambda match: https_ports[match[0]], path.read_text()))
    return ReleasedChain(tmp_path / request.param)


@pytest.fixture
def released_chain(released_files):
    """etcd's data holds its members' ports, so concurrent tests take turns. The lock is an abstract socket address."""
    with socket.socket(socket.AF_UNIX) as lock:
        while released_files.directory.name == "etcd":
            with contextlib.suppress(OSError):
                lock.bind("\0fedbandit-released-ports")
                break
            time.sleep(0.1)
        yield released_files
