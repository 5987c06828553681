"""A deployment, and one exchange for each of its stores."""

import functools
import itertools
import multiprocessing
import os
import random
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks.storm.exchanges import Exchange, build_exchange
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import compute_tag

SEGMENT_COUNT = 8
STORES_PER_PART = 500


@dataclass(frozen=True)
class Chain:
    replica_config_paths: list[Path]
    admin_config: AdminConfig
    catalogue: Catalogue
    tokens: dict[str, str]
    exchanges: list[Exchange]
    first_store_config: StoreConfig


def create_chain(
    directory: Path, store_count: int, offer_count: int, exchange_count: int | None = None, **cluster_options
) -> Chain:
    offers = tuple(Offer(f"offer-{index:04}", name=f"Coupon number {index}") for index in range(offer_count))
    options = DeploymentOptions(catalogue=Catalogue(offers), **cluster_options)
    stores = {f"store-{index:06}": f"segment-{index % SEGMENT_COUNT}" for index in range(store_count)}
    deployment = create_deployment(directory, options, stores, write_store_files=False)
    configs = list(deployment.store_configs.values())
    catalogue, selected = configs[0].catalogue, configs[:exchange_count]
    build_part = functools.partial(_build_exchanges, compute_tag(encode_message(catalogue)))
    parts = [selected[start : start + STORES_PER_PART] for start in range(0, len(selected), STORES_PER_PART)]
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        exchanges = list(itertools.chain.from_iterable(pool.imap(build_part, parts)))
    return Chain(
        deployment.replica_config_paths,
        deployment.admin_config,
        catalogue,
        {config.store_id: config.token for config in configs},
        exchanges,
        configs[0],
    )


def _build_exchanges(catalogue_tag: bytes, configs: list[StoreConfig]) -> list[Exchange]:
    random_source = random.Random(configs[0].store_id)
    return [build_exchange(config, catalogue_tag, time.time(), random_source) for config in configs]
