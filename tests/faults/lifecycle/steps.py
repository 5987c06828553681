"""The steps of a chain's life. Each runs a documented procedure, either during a round of faults or without any."""

import contextlib
import functools
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from fedbandit.admin.health import combine_gateways, probe_replicas
from fedbandit.client.sync.failover import MAX_LEARNED_URL_COUNT
from fedbandit.protocol.version import VERSION
from fedbandit.replication.state_machine import FORMAT_VERSION
from fedbandit.server.deployment import find_free_ports
from tests.admin.load_balancer import PUBLIC_HOST, LoadBalancer
from tests.admin.next_build import NEXT_CLUSTER_VERSION, NEXT_VERSION, NextBuild
from tests.faults import caps, events, schedule
from tests.faults.fault import Requirement, System
from tests.faults.gateway_faults import disconnect_site
from tests.faults.lifecycle.procedures import NEXT_RELEASE, Operator, ProcedureError, read_blocks
from tests.faults.operator_faults import open_session
from tests.faults.run import FAULTS, RunOptions, inject_faults, select_faults
from tests.faults.waiting import wait_until

GATEWAY_NAMES = ("west", "east", "north")
MAX_FAULT_OFFSET_S = 4.0
RELAYED_BYTES_PER_STORE = 10_000
"""Several exchanges."""
PROCESS_FAULT_NAMES = (
    "kill_replica",
    "terminate_replica",
    "restart_all_replicas",
    "kill_core",
    "kill_workers",
    "pause_replica",
    "kill_gateway",
    "pause_gateway",
    "link_lost_replies",
    "link_duplicated_requests",
    "kill_store",
    "recall_within_large_change",
)
"""The faults during a step. They touch no file, and allow the cluster to change its size."""


def _have_all_changed(values, previous_values) -> bool:
    return (values != previous_values).all()


