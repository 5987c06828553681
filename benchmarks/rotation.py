"""Weekly rotation on three real replicas: the leader's memory, and the stalls of uploads during every report.

python -m benchmarks.rotation --stores 4000 --offers 600 --weeks 156

Half of the offers are new each week. The replicas' clocks run fast enough for a week to take `--week-duration`.
"""

import asyncio
import contextlib
import http.client
import itertools
import multiprocessing
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from multiprocessing.sharedctypes import SynchronizedArray
from multiprocessing.synchronize import Event
from pathlib import Path
from subprocess import DEVNULL
from urllib.parse import urlsplit

import click
import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.storm.connection import Connection, encode_request
from benchmarks.storm.exchanges import COUNT_COST, SLOT_EXPONENT, SUM_COST
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.cli.output import json_option, write_json
from fedbandit.client.http.transport import create_tls_context
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.admin.tokens import derive_token
from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    SetBudgets,
    UpdateOffers,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.learning.view import demand as lottery
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.increment import Increment, compute_digest, pack_values
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.protocol.view import KnownSections
from fedbandit.server.http import hash_token
from fedbandit.server.local_cluster import FEDBANDIT_COMMAND, LocalCluster

REPLICA_COUNT = 3
ROW_COUNT = 8
DECISION_COUNT = 300
CONNECTION_COUNT = 100
MAX_UPLOAD_COUNT = 4_000
"""Stores per week."""
LATE_WEEK_COUNT = 26
"""Each week, one store also names offers from this long ago, which have left the state."""
REPORT_PATHS = (
    schema.STATUS_PATH,
    schema.STORES_PATH,
    schema.TOTALS_PATH,
    schema.ESTIMATES_PATH,
    f"{schema.ESTIMATES_PATH}?segment=&campaign=1&format=csv",
    f"{schema.GAINS_PATH}?daily=1",
    schema.DASHBOARD_PATH,
    f"{schema.DASHBOARD_PATH}?campaign=1",
    schema.BACKUP_PATH,
)
STANDING_OFFER = Offer("standing")
TAG = "tag"
TAGGED_STORE = Enrolment("store-0000000", "segment-0", None, None)
AFTEREFFECT_S = 1.0
"""A gap counts for an operation until this long after it, as for the estimator's run that follows a change."""


def list_offers(week: int, offer_count: int) -> list[Offer]:
    first = week * (offer_count // 2)
    return [
        Offer(f"offer-{index:07}", name=f"{index % 50}% off item {index * 7919 % 10**6}", value=1 + index % 7 / 4)
        for index in range(first, first + offer_count - 1)
    ]


def align_to_slot(time_s: float) -> float:
    """Return a slightly earlier time, for which `get_slot_ids` gives all stores the same slot whatever their phases."""
    return (time_s - 600) // 2**SLOT_EXPONENT * 2**SLOT_EXPONENT + 600


def get_slot_ids(store_keys: np.ndarray, time_s: float) -> np.ndarray:
    return lottery.get_slot_ids(store_keys, time_s - 600, SLOT_EXPONENT)


def build_increment(store_id: str, sequence: int, offers: Sequence[Offer], time_s: float) -> Increment:
    """It follows the lottery, so that the estimator fits it."""
    key = np.array([lottery.compute_store_key(store_id)], np.uint64)
    slot_ids, numbers = get_slot_ids(key, time_s), np.array([offer.number for offer in offers])
    indexes = np.argsort(lottery.draw_offer_numbers(key, slot_ids, numbers))[:ROW_COUNT]
    sums = np.random.default_rng().binomial(DECISION_COUNT, 0.04 * np.exp(0.5 * np.sin(13.0 * numbers[indexes])))
    offer_ids = tuple(offers[index].offer_id for index in indexes)
    values = pack_values((DECISION_COUNT, each) for each in sums.tolist())
    header = 3, store_id, sequence, os.urandom(16), COUNT_COST, SUM_COST, time_s - 600, time_s, 50_000
    return Increment(
        *header, offer_ids, (DECISION_COUNT,) * len(offer_ids), values, wait_s=60.0, slot_id=int(slot_ids[0])
    )


def encode_exchange(config: StoreConfig, sequence: int, offers: Sequence[Offer], time_s: float) -> list[bytes]:
    sealed = encode_message(increment := build_increment(config.store_id, sequence, offers, time_s))
    reserve = messages.ReserveRequest(config.store_id, sequence, compute_digest(sealed), increment.cost)
    upload = messages.UploadRequest(config.store_id, sealed, KnownSections())
    return [
        encode_request(path, config.token, encode_message(request))
        for path, request in ((messages.RESERVE_PATH, reserve), (messages.UPLOAD_PATH, upload))
    ]


class Link:
    """A kept connection to one replica."""

    def __init__(self, url: str, ca_certificate: str) -> None:
        self._address = urlsplit(url).hostname, urlsplit(url).port, ca_certificate
        self.connection: Connection | None = None

    async def send_request(self, request: bytes) -> None:
        while True:
            try:
                if self.connection is None:
                    self.connection = Connection(60.0)
                    await self.connection.connect(*self._address)
                status, body = await self.connection.post(request)
            except OSError:
                self.connection.close()
                self.connection, status = None, 503
            if status == 200:
                return
            if status != 503:
                raise RuntimeError(f"a request got status {status}: {body!r}")
            await asyncio.sleep(0.05)


async def upload_increments(config: StoreConfig, exchanges: Iterator[list[bytes]]) -> None:
    async def run_link(url: str) -> None:
        link = Link(url, config.ca_certificate)
        for requests in exchanges:
            for request in requests:
                await link.send_request(request)
        if link.connection is not None:
            link.connection.close()

    await asyncio.gather(*map(run_link, itertools.islice(itertools.cycle(config.replica_urls), CONNECTION_COUNT)))


async def probe_replicas(configs: Sequence[StoreConfig], values: SynchronizedArray, is_stopped: Event) -> None:
    """One store for each replica uploads without a pause. `values` gets the longest gap and the increment count."""

    async def probe_replica(index: int, config: StoreConfig) -> None:
        link, last_s = Link(config.replica_urls[index], config.ca_certificate), time.monotonic()
        for sequence in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(1)):
            for request in encode_exchange(config, sequence, [STANDING_OFFER], 1_000.0):
                await link.send_request(request)
                values[0], last_s = max(values[0], time.monotonic() - last_s), time.monotonic()
            values[1] += 1

    await asyncio.gather(*itertools.starmap(probe_replica, enumerate(configs)))


