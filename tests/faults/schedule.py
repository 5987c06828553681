"""Seeded rounds of faults. Each round injects one to four faults, heals them and waits for recovery."""

import contextlib
import itertools
import logging
import math
import random
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from tests.faults import events
from tests.faults.chain import RENEWAL_PERIOD_S, has_small_budget
from tests.faults.cluster import Replica
from tests.faults.fault import Fault, System, enter_all
from tests.faults.planner import has_customer_keys
from tests.faults.probes import Probes
from tests.faults.waiting import wait_until

logger = logging.getLogger(__name__)

RECOVERY_TIMEOUT_S = 120.0
OUTAGE_S = 5.0
STORM_NOTICE_S = 1.5
"""Longer than the checkout interval, so that every store has read the time of the storm."""
STORM_HOLD_S = 0.6
KILL_FRACTION = 0.1
MAX_STORM_OFFSET_S = 0.05
"""How long after the start of a storm its faults are injected, at most."""


@dataclass(frozen=True)
class Round:
    faults: tuple[Fault, ...]
    is_in_storm: bool
    duration_s: float
    seed: int


def draw_rounds(faults: Sequence[Fault], seed: int, max_size: int) -> Iterator[Round]:
    """Draw without replacement, so that every kind of fault occurs once before any occurs twice."""
    random_source = random.Random(seed)
    remaining: list[Fault] = []
    while True:
        remaining = remaining or random_source.sample(faults, len(faults))
        chosen: list[Fault] = []
        size = min(max_size, random_source.choice([1, 1, 2, 3, 4]))
        for fault in list(remaining):
            groups = {other.exclusion_group for other in chosen} - {None}
            if len(chosen) < size and fault.exclusion_group not in groups:
                chosen.append(fault)
                remaining.remove(fault)
        duration_s = random_source.uniform(*((6, 15) if random_source.random() < 0.1 else (1, 4)))
        yield Round(tuple(chosen), random_source.random() < 0.5, duration_s, random_source.getrandbits(64))


def inject_round(system: System, fault_round: Round) -> tuple[float, list[str]]:
    """Inject, hold and heal the faults. Return the time of the injection and their descriptions."""
    random_source = random.Random(fault_round.seed)
    if fault_round.is_in_storm:
        system.fleet.hold_uploads(time.time() + STORM_HOLD_S)
        time.sleep(STORM_HOLD_S + random_source.uniform(0, MAX_STORM_OFFSET_S))
    start_s, descriptions = time.time(), []
    with contextlib.ExitStack() as stack:
        stack.callback(system.active_faults.clear)
        for fault in fault_round.faults:
            descriptions.append(f"{fault.name} {stack.enter_context(fault.inject(system, random_source))}".strip())
            system.active_faults.append(fault)
        logger.info("%s%s", "in a storm: " * fault_round.is_in_storm, "; ".join(descriptions))
        time.sleep(fault_round.duration_s)
    while system.deferred_repairs:
        system.deferred_repairs.pop()()
    return start_s, descriptions


def wait_for_replicas(all_probes: Sequence[Probes], since_s: float) -> str:
    """Wait until every replica has served a request sent after `since_s`. Return the status of those that have not."""
    wait_until(lambda: not any(probes.find_silent_urls(since_s) for probes in all_probes), RECOVERY_TIMEOUT_S)
    return "; ".join(
        f"{url}: {each.read_readiness(url)}" for each in all_probes for url in each.find_silent_urls(since_s)
    )


def wait_for_acknowledgements(system: System, count: int) -> bool:
    """Wait for `count` more in each privacy mode, because local increments do not show that cohorts are merged."""
    counts = system.fleet.controls["acknowledged_count"]
    is_masked = np.array([store.assignment.config.privacy.aggregator_key is not None for store in system.fleet.stores])
    groups = [(group, counts[group].sum() + count) for group in (is_masked, ~is_masked) if group.any()]
    return wait_until(lambda: all(counts[group].sum() >= target for group, target in groups), RECOVERY_TIMEOUT_S)


