"""What an ingress worker and the core tell each other about held downloads. The core keeps nothing about a hold."""

from typing import NamedTuple

import msgspec

from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.view import KnownSections

TICKET_STATUS = 103
"""The `Response` to a download that may wait has an encoded `HoldTicket`, and that to a `HoldQuery` a `HoldReport`."""


class Revision(NamedTuple):
    """While it stays the same, no change of the state ends a hold."""

    epoch: int
    settings_revision: int
    estimates_revision: int


class HoldTicket(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The store is authenticated, and has the current catalogue. Times count from the request's arrival."""

    revision: Revision
    group: bytes
    """Equal for the stores that the same change of the catalogue gives the same reply. Only the core decodes it."""
    estimates_tag: bytes
    """Of the group's current model."""
    duration_s: float
    audience: bytes = b""
    """Equal for the stores that get the same sections. It changes only with a store's settings."""
    known_key: bytes = b""
    """The encoded result of `remove_personal_fields`. With `audience`, it determines `group` until that ends."""


class Renewal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The store has a hold in a group, which confirms the group's catalogue, and this core has not seen it."""

    store_id: str
    token_hash: bytes
    profile_tag: bytes | None = None


class HoldQuery(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=-2):
    revision: Revision
    groups: list[bytes]
    may_wait: bool
    """Whether every group was checked at `revision`. The core then delays its report until that changes, briefly."""
    renewals: dict[bytes, list[Renewal]] = {}
    """By group."""


class GroupReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    estimates_tag: bytes
    has_ended: bool = False
    notice: bytes | None = None
    """The shared reply that ends the holds, without its last field, `held_s`. Otherwise the core answers each one."""


class HoldReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Follows a quorum read that began `waited_s` after the query arrived."""

    revision: Revision
    waited_s: float
    groups: list[GroupReport]
    changed_store_ids: list[str] | None
    """The stores whose settings have changed since the query's revision. None if that is unknown."""
    core_id: bytes = b""
    """Differs for each start of a core. Empty from release 0.4.0."""


def complete_notice(notice: bytes, held_s: float, next_request_s: float | None) -> bytes:
    """Return an encoded `ViewReply`, or with `next_request_s` a `HeldViewReply`."""
    if next_request_s is None:
        return notice + encode_message(held_s)
    # The first byte of a short MessagePack array counts its elements.
    return b"%c%s%s%s" % (notice[0] + 1, notice[1:], encode_message(held_s), encode_message(next_request_s))


def remove_personal_fields(known: KnownSections) -> KnownSections:
    """Remove what differs between stores and decides no notice."""
    return msgspec.structs.replace(
        known,
        estimates_tag=b"",
        awaits_estimates=False,
        witness=None,
        notice_witness=None,
        urls_tag=None,
        profile_tag=None,
        quota_holder=None,
    )
