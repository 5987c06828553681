"""The agent's HTTP server: one thread for each terminal's connection, and one `StoreClient` for all of them."""

import functools
import hmac
import io
import logging
import re
import secrets
import socket
import socketserver
import ssl
import sys
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any, cast

import msgspec

from fedbandit.client.agent import api, metrics, openapi, plain_heads
from fedbandit.client.agent.connection_table import ConnectionTable
from fedbandit.client.agent.ranking_cache import RankingCache
from fedbandit.client.agent.terminal_registry import TerminalRegistry
from fedbandit.client.arguments import ClosedError
from fedbandit.client.coupons.coupon_codes import compute_store_tag
from fedbandit.client.decisions.last_checkouts import CHECKOUT_ID_PATTERN
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.offers import blocklist
from fedbandit.client.results import AllowedOffers, Decision, OutcomeResult, filter_receipt
from fedbandit.client.store_client import StoreClient
from fedbandit.protocol.errors import ConfigurationError, InputError
from fedbandit.protocol.files import has_file, write_atomically

logger = logging.getLogger(__name__)

FIRST_REQUEST_TIMEOUT_S = 5.0
MAX_CHUNK_LINE_BYTES = 1_024
MAX_TRAILER_COUNT = 32
_OK = HTTPStatus.OK  # Looking up an enum's member runs Python code.
_CHUNK_SIZE_LINE = re.compile(rb"([0-9A-Fa-f]{1,16})[ \t]*(?:;[^\r\n]*)?\r\n")
_TARGET_AFFIXES = re.compile(r"\Ahttps?://[^/?]*|\?.*", re.IGNORECASE)
_CONTENT_LENGTH = re.compile("[0-9]{1,18}")
_TOKEN_PATTERN = re.compile(r"[A-Za-z0-9_-]{16,128}")
_LOOPBACK_HOST_HEADER = re.compile(r"(localhost|127(\.[0-9]{1,3}){3}|\[::1\])(:[0-9]+)?", re.IGNORECASE)


class _RequestError(Exception):
    def __init__(self, status: HTTPStatus, message: str) -> None:
        super().__init__(message)
        self.status = status


class _Request(msgspec.Struct, frozen=True):
    body: bytes
    headers: dict[str, str]
    """By lowercase name."""
    terminals: TerminalRegistry | None
    rankings: RankingCache
    is_local: bool

    def get_checkout_id(self) -> str | None:
        return self.headers.get(api.CHECKOUT_ID_HEADER.lower())

    def get_terminal_id(self) -> str | None:
        terminal_id = self.headers.get(api.TERMINAL_ID_HEADER.lower())
        if terminal_id is not None and not api.TERMINAL_ID_PATTERN.fullmatch(terminal_id):
            message = f"the header {api.TERMINAL_ID_HEADER} must match {api.TERMINAL_ID_PATTERN.pattern}"
            raise _RequestError(HTTPStatus.BAD_REQUEST, message)
        return terminal_id


def load_token(path: Path) -> str:
    """Return the token in `path`. If the file does not exist, create it with a random one."""
    if not has_file(path):
        write_atomically(path, f"{secrets.token_hex(24)}\n".encode())
    token = path.read_text(encoding="utf-8-sig", errors="replace").strip()
    if not _TOKEN_PATTERN.fullmatch(token):
        raise ConfigurationError(f"{path} must hold one token of 16 to 128 letters, digits, '_' or '-'")
    return token


def _select_offer(client: StoreClient, request: _Request) -> dict[str, object]:
    checkout = msgspec.json.decode(request.body or b"{}", type=api.Checkout)
    decision = client.decide_checkout(checkout.check_arguments(request.get_checkout_id()))
    return _describe_decision(decision) | {"offers_revision": client.get_offers_revision()}


def _select_offers(client: StoreClient, request: _Request) -> dict[str, object]:
    checkout = msgspec.json.decode(request.body, type=api.ReceiptCheckout)
    decisions = client.decide_receipt(checkout.count, checkout.check_arguments(request.get_checkout_id()))
    return {
        "decisions": [_describe_decision(each) for each in filter_receipt(decisions)],
        "offers_revision": client.get_offers_revision(),
        "view_version": decisions[0].view_version,
    }


def _describe_decision(decision: Decision) -> dict[str, object]:
    return msgspec.structs.asdict(decision) | {"coupon_code": decision.coupon_code}


