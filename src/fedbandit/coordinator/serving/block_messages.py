"""Many stores' requests and replies as columns, between an ingress worker and its core."""

import msgspec

from fedbandit.coordinator.caps.records import ClaimGeneration
from fedbandit.coordinator.caps.serving import GrantInputs
from fedbandit.coordinator.state.account_table import PROFILE_TAG_FORMAT
from fedbandit.coordinator.state.records import RecordFormat
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.protocol.view import Section, View, ViewVersion
from fedbandit.server.hold_messages import HoldTicket

RESERVE, UPLOAD, DOWNLOAD = range(3)
NO_VIEW, DECLINED = -1, -2
"""Values of `view_index`. The worker sends a declined request again by itself."""

TAG_FORMAT = PROFILE_TAG_FORMAT
REQUEST_RECORD = RecordFormat(
    {"token_hash": "32s", "digest": "32s", "cost": "q", "sequence": "q"}
    | dict.fromkeys(("witness_epoch", "witness_position", "witness_change_count", "witness_merged_count"), "q")
    | {"group_index": "i", "kind": "B", "takes_profile": "?"}
    | dict.fromkeys(("profile_tag", "estimates_tag"), TAG_FORMAT)
)
"""The witness's fields are the maxima over the request's witnesses of the latest epoch, or 0."""

LEDGER_FIELDS = {
    "sequence": "q",
    "digest": "32s",
    "merged_sequence": "q",
    "merged_count": "q",
    "lifetime_cost": "q",
    "period_index": "q",
    "period_cost": "q",
    "period_limit": "q",
    "next_grant_ms": "q",
    "period_increment_count": "q",
    "max_increment_count": "q",
    "renewal_ms": "q",
    "merged_epoch": "q",
    "merged_position": "q",
}
"""Those of an account's row, in the order of `Ledger`, and the version that has merged the highest grant."""
REPLY_RECORD = RecordFormat(LEDGER_FIELDS | {"view_index": "q"})


class RequestBlock(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=-4):
    store_ids: list[str]
    requests: bytes
    """A `REQUEST_RECORD` for each of `store_ids`."""
    groups: list[bytes]
    """Each is an encoded `StoreRequest` without its personal fields. With an audience, it determines a view."""
    reserves: bytes
    """A `RESERVE_RECORD` for each request of that kind."""
    merges: bytes
    """A `MERGE_RECORD` for each upload. The next three fields have the rows of all of them."""
    offer_ids: list[str]
    decision_counts: bytes
    """Little-endian uint32."""
    noised_values: bytes
    model_tags: dict[str, bytes]
    """By segment, of the models that the worker has."""
    part_keys: set[bytes]
    """Of the parts of patches that the worker has for these requests. See `PatchPart.key`."""
    claims: list[tuple[int, ClaimGeneration, bool]]
    """For each download that names a holder of quotas: its index, its command, and whether it `has_waited`."""


class SharedView(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """It has either `view` or `ticket`."""

    view: View | None
    """Its witness and its profile are another store's."""
    model_segment: str | None = None
    """The segment whose model the worker puts into `view`."""
    ticket: HoldTicket | None = None
    """Of `build_ticket`."""
    part_key: bytes | None = None
    """Of the part in `view`, which is None there if the worker has it."""


class ReplyBlock(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The body of the response to a `RequestBlock`, if its status is `TICKET_STATUS`.

    `CONTINUE_STATUS` declines every request, and any other response is that to every request.
    """

    version: ViewVersion
    change_count: int
    witness_key: bytes
    sequence_bound: int
    max_past_limit: int
    replies: bytes
    """A `REPLY_RECORD` for each request."""
    grants_before_restore: dict[str, tuple[int, bytes]]
    """By store ID, for the accounts that have an `AccountRecovery`."""
    views: dict[int, SharedView]
    """By `view_index`."""
    new_models: dict[str, Section]
    """By segment."""
    profiles: dict[int, StoreProfile]
    """By the request's index, for the views that have one."""
    grant_indexes: list[int]
    """Of the requests that get a grant of quotas."""
    grant_inputs: GrantInputs | None
