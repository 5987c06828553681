"""Runs work on disjoint ranges of stores in threads. `NUMBA_NUM_THREADS` limits their number."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numba

MIN_STORES_PER_TASK = 250
TASKS_PER_EXTRA_THREAD = 4

_executor = ThreadPoolExecutor(numba.config.NUMBA_NUM_THREADS)


def run_store_ranges(run_range: Callable[[int, int], None], store_count: int) -> None:
    """Call `run_range(first_store, end_store)` on ranges that cover all stores. It should release the GIL."""
    task_count = min(store_count // MIN_STORES_PER_TASK, TASKS_PER_EXTRA_THREAD * (numba.config.NUMBA_NUM_THREADS - 1))
    if task_count <= 1:
        run_range(0, store_count)
        return
    bounds = [store_count * task // task_count for task in range(task_count + 1)]
    list(_executor.map(run_range, bounds[:-1], bounds[1:]))
