"""Which replica to ask, how long to wait for it, and when to try again. Times are in real seconds.

Invariant: the URL that delivered the last view and those of store.toml stay in the rotation, after at most
`MAX_LEARNED_URL_COUNT` others. So a wrong list in a view delays a store by a few attempts, even if its store.toml is
outdated, and the next view corrects it.
"""

import enum
import hashlib
import random
from collections.abc import Sequence

from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.store_config import ReplicaUrl

MIN_TIMEOUT_S = 1.0
MAX_TIMEOUT_S = 30.0
FIRST_BACKOFF_S = 0.05
SHORT_OUTAGE_BACKOFF_S = 4.0
LONG_OUTAGE_BACKOFF_CAMPAIGN_S = 600.0
MAX_BACKOFF_S = 90.0
"""Uploads must resume within 120 s after a fault ends."""
MAX_LINK_RETRY_INTERVAL_S = 20.0
"""Between the starts of attempts that get no reply. A recall must arrive within 30 s after the link returns."""
MIN_LONGEST_BACKOFF_SHARE = 2 / 3
"""Of the longest backoff. The remaining jitter spreads stores enough, and more would only add attempts."""
BACKOFF_PER_OUTAGE_S = 1 / 16
"""The backoff limit grows with the outage, which bounds the traffic of a day of refusals."""
MIN_SUBSTITUTE_REPLY_COUNT = 2
"""One exchange, or a download and the hold that follows it."""
MAX_SUBSTITUTE_REPLY_COUNT = 8
MAX_LEARNED_URL_COUNT = 3
_MAX_DOUBLING_COUNT = 20


class FailureScope(enum.Enum):
    """What a failure suggests about the next attempt."""

    LINK = enum.auto()
    """No reply arrived, and the store's link can return at any time."""
    SERVER = enum.auto()
    """This server is unavailable, and another one may serve."""
    CLUSTER = enum.auto()
    """Every server would answer the same."""


def select_learned_urls(store_urls: bytes, store_id: str) -> list[str]:
    """Rendezvous hashing: stores spread evenly, and a change of one URL moves only the stores that gain or lose it."""
    try:
        urls = set(decode_message(store_urls, tuple[ReplicaUrl, ...])) if store_urls else set()
    except ProtocolError:
        return []
    return sorted(urls, key=lambda url: hashlib.sha256(f"{store_id} {url}".encode()).digest())[:MAX_LEARNED_URL_COUNT]


class ReturnSchedule:
    """When a store tries its first URL again. Otherwise a rolling restart would leave one server with most stores.

    Each failed return doubles the number of replies until the next, because it costs a connection.
    """

    def __init__(self) -> None:
        self._reply_count, self._max_reply_count = 0, MIN_SUBSTITUTE_REPLY_COUNT

    def record_reply(self, *, is_substitute: bool) -> bool:
        """Return whether the next request goes to the first URL again."""
        if not is_substitute:
            self._reply_count, self._max_reply_count = 0, MIN_SUBSTITUTE_REPLY_COUNT
            return False
        self._reply_count += 1
        if self._reply_count < self._max_reply_count:
            return False
        self._reply_count, self._max_reply_count = 0, min(2 * self._max_reply_count, MAX_SUBSTITUTE_REPLY_COUNT)
        return True


