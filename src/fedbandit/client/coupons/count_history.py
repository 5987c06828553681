"""The latest counts that a restored store could make again: redemptions, withdrawals and offline prints.

An export has a fingerprint of each, by which the sum counts a repeated one once.
"""

from collections import deque
from collections.abc import Iterator

import msgspec

from fedbandit.client.storage.event_journal import Count
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.protocol.codec import decode_message

RETAINED_DAY_COUNT = 35
CHUNK_COUNT_LIMIT = 16
"""A snapshot rewrites the last chunk."""
MAX_CHUNK_COUNT = 16_384
MAX_EVICTED_COUNT = 2
"""For each new chunk. A longer eviction would show in the duration of a step."""
_ROW_IDS = range(Section.FIRST_COUNT_CHUNK, Section.FIRST_COUNT_CHUNK + MAX_CHUNK_COUNT)


class _Chunk(msgspec.Struct, array_like=True):
    number: int
    last_day: int
    counts: list[Count]


class _ChunkHeader(msgspec.Struct, array_like=True, gc=False):
    number: int
    last_day: int


class CountHistory:
    """Not thread-safe. A running store keeps only the last chunk's counts in memory."""

    def __init__(self, saved: Records) -> None:
        headers = (decode_message(body, _ChunkHeader) for body in _select_bodies(saved))
        self._headers = deque(sorted(headers, key=lambda each: each.number))
        """Of the chunks before `_last`, oldest first."""
        self._last = _Chunk(0, 0, [])
        if self._headers:
            row_id = _get_row_id(self._headers.pop().number)
            self._last = decode_message(saved.tables[Table.SECTIONS][row_id] or b"", _Chunk)
        self._unsaved: dict[int, _Chunk | None] = {}

    def add_count(self, count: Count) -> None:
        if len((chunk := self._last).counts) >= CHUNK_COUNT_LIMIT:
            self._headers.append(_ChunkHeader(chunk.number, chunk.last_day))
            for _ in range(min(MAX_EVICTED_COUNT, len(self._headers))):
                if len(self._headers) >= MAX_CHUNK_COUNT or self._headers[0].last_day <= count[1] - RETAINED_DAY_COUNT:
                    self._unsaved[_get_row_id(self._headers.popleft().number)] = None
            chunk = self._last = _Chunk(chunk.number + 1, 0, [])
        if count[1] > chunk.last_day:
            chunk.last_day = count[1]
        chunk.counts.append(count)
        self._unsaved[_ROW_IDS[chunk.number % MAX_CHUNK_COUNT]] = chunk

    def save_state(self, unsaved: Records) -> None:
        unsaved.update_rows(Table.SECTIONS, self._unsaved)
        self._unsaved.clear()


def read_history(saved: Records) -> Iterator[Count]:
    return (count for body in _select_bodies(saved) for count in decode_message(body, _Chunk).counts)


def _select_bodies(saved: Records) -> list[bytes]:
    return [body for row_id, body in saved.tables[Table.SECTIONS].items() if body and row_id in _ROW_IDS]


def _get_row_id(number: int) -> int:
    return _ROW_IDS[number % MAX_CHUNK_COUNT]
