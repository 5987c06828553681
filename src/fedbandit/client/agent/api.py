"""The agent's JSON messages. The path prefix is the API's version."""

import ipaddress
import math
import re
from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from fedbandit.client import arguments
from fedbandit.client.results import AllowedOffers, Decision, OutcomeResult, RankedOffer, SaveProgress
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT, MAX_CATALOGUE_BYTES, MAX_ID_LENGTH, MAX_OFFER_COUNT, Seconds
from fedbandit.protocol.view import ViewVersion

DECISIONS_PATH = "/v2/decisions"
RECEIPTS_PATH = "/v2/receipts"
OUTCOMES_PATH = "/v2/outcomes"
REPORTS_PATH = "/v2/reports"
RANKING_PATH = "/v2/ranking"
ALLOWED_OFFERS_PATH = "/v2/allowed-offers"
DEPARTURES_PATH = "/v2/departures"
STATUS_PATH = "/v2/status"
HEALTH_PATH = "/healthz"
METRICS_PATH = "/metrics"
OPENAPI_PATH = "/openapi.json"

CHECKOUT_ID_HEADER = "Checkout-Id"
PAYLOADS_TAG_HEADER = "Payloads-Tag"
RANKING_TAG_HEADER = "Ranking-Tag"
TERMINAL_ID_HEADER = "Terminal-Id"
TERMINAL_ID_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,64}")

DEFAULT_HOST = "127.0.0.1"
DEFAULT_PORT = 8750
CONTENT_TYPE = "application/json"
MAX_BODY_BYTES = 1024 * 1024
MAX_ENCODED_ID_BYTES = 6 * MAX_ID_LENGTH + 3
MAX_OFFER_LIST_BYTES = MAX_OFFER_COUNT * (MAX_ENCODED_ID_BYTES + 64)
"""A whole catalogue. A `RankedOffer` adds under 64 bytes to its ID."""
MAX_REPLY_BYTES = 2 * MAX_OFFER_LIST_BYTES + 6 * MAX_CATALOGUE_BYTES + MAX_BODY_BYTES
"""A `Ranking` has two lists of offers, and the payloads. JSON escapes a byte in at most 6."""
MAX_REPORT_COUNT = 1_000
MAX_DECISION_ID_LENGTH = 128
IDLE_TIMEOUT_S = 120.0

DecisionId = Annotated[str, Meta(max_length=MAX_DECISION_ID_LENGTH)]
_MATCH_LEVELS_SCHEMA = {"additionalProperties": {"type": "integer", "minimum": 0, "maximum": MATCH_LEVEL_COUNT - 1}}
"""`check_checkout` enforces it, because the decoder's error would name neither the offer nor the value."""
OffersRevision = tuple[str, int]
"""The agent's process, and a number that rises whenever its active offers or their ends may have changed."""


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_local_peer(peer_host: str, own_host: str) -> bool:
    """Take the IP addresses of a connection's two ends. A connection to a local address has that source address."""
    return peer_host == own_host or is_loopback_host(peer_host.removeprefix("::ffff:"))


