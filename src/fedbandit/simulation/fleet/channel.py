"""Length-prefixed messages over TLS between the demo and a launcher.

A join token is `SECRET.FINGERPRINT`. The launcher checks the SHA-256 fingerprint of the demo's certificate before it
sends the secret, and the demo checks the secret before it sends any store's token.
"""

import contextlib
import hashlib
import hmac
import socket
import ssl
import struct
from typing import TypeVar

import msgspec

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import FedbanditError, InputError, ProtocolError

T = TypeVar("T")

TOKEN_VARIABLE = "FEDBANDIT_JOIN_TOKEN"
SECRET_LENGTH = 32
MAX_MESSAGE_BYTES = 64 * 2**20
JOIN_TIMEOUT_S = 10.0
_LENGTH = struct.Struct("<I")


class ChannelClosedError(FedbanditError):
    """The peer closed the connection."""


class Channel:
    def __init__(self, connection: ssl.SSLSocket, peer_name: str) -> None:
        self.connection = connection
        self.peer_name = peer_name

    def send_message(self, message: msgspec.Struct) -> None:
        data = encode_message(message)
        try:
            self.connection.sendall(_LENGTH.pack(len(data)) + data)
        except OSError as error:
            raise ChannelClosedError(f"lost the connection to {self.peer_name}: {error}") from error

    def receive_bytes(self, byte_count: int) -> bytes:
        data = bytearray()
        while len(data) < byte_count:
            try:
                chunk = self.connection.recv(byte_count - len(data))
            except OSError as error:
                raise ChannelClosedError(f"lost the connection to {self.peer_name}: {error}") from error
            if not chunk:
                raise ChannelClosedError(f"{self.peer_name} closed the connection")
            data += chunk
        return bytes(data)

    def receive_frame(self) -> bytes:
        (byte_count,) = _LENGTH.unpack(self.receive_bytes(_LENGTH.size))
        if byte_count > MAX_MESSAGE_BYTES:
            raise ProtocolError(f"{self.peer_name} sent {byte_count} bytes; the limit is {MAX_MESSAGE_BYTES}")
        return self.receive_bytes(byte_count)

    def receive_message(self, message_type: type[T]) -> T:
        return decode_message(self.receive_frame(), message_type)

    def close(self) -> None:
        """Close the connection, and unblock any thread that reads it."""
        with contextlib.suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)
        self.connection.close()


def compute_fingerprint(der_certificate: bytes) -> str:
    return hashlib.sha256(der_certificate).hexdigest()


def connect_channel(host: str, port: int, join_token: str) -> Channel:
    secret, _, fingerprint = join_token.partition(".")
    if len(secret) != SECRET_LENGTH or not fingerprint:
        raise InputError("the join token is malformed; copy it from the output of `fedbandit demo --machines`")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE  # The fingerprint identifies the certificate.
    try:
        connection = context.wrap_socket(socket.create_connection((host, port), JOIN_TIMEOUT_S))
    except OSError as error:
        raise InputError(f"cannot reach a demo at {host}:{port}: {error}") from error
    if compute_fingerprint(connection.getpeercert(binary_form=True) or b"") != fingerprint:
        connection.close()
        raise InputError(f"the certificate of {host}:{port} does not match the join token")
    connection.sendall(secret.encode())
    connection.settimeout(None)
    return Channel(connection, "the demo")


def authenticate_channel(connection: socket.socket, context: ssl.SSLContext, secret: str) -> Channel | None:
    """Return a channel on an accepted `connection`, or close it if the peer does not send `secret`."""
    try:
        connection.settimeout(JOIN_TIMEOUT_S)
        peer_name = f"the launcher at {connection.getpeername()[0]}"
        channel = Channel(context.wrap_socket(connection, server_side=True), peer_name)
    except OSError:
        connection.close()
        return None
    with contextlib.suppress(ChannelClosedError):
        if hmac.compare_digest(channel.receive_bytes(SECRET_LENGTH), secret.encode()):
            channel.connection.settimeout(None)
            return channel
    channel.close()
    return None
