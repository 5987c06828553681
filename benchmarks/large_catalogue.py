"""Times the decisions of one store with a large catalogue during a launch, or measures its disk writes.

Other stores upload meanwhile, so the store receives new models. Each latency scenario includes a recall.
"""

import functools
import itertools
import multiprocessing
import os
import random
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.decisions import Checkout, measure_latency_us, measure_mean_us, start_agent, wait_for_view
from benchmarks.storm.chain import Chain, create_chain
from benchmarks.storm.generator import Load, run_load
from fedbandit import StoreClient, TerminalClient
from fedbandit.admin.client import AdminClient
from fedbandit.admin.enrolment import write_store_files
from fedbandit.cli.output import json_option, write_json
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.server.local_cluster import LocalCluster

STORE_COUNT = 600
CUSTOMER_COUNT = 1_000
MATCH_COUNT = 40
CHECKOUTS_PER_S = 2.5
LOOP_DURATION_S = 1.0
LOOP_COUNT = 3
WARM_UP_S = 5.0


class CheckoutDriver:
    """Runs checkouts, and checks the offer of each."""

    def __init__(self, chain: Chain) -> None:
        self._admin, self._random = AdminClient(chain.admin_config), random.Random(0)
        self._offer_ids = [offer.offer_id for offer in chain.catalogue.offers]
        rates = np.random.default_rng(0).lognormal(np.log(0.04), 0.5, len(self._offer_ids))
        self._rates = dict(zip(self._offer_ids, rates.tolist(), strict=True))
        self.offline_count = 0

    def list_customers(self, scenario: str) -> list[dict]:
        """Return each customer's arguments of `select_offer`."""
        sample = functools.partial(self._random.sample, self._offer_ids)
        draw_arguments = {
            "plain": dict,
            "key": lambda: {"customer_key": self._random.randbytes(8).hex()},
            "eligibility list": lambda: {"eligible_offer_ids": sample(len(self._offer_ids) // 2)},
            "eligibility set": lambda: {"eligible_offer_ids": frozenset(sample(len(self._offer_ids) // 2))},
            "matches": lambda: {"match_levels": {each: self._random.randint(1, 3) for each in sample(MATCH_COUNT)}},
        }[scenario]
        return [draw_arguments() for _ in range(CUSTOMER_COUNT)]

    def create_checkout(self, client: StoreClient | TerminalClient, scenario: str) -> Checkout:
        """Check each customer's first decision, because a search of a list would distort the timed ones."""
        customers = self.list_customers(scenario)
        for arguments in customers if scenario.startswith("eligibility") else ():
            if (offer_id := client.select_offer(**arguments).offer_id) not in arguments["eligible_offer_ids"]:
                raise click.ClickException(f"the offer {offer_id} is not eligible")
        next_arguments, draw_uniform = itertools.cycle(customers).__next__, self._random.random

        def run_checkout() -> None:
            decision = client.select_offer(**next_arguments())
            client.record_outcome(decision.decision_id, draw_uniform() < self._rates[decision.offer_id])
            self.offline_count += decision.decision_id[0] == "t"

        return run_checkout

    def measure_with_recall(
        self, client: StoreClient | TerminalClient, scenario: str, duration_s: float
    ) -> dict[str, float]:
        run_checkout, offer_id = self.create_checkout(client, scenario), client.select_offer().offer_id

        def recall_offer() -> None:
            time.sleep(duration_s / 4)
            self._admin.submit_change(UpdateOffers((offer_id,), is_paused=True))

        with ThreadPoolExecutor(1) as executor:
            recall = executor.submit(recall_offer)
            latencies_us = measure_latency_us(run_checkout, duration_s)
        recall.result()
        if client.select_offer([offer_id]).offer_id is not None:
            raise click.ClickException(f"the recalled offer {offer_id} is still served")
        return {name: round(each) for name, each in latencies_us.items()}


@contextmanager
def start_launch(
    offer_count: int, duration_s: float, uploader_count: int = STORE_COUNT - 1, **options
) -> Iterator[tuple[CheckoutDriver, Path]]:
    """Yield the first store's `store.toml` too. Each uploader, another store, uploads once within `duration_s`."""
    with tempfile.TemporaryDirectory() as name:
        chain = create_chain(Path(name) / "chain", STORE_COUNT, offer_count, replica_count=1, worker_count=1, **options)
        write_store_files(Path(name) / "stores", [chain.first_store_config])
        load = Load(
            chain.admin_config.replica_urls,
            chain.admin_config.ca_certificate,
            chain.exchanges[1 : 1 + uploader_count],
            duration_s,
        )
        with LocalCluster(chain.replica_config_paths):
            cpus = [max(os.sched_getaffinity(0))]
            uploader = multiprocessing.get_context("fork").Process(target=run_load, args=(load, cpus))
            uploader.start()
            try:
                yield CheckoutDriver(chain), Path(name) / "stores" / chain.first_store_config.store_id / "store.toml"
            finally:
                uploader.join()


def measure_decisions(driver: CheckoutDriver, config_path: Path, scenarios: list[str], duration_s: float) -> dict:
    with start_agent(config_path) as (_, url), TerminalClient(url) as terminal:
        time.sleep(WARM_UP_S)
        latencies_us = {"agent": driver.measure_with_recall(terminal, "plain", duration_s)}
    with StoreClient.open(config_path) as client:
        wait_for_view(client)
        latencies_us["eligibility list"] = driver.measure_with_recall(client, "eligibility list", duration_s)
        checkouts = {scenario: driver.create_checkout(client, scenario) for scenario in scenarios}
        times_us = {scenario: [] for scenario in scenarios}
        for _, (scenario, run_checkout) in itertools.product(range(LOOP_COUNT), checkouts.items()):
            times_us[scenario].append(round(measure_mean_us(run_checkout, LOOP_DURATION_S), 1))
    return {"closed_loop_us": times_us, "latency_us": latencies_us, "offline_count": driver.offline_count}


def measure_writes(driver: CheckoutDriver, config_path: Path, duration_s: float) -> dict:
    """Linux counts each page that this process dirties, without the file system's own journal."""
    get_counters = psutil.Process().io_counters
    with StoreClient.open(config_path) as client:
        wait_for_view(client)
        run_checkout = driver.create_checkout(client, "key")
        time.sleep(WARM_UP_S)
        view_versions = set()
        start_s, start_bytes, start_cpu_s = time.monotonic(), get_counters().write_bytes, time.process_time()
        while (elapsed_s := time.monotonic() - start_s) < duration_s:
            run_checkout()
            view_versions.add(client.get_status().view_version)
            time.sleep(1 / CHECKOUTS_PER_S)
        return {
            "gb_per_day": round((get_counters().write_bytes - start_bytes) / elapsed_s * 86_400 / 1e9, 3),
            "cpu_ms_per_s": round(1e3 * (time.process_time() - start_cpu_s) / elapsed_s, 1),
            "view_count": len(view_versions),
            "last_error": client.get_status().last_error,
        }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--offers", "offer_count", type=click.IntRange(MATCH_COUNT), default=600)
@click.option("--duration", "duration_s", type=click.FloatRange(8), default=10.0, help="Seconds per latency scenario.")
@click.option("--matches/--no-matches", "has_matches", default=True, help="Releases before 0.4.0 take no levels.")
@click.option("--writes", "measures_writes", is_flag=True, help="Instead, measure disk writes for --duration seconds.")
@json_option
def main(offer_count: int, duration_s: float, has_matches: bool, measures_writes: bool, json_path: Path | None) -> None:
    scenarios = ["plain", "eligibility list", "eligibility set", *["matches"] * has_matches]
    launch_s = duration_s if measures_writes else 2 * duration_s + LOOP_COUNT * LOOP_DURATION_S * len(scenarios)
    with start_launch(offer_count, launch_s + WARM_UP_S) as (driver, config_path):
        if measures_writes:
            figures = measure_writes(driver, config_path, duration_s)
        else:
            figures = measure_decisions(driver, config_path, scenarios, duration_s)
    click.echo("\n".join(f"{name}: {value}" for name, value in figures.items()))
    write_json(json_path, figures)


if __name__ == "__main__":
    main()
