"""Asks every replica for its own status."""

import functools
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from fedbandit.admin.client import RETRY_DELAY_S, ConfigT, ServiceClient, UnavailableError, decode_body
from fedbandit.protocol.refusals import RefusedError
from fedbandit.server.replica_status import REPLICA_PATH, ReplicaStatus
from fedbandit.server.routes import HEALTH_PATH, READY_PATH

PROBE_TIMEOUT_S = 5.0


@dataclass(frozen=True)
class ReplicaReport:
    url: str
    is_running: bool
    status: ReplicaStatus | None
    error: str | None = None
    clock_lead_s: float = 0.0
    """The replica's clock minus this machine's."""

    @property
    def is_available(self) -> bool:
        return self.status is not None and self.status.is_available


def probe_replicas(client: ServiceClient[ConfigT]) -> list[ReplicaReport]:
    with ThreadPoolExecutor(len(client.config.replica_urls)) as executor:
        return list(executor.map(functools.partial(_probe_replica, client), client.config.replica_urls))


def wait_for_replicas(client: ServiceClient[ConfigT], timeout_s: float) -> list[ReplicaReport]:
    """Return the reports as soon as every replica is available, or else after `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    reports = probe_replicas(client)
    while not all(report.is_available for report in reports) and time.monotonic() < deadline_s:
        time.sleep(RETRY_DELAY_S)
        reports = probe_replicas(client)
    return reports


def _probe_replica(client: ServiceClient[ConfigT], url: str) -> ReplicaReport:
    send_request = functools.partial(client.send_to_replica, url, timeout_s=PROBE_TIMEOUT_S)
    is_running, refusal = False, None
    try:
        try:
            content = send_request(REPLICA_PATH)
        except (UnavailableError, RefusedError) as error:
            refusal = error if isinstance(error, RefusedError) else None
            # A replica without its state cannot check the token, and one that is replaying its log checks it against
            # an earlier token. The readiness probe either says what it waits for, or confirms that it has caught up.
            send_request(HEALTH_PATH)
            is_running = True
            send_request(READY_PATH)
            content = send_request(REPLICA_PATH)
    except UnavailableError as error:
        advice = "" if refusal is None else f". Unless its state is outdated, {refusal}"
        return ReplicaReport(url, is_running, None, f"{error}{advice}")
    status = decode_body(content, ReplicaStatus)
    return ReplicaReport(
        url, True, status, clock_lead_s=0.0 if status.clock_s is None else status.clock_s - time.time()
    )
