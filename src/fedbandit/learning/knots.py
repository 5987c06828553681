"""The times at which the fit estimates each offer's path. The last knot is now."""

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray
from fedbandit.learning.observations import renumber_indexes, sum_by_index
from fedbandit.learning.shifts import Shifts

FIRST_KNOT_AGE_S = 900.0  # The scale of the newest interval's length.
KNOT_AGE_RATIO = 1.7  # The length of an interval over that of the next newer one.
MAX_KNOT_COUNT = 22  # Plus one for each shift, and one for now.
EPOCH_GAP_S = 1e9  # Inserted at each shift, so that interpolating a path does not mix two epochs.


def assign_knots(time_s: FloatArray, now_s: float, shifts: Shifts) -> tuple[IndexArray, FloatArray]:
    """Group the rows into intervals whose length grows with their age, each with a knot at its rows' mean time."""
    age_rank = np.log1p((now_s - time_s) / FIRST_KNOT_AGE_S) / np.log(KNOT_AGE_RATIO)
    interval = MAX_KNOT_COUNT - 1 - np.minimum(age_rank, MAX_KNOT_COUNT - 1).astype(np.intp)
    interval += shifts.find_epochs(time_s)  # No interval spans a shift.
    knot = renumber_indexes(interval)
    knot_s = sum_by_index(knot, time_s) / np.bincount(knot)
    return knot, np.append(np.minimum(knot_s, now_s), now_s)


def build_interpolation(old_knot_s: FloatArray, new_knot_s: FloatArray, shifts: Shifts) -> FloatArray:
    """Return the matrix of shape (old knot, new knot) that interpolates a path linearly within each epoch."""
    old_s, new_s = (knot_s + EPOCH_GAP_S * shifts.find_epochs(knot_s) for knot_s in (old_knot_s, new_knot_s))
    return np.array([np.interp(new_s, old_s, unit) for unit in np.eye(len(old_s))])
