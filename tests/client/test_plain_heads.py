"""The agent's quick parsers agree with the standard library on every head that they recognize."""

import http.client
import io
import socket

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.client.agent import api, plain_heads
from fedbandit.client.agent.server import _format_reply_head
from fedbandit.client.terminal.connection import AgentEndpoint, AgentError, _encode_request

REQUEST_LINE = b"POST /v2/decisions HTTP/1.1\r\n"
NAMES = st.sampled_from(
    [b"Host", b"host", b"Connection", b"CONNECTION", b"Expect", b"From ", b"", b" A", b"a:b", b"\xff"]
)
VALUES = st.sampled_from([b"close", b"Keep-Alive", b"100-continue", b"", b" a", b"a ", b"a: b"]) | st.binary(max_size=4)
FIELDS = st.tuples(
    NAMES, st.sampled_from([b": ", b": ", b":", b":\t"]), VALUES, st.sampled_from([b"\r\n", b"\r\n", b"\n"])
)


@settings(max_examples=1_000, derandomize=True, deadline=None)
@given(st.lists(FIELDS.map(b"".join), max_size=3), st.binary(max_size=4))
def test_recognized_request_head_is_what_the_standard_library_parses(fields, body):
    received = b"Host: localhost\r\n" + b"".join(fields) + b"\r\n" + body
    if (head := plain_heads.parse_request_head(REQUEST_LINE, lambda: received)) is not None:
        expected = http.client.parse_headers(file := io.BytesIO(received))
        assert (head[2], head[3]) == (expected.items(), file.tell())
        assert expected.get("Connection", "").lower() != "close"
        assert "Expect" not in expected


def test_terminals_request_and_agents_reply_are_recognized():
    request_line, _, rest = _encode_request(api.DECISIONS_PATH, b"{}", "Host: a:1\r\n").partition(b"\n")
    method, path, headers, byte_count = plain_heads.parse_request_head(request_line + b"\n", lambda: rest)
    assert (method, path, dict(headers)["Content-Length"], rest[byte_count:]) == (
        "POST",
        api.DECISIONS_PATH,
        "2",
        b"{}",
    )
    reply = _format_reply_head(http.HTTPStatus.OK, api.CONTENT_TYPE, False) % 2 + b"{}"
    assert plain_heads.extract_reply_body(reply) == b"{}"
    assert all(plain_heads.extract_reply_body(each) is None for each in (reply[:-1], reply + b" ", b""))


@pytest.mark.parametrize(
    ("reply", "stays_open"),
    [
        (b'HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\n{"a"\r\n3\r\n:1}\r\n0\r\n\r\n', True),
        (b'HTTP/1.1 200 OK\r\nContent-Length: 70007\r\n\r\n{"a":1}' + b" " * 70_000, True),
        (b'HTTP/1.0 200 OK\r\n\r\n{"a":1}', False),
    ],
    ids=["chunked", "long", "until the end of the stream"],
)
def test_terminal_reads_the_replies_of_a_proxy(reply, stays_open):
    connection, (own_end, peer_end) = http.client.HTTPConnection("unused"), socket.socketpair()
    with own_end, peer_end:
        connection.sock = own_end
        peer_end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * len(reply))
        peer_end.sendall(reply)
        peer_end.shutdown(socket.SHUT_WR)
        assert AgentEndpoint("http://localhost", None, None).send_request(connection, "/a", None, dict) == {"a": 1}
        assert (connection.sock is not None) == stays_open


def test_token_with_a_line_break_is_not_sent():
    connection, (own_end, peer_end) = http.client.HTTPConnection("unused"), socket.socketpair()
    with own_end, peer_end:
        connection.sock = own_end
        with pytest.raises(AgentError, match="control character"):
            AgentEndpoint("http://localhost", "a\r\nb", None).send_request(connection, "/a", None, dict)
        assert peer_end.recv(1) == b""