def run_round(system: System, fault_round: Round) -> bool:
    """Return whether the system recovered."""
    start_s, descriptions = inject_round(system, fault_round)
    healed_s, names = time.time(), [fault.name for fault in fault_round.faults]
    # If the replicas run elsewhere, the harness does not know when their faults end, and does not wait for them.
    pairs = [(system.cluster, system.probes), (system.aggregator, system.aggregator_probes)]
    probes_by_cluster = {cluster: probes for cluster, probes in pairs if cluster}
    problem = wait_for_replicas(list(probes_by_cluster.values()), healed_s)
    if not problem and not wait_for_acknowledgements(system, 1):
        problem = "no increment is acknowledged"
    recovered_s = None if problem else time.time()
    system.writer.write(events.FaultsHealed(healed_s, start_s, tuple(names), tuple(descriptions), recovered_s, problem))
    for cluster, probes in probes_by_cluster.items():
        for replica in cluster.replicas:
            replica.is_leader = probes.read_readiness(replica.config.url) == "ready: leader"
    return not problem


def run_storm(system: System, release_s: float, killed_replicas: Sequence[Replica] = ()) -> None:
    """Let every store seal an increment, fail to send it until `release_s`, and then send it.

    `killed_replicas` are killed, and start again, once `KILL_FRACTION` of the stores are acknowledged.
    """
    controls = system.fleet.controls
    initial_counts, held_count = controls["acknowledged_count"].copy(), controls["is_held"].sum()
    system.fleet.hold_uploads(release_s)
    time.sleep(max(0.0, release_s - time.time() - 0.1))
    held_count = max(held_count, controls["is_held"].sum())  # If the sleep ends late, some stores have been released.
    system.writer.write(events.StormStarted(release_s, int(held_count)))

    def wait_for_stores(fraction: float) -> None:
        wait_until(lambda: (controls["acknowledged_count"] > initial_counts).mean() >= fraction, RECOVERY_TIMEOUT_S)

    if killed_replicas:
        wait_for_stores(KILL_FRACTION)
        _restart_replicas(killed_replicas, outage_s=0)
    wait_for_stores(1)
    stuck_stores = itertools.compress(system.fleet.stores, controls["acknowledged_count"] == initial_counts)
    system.writer.write(events.RunSettled(time.time(), tuple(store.store_id for store in stuck_stores), release_s))


def run_reconnect_storms(system: System) -> None:
    """Three storms: after an outage of every link, after a restart of every replica, and during such a restart."""
    replicas = system.cluster.replicas
    replicas_of_both_parties = [*replicas, *(system.aggregator.replicas if system.aggregator else [])]
    for restarted_replicas, killed_replicas in (([], []), (replicas, []), ([], replicas_of_both_parties)):
        system.fleet.hold_uploads(math.inf)
        wait_until(lambda: system.fleet.controls["is_held"].all(), RECOVERY_TIMEOUT_S)
        _restart_replicas(restarted_replicas, OUTAGE_S)
        wait_for_replicas([system.probes], time.time())
        run_storm(system, time.time() + STORM_NOTICE_S, killed_replicas)


def _restart_replicas(replicas: Sequence[Replica], outage_s: float) -> None:
    with enter_all(replica.stop() for replica in replicas):
        time.sleep(outage_s)


def settle_stores(system: System) -> None:
    """Wait until every store has a new view, and is acknowledged again or has spent its budget. Record the others."""
    fleet = system.fleet
    fleet.controls["crash_step"] = 0
    # The second acknowledgement proves that the store has accepted the first.
    target_counts = fleet.controls["acknowledged_count"] + 2
    initial_positions = fleet.controls["view_position"].copy()
    renews_in_time = fleet.stores[0].assignment.load.clock.to_real_s(RENEWAL_PERIOD_S) < RECOVERY_TIMEOUT_S / 3
    may_finish = np.array(
        [has_small_budget(store) and not (store.renew_every_days and renews_in_time) for store in system.enrolments]
    )
    must_finish = may_finish & [not has_customer_keys(store.store_id) for store in system.enrolments]
    if len(system.epochs) > 1:  # Grants of unknown cost spend a budget of any size.
        may_finish |= [store.is_copied for store in fleet.stores]

    def find_stuck_stores() -> list[str]:
        has_progressed = np.where(must_finish, 0, fleet.controls["acknowledged_count"] >= target_counts)
        has_progressed |= np.where(may_finish, fleet.controls["has_finished_uploading"], 0)
        epochs = fleet.controls["view_epoch"]  # An operator of remote replicas may have started an epoch.
        is_done = has_progressed & (epochs == max(system.epochs[-1], epochs.max()))
        is_done &= fleet.controls["view_position"] != initial_positions
        return [store.store_id for store in itertools.compress(fleet.stores, is_done == 0)]

    wait_until(lambda: not find_stuck_stores(), RECOVERY_TIMEOUT_S)
    system.writer.write(events.RunSettled(time.time(), tuple(find_stuck_stores())))
