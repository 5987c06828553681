"""Decides which recorded rates late evidence has outdated.

Invariant: no eviction, no row from after an offer's last served time in a period, and no operator change other than an
exclusion or its end outdates the offer's rates in that period.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.coordinator.estimates.evidence_copy import StoredRows
from fedbandit.learning.arrays import BoolArray, IntArray

BASIS_DTYPE = np.dtype(
    [
        ("end_ms", "<i8"),  # The offer's last served time in the period, or 0. No later row counts below.
        ("last_seal_ms", "<i8"),  # Of its included rows. It shows a late row although others were evicted.
        ("row_count", "<i4"),  # Its included rows, also from before the period.
        ("period_row_count", "<i4"),  # The included rows of all offers since the period's start.
        ("stored_count", "<i4"),  # Its rows, with those of excluded stores.
        ("excluded_checksum", "<u4"),  # Of the owners of its excluded rows.
        ("exclusion_checksum", "<u4"),  # Of all excluded stores, when the rates last reflected them.
        ("owner_count", "<i4"),  # No store from this index on had a row then.
        ("owner_checksum", "<u4"),  # Of the excluded stores below that index, then.
    ]
)
MAX_OWNER_COUNT = 2**31 - 1
_GROWING_FIELDS = ("last_seal_ms", "row_count", "period_row_count")
TIME_BITS = 44
"""A key is an offer's index above a time in milliseconds, which fits until the year 2527."""
_MAX_TIME_MS = 2**TIME_BITS - 1


def compute_exclusion_checksums(exclusions: bytes, owner_counts: IntArray) -> IntArray:
    """Return for each of `owner_counts` the checksum of the lower indexes in `StoredRows.exclusions`."""
    indexes = np.frombuffer(exclusions, "<i4")
    checksums: IntArray = np.append(0, np.cumsum(_hash_owners(indexes))) & 0xFFFF_FFFF
    return checksums[np.searchsorted(indexes, owner_counts)]


def _hash_owners(indexes: IntArray) -> IntArray:
    return (indexes.astype(np.int64) + 2) ** 2 * 0x9E3779B1 >> 8


class RowIndex:
    """Answers `describe_rows` in time that does not grow with the rows."""

    def __init__(self, stored: StoredRows, uploaded_times_ms: IntArray, time_ms: int) -> None:
        """`uploaded_times_ms` has the rows' times before `ServedTimes.move_rows`, and `time_ms` is the present."""
        rows, is_included = stored.rows, stored.is_included
        self._numbers, offers = np.unique(rows["offer_number"], return_inverse=True)
        times_ms = np.minimum(rows["time_ms"], _MAX_TIME_MS)
        seals_ms = np.clip(times_ms + 1000 * rows["wait_s"].astype(float), 0, min(time_ms, _MAX_TIME_MS))
        seals_ms = np.where(seals_ms < time_ms, seals_ms, 0).astype(np.int64)  # A limited time would grow by itself.
        order = np.argsort(offers << TIME_BITS | times_ms)
        prefixes, is_kept = offers[order] << TIME_BITS, is_included[order]
        self._keys = prefixes | times_ms[order]
        self._last_seals_ms = np.append(0, np.maximum.accumulate(prefixes | seals_ms[order] * is_kept) & _MAX_TIME_MS)
        self._row_counts = np.append(0, np.cumsum(is_kept))
        owners = rows["owner_index"][order].astype(np.int64)
        self._owner_counts = np.append(0, np.maximum.accumulate(prefixes | owners + 1) & _MAX_TIME_MS)
        self._excluded_checksums = np.append(0, np.cumsum(_hash_owners(owners) * ~is_kept))
        self._included_times_ms = np.sort(uploaded_times_ms[is_included])
        self._exclusions = stored.exclusions

    def describe_rows(self, offer_numbers: IntArray, start_ms: int, ends_ms: IntArray) -> NDArray[np.void]:
        """Return the basis of each offer in the period from `start_ms`. A number can be unknown."""
        prefixes = np.searchsorted(self._numbers, offer_numbers) << TIME_BITS
        first = np.searchsorted(self._keys, prefixes)
        last = np.searchsorted(self._keys, prefixes | np.minimum(ends_ms, _MAX_TIME_MS), "right")
        last = np.where(np.isin(offer_numbers, self._numbers), last, first)
        basis, times_ms = np.zeros(len(offer_numbers), BASIS_DTYPE), self._included_times_ms
        basis["end_ms"], basis["owner_count"] = ends_ms, np.where(last > first, self._owner_counts[last], 0)
        checksums = compute_exclusion_checksums(self._exclusions, np.append(basis["owner_count"], MAX_OWNER_COUNT))
        basis["owner_checksum"], basis["exclusion_checksum"] = checksums[:-1], checksums[-1]
        basis["last_seal_ms"] = np.where(last > first, self._last_seals_ms[last], 0)
        basis["row_count"], basis["stored_count"] = self._row_counts[last] - self._row_counts[first], last - first
        counts = np.searchsorted(times_ms, ends_ms, "right") - np.searchsorted(times_ms, start_ms)
        basis["period_row_count"] = np.maximum(counts, 0)
        basis["excluded_checksum"] = (self._excluded_checksums[last] - self._excluded_checksums[first]) & 0xFFFF_FFFF
        return basis


class Comparison(NamedTuple):
    """By offer."""

    is_replaced: BoolArray
    """A new fit replaces the recorded rates."""
    is_contested: BoolArray
    """Late rows have come, and others were evicted. A new fit replaces the rates only if its interval is narrower."""
    kept_basis: NDArray[np.void]
    """The basis to record if the rates stay."""


def compare_bases(recorded: NDArray[np.void], current: NDArray[np.void]) -> Comparison:
    has_lost_rows = current["stored_count"] < recorded["stored_count"]
    has_late_rows = np.any([current[name] > recorded[name] for name in ("last_seal_ms", "period_row_count")], axis=0)
    # A restored table can have rows that were evicted later, and lack the period's own until their resends.
    lacks_newest_rows = (current["last_seal_ms"] < recorded["last_seal_ms"]) | (
        2 * current["period_row_count"] < recorded["period_row_count"]
    )
    has_late_rows |= (current["row_count"] > recorded["row_count"]) & ~lacks_newest_rows
    has_other_exclusions = (current["exclusion_checksum"] != recorded["exclusion_checksum"]) & (
        current["excluded_checksum"] != recorded["excluded_checksum"]
    )
    is_replaced = (
        (current["end_ms"] != recorded["end_ms"])
        | (has_late_rows & ~has_lost_rows)
        | (has_other_exclusions & (2 * current["stored_count"] >= recorded["stored_count"]))
    )
    kept_basis = recorded.copy()
    for name in _GROWING_FIELDS:
        kept_basis[name] = np.maximum(recorded[name], current[name])
    for name in ("excluded_checksum", "exclusion_checksum", "owner_count", "owner_checksum"):
        kept_basis[name] = np.where(has_lost_rows, recorded[name], current[name])
    return Comparison(is_replaced, has_late_rows & ~is_replaced, kept_basis)
