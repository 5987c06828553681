"""Transport between supervisors: one request and one reply per mutual-TLS connection."""

import asyncio
import ssl
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from typing import Any

import msgspec

from fedbandit.protocol.errors import ConfigurationError, FedbanditError
from fedbandit.replication.configuration import Member, ReplicationConfiguration
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.messages import PROTOCOL_VERSION, Envelope, Refusal, Reply, Request

MAX_MESSAGE_BYTES = 65_536
LENGTH_BYTES = 4

_TRANSPORT_ERRORS = (OSError, EOFError, msgspec.DecodeError, UnicodeDecodeError)


class ControlTransport:
    def __init__(self, configuration: ReplicationConfiguration) -> None:
        self._configuration = configuration
        self._client_context = _create_context(configuration, ssl.PROTOCOL_TLS_CLIENT)
        self._server_context = _create_context(configuration, ssl.PROTOCOL_TLS_SERVER)
        self._server_context.num_tickets = 0

    async def send(self, member: Member, epoch: int, request: Request, timeout_s: float) -> Reply:
        """Raise LogUnavailableError if `member` refuses or does not answer."""
        envelope = Envelope(
            cluster_id=self._configuration.cluster_id, epoch=epoch, recipient=member.name, request=request
        )
        try:
            async with asyncio.timeout(self._configuration.probe_timeout_s):
                reader, writer = await asyncio.open_connection(
                    member.host, member.control_port, ssl=self._client_context
                )
            with closing(writer):
                _write_message(writer, envelope)
                async with asyncio.timeout(timeout_s):
                    reply: Reply = await _read_message(reader, Reply)
        except _TRANSPORT_ERRORS as error:
            raise LogUnavailableError(f"{member.name} is unreachable ({str(error) or 'timeout'})") from error
        if isinstance(reply, Refusal):
            raise LogUnavailableError(f"{member.name} refused: {reply.reason}")
        return reply

    async def listen(self, handle_request: Callable[[int, Request], Awaitable[Reply]]) -> asyncio.Server:
        """`handle_request` gets the sender's epoch, and refuses by raising FedbanditError."""
        configuration = self._configuration

        async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            # Python 3.11 logs an error for a connection handler that is cancelled at shutdown.
            with closing(writer), suppress(*_TRANSPORT_ERRORS, asyncio.CancelledError):
                async with asyncio.timeout(configuration.request_timeout_s):
                    envelope: Envelope = await _read_message(reader, Envelope)
                try:
                    self._validate(envelope)
                    reply = await handle_request(envelope.epoch, envelope.request)
                except (FedbanditError, OSError) as error:
                    reply = Refusal(str(error))
                if not writer.is_closing():
                    _write_message(writer, reply)

        host = configuration.listen_host or configuration.local_member.host
        port = configuration.listen_control_port or configuration.local_member.control_port
        try:
            return await asyncio.start_server(handle_connection, host, port, ssl=self._server_context)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on host {host}, control_port {port}: {error}") from error

    def _validate(self, envelope: Envelope) -> None:
        expected = (PROTOCOL_VERSION, self._configuration.cluster_id, self._configuration.name)
        received = (envelope.version, envelope.cluster_id, envelope.recipient)
        if received != expected:
            raise LogUnavailableError(f"its (protocol version, cluster_id, name) is {expected}, not {received}")


def _create_context(configuration: ReplicationConfiguration, protocol: ssl._SSLMethod) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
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
