"""Messages between the coordinator and the aggregator, and the file that connects them."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedbandit.protocol.increment import Increment
from fedbandit.protocol.limits import MAX_OFFERS_PER_INCREMENT, Cost, Count, Identifier, SequenceNumber
from fedbandit.protocol.messages import Message
from fedbandit.protocol.sequence_ranges import SequenceRanges
from fedbandit.protocol.store_config import HexKey, ReplicaUrl, Token

BATCH_PATH = "/v2/cohorts"
SUMMARY_PATH = "/admin/v2/batches"
RANGE_PATH = "/v2/cohorts/range"
MAX_BATCH_INCREMENT_COUNT = 2_000
MAX_BATCH_ROW_COUNT = 20_000
"""A row is one offer of one increment."""
MAX_BATCH_BYTES = 40 * 1024 * 1024
"""Of a reply. That repeats the memo of a request, which has at most 32 MiB, so every stored batch can be read."""


class AggregatorLink(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The file `link.toml`, which the aggregator's operator gives to the coordinator's."""

    format_version: Literal[1]
    replica_urls: Annotated[tuple[ReplicaUrl, ...], Meta(min_length=1)]
    ca_certificate: str
    token: Token
    public_key: HexKey


class AggregatorConnection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The section `aggregator` of the coordinator's `replica.toml`."""

    memo_key: HexKey
    """Encrypts `BatchRequest.memo`. The aggregator must never learn it."""
    link: AggregatorLink


class MaskTerms(Message, frozen=True):
    """What a store binds to its seed. The aggregator can open the seed only with exactly these values."""

    store_id: Identifier
    sequence: SequenceNumber
    count_cost: Cost
    sum_cost: Cost
    """The two costs are upper bounds, so they set the minimum noise."""
    offer_ids: Annotated[tuple[Identifier, ...], Meta(min_length=1, max_length=MAX_OFFERS_PER_INCREMENT)]

    def __post_init__(self) -> None:
        if len(set(self.offer_ids)) != len(self.offer_ids):
            raise ValueError("offer_ids names an offer twice")

    @classmethod
    def from_increment(cls, increment: Increment) -> "MaskTerms":
        return cls(
            increment.store_id, increment.sequence, increment.count_cost, increment.sum_cost, increment.offer_ids
        )


class CohortMember(Message, frozen=True):
    terms: MaskTerms
    envelope: bytes


class BatchRequest(Message, frozen=True):
    """Asks for batch `number`, from 1. Without cohorts, it only asks whether that batch already exists."""

    number: Annotated[int, Meta(ge=1)]
    cohorts: tuple[Annotated[tuple[CohortMember, ...], Meta(min_length=1)], ...] = ()
    memo: bytes = b""
    """Opaque to the aggregator, which stores it with the batch."""
    is_checkpoint: bool = False
    """Whether `memo` also holds the totals since the first checkpoint, or the first part of them."""

    def __post_init__(self) -> None:
        members = self.list_members()
        row_count = sum(len(member.terms.offer_ids) for member in members)
        if len(members) > MAX_BATCH_INCREMENT_COUNT or row_count > MAX_BATCH_ROW_COUNT:
            raise ValueError(
                f"the batch has {len(members)} increments and {row_count} rows; "
                f"the limits are {MAX_BATCH_INCREMENT_COUNT} and {MAX_BATCH_ROW_COUNT}"
            )

    def list_members(self) -> list[CohortMember]:
        return [member for cohort in self.cohorts for member in cohort]


class BatchReply(Message, frozen=True):
    """Either the stored batch, which may come from an earlier request, or the members that prevented it."""

    memo: bytes = b""
    mask_sums: tuple[bytes, ...] = ()
    """The noised sum of each cohort's masks. Empty if no batch was stored."""
    used_indexes: tuple[Count, ...] = ()
    """Indexes into `BatchRequest.list_members()` of the increments that are in an earlier batch."""
    invalid_indexes: tuple[Count, ...] = ()
    """Likewise, of those whose envelope does not open, repeats another member's seed or has expired."""


class RangeRequest(Message, frozen=True):
    first_number: Annotated[int, Meta(ge=1)]
    first_store_index: Count | None = None
    """Asks for the page of `RangeReply.deleted_sequences` that starts at this index, if there are no batches."""


class RangeReply(Message, frozen=True):
    """Consecutive stored batches. There are none if the requested one does not exist yet."""

    first_number: Count
    """The requested number or, if that batch was deleted, the number of the oldest retained checkpoint."""
    replies: tuple[bytes, ...]
    """Each is an encoded `BatchReply`."""
    deleted_sequences: dict[Identifier, SequenceRanges] | None = None
    """The members of the deleted batches by store ID. Empty after the last page, and None from release 0.2.0."""


class BatchSummary(msgspec.Struct, frozen=True):
    """The JSON response at `SUMMARY_PATH`."""

    batch_count: int
    increment_count: int
