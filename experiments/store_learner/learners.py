"""`federated` and `local-only` with this learner, for `benchmarks.regret`, which then simulates every store."""

from unittest import mock

from experiments.store_learner.population import StorePopulation
from fedbandit.simulation.learners import federated, local_only


def create_federated(campaign, settings):
    with mock.patch.object(federated, "StorePopulation", StorePopulation):
        return federated.FederatedLearner(campaign, settings)


def create_local_only(campaign, settings):
    with mock.patch.object(local_only, "StorePopulation", StorePopulation):
        return local_only.LocalOnlyLearner(campaign, settings)
