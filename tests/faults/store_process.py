"""One store process: a real StoreClient that serves checkouts until it is killed."""

import functools
import itertools
import logging
import multiprocessing
import os
import random
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.store_config import StoreConfig
from tests.faults.chain import runs_product_planner
from tests.faults.controls import CrashStep, open_control
from tests.faults.events import Event, EventWriter, read_events
from tests.faults.links import FaultyTransport
from tests.faults.planner import MAX_DECISIONS_PER_OFFER, MAX_PLAN_OFFER_COUNT, EagerPlanner, PlanIdFile, ProductPlanner
from tests.faults.planted_bugs import create_client_class, plant_store_bug
from tests.faults.recording import Recorder, create_stall_meter, list_reported_decision_ids

STORE_NICENESS = 10
"""Real stores do not compete with the replicas for cores."""
MAX_REPEATED_OUTCOME_COUNT = 200
RANKING_INTERVAL_COUNT = 5
SEAL_WAIT_S = 0.1
"""In real seconds: the typical time from the end of a plan to its seal."""
HELD_INTERVAL_S = 4.0
"""Two stores of three download this rarely, so that replicas hold their requests. The third polls."""


@dataclass(frozen=True)
class Load:
    """Intervals are in real seconds."""

    clock: Clock
    checkout_interval_s: float = 0.05
    download_interval_s: float = 1.0
    seals_only_for_storms: bool = False
    planted_bug: str | None = None
    must_survive_power_loss: bool = False

    @classmethod
    def for_storms(cls, clock: Clock, planted_bug: str | None = None) -> "Load":
        """Light enough for thousands of processes on one machine."""
        return cls(clock, 1.0, 300.0, True, planted_bug)


@dataclass(frozen=True)
class StoreAssignment:
    config: StoreConfig
    load: Load
    state_directory: Path
    lineage: str
    history_directory: Path
    controls_path: Path
    slot_index: int
    is_clone: bool = False


def create_shifted_clock(clock: Clock, control: np.void) -> Clock:
    class ShiftedClock(Clock):
        def get_time_s(self) -> float:
            return super().get_time_s() + float(control["clock_offset_s"])

    return ShiftedClock(clock.scale, clock.origin_s)


def run_store(assignment: StoreAssignment) -> None:
    os.nice(STORE_NICENESS)
    logging.basicConfig(format=f"%(created).3f {assignment.config.store_id} %(message)s")
    # Every store has the same global seeds, so noise from a global generator would repeat.
    random.seed(0)
    np.random.seed(0)
    writer = EventWriter(assignment.history_directory, time.time(), assignment.config.store_id, assignment.lineage)
    recorder = Recorder(writer.write, time.time, assignment.config.store_id)
    recorder.decision_thread = threading.current_thread()
    recorder.run_call = create_stall_meter(writer.write, assignment.config.store_id).run_call
    control = open_control(assignment.controls_path, assignment.slot_index)
    plant_store_bug(assignment.load.planted_bug)
    # Reading a long history takes seconds. During a request, that would count as a wait for the network.
    decision_ids = list_reported_decision_ids(_read_lineage_events(assignment))[-MAX_REPEATED_OUTCOME_COUNT:]
    try:
        recorder.client = _open_client(assignment, control, recorder)
        for decision_id in decision_ids:
            recorder.repeat_outcome(decision_id)
        _serve_checkouts(assignment, control, recorder)
    except Exception:
        recorder.record_exception()
        time.sleep(1)  # The fleet restarts the process.


def _read_lineage_events(assignment: StoreAssignment) -> Iterator[Event]:
    """Yield what the processes of this state directory have recorded."""
    for path in assignment.history_directory.glob(f"{assignment.config.store_id}-*"):
        file = read_events(path)
        if (header := next(file, None)) and header.lineage == assignment.lineage:
            yield from file


def _open_client(assignment: StoreAssignment, control: np.void, recorder: Recorder):
    config, load, random_source = assignment.config, assignment.load, random.Random()
    transport = FaultyTransport(config, control, recorder, random_source)
    noise_pool = NoisePool()

    def draw_noise(values, cost):
        transport.crash_soon_at(CrashStep.DURING_SEAL)
        return noise_pool.add_noise(values, cost)

    def create_plan_id() -> int:
        control["plan_count"] += 1
        return 2 * int(control["plan_count"]) + assignment.is_clone

    def may_plan() -> bool:
        return not load.seals_only_for_storms or (time.time() < control["hold_until_s"] and not control["is_held"])

    download_interval_s = max(load.download_interval_s, HELD_INTERVAL_S if assignment.slot_index % 3 else 0.0)
    planner = EagerPlanner(
        [offer.offer_id for offer in config.catalogue.offers],
        assignment.state_directory,
        random_source,
        customers=recorder.customers,
        create_plan_id=create_plan_id,
        may_plan=may_plan,
        download_interval_s=download_interval_s * load.clock.scale,
        wait_s=SEAL_WAIT_S * load.clock.scale,
        must_survive_power_loss=load.must_survive_power_loss,
    )
    clock, client_class = create_shifted_clock(load.clock, control), create_client_class(load.planted_bug)
    if runs_product_planner(assignment.slot_index):
        plan_id = PlanIdFile(assignment.state_directory, create_plan_id, load.must_survive_power_loss)
        options = {"plan_id": plan_id, "may_plan": may_plan, "download_interval_s": download_interval_s * clock.scale}
        options |= {"customers": recorder.customers, "wait_s": SEAL_WAIT_S * clock.scale}
        planner_class = staticmethod(functools.partial(ProductPlanner, **options))
        planner, client_class = None, type("ProductClient", (client_class,), {"planner_class": planner_class})
    return client_class(
        config, assignment.state_directory, clock=clock, transport=transport, sampler=draw_noise, planner=planner
    )


def _serve_checkouts(assignment: StoreAssignment, control: np.void, recorder: Recorder) -> None:
    """Every other store reports only redemptions, so that its outcome windows close unanswered."""
    load, random_source, parent = assignment.load, random.Random(), multiprocessing.parent_process()
    unredeemed_outcome = None if assignment.slot_index % 2 else False
    for index in itertools.count():
        if index % 20 == 0 and not parent.is_alive():
            return
        if index % RANKING_INTERVAL_COUNT == 0:
            recorder.record_ranking()
        hold_s = control["hold_until_s"] - time.time()
        if control["is_held"] and hold_s <= 0:
            control["is_held"] = False
            recorder.client.request_sync()
        previous_print_count = recorder.capped_print_count
        state = recorder.serve_checkouts(
            MAX_PLAN_OFFER_COUNT * MAX_DECISIONS_PER_OFFER, lambda _: random_source.random() < 0.2 or unredeemed_outcome
        )
        control["view_epoch"], control["view_position"] = state.view_version or (0, 0)
        control["capped_print_count"] += recorder.capped_print_count - previous_print_count
        control["has_finished_uploading"] = state.has_finished_uploading
        time.sleep(min(load.checkout_interval_s, hold_s) if hold_s > 0 else load.checkout_interval_s)
