"""When a store asks for a view. Every input is public."""

import numpy as np

from fedbandit.protocol.clock import DAY_S

DOWNLOAD_JITTER = 0.3  # The largest relative deviation from the suggested interval.
MAX_DOWNLOADS_PER_DAY = 230.0  # The refill rate of the downloads' token bucket.
DOWNLOAD_BURST = 70.0  # Its capacity.
EARLY_DOWNLOAD_BURST = 7.0  # The part of it that early models may use. The rest is for downloads that are due.
SLOW_INTERVAL_S = 120.0  # A `min_interval_s` of at least this is a slow interval.
MAX_START_LAG_SHARE = 0.15  # Of a slow interval: the longest time from an offer's start until its reserved download.
_TOKEN_S = DAY_S / MAX_DOWNLOADS_PER_DAY


class DownloadIntervals:
    def __init__(self, random_source: np.random.Generator, min_interval_s: float) -> None:
        self._random_source, self._min_interval_s = random_source, min_interval_s
        self._debt_s = self._delay_s = 0.0
        """As of the last draw: the time until the bucket is full, and the result."""

    @property
    def can_download_early(self) -> bool:
        return self._debt_s < EARLY_DOWNLOAD_BURST * _TOKEN_S

    def record_download(self, elapsed_s: float) -> None:
        """A view that arrived `elapsed_s` after the last draw, before it was due, has left less time for the refill."""
        if 0 <= elapsed_s < self._delay_s:
            self._delay_s = elapsed_s

    def draw_delay_s(self, interval_s: float, until_start_s: float) -> float:
        """Return the time until the next download: the suggested `interval_s` with jitter, within a token bucket.

        A store with a slow interval reserves a download for shortly after the next offer starts, in `until_start_s`.
        """
        # Recalls arrive also without a token, and must not stop the other downloads for long.
        self._debt_s = min(max(self._debt_s - self._delay_s, 0.0), DOWNLOAD_BURST * _TOKEN_S) + _TOKEN_S
        min_delay_s = max(self._debt_s - (DOWNLOAD_BURST - 1) * _TOKEN_S, self._min_interval_s)
        delay_s = max(interval_s * self._random_source.uniform(1 - DOWNLOAD_JITTER, 1 + DOWNLOAD_JITTER), min_delay_s)
        if self._min_interval_s >= SLOW_INTERVAL_S:
            reserved_s = until_start_s + self._min_interval_s * MAX_START_LAG_SHARE * self._random_source.random()
            if min_delay_s <= reserved_s < delay_s + self._min_interval_s:
                delay_s = reserved_s
        self._delay_s = delay_s
        return delay_s
