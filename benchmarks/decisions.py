"""Times a decision plus its outcome through fedbandit's public API, and through river, Vowpal Wabbit and MABWiser.

fedbandit runs against a real replica with its background thread on. The learners take turns, on the same rates.
"""

import itertools
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import click
import numpy as np
from mabwiser.mab import MAB, LearningPolicy
from river.bandit import UCB
from vowpalwabbit import Workspace

from fedbandit import StoreClient, TerminalClient
from fedbandit.admin.deployment import Deployment, DeploymentOptions, create_deployment
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.learning.store.planner import Seal, SharingStatus, StorePlanner
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.local_cluster import LocalCluster

OFFER_IDS = [f"offer-{index}" for index in range(60)]
RATES = dict(
    zip(OFFER_IDS, np.random.default_rng(0).lognormal(np.log(0.04), 0.5, len(OFFER_IDS)).tolist(), strict=True)
)
STORE_IDS = ("default", "uploading", "agent")
BATCH_COUNT = 200
CHECKOUTS_PER_S = 1_000
SHARED_COUNT_PER_UPLOAD = 200
SYNC_TIMEOUT_S = 60.0

draw_uniform = random.Random(0).random
Checkout = Callable[[], object]


class UploadingPlanner(StorePlanner):
    """Seals an increment of 8 offers about once a second, which is 600 times a real store's limit."""

    def __init__(self) -> None:
        super().__init__(np.random.default_rng(0))
        self._offer_ids = itertools.cycle(OFFER_IDS[:8])
        self._open_count = 0

    def select_shared_offer(self) -> str | None:
        self._open_count -= 1
        return next(self._offer_ids) if self._open_count >= 0 else None

    def advance(self, status: SharingStatus) -> Seal | None:
        self._open_count = SHARED_COUNT_PER_UPLOAD - sum(status.shared_counts.values())
        if self._open_count > 0 or status.now_s < status.earliest_seal_s:
            return None
        self._open_count = SHARED_COUNT_PER_UPLOAD
        return Seal(tuple(status.shared_counts), 20_000_000, 230_000_000)


def create_fedbandit_checkout(client: StoreClient | TerminalClient) -> Checkout:
    def run_checkout() -> None:
        decision = client.select_offer()
        client.record_outcome(decision.decision_id, draw_uniform() < RATES[decision.offer_id])

    return run_checkout


def create_restricted_checkout(client: StoreClient) -> Checkout:
    """Each customer has a key, and is eligible for a random half of the offers."""
    customers = itertools.cycle(
        [(frozenset(random.Random(seed).sample(OFFER_IDS, 30)), f"card-{seed}") for seed in range(1000)]
    )

    def run_checkout() -> None:
        decision = client.select_offer(*next(customers))
        client.record_outcome(decision.decision_id, draw_uniform() < RATES[decision.offer_id])

    return run_checkout


def create_matched_checkout(client: StoreClient) -> Checkout:
    """Each customer matches a random 40 of the offers."""
    customers = itertools.cycle(
        [
            {offer_id: 1 + index % 3 for index, offer_id in enumerate(random.Random(seed).sample(OFFER_IDS, 40))}
            for seed in range(1000)
        ]
    )

    def run_checkout() -> None:
        decision = client.select_offer(match_levels=next(customers))
        client.record_outcome(decision.decision_id, draw_uniform() < RATES[decision.offer_id])

    return run_checkout


def create_river_checkout() -> Checkout:
    policy = UCB(delta=0.1, seed=0)

    def run_checkout() -> None:
        offer_id = policy.pull(OFFER_IDS)
        policy.update(offer_id, float(draw_uniform() < RATES[offer_id]))

    return run_checkout


def create_vowpal_wabbit_checkout() -> Checkout:
    """`--cb` returns the action itself, which is faster than sampling from the list that `--cb_explore` returns."""
    workspace = Workspace(f"--cb {len(OFFER_IDS)} --quiet")

    def run_checkout() -> None:
        action = workspace.predict("|")
        workspace.learn(f"{action}:{-int(draw_uniform() < RATES[OFFER_IDS[action - 1]])}:1 |")

    return run_checkout


def create_mabwiser_checkout() -> Checkout:
    bandit = MAB(OFFER_IDS, LearningPolicy.UCB1(alpha=0.1), seed=0)
    bandit.fit(OFFER_IDS, [0] * len(OFFER_IDS))

    def run_checkout() -> None:
        offer_id = bandit.predict()
        bandit.partial_fit([offer_id], [int(draw_uniform() < RATES[offer_id])])

    return run_checkout


def measure_mean_us(run_checkout: Checkout, duration_s: float) -> float:
    """Closed loop. The time includes what the background thread takes from it."""
    count, start_s = 0, time.perf_counter()
    while (elapsed_s := time.perf_counter() - start_s) < duration_s:
        for _ in range(BATCH_COUNT):
            run_checkout()
        count += BATCH_COUNT
    return 1e6 * elapsed_s / count


def measure_latency_us(run_checkout: Checkout, duration_s: float) -> dict[str, float]:
    """Rate-limited, so that the background thread runs between checkouts and can hold the lock at an arrival."""
    call_times_s, response_times_s = [], []
    for _ in range(int(duration_s * CHECKOUTS_PER_S)):
        arrival_s = time.perf_counter() + 1 / CHECKOUTS_PER_S
        time.sleep(1 / CHECKOUTS_PER_S)
        start_s = time.perf_counter()
        run_checkout()
        end_s = time.perf_counter()
        call_times_s.append(end_s - start_s)
        response_times_s.append(end_s - arrival_s)
    p50, p99, p999, maximum = (1e6 * np.quantile(call_times_s, [0.5, 0.99, 0.999, 1])).tolist()
    # The second series adds the wait for the GIL and for the scheduler, from the end of the sleep.
    return {
        "p50": p50,
        "p99": p99,
        "p99.9": p999,
        "max": maximum,
        "p99.9 with wake-up": 1e6 * float(np.quantile(response_times_s, 0.999)),
    }


