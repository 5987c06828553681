"""The estimator process's copy of the evidence table.

Invariant: after each update, the copy has the bytes that the state had when the update was built.
"""

import zlib

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.evidence import view_rows

NO_SEGMENT = -1


class EvidenceUpdate(msgspec.Struct, frozen=True):
    """An active index is a segment's index among those that have stores, or `NO_SEGMENT`."""

    offset: int = 0
    """The number of bytes that the copy keeps."""
    new_rows: bytes = b""
    active_by_store: bytes = b""
    """An int16 active index for each store. An excluded store has none."""
    active_by_segment: list[int] = []

    def compute_exclusion_checksum(self) -> int:
        return zlib.crc32(np.flatnonzero(np.frombuffer(self.active_by_store, np.int16) == NO_SEGMENT).tobytes())


class EvidenceSender:
    """Builds the successive updates of one copy, in one epoch."""

    def __init__(self) -> None:
        self._rewrite_count = self._change_count = -1
        self._sent_bytes = 0
        self._active_by_store = b""

    def build_update(self, state: CoordinatorState) -> EvidenceUpdate:
        active = {name: index for index, name in enumerate(state.list_populated_segments())}
        if self._change_count != state.change_count:
            indexes = [NO_SEGMENT if item.is_excluded else active[item.segment] for item in state.accounts.values()]
            self._change_count, self._active_by_store = state.change_count, np.array(indexes, np.int16).tobytes()
        rewrite_count = state.eviction_count + state.time_correction_count
        offset = self._sent_bytes if self._rewrite_count == rewrite_count else 0
        self._rewrite_count, self._sent_bytes = rewrite_count, len(state.evidence)
        active_by_segment = [active.get(name, NO_SEGMENT) for name in state.segments]
        return EvidenceUpdate(
            offset, bytes(memoryview(state.evidence)[offset:]), self._active_by_store, active_by_segment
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
