"""A store's link: the real HTTPS transport behind injected faults and crashes."""

import contextlib
import os
import random
import signal
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable

import msgspec
import numpy as np

from fedbandit.client.http.transport import HEARTBEAT_REPLY, HttpsTransport, TransportError
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import RESEND_PATH, RESERVE_PATH, UPLOAD_PATH, VIEW_PATH, ViewReply
from fedbandit.protocol.store_config import StoreConfig
from tests.faults.controls import CrashStep, LinkFault
from tests.faults.recording import Recorder

FAULT_PROBABILITY = 0.4
"""For each request and each link fault that is switched on, except DOWN."""
MAX_DELAY_S = 1.0
MAX_REORDER_DELAY_S = 6.0
STALL_S = 3.0
COPY_TIMEOUT_S = 10.0
WAIT_INTERVAL_S = 0.2
MAX_CRASH_DELAY_S = 0.003
"""About the duration of the transaction that follows a noise draw or an acknowledgement."""

_STEP_BEFORE = {
    RESERVE_PATH: CrashStep.BEFORE_RESERVE,
    UPLOAD_PATH: CrashStep.BEFORE_UPLOAD,
    RESEND_PATH: CrashStep.BEFORE_UPLOAD,
}
_STEP_AFTER = {
    RESERVE_PATH: CrashStep.AFTER_RESERVE,
    UPLOAD_PATH: CrashStep.AFTER_UPLOAD,
    RESEND_PATH: CrashStep.AFTER_UPLOAD,
}


