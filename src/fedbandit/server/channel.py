"""Batches of messages between two processes of one replica, or between a gateway and a replica."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, cast

import msgspec

from fedbandit.protocol.errors import ProtocolError

_LENGTH_BYTES = 4
_MAX_FRAME_BYTES = 2**32 - 1


class Channel(asyncio.Protocol):
    """Each frame is a length and a MessagePack array. It holds the messages of one event loop iteration."""

    def __init__(
        self,
        message_type: Any,
        on_message: Callable[[Any], None],
        *,
        max_received_bytes: int = _MAX_FRAME_BYTES,
        max_sent_bytes: int = _MAX_FRAME_BYTES,
    ) -> None:
        """`data_received` raises `ProtocolError` at the start of a frame above `max_received_bytes`."""
        self.max_received_bytes = max_received_bytes
        self._max_sent_bytes = max_sent_bytes
        self.closed = asyncio.Event()
        self._decode = msgspec.msgpack.Decoder(list[message_type]).decode
        self._encode = msgspec.msgpack.Encoder().encode
        self._on_message = on_message
        self._loop = asyncio.get_running_loop()
        self._received = bytearray()
        self._unsent: list[object] = []

    async def connect(self, connection: socket.socket) -> None:
        await self._loop.create_unix_connection(lambda: self, sock=connection)

    def send(self, message: object) -> None:
        """Queue `message`. It is dropped if the channel is closed."""
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent.append(message)

    def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()

    def data_received(self, data: bytes) -> None:
        received = self._received
        received += data
        while len(received) >= _LENGTH_BYTES:
            end = _LENGTH_BYTES + int.from_bytes(received[:_LENGTH_BYTES])
            if end > _LENGTH_BYTES + self.max_received_bytes:
                raise ProtocolError(f"it has {end - _LENGTH_BYTES} bytes, and the limit is {self.max_received_bytes}")
            if end > len(received):
                return
            messages = self._decode(memoryview(received)[_LENGTH_BYTES:end])
            del received[:end]
            for message in messages:
                self._on_message(message)

    def _flush(self) -> None:
        messages, self._unsent = self._unsent, []
        if not self._transport.is_closing():
            self._write_frames(messages)

    def _write_frames(self, messages: list[object]) -> None:
        if len(frame := self._encode(messages)) > self._max_sent_bytes and len(messages) > 1:
            self._write_frames(messages[: len(messages) // 2])
            self._write_frames(messages[len(messages) // 2 :])
        else:
            self._transport.writelines([len(frame).to_bytes(_LENGTH_BYTES), frame])
