"""Holds downloads in an ingress worker, so that the core's work does not grow with the number of idle stores.

Invariants:
- The core authenticates each hold, and issues its ticket. A change of the store's settings ends the hold.
- After a notice, a store's next hold joins a group without the core, unless a report has named the store since.
- Every heartbeat and notice follows a report, and so a quorum read. Without reports, the stores time out and move on.
- Any other reply comes from the core, like that to a new request.
- At most the window's `hold_count` wait for the core. The others wait here, so that uploads go on.
- A hold that its store abandons during that wait does not reach the core.
"""

import asyncio
import heapq
import itertools
import operator
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, Protocol

from msgspec.structs import replace

from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.server.core_link import CoreLink
from fedbandit.server.hold_messages import (
    TICKET_STATUS,
    GroupReport,
    HoldQuery,
    HoldReport,
    HoldTicket,
    Renewal,
    Revision,
    remove_personal_fields,
)
from fedbandit.server.http import EXPIRED_RESPONSE, Response

TIMER_INTERVAL_S = 0.05
MAX_REPORT_INTERVAL_S = 0.5
WATCH_INTERVAL_S = 2.0
WRITE_INTERVAL_S = 0.01
WRITES_PER_INTERVAL = 250
"""About what a worker's HTTPS thread sends in that time. A longer queue in that thread would delay uploads."""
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
    is_renewed: bool = False
    """Whether its ticket is the worker's own, and so has followed no quorum read."""


@dataclass(slots=True, eq=False)
class _Group:
    ticket: HoldTicket
    """The first one."""
    revision: Revision
    estimates_tag: bytes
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
        if len(self._entries) > 4 * open_count + WRITES_PER_INTERVAL:
            self._entries = [entry for entry in self._entries if not entry[2].is_finished]
            heapq.heapify(self._entries)


class HeldDownloads:
    def __init__(self, core: CoreLink, max_count: int) -> None:
        self.count = 0
        self._core, self._forward = core, core.forward
        self._max_count = max_count
        self._forwarded_count = 0
        self._queue: deque[_Download] = deque()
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
        self._writes: deque[tuple[_Download, Response | None]] = deque()
        """None stands for a heartbeat."""
        self._revision: Revision | None = None
        """Of the last report, or of the first ticket. None while no query is open."""
        self._has_work = asyncio.Event()
        self._next_watch_s = 0.0
        self._last_queued: _Download | None = None

    def add_download(self, request: Any, stream: ReplyStream) -> None:
        """Beyond `max_count`, the request is answered at once."""
        if self.count >= self._max_count:
            self._forward(replace(request, hold=None), stream.write_response)
            return
        download = _Download(request, stream, time.monotonic())
        self.count += 1
        if request.hold.heartbeat_s:
            self._heartbeat_timers.add_timer(download.start_s + request.hold.heartbeat_s, download)
        if not self._renew_ticket(download):
            self._queue.append(download)
            self._forward_queued()
        self._has_work.set()

    def refuse_downloads(self, count: int, response: Response) -> None:
        """End the `count` oldest holds that have a ticket."""
        for download in list(itertools.islice(self._downloads_by_store.values(), count)):
            self._cancel_ticket(download)
            self._writes.append((download, response))

    async def run(self) -> None:
        while True:
            await self._has_work.wait()
            now_s = time.monotonic()
            due = self._end_timers.pop_due_downloads(now_s)
            self._end_holds([each for each in due if each.group is not None and each.end_s <= now_s])
            for _ in range(min(len(self._writes), WRITES_PER_INTERVAL)):
                self._write_reply(*self._writes.popleft())
            self._watch_queue(now_s)
            self._end_timers.remove_finished_downloads(self.count)
            self._heartbeat_timers.remove_finished_downloads(self.count)
            if not self.count:
                self._has_work.clear()
            await asyncio.sleep(now_s + (WRITE_INTERVAL_S if self._writes else TIMER_INTERVAL_S) - time.monotonic())

    def _watch_queue(self, now_s: float) -> None:
        """If a download has been queued since the last check, watch the connections of all queued ones."""
        if now_s >= self._next_watch_s:
            if self._last_queued in self._queue:
                for download in self._queue:
                    download.stream.watch_connection()
            self._next_watch_s = now_s + WATCH_INTERVAL_S
            self._last_queued = self._queue[-1] if self._queue else None

    def _forward_queued(self) -> None:
        while self._queue and self._forwarded_count < self._core.window.hold_count:
            if (download := self._queue.popleft()).stream.is_disconnected:
                self._write_reply(download, EXPIRED_RESPONSE)
                continue
            if self._renew_ticket(download):
                continue
            self._forwarded_count += 1
            request = replace(download.request, held_s=time.monotonic() - download.start_s)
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
        if request.has_waited or (recalled := self._recalled.get(request.store_id)) is None:
            return False
        previous, audience = recalled
        group = self._groups_by_key.get((audience, encode_message(remove_personal_fields(request.known))))
        if group is None or _get_reported_fields(request) != _get_reported_fields(previous):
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

    def _end_holds(self, downloads: Iterable[_Download]) -> None:
        """Let the core answer each download."""
        for download in dict.fromkeys(downloads):
            download.request = replace(download.request, has_waited=True)
            self._cancel_ticket(download)
            self._queue.append(download)
        self._forward_queued()

    def _send_query(self, revision: Revision) -> None:
        groups, sent_s = list(self._groups.values()), time.monotonic()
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
        for group, group_report in zip(groups, report.groups, strict=True):
            if not group_report.has_ended:  # Otherwise its remaining holds need the next report at once.
                group.revision = report.revision
            self._apply_group_report(group, group_report, sent_s + report.waited_s)
        if report.core_id != self._core_id:
            self._core_id = report.core_id
            self._repeat_confirmations()
        self._queue_heartbeats()
        self._revision = None
        if self._groups or self._recalled or self._renewals:
            self._send_query(report.revision)

    def _apply_group_report(self, group: _Group, report: GroupReport, confirmed_s: float) -> None:
        if not report.has_ended:
            self._update_model(group, report.estimates_tag)
        elif report.notice is None:
            self._end_holds(group.downloads)
        else:
            self._renewal_deadline_s = time.monotonic() + RENEWAL_TIMEOUT_S
            for download in list(group.downloads):
                if download.is_renewed and download.start_s > confirmed_s:  # The notice may be older than the request.
                    continue
                self._cancel_ticket(download)
                self._recalled[download.request.store_id] = download.request, group.ticket.audience
                held_s = encode_message(max(0.0, confirmed_s - download.start_s))
                self._writes.append((download, Response(200, report.notice + held_s)))

    def _queue_heartbeats(self) -> None:
        """A heartbeat that would be late with the next report is sent with this one."""
        now_s = time.monotonic()
        for download in list(self._heartbeat_timers.pop_due_downloads(now_s + MAX_REPORT_INTERVAL_S)):
            if (hold := download.request.hold) is not None:
                self._heartbeat_timers.add_timer(now_s + hold.heartbeat_s, download)
                self._writes.append((download, None))

    def _write_reply(self, download: _Download, response: Response | None) -> None:
        if response is not None:
            download.is_finished = True
            self.count -= 1
            download.stream.write_response(response)
        elif not download.is_finished:
            download.stream.write_heartbeat()
