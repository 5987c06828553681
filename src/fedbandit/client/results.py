"""What the methods of `StoreClient` and `TerminalClient` return."""

import enum

import msgspec

from fedbandit.client.coupons.coupon_codes import format_coupon_code
from fedbandit.protocol.view import ViewVersion


class Decision(msgspec.Struct, frozen=True, gc=False):
    """`decision_id` and `offer_id` are None if no offer is eligible, and the next two before the first view."""

    decision_id: str | None
    offer_id: str | None
    view_version: ViewVersion | None
    view_age_s: float | None
    payload: str | None = None
    """The offer's, or None if it has none."""
    uses_existing_system: bool = False
    """There is no offer, because the store is in a holdout that keeps the chain's existing system. Ask that system."""

    @property
    def coupon_code(self) -> str | None:
        """20 digits and capital letters for a barcode. `record_outcome` takes it in any store of the chain."""
        return format_coupon_code(self.decision_id)


def filter_receipt(decisions: list[Decision]) -> list[Decision]:
    """Return the decisions that have an offer, or the first if it refers to the existing system."""
    if decisions and decisions[0].uses_existing_system:
        return decisions[:1]
    return [decision for decision in decisions if decision.offer_id is not None]


class OutcomeResult(enum.StrEnum):
    RECORDED = "recorded"
    DUPLICATE = "duplicate"
    """The decision already has an outcome, which stays."""
    FOREIGN = "foreign"
    """Another store made the decision. This store keeps the outcome for `fedbandit coupons export`."""
    UNKNOWN = "unknown"
    """The ID is mistyped, was never issued, was evicted, or was issued just before a crash."""


class RankedOffer(msgspec.Struct, frozen=True):
    offer_id: str
    ends_in_s: float | None
    """Until its end date or `max_view_age_s`. Relative, so that it holds on a terminal whose clock is wrong."""


class AllowedOffers(msgspec.Struct, frozen=True):
    """What the newest catalogue that a store has received allows, even if the store cannot use that view."""

    catalogue_version: ViewVersion | None
    offers: list[RankedOffer]
    blocked_offer_ids: frozenset[str] = frozenset()
    """Those of the requested IDs that the blocklist withholds, whatever `catalogue_version` is."""


class SaveProgress(msgspec.Struct, frozen=True):
    """Counts one process's snapshots, which follow a schedule that depends on no outcome."""

    instance_id: str
    started_count: int = 0
    written_count: int = 0
    """The last snapshot that survives a crash. It has every outcome from while `started_count` was lower."""
    synced_count: int = 0
    """The last snapshot that survives a power cut."""

    def has_written(self, earlier: "SaveProgress") -> bool:
        return self.instance_id == earlier.instance_id and self.written_count > earlier.started_count

    def has_synced(self, earlier: "SaveProgress") -> bool:
        return self.instance_id == earlier.instance_id and self.synced_count > earlier.started_count


class ReachedLimit(enum.StrEnum):
    KEYLESS_ACCOUNT = "keyless_account"
    """Only checkouts with a customer key can still contribute."""
    INCREMENT_COUNT = "increment_count"
    """The coordinator grants no more increments in this period."""
    ALL_CUSTOMERS = "all_customers"
    """Costs whose customers are unknown, from a copy of the store or from version 0.1, have spent every account."""
    KEY_CAPACITY = "key_capacity"
    """The store cannot record more charges in this period."""


class StoreStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Costs are in nanoepsilon. Only `late_redemption_count` depends on outcomes. docs/client.md describes each one."""

    store_id: str
    view_version: ViewVersion | None
    view_age_s: float | None
    epsilon_spent: float
    epsilon_limit: float
    lifetime_epsilon: float
    lifetime_cost: int
    period_cost: int
    period_limit: int
    remaining_cost: int
    is_budget_exhausted: bool
    reached_limit: ReachedLimit | None
    pending_sequence: int | None
    acknowledged_sequence: int
    decision_count: int
    shared_decision_count: int
    keyless_shared_decision_count: int
    unreleased_decision_count: int
    late_redemption_count: int
    last_error: str | None
    storage_error: str | None
