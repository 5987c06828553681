"""Runs the real client on the real clock, and observes when its requests arrive."""

import multiprocessing.connection
import os
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from benchmarks.privacy_audit.bounds import Features
from benchmarks.privacy_audit.planted_clients import UnsyncedDatabase
from fedbandit import StoreClient
from fedbandit.client.decisions.open_decisions import BLOCK_ENTRY_COUNT
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.privacy.noise import Draws, NoisePool, Sampler, draw_unit_noise
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.messages import RESERVE_PATH
from tests.client.harness import (
    OFFER_IDS,
    SHORT_WINDOW_S,
    START_S,
    WINDOW_CATALOGUE,
    Coordinator,
    FakeLink,
    FixedPlanner,
    ManualClock,
    Store,
    add_no_noise,
    create_config,
)
from tests.client.holding_link import HoldingLink
from tests.waiting import wait_until

SAMPLER_CLOCK_SCALE = 1_000.0
LEARNER_CLOCK_SCALE = 20_000.0
"""A download is then always due, as it is for a coordinator that delays each reply by the download interval."""
EXTRA_DRAW_COUNT = 20
GAP_COUNT = 4
"""The refreshes that a redemption lengthens. As many before them serve as a reference."""
SMALL_DRAW, LARGE_DRAW = 18_500_000, 4_000_000_000
"""The magnitude of 1.8% of the draws is below the first, and that of 1.8% is above the second."""
MAX_MATCH_COUNT = 45
WINDOW_BLOCK_COUNT = 16
COMMIT_DURATIONS_S = (0.002, 0.0024)
STEP_DURATIONS_S = (0.03, 0.0304)
SPIN_DURATION_S = 0.002


class RealClock(Clock):
    @property
    def true_s(self) -> float:
        return self.get_time_s()


class SkippingClock(ManualClock):
    """Runs in real time, and `advance_time` skips ahead."""

    def __init__(self) -> None:
        self.wall_error_s = 0.0
        self._offset_s = -time.monotonic()

    @property
    def monotonic_s(self) -> float:
        return time.monotonic() + self._offset_s

    @property
    def true_s(self) -> float:
        return START_S + self.monotonic_s

    def advance_time(self, duration_s: float) -> None:
        self._offset_s += duration_s


@contextmanager
def open_store(
    coordinator: Coordinator, client_class: type[StoreClient], sampler: Sampler
) -> Iterator[tuple[StoreClient, FakeLink]]:
    link = FakeLink(coordinator)
    with (
        tempfile.TemporaryDirectory() as directory,
        client_class(
            create_config(), Path(directory), clock=coordinator.clock, transport=link, sampler=sampler
        ) as client,
    ):
        wait_until(lambda: client.get_status().view_version)
        yield client, link


def create_pooled_sampler(draw_block: Callable[[int], Draws]) -> Sampler:
    return NoisePool(draw_block=draw_block).add_noise


def create_late_sampler(draw_block: Callable[[int], Draws]) -> Sampler:
    """Planted: it draws when the increment is sealed."""
    return lambda values, cost: NoisePool(4 * len(values), draw_block).add_noise(values, cost)


def run_block_trial(block_size: int, is_large: bool) -> Features:
    """The secret is whether one draw of a block is very large or very small. The block's exact duration is observed."""
    while True:
        start_s = time.perf_counter()
        draws = draw_unit_noise(block_size)
        duration_s = time.perf_counter() - start_s
        match_count = np.count_nonzero(np.abs(draws) > LARGE_DRAW if is_large else np.abs(draws) < SMALL_DRAW)
        # Accepting in proportion to the count equals conditioning on one draw that is chosen at random.
        if random.random() * min(block_size, MAX_MATCH_COUNT) < match_count:
            return {"duration of the block": duration_s}


