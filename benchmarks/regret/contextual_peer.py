"""Vowpal Wabbit's contextual bandit with one independent model per store, for workloads with contexts.

    python -m benchmarks.regret eight-stores-matches -l benchmarks.regret.contextual_peer:create_learner

It gets what the product gets: each offer's ID, value and match level. An action's features are its offer, its level and
their pair, each scaled by the value, and the reward is the redeemed value. See journal/design/match-levels.md.
"""

import heapq
import itertools
import random

import numpy as np

from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.customers import draw_redemption_delay_s
from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.workload import Campaign

ARGUMENTS = "--squarecb --gamma_scale 1500 -l 0.14"
WAIT_S = 4 * DAY_S
"""With late redemptions, a decision is learned after this time, with the reward that has been reported by then."""


class ContextualPeer(Learner):
    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        from vowpalwabbit import Workspace

        if settings.eligibility < 1:
            raise ValueError(f"eligibility is {settings.eligibility}; this learner supports only 1")
        if campaign.caps is not None:
            raise ValueError("the workload has caps; this learner does not count its prints")
        self._values, self._delay_s = campaign.offer_value, settings.redemption_delay_s
        arguments = f"--cb_explore_adf {ARGUMENTS} --quiet"
        self._workspaces = [Workspace(arguments) for _ in range(campaign.store_count)]
        self._queues: list[list[tuple]] = [[] for _ in range(campaign.store_count)]
        self._random_source, self._numbers = random.Random(settings.seed), itertools.count()
        self._offers = np.zeros(0, np.int64)

    def run_step(self, step: Step) -> None:
        contexts, random_source = step.customers.contexts, self._random_source
        if not np.array_equal(offers := np.flatnonzero(step.active), self._offers):
            self._offers, self._lines = offers, [self._format_actions(offers, row) for row in contexts.context_match]
        for store in np.flatnonzero(step.decision_count):
            workspace, queue = self._workspaces[store], self._queues[store]
            rates = np.minimum(step.customers.base_rates[store] * contexts.context_multiplier, 1.0)[:, offers]
            values = rates * self._values[offers]
            for time_s in np.linspace(step.start_s, step.end_s, step.decision_count[store], endpoint=False):
                while queue and queue[0][0] <= time_s:
                    _, _, lines, action, label = heapq.heappop(queue)
                    workspace.learn([*lines[:action], label + lines[action], *lines[action + 1 :]])
                context = random_source.randrange(len(rates))
                probabilities = workspace.predict(self._lines[context])
                (action,) = random_source.choices(range(len(offers)), probabilities)
                step.customers.regret[store] += values[context].max() - values[context, action]
                wait_s = WAIT_S if self._delay_s else 0.0
                is_redeemed = random_source.random() < rates[context, action]
                is_reported = is_redeemed and draw_redemption_delay_s(self._delay_s, random_source) <= wait_s
                label = f"0:{-self._values[offers[action]] * is_reported}:{probabilities[action]} "
                heapq.heappush(queue, (time_s + wait_s, next(self._numbers), self._lines[context], action, label))
        step.decision_count[:] = 0

    def _format_actions(self, offers: np.ndarray, levels: np.ndarray) -> list[str]:
        return [f"|a:{self._values[each]:.4f} all o{each} l{levels[each]} o{each}l{levels[each]}" for each in offers]


create_learner = ContextualPeer
