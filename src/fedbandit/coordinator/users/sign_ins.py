"""What one replica remembers about sign-ins, outside the replicated state."""

import time
from collections import Counter
from collections.abc import Callable

from fedbandit.coordinator.users.user_changes import normalize_name
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError

WINDOW_S = 60.0
MAX_FAILURES_PER_NAME = 5
MAX_FAILURES_PER_HOST = 50
"""Per window. The first counts one host's failures with one name, so that a stranger cannot lock a user out."""
LOCAL_SESSION_LIFETIME_S = 3_600.0
MAX_LOCAL_SESSION_COUNT = 1_000


class SignInTracker:
    def __init__(self, get_time_s: Callable[[], float] = time.monotonic) -> None:
        self._get_time_s = get_time_s
        self._window_end_s = 0.0
        self._failure_counts: Counter[tuple[str, str | None]] = Counter()
        self._local_sessions: dict[bytes, tuple[bytes, float]] = {}

    def check_rate(self, host: str, name: str) -> None:
        """Raise `RefusedError` until the window ends, once too many attempts have failed in it."""
        remaining_s, counts = self._window_end_s - self._get_time_s(), self._failure_counts
        if remaining_s > 0 and (
            counts[host, normalize_name(name)] >= MAX_FAILURES_PER_NAME or counts[host, None] >= MAX_FAILURES_PER_HOST
        ):
            message = f"too many sign-ins have failed; try again in {remaining_s + 1:.0f} s"
            raise RefusedError(Refusal(RefusalCode.TOO_EARLY, message, remaining_s))

    def record_failure(self, host: str, name: str) -> None:
        if (time_s := self._get_time_s()) >= self._window_end_s:
            self._window_end_s, self._failure_counts = time_s + WINDOW_S, Counter()
        self._failure_counts.update([(host, normalize_name(name)), (host, None)])

    def start_local_session(self, cookie_hash: bytes, token_hash: bytes) -> None:
        """Without a quorum no session can be logged. This one only reads, and only at this replica."""
        self._local_sessions[cookie_hash] = token_hash, self._get_time_s() + LOCAL_SESSION_LIFETIME_S
        if len(self._local_sessions) > MAX_LOCAL_SESSION_COUNT:
            del self._local_sessions[next(iter(self._local_sessions))]

    def end_local_session(self, cookie_hash: bytes) -> None:
        self._local_sessions.pop(cookie_hash, None)

    def find_local_token_hash(self, cookie_hash: bytes) -> bytes | None:
        token_hash, end_s = self._local_sessions.get(cookie_hash, (None, 0.0))
        return token_hash if self._get_time_s() < end_s else None
