"""Asks every replica for a view all the time. Stores leave a faulty replica, and would not notice its wrong answers."""

import contextlib
import http.client
import ssl
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import KnownSections
from tests.faults.events import EventWriter
from tests.faults.links import send_recorded_request
from tests.faults.recording import Recorder

PROBE_INTERVAL_S = 0.2
PROBE_TIMEOUT_S = 1.0


class Probes:
    def __init__(self, config: StoreConfig, history_directory: Path) -> None:
        self._config = config
        self._recorder = Recorder(EventWriter(history_directory, time.time(), "probes").write, time.time)
        self._answered_request_times_s = dict.fromkeys(config.replica_urls, 0.0)
        self._is_closed = threading.Event()
        self._threads = [threading.Thread(target=self._probe_replica, args=[url]) for url in config.replica_urls]

    def __enter__(self) -> "Probes":
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_) -> None:
        self._is_closed.set()
        for thread in self._threads:
            thread.join()

    def find_silent_urls(self, since_s: float) -> list[str]:
        """Return the replicas that have served no request that was sent after `since_s`."""
        return [url for url, time_s in self._answered_request_times_s.items() if time_s < since_s]

    def read_readiness(self, replica_url: str) -> str:
        context = ssl.create_default_context(cadata=self._config.ca_certificate)
        connection = http.client.HTTPSConnection(urlsplit(replica_url).netloc, timeout=PROBE_TIMEOUT_S, context=context)
        try:
            with contextlib.closing(connection):
                connection.request("GET", "/readyz")
                return connection.getresponse().read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return repr(error)

    def _probe_replica(self, replica_url: str) -> None:
        body = encode_message(ViewRequest(self._config.store_id, KnownSections()))
        while not self._is_closed.wait(PROBE_INTERVAL_S):
            start_s = time.time()
            if (
                send_recorded_request(self._config, self._recorder, replica_url, VIEW_PATH, body, PROBE_TIMEOUT_S)
                == 200
            ):
                self._answered_request_times_s[replica_url] = start_s
