"""A deployment on loopback: its processes, their links, and the product's commands."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from experiments.promise_check.history import (
    AGE_LIMITED_OFFER_ID,
    BUDGET_NANOEPSILON,
    MAX_VIEW_AGE_S,
    PLAIN_OFFER_IDS,
    RECALL_OFFER_IDS,
    HistoryWriter,
    Record,
)
from experiments.promise_check.links import HOST, Link, Relays

PRODUCT_COMMAND = [sys.executable, "-m", "fedbandit"]
PORT_COUNT = 300
RELAY_OFFSET, LINK_OFFSET, GATEWAY_OFFSET, AGGREGATOR_OFFSET, CLIENT_OFFSET = 20, 100, 50, 60, 150
RECOVERY_TIMEOUT_S = 120.0
REPLICA_SETTINGS = "worker_count = 1\nmin_snapshot_interval_bytes = 300000\nmin_block_size = 2\n"
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
ENVIRONMENT |= {"OPENBLAS_NUM_THREADS": "1"}


class Service:
    """A process and its descendants."""

    def __init__(self, name: str, command: list, log_path: Path, link: Link | None = None) -> None:
        self.name, self.command, self.log_path, self.link = name, command, log_path, link or Link()
        self.environment, self.process = ENVIRONMENT, None

    def start_process(self) -> None:
        """In the caller's session, a paused process would get SIGHUP when the caller's shell exits."""
        with self.log_path.open("ab") as log:
            command = list(map(str, self.command))
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=self.environment, start_new_session=True
            )

    def list_processes(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.process is not None and self.process.poll() is None:
                root = psutil.Process(self.process.pid)
                return [root, *root.children(recursive=True)]
        return []

    def send_signal(self, signal_number: int) -> list[psutil.Process]:
        for member in (members := self.list_processes()):
            with contextlib.suppress(psutil.NoSuchProcess):
                member.send_signal(signal_number)
        return members

    def kill_process(self) -> None:
        self.send_signal(signal.SIGSTOP)  # A supervisor would otherwise start a child that the next call misses.
        members = self.send_signal(signal.SIGKILL)
        if self.process is not None:
            self.process.wait()
        for member in members:
            with contextlib.suppress(psutil.NoSuchProcess):
                while member.status() != psutil.STATUS_ZOMBIE:
                    time.sleep(0.01)

    def stop_process(self) -> int:
        self.process.terminate()
        return self.process.wait(90)

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        self.send_signal(signal.SIGSTOP)
        try:
            time.sleep(0.1)
            yield
        finally:
            self.send_signal(signal.SIGCONT)


class Replica(Service):
    """Its relays listen only while it runs, because a restore takes an accepted connection for a running replica."""

    def __init__(self, chain: "Chain", index: int) -> None:
        self.directory, self.port = chain.directory / f"replica-{index + 1}", chain.port + 3 * index
        self.config_path, self._relays = self.directory / "replica.toml", chain.relays
        super().__init__(self.directory.name, [*PRODUCT_COMMAND, "serve", self.config_path], self.directory / "log")
        lines = f"listen_peer_port = {self.port + 1 + RELAY_OFFSET}\n"
        lines += f"listen_control_port = {self.port + 2 + RELAY_OFFSET}\n"
        text = self.config_path.read_text().replace("[replication]\n", f"[replication]\n{lines}")
        self.config_path.write_text(REPLICA_SETTINGS + text)

    def start_process(self) -> None:
        super().start_process()
        for port in (self.port + 1, self.port + 2):
            self._relays.open_relay(self.link, HOST, port, port + RELAY_OFFSET)

    def kill_process(self) -> None:
        super().kill_process()
        for port in (self.port + 1, self.port + 2):
            self._relays.close_relay(port)

    def list_source_ports(self) -> set[int]:
        ports = set()
        for member in self.list_processes():
            with contextlib.suppress(psutil.Error):
                ports |= {connection.laddr.port for connection in member.net_connections("tcp4")}
        return ports


class Client(Service):
    """`options` are those of `clients`. A lineage is a state directory, until it is replaced."""

    def __init__(self, chain: "Chain", name: str, store_id: str, role: str, **options) -> None:
        self.directory = chain.directory / "stores" / name
        self.directory.mkdir(exist_ok=True)
        super().__init__(name, [], self.directory / "log")
        self.store_id, self.role, self.state_directory = store_id, role, self.directory / "state"
        self.options = chain.client_options | options | {"name": name, "store_id": store_id, "role": role}
        self.options |= {"lineage": name, "config_path": str(self.directory / "store.toml")}
        self.options |= {"state_path": str(self.directory / "terminal.sqlite3")}
        self._history_directory, self.port = chain.history_directory, chain.allocate_port()
        if role == "terminal":
            chain.relays.open_relay(self.link, "127.0.0.1", self.port, options["port"])
            self.options["port"] = self.port
        else:
            chain.relays.open_relay(self.link, HOST, self.port, None)
            self.environment = ENVIRONMENT | {"HTTPS_PROXY": f"http://{HOST}:{self.port}"}

    def start_process(self) -> None:
        """Return once it handles signals."""
        self.command = [sys.executable, "-m", "experiments.promise_check.clients", json.dumps(self.options)]
        start_ns = time.time_ns()
        super().start_process()

        def is_ready() -> bool:
            paths = self._history_directory.glob(f"{self.process.pid}-*")
            paths = [path for path in paths if int(path.stem.partition("-")[2]) > start_ns]
            return any('"ready"' in path.read_text() for path in paths)

        if not wait_until(is_ready, 60):
            raise RuntimeError(f"{self.name} has not started within 60 s; see {self.log_path}")

    def read_status(self) -> Record:
        path = max(self._history_directory.glob(f"{self.process.pid}-*"))
        lines = (line for line in reversed(path.read_text().splitlines()[:-1]) if '"kind": "status"' in line)
        return Record(**json.loads(next(lines)))


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(0.2)
    return True


class Chain:
    """Each store has its own segment, so a view's checksum covers exactly that store's merged increments."""

    def __init__(self, directory: Path, port: int, planted_bug: str | None) -> None:
        self.directory, self.history_directory, self.port = directory / "chain", directory / "history", port
        self.history_directory.mkdir(parents=True)
        self.writer, self.relays = HistoryWriter(self.history_directory), Relays(range(port, port + PORT_COUNT))
        self.drain_path, self._free_ports = directory / "drain", iter(range(port + CLIENT_OFFSET, port + PORT_COUNT))
        self.client_options = {"history_directory": str(self.history_directory), "drain_path": str(self.drain_path)}
        self.client_options["planted_bug"] = planted_bug
        self.replicas: list[Replica] = []
        self.gateways: list[Service] = []
        self.aggregators: list[Service] = []
        self.clients: list[Client] = []

    def allocate_port(self) -> int:
        return next(self._free_ports)

    def run_command(self, *arguments, check: bool = False) -> subprocess.CompletedProcess:
        command, directory = [*PRODUCT_COMMAND, *map(str, arguments)], self.directory
        directory = directory if directory.exists() else directory.parent
        result = subprocess.run(command, cwd=directory, env=ENVIRONMENT, capture_output=True, text=True)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} failed: {result.stderr}")
        return result

    def start_coordinator(self, store_ids: list[str], replica_count: int, is_distributed: bool) -> None:
        parent = self.directory.parent
        (parent / "stores.csv").write_text("store_id,segment\n" + "".join(f"{each},{each}\n" for each in store_ids))
        rows = "".join(f"{each},{each},1,1,\n" for each in PLAIN_OFFER_IDS + RECALL_OFFER_IDS)
        rows += f"{AGE_LIMITED_OFFER_ID},{AGE_LIMITED_OFFER_ID},1,1,{MAX_VIEW_AGE_S}\n"
        (parent / "offers.csv").write_text(f"offer_id,name,value,outcome_window_s,max_view_age_s\n{rows}")
        options = ["--stores=stores.csv", "--offers=offers.csv", f"--host={HOST}", f"--replicas={replica_count}"]
        options += [f"--port={self.port}", "--upload-interval=1", f"--epsilon={BUDGET_NANOEPSILON // 10**9}"]
        if is_distributed:
            port = self.port + AGGREGATOR_OFFSET
            self.run_command("aggregator", "init", "aggregator", "--replicas=1", f"--port={port}", check=True)
            command = [*PRODUCT_COMMAND, "aggregator", "serve", parent / "aggregator/replica-1/replica.toml"]
            self.aggregators.append(Service("aggregator", command, parent / "aggregator/log"))
            options.append("--aggregator=aggregator/link.toml")
        self.run_command("init", self.directory, *options, check=True)
        self._admin = tomllib.loads((self.directory / "admin.toml").read_text())
        self._tls_context = ssl.create_default_context(cadata=self._admin["ca_certificate"])
        self.replicas = [Replica(self, index) for index in range(replica_count)]
        for service in self.aggregators + self.replicas:
            service.start_process()
        self.wait_for_replicas()

    def get_gateway_url(self, index: int) -> str:
        return f"https://{HOST}:{self.port + GATEWAY_OFFSET + index}"

    def add_gateway(self) -> None:
        name, port = f"gateway-{len(self.gateways)}", self.port + GATEWAY_OFFSET + len(self.gateways)
        self.run_command("gateways", "add", name, f"--host={HOST}", f"--port={port}", check=True)
        path = shutil.copytree(self.directory / "gateways" / name, self.directory / name) / "gateway.toml"
        gateway = Service(name, [*PRODUCT_COMMAND, "gateway", path], path.with_name("log"))

        def insert_relay(match: re.Match) -> str:
            self.relays.open_relay(gateway.link, HOST, relay_port := self.allocate_port(), int(match[1]))
            return f", port = {relay_port}"

        path.write_text("worker_count = 1\n" + re.sub(r", port = (\d+)", insert_relay, path.read_text()))
        self.gateways.append(gateway)
        gateway.start_process()

    def fetch_admin_json(self, replica: Replica, name: str, timeout_s: float = 10.0):
        """Return None unless the status is 200."""
        connection = http.client.HTTPSConnection(HOST, replica.port, timeout=timeout_s, context=self._tls_context)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", f"/admin/v2/{name}", headers={"Authorization": f"Bearer {self._admin['token']}"})
            response = connection.getresponse()
            return json.loads(response.read()) if response.status == 200 else None
        return None

    def wait_for_replicas(self) -> Replica:
        """Return the leader once every replica is available."""
        statuses = []

        def are_available() -> bool:
            statuses[:] = [self.fetch_admin_json(each, "replica", 2.0) or {} for each in self.replicas]
            return all(each.get("is_available") for each in statuses) and any(each["is_leader"] for each in statuses)

        if not wait_until(are_available, RECOVERY_TIMEOUT_S):
            exit_codes = [each.process.poll() for each in self.replicas]
            raise RuntimeError(f"the replicas are unavailable after {RECOVERY_TIMEOUT_S} s: {statuses}, {exit_codes=}")
        return next(replica for replica, status in zip(self.replicas, statuses, strict=True) if status["is_leader"])

    def kill_processes(self) -> None:
        for service in self.clients + self.gateways + self.replicas + self.aggregators:
            service.kill_process()
