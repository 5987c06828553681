"""A coordinator's replica that also accepts gateways: python -m experiments.gateways.replica REPLICA.toml

Invariant: a link decodes only stores' requests and hold queries, so a gateway cannot make an operator's change.
"""

import asyncio
import contextlib
import functools
import sys
from pathlib import Path

from experiments.gateways.messages import TOKEN_BYTES, Ping, get_link_port, get_token_hashes_path
from fedbandit.coordinator.admin.routes import ROUTES
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.replication.log import Log
from fedbandit.server.channel import Channel
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.core import run_replica
from fedbandit.server.http import Response, hash_token
from fedbandit.server.json_logs import configure_json_logs

TOKEN_CHECK_INTERVAL_S = 0.5
TOKEN_TIMEOUT_S = 5.0


class _GatewayChannel(Channel):
    """Decodes nothing before the token."""

    def __init__(self, coordinator: "GatewayCoordinator") -> None:
        super().__init__(tuple[int, coordinator.request_type | Ping], self._receive_request)
        self.token_hash: str | None = None
        self._coordinator = coordinator
        self._token = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._loop.call_later(TOKEN_TIMEOUT_S, lambda: self.token_hash or self.close())

    def data_received(self, data: bytes) -> None:
        if self.token_hash is None:
            self._token += data
            if len(self._token) < TOKEN_BYTES:
                return
            token_hash, data = hash_token(self._token[:TOKEN_BYTES].decode("latin-1")).hex(), self._token[TOKEN_BYTES:]
            if token_hash not in self._coordinator.token_hashes:
                self.close()
                return
            self.token_hash = token_hash
            self._coordinator.channels.add(self)
        super().data_received(data)

    def _receive_request(self, message: tuple[int, object]) -> None:
        request_id, request = message
        if type(request) is Ping:
            self.send((request_id, Response(200 if self._coordinator.is_ready else 503)))
        else:
            self._coordinator.handle_request(request, lambda response: self.send((request_id, response)))


class GatewayCoordinator(Coordinator):
    async def run(self) -> None:
        self.channels: set[_GatewayChannel] = set()
        self.token_hashes: list[str] = []
        server = await asyncio.get_running_loop().create_server(
            functools.partial(_GatewayChannel, self),
            self.config.listen_address,
            get_link_port(self.config),
            ssl=self.config.listener.create_tls_context(),
        )
        with contextlib.closing(server):
            await asyncio.gather(super().run(), self._follow_token_hashes())

    async def _follow_token_hashes(self) -> None:
        while True:
            with contextlib.suppress(FileNotFoundError):
                self.token_hashes = get_token_hashes_path(self.config).read_text().split()
            for channel in list(self.channels):
                if channel.closed.is_set() or channel.token_hash not in self.token_hashes:
                    self.channels.remove(channel)
                    channel.close()
            await asyncio.sleep(TOKEN_CHECK_INTERVAL_S)


def create_coordinator(config: ReplicaConfig, log: Log) -> Coordinator:
    return GatewayCoordinator(config, config.create_group_commit(log, CoordinatorMachine()), config.clock, ROUTES)


if __name__ == "__main__":
    configure_json_logs()
    run_replica(Path(sys.argv[1]), create_coordinator)
