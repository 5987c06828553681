"""Bad requests to a real replica get a clear refusal and change nothing."""

import asyncio
import contextlib
import json
import multiprocessing.connection
import os
import re
import signal
import socket
import ssl
import typing
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from fedbandit.coordinator.admin.schema import CHANGES_PATH, METRICS_PATH, ChangeRequest
from fedbandit.coordinator.admin.tokens import derive_token
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import compute_digest
from fedbandit.protocol.limits import MAX_REQUEST_BYTES
from fedbandit.protocol.messages import (
    HEARTBEAT,
    RESERVE_PATH,
    UPLOAD_PATH,
    VIEW_PATH,
    Hold,
    ReserveRequest,
    UploadReply,
    UploadRequest,
    ViewRequest,
)
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.view import KnownSections, compute_tag
from fedbandit.server.channel import Channel
from fedbandit.server.children import run_child
from fedbandit.server.config import load_replica_config
from fedbandit.server.http import hash_token
from fedbandit.server.ingress import (
    MAX_AUTHORIZED_BODY_BYTES,
    MAX_REQUESTS_PER_TOKEN,
    WORKER_NAME,
    Heartbeat,
    IngressSettings,
)
from fedbandit.server.local_cluster import ClusterError, LocalCluster
from tests.coordinator.harness import CATALOGUE, seal_increment
from tests.coordinator.live import ReplicaClient, create_test_deployment
from tests.waiting import wait_until

RESERVATION = encode_message(ReserveRequest("store-0", 1, compute_digest(b""), 100))


@pytest.fixture(scope="module", params=[10, 60], ids=["granian-tls", "tls-relay"])
def handshake_timeout_s(request):
    return request.param


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, handshake_timeout_s):
    deployment = create_test_deployment(tmp_path_factory.mktemp("deployment"))
    (path,) = deployment.replica_config_paths
    path.write_text(f"handshake_timeout_s = {handshake_timeout_s}\n{path.read_text()}")
    return deployment


@pytest.fixture(scope="module")
def cluster(deployment):
    with LocalCluster(deployment.replica_config_paths) as cluster:
        yield cluster


@pytest.fixture
def client(deployment, cluster):
    return ReplicaClient(deployment)


def check_refusal(client, response, expected_code, expected_message):
    status, body = response
    refusal = decode_message(body, Refusal)
    assert (status, refusal.code, refusal.ledger) == (expected_code.http_status, expected_code, None)
    assert expected_message in refusal.message
    assert client.download("store-0").ledger.granted_sequence == 0


@pytest.mark.parametrize(
    ("path", "body", "expected_message"),
    [
        (RESERVE_PATH, b"", "invalid ReserveRequest"),
        (RESERVE_PATH, RESERVATION[:-1], "truncated"),
        (RESERVE_PATH, b'{"store_id": "store-0"}', "invalid ReserveRequest"),
        (RESERVE_PATH, encode_message(ReserveRequest("store-0", 1, compute_digest(b""), -5)), ">= 1"),
        (RESERVE_PATH, b"\x91" * MAX_REQUEST_BYTES, "invalid ReserveRequest"),
        (UPLOAD_PATH, encode_message(UploadRequest("store-0", b"\x00", KnownSections())), "invalid Increment"),
    ],
    ids=["empty", "truncated", "json", "negative-cost", "nested", "not-an-increment"],
)
def test_malformed_body_is_refused(client, path, body, expected_message):
    check_refusal(client, client.post(path, "store-0", body), RefusalCode.MALFORMED, expected_message)


@pytest.mark.parametrize(
    ("method", "headers", "expected_code", "expected_message"),
    [
        ("POST", {"Content-Length": str(MAX_REQUEST_BYTES + 1)}, RefusalCode.TOO_LARGE, "the limit is 131072"),
        ("GET", {}, RefusalCode.MALFORMED, "takes POST"),
    ],
)
def test_request_is_refused_before_its_body_arrives(client, method, headers, expected_code, expected_message):
    response = client.send(method, RESERVE_PATH, None, client.get_headers("store-0") | headers)
    check_refusal(client, response, expected_code, expected_message)


def send_chunks(client, path, body, headers):
    """`http.client` sends an iterable as chunks. A server that refuses the request stops reading them."""
    chunks = [body[start : start + 50_000] for start in range(0, len(body), 50_000)]
    with client.connect() as connection:
        with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            connection.request("POST", path, chunks, headers)
        response = connection.getresponse()
        return response.status, response.read()


