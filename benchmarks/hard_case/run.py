"""The hard case on this machine."""

import contextlib
import math
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import click

from benchmarks.hard_case.chain import (
    PROGRESS_KEYS,
    FlyerWatchLoad,
    build_flyer_exchanges,
    create_large_chain,
    fetch_segment_sections,
    import_flyer,
)
from benchmarks.hard_case.summary import ScenarioResult
from benchmarks.large_chain.load import create_shared_array
from benchmarks.large_chain.workload import Workload
from benchmarks.propagation.changes import submit_changes
from benchmarks.propagation.stores import WatchResult
from benchmarks.propagation.traffic import STEADY_INTERVAL_S
from benchmarks.storm.chain import Chain
from benchmarks.storm.exchanges import Exchange
from benchmarks.storm.gateways import start_gateways
from benchmarks.storm.generator import Load, LoadResult, run_load
from benchmarks.storm.holds import CONNECTIONS_PER_CORE_S, CONNECTIONS_PER_PROCESS
from benchmarks.storm.monitor import Monitor, Recording
from benchmarks.storm.scenario import WARM_UP_STORE_COUNT, divide_cpus
from benchmarks.storm.summary import check_totals
from benchmarks.storm.targets import read_coordinator_totals
from fedbandit.server.local_cluster import LocalCluster

TIMEOUT_S = 180.0
QUIET_S = 2.0
QUIET_REPLY_SHARE = 0.03
"""A scenario starts once fewer of the holds than this have had a reply for `QUIET_S`, or after `MAX_SETTLING_S`."""
MAX_SETTLING_S = 20.0
EVENT_WINDOW_SHARE = 0.3
"""A change is submitted, or the leader stops, after this share of the storm's window."""


@dataclass(frozen=True)
class Settings:
    hold_count: int
    replica_count: int
    cores_per_replica: int
    hold_core_count: int
    worker_count: int | None
    gateway_count: int
    first_url_share: float | None
    is_model_early: bool


