"""A fake link on which the real state machine holds downloads."""

from dataclasses import dataclass

from msgspec.structs import replace

from fedbandit.client.http.transport import HEARTBEAT_REPLY, TransportError
from fedbandit.coordinator.serving.held_downloads import issue_ticket
from fedbandit.coordinator.serving.store_api import PARSERS, build_notice
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import ViewReply
from fedbandit.server.http import hash_token
from tests.client.harness import TOKEN, Exchange, FakeLink


@dataclass
class HoldingLink(FakeLink):
    idle_timeout_s: float = float("inf")
    """After it, a NAT gateway forgets the connection, and tells neither side."""
    is_full: bool = False
    max_hold_s: float = float("inf")
    """After it, the request of a copy of the store ends the hold."""
    claimed_held_s: float | None = None
    round_trip_s: float = 0.0
    """Of held requests only."""
    sends_notices: bool = False
    is_buffering: bool = False
    """Whether a proxy delays the heartbeats until the reply is complete."""
    last_arrival_s: float = 0.0

    def send_request(self, replica_url, path, body, timeout_s, on_wait):
        self.is_connected, self.last_arrival_s = True, self.coordinator.clock.true_s
        self.exchanges.append(Exchange(self.coordinator.clock.true_s, replica_url, path, body))
        if self.is_down:
            raise TransportError("the link is down")

    def poll_reply(self, timeout_s, on_wait):
        exchange, state, now_s = self.exchanges[-1], self.coordinator.machine.state, self.coordinator.clock.true_s
        held_s, idle_s = now_s - exchange.time_s - self.round_trip_s, now_s - self.last_arrival_s - self.round_trip_s
        request = PARSERS[exchange.path](hash_token(TOKEN), exchange.body)
        if self.is_down or idle_s > self.idle_timeout_s:
            return None
        may_wait = not self.is_full and held_s < self.max_hold_s
        if held_s < 0 or (may_wait and issue_ticket(state, replace(request, held_s=held_s))):
            if self.is_buffering or not 0 < request.hold.heartbeat_s <= idle_s:
                return None
            self.last_arrival_s = now_s - self.round_trip_s
            return HEARTBEAT_REPLY
        held_s = 0.0 if self.is_full else held_s
        status, body = self.coordinator.answer_request(exchange.path, exchange.body, held_s)
        reply, account = decode_message(body, ViewReply), state.accounts[request.store_id]
        if self.sends_notices and request.hold.timeout_s and not request.known.patch_tag:
            reply = build_notice(state, account, request.known) or reply
        body = encode_message(replace(reply, held_s=self.claimed_held_s or held_s))
        return self.rewrite_reply(exchange.path, status, body) if self.rewrite_reply else (status, body)

    def get_descriptor(self):
        return -1
