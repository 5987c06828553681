"""When a store downloads a view, and for how long a replica may hold that request. Times are elapsed times.

Invariant: a store that holds gets a view when its download is due at the latest, and never within `min_interval_s`
of the last. An acknowledgement without a new section is no download, so it does not restart that interval.

Only a heartbeat shows that a replica and the link work. Normally it is one byte within a long hold. Behind a proxy that
buffers those, a long wait consists of several short holds. A reply that ends one of those without a new section is a
heartbeat too: it is not a download, and changes no state.
"""

import math

from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.limits import MAX_HOLD_S
from fedbandit.protocol.messages import Hold

MIN_HOLD_REAL_S = 2.0
"""A shorter interval is polled, because a held request starts up to a second after the previous reply."""
DOWNLOAD_BYTES_PER_S = 300_000 / DAY_S
DOWNLOAD_BURST_BYTES = 50_000
"""Estimates are sent early only within this token bucket."""
EXCHANGE_OVERHEAD_BYTES = 550
"""The HTTP, TLS, TCP and IP headers of one request and its reply."""
LAUNCH_INTERVAL_S = 300.0
"""A view that suggests a shorter interval expects an update, so the bytes delay them by at most half of it."""
MIN_HOLD_LIMIT_REAL_S = 10.0
MAX_HOLD_LIMIT_REAL_S = 20.0
"""With the grace period and the next request, a recall bypasses a hung replica within 30 s."""
HEARTBEAT_INTERVAL_REAL_S = 24
"""Likewise. A heartbeat and its acknowledgement take 132 bytes, which makes 0.48 MB a day."""
SHORT_HOLD_COUNT = 180
"""So many short holds at the longest limit, which take an hour, precede another attempt at a long one."""
HOLD_LIMIT_GROWTH = 1.02
RECALL_POLL_INTERVAL_REAL_S = 15.0
DISPLACED_HOLD_INTERVAL_REAL_S = 5.0
"""Copies of a store end each other's holds on a replica. This bounds both their traffic and the delay of a recall."""


