"""Clients of the coordinator's and the aggregator's admin API, with failover between the replicas."""

import contextlib
import gzip
import http.client
import secrets
import ssl
import time
from pathlib import Path
from typing import Generic, Self, TypeVar
from urllib.parse import urlencode, urlsplit

import msgspec

from fedbandit.admin.enrolment import AdminConfig
from fedbandit.admin.priority_connection import PriorityConnection
from fedbandit.admin.watchdog import watch_connection
from fedbandit.client.http.transport import create_tls_context
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.audit.reports import ChangeEntry
from fedbandit.coordinator.caps.report import CAPS_PATH, CapsReport
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, ChangeReply, ChangeSummary
from fedbandit.protocol.aggregation import SUMMARY_PATH, AggregatorLink, BatchSummary
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.errors import FedbanditError, ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import ErrorBody
from fedbandit.server.routes import HEALTH_PATH

T = TypeVar("T")
ConfigT = TypeVar("ConfigT", bound=AdminConfig | AggregatorLink)

CONNECT_TIMEOUT_S = 3.0
RESPONSE_TIMEOUT_S = 60.0
HEALTH_TIMEOUT_S = 3.0
MAX_TIMEOUT_FACTOR = 3
"""Each timeout lengthens the next connection's and probe's, because every replica may be overloaded."""
MIN_APPLIED_BYTES_PER_S = 500_000
RETRY_DELAY_S = 0.2
DEFAULT_RETRY_TIMEOUT_S = 15.0


class UnavailableError(FedbanditError):
    """No replica gave a final answer. A change may still have taken effect."""


class AdminRefusedError(RefusedError):
    """A final refusal, worded for the operator: without the protocol's code."""

    def __str__(self) -> str:
        return self.refusal.message


class ServiceClient(Generic[ConfigT]):
    """Methods raise `RefusedError` for a final refusal, and `UnavailableError` after `retry_timeout_s` without one."""

    token_advice: str
    """The message of the error for a token that is refused."""

    def __init__(self, config: ConfigT, retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S) -> None:
        self.config: ConfigT = config
        self._retry_timeout_s = retry_timeout_s
        self._replica_urls = list(config.replica_urls)
        self._timeout_factor = 1

    def send_request(self, path: str, body: bytes | None = None) -> bytes:
        """Return the body of the first successful response. The replica that gave it is tried first next time."""
        deadline_s = time.monotonic() + self._retry_timeout_s
        errors: dict[str, str] = {}
        while True:
            for replica_url in list(self._replica_urls):
                try:
                    return self.send_to_replica(replica_url, path, body)
                except UnavailableError as error:
                    errors[replica_url] = f"  {replica_url}: {error}"
                    if isinstance(error.__cause__, TimeoutError):
                        self._timeout_factor = min(self._timeout_factor + 1, MAX_TIMEOUT_FACTOR)
                    self._replica_urls = [*(url for url in self._replica_urls if url != replica_url), replica_url]
                if time.monotonic() >= deadline_s and errors.keys() >= set(self._replica_urls):
                    advice = "" if body is None else "; the change may have been applied, and is safe to repeat"
                    raise UnavailableError("\n".join([f"no replica answered {path}{advice}", *errors.values()]))
            time.sleep(RETRY_DELAY_S)

    def send_to_replica(
        self, replica_url: str, path: str, body: bytes | None = None, timeout_s: float = RESPONSE_TIMEOUT_S
    ) -> bytes:
        """Make one attempt: a POST with `body`, otherwise a GET."""
        context = create_tls_context(self.config.ca_certificate)
        connection = PriorityConnection(urlsplit(replica_url).netloc, CONNECT_TIMEOUT_S * self._timeout_factor, context)
        headers = {
            "authorization": f"Bearer {self.config.token}",
            "content-type": "application/json",
            "accept-encoding": "gzip",
            "user-agent": schema.CLI_USER_AGENT,
        }
        try:
            with contextlib.closing(connection):
                connection.connect()
                connection.sock.settimeout(timeout_s)
                with watch_connection(connection.sock, lambda: self._probe_replica(replica_url, path, body)):
                    # A replica that refuses a request closes the connection without reading its body.
                    with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                        connection.request("GET" if body is None else "POST", path, body, headers)
                    response = connection.getresponse()
                content = response.read()
            if response.getheader("content-encoding") == "gzip":
                content = gzip.decompress(content)
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(str(error) or type(error).__name__) from error
        if response.status == http.HTTPStatus.OK:
            return content
        if response.getheader("content-type") != "application/json":
            raise UnavailableError(content.decode(errors="replace").strip()[:1000] or f"status {response.status}")
        refusal = decode_body(content, ErrorBody)
        if refusal.code.is_retryable:
            raise UnavailableError(refusal.message)
        message = self.token_advice if refusal.code is RefusalCode.UNAUTHENTICATED else refusal.message
        raise AdminRefusedError(Refusal(refusal.code, message))

    def _probe_replica(self, replica_url: str, path: str, body: bytes | None) -> bool:
        """Return whether the request for `path` may keep waiting. A large `body` blocks the replica for a while."""
        timeout_s = HEALTH_TIMEOUT_S * self._timeout_factor + len(body or b"") / MIN_APPLIED_BYTES_PER_S
        try:
            if path != HEALTH_PATH:
                self.send_to_replica(replica_url, HEALTH_PATH, timeout_s=timeout_s)
        except FedbanditError:
            return False
        return True


