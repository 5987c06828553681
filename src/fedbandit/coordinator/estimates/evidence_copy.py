"""The estimator process's copy of the evidence table.

Invariant: after each update, the copy has the bytes that the state had when the update was built.
"""

from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.estimates.store_table import StoreTable
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.evidence import EVIDENCE_COLUMNS, view_rows
from fedbandit.learning.arrays import BoolArray, IndexArray
from fedbandit.learning.estimation.evidence import EVIDENCE_DTYPE, EvidenceTable, create_evidence_table
from fedbandit.learning.view.demand import MAX_WAIT_S

NO_SEGMENT = -1


class EvidenceUpdate(msgspec.Struct, frozen=True):
    """An active index is a segment's index among those that have stores, or `NO_SEGMENT`."""

    offset: int = 0
    """The number of bytes that the copy keeps."""
    new_rows: Any = b""
    """A buffer. Between the processes, it is the attachment. A decoded `memoryview` would pin the channel's buffer."""
    active_by_store: bytes = b""
    """An int16 active index for each store. An excluded store has none."""
    active_by_segment: list[int] = []
    segment_names: list[str] = []
    """By segment index."""


class StoredRows(NamedTuple):
    """The whole table, with each row's segment as it was at the merge. Valid until the copy's next update."""

    rows: NDArray[np.void]
    is_included: BoolArray
    present_segments: IndexArray
    """The index of the present segment of each row's owner, or -1."""
    segment_names: list[str]
    exclusions: bytes
    """The indexes of all excluded stores, ascending, as little-endian int32."""


class EvidenceSender:
    """Builds the successive updates of one copy, in one epoch."""

    def __init__(self) -> None:
        self.stores = StoreTable()
        self._rewrite_count = -1
        self._sent_bytes = 0
        self._buffer = np.empty(0, np.uint8)
        """It is reused, because the page faults of a new one take several times as long as the copy."""

    def build_update(self, state: CoordinatorState) -> EvidenceUpdate:
        """The result is valid until the next call."""
        active = {name: index for index, name in enumerate(state.list_populated_segments())}
        self.stores.update_rows(state)
        rewrite_count = state.eviction_count + state.time_correction_count
        offset = self._sent_bytes if self._rewrite_count == rewrite_count else 0
        self._rewrite_count, self._sent_bytes = rewrite_count, len(state.evidence)
        active_by_segment = [active.get(name, NO_SEGMENT) for name in state.segments]
        active_by_store = np.array(active_by_segment, np.int16)[self.stores.rows["segment_index"]]
        active_by_store[self.stores.rows["is_excluded"]] = NO_SEGMENT
        if len(self._buffer) < (byte_count := self._sent_bytes - offset):
            self._buffer = np.empty(2 * byte_count, np.uint8)
        self._buffer[:byte_count] = np.frombuffer(state.evidence, np.uint8)[offset:]
        return EvidenceUpdate(
            offset,
            self._buffer[:byte_count].data,
            active_by_store.tobytes(),
            active_by_segment,
            list(state.segments),
        )


class EvidenceCopy:
    def __init__(self) -> None:
        self.evidence = bytearray()

    def apply_update(self, update: EvidenceUpdate) -> NDArray[np.void]:
        """Return the rows that the estimator reads, with active indexes as their `segment_index`.

        A store's rows follow it to a new segment. A cohort's rows follow their owner only if their segment is empty.
        After a restore, the table can hold rows of a store that the state lacks. They are left out.
        """
        self.evidence[update.offset :] = update.new_rows
        rows = view_rows(self.evidence)
        by_store = np.frombuffer(update.active_by_store, np.int16)
        by_owner = np.append(by_store, NO_SEGMENT)[np.minimum(rows["owner_index"], len(by_store))]
        by_segment = np.array(update.active_by_segment, np.int16)[rows["segment_index"]]
        active = np.where((rows["store_index"] >= 0) | (by_segment == NO_SEGMENT), by_owner, by_segment)
        kept: NDArray[np.void] = rows[active != NO_SEGMENT]
        kept["segment_index"] = active[active != NO_SEGMENT]
        return kept

    def get_stored_rows(self, update: EvidenceUpdate) -> StoredRows:
        """`update` is the last one applied."""
        rows, by_store = view_rows(self.evidence), np.frombuffer(update.active_by_store, np.int16)
        by_owner = np.append(by_store, NO_SEGMENT)[np.minimum(rows["owner_index"], len(by_store))]
        segment_indexes = np.append(np.flatnonzero(np.array(update.active_by_segment) != NO_SEGMENT), -1)
        is_included = (rows["store_index"] < 0) | (by_owner != NO_SEGMENT)
        exclusions = np.flatnonzero(by_store == NO_SEGMENT).astype("<i4").tobytes()
        return StoredRows(rows, is_included, segment_indexes[by_owner], update.segment_names, exclusions)


def convert_rows(rows: NDArray[np.void]) -> EvidenceTable:
    """Return stored rows as the estimator's input."""
    columns = {name: rows[name] for name in EVIDENCE_COLUMNS if name in (EVIDENCE_DTYPE.names or ())}
    # An increment of release 0.1.0 has no slot and no wait. It was sealed after its outcome windows had closed.
    columns["wait_s"] = np.where((rows["slot_id"] == 0) & (rows["store_index"] >= 0), MAX_WAIT_S, rows["wait_s"])
    return create_evidence_table(time_s=rows["time_ms"] / 1000, **columns)
