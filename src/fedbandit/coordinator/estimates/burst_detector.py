"""Tells whether the evidence is multiplying, as at a launch.

A model of that time would be outdated before a store may download another (journal/design/launch-waits.md).
"""

from collections import deque

WINDOW_S = 1.0
MAX_GROWTH, MIN_INCREMENT_COUNT = 0.45, 50
"""In a burst, the increments grow by more than this share and this number within `WINDOW_S`."""


class BurstDetector:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, int]] = deque()

    def detect_burst(self, now_s: float, merged_count: int) -> bool:
        """Call it several times within `WINDOW_S`. It compares `merged_count` with that of the first such call."""
        self._samples.append((now_s, merged_count))
        while self._samples[0][0] < now_s - WINDOW_S:
            self._samples.popleft()
        earlier_count = self._samples[0][1]
        return merged_count - earlier_count > max(MAX_GROWTH * earlier_count, MIN_INCREMENT_COUNT)
