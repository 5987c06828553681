"""Holds downloads in an ingress worker, so that the core's work does not grow with the number of idle stores.

Invariants:
- The core authenticates each hold, and issues its ticket. A change of the store's settings ends the hold.
- After a notice, a store's next hold joins a group without the core, unless a report has named the store since.
- Every heartbeat and notice follows a report, and so a quorum read. Without reports, the stores time out and move on.
- Any other reply comes from the core, like that to a new request.
- At most the window's `hold_count` wait for the core. The others wait here, so that uploads go on.
- A hold keeps its ticket during that wait, unless its store's settings have changed, so a notice overtakes the queue.
- A hold that its store abandons during that wait does not reach the core.
"""

import asyncio
import heapq
import itertools
import operator
import time
from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any, Protocol

from msgspec.structs import replace

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.server.core_link import CoreLink
from fedbandit.server.hold_batches import HoldBatches
from fedbandit.server.hold_messages import (
    TICKET_STATUS,
    GroupReport,
    HoldQuery,
    HoldReport,
    HoldTicket,
    Renewal,
    Revision,
    complete_notice,
    remove_personal_fields,
)
from fedbandit.server.http import EXPIRED_RESPONSE, Response

TIMER_INTERVAL_S = 0.05
MAX_REPORT_INTERVAL_S = 0.5
WATCH_INTERVAL_S = 2.0
NOTICE_S = 40e-6
"""About the time in which a worker writes one."""
MIN_PAUSE_S = 0.05
"""If the notices take longer, they ask their stores to hold again only after the last one."""
RETURN_INTERVAL_S = 2.0
"""A store holds again within this time after a reply."""
MIN_REMOVED_TIMER_COUNT = 250
RENEWAL_TIMEOUT_S = 30.0
"""After the last notice."""
MAX_UNLOGGED_S = 60.0
"""If a gateway's replica fails, it may not have logged the confirmations of the holds that are at most this old."""
MAX_RENEWALS_PER_QUERY = 2_000
"""About 3 ms of the core's time."""

_get_reported_fields = operator.attrgetter(
    "token_hash", "client_version", "is_budget_exhausted", "own_budget", "known.profile_tag", "known.quota_holder"
)


class ReplyStream(Protocol):
    is_disconnected: bool

    def watch_connection(self) -> None: ...

    def write_heartbeat(self) -> None: ...

    def write_response(self, response: Response) -> None: ...


@dataclass(slots=True, eq=False)
class _Download:
    request: Any
    """A parsed request with those fields of a `StoreRequest` that `RelayedRequest` has too."""
    stream: ReplyStream
    start_s: float
    group: "_Group | None" = None
    """None unless it has a valid ticket."""
    end_s: float = 0.0
    is_finished: bool = False
    has_waited: bool = False
    """See `StoreRequest.has_waited`."""
    is_renewed: bool = False
    """Whether its ticket is the worker's own, and so has followed no quorum read."""


@dataclass(slots=True, eq=False)
class _Group:
    ticket: HoldTicket
    """The first one."""
    revision: Revision
    estimates_tag: bytes
    has_ended: bool = False
    """Its holds are in the queue. It is queried again only after another change, which can be a recall."""
    downloads: dict[_Download, None] = field(default_factory=dict)


class _Timers:
    """A heap of downloads by time. An entry cannot be cancelled, so its user checks whether it still applies."""

    def __init__(self) -> None:
        self._entries: list[tuple[float, int, _Download]] = []
        self._counter = itertools.count()

    def add_timer(self, time_s: float, download: _Download) -> None:
        heapq.heappush(self._entries, (time_s, next(self._counter), download))

    def pop_due_downloads(self, now_s: float) -> Iterator[_Download]:
        while self._entries and self._entries[0][0] <= now_s:
            if not (download := heapq.heappop(self._entries)[2]).is_finished:
                yield download

    def remove_finished_downloads(self, open_count: int) -> None:
        if len(self._entries) > 4 * open_count + MIN_REMOVED_TIMER_COUNT:
            self._entries = [entry for entry in self._entries if not entry[2].is_finished]
            heapq.heapify(self._entries)


