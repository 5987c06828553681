"""Reads a body that is large or has no declared length, on the event loop."""

import asyncio
import time

from granian.rsgi import HTTPProtocol

from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError

BODY_TIMEOUT_S = 60.0
"""Without any progress."""
MIN_BYTES_PER_S = 2_000
"""On average, after `BODY_TIMEOUT_S`. A limit on the whole duration would never let a slow link finish."""

_INCOMPLETE = Refusal(RefusalCode.UNAVAILABLE, "the body is incomplete", 0.2)


class BodyReader:
    def __init__(self, protocol: HTTPProtocol) -> None:
        self._reader = protocol.reader()
        self._content = bytearray()
        self._start_s = time.monotonic()

    async def read_body(self, max_bytes: int) -> bytes | None:
        """Return None once it exceeds `max_bytes`; a later call continues. Raises `RefusedError` if it stalls."""
        while len(self._content) <= max_bytes:
            deadline_s = min(time.monotonic(), self._start_s + len(self._content) / MIN_BYTES_PER_S) + BODY_TIMEOUT_S
            if not (chunk := await self._read_chunk(deadline_s - time.monotonic())):
                return bytes(self._content)
            self._content += chunk
        return None

    async def _read_chunk(self, timeout_s: float) -> bytes:
        """The end of the body is an empty chunk."""
        chunks: asyncio.Queue[bytes | None] = asyncio.Queue()
        loop = asyncio.get_running_loop()

        def put_chunk(chunk: bytes | None = None, is_last: bool = False) -> None:
            loop.call_soon_threadsafe(chunks.put_nowait, chunk)

        abort_read = self._reader.read(put_chunk, put_chunk)
        try:
            async with asyncio.timeout(timeout_s):
                chunk = await chunks.get()
        except TimeoutError:
            abort_read()
            chunk = None
        if chunk is None:
            raise RefusedError(_INCOMPLETE)
        return chunk
