"""The changes that an operator can make. Each is atomic and repeatable. They also decode from JSON."""

import hashlib
from collections.abc import Collection
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta

from fedbandit.coordinator.holdout.assignment import HoldoutDesign
from fedbandit.coordinator.state.accounts import Budget, IncrementLimit
from fedbandit.coordinator.state.gateways import Gateway, StoreUrls
from fedbandit.coordinator.users.records import Role, UserName
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.limits import (
    MAX_OFFER_COUNT,
    MAX_STORE_COUNT,
    Count,
    Digest,
    Identifier,
    LevelLifts,
    OfferValue,
    Seconds,
)
from fedbandit.protocol.own_budget import RenewalMilliseconds
from fedbandit.protocol.store_config import HexKey
from fedbandit.protocol.store_profile import StoreProfile, UtcOffsets
from fedbandit.replication.configuration import Name
from fedbandit.replication.state_machine import FIRST_CLUSTER_VERSION

MAX_NAMED_ID_COUNT = 20


class Enrolment(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    store_id: Identifier
    segment: Identifier
    token_hash: Digest | None
    """None keeps the token of an enrolled store."""
    period_limit: Count | None
    """The budget in nanoepsilon, for the campaign or for each period. None keeps the budget and its renewal."""
    renewal_ms: RenewalMilliseconds | None = None


class OperatorChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    def get_min_cluster_version(self) -> int:
        """A change or a field that a later release adds overrides this, so that it waits for the finalization."""
        return FIRST_CLUSTER_VERSION


class UpsertStores(OperatorChange, frozen=True, tag="upsert_stores", omit_defaults=True):
    stores: Annotated[tuple[Enrolment, ...], Meta(max_length=MAX_STORE_COUNT)]
    profiles: dict[Identifier, StoreProfile] = {}
    """By ID, for some of `stores`. The others keep their time zones and tags."""
    utc_offsets_s: UtcOffsets | None = None
    """The range of those time zones. Without it, reports take a local date to span all of the world's."""


class SetStoreToken(OperatorChange, frozen=True, tag="set_store_token"):
    store_id: Identifier
    token_hash: Digest | None
    """None revokes the token."""


class RotateStoreTokens(OperatorChange, frozen=True, tag="rotate_store_tokens"):
    """A store's previous token stays valid until it uses the new one. A revoked store stays revoked."""

    token_hashes: Annotated[dict[Identifier, Digest], Meta(max_length=MAX_STORE_COUNT)]


class RevokePreviousTokens(OperatorChange, frozen=True, tag="revoke_previous_tokens", omit_defaults=True):
    store_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_STORE_COUNT)] | None = None
    """None stands for all stores. An ID that is not enrolled is ignored."""


class SetExcluded(OperatorChange, frozen=True, tag="set_excluded"):
    """An excluded store's increments stay in the totals, but the estimator ignores them."""

    store_id: Identifier
    is_excluded: bool


class SetBudgets(OperatorChange, frozen=True, tag="set_budgets"):
    """Changes the coordinator's limits. A field that is None keeps its value, and the current period continues."""

    store_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_STORE_COUNT)]
    period_limit: Count | None = None
    """In nanoepsilon."""
    renewal_ms: Count | None = None
    """0 ends renewal."""
    max_increment_count: IncrementLimit | None = None


class SetDefaultBudget(OperatorChange, frozen=True, tag="set_default_budget"):
    """Sets the budget of the stores that are enrolled from now on."""

    budget: Budget


class UpsertOffers(OperatorChange, frozen=True, tag="upsert_offers", omit_defaults=True):
    """Adds or replaces offers, ignoring their `number`. A retired offer returns with its evidence."""

    offers: Annotated[tuple[Offer, ...], Meta(max_length=MAX_OFFER_COUNT)]
    retires_others: bool = False
    copied_fields: Annotated[tuple[Identifier, ...], Meta(max_length=len(Offer.__struct_fields__))] = ()
    """The fields that the client only copied from the catalogue. A late copy of the settings can replace them."""


class UpdateOffers(OperatorChange, frozen=True, tag="update_offers"):
    """Pauses, resumes or revalues offers. A field that is None keeps its value."""

    offer_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_OFFER_COUNT)]
    is_paused: bool | None = None
    value: OfferValue | None = None


class RetireOffers(OperatorChange, frozen=True, tag="retire_offers"):
    """Removes offers from the catalogue. Increments that name them are still merged."""

    offer_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_OFFER_COUNT)]


class SetCampaign(OperatorChange, frozen=True, tag="set_campaign"):
    start_s: Seconds
    end_s: Seconds | None
    limits_offers: bool = False
    """Whether offers are served only within the period."""


class SetLevelLifts(OperatorChange, frozen=True, tag="set_level_lifts"):
    """Sets the expected redemption rates of the match levels from 0 on, relative to each other. Empty removes them."""

    level_lifts: LevelLifts


class SetHoldout(OperatorChange, frozen=True, tag="set_holdout"):
    """Makes exactly these stores select uniformly among `offer_ids`, or among all offers if that is empty."""

    store_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_STORE_COUNT)]
    offer_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_OFFER_COUNT)] = ()
    design: HoldoutDesign | msgspec.UnsetType = msgspec.UNSET
    """Without it, the recorded holdout ends."""


class SetAdminToken(OperatorChange, frozen=True, tag="set_admin_token"):
    token_hash: Digest


class ConfirmNewStores(OperatorChange, frozen=True, tag="confirm_new_stores"):
    """States that these stores had never uploaded before the last restore, so their ledgers lack nothing."""

    store_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_STORE_COUNT)]


