"""Bandit libraries as learners, with one independent model per store. A reward is the redeemed value.

They are slow, so run them on the group `eight-stores`, as `--learner benchmarks.regret.peers:create_river_learner`.
"""

import random

import numpy as np

from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.workload import Campaign

MAX_DRAW_COUNT = 20


class RiverPolicy:
    def __init__(self, delta: float, offer_count: int, seed: int) -> None:
        from river.bandit import UCB

        self._policy = UCB(delta=delta, seed=seed)

    def select_offer(self, active_offers: list[int]) -> int:
        return self._policy.pull(active_offers)

    def record_reward(self, offer: int, reward: float) -> None:
        self._policy.update(offer, reward)


class VowpalWabbitPolicy:
    def __init__(self, arguments: str, offer_count: int, seed: int) -> None:
        from vowpalwabbit import Workspace

        self._workspace = Workspace(f"--cb_explore {offer_count} {arguments} --random_seed {seed} --quiet")
        self._random_source = random.Random(seed)
        self._probability = 1.0

    def select_offer(self, active_offers: list[int]) -> int:
        """An inactive offer that is drawn costs no regret: the model learns a reward of 0, and draws again."""
        for _ in range(MAX_DRAW_COUNT):
            probabilities = self._workspace.predict("|")
            (offer,) = self._random_source.choices(range(len(probabilities)), probabilities)
            self._probability = probabilities[offer]
            if offer in active_offers:
                return offer
            self.record_reward(offer, 0.0)
        self._probability = 1 / len(active_offers)
        return self._random_source.choice(active_offers)

    def record_reward(self, offer: int, reward: float) -> None:
        self._workspace.learn(f"{offer + 1}:{-reward}:{self._probability} |")


class PeerLearner(Learner):
    def __init__(self, policy_class: type, parameter: object, campaign: Campaign, settings: Settings) -> None:
        self._values = campaign.offer_value.tolist()
        self._policies = [policy_class(parameter, campaign.offer_count, seed) for seed in range(campaign.store_count)]
        self._random_source = random.Random(settings.seed)

    def run_step(self, step: Step) -> None:
        active_offers = np.flatnonzero(step.active).tolist()
        for store, policy in enumerate(self._policies):
            rates, counts = step.customers.rates[store].tolist(), np.zeros(len(self._values), np.int64)
            for _ in range(step.decision_count[store]):
                offer = policy.select_offer(active_offers)
                policy.record_reward(offer, self._values[offer] * (self._random_source.random() < rates[offer]))
                counts[offer] += 1
            step.serve_offers(np.full(len(counts), store), np.arange(len(counts)), counts)  # Accounts for the regret.


RIVER_DELTA = 0.1
VOWPAL_WABBIT_ARGUMENTS = "--epsilon 0.1 -l 0.01"


def create_river_learner(campaign: Campaign, settings: Settings) -> Learner:
    return PeerLearner(RiverPolicy, RIVER_DELTA, campaign, settings)


def create_vowpal_wabbit_learner(campaign: Campaign, settings: Settings) -> Learner:
    return PeerLearner(VowpalWabbitPolicy, VOWPAL_WABBIT_ARGUMENTS, campaign, settings)
