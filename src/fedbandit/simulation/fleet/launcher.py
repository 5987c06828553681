"""Forks one process for each store of a machine's share, and reports on them.

The launcher has one thread, and imports all that a store needs before it forks, so the stores share those pages.
No store outlives it: it kills them on any exit, and a store exits when its parent changes.
"""

import contextlib
import gc
import itertools
import os
import select
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NoReturn

import psutil

from fedbandit.client.http.transport import HttpsTransport
from fedbandit.protocol.cgroups import count_available_cores
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import FedbanditError
from fedbandit.protocol.host_tuning import disable_wakeup_preemption, lower_priority
from fedbandit.simulation.fleet.channel import Channel, ChannelClosedError
from fedbandit.simulation.fleet.counters import create_shared_counters
from fedbandit.simulation.fleet.fragmentation import fill_allocator_gaps
from fedbandit.simulation.fleet.history import StoreHistory
from fedbandit.simulation.fleet.immortality import immortalize_objects
from fedbandit.simulation.fleet.messages import (
    Accepted,
    Failure,
    LauncherMessage,
    Progress,
    Ready,
    Share,
    Start,
    StorePlan,
    StoreResult,
)
from fedbandit.simulation.fleet.preload import preload_store_code
from fedbandit.simulation.fleet.resources import check_capacity, measure_resources
from fedbandit.simulation.fleet.store import SimulatedStore

STORE_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "GLIBC_TUNABLES": "glibc.malloc.arena_max=1:glibc.malloc.mxfast=0:glibc.malloc.tcache_count=0",
}
"""Read when the process starts. A thread pool, a second heap or malloc's scattered caches cost memory in each store."""
PROGRESS_INTERVAL_S = 0.5
MEMORY_SAMPLING_TIME_S = 0.015
ORPHAN_CHECK_INTERVAL_S = 3.0
MIN_BATCH_INTERVAL_S = 0.05
WAKEUPS_PER_CORE_S = 100
STORE_NICENESS = 19
"""The replicas of a real chain do not compete with its stores for cores."""
OPENING_SHARE, OPENING_MARGIN_S = 0.75, 3.0
"""The stores open in turn during this share of the time until the start, less this margin. All at once,
their requests time out."""


def _disable_fsync() -> None:
    """A real store has a disk of its own, and the padding of a step covers its fsyncs. The demo cuts no power.

    On one disk, the fsyncs of 12,000 stores stalled the replicas for 100 s (journal/design/campaign-time.md).
    """
    os.fsync = lambda descriptor: None  # type: ignore[assignment]


