"""Downloads the catalogue in a worker while the background thread waits for the disk and reads no reply.

Invariants:
- Its catalogue only withholds offers, and changes no other state.
- A request starts only at a snapshot of the fixed grid, before that snapshot's work.
"""

import math
from contextlib import suppress
from http import HTTPStatus

from fedbandit.client.http.transport import Transport, TransportError
from fedbandit.client.offers.views import LatestCatalogue
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.version import VERSION
from fedbandit.protocol.view import KnownSections, compute_tag
from fedbandit.protocol.worker import Worker

SLOTS_PER_POLL = 4
POLL_TIMEOUT_REAL_S = 5.0


class RecallPoller:
    """One thread calls its methods. Times are elapsed times."""

    def __init__(self, config: StoreConfig, transport: Transport) -> None:
        """No other thread may use `transport`."""
        self._config, self._transport = config, transport
        self._worker = Worker("fedbandit-recalls")
        self._slot_count = 0
        self._last_download_s = -math.inf
        self._known = KnownSections()
        self.latest_catalogue: LatestCatalogue | None = None

    def record_download(self, now_s: float) -> None:
        self._slot_count, self._last_download_s = 0, now_s

    def count_blocked_slot(self, now_s: float, replica_url: str, *, is_budget_exhausted: bool) -> None:
        """Start a download after `SLOTS_PER_POLL` calls without one."""
        self._slot_count += 1
        is_allowed = now_s >= self._last_download_s + self._config.min_download_interval_s
        if self._slot_count >= SLOTS_PER_POLL and is_allowed and not self._worker.is_busy:
            self.record_download(now_s)
            request = messages.ViewRequest(self._config.store_id, self._known, VERSION, None, is_budget_exhausted)
            self._worker.submit_call(lambda: self._download_catalogue(replica_url, encode_message(request)))

    def close(self) -> None:
        self._worker.submit_call(self._transport.close)
        self._worker.close()

    def _download_catalogue(self, replica_url: str, body: bytes) -> None:
        with suppress(TransportError, ProtocolError):  # The synchronizer's next request reports the fault.
            status, reply = self._transport.post(
                replica_url, messages.VIEW_PATH, body, POLL_TIMEOUT_REAL_S, lambda: None
            )
            if status != HTTPStatus.OK:
                return
            view, latest, known = decode_message(reply, messages.ViewReply).view, self.latest_catalogue, self._known
            if latest is not None and view.version < latest.version:
                return
            if view.catalogue is not None:
                self.latest_catalogue = LatestCatalogue(view.version, decode_message(view.catalogue, Catalogue))
            elif latest is not None:
                self.latest_catalogue = LatestCatalogue(view.version, latest.catalogue)
            self._known = KnownSections(
                known.catalogue_tag if view.catalogue is None else compute_tag(view.catalogue),
                known.estimates_tag if view.estimates is None else compute_tag(view.estimates),
            )
