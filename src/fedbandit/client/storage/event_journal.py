"""Appends decisions and outcomes to a file until a commit holds them. It needs no fsync, and survives only a crash.

Events have consecutive positions, and each snapshot saves the position that it has reached. A start replays the events
from there. Two files take turns: one is written again from its start once a synced commit holds all of its events.

Invariants:
- The writing thread follows a fixed grid, and waits for no step, no padding, no commit and no decision.
- No step waits for a write, and each write makes the same calls whatever the events. So request times do not show them.
- An event is replayed only if the saved state has every earlier one.
- An event that an export has synced in these files stays durable: it leaves them only after a synced commit.
"""

import logging
import os
import struct
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.database_reader import convert_read_errors, retry_read
from fedbandit.client.storage.records import Records, Section
from fedbandit.privacy.padding import find_next_slot_s
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.files import write_atomically, write_private_file
from fedbandit.protocol.limits import NO_MATCH_LEVEL

logger = logging.getLogger(__name__)

WRITE_INTERVAL_REAL_S = 0.25
CLOSE_TIMEOUT_S = 5.0
MAX_BUFFERED_EVENT_COUNT = 200_000
MAX_FILE_BYTES = 64 * 2**20
"""Beyond either limit, which only failing commits reach, events are not replayed until a commit succeeds."""
_HEADER = struct.Struct("<II")
"""The length and the checksum of a batch."""
_ENCODER = msgspec.msgpack.Encoder(enc_hook=str)  # For subclasses of `str`, such as `numpy.str_`.


Count = tuple[str, int, str, bool, int, str | None]
"""A change of the daily totals: the series' ID, and then the arguments of `DailyTotals.add_count`."""


class DecisionEvent(msgspec.Struct, array_like=True, gc=False, tag=0):
    """Times are elapsed times. `decision_id` and `offer_id` are None if no offer was eligible."""

    time_s: float
    decision_id: str | None
    offer_id: str | None
    checkout_id: str | None
    match_level: int = NO_MATCH_LEVEL
    age_s: float = 0.0
    """How long before `time_s` a terminal made the decision."""
    counts: tuple[Count, ...] | None = None
    """Like those of other events, None in the journal of release 0.4.0."""
    is_provisional: bool = False
    """Whether the decision is known only from its outcome."""


class OutcomeEvent(msgspec.Struct, array_like=True, gc=False, tag=1):
    time_s: float
    reference: str
    """A decision ID or a coupon code."""
    redeemed: bool
    age_s: float = 0.0
    """How long before `time_s` a terminal took the outcome."""
    counts: tuple[Count, ...] | None = None


class WithdrawalEvent(msgspec.Struct, array_like=True, gc=False, tag=2):
    time_s: float
    checkout_id: str
    counts: tuple[Count, ...] | None = None


Event = DecisionEvent | OutcomeEvent | WithdrawalEvent


class _Batch(msgspec.Struct, array_like=True):
    format_version: Literal[1, 2]
    position: int
    events: list[Event]


@dataclass
class _File:
    descriptor: int
    size: int = 0
    end_position: int = 0


