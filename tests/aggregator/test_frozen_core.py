"""An aggregator replica whose core is frozen while its ingress worker runs."""

import contextlib
import time
from types import SimpleNamespace

import psutil
import pytest

from fedbandit.aggregator.deployment import AGGREGATOR_COMMAND, create_aggregator_deployment
from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.coordinator.aggregation.driver import CohortDriver
from fedbandit.protocol.aggregation import BATCH_PATH
from fedbandit.server.deployment import ClusterOptions
from fedbandit.server.local_cluster import LocalCluster
from tests.expected_failures import guard_setup
from tests.waiting import TIMEOUT_S, wait_until

REQUEST_TIMEOUT_S = 3.0
MAX_WAIT_S = 4 * REQUEST_TIMEOUT_S


def test_driver_sends_no_large_batch_to_a_frozen_core(tmp_path):
    def record_request(url, path, body, *arguments):
        paths.append(path)
        assert path != BATCH_PATH or core.status() != psutil.STATUS_STOPPED
        return post_request(url, path, body, *arguments)

    deployment = create_aggregator_deployment(tmp_path / "aggregator", ClusterOptions(replica_count=1, worker_count=1))
    group_commit = SimpleNamespace(replicated=SimpleNamespace(machine=None))
    driver, paths = CohortDriver(group_commit, SimpleNamespace(memo_key="", link=deployment.link)), []
    post_request, driver._transport.post = driver._transport.post, record_request
    with LocalCluster(deployment.replica_config_paths, AGGREGATOR_COMMAND) as cluster:
        core = psutil.Process(cluster.get_pid(0))
        core.suspend()
        try:
            wait_until(lambda: core.status() == psutil.STATUS_STOPPED)
            with pytest.raises(TransportError):
                driver._post_request(BATCH_PATH, bytes(2_000_000))
        finally:
            core.resume()

        def has_sent_batch():
            with contextlib.suppress(TransportError):
                driver._post_request(BATCH_PATH, bytes(2_000_000))
            return BATCH_PATH in paths

        wait_until(has_sent_batch)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the allowance for a large body needs no progress")
def test_large_batch_to_a_frozen_core_ends_within_four_timeouts(tmp_path):
    """The core freezes after the driver's probe."""
    deployment = create_aggregator_deployment(tmp_path / "aggregator", ClusterOptions(replica_count=1, worker_count=1))
    url = deployment.link.replica_urls[0]
    with contextlib.ExitStack() as stack:
        with guard_setup():
            cluster = stack.enter_context(LocalCluster(deployment.replica_config_paths, AGGREGATOR_COMMAND))
            transport = stack.enter_context(contextlib.closing(HttpsTransport(deployment.link)))
            # The next request reuses this connection, so no slow handshake can end it.
            assert transport.post(url, BATCH_PATH, b"\xc1", TIMEOUT_S, lambda: None)[0] == 400
        core = psutil.Process(cluster.get_pid(0))
        core.suspend()
        stack.callback(core.resume)
        deadline_s = time.monotonic() + MAX_WAIT_S

        def check_deadline():
            assert time.monotonic() < deadline_s, f"the request is still open after {MAX_WAIT_S} s"

        with contextlib.suppress(TransportError):
            transport.post(url, BATCH_PATH, bytes(2_000_000), REQUEST_TIMEOUT_S, check_deadline)