class HardCase:
    """A running chain whose stores hold downloads. `front` is `chain` with the URLs that the stores use."""

    def __init__(
        self, workload: Workload, settings: Settings, chain: Chain, front: Chain, cluster: LocalCluster, cpus: list[int]
    ) -> None:
        self.workload, self.settings, self.chain, self.front, self.cluster = workload, settings, chain, front, cluster
        self.storm_cpus = cpus[settings.hold_core_count :]
        hold_cpus = cpus[: settings.hold_core_count or None]
        self._hold_cpus = hold_cpus * math.ceil(settings.hold_count / CONNECTIONS_PER_PROCESS / len(hold_cpus))
        self._progress = create_shared_array(len(self._hold_cpus) * len(PROGRESS_KEYS)).reshape(-1, len(PROGRESS_KEYS))
        self._holds_future: Future[WatchResult] = Future()
        self._week = 0
        self.exchanges: list[Exchange] = []
        self.holds = WatchResult()
        """Filled once the holds have ended."""
        self.recordings: dict[str, Recording] = {}

    @contextlib.contextmanager
    def hold_downloads(self) -> Iterator[None]:
        settings = self.settings
        if not settings.hold_count:
            yield
            return
        load = FlyerWatchLoad(
            self.front,
            list(self.chain.tokens)[: settings.hold_count],
            settings.hold_count / len(set(self._hold_cpus)) / CONNECTIONS_PER_CORE_S,
            math.inf,
            STEADY_INTERVAL_S,
            can_hold=True,
            is_model_early=settings.is_model_early,
            first_url_share=settings.first_url_share,
            workload=self.workload,
            segment_sections=fetch_segment_sections(self.chain, self.workload),
            progress=self._progress,
        )
        with ThreadPoolExecutor(1) as executor:
            self._holds_future = executor.submit(run_load, load, self._hold_cpus)
            try:
                self._wait_for_count("viewed_store_count", settings.hold_count)
                yield
            finally:
                load.is_stopped.set()
            self.holds = self._holds_future.result()

    def build_storm(self, store_count: int, window_s: float) -> Load:
        indexes = range(len(self.exchanges), len(self.exchanges) + store_count)
        self.exchanges += (exchanges := build_flyer_exchanges(self.chain, self.workload, indexes))
        config, share = self.front.admin_config, self.settings.first_url_share
        return Load(config.replica_urls, config.ca_certificate, exchanges, window_s, first_url_share=share)

    def run_scenario(self, name: str, storm_store_count: int, window_s: float) -> ScenarioResult:
        settings, result, leader = self.settings, ScenarioResult(name), self.cluster.find_leader()
        load = self.build_storm(storm_store_count, window_s) if name.startswith("storm") else None
        self.wait_until_quiet()
        catalogue_count = self.get_count("recall_count")

        def start_event(time_s: float) -> None:
            if name.endswith("recall"):
                result.change = submit_changes(self.chain, [time_s])[0]
            elif name.endswith("flyer"):
                self._week += 1
                result.change = import_flyer(self.chain, self.workload, self._week, time_s)
            elif name.endswith("power-loss"):  # A stopped process neither answers nor closes its connections.
                time.sleep(max(0.0, time_s - time.time()))
                self.cluster.pause_replica(leader)

        if load is None:
            start_event(time.time())
        else:
            result.storm, result.storm_store_count = self._run_storm(load, start_event), len(load.exchanges)
        if result.change is not None:
            self._wait_for_count("recall_count", catalogue_count + settings.hold_count)
        if name.endswith("power-loss"):
            self.cluster.kill_replica(leader)
            self.cluster.start_replica(leader)
            self.cluster.wait_until_ready()
        return result

    def wait_until_quiet(self) -> None:
        deadline_s, reply_count = time.monotonic() + MAX_SETTLING_S, -math.inf
        while time.monotonic() < deadline_s:
            previous_count, reply_count = reply_count, self.get_count("200")
            if reply_count - previous_count <= QUIET_REPLY_SHARE * self.settings.hold_count:
                return
            time.sleep(QUIET_S)

    def get_count(self, key: str) -> float:
        return self._progress[:, PROGRESS_KEYS.index(key)].sum()

    def _run_storm(self, load: Load, start_event: Callable[[float], None]) -> LoadResult:
        start_s = time.time() + 1.0 + 0.1 * len(self.storm_cpus)  # Each fork takes a moment.
        with ThreadPoolExecutor(1) as executor:
            event = executor.submit(start_event, start_s + EVENT_WINDOW_SHARE * load.window_s)
            result = run_load(load, self.storm_cpus, start_s=start_s)
        event.result()
        return result

    def _wait_for_count(self, key: str, expected: float) -> None:
        deadline_s = time.monotonic() + TIMEOUT_S
        while self.get_count(key) < expected:
            if self._holds_future.done():
                self._holds_future.result()
            if time.monotonic() > deadline_s:
                raise click.ClickException(f"{key} is {self.get_count(key)} after {TIMEOUT_S} s, expected {expected}")
            time.sleep(0.1)


@contextlib.contextmanager
def start_hard_case(workload: Workload, settings: Settings) -> Iterator[HardCase]:
    """At the exit, check the totals against every exchange of `HardCase.build_storm`."""
    cpu_sets, generator_cpus = divide_cpus(settings.replica_count, settings.cores_per_replica)
    if settings.hold_core_count >= len(generator_cpus):
        raise click.UsageError(f"--hold-cores must be below the generators' {len(generator_cpus)} cores")
    worker_count = settings.worker_count or (2 if settings.gateway_count else max(1, len(cpu_sets[0]) - 1))
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        chain = create_large_chain(directory, workload, replica_count=settings.replica_count, worker_count=worker_count)
        cluster = stack.enter_context(LocalCluster(chain.replica_config_paths, cpu_sets=cpu_sets))
        front, _ = stack.enter_context(start_gateways(chain, settings.gateway_count, cpu_sets))
        import_flyer(chain, workload, 0)
        case = HardCase(workload, settings, chain, front, cluster, generator_cpus)
        run_load(case.build_storm(min(WARM_UP_STORE_COUNT, workload.store_count), 0.3), case.storm_cpus)
        with case.hold_downloads():
            servers = Monitor.for_server({cpu for cpus in cpu_sets for cpu in cpus})
            with servers, Monitor(generator_cpus, list) as generators:
                case.recordings = {"servers": servers.recording, "generators": generators.recording}
                yield case
        check_totals(case.exchanges, *read_coordinator_totals(chain.admin_config))