def _record_outcome(client: StoreClient, request: _Request) -> api.OutcomeReply:
    outcome = msgspec.json.decode(request.body, type=api.Outcome)
    decision_id = (
        None if outcome.decision_id is None else _resolve_id(client, outcome.decision_id, None, is_outcome=True)
    )
    return api.OutcomeReply(client.record_outcome(decision_id, outcome.redeemed))


def _record_reports(client: StoreClient, request: _Request) -> api.ReportsReply:
    results: list[OutcomeResult | None] = []
    refused_ids = []
    for report in msgspec.json.decode(request.body, type=api.Reports).reports:
        if report.redeemed is None and CHECKOUT_ID_PATTERN.fullmatch(report.decision_id):
            client.withdraw_checkout(report.decision_id)
        redeemed = report.redeemed
        decision_id = _resolve_id(client, report.decision_id, report.time_s, is_outcome=redeemed is not None)
        results.append(None if redeemed is None else client.import_outcome(decision_id, redeemed, report.time_s))
        if redeemed and results[-1] is OutcomeResult.DUPLICATE and client.is_not_redeemed(decision_id):
            refused_ids.append(report.decision_id)
    return api.ReportsReply(results, client.get_save_progress(), refused_ids)


def _resolve_id(client: StoreClient, decision_id: str, time_s: float | None, *, is_outcome: bool) -> str:
    """An outcome's ID can be a scan, with a line ending."""
    decision = OfflineDecision.parse_id(decision_id := decision_id.strip() if is_outcome else decision_id)
    return decision_id if decision is None else client.import_decision(decision, time_s, is_provisional=is_outcome)


def _get_ranking(client: StoreClient, request: _Request) -> api.Ranking:
    if (terminal_id := request.get_terminal_id()) is not None and request.terminals is not None:
        request.terminals.record_contact(terminal_id)
    recall_version = client.get_recall_version()
    ranking, status = request.rankings.get_ranking(client, request.headers.get(api.RANKING_TAG_HEADER.lower()))
    has_payloads = request.headers.get(api.PAYLOADS_TAG_HEADER.lower()) == ranking.payloads_tag
    return msgspec.structs.replace(
        ranking,
        blocklist_path=str(client.state_directory / blocklist.FILE_NAME),
        store_tag=compute_store_tag(status.store_id),
        save_progress=client.get_save_progress(),
        storage_error=status.storage_error,
        recall_version=recall_version,
        is_local=request.is_local,
        payloads=None if has_payloads else ranking.payloads,
    )


def _get_allowed_offers(client: StoreClient, request: _Request) -> AllowedOffers:
    return client.get_allowed_offers(msgspec.json.decode(request.body, type=api.AllowedOffersRequest).offer_ids)


def _record_departure(client: StoreClient, request: _Request) -> dict[str, str]:
    if (terminal_id := request.get_terminal_id()) is None:
        raise _RequestError(HTTPStatus.BAD_REQUEST, f"{api.DEPARTURES_PATH} needs the header {api.TERMINAL_ID_HEADER}")
    if request.terminals is not None:
        request.terminals.remove_terminal(terminal_id)
    return {}


def _check_health(client: StoreClient, request: _Request) -> dict[str, str]:
    """An unreachable coordinator is no fault of the agent. The reply needs no token, so it names no cause."""
    if client.get_status().storage_error is not None:
        raise _RequestError(HTTPStatus.SERVICE_UNAVAILABLE, f"the state cannot be saved; see {api.STATUS_PATH}")
    return {"status": "ok"}


def _describe_api(client: StoreClient, request: _Request) -> dict[str, Any]:
    return openapi.build_document(tuple((path, method) for path, (method, _) in _ROUTES.items()))


_ROUTES: dict[str, tuple[str, Callable[[StoreClient, _Request], object]]] = {
    api.DECISIONS_PATH: ("POST", _select_offer),
    api.RECEIPTS_PATH: ("POST", _select_offers),
    api.OUTCOMES_PATH: ("POST", _record_outcome),
    api.REPORTS_PATH: ("POST", _record_reports),
    api.RANKING_PATH: ("GET", _get_ranking),
    api.ALLOWED_OFFERS_PATH: ("POST", _get_allowed_offers),
    api.DEPARTURES_PATH: ("POST", _record_departure),
    api.STATUS_PATH: ("GET", lambda client, request: client.get_status()),
    api.HEALTH_PATH: ("GET", _check_health),
    api.METRICS_PATH: ("GET", lambda client, request: metrics.format_metrics(client.get_status())),
    api.OPENAPI_PATH: ("GET", _describe_api),
}


class AgentServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128

    def __init__(
        self,
        client: StoreClient,
        host: str,
        port: int,
        token: str | None,
        tls_context: ssl.SSLContext | None,
        terminals: TerminalRegistry | None = None,
    ) -> None:
        if token is None and not api.is_loopback_host(host):
            raise ConfigurationError(f"host {host!r} is not a loopback address, so the agent needs a token")
        self.client, self.token, self._tls_context = client, token, tls_context
        self.connections, self.terminals, self.rankings = ConnectionTable(), terminals, RankingCache()
        self._has_error = self._is_interrupted = False
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            super().__init__((host, port), _Handler)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on {host} port {port}: {error.strerror}") from error

    @property
    def url(self) -> str:
        host, port = self.socket.getsockname()[:2]
        scheme = "http" if self._tls_context is None else "https"
        return f"{scheme}://{f'[{host}]' if ':' in host else host}:{port}"

    def handle_signal(self, *_: object) -> None:
        """Raise `KeyboardInterrupt` between two requests. Within one, it could become an error that is only logged."""
        self._is_interrupted = True

    def service_actions(self) -> None:
        """Stop after a signal, and log when the store's errors begin and end."""
        if self._is_interrupted:
            raise KeyboardInterrupt
        error = self.client.get_status().last_error
        if error is not None and not self._has_error:
            logger.warning("%s", error)
        elif error is None and self._has_error:
            logger.info("the store has no errors again")
        self._has_error = error is not None

    def get_request(self) -> tuple[socket.socket, Any]:
        connection, address = super().get_request()
        connection.settimeout(FIRST_REQUEST_TIMEOUT_S)
        if self._tls_context is not None:  # The handshake is part of the first read, in the connection's thread.
            connection = self._tls_context.wrap_socket(connection, server_side=True, do_handshake_on_connect=False)
        self.connections.admit_connection(connection)
        return connection, address

    def shutdown_request(self, request: Any) -> None:
        self.connections.remove_connection(request)
        super().shutdown_request(request)

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), OSError):
            logger.exception("a request from %s failed", client_address[0])