class _Queue:
    """The holds that wait for the core. New ones, which no notice can reach, alternate with those that have ended.

    Otherwise every store that has received a model would lack a ticket until the last one has.
    """

    def __init__(self) -> None:
        self._parts: tuple[OrderedDict[_Download, None], ...] = OrderedDict(), OrderedDict()
        """By `has_waited`."""
        self._has_last_waited = False
        self._next_watch_s = 0.0
        self._last_downloads: list[_Download | None] = [None, None]
        """Of each part, at the last check of `watch_connections`."""

    def __bool__(self) -> bool:
        return any(self._parts)

    def add_download(self, download: _Download) -> None:
        self._parts[download.has_waited][download] = None

    def remove_download(self, download: _Download) -> None:
        self._parts[download.has_waited].pop(download, None)

    def pop_download(self) -> _Download:
        download, _ = (self._parts[not self._has_last_waited] or self._parts[self._has_last_waited]).popitem(last=False)
        self._has_last_waited = download.has_waited
        return download

    def watch_connections(self, now_s: float) -> None:
        """If a download has been queued since the last check, watch the connections of all queued ones."""
        if now_s >= self._next_watch_s:
            if any(last in part for last, part in zip(self._last_downloads, self._parts, strict=True)):
                for download in itertools.chain(*self._parts):
                    download.stream.watch_connection()
            self._next_watch_s = now_s + WATCH_INTERVAL_S
            self._last_downloads = [next(reversed(part), None) for part in self._parts]