class Failover:
    def __init__(self, replica_urls: Sequence[str], random_source: random.Random, clock_scale: float) -> None:
        self._replica_urls = random_source.sample(replica_urls, len(replica_urls))
        self._configured_urls = self._preferred_urls = tuple(self._replica_urls)
        self._learned_urls: Sequence[str] = []
        self._return_schedule = ReturnSchedule()
        self._random_source = random_source
        self._max_backoff_s = min(MAX_BACKOFF_S, LONG_OUTAGE_BACKOFF_CAMPAIGN_S / clock_scale)
        self._base_timeout_s = MIN_TIMEOUT_S
        self._slow_failure_count = 0
        self._outage_s = 0.0
        self.failure_count = 0

    @property
    def replica_url(self) -> str:
        return self._replica_urls[0]

    def list_urls(self) -> list[str]:
        """In the order of the next attempts."""
        return list(self._replica_urls)

    def list_spare_urls(self) -> list[str]:
        """After a failure, the first hedge goes to the other list, because all of this one may be unreachable."""
        is_learned = self.replica_url in self._learned_urls
        if not self.failure_count:
            return self.list_urls()
        return sorted(self._replica_urls, key=lambda url: (url in self._learned_urls) == is_learned)

    def is_configured(self, url: str) -> bool:
        return url in self._configured_urls

    def set_learned_urls(self, urls: Sequence[str], source_url: str = "") -> None:
        """`source_url` delivered `urls`. It is empty for a URL of store.toml, and never first, or it would stay."""
        ordered_urls = (*urls, source_url, *self._configured_urls) if urls else (*self._configured_urls, source_url)
        preferred_urls = tuple(dict.fromkeys(filter(None, ordered_urls)))
        self._learned_urls = urls
        if preferred_urls != self._preferred_urls:
            self._preferred_urls, self._replica_urls = preferred_urls, list(preferred_urls)
            self._return_schedule = ReturnSchedule()

    @property
    def timeout_s(self) -> float:
        """Follows the link's speed, and doubles with each timeout after the first, which a frozen replica causes."""
        doubling_count = min(max(0, self._slow_failure_count - 1), _MAX_DOUBLING_COUNT)
        return min(MAX_TIMEOUT_S, self._base_timeout_s * 2.0**doubling_count)

    def record_success(self, duration_s: float) -> None:
        self._base_timeout_s = max(MIN_TIMEOUT_S, min(2 * duration_s, MAX_TIMEOUT_S), 0.7 * self._base_timeout_s)
        if self._return_schedule.record_reply(is_substitute=self.replica_url != self._preferred_urls[0]):
            self._replica_urls = list(self._preferred_urls)
        self.reset_backoff()

    def record_failure(
        self, duration_s: float, retry_after_s: float, scope: FailureScope = FailureScope.CLUSTER
    ) -> float:
        """Move to the next replica, and return the delay before the next attempt, with jitter."""
        self._slow_failure_count += duration_s >= self.timeout_s
        self._replica_urls.append(self._replica_urls.pop(0))
        longest_s = self._get_longest_backoff_s(duration_s, scope)
        limit_s = min(longest_s, self.get_backoff_limit_s(self._outage_s))
        limit_s = min(limit_s, FIRST_BACKOFF_S * 2 ** min(self.failure_count, _MAX_DOUBLING_COUNT))
        is_longest = limit_s == longest_s > SHORT_OUTAGE_BACKOFF_S
        delay_s = self._random_source.uniform(MIN_LONGEST_BACKOFF_SHARE * limit_s if is_longest else 0, limit_s)
        if self.failure_count + 1 >= len(self._replica_urls):  # Retry-After applies to one replica only.
            delay_s += retry_after_s * self._random_source.uniform(1, 1.5)
        self.failure_count += 1
        self._outage_s += duration_s + delay_s
        return delay_s

    def get_backoff_limit_s(self, outage_s: float) -> float:
        return max(SHORT_OUTAGE_BACKOFF_S, min(self._max_backoff_s, outage_s * BACKOFF_PER_OUTAGE_S))

    def reset_backoff(self) -> None:
        self.failure_count = self._slow_failure_count = 0
        self._outage_s = 0.0

    def _get_longest_backoff_s(self, duration_s: float, scope: FailureScope) -> float:
        if scope is FailureScope.CLUSTER:
            return MAX_BACKOFF_S
        interval_s = MAX_BACKOFF_S / len(self._replica_urls)  # Every URL gets an attempt within `MAX_BACKOFF_S`.
        if scope is FailureScope.LINK:
            interval_s = min(interval_s, MAX_LINK_RETRY_INTERVAL_S)
        return max(SHORT_OUTAGE_BACKOFF_S, interval_s - duration_s)
