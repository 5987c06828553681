"""Asks every replica for its own status."""

import functools
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from fedbandit.admin.client import RETRY_DELAY_S, AdminClient, UnavailableError, decode_body
from fedbandit.coordinator.admin.schema import REPLICA_PATH, ReplicaStatus
from fedbandit.server.routes import READY_PATH

PROBE_TIMEOUT_S = 5.0


@dataclass(frozen=True)
class ReplicaReport:
    url: str
    status: ReplicaStatus | None
    error: str | None = None

    @property
    def is_available(self) -> bool:
        return self.status is not None and self.status.is_available


def probe_replicas(client: AdminClient) -> list[ReplicaReport]:
    with ThreadPoolExecutor(len(client.config.replica_urls)) as executor:
        return list(executor.map(functools.partial(_probe_replica, client), client.config.replica_urls))


def wait_for_replicas(client: AdminClient, timeout_s: float) -> list[ReplicaReport]:
    """Return the reports as soon as every replica is available, or else after `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    reports = probe_replicas(client)
    while not all(report.is_available for report in reports) and time.monotonic() < deadline_s:
        time.sleep(RETRY_DELAY_S)
        reports = probe_replicas(client)
    return reports


def _probe_replica(client: AdminClient, url: str) -> ReplicaReport:
    send_request = functools.partial(client.send_to_replica, url, timeout_s=PROBE_TIMEOUT_S)
    try:
        try:
            content = send_request(REPLICA_PATH)
        except UnavailableError:
            # A replica without its state cannot check the token. Its readiness probe says what it waits for.
            send_request(READY_PATH)
            content = send_request(REPLICA_PATH)
    except UnavailableError as error:
        return ReplicaReport(url, None, str(error))
    return ReplicaReport(url, decode_body(content, ReplicaStatus))