class HeldDownloads:
    def __init__(self, core: CoreLink, max_count: int) -> None:
        self.count = 0
        self._core, self._forward = core, core.forward
        self._max_count = max_count
        self._forwarded_count = 0
        self.batches = HoldBatches(self._write_reply, self._forward_queued)
        self._returning_ids: tuple[set[str], set[str]] = set(), set()
        """The stores whose holds have ended in this `RETURN_INTERVAL_S`, and in the previous one."""
        self._next_rotation_s = 0.0
        self._queue = _Queue()
        self._groups: dict[bytes, _Group] = {}
        self._downloads_by_store: dict[str, _Download] = {}
        """Those that have a ticket."""
        self._groups_by_key: dict[tuple[bytes, bytes], _Group] = {}
        """The newest group for each `audience` and `known_key`."""
        self._recalled: dict[str, tuple[Any, bytes]] = {}
        """By store ID, the request and the audience of a hold that a notice has ended. Each report removes changes."""
        self._renewal_deadline_s, self._core_id = 0.0, b""
        self._renewals: deque[tuple[bytes, Renewal]] = deque()
        self._end_timers, self._heartbeat_timers = _Timers(), _Timers()
        self._revision: Revision | None = None
        """Of the last report, or of the first ticket. None while no query is open."""
        self._has_downloads = asyncio.Event()

    def get_returning_count(self) -> int:
        """Return how many stores have just had a reply, and keep their connections for the next hold."""
        if (now_s := time.monotonic()) >= self._next_rotation_s:
            is_recent = now_s < self._next_rotation_s + RETURN_INTERVAL_S
            self._returning_ids = set(), self._returning_ids[0] if is_recent else set()
            self._next_rotation_s = now_s + RETURN_INTERVAL_S
        return sum(map(len, self._returning_ids))

    def add_download(self, request: Any, stream: ReplyStream) -> None:
        """Beyond `max_count`, the request is answered at once."""
        if self.count >= self._max_count:
            self._forward(replace(request, hold=None), stream.write_response)
            return
        download = _Download(request, stream, time.monotonic())
        self.count += 1
        for store_ids in self._returning_ids:
            store_ids.discard(request.store_id)
        if request.hold.heartbeat_s:
            self._heartbeat_timers.add_timer(download.start_s + request.hold.heartbeat_s, download)
        if not self._renew_ticket(download):
            self._queue.add_download(download)
            self._forward_queued()
        self._has_downloads.set()

    def refuse_downloads(self, count: int, response: Response) -> None:
        """End the `count` oldest holds that have a ticket."""
        for download in list(itertools.islice(self._downloads_by_store.values(), count)):
            self._answer_download(download, response)

    async def run(self) -> None:
        await asyncio.gather(self._run_timers(), self.batches.run())

    async def _run_timers(self) -> None:
        while True:
            await self._has_downloads.wait()
            self._check_timers(time.monotonic())
            if not self.count:
                self._has_downloads.clear()
            await asyncio.sleep(TIMER_INTERVAL_S)

    def _check_timers(self, now_s: float) -> None:
        due = self._end_timers.pop_due_downloads(now_s)
        self._queue_holds([each for each in due if each.group is not None and each.end_s <= now_s])
        self._queue.watch_connections(now_s)
        if not self.batches.write_count:
            self._end_timers.remove_finished_downloads(self.count)
            self._heartbeat_timers.remove_finished_downloads(self.count)

    def _forward_queued(self) -> None:
        while self._queue and self._forwarded_count < self._core.window.hold_count and self.batches.take_slot():
            self._cancel_ticket(download := self._queue.pop_download())
            if download.stream.is_disconnected:
                self._write_reply(download, EXPIRED_RESPONSE)
                continue
            if self._renew_ticket(download):
                continue
            self._forwarded_count += 1
            held_s = time.monotonic() - download.start_s
            request = replace(download.request, held_s=held_s, has_waited=download.has_waited)
            self._forward(request, lambda response, download=download: self._receive_response(download, response))  # type: ignore[misc]

    def _receive_response(self, download: _Download, response: Response) -> None:
        self._forwarded_count -= 1
        if response.status == TICKET_STATUS:
            self._accept_ticket(download, decode_message(response.body, HoldTicket))
        else:
            self._write_reply(download, response)
        self._forward_queued()

    def _renew_ticket(self, download: _Download) -> bool:
        """Return whether the core would issue a ticket for a group that exists, and learn only the catalogue's tag."""
        request = download.request
        if download.has_waited or (recalled := self._recalled.get(request.store_id)) is None:
            return False
        previous, audience = recalled
        group = self._groups_by_key.get((audience, encode_message(remove_personal_fields(request.known))))
        if group is None or group.has_ended or _get_reported_fields(request) != _get_reported_fields(previous):
            return False
        hold, has_model = request.hold, request.known.estimates_tag == group.estimates_tag
        duration_s = hold.timeout_s if has_model else min(hold.timeout_s, hold.estimates_delay_s)
        if not duration_s:
            return False
        download.is_renewed = True
        self._add_renewal(group, request)
        self._accept_ticket(download, replace(group.ticket, estimates_tag=group.estimates_tag, duration_s=duration_s))
        return True

    def _add_renewal(self, group: _Group, request: Any) -> None:
        renewal = Renewal(request.store_id, request.token_hash, request.known.profile_tag)
        self._renewals.append((group.ticket.group, renewal))

    def _repeat_confirmations(self) -> None:
        min_start_s = time.monotonic() - MAX_UNLOGGED_S
        for download in self._downloads_by_store.values():
            if download.group is not None and download.start_s >= min_start_s:
                self._add_renewal(download.group, download.request)

    def _accept_ticket(self, download: _Download, ticket: HoldTicket) -> None:
        self._recalled.pop(download.request.store_id, None)
        if (previous := self._downloads_by_store.get(download.request.store_id)) is not None:
            older, download = sorted((previous, download), key=lambda each: each.start_s)
            older.request = replace(older.request, hold=None)  # Usually one that the store has abandoned.
            self._end_holds([older])
            if download is previous:
                return
        if (group := self._groups.get(ticket.group)) is None:
            group = self._groups[ticket.group] = _Group(ticket, ticket.revision, ticket.estimates_tag)
            self._groups_by_key[ticket.audience, ticket.known_key] = group
        elif group.has_ended:  # A later change has restored its catalogue.
            group.has_ended, group.revision = False, ticket.revision
        self._update_model(group, ticket.estimates_tag)
        download.group, group.downloads[download] = group, None
        self._downloads_by_store[download.request.store_id] = download
        self._set_end(download, download.start_s + ticket.duration_s)
        if self._revision is None:
            self._send_query(ticket.revision)

    def _set_end(self, download: _Download, end_s: float) -> None:
        download.end_s = end_s
        self._end_timers.add_timer(end_s, download)

    def _update_model(self, group: _Group, estimates_tag: bytes) -> None:
        if estimates_tag != group.estimates_tag:
            group.estimates_tag = estimates_tag
            for download in group.downloads:
                if (end_s := download.start_s + download.request.hold.estimates_delay_s) < download.end_s:
                    self._set_end(download, end_s)

    def _cancel_ticket(self, download: _Download) -> None:
        if (group := download.group) is not None:
            download.group = None
            del group.downloads[download], self._downloads_by_store[download.request.store_id]
            if not group.downloads:
                del self._groups[group.ticket.group]
                if self._groups_by_key.get(key := (group.ticket.audience, group.ticket.known_key)) is group:
                    del self._groups_by_key[key]

    def _end_holds(self, downloads: Sequence[_Download]) -> None:
        """Let only the core answer each download."""
        for download in downloads:
            self._cancel_ticket(download)
        self._queue_holds(downloads)

    def _queue_holds(self, downloads: Iterable[_Download]) -> None:
        """Let the core answer each download, unless a notice comes first."""
        for download in downloads:
            download.has_waited = True
            self._queue.add_download(download)
        self._forward_queued()

    def _answer_download(self, download: _Download, response: Response) -> None:
        self._cancel_ticket(download)
        self._queue.remove_download(download)
        self.batches.add_write(download, response)

    def _send_query(self, revision: Revision) -> None:
        groups = [group for group in self._groups.values() if not (group.has_ended and group.revision == revision)]
        sent_s = time.monotonic()
        self._revision, may_wait = revision, all(group.revision == revision for group in groups)
        renewals = defaultdict(list)
        for _ in range(min(len(self._renewals), MAX_RENEWALS_PER_QUERY)):
            key, renewal = self._renewals.popleft()
            renewals[key].append(renewal)
        query = HoldQuery(revision, [group.ticket.group for group in groups], may_wait and not self._renewals, renewals)
        self._forward(query, lambda response: self._receive_report(groups, sent_s, response))

    def _receive_report(self, groups: list[_Group], sent_s: float, response: Response) -> None:
        if response.status != TICKET_STATUS:  # The refusal sends the stores to another replica.
            self._revision, self._recalled = None, {}
            self.refuse_downloads(self.count, response)
            return
        report = decode_message(response.body, HoldReport)
        held = self._downloads_by_store
        if report.changed_store_ids is None or time.monotonic() > self._renewal_deadline_s:
            self._recalled = {}
        for store_id in report.changed_store_ids or ():
            self._recalled.pop(store_id, None)
        changed_ids = held if report.changed_store_ids is None else report.changed_store_ids
        self._end_holds([held[store_id] for store_id in changed_ids if store_id in held])
        pairs = list(zip(groups, report.groups, strict=True))
        pause_s = NOTICE_S * (self.batches.write_count + sum(len(x.downloads) for x, each in pairs if each.notice))
        pause_end_s = time.monotonic() + pause_s if pause_s >= MIN_PAUSE_S else None
        for group, group_report in pairs:
            if group_report.notice is None:
                self._apply_group_report(group, group_report, report.revision)
            else:
                self._queue_notices(group, group_report.notice, sent_s + report.waited_s, pause_end_s)
        if report.core_id != self._core_id:
            self._core_id = report.core_id
            self._repeat_confirmations()
        self._queue_heartbeats()
        self._revision = None
        if self._groups or self._recalled or self._renewals:
            self._send_query(report.revision)

    def _apply_group_report(self, group: _Group, report: GroupReport, revision: Revision) -> None:
        if report.has_ended:
            group.has_ended, group.revision = True, revision
            self._queue_holds(list(group.downloads))
        elif not group.has_ended:  # Otherwise the core has deferred it, and its old revision hastens the next query.
            group.revision = revision
            self._update_model(group, report.estimates_tag)

    def _queue_notices(self, group: _Group, notice: bytes, confirmed_s: float, pause_end_s: float | None) -> None:
        """The group keeps its old revision, because its remaining holds need the next report at once."""
        self._renewal_deadline_s = time.monotonic() + RENEWAL_TIMEOUT_S
        for download in list(group.downloads):
            if download.is_renewed and download.start_s > confirmed_s:  # The notice may be older than the request.
                continue
            self._recalled[download.request.store_id] = download.request, group.ticket.audience
            held_s = max(0.0, confirmed_s - download.start_s)
            body = complete_notice(notice, held_s, None if pause_end_s is None else pause_end_s - download.start_s)
            self._answer_download(download, Response(200, body))

    def _queue_heartbeats(self) -> None:
        """A heartbeat that would be late with the next report is sent with this one."""
        now_s = time.monotonic()
        for download in list(self._heartbeat_timers.pop_due_downloads(now_s + MAX_REPORT_INTERVAL_S)):
            if (hold := download.request.hold) is not None:
                self._heartbeat_timers.add_timer(now_s + hold.heartbeat_s, download)
                self.batches.add_write(download, None)

    def _write_reply(self, download: _Download, response: Response | None) -> None:
        """None stands for a heartbeat."""
        if response is not None:
            download.is_finished = True
            self.count -= 1
            if response.status == HTTPStatus.OK:
                self._returning_ids[0].add(download.request.store_id)
            download.stream.write_response(response)
            del download.request, download.stream  # Its timers outlive it, and would free thousands of these at once.
        elif not download.is_finished:
            download.stream.write_heartbeat()
