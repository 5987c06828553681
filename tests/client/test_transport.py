"""The HTTPS transport and the background thread, against local TLS servers."""

import contextlib
import itertools
import multiprocessing.connection
import socket
import socketserver
import ssl
import subprocess
import sys
import threading
import time
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler

import msgspec
import pytest

from fedbandit import StoreClient
from fedbandit.client.http import https_connection
from fedbandit.client.http.hedging import Stage
from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.database_reader import read_records
from fedbandit.client.storage.records import Table
from fedbandit.client.sync.failover import MIN_SUBSTITUTE_REPLY_COUNT
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.limits import MAX_REPLY_BYTES
from fedbandit.protocol.messages import HEARTBEAT, RESERVE_PATH, UPLOAD_PATH
from fedbandit.replication.certificates import create_authority
from tests.client.harness import TOKEN, Coordinator, FakeLink, FixedPlanner, ManualClock, create_config
from tests.waiting import wait_until


class QuietServer(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def handle_error(self, request, client_address):
        """Most of these tests make the client drop its connection."""


@pytest.fixture
def start_server(tls_files):
    """Start a server that calls `respond(handler)` for each request, and return its port."""
    servers = []

    def start(respond, *, has_tls=True):
        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                respond(self)

            do_CONNECT = do_POST

        server = QuietServer(("127.0.0.1", 0), Handler)
        if has_tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(tls_files.certificate_path, tls_files.key_path)
            server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        servers.append(server)
        return server.server_address[1]

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def frozen_url():
    """The kernel accepts connections, and nothing answers them."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"https://127.0.0.1:{listener.getsockname()[1]}"


@pytest.fixture
def post(tls_files):
    transport = HttpsTransport(create_config(ca_certificate=tls_files.ca_path.read_text()))
    yield lambda url, timeout_s=30: transport.post(url, "/v2/view", b"request", timeout_s, lambda: None)
    transport.close()


def send_reply(handler, status, body):
    handler.wfile.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))


def echo_request(handler):
    send_reply(handler, 200, handler.headers["Authorization"].encode() + handler.body)


def test_request_carries_the_token_and_the_body(start_server, post):
    assert post(f"https://127.0.0.1:{start_server(echo_request)}") == (200, f"Bearer {TOKEN}request".encode())


def test_connection_that_the_replica_closed_is_replaced(start_server, post):
    def respond_and_close(handler):
        echo_request(handler)
        handler.connection.shutdown(socket.SHUT_RDWR)
        is_closed.set()

    is_closed, url = threading.Event(), f"https://127.0.0.1:{start_server(respond_and_close)}"
    first_reply = post(url)
    wait_until(is_closed.is_set)
    assert post(url) == first_reply


def test_untrusted_certificate_is_refused(start_server):
    transport = HttpsTransport(create_config(ca_certificate=create_authority("other").certificate_pem.decode()))
    with pytest.raises(TransportError, match="CERTIFICATE_VERIFY_FAILED"):
        transport.post(f"https://127.0.0.1:{start_server(echo_request)}", "/", b"", 30, lambda: None)


def test_invalid_ca_certificate_leaves_no_state(tmp_path):
    with pytest.raises(ConfigurationError, match="ca_certificate"):
        StoreClient(create_config(ca_certificate="text"), tmp_path / "state")
    assert not (tmp_path / "state").exists()


@pytest.mark.parametrize(
    ("reply", "expected_error"),
    [
        (b"", "closed connection"),
        (b"garbage\r\n\r\n", "garbage"),
        (b"HTTP/1.1 200 OK\r\nContent-Length: 99999999999999\r\n\r\nabc", "before the end"),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n", "IncompleteRead"),
        (b"HTTP/1.1 200 OK\r\n\r\n" + bytes(MAX_REPLY_BYTES), "exceeds"),
    ],
    ids=["empty", "not HTTP", "truncated", "bad chunk", "too large"],
)
def test_broken_reply_raises_transport_error(start_server, post, reply, expected_error):
    def respond(handler):
        handler.wfile.write(reply)
        handler.close_connection = True

    with pytest.raises(TransportError, match=expected_error):
        post(f"https://127.0.0.1:{start_server(respond)}")


def test_frozen_replica_times_out(post, frozen_url):
    with pytest.raises(TransportError, match="no response"):
        post(frozen_url, timeout_s=0.2)


def test_endless_slow_reply_times_out(start_server, post):
    def send_slowly(handler):
        handler.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
        while True:
            handler.wfile.write(b"x")
            time.sleep(0.02)

    with pytest.raises(TransportError, match=r"slower than|no response"):
        post(f"https://127.0.0.1:{start_server(send_slowly)}", timeout_s=0.3)


def test_proxy_settings(start_server, post, monkeypatch):
    def relay_bytes(handler):
        tunnels.append((handler.path, handler.headers["Proxy-Authorization"]))
        handler.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
        with socket.create_connection(("127.0.0.1", replica_port)) as upstream, suppress(OSError):
            peers = {upstream: handler.connection, handler.connection: upstream}
            while data := (source := multiprocessing.connection.wait(peers)[0]).recv(65536):
                peers[source].sendall(data)

    tunnels, replica_port = [], start_server(echo_request)
    monkeypatch.setenv("https_proxy", f"http://user:p%40ss@127.0.0.1:{start_server(relay_bytes, has_tls=False)}")
    monkeypatch.setenv("no_proxy", "127.0.0.2")
    assert post("https://replica.test")[0] == 200
    with pytest.raises(TransportError, match="refused"):
        post(f"https://127.0.0.2:{replica_port}")
    assert tunnels == [("replica.test:443", "Basic dXNlcjpwQHNz")]


def test_store_fails_over_and_uploads_on_one_connection(start_server, frozen_url, tls_files, tmp_path):
    def respond(handler):
        client_ports[handler.path] = handler.client_address[1]
        send_reply(handler, *coordinator.answer_request(handler.path, handler.body))

    catalogue, client_ports = Catalogue((Offer("apple", outcome_window_s=0),)), {}
    coordinator = Coordinator(ManualClock(), catalogue=catalogue)
    urls = (frozen_url, f"https://127.0.0.1:{start_server(respond)}")
    config = create_config(replica_urls=urls, ca_certificate=tls_files.ca_path.read_text(), catalogue=catalogue)
    with StoreClient(config, tmp_path, planner=FixedPlanner()) as client:
        wait_until(lambda: client.select_offer() and client.get_status().acknowledged_sequence)
    assert client_ports[RESERVE_PATH] == client_ports[UPLOAD_PATH]


def create_hedging_transport(tls_files, urls):
    return closing(HttpsTransport(create_config(replica_urls=urls, ca_certificate=tls_files.ca_path.read_text())))


@pytest.mark.parametrize("fault", ["frozen", "refused", "lost reply"])
def test_another_replica_answers_and_keeps_the_connection(start_server, frozen_url, tls_files, fault):
    def respond(handler):
        send_reply(handler, 200, b"%d" % handler.client_address[1])

    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        port = unused.getsockname()[1] if fault == "refused" else start_server(lambda handler: None)
        urls = (
            frozen_url if fault == "frozen" else f"https://127.0.0.1:{port}",
            f"https://127.0.0.1:{start_server(respond)}",
        )
        with create_hedging_transport(tls_files, urls) as transport:
            first, second = (transport.post(urls[0], "/", b"", 5, lambda: None) for _ in range(2))
    assert first == second and first[0] == 200


def test_requests_return_to_a_replica_that_answers_again(start_server, tls_files):
    def answer_once_recovered(handler):
        if is_recovered.is_set():
            send_reply(handler, 200, b"preferred")
        else:
            is_recovered.wait()

    is_recovered = threading.Event()
    handlers = (answer_once_recovered, lambda handler: send_reply(handler, 200, b"substitute"))
    urls = tuple(f"https://127.0.0.1:{start_server(handler)}" for handler in handlers)
    with create_hedging_transport(tls_files, urls) as transport:
        try:
            assert transport.post(urls[0], "/", b"", 1.0, lambda: None)[1] == b"substitute"
        finally:
            is_recovered.set()
        bodies = [transport.post(urls[0], "/", b"", 60.0, lambda: None)[1] for _ in range(MIN_SUBSTITUTE_REPLY_COUNT)]
    assert bodies == [b"substitute"] * (MIN_SUBSTITUTE_REPLY_COUNT - 1) + [b"preferred"]


def send_heartbeats_and_reply(handler, heartbeat_count, status, body):
    handler.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
    for _ in range(heartbeat_count):
        handler.wfile.write(b"1\r\n%s\r\n" % HEARTBEAT)
        time.sleep(0.1)
    handler.wfile.write(b"%x\r\n%s%s\r\n0\r\n\r\n" % (len(body) + 2, status.to_bytes(2), body))


def test_heartbeats_prevent_hedges_and_the_timeout(start_server, tls_files):
    def respond_late(handler):
        preferences.append(handler.headers["Prefer"])
        send_heartbeats_and_reply(handler, 25, 409, b"late")

    preferences, urls = [], (f"https://127.0.0.1:{start_server(respond_late)}",)
    with create_hedging_transport(tls_files, urls) as transport:
        assert transport.post(urls[0], "/", b"", 2.0, lambda: None) == (409, b"late")
    assert preferences == ["heartbeats"]


@pytest.mark.parametrize("is_streamed", [False, True])
def test_refusal_of_a_hedge_does_not_replace_a_slow_reply(start_server, tls_files, is_streamed):
    def refuse_request(handler):
        if is_streamed:
            send_heartbeats_and_reply(handler, 1, 503, b"")
        else:
            send_reply(handler, 503, b"")
        with suppress(ConnectionResetError):
            handler.rfile.read()
        is_hedge_closed.set()

    def respond_late(handler):
        is_hedge_closed.wait()
        send_reply(handler, 200, b"late")

    is_hedge_closed = threading.Event()
    urls = tuple(f"https://127.0.0.1:{start_server(respond)}" for respond in (respond_late, refuse_request))
    with create_hedging_transport(tls_files, urls) as transport:
        assert transport.post(urls[0], "/", b"", 5, lambda: None) == (200, b"late")


def test_held_request_returns_no_reply_until_one_arrives(start_server, tls_files):
    def respond_late(handler):
        is_released.wait()
        send_reply(handler, 200, bytes(100_000))

    is_released, url = threading.Event(), f"https://127.0.0.1:{start_server(respond_late)}"
    with create_hedging_transport(tls_files, (url,)) as transport:
        transport.send_request(url, "/", b"", 30, lambda: None)
        multiprocessing.connection.wait([transport.get_descriptor()], 1)  # The server's session tickets are no reply.
        assert transport.poll_reply(30, lambda: None) is None
        is_released.set()
        assert wait_until(lambda: transport.poll_reply(30, lambda: None)) == (200, bytes(100_000))


def test_background_thread_survives_an_unexpected_error(coordinator, tmp_path):
    def raise_error(*reply):
        raise RuntimeError("planted")

    link = FakeLink(coordinator, rewrite_reply=raise_error)
    with StoreClient(create_config(), tmp_path, transport=link) as client:
        wait_until(lambda: "planted" in (client.get_status().last_error or ""))
        link.rewrite_reply = None
        wait_until(lambda: client.get_status().view_version)


def test_state_is_saved_while_a_request_waits(tmp_path):
    class StalledTransport:
        def post(self, replica_url, path, body, timeout_s, on_wait):
            is_waiting.set()
            while True:
                on_wait()
                time.sleep(0.02)

        def close(self):
            pass

    def read_blocks():
        return read_records(tmp_path / FILE_NAME, [Table.DECISION_BLOCKS]).tables[Table.DECISION_BLOCKS]

    is_waiting = threading.Event()
    with StoreClient(create_config(), tmp_path, transport=StalledTransport()) as client:
        wait_until(is_waiting.is_set)
        client.select_offer()
        wait_until(lambda: (tmp_path / FILE_NAME).exists() and read_blocks())


def test_name_resolution_does_not_block_the_waiting_callback(monkeypatch, tls_files):
    def resolve_name(*arguments, **options):
        was_called_back.wait()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    was_called_back = threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    transport = HttpsTransport(create_config(ca_certificate=tls_files.ca_path.read_text()))
    with pytest.raises(TransportError, match="name resolution"):
        transport.post("https://localhost", "/", b"", 1.0, was_called_back.set)


def test_open_store_imports_no_module(start_server, tls_files, tmp_path):
    """Loading an extension module reads the disk while it holds the GIL, which stalls decisions."""

    def answer_request(handler):
        send_reply(handler, *coordinator.answer_request(handler.path, handler.body))

    script = """
import sys, time
from fedbandit import StoreClient
from fedbandit.protocol.clock import Clock

class ImportRecorder:
    def find_spec(self, name, path, target):
        if name not in sys.builtin_module_names:
            print(name)

client = StoreClient.open(sys.argv[1], decision_log_path=sys.argv[1] + ".log", clock=Clock(scale=100))
sys.meta_path.insert(0, ImportRecorder())
(client.state_directory / "blocklist.txt").write_text("cr\\xe8me", "utf-8")
while not client.get_status().acknowledged_sequence:
    client.record_outcome(client.select_offers(2)[0].coupon_code, True)
    time.sleep(0.001)
client.close()
"""
    coordinator = Coordinator(ManualClock())
    coordinator.publish_demand()
    urls = (f"https://127.0.0.1:{start_server(answer_request)}",)
    config = create_config(replica_urls=urls, ca_certificate=tls_files.ca_path.read_text(), download_mode="polling")
    (tmp_path / "store.toml").write_bytes(msgspec.toml.encode(config))
    (tmp_path / "state").mkdir()
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path / "store.toml"], timeout=120) == b""


def test_request_sync_does_not_wait_for_an_attempt_from_before_the_link_returned(
    start_server, tls_files, tmp_path, monkeypatch
):
    def answer_later_requests(handler):
        if len(ignored_paths) < 2:
            ignored_paths.append(handler.path)
        else:
            send_reply(handler, *coordinator.answer_request(handler.path, handler.body))

    monkeypatch.setattr("fedbandit.client.sync.failover.Failover.timeout_s", 1e6)
    coordinator, ignored_paths = Coordinator(ManualClock()), []
    url = f"https://127.0.0.1:{start_server(answer_later_requests)}"
    with StoreClient(
        create_config(replica_urls=(url,), ca_certificate=tls_files.ca_path.read_text()), tmp_path
    ) as client:
        wait_until(lambda: ignored_paths)
        client.request_sync()
        wait_until(lambda: len(ignored_paths) == 2)
        client.request_sync()
        wait_until(lambda: client.get_status().view_version)


def test_address_family_that_the_kernel_lacks_is_skipped(start_server, post, monkeypatch):
    port = start_server(lambda handler: handler.send_error(404))
    addresses = socket.getaddrinfo("127.0.0.1", port, type=socket.SOCK_STREAM)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: [(255, *addresses[0][1:]), *addresses])
    assert post(f"https://replica.test:{port}")[0] == 404


def test_buffered_request_makes_progress_while_the_peer_acknowledges_it():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as sender:
        sender.setblocking(False)
        with listener.accept()[0] as receiver:
            with contextlib.suppress(BlockingIOError):
                while True:
                    sender.send(bytes(65_536))
            sent = https_connection.Progress(Stage.WAITING)
            steps = https_connection._report_acknowledgements(sender, itertools.chain([sent], itertools.repeat(None)))
            assert next(steps) == sent
            wait_until(lambda: next(steps) is None)
            assert wait_until(lambda: receiver.recv(1_000_000) and (next(steps) or next(steps))) == sent
