"""Transport between supervisors: a mutual-TLS connection carries requests and replies in turn, or proposals."""

import asyncio
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, closing, suppress
from typing import Any

import msgspec

from fedbandit.protocol.errors import ConfigurationError, FedbanditError
from fedbandit.replication.configuration import ALL_INTERFACES, Member, ReplicationConfiguration
from fedbandit.replication.etcd.http_api import Connection
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.messages import PROTOCOL_VERSION, Envelope, Propose, Refusal, Reply, Request

MAX_MESSAGE_BYTES = 4_000_000
"""Fits `MAX_ENTRY_BATCH_BYTES` and one more of etcd's largest entries."""
LENGTH_BYTES = 4
RECONNECT_DELAY_S = 1.0
MAX_IDLE_S = 2.0
"""Reuse saves two of a request's three round trips. An older connection may have failed silently."""

_TRANSPORT_ERRORS = (OSError, EOFError, msgspec.DecodeError, UnicodeDecodeError)


class ControlTransport:
    def __init__(self, configuration: ReplicationConfiguration) -> None:
        self._configuration = configuration
        self._client_context = create_tls_context(configuration, ssl.PROTOCOL_TLS_CLIENT)
        self._server_context = create_tls_context(configuration, ssl.PROTOCOL_TLS_SERVER)
        self._server_context.num_tickets = 0
        self._idle_connections: defaultdict[Member, deque[tuple[Connection, float]]] = defaultdict(deque)
        self._proposal_connections: dict[Member, asyncio.Task[asyncio.StreamWriter | None]] = {}

    async def send(self, member: Member, epoch: int, request: Request, timeout_s: float) -> Reply:
        """Raise LogUnavailableError if `member` refuses or does not answer."""
        try:
            reader, writer = self._take_idle_connection(member) or await self._connect(member)
            with ExitStack() as stack:
                stack.callback(writer.close)
                _write_message(writer, self._build_envelope(member, epoch, request))
                async with asyncio.timeout(timeout_s):
                    reply: Reply = await _read_message(reader, Reply)
                stack.pop_all()
            self._idle_connections[member].append(((reader, writer), time.monotonic()))
        except _TRANSPORT_ERRORS as error:
            raise LogUnavailableError(f"{member.name} is unreachable ({str(error) or 'timeout'})") from error
        if isinstance(reply, Refusal):
            raise LogUnavailableError(f"{member.name} refused: {reply.reason}")
        return reply

    def post(self, member: Member, epoch: int, proposal: Propose) -> bool:
        """Send `proposal` if a connection is open and not congested. Without one, start to open it."""
        connection = self._proposal_connections.get(member)
        if connection is not None and not connection.done():
            return False
        writer = connection.result() if connection else None
        if writer is None or writer.is_closing():
            self._proposal_connections[member] = asyncio.create_task(self._open_proposal_connection(member))
            return False
        if writer.transport.get_write_buffer_size():
            return False
        _write_message(writer, self._build_envelope(member, epoch, proposal))
        return True

    def close(self) -> None:
        for connection in self._proposal_connections.values():
            if not connection.cancel() and (writer := connection.result()):
                writer.close()
        self._proposal_connections.clear()
        while self._idle_connections:
            for (_, idle_writer), _ in self._idle_connections.popitem()[1]:
                idle_writer.close()

    async def listen(
        self,
        handle_request: Callable[[int, Request], Awaitable[Reply]],
        handle_proposal: Callable[[int, Propose], None],
    ) -> asyncio.Server:
        """Both handlers get the sender's epoch. `handle_request` refuses by raising FedbanditError."""
        configuration = self._configuration

        async def answer_messages(reader: asyncio.StreamReader) -> Reply:
            while True:
                async with asyncio.timeout(configuration.request_timeout_s):
                    envelope: Envelope = await _read_message(reader, Envelope)
                try:
                    self._validate_envelope(envelope)
                    if not isinstance(envelope.request, Propose):
                        return await handle_request(envelope.epoch, envelope.request)
                    handle_proposal(envelope.epoch, envelope.request)
                except (FedbanditError, OSError) as error:
                    if isinstance(envelope.request, Propose):
                        raise EOFError from error  # Its sender reads no reply.
                    return Refusal(str(error))

        async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            # Python 3.11 logs an error for a connection handler that is cancelled at shutdown.
            with closing(writer), suppress(*_TRANSPORT_ERRORS, asyncio.CancelledError):
                while True:
                    reply = await answer_messages(reader)
                    if writer.is_closing():
                        return
                    _write_message(writer, reply)

        host = configuration.effective_listen_host
        port = configuration.listen_control_port or configuration.local_member.control_port
        try:
            # None includes IPv6, as etcd's listener does.
            interface = None if host == ALL_INTERFACES else host
            return await asyncio.start_server(handle_connection, interface, port, ssl=self._server_context)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on host {host}, control_port {port}: {error}") from error

    def _take_idle_connection(self, member: Member) -> Connection | None:
        connections = self._idle_connections[member]
        while connections:
            (reader, writer), idle_since_s = connections.popleft()
            if time.monotonic() < idle_since_s + MAX_IDLE_S and not (reader.at_eof() or writer.is_closing()):
                return reader, writer
            writer.close()
        return None

    async def _connect(self, member: Member) -> Connection:
        async with asyncio.timeout(self._configuration.probe_timeout_s):
            return await asyncio.open_connection(member.host, member.control_port, ssl=self._client_context)

    async def _open_proposal_connection(self, member: Member) -> asyncio.StreamWriter | None:
        try:
            return (await self._connect(member))[1]
        except _TRANSPORT_ERRORS:
            await asyncio.sleep(RECONNECT_DELAY_S)
            return None

    def _build_envelope(self, member: Member, epoch: int, request: Request | Propose) -> Envelope:
        return Envelope(cluster_id=self._configuration.cluster_id, epoch=epoch, recipient=member.name, request=request)

    def _validate_envelope(self, envelope: Envelope) -> None:
        expected = (PROTOCOL_VERSION, self._configuration.cluster_id, self._configuration.name)
        received = (envelope.version, envelope.cluster_id, envelope.recipient)
        if received != expected:
            raise LogUnavailableError(f"its (protocol version, cluster_id, name) is {expected}, not {received}")


def create_tls_context(configuration: ReplicationConfiguration, protocol: ssl._SSLMethod) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_ecdh_curve("prime256v1")  # The certificates' curve. A host's default can be ten times slower.
    try:
        context.load_verify_locations(configuration.ca_path)
        context.load_cert_chain(configuration.certificate_path, configuration.key_path)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load ca_path {configuration.ca_path}, certificate_path {configuration.certificate_path} "
            f"and key_path {configuration.key_path}: {error}"
        ) from error
    return context


def _write_message(writer: asyncio.StreamWriter, message: msgspec.Struct) -> None:
    content = msgspec.msgpack.encode(message)
    writer.write(len(content).to_bytes(LENGTH_BYTES) + content)


async def _read_message(reader: asyncio.StreamReader, message_type: Any) -> Any:
    length = int.from_bytes(await reader.readexactly(LENGTH_BYTES))
    if length > MAX_MESSAGE_BYTES:
        raise msgspec.DecodeError(f"message has {length} bytes; MAX_MESSAGE_BYTES is {MAX_MESSAGE_BYTES}")
    return msgspec.msgpack.decode(await reader.readexactly(length), type=message_type)
