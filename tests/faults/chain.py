"""The offers, stores and budgets of a fault run."""

import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import (
    ADMIN_FILE_NAME,
    STORES_DIRECTORY_NAME,
    Deployment,
    DeploymentOptions,
    create_deployment,
)
from fedbandit.admin.enrolment import get_store_config_path
from fedbandit.aggregator.deployment import AggregatorDeployment
from fedbandit.coordinator.operator_changes.changes import Enrolment, SetBudgets, UpsertStores
from fedbandit.privacy.budget import convert_to_nanoepsilon, convert_to_renewal_ms
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, Clock
from fedbandit.protocol.store_config import PrivacyConfig, StoreConfig, read_store_config
from fedbandit.server.config import ReplicaConfig, load_replica_config
from fedbandit.server.deployment import ClusterOptions, find_replica_configs
from tests.faults import events
from tests.faults.planner import KEYED_STORE_SUFFIX

AGGREGATOR_KEY_FILE_NAME = "aggregator.key"
"""Only a fault run has this file. The checkers open the envelopes with it."""
DEFAULT_CLOCK_SCALE = 200.0
UPLOAD_INTERVAL_REAL_S = 0.1
"""Only the coordinator enforces it: the stores' own interval is 0."""
SNAPSHOT_INTERVAL_BYTES = 300_000
OFFER_COUNT = 12
RECALLED_OFFER_PREFIX = "recalled-offer-"
CAPPED_OFFER_ID, CAPPED_TERMINAL_OFFER_ID = "capped-offer", "capped-terminal-offer"
"""The agent has its own, because by its real clock it would report 200 times the rate, and take most of a cap."""
SEGMENT_COUNT = 3
LOCAL_PRIVACY_SEGMENT = "segment-2"
"""Under distributed privacy, the stores of this segment still add their own noise, so that the chain mixes both."""
LARGE_BUDGET = PrivacyConfig(epsilon=4e5)
SMALL_BUDGET = PrivacyConfig(epsilon=1.0)
"""Pays for about 12 increments."""
MAX_INCREMENT_COUNT = 10_000_000
"""A store uploads several times per second."""
BUDGET_CYCLE_LENGTH = 11
"""Of each 11 stores, four have the small budget in `store.toml`, and one in the ledger. Two of the four renew it."""
RENEWAL_PERIOD_S = 4_000.0
"""In campaign time: 20 real seconds at `DEFAULT_CLOCK_SCALE`."""


def create_catalogue(start_s: float) -> Catalogue:
    offers = (Offer(f"offer-{index:02}", value=1 + index / 10, outcome_window_s=0.0) for index in range(OFFER_COUNT))
    return Catalogue(tuple(offers), campaign_start_s=start_s)


def create_stores(store_count: int) -> list[events.StoreEnrolled]:
    return [
        events.StoreEnrolled(
            0,
            f"store-{index:05}{KEYED_STORE_SUFFIX if index % BUDGET_CYCLE_LENGTH in (3, 10) else ''}",
            f"segment-{index % SEGMENT_COUNT}",
            (SMALL_BUDGET if index % BUDGET_CYCLE_LENGTH in (3, 4, 9, 10) else LARGE_BUDGET).epsilon,
            (SMALL_BUDGET if index % BUDGET_CYCLE_LENGTH == 5 else LARGE_BUDGET).epsilon,
            RENEWAL_PERIOD_S / DAY_S if index % BUDGET_CYCLE_LENGTH in (9, 10) else None,
        )
        for index in range(store_count)
    ]


def runs_product_planner(store_index: int) -> bool:
    return store_index % BUDGET_CYCLE_LENGTH in (1, 7, 8, 10)


def has_small_budget(store: events.StoreEnrolled) -> bool:
    return SMALL_BUDGET.epsilon in (store.store_epsilon, store.coordinator_epsilon)


def create_clock(scale: float) -> Clock:
    return Clock(scale, time.time())


def get_upload_interval_s(clock: Clock) -> float:
    return UPLOAD_INTERVAL_REAL_S * clock.scale


def create_cluster_options(
    clock: Clock,
    replica_count: int,
    hosts: Sequence[str],
    worker_count: int,
    base_port: int | None = None,
    min_block_size: int = 1,
) -> ClusterOptions:
    """The log is compacted every few seconds, so that a replica which was down needs a snapshot.

    Few stores seldom fill a block of the default size.
    """
    return ClusterOptions(
        replica_count=replica_count,
        hosts=hosts,
        base_port=base_port,
        clock=clock,
        worker_count=worker_count,
        min_snapshot_interval_bytes=SNAPSHOT_INTERVAL_BYTES,
        min_block_size=min_block_size,
    )


def create_chain(
    directory: Path, store_count: int, cluster_options: ClusterOptions, aggregator: AggregatorDeployment | None = None
) -> Deployment:
    options = DeploymentOptions(
        catalogue=create_catalogue(cluster_options.clock.origin_s),
        privacy=LARGE_BUDGET,
        upload_interval_s=get_upload_interval_s(cluster_options.clock),
        aggregator=aggregator and aggregator.link,
        **vars(cluster_options),
    )
    deployment = create_deployment(directory, options, {s.store_id: s.segment for s in create_stores(store_count)})
    if aggregator:
        (directory / AGGREGATOR_KEY_FILE_NAME).write_bytes(aggregator.private_key.private_bytes_raw())
    return deployment


def load_coordinator_config(directory: Path) -> ReplicaConfig:
    return load_replica_config(find_replica_configs(directory)[0])


def load_store_config(directory: Path, store: events.StoreEnrolled) -> StoreConfig:
    config = read_store_config(get_store_config_path(directory / STORES_DIRECTORY_NAME, store.store_id))
    aggregator_key = None if store.segment == LOCAL_PRIVACY_SEGMENT else config.privacy.aggregator_key
    privacy = PrivacyConfig(
        epsilon=store.store_epsilon, renew_every_days=store.renew_every_days, aggregator_key=aggregator_key
    )
    return replace(config, privacy=privacy, upload_interval_s=0.0)


def lower_coordinator_limits(directory: Path, stores: Sequence[events.StoreEnrolled]) -> None:
    enrolments = tuple(
        Enrolment(
            store.store_id,
            store.segment,
            None,
            convert_to_nanoepsilon(store.coordinator_epsilon),
            convert_to_renewal_ms(store.renew_every_days and store.renew_every_days / 4),
        )
        for store in stores
    )
    client = AdminClient.open(directory / ADMIN_FILE_NAME)
    client.submit_change(UpsertStores(enrolments))
    client.submit_change(SetBudgets(tuple(store.store_id for store in stores), max_increment_count=MAX_INCREMENT_COUNT))
