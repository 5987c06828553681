"""The audit's cases, and how one is evaluated."""

import functools
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

from benchmarks.privacy_audit import planted_clients, real_time, virtual_time
from benchmarks.privacy_audit.bounds import Features, estimate_bound
from benchmarks.privacy_audit.virtual_time import SCORE
from fedbandit import StoreClient
from fedbandit.privacy.noise import Sampler
from tests.client.harness import PRIVACY

ERROR_PROBABILITY = 0.05


@dataclass(frozen=True)
class Case:
    run_trial: Callable[[type[StoreClient], Sampler, bool], Features]
    client_class: type[StoreClient]
    trial_count: int
    """For each of the two inputs."""

    @property
    def is_planted(self) -> bool:
        return self.client_class is not StoreClient


@dataclass(frozen=True)
class Result:
    trial_count: int
    values_epsilon: float | None
    """The lower bound from the noised values. None if the case does not observe them."""
    separation: float | None
    """The distance between the two means of the score, in standard deviations. The claim allows sqrt(2 rho)."""
    metadata_epsilon: float
    """The lower bound from times, sizes and the other fields."""
    metadata_feature: str

    @property
    def exceeds_claim(self) -> bool:
        return max(self.values_epsilon or 0.0, self.metadata_epsilon) > PRIVACY.epsilon


_run_one_checkout = functools.partial(virtual_time.run_trial, virtual_time.ONE_CHECKOUT)
_run_repeat_customer = functools.partial(virtual_time.run_trial, virtual_time.REPEAT_CUSTOMER)

CASES = {
    "one-checkout": Case(_run_one_checkout, StoreClient, 20_000),
    "repeat-customer": Case(_run_repeat_customer, StoreClient, 8_000),
    "sampler-time": Case(real_time.run_sampler_trial, StoreClient, 400),
    "learner-time": Case(real_time.run_learner_trial, StoreClient, 1_200),
    "planted-private-upload": Case(_run_one_checkout, planted_clients.PrivateUploadClient, 400),
    "planted-quarter-noise": Case(_run_one_checkout, planted_clients.QuarterNoiseClient, 8_000),
    "planted-outcome-trigger": Case(_run_one_checkout, planted_clients.OutcomeTriggerClient, 400),
    "planted-sampler-time": Case(real_time.run_sampler_trial, planted_clients.UnpaddedClient, 400),
    "planted-learner-time": Case(real_time.run_learner_trial, planted_clients.UnpaddedClient, 1_200),
}


def run_case(case: Case, sampler: Sampler, trial_count: int, map_trials: Callable[..., Iterable] = map) -> Result:
    """The two inputs alternate, so that a change in the machine's load affects both."""
    run_trial = functools.partial(case.run_trial, case.client_class, sampler)
    trials = list(map_trials(run_trial, [False, True] * trial_count))
    values_epsilon = separation = None
    if SCORE in trials[0]:
        scores = [[features.pop(SCORE) for features in trials[index::2]] for index in (0, 1)]
        score_trials = [[{SCORE: score} for score in each] for each in scores]
        values_epsilon = estimate_bound(score_trials, 0.0, ERROR_PROBABILITY).epsilon
        separation = float((np.mean(scores[1]) - np.mean(scores[0])) / np.sqrt(np.var(scores, axis=1).mean()))
    metadata_bound = estimate_bound([trials[0::2], trials[1::2]], 0.0, ERROR_PROBABILITY)
    return Result(trial_count, values_epsilon, separation, *metadata_bound)