class _Handler(BaseHTTPRequestHandler):
    server: AgentServer
    raw_requestline: bytes
    fields: dict[str, str]
    """The headers by lowercase name. Only the standard parser sets `headers`."""
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self) -> None:
        super().setup()
        self._is_local = api.is_local_peer(self.client_address[0], self.connection.getsockname()[0])

    def parse_request(self) -> bool:
        reader = cast(io.BufferedReader, self.rfile)
        if (head := plain_heads.parse_request_head(self.raw_requestline, reader.peek)) is None:
            if not super().parse_request():
                return False
            fields = self.headers.items()
        else:
            self.command, self.path, fields, byte_count = head
            self.close_connection = False
            reader.read(byte_count)
        # The first of several fields with one name counts. Each look-up in `self.headers` would scan all fields.
        self.fields = {name.lower(): value.strip(" \t") for name, value in reversed(fields)}
        if self.path not in _ROUTES:  # It has a query, or the absolute form that a client uses with a proxy.
            self.path = _TARGET_AFFIXES.sub("", self.path)
        return True

    def do_GET(self) -> None:
        try:
            is_public = self.path == api.HEALTH_PATH
            if not is_public:
                self._check_access()
            route = self._find_route()
            request = _Request(
                self._read_body(), self.fields, self.server.terminals, self.server.rankings, self._is_local
            )
            if not is_public:
                self.server.connections.record_request(self.connection)
            self._send_reply(_OK, route(self.server.client, request))
        except _RequestError as error:
            self.send_error(error.status, str(error))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, InputError) as error:
            self.send_error(HTTPStatus.BAD_REQUEST, f"invalid request body: {error}")
        except ClosedError:
            self.send_error(HTTPStatus.SERVICE_UNAVAILABLE, "the agent is stopping")

    do_POST = do_HEAD = do_GET

    def send_error(self, code: int, message: str | None = None, explain: str | None = None) -> None:
        """Close the connection too, because the request's body may be unread."""
        self.close_connection = True
        self._send_reply(HTTPStatus(code), api.ErrorReply(message or HTTPStatus(code).phrase))

    def log_message(self, format: str, *args: Any) -> None:
        """Log nothing: the timing of a store's requests is customer data."""

    def _check_access(self) -> None:
        if self.server.token is not None:
            scheme, _, token = self.fields.get("authorization", "").partition(" ")
            if scheme.lower() != "bearer" or not hmac.compare_digest(
                token.lstrip(" ").encode(), self.server.token.encode()
            ):
                raise _RequestError(HTTPStatus.UNAUTHORIZED, "the header Authorization lacks the agent's bearer token")
        elif "origin" in self.fields or not _LOOPBACK_HOST_HEADER.fullmatch(self.fields.get("host", "localhost")):
            # A web page in a browser on this machine can reach loopback, directly or by DNS rebinding.
            raise _RequestError(HTTPStatus.FORBIDDEN, "without a token, Host must be loopback and Origin absent")
        if self.connection.gettimeout() != api.IDLE_TIMEOUT_S:
            self.connection.settimeout(api.IDLE_TIMEOUT_S)

    def _find_route(self) -> Callable[[StoreClient, _Request], object]:
        if self.path not in _ROUTES:
            raise _RequestError(HTTPStatus.NOT_FOUND, f"the path must be one of {', '.join(_ROUTES)}")
        method, route = _ROUTES[self.path]
        if self.command.replace("HEAD", "GET") != method:
            raise _RequestError(HTTPStatus.METHOD_NOT_ALLOWED, f"{self.path} takes {method}")
        return route

    def _read_body(self) -> bytes:
        if self.fields.get("transfer-encoding", "").lower() == "chunked" and "content-length" not in self.fields:
            return self._read_chunks()
        length_text = self.fields.get("content-length", "0")
        if "transfer-encoding" in self.fields or not _CONTENT_LENGTH.fullmatch(length_text):
            raise _RequestError(HTTPStatus.LENGTH_REQUIRED, "a body needs either a valid Content-Length or chunks")
        return self._read_bytes(int(length_text), 0)

    def _read_chunks(self) -> bytes:
        """Some HTTP clients stream JSON without a length. Chunk extensions and trailers are ignored."""
        body = bytearray()
        while size_line := _CHUNK_SIZE_LINE.fullmatch(self.rfile.readline(MAX_CHUNK_LINE_BYTES)):
            if (length := int(size_line[1], 16)) == 0:
                if any(self.rfile.readline(MAX_CHUNK_LINE_BYTES) == b"\r\n" for _ in range(MAX_TRAILER_COUNT + 1)):
                    return bytes(body)
                break
            body += self._read_bytes(length, len(body))
            if self.rfile.read(2) != b"\r\n":
                break
        raise _RequestError(HTTPStatus.BAD_REQUEST, "the chunked body is malformed")

    def _read_bytes(self, length: int, offset: int) -> bytes:
        max_length = api.MAX_OFFER_LIST_BYTES if self.path == api.ALLOWED_OFFERS_PATH else api.MAX_BODY_BYTES
        if offset + length > max_length:
            raise _RequestError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"the body exceeds {max_length} bytes")
        body = self.rfile.read(length)
        if len(body) < length:
            raise _RequestError(HTTPStatus.BAD_REQUEST, f"the body is shorter than its stated length {length}")
        return body

    def _send_reply(self, status: HTTPStatus, message: object) -> None:
        """Send the head and the body in one write, and so in one packet. A `message` of bytes holds metrics."""
        if isinstance(message, bytes):
            content_type, body = metrics.CONTENT_TYPE, message
        else:
            content_type, body = api.CONTENT_TYPE, msgspec.json.encode(message) + b"\n"
        head = _format_reply_head(status, content_type, self.close_connection) % len(body)
        self.wfile.write(head + (b"" if self.command == "HEAD" else body))


@functools.cache
def _format_reply_head(status: HTTPStatus, content_type: str, is_last: bool) -> bytes:
    """The result has `%d` for the length of the body."""
    lines = [f"HTTP/1.1 {status.value} {status.phrase}", f"Content-Type: {content_type}", "Content-Length: %d"]
    if status is HTTPStatus.UNAUTHORIZED:
        lines.append("WWW-Authenticate: Bearer")
    if is_last:
        lines.append("Connection: close")
    return "\r\n".join([*lines, "", ""]).encode()
