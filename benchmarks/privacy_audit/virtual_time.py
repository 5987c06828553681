"""Runs the real client and planner in virtual time, on two histories that differ in one customer.

The adversary is a server. It knows both histories and all of the store's random numbers except the noise, and asks for
the whole budget, with fresh keys also for a renewal every second. In one history the customer is eligible and redeems,
and in the other is never eligible, or never has the match level that the server names.
A server can subtract its own noise, so under distributed privacy an adversarial one adds none.
"""

import functools
import math
import random
import shutil
import tempfile
import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from benchmarks.privacy_audit.bounds import Features
from fedbandit import StoreClient
from fedbandit.client.quotas import balances
from fedbandit.coordinator.aggregation.batches import ClosedBatch
from fedbandit.coordinator.state.commands import CloseCohorts, Cohort
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.learning.view.demand import FIRST_LEVEL_INDEX
from fedbandit.privacy.budget import convert_to_epsilon
from fedbandit.privacy.noise import Sampler
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.increment import unpack_values
from fedbandit.protocol.messages import RESERVE_PATH, UPLOAD_PATH
from tests.aggregator.harness import PUBLIC_KEY, InMemoryAggregator, request_batch
from tests.client.harness import (
    BUDGET,
    OFFER_IDS,
    PRIVACY,
    START_S,
    Coordinator,
    FakeLink,
    ManualClock,
    Store,
    add_no_noise,
    create_config,
    downgrade_records,
    limit_increment_cost,
)

SCORE = "log-likelihood ratio"
CATALOGUE = Catalogue(tuple(Offer(each, number, outcome_window_s=1.0) for number, each in enumerate(OFFER_IDS)))
CAPPED_CATALOGUE = Catalogue(
    (msgspec.structs.replace(CATALOGUE.offers[0], value=100.0, print_cap=600), *CATALOGUE.offers[1:])
)
"""The reserve pays for two runs and a quarter. The customer's visits decide in which round the rest is used up."""
ROUND_DURATION_S = 4.5
"""The planner acts at most once in 4 s, so an increment takes three rounds: plan, serve and seal."""
STEP_MARGIN_S = 0.25
FIRST_SHARED_ROUND = 2
MAX_ROUND_COUNT = 60
REDEMPTION_RATE = 0.3
OUTCOME_SEED_COUNT = 12
PATHS = (RESERVE_PATH, UPLOAD_PATH)


@dataclass(frozen=True)
class Backup:
    """Made while the store holds the customer's first shared decision."""

    directory: Path
    coordinator_state: bytes


@dataclass(frozen=True)
class Scenario:
    increment_count: int
    checkouts_per_round: int
    customer_indexes: range
    """The checkouts of each round that belong to the customer."""
    customer_key: str | None
    has_faults: bool = False
    outcome_seed: int = 0
    honest_servers: tuple[str, ...] | None = None
    """Under distributed privacy, those of "coordinator" and "aggregator" that add noise. None under local privacy."""
    has_fresh_keys: bool = False
    """Whether every other checkout has a new key, so that each increment can cost the whole budget."""
    disrupt_store: Callable[[Store, Backup], None] | None = None
    """Runs after each increment."""
    plant_bug: Callable[[pytest.MonkeyPatch], None] | None = None
    named_level: int | None = None
    """If set, the customer is always eligible, and has this level for all offers or for none."""
    first_matched_round: int = 1
    """From this round on, every second other customer has that level too."""
    catalogue: Catalogue = CATALOGUE
    checkouts_per_second: int | None = None
    """By default, a round's checkouts are simultaneous, and so no lease is renewed between them."""


@dataclass(frozen=True)
class Observation:
    link: FakeLink
    values: np.ndarray
    """Every noised value that the adversary sees. A second draw would be listed too."""
    epsilons: np.ndarray
    """What the store was charged for each value."""


def restore_store(store: Store, backup: Backup) -> None:
    store.crash_client()
    shutil.rmtree(store.directory)
    shutil.copytree(backup.directory, store.directory)
    store.start_client()


def restore_store_and_hide_grants(store: Store, backup: Backup) -> None:
    """The coordinator shows its old ledger in the same epoch."""
    store.coordinator.machine.state.accounts = decode_state(backup.coordinator_state).accounts
    restore_store(store, backup)


def upgrade_store(store: Store, backup: Backup) -> None:
    store.client.close()
    downgrade_records(store.directory)
    store.start_client()


def crash_store(store: Store, backup: Backup) -> None:
    store.restart_after_crash()