class DownloadSchedule:
    def __init__(self, clock: Clock, min_interval_s: float, *, can_hold: bool) -> None:
        self._clock = clock
        self._min_interval_s = min_interval_s
        self._can_hold = can_hold
        self._due_s = self._estimates_due_s = self._bucket_full_s = self._pause_end_s = -math.inf
        self._hold_start_s, self._min_interval_end_s = math.inf, -math.inf
        self._hold_limit_real_s = MAX_HOLD_LIMIT_REAL_S
        """Follows the idle timeout of a proxy or a NAT gateway."""
        self._remaining_short_count = 0
        self._was_hold_lost = self._is_download_requested = self._is_continuing = self._is_bare_acknowledgement = False

    @property
    def next_request_s(self) -> float:
        if self._is_download_requested:
            return -math.inf
        return min(self._due_s, max(self._hold_start_s, self._pause_end_s))

    def schedule_download(self, since_s: float, interval_s: float, *, is_model_early: bool) -> None:
        """The view of `since_s` must be replaced within `interval_s`. With `is_model_early`, a new model can do so."""
        self._due_s = since_s + max(interval_s, self._min_interval_s)
        if not self._is_bare_acknowledgement:
            self._min_interval_end_s = since_s + self._min_interval_s
        self._hold_start_s, self._is_bare_acknowledgement = max(since_s, self._min_interval_end_s), False
        if not self._can_hold or self._clock.to_real_s(self._due_s - self._hold_start_s) < MIN_HOLD_REAL_S:
            self._hold_start_s = math.inf
        self._estimates_due_s = self._bucket_full_s - DOWNLOAD_BURST_BYTES / DOWNLOAD_BYTES_PER_S
        if interval_s < LAUNCH_INTERVAL_S:
            self._estimates_due_s = min(self._estimates_due_s, since_s + interval_s / 2)
        if not is_model_early:
            self._estimates_due_s = math.inf

    def request_download(self) -> None:
        """The reply to an earlier request does not count as that download."""
        self._is_download_requested = True

    def start_request(self) -> None:
        """Call it before any request is built."""
        if self._is_download_requested:
            self._due_s, self._is_download_requested = -math.inf, False

    def postpone_download(self, now_s: float) -> None:
        """Call it for a reply whose view the store cannot accept yet, which a held request would repeat at once."""
        self._pause_end_s = now_s + max(RECALL_POLL_INTERVAL_REAL_S * self._clock.scale, self._min_interval_s)
        self._due_s = max(self._due_s, self._pause_end_s)

    def build_hold(self, now_s: float) -> Hold | None:
        """Its times are whole seconds, so that they do not show when exactly a step started."""
        if not max(self._hold_start_s, self._pause_end_s) <= now_s < self._due_s:
            return None
        if self._is_continuing:
            return Hold(0, 0)
        limit_s = self._hold_limit_real_s if self._remaining_short_count else MAX_HOLD_S
        timeout_s = int(min(self._clock.to_real_s(self._due_s - now_s), limit_s))
        heartbeat_s = HEARTBEAT_INTERVAL_REAL_S if timeout_s > MAX_HOLD_LIMIT_REAL_S else 0
        max_delay_s = timeout_s + 1 if self.is_heartbeat(timeout_s, now_s) else timeout_s
        estimates_delay_s = int(min(self._clock.to_real_s(max(self._estimates_due_s - now_s, 0.0)), max_delay_s))
        return Hold(timeout_s, estimates_delay_s, heartbeat_s) if timeout_s else None

    def is_heartbeat(self, hold_real_s: int, now_s: float) -> bool:
        """Return whether a hold that starts at `now_s` ends before the download is due."""
        return 0 < hold_real_s <= self._clock.to_real_s(self._due_s - now_s) - 1

    def record_view(self, byte_count: int, now_s: float, *, is_unchanged: bool = False) -> None:
        """`byte_count` is 0 for the view of an acknowledgement."""
        self._is_bare_acknowledgement = is_unchanged and not byte_count
        cost_s = (byte_count + EXCHANGE_OVERHEAD_BYTES) / DOWNLOAD_BYTES_PER_S
        empty_s = now_s + DOWNLOAD_BURST_BYTES / DOWNLOAD_BYTES_PER_S
        self._bucket_full_s = min(max(self._bucket_full_s, now_s), empty_s) + cost_s
        self._pause_end_s, self._is_continuing = -math.inf, False

    def record_recall(self, now_s: float) -> None:
        """Call it for a reply that only withholds offers. The download that is due stays due."""
        self._pause_end_s, self._is_continuing = now_s + self._min_interval_s, False

    def continue_download(self) -> None:
        """Call it for a held reply whose view is incomplete. The next hold has a timeout of 0, and fetches the rest.

        Unlike a plain download, it can wait in an ingress's queue while a change reaches every store.
        """
        self._is_continuing, self._pause_end_s = True, -math.inf

    def request_claim(self, *, is_held: bool) -> None:
        """Call it for a view that lacks quotas. A round of grants ends every hold, so their claims queue like parts."""
        if is_held and not self._min_interval_s:
            self.continue_download()
        else:
            self.request_download()

    def record_unchanged_view(self, hold: Hold, sent_s: float, *, was_held: bool = False) -> None:
        """A replica that is full answers at once, and the store asks again only when a short hold would end."""
        interval_s = min(hold.timeout_s, DISPLACED_HOLD_INTERVAL_REAL_S if was_held else MAX_HOLD_LIMIT_REAL_S)
        self._pause_end_s = sent_s + interval_s * self._clock.scale
        self._hold_limit_real_s = min(MAX_HOLD_LIMIT_REAL_S, self._hold_limit_real_s * HOLD_LIMIT_GROWTH)
        if self._remaining_short_count and self._hold_limit_real_s == MAX_HOLD_LIMIT_REAL_S:
            self._remaining_short_count -= 1
        self._was_hold_lost = False

    def record_heartbeat(self) -> None:
        self._was_hold_lost = False

    def record_lost_hold(self, idle_real_s: float) -> None:
        """A restart of the replica loses one hold. Two without a heartbeat between them show a proxy's limit."""
        if idle_real_s < MIN_HOLD_LIMIT_REAL_S:
            return
        if self._was_hold_lost:
            self._hold_limit_real_s = max(MIN_HOLD_LIMIT_REAL_S, min(self._hold_limit_real_s, idle_real_s) / 2)
            self._remaining_short_count = SHORT_HOLD_COUNT
        self._was_hold_lost = True