def run_sampler_trial(
    client_class: type[StoreClient], create_sampler: Callable[..., Sampler], is_slow: bool
) -> Features:
    """The secret is whether OpenDP repeats its work, which far exceeds its natural variation."""
    clock, start_times_s = RealClock(SAMPLER_CLOCK_SCALE, time.time()), []

    def draw_repeatedly(count):
        for _ in range(EXTRA_DRAW_COUNT * is_slow):
            draw_unit_noise(count)
        return draw_unit_noise(count)

    sampler = create_sampler(draw_repeatedly)

    def add_noise(values, cost):
        start_times_s.append(clock.true_s)
        return sampler(values, cost)

    coordinator = Coordinator(clock)
    coordinator.publish_demand(download_interval_s=600.0)
    with open_store(coordinator, client_class, add_noise) as (client, link):

        def serve_until_reserved():
            if not start_times_s:
                client.request_sync()
                for _ in range(10):
                    client.select_offer()
            return [each for each in link.exchanges if each.path == RESERVE_PATH]

        reservations = wait_until(serve_until_reserved)
    return {"time from the seal to the reservation": clock.to_real_s(reservations[0].time_s - start_times_s[0])}


def run_learner_trial(client_class: type[StoreClient], redeemed: bool) -> Features:
    """The secret is one outcome. Each reply has a new model, so each request is followed by a refresh."""
    clock = RealClock(LEARNER_CLOCK_SCALE, time.time())
    coordinator = Coordinator(clock)
    coordinator.publish_prior([0.03] * len(OFFER_IDS), 5.0)
    with open_store(coordinator, client_class, add_no_noise) as (client, link):
        first_index = 4 + GAP_COUNT

        def serve_customer(path, status, body):
            coordinator.publish_prior([0.03] * len(OFFER_IDS), 5.0)
            if len(link.exchanges) == first_index + 1:
                client.record_outcome(client.select_offer().decision_id, redeemed)
            return status, body

        first_index += len(link.exchanges)
        link.rewrite_reply = serve_customer
        wait_until(lambda: len(link.exchanges) > first_index + GAP_COUNT)
    times_s = [clock.to_real_s(each.time_s) for each in link.exchanges[first_index - GAP_COUNT :]]
    reference_gaps_s, gaps_s = np.diff(times_s)[: 2 * GAP_COUNT].reshape(2, GAP_COUNT)
    return {
        "time to the next request": gaps_s[0],
        "shortest gap": gaps_s.min(),
        "relative shortest gap": gaps_s.min() / reference_gaps_s.min(),  # Cancels the machine's speed.
    }


def slow_down_commits(
    client_class: type[StoreClient], is_slow: bool, on_commit: Callable[[], None] = lambda: None
) -> type[StoreClient]:
    class SlowDatabase(UnsyncedDatabase):
        def commit_records(self, records, *, is_durable):
            start_s = time.monotonic()
            on_commit()
            super().commit_records(records, is_durable=is_durable)
            while time.monotonic() < start_s + COMMIT_DURATIONS_S[is_slow]:
                pass

    return type("SlowClient", (client_class,), {"database_class": SlowDatabase})


def extend_steps(client: StoreClient, duration_s: float) -> None:
    """End the work of each step `duration_s` after its reply. Its natural jitter exceeds a millisecond."""
    engine = client._engine
    persist_if_due, timeline = engine._persist_if_due, engine._timeline

    def persist_and_wait(now_s: float) -> None:
        persist_if_due(now_s)
        while (delay_s := duration_s - timeline.clock.to_real_s(timeline.get_elapsed_s() - now_s)) > 0:
            if delay_s > SPIN_DURATION_S:
                time.sleep(delay_s - SPIN_DURATION_S)

    engine._persist_if_due = persist_and_wait


def run_padding_trial(client_class: type[StoreClient], is_slow: bool) -> Features:
    """The secret lengthens each commit and each step by less than a millisecond, which the padding must hide."""
    clock, slow_client_class = RealClock(LEARNER_CLOCK_SCALE, time.time()), slow_down_commits(client_class, is_slow)
    coordinator = Coordinator(clock)
    coordinator.publish_prior([0.03] * len(OFFER_IDS), 5.0)
    with open_store(coordinator, slow_client_class, add_no_noise) as (client, link):
        extend_steps(client, STEP_DURATIONS_S[is_slow])
        first_index = len(link.exchanges)
        wait_until(lambda: len(link.exchanges) > first_index + 2 * GAP_COUNT)
    gaps_s = np.diff([clock.to_real_s(each.time_s) for each in link.exchanges[first_index:]])[: 2 * GAP_COUNT]
    return {"shortest gap": gaps_s.min(), "median gap": float(np.median(gaps_s))}


