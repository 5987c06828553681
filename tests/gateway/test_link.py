"""What a real replica accepts on its gateway_port, and what a real gateway passes on."""

import contextlib
import random
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psutil
import pytest

from fedbandit.admin.client import AdminClient
from fedbandit.coordinator.admin.schema import CHANGES_PATH, ChangeRequest
from fedbandit.coordinator.operator_changes.changes import SetGateway, UpdateOffers
from fedbandit.coordinator.serving.store_api import StoreRequest
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import PREVIOUS_PATH_PREFIX, RESERVE_PATH, UPLOAD_PATH, UploadReply, ViewReply
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.server.core_link import MAX_FORWARDED_HOLD_COUNT
from fedbandit.server.gateway.messages import LINK_FORMAT, MAX_FRAME_BYTES, Grant, Hello, RelayedRequest
from fedbandit.server.hold_messages import HoldQuery, HoldReport, Renewal, Revision
from fedbandit.server.http import HttpRequest, Response, generate_token, hash_token
from fedbandit.server.local_cluster import LocalCluster
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH
from tests.coordinator.harness import CATALOGUE, seal_increment
from tests.coordinator.live import TIMEOUT_S, create_test_deployment
from tests.gateway.harness import create_gateway_client, request_once, run_gateways
from tests.waiting import wait_until

PAUSE = msgspec.json.encode(ChangeRequest("pause", UpdateOffers((CATALOGUE.offers[0].offer_id,), is_paused=True)))


@pytest.fixture(scope="module")
def system(tmp_path_factory):
    deployment = create_test_deployment(tmp_path_factory.mktemp("deployment"))
    with LocalCluster(deployment.replica_config_paths) as cluster, run_gateways(deployment) as gateways:
        yield deployment, gateways
        cluster.check_running()
        assert b"ingress worker" not in deployment.replica_config_paths[0].with_name("serve.log").read_bytes()


class Link:
    def __init__(self, connection):
        self.connection, self._file = connection, connection.makefile("rb")

    def send_messages(self, *messages):
        self.send_frame(encode_message([(1, message) for message in messages]))

    def send_frame(self, frame):
        self.connection.sendall(len(frame).to_bytes(4) + frame)

    def read_until(self, is_expected):
        while True:
            frame = self._file.read(int.from_bytes(self._file.read(4)))
            for message in msgspec.msgpack.decode(frame, type=list[tuple[int, Response] | Grant]):
                if is_expected(message):
                    return message
                assert message.window is not None, message

    def read_refusal(self):
        return self.read_until(lambda message: message.window is None).refusal

    def read_response(self):
        return self.read_until(lambda message: isinstance(message, tuple))[1]


def connect_if_listening(address):
    """A replica opens a new gateway_port at its next reload of replica.toml. A ready gateway may use another one."""
    with contextlib.suppress(ConnectionRefusedError):
        return socket.create_connection((address.host, address.port), TIMEOUT_S)
    return None


@contextlib.contextmanager
def open_link(system, *, is_granted=True):
    config = system[1].configs[0]
    context, address = ssl.create_default_context(cafile=config.ca_path), config.replicas[0]
    plain = wait_until(lambda: connect_if_listening(address), lambda: f"{address} refuses connections")
    with context.wrap_socket(plain, server_hostname=address.host) as connection:
        link = Link(connection)
        if is_granted:
            link.send_messages(Hello(LINK_FORMAT, config.token, "1.0", 0, relays_tokens=True))
            link.read_until(lambda grant: grant.window)
        yield link


def test_upload_and_download_pass_through_the_gateway(system):
    client = create_gateway_client(*system)
    sealed = seal_increment("store-0", 1)
    first, second = client.exchange(sealed), client.exchange(sealed)
    assert isinstance(first, UploadReply) and first.acknowledgement == second.acknowledgement
    assert client.download("store-0").ledger.merged_count == 1


def test_store_of_the_previous_release_gets_a_whole_catalogue(system):
    body = encode_message(["store-1", [b"", b""]])
    status, content = create_gateway_client(*system).post(f"{PREVIOUS_PATH_PREFIX}view", "store-1", body)
    view = decode_message(content, ViewReply).view
    assert status == 200 and view.catalogue and view.store_urls is None


