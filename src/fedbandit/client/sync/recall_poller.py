"""Downloads the catalogue in a worker while the background thread waits for the disk and reads no reply.

Invariants:
- Its catalogue only withholds offers, and changes no other state.
- A request starts only at a snapshot of the fixed grid, before that snapshot's work.
"""

import copy
import math
from http import HTTPStatus

from fedbandit.client.http.transport import HedgingTransport, Transport, TransportError
from fedbandit.client.offers.view_receiver import ViewReceiver
from fedbandit.client.offers.views import LatestCatalogue
from fedbandit.protocol import messages
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.version import VERSION
from fedbandit.protocol.worker import Worker

SLOTS_PER_POLL = 4
POLL_TIMEOUT_REAL_S = 5.0


class RecallPoller:
    """One thread calls its methods. Times are elapsed times."""

    def __init__(self, config: StoreConfig, transport: Transport) -> None:
        """No other thread may use `transport`."""
        self._config, self._transport = config, transport
        self._worker = Worker("fedbandit-recalls")
        self._slot_count = self._failure_count = 0
        self._last_download_s = -math.inf
        self._receiver: ViewReceiver | None = None
        """A copy of the synchronizer's, which continues until that has a reply again."""
        self.latest_catalogue: LatestCatalogue | None = None

    def record_download(self, now_s: float) -> None:
        self._slot_count, self._last_download_s, self._receiver = 0, now_s, None
        self._failure_count = 0

    def count_blocked_slot(
        self, now_s: float, urls: list[str], receiver: ViewReceiver, *, is_budget_exhausted: bool
    ) -> None:
        """Start a download after `SLOTS_PER_POLL` calls without one. Each failure moves to the next of `urls`."""
        self._slot_count += 1
        is_allowed = now_s >= self._last_download_s + self._config.min_download_interval_s
        if self._slot_count >= SLOTS_PER_POLL and is_allowed and not self._worker.is_busy:
            self._slot_count, self._last_download_s = 0, now_s
            own_receiver = self._receiver = self._receiver or copy.copy(receiver)
            known = own_receiver.build_known_sections()
            body = encode_message(
                messages.ViewRequest(self._config.store_id, known, VERSION, None, is_budget_exhausted)
            )
            index = self._failure_count % len(urls)
            self._worker.submit_call(lambda: self._download_catalogue(urls[index:] + urls[:index], body, own_receiver))

    def close(self) -> None:
        self._worker.submit_call(self._transport.close)
        self._worker.close()

    def _download_catalogue(self, urls: list[str], body: bytes, receiver: ViewReceiver) -> None:
        if isinstance(self._transport, HedgingTransport):
            self._transport.set_spare_urls(urls)
        try:
            status, reply = self._transport.post(urls[0], messages.VIEW_PATH, body, POLL_TIMEOUT_REAL_S, lambda: None)
            if status != HTTPStatus.OK:
                self._failure_count += 1
                return
            view, latest = decode_message(reply, messages.ViewReply).view, self.latest_catalogue
            if latest is not None and view.version < latest.version:
                return
            if (allowed := receiver.receive_view(view, 0.0).allowed_catalogue) is not None:
                self.latest_catalogue = LatestCatalogue(view.version, allowed)
        except (TransportError, ProtocolError):  # The synchronizer's next request reports the fault.
            self._failure_count += 1
            receiver.record_lost_reply()
