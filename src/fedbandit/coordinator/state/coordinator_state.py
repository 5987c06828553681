"""The coordinator's replicated state.

Invariant: its size depends on the numbers of stores, offers and segments, never on the length of the log.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import msgspec

from fedbandit.coordinator.audit.trail import AuditTrail
from fedbandit.coordinator.caps.records import CapConfirmations, CapHistory, GrantStatus, OfferGrant, QuotaState
from fedbandit.coordinator.holdout.assignment import HoldoutDesign, uses_existing_system
from fedbandit.coordinator.operator_changes.changes import ChangePosition, ChangeReceipt, ChangeSummary
from fedbandit.coordinator.results.records import Results
from fedbandit.coordinator.results.released import EstimateHistory, OfferSummary
from fedbandit.coordinator.state import evidence
from fedbandit.coordinator.state.account_table import AccountTable
from fedbandit.coordinator.state.accounts import Account, Budget
from fedbandit.coordinator.state.commands import EstimationBasis, Merge, ReportRollback
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.coordinator.state.logged_time import LoggedTime
from fedbandit.coordinator.state.offer_archive import OfferArchive
from fedbandit.coordinator.state.row_buffer import MAX_BUFFERED_ROW_COUNT, MAX_BUFFERED_SUM_BYTES, RowBuffer
from fedbandit.coordinator.state.served_shares import StoreIndex
from fedbandit.coordinator.state.store_catalogues import CatalogueEncoder, StoreCatalogue
from fedbandit.coordinator.users.records import Session, UserRecord
from fedbandit.learning.demand.cohorts import SINGLE_STORE_RULE, CohortRule
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.protocol.catalogue import Catalogue, SegmentLimit, ServedShares
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.messages import Ledger
from fedbandit.protocol.own_budget import OwnBudget
from fedbandit.protocol.sequence_ranges import SequenceRanges
from fedbandit.protocol.version import VERSION
from fedbandit.protocol.view import CHECKSUM_MODULUS, Checksum, Section, TotalsRow, ViewVersion, compute_checksum
from fedbandit.replication.state_machine import FIRST_CLUSTER_VERSION, FORMAT_VERSION

EMPTY_ESTIMATES = Section.from_bytes(b"")
MAX_SEQUENCE_BOUND = 2**30
RETAINED_REVISION_COUNT = 1_024

_catalogue_encoder = CatalogueEncoder()
"""Its results depend only on its arguments, so every state in this process can share it."""

if TYPE_CHECKING:
    _Accounts = AccountTable
else:
    _Accounts = Any  # A snapshot's header has an empty dictionary here.


def add_to_totals(totals: dict[str, TotalsRow], rows: Iterable[TotalsRow]) -> None:
    for offer_id, increment_count, decision_count, noised_count, noised_sum in rows:
        _, increments, decisions, count, total = totals.get(offer_id, ("", 0, 0, 0, 0))
        totals[offer_id] = (
            offer_id,
            increments + increment_count,
            decisions + decision_count,
            count + noised_count,
            total + noised_sum,
        )


@dataclass(slots=True)
class Segment:
    index: int
    estimates: Section = EMPTY_ESTIMATES
    flushed_totals: dict[str, TotalsRow] = field(default_factory=dict)
    """See `CoordinatorState.get_totals`."""
    row_count: int = 0
    fingerprint: int = 0
    store_count: int = 0
    """A segment without stores keeps only its totals."""
    revoked_count: int = 0

    @property
    def checksum(self) -> Checksum:
        return Checksum(self.row_count, self.fingerprint)

    def add_checksum(self, row_count: int, fingerprint: int) -> None:
        self.row_count += row_count
        self.fingerprint = (self.fingerprint + fingerprint) % CHECKSUM_MODULUS

    def add_rows(self, rows: Sequence[TotalsRow]) -> None:
        add_to_totals(self.flushed_totals, rows)
        self.add_checksum(*compute_checksum(rows))


class Contact(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last view that any replica sent to a store."""

    time_ms: int
    catalogue_revision: int
    """Read only while `catalogue_tag` is None."""
    client_version: str | None = None
    first_time_ms: int = 0
    """Of the first view, or 0 if that was before log format 4."""
    catalogue_tag: bytes | None = None
    """Of the catalogue that the store has confirmed. Empty while a reply with another one is unconfirmed."""
    is_budget_exhausted: bool = False
    """According to the store's last download."""
    own_budget: OwnBudget | None = None
    """The same. None until the store has reported it, which 0.3.0 does not."""
    tag_revision: int = 0
    """The `catalogue_revision` at which `catalogue_tag` was observed, or before log format 6, logged."""
    tag_tick_count: int = 0
    """The same by `LoggedTime.tick_count`, which orders the reports of different replicas."""
    confirmed_revision: int = 0
    """The last `tag_revision` with a tag. 0 before log format 6, and after a change of the store itself."""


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
    out_of_range_cohort_count: int = msgspec.field(default=0, name="spoiled_cohort_count")  # Its key in snapshots.
    cohort_rules: dict[str, CohortRule] = {}
    totals: dict[str, dict[str, TotalsRow]] | None = None
    """The part of each segment's totals from the first checkpoint's batch and all later ones. None before it."""
    row_count_since_checkpoint: int = 0
    merged_epoch: int = 0
    """The last epoch that added to `totals`."""
    replayed_epoch: int = 0
    """The last epoch that has merged every batch of the earlier ones."""
    unclaimed_digests: dict[bytes, bool] = {}
    """The members of replayed batches that their stores have not sent again, and whether the totals include each."""
    unclaimed_segments: dict[bytes, str] = {}
    """The segment of each one's cohort."""
    unclaimed_evidence: dict[bytes, bytes] = {}
    """The evidence rows of those whose store index a restore has lost. The resend names their store."""
    unclaimed_row_count: int = 0
    """The replayed rows whose increments neither `unclaimed_digests` nor `deleted_sequences` names."""
    unrecorded_replay_epoch: int = 0
    """An epoch that began before log format 4. Its replay is taken to have merged the increments of earlier ones."""
    deleted_sequences: dict[str, SequenceRanges] = {}
    """By store ID, the increments that came from a checkpoint, whose digests are unknown."""
    checkpoint_row_count: int = 0
    """The part of `unclaimed_row_count` for which the replay has yet to fetch `deleted_sequences`."""
    next_store_index: int = 0
    """Where the next page of those starts."""
    uncounted_resend_count: int = 0
    """The resends that were refused, because the replay had not added them."""
    aggregator_keys: tuple[str, ...] = ()
    """The public keys of the abandoned aggregators and, last, of the current one. Empty until one is replaced."""
    merged_key: str = ""
    """The public key of the aggregator of batch `batch_count`, if that was merged in log format 4."""
    next_checkpoint_name: str | None = None
    """The `first_name` of the next `CheckpointPart`. None between checkpoints."""
    is_adopting_checkpoint: bool = False
    """Whether the replay has skipped to a checkpoint, and awaits its remaining parts."""

    @property
    def current_key(self) -> str:
        """Empty if it is unknown."""
        return self.aggregator_keys[-1] if self.aggregator_keys else self.merged_key

    def set_aggregator_keys(self, keys: tuple[str, ...]) -> None:
        """Another aggregator numbers its batches from 1."""
        if keys[-1] != self.current_key:
            if self.merged_key and self.merged_key not in keys:
                keys = (self.merged_key, *keys)
            self.merged_key, self.checkpoint_row_count = "", 0
            self.closed_cohorts, self.batch_count, self.last_memo_id = (), 0, b""
            self.totals, self.row_count_since_checkpoint, self.merged_epoch = None, 0, 0
            self.next_checkpoint_name, self.is_adopting_checkpoint = None, False
        self.aggregator_keys = keys


