"""Idle stores that hold a download throughout a storm."""

import contextlib
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmarks.propagation.stores import WatchLoad
from benchmarks.propagation.traffic import STEADY_INTERVAL_S
from benchmarks.storm.chain import Chain
from benchmarks.storm.generator import Load, run_load

CONNECTIONS_PER_CORE_S = 400
CONNECTIONS_PER_PROCESS = 15_000
SETTLE_S = 3.0
RECOVERY_S = 10.0
"""How long the holds last after the storm's window."""


@contextlib.contextmanager
def hold_downloads(chain: Chain, store_ids: Sequence[str], storm: Load, cpus: list[int]) -> Iterator[dict]:
    """Yield once every store holds. The dictionary gets its figures at the exit."""
    figures, has_started = {}, threading.Event()
    if not store_ids:
        yield figures
        return
    connect_s = len(store_ids) / len(cpus) / CONNECTIONS_PER_CORE_S
    duration_s = connect_s + SETTLE_S + storm.window_s + RECOVERY_S
    load = WatchLoad(
        chain,
        store_ids,
        connect_s,
        duration_s,
        STEADY_INTERVAL_S,
        can_hold=True,
        is_model_early=False,
        first_url_share=storm.first_url_share,
    )
    process_cpus = (cpus * -(-len(store_ids) // (CONNECTIONS_PER_PROCESS * len(cpus))))[: len(store_ids)]
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_load, load, process_cpus, has_started.set)
        future.add_done_callback(lambda _: has_started.set())
        has_started.wait()
        time.sleep(connect_s + SETTLE_S)
        start_s = time.time()
        yield figures
        stores = future.result().stores
    figures["reconnected_hold_count"] = sum(any(first_s > start_s for first_s, _ in each.outages) for each in stores)
