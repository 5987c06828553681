"""Sends a range of bytes that many responses share, such as a segment's model, once on each connection.

Invariant: both ends see the same responses in the same order, so their caches have the same tags.
"""

from fedbandit.protocol.view import PatchPart, Section
from fedbandit.server.http import Response, SharedRange

MAX_CACHE_BYTES = 32 * 1024 * 1024
MIN_SHARED_BYTES = 2_500
"""Marking and removing a range takes the core 2 µs, about as long as sending this many bytes."""
_SEARCHED_BYTES = 64


def mark_shared_range(response: Response, content: bytes, tag: bytes) -> Response:
    """Return `response` with the position of `content`, whose hash is `tag`, if its body has that."""
    if MIN_SHARED_BYTES <= len(content) <= len(response.body):
        offset = response.body.find(content[:_SEARCHED_BYTES])
        if offset >= 0 and response.body.startswith(content, offset):
            return Response(response.status, response.body, response.headers, SharedRange(offset, len(content), tag))
    return response


def mark_larger_section(response: Response, model: Section | None, part: PatchPart | None) -> Response:
    """`model` and `part` are those in the response's view. Stores that have missed the same change share a part."""
    if part is not None and (model is None or len(part.data) > len(model.encoded)):
        return mark_shared_range(response, part.data, part.key)
    return response if model is None else mark_shared_range(response, model.encoded, model.tag)


class SharedRanges:
    """The cache of one end of a connection. It evicts the oldest entries."""

    def __init__(self, max_bytes: int = MAX_CACHE_BYTES) -> None:
        self._free_bytes = max_bytes
        self._entries: dict[bytes, tuple[int, bytes]] = {}
        """By tag, the length and, at the receiver, the content."""

    def remove_range(self, response: Response) -> Response:
        if (shared := response.shared_range) is None:
            return response
        if shared.tag not in self._entries:
            self._add_entry(shared, b"")
            return response
        body = response.body[: shared.offset] + response.body[shared.offset + shared.length :]
        return Response(response.status, body, response.headers, shared)

    def restore_range(self, response: Response) -> Response:
        if (shared := response.shared_range) is None:
            return response
        if (entry := self._entries.get(shared.tag)) is None:
            self._add_entry(shared, response.body[shared.offset : shared.offset + shared.length])
            return response
        body = b"".join((response.body[: shared.offset], entry[1], response.body[shared.offset :]))
        return Response(response.status, body, response.headers, shared)

    def _add_entry(self, shared: SharedRange, content: bytes) -> None:
        self._entries[shared.tag] = shared.length, content
        self._free_bytes -= shared.length
        while self._free_bytes < 0:
            self._free_bytes += self._entries.pop(next(iter(self._entries)))[0]
