"""The audit's cases, and how one is evaluated."""

import random
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial

from benchmarks.privacy_audit import lease_time, planted_clients, real_time, virtual_time
from benchmarks.privacy_audit.bounds import Features, estimate_bound
from benchmarks.privacy_audit.planted_clients import EarlyExitClient, RoundedPaddingClient, UnpaddedClient
from benchmarks.privacy_audit.real_time import create_late_sampler, create_pooled_sampler, run_sampler_trial
from benchmarks.privacy_audit.virtual_time import ONE_CHECKOUT, SCORE, Scenario
from fedbandit import StoreClient
from fedbandit.privacy.noise import STORE_BLOCK_SIZE, NoisePool, Sampler
from tests.client.harness import PRIVACY
from tests.faults import cap_bugs, filter_bugs

ERROR_PROBABILITY = 0.001
"""An honest client attains the claim, so a case would fail wrongly with up to this probability."""


@dataclass(frozen=True)
class Case:
    run_trial: Callable[[bool], Features]
    trial_count: int
    """For each of the two inputs."""
    processes_per_core: int = 1
    """Above 1 for trials that mostly sleep."""
    prepare: Callable[[], object] = lambda: None
    """Fills the caches that `run_trial` reads. It draws no noise and starts no thread, so a fork can follow it."""


@dataclass(frozen=True)
class Result:
    trial_count: int
    values_epsilon: float | None
    """The lower bound from the noised values. None if the case does not observe them."""
    metadata_epsilon: float
    """The lower bound from times, sizes and the other fields."""
    metadata_feature: str

    @property
    def exceeds_claim(self) -> bool:
        """The noised values spend the whole budget, so any positive bound from the metadata is an excess."""
        return (self.values_epsilon or 0.0) > PRIVACY.epsilon or self.metadata_epsilon > 0


_get_process_pool = cache(NoisePool)


def add_real_noise(values: Sequence[int], cost: int) -> list[int]:
    return _get_process_pool().add_noise(values, cost)


def is_planted(name: str) -> bool:
    """Exactly these cases must leak. An "unpadded" case must not: its running time depends on no secret at all."""
    return name.startswith("planted")