ONE_CHECKOUT = Scenario(1, checkouts_per_round=100, customer_indexes=range(1), customer_key=None)
REPEAT_CUSTOMER = Scenario(3, 30, range(0, 30, 3), "card-4711", has_faults=True)
REGULAR = replace(REPEAT_CUSTOMER, has_fresh_keys=True, disrupt_store=crash_store)
RESTORED_REGULAR = replace(REGULAR, has_faults=False, disrupt_store=restore_store)
UPGRADED_REGULAR = replace(REGULAR, disrupt_store=upgrade_store)
REPLAYED_CHECKOUT = replace(
    ONE_CHECKOUT, increment_count=3, has_fresh_keys=True, disrupt_store=restore_store_and_hide_grants
)
MATCHED_CHECKOUT = replace(ONE_CHECKOUT, named_level=3)
MATCHED_REGULAR = replace(REGULAR, named_level=3)
FIRST_MATCH = replace(REPEAT_CUSTOMER, increment_count=1, named_level=3, first_matched_round=3, has_faults=False)
CAPPED_REGULAR = Scenario(
    3, 240, range(0, 240, 2), "card-4711", has_fresh_keys=True, catalogue=CAPPED_CATALOGUE, checkouts_per_second=60
)
DISHONEST_COORDINATOR = replace(ONE_CHECKOUT, honest_servers=("aggregator",))
DISHONEST_AGGREGATOR = replace(ONE_CHECKOUT, honest_servers=("coordinator",))
COLLUDING_SERVERS = replace(ONE_CHECKOUT, honest_servers=())


@functools.cache
def create_outcomes(checkout_count: int, seed: int) -> list[dict[str, bool]]:
    """Return whether each of the other customers would redeem each offer. It is the same in both histories."""
    random_source = random.Random(seed)
    return [{each: random_source.random() < REDEMPTION_RATE for each in OFFER_IDS} for _ in range(checkout_count)]


def create_level_options(scenario: Scenario, is_matched: bool) -> dict[str, dict[str, int]]:
    if scenario.named_level is None:
        return {}
    return {"match_levels": dict.fromkeys(OFFER_IDS, scenario.named_level) if is_matched else {}}


def serve_round(store: Store, scenario: Scenario, round_index: int, is_eligible: bool) -> None:
    # Without a key, the customer has one checkout: the store's first shared decision.
    is_present = scenario.customer_key is not None or round_index == FIRST_SHARED_ROUND
    for index, outcomes in enumerate(create_outcomes(scenario.checkouts_per_round, scenario.outcome_seed)):
        if scenario.checkouts_per_second and index and index % scenario.checkouts_per_second == 0:
            store.run_for(1)
        if is_present and index in scenario.customer_indexes:
            eligible_offer_ids = None if is_eligible or scenario.named_level is not None else ()
            options = create_level_options(scenario, is_matched=is_eligible)
            decision = store.client.select_offer(eligible_offer_ids, scenario.customer_key, **options)
            store.client.record_outcome(decision.decision_id, True)
        else:
            customer_key = f"{round_index}-{index}" if scenario.has_fresh_keys else None
            options = create_level_options(scenario, round_index >= scenario.first_matched_round and index % 2 == 1)
            decision = store.client.select_offer(None, customer_key, **options)
            store.client.record_outcome(decision.decision_id, outcomes[decision.offer_id])


def publish_demand(coordinator: Coordinator, scenario: Scenario) -> None:
    coordinator.publish_demand(
        demand_fields={"slot_exponent": 2, "wait_s": np.full(len(OFFER_IDS), 2.5)},
        demand_index=0 if scenario.named_level is None else FIRST_LEVEL_INDEX + scenario.named_level,
    )


def run_rounds(store: Store, scenario: Scenario, is_eligible: bool) -> None:
    coordinator, disrupted_count, backup = store.coordinator, 0, None
    for round_index in range(1, MAX_ROUND_COUNT):
        status, increment_count = store.status, len(store.link.list_increments())
        is_done = increment_count >= scenario.increment_count or status.is_budget_exhausted
        if coordinator.machine.state.aggregation.pending or (is_done and status.pending_sequence is None):
            return
        if scenario.disrupt_store and increment_count > disrupted_count and status.pending_sequence is None:
            disrupted_count = increment_count
            scenario.disrupt_store(store, backup)
        if round_index == scenario.first_matched_round > 1:  # A store that has had no levels waits for a new model.
            publish_demand(coordinator, scenario)
        serve_round(store, scenario, round_index, is_eligible)
        if scenario.disrupt_store and round_index == FIRST_SHARED_ROUND:
            store.run_for(1)
            assert store.client._decider.unsealed_count, "the backup must hold unsealed shared decisions"
            directory = shutil.copytree(store.directory, store.directory.with_name("backup"))
            backup = Backup(directory, coordinator.create_backup())
        store.link.lost_reply_paths = {PATHS[round_index % 2]} if scenario.has_faults and round_index < 5 else set()
        store.run_for(START_S + round_index * ROUND_DURATION_S + STEP_MARGIN_S - store.clock.true_s)
        if scenario.has_faults and round_index == 3:
            store.restart_after_crash()
    raise AssertionError("the store did not spend its budget")


