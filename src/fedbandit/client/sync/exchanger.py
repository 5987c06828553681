"""Runs the synchronizer's requests on the transport, one at a time. Times are elapsed times."""

import math
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple, cast

from fedbandit.client.http.transport import (
    HEARTBEAT_REPLY,
    HedgingTransport,
    HoldingTransport,
    LostReplyError,
    Transport,
    TransportError,
)
from fedbandit.client.sync.synchronizer import Request, Synchronizer
from fedbandit.client.timeline import Timeline

KEEP_ALIVE_REAL_S = 20.0
"""Below the 30 s after which a replica closes an idle connection."""
HOLD_GRACE_REAL_S = 5.0
"""After the end of a hold, for the other stores' replies and a quorum read."""
HEARTBEAT_GRACE_REAL_S = 2.0
"""For an election, during which no quorum read succeeds."""
MAX_HEARTBEAT_JITTER_REAL_S = 4.0
"""Only a hold's first heartbeat waits for a round trip, for which one slow reply raises the timeout to 30 s."""


class Result(NamedTuple):
    request: Request
    end_s: float
    reply: tuple[int, bytes] | TransportError


class Exchanger:
    """An upload does not wait for a held download: it closes that connection, so replies stay in order."""

    def __init__(self, transport: Transport, synchronizer: Synchronizer, timeline: Timeline) -> None:
        self._transport = cast(HoldingTransport, transport)  # Only then does the synchronizer build a hold.
        self._hedging_transport = transport if isinstance(transport, HedgingTransport) else None
        self._synchronizer = synchronizer
        self._timeline = timeline
        self._held_request: Request | None = None
        self._is_hold_cancelled = False
        self._last_heartbeat_s = -math.inf
        self._last_reply_s: float | None = None
        """None unless a connection is open and idle."""

    def get_next_request_s(self, *, can_upload: bool) -> float:
        is_holding = self._held_request is not None and not self._is_hold_cancelled
        download_s = math.inf if is_holding else self._synchronizer.next_view_request_s
        return min(download_s, self._synchronizer.next_upload_request_s if can_upload else math.inf)

    def get_reply_descriptor(self) -> int | None:
        return None if self._held_request is None else self._transport.get_descriptor()

    def cancel_waits(self) -> None:
        """Make a download due. It gets a new connection if one was held, because that may be dead."""
        self._is_hold_cancelled = True
        self._synchronizer.cancel_waits()

    def is_disconnection_due(self, next_request_s: float) -> bool:
        if self._last_reply_s is None:
            return False
        return self._timeline.clock.to_real_s(next_request_s - self._last_reply_s) > KEEP_ALIVE_REAL_S

    def close_connection(self) -> None:
        self._transport.close()
        self._held_request = self._last_reply_s = None

    def send_request(self, now_s: float, on_wait: Callable[[], int | None], *, can_upload: bool) -> Result | None:
        """Return None if the request is left with the replica, for `poll_held_request`."""
        if self._held_request is not None:
            self.close_connection()
        request = self._synchronizer.build_request(now_s, can_upload=can_upload)
        if self._hedging_transport is not None:
            self._hedging_transport.set_spare_urls(self._synchronizer.list_spare_urls())
        arguments = (request.replica_url, request.path, request.body, request.timeout_s, on_wait)
        try:
            if request.download_hold is None:
                return self._end_request(request, self._transport.post(*arguments))
            self._transport.send_request(*arguments)
        except TransportError as error:
            return self._end_request(request, error)
        self._held_request, self._is_hold_cancelled, self._last_reply_s = request, False, None
        return None

    def poll_held_request(self, now_s: float, on_wait: Callable[[], int | None]) -> Result | None:
        """Return None unless a held request has ended."""
        request, self._held_request = self._held_request, None
        if request is None or request.download_hold is None:
            return None
        try:
            reply = self._transport.poll_reply(request.timeout_s, on_wait)
        except TransportError as error:
            return self._end_request(request, error)
        if reply == HEARTBEAT_REPLY:
            self._last_heartbeat_s = now_s
            self._synchronizer.schedule.record_heartbeat()
        elif reply is not None:
            return self._end_request(request, reply)
        hold, to_real_s = request.download_hold, self._timeline.clock.to_real_s
        timeout_s = hold.timeout_s + HOLD_GRACE_REAL_S + request.timeout_s
        is_late = to_real_s(now_s - request.sent_s) > timeout_s
        if hold.heartbeat_s and not is_late:
            max_delay_s = MAX_HEARTBEAT_JITTER_REAL_S if self._last_heartbeat_s > request.sent_s else math.inf
            timeout_s = hold.heartbeat_s + HEARTBEAT_GRACE_REAL_S + min(request.timeout_s, max_delay_s)
            is_late = to_real_s(now_s - max(request.sent_s, self._last_heartbeat_s)) > timeout_s
        if is_late:
            self.close_connection()
            return self._end_request(request, TransportError(f"no response within {timeout_s:.0f} s"))
        self._held_request = request
        return None

    def _end_request(self, request: Request, reply: tuple[int, bytes] | TransportError) -> Result:
        end_s = self._timeline.get_elapsed_s()
        self._last_reply_s = None if isinstance(reply, TransportError) else end_s
        if isinstance(reply, LostReplyError):
            self._synchronizer.receiver.record_lost_reply()
        elif self._hedging_transport is not None and not isinstance(reply, TransportError):
            request = replace(request, replica_url=self._hedging_transport.get_reply_url())
        return Result(request, end_s, reply)
