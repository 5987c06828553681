"""Batches of messages between two processes of one replica, or between a gateway and a replica."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, cast

import msgspec

from fedbandit.protocol.errors import ProtocolError

_LENGTH_BYTES = 4
_MAX_FRAME_BYTES = 2**30 - 1
_FIRST_PART, _NEXT_PART, _CARRIER = 1 << 30, 2 << 30, 3 << 30
"""Flags in a frame's length. A part has raw bytes of an attachment, and a carrier has the attachment's message."""
PART_BYTES = 256 * 1024
"""A copy of a whole snapshot or export would block the event loop for 1 to 2 ms per MB."""


class Channel(asyncio.Protocol):
    """Each frame is a length and a MessagePack array. It holds the messages of one event loop iteration."""

    def __init__(
        self,
        message_type: Any,
        on_message: Callable[[Any], None],
        *,
        max_received_bytes: int | None = None,
        max_sent_bytes: int = _MAX_FRAME_BYTES,
    ) -> None:
        """`data_received` raises `ProtocolError` at the start of a frame above `max_received_bytes`.

        A channel with that limit takes no attachment.
        """
        self.max_received_bytes = max_received_bytes
        self._max_sent_bytes = max_sent_bytes
        self.closed = asyncio.Event()
        self._decode = msgspec.msgpack.Decoder(list[message_type]).decode
        self._encode = msgspec.msgpack.Encoder().encode
        self._on_message = on_message
        self._loop = asyncio.get_running_loop()
        self._received = bytearray()
        self._unsent: list[object] = []
        self.attachment: list[bytes] = []
        """While `on_message` runs, the parts of what was sent with that message."""
        self._parts: list[bytes] = []
        self._attachment_lock = asyncio.Lock()
        self._is_writable = asyncio.Event()
        self._is_writable.set()

    async def connect(self, connection: socket.socket) -> None:
        await self._loop.create_unix_connection(lambda: self, sock=connection)

    def send(self, message: object) -> None:
        """Queue `message`. It is dropped if the channel is closed."""
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent.append(message)

    async def send_with_attachment(self, message: object, attachment: bytes | memoryview) -> None:
        """Send `attachment` in parts, between which other messages pass, and then `message`."""
        async with self._attachment_lock:
            for start in range(0, len(attachment) or 1, PART_BYTES):
                self._write_frame(
                    memoryview(attachment)[start : start + PART_BYTES], _NEXT_PART if start else _FIRST_PART
                )
                await self.drain()
            self._flush()
            self._write_frame(self._encode([message]), _CARRIER)

    async def drain(self) -> None:
        """Let the event loop run, and wait until the transport's buffer has space or the channel is closed."""
        await asyncio.sleep(0)
        await self._is_writable.wait()

    @property
    def has_partial_frame(self) -> bool:
        return bool(self._received)

    def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        self._is_writable.set()

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    def data_received(self, data: bytes) -> None:
        received = self._received
        received += data
        while len(received) >= _LENGTH_BYTES:
            header = int.from_bytes(received[:_LENGTH_BYTES])
            length = header & _MAX_FRAME_BYTES if self.max_received_bytes is None else header
            if self.max_received_bytes is not None and length > self.max_received_bytes:
                raise ProtocolError(f"it has {length} bytes, and the limit is {self.max_received_bytes}")
            if (end := _LENGTH_BYTES + length) > len(received):
                return
            messages = self._read_frame(memoryview(received)[_LENGTH_BYTES:end], header - length)
            del received[:end]
            for message in messages:
                self._on_message(message)
            self.attachment = []

    def _read_frame(self, frame: memoryview, flags: int) -> list[Any]:
        if flags == _FIRST_PART:
            self._parts = []  # The sender can have been cancelled within the last attachment.
        if flags in (_FIRST_PART, _NEXT_PART):
            self._parts.append(bytes(frame))
            return []
        if flags == _CARRIER:
            self.attachment, self._parts = self._parts, []
        messages: list[Any] = self._decode(frame)
        return messages

    def _flush(self) -> None:
        messages, self._unsent = self._unsent, []
        if messages:
            self._write_frames(messages)

    def _write_frames(self, messages: list[object]) -> None:
        if len(frame := self._encode(messages)) > self._max_sent_bytes and len(messages) > 1:
            self._write_frames(messages[: len(messages) // 2])
            self._write_frames(messages[len(messages) // 2 :])
        else:
            self._write_frame(frame)

    def _write_frame(self, frame: bytes | memoryview, flags: int = 0) -> None:
        if len(frame) > _MAX_FRAME_BYTES:
            raise ProtocolError(f"a frame has {len(frame)} bytes, and the limit is {_MAX_FRAME_BYTES}")
        if not self._transport.is_closing():
            self._transport.writelines([(len(frame) | flags).to_bytes(_LENGTH_BYTES), frame])
