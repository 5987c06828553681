"""The demo's end of the fleet: admits launchers, gives each its share of the stores and collects their reports."""

import contextlib
import math
import os
import queue
import secrets
import socket
import ssl
import subprocess
import sys
import threading
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from fedbandit.protocol.errors import FedbanditError, ProtocolError
from fedbandit.replication.certificates import create_authority, issue_server_certificate
from fedbandit.simulation.fleet.channel import (
    SECRET_LENGTH,
    TOKEN_VARIABLE,
    Channel,
    authenticate_channel,
    compute_fingerprint,
)
from fedbandit.simulation.fleet.counters import COUNTERS_DTYPE, Counters
from fedbandit.simulation.fleet.history import StoreHistory
from fedbandit.simulation.fleet.launcher import STORE_ENVIRONMENT
from fedbandit.simulation.fleet.messages import (
    ContextTable,
    Failure,
    LauncherMessage,
    Progress,
    Ready,
    Share,
    Start,
    StorePlan,
    StoreResult,
)

ACCEPT_TIMEOUT_S = 0.5
MAX_STORES_PER_LOCAL_LAUNCHER = 1_000
"""All forks of one process share a kernel lock for reverse page mappings, so more children fork slowly."""


@dataclass
class _Machine:
    channel: Channel
    store_count: int = 0
    is_ready: bool = False
    progress: Progress = field(default_factory=lambda: Progress(b"", 0))
    histories: list[StoreHistory] = field(default_factory=list)


class FleetController(contextlib.AbstractContextManager["FleetController"]):
    def __init__(self, host: str, port: int, directory: Path) -> None:
        """Listen at `host` and `port`, with a new certificate that is saved in `directory`."""
        certificate_path, key_path = directory / "fleet.crt", directory / "fleet.key"
        issue_server_certificate(create_authority("fedbandit demo"), "fleet", [host]).save(certificate_path, key_path)
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.load_cert_chain(certificate_path, key_path)
        self._secret = secrets.token_hex(SECRET_LENGTH // 2)
        self.join_token = (
            f"{self._secret}.{compute_fingerprint(ssl.PEM_cert_to_DER_cert(certificate_path.read_text()))}"
        )
        self._listener = socket.create_server((host, port))
        self._listener.settimeout(ACCEPT_TIMEOUT_S)
        self.host, self.port = host, int(self._listener.getsockname()[1])
        self._local_launchers: list[subprocess.Popen[bytes]] = []
        self._machines: list[_Machine] = []
        self._errors: queue.SimpleQueue[FedbanditError] = queue.SimpleQueue()

    def __exit__(self, *_: object) -> None:
        self._listener.close()
        for machine in self._machines:
            machine.channel.close()
        if not self._machines or not self.is_finished:
            for launcher in self._local_launchers:
                launcher.terminate()
        for launcher in self._local_launchers:
            launcher.wait()

    def start_local_launchers(self, store_count: int) -> None:
        """Start enough launchers on this machine for `store_count` stores, and wait until they have joined."""
        for _ in range(math.ceil(store_count / MAX_STORES_PER_LOCAL_LAUNCHER)):
            launcher = subprocess.Popen(
                [sys.executable, "-P", "-m", "fedbandit", "fleet", self.host, str(self.port)],
                env=os.environ | STORE_ENVIRONMENT | {TOKEN_VARIABLE: self.join_token},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                process_group=0,
            )
            self._local_launchers.append(launcher)
        for _ in self._local_launchers:
            self.accept_launcher()

    def accept_launcher(self) -> str:
        """Wait until one more launcher joins, and return its name."""
        while not (exited := [launcher for launcher in self._local_launchers if launcher.poll() is not None]):
            with contextlib.suppress(TimeoutError):
                if channel := authenticate_channel(self._listener.accept()[0], self._context, self._secret):
                    self._machines.append(_Machine(channel))
                    return channel.peer_name
        raise FedbanditError(f"a launcher exited with code {exited[0].returncode} before it joined")

    def assign_stores(self, plans: Sequence[StorePlan], contexts: ContextTable | None) -> None:
        """Distribute `plans` round-robin to the launchers, which fork them in the background until `is_ready`."""
        self._listener.close()
        for index, machine in enumerate(self._machines):
            share = plans[index :: len(self._machines)]
            machine.store_count = len(share)
            threading.Thread(target=self._send_plans, args=(machine, share, contexts), daemon=True).start()

    def start_campaign(self, start: Start) -> None:
        for machine in self._machines:
            machine.channel.send_message(start)
            threading.Thread(target=self._collect_results, args=(machine,), daemon=True).start()

    def sleep_unless_failed(self, duration_s: float) -> None:
        """Sleep for `duration_s`, but raise a launcher's failure at once."""
        with contextlib.suppress(queue.Empty):
            raise self._errors.get(timeout=duration_s)

    @property
    def is_ready(self) -> bool:
        return all(machine.is_ready for machine in self._machines)

    @property
    def is_finished(self) -> bool:
        return all(0 < machine.store_count == len(machine.histories) for machine in self._machines)

    def get_counters(self) -> Counters:
        return np.frombuffer(b"".join(machine.progress.counters for machine in self._machines), COUNTERS_DTYPE)

    def get_launcher_pss_bytes(self) -> int:
        return sum(machine.progress.launcher_pss_bytes for machine in self._machines)

    def get_histories(self) -> dict[str, StoreHistory]:
        return {history.store_id: history for machine in self._machines for history in machine.histories}

    def _send_plans(self, machine: _Machine, plans: Sequence[StorePlan], contexts: ContextTable | None) -> None:
        launcher_count = len(self._local_launchers) or 1
        try:
            machine.channel.send_message(
                Share(format_version=4, store_count=len(plans), launcher_count=launcher_count, contexts=contexts)
            )
            self._receive_update(machine)  # `Accepted`, or a failed capacity check.
            for plan in plans:
                machine.channel.send_message(plan)
            while not machine.is_ready:
                self._receive_update(machine)
        except FedbanditError as error:
            self._errors.put(error)

    def _collect_results(self, machine: _Machine) -> None:
        try:
            while len(machine.histories) < machine.store_count:
                self._receive_update(machine)
        except FedbanditError as error:
            self._errors.put(error)

    def _receive_update(self, machine: _Machine) -> None:
        match machine.channel.receive_message(LauncherMessage).body:
            case Ready():
                machine.is_ready = True
            case Progress() as progress:
                if len(progress.counters) != machine.store_count * COUNTERS_DTYPE.itemsize:
                    raise ProtocolError(f"{machine.channel.peer_name} sent {len(progress.counters)} bytes of counters")
                machine.progress = progress
            case StoreResult(history):
                machine.histories.append(history)
            case Failure(message):
                raise FedbanditError(f"{machine.channel.peer_name} failed: {message}")