class Lifecycle:
    def __init__(self, system: System, operator: Operator, next_build: NextBuild, options: RunOptions) -> None:
        self._system, self._operator, self._next_build, self._options = system, operator, next_build, options
        self._random_source = random.Random(options.seed)
        self._gateway_names = GATEWAY_NAMES[: options.gateway_count]

    def list_steps(self) -> list[Callable[[], None]]:
        return [
            self.grow_cluster,
            self.add_public_name,
            self.add_gateways,
            self.change_addresses,
            self.lose_site,
            self.upgrade_servers,
            self.roll_back_servers,
            self.finalize_upgrade,
            self.remove_gateway,
        ]

    def inject_faults(self) -> None:
        """Run rounds of any fault for `duration_s`, and wait until every store makes progress."""
        options = replace(self._options, seed=self._random_source.getrandbits(32))
        if options.duration_s:
            inject_faults(self._get_system(), options)
        caps.raise_print_caps(self._system)  # For the next step.

    def grow_cluster(self) -> None:
        with self._run_during_faults():
            self._operator.run_block(*read_blocks("Grow from one replica to three"))

    def add_public_name(self) -> None:
        self._operator.run_command("certificates", "set-public-names", PUBLIC_HOST)
        with self._plan_restarts("the restart of the replicas"):
            self._operator.run_block(*read_blocks("Restart the replicas"))

    def add_gateways(self) -> None:
        with self._run_during_faults():
            for name in self._gateway_names:
                self._operator.run_block(read_blocks("Add and remove gateways")[0].replace("west", name))
            self._operator.run_command("addresses", "reset")
        self._wait_for_gateway_holds()

    def change_addresses(self) -> None:
        """First to a load balancer, then to ports on which nothing listens, and then back to the gateways."""
        with LoadBalancer([each.config for each in self._system.gateways.replicas]) as load_balancer:
            with self._run_during_faults():
                self._operator.run_command("addresses", "set", load_balancer.url)
            byte_count = load_balancer.relayed_byte_count + RELAYED_BYTES_PER_STORE * self._options.store_count
            self._wait_until(lambda: load_balancer.relayed_byte_count > byte_count, "stores to use the load balancer")
            self._publish_wrong_addresses()
        self._wait_for_views()
        self._operator.run_command("addresses", "reset")
        self._wait_for_gateway_holds()

    def lose_site(self) -> None:
        """It is the pilot's, whose URL is the only one in each store.toml. Its replica returns with an empty disk."""
        self._publish_right_addresses()
        with disconnect_site(self._system, 0):
            with FAULTS["recall_within_large_change"].inject(self._system, self._random_source):
                self._wait_for_views()
            self._publish_wrong_addresses()
            self._publish_right_addresses()
            self._system.cluster.replicas[0].wipe_disk()
        self._operator.run_block("fedbandit replicas replace replica-1; copy 1; fedbandit status --wait 120")

    def upgrade_servers(self) -> None:
        with self._plan_restarts("the upgrade"):
            self._install_release(NEXT_RELEASE, NEXT_VERSION)
        if "upgrade finalize" not in (error := self._rename_offer()):
            raise ProcedureError(f"expected a refusal of the new command before the finalization, got {error!r}")

    def roll_back_servers(self) -> None:
        with self._plan_restarts("the rollback"):
            self._install_release("previous", VERSION)

    def finalize_upgrade(self) -> None:
        """The harness runs the previous release, so it cannot restore a backup afterwards."""
        with self._run_during_faults():
            self._install_release(NEXT_RELEASE, NEXT_VERSION)
        self._operator.is_upgraded, self._options = True, replace(self._options, has_restores=False)
        self._check_cluster_version(FORMAT_VERSION)
        with self._run_during_faults():
            self._operator.run_block(read_blocks("Upgrade")[1])
        self._check_cluster_version(NEXT_CLUSTER_VERSION)
        if error := self._rename_offer():
            raise ProcedureError(f"the new command failed after the finalization: {error}")

    def remove_gateway(self) -> None:
        host = self._operator.hosts[f"gw-{self._gateway_names[-1]}.example.com"]
        with self._plan_restarts("the removal of a gateway"):
            self._operator.run_block(read_blocks("Add and remove gateways")[1].replace("west", host.server.config.name))

    def _get_system(self) -> System:
        return self._system if self._system.gateways.replicas else replace(self._system, gateways=None)

    def _publish_wrong_addresses(self) -> None:
        first_port = find_free_ports(MAX_LEARNED_URL_COUNT)
        urls = [f"https://{PUBLIC_HOST}:{first_port + index}" for index in range(MAX_LEARNED_URL_COUNT)]
        self._operator.run_command("addresses", "set", *urls)
        self._wait_for_views()

    def _publish_right_addresses(self) -> None:
        """A single gateway is in the pilot's site, so the stores also need the replicas' URLs."""
        if len(self._gateway_names) > 1:
            self._operator.run_command("addresses", "reset")
        else:
            servers = (*self._system.gateways.replicas, *self._system.cluster.replicas)
            self._operator.run_command("addresses", "set", *(each.config.url for each in servers))
        self._wait_for_views()

    def _install_release(self, release: str, expected_version: str) -> None:
        hosts = " ".join(f"gw-{name}.example.com" for name in self._gateway_names)
        self._operator.run_block(read_blocks("Upgrade")[0], release=release, gateways=hosts)

        def read_versions() -> set[str | None]:
            reports = probe_replicas(open_session(self._system).client)
            return {each and each.version for each in (*(x.status for x in reports), *combine_gateways(reports))}

        self._wait_until(lambda: read_versions() == {expected_version}, f"every server to run {expected_version}")

    def _rename_offer(self) -> str:
        return self._next_build.rename_offer(open_session(self._system).config_path, "offer-00", "Renamed")

    def _check_cluster_version(self, expected: int) -> None:
        if (
            version := open_session(self._system, schedule.RECOVERY_TIMEOUT_S).client.get_status().cluster_version
        ) != expected:
            raise ProcedureError(f"the cluster version is {version}, expected {expected}")

    def _wait_until(self, is_done: Callable[[], object], expectation: str) -> None:
        if not wait_until(lambda: is_done() or time.sleep(0.2), schedule.RECOVERY_TIMEOUT_S):
            raise ProcedureError(f"expected {expectation} within {schedule.RECOVERY_TIMEOUT_S} s")

    def _wait_for_views(self) -> None:
        """The first new view of a store may have been under way."""
        positions = self._system.fleet.controls["view_position"]
        for _ in range(2):
            self._wait_until(functools.partial(_have_all_changed, positions, positions.copy()), "a view in each store")

    def _wait_for_gateway_holds(self) -> None:
        client = open_session(self._system).client
        self._wait_until(
            lambda: any(each.held_count for each in combine_gateways(probe_replicas(client))), "a gateway to hold"
        )

    @contextlib.contextmanager
    def _plan_restarts(self, description: str) -> Iterator[None]:
        self._wait_for_views()
        start_s = time.time()
        yield
        self._operator.run_command("status", "--wait", "120")
        self._system.writer.write(events.RestartsPlanned(time.time(), start_s, description))

    @contextlib.contextmanager
    def _run_during_faults(self) -> Iterator[None]:
        system, offset_s = self._get_system(), self._random_source.uniform(0, MAX_FAULT_OFFSET_S)
        faults, _ = select_faults(system, replace(self._options, fault_names=PROCESS_FAULT_NAMES))
        rounds = schedule.draw_rounds(faults, self._random_source.getrandbits(32), self._options.max_round_size)
        fault_round = next(x for x in rounds if any(Requirement.REPLICAS in fault.requirements for fault in x.faults))
        self._operator.repeats_commands = True
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(lambda: time.sleep(offset_s) or schedule.run_round(system, fault_round))
            yield
        self._operator.repeats_commands = False
        if not future.result():
            raise ProcedureError("the chain has not recovered from the faults during this step")
