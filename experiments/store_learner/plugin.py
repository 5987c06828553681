"""A pytest plugin with which every `StoreClient` of the test process uses this learner."""

from experiments.store_learner.learner import StoreLearner
from fedbandit.client.decisions import decider


def pytest_configure():
    decider.StoreLearner = StoreLearner
