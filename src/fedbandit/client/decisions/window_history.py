"""The longest outcome window that the catalogue has had since a given time. Times are elapsed times."""

import bisect
import math

from fedbandit.client.storage.records import Records, Section


class WindowHistory:
    def __init__(self, saved: Records, retention_s: float) -> None:
        """A window is forgotten `retention_s` after it has closed for every decision that it applied to."""
        self._retention_s = retention_s
        self._windows = saved.decode_section(Section.WINDOW_HISTORY, list[tuple[float, float]]) or [(math.inf, 0.0)]
        """Pairs of the time until which the catalogue had a window, and its length. Times rise, and lengths fall."""

    def record_window(self, window_s: float, now_s: float, unsaved: Records) -> None:
        """`window_s` is the longest of the current catalogue."""
        if window_s != self._windows[-1][1]:
            self._windows = [
                (min(until_s, now_s), length_s)
                for until_s, length_s in self._windows
                if length_s > window_s and until_s + length_s + self._retention_s > now_s
            ] + [(math.inf, window_s)]
            unsaved.put_section(Section.WINDOW_HISTORY, self._windows)

    def get_max_window_s(self, since_s: float) -> float:
        return self._windows[bisect.bisect_left(self._windows, (since_s,))][1]
