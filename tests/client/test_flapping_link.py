"""A real store and replica, on a link that ends every connection after a fixed number of bytes."""

import multiprocessing.connection
import random
import socket
import socketserver
import threading
import zlib
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.server.local_cluster import LocalCluster
from tests.client.test_transport import QuietServer
from tests.coordinator.live import create_test_deployment
from tests.waiting import wait_until


@contextmanager
def run_proxy(replica_url, bytes_per_connection):
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            remaining_count = bytes_per_connection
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


def draw_catalogue(offer_count, seed=0):
    source = random.Random(seed)
    words = [source.randbytes(4).hex() for _ in range(400)]
    names = (" ".join(source.sample(words, 7)) for _ in range(offer_count))
    return Catalogue(tuple(Offer(f"offer-{index}", name=name) for index, name in enumerate(names)))


@pytest.mark.parametrize(("offer_count", "bytes_per_connection"), [(1_000, 12_000), (5_000, 80_000)])
def test_catalogue_arrives_although_it_exceeds_the_bytes_of_one_connection(tmp_path, offer_count, bytes_per_connection):
    """80,000 bytes take 10 s at 64 kbit/s."""
    catalogue = draw_catalogue(offer_count)
    assert len(zlib.compress(encode_message(catalogue))) > bytes_per_connection
    deployment = create_test_deployment(tmp_path, store_count=1, catalogue=catalogue)
    config = deployment.store_configs["store-0"]
    with (
        LocalCluster(deployment.replica_config_paths),
        run_proxy(config.replica_urls[0], bytes_per_connection) as url,
        StoreClient(replace(config, replica_urls=(url,), catalogue=Catalogue()), tmp_path / "state") as store,
    ):
        wait_until(lambda: store.get_status().view_version)
        assert len(store.get_ranking()) == offer_count
