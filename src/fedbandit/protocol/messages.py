"""Requests and replies between a store and the coordinator. The path prefix is the wire format's version.

Every request is a POST with the header `Authorization: Bearer TOKEN`. Status 200 carries the request's reply type,
and every other status a `Refusal`.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedbandit.protocol.limits import (
    DEFAULT_MAX_INCREMENT_COUNT,
    MAX_INCREMENTS_PER_RESEND,
    Cost,
    Count,
    Digest,
    HoldSeconds,
    Identifier,
    Seconds,
    SequenceNumber,
    Version,
)
from fedbandit.protocol.own_budget import OwnBudget
from fedbandit.protocol.view import KnownSections, View, ViewVersion

VIEW_PATH = "/v4/view"
RESERVE_PATH = "/v4/reserve"
UPLOAD_PATH = "/v4/upload"
RESEND_PATH = "/v4/resend"
PATH_PREFIX = "/v4/"
PREVIOUS_PATH_PREFIX = "/v3/"
"""Of version 0.3.0. Its messages lack the appended fields, whose defaults say what it can decode."""

HEARTBEAT = b"\xc0"
"""Bytes of this value can start the body of a held download. The reply's status and then its body follow them."""
STREAMED_STATUS_BYTES = 2
HEARTBEAT_PREFERENCE = "heartbeats"
"""With this value in `Prefer`, any other request can get heartbeats too, while it is in a queue that moves."""
FIRST_QUEUE_HEARTBEAT_S = 0.1
QUEUE_HEARTBEAT_INTERVAL_S = 0.5

PENDING_HOLD_S = 4.0
"""A replica may hold a masked upload this long for its cohort, which saves the store a second connection."""


class Message(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Fields are encoded by position. A later version may append fields that have defaults."""


class Ledger(Message, frozen=True):
    """The coordinator's account of one store. Costs are in nanoepsilon."""

    granted_sequence: Count
    """The highest sequence number granted, or 0."""
    granted_digest: bytes
    merged_sequence: Count
    """The highest sequence number merged, or 0."""
    merged_count: Count
    lifetime_cost: Count
    """The sum over all grants. It and `period_cost` stop at 2**53, which only resends can pass."""
    period_index: Count
    """The current budget period by the coordinator's time. Always 0 if the budget does not renew."""
    period_cost: Count
    """The keyless account: the sum over this period's grants that hold a keyless decision."""
    period_limit: Count
    """Bounds `period_cost` and the cost of any grant."""
    next_grant_s: Seconds
    """The coordinator's time before which a new reservation is refused."""
    period_increment_count: Count = 0
    max_increment_count: Count = DEFAULT_MAX_INCREMENT_COUNT
    """Of grants in one period."""
    grant_before_restore: tuple[Count, bytes] | None = None
    """None unless a restore may have lost grants. Then the sequence number and digest of the highest known one."""
    sequence_bound: Count = 0
    """Then also above the sequence number of every lost grant."""
    renewal_ms: Count | None = 0
    """The length of the coordinator's period, or None if the budget does not renew. 0.4.0 does not state it."""
    max_past_limit: Count = 0
    """The highest `period_limit` that was ever lowered in the chain. An earlier state of the store may have had it."""


class Hold(Message, frozen=True):
    """Lets the replica delay its reply until the view has a section that the store lacks. Times are real seconds."""

    timeout_s: HoldSeconds
    estimates_delay_s: HoldSeconds
    """Until then, only a new catalogue ends the hold."""
    heartbeat_s: HoldSeconds = 0
    """Unless it is 0, a `HEARTBEAT` follows a quorum read at least this often."""


class ViewRequest(Message, frozen=True):
    store_id: Identifier
    known: KnownSections
    client_version: Version | None = None
    hold: Hold | None = None
    is_budget_exhausted: bool = False
    """As in the store's status. The ledger does not show the customers' accounts."""
    own_budget: OwnBudget | None = None


class ViewReply(Message, frozen=True):
    view: View
    ledger: Ledger | None
    """None in a notice: a recall that all stores of a segment share. Its view is incomplete, and has no checksum."""
    held_s: Seconds = 0.0
    """The view includes everything that committed until this many real seconds after the request arrived."""


class HeldViewReply(ViewReply, frozen=True):
    """Any `ViewReply` decodes as one. A server sends the appended field only while it writes many notices."""

    next_request_s: Seconds = 0.0
    """Until this many real seconds after the request arrived, the store's next download would delay other notices."""


class ReserveRequest(Message, frozen=True):
    """Asks for `sequence`, which is granted to the first digest only, and only above every earlier grant."""

    store_id: Identifier
    sequence: SequenceNumber
    digest: Digest
    cost: Cost
    period_index: Count = 0
    """The budget period that the store charged."""
    granted_epoch: Count = 0
    """The epoch of the increment's first grant, or 0 if it has had none."""
    has_keyless: bool = True
    """Whether the increment holds a keyless decision."""


class Grant(Message, frozen=True):
    sequence: SequenceNumber
    digest: Digest
    version: ViewVersion
    ledger: Ledger


class UploadRequest(Message, frozen=True):
    store_id: Identifier
    sealed_bytes: bytes
    """An encoded `Increment`."""
    known: KnownSections


class Acknowledgement(Message, frozen=True):
    """Identical for every upload of the same bytes within an epoch."""

    sequence: SequenceNumber
    digest: Digest
    merged_version: ViewVersion


class UploadReply(Message, frozen=True):
    acknowledgement: Acknowledgement
    view: View
    """Its version is at least `acknowledgement.merged_version`."""
    ledger: Ledger


class ResentIncrement(Message, frozen=True):
    """The last two fields are those of a `ReserveRequest`."""

    sealed_bytes: bytes
    period_index: Count
    granted_epoch: Count


class ResendRequest(Message, frozen=True):
    """Reserves and uploads increments that an earlier epoch acknowledged, in ascending order of sequence number."""

    store_id: Identifier
    increments: Annotated[tuple[ResentIncrement, ...], Meta(min_length=1, max_length=MAX_INCREMENTS_PER_RESEND)]
    known: KnownSections


class ResendReply(Message, frozen=True):
    """Names the increments that the view includes. If there is none, the response is the first one's refusal."""

    acknowledgements: tuple[Acknowledgement, ...]
    superseded_digests: tuple[Digest, ...]
    """Of those that were merged earlier, and whose grants are no longer retained."""
    view: View
    ledger: Ledger
