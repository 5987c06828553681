"""The core's side of held downloads: it issues tickets, and reports to each worker which of its groups have ended.

Invariant: a ticket or a report is a function of the state after a quorum read. One read serves all workers.
"""

import asyncio
import functools
import time
from collections.abc import Callable, Iterable

import msgspec

from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.serving.store_api import Audience, StoreRequest
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.coordinator.state.store_changes import list_changed_store_ids
from fedbandit.coordinator.state.uploads import authenticate_settings
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.view import KnownSections
from fedbandit.replication.group_commit import ROUND_INTERVAL_S, GroupCommit
from fedbandit.replication.pacing import pace_steps
from fedbandit.server.held_downloads import MAX_REPORT_INTERVAL_S
from fedbandit.server.hold_messages import (
    TICKET_STATUS,
    GroupReport,
    HoldQuery,
    HoldReport,
    HoldTicket,
    Revision,
    remove_personal_fields,
)
from fedbandit.server.http import Respond, Response


class _GroupKey(msgspec.Struct, frozen=True, array_like=True, gc=False):
    audience: Audience
    known: KnownSections
    confirmation_revision: int
    """If it rises, the holds end, because only a new request confirms the catalogue again."""


def get_revision(state: CoordinatorState) -> Revision:
    return Revision(state.version.epoch, state.settings_revision, state.estimates_revision)


def issue_ticket(state: CoordinatorState, request: StoreRequest) -> Response | None:
    """Return None if the download must be answered now."""
    account, known = authenticate_settings(state, request.store_id, request.token_hash), request.known
    if request.has_waited or request.hold is None or account is None or known is None:
        return None
    return complete_ticket(build_ticket(state, account, known), request)


def build_ticket(state: CoordinatorState, account: Account, known: KnownSections) -> HoldTicket | None:
    """Return it without its duration, or None if the store lacks more than the model."""
    if not (
        store_api.is_hold_valid(state, account, known) and store_api.has_current_profile(account, known.profile_tag)
    ):
        return None
    known, audience = remove_personal_fields(known), Audience(account.segment, account.is_holdout)
    group = _GroupKey(audience, known, state.get_confirmation_revision(*audience))
    estimates_tag = store_api.get_model(state, account, known).tag
    keys = encode_message(audience), encode_message(known)
    return HoldTicket(get_revision(state), encode_message(group), estimates_tag, 0.0, *keys)


def complete_ticket(ticket: HoldTicket | None, request: StoreRequest) -> Response | None:
    """Add for how long, from its arrival, the download may wait. Return None if that time has passed."""
    if ticket is None or (hold := request.hold) is None or request.known is None:
        return None
    has_model = request.known.estimates_tag == ticket.estimates_tag
    duration_s = hold.timeout_s if has_model else min(hold.estimates_delay_s, hold.timeout_s)
    if duration_s <= request.held_s:
        return None
    return Response(TICKET_STATUS, encode_message(msgspec.structs.replace(ticket, duration_s=duration_s)))


def build_report(state: CoordinatorState, query: HoldQuery, waited_s: float, witness_key: bytes) -> HoldReport:
    """A `query.revision` ahead of `state` shows a rolled-back log, which the holds' witnesses then prove."""
    if query.revision.epoch != state.version.epoch or query.revision > get_revision(state):
        return HoldReport(get_revision(state), waited_s, [GroupReport(b"", has_ended=True)] * len(query.groups), None)
    groups = [_report_group(state, _decode_group(state, group), witness_key) for group in query.groups]
    changed_ids = list_changed_store_ids(state, query.revision.settings_revision)
    return HoldReport(get_revision(state), waited_s, groups, changed_ids)


def list_confirmations(state: CoordinatorState, query: HoldQuery) -> dict[str, bytes]:
    """Return by store ID the catalogue's tag that each valid renewal in `query` confirms."""
    tags = {}
    for encoded, renewals in query.renewals.items():
        if (group := _decode_group(state, encoded)) is not None and _is_group_current(state, group):
            tag = state.get_segment_catalogue(*group.audience).tag
            for renewal in renewals:
                account = authenticate_settings(state, renewal.store_id, renewal.token_hash)
                if account is None or not store_api.has_current_profile(account, renewal.profile_tag):
                    continue
                if (account.segment, account.is_holdout) == group.audience:
                    tags[account.store_id] = tag
    return tags


