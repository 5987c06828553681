"""A real transport and replica, on a link that ends every connection after a fixed number of bytes."""

import multiprocessing.connection
import random
import socket
import socketserver
import threading
from contextlib import closing, contextmanager, suppress
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewReply, ViewRequest
from fedbandit.protocol.view import KnownSections
from fedbandit.server.local_cluster import LocalCluster
from tests.client.test_transport import QuietServer
from tests.coordinator.live import ReplicaClient, create_test_deployment

BYTES_PER_CONNECTION = 80_000
"""10 s at 64 kbit/s."""
MAX_ATTEMPT_COUNT = 10
TOO_LARGE = pytest.mark.xfail(raises=AssertionError, reason="the compressed catalogue exceeds one connection's bytes")


@contextmanager
def run_proxy(replica_url):
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            remaining_count = BYTES_PER_CONNECTION
            with socket.create_connection(("127.0.0.1", urlsplit(replica_url).port)) as upstream:
                while remaining_count:
                    source = multiprocessing.connection.wait([self.request, upstream])[0]
                    if not (chunk := source.recv(remaining_count)):
                        return
                    (upstream if source is self.request else self.request).sendall(chunk)
                    remaining_count -= len(chunk)

    with QuietServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("offer_count", [1_000, pytest.param(5_000, marks=TOO_LARGE)])
def test_catalogue_arrives_although_it_exceeds_the_bytes_of_one_connection(tmp_path, offer_count):
    random_source = random.Random(0)
    words = [random_source.randbytes(4).hex() for _ in range(400)]
    offers = (Offer(f"offer-{index}", name=" ".join(random_source.sample(words, 7))) for index in range(offer_count))
    deployment = create_test_deployment(tmp_path, store_count=1, catalogue=Catalogue(tuple(offers)))
    config, request = deployment.store_configs["store-0"], encode_message(ViewRequest("store-0", KnownSections()))
    catalogues = set()
    with (
        LocalCluster(deployment.replica_config_paths),
        run_proxy(config.replica_urls[0]) as url,
        closing(HttpsTransport(replace(config, replica_urls=(url,)))) as transport,
    ):
        expected = ReplicaClient(deployment).download("store-0").view.catalogue
        for _ in range(MAX_ATTEMPT_COUNT):
            with suppress(TransportError):
                status, body = transport.post(url, VIEW_PATH, request, 60, lambda: None)
                catalogues.add(status == 200 and decode_message(body, ViewReply).view.catalogue)
    assert len(expected) > BYTES_PER_CONNECTION
    has_arrived = expected in catalogues
    assert has_arrived
