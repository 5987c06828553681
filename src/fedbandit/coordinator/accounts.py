"""One store's account, and the rules that grant and merge its sequence numbers.

Invariant: a sequence number is granted at most once, charged exactly when it is granted, and merged only while its
grant is retained and unmerged. Accounts are immutable, so a list of them is a consistent snapshot.
"""

from typing import NamedTuple

import msgspec

from fedbandit.protocol.view import ViewVersion

RETAINED_GRANT_COUNT = 3
RETAINED_GAP_COUNT = 4


class Gap(NamedTuple):
    """Sequence numbers strictly between `lower` and `upper` were never granted."""

    lower: int
    upper: int


class RetainedGrant(msgspec.Struct, frozen=True, array_like=True, gc=False):
    sequence: int
    digest: bytes
    cost: int
    merged_version: ViewVersion | None = None
    is_rejected: bool = False
    """Whether the aggregator could not open the increment's envelope."""


class Account(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Costs are in nanorho, and times in milliseconds of logged time."""

    store_id: str
    index: int
    """The order of enrolment, by which the evidence table refers to the store."""
    segment: str
    token_hash: bytes | None
    """None while the token is revoked."""
    period_limit: int
    renewal_ms: int | None
    period_index: int = 0
    """The period that `period_cost` refers to: the last one charged."""
    period_cost: int = 0
    lifetime_cost: int = 0
    next_grant_ms: int = 0
    grants: tuple[RetainedGrant, ...] = ()
    """In ascending order of sequence number. The highest grant is always retained."""
    gaps: tuple[Gap, ...] = ()
    resend_count: int = 0
    merged_sequence: int = 0
    merged_count: int = 0
    unlisted_offer_count: int = 0
    """How many offers outside the catalogue this store was the first to name."""
    is_excluded: bool = False

    @property
    def granted_sequence(self) -> int:
        return self.grants[-1].sequence if self.grants else 0

    def find_grant(self, sequence: int) -> RetainedGrant | None:
        for grant in self.grants:
            if grant.sequence == sequence:
                return grant
        return None

    def is_in_gap(self, sequence: int) -> bool:
        return any(gap.lower < sequence < gap.upper for gap in self.gaps)

    def add_grant(self, grant: RetainedGrant) -> tuple[tuple[RetainedGrant, ...], tuple[Gap, ...]]:
        """Return the grants and the gaps after `grant`, which lies above every grant or in a gap."""
        sequence, highest = grant.sequence, self.granted_sequence
        retained = self.grants[1 - RETAINED_GRANT_COUNT :]
        if sequence == highest + 1:
            return (*retained, grant), self.gaps
        gaps = []
        for gap in (*self.gaps, Gap(highest, sequence)):
            is_split = gap.lower < sequence < gap.upper
            gaps += [Gap(gap.lower, sequence), Gap(sequence, gap.upper)] if is_split else [gap]
        return (
            tuple(sorted((*retained, grant), key=lambda item: item.sequence)),
            tuple(gap for gap in gaps if gap.upper - gap.lower > 1)[-RETAINED_GAP_COUNT:],
        )
