"""`python -m benchmarks.storm.core_limit`: the cores and etcd of three real replicas, without HTTP and TLS.

Each ingress worker is replaced by a generator of parsed requests, so a few CPUs can offer 100,000 exchanges a second.
The time includes the log, ticks, evictions, snapshots and the estimator's input. The stores have uploaded before.
"""

import asyncio
import itertools
import os
import pickle
import pkgutil
import random
import socket
import sys
import tempfile
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.storm.chain import create_chain
from benchmarks.storm.targets import read_coordinator_totals
from fedbandit.cli.main import main as run_fedbandit
from fedbandit.cli.output import json_option, write_json
from fedbandit.coordinator.serving.store_api import StoreRequest, parse_reserve_request, parse_upload_request
from fedbandit.protocol.increment import unpack_values
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.replication.group_commit import ROUND_INTERVAL_S, get_next_interval_start_s
from fedbandit.server import ingress
from fedbandit.server.http import Response, hash_token
from fedbandit.server.https import BATCH_LEAD_S
from fedbandit.server.local_cluster import LocalCluster
from fedbandit.server.overload import find_cpu_clock, reduce_garbage_collection

MODULE_NAME = "benchmarks.storm.core_limit"
DIRECTORY_VARIABLE = "FEDBANDIT_CORE_LIMIT_DIRECTORY"
REPLICA_COUNT = 3
TEMPLATE_COUNT = 1_000
SETTLE_S = 5.0
POLL_INTERVAL_S = 0.05
PHASE_TIMEOUT_S = 600.0
START_DELAY_S = 1.0
KILL_DELAY_S = 0.2
FAILOVER_WINDOW_S = 4.0


@dataclass(frozen=True)
class Phase:
    """One generator's part. Each of `sequences` is an upload of each store."""

    tokens: dict[str, str]
    templates: list[tuple[StoreRequest, StoreRequest]]
    sequences: range
    start_s: float
    rate_per_s: float
    max_open_count: int


@dataclass(frozen=True)
class PhaseResult:
    finished_s: np.ndarray
    latencies_s: np.ndarray
    noised_count: int


async def run_phase(core, phase: Phase) -> PhaseResult:
    """Like an ingress worker, it hands over its requests just before each round."""
    callers = [{"store_id": name, "token_hash": hash_token(token)} for name, token in phase.tokens.items()]
    random.Random(0).shuffle(callers)
    templates = [
        (*pair, sum(count for count, _ in unpack_values(pair[1].command.noised_values))) for pair in phase.templates
    ]
    exchanges = zip(itertools.product(phase.sequences, callers), itertools.cycle(templates))
    due, finished_s, latencies_s = deque(), [], []
    total_count, started_count, noised_count = len(callers) * len(phase.sequences), 0, 0

    def send_request(requests: tuple[StoreRequest, ...], scheduled_s: float) -> None:
        def receive_response(response: Response) -> None:
            if response.status not in (200, 503):
                raise AssertionError(f"a request got status {response.status}: {response.body!r}")
            if remaining := requests[response.status == 200 :]:
                due.append((remaining, scheduled_s))
            else:
                finished_s.append(now_s := time.time())
                latencies_s.append(now_s - scheduled_s)

        core.forward(requests[0], receive_response)

    while len(finished_s) < total_count:
        await asyncio.sleep(get_next_interval_start_s(ROUND_INTERVAL_S, 2 * BATCH_LEAD_S) - time.monotonic())
        scheduled_count = int((time.time() - phase.start_s) * phase.rate_per_s)
        while started_count < min(total_count, scheduled_count, len(finished_s) + phase.max_open_count):
            (sequence, caller), (*requests, count) = next(exchanges)
            fields = caller | {"sequence": sequence, "digest": os.urandom(32)}
            requests = tuple([replace(each, command=replace(each.command, **fields), **caller) for each in requests])
            due.append((requests, phase.start_s + started_count / phase.rate_per_s))
            started_count, noised_count = started_count + 1, noised_count + count
        while due:
            send_request(*due.popleft())
    return PhaseResult(np.array(finished_s), np.array(latencies_s), noised_count)


