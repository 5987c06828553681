"""A replica or a gateway that is asked to stop ends its holds gradually, and finishes its open requests."""

import contextlib
import os
import signal
import time

import pytest

from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_HOLD_S
from fedbandit.protocol.messages import VIEW_PATH, Hold, ViewRequest
from fedbandit.protocol.refusals import Refusal
from fedbandit.protocol.view import KnownSections, compute_tag
from fedbandit.server.ingress import DRAINED_HOLDS_PER_S
from fedbandit.server.local_cluster import LocalCluster
from tests.coordinator.live import ReplicaClient, create_test_deployment
from tests.coordinator.test_held_downloads import pause_offer, read_reply
from tests.gateway.harness import create_gateway_client, run_gateways
from tests.waiting import wait_until

STORE_COUNT = 600


@contextlib.contextmanager
def hold_downloads(client, count):
    tag = compute_tag(client.download("store-0").view.catalogue)
    known = KnownSections(tag, catalogue_format=CATALOGUE_FORMAT, served_epoch=1)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(client.connect()) for _ in range(count)]
        for index, connection in enumerate(connections):
            body = encode_message(ViewRequest(f"store-{index}", known, hold=Hold(MAX_HOLD_S, MAX_HOLD_S)))
            connection.request("POST", VIEW_PATH, body, client.get_headers(f"store-{index}"))
        client.download("store-0")
        yield connections


def check_draining(servers, index, client):
    with hold_downloads(client, STORE_COUNT) as connections:
        start_s = time.monotonic()
        os.kill(servers.get_pid(index), signal.SIGTERM)
        for connection in connections:
            response = connection.getresponse()
            refusal = decode_message(response.read(), Refusal)
            assert response.will_close and "stopping" in refusal.message and refusal.retry_after_s
        assert time.monotonic() - start_s > 0.9 * STORE_COUNT / DRAINED_HOLDS_PER_S
    assert wait_until(servers.list_exited_replicas) == [index] and servers._processes[index].returncode == 0
    servers.kill_replica(index)


@pytest.mark.slow
def test_servers_drain_and_a_gateway_keeps_its_holds_without_its_replica(tmp_path):
    deployment = create_test_deployment(tmp_path, replica_count=3, store_count=STORE_COUNT)
    with LocalCluster(deployment.replica_config_paths) as cluster, run_gateways(deployment) as gateways:
        client = create_gateway_client(deployment, gateways)
        with hold_downloads(client, 3) as connections:
            check_draining(cluster, 0, ReplicaClient(deployment))  # The gateway prefers this replica.
            pause_offer(deployment)
            assert all(read_reply(connection).view.patch_part for connection in connections)
        check_draining(gateways, 0, client)