class AggregatorClient(ServiceClient[AggregatorLink]):
    token_advice = "the aggregator does not accept the token in link.toml; use the file that `aggregator init` wrote"

    def get_batch_summary(self) -> BatchSummary:
        return decode_body(self.send_request(SUMMARY_PATH), BatchSummary)


class AdminClient(ServiceClient[AdminConfig]):
    token_advice = (
        "the cluster does not accept the token in admin.toml; use the current admin.toml, "
        "or repeat `fedbandit token rotate` if it was interrupted"
    )

    def __init__(self, config: AdminConfig, retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S) -> None:
        super().__init__(config, retry_timeout_s)
        if config.user is not None:
            self.token_advice = f"the cluster does not accept the token of user {config.user!r}; ask an admin for one"

    @classmethod
    def open(cls, config_path: Path) -> Self:
        return cls(load_toml(config_path, AdminConfig))

    def get_status(self) -> schema.ChainStatus:
        return decode_body(self.send_request(schema.STATUS_PATH), schema.ChainStatus)

    def get_position(self) -> ChangePosition:
        return decode_body(self.send_request(schema.POSITION_PATH), ChangePosition)

    def get_offer_delivery(self) -> schema.OfferDelivery:
        return decode_body(self.send_request(schema.DELIVERY_PATH), schema.OfferDelivery)

    def get_catalogue(self) -> Catalogue:
        return decode_body(self.send_request(schema.OFFERS_PATH), Catalogue)

    def get_caps(self) -> CapsReport:
        return decode_body(self.send_request(CAPS_PATH), CapsReport)

    def get_totals(self) -> schema.ChainTotals:
        return decode_body(self.send_request(schema.TOTALS_PATH), schema.ChainTotals)

    def get_stores(self, **query: str | None) -> list[schema.StoreRecord]:
        return decode_body(self.export_records(schema.STORES_PATH, **query), list[schema.StoreRecord])

    def get_store(self, store_id: str) -> schema.StoreRecord:
        return self.get_stores(store_id=store_id)[0]

    def get_estimates(self, segment: str | None = None) -> list[schema.OfferEstimate]:
        return decode_body(self.export_records(schema.ESTIMATES_PATH, segment=segment), list[schema.OfferEstimate])

    def get_users(self) -> list[schema.UserSummary]:
        return decode_body(self.send_request(schema.USERS_PATH), list[schema.UserSummary])

    def get_changes(self, **query: str | None) -> list[ChangeEntry]:
        return decode_body(self.export_records(schema.AUDIT_PATH, **query), list[ChangeEntry])

    def export_records(self, path: str, **query: str | None) -> bytes:
        """Query parameters that are None are omitted."""
        parameters = {name: value for name, value in query.items() if value is not None}
        return self.send_request(f"{path}?{urlencode(parameters)}")

    def submit_change(self, change: Change, *, is_dry_run: bool = False, is_confirmed: bool = False) -> ChangeSummary:
        """Retries carry the same command ID, so the change is applied once."""
        request = schema.ChangeRequest(secrets.token_hex(16), change, is_dry_run, is_confirmed=is_confirmed)
        return self._post_change(request, ChangeSummary)

    def preview_change(self, change: Change) -> ChangeReply:
        return self._post_change(schema.ChangeRequest(secrets.token_hex(16), change, is_dry_run=True), ChangeReply)

    def submit_command(
        self,
        command_id: str,
        change: Change,
        base_position: ChangePosition | None,
        is_retry: bool = False,
        is_confirmed: bool = False,
    ) -> ChangeReply:
        request = schema.ChangeRequest(command_id, change, False, base_position, is_retry, is_confirmed)
        return self._post_change(request, ChangeReply)

    def _post_change(self, request: schema.ChangeRequest, reply_type: type[T]) -> T:
        return decode_body(self.send_request(schema.CHANGES_PATH, msgspec.json.encode(request)), reply_type)


def decode_body(content: bytes, body_type: type[T]) -> T:
    try:
        return msgspec.json.decode(content, type=body_type)
    except msgspec.DecodeError as error:
        raise ProtocolError(f"invalid response from the admin API: {error}") from error
