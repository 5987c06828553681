"""The commands in the coordinator's log.

Their fields have no constraints, except those of an operator's change: a committed command must decode on every
replica, so input is validated before it is proposed.
"""

from typing import final

import msgspec

from fedbandit.coordinator.audit.trail import Interface
from fedbandit.coordinator.caps.records import ClaimGeneration, ClaimQuotas, GrantRound, ReclaimQuotas
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition
from fedbandit.coordinator.restore.settings import ContactTimes, Settings
from fedbandit.coordinator.results.records import ResultsUpdate
from fedbandit.coordinator.results.released import OfferSummary, RecordEstimates
from fedbandit.coordinator.state.accounts import Account
from fedbandit.learning.demand.cohorts import SINGLE_STORE_RULE, CohortRule
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.protocol.own_budget import OwnBudget
from fedbandit.protocol.sequence_ranges import SequenceRanges
from fedbandit.protocol.view import TotalsRow, extract_released_model


class LoggedCommand(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Fields are encoded by position, after a tag. Tags and positions are part of the stored format."""


@final
class Reserve(LoggedCommand, frozen=True, tag=1):
    store_id: str
    token_hash: bytes
    sequence: int
    digest: bytes
    cost: int
    period_index: int
    granted_epoch: int
    has_keyless: bool | None = None
    """None in log format 2, whose reservations are all keyless and are replayed under that format's limits."""
    waives_resend_limits: bool = False
    """False before log format 4, whose resends are replayed under the limits and periods of new increments."""
    limits_sequence: bool = False
    """False before log format 4, which granted any higher `sequence`."""


@final
class Merge(LoggedCommand, frozen=True, tag=2):
    """The fields of an `Increment`, and the digest of its sealed bytes."""

    store_id: str
    token_hash: bytes
    sequence: int
    digest: bytes
    count_cost: int
    sum_cost: int
    evidence_start_ms: int
    evidence_end_ms: int
    checkouts_per_day: int
    offer_ids: tuple[str, ...]
    decision_counts: tuple[int, ...]
    noised_values: bytes
    envelope: bytes = b""
    keyless_count: int | None = None
    """None in log format 2, whose decisions all count as keyless."""
    wait_ms: int = 0
    slot_id: int = 0
    was_acknowledged: bool = False
    """By an earlier epoch, according to the store."""
    fingerprint: int | None = None
    """Of the rows' checksum, so that one worker computes it instead of every core. None in log format 2."""
    granted_epoch: int = 0
    """That of a `ResentIncrement`, otherwise 0."""
    corrects_time: bool = False
    """Whether `resend_times` applies. A resend that was logged without it keeps its limited time."""

    @property
    def keyless_share(self) -> float:
        return 1.0 if self.keyless_count is None else self.keyless_count / (sum(self.decision_counts) or 1)

    @property
    def mean_wait_ms(self) -> int:
        """From the middle of the decisions' time span to the seal. It is 0 before increment format 3."""
        return 0 if self.keyless_count is None else self.wait_ms + (self.evidence_end_ms - self.evidence_start_ms) // 2


class Resend(LoggedCommand, frozen=True, tag=11):
    """Each pair is about one increment."""

    commands: tuple[tuple[Reserve, Merge], ...]
    stops_at_conflict: bool = False
    """False in older logs, whose resends are replayed past a sequence number that was granted to other bytes."""


@final
class ReserveBlock(LoggedCommand, frozen=True, tag=65):
    """See `upload_blocks`. It has no effect in another epoch, whose store indexes can differ."""

    epoch: int
    records: bytes


@final
class MergeBlock(LoggedCommand, frozen=True, tag=66):
    """The same. Nor has it an effect once `OfferArchive.freed_count` has changed, and with it the offers' numbers."""

    epoch: int
    freed_offer_count: int
    records: bytes
    offers: bytes
    """`OFFER_COLUMNS_DTYPE` for each row of each record."""


class ContactUpdate(LoggedCommand, frozen=True):
    """What a request has shown of its store. A field that is None keeps that of the `Contact`."""

    is_served: bool
    """Whether the store was sent a view or a ticket. Only that creates a `Contact` or changes its time."""
    catalogue_tag: bytes
    is_budget_exhausted: bool | None = None
    client_version: str | None = None
    own_budget: OwnBudget | None = None


class ContactBlock(LoggedCommand, frozen=True):
    epoch: int
    updates: tuple[ContactUpdate, ...]
    index_pairs: bytes
    """`contacts.INDEX_PAIR` for each request, in the order of the replies."""


class ReportContacts(LoggedCommand, frozen=True, tag=47):
    """Replaces `Tick.contacts` from cluster version 6 on. It can be logged late or twice."""

    block: ContactBlock
    observations: tuple[tuple[int, int], ...]
    """For each of `block.updates`, the `catalogue_revision` and the `tick_count` of the state that answered it."""


class Tick(LoggedCommand, frozen=True, tag=3):
    replica_name: str
    replica_count: int
    time_ms: int
    contacted_store_ids: tuple[str, ...] = ()
    """The stores to which the replica has sent a view since its last tick. `contacts` has replaced this field, and
    those that start with `new_`."""
    catalogue_revision: int = 0
    """Before log format 4, each of those views had at least this revision of the catalogue."""
    first_used_tokens: dict[str, bytes] = {}
    """By store ID, the hash of a new token that the store has used while its previous one was still valid."""
    new_client_versions: dict[str, str] = {}
    """By store ID, for the stores whose version differs from the logged one."""
    is_leader: bool = False
    new_catalogue_tags: dict[str, bytes] | None = None
    """By store ID, where `Contact.catalogue_tag` differs from the logged one. None before log format 4."""
    new_exhaustion_flags: dict[str, bool] = {}
    """The same for `Contact.is_budget_exhausted`."""
    clock_lead_ms: int = 0
    """How far a single replica's wall clock has jumped beyond `time_ms`."""
    time_correction_number: int = 0
    """That of the logged time from which the replica derived `time_ms`."""
    new_own_budgets: dict[str, OwnBudget] = {}
    """By store ID, where `Contact.own_budget` differs from the logged one."""
    contacts: ContactBlock | None = None


class SegmentEstimates(LoggedCommand, frozen=True):
    segment: str
    estimates: bytes
    """The encoded model."""
    cohort_rule: CohortRule = SINGLE_STORE_RULE


class PublishEstimates(LoggedCommand, frozen=True, tag=9):
    """Takes effect only if no other estimates were published since the estimator read the state."""

    previous_revision: int
    basis: "EstimationBasis"
    segments: tuple[SegmentEstimates, ...] | None
    """None keeps the published estimates."""
    summaries: dict[int, OfferSummary] = {}
    """Before log format 5, by offer number."""
    bucket_full_s: float = 0.0
    """That of `PublicationPolicy`, after `segments`."""
    results: ResultsUpdate | None = None


class PublishEstimatesWithMix(PublishEstimates, frozen=True, tag=48):
    """From cluster version 6 on, it also replaces `CoordinatorState.mix_record`."""

    mix_record: MixRecord = MixRecord()


class ReportEstimatorFailure(LoggedCommand, frozen=True, tag=20):
    """Holds until the next `PublishEstimates`."""

    message: str


class EstimationBasis(LoggedCommand, frozen=True):
    """What the state held when the estimator read it."""

    time_ms: int = 0
    merged_count: int = 0
    change_count: int = 0


class PublishReleasedEstimates(LoggedCommand, frozen=True, tag=4):
    """`PublishEstimates` in log format 2."""

    previous_revision: int
    basis: EstimationBasis
    segments: tuple[tuple[str, bytes, msgspec.Raw, CohortRule], ...]

    def migrate_command(self) -> PublishEstimates:
        segments = (SegmentEstimates(name, extract_released_model(data), rule) for name, data, _, rule in self.segments)
        return PublishEstimates(self.previous_revision, self.basis, tuple(segments))


class ApplyChange(LoggedCommand, frozen=True, tag=5):
    command_id: str
    """Chosen by the operator's client, so that a request that it repeats is applied once."""
    token_hash: bytes
    """Of the admin token, or of a user's."""
    change: Change
    keeps_period_start: bool = False
    """False before log format 4, which counted a new renewal period from the chain's creation."""
    base_position: ChangePosition | None = None
    """The last change before the operator read the state. None applies `change` at any position."""
    is_retry: bool = False
    """Whether an earlier attempt had a conflict."""
    checked_position: ChangePosition | None = None
    """The state in which the chain's size was checked. In any other, it has no outcome and is checked again."""
    interface: Interface = "api"


class StartSession(LoggedCommand, frozen=True, tag=50):
    cookie_hash: bytes
    token_hash: bytes
    previous_cookie_hash: bytes
    """The same browser's earlier session, which ends."""


class EndSession(LoggedCommand, frozen=True, tag=51):
    cookie_hash: bytes


class ReportSettings(LoggedCommand, frozen=True, tag=13):
    """A replica's copy of the settings of another epoch."""

    replica_name: str
    replica_count: int
    settings: Settings
    counts_filled_gap: bool = False
    """Whether a copy that only fills a gap between repeated changes raises `change_count`."""
    base_position: ChangePosition | None = None
    """It takes effect only at this `change_position`. None before log format 5."""
    store_ids: list[str] | None = None
    """The stores whose settings it can change. `settings` omits the others. None for all."""
    base_part_count: int | None = None
    """It takes effect only at this `Recovery.settings_part_count`."""


class ReportSettingsPart(LoggedCommand, frozen=True, tag=73):
    """Some stores of a replica's copy, with their settings. It precedes that copy's `ReportSettings`.

    `settings` has only what merging those stores reads. The command takes effect only at both base values.
    """

    settings: Settings
    base_position: ChangePosition
    base_part_count: int


class ReportLedgers(LoggedCommand, frozen=True, tag=30):
    """Some stores of a replica's copy, without their settings. It precedes that copy's `ReportSettings`."""

    accounts: list[Account]
    contacts: dict[str, ContactTimes]


class ReportMirroredChange(LoggedCommand, frozen=True, tag=31):
    """The replica's copy of the settings is on disk, up to this `change_position`."""

    replica_name: str
    position: ChangePosition
    round_count: int = 0
    """The rounds of tranches that it includes."""
    replica_count: int = 1


class CloseCohorts(LoggedCommand, frozen=True, tag=6):
    """Fixes the members of the next batch, as the digests of pending increments."""

    batch_number: int
    cohorts: tuple[tuple[bytes, ...], ...]


class CohortRow(LoggedCommand, frozen=True):
    """The public facts about one offer of a cohort. See `EVIDENCE_COLUMNS`."""

    offer_id: str
    increment_count: int
    decision_count: int
    store_index: int
    sequence: int
    """Unused since log format 3."""
    time_ms: int
    checkouts_per_day: int
    effective_store_count: float
    noise_variance_factor: float
    slot_id: int = 0
    wait_ms: int = 0
    """From `time_ms` to the seal."""
    keyless_share: float = 1.0


class Cohort(LoggedCommand, frozen=True):
    segment: str
    is_excluded: bool
    digests: tuple[bytes, ...]
    count_cost: int
    sum_cost: int
    rows: tuple[CohortRow, ...]
    values: bytes
    """The count and the sum of each row, with the coordinator's noise. They are still masked in a memo."""
    is_out_of_range: bool = False


class CheckpointPart(LoggedCommand, frozen=True):
    """`Aggregation.totals` of the segments in a range of names. The next batch has the next range, as of that batch."""

    first_name: str
    end_name: str | None
    totals: dict[str, list[TotalsRow]]

    def has_segment(self, name: str) -> bool:
        return self.first_name <= name and (self.end_name is None or name < self.end_name)


Checkpoint = dict[str, list[TotalsRow]] | CheckpointPart
"""Whole, or from cluster version 6 on in parts."""


class MergeCohorts(LoggedCommand, frozen=True, tag=7):
    batch_number: int
    cohorts: tuple[Cohort, ...]
    memo_id: bytes
    previous_memo_id: bytes
    checkpoint: Checkpoint | None = None
    """`Aggregation.totals` before this batch. Only a replay reads the rows, so other commands lack them."""
    rejects_out_of_range: bool = False
    """False before log format 4, which acknowledged the members of an out-of-range cohort."""
    aggregator_key: str = ""
    """The public key of the aggregator that holds the batch. Empty before log format 4."""


class RecordDeletedSequences(LoggedCommand, frozen=True, tag=21):
    """A page of the members of the batches that the aggregator deleted. An empty one follows the last."""

    batch_number: int
    first_store_index: int
    sequences: dict[str, SequenceRanges]
    aggregator_key: str = ""


class FinishReplay(LoggedCommand, frozen=True, tag=12):
    """The aggregator did not have this batch at some time during the current epoch."""

    batch_number: int
    aggregator_key: str = ""


class DropIncrements(LoggedCommand, frozen=True, tag=8):
    """The aggregator refused the batch, because these increments are used, do not open or have expired."""

    batch_number: int
    used_digests: tuple[bytes, ...]
    invalid_digests: tuple[bytes, ...]
    aggregator_key: str = ""


class ReportRollback(LoggedCommand, frozen=True, tag=45):
    """A store has proved that the log lacks what the cluster had served. No store is served in `epoch` any more."""

    epoch: int
    evidence: str


Command = (
    Reserve
    | Merge
    | ReserveBlock
    | MergeBlock
    | Tick
    | ReportContacts
    | PublishEstimates
    | PublishEstimatesWithMix
    | ApplyChange
    | CloseCohorts
    | MergeCohorts
    | DropIncrements
    | PublishReleasedEstimates
    | RecordEstimates
    | Resend
    | FinishReplay
    | RecordDeletedSequences
    | ReportSettings
    | ReportSettingsPart
    | ReportLedgers
    | ReportMirroredChange
    | ReportEstimatorFailure
    | ReportRollback
    | StartSession
    | EndSession
    | ClaimQuotas
    | ClaimGeneration
    | GrantRound
    | ReclaimQuotas
)
