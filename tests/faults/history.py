"""A recorded history, decoded and indexed for the checkers. It uses only the wire format of the product."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path

import msgspec

from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.messages import (
    PATH_PREFIX,
    PREVIOUS_PATH_PREFIX,
    RESEND_PATH,
    RESERVE_PATH,
    UPLOAD_PATH,
    VIEW_PATH,
    Grant,
    ResendReply,
    ResendRequest,
    ReserveRequest,
    UploadReply,
    UploadRequest,
    ViewReply,
    ViewRequest,
)
from fedbandit.protocol.refusals import Refusal, RefusalCode
from fedbandit.protocol.view import View, ViewVersion
from tests.faults import events

MESSAGE_TYPES = {
    VIEW_PATH: (ViewRequest, ViewReply),
    RESERVE_PATH: (ReserveRequest, Grant),
    UPLOAD_PATH: (UploadRequest, UploadReply),
    RESEND_PATH: (ResendRequest, ResendReply),
}


class Notice(msgspec.Struct, frozen=True):
    """A `ViewReply` without a ledger, which says nothing about increments."""

    view: View
    held_s: float


@dataclass(slots=True)
class Exchange:
    header: events.FileHeader
    sent: events.RequestSent
    request: ViewRequest | ReserveRequest | UploadRequest
    reply: ViewReply | Notice | Grant | UploadReply | Refusal | None = None
    received_s: float = float("inf")
    returned: events.CallReturned | None = None
    bare_status: int | None = None
    """The status of a response without a body. Like a timeout, it decides nothing."""

    @property
    def store_id(self) -> str:
        return self.request.store_id

    @property
    def version(self) -> ViewVersion | None:
        """The version of the state that produced the reply, if the reply names it."""
        if isinstance(self.reply, ViewReply | Notice | UploadReply):
            return self.reply.view.version
        return self.reply and self.reply.version

    @property
    def held_s(self) -> float:
        """For how long after the request the reply claims to be current."""
        return self.reply.held_s if isinstance(self.reply, ViewReply | Notice) else 0.0

    @property
    def refusal_code(self) -> RefusalCode | None:
        return self.reply.code if isinstance(self.reply, Refusal) else None

    def __str__(self) -> str:
        return f"{self.sent.path} of {self.store_id} to {self.sent.replica_url} at {self.sent.time_s:.3f}"


@dataclass(slots=True)
class SealedIncrement:
    """Sealed bytes that left a store, with every upload of them in the order of sending."""

    digest: bytes
    increment: Increment
    uploads: list[Exchange] = field(default_factory=list)

    @property
    def acknowledged_uploads(self) -> list[Exchange]:
        return [upload for upload in self.uploads if isinstance(upload.reply, UploadReply)]

    def __str__(self) -> str:
        return f"increment {self.increment.sequence} of {self.increment.store_id} ({self.digest[:4].hex()})"


@dataclass(slots=True)
class ProcessRecord:
    header: events.FileHeader
    exchanges: list[Exchange] = field(default_factory=list)
    decisions: list[events.DecisionMade] = field(default_factory=list)
    decision_ids: list[str] = field(default_factory=list)
    outcomes: list[events.OutcomeReported] = field(default_factory=list)
    errors: list[events.CallRaised] = field(default_factory=list)


class History:
    def __init__(self, files: Iterable[Iterable[events.Event]]) -> None:
        self.processes: list[ProcessRecord] = []
        self._harness_events = defaultdict(list)
        for file in files:
            self._add_file(file)
        self.processes.sort(key=lambda process: process.header.time_s)
        for process in self.processes:
            process.exchanges = [part for exchange in process.exchanges for part in _split_resend(exchange)]
        self.exchanges = [exchange for process in self.processes for exchange in process.exchanges]
        self.exchanges.sort(key=lambda exchange: exchange.sent.time_s)

    def _add_file(self, file: Iterable[events.Event]) -> None:
        exchanges = {}
        for event in file:
            match event:
                case events.FileHeader():
                    process = ProcessRecord(event)
                    self.processes.append(process)
                case events.RequestSent():
                    event = msgspec.structs.replace(event, path=event.path.replace(PREVIOUS_PATH_PREFIX, PATH_PREFIX))
                    request = decode_message(event.body, MESSAGE_TYPES[event.path][0])
                    exchanges[event.exchange_id] = Exchange(process.header, event, request)
                    process.exchanges.append(exchanges[event.exchange_id])
                case events.ReplyReceived(body=b""):
                    exchanges[event.exchange_id].bare_status = event.status
                case events.ReplyReceived():
                    exchange = exchanges[event.exchange_id]
                    reply_type = MESSAGE_TYPES[exchange.sent.path][1] if event.status == 200 else Refusal
                    exchange.reply, exchange.received_s = decode_message(event.body, reply_type), event.time_s
                    if reply_type is ViewReply and exchange.reply.ledger is None:
                        exchange.reply = Notice(exchange.reply.view, exchange.reply.held_s)
                case events.CallReturned():
                    exchanges[event.exchange_id].returned = event
                case events.DecisionMade():
                    process.decisions.append(event)
                case events.DecisionsIssued():
                    process.decision_ids += event.decision_ids
                case events.OutcomeReported():
                    process.outcomes.append(event)
                case events.CallRaised():
                    process.errors.append(event)
                case _:
                    self.add_harness_event(event)

    def add_harness_event(self, event: events.Event) -> None:
        self._harness_events[type(event)].append(event)

    def get_events(self, event_type: type) -> list:
        return sorted(self._harness_events[event_type], key=lambda event: event.time_s)

    def get_exchanges(self, reply_type) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if isinstance(exchange.reply, reply_type)]

    @cached_property
    def run(self) -> events.RunStarted:
        return self.get_events(events.RunStarted)[0]

    def to_campaign_time_s(self, time_s: float) -> float:
        return self.run.clock_origin_s + (time_s - self.run.clock_origin_s) * self.run.clock_scale

    @cached_property
    def stores(self) -> dict[str, events.StoreEnrolled]:
        return {store.store_id: store for store in self.get_events(events.StoreEnrolled)}

    @cached_property
    def increments(self) -> dict[bytes, SealedIncrement]:
        """By digest, in the order of first sending."""
        increments = {}
        for exchange in self.exchanges:
            if isinstance(exchange.request, UploadRequest):
                digest = compute_digest(exchange.request.sealed_bytes)
                if digest not in increments:
                    increments[digest] = SealedIncrement(
                        digest, decode_message(exchange.request.sealed_bytes, Increment)
                    )
                increments[digest].uploads.append(exchange)
        return increments

    @cached_property
    def increments_by_store(self) -> dict[str, list[SealedIncrement]]:
        return group_by(self.increments.values(), lambda sealed: sealed.increment.store_id)

    @cached_property
    def masked_segments(self) -> set[str]:
        return {self.stores[r.increment.store_id].segment for r in self.increments.values() if r.increment.envelope}

    @cached_property
    def lineages(self) -> dict[str, list[ProcessRecord]]:
        """The successive processes of each state directory."""
        return group_by((process for process in self.processes if process.header.lineage), lambda p: p.header.lineage)

    def has_clock_jumped(self, store_id: str, time_s: float) -> bool:
        return self._first_clock_jump_times_s.get(store_id, math.inf) <= time_s

    def list_possible_epsilons(self, store_id: str, start_s: float, end_s: float) -> list[float]:
        """Return the limits that the coordinator can have had for the store between the two times."""
        initial_epsilon = self.stores[store_id].coordinator_epsilon
        return list_possible_values(self._budget_changes.get(store_id, []), start_s, end_s, initial_epsilon)

    @cached_property
    def _first_clock_jump_times_s(self) -> dict[str, float]:
        return {event.store_id: event.time_s for event in reversed(self.get_events(events.StoreClockJumped))}

    @cached_property
    def _budget_changes(self) -> dict[str, list[events.BudgetChanged]]:
        return group_by(self.get_events(events.BudgetChanged), lambda change: change.store_id)


def list_possible_values(changes: list, start_s: float, end_s: float, initial_value: float | None) -> list:
    """Return the last value that was confirmed before `start_s`, and those of concurrent or unconfirmed changes."""
    confirmed_value, open_values = initial_value, []
    for change in changes:
        if change.is_confirmed and change.time_s < start_s:
            confirmed_value = change.value
        elif change.start_s < end_s:
            open_values.append(change.value)
    return [confirmed_value, *open_values]


def _split_resend(exchange: Exchange) -> Iterator[Exchange]:
    """Yield a resend as the download, reservations and uploads that it stands for, so that every checker covers it.

    They share `sent`. A refusal is about the first increment. One that a reply does not name gets no answer.
    An acknowledgement of bytes that were not sent answers the last upload.
    """
    request, reply = exchange.request, exchange.reply
    if not isinstance(request, ResendRequest):
        yield exchange
        return
    acknowledgements, refusals, refusal = {}, {}, reply if isinstance(reply, Refusal) else None
    if isinstance(reply, ResendReply):
        acknowledgements = {each.digest: each for each in reply.acknowledgements}
        superseded = Refusal(RefusalCode.SUPERSEDED, "in superseded_digests", None, reply.view.version, reply.ledger)
        refusals = dict.fromkeys(reply.superseded_digests, superseded)
        download = ViewRequest(request.store_id, request.known)
        yield replace(exchange, request=download, reply=ViewReply(reply.view, reply.ledger))
    for resent in request.increments:
        increment, digest = decode_message(resent.sealed_bytes, Increment), compute_digest(resent.sealed_bytes)
        terms = (increment.cost, resent.period_index, resent.granted_epoch, increment.keyless_count > 0)
        grant = upload_reply = refusals.get(digest, refusal)
        if acknowledgement := acknowledgements.pop(digest, None):
            grant = Grant(acknowledgement.sequence, digest, reply.view.version, reply.ledger)
            upload_reply = UploadReply(acknowledgement, reply.view, reply.ledger)
        reservation = ReserveRequest(request.store_id, increment.sequence, digest, *terms)
        yield replace(exchange, request=reservation, reply=grant)
        upload = UploadRequest(request.store_id, resent.sealed_bytes, request.known)
        yield replace(exchange, request=upload, reply=upload_reply)
        refusal = None
    for acknowledgement in acknowledgements.values():
        yield replace(exchange, request=upload, reply=UploadReply(acknowledgement, reply.view, reply.ledger))


def group_by(items, get_key) -> dict:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return dict(groups)


def list_event_files(*directories: Path) -> list[Path]:
    return sorted(path for directory in directories for path in directory.rglob(f"*{events.FILE_SUFFIX}"))


def load_history(*directories: Path) -> History:
    return History(events.read_events(path) for path in list_event_files(*directories))
