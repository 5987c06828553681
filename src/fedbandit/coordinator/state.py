"""The coordinator's replicated state.

Invariant: its size depends on the numbers of stores, offers and segments, never on the length of the log.
"""

from dataclasses import dataclass, field

import msgspec

from fedbandit.coordinator.accounts import Account
from fedbandit.coordinator.changes import ChangeSummary
from fedbandit.coordinator.commands import DEFAULT_COHORT_RULE, EstimationBasis, Merge
from fedbandit.coordinator.evidence import RunningTotals, add_totals
from fedbandit.coordinator.logged_time import LoggedTime
from fedbandit.learning.demand.cohorts import CohortRule
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import Ledger
from fedbandit.protocol.view import Estimates, Totals, ViewVersion, compute_tag


@dataclass(frozen=True, slots=True)
class Section:
    """An encoded part of a view, which is sent only to stores that do not hold its tag."""

    encoded: bytes
    tag: bytes

    @classmethod
    def from_bytes(cls, encoded: bytes) -> "Section":
        return cls(encoded, compute_tag(encoded))


EMPTY_ESTIMATES = Section.from_bytes(encode_message(Estimates(0, Totals(), b"")))


@dataclass(slots=True)
class Segment:
    index: int
    estimates: Section = EMPTY_ESTIMATES
    recent: RunningTotals = field(default_factory=RunningTotals)

    def decode_estimates(self) -> Estimates:
        return decode_message(self.estimates.encoded, Estimates)

    def compute_totals(self) -> Totals:
        """Return the sum of all increments that were merged in this segment."""
        return add_totals(self.decode_estimates().totals, self.recent.freeze())


class Contact(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last view that any replica sent to a store."""

    time_ms: int
    catalogue_revision: int


class PendingIncrement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    merge: Merge
    received_ms: int
    evidence_ms: int


class Aggregation(msgspec.Struct):
    """Masked increments, from their upload until their cohort is merged."""

    pending: dict[bytes, PendingIncrement] = {}
    """By digest, oldest first."""
    closed_cohorts: tuple[tuple[bytes, ...], ...] = ()
    """The digests in batch `batch_count + 1`, once it is closed."""
    batch_count: int = 0
    last_memo_id: bytes = b""
    """Identifies the draw of the coordinator's noise in batch `batch_count`."""
    received_count: int = 0
    spoiled_cohort_count: int = 0
    cohort_rules: dict[str, CohortRule] = {}


class CoordinatorState(msgspec.Struct, kw_only=True):
    version: ViewVersion
    created_ms: int
    """The start of budget period 0."""
    upload_interval_ms: int
    admin_token_hash: bytes
    logged_time: LoggedTime
    resend_allowance: int = 0
    """How many grants a store can have lost in restores. That many resends are exempt from the upload interval."""

    catalogue: Catalogue = Catalogue()
    catalogue_revision: int = 0
    offer_numbers: dict[str, int] = {}
    """Every offer that was ever in the catalogue or in a merged increment, in ascending order of number from 0."""
    unlisted_offer_count: int = 0
    """How many offers got their number from an increment, because a restored backup lacked them."""

    merged_count: int = 0
    merged_row_count: int = 0
    """How many rows were ever appended to `evidence`."""
    change_count: int = 0
    change_outcomes: dict[str, ChangeSummary | str] = {}
    """The summaries or error messages of the most recent operator commands, by command ID."""
    estimates_revision: int = 0
    estimation_basis: EstimationBasis = EstimationBasis()
    aggregation: Aggregation = msgspec.field(default_factory=Aggregation)
    granted_cost_by_hour: dict[int, int] = {}
    """The chain's spending in the most recent hours in which it spent, by hours since `created_ms`.

    An increment of a store with customer keys counts as its share of `max_increment_count`.
    """

    accounts: dict[str, Account] = {}
    contacts: dict[str, Contact] = {}
    segments: dict[str, Segment] = {}
    evidence: bytearray = bytearray()
    """Rows in the format `EVIDENCE_ROW`, oldest first."""
    catalogue_section: Section = Section.from_bytes(encode_message(Catalogue()))

    @property
    def time_ms(self) -> int:
        return self.logged_time.time_ms

    def set_catalogue(self, catalogue: Catalogue) -> None:
        self.catalogue = catalogue
        self.catalogue_section = Section.from_bytes(encode_message(catalogue))

    def ensure_segment(self, name: str) -> Segment:
        """Return the segment `name`, after adding it if it is new."""
        if name not in self.segments:
            self.segments[name] = Segment(len(self.segments))
        return self.segments[name]

    def count_renewals(self, renewal_ms: int | None) -> int:
        return 0 if renewal_ms is None else (self.logged_time.time_ms - self.created_ms) // renewal_ms

    def get_period_index(self, account: Account) -> int:
        return account.period_offset + self.count_renewals(account.renewal_ms)

    def get_period_end_ms(self, renewal_ms: int) -> int:
        return self.created_ms + (self.count_renewals(renewal_ms) + 1) * renewal_ms

    def get_cohort_rule(self, pending: PendingIncrement) -> CohortRule:
        return self.aggregation.cohort_rules.get(self.accounts[pending.merge.store_id].segment, DEFAULT_COHORT_RULE)

    def get_cohort_deadline_ms(self, pending: PendingIncrement) -> int:
        return pending.received_ms + round(1000 * self.get_cohort_rule(pending).deadline_s)

    def build_ledger(self, account: Account) -> Ledger:
        period_index = self.get_period_index(account)
        is_current = account.period_index == period_index
        highest = account.grants[-1] if account.grants else None
        return Ledger(
            highest.sequence if highest else 0,
            highest.digest if highest else b"",
            account.merged_sequence,
            account.merged_count,
            account.lifetime_cost,
            period_index,
            account.period_cost if is_current else 0,
            account.period_limit,
            account.next_grant_ms / 1000,
            account.period_increment_count if is_current else 0,
            account.max_increment_count,
        )
