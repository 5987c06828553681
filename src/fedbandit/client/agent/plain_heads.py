"""Recognizes the usual heads of the agent's requests and replies. The standard library parses all others.

Its `email` parser takes longer than all else in a decision. Invariant: a recognized head means the same to that parser.
"""

import re
from collections.abc import Callable

from fedbandit.client.agent import api

_REQUEST_LINE = re.compile(rb"(GET|POST) (/[a-z][a-z0-9/.-]*) HTTP/1\.1\r\n")
_HEADER_BLOCK = re.compile(
    rb"(?:(?!(?i:connection: (?!keep-alive\r)|expect:))[A-Za-z0-9-]+: [!-~][ -~]*\r\n){1,32}\r\n"
)
_FIELD = re.compile(r"([^:]+): (.+)\r\n")
_REPLY_HEAD = re.compile(
    rb"HTTP/1\.1 200 OK\r\nContent-Type: %b\r\nContent-Length: ([0-9]{1,9})\r\n\r\n" % api.CONTENT_TYPE.encode()
)


def parse_request_head(
    request_line: bytes, peek: Callable[[], bytes]
) -> tuple[str, str, list[tuple[str, str]], int] | None:
    """Return the method, the path, the headers and their length. `peek` returns the bytes that follow the line.

    A recognized request keeps the connection open, and expects no interim reply.
    """
    if not (line := _REQUEST_LINE.fullmatch(request_line)) or not (block := _HEADER_BLOCK.match(peek())):
        return None
    return line[1].decode(), line[2].decode(), _FIELD.findall(block[0].decode()), block.end()


def extract_reply_body(received: bytes) -> bytes | None:
    """Return the body if `received` is exactly one successful reply that keeps the connection open."""
    head = _REPLY_HEAD.match(received)
    return received[head.end() :] if head and head.end() + int(head[1]) == len(received) else None