def test_store_can_send_a_chunked_body_up_to_the_limit(client):
    client.download("store-0")
    headers, body = client.get_headers("store-0"), encode_message(ViewRequest("store-0", KnownSections()))
    assert send_chunks(client, VIEW_PATH, body, headers)[0] == 200
    check_refusal(client, send_chunks(client, VIEW_PATH, bytes(MAX_REQUEST_BYTES), headers), RefusalCode.MALFORMED, "")
    response = send_chunks(client, VIEW_PATH, bytes(MAX_REQUEST_BYTES + 1), headers)
    check_refusal(client, response, RefusalCode.TOO_LARGE, "the limit is 131072")


@pytest.mark.parametrize(
    ("length", "is_admin", "expected_status"),
    [
        (1_000, True, 200),
        (MAX_REQUEST_BYTES + 1, False, 401),
        (MAX_AUTHORIZED_BODY_BYTES, True, 200),
        (MAX_AUTHORIZED_BODY_BYTES + 1, True, 413),
    ],
)
def test_operator_can_send_a_chunked_body_up_to_the_limit(client, length, is_admin, expected_status):
    client.download("store-0")
    change = UpdateOffers((CATALOGUE.offers[0].offer_id,), is_paused=True)
    body = msgspec.json.encode(ChangeRequest("chunked", change, is_dry_run=True)).rjust(length)
    headers = {"Authorization": f"Bearer {client.deployment.admin_config.token if is_admin else 'wrong'}"}
    assert send_chunks(client, CHANGES_PATH, body, headers)[0] == expected_status


@pytest.mark.parametrize("token_kind", ["none", "empty", "unknown", "other-store", "admin", "not-ascii"])
def test_wrong_token_is_refused(client, token_kind):
    headers = {
        "none": {},
        "empty": {"Authorization": "Bearer "},
        "unknown": {"Authorization": "Bearer 0123456789abcdef"},
        "other-store": client.get_headers("store-1"),
        "admin": {"Authorization": f"Bearer {client.deployment.admin_config.token}"},
        "not-ascii": {"Authorization": "Bearer \xe9\xff"},
    }[token_kind]
    check_refusal(client, client.send("POST", RESERVE_PATH, RESERVATION, headers), RefusalCode.UNAUTHENTICATED, "token")


def test_unknown_path_is_refused_in_json(client):
    status, body = client.send("POST", "/v1/reserve", None, {})
    assert (status, json.loads(body)["code"]) == (404, "not_found")


def test_probes_need_no_token(client):
    assert client.send("GET", "/healthz", None, {}) == (200, b"ok\n")
    assert client.send("GET", "/readyz", None, {}) == (200, b"ready: leader\n")


@pytest.mark.parametrize("path", ["/healthz", "/readyz"])
def test_head_has_the_headers_of_get_and_no_body(client, path):
    with client.connect() as connection:
        lengths = []
        for method in ("HEAD", "GET"):  # A body after the first response would corrupt the second.
            connection.request(method, path)
            response = connection.getresponse()
            assert (response.status, bool(response.read())) == (200, method == "GET")
            lengths.append(response.getheader("content-length"))
    assert lengths[0] in (None, lengths[1])


@pytest.mark.slow
def test_handshake_may_take_as_long_as_its_configured_timeout(client, handshake_timeout_s):
    context = ssl.create_default_context(cadata=client.deployment.admin_config.ca_certificate)
    with client.connect() as connection, socket.create_connection((connection.host, connection.port)) as stream:
        is_closed = bool(multiprocessing.connection.wait([stream], 25))
        assert is_closed == (handshake_timeout_s < 25)
        if is_closed:
            return
        connection.sock = context.wrap_socket(stream, server_hostname=connection.host)
        connection.request("GET", "/healthz")
        assert connection.getresponse().status == 200


def test_tls_1_2_is_refused(client):
    context = ssl.create_default_context(cadata=client.deployment.admin_config.ca_certificate)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with (
        client.connect() as connection,
        socket.create_connection((connection.host, connection.port)) as stream,
        pytest.raises((ssl.SSLError, ConnectionError)),
    ):
        context.wrap_socket(stream, server_hostname=connection.host)


