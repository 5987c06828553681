"""The admin client tells a hung replica from a slow request."""

import http.server
import ssl
import threading

import pytest

from fedbandit.admin import client, watchdog
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.replication import certificates
from fedbandit.server.routes import HEALTH_PATH


class Handler(http.server.BaseHTTPRequestHandler):
    """A healthy server answers a request only after two probes. A hung one reads and answers nothing."""

    def do_GET(self):
        if self.server.is_hung:
            self.server.is_closed.wait()
            return
        if self.path == HEALTH_PATH:
            self.server.probes.release()
        elif not all(self.server.probes.acquire(timeout=20) for _ in range(2)):
            return
        self.send_response(200)
        self.send_header("content-length", "2")
        self.end_headers()
        self.wfile.write(b"ok")

    def do_POST(self):
        self.do_GET()


@pytest.fixture
def start_replica(tmp_path, monkeypatch):
    monkeypatch.setattr(watchdog, "PROBE_INTERVAL_S", 0.05)
    authority, servers = certificates.create_authority("test"), []
    paths = (tmp_path / "server.crt", tmp_path / "server.key")
    certificates.issue_server_certificate(authority, "replica", ["127.0.0.1"]).save(*paths)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*paths)

    def start_server(*, is_hung):
        servers.append(server := http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.is_hung, server.is_closed, server.probes = is_hung, threading.Event(), threading.Semaphore(0)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = AdminConfig(
            format_version=2,
            replica_urls=(f"https://127.0.0.1:{server.server_port}",),
            ca_certificate=authority.certificate_pem.decode(),
            token="t",
            upload_interval_s=0,
            privacy=PrivacyConfig(epsilon=1.0),
        )
        return client.AdminClient(config, retry_timeout_s=0)

    yield start_server
    for server in servers:
        server.is_closed.set()
        server.shutdown()
        server.server_close()


@pytest.mark.parametrize("body_size", [0, 32_000_000])
def test_request_to_a_hung_replica_ends_with_the_first_failed_probe(start_replica, monkeypatch, body_size):
    monkeypatch.setattr(client, "HEALTH_TIMEOUT_S", 0.2)
    monkeypatch.setattr(client, "MIN_APPLIED_BYTES_PER_S", 1e12)
    with pytest.raises(client.UnavailableError, match="neither the request nor a health probe"):
        start_replica(is_hung=True).send_request("/request", bytes(body_size) or None)


def test_slow_request_outlasts_the_retry_timeout_while_probes_succeed(start_replica):
    assert start_replica(is_hung=False).send_request("/request") == b"ok"