def download_plain_export(admin: AdminClient) -> None:
    """Like a client that does not accept gzip."""
    context, headers = (
        create_tls_context(admin.config.ca_certificate),
        {"authorization": f"Bearer {admin.config.token}"},
    )
    connection = http.client.HTTPSConnection(urlsplit(admin.config.replica_urls[0]).netloc, context=context)
    with contextlib.closing(connection):
        connection.request("GET", schema.STORES_PATH, None, headers)
        response = connection.getresponse()
        if response.status != 200 or not response.read().endswith(b"]"):
            raise click.ClickException(f"the export is incomplete, or has status {response.status}")


def run_reports(
    admin: AdminClient, admin_path: Path, offer_id: str, probe_values: SynchronizedArray
) -> dict[str, tuple[float, float]]:
    """Return the duration and the longest gap of each operation."""

    def tag_store() -> None:
        profiles = {TAGGED_STORE.store_id: StoreProfile(tags=(TAG, os.urandom(4).hex()))}
        admin.submit_change(UpsertStores((TAGGED_STORE,), profiles))

    token = derive_token(hash_token(admin.config.token), "metrics")
    scraper = AdminClient(msgspec.structs.replace(admin.config, token=token))
    pause_command = *FEDBANDIT_COMMAND, "offers", "pause", offer_id, "--config", admin_path
    operations = {path: lambda path=path: admin.send_request(path) for path in REPORT_PATHS} | {
        schema.METRICS_PATH: lambda: scraper.send_request(schema.METRICS_PATH),
        "stores without gzip": lambda: download_plain_export(admin),
        "tag a store": tag_store,
        "tag an offer": lambda: admin.submit_change(UpsertOffers((Offer("tagged", tags=(TAG,)),))),
        "tag the store again": tag_store,
        "pause": lambda: admin.submit_change(UpdateOffers((STANDING_OFFER.offer_id,), is_paused=True)),
        "offers pause, which copies the settings": lambda: subprocess.run(pause_command, check=True, stdout=DEVNULL),
        "offers pause": lambda: subprocess.run(pause_command, check=True, stdout=DEVNULL),
    }
    results = {}
    for name, operation in operations.items():
        start_s, probe_values[0] = time.monotonic(), 0.0
        operation()
        duration_s = time.monotonic() - start_s
        time.sleep(AFTEREFFECT_S)
        results[name] = round(duration_s, 2), round(probe_values[0], 2)
    return results


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(10), default=4_000)
@click.option("--offers", "offer_count", type=click.IntRange(2 * ROW_COUNT), default=600)
@click.option("--segments", "segment_count", type=click.IntRange(1, 256), default=8)
@click.option("--weeks", "week_count", type=click.IntRange(1), default=156)
@click.option("--week-duration", "week_duration_s", type=click.FloatRange(1), default=6.0, help="In real seconds.")
@click.option("--reports-on-core", is_flag=True, help="Start no report process, for comparison.")
@json_option
def main(
    store_count: int,
    offer_count: int,
    segment_count: int,
    week_count: int,
    week_duration_s: float,
    reports_on_core: bool,
    json_path: Path | None,
) -> None:
    """Run the reports after every 26 weeks and after the last. Exit with an error if a total is wrong."""
    clock = Clock(7 * DAY_S / week_duration_s, time.time())
    options = DeploymentOptions(
        replica_count=REPLICA_COUNT,
        worker_count=1,
        upload_interval_s=0,
        privacy=PrivacyConfig(epsilon=1e6),
        clock=clock,
    )
    segments = {f"store-{index:07}": f"segment-{index % segment_count}" for index in range(store_count + REPLICA_COUNT)}
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        deployment = create_deployment(Path(directory), options, segments, write_store_files=False)
        for path in deployment.replica_config_paths if reports_on_core else ():
            path.write_text(f"min_report_process_size = {2**53}\n{path.read_text()}")
        configs, admin = list(deployment.store_configs.values()), AdminClient(deployment.admin_config)
        cluster = stack.enter_context(LocalCluster(deployment.replica_config_paths))
        probes, stores = configs[store_count:], configs[: min(store_count, MAX_UPLOAD_COUNT)]
        admin.submit_change(SetBudgets(tuple(each.store_id for each in probes), max_increment_count=2**31 - 1))
        admin.submit_change(UpsertOffers((STANDING_OFFER,)))
        context = multiprocessing.get_context("fork")
        values, is_stopped = context.Array("d", 2), context.Event()
        prober = context.Process(target=lambda: uvloop.run(probe_replicas(probes, values, is_stopped)), daemon=True)
        prober.start()
        rss_mib, gaps_s, week_gaps_s = [], [], []
        for week in range(week_count):
            start_s, values[0] = time.monotonic(), 0.0
            admin.submit_change(UpsertOffers((STANDING_OFFER, *list_offers(week, offer_count)), retires_others=True))
            offers, late_offers = admin.get_catalogue().offers, list_offers(max(0, week - LATE_WEEK_COUNT), offer_count)
            exchanges = (
                encode_exchange(config, week + 1, offers if index else late_offers, clock.get_time_s())
                for index, config in enumerate(stores)
            )
            uvloop.run(upload_increments(stores[0], exchanges))
            time.sleep(max(0.0, start_s + week_duration_s - time.monotonic()))
            week_gaps_s.append(round(values[0], 2))
            rss_mib.append(round(psutil.Process(cluster.get_pid(cluster.find_leader())).memory_info().rss / 2**20))
            if week % 26 == 25 or week == week_count - 1:
                results = run_reports(admin, deployment.admin_config_path, offers[-1].offer_id, values)
                gaps_s += [gap_s for _, gap_s in results.values()]
                click.echo(f"Week {week + 1}: the leader's core has {rss_mib[-1]} MiB. Seconds and gaps: {results}")
        if (status := admin.get_status()).estimator_state != "running" or status.estimates_time_s is None:
            raise click.ClickException(f"the estimator has failed: {status.estimator_error or 'it has no result'}")
        is_stopped.set()
        prober.join()
        row_count = sum(row.increment_count for row in admin.get_totals().totals)
        if row_count != (expected_count := week_count * len(stores) * ROW_COUNT + int(values[1])):
            raise click.ClickException(f"the totals have {row_count} rows, expected {expected_count}")
    write_json(json_path, {"core_rss_mib": rss_mib, "longest_gap_s": max(gaps_s), "week_gaps_s": week_gaps_s})
    click.echo(f"Longest gap by week, with its import, uploads and snapshots: {week_gaps_s}")
    click.echo(f"Exact totals. Longest gap: {max(gaps_s)} s. MiB by week: {rss_mib}")


if __name__ == "__main__":
    main()