class Checkout(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An unknown field is refused, because a misspelled `customer_key` would weaken the privacy guarantee."""

    eligible_offer_ids: Annotated[list[str], Meta(max_length=MAX_OFFER_COUNT)] | None = None
    customer_key: str | None = None
    is_private: bool = False
    match_levels: Annotated[dict[str, Any], Meta(extra_json_schema=_MATCH_LEVELS_SCHEMA)] | None = None

    def check_arguments(self, checkout_id: str | None) -> arguments.Checkout:
        return arguments.check_checkout(
            self.eligible_offer_ids, self.customer_key, self.is_private, checkout_id, self.match_levels
        )


class ReceiptCheckout(Checkout, frozen=True, kw_only=True):
    count: int


class Receipt(msgspec.Struct, frozen=True):
    """Like a single decision in a reply, each also has the key `coupon_code`."""

    decisions: list[Decision]
    offers_revision: OffersRevision
    """Read after the decisions."""
    view_version: ViewVersion | None
    """Also without `decisions`, so that no refresh depends on eligibility."""


class DecisionReply(Decision, frozen=True, kw_only=True):
    offers_revision: OffersRevision

    def convert_to_receipt(self) -> Receipt:
        decision = Decision(*msgspec.structs.astuple(self)[: len(Decision.__struct_fields__)])
        return Receipt([decision], self.offers_revision, self.view_version)


class Outcome(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`decision_id` may be a coupon code, or None for a decision without an offer."""

    decision_id: str | None
    redeemed: bool


class OutcomeReply(msgspec.Struct, frozen=True):
    result: OutcomeResult


class Report(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """An outcome, or with `redeemed` None, a terminal's own decision or the ID of a checkout that it withdraws."""

    decision_id: DecisionId
    redeemed: bool | None = None
    time_s: Seconds | None = None
    """When it happened, by the ranking's `time_s`. It decides only the day in the store's totals."""


class Reports(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    reports: Annotated[list[Report], Meta(max_length=MAX_REPORT_COUNT)]


class ReportsReply(msgspec.Struct, frozen=True):
    results: list[OutcomeResult | None]
    save_progress: SaveProgress
    """After the last report."""
    refused_ids: list[str] = []
    """The redemptions that do not count, because their decisions were reported as not redeemed."""


class AllowedOffersRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    offer_ids: Annotated[list[str], Meta(max_length=MAX_OFFER_COUNT)]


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
    offers_revision: OffersRevision | None = None
    """Read before `offers`."""
    substitute_offers: list[RankedOffer] = []
    """Only an agent of 0.4.0 lists any: for a holdout, once all of `offers` have ended or are withheld."""
    allowed_offers: AllowedOffers | msgspec.UnsetType = msgspec.UNSET
    """Only a terminal sets it, while its agent has an older view. Its ends count from this ranking's request."""
    recall_version: ViewVersion | None = None
    """Above `view_version` while the agent obeys recalls from a view that it has not saved."""
    is_local: bool = False
    """Whether the request came from the agent's machine, whichever name it used."""
    level_ranks: list[Annotated[list[int], Meta(min_length=MATCH_LEVEL_COUNT)]] = []
    """For each of `offers`, its rank at each match level. The lowest is the best. Empty if levels do not matter."""
    payloads: dict[str, str] | None = None
    """By offer ID. None in the reply to a request that has stated `payloads_tag`."""
    payloads_tag: Annotated[str, Meta(pattern=r"\A[0-9a-f]{0,64}\Z")] = ""
    time_s: Seconds | None = None
    """The agent's campaign time."""
    uses_existing_system: bool = False
    """As in a decision."""
    ranking_tag: Annotated[str, Meta(pattern=r"\A[0-9a-f]{0,64}\Z")] = ""
    is_unchanged: bool = False
    """The request has stated `ranking_tag`, so `offers`, `level_ranks` and `capped_offer_ids` are omitted."""
    capped_offer_ids: list[str] = []
    """Only the agent serves them. A terminal keeps them when it shortens a request."""

    @property
    def catalogue_version(self) -> ViewVersion | None:
        """The newest version whose recalls this ranking obeys."""
        if self.allowed_offers is not msgspec.UNSET:
            return self.allowed_offers.catalogue_version
        return max(filter(None, (self.view_version, self.recall_version)), default=None)

    @property
    def all_offers(self) -> list[RankedOffer]:
        return self.offers + self.substitute_offers

    def advance_time(self, time_s: float) -> "Ranking":
        """Return the ranking with the ends of its offers counted from the campaign time `time_s`."""
        age_s = 0.0 if self.time_s is None else time_s - self.time_s
        offers, substitutes = (
            [each if each.ends_in_s is None else RankedOffer(each.offer_id, each.ends_in_s - age_s) for each in offers]
            for offers in (self.offers, self.substitute_offers)
        )
        return replace(self, offers=offers, substitute_offers=substitutes, time_s=time_s)

    def omit_lists(self) -> "Ranking":
        return replace(self, offers=[], substitute_offers=[], level_ranks=[], capped_offer_ids=[], is_unchanged=True)

    def has_same_offers(self, other: "Ranking") -> bool:
        """Compare all that `omit_lists` omits, except the order."""
        aligned = other.advance_time(self.time_s or 0.0)
        return (
            set(self.capped_offer_ids) == set(other.capped_offer_ids)
            and _has_same_ends(self.offers, aligned.offers, 0.01)
            and _has_same_ends(self.substitute_offers, aligned.substitute_offers, 0.01)
        )

    def restore_omitted(self, known: "Ranking") -> "Ranking":
        """Take what this reply omits from `known`, whose tags the request has stated."""
        payloads = known.payloads if self.payloads is None and self.payloads_tag else self.payloads
        lists = known.advance_time(self.time_s or 0.0) if self.is_unchanged else self
        return replace(
            self,
            offers=lists.offers,
            substitute_offers=lists.substitute_offers,
            level_ranks=lists.level_ranks,
            capped_offer_ids=lists.capped_offer_ids,
            payloads=payloads,
            is_unchanged=False,
        )

    def list_active_ids(self, age_s: float, blocked_ids: frozenset[str]) -> list[str]:
        """Return the offers that may be served `age_s` after this ranking's request, best first."""

        def list_ids(offers: list[RankedOffer]) -> list[str]:
            return [each.offer_id for each in offers if each.ends_in_s is None or age_s < each.ends_in_s]

        def list_allowed_ids(offers: list[RankedOffer]) -> list[str]:
            return [each for each in list_ids(offers) if each in allowed_ids]

        allowed = AllowedOffers(None, self.all_offers) if self.allowed_offers is msgspec.UNSET else self.allowed_offers
        allowed_ids = set(list_ids(allowed.offers)) - allowed.blocked_offer_ids - blocked_ids
        return list_allowed_ids(self.offers) or list_allowed_ids(self.substitute_offers)

    def sort_by_levels(self, offer_ids: list[str], match_levels: Mapping[str, int]) -> list[str]:
        """`offer_ids` is a result of `list_active_ids`."""
        ranks = {
            offer.offer_id: level_ranks[match_levels.get(offer.offer_id, 0)]
            for offer, level_ranks in zip(self.offers, self.level_ranks, strict=False)
        }
        return sorted(offer_ids, key=lambda offer_id: ranks.get(offer_id, 0))

    def has_same_limits(self, other: "Ranking") -> bool:
        """Compare `allowed_offers`, whose ends vary with the duration of each request."""
        if self.allowed_offers is msgspec.UNSET or other.allowed_offers is msgspec.UNSET:
            return self.allowed_offers is other.allowed_offers
        if self.allowed_offers.blocked_offer_ids != other.allowed_offers.blocked_offer_ids:
            return False
        return _has_same_ends(self.allowed_offers.offers, other.allowed_offers.offers, 1.0)

    def has_same_revision(self, other: "Ranking") -> bool:
        return (self.view_version, self.offers_revision) == (other.view_version, other.offers_revision)

    def is_of_other_store(self, other: "Ranking") -> bool:
        """The versions of two stores' rankings say nothing about each other."""
        return other.store_tag is not None and self.store_tag != other.store_tag

    def is_older_than(self, other: "Ranking") -> bool:
        if self.is_of_other_store(other):
            return False
        if self.view_version != other.view_version:
            return (self.view_version or ()) < (other.view_version or ())
        revision, other_revision = self.offers_revision or ("", 0), other.offers_revision or ("", 0)
        return revision[0] == other_revision[0] and revision[1] < other_revision[1]


def _has_same_ends(offers: list[RankedOffer], other_offers: list[RankedOffer], tolerance_s: float) -> bool:
    ends_s, other_ends_s = (
        {offer.offer_id: math.inf if offer.ends_in_s is None else offer.ends_in_s for offer in each}
        for each in (offers, other_offers)
    )
    return ends_s.keys() == other_ends_s.keys() and all(
        math.isclose(end_s, other_ends_s[offer_id], abs_tol=tolerance_s) for offer_id, end_s in ends_s.items()
    )


class ErrorReply(msgspec.Struct, frozen=True):
    error: str
