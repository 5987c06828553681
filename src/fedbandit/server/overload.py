"""Keeps a busy process from starting more work than it can finish before the stores time out."""

import ctypes
import gc
import math
import socket
import statistics
import struct
import sys
import time
from typing import NamedTuple, Protocol

from fedbandit.protocol.host_tuning import ignore_refusal
from fedbandit.server.descriptors import DescriptorGuard, estimate_descriptor_count
from fedbandit.server.run_queue import RunQueueMeter

BACKLOG = 1_024
OVERLOAD_BACKLOG = 2
MAX_BUSY_CONNECTION_COUNT = 900
"""Without those that wait for the core. Just under a second of a worker's capacity."""
MIN_BUSY_CONNECTION_COUNT = 100
"""With fewer, a lag shows a pause of the host or a slow link."""
MIN_BUSY_ACCEPTS_PER_S = 300
"""Of the whole machine. Below it, a lag comes from open connections, and dropping new ones would only starve them."""
MIN_TLS_LAG_S = 0.03
"""A batch alone takes up to 0.02 s."""
MAX_TLS_LAG_S = 0.1
"""A request and its reply take about twice the lag, and a store hedges after 0.2 s."""
LAG_DECAY = 0.85
"""For each batch. Reads end in convoys, whose last ones are short."""
DROP_STEP_COUNT = 8
"""The kernel compiles the filter at each change."""
MAX_QUEUED_COUNT = 2_000
"""Of a worker's requests that get heartbeats. Those take a tenth of its CPU time at this length."""
BUSY_CPU_FRACTION = 0.3
"""Of the time in which a worker's threads run or wait for a CPU."""
MAX_CORE_QUEUE_LENGTH = 4_000
"""For all workers of a replica together. It covers an election, or commits on slow disks."""
SATURATED_CORE_CPU_FRACTION = 0.6
SATURATED_LIMIT_SHARE = 0.45
"""Of that limit, while the core is saturated. A longer queue only makes stores without heartbeats hedge."""
AVERAGING_S = 0.2
SAMPLED_DESCRIPTOR_COUNT = 8_192
"""Beyond the most held requests so far. The kernel assigns the lowest free descriptor."""
YOUNG_GENERATION_THRESHOLD = 50_000
OPERATOR_SEGMENT_BYTES = 1_117
"""A SYN with this maximum segment size is never dropped. NAT keeps the value, and routers clamp only higher ones."""

_SO_ATTACH_FILTER = 26
_TCP_SYN_FLAG = 0x02
_TCP_MSS_OPTION = 0x0204_0000
_BPF_RANDOM_OFFSET = 0xFFFFF038


def reduce_garbage_collection() -> None:
    """Open requests form no cycles, and at the default threshold a long queue of them is traversed again and again."""
    gc.freeze()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)


def read_accept_count() -> int:
    """Return how many TCP connections this machine has accepted, or 0 if it does not say."""
    try:
        with open("/proc/net/snmp", "rb") as file:
            names, values = (line.split() for line in file if line.startswith(b"Tcp:"))
    except OSError:
        return 0
    return int(values[names.index(b"PassiveOpens")])


def find_cpu_clock(pid: int) -> int:
    """Return Linux's ID of the process's CPU clock (see clock_getcpuclockid), for `time.clock_gettime`."""
    return ~pid << 3 | 2


class LagMeter:
    """How long granian's I/O thread takes to start a task, from the reads of bodies. Most bodies have already arrived.

    The callback thread records, and the event loop takes the lag. A lost update only delays a measurement.
    """

    def __init__(self) -> None:
        self._lag_s = 0.0
        self._durations_s: list[float] = []
        self._unanswered_since_s = math.inf

    def record_start(self, now_s: float) -> None:
        self._unanswered_since_s = min(self._unanswered_since_s, now_s)

    def record_end(self, duration_s: float) -> None:
        self._durations_s.append(duration_s)
        self._unanswered_since_s = math.inf

    def has_new_read(self, now_s: float) -> bool:
        """Return whether the lag may be growing, and not yet limit admission."""
        return 0 <= now_s - self._unanswered_since_s < MAX_TLS_LAG_S

    def take_lag_s(self, now_s: float) -> float:
        """Return the median read since the last call, or without one, a lower bound of the next."""
        durations_s, self._durations_s = self._durations_s, []
        lag_s = statistics.median(durations_s) if durations_s else now_s - self._unanswered_since_s
        self._lag_s = max(LAG_DECAY * self._lag_s, min(lag_s, 2 * MAX_TLS_LAG_S))
        return self._lag_s


class _Rate:
    """Of a counter, averaged over about `AVERAGING_S`."""

    def __init__(self, count: float) -> None:
        self.average = self.latest = 0.0
        self._count, self._update_s = count, time.monotonic()

    def update_count(self, count: float) -> None:
        change, elapsed_s = count - self._count, (now_s := time.monotonic()) - self._update_s
        self.latest = change / elapsed_s
        self.average += (change - self.average * elapsed_s) / max(elapsed_s, AVERAGING_S)
        self._count, self._update_s = count, now_s


class Utilization(NamedTuple):
    cpu_fraction: float
    """Including the wait for a CPU."""
    connection_count: int = 0
    """Without those that are held or queued."""
    tls_lag_s: float = 0.0
    """How long a request waits for the thread that also does the handshakes."""
    accepts_per_s: float = 0.0
    core_cpu_fraction: float = 0.0
    queue_share: float = 0.0
    queued_count: int = 0


