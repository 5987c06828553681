"""A `CoreLink` to any replica.

Invariants:
- It uses one core at a time, and sends every open request again to the next. Each request is idempotent.
- Tickets and reports are functions of the replicated state, so held downloads outlast the loss of a replica.
- It answers nothing from its own state, except with a refusal.
"""

import asyncio
import contextlib
import itertools
import random
import ssl
import time

from experiments.gateways.messages import GatewayConfig, Ping
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.server.channel import Channel
from fedbandit.server.http import (
    HELD_RESPONSE,
    UNAVAILABLE,
    HttpRequest,
    Respond,
    Response,
    encode_json_refusal,
    encode_refusal,
)
from fedbandit.server.routes import HEALTH_PATH, READY_PATH

PING_INTERVAL_S = 0.1
MAX_MISSED_PING_COUNT = 6
"""Intervals are counted, so that a busy or paused gateway does not leave a core that is working."""
CONNECT_TIMEOUT_S = 1.0
RETRY_DELAY_S = 0.05
MAX_OUTAGE_S = 4.0
"""Without a core for longer than an election, the gateway refuses every request, and so sends its stores elsewhere."""
_PING_ID = -1
_UNAVAILABLE_RESPONSE = encode_refusal(UNAVAILABLE)
_NOT_FOUND = encode_json_refusal(Refusal(RefusalCode.NOT_FOUND, "a gateway serves only stores"))


class RemoteCoreLink:
    def __init__(self, config: GatewayConfig, first_index: int) -> None:
        self._config = config
        self._addresses = config.core_addresses[first_index:] + config.core_addresses[:first_index]
        self._context = ssl.create_default_context(cadata=config.ca_certificate)
        self._request_ids = itertools.count()
        self._requests: dict[int, tuple[object, Respond]] = {}
        self._held_ids: set[int] = set()
        self._channel: Channel | None = None
        """None unless its core has answered a ping as ready."""
        self._missed_ping_count = 0
        self._served_s = -MAX_OUTAGE_S

    @property
    def is_serving(self) -> bool:
        return self._channel is not None or time.monotonic() < self._served_s + MAX_OUTAGE_S

    def forward(self, request: object, respond: Respond) -> None:
        if type(request) is HttpRequest:
            respond(self._answer_route(request))
        elif self.is_serving:
            self._requests[request_id := next(self._request_ids)] = request, respond
            if self._channel is not None:
                self._channel.send((request_id, request))
        else:
            asyncio.get_running_loop().call_soon(respond, _UNAVAILABLE_RESPONSE)

    def get_queue_length(self) -> int:
        return len(self._requests) - len(self._held_ids)

    def get_held_count(self) -> int:
        return len(self._held_ids)

    def read_core_cpu_s(self) -> float:
        """Unknown, so only the queue's length limits admission."""
        return 0.0

    async def run(self) -> None:
        for address in itertools.cycle(self._addresses):
            with contextlib.suppress(OSError):
                await self._use_core(*address)
            if not self.is_serving:
                requests, self._requests = self._requests, {}
                for _, respond in requests.values():
                    respond(_UNAVAILABLE_RESPONSE)
            await asyncio.sleep(RETRY_DELAY_S * random.uniform(0.5, 1.5))

    def _answer_route(self, request: HttpRequest) -> Response:
        if request.path not in (HEALTH_PATH, READY_PATH):
            return _NOT_FOUND
        return Response(200 if request.path == HEALTH_PATH or self._channel is not None else 503, b"", [])

    async def _use_core(self, host: str, port: int) -> None:
        channel = Channel(tuple[int, Response], lambda message: self._receive_response(channel, *message))
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            loop = asyncio.get_running_loop()
            transport, _ = await loop.create_connection(lambda: channel, host, port, ssl=self._context)
        transport.write(self._config.token.encode())
        self._missed_ping_count = 0
        try:
            while not channel.closed.is_set() and self._missed_ping_count < MAX_MISSED_PING_COUNT:
                self._missed_ping_count += 1
                channel.send((_PING_ID, Ping()))
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(channel.closed.wait(), PING_INTERVAL_S)
        finally:
            self._leave_core(channel)

    def _leave_core(self, channel: Channel) -> None:
        """The channel's later responses are ignored."""
        self._channel = None
        self._held_ids.clear()
        channel.closed.set()
        channel.close()

    def _receive_response(self, channel: Channel, request_id: int, response: Response) -> None:
        if channel.closed.is_set():
            return
        self._missed_ping_count = 0
        if response.status == UNAVAILABLE.code.http_status:
            self._leave_core(channel)
        elif request_id == _PING_ID:
            self._served_s = time.monotonic()
            if self._channel is None:
                self._channel = channel
                for each_id, (request, _) in self._requests.items():
                    channel.send((each_id, request))
        elif response.status == HELD_RESPONSE.status:
            self._held_ids.add(request_id)
        else:
            self._held_ids.discard(request_id)
            self._requests.pop(request_id)[1](response)