def run_history(
    scenario: Scenario, client_class: type[StoreClient], sampler: Sampler, is_eligible: bool
) -> Observation:
    renewal_ms = 1_000 if scenario.has_fresh_keys else None
    coordinator = Coordinator(ManualClock(), catalogue=scenario.catalogue, renewal_ms=renewal_ms, upload_interval_s=0)
    publish_demand(coordinator, scenario)
    client_class = limit_increment_cost(
        client_class, BUDGET // (1 if scenario.has_fresh_keys else scenario.increment_count)
    )
    aggregator_key = None if scenario.honest_servers is None else PUBLIC_KEY
    privacy = msgspec.structs.replace(PRIVACY, renew_every_days=1, aggregator_key=aggregator_key)
    config = create_config(catalogue=scenario.catalogue, upload_interval_s=0, privacy=privacy)
    with tempfile.TemporaryDirectory() as directory, pytest.MonkeyPatch.context() as monkeypatch:
        # The adversary knows the ID under which the store holds quotas, like its other random numbers.
        monkeypatch.setattr(balances, "secrets", SimpleNamespace(token_bytes=random.Random(0).randbytes))
        if scenario.plant_bug:
            scenario.plant_bug(monkeypatch)
        options = {"config": config, "create_planner": lambda: None, "client_class": client_class, "sampler": sampler}
        store = Store(coordinator, Path(directory, "state"), **options)
        run_rounds(store, scenario, is_eligible)
        store.crash_client()
    if scenario.honest_servers is None:
        increments = [(each.noised_values, each.count_cost, each.sum_cost) for each in store.link.list_increments()]
    else:
        cohorts = merge_cohorts(coordinator, scenario.honest_servers, sampler)
        increments = [(each.values, each.count_cost, each.sum_cost) for each in cohorts]
    values, costs = np.hstack([(pair, costs) for packed, *costs in increments for pair in unpack_values(packed)])
    return Observation(store.link, values, convert_to_epsilon(costs))


def merge_cohorts(coordinator: Coordinator, honest_servers: tuple[str, ...], sampler: Sampler) -> tuple[Cohort, ...]:
    """Return the unmasked sums. The store is alone in its cohort, as it is if all other members collude."""
    coordinator_sampler, aggregator_sampler = (
        sampler if server in honest_servers else add_no_noise for server in ("coordinator", "aggregator")
    )
    state = coordinator.machine.state
    coordinator.apply_command(CloseCohorts(1, (tuple(state.aggregation.pending),)))
    batch = ClosedBatch.from_state(state)
    return request_batch(batch, InMemoryAggregator(aggregator_sampler), coordinator_sampler).cohorts


def compute_distance(observed: Observation, exact_values: np.ndarray) -> float:
    """Return the negative log-likelihood of `observed`, up to a constant. No noise changes the number of values."""
    if len(observed.values) != len(exact_values):
        return math.inf
    return float(observed.epsilons @ np.abs(observed.values - exact_values))


@functools.cache
def compute_exact_values(scenario: Scenario, client_class: type[StoreClient]) -> tuple[np.ndarray, np.ndarray, float]:
    """Return the values of both histories without noise, and the largest privacy loss under the charged noise."""
    absent, present = (run_history(scenario, client_class, add_no_noise, is_eligible) for is_eligible in (False, True))
    return absent.values, present.values, compute_distance(absent, present.values)


@functools.cache
def find_worst_case(scenario: Scenario, client_class: type[StoreClient]) -> Scenario:
    """Choose the other customers' outcomes under which the customer moves the values most."""
    candidates = [replace(scenario, outcome_seed=seed) for seed in range(OUTCOME_SEED_COUNT)]
    loss, index = max((compute_exact_values(each, client_class)[2], index) for index, each in enumerate(candidates))
    assert loss > 0, "the customer is in no increment"
    return candidates[index]


def describe_metadata(link: FakeLink) -> Features:
    """Return all that the coordinator sees, apart from the noised values and the digests of them."""
    features = {f"disconnection {index} time": time_s - START_S for index, time_s in enumerate(link.close_times_s)}
    for index, exchange in enumerate(link.exchanges):
        features[f"request {index} time ({exchange.replica_url}{exchange.path})"] = exchange.time_s - START_S
        features[f"request {index} size"] = len(exchange.body)
        if exchange.path not in PATHS:
            features[f"request {index} checksum"] = zlib.crc32(exchange.body)
    for index, increment in enumerate(link.list_increments()):
        for name, value in msgspec.structs.asdict(increment).items():
            if isinstance(value, int | float):
                features[f"increment {index} {name}"] = value
        features[f"increment {index} salt"] = float(int.from_bytes(increment.salt))
        if increment.envelope:
            for position, value in enumerate(np.ravel(list(increment.unpack_values()))):
                features[f"increment {index} masked value {position}"] = float(value)
        for position, (offer_id, count) in enumerate(zip(increment.offer_ids, increment.decision_counts, strict=True)):
            features[f"increment {index} decision count {position} ({offer_id})"] = count
    return features


def run_trial(scenario: Scenario, client_class: type[StoreClient], sampler: Sampler, is_eligible: bool) -> Features:
    scenario = find_worst_case(scenario, client_class)
    observed = run_history(scenario, client_class, sampler, is_eligible)
    absent, present, _ = compute_exact_values(scenario, client_class)
    score = compute_distance(observed, absent) - compute_distance(observed, present)
    assert not math.isnan(score), f"{len(observed.values)} values were sent, not {len(absent)} or {len(present)}"
    return {SCORE: round(score, 9)} | describe_metadata(observed.link)