def choose_limits(load: Utilization) -> tuple[int, float]:
    """Return the backlog, and the share of SYNs to drop. Stalled connections cost no CPU time, and are no overload.

    The share rises gradually with the lag, because a change takes effect only after the stores' round trip.
    """
    is_busy = load.cpu_fraction > BUSY_CPU_FRACTION
    backlog = OVERLOAD_BACKLOG if is_busy and load.connection_count > MAX_BUSY_CONNECTION_COUNT else BACKLOG
    limit_share = SATURATED_LIMIT_SHARE if load.core_cpu_fraction > SATURATED_CORE_CPU_FRACTION else 1.0
    if load.queue_share > limit_share or load.queued_count > MAX_QUEUED_COUNT:
        return backlog, 1.0
    if not is_busy or load.connection_count < MIN_BUSY_CONNECTION_COUNT or load.accepts_per_s < MIN_BUSY_ACCEPTS_PER_S:
        return backlog, 0.0
    drop_share = (load.tls_lag_s - MIN_TLS_LAG_S) / (MAX_TLS_LAG_S - MIN_TLS_LAG_S)
    return backlog, round(min(max(drop_share, 0.0), 1.0) * DROP_STEP_COUNT) / DROP_STEP_COUNT


def set_syn_filter(listening_socket: socket.socket, drop_share: float) -> None:
    """Make Linux drop a random share of connection attempts. Accepted sockets inherit the filter, but get no SYN."""
    instructions = (  # Classic BPF: operation, jump if true, jump if false, operand.
        (0x30, 0, 0, 13),  # Load the TCP header's flags.
        (0x45, 0, 6, _TCP_SYN_FLAG),  # Test them.
        (0x20, 0, 0, _BPF_RANDOM_OFFSET),  # Load a random number.
        (0x54, 0, 0, 0xFFFF),  # Keep 16 bits.
        (0x35, 3, 0, round(drop_share * 0x10000)),  # Test whether they reach the threshold.
        (0x20, 0, 0, 20),  # Load the first TCP option.
        (0x15, 1, 0, _TCP_MSS_OPTION | OPERATOR_SEGMENT_BYTES),  # Test whether it marks an operator.
        (0x06, 0, 0, 0),  # Drop.
        (0x06, 0, 0, 0xFFFFFFFF),  # Accept.
    )
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    descriptor = struct.pack("HP", len(instructions), ctypes.addressof(program))
    with ignore_refusal("filter connection attempts"):
        listening_socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, descriptor)


class CoreLoad(Protocol):
    lacks_descriptors: bool
    """`AdmissionControl` sets it."""
    is_closing: bool
    """The worker is about to exit, and cannot close its listener, which granian owns."""

    def get_queue_share(self) -> float:
        """Return the requests that wait without heartbeats, over this worker's part of `MAX_CORE_QUEUE_LENGTH`."""

    def get_queued_count(self) -> int:
        """Return how many requests wait with heartbeats."""

    def get_queued_weight(self) -> int:
        """Return the core's work for those, in uploads."""

    def read_core_cpu_s(self) -> float: ...

    def get_held_count(self) -> int:
        """Return how many requests the core holds on purpose. Their connections cause no work meanwhile."""


class AdmissionControl:
    """Makes the kernel drop the excess connections of an overload before they cost a handshake.

    granian has no connection limit, and prefers new handshakes to the requests of admitted stores, which then hedge.
    The filter keeps those requests fast. A short accept queue also limits handshakes that lead to no request.
    """

    def __init__(
        self, listening_socket: socket.socket, core_load: CoreLoad, descriptors_per_connection: int = 1
    ) -> None:
        self._socket = listening_socket
        self.descriptors = DescriptorGuard(listening_socket)
        self._core_load = core_load
        self._descriptors_per_connection = descriptors_per_connection
        self._backlog, self._drop_share = BACKLOG, 0.0
        self._descriptor_end = 0
        self._cpu, self._core_cpu = _Rate(time.process_time()), _Rate(core_load.read_core_cpu_s())
        self._accepts, self._run_queue = _Rate(read_accept_count()), RunQueueMeter()

    @property
    def is_limiting(self) -> bool:
        return self._drop_share > 0 or self._backlog != BACKLOG

    def update_limits(self, tls_lag_s: float = 0.0) -> None:
        """Call this periodically, and more often while requests arrive or `is_limiting`."""
        self.descriptors.check_usage()
        self._core_load.lacks_descriptors = self.descriptors.is_low
        self._cpu.update_count(time.process_time())
        self._core_cpu.update_count(self._core_load.read_core_cpu_s())
        cpu_fraction = max(self._cpu.average, self._cpu.latest) + self._run_queue.measure_wait_fraction()
        is_busy = cpu_fraction > BUSY_CPU_FRACTION
        if is_busy:
            self._accepts.update_count(read_accept_count())
        held_count, queued_count = self._core_load.get_held_count(), self._core_load.get_queued_count()
        held_descriptor_count = held_count * self._descriptors_per_connection
        self._descriptor_end = max(self._descriptor_end, held_descriptor_count + SAMPLED_DESCRIPTOR_COUNT)
        descriptor_count = estimate_descriptor_count(self._descriptor_end) if is_busy else 0
        connection_count = descriptor_count // self._descriptors_per_connection - held_count - queued_count
        queue_share = self._core_load.get_queue_share()
        load = Utilization(
            cpu_fraction,
            connection_count,
            tls_lag_s,
            self._accepts.average,
            self._core_cpu.average,
            queue_share,
            self._core_load.get_queued_weight(),
        )
        backlog, drop_share = choose_limits(load)
        drop_share = 1.0 if self.descriptors.is_low or self._core_load.is_closing else drop_share
        if backlog != self._backlog:
            self._backlog = backlog
            self._socket.listen(backlog)
        if drop_share != self._drop_share and sys.platform == "linux":
            self._drop_share = drop_share
            set_syn_filter(self._socket, drop_share)
