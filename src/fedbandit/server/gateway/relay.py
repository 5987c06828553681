"""A replica's end of the gateways' links. It runs in the ingress workers, so the core neither decrypts nor parses.

Invariants:
- A link's requests reach the core only between the core's first grant and its first refusal.
- No response from a state that has revoked the gateway leaves the replica.
- A link carries only stores' requests and hold queries, so a gateway cannot make an operator's change.
- A link's responses keep the core's order.
"""

import asyncio
import contextlib
import functools
import logging
import os
from collections.abc import Container, Mapping

import msgspec
from msgspec.structs import replace

from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.server.channel import Channel
from fedbandit.server.core_link import GatewayPolicy, LocalCoreLink
from fedbandit.server.gateway.messages import (
    GRANT_INTERVAL_S,
    LINK_FORMAT,
    MAX_BATCH_BYTES,
    MAX_FRAME_BYTES,
    MAX_HELLO_BYTES,
    MAX_READY_INTERVAL_COUNT,
    REVOKED_REFUSAL,
    Grant,
    Hello,
    LinkCheck,
    RelayedRequest,
    WorkerLoad,
)
from fedbandit.server.held_downloads import MAX_RENEWALS_PER_QUERY
from fedbandit.server.hold_messages import HoldQuery
from fedbandit.server.http import (
    HELD_RESPONSE,
    UNAVAILABLE,
    RequestParser,
    Response,
    encode_refusal,
    hash_token,
)
from fedbandit.server.https import Listener
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH
from fedbandit.server.shared_ranges import SharedRanges

logger = logging.getLogger(__name__)

HELLO_TIMEOUT_S = 10.0
MAX_SILENT_GRANT_COUNT = 100
"""A gateway's worker reports its load every second."""
MAX_PAUSED_GRANT_COUNT = 600
"""While responses wait for the link, no report is read. A gateway ends the link itself once they are 30 s late."""
CLOSE_DELAY_S = 1.0
"""The refusal leaves before the connection is reset."""
LISTEN_RETRY_DELAY_S = 5.0
MAX_LINK_COUNT = 1_024
MAX_OPEN_REQUEST_COUNT = MAX_CORE_QUEUE_LENGTH + 1
"""The largest window and one query. A window that has just shrunk can be exceeded."""

_NO_QUORUM_RESPONSE = encode_refusal(UNAVAILABLE)
_UNKNOWN_PATH_RESPONSE = encode_refusal(Refusal(RefusalCode.NOT_FOUND, "the path is not of the store API"))


class Relay:
    def __init__(self, parsers: Mapping[str, RequestParser], core: LocalCoreLink, listener: Listener) -> None:
        self.parsers, self.core = parsers, core
        self.links: set[RelayLink] = set()
        self.policy = GatewayPolicy()
        self._listener = listener
        self._port: int | None = None
        self._is_port_changed = asyncio.Event()

    def set_port(self, port: int | None) -> None:
        """None closes the listener. Any change ends the open links."""
        if port != self._port:
            self._port = port
            self._is_port_changed.set()

    def set_policy(self, policy: GatewayPolicy) -> None:
        previous_policy, self.policy = self.policy, policy
        for link in self.links:
            link.enforce_policy(previous_policy.token_hashes - policy.token_hashes)

    async def run(self) -> None:
        while True:
            self._is_port_changed.clear()
            try:
                with contextlib.ExitStack() as stack:
                    if self._port is not None:
                        stack.enter_context(contextlib.closing(await self._listen(self._port)))
                    await self._is_port_changed.wait()
            except OSError as error:
                logger.error("cannot listen for gateways on gateway_port %s: %s", self._port, error)
                await asyncio.sleep(LISTEN_RETRY_DELAY_S)
            for link in list(self.links):
                link.refuse("the replica is stopping, or its gateway_port has changed")

    async def _listen(self, port: int) -> asyncio.Server:
        return await asyncio.get_running_loop().create_server(
            functools.partial(RelayLink, self),
            self._listener.address,
            port,
            ssl=self._listener.create_tls_context(),
            ssl_handshake_timeout=HELLO_TIMEOUT_S,
            reuse_port=True,
        )