async def prepare_sections(get_state: Callable[[], CoordinatorState], groups: Iterable[bytes]) -> None:
    """Fill the caches that `build_report` uses. A segment takes milliseconds, so other work runs in between."""
    async for group in pace_steps(groups):
        if (key := _decode_group(state := get_state(), group)) is not None:
            store_api.build_notice(state, key.audience, key.known)
    store_api.resize_section_cache(get_state())


def _decode_group(state: CoordinatorState, group: bytes) -> _GroupKey | None:
    """A gateway's group can be of another epoch or version. None ends its holds."""
    try:
        key = decode_message(group, _GroupKey)
    except ProtocolError:
        return None
    return key if key.audience.segment in state.segments else None


def _is_group_current(state: CoordinatorState, group: _GroupKey) -> bool:
    is_confirmed = group.confirmation_revision == state.get_confirmation_revision(*group.audience)
    return is_confirmed and store_api.is_hold_valid(state, group.audience, group.known)


def _report_group(state: CoordinatorState, group: _GroupKey | None, witness_key: bytes) -> GroupReport:
    if group is None:
        return GroupReport(b"", has_ended=True)
    if _is_group_current(state, group):
        return GroupReport(store_api.get_model(state, group.audience, group.known).tag)
    notice = store_api.build_notice(state, group.audience, group.known, witness_key)
    return GroupReport(b"", True, None if notice is None else encode_message(notice)[: -len(encode_message(0.0))])


class HoldReporter:
    def __init__(
        self,
        group_commit: GroupCommit[CoordinatorMachine],
        find_refusal: Callable[[], Response | None],
        witness_key: bytes,
        record_confirmations: Callable[[dict[str, bytes]], None] = lambda tags: None,
    ) -> None:
        """`find_refusal` returns the response for stores while the replica serves none."""
        self._group_commit = group_commit
        self._machine = group_commit.replicated.machine
        self._find_refusal = find_refusal
        self._witness_key = witness_key
        self._record_confirmations = record_confirmations
        self._queries: list[tuple[HoldQuery, Respond, float]] = []
        self._has_queries = asyncio.Event()

    def add_query(self, query: HoldQuery, respond: Respond) -> None:
        self._queries.append((query, respond, time.monotonic()))
        self._has_queries.set()

    async def run(self) -> None:
        while True:
            await self._has_queries.wait()
            deadline_s = self._queries[0][2] + MAX_REPORT_INTERVAL_S - 2 * ROUND_INTERVAL_S
            while time.monotonic() < deadline_s and self._may_wait():
                await asyncio.sleep(ROUND_INTERVAL_S)
            queries, self._queries = self._queries, []
            self._has_queries.clear()
            prepared_revision = None
            if self._find_refusal() is None:
                prepared_revision = self._machine.state.catalogue_revision
                groups = {group for query, _, _ in queries for group in query.groups}
                await prepare_sections(lambda: self._machine.state, groups)
            for query, respond, arrival_s in queries:
                waited_s = time.monotonic() - arrival_s
                callback = functools.partial(self._send_report, query, respond, arrival_s, waited_s, prepared_revision)
                self._group_commit.enqueue(None, callback)

    def _may_wait(self) -> bool:
        if self._find_refusal() is not None:
            return False
        revision = get_revision(self._machine.state)
        return all(query.may_wait and query.revision == revision for query, _, _ in self._queries)

    def _send_report(
        self,
        query: HoldQuery,
        respond: Respond,
        arrival_s: float,
        waited_s: float,
        prepared_revision: int | None,
        is_confirmed: bool,
    ) -> None:
        if (refusal := self._find_refusal()) is not None or not is_confirmed:
            respond(refusal or store_api.UNAVAILABLE_RESPONSE)
        elif query.may_wait and self._machine.state.catalogue_revision != prepared_revision:  # At most once.
            self._queries.append((msgspec.structs.replace(query, may_wait=False), respond, arrival_s))
            self._has_queries.set()
        else:
            self._record_confirmations(list_confirmations(self._machine.state, query))
            report = build_report(self._machine.state, query, waited_s, self._witness_key)
            respond(Response(TICKET_STATUS, encode_message(report)))