def test_stalled_bodies_block_no_request(client):
    with contextlib.ExitStack() as stack:
        for _ in range(3 * MAX_REQUESTS_PER_TOKEN):
            connection = stack.enter_context(client.connect())
            connection.request("POST", RESERVE_PATH, None, client.get_headers("store-2") | {"Content-Length": "10"})
        assert isinstance(client.exchange(seal_increment("store-2", 1)), UploadReply)
    assert isinstance(client.exchange(seal_increment("store-2", 2)), UploadReply)


def test_flood_exhausts_only_its_own_token_limit(cluster, client):
    def start_download(store_id):
        connection = stack.enter_context(client.connect())
        body = encode_message(ViewRequest(store_id, KnownSections()))
        connection.request("POST", VIEW_PATH, body, client.get_headers(store_id))
        return connection

    def read_refusal_count():
        token = derive_token(hash_token(client.deployment.admin_config.token), "metrics")
        _, body = client.send("GET", METRICS_PATH, None, {"Authorization": f"Bearer {token}"})
        return float(re.search(r'responses_total{status="503"} (.*)', body.decode())[1])

    initial_count = read_refusal_count()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(MAX_REQUESTS_PER_TOKEN + 1) as executor:
        os.kill(cluster.get_pid(0), signal.SIGSTOP)  # Keeps the forwarded requests open.
        try:
            flood = [executor.submit(start_download("store-3").getresponse) for _ in range(MAX_REQUESTS_PER_TOKEN + 1)]
            other = start_download("store-4")
            wait_until(lambda: any(future.done() for future in flood))
        finally:
            os.kill(cluster.get_pid(0), signal.SIGCONT)
        responses = [future.result() for future in flood]
        assert other.getresponse().status == 200
    assert [response.getheader("Retry-After") for response in responses if response.status != 200] == ["1"]
    wait_until(lambda: read_refusal_count() > initial_count)


def test_exiting_worker_closes_its_connections_without_a_response(tmp_path):
    def send_request():
        with contextlib.suppress(ConnectionRefusedError):
            connection.request("POST", RESERVE_PATH, RESERVATION, client.get_headers("store-0"))
            return True
        connection.close()

    async def close_channel_with_an_open_request():
        requests = asyncio.Queue()
        channel = Channel(typing.Any, requests.put_nowait)
        async with run_child(WORKER_NAME, IngressSettings(listener, Coordinator.parsers_name, 1), channel) as process:
            await asyncio.to_thread(wait_until, send_request)
            while (await requests.get())[1][0] == Heartbeat.__struct_config__.tag:
                pass  # A heartbeat.
            channel.close()
            assert await asyncio.to_thread(process.wait) == 0

    client = ReplicaClient(create_test_deployment(tmp_path))
    listener = load_replica_config(client.deployment.replica_config_paths[0]).listener
    with client.connect() as connection:
        asyncio.run(close_channel_with_an_open_request())
        with pytest.raises(ConnectionError):
            connection.getresponse()


def test_second_replica_cannot_share_the_port(client, tmp_path):
    port = int(client.deployment.admin_config.replica_urls[0].rpartition(":")[2])
    cluster = LocalCluster(create_test_deployment(tmp_path, base_port=port).replica_config_paths)
    with contextlib.closing(cluster), pytest.raises(ClusterError, match=r"cannot listen on 127\.0\.0\.1"):
        cluster.start_replica(0)
        wait_until(cluster.check_running)


def test_content_length_with_thousands_of_leading_zeros_is_read(client):
    with client.connect() as connection:
        connection.request(
            "POST", RESERVE_PATH, b"\x91", client.get_headers("store-0") | {"Content-Length": "1".zfill(5_000)}
        )
        response = connection.getresponse()
        check_refusal(client, (response.status, response.read()), RefusalCode.MALFORMED, "invalid ReserveRequest")


def test_heartbeats_precede_the_reply_and_leave_the_connection_usable(client):
    known = KnownSections(compute_tag(client.download("store-9").view.catalogue))
    body = encode_message(ViewRequest("store-9", known, hold=Hold(2, 3, heartbeat_s=1)))
    with client.connect() as connection:
        for _ in range(2):
            connection.request("POST", VIEW_PATH, body, client.get_headers("store-9"))
            content = connection.getresponse().read()
            assert content.startswith(HEARTBEAT) and content.lstrip(HEARTBEAT).startswith((200).to_bytes(2))
