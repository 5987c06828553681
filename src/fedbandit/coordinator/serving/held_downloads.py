"""The core's side of held downloads: it issues tickets, and reports to each worker which of its groups have ended.

Invariant: a ticket or a report is a function of the state after a quorum read. One read serves all workers.
"""

import asyncio
import functools
import secrets
import time
from collections.abc import Callable, Iterator, Sequence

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

MAX_CHECK_S = 0.05
"""Of one round, for the groups that a change may have ended."""
MAX_CURRENT_GROUP_COUNT = 50_000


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


def _report_group(state: CoordinatorState, group: _GroupKey, witness_key: bytes) -> GroupReport:
    if _is_group_current(state, group):
        return GroupReport(store_api.get_model(state, group.audience, group.known).tag)
    notice = store_api.build_notice(state, group.audience, group.known, witness_key)
    return GroupReport(b"", True, None if notice is None else encode_message(notice)[: -len(encode_message(0.0))])


class GroupChecker:
    """Reports each group once for all queries of a round, and defers the groups for which the round has no time.

    After a change, a segment's catalogue and notice take milliseconds. A deferred group is reported as unchanged, which
    only delays its notice: its worker asks again at once. The groups that have waited longest go first.
    """

    def __init__(self, witness_key: bytes, core_id: bytes = b"") -> None:
        self._witness_key, self._core_id = witness_key, core_id
        self._revision: tuple[int, int] | None = None
        self.current_groups: dict[bytes, _GroupKey] = {}
        """Those that the present catalogues have not ended. Checking one again is quick."""

    def build_reports(
        self, state: CoordinatorState, queries: Sequence[HoldQuery], waits_s: Sequence[float]
    ) -> Iterator[HoldReport]:
        """A `query.revision` ahead of `state` shows a rolled-back log, which the holds' witnesses then prove."""
        reports = self._check_groups(state, {group for query in queries for group in query.groups})
        revision = get_revision(state)
        for query, waited_s in zip(queries, waits_s, strict=True):
            if query.revision.epoch != revision.epoch or query.revision > revision:
                yield HoldReport(revision, waited_s, [GroupReport(b"", has_ended=True)] * len(query.groups), None)
            else:
                changed_ids = list_changed_store_ids(state, query.revision.settings_revision)
                groups = [reports[group] for group in query.groups]
                yield HoldReport(revision, waited_s, groups, changed_ids, self._core_id)

    def _check_groups(self, state: CoordinatorState, groups: set[bytes]) -> dict[bytes, GroupReport]:
        revision = state.version.epoch, state.catalogue_revision
        if revision != self._revision or len(self.current_groups) > MAX_CURRENT_GROUP_COUNT:
            self._revision, self.current_groups = revision, {}
        current = self.current_groups
        keys = {group: current.get(group) or _decode_group(state, group) for group in groups}
        reports = {group: GroupReport(b"", has_ended=True) for group, key in keys.items() if key is None}
        valid_keys = [(group, key) for group, key in keys.items() if key is not None]
        free_s = MAX_CHECK_S
        for group, key in sorted(valid_keys, key=lambda each: each[1].confirmation_revision):
            if group in current:
                reports[group] = _report_group(state, key, self._witness_key)
            elif free_s >= 0:
                start_s = time.monotonic()
                reports[group], current[group] = _report_group(state, key, self._witness_key), key
                free_s -= time.monotonic() - start_s
            else:
                reports[group] = GroupReport(store_api.get_model(state, key.audience, key.known).tag)
            if reports[group].has_ended:
                del current[group]
        return reports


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
        self._record_confirmations = record_confirmations
        self._checker = GroupChecker(witness_key, secrets.token_bytes(8))
        self._queries: list[tuple[HoldQuery, Respond, float]] = []
        self._has_queries = asyncio.Event()

    def add_query(self, query: HoldQuery, respond: Respond) -> None:
        if query.may_wait and not all(map(self._checker.current_groups.__contains__, query.groups)):
            query = msgspec.structs.replace(query, may_wait=False)
        self._queries.append((query, respond, time.monotonic()))
        self._has_queries.set()

    async def run(self) -> None:
        while True:
            await self._has_queries.wait()
            deadline_s = self._queries[0][2] + MAX_REPORT_INTERVAL_S - 2 * ROUND_INTERVAL_S
            while time.monotonic() < deadline_s and self._may_wait():
                await asyncio.sleep(ROUND_INTERVAL_S)
            (queries, callbacks, arrivals_s), self._queries = zip(*self._queries, strict=True), []
            self._has_queries.clear()
            waits_s = [time.monotonic() - arrival_s for arrival_s in arrivals_s]
            self._group_commit.enqueue(None, functools.partial(self._send_reports, queries, callbacks, waits_s))

    def _may_wait(self) -> bool:
        if self._find_refusal() is not None:
            return False
        revision = get_revision(self._machine.state)
        return all(query.may_wait and query.revision == revision for query, _, _ in self._queries)

    def _send_reports(
        self, queries: Sequence[HoldQuery], callbacks: Sequence[Respond], waits_s: Sequence[float], is_confirmed: bool
    ) -> None:
        if (refusal := self._find_refusal()) is not None or not is_confirmed:
            for respond in callbacks:
                respond(refusal or store_api.UNAVAILABLE_RESPONSE)
            return
        state = self._machine.state
        for query in queries:
            self._record_confirmations(list_confirmations(state, query))
        for respond, report in zip(callbacks, self._checker.build_reports(state, queries, waits_s), strict=True):
            respond(Response(TICKET_STATUS, encode_message(report)))
