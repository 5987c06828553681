"""Kills a store at random times, and prints the age of the oldest outcome that each restart lacks."""

import multiprocessing
import random
import statistics
import tempfile
import threading
import time
from multiprocessing.connection import Connection
from pathlib import Path

import click

from benchmarks.privacy_audit.real_time import RealClock
from fedbandit import OutcomeResult, StoreClient
from fedbandit.client.storage.event_journal import EventJournal
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.store_config import StoreConfig
from tests.client.harness import Coordinator, FakeLink, create_config

CHECKOUT_INTERVAL_S = 0.02
CHECKOUTS_PER_VIEW = 50


def use_processor() -> None:
    while True:
        pass


def run_store(
    config: StoreConfig, directory: Path, busy_thread_count: int, has_journal: bool, pipe: Connection
) -> None:
    if not has_journal:
        EventJournal.start_thread = lambda self: None
    coordinator = Coordinator(RealClock(), catalogue=config.catalogue)
    client = StoreClient(config, directory, transport=FakeLink(coordinator))
    while client.get_status().view_version is None:
        time.sleep(CHECKOUT_INTERVAL_S)
    for _ in range(busy_thread_count):
        threading.Thread(target=use_processor, daemon=True).start()
    for index in range(10**6):
        client.record_outcome(decision_id := client.select_offer().decision_id, True)
        pipe.send((time.monotonic(), decision_id))
        if index % CHECKOUTS_PER_VIEW == 0:
            coordinator.apply_change(UpdateOffers(("0",), is_paused=index % (2 * CHECKOUTS_PER_VIEW) == 0))
            client.request_sync()
        time.sleep(CHECKOUT_INTERVAL_S)


def measure_loss_s(config: StoreConfig, busy_thread_count: int, has_journal: bool) -> float:
    with tempfile.TemporaryDirectory() as name:
        directory, (reader, writer) = Path(name), multiprocessing.Pipe(duplex=False)
        arguments = (config, directory, busy_thread_count, has_journal, writer)
        (process := multiprocessing.Process(target=run_store, args=arguments)).start()
        outcomes, end_s = [reader.recv()], time.monotonic() + random.uniform(3, 6)
        while reader.poll(max(0.0, end_s - time.monotonic())) and time.monotonic() < end_s:
            outcomes.append(reader.recv())
        killed_s = time.monotonic()
        process.kill()
        process.join()
        with StoreClient(config, directory, transport=FakeLink(None), start_thread=False) as client:
            lost_s = [
                time_s for time_s, each in outcomes if client.record_outcome(each, True) != OutcomeResult.DUPLICATE
            ]
    return killed_s - min(lost_s, default=killed_s)


@click.command(context_settings={"show_default": True})
@click.option("--offers", "offer_count", default=60)
@click.option("--busy-threads", "busy_thread_count", default=0, help="Application threads that compete for the GIL.")
@click.option("--kills", "kill_count", default=20, help="With the journal, and as many without it, alternately.")
def run_benchmark(offer_count: int, busy_thread_count: int, kill_count: int) -> None:
    config = create_config(catalogue=Catalogue(tuple(Offer(str(number), number) for number in range(offer_count))))
    pairs = [[measure_loss_s(config, busy_thread_count, each) for each in (False, True)] for _ in range(kill_count)]
    for label, losses_s in zip(("snapshots only", "with the journal"), zip(*pairs, strict=True), strict=True):
        click.echo(f"{label}: median {statistics.median(losses_s):.2f} s, maximum {max(losses_s):.2f} s")


if __name__ == "__main__":
    run_benchmark()