async def run_generator(connection: socket.socket, settings: ingress.IngressSettings) -> None:
    """Take one file of each phase from the directory of its replica."""

    async def send_heartbeats() -> None:
        while not core.channel.closed.is_set():
            core.channel.send((0, ingress.Heartbeat({})))
            await asyncio.sleep(ingress.HEARTBEAT_INTERVAL_S)

    async def run_phases() -> None:
        for number in itertools.count():
            while not (path := directory / f"{index}-{number}.phase").exists():
                await asyncio.sleep(POLL_INTERVAL_S)
            phase = pickle.loads(path.read_bytes())
            reduce_garbage_collection()
            write_file(path.with_suffix(".result"), await run_phase(core, phase))

    directory = Path(os.environ[DIRECTORY_VARIABLE], str(settings.listener.port))
    for index in itertools.count():
        try:
            (directory / str(index)).mkdir()
            break
        except FileExistsError:
            continue
    link_type = pkgutil.resolve_name(settings.core_link_name)
    core = link_type(os.getppid(), settings.worker_count, settings.min_block_size)
    await core.channel.connect(connection)
    if index == 0:
        await ingress.run_until_first_exit(ingress.Ingress({}, core, 1).serve(settings.listener), send_heartbeats())
    await ingress.run_until_first_exit(run_phases(), send_heartbeats())


def write_file(path: Path, content: object) -> None:
    path.with_suffix(".partial").write_bytes(pickle.dumps(content))
    path.with_suffix(".partial").rename(path)


