"""Live figures of each store, in memory that the store processes share with their launcher."""

import mmap

import numpy as np
from numpy.typing import NDArray

Counters = NDArray[np.void]

COUNTERS_DTYPE = np.dtype(
    [
        (name, "<f8")
        for name in (
            "decision_count",
            "acknowledged_count",
            "is_offline",
            "view_age_s",  # NaN before the first view.
            "budget_fraction",
            "lag_s",  # Real seconds by which the store's next checkout is overdue.
            "pss_bytes",  # Written by the launcher. NaN before the first measurement.
        )
    ]
)


def create_shared_counters(store_count: int) -> Counters:
    counters: Counters = np.frombuffer(mmap.mmap(-1, store_count * COUNTERS_DTYPE.itemsize), COUNTERS_DTYPE)
    counters["view_age_s"] = counters["pss_bytes"] = np.nan
    return counters
