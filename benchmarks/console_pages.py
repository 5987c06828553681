"""Times the console's pages on three real replicas, and the longest wait that each causes for an upload.

python -m benchmarks.console_pages --stores 120000 --offers 2000 --segments 256

99% of the stores have confirmed their offers. One store uploads about 20 times a second.
"""

import asyncio
import contextlib
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Callable
from datetime import date
from multiprocessing.sharedctypes import SynchronizedArray
from multiprocessing.synchronize import Event
from pathlib import Path
from types import SimpleNamespace

import click
import uvloop
from msgspec.structs import replace

from benchmarks.rotation import REPLICA_COUNT, STANDING_OFFER, Link, encode_exchange, list_offers
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import Deployment, DeploymentOptions, create_deployment
from fedbandit.cli.output import print_table
from fedbandit.coordinator.admin.schema import DASHBOARD_PATH, DASHBOARD_STORES_PATH
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import SetBudgets
from fedbandit.coordinator.state.commands import Tick
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.replication.data_directory import DataDirectory
from fedbandit.server.config import load_replica_config
from fedbandit.server.local_cluster import LocalCluster
from tests.console.harness import FormClient, Page, read_form, upload_file
from tests.spreadsheets.workbooks import Styled, write_workbook

RUN_COUNT = 5
UPLOAD_PAUSE_S = 0.04


def confirm_catalogues(deployment: Deployment) -> None:
    """Rewrite the replicas' first state, because 120,000 real downloads would take minutes."""
    directories = [
        DataDirectory(Path(load_replica_config(path).replication.data_directory))
        for path in deployment.replica_config_paths
    ]
    state = decode_state(directories[0].read_genesis())
    logged_time, accounts = state.logged_time, [each for each in state.accounts.values() if each.index % 100]
    tags = {each.store_id: state.get_store_catalogue(each).tag for each in accounts}
    tick = Tick("replica-1", REPLICA_COUNT, state.time_ms, tuple(tags), new_catalogue_tags=tags)
    CoordinatorMachine(state).apply_commands(0, [tick])
    state.logged_time, state.store_catalogues = logged_time, {}
    for directory in directories:
        directory.write_genesis(encode_state(state), directory.read_marker())


def write_flyer(offers: list[Offer]) -> bytes:
    start, end = (Styled(date(2090, 3, day), "d/m/yyyy") for day in (1, 7))
    rows = [[each.offer_id, each.name, each.value + 1, start, end, "14d", f"Code {each.offer_id}"] for each in offers]
    return write_workbook([["offer_id", "name", "value", "start", "end", "outcome_window_s", "payload"], *rows])


async def upload_increments(config: StoreConfig, values: SynchronizedArray, is_stopped: Event) -> None:
    """Upload to the replica that shows the pages. `values` gets the longest request and the increment count."""
    link = Link(config.replica_urls[0], config.ca_certificate)
    while not is_stopped.is_set():
        for request in encode_exchange(config, int(values[1]) + 1, [STANDING_OFFER], 1_000.0):
            start_s = time.monotonic()
            await link.send_request(request)
            values[0] = max(values[0], time.monotonic() - start_s)
        values[1] += 1
        await asyncio.sleep(UPLOAD_PAUSE_S)


def list_operations(client: FormClient, offers: list[Offer]) -> dict[str, Callable[[], Page]]:
    def pause_offer() -> Page:
        page = client.post(paths.OFFER_STATE, fields | {"pause": next(offer_ids)})
        locations.append(page.headers["location"])
        return page

    offer_ids, flyer = (each.offer_id for each in offers), write_flyer(offers)
    fields, locations = read_form(client.get(paths.OFFERS), paths.OFFER_STATE), []
    large_flyer = write_flyer(list_offers(0, 10_000))
    page_paths = (
        f"{DASHBOARD_STORES_PATH}?condition=outdated",
        DASHBOARD_STORES_PATH,
        f"{DASHBOARD_STORES_PATH}?page=1200",
        f"{DASHBOARD_STORES_PATH}?search=STORE-00421",
        f"{DASHBOARD_STORES_PATH}?search=store+deli&condition=out-of-budget",
        f"{DASHBOARD_STORES_PATH}?store_id=STORE-0000007",
        paths.OFFERS,
        f"{paths.OFFERS}?search=OFF+item&state=active&page=20",
        f"{paths.OFFER}?offer_id={offers[-1].offer_id}",
        paths.CHANGES,
        DASHBOARD_PATH,
    )
    return {path: lambda path=path: client.get(path) for path in page_paths} | {
        "a pause": pause_offer,
        "its page, with the count of stores": lambda: client.get(locations[-1]),
        f"preview of {len(offers):,} offers as XLSX": lambda: upload_file(client, flyer),
        "preview of 9,999 offers as XLSX": lambda: upload_file(client, large_flyer),
    }


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(100), default=120_000)
@click.option("--offers", "offer_count", type=click.IntRange(10, 10_000), default=2_000)
@click.option("--segments", "segment_count", type=click.IntRange(1, 256), default=256)
def main(store_count: int, offer_count: int, segment_count: int) -> None:
    """Print the median and the worst of five runs. Exit with an error if an upload is not counted once."""
    offers = [
        replace(
            each, segments=(f"segment-{index % segment_count}",) * (index % 7 == 0), tags=("deli",) * (index % 10 == 0)
        )
        for index, each in enumerate(list_offers(0, offer_count))
    ]
    options = DeploymentOptions(
        replica_count=REPLICA_COUNT,
        worker_count=1,
        catalogue=Catalogue((STANDING_OFFER, *offers)),
        privacy=PrivacyConfig(epsilon=1e6),
        upload_interval_s=0,
    )
    segments = {f"store-{index:07}": f"segment-{index % segment_count}" for index in range(store_count)}
    profiles = dict.fromkeys(list(segments)[::3], StoreProfile("Europe/Berlin", ("deli", "fuel")))
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        deployment = create_deployment(Path(directory), options, segments, profiles=profiles, write_store_files=False)
        confirm_catalogues(deployment)
        stack.enter_context(LocalCluster(deployment.replica_config_paths))
        admin, probe = AdminClient(deployment.admin_config), next(iter(deployment.store_configs.values()))
        admin.submit_change(SetBudgets((probe.store_id,), max_increment_count=2**31 - 1))
        context = multiprocessing.get_context("fork")
        values, is_stopped = context.Array("d", 2), context.Event()
        prober = context.Process(target=lambda: uvloop.run(upload_increments(probe, values, is_stopped)), daemon=True)
        prober.start()
        client = FormClient(SimpleNamespace(deployment=deployment)).start_session("", admin.config.token)
        time.sleep(20)  # The estimator and the report processes start.
        rows = []
        for name, operation in (list_operations(client, offers) | {"idle": lambda: time.sleep(0.5)}).items():
            durations_s, values[0] = [], 0.0
            for _ in range(RUN_COUNT):
                start_s, page = time.monotonic(), operation()
                durations_s.append(time.monotonic() - start_s)
                if page is not None and page.status >= 400:
                    raise click.ClickException(f"{name} got status {page.status}: {page.text[-2_000:]}")
                time.sleep(0.2)
            rows.append(
                (name, *(f"{each:.2f}" for each in (statistics.median(durations_s), max(durations_s), values[0])))
            )
        is_stopped.set()
        prober.join()
        print_table(("operation", "median s", "worst s", "longest wait of an upload, s"), rows)
        if (merged_count := admin.get_status().merged_count) != values[1]:
            raise click.ClickException(f"{merged_count} increments are merged, expected {values[1]:.0f}")


if __name__ == "__main__":
    main()
