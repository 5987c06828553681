"""Several learners on one workload, each in a process that ends with the caller."""

import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from multiprocessing.connection import Connection

from fedbandit.simulation.engine import Settings, run_learner, summarize_sample
from fedbandit.simulation.learners import load_learner_factory
from fedbandit.simulation.sampling import SAMPLED_LEARNERS
from fedbandit.simulation.workload import Workload


def iterate_summaries(
    workload: Workload, settings: Settings, names: Sequence[str]
) -> Iterator[tuple[str, dict[str, float]]]:
    """Yield each of the learners' `names` with its figures, in the order in which they finish."""
    context, process_count = multiprocessing.get_context("spawn"), min(len(names), len(os.sched_getaffinity(0)))
    reader, writer = context.Pipe(duplex=False)
    # `writer` closes first, so that the executor does not wait for the other learners after an error.
    with reader, ProcessPoolExecutor(process_count, context, _exit_on_close, (reader,)) as executor, writer:
        futures = {executor.submit(simulate_summary, workload, settings, name): name for name in dict.fromkeys(names)}
        for future in as_completed(futures):
            yield futures[future], future.result()
        executor.shutdown()


def _exit_on_close(reader: Connection) -> None:
    def wait_for_close() -> None:
        reader.poll(None)
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=wait_for_close, daemon=True).start()


def simulate_summary(workload: Workload, settings: Settings, name: str) -> dict[str, float]:
    """Return the entry of `learners` for the learner called `name`."""
    if name not in SAMPLED_LEARNERS:
        settings = replace(settings, store_weights=None)
    start_s = time.monotonic()
    result = run_learner(workload, load_learner_factory(name), settings)
    summary = summarize_sample(result, settings.store_weights) | result.statistics
    return summary | {"run_time_s": time.monotonic() - start_s}