class ResumeGrants(OperatorChange, frozen=True, tag="resume_grants"):
    """After a restore, states that the recorded grants of all capped offers are complete."""

    epoch: Count
    """It resumes grants only in this epoch, so that repeating it after another restore does not."""
    forfeits_caps: bool = False
    """If they may be incomplete: every listed cap counts as wholly granted, and any other waits for `ConfirmCaps`."""


class ConfirmCaps(OperatorChange, frozen=True, tag="confirm_caps"):
    """Lets single offers get grants again after a restore that may have lost some."""

    loss_epoch: Count
    """That of the report on the caps. The change says nothing about a later restore."""
    new_offer_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_OFFER_COUNT)] = ()
    """What the report does not show as granted was not part of their caps before the restore."""
    repeated_offer_ids: Annotated[tuple[Identifier, ...], Meta(max_length=MAX_OFFER_COUNT)] = ()
    """Their caps are at least those from before the restore, and count as wholly granted."""
    includes_later_caps: bool = False
    """No lost cap is left to repeat, so every cap that is added or raised from now on is new."""


class SetAggregator(OperatorChange, frozen=True, tag="set_aggregator"):
    """Replaces the aggregator by one that has no batches. Increments masked for the previous one are refused."""

    previous_key: HexKey | None
    """None if the operator has lost it. Read only if the state does not have it."""
    public_key: HexKey
    is_forced: bool = False
    """Required once a store has uploaded a masked increment."""


class SetTime(OperatorChange, frozen=True, tag="set_time"):
    """Steps logged time either way. A replica accepts it only if its own clock is within a minute of `time_s`."""

    time_s: Seconds


class SetGateway(OperatorChange, frozen=True, tag="set_gateway"):
    name: Name
    gateway: Gateway | None
    """None removes it, and so revokes its token."""


class SetStoreUrls(OperatorChange, frozen=True, tag="set_store_urls"):
    """Sets the URLs that stores learn from their views. Without any, they learn those of all gateways."""

    urls: StoreUrls


class FinalizeUpgrade(OperatorChange, frozen=True, tag="finalize_upgrade"):
    """Raises the cluster version. A replica whose release does not support it stops."""

    cluster_version: Count


class AddUser(OperatorChange, frozen=True, tag="add_user"):
    """`token_hash` is the SHA-256 of a long random token."""

    name: UserName
    role: Role
    token_hash: Digest


class RemoveUser(OperatorChange, frozen=True, tag="remove_user"):
    """Ends the user's token and sessions."""

    name: UserName


Change = (
    UpsertStores
    | SetStoreToken
    | RotateStoreTokens
    | RevokePreviousTokens
    | SetExcluded
    | SetBudgets
    | UpsertOffers
    | UpdateOffers
    | RetireOffers
    | SetCampaign
    | SetLevelLifts
    | SetHoldout
    | SetAdminToken
    | ConfirmNewStores
    | ResumeGrants
    | ConfirmCaps
    | SetAggregator
    | SetDefaultBudget
    | SetTime
    | FinalizeUpgrade
    | AddUser
    | RemoveUser
    | SetGateway
    | SetStoreUrls
)


def is_recall(change: Change) -> bool:
    """Return whether `change` only stops an offer, a token or a store's influence."""
    match change:
        case UpdateOffers(is_paused=True, value=None) | RetireOffers():
            return True
        case SetStoreToken(token_hash=None) | SetExcluded(is_excluded=True):
            return True
        case _:
            return False


def compute_change_digest(change: Change) -> bytes:
    """Hash the encoding with sorted keys.

    msgspec's `order="deterministic"` gives the same bytes, but its sort is quadratic and overflows the stack for
    nearly sorted keys (journal/bugs/change-digest.md). It also gives a struct of 16 or more fields a longer header,
    even if it omits them, so offers are encoded as dictionaries, and keep the digests of earlier releases.
    """
    if isinstance(change, UpsertOffers):
        change = msgspec.structs.replace(change, offers=msgspec.to_builtins(change.offers))
    fields = msgspec.structs.asdict(change).items()
    sorted_fields = {name: dict(sorted(value.items())) for name, value in fields if isinstance(value, dict)}
    encoded = msgspec.msgpack.encode(msgspec.structs.replace(change, **sorted_fields))
    return hashlib.blake2b(encoded, digest_size=16).digest()


class ChangeSummary(msgspec.Struct, frozen=True):
    added_count: int = 0
    updated_count: int = 0
    retired_count: int = 0
    unchanged_count: int = 0


class ChangePosition(NamedTuple):
    """`number` is the state's `change_count` after the change."""

    epoch: int
    number: int


class ChangeReceipt(msgspec.Struct, frozen=True):
    """The `ChangePosition` and the logged time at which a change took effect."""

    epoch: int
    number: int
    time_ms: int
    change_digest: bytes = b""


class Consequence(msgspec.Struct, frozen=True):
    """Something that a change does and its author may not expect, in whole sentences that end with a remedy."""

    message: str
    needs_confirmation: bool = False


def format_ids(ids: Collection[str]) -> str:
    """List them for a `Consequence`."""
    text = ", ".join(map(repr, sorted(ids)[:MAX_NAMED_ID_COUNT]))
    return f"{text} and {len(ids) - MAX_NAMED_ID_COUNT:,} more" if len(ids) > MAX_NAMED_ID_COUNT else text


class ChangeReply(ChangeSummary, frozen=True):
    receipt: ChangeReceipt | None = None
    is_mirrored: bool = False
    """Whether a majority's settings.backup has the change, so that a restore keeps it. It is in effect either way."""
    consequences: list[Consequence] = []
    """Empty in the reply to a repeated request."""
    is_deferred: bool = False
    """The log was rolled back, so this is no confirmation. A forced start or a restore puts the change in effect."""