def wait_for_view(client: StoreClient) -> None:
    end_s = time.monotonic() + SYNC_TIMEOUT_S
    while (status := client.get_status()).view_version is None:
        if time.monotonic() > end_s:
            raise click.ClickException(f"the store got no view within {SYNC_TIMEOUT_S} s: {status.last_error}")
        time.sleep(0.05)


@contextmanager
def start_agent(config_path: Path) -> Iterator[tuple[subprocess.Popen[str], str]]:
    command = [sys.executable, "-m", "fedbandit", "agent", str(config_path), "--port=0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process, process.stdout.readline().split()[-1]
        finally:
            process.kill()


def compare_learners(deployment: Deployment, duration_s: float, repeat_count: int) -> dict[str, list[float]]:
    with StoreClient.open(deployment.store_config_paths["default"]) as client:
        wait_for_view(client)
        checkouts = {
            "fedbandit": create_fedbandit_checkout(client),
            "fedbandit-with-key-and-eligibility": create_restricted_checkout(client),
            "fedbandit-with-40-matches": create_matched_checkout(client),
            "river": create_river_checkout(),
            "vowpalwabbit": create_vowpal_wabbit_checkout(),
            "mabwiser": create_mabwiser_checkout(),
        }
        times_us: dict[str, list[float]] = {name: [] for name in checkouts}
        for _, (name, run_checkout) in itertools.product(range(repeat_count), checkouts.items()):
            times_us[name].append(measure_mean_us(run_checkout, duration_s))
            time.sleep(1)  # A peer must not pay for the store's last commit.
        if error := client.get_status().last_error:
            raise click.ClickException(f"the store did not keep synchronizing: {error}")
    return times_us


def measure_scenarios(
    deployment: Deployment, cluster: LocalCluster, duration_s: float
) -> tuple[dict[str, dict[str, float]], int]:
    """Return the latencies by scenario, and the number of uploads in the first."""
    paths, latencies = deployment.store_config_paths, {}
    with StoreClient.open(paths["uploading"], planner=UploadingPlanner()) as client:
        wait_for_view(client)
        latencies["uploading"] = measure_latency_us(create_fedbandit_checkout(client), duration_s)
        upload_count = client.get_status().acknowledged_sequence
        cluster.pause_replica(0)
        latencies["black-holed coordinator"] = measure_latency_us(create_fedbandit_checkout(client), duration_s)
        if upload_count == 0 or client.get_status().last_error is None:
            raise click.ClickException(f"the scenarios did not take place: {client.get_status()}")
        cluster.resume_replica(0)
    latencies["empty call"] = measure_latency_us(lambda: None, duration_s)
    # Closing the terminal reports the outcomes that the killed agent never received.
    with suppress(StorageError), start_agent(paths["agent"]) as (process, url), TerminalClient(url) as terminal:
        latencies["through the agent"] = measure_latency_us(create_fedbandit_checkout(terminal), duration_s)
        process.send_signal(signal.SIGSTOP)
        latencies["frozen agent"] = measure_latency_us(create_fedbandit_checkout(terminal), duration_s / 3)
        process.send_signal(signal.SIGCONT)
        time.sleep(3)
        process.kill()
        latencies["killed agent"] = measure_latency_us(create_fedbandit_checkout(terminal), duration_s / 3)
    return latencies, upload_count


@click.command(help=__doc__)
@click.option(
    "--duration",
    "duration_s",
    type=click.FloatRange(0.1),
    default=2.0,
    show_default=True,
    help="Seconds per turn. A latency scenario takes five times as long.",
)
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=3, show_default=True)
@json_option
def main(duration_s: float, repeat_count: int, json_path: Path | None) -> None:
    options = DeploymentOptions(
        replica_count=1,
        worker_count=1,
        catalogue=Catalogue(tuple(Offer(offer_id, outcome_window_s=0) for offer_id in OFFER_IDS)),
        privacy=PrivacyConfig(epsilon=1000),
        upload_interval_s=0,
    )
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "chain"
        deployment = create_deployment(directory, options, dict.fromkeys(STORE_IDS, "all"))
        cluster = stack.enter_context(LocalCluster(deployment.replica_config_paths))
        times_us = compare_learners(deployment, duration_s, repeat_count)
        latencies, upload_count = measure_scenarios(deployment, cluster, max(5 * duration_s, 4))
    medians_us = {name: statistics.median(values) for name, values in times_us.items()}
    print_table(
        ["decision plus outcome", "median us", "min", "max"],
        [
            [name, *(f"{each:.1f}" for each in (medians_us[name], min(values), max(values)))]
            for name, values in times_us.items()
        ],
    )
    click.echo(f"\nLatency in us at {CHECKOUTS_PER_S} checkouts/s, with {upload_count} uploads in the first row:")
    print_table(
        ["scenario", *latencies["uploading"]],
        [[name, *(f"{each:.0f}" for each in values.values())] for name, values in latencies.items()],
    )
    write_json(
        json_path,
        {"decision_us": medians_us, "repeats_us": times_us, "latency_us": latencies, "upload_count": upload_count},
    )


if __name__ == "__main__":
    main()