def test_refusals_pass_through_the_gateway(system):
    client = create_gateway_client(*system)
    assert decode_message(client.post(UPLOAD_PATH, "store-1", b"\x91")[1], Refusal).code is RefusalCode.MALFORMED
    assert client.post("/v4/view", "store-2", encode_message(["store-1", []]))[0] == 401


def test_gateway_has_no_admin_api(system):
    headers = {"Authorization": f"Bearer {system[0].admin_config.token}"}
    assert request_once(create_gateway_client(*system), "POST", CHANGES_PATH, PAUSE, headers)[0] == 404


def test_link_carries_no_operator_change_and_no_parsed_request(system):
    admin_hash = hash_token(system[0].admin_config.token)
    for message in (HttpRequest("POST", CHANGES_PATH, "", admin_hash, PAUSE), StoreRequest("store-1", b"", None, None)):
        with open_link(system) as link:
            link.send_messages(message)
            assert "invalid frame" in link.read_refusal()
    with open_link(system) as link:
        link.send_messages(RelayedRequest(CHANGES_PATH, admin_hash, PAUSE))
        assert link.read_response().status == 404
    assert AdminClient(system[0].admin_config).get_status().active_offer_count == len(CATALOGUE.offers)


@pytest.mark.parametrize(
    ("messages", "expected_text"),
    [
        ([Hello(LINK_FORMAT, generate_token(), "1.0", 0)], "unknown or revoked"),
        ([Hello(LINK_FORMAT + 1, generate_token(), "1.0", 0)], "link_format is 2"),
        ([HoldQuery(Revision(1, 0, 0), [], False)], "starts with one Hello"),
        (
            [Hello(LINK_FORMAT, generate_token(), "1.0", 0), HoldQuery(Revision(1, 0, 0), [], False)],
            "waits for a Grant",
        ),
        ([RelayedRequest(RESERVE_PATH, bytes(32), bytes(2_000))], "the limit is 2000"),
    ],
)
def test_link_without_a_grant_is_refused(system, messages, expected_text):
    with open_link(system, is_granted=False) as link:
        link.send_messages(*messages)
        assert expected_text in link.read_refusal()


def test_hash_of_a_token_from_a_backup_is_no_credential(system):
    token, body = system[0].store_configs["store-1"].token, encode_message(["store-1", []])
    with open_link(system) as link:
        link.send_messages(RelayedRequest("/v4/view", hash_token(token), body))
        assert link.read_response().status == 401
        link.send_messages(RelayedRequest("/v4/view", hash_token(token), body, token=token))
        assert link.read_response().status == 200
    with open_link(system, is_granted=False) as link:
        link.send_messages(Hello(LINK_FORMAT, system[1].configs[0].token, "0.4.0", 0))
        assert link.read_until(lambda _: True).window is None


def test_no_response_follows_from_a_state_that_has_revoked_the_gateway(tmp_path):
    deployment = create_test_deployment(tmp_path, store_count=1)
    token, admin = deployment.store_configs["store-0"].token, AdminClient(deployment.admin_config)
    download = RelayedRequest("/v4/view", hash_token(token), encode_message(["store-0", []]), token=token)
    with LocalCluster(deployment.replica_config_paths), run_gateways(deployment) as gateways:
        config = gateways.configs[0]
        for _ in range(5):
            admin.submit_change(SetGateway(config.name, Gateway(config.url, hash_token(config.token))))
            change_count = admin.get_position().number
            with open_link((deployment, gateways)) as link, ThreadPoolExecutor() as executor:
                executor.submit(admin.submit_change, SetGateway(config.name, None))
                link.send_messages(download)
                while isinstance(reply := link.read_until(lambda x: isinstance(x, tuple) or not x.window), tuple):
                    assert decode_message(reply[1].body, ViewReply).view.witness.change_count == change_count
                    link.send_messages(download)


def test_large_frame_is_refused_at_its_header(system):
    with open_link(system) as link:
        link.connection.sendall((MAX_FRAME_BYTES + 1).to_bytes(4))
        assert f"the limit is {MAX_FRAME_BYTES}" in link.read_refusal()


@pytest.mark.parametrize(
    ("messages", "expected_text"),
    [
        (
            [RelayedRequest("/v4/view", bytes(32), encode_message(["store-1", []]))] * (MAX_CORE_QUEUE_LENGTH + 100),
            "open requests",
        ),
        ([HoldQuery(Revision(1, 0, 0), [], False)] * 2, "one open query"),
        ([HoldQuery(Revision(1, 0, 0), [], False, {b"": [Renewal("", b"")] * 2_001})], "2000 renewals"),
    ],
)
def test_requests_beyond_every_window_end_the_link(system, messages, expected_text):
    with open_link(system) as link:
        link.send_messages(*messages)
        assert expected_text in link.read_refusal()


