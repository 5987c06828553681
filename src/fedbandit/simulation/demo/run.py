"""Runs a campaign on a cluster and a fleet, injects the leader's failure, and collects the evidence."""

import contextlib
import dataclasses
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil

from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import Deployment, DeploymentOptions, create_deployment
from fedbandit.admin.gateways import write_local_gateways
from fedbandit.aggregator.deployment import AGGREGATOR_COMMAND, create_aggregator_deployment
from fedbandit.coordinator.operator_changes.changes import SetCampaign, UpsertOffers
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.aggregation import AggregatorLink
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.deployment import PORTS_PER_REPLICA, ClusterOptions
from fedbandit.server.local_cluster import LocalCluster, LocalGateways
from fedbandit.simulation.cohort_audit import audit_cohorts, read_cohorts
from fedbandit.simulation.demo.audit import Evidence, StoreEvidence
from fedbandit.simulation.demo.campaign import (
    Campaign,
    Conditions,
    Interval,
    build_catalogue,
    build_context_table,
    build_store_plans,
)
from fedbandit.simulation.demo.charts import format_duration
from fedbandit.simulation.demo.controller import FleetController
from fedbandit.simulation.demo.process_tree import ProcessTree
from fedbandit.simulation.demo.timeline import Sample, build_sample
from fedbandit.simulation.fleet.channel import TOKEN_VARIABLE
from fedbandit.simulation.fleet.messages import Start
from fedbandit.simulation.fleet.resources import GIB

ELECTION_TIMEOUT_S = 2.0
"""The replicas share their disk and cores with the stores, so an fsync can outlast the default."""
REPLICA_PORT_COUNT = 31
"""From `Setup.port`: the fleet's, and those of ten replicas. The gateways' follow."""
GATEWAY_WORKER_COUNT = 2
SAMPLE_INTERVAL_S = 1.0
SAMPLES_PER_MEMORY_MEASUREMENT = 5
MAX_SAMPLE_COUNT = 400
PROGRESS_LINE_COUNT = 18
START_DELAY_S = 2.0
UPLOAD_POLL_INTERVAL_S = 0.01
LEADER_LOOKUP_INTERVAL_S = 1.0
"""The leader is found in advance, since a lookup takes longer than an upload."""
MAX_UPLOAD_WAIT_FRACTION = 0.3
"""Of the campaign that is left after the regional outage."""
LEADER_PAUSE_S = ELECTION_TIMEOUT_S / 2
"""The leader hangs before it is killed, so that uploads queue at it however briefly each one takes."""
LEADER_DOWN_FRACTION = 0.1
MAX_LEADER_DOWN_S = 20.0
MAX_COHORT_WAIT_S = 660.0
OPEN_CORE_S = 0.08
"""The core time allowed for a store to create its database and fetch a first view before the campaign starts."""
MIN_OPEN_INTERVAL_S = 0.005
"""Between two stores of one machine. Under the full load, a virtual machine can lose a third of its cores' time."""


@dataclass(frozen=True, kw_only=True)
class Setup:
    replica_count: int
    privacy: PrivacyConfig
    has_aggregator: bool
    conditions: Conditions
    machine_count: int | None
    """How many launchers join from other machines. None starts one launcher here."""
    host: str
    port: int
    core_count: float
    """Of all machines that run stores."""
    min_download_interval_s: float
    gateway_count: int = 0


