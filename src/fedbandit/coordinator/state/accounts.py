"""One store's account, and the rules that grant and merge its sequence numbers.

Invariant: a sequence number is granted at most once, charged exactly when it is granted, and merged only while its
grant is retained and unmerged. Between `forgotten_sequence` and the highest grant, a sequence number that is in neither
`grants` nor `gaps` was merged. Accounts are immutable, so a list of them is a consistent snapshot.
"""

import operator
from collections.abc import Iterable
from typing import Annotated, NamedTuple, Self, final

import msgspec

from fedbandit.protocol.limits import DEFAULT_MAX_INCREMENT_COUNT, Count
from fedbandit.protocol.own_budget import OwnBudget, RenewalMilliseconds
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.protocol.view import ViewVersion

RETAINED_MERGED_COUNT = 2
RETAINED_UNMERGED_COUNT = 64
RETAINED_GAP_COUNT = 64
MAX_GAP_COUNT = 1_024
"""With those that resends allow. A grant outside the usual order reads them all."""

IncrementLimit = Annotated[int, msgspec.Meta(ge=1, le=2**31 - 1)]


class Budget(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """The coordinator's limits for one store. `period_limit` is in nanoepsilon, and null `renewal_ms` never renews."""

    period_limit: Count
    renewal_ms: RenewalMilliseconds | None = None
    max_increment_count: IncrementLimit = DEFAULT_MAX_INCREMENT_COUNT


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
    """Whether the masked increment is not counted: it was refused, out of range, or in no batch after a restore."""
    has_keyless: bool = True


class AccountRecovery(NamedTuple):
    """The most that any copy of the settings shows of a store before a restore. It may have had further grants."""

    may_have_connected: bool = False
    highest_grant: tuple[int, bytes] = (0, b"")
    """Its sequence number and digest."""
    merged_count: int = 0


@final
class Account(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Costs are in nanoepsilon, and times in milliseconds of logged time."""

    store_id: str
    index: int
    """The order of enrolment, by which the evidence table refers to the store."""
    segment: str
    token_hash: bytes | None
    """None while the token is revoked."""
    period_limit: int
    renewal_ms: int | None
    period_index: int = 0
    """The period that `period_cost` and `period_increment_count` refer to: the last one charged."""
    period_cost: int = 0
    """The keyless account. Only the store knows the accounts of customer keys."""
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
    forgotten_sequence: int = 0
    """The highest sequence number that was dropped from `grants` or `gaps` without having been merged."""
    period_increment_count: int = 0
    max_increment_count: int = DEFAULT_MAX_INCREMENT_COUNT
    period_offset: int = 0
    """Added to the period's index, so that a change of `renewal_ms` neither ends a period nor repeats one."""
    keyed_cost: int = 0
    """The part of `lifetime_cost` from grants without a keyless decision."""
    has_customer_keys: bool = False
    """Whether an upload of this store has held a decision with a key."""
    previous_token_hash: bytes | None = None
    """Also valid, from a rotation until the store uses its new token."""
    is_holdout: bool = False
    recovery: AccountRecovery | None = None
    """None if the account has every grant that the store ever received."""
    enrolment_ms: int = 0
    """0 if it was before log format 4."""
    past_segments: tuple[str, ...] = ()
    """The other segments whose totals can hold increments of this store."""
    period_origin_ms: int = 0
    """From the chain's creation to the time from which `renewal_ms` is counted."""
    first_new_grant: tuple[int, int] = (0, 0)
    """The last restored epoch that has granted a new increment, and the sequence number of its first one."""
    grant_digests: bytes = b""
    """See `reused_sequences`."""
    profile: StoreProfile | None = None
    """None for a store without a time zone and tags."""

    @property
    def missing_count(self) -> int:
        """How many increments an earlier epoch is known to have merged, and this one lacks."""
        return 0 if self.recovery is None else max(0, self.recovery.merged_count - self.merged_count)

    @property
    def is_unconfirmed(self) -> bool:
        """Whether the store seems new, although it may have uploaded in a history that a restore has lost."""
        return self.recovery is not None and not self.recovery.may_have_connected and not self.grants

    @property
    def granted_sequence(self) -> int:
        return self.grants[-1].sequence if self.grants else 0

    def accepts_token(self, token_hash: bytes) -> bool:
        return token_hash == self.token_hash or token_hash == self.previous_token_hash

    def has_resend_allowance(self, allowance: int) -> bool:
        """`allowance` follows logged time, and so is too low while the clocks are behind."""
        if self.recovery is not None and self.missing_count:
            allowance = max(allowance, self.recovery.merged_count)
        return self.resend_count < allowance

    def compute_left_fraction(self, period_index: int, own_budget: OwnBudget | None = None) -> float:
        """Return what is left of the limit that ends the store's uploads. With customer keys, that is their number."""
        is_current = period_index == self.period_index
        count_fraction = self.period_increment_count / self.max_increment_count if is_current else 0.0
        keyless_fraction = 0.0 if self.has_customer_keys else self.compute_spent_fraction(period_index, own_budget)
        return max(0.0, 1 - max(keyless_fraction, count_fraction))

    def compute_spent_fraction(self, period_index: int, own_budget: OwnBudget | None) -> float:
        """Return the spent share of the keyless account, under the coordinator's limit and the store's own."""
        cost, limit = self.period_cost if period_index == self.period_index else 0, self.period_limit
        if own_budget is not None:
            limit = min(limit, own_budget.period_limit)
            if own_budget.renewal_ms is None:
                cost = self.lifetime_cost - self.keyed_cost
        return cost / max(1, limit)

    def add_past_segments(self, names: Iterable[str]) -> Self:
        past_segments = tuple(name for name in dict.fromkeys((*self.past_segments, *names)) if name != self.segment)
        return msgspec.structs.replace(self, past_segments=past_segments)

    def find_grant(self, sequence: int) -> RetainedGrant | None:
        for grant in self.grants:
            if grant.sequence == sequence:
                return grant
        return None

    def is_in_gap(self, sequence: int) -> bool:
        return any(gap.lower < sequence < gap.upper for gap in self.gaps)

    def retain_grant(
        self, grant: RetainedGrant, max_gap_count: int
    ) -> tuple[tuple[RetainedGrant, ...], tuple[Gap, ...], int]:
        """Return `grants`, `gaps` and `forgotten_sequence` with `grant`, which lies above every grant or in a gap."""
        if grant.sequence == self.granted_sequence + 1:
            for item in self.grants:
                if item.merged_version is None:
                    break
            else:
                return self.grants[-RETAINED_MERGED_COUNT:] + (grant,), self.gaps, self.forgotten_sequence  # noqa: RUF005
        merged = [item for item in self.grants if item.merged_version is not None]
        unmerged = [item for item in self.grants if item.merged_version is None]
        gaps = _split_gaps((*self.gaps, Gap(self.granted_sequence, grant.sequence)), grant.sequence)
        forgotten = [item.sequence for item in unmerged[:-RETAINED_UNMERGED_COUNT]]
        forgotten += [gap.upper - 1 for gap in gaps[:-max_gap_count]]
        grants = [*merged[-RETAINED_MERGED_COUNT:], *unmerged[-RETAINED_UNMERGED_COUNT:], grant]
        grants.sort(key=operator.attrgetter("sequence"))
        return tuple(grants), tuple(gaps[-max_gap_count:]), max([self.forgotten_sequence, *forgotten])


def _split_gaps(gaps: Iterable[Gap], sequence: int) -> list[Gap]:
    """Return the gaps that are not empty once `sequence` is granted."""
    parts = []
    for gap in gaps:
        parts += [Gap(gap.lower, sequence), Gap(sequence, gap.upper)] if gap.lower < sequence < gap.upper else [gap]
    return [gap for gap in parts if gap.upper - gap.lower > 1]