class EventJournal:
    """One thread at a time appends to `events` or calls `save_position`, and one calls `write_events`."""

    def __init__(self, directory: Path, is_directory_locked: Callable[[], bool]) -> None:
        self._paths = list_paths(directory)
        self._is_directory_locked = is_directory_locked
        self.events: list[Event] = []
        """Those that are neither written nor committed."""
        self._lock = threading.Lock()
        """Keeps `_position` consistent with `events`. It is never held during I/O."""
        self._position = self._committed_position = self.snapshot_position = 0
        self._synced_position = 0
        self._files: list[_File] = []
        """The one that is being written comes first."""
        self._has_loaded_events = False
        self.error: str | None = None
        self.write_count = self.written_position = 0
        """The writes that have succeeded, and the position that the last one reached."""
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._run_thread, name="fedbandit-journal", daemon=True)

    def load_events(self, saved: Records) -> None:
        """Set `events` to those that `saved` lacks."""
        batches = [batch for path in self._paths for batch in _load_batches(path)]
        self.events[:], has_gap = select_events(batches, saved)
        if has_gap:
            self._delete_files()  # The events of a restored state would reach these positions.
        self._position = self._committed_position = self.snapshot_position = _get_position(saved)
        self._has_loaded_events = bool(self.events)

    def start_thread(self) -> None:
        self._thread.start()

    def get_end_position(self) -> int:
        with self._lock:
            return self._position + len(self.events)

    def get_saved_position(self) -> int:
        """Return the position up to which events survive a crash."""
        return max(self._committed_position, self.written_position)

    def save_position(self, unsaved: Records) -> None:
        """Call it with each snapshot, while no event can be appended."""
        if (position := self.get_end_position()) != self.snapshot_position:
            unsaved.put_section(Section.JOURNAL_POSITION, position)
        self.snapshot_position = position
        self._discard_events(position - MAX_BUFFERED_EVENT_COUNT)

    def confirm_commit(self, position: int) -> None:
        self._committed_position = position
        self._discard_events(position)

    def confirm_sync(self) -> None:
        """Record that every commit so far survives a power cut."""
        self._synced_position = self._committed_position

    def write_events(self) -> None:
        """A failure only sets `error`. The events then stay in memory."""
        with self._lock:
            position, events = self._position, self.events[:]
        body = _ENCODER.encode(_Batch(2, position, events))
        content = memoryview(_HEADER.pack(len(body), zlib.crc32(body)) + body)[: None if events else 0]
        try:
            if self._files:
                self._append_batch(content)
            else:
                self._create_files(content)
        except OSError as error:
            self.error = f"cannot write {self._paths[0]}: {error}"
            return
        self.error, self._files[0].end_position = None, position + len(events)
        self.write_count, self.written_position = self.write_count + 1, position + len(events)
        self._discard_events(position + len(events))

    def close(self) -> None:
        """Call it after the last commit. If that has failed, the files keep its events."""
        self._is_closed.set()
        if self._thread.is_alive():
            self._thread.join(CLOSE_TIMEOUT_S)
        elif self._thread.ident is None and self._files:
            self._close_files()

    def _append_batch(self, content: memoryview) -> None:
        is_full = self._files[0].size + len(content) > MAX_FILE_BYTES  # With 10,000 decisions a second, in a benchmark.
        if self._files[1].end_position <= (self._committed_position if is_full else self._synced_position):
            self._files[1].size = 0
            self._files = self._files[::-1]
        file = self._files[0]
        if file.size + len(content) > MAX_FILE_BYTES:
            raise OSError(f"it would exceed {MAX_FILE_BYTES} bytes")
        if os.pwrite(file.descriptor, content, file.size) < len(content):
            raise OSError("the write was incomplete")
        file.size += len(content)

    def _create_files(self, content: memoryview) -> None:
        """`content` has the loaded events, unless they are committed. An earlier process keeps no link to the files."""
        if not self._is_directory_locked():
            raise OSError("the state directory is not locked")
        (write_atomically if self._has_loaded_events else write_private_file)(self._paths[0], bytes(content))
        write_private_file(self._paths[1], b"")
        first = _File(os.open(self._paths[0], os.O_WRONLY), len(content))
        try:
            self._files = [first, _File(os.open(self._paths[1], os.O_WRONLY))]
        except OSError:
            os.close(first.descriptor)
            raise

    def _discard_events(self, end_position: int) -> None:
        with self._lock:
            count = max(0, end_position - self._position)
            del self.events[:count]
            self._position += count

    def _delete_files(self) -> None:
        for path in self._paths:
            with suppress(OSError):
                path.unlink()

    def _run_thread(self) -> None:
        origin_s = now_s = time.monotonic()
        while not self._is_closed.wait(find_next_slot_s(origin_s, WRITE_INTERVAL_REAL_S, now_s) - now_s):
            self.write_events()
            now_s = time.monotonic()
        self._close_files()

    def _close_files(self) -> None:
        if self.events:
            self.write_events()
        for file in self._files:
            with suppress(OSError):
                if self._committed_position == self.snapshot_position == self._position:
                    os.ftruncate(file.descriptor, 0)
            os.close(file.descriptor)
        self._files = []


def list_paths(directory: Path) -> list[Path]:
    return [directory.absolute() / f"{FILE_NAME}-events-{index}" for index in range(2)]


def select_events(batches: list[_Batch], saved: Records) -> tuple[list[Event], bool]:
    """Return the consecutive events that follow `saved`, and whether a gap separates others from them."""
    start = _get_position(saved)
    events: list[Event] = []
    for batch in sorted(batches, key=lambda each: each.position):
        if (known_count := start + len(events) - batch.position) < 0:
            return events, True
        events += batch.events[known_count:]
    return events, False


def _get_position(saved: Records) -> int:
    return saved.decode_section(Section.JOURNAL_POSITION, int) or 0


def _load_batches(path: Path) -> list[_Batch]:
    """The committed state is complete without the journal, so an unreadable file counts as a deleted one."""
    try:
        return retry_read(lambda: list(read_batches(path)))
    except StorageError as error:
        logger.warning("the events that followed the last commit are lost: %s", error)
        return []


def read_batches(path: Path) -> Iterator[_Batch]:
    """Stop at an incomplete write, or at the remains of an earlier use of the file."""
    with convert_read_errors(path), suppress(FileNotFoundError, NotADirectoryError):
        content = memoryview(path.read_bytes())
        while len(content) > _HEADER.size:
            length, checksum = _HEADER.unpack_from(content)
            body, content = content[_HEADER.size :][:length], content[_HEADER.size + length :]
            if not body or zlib.crc32(body) != checksum:
                return
            yield decode_message(body, _Batch)
