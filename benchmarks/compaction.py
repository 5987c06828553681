"""`python -m benchmarks.compaction`: memory, disk and restart time as the history grows to a million increments.

In each stage one follower is down while the stores upload, so it misses a log that has been compacted.
"""

import asyncio
import contextlib
import itertools
import random
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import click
import psutil
import uvloop

from benchmarks.storm.connection import Connection
from benchmarks.storm.exchanges import build_exchange
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import Deployment, DeploymentOptions, create_deployment
from fedbandit.cli.output import json_option, write_json
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig
from fedbandit.protocol.view import compute_tag
from fedbandit.server.local_cluster import LocalCluster

GENERATOR_COUNT = 3
CONNECTIONS_PER_GENERATOR = 300
TIMEOUT_S = 60.0


async def _upload_increments(configs: Sequence[StoreConfig], urls: Sequence[str], sequences: range) -> None:
    catalogue_tag, random_source = compute_tag(encode_message(configs[0].catalogue)), random.Random(sequences.start)
    remaining_configs = iter(configs)

    async def run_connection(url: str) -> None:
        with contextlib.closing(Connection(TIMEOUT_S)) as connection:
            await connection.connect(urlsplit(url).hostname, urlsplit(url).port, configs[0].ca_certificate)
            for config in remaining_configs:
                for sequence in sequences:
                    exchange = build_exchange(config, catalogue_tag, time.time(), random_source, sequence)
                    for request in (exchange.reserve_request, exchange.upload_request):
                        while (reply := await connection.post(request))[0] == 503:
                            await asyncio.sleep(0.2)
                        if reply[0] != 200:
                            raise AssertionError(f"store {config.store_id} was refused: {reply}")

    await asyncio.gather(*map(run_connection, itertools.islice(itertools.cycle(urls), CONNECTIONS_PER_GENERATOR)))


def _run_generator(configs: Sequence[StoreConfig], urls: Sequence[str], sequences: range) -> None:
    uvloop.run(_upload_increments(configs, urls, sequences))


def _measure_replica(cluster: LocalCluster, index: int) -> dict[str, float]:
    core = psutil.Process(cluster.get_pid(index))
    files = Path(cluster.configs[index].replication.data_directory).rglob("*")
    return {
        "core_mib": core.memory_info().rss / 2**20,
        "children_mib": sum(child.memory_info().rss for child in core.children(recursive=True)) / 2**20,
        "disk_mib": sum(path.stat().st_size for path in files if path.is_file()) / 2**20,
    }


def _time_start(cluster: LocalCluster, indexes: Sequence[int]) -> float:
    start_s = time.monotonic()
    for index in indexes:
        cluster.start_replica(index)
    cluster.wait_until_ready()
    return time.monotonic() - start_s


def _run_stage(deployment: Deployment, cluster: LocalCluster, sequences: range) -> dict[str, float]:
    indexes, leader = range(len(cluster.configs)), cluster.find_leader()
    stopped = [index for index in indexes if index != leader][:1]
    for index in stopped:
        cluster.kill_replica(index)
    urls = [cluster.configs[index].url for index in indexes if index not in stopped]
    configs, start_s = list(deployment.store_configs.values()), time.monotonic()
    with ProcessPoolExecutor(GENERATOR_COUNT) as executor:
        shares = [configs[offset::GENERATOR_COUNT] for offset in range(GENERATOR_COUNT)]
        list(executor.map(_run_generator, shares, itertools.repeat(urls), itertools.repeat(sequences)))
    figures = {
        "increment_count": len(configs) * sequences[-1],
        "increments_per_s": len(configs) * len(sequences) / (time.monotonic() - start_s),
        **_measure_replica(cluster, leader),
        "catch_up_s": _time_start(cluster, stopped),
    }
    for index in indexes:
        cluster.kill_replica(index)
    figures["restart_s"] = _time_start(cluster, indexes)
    merged_count = AdminClient(deployment.admin_config).get_totals().merged_count
    if merged_count != figures["increment_count"]:
        raise AssertionError(f"{figures['increment_count']} increments were acknowledged, and {merged_count} merged")
    return figures


@click.command(context_settings={"show_default": True})
@click.option("--increments", "increment_count", type=click.IntRange(min=1), default=1_000_000, help="At least.")
@click.option("--stages", "stage_count", type=click.IntRange(min=1), default=4)
@click.option("--stores", "store_count", type=click.IntRange(min=GENERATOR_COUNT), default=12_000)
@click.option("--offers", "offer_count", type=click.IntRange(min=8), default=60)
@click.option("--segments", "segment_count", type=click.IntRange(min=1), default=8)
@click.option("--replicas", "replica_count", type=click.Choice([1, 3, 5]), default=3)
@json_option
def main(increment_count, stage_count, store_count, offer_count, segment_count, replica_count, json_path) -> None:
    """Print, after each stage, the leader's memory and disk, and the times to catch up and to restart all replicas."""
    options = DeploymentOptions(
        replica_count=replica_count,
        catalogue=Catalogue(tuple(Offer(f"offer-{index:04}") for index in range(offer_count))),
        privacy=PrivacyConfig(epsilon=1e6),
        upload_interval_s=0,
        worker_count=2,
    )
    stores = {f"store-{index:06}": f"segment-{index % segment_count}" for index in range(store_count)}
    step = -(-increment_count // (stage_count * store_count))
    stages = []
    with tempfile.TemporaryDirectory() as directory:
        deployment = create_deployment(Path(directory), options, stores, write_store_files=False)
        with LocalCluster(deployment.replica_config_paths) as cluster:
            for first in range(1, stage_count * step + 1, step):
                stages.append(_run_stage(deployment, cluster, range(first, first + step)))
                click.echo("  ".join(f"{name} {round(value, 1):,}" for name, value in stages[-1].items()))
    write_json(json_path, {"stages": stages})


if __name__ == "__main__":
    main()
