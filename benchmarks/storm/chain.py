"""A deployment, and one exchange for each of its stores."""

import functools
import itertools
import multiprocessing
import os
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from benchmarks.storm.exchanges import Exchange, build_exchange
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.admin.enrolment import AdminConfig
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import encode_catalogue
from fedbandit.protocol.store_config import StoreConfig
from fedbandit.protocol.view import compute_tag

SEGMENT_COUNT = 8
STORES_PER_PART = 250


@dataclass(frozen=True)
class Chain:
    replica_config_paths: list[Path]
    admin_config: AdminConfig
    catalogue: Catalogue
    tokens: dict[str, str]
    exchanges: list[Exchange]
    first_store_config: StoreConfig
    catalogue_tag: bytes
    """An unpickled catalogue encodes some defaults, and so has another tag."""


def create_chain(
    directory: Path,
    store_count: int,
    offer_count: int,
    exchange_count: int | None = None,
    edit_offer: Callable[[Offer], Offer] = lambda offer: offer,
    **deployment_options,
) -> Chain:
    offers = tuple(
        edit_offer(Offer(f"offer-{index:04}", name=f"Coupon number {index}")) for index in range(offer_count)
    )
    options = DeploymentOptions(catalogue=Catalogue(offers), **deployment_options)
    stores = {f"store-{index:06}": f"segment-{index % SEGMENT_COUNT}" for index in range(store_count)}
    deployment = create_deployment(directory, options, stores, write_store_files=False)
    configs = list(deployment.store_configs.values())
    tokens = {config.store_id: config.token for config in configs}
    catalogue = configs[0].catalogue
    paths, tag = deployment.replica_config_paths, compute_tag(encode_catalogue(catalogue))
    chain = Chain(paths, deployment.admin_config, catalogue, tokens, [], configs[0], tag)
    chain.exchanges.extend(build_exchanges(chain, range(store_count)[:exchange_count]))
    return chain


def build_exchanges(chain: Chain, indexes: Sequence[int]) -> list[Exchange]:
    """The indexes count through the stores, and then through them again with the next sequence number."""
    credentials = list(chain.tokens.items())
    stores = [(*credentials[index % len(credentials)], 1 + index // len(credentials)) for index in indexes]
    build_part = functools.partial(_build_part, chain.first_store_config, chain.catalogue_tag)
    parts = [stores[start : start + STORES_PER_PART] for start in range(0, len(stores), STORES_PER_PART)]
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        return list(itertools.chain.from_iterable(pool.imap(build_part, parts)))


def _build_part(template: StoreConfig, catalogue_tag: bytes, stores: list[tuple[str, str, int]]) -> list[Exchange]:
    random_source = random.Random(f"{stores[0][0]} {stores[0][2]}")
    return [
        build_exchange(
            replace(template, store_id=store_id, token=token), catalogue_tag, time.time(), random_source, sequence
        )
        for store_id, token, sequence in stores
    ]
