"""`local-only`: the real store learner, never given a view. It gets its quotas of caps during outages too."""

from dataclasses import replace

from fedbandit.simulation.engine import Learner, Settings, Step
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.workload import Campaign


class LocalOnlyLearner(Learner):
    def __init__(self, campaign: Campaign, settings: Settings) -> None:
        self._population = StorePopulation(campaign, settings)

    def run_step(self, step: Step) -> None:
        self._population.run_private_decisions(replace(step, online=step.online | True))


create_learner = LocalOnlyLearner
