"""The part of the coordinator's state that no store can send again after a restore."""

from collections.abc import Iterable
from typing import Self

import msgspec

from fedbandit.coordinator.audit.trail import AuditTrail
from fedbandit.coordinator.caps.records import CapConfirmations, OfferGrant
from fedbandit.coordinator.holdout.assignment import HoldoutDesign
from fedbandit.coordinator.operator_changes.changes import ChangePosition, ChangeReceipt, ChangeSummary
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.state.accounts import Account, Budget
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.coordinator.users.records import UserRecord
from fedbandit.protocol.catalogue import Catalogue, SegmentLimit
from fedbandit.protocol.view import ViewVersion
from fedbandit.replication.state_machine import FIRST_CLUSTER_VERSION

SETTINGS_PATH = "/admin/v2/settings"

ContactTimes = tuple[int, int, str | None]
"""The `first_time_ms`, `time_ms` and `client_version` of a `Contact`."""


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    """The result of all operator changes at one version. The fields are those of the state and of its `Recovery`."""

    version: ViewVersion
    time_ms: int
    change_counts: dict[int, int]
    change_outcomes: dict[str, ChangeSummary | str]
    change_receipts: dict[str, ChangeReceipt]
    admin_token_hash: bytes
    admin_token_epoch: int
    catalogue: Catalogue
    holdout_offer_ids: tuple[str, ...]
    offer_ids: list[str]
    segment_names: list[str]
    accounts: list[Account]
    contacted_store_ids: list[str]
    reporter_names: tuple[str, ...] = ()
    aggregator_keys: tuple[str, ...] = ()
    may_lack_stores: bool = False
    store_count: int | None = None
    write_epochs: dict[str, dict[str, int]] = {}
    contacts: dict[str, ContactTimes] = {}
    past_segment_limits: dict[int, tuple[SegmentLimit, ...]] = {}
    """By index in `offer_ids`."""
    contiguous_counts: dict[int, int] = {}
    archived_id_hashes: bytes = b""
    results: Results = Results()
    """Only the recent periods."""
    default_budget: Budget | None = None
    time_correction_number: int = 0
    time_correction_ms: int = 0
    created_ms: int | None = None
    users: dict[str, UserRecord] = {}
    audit_trail: AuditTrail = ()
    gateways: dict[str, Gateway] = {}
    store_urls: tuple[str, ...] = ()
    holdout_design: HoldoutDesign | None = None
    cluster_version: int = FIRST_CLUSTER_VERSION
    offer_grants: dict[str, OfferGrant] = {}
    round_counts: dict[int, int] = {}
    """By epoch, the rounds of tranches that `offer_grants` includes."""
    grant_copy_names: tuple[str, ...] | None = None
    """While grants are suspended, the replicas for whose earlier copies this one can stand in."""
    cap_confirmations: CapConfirmations = CapConfirmations()
    max_past_limit: int | msgspec.UnsetType = msgspec.UNSET
    """Unset for 0, so that a log record does not have it before cluster version 6."""

    @property
    def last_change(self) -> ChangePosition:
        return ChangePosition(*max(self.change_counts.items()))

    def omit_stores(self) -> Self:
        return msgspec.structs.replace(self, accounts=[], contacted_store_ids=[], contacts={})

    def select_contacts(self, accounts: Iterable[Account]) -> dict[str, ContactTimes]:
        return {each.store_id: self.contacts[each.store_id] for each in accounts if each.store_id in self.contacts}

    def includes_changes(self, other: "Settings") -> bool:
        """An epoch that an earlier release began has no record of those before it, and supersedes them."""
        first_epoch, counts = min(self.change_counts), other.change_counts.items()
        return all(
            count <= self.change_counts.get(epoch, -1)
            and other.get_contiguous_count(epoch) <= self.get_contiguous_count(epoch)
            for epoch, count in counts
            if epoch >= first_epoch
        )

    def get_contiguous_count(self, epoch: int) -> int:
        return self.contiguous_counts.get(epoch, self.change_counts.get(epoch, 0))

    def has_all_contacts(self, replica_name: str) -> bool:
        """Return whether this copy of a replica covers the earlier epochs too, which a replacement's does not."""
        return replica_name in self.reporter_names or not self.may_lack_stores
