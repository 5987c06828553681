"""A fake link on which the real state machine holds downloads."""

from dataclasses import dataclass

from msgspec.structs import replace

from fedbandit.client.http.transport import TransportError
from fedbandit.coordinator.serving.store_api import PARSERS, get_hold_duration_s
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

    def send_request(self, replica_url, path, body, timeout_s, on_wait):
        self.is_connected = True
        self.exchanges.append(Exchange(self.coordinator.clock.true_s, replica_url, path, body))
        if self.is_down:
            raise TransportError("the link is down")

    def poll_reply(self, timeout_s, on_wait):
        exchange = self.exchanges[-1]
        held_s = self.coordinator.clock.true_s - exchange.time_s - self.round_trip_s
        request = PARSERS[exchange.path](hash_token(TOKEN), exchange.body)
        duration_s = min(self.max_hold_s, get_hold_duration_s(self.coordinator.machine.state, request))
        is_held = not self.is_full and held_s < duration_s
        if is_held or self.is_down or held_s > self.idle_timeout_s:
            return None
        status, body = self.coordinator.answer_request(exchange.path, exchange.body)
        held_s = 0.0 if self.is_full else held_s
        body = encode_message(replace(decode_message(body, ViewReply), held_s=self.claimed_held_s or held_s))
        return self.rewrite_reply(exchange.path, status, body) if self.rewrite_reply else (status, body)

    def get_descriptor(self):
        return -1
