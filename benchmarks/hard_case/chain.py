"""The large chain's stores and flyer, as a deployment and as the loads of `storm` and `propagation`."""

import asyncio
import contextlib
import functools
import multiprocessing
import os
import random
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.large_chain.stores import Link, ProtocolStore
from benchmarks.large_chain.workload import Workload, get_store_id
from benchmarks.propagation.changes import Change
from benchmarks.propagation.stores import WatchLoad
from benchmarks.storm.chain import STORES_PER_PART, Chain
from benchmarks.storm.exchanges import Exchange, build_exchange
from benchmarks.storm.remote import EPSILON
from benchmarks.storm.sections import StoreSections
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.protocol.store_profile import compute_profile_tag
from fedbandit.protocol.view import KnownSections

PROGRESS_KEYS = "viewed_store_count", "recall_count", "200"


def create_large_chain(directory: Path, workload: Workload, **deployment_options) -> Chain:
    """It has no offers until `import_flyer`."""
    options = DeploymentOptions(privacy=PrivacyConfig(epsilon=EPSILON), upload_interval_s=0, **deployment_options)
    indexes = range(workload.store_count)
    deployment = create_deployment(
        directory,
        options,
        {get_store_id(index): workload.get_segment(index) for index in indexes},
        profiles={get_store_id(index): workload.get_profile(index) for index in indexes},
        write_store_files=False,
    )
    configs = list(deployment.store_configs.values())
    tokens = {config.store_id: config.token for config in configs}
    return Chain(deployment.replica_config_paths, deployment.admin_config, Catalogue(), tokens, [], configs[0], b"")


def import_flyer(chain: Chain, workload: Workload, week: int, time_s: float = 0.0) -> Change:
    """Submit it at the Unix time `time_s`, or at once if that has passed."""
    change = UpsertOffers(tuple(workload.list_offers(week)), retires_others=True)
    time.sleep(max(0.0, time_s - time.time()))
    submitted_s = time.time()
    AdminClient(chain.admin_config).submit_change(change, is_confirmed=True)
    return submitted_s, time.time()


def fetch_segment_sections(chain: Chain, workload: Workload) -> dict[str, KnownSections]:
    """Return, for each segment, what its first store knows after a download."""

    async def download_view(index: int) -> tuple[str, KnownSections]:
        store, config = ProtocolStore(get_store_id(index), chain.tokens[get_store_id(index)]), chain.admin_config
        url = config.replica_urls[index % len(config.replica_urls)]
        with contextlib.closing(Link(url, config.ca_certificate, Counter())) as link:
            await store.download_view(link)
        return workload.get_segment(index), store.sections.known

    async def download_views() -> dict[str, KnownSections]:
        return dict(await asyncio.gather(*map(download_view, range(workload.segment_count))))

    return uvloop.run(download_views())


def build_flyer_exchanges(chain: Chain, workload: Workload, indexes: Sequence[int]) -> list[Exchange]:
    """The indexes count like those of `build_exchanges`. Each store has the present catalogue and its quotas."""
    catalogue, sections = AdminClient(chain.admin_config).get_catalogue(), fetch_segment_sections(chain, workload)
    parts = [indexes[start : start + STORES_PER_PART] for start in range(0, len(indexes), STORES_PER_PART)]
    arguments = chain, workload, catalogue, sections  # A fork inherits them, and a task would copy all tokens.
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0)), _set_builder, arguments) as pool:
        return [exchange for part in pool.imap(_build_part, parts) for exchange in part]


def _set_builder(*arguments: object) -> None:
    global _build_exchange
    _build_exchange = functools.partial(_build_flyer_exchange, *arguments)


def _build_part(indexes: Sequence[int]) -> list[Exchange]:
    return list(map(_build_exchange, indexes))


def _build_flyer_exchange(
    chain: Chain, workload: Workload, catalogue: Catalogue, sections: dict[str, KnownSections], exchange_index: int
) -> Exchange:
    round_index, index = divmod(exchange_index, workload.store_count)
    store_id, segment, profile = get_store_id(index), workload.get_segment(index), workload.get_profile(index)
    served = replace(catalogue, offers=tuple(workload.select_served_offers(catalogue.offers, index)))
    config = replace(chain.first_store_config, store_id=store_id, token=chain.tokens[store_id], catalogue=served)
    known = sections[segment]
    return build_exchange(
        config,
        known.catalogue_tag,
        time.time(),
        random.Random(exchange_index),
        1 + round_index,
        model_format=known.model_format,
        profile_tag=compute_profile_tag(profile),
        quota_cursor=known.quota_cursor,
    )


@dataclass(frozen=True, kw_only=True)
class FlyerWatchLoad(WatchLoad):
    """The stores start with their segment's catalogue, and fetch their profile and quotas."""

    workload: Workload
    segment_sections: dict[str, KnownSections]
    progress: np.ndarray | None = None
    """In shared memory, a row of `PROGRESS_KEYS` for each process."""
    is_stopped: Event = field(default_factory=multiprocessing.get_context("fork").Event)

    def create_sections(self, store_id: str) -> StoreSections:
        segment = self.workload.get_segment(int(store_id.rpartition("-")[2]))
        return StoreSections.create_claiming(store_id, self.segment_sections[segment].catalogue_tag)

    def report_progress(self, index: int, event_counts: Counter[str]) -> bool:
        if self.progress is not None:
            self.progress[index] = [event_counts[key] for key in PROGRESS_KEYS]
        return not self.is_stopped.is_set()