class CampaignRun:
    leader_outage: Interval
    """Set by `collect_evidence`."""

    def __init__(self, campaign: Campaign, setup: Setup, print_line: Callable[[str], None]) -> None:
        self.samples: list[Sample] = []
        self._campaign = campaign
        self._setup = setup
        self._print_line = print_line
        self._clock = Clock(campaign.time_scale, time.time())
        self._start_s = 0.0
        self._progress_line_count = 0
        self._killed_index: int | None = None
        self._process_tree = ProcessTree()

    def collect_evidence(self, directory: Path) -> Evidence:
        """Run the campaign with the replicas' files in `directory`. No process is left on return or on any error."""
        aggregator = None
        if self._setup.has_aggregator:
            port, replica_count = self._setup.port, self._setup.replica_count
            options = ClusterOptions(
                replica_count=replica_count,
                base_port=port + 1 + PORTS_PER_REPLICA * replica_count if port else None,
                worker_count=1,
                election_timeout_s=ELECTION_TIMEOUT_S,
            )
            aggregator = create_aggregator_deployment(directory / "aggregator", options)
        deployment = self._create_deployment(directory, aggregator.link if aggregator else None)
        gateway_hosts = [self._setup.host] * self._setup.gateway_count
        gateway_port = self._setup.port + REPLICA_PORT_COUNT if self._setup.port else None
        gateway_changes = write_local_gateways(
            deployment.admin_config_path, gateway_hosts, GATEWAY_WORKER_COUNT, gateway_port
        )
        with (
            LocalCluster(aggregator.replica_config_paths if aggregator else [], AGGREGATOR_COMMAND),
            LocalCluster(deployment.replica_config_paths) as self._cluster,
            contextlib.ExitStack() as stack,
            FleetController(self._setup.host, self._setup.port, directory) as self._fleet,
        ):
            admin = AdminClient(deployment.admin_config)
            for change in gateway_changes.values():
                admin.submit_change(change)
            self._gateways = stack.enter_context(LocalGateways(list(gateway_changes)))
            self._fork_stores(deployment)
            self._process_tree.list_pids([])  # The first call takes seconds on a busy machine.
            self._start_campaign(admin)
            self._monitor_campaign(admin)
            histories = self._fleet.get_histories()
            deadline_s = time.monotonic() + MAX_COHORT_WAIT_S
            while admin.get_status().pending_count and time.monotonic() < deadline_s:
                time.sleep(SAMPLE_INTERVAL_S)
            ledgers = {record.store_id: record for record in admin.get_stores()}
            stores = [StoreEvidence(histories[store_id], ledgers[store_id]) for store_id in deployment.store_configs]
            budget_limit = convert_to_nanoepsilon(self._setup.privacy.epsilon)
            cohort_audit = None
            if aggregator and (connection := self._cluster.configs[0].aggregator):
                sealed = {digest: item for store in stores for digest, item in store.sealed_increments.items()}
                cohort_audit = audit_cohorts(list(read_cohorts(connection)), sealed, aggregator.private_key)
                stores = [dataclasses.replace(store, contributions=cohort_audit.contributions) for store in stores]
            return Evidence(stores, admin.get_totals(), budget_limit, cohort_audit, self._offers)

    def _create_deployment(self, directory: Path, link: AggregatorLink | None) -> Deployment:
        setup = self._setup
        options = DeploymentOptions(
            replica_count=setup.replica_count,
            hosts=(setup.host,),
            privacy=setup.privacy,
            base_port=setup.port + 1 if setup.port else None,
            clock=self._clock,
            election_timeout_s=ELECTION_TIMEOUT_S,
            aggregator=link,
        )
        segments = self._campaign.workload.segment.tolist()
        stores = {f"store-{index}": f"segment-{segment}" for index, segment in enumerate(segments)}
        return create_deployment(directory / "cluster", options, stores=stores, write_store_files=False)

    def _fork_stores(self, deployment: Deployment) -> None:
        fleet, machine_count = self._fleet, self._setup.machine_count
        if machine_count is None:
            fleet.start_local_launchers(len(deployment.store_configs))
        else:
            self._print_line(f"Run this once on each of {machine_count} machines:")
            self._print_line(f"  {TOKEN_VARIABLE}={fleet.join_token} fedbandit fleet {fleet.host} {fleet.port}")
            for index in range(machine_count):
                self._print_line(f"Joined {index + 1} of {machine_count}: {fleet.accept_launcher()}")
        urls = tuple(config.url for config in self._gateways.configs) or deployment.admin_config.replica_urls
        configs = [
            msgspec.structs.replace(
                config, replica_urls=urls, min_download_interval_s=self._setup.min_download_interval_s
            )
            for config in deployment.store_configs.values()
        ]
        self._print_line(f"Forking {len(configs):,} store processes.")
        workload = self._campaign.workload
        fleet.assign_stores(
            list(build_store_plans(workload, configs, self._setup.conditions)), build_context_table(workload)
        )
        while not fleet.is_ready:
            fleet.sleep_unless_failed(0.1)

    def _start_campaign(self, admin: AdminClient) -> None:
        workload, clock = self._campaign.workload, self._clock
        open_s = max(OPEN_CORE_S / self._setup.core_count, MIN_OPEN_INTERVAL_S / (self._setup.machine_count or 1))
        delay_s = START_DELAY_S + open_s * workload.store_count
        self._start_s = clock.get_time_s() + delay_s * clock.scale
        catalogue = build_catalogue(workload, self._start_s, self._setup.conditions)
        self._offers: tuple[Offer, ...] = catalogue.offers
        admin.submit_change(SetCampaign(catalogue.campaign_start_s, catalogue.campaign_end_s))
        admin.submit_change(UpsertOffers(catalogue.offers), is_confirmed=True)
        self._fleet.start_campaign(Start(clock.scale, clock.origin_s, self._start_s, workload.duration_s, catalogue))

    def _monitor_campaign(self, admin: AdminClient) -> None:
        region, duration_s = self._campaign.regional_outage, self._campaign.workload.duration_s
        self._run_until(region.start_s)
        self._print_event("a third of the stores lose their link")
        self._run_until(region.end_s - LEADER_LOOKUP_INTERVAL_S * self._clock.scale)
        leader_index = self._cluster.find_leader()
        self._run_until(region.end_s)
        self._print_event("their link returns")
        self._killed_index = index = self._wait_for_upload(admin, leader_index)
        self._cluster.pause_replica(index)
        self._run_until(self._get_time_s() + LEADER_PAUSE_S * self._clock.scale)
        kill_time_s = self._get_time_s()
        self._cluster.kill_replica(index)
        self._print_event(f"the leader, replica {index + 1}, is killed")
        self._run_until(kill_time_s + min(LEADER_DOWN_FRACTION * duration_s, MAX_LEADER_DOWN_S * self._clock.scale))
        self.leader_outage = Interval(kill_time_s, self._get_time_s())
        self._cluster.start_replica(index)
        self._killed_index = None
        self._print_event(f"replica {index + 1} restarts")
        self._run_until(duration_s)
        self._print_line("Waiting for the last uploads and the stores' histories.")
        while not self._fleet.is_finished:
            self._fleet.sleep_unless_failed(0.1)
        self._cluster.wait_until_ready()

    def _wait_for_upload(self, admin: AdminClient, leader_index: int) -> int:
        """Return the leader's current index as soon as one more upload commits, because others are then in flight."""

        def count_uploads() -> int:
            status = admin.get_status()
            return status.merged_count + status.pending_count

        initial_count, start_s = count_uploads(), self._get_time_s()
        deadline_s = start_s + MAX_UPLOAD_WAIT_FRACTION * (self._campaign.workload.duration_s - start_s)
        lookup_time_s = start_s
        while count_uploads() == initial_count and (now_s := self._get_time_s()) < deadline_s:
            if now_s > lookup_time_s + LEADER_LOOKUP_INTERVAL_S * self._clock.scale:
                leader_index, lookup_time_s = self._cluster.find_leader(), now_s
            self._run_until(now_s + UPLOAD_POLL_INTERVAL_S * self._clock.scale)
        return leader_index

    def _get_time_s(self) -> float:
        return self._clock.get_time_s() - self._start_s

    def _print_event(self, text: str, time_s: float | None = None) -> None:
        time_s = self._get_time_s() if time_s is None else time_s
        self._print_line(f"{time_s / self._campaign.workload.duration_s:4.0%} {format_duration(time_s):>9}  {text}")

    def _run_until(self, time_s: float) -> None:
        """Sample the fleet and print its progress until `time_s`, or the end of the campaign."""
        duration_s = self._campaign.workload.duration_s
        while self._progress_line_count < PROGRESS_LINE_COUNT * min(time_s / duration_s, 1) // 1:
            self._progress_line_count += 1
            line_time_s = duration_s * self._progress_line_count / PROGRESS_LINE_COUNT
            self._sample_until(line_time_s)
            self._print_event(self._describe_progress(), line_time_s)
        self._sample_until(min(time_s, duration_s))

    def _sample_until(self, time_s: float) -> None:
        duration_s = self._campaign.workload.duration_s
        interval_s = min(max(SAMPLE_INTERVAL_S * self._clock.scale, duration_s / MAX_SAMPLE_COUNT), duration_s / 2)
        while (now_s := self._get_time_s()) < time_s:
            next_sample_s = (self.samples[-1].time_s if self.samples else 0.0) + interval_s
            if now_s >= next_sample_s:
                counters, launcher_pss_bytes = self._fleet.get_counters(), self._fleet.get_launcher_pss_bytes()
                if len(self.samples) % SAMPLES_PER_MEMORY_MEASUREMENT:
                    coordinator_pss_bytes = self.samples[-1].coordinator_pss_bytes
                else:
                    coordinator_pss_bytes = self._measure_coordinator_pss()
                self.samples.append(build_sample(now_s, counters, launcher_pss_bytes, coordinator_pss_bytes))
            else:
                self._fleet.sleep_unless_failed(self._clock.to_real_s(min(next_sample_s, time_s) - now_s))

    def _measure_coordinator_pss(self) -> int:
        """Return the bytes of the replicas' and gateways' process trees and of this process."""
        total_bytes: int = psutil.Process().memory_full_info().pss
        pids = [*map(self._cluster.get_pid, set(range(self._setup.replica_count)) - {self._killed_index})]
        for pid in self._process_tree.list_pids(
            [*pids, *map(self._gateways.get_pid, range(self._setup.gateway_count))]
        ):
            with contextlib.suppress(psutil.Error):
                total_bytes += psutil.Process(pid).memory_full_info().pss
        return total_bytes

    def _describe_progress(self) -> str:
        if not self.samples:
            return "starting"
        sample = self.samples[-1]
        return (
            f"{sample.decision_count:>11,} decisions  {sample.acknowledged_count:>6,} uploads  "
            f"{sample.offline_store_count:>5,} offline  median view age {format_duration(sample.view_age_s.median):>8}"
            f"  {sample.pss_bytes / GIB:.1f} GiB"
        )
