"""Sealed increments, and the table that keeps all of them on disk."""

import enum
from collections.abc import Iterator

import msgspec

from fedbandit.client.storage.records import Records, Table
from fedbandit.client.storage.state_writer import StateWriter
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.increment import compute_digest
from fedbandit.protocol.messages import Acknowledgement, Grant
from fedbandit.protocol.refusals import RefusalCode

PAGE_ROW_COUNT = 128


class IncrementState(enum.StrEnum):
    SEALED = "sealed"
    GRANTED = "granted"
    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"


class SealedIncrement(msgspec.Struct, array_like=True):
    """A sealed increment and its progress."""

    sequence: int
    sealed_bytes: bytes
    cost: int
    period_index: int
    sealed_at_s: float
    """In campaign time."""
    state: IncrementState = IncrementState.SEALED
    granted_epoch: int = 0
    """The epoch of the first grant, or 0 if the bytes have not left the store."""
    settled_epoch: int = 0
    """The latest epoch that is known to include the increment, or that has refused it."""
    acknowledgement: Acknowledgement | None = None
    refusal: str | None = None
    has_keyless: bool = True
    lacks_reply: bool = False
    """Whether it was uploaded without a reply, and a restore has then given its sequence number to a copy."""

    @property
    def digest(self) -> bytes:
        return compute_digest(self.sealed_bytes)

    @property
    def may_be_merged(self) -> bool:
        """Whether a restore can have lost it. Another copy of the store may have had its only acknowledgement."""
        is_superseded = self.granted_epoch > 0 and (self.refusal or "").startswith(RefusalCode.SUPERSEDED.value)
        is_acknowledged = self.acknowledgement is not None or self.state is IncrementState.ACKNOWLEDGED
        return is_acknowledged or is_superseded or self.lacks_reply

    def check_answer(self, answer: Grant | Acknowledgement) -> None:
        if (answer.sequence, answer.digest) != (self.sequence, self.digest):
            raise ProtocolError(f"the reply is about other bytes than those of sequence {self.sequence}")


class IncrementTable:
    """Reads include the changes that await a commit, and raise `StorageError` if the file is unreadable."""

    def __init__(self, database: StateWriter | None, unsaved: Records) -> None:
        self._database = database
        self._unsaved = unsaved

    def save_increment(self, sealed: SealedIncrement) -> None:
        self._unsaved.put_row(Table.INCREMENTS, sealed.sequence, sealed)

    def find_increment(self, sequence: int) -> SealedIncrement | None:
        page = self._read_page(sequence - 1, 1)
        return page[0] if page and page[0].sequence == sequence else None

    def iterate_increments(self, after_sequence: int) -> Iterator[SealedIncrement]:
        """Yield them in ascending order of sequence number."""
        while page := self._read_page(after_sequence, PAGE_ROW_COUNT):
            yield from page
            after_sequence = page[-1].sequence

    def _read_page(self, after_sequence: int, row_count: int) -> list[SealedIncrement]:
        rows = {} if self._database is None else self._database.read_rows(Table.INCREMENTS, after_sequence, row_count)
        unsaved_rows = self._unsaved.tables.get(Table.INCREMENTS, {}).items()
        rows |= {sequence: body for sequence, body in unsaved_rows if sequence > after_sequence and body is not None}
        return [decode_message(rows[sequence], SealedIncrement) for sequence in sorted(rows)[:row_count]]
