"""Keeps a busy process from starting more work than it can finish before the stores time out."""

import ctypes
import gc
import select
import socket
import struct
import sys
import time
from typing import Protocol

from fedbandit.protocol.host_tuning import ignore_refusal

BACKLOG = 1_024
OVERLOAD_BACKLOG = 2
MAX_BUSY_CONNECTION_COUNT = 1_500
"""Without those that wait for the core. Just under a second of a worker's capacity."""
MAX_QUEUED_COUNT = 2_000
"""Of a worker's requests that get heartbeats. Those take a tenth of its CPU time at this length."""
BUSY_CPU_FRACTION = 0.3
"""Low, because a saturated worker shares its cores with the other workers, the core and etcd."""
MAX_CORE_QUEUE_LENGTH = 4_000
"""For all workers of a replica together. It covers an election, or commits on slow disks."""
SATURATED_CORE_CPU_FRACTION = 0.6
SATURATED_LIMIT_SHARE = 0.45
"""Of that limit, while the core is saturated. A longer queue only makes stores without heartbeats hedge."""
CORE_CPU_AVERAGING_S = 0.2
SAMPLED_DESCRIPTOR_COUNT = 8_192
"""Beyond the most held requests so far. The kernel assigns the lowest free descriptor."""
SAMPLING_STEP = 32
YOUNG_GENERATION_THRESHOLD = 50_000

_SO_ATTACH_FILTER = 26
_TCP_SYN_FLAG = 0x02


def reduce_garbage_collection() -> None:
    """Open requests form no cycles, and at the default threshold a long queue of them is traversed again and again."""
    gc.freeze()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)


def estimate_descriptor_count(end: int) -> int:
    """Count a sample of the descriptors below `end`. Listing them in /proc took a tenth of a busy worker's time."""
    poller, descriptors = select.poll(), range(SAMPLING_STEP // 2, end, SAMPLING_STEP)
    for descriptor in descriptors:
        poller.register(descriptor, 0)
    closed_count = sum(events == select.POLLNVAL for _, events in poller.poll(0))
    return (len(descriptors) - closed_count) * SAMPLING_STEP


def find_cpu_clock(pid: int) -> int:
    """Return Linux's ID of the process's CPU clock (see clock_getcpuclockid), for `time.clock_gettime`."""
    return ~pid << 3 | 2


def choose_limits(
    cpu_fraction: float, connection_count: int, core_cpu_fraction: float, queue_share: float, queued_count: int
) -> tuple[int, bool]:
    """Return the backlog, and whether to drop SYNs. Stalled connections cost no CPU time, and are no overload."""
    limit_share = SATURATED_LIMIT_SHARE if core_cpu_fraction > SATURATED_CORE_CPU_FRACTION else 1.0
    is_lagging = cpu_fraction > BUSY_CPU_FRACTION and connection_count > MAX_BUSY_CONNECTION_COUNT
    return OVERLOAD_BACKLOG if is_lagging else BACKLOG, queue_share > limit_share or queued_count > MAX_QUEUED_COUNT


def set_syn_filter(listening_socket: socket.socket, *, is_dropping: bool) -> None:
    """Make Linux drop or accept connection attempts. Accepted sockets inherit the filter, but receive no SYN."""
    instructions = (  # Classic BPF: operation, jump if true, jump if false, operand.
        (0x30, 0, 0, 13),  # Load the TCP header's flags.
        (0x45, 0, 1, _TCP_SYN_FLAG if is_dropping else 0),  # Test them.
        (0x06, 0, 0, 0),  # Drop.
        (0x06, 0, 0, 0xFFFFFFFF),  # Accept.
    )
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    descriptor = struct.pack("HP", len(instructions), ctypes.addressof(program))
    with ignore_refusal("filter connection attempts"):
        listening_socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, descriptor)


class CoreLoad(Protocol):
    def get_queue_share(self) -> float:
        """Return the requests that wait without heartbeats, over this worker's part of `MAX_CORE_QUEUE_LENGTH`."""

    def get_queued_count(self) -> int:
        """Return how many requests wait with heartbeats."""

    def read_core_cpu_s(self) -> float: ...

    def get_held_count(self) -> int:
        """Return how many requests the core holds on purpose. Their connections cause no work meanwhile."""


class AdmissionControl:
    """Makes the kernel drop the excess connections of an overload before they cost a handshake.

    granian has no connection limit: it accepts everything, and then completes handshakes whose stores have left. A
    short accept queue overflows exactly while granian lags. When the core lags, granian is idle and needs the filter.
    """

    def __init__(
        self, listening_socket: socket.socket, core_load: CoreLoad, descriptors_per_connection: int = 1
    ) -> None:
        self._socket = listening_socket
        self._core_load = core_load
        self._descriptors_per_connection = descriptors_per_connection
        self._backlog, self._is_dropping = BACKLOG, False
        self._descriptor_end = 0
        self._update_s, self._cpu_s = time.monotonic(), time.process_time()
        self._core_cpu_s, self._core_cpu_fraction = core_load.read_core_cpu_s(), 0.0

    @property
    def is_limiting(self) -> bool:
        return self._is_dropping or self._backlog != BACKLOG

    def update_limits(self) -> None:
        """Call this periodically while requests arrive or `is_limiting`."""
        now_s, cpu_s, core_cpu_s = time.monotonic(), time.process_time(), self._core_load.read_core_cpu_s()
        elapsed_s = now_s - self._update_s
        cpu_fraction = (cpu_s - self._cpu_s) / elapsed_s
        core_excess_s = core_cpu_s - self._core_cpu_s - self._core_cpu_fraction * elapsed_s
        self._core_cpu_fraction += core_excess_s / max(elapsed_s, CORE_CPU_AVERAGING_S)
        self._update_s, self._cpu_s, self._core_cpu_s = now_s, cpu_s, core_cpu_s
        held_count, queued_count = self._core_load.get_held_count(), self._core_load.get_queued_count()
        held_descriptor_count = held_count * self._descriptors_per_connection
        self._descriptor_end = max(self._descriptor_end, held_descriptor_count + SAMPLED_DESCRIPTOR_COUNT)
        descriptor_count = estimate_descriptor_count(self._descriptor_end) if cpu_fraction > BUSY_CPU_FRACTION else 0
        connection_count = descriptor_count // self._descriptors_per_connection - held_count - queued_count
        backlog, is_dropping = choose_limits(
            cpu_fraction, connection_count, self._core_cpu_fraction, self._core_load.get_queue_share(), queued_count
        )
        if backlog != self._backlog:
            self._backlog = backlog
            self._socket.listen(backlog)
        if is_dropping != self._is_dropping and sys.platform == "linux":
            self._is_dropping = is_dropping
            set_syn_filter(self._socket, is_dropping=self._is_dropping)
