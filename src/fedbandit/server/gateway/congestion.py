"""Limits a gateway worker's open requests to what its link carries in about a second. It has no I/O.

A longer backlog would delay recalls and heartbeats, and fill the link with responses that no store awaits any more. The
signal is the round trip of a ping, which queues with the requests and responses but not for the core, because a slow
core needs a large window. Times are counts of `GRANT_INTERVAL_S`, so a pause of the gateway adds only one.
"""

import math

from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH

TARGET_DELAY_COUNT = 10
MIN_WINDOW = 2
MAX_GROWTH_FACTOR = 2


class CongestionWindow:
    def __init__(self) -> None:
        self.request_count = MAX_CORE_QUEUE_LENGTH
        self.delay_count = 0
        """The age of the open ping. 0 without one."""
        self._response_count = 0

    @property
    def is_backlogged(self) -> bool:
        return self.delay_count > TARGET_DELAY_COUNT

    def count_interval(self) -> bool:
        """Return whether to send a ping."""
        if not self.delay_count:
            self._response_count = 0
        self.delay_count += 1
        return self.delay_count == 1

    def record_response(self) -> None:
        self._response_count += 1

    def end_ping(self) -> None:
        """Adjust the window to the ping's delay so far."""
        factor = min(MAX_GROWTH_FACTOR, TARGET_DELAY_COUNT / max(1, self.delay_count))
        if self.is_backlogged:
            self.request_count = max(MIN_WINDOW, int(factor * min(self.request_count, self._response_count)))
        elif self.delay_count:
            self.request_count = min(MAX_CORE_QUEUE_LENGTH, math.ceil(factor * self.request_count))
        self.delay_count = 0

    def cancel_ping(self) -> None:
        """The loss of a replica says nothing about the bandwidth."""
        self.delay_count = 0
