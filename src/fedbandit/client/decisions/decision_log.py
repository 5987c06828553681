"""An optional local log of decisions and outcomes, as JSON lines. It holds no customer keys."""

import os
from collections import deque
from contextlib import suppress
from pathlib import Path

import msgspec

from fedbandit.client.arguments import JSON_ENCODER
from fedbandit.client.storage.records import Records, Section
from fedbandit.client.storage.saved_state import read_saved_state
from fedbandit.protocol.limits import NO_MATCH_LEVEL

MAX_BUFFERED_EVENT_COUNT = 1_000_000
MAX_UNWRITTEN_BYTES = 64 * 1024 * 1024
MAX_SEARCHED_BYTES = 2**30
TAIL_SLACK_BYTES = 256 * 1024
"""For a file that was rotated after the last snapshot. It covers the lines that a start does not replay."""


class _DecisionEvent(msgspec.Struct, tag_field="event", tag="decision", gc=False):
    time_s: float
    decision_id: str | None
    offer_id: str | None
    is_shared: bool
    match_level: int | None = None


class _OutcomeEvent(msgspec.Struct, tag_field="event", tag="outcome", gc=False):
    time_s: float
    decision_id: str
    redeemed: bool


class _WithdrawalEvent(msgspec.Struct, tag_field="event", tag="withdrawal", gc=False):
    time_s: float
    decision_id: str


_Event = _DecisionEvent | _OutcomeEvent | _WithdrawalEvent
_DECODER = msgspec.json.Decoder(_Event)


class DecisionLog:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._events: deque[_Event] = deque(maxlen=MAX_BUFFERED_EVENT_COUNT)
        self._replayed_count = 0
        self._unwritten = bytearray()
        self._dropped_count = 0
        self.error: str | None = None
        self._size = self._saved_size = self._loaded_size = 0
        """The file's size after the last write, in the last snapshot, and in the state that the start has loaded."""

    def load_state(self, saved: Records) -> None:
        self._size = self._saved_size = self._loaded_size = saved.decode_section(Section.DECISION_LOG_SIZE, int) or 0

    def save_state(self, unsaved: Records) -> None:
        """Call it before a snapshot. The lines of later events then follow the saved size."""
        if (size := self._size) != self._saved_size:
            unsaved.put_section(Section.DECISION_LOG_SIZE, size)
            self._saved_size = size

    def add_decision(
        self,
        time_s: float,
        decision_id: str | None,
        offer_id: str | None,
        is_shared: bool,
        match_level: int = NO_MATCH_LEVEL,
    ) -> None:
        level = None if match_level == NO_MATCH_LEVEL else match_level
        self._events.append(_DecisionEvent(time_s, decision_id, offer_id, is_shared, level))

    def add_outcome(self, time_s: float, decision_id: str, redeemed: bool) -> None:
        self._events.append(_OutcomeEvent(time_s, decision_id, bool(redeemed)))

    def add_withdrawal(self, time_s: float, decision_id: str) -> None:
        self._events.append(_WithdrawalEvent(time_s, decision_id))

    def mark_events_as_replayed(self) -> None:
        """Lines are written before their commit, so the file may already end with the events that were added so far."""
        self._replayed_count = len(self._events)

    def report_blocked_write(self) -> None:
        self.error = f"cannot write the decision log {self.path}: the write does not return"

    def write_events(self) -> None:
        """Append whole lines only. Events that cannot be written wait in memory, up to `MAX_UNWRITTEN_BYTES`."""
        events = [self._events.popleft() for _ in range(len(self._events))]
        self._dropped_count += len(events) == MAX_BUFFERED_EVENT_COUNT  # The buffer has dropped an unknown number.
        if count := self._replayed_count:
            events[:count], self._replayed_count = self._remove_logged_events(events[:count]), 0
        if len(self._unwritten) < MAX_UNWRITTEN_BYTES:
            self._unwritten += JSON_ENCODER.encode_lines(events)
        else:
            self._dropped_count += len(events)
        try:
            if self._unwritten:
                self._append_unwritten()
            errors = []
        except OSError as error:
            errors = [f"cannot write the decision log {self.path}: {error.strerror}"]
        if self._dropped_count:
            errors.append(f"the decision log {self.path} lacks at least {self._dropped_count} events")
        self.error = "; ".join(errors) or None

    def _remove_logged_events(self, events: list[_Event]) -> list[_Event]:
        """A pipe has size 0 and is not read. Like a rotated or unreadable file, it gets every event."""
        unlogged = {(type(each), each.decision_id) for each in events}
        with suppress(OSError):
            if size := self.path.stat().st_size:
                with self.path.open("rb") as file:
                    tail_start = size - 2 * len(JSON_ENCODER.encode_lines(events)) - TAIL_SLACK_BYTES
                    file.seek(max(0, min(tail_start, max(self._loaded_size, size - MAX_SEARCHED_BYTES))))
                    for line in file:
                        with suppress(msgspec.DecodeError, UnicodeDecodeError):  # A partial line.
                            event = _DECODER.decode(line)
                            unlogged.discard((type(event), event.decision_id))
        return [each for each in events if (type(each), each.decision_id) in unlogged]

    def _append_unwritten(self) -> None:
        """Open the file for each write, so that it can be rotated. Read access would keep a pipe from breaking."""
        descriptor = os.open(self.path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        size = written_count = 0
        try:
            size = os.fstat(descriptor).st_size
            if size and self._read_byte(size - 1) != b"\n":  # A power cut can leave a partial line.
                size += os.write(descriptor, b"\n")
            while written_count < len(self._unwritten):
                written_count += os.write(descriptor, memoryview(self._unwritten)[written_count:])
        finally:
            complete_count = self._unwritten.rfind(b"\n", 0, written_count) + 1
            if complete_count < written_count:
                with suppress(OSError):  # The next write ends the partial line.
                    os.ftruncate(descriptor, size + complete_count)
            del self._unwritten[:complete_count]
            self._size = size + complete_count
            os.close(descriptor)

    def _read_byte(self, offset: int) -> bytes:
        with self.path.open("rb") as file:
            return os.pread(file.fileno(), 1, offset)


def read_decision_log_path(state_directory: Path) -> Path | None:
    """Return the decision log of the store's last start, or raise `StorageError`."""
    path = read_saved_state(state_directory).records.decode_section(Section.DECISION_LOG_PATH, bytes)
    return Path(os.fsdecode(path)) if path else None
