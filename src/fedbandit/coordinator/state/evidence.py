"""A bounded table of merged increments for the estimator.

Invariant: a row is evicted only if no other store holds more rows than its own store does with it and after it, or more
than `EQUAL_ROW_COUNT`. A store that uploads more than the others therefore evicts only its own rows.
"""

import struct

import numpy as np
from numpy.typing import NDArray

MAX_EVIDENCE_ROW_COUNT = 400_000
EVICTED_SHARE = 1 / 8
"""Evicting scans the whole table, so it frees rows for many increments at once."""
EQUAL_ROW_COUNT = 16
"""Up to this many rows per store, the oldest go first. Otherwise a chain with few rows per store would keep stale small
increments and evict fresh larger ones."""
BLOCK_ROW_COUNT = 4_096

EVIDENCE_COLUMNS = {
    "store_index": "i",
    "sequence": "I",
    "segment_index": "H",
    "count_cost": "q",
    "sum_cost": "q",
    "time_ms": "q",
    "checkouts_per_day": "q",
    "effective_store_count": "f",
    "noise_variance_factor": "f",
    "keyless_share": "f",
    "wait_s": "f",
    "slot_id": "q",
    "owner_index": "i",
    "offer_number": "I",
    "decision_count": "I",
    "noised_count": "i",
    "noised_sum": "i",
}
"""The `struct` format of each column. A row describes one offer of one increment or of one cohort.

`owner_index` is the store to which the row counts in an eviction: `store_index`, or a member of the cohort.
"""

EVIDENCE_ROW = struct.Struct("<" + "".join(EVIDENCE_COLUMNS.values()))
INCREMENT_COLUMNS = struct.Struct(EVIDENCE_ROW.format[:-4])
"""The part of a row that all rows of an increment share."""
EVIDENCE_ROW_DTYPE = np.dtype([(name, "<" + code) for name, code in EVIDENCE_COLUMNS.items()])


def view_rows(evidence: bytes | bytearray) -> NDArray[np.void]:
    """A `bytearray` cannot grow while the result exists."""
    return np.frombuffer(evidence, EVIDENCE_ROW_DTYPE)


def evict_rows(evidence: bytearray, kept_count: int) -> None:
    """Keep at most `kept_count` rows, in order. Increments go whole, from the stores that hold the most rows."""
    is_kept = _choose_kept_rows(view_rows(evidence), kept_count)
    end = np.flatnonzero(~is_kept).max(initial=-1) + 1  # Usually only old rows go, and the later ones are not copied.
    kept_bytes = np.frombuffer(evidence, f"V{EVIDENCE_ROW.size}")[:end][is_kept[:end]].tobytes()
    evidence[: end * EVIDENCE_ROW.size] = kept_bytes


def _copy_columns(rows: NDArray[np.void], names: tuple[str, ...]) -> NDArray[np.int64]:
    """In blocks that fit the CPU's cache, so that the table is read from memory once."""
    columns = np.empty((len(names), len(rows)), np.int64)
    for start in range(0, len(rows), BLOCK_ROW_COUNT):
        for column, name in zip(columns, names, strict=True):
            column[start : start + BLOCK_ROW_COUNT] = rows[name][start : start + BLOCK_ROW_COUNT]
    return columns


def _choose_kept_rows(rows: NDArray[np.void], kept_count: int) -> NDArray[np.bool_]:
    owner_indexes, *increment_keys = _copy_columns(rows, ("owner_index", "sequence", "time_ms"))
    keys = np.sort((owner_indexes << 32) + np.arange(len(rows)))  # Unique, so any sort gives one order.
    owners, order = keys >> 32, keys & 0xFFFF_FFFF
    is_last_of_owner = np.append(np.diff(owners) != 0, True)
    is_last_of_increment = is_last_of_owner.copy()
    for column in increment_keys:
        is_last_of_increment[:-1] |= np.diff(column[order]) != 0
    ends = np.flatnonzero(is_last_of_increment) + 1
    starts = np.append(0, ends[:-1])
    owner_ends = np.flatnonzero(is_last_of_owner) + 1
    held_counts = np.maximum(owner_ends[np.searchsorted(owner_ends, ends)] - starts, EQUAL_ROW_COUNT)
    by_priority = np.argsort((held_counts << 32) - order[starts])
    is_increment_kept = np.zeros(len(starts), np.bool_)
    is_increment_kept[by_priority] = np.cumsum((ends - starts)[by_priority]) <= kept_count
    is_kept = np.zeros(len(rows), np.bool_)
    is_kept[order] = np.repeat(is_increment_kept, ends - starts)
    return is_kept
