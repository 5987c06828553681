"""The history format: one append-only file of length-prefixed MessagePack events per process.

Invariant: a request is written before it is sent, and a reply before the client sees it. Writes are unbuffered, so
SIGKILL loses no event. A request without a reply may or may not have taken effect. Times are the recording machine's
real Unix times.
"""

import os
import socket
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec

from fedbandit.client.results import Decision, OutcomeResult
from fedbandit.protocol.view import ViewVersion

FILE_SUFFIX = ".history"
_LENGTH = struct.Struct("<I")


class _Event(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    time_s: float


class FileHeader(_Event):
    format_version: Literal[4]
    host: str
    store_id: str
    """Empty in the harness's own file."""
    lineage: str
    """Names one state directory for as long as it is not wiped or replaced. Empty unless a StoreClient writes."""


class RequestSent(_Event):
    exchange_id: int
    replica_url: str
    path: str
    body: bytes
    decision_count: int
    charged_cost: int | None
    """The lifetime cost that the store reported at this moment. None for a request that the link or a probe made."""
    is_decision_thread: bool
    has_storage_error: bool = False


class ReplyReceived(_Event):
    exchange_id: int
    status: int
    body: bytes


class CallReturned(_Event):
    """The end of the client's transport call, after all link faults."""

    exchange_id: int
    decision_count: int
    is_answered: bool
    held_s: float = 0.0
    """The hold that the returned reply claims. A link fault may have substituted an earlier reply."""


class DecisionMade(_Event):
    """Recorded when the view version changes, and periodically. The status was read before the decision."""

    start_s: float
    view_version: ViewVersion | None
    view_age_s: float | None
    status_time_s: float
    """Just before the status was read. The following fields are from that status."""
    status_view_version: ViewVersion | None
    acknowledged_sequence: int
    is_budget_exhausted: bool
    has_finished_uploading: bool
    """The budget is exhausted, and no increment is pending."""


class DecisionsIssued(_Event):
    """The IDs of all decisions since the previous such event."""

    decision_ids: tuple[str, ...]


class OutcomeReported(_Event):
    """`record_outcome` returned `result`: for a recorded decision, or again after a restart."""

    decision_id: str
    result: OutcomeResult
    is_repeated: bool


class CallRaised(_Event):
    """A public StoreClient method raised."""

    error: str


class CallStalled(_Event):
    """A call on the decision path took this long, apart from waiting for a core."""

    caller_name: str
    stall_s: float


class ProgressMissed(_Event):
    """During a fault, the replicas did not reach a state that the fault allows."""

    description: str


class RunStarted(_Event):
    clock_scale: float
    clock_origin_s: float
    upload_interval_s: float
    may_lose_power: bool = False
    """Whether the stores' disks can lose the writes that were not synced."""


class StoreEnrolled(_Event):
    store_id: str
    segment: str
    store_epsilon: float
    coordinator_epsilon: float
    renew_every_days: float | None = None
    """In the store. The coordinator renews several times as often."""


class StateCopied(_Event):
    """The state directory `lineage` begins: after a wipe, from a backup or as a clone."""

    store_id: str
    lineage: str
    source_lineage: str
    """Empty if the directory starts without increments."""
    copied_s: float
    is_snapshot: bool = False
    """Whether the store cannot tell the copy from its source."""
    has_only_charges: bool = False
    """Whether the directory starts with `charges.backup`, but without its database."""
    charges_source: tuple[str, float] = ("", 0.0)
    """The lineage and the time of that file."""


class StateDiscarded(_Event):
    """The state directory `lineage` is deleted, or never runs again."""

    lineage: str


class StoreUpgraded(_Event):
    """From 0.1, whose state has no keys, so that its earlier charges count against every account."""

    store_id: str


class BudgetChanged(_Event):
    """Like `OfferChanged`, for the coordinator's limit of one store."""

    start_s: float
    store_id: str
    value: float
    """The new epsilon."""
    is_confirmed: bool


class StoreClockJumped(_Event):
    store_id: str


class StoreDiskFailed(_Event):
    store_id: str


class BackupRestored(_Event):
    backup_version: ViewVersion
    epoch: int
    """The epoch that starts from the backup."""


class OfferChanged(_Event):
    """An operator's command from `start_s` until `time_s`. An unconfirmed one may take effect later, or never."""

    start_s: float
    offer_id: str
    value: float | None
    """None if the command retires the offer."""
    is_confirmed: bool


class OfferPaused(OfferChanged):
    """`value` is 1 for a pause, and 0 for a resumption."""


class OffersRanked(_Event):
    """The offers that a store would serve. Its status was read at `start_s`, before its ranking."""

    start_s: float
    store_id: str
    view_age_s: float | None
    offer_ids: tuple[str, ...]


class CapRaised(_Event):
    """Written before the change is sent."""

    offer_id: str
    print_cap: int


class CappedOfferPrinted(_Event):
    store_id: str
    count: int


class GatewayRevoked(_Event):
    """From the confirmation at `start_s` until `time_s`, when its token is registered again."""

    start_s: float
    url: str


class RestartsPlanned(_Event):
    """From `start_s` until `time_s`, the operator stopped servers one at a time, and no fault was active."""

    start_s: float
    description: str


class AggregatorStarted(_Event):
    memo_key: str
    private_key: bytes


class BatchAnswered(_Event):
    start_s: float
    replica_url: str
    number: int
    body: bytes


class FaultsHealed(_Event):
    """One round of simultaneous faults, which lasted from `start_s` until `time_s`."""

    start_s: float
    fault_names: tuple[str, ...]
    descriptions: tuple[str, ...]
    recovered_s: float | None
    """When every replica had answered again and a store had been acknowledged. None after a timeout."""
    detail: str = ""


class StateRead(_Event):
    """A snapshot of the coordinator's state, which holds the totals and the estimator's rows."""

    snapshot: bytes


class StormStarted(_Event):
    pending_store_count: int


class RunSettled(_Event):
    """The stores that made no progress after the last fault was healed, or after a storm."""

    stuck_store_ids: tuple[str, ...]
    storm_start_s: float | None = None


class TerminalDecided(_Event):
    process_id: int
    terminal_name: str
    start_s: float
    eligible_offer_id: str | None
    """None if every offer was eligible."""
    decision: Decision


class TerminalOutcomeQueued(_Event):
    process_id: int
    decision_id: str


class TerminalSaved(_Event):
    """A write of the terminal's state from `start_s` until `time_s` succeeded."""

    process_id: int
    start_s: float


class TerminalKilled(_Event):
    process_id: int


class AgentStarted(_Event):
    """Written before the start."""


class AgentKilled(_Event):
    """Written after the exit."""


class CapAwaited(_Event):
    """No fault was active from `start_s`, when the stores' print cap was raised by `added_count`, until `time_s`."""

    start_s: float
    added_count: int


class OfferAwaited(_Event):
    """No fault was active from `start_s`, when the offer had been added, until `time_s`."""

    start_s: float
    offer_id: str


class RecallAwaited(_Event):
    """No fault was active from `start_s` until `time_s`, after the round in which the offer was recalled."""

    start_s: float
    offer_id: str
    follows_outage: bool


class OutcomesVerified(_Event):
    """What the agent answered when each outcome of its terminals was repeated, after the terminals had closed."""

    results: dict[str, OutcomeResult]


Event = (
    FileHeader
    | RequestSent
    | ReplyReceived
    | CallReturned
    | DecisionMade
    | DecisionsIssued
    | OutcomeReported
    | CallRaised
    | CallStalled
    | ProgressMissed
    | RunStarted
    | StoreEnrolled
    | StateCopied
    | StateDiscarded
    | StoreUpgraded
    | BudgetChanged
    | StoreClockJumped
    | StoreDiskFailed
    | BackupRestored
    | OfferChanged
    | OfferPaused
    | OffersRanked
    | CapRaised
    | CappedOfferPrinted
    | GatewayRevoked
    | RestartsPlanned
    | AggregatorStarted
    | BatchAnswered
    | FaultsHealed
    | StateRead
    | StormStarted
    | RunSettled
    | TerminalDecided
    | TerminalOutcomeQueued
    | TerminalSaved
    | TerminalKilled
    | AgentStarted
    | AgentKilled
    | CapAwaited
    | OfferAwaited
    | RecallAwaited
    | OutcomesVerified
)

_decode_event = msgspec.msgpack.Decoder(Event).decode


class EventWriter:
    """Thread-safe: each event is one `write` to a file in append mode."""

    def __init__(self, directory: Path, time_s: float, store_id: str = "", lineage: str = "") -> None:
        descriptor, path = tempfile.mkstemp(FILE_SUFFIX, f"{store_id or 'harness'}-", directory)
        os.close(descriptor)
        self._descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        self.write(FileHeader(time_s, 4, socket.gethostname(), store_id, lineage))

    def write(self, event: Event) -> None:
        data = msgspec.msgpack.encode(event)
        os.write(self._descriptor, _LENGTH.pack(len(data)) + data)

    def close(self) -> None:
        os.close(self._descriptor)


def read_events(path: Path) -> Iterator[Event]:
    """Yield the complete events of a file. SIGKILL can truncate the last one."""
    data = memoryview(path.read_bytes())
    offset = 0
    while offset + _LENGTH.size <= len(data):
        start = offset + _LENGTH.size
        offset = start + _LENGTH.unpack_from(data, offset)[0]
        if offset <= len(data):
            yield _decode_event(data[start:offset])
