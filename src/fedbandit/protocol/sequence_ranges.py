"""A set of one store's sequence numbers, as a bounded number of inclusive ranges in ascending order."""

from collections.abc import Iterable

from fedbandit.protocol.limits import Count

MAX_RANGE_COUNT = 16

SequenceRanges = tuple[tuple[Count, Count], ...]


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> SequenceRanges:
    """Return the union of `ranges`. Beyond `MAX_RANGE_COUNT`, it also includes the lowest gaps."""
    merged: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = (merged[-1][0], max(merged[-1][1], last))
        else:
            merged.append((first, last))
    if len(merged) > MAX_RANGE_COUNT:
        return ((merged[0][0], merged[-MAX_RANGE_COUNT][1]), *merged[1 - MAX_RANGE_COUNT :])
    return tuple(merged)


def omit_merged_gaps(ranges: SequenceRanges) -> SequenceRanges:
    """Return the part of a result of `merge_ranges` that certainly was in its input."""
    if len(ranges) < MAX_RANGE_COUNT:
        return ranges
    (first, last), *others = ranges
    return ((first, first), (last, last), *others)


def contains_sequence(ranges: SequenceRanges, sequence: int) -> bool:
    return any(first <= sequence <= last for first, last in ranges)