class Launcher:
    def __init__(self, channel: Channel, directory: Path, share: Share) -> None:
        self._channel = channel
        self._directory = directory
        self._store_count = store_count = share.store_count
        self._contexts = share.contexts
        self._pid = os.getpid()
        # A store serves the checkouts that are due in batches, or waking up would take most of the machine.
        core_count = count_available_cores() / share.launcher_count
        self._batch_interval_s = max(MIN_BATCH_INTERVAL_S, store_count / core_count / WAKEUPS_PER_CORE_S)
        self._counters = create_shared_counters(store_count)
        self._index_by_pid: dict[int, int] = {}
        self._start_reader, self._start_writer = os.pipe()

    def run_stores(self) -> None:
        try:
            self._fork_stores()
            self._channel.send_message(LauncherMessage(Ready()))
            (self._directory / "start").write_bytes(self._channel.receive_frame())
            os.close(self._start_writer)
            self._report_progress()
        finally:
            self._kill_stores()
        for index in range(self._store_count):
            history = decode_message(self._get_history_path(index).read_bytes(), StoreHistory)
            self._channel.send_message(LauncherMessage(StoreResult(history)))

    def _get_history_path(self, index: int) -> Path:
        return self._directory / f"{index}.history"

    def _fork_stores(self) -> None:
        for index in range(self._store_count):
            encoded_plan = self._channel.receive_frame()
            if index == 0:
                preload_store_code(decode_message(encoded_plan, StorePlan))
                immortalize_objects()
                fill_allocator_gaps()
                gc.freeze()  # A collection in a store would otherwise write to, and so copy, every inherited object.
            if pid := os.fork():
                self._index_by_pid[pid] = index
            else:
                self._run_store(index, encoded_plan)

    def _run_store(self, index: int, encoded_plan: bytes) -> NoReturn:
        exit_code = 1
        try:
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            lower_priority(STORE_NICENESS)
            disable_wakeup_preemption()  # Another store would evict its caches in the middle of a step.
            _disable_fsync()
            os.close(self._channel.connection.detach())
            os.close(self._start_writer)
            os.read(self._start_reader, 1)
            if os.getppid() == self._pid and (self._directory / "start").exists():
                plan = decode_message(encoded_plan, StorePlan)
                start = decode_message((self._directory / "start").read_bytes(), Start)
                self._wait_for_turn(index, start)
                store = SimulatedStore(
                    plan,
                    start,
                    HttpsTransport(plan.config),
                    self._counters[index],
                    self._batch_interval_s,
                    self._pid,
                    self._contexts,
                )
                history = store.run_campaign(self._directory / str(index))
                self._get_history_path(index).write_bytes(encode_message(history))
                exit_code = 0
        except Exception:
            traceback.print_exc()
            sys.stderr.flush()
        finally:
            os._exit(exit_code)

    def _wait_for_turn(self, index: int, start: Start) -> None:
        clock = Clock(start.time_scale, start.clock_origin_s)
        available_s = clock.to_real_s(start.start_s - clock.get_time_s()) - OPENING_MARGIN_S
        end_s = time.monotonic() + OPENING_SHARE * available_s * index / self._store_count
        while (delay_s := end_s - time.monotonic()) > 0 and os.getppid() == self._pid:
            time.sleep(min(delay_s, ORPHAN_CHECK_INTERVAL_S))

    def _report_progress(self) -> None:
        processes = itertools.cycle([(psutil.Process(pid), index) for pid, index in self._index_by_pid.items()])
        while self._index_by_pid:
            if select.select([self._channel.connection], [], [], PROGRESS_INTERVAL_S)[0]:
                raise ChannelClosedError("the demo closed the connection")
            self._reap_stores()
            deadline_s = time.monotonic() + MEMORY_SAMPLING_TIME_S
            for process, index in itertools.islice(processes, self._store_count):
                with contextlib.suppress(psutil.Error):
                    self._counters["pss_bytes"][index] = process.memory_full_info().pss
                if time.monotonic() > deadline_s:
                    break
            progress = Progress(self._counters.tobytes(), psutil.Process().memory_full_info().pss)
            self._channel.send_message(LauncherMessage(progress))

    def _reap_stores(self) -> None:
        while self._index_by_pid:
            pid, wait_status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            del self._index_by_pid[pid]
            if wait_status:
                raise FedbanditError(f"store process {pid} exited with code {os.waitstatus_to_exitcode(wait_status)}")

    def _kill_stores(self) -> None:
        for pid in self._index_by_pid:
            os.kill(pid, signal.SIGKILL)
        for pid in self._index_by_pid:
            os.waitpid(pid, 0)


def run_share(channel: Channel) -> int:
    """Run the stores that the demo assigns to this machine, and return their number."""
    try:
        share = channel.receive_message(Share)
        check_capacity(measure_resources(Path(tempfile.gettempdir())), share.store_count)
        channel.send_message(LauncherMessage(Accepted()))
        with tempfile.TemporaryDirectory(prefix="fedbandit-fleet-") as directory:
            Launcher(channel, Path(directory), share).run_stores()
    except (FedbanditError, OSError) as error:
        with contextlib.suppress(ChannelClosedError):
            channel.send_message(LauncherMessage(Failure(str(error))))
        raise
    return share.store_count
