"""A store's network link: the real transport behind the workload's delay, outages and reply loss.

Invariant: a reply is delivered only after the store has served every checkout that was scheduled before it arrived.
A process that is behind the campaign's clock therefore never decides from later information.
"""

import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http import HTTPStatus
from typing import cast

from fedbandit.client.http.transport import (
    HEARTBEAT_REPLY,
    HedgingTransport,
    HoldingTransport,
    Transport,
    TransportError,
)
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.messages import VIEW_PATH
from fedbandit.simulation.fleet.checkouts import CheckoutCursor
from fedbandit.simulation.fleet.messages import Start, StorePlan
from fedbandit.simulation.fleet.recorder import Recorder

ON_WAIT_INTERVAL_S = 0.2
HANDSHAKE_ROUND_TRIP_COUNT = 2


class SimulatedLink:
    """A `HoldingTransport`. During an outage it drops packets, so a request blocks until its timeout."""

    def __init__(
        self, transport: Transport, recorder: Recorder, plan: StorePlan, start: Start, cursor: CheckoutCursor
    ) -> None:
        self.failing_since_s: float | None = None
        """The time of the first failed request since the last delivered reply."""
        self._transport = cast(HoldingTransport, transport)  # With any other, the store must be configured to poll.
        self._hedging_transport = transport if isinstance(transport, HedgingTransport) else None
        self._recorder = recorder
        self._plan = plan
        self._cursor = cursor
        self._clock = Clock(start.time_scale, start.clock_origin_s)
        self._end_s = start.start_s + start.duration_s
        self._outages = [(start.start_s + begin_s, start.start_s + end_s) for begin_s, end_s in plan.outages]
        self._random_source = random.Random(f"link {plan.seed}")
        self._is_connected = False
        self._open_request: tuple[str, float, bool] | None = None
        """Its path, when it was sent, and whether it may be held."""
        self._run_activity = recorder.meter.run_activity

    def get_outage_end_s(self, time_s: float) -> float | None:
        """Return the end of an outage that contains `time_s`. Every outage ends with the campaign."""
        for start_s, end_s in self._outages:
            if start_s <= time_s < min(end_s, self._end_s):
                return min(end_s, self._end_s)
        return None

    def list_outage_ends_s(self) -> list[float]:
        """Return the times at which the link returns, latest first."""
        ends_s = {min(end_s, self._end_s) for start_s, end_s in self._outages if start_s < min(end_s, self._end_s)}
        return sorted((end_s for end_s in ends_s if self.get_outage_end_s(end_s) is None), reverse=True)

    def post(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> tuple[int, bytes]:
        with self._record_failure():
            self._start_request(path, body, timeout_s, on_wait, is_held=False)
            reply = self._run_activity("network", self._transport.post, replica_url, path, body, timeout_s, on_wait)
            self._end_request(reply[0])
            return self._deliver_reply(path, len(body), *reply, on_wait)

    def send_request(
        self, replica_url: str, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None]
    ) -> None:
        with self._record_failure():
            self._start_request(path, body, timeout_s, on_wait, is_held=True)
            self._run_activity("network", self._transport.send_request, replica_url, path, body, timeout_s, on_wait)

    def poll_reply(self, timeout_s: float, on_wait: Callable[[], int | None]) -> tuple[int, bytes] | None:
        with self._record_failure():
            if (reply := self._run_activity("network", self._transport.poll_reply, timeout_s, on_wait)) is None:
                return None
            if reply == HEARTBEAT_REPLY:
                return reply if self.get_outage_end_s(self._clock.get_time_s()) is None else None
            self._end_request(reply[0])
            self._wait_for_link(timeout_s, on_wait)
            return self._deliver_reply(VIEW_PATH, 0, *reply, on_wait)

    def set_spare_urls(self, urls: list[str]) -> None:
        if self._hedging_transport is not None:
            self._hedging_transport.set_spare_urls(urls)

    def get_reply_url(self) -> str:
        return "" if self._hedging_transport is None else self._hedging_transport.get_reply_url()

    def get_descriptor(self) -> int:
        return self._transport.get_descriptor()

    def close(self) -> None:
        self._is_connected = False
        self._transport.close()

    @contextmanager
    def _record_failure(self) -> Iterator[None]:
        if threading.get_ident() == self._cursor.serving_thread_id:
            self._recorder.history.decisions.blocking_request_count += 1
        start_s = self._clock.get_time_s()
        try:
            yield
        except TransportError:
            self.failing_since_s = self.failing_since_s or start_s
            self._end_request(0)
            self.close()
            raise

    def _wait_for_link(self, timeout_s: float, on_wait: Callable[[], int | None]) -> None:
        deadline_s = time.monotonic() + timeout_s
        while (outage_end_s := self.get_outage_end_s(now_s := self._clock.get_time_s())) is not None:
            self.failing_since_s = self.failing_since_s or now_s
            if time.monotonic() >= deadline_s:
                raise TransportError(f"no reply within {timeout_s} s: the simulated link is down")
            time.sleep(min(ON_WAIT_INTERVAL_S, self._clock.to_real_s(outage_end_s - now_s)))
            on_wait()

    def _start_request(
        self, path: str, body: bytes, timeout_s: float, on_wait: Callable[[], int | None], *, is_held: bool
    ) -> None:
        self._open_request = None
        self._wait_for_link(timeout_s, on_wait)
        self._recorder.record_request(path, body, now_s := self._clock.get_time_s())
        self._open_request = (path, now_s, is_held)

    def _end_request(self, status: int) -> None:
        if self._open_request is not None:
            (path, start_s, is_held), self._open_request = self._open_request, None
            self._recorder.record_exchange(path, start_s, self._clock.get_time_s(), status, is_held=is_held)

    def _deliver_reply(
        self, path: str, request_byte_count: int, status: int, reply: bytes, on_wait: Callable[[], int | None]
    ) -> tuple[int, bytes]:
        reply_time_s = self._clock.get_time_s()
        round_trip_count = 1 if self._is_connected else 1 + HANDSHAKE_ROUND_TRIP_COUNT
        self._is_connected = True
        transfer_s = (request_byte_count + len(reply)) / self._plan.bandwidth_bytes_per_s
        arrival_s = reply_time_s + round_trip_count * self._plan.round_trip_s + transfer_s
        is_lost = arrival_s < self._end_s and self._random_source.random() < self._plan.reply_loss
        if status == HTTPStatus.OK:
            self._recorder.record_reply(path, reply, is_lost, reply_time_s)
        elif not is_lost:
            self._recorder.record_refusal(path, reply, reply_time_s)
        if is_lost:
            raise TransportError("the simulated link lost the reply")
        self._wait_for_delivery(arrival_s, on_wait)
        self.failing_since_s = None
        return status, reply

    def _wait_for_delivery(self, arrival_s: float, on_wait: Callable[[], int | None]) -> None:
        while (delay_s := self._clock.to_real_s(arrival_s - self._clock.get_time_s())) > 0:
            time.sleep(min(delay_s, ON_WAIT_INTERVAL_S))
            on_wait()
        while not self._run_activity("checkouts", self._cursor.serve_until, arrival_s, ON_WAIT_INTERVAL_S):
            on_wait()