class PipeLink(HoldingLink):
    """A held request has a real descriptor. The coordinator would see its read, as TCP's window opens."""

    def __init__(self, coordinator: Coordinator, read_descriptor: int) -> None:
        super().__init__(coordinator)
        self._read_descriptor = read_descriptor
        self.is_holding = False
        self.read_times_s: list[float] = []

    def send_request(self, *arguments):
        super().send_request(*arguments)
        self.is_holding = True

    def poll_reply(self, timeout_s, on_wait):
        if not multiprocessing.connection.wait([self._read_descriptor], 0):
            return None
        self.read_times_s.append(self.coordinator.clock.true_s)
        os.read(self._read_descriptor, 1)
        self.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        return super().poll_reply(timeout_s, on_wait)

    def get_descriptor(self):
        return self._read_descriptor


def run_hold_trial(client_class: type[StoreClient], is_slow: bool) -> Features:
    """The coordinator ends a held download as a snapshot's commit starts. The secret lengthens that commit."""
    clock, (read_descriptor, write_descriptor), reply_times_s = RealClock(), os.pipe(), []
    link = PipeLink(Coordinator(clock), read_descriptor)

    def end_hold():
        if link.is_holding and not reply_times_s:
            reply_times_s.append(clock.true_s)
            os.write(write_descriptor, b"\0")

    client_class = slow_down_commits(client_class, is_slow, end_hold)
    options = {"clock": clock, "transport": link, "sampler": add_no_noise, "planner": FixedPlanner(0)}
    with (
        tempfile.TemporaryDirectory() as directory,
        client_class(create_config(min_download_interval_s=0.0), Path(directory), **options) as client,
    ):
        wait_until(lambda: link.is_holding)
        for _ in range(BLOCK_ENTRY_COUNT):  # With fewer checkouts, the commit is deferred for 10 s.
            client.select_offer()
        wait_until(lambda: link.read_times_s and link.exchanges[-1].time_s > link.read_times_s[0])
    os.close(read_descriptor)
    os.close(write_descriptor)
    return {
        "time to the read": link.read_times_s[0] - reply_times_s[0],
        "time to the next request": link.exchanges[-1].time_s - reply_times_s[0],
    }


def run_window_trial(client_class: type[StoreClient], is_short: bool) -> Features:
    """The secret is eligibility. It decides whether the unanswered decisions have a short or a long window."""
    clock = SkippingClock()
    coordinator = Coordinator(clock, catalogue=WINDOW_CATALOGUE)
    with tempfile.TemporaryDirectory() as directory:
        store = Store(coordinator, Path(directory), client_class=client_class, create_planner=lambda: FixedPlanner(0))
        with store.client as client:
            for _ in range(WINDOW_BLOCK_COUNT):
                store.run_for(1)
                for _ in range(BLOCK_ENTRY_COUNT):
                    client.select_offer(["apple" if is_short else "bread"])
            store.run_for(1)
            reference_gap_s = measure_request_gap_s(store, SHORT_WINDOW_S / 2)
            gap_s = measure_request_gap_s(store, SHORT_WINDOW_S)
    return {"time to the next request": gap_s, "relative time to the next request": gap_s / reference_gap_s}


def measure_request_gap_s(store: Store, skipped_s: float) -> float:
    """Skip `skipped_s`, and return the time between the next two requests."""
    store.clock.advance_time(skipped_s)
    exchanges = store.link.exchanges
    first_index = len(exchanges)
    while len(exchanges) < first_index + 2:
        store.client.request_sync()
        store.client.run_step()
    return exchanges[first_index + 1].time_s - exchanges[first_index].time_s