class RelayLink(Channel):
    def __init__(self, relay: Relay) -> None:
        message_type = tuple[int, Hello | WorkerLoad | RelayedRequest | HoldQuery]
        super().__init__(
            message_type, self._receive_message, max_received_bytes=MAX_HELLO_BYTES, max_sent_bytes=MAX_BATCH_BYTES
        )
        self._relay = relay
        self._check: LinkCheck | None = None
        self._is_granted = self._is_refused = self._has_query = self._relays_tokens = self._is_paused = False
        self._open_count = self._silent_count = 0
        self._shared_ranges = SharedRanges()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._relay.links.add(self)
        self._loop.call_later(HELLO_TIMEOUT_S, lambda: None if self._check else self.close())
        if len(self._relay.links) > MAX_LINK_COUNT:
            self.refuse(f"the replica's worker has {MAX_LINK_COUNT} links")

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._relay.links.discard(self)
        self._is_refused = True
        if self._check is not None:  # No token has this hash, so the core stops reporting the link as connected.
            self._relay.core.forward(replace(self._check, token_hash=b""), lambda response: None)

    def pause_writing(self) -> None:
        """A gateway that does not read its responses gets no more requests in."""
        self._is_paused = True
        self._transport.pause_reading()

    def resume_writing(self) -> None:
        self._is_paused, self._silent_count = False, 0
        self._transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        self._silent_count = 0
        try:
            if not self._is_refused:
                super().data_received(data)
        except (ProtocolError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self.refuse(f"invalid frame: {error!s:.200}")

    def refuse(self, reason: str) -> None:
        if not self._is_refused:
            self._is_refused = True
            self.send(Grant(None, reason))
            self._loop.call_later(CLOSE_DELAY_S, self.close)

    def enforce_policy(self, revoked_hashes: Container[bytes] = ()) -> None:
        if self._check is None:
            return
        if self._check.token_hash in revoked_hashes:
            self.refuse(REVOKED_REFUSAL)
        elif self._relay.policy.requires_tokens and not self._relays_tokens:
            self.refuse("the upgrade is finalized; install the release that the replicas run")

    def _receive_message(self, message: tuple[int, Hello | WorkerLoad | RelayedRequest | HoldQuery]) -> None:
        request_id, request = message
        if self._check is None and isinstance(request, Hello):
            self._receive_hello(request)
        elif self._check is None or not self._is_granted or isinstance(request, Hello):
            raise ProtocolError("a link starts with one Hello, and then waits for a Grant")
        elif isinstance(request, WorkerLoad):
            self._check = replace(self._check, load=request)
        elif isinstance(request, RelayedRequest) and request.path not in self._relay.parsers:
            self.send((request_id, _UNKNOWN_PATH_RESPONSE))
        elif self._open_count >= MAX_OPEN_REQUEST_COUNT:
            raise ProtocolError(f"the link has more than {MAX_OPEN_REQUEST_COUNT} open requests")
        elif isinstance(request, HoldQuery):
            self._forward_query(request_id, request)
        else:
            parser = self._relay.parsers[request.path]
            try:
                self._forward_request(request_id, _parse_request(parser, request, self._relays_tokens))
            except ProtocolError as error:
                self.send((request_id, encode_refusal(Refusal(RefusalCode.MALFORMED, str(error)))))

    def _receive_hello(self, hello: Hello) -> None:
        if hello.link_format != LINK_FORMAT:
            raise ProtocolError(f"link_format is {hello.link_format}, expected {LINK_FORMAT}")
        token_hash, load = hash_token(hello.token), WorkerLoad(0, {})
        self._check = LinkCheck(
            os.urandom(8),
            token_hash,
            hello.version,
            hello.certificate_expiry_s,
            load,
            replica_hosts=hello.replica_hosts,
        )
        self._relays_tokens = hello.relays_tokens
        self._send_check()

    def _send_check(self) -> None:
        self._silent_count += 1
        if self._silent_count > (MAX_PAUSED_GRANT_COUNT if self._is_paused else MAX_SILENT_GRANT_COUNT):
            self.refuse("the gateway's worker has not reported its load")
        if (check := self._check) is not None and not self._is_refused:
            load = replace(
                check.load, is_stalled=check.load.is_stalled or self._silent_count > MAX_READY_INTERVAL_COUNT
            )
            self._relay.core.forward(replace(check, load=load, open_count=self._open_count), self._receive_grant)
            self._check = replace(check, load=replace(check.load, refusal_counts={}))

    def _receive_grant(self, response: Response) -> None:
        grant = decode_message(response.body, Grant)
        if grant.window is None:
            self.refuse(grant.refusal)
        self.enforce_policy()
        if not self._is_refused:
            self._is_granted, self.max_received_bytes = True, MAX_FRAME_BYTES
            self.send(replace(grant, core_cpu_s=self._relay.core.read_core_cpu_s()))
            self._loop.call_later(GRANT_INTERVAL_S, self._send_check)

    def _forward_query(self, request_id: int, query: HoldQuery) -> None:
        if self._has_query or sum(map(len, query.renewals.values())) > MAX_RENEWALS_PER_QUERY:
            raise ProtocolError(f"a link has one open query, with at most {MAX_RENEWALS_PER_QUERY} renewals")
        self._has_query = True
        self._forward_request(request_id, query)

    def _forward_request(self, request_id: int, request: object) -> None:
        is_held = False

        def send_response(response: Response) -> None:
            nonlocal is_held
            self._open_count -= not is_held
            self._has_query &= type(request) is not HoldQuery
            is_held = response.status == HELD_RESPONSE.status
            if response == _NO_QUORUM_RESPONSE:  # The gateway sends its open requests to another replica.
                self.refuse(UNAVAILABLE.message)
            elif not self._is_refused:
                self.send((request_id, self._shared_ranges.remove_range(response)))

        self._open_count += 1
        self._relay.core.forward(request, send_response, is_relayed=True)


def _parse_request(parser: RequestParser, relayed: RelayedRequest, has_token: bool) -> object:
    request = parser(hash_token(relayed.token) if has_token else relayed.token_hash, relayed.body)
    if (hold := getattr(request, "hold", None)) is None:
        return request
    hold = None if relayed.hold is None else hold
    return replace(request, hold=hold, held_s=relayed.held_s, has_waited=relayed.has_waited)
