"""A bounded table of merged increments for the estimator.

Invariant: a row is evicted only if no other store holds more rows than its own store does with it and after it, or more
than `EQUAL_ROW_COUNT`. A store that uploads more than the others therefore evicts only its own rows.
"""

import functools
import struct
from collections.abc import Iterable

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
INCREMENT_COLUMNS_DTYPE = np.dtype(EVIDENCE_ROW_DTYPE.descr[:-4])


def view_rows(evidence: bytes | bytearray) -> NDArray[np.void]:
    """A `bytearray` cannot grow while the result exists."""
    return np.frombuffer(evidence, EVIDENCE_ROW_DTYPE)


def copy_rows(evidence: bytearray) -> memoryview:
    """NumPy asks for huge pages, so this takes a third of the time of `bytes`."""
    return np.frombuffer(evidence, np.uint8).copy().data


def evict_rows(evidence: bytearray, kept_count: int) -> None:
    """Keep at most `kept_count` rows, in order. Increments go whole, from the stores that hold the most rows."""
    if not evidence:
        return
    is_kept = _choose_kept_rows(view_rows(evidence), kept_count)
    rows, end = np.frombuffer(evidence, f"V{EVIDENCE_ROW.size}"), 0
    for start in range(0, len(rows), BLOCK_ROW_COUNT):  # In place: the page faults of a new table take 60 ms.
        kept = rows[start : start + BLOCK_ROW_COUNT].compress(is_kept[start : start + BLOCK_ROW_COUNT])
        rows[end : end + len(kept)] = kept
        end += len(kept)
    del rows, evidence[end * EVIDENCE_ROW.size :]


def _copy_columns(rows: NDArray[np.void], names: tuple[str, ...]) -> NDArray[np.int64]:
    """In blocks that fit the CPU's cache, so that the table is read from memory once."""
    columns = np.empty((len(names), len(rows)), np.int64)
    for start in range(0, len(rows), BLOCK_ROW_COUNT):
        for column, name in zip(columns, names, strict=True):
            column[start : start + BLOCK_ROW_COUNT] = rows[name][start : start + BLOCK_ROW_COUNT]
    return columns


def _find_run_ends(columns: Iterable[NDArray[np.int64]]) -> NDArray[np.intp]:
    """Return the end of each run of indexes at which every column is constant."""
    is_last = functools.reduce(np.logical_or, (column[1:] != column[:-1] for column in columns))
    return np.flatnonzero(np.concatenate([[False], is_last, [True]]))


def _choose_kept_rows(rows: NDArray[np.void], kept_count: int) -> NDArray[np.bool_]:
    """An increment is the consecutive rows of an owner with one key. It sorts runs of those, which are fewer."""
    columns = _copy_columns(rows, ("owner_index", "sequence", "time_ms"))
    run_ends = _find_run_ends(columns)
    run_sizes, columns = np.diff(run_ends, prepend=0), columns.take(run_ends - 1, axis=1)
    order = np.sort((columns[0] << 32) + np.arange(len(run_ends))) & 0xFFFF_FFFF  # Unique, so any sort gives one order.
    columns, row_ends = columns.take(order, axis=1), np.cumsum(run_sizes[order])
    ends, owner_ends = _find_run_ends(columns), _find_run_ends(columns[:1])
    run_counts, sizes = np.diff(ends, prepend=0), np.diff(row_ends[ends - 1], prepend=0)
    owner_row_ends = np.repeat(row_ends[owner_ends - 1], np.diff(owner_ends, prepend=0))
    held_counts = np.maximum((owner_row_ends - row_ends)[ends - 1] + sizes, EQUAL_ROW_COUNT)
    by_priority = np.argsort((held_counts << 32) - order[ends - run_counts])
    is_increment_kept = np.zeros(len(ends), np.bool_)
    is_increment_kept[by_priority] = np.cumsum(sizes[by_priority]) <= kept_count
    is_kept = np.zeros(len(order), np.bool_)
    is_kept[order] = np.repeat(is_increment_kept, run_counts)
    return np.repeat(is_kept, run_sizes)
