"""Writes the response to a store's request, which heartbeats may precede."""

import functools
import zlib
from collections.abc import Callable

from granian._granian import RSGIHTTPWriter
from granian.rsgi import HTTPProtocol

from fedbandit.protocol.codec import CONTENT_TYPE
from fedbandit.protocol.messages import HEARTBEAT, STREAMED_STATUS_BYTES
from fedbandit.server.http import Response

MIN_COMPRESSED_BYTES = 4_096

_MESSAGE_HEADERS = [("content-type", CONTENT_TYPE)]
_STREAM_HEADERS = [("x-accel-buffering", "no")]  # nginx would otherwise delay the heartbeats.


def write_response(protocol: HTTPProtocol, response: Response) -> None:
    protocol.write_bytes(response.status, response.headers or _MESSAGE_HEADERS, response.body)


def compress_response(response: Response) -> Response:
    """For a store of version 0.3.0, whose sections are not compressed."""
    if len(response.body) < MIN_COMPRESSED_BYTES:
        return response
    headers = [*(response.headers or _MESSAGE_HEADERS), ("content-encoding", "deflate")]
    return Response(response.status, zlib.compress(response.body, level=1), headers)


class ReplyStream:
    """The first heartbeat sends status 200, so the real status then travels in the body."""

    __slots__ = (
        "_accepts_deflate",
        "_is_watched",
        "_on_finish",
        "_protocol",
        "_writer",
        "is_disconnected",
        "is_finished",
    )

    def __init__(self, protocol: HTTPProtocol, on_finish: Callable[[], None], accepts_deflate: bool) -> None:
        self.is_finished = self.is_disconnected = self._is_watched = False
        self._protocol = protocol
        self._on_finish = on_finish
        self._accepts_deflate = accepts_deflate
        self._writer: RSGIHTTPWriter | None = None

    def watch_connection(self) -> None:
        """From now on, set `is_disconnected` when the store leaves. It costs a task, so it is for long waits."""
        if not self._is_watched:
            self._is_watched = True
            self._protocol.watch(functools.partial(setattr, self, "is_disconnected", True))

    def write_heartbeat(self) -> None:
        self._writer = self._writer or self._protocol.writer(200, _STREAM_HEADERS)
        self._writer.write_bytes(HEARTBEAT, _ignore_event, _ignore_event)

    def write_response(self, response: Response) -> None:
        self.is_finished = True
        self._on_finish()
        if self._writer is None:
            write_response(self._protocol, compress_response(response) if self._accepts_deflate else response)
        else:
            content = response.status.to_bytes(STREAMED_STATUS_BYTES) + response.body
            self._writer.write_bytes(content, _ignore_event, _ignore_event)
            self._writer = None  # granian ends the body once the writer is dropped and the protocol is closed.
            self._protocol.close()


def _ignore_event() -> None:
    """A lost connection needs no handling: its hold ends at its timeout, or with the store's next one."""
