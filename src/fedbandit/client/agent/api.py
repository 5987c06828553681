"""The agent's JSON messages. The path prefix is the API's version."""

import ipaddress
from typing import Annotated

import msgspec
from msgspec import Meta

from fedbandit.client.results import Decision, OutcomeResult, RankedOffer, SaveProgress
from fedbandit.protocol.limits import MAX_OFFER_COUNT
from fedbandit.protocol.view import ViewVersion

DECISIONS_PATH = "/v2/decisions"
RECEIPTS_PATH = "/v2/receipts"
OUTCOMES_PATH = "/v2/outcomes"
REPORTS_PATH = "/v2/reports"
RANKING_PATH = "/v2/ranking"
STATUS_PATH = "/v2/status"
HEALTH_PATH = "/healthz"
METRICS_PATH = "/metrics"

DEFAULT_HOST = "127.0.0.1"
DEFAULT_PORT = 8750
CONTENT_TYPE = "application/json"
MAX_BODY_BYTES = 1024 * 1024
MAX_REPORT_COUNT = 1_000
MAX_DECISION_ID_LENGTH = 128
IDLE_TIMEOUT_S = 120.0

DecisionId = Annotated[str, Meta(max_length=MAX_DECISION_ID_LENGTH)]


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class Checkout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An unknown field is refused, because a misspelled `customer_key` would weaken the privacy guarantee."""

    eligible_offer_ids: Annotated[list[str], Meta(max_length=MAX_OFFER_COUNT)] | None = None
    customer_key: str | None = None
    is_private: bool = False


class ReceiptCheckout(Checkout, frozen=True, kw_only=True):
    count: int


class Receipt(msgspec.Struct, frozen=True):
    """Like a single decision in a reply, each also has the key `coupon_code`."""

    decisions: list[Decision]


class Outcome(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`decision_id` may be a coupon code, or None for a decision without an offer."""

    decision_id: DecisionId | None
    redeemed: bool


class OutcomeReply(msgspec.Struct, frozen=True):
    result: OutcomeResult


class Report(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """An outcome, or with `redeemed` None, a decision that a terminal made by itself."""

    decision_id: DecisionId
    redeemed: bool | None = None


class Reports(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    reports: Annotated[list[Report], Meta(max_length=MAX_REPORT_COUNT)]


class ReportsReply(msgspec.Struct, frozen=True):
    results: list[OutcomeResult | None]
    save_progress: SaveProgress | None = None
    """After the last report. An agent of release 0.2 has none."""


class Ranking(msgspec.Struct, frozen=True):
    offers: list[RankedOffer]
    view_version: ViewVersion | None
    view_age_s: float | None
    blocklist_path: str | None = None
    """On the agent's machine."""
    store_tag: Annotated[str, Meta(pattern=r"\A[0-9a-f]{10}\Z")] | None = None
    """Starts the ID of an offline decision, which then has a coupon code."""
    save_progress: SaveProgress | None = None
    storage_error: str | None = None


class ErrorReply(msgspec.Struct, frozen=True):
    error: str