class Recovery(msgspec.Struct):
    """What a restored epoch knows about the earlier ones."""

    change_counts: dict[int, int] = {}
    """For each earlier epoch whose operator changes it includes, the `change_count` after the last of them."""
    admin_token_epoch: int = 0
    """The last epoch that began with a new admin token."""
    store_count: int = 0
    """A store index from this one on may have meant another store in the earlier epochs."""
    reporter_names: tuple[str, ...] = ()
    """The replicas whose copies of the settings it included in log format 4."""
    write_epochs: dict[str, dict[str, int]] = {}
    """For each group of fields in `late_settings` and each ID, the last restored epoch in which a change set it.

    `GROUP/EPOCH` holds the number of that change instead, if it was repeated after a gap.
    """
    may_lack_stores: bool = False
    """Whether a store that is enrolled may have had grants under its ID. Only log format 4 clears it."""
    report_versions: dict[str, ViewVersion] = {}
    """By replica name, the version of the last copy of the settings that it has reported."""
    contiguous_counts: dict[int, int] = {}
    """For each epoch whose changes it includes only with a gap, the `change_count` before the first gap."""
    settings_part_count: int = 0
    """The `ReportSettingsPart` commands that have taken effect, so that the reports of two copies cannot interleave."""
    unrecorded_epoch: int = 0
    """The last epoch whose grants `grant_origins` may lack. 0 until an epoch begins in log format 6."""
    grant_origins: dict[str, tuple[tuple[int, int], ...]] = {}
    """By store ID, in ascending order: a sequence number, and the epoch that first granted those from it on."""


