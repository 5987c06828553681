"""Sends requests to every replica all the time. Clients leave a faulty replica, and would miss its wrong answers."""

import abc
import contextlib
import functools
import http.client
import random
import ssl
import threading
import time
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from msgspec.structs import replace

from fedbandit.client.http.transport import HttpsTransport, TransportError
from fedbandit.protocol.aggregation import BATCH_PATH, AggregatorLink, BatchReply, BatchRequest
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections
from tests.faults import events
from tests.faults.links import send_recorded_request
from tests.faults.recording import Recorder

PROBE_INTERVAL_S = 0.2
PROBE_TIMEOUT_S = 2.0


class Probes(abc.ABC):
    def __init__(self, config: StoreConfig | AggregatorLink, history_directory: Path) -> None:
        self._config = config
        self._writer = events.EventWriter(history_directory, time.time(), "probes")
        self._answered_request_times_s: dict[str, float] = {}
        self._is_closed = threading.Event()
        self._threads: list[threading.Thread] = []
        self._removed_urls: set[str] = set()

    def __enter__(self) -> Self:
        for url in self._config.replica_urls:
            self.add_url(url)
        return self

    def __exit__(self, *_) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed.set()
        for thread in self._threads:
            thread.join()

    @property
    def replica_urls(self) -> list[str]:
        return [url for url in list(self._answered_request_times_s) if url not in self._removed_urls]

    def add_url(self, url: str) -> None:
        self._answered_request_times_s[url] = 0.0
        self._threads.append(threading.Thread(target=self._probe_replica, args=[url]))
        self._threads[-1].start()

    def remove_url(self, url: str) -> None:
        """It is still probed, but no longer expected to answer."""
        self._removed_urls.add(url)

    def find_silent_urls(self, since_s: float) -> list[str]:
        """Return the replicas that have served no request that was sent after `since_s`."""
        return [url for url in self.replica_urls if self._answered_request_times_s[url] < since_s]

    def read_readiness(self, replica_url: str) -> str:
        context = ssl.create_default_context(cadata=self._config.ca_certificate)
        connection = http.client.HTTPSConnection(urlsplit(replica_url).netloc, timeout=PROBE_TIMEOUT_S, context=context)
        try:
            with contextlib.closing(connection):
                connection.request("GET", "/readyz")
                return connection.getresponse().read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return repr(error)

    @abc.abstractmethod
    def _send_probe(self, replica_url: str) -> bool:
        """Return whether the replica served the request."""

    def _probe_replica(self, replica_url: str) -> None:
        while not self._is_closed.wait(PROBE_INTERVAL_S):
            start_s = time.time()
            if self._send_probe(replica_url):
                self._answered_request_times_s[replica_url] = start_s


class ViewProbes(Probes):
    def __init__(self, config: StoreConfig, history_directory: Path) -> None:
        super().__init__(config, history_directory)
        self._recorder = Recorder(self._writer.write, time.time)

    def _send_probe(self, replica_url: str) -> bool:
        body = encode_message(ViewRequest(self._config.store_id, KnownSections()))
        return send_recorded_request(self._config, self._recorder, replica_url, VIEW_PATH, body, PROBE_TIMEOUT_S) == 200


class BatchProbes(Probes):
    """Reads each new batch from the aggregator, and then the newest or a random earlier one again."""

    batch_count = 0

    def request_batch(self, replica_url: str, request: BatchRequest) -> BatchReply | None:
        with self._open_transport(replica_url) as transport:
            return self._post_request(transport, replica_url, request)

    def _open_transport(self, replica_url: str):
        """Name one replica, because a hedge would hide that it is down."""
        return contextlib.closing(HttpsTransport(replace(self._config, replica_urls=(replica_url,))))

    def _post_request(self, transport: HttpsTransport, replica_url: str, request: BatchRequest) -> BatchReply | None:
        start_s, body = time.time(), encode_message(request)
        with contextlib.suppress(TransportError):
            status, reply = transport.post(replica_url, BATCH_PATH, body, PROBE_TIMEOUT_S, lambda: None)
            if status == 200:
                self._writer.write(events.BatchAnswered(time.time(), start_s, replica_url, request.number, reply))
                return decode_message(reply, BatchReply)
        return None

    def _send_probe(self, replica_url: str) -> bool:
        with self._open_transport(replica_url) as transport:  # A handshake for each batch would fall behind.
            post_request = functools.partial(self._post_request, transport, replica_url)
            while (reply := post_request(BatchRequest(number := self.batch_count + 1))) and reply.memo:
                self.batch_count = max(self.batch_count, number)
            if reply and self.batch_count:
                post_request(BatchRequest(random.choice([self.batch_count, random.randint(1, self.batch_count)])))
        return reply is not None