def read_cpu_s(cluster: LocalCluster) -> np.ndarray:
    """Return a row for each replica: its core's time and its etcd's."""
    cores = [psutil.Process(cluster.get_pid(index)) for index in range(REPLICA_COUNT)]
    etcds = [next(each for each in core.children(recursive=True) if each.name() == "etcd") for core in cores]
    return np.array(
        [[time.clock_gettime(find_cpu_clock(each.pid)) for each in pair] for pair in zip(cores, etcds, strict=True)]
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(TEMPLATE_COUNT), default=120_000)
@click.option("--offers", "offer_count", type=click.IntRange(8), default=600)
@click.option("--rate", "rate_per_s", type=click.FloatRange(1), default=50_000, help="Offered exchanges a second.")
@click.option("--increments", "increment_count", type=click.IntRange(1), default=8, help="Per store.")
@click.option("--generators", "generator_count", type=click.IntRange(1), default=2, help="Per replica.")
@click.option("--open-requests", "open_count", type=click.IntRange(1), default=2_400, help="Per replica.")
@click.option("--blocks/--no-blocks", "has_blocks", default=True)
@click.option("--failover", is_flag=True, help="Then kill the leader in a one-second storm of a third of the stores.")
@json_option
def main(
    store_count: int,
    offer_count: int,
    rate_per_s: float,
    increment_count: int,
    generator_count: int,
    open_count: int,
    has_blocks: bool,
    failover: bool,
    json_path: Path | None,
) -> None:
    def start_generators(number: int, sequences: range, tokens: list[tuple[str, str]], rate_per_s: float) -> list[Path]:
        paths = [each / f"{1 + index}-{number}.phase" for each in directories for index in range(generator_count)]
        start_s = time.time() + START_DELAY_S
        for index, path in enumerate(paths):
            part = dict(tokens[index :: len(paths)])
            limits = rate_per_s / len(paths), min(len(part) // 2, open_count // generator_count)
            write_file(path, Phase(part, templates, sequences, start_s, *limits))
        return paths

    def wait_for_results(paths: list[Path]) -> list[PhaseResult]:
        start_s = time.time()
        while not all(path.with_suffix(".result").exists() for path in paths):
            if time.time() > start_s + PHASE_TIMEOUT_S:
                raise click.ClickException(f"the generators have not finished within {PHASE_TIMEOUT_S} s")
            time.sleep(POLL_INTERVAL_S)
        return [pickle.loads(path.with_suffix(".result").read_bytes()) for path in paths]

    def run_failover() -> tuple[list[PhaseResult], dict[str, float]]:
        del directories[leader]
        pids = {index: cluster.get_pid(index) for index in range(REPLICA_COUNT) if index != leader}
        storm_tokens = tokens[::3]
        paths = start_generators(2, range(2 + increment_count, 3 + increment_count), storm_tokens, len(storm_tokens))
        time.sleep(START_DELAY_S + KILL_DELAY_S)
        cluster.kill_replica(leader)
        core_s = {index: -time.clock_gettime(find_cpu_clock(pid)) for index, pid in pids.items()}
        time.sleep(FAILOVER_WINDOW_S)
        core_s = {index: core_s[index] + time.clock_gettime(find_cpu_clock(pid)) for index, pid in pids.items()}
        storm_results = wait_for_results(paths)
        return storm_results, {
            "failover_p99_s": np.quantile(np.concatenate([each.latencies_s for each in storm_results]), 0.99),
            "new_leader_core_s": core_s.pop(cluster.find_leader()),
            "remaining_follower_core_s": core_s.popitem()[1],
        }

    with tempfile.TemporaryDirectory() as directory:
        options = {"worker_count": 1 + generator_count, "upload_interval_s": 0, "privacy": PrivacyConfig(epsilon=1e3)}
        options |= {} if has_blocks else {"min_block_size": 2**30}
        chain = create_chain(Path(directory, "chain"), store_count, offer_count, TEMPLATE_COUNT, **options)
        templates = [
            (
                parse_reserve_request(b"", exchange.reserve_request.partition(b"\r\n\r\n")[2]),
                parse_upload_request(b"", exchange.upload_request.partition(b"\r\n\r\n")[2]),
            )
            for exchange in chain.exchanges
        ]
        os.environ |= {DIRECTORY_VARIABLE: directory, "PYTHONPATH": os.pathsep.join(sys.path)}
        command = sys.executable, "-c", f"from {MODULE_NAME} import serve_generators; serve_generators()", "serve"
        cluster = LocalCluster(chain.replica_config_paths, command)
        directories = [Path(directory, str(config.listener.port)) for config in cluster.configs]
        for path in directories:
            path.mkdir()
        with cluster:
            time.sleep(SETTLE_S)
            tokens = list(chain.tokens.items())
            first_results = wait_for_results(start_generators(0, range(1, 2), tokens, rate_per_s))
            time.sleep(SETTLE_S)
            leader, start_cpu_s = cluster.find_leader(), read_cpu_s(cluster)
            results = wait_for_results(start_generators(1, range(2, 2 + increment_count), tokens, rate_per_s))
            cpu_us = 1e6 * (read_cpu_s(cluster) - start_cpu_s) / (store_count * increment_count)
            rss_mib = psutil.Process(cluster.get_pid(leader)).memory_info().rss / 2**20
            storm_results, failover_figures = [], {}
            if failover:
                time.sleep(SETTLE_S)
                storm_results, failover_figures = run_failover()
            merged_count, totals = read_coordinator_totals(chain.admin_config)
    expected = (
        store_count * (1 + increment_count) + failover * len(tokens[::3]),
        sum(each.noised_count for each in first_results + results + storm_results),
    )
    if (actual := (merged_count, sum(count for count, _ in totals.values()))) != expected:
        raise click.ClickException(f"the increments and their noised counts sum to {actual}, expected {expected}")
    finished_s = np.concatenate([each.finished_s for each in results])
    p50_s, p99_s = np.quantile(np.concatenate([each.latencies_s for each in results]), [0.5, 0.99])
    figures = {
        "goodput_per_s": len(finished_s) / np.ptp(finished_s),
        "leader_core_us": cpu_us[leader, 0],
        "follower_core_us": np.delete(cpu_us[:, 0], leader).mean(),
        "leader_etcd_us": cpu_us[leader, 1],
        "p50_s": p50_s,
        "p99_s": p99_s,
        "longest_gap_s": max(np.diff(each.finished_s).max() for each in results),
        "leader_rss_mib": rss_mib,
    } | failover_figures
    write_json(json_path, figures := {name: round(float(value), 3) for name, value in figures.items()})
    click.echo(f"Exact totals. {figures}")


def serve_generators() -> None:
    """Run a replica whose first worker serves only probes and operators, and whose others are generators."""
    ingress.WORKER_NAME = f"{MODULE_NAME}:run_generator"
    run_fedbandit()


if __name__ == "__main__":
    pkgutil.resolve_name(f"{MODULE_NAME}:main")()  # The generators unpickle its classes by this name.