def create_cases(sampler: Sampler = add_real_noise) -> dict[str, Case]:
    """`sampler` serves in virtual time."""

    def create_case(scenario: Scenario, client_class: type[StoreClient], trial_count: int) -> Case:
        prepare = partial(virtual_time.find_worst_case, scenario, client_class)
        return Case(partial(virtual_time.run_trial, scenario, client_class, sampler), trial_count, prepare=prepare)

    def plant_bug(scenario: Scenario, bug: Callable[..., None], trial_count: int = 1_000) -> Case:
        return create_case(replace(scenario, plant_bug=bug), StoreClient, trial_count)

    return {
        "one-checkout": create_case(ONE_CHECKOUT, StoreClient, 10_000),
        "repeat-customer": create_case(virtual_time.REPEAT_CUSTOMER, StoreClient, 4_000),
        "regular": create_case(virtual_time.REGULAR, StoreClient, 2_000),
        "restored-regular": create_case(virtual_time.RESTORED_REGULAR, StoreClient, 2_000),
        "upgraded-regular": create_case(virtual_time.UPGRADED_REGULAR, StoreClient, 2_000),
        "replayed-checkout": create_case(virtual_time.REPLAYED_CHECKOUT, StoreClient, 2_000),
        "matched-checkout": create_case(virtual_time.MATCHED_CHECKOUT, StoreClient, 4_000),
        "matched-regular": create_case(virtual_time.MATCHED_REGULAR, StoreClient, 2_000),
        "first-match": create_case(virtual_time.FIRST_MATCH, StoreClient, 2_000),
        "capped-regular": create_case(virtual_time.CAPPED_REGULAR, StoreClient, 2_000),
        "lease-time": Case(partial(lease_time.run_trial, None), 200),
        "dishonest-coordinator": create_case(virtual_time.DISHONEST_COORDINATOR, StoreClient, 4_000),
        "dishonest-aggregator": create_case(virtual_time.DISHONEST_AGGREGATOR, StoreClient, 4_000),
        "sampler-time": Case(partial(run_sampler_trial, StoreClient, create_pooled_sampler), 400, 2),
        "sampler-time-unpadded": Case(partial(run_sampler_trial, UnpaddedClient, create_pooled_sampler), 400),
        "learner-time": Case(partial(real_time.run_learner_trial, StoreClient), 600, 3),
        "learner-time-unpadded": Case(partial(real_time.run_learner_trial, UnpaddedClient), 1_200),
        "window-time-unpadded": Case(partial(real_time.run_window_trial, UnpaddedClient), 1_200),
        "padding-time": Case(partial(real_time.run_padding_trial, StoreClient), 400, 3),
        "hold-time": Case(partial(real_time.run_hold_trial, StoreClient), 400, 6),
        "block-time": Case(partial(real_time.run_block_trial, STORE_BLOCK_SIZE), 4_000),
        "planted-private-upload": create_case(ONE_CHECKOUT, planted_clients.PrivateUploadClient, 400),
        "planted-low-noise": create_case(ONE_CHECKOUT, planted_clients.LowNoiseClient, 4_000),
        "planted-outcome-trigger": create_case(ONE_CHECKOUT, planted_clients.OutcomeTriggerClient, 200),
        "planted-uncharged-keys": plant_bug(virtual_time.REGULAR, filter_bugs.skip_key_charges),
        "planted-early-renewal": plant_bug(virtual_time.REGULAR, filter_bugs.renew_with_the_coordinator),
        "planted-lost-keys": plant_bug(virtual_time.RESTORED_REGULAR, filter_bugs.charge_foreign_grants_as_keyless),
        "planted-upgrade": plant_bug(virtual_time.UPGRADED_REGULAR, filter_bugs.charge_the_old_account_as_keyless),
        "planted-replay": plant_bug(virtual_time.REPLAYED_CHECKOUT, filter_bugs.trust_every_copy),
        "planted-level-trigger": create_case(virtual_time.FIRST_MATCH, planted_clients.LevelTriggerClient, 200),
        "planted-level-charges": plant_bug(virtual_time.MATCHED_REGULAR, filter_bugs.skip_key_charges),
        "planted-private-quota": plant_bug(
            virtual_time.CAPPED_REGULAR, cap_bugs.read_private_counter_for_shared_decisions, 200
        ),
        "planted-reserve-refund": plant_bug(
            virtual_time.CAPPED_REGULAR, cap_bugs.refund_reserve_for_ineligible_customers, 200
        ),
        "planted-lease-start": Case(partial(lease_time.run_trial, cap_bugs.activate_shared_lease_with_the_commit), 200),
        "planted-lease-size": Case(partial(lease_time.run_trial, cap_bugs.size_shared_lease_after_the_snapshot), 200),
        "planted-collusion": create_case(virtual_time.COLLUDING_SERVERS, StoreClient, 400),
        "planted-sampler-time": Case(partial(run_sampler_trial, UnpaddedClient, create_late_sampler), 200),
        "planted-learner-time": Case(partial(real_time.run_learner_trial, EarlyExitClient), 1_200),
        "planted-window-time": Case(partial(real_time.run_window_trial, planted_clients.OutcomeLoopClient), 200),
        "planted-padding-time": Case(partial(real_time.run_padding_trial, RoundedPaddingClient), 400, 3),
        "planted-hold-time": Case(partial(real_time.run_hold_trial, UnpaddedClient), 200, 6),
        "planted-block-time": Case(partial(real_time.run_block_trial, 1), 1_000),
    }


def run_case(case: Case, trial_count: int, map_trials: Callable[..., Iterable] = map) -> Result:
    """The two inputs come in random order, so that neither the machine's load nor a trial's predecessor favours one."""
    inputs = [False, True] * trial_count
    random.Random(0).shuffle(inputs)
    trials: tuple[list[Features], list[Features]] = ([], [])
    for secret, features in zip(inputs, map_trials(case.run_trial, inputs), strict=True):
        trials[secret].append(features)
    values_epsilon = None
    if SCORE in trials[0][0]:
        scores = [[{SCORE: features.pop(SCORE)} for features in each] for each in trials]
        values_epsilon = estimate_bound(scores, ERROR_PROBABILITY).epsilon
    return Result(trial_count, values_epsilon, *estimate_bound(trials, ERROR_PROBABILITY))