def test_invalid_groups_end_their_holds(system):
    groups = [b"", b"\xc1", encode_message([["no segment", False], [], 0])]
    with open_link(system) as link:
        link.send_messages(HoldQuery(Revision(1, -(2**62), 0), groups, False, {groups[2]: [Renewal("none", b"")]}))
        assert all(group.has_ended for group in decode_message(link.read_response().body, HoldReport).groups)


def test_mutated_frames_get_a_response_or_a_refusal(system):
    random_source, token = random.Random(0), system[0].store_configs["store-3"].token
    query = HoldQuery(Revision(1, 0, 0), [encode_message([["segment-0", False], [b"tag", b"", 2], 0])], False)
    download = RelayedRequest(
        "/v4/view", hash_token(token), encode_message(["store-3", [b"", b"", 2], "1.0", [1, 1, 1]]), token=token
    )
    for message in [query, download] * 25:
        frame = bytearray(encode_message([(1, message)]))
        frame[random_source.randrange(1, len(frame))] = random_source.randrange(256)
        with open_link(system) as link:
            link.send_frame(frame)
            assert link.read_until(lambda each: isinstance(each, tuple) or each.window is None)


def test_core_divides_the_holds_between_all_links_and_its_queue_only_between_busy_ones(system):
    with open_link(system) as link, open_link(system), open_link(system):  # And the real gateway's link.
        grant = link.read_until(lambda grant: grant.window.hold_count == MAX_FORWARDED_HOLD_COUNT // 4)
    assert grant.window.request_count == MAX_CORE_QUEUE_LENGTH


@contextlib.contextmanager
def pause_etcd(cluster):
    """A download from the first replica needs a quorum read, so it then stays open at the core."""
    (etcd,) = (each for each in psutil.Process(cluster.get_pid(0)).children(recursive=True) if each.name() == "etcd")
    etcd.suspend()
    try:
        yield
    finally:
        etcd.resume()


@pytest.mark.slow
def test_core_divides_its_queue_between_the_links(tmp_path):
    deployment = create_test_deployment(tmp_path, replica_count=3, election_timeout_s=2.0)
    download = RelayedRequest("/v4/view", bytes(32), encode_message(["store-1", []]))
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(deployment.replica_config_paths))
        system = deployment, stack.enter_context(run_gateways(deployment))
        idle_link, *busy_links = (stack.enter_context(open_link(system)) for _ in range(5))
        # An eighth of the queue is busy only among at least four links, and the real gateway may use another replica.
        stack.enter_context(open_link(system))
        stack.enter_context(pause_etcd(cluster))
        for link in busy_links:
            link.send_messages(*[download] * (MAX_CORE_QUEUE_LENGTH // 8))
        for link in busy_links:
            link.read_until(lambda grant: grant.window.request_count == MAX_CORE_QUEUE_LENGTH // 4)
        idle_link.read_until(lambda grant: grant.window.request_count == MAX_CORE_QUEUE_LENGTH // 5)

        for link in busy_links[2:]:
            link.connection.shutdown(socket.SHUT_RDWR)
        busy_links[0].send_messages(RelayedRequest(RESERVE_PATH, bytes(32), b""))
        busy_links[0].read_response()
        counts = [busy_links[0].read_until(lambda _: True).window.request_count for _ in range(4)]
    assert counts[-1] == MAX_CORE_QUEUE_LENGTH // 2


def test_core_forgets_a_link_as_soon_as_it_closes(system):
    """Otherwise `status --wait` would take a gateway that has just been restarted for connected."""
    with open_link(system) as link:
        with open_link(system) as other:
            link.read_until(lambda grant: grant.window.hold_count == -(-MAX_FORWARDED_HOLD_COUNT // 3))
            other.connection.shutdown(socket.SHUT_RDWR)
        link.send_messages(RelayedRequest(RESERVE_PATH, bytes(32), b""))
        link.read_response()
        counts = [link.read_until(lambda _: True).window.hold_count for _ in range(4)]
    assert counts[-1] >= MAX_FORWARDED_HOLD_COUNT // 2
