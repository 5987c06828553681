"""Keeps a busy process from starting more work than it can finish before the stores time out."""

import asyncio
import gc
import select
import socket
import time

BACKLOG = 4_096
OVERLOAD_BACKLOG = 2
MAX_BUSY_CONNECTION_COUNT = 900
"""Just under a second of a worker's capacity."""
BUSY_CPU_FRACTION = 0.3
"""Low, because a saturated worker shares its cores with the other workers, the core and etcd."""
BUSY_CHECK_INTERVAL_S = 0.02
IDLE_CHECK_INTERVAL_S = 0.1
SAMPLED_DESCRIPTORS = range(16, 4_096, 32)
YOUNG_GENERATION_THRESHOLD = 50_000


def reduce_garbage_collection() -> None:
    """Open requests form no cycles, and at the default threshold a long queue of them is traversed again and again."""
    gc.freeze()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)


def estimate_descriptor_count() -> int:
    """Count the open descriptors in a sample. Listing them in /proc took a tenth of an overloaded worker's time."""
    poller = select.poll()
    for descriptor in SAMPLED_DESCRIPTORS:
        poller.register(descriptor, 0)
    closed_count = sum(events == select.POLLNVAL for _, events in poller.poll(0))
    return (len(SAMPLED_DESCRIPTORS) - closed_count) * SAMPLED_DESCRIPTORS.step


def choose_backlog(cpu_fraction: float, connection_count: int) -> int:
    """Open connections alone are no overload: stalled ones cost no CPU time."""
    is_overloaded = cpu_fraction > BUSY_CPU_FRACTION and connection_count > MAX_BUSY_CONNECTION_COUNT
    return OVERLOAD_BACKLOG if is_overloaded else BACKLOG


async def limit_admission(listening_socket: socket.socket) -> None:
    """Shorten the accept queue during an overload, so that the kernel drops the excess before it costs a handshake.

    granian has no connection limit: it accepts everything, and then completes handshakes whose stores have left.
    """
    interval_s = IDLE_CHECK_INTERVAL_S
    while True:
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        await asyncio.sleep(interval_s)
        cpu_fraction = (time.process_time() - start_cpu_s) / (time.monotonic() - start_s)
        is_busy = cpu_fraction > BUSY_CPU_FRACTION
        listening_socket.listen(choose_backlog(cpu_fraction, estimate_descriptor_count() if is_busy else 0))
        interval_s = BUSY_CHECK_INTERVAL_S if is_busy else IDLE_CHECK_INTERVAL_S