class CoordinatorState(msgspec.Struct, kw_only=True):
    version: ViewVersion
    created_ms: int
    """The start of budget period 0. It moves back with logged time."""
    upload_interval_ms: int
    admin_token_hash: bytes
    logged_time: LoggedTime
    log_format_version: int = 4
    """Of the record that is being applied, or else of the last one. A rule that changes a replay depends on it."""
    resend_allowance: int = 0
    """How many grants a store can have lost in restores. That many resends are exempt from intervals and limits."""
    recovery: Recovery | None = None
    """None in the first epoch, and in one that began before snapshot format 4."""
    rollback: ReportRollback | None = None
    """The last one. It applies only in its own epoch."""
    early_resends: bytearray = msgspec.field(default_factory=bytearray)
    """The records of `resend_times`: one for each resend whose evidence time logged time has limited."""
    skipped_ms: int = 0
    """What logged time has skipped since their last correction."""

    catalogue: Catalogue = Catalogue()
    catalogue_revision: int = 0
    segment_revisions: dict[str, int] = {}
    """By segment name, the last `catalogue_revision` that changed what its stores receive."""
    holdout_revision: int = 0
    """The same for the offers of the holdout."""
    recall_revisions: dict[str, int] = {}
    """From log format 6 on, the same for the changes that may have withdrawn an offer from the segment."""
    store_revision: int = 0
    """From log format 6 on, the same for a change of any store's segment, profile or role."""
    past_segment_limits: dict[int, tuple[SegmentLimit, ...]] = {}
    """By offer number, oldest first."""
    holdout_offer_ids: tuple[str, ...] = ()
    """What the stores of the holdout serve. Empty for every offer."""
    holdout_design: HoldoutDesign | None = None
    offer_numbers: dict[str, int] = {}
    """Every offer of the catalogue or of a merged increment until it is archived, in ascending order of number."""
    offer_archive: OfferArchive = msgspec.field(default_factory=OfferArchive)
    unlisted_offer_count: int = 0
    """How many offers got their number from an increment, because a restored backup lacked them."""

    offer_grants: dict[str, OfferGrant] = {}
    """By ID, until 90 days after the offer's retirement. It is replaced, never mutated."""
    cap_histories: dict[str, CapHistory] = {}
    """By ID, for as long."""
    grant_status: GrantStatus = "active"
    cap_confirmations: CapConfirmations = CapConfirmations()
    quotas: QuotaState = msgspec.field(default_factory=QuotaState)

    merged_count: int = 0
    eviction_count: int = 0
    time_correction_count: int = 0
    """While it and `eviction_count` stay the same, `evidence` only grows at its end."""
    change_count: int = 0
    change_outcomes: dict[str, ChangeSummary | str] = {}
    """The summaries or error messages of the most recent operator commands, by command ID."""
    change_receipts: dict[str, ChangeReceipt] = {}
    """Of those that took effect."""
    audit_trail: AuditTrail = ()
    users: dict[str, UserRecord] = {}
    """By name. It is replaced, never mutated."""
    sessions: dict[bytes, Session] = {}
    """By the hash of the cookie, oldest first."""
    stripe_positions: dict[int, ChangePosition] = {}
    """The last change of each stripe of `change_conflicts`."""
    settings_revision: int = 0
    """Rises whenever a copy of the settings becomes outdated, except through uploads and first contacts."""
    changed_store_ids: dict[int, tuple[str, ...]] = {}
    """By recent `settings_revision`, for `StoreChangeCursor`. It is not in snapshots, and no command reads it."""
    mirrored_changes: dict[str, ChangePosition] = {}
    """By replica name, the `change_position` that its copy of the settings has reached."""
    estimates_revision: int = 0
    estimation_basis: EstimationBasis = EstimationBasis()
    mix_record: MixRecord = MixRecord()
    results: Results = Results()
    offer_summaries: dict[int, OfferSummary] = {}
    """By offer number. It and `history` come from log formats 3 and 4, and are empty once `results` includes them."""
    estimator_error: str = ""
    publication_bucket_full_s: float = 0.0
    history: EstimateHistory = EstimateHistory()
    leader_name: str = ""
    """The replica that last reported that it leads."""
    aggregation: Aggregation = msgspec.field(default_factory=Aggregation)
    granted_cost_by_hour: dict[int, int] = {}
    """The chain's spending in the most recent hours in which it spent, by hours since `created_ms`.

    An increment of a store with customer keys counts as its share of `max_increment_count`.
    """

    cluster_version: int = FIRST_CLUSTER_VERSION
    """The format that every replica writes. It only rises."""

    gateways: dict[str, Gateway] = {}
    """By name. A change replaces the dictionary."""
    store_urls: tuple[str, ...] = ()
    """The operator's choice. See `list_store_urls`."""

    default_budget: Budget | None = None
    """That of new stores. None in a chain from 0.3.0 or earlier, until the operator sets the budget of all stores."""
    max_past_limit: int = 0
    """See `Ledger`. It counts from log format 6 on."""
    accounts: _Accounts = msgspec.field(default_factory=AccountTable)
    contacts: dict[str, Contact] = {}
    keeps_store_history: bool = False
    """Whether first contacts, enrolments, moves and past limits are recorded. An earlier log replays without them."""
    segments: dict[str, Segment] = {}
    flushed_evidence: bytearray = msgspec.field(default_factory=bytearray, name="evidence")
    row_buffer: RowBuffer = msgspec.field(default_factory=RowBuffer)
    """The rows that `flushed_evidence` and the segments' `flushed_totals` lack. The checksums include them."""
    store_catalogues: dict[tuple[str, bool], Any] = {}
    """The cache of `get_store_catalogue`."""
    store_index: Any = None
    """The cache of `get_store_index`."""

    @property
    def time_ms(self) -> int:
        return self.logged_time.time_ms

    @property
    def last_change(self) -> ChangePosition:
        return ChangePosition(*max(self.get_change_counts().items()))

    @property
    def change_position(self) -> ChangePosition:
        return ChangePosition(self.version.epoch, self.change_count)

    def record_settings_change(self, store_ids: Iterable[str]) -> None:
        """Raising `settings_revision` directly instead says that every store may have changed."""
        self.settings_revision += 1
        self.changed_store_ids[self.settings_revision] = tuple(store_ids)
        if len(self.changed_store_ids) > RETAINED_REVISION_COUNT:
            del self.changed_store_ids[next(iter(self.changed_store_ids))]

    @property
    def may_lack_stores(self) -> bool:
        if self.recovery is None:  # No copy of the settings shows what a restore by an earlier release has lost.
            return self.keeps_store_history and self.resend_allowance > 0
        return self.recovery.may_lack_stores

    def get_change_counts(self) -> dict[int, int]:
        """Return `Recovery.change_counts`, with this epoch if it has made a change."""
        counts = {} if self.recovery is None else self.recovery.change_counts
        is_unchanged = counts and counts[max(counts)] == self.change_count
        return counts if is_unchanged else counts | {self.version.epoch: self.change_count}

    @property
    def evidence(self) -> bytearray:
        """Rows in the format `EVIDENCE_ROW`, oldest first."""
        self.flush_rows()
        return self.flushed_evidence

    def get_totals(self, segment_name: str) -> dict[str, TotalsRow]:
        """Return the sum of all increments that were merged in the segment, by offer ID. See `offer_archive`."""
        self.flush_totals()
        return self.segments[segment_name].flushed_totals

    def flush_rows(self) -> None:
        """Replicas call this at different times, which changes no result."""
        if not self.row_buffer.count_rows():
            return
        self.flushed_evidence += self.row_buffer.take_rows().view("u1").data
        if len(self.row_buffer.sums) > MAX_BUFFERED_SUM_BYTES:
            self.flush_totals()

    def flush_totals(self) -> None:
        """The same."""
        self.flush_rows()
        if not self.row_buffer.sums:
            return
        rows_by_segment, self.row_buffer.sums = self.row_buffer.group_sums(self.offer_numbers), b""
        segments = list(self.segments.values())
        for segment_index, totals in rows_by_segment.items():
            add_to_totals(segments[segment_index].flushed_totals, totals)

    @property
    def is_replaying_batches(self) -> bool:
        """Whether the aggregator may hold batches that an earlier epoch merged, and this one has not."""
        return self.aggregation.replayed_epoch < self.version.epoch

    def get_store_catalogue(self, account: Account) -> StoreCatalogue:
        return self.get_segment_catalogue(account.segment, account.is_holdout)

    def get_segment_catalogue(self, segment_name: str, is_holdout: bool) -> StoreCatalogue:
        catalogue: StoreCatalogue | None = self.store_catalogues.get((segment_name, is_holdout))
        if catalogue is None:
            catalogue = self.store_catalogues[segment_name, is_holdout] = _catalogue_encoder.encode_for_store(
                self.catalogue,
                segment_name,
                self.holdout_offer_ids if is_holdout else None,
                is_holdout and uses_existing_system(self.holdout_design),
            )
        return catalogue

    def get_store_index(self) -> StoreIndex:
        if self.store_index is None or self.store_index.is_mostly_unused:
            self.store_index = StoreIndex(self.accounts)
        index: StoreIndex = self.store_index
        return index

    def get_served_shares(self) -> dict[str, ServedShares]:
        """Return them by offer ID, for the offers that are limited to tags or store IDs."""
        has_limits = any(offer.has_store_limit for offer in self.catalogue.offers)
        return self.get_store_index().compute_shares(self.catalogue.offers) if has_limits else {}

    def has_current_catalogue(self, account: Account) -> bool:
        """Return whether the store has confirmed the catalogue that it would receive now."""
        if (contact := self.contacts.get(account.store_id)) is None:
            return False
        if (tag := self.get_catalogue_tag(account.store_id)) is None:
            return contact.catalogue_revision == self.catalogue_revision
        return tag != b"" and tag == self.get_store_catalogue(account).tag  # An empty tag needs no encoding.

    def has_confirmed_recalls(self, account: Account) -> bool:
        """Return whether the store has confirmed every change that may have withdrawn one of its offers."""
        if (contact := self.contacts.get(account.store_id)) is None:
            return False
        min_revision = max(self.recall_revisions.get(account.segment, 0), account.is_holdout * self.holdout_revision, 1)
        end_revision = self.get_confirmation_revision(account.segment, account.is_holdout)
        return min_revision <= contact.confirmed_revision < end_revision or self.has_current_catalogue(account)

    def raise_cluster_version(self, version: int) -> None:
        """Stop a replica that could not read the records that follow."""
        if version > FORMAT_VERSION:
            raise ProtocolError(
                f"the upgrade to cluster version {version} was finalized, but version {VERSION} supports only up to "
                f"{FORMAT_VERSION}; install the release that the other replicas run"
            )
        self.cluster_version = max(self.cluster_version, version)

    def list_store_urls(self) -> tuple[str, ...]:
        """Return the URLs that stores learn from their views."""
        return self.store_urls or tuple([gateway.url for gateway in self.gateways.values()])

    def list_populated_segments(self) -> list[str]:
        return [name for name, segment in self.segments.items() if segment.store_count]

    def count_free_evidence_rows(self) -> int:
        row_count = len(self.flushed_evidence) // evidence.EVIDENCE_ROW.size + self.row_buffer.count_rows()
        return evidence.MAX_EVIDENCE_ROW_COUNT - row_count

    def trim_evidence(self) -> None:
        if self.count_free_evidence_rows() < 0:
            evidence.evict_rows(self.evidence, int(evidence.MAX_EVIDENCE_ROW_COUNT * (1 - evidence.EVICTED_SHARE)))
            self.eviction_count += 1
        elif self.row_buffer.count_rows() >= MAX_BUFFERED_ROW_COUNT:
            self.flush_rows()

    def ensure_offer_number(self, offer_id: str) -> int:
        """Return the offer's number, after assigning the next one if it has none."""
        return self.offer_numbers.setdefault(offer_id, len(self.offer_numbers) + self.offer_archive.freed_count)

    def ensure_segment(self, name: str) -> Segment:
        """Return the segment `name`, after adding it if it is new."""
        if name not in self.segments:
            self.segments[name] = Segment(len(self.segments))
        return self.segments[name]

    def count_renewals(self, renewal_ms: int | None, origin_ms: int = 0) -> int:
        return 0 if renewal_ms is None else (self.logged_time.time_ms - self.created_ms - origin_ms) // renewal_ms

    def get_period_index(self, account: Account) -> int:
        if account.renewal_ms is None:
            return account.period_offset
        # A restored state's time can be earlier than the change that set the offset.
        renewal_count = self.count_renewals(account.renewal_ms, account.period_origin_ms)
        return max(account.period_index, account.period_offset + renewal_count)

    def get_period_end_ms(self, renewal_ms: int, origin_ms: int) -> int:
        return self.created_ms + origin_ms + (self.count_renewals(renewal_ms, origin_ms) + 1) * renewal_ms

    def get_cohort_rule(self, pending: PendingIncrement) -> CohortRule:
        return self.aggregation.cohort_rules.get(self.accounts[pending.merge.store_id].segment, SINGLE_STORE_RULE)

    def get_cohort_deadline_ms(self, pending: PendingIncrement) -> int:
        return pending.received_ms + round(1000 * self.get_cohort_rule(pending).deadline_s)

    def get_catalogue_tag(self, store_id: str) -> bytes | None:
        """Return `Contact.catalogue_tag`, or an empty tag if the store's catalogue has changed since."""
        if (contact := self.contacts.get(store_id)) is None:
            return None
        if contact.catalogue_tag and contact.tag_revision < self.catalogue_revision:
            account = self.accounts[store_id]
            revision = self.get_confirmation_revision(account.segment, account.is_holdout)
            return b"" if contact.tag_revision < revision else contact.catalogue_tag
        return contact.catalogue_tag

    def get_confirmation_revision(self, segment_name: str, is_holdout: bool) -> int:
        """Return the `catalogue_revision` of the last change that cleared these stores' confirmations."""
        return max(self.segment_revisions.get(segment_name, 0), is_holdout * self.holdout_revision)

    def has_reported_exhaustion(self, store_id: str) -> bool:
        contact = self.contacts.get(store_id)
        return contact is not None and contact.is_budget_exhausted

    def compute_left_fraction(self, account: Account) -> float:
        if self.has_reported_exhaustion(account.store_id):
            return 0.0
        return account.compute_left_fraction(self.get_period_index(account), self.get_own_budget(account.store_id))

    def get_own_budget(self, store_id: str) -> OwnBudget | None:
        contact = self.contacts.get(store_id)
        return None if contact is None else contact.own_budget

    def get_client_version(self, store_id: str) -> str | None:
        contact = self.contacts.get(store_id)
        return None if contact is None else contact.client_version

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
            None if account.recovery is None else account.recovery.highest_grant,
            0 if account.recovery is None else self.compute_sequence_bound(),
            account.renewal_ms,
            self.max_past_limit,
        )

    def compute_sequence_bound(self) -> int:
        """It rises at least as fast as the sequence numbers of a store, even one that skipped to an earlier bound."""
        step_ms = min(max(1, self.upload_interval_ms), 1_000)
        return min((self.time_ms - self.created_ms) // step_ms + 1, MAX_SEQUENCE_BOUND)
