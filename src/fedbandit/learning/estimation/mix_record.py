"""What the evidence has shown about the customer mix. It outlives the rows, which are evicted oldest first.

Invariant: no evidence counts twice. Recorded statistics only replace the information that the table has lost.
"""

import msgspec
import numpy as np

from fedbandit.learning.arrays import FloatArray

Statistics = tuple[float, ...]
"""Additive sufficient statistics. The first one is the amount of information. Empty without any."""

_MIN_RETAINED_SHARE = 0.8
"""Of the recorded information. A table that still has this much replaces the record, which so follows exclusions."""


class MixRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Part of the log's and the snapshots' formats.

    Attributes:
        store_shares: The count, the sum and the sum of squares of the stores' known shares of keyless checkouts.
        cohort_shares: The number of cohorts' rows with keyless customers, and that number times their share.
        slope: The precision and the score of the slope that all offers share.
        slope_spread: The offers' information on their own slopes, and the log likelihood of each `OFFER_SLOPE_SDS`.
    """

    store_shares: Statistics = ()
    cohort_shares: Statistics = ()
    slope: Statistics = ()
    slope_spread: Statistics = ()


def complete_statistics(current: Statistics, recorded: Statistics) -> FloatArray:
    """Return `current`, plus the share of `recorded` whose information it lacks. `current` is not empty."""
    lost_share = max(1 - current[0] / recorded[0], 0.0) if recorded else 0.0
    return np.asarray(np.array(current) + lost_share * np.array(recorded or 0.0))


def update_record(recorded: MixRecord, current: MixRecord) -> MixRecord:
    """`current` is that of the table alone. The information of the result never falls, however slowly rows go."""

    def update_statistics(old: Statistics, new: Statistics) -> Statistics:
        peak = old[0] if old else 0.0
        if not new or not new[0] > _MIN_RETAINED_SHARE * peak:
            return old
        return tuple(float(each * max(peak / new[0], 1.0)) for each in new)

    return MixRecord(*map(update_statistics, msgspec.structs.astuple(recorded), msgspec.structs.astuple(current)))
