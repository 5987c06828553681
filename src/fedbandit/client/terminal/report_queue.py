"""A terminal's reports, from their creation until the agent confirms that they are synced to its disk."""

import threading
from collections import deque
from collections.abc import Iterable

from fedbandit.client.agent import api
from fedbandit.client.results import SaveProgress

MAX_QUEUED_REPORT_COUNT = 200_000
MAX_DELIVERY_COUNT = 1_024


class ReportQueue:
    """Thread-safe with one sender. Reports have consecutive numbers, so that a file can save only what has changed.

    `add_report` takes no lock, so that a signal handler which interrupts it can close the terminal.
    """

    def __init__(self, first_number: int, reports: Iterable[api.Report]) -> None:
        self._lock = threading.Lock()
        self._incoming: deque[api.Report] = deque()
        self._reports = dict(enumerate(reports, first_number))
        self._retained_number = self._unsent_number = first_number
        self._end_number = first_number + len(self._reports)
        self._deliveries: deque[tuple[SaveProgress, int]] = deque()
        """The agent's progress and the end number after each batch whose reports are retained."""
        self._written_number = first_number
        self.dropped_count = 0

    def __len__(self) -> int:
        return len(self._incoming) + self._end_number - self._unsent_number

    @property
    def unsent_number(self) -> int:
        return self._unsent_number

    @property
    def unwritten_count(self) -> int:
        """The number of reports that a crash of the agent could lose."""
        return len(self._incoming) + self._end_number - max(self._written_number, self._retained_number)

    def add_report(self, report: api.Report) -> None:
        self._incoming.append(report)

    def collect_reports(self) -> None:
        """Number the added reports. A full queue drops its oldest report."""
        with self._lock:
            for _ in range(len(self._incoming)):
                self._reports[self._end_number] = self._incoming[0]
                self._end_number += 1
                self._incoming.popleft()  # Last, so that no reader of the counts misses the report.
                if len(self._reports) > MAX_QUEUED_REPORT_COUNT:
                    self.dropped_count += self._retained_number >= self._written_number
                    self._delete_reports(self._retained_number + 1)

    def get_batch(self, max_count: int = api.MAX_REPORT_COUNT) -> tuple[list[api.Report], int]:
        """Return the oldest unsent reports, and the number that follows them."""
        self.collect_reports()
        with self._lock:
            end_number = min(self._end_number, self._unsent_number + max_count)
            return [self._reports[number] for number in range(self._unsent_number, end_number)], end_number

    def get_changes(self, saved_numbers: range) -> tuple[range, dict[int, api.Report]]:
        """Return the numbers of all reports, and those of the reports that are not in `saved_numbers`."""
        self.collect_reports()
        with self._lock:
            start, end = self._retained_number, self._end_number
            numbers = (*range(start, min(saved_numbers.start, end)), *range(max(start, saved_numbers.stop), end))
            return range(start, end), {number: self._reports[number] for number in numbers}

    def mark_sent(self, end_number: int, progress: SaveProgress) -> None:
        with self._lock:
            self._unsent_number = max(self._unsent_number, end_number)
            if (
                len(self._deliveries) >= MAX_DELIVERY_COUNT
                and self._deliveries[-1][0].instance_id == progress.instance_id
            ):
                self._deliveries.pop()  # The snapshot that confirms this batch also confirms that one.
            self._deliveries.append((progress, end_number))

    def confirm_deliveries(self, progress: SaveProgress) -> None:
        """Delete the reports that the agent has synced, and requeue the others if it has restarted."""
        if any(earlier.instance_id != progress.instance_id for earlier, _ in self._deliveries):
            self.requeue_retained()
        with self._lock:
            for earlier, end_number in list(self._deliveries):
                if progress.has_synced(earlier):
                    self._delete_reports(self._deliveries.popleft()[1])
                elif progress.has_written(earlier):
                    self._written_number = max(self._written_number, end_number)

    def requeue_retained(self) -> None:
        with self._lock:
            self._unsent_number = self._written_number = self._retained_number
            self._deliveries.clear()

    def _delete_reports(self, end_number: int) -> None:
        for number in range(self._retained_number, end_number):
            del self._reports[number]
        self._retained_number = max(self._retained_number, end_number)
        self._unsent_number = max(self._unsent_number, end_number)
