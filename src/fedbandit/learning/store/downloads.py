"""When a store asks for a view. Every input is public."""

import numpy as np

from fedbandit.protocol.clock import DAY_S

DOWNLOAD_JITTER = 0.3  # The largest relative deviation from the suggested interval.
MAX_DOWNLOADS_PER_DAY = 230.0  # The refill rate of the downloads' token bucket.
DOWNLOAD_BURST = 70.0  # Its capacity.
SLOW_INTERVAL_S = 120.0  # A `min_interval_s` of at least this is a slow interval.
MAX_START_LAG_SHARE = 0.15  # Of a slow interval: the longest time from an offer's start until its reserved download.


class DownloadIntervals:
    def __init__(self, random_source: np.random.Generator, min_interval_s: float) -> None:
        self._random_source, self._min_interval_s = random_source, min_interval_s
        self._debt_s = self._charge_s = self._delay_s = 0.0

    def refund_download(self, elapsed_s: float) -> None:
        """A view that arrived `elapsed_s` after the last draw, before it was due, costs only that share of the draw."""
        if 0 <= elapsed_s < self._delay_s:
            self._debt_s -= self._charge_s * (1 - elapsed_s / self._delay_s)

    def draw_delay_s(self, interval_s: float, until_start_s: float) -> float:
        """Return the time until the next download: the suggested `interval_s` with jitter, within a token bucket.

        A store with a slow interval reserves a download for shortly after the next offer starts, in `until_start_s`.
        """
        token_s = DAY_S / MAX_DOWNLOADS_PER_DAY
        debt_s = self._debt_s + token_s
        min_delay_s = max(debt_s - DOWNLOAD_BURST * token_s, self._min_interval_s)
        delay_s = max(interval_s * self._random_source.uniform(1 - DOWNLOAD_JITTER, 1 + DOWNLOAD_JITTER), min_delay_s)
        if self._min_interval_s >= SLOW_INTERVAL_S:
            reserved_s = until_start_s + self._min_interval_s * MAX_START_LAG_SHARE * self._random_source.random()
            if min_delay_s <= reserved_s < delay_s + self._min_interval_s:
                delay_s = reserved_s
        debt_s = max(debt_s - delay_s, 0.0)
        self._debt_s, self._charge_s, self._delay_s = debt_s, debt_s - self._debt_s, delay_s
        return delay_s