class FaultyTransport:
    def __init__(self, config: StoreConfig, control: np.void, recorder: Recorder, random_source: random.Random) -> None:
        self._config = config
        self._control = control
        self._recorder = recorder
        self._random = random_source
        self._transport = HttpsTransport(config)
        self._earlier_replies = defaultdict(lambda: deque(maxlen=8))
        self._held_exchange_id: int | None = None

    def post(self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], None]):
        if path == RESERVE_PATH and time.time() < self._control["hold_until_s"]:
            self._control["is_held"] = True
            self._transport.close()
            raise TransportError("the link is down until the storm")
        exchange_id = self._recorder.record_request(replica_url, path, body, is_from_client=True)
        status = None
        try:
            self.crash_at(_STEP_BEFORE.get(path))
            faults = self._inject_request_faults(replica_url, path, body, on_wait)
            received = self._transport.post(replica_url, path, body, timeout_s, on_wait)
            status, reply = self._inject_reply_faults(exchange_id, path, received, faults, on_wait)
        finally:
            self._recorder.record_return(exchange_id, status)
        if status == 200:
            self.crash_at(_STEP_AFTER.get(path))
            if path in (UPLOAD_PATH, RESEND_PATH):
                self.crash_soon_at(CrashStep.DURING_ACKNOWLEDGEMENT)
        return status, reply

    def send_request(self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], None]):
        self._held_exchange_id = self._recorder.record_request(replica_url, path, body, is_from_client=True)
        with self._close_on_error():
            self._inject_request_faults(replica_url, path, body, on_wait)
            self._transport.send_request(replica_url, path, body, timeout_s, on_wait)

    def poll_reply(self, timeout_s: float, on_wait: Callable[[], None]):
        """The faults of a held reply are those of the time at which it arrives."""
        with self._close_on_error():
            if (received := self._transport.poll_reply(timeout_s, on_wait)) is None:
                return None
            if received == HEARTBEAT_REPLY:
                return None if self._draw_faults() & (LinkFault.DOWN | LinkFault.LOST_REPLIES) else received
            reply = self._inject_reply_faults(self._held_exchange_id, VIEW_PATH, received, self._draw_faults(), on_wait)
        held_s = decode_message(reply[1], ViewReply).held_s if reply[0] == 200 else 0.0
        self._recorder.record_return(self._held_exchange_id, reply[0], held_s)
        self._held_exchange_id = None
        return reply

    def set_spare_urls(self, urls: list[str]) -> None:
        self._transport.set_spare_urls(urls)

    def get_reply_url(self) -> str:
        return self._transport.get_reply_url()

    def get_descriptor(self) -> int:
        return self._transport.get_descriptor()

    def close(self) -> None:
        self._transport.close()
        if self._held_exchange_id is not None:
            self._recorder.record_return(self._held_exchange_id, None)
            self._held_exchange_id = None

    @contextlib.contextmanager
    def _close_on_error(self):
        try:
            yield
        except TransportError:
            self.close()
            raise

    def crash_at(self, step: CrashStep | None) -> None:
        if self._control["crash_step"] == step:
            self._crash()

    def crash_soon_at(self, step: CrashStep) -> None:
        if self._control["crash_step"] == step:
            threading.Timer(self._random.uniform(0, MAX_CRASH_DELAY_S), self._crash).start()

    def _crash(self) -> None:
        self._control["crash_step"] = CrashStep.NONE
        os.kill(os.getpid(), signal.SIGKILL)

    def _inject_request_faults(self, replica_url, path, body, on_wait) -> LinkFault:
        faults = self._draw_faults()
        if LinkFault.STALLED in faults:
            _wait(STALL_S, on_wait)
        if LinkFault.DELAYED_REQUESTS in faults:
            _wait(self._random.uniform(0, MAX_DELAY_S), on_wait)
        if faults & (LinkFault.REORDERED_REQUESTS | LinkFault.DUPLICATED_REQUESTS):
            self._send_copy(replica_url, path, body, MAX_REORDER_DELAY_S * self._random.random() ** 3)
        if LinkFault.TWO_REPLICAS in faults:
            urls = self._config.replica_urls
            self._send_copy(self._random.choice([url for url in urls if url != replica_url] or urls), path, body, 0)
        if faults & (LinkFault.DOWN | LinkFault.LOST_REQUESTS | LinkFault.REORDERED_REQUESTS | LinkFault.STALLED):
            raise TransportError(f"injected link fault {faults.name}")
        return faults

    def _inject_reply_faults(self, exchange_id, path, reply, faults: LinkFault, on_wait) -> tuple[int, bytes]:
        self._recorder.record_reply(exchange_id, *reply)
        if path == UPLOAD_PATH and reply[0] == 200:
            self._control["acknowledged_count"] += 1
        if LinkFault.DELAYED_REPLIES in faults:
            _wait(self._random.uniform(0, MAX_DELAY_S), on_wait)
        if faults & (LinkFault.DOWN | LinkFault.LOST_REPLIES):
            raise TransportError(f"injected link fault {faults.name}")
        earlier_replies = self._earlier_replies[path]
        if LinkFault.REORDERED_REPLIES in faults and earlier_replies:
            return self._random.choice(earlier_replies)
        if reply[0] == 200:
            earlier_replies.append(reply)
        return reply

    def _draw_faults(self) -> LinkFault:
        enabled = LinkFault(int(self._control["link_faults"]))
        return LinkFault(sum(f for f in enabled if f is LinkFault.DOWN or self._random.random() < FAULT_PROBABILITY))

    def _send_copy(self, replica_url: str, path: str, body: bytes, delay_s: float) -> None:
        arguments = (self._config, self._recorder, replica_url, path, body, COPY_TIMEOUT_S)
        timer = threading.Timer(delay_s, send_recorded_request, arguments)
        timer.daemon = True
        timer.start()


def send_recorded_request(config, recorder: Recorder, replica_url: str, path: str, body: bytes, timeout_s: float):
    """Send one request on a new connection. Return the status, or None if no reply arrived."""
    config = msgspec.structs.replace(config, replica_urls=(replica_url,))  # A hedge would hide a replica that is down.
    exchange_id = recorder.record_request(replica_url, path, body)
    with contextlib.suppress(TransportError), contextlib.closing(HttpsTransport(config)) as transport:
        return recorder.record_reply(exchange_id, *transport.post(replica_url, path, body, timeout_s, lambda: None))[0]


def _wait(duration_s: float, on_wait: Callable[[], None]) -> None:
    deadline_s = time.monotonic() + duration_s
    while (remaining_s := deadline_s - time.monotonic()) > 0:
        on_wait()
        time.sleep(min(remaining_s, WAIT_INTERVAL_S))
