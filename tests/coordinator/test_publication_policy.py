import numpy as np
import pytest

from fedbandit.coordinator.estimates import publication_policy
from fedbandit.coordinator.estimates.publication_policy import PublicationPolicy
from fedbandit.learning.view.demand import Demand
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.clock import DAY_S, HOUR_S

ONES = np.ones(3)


def create_model(time_s, interval_s, rate=0.04, panel_probability=0.1):
    demand = Demand(panel_probability, 0.0, 10, 3, 600.0, ONES, 100 * ONES, ONES)
    return SegmentModel(np.arange(3), create_default_prior(ONES, rate * ONES, time_s), (demand,), interval_s)


def list_publication_times_s(models):
    policy = PublicationPolicy()
    return np.array([model.prior.time_s for model in models if policy.accept_models([model], 0)])


@pytest.mark.parametrize("change", [{"rate": 0.1}, {"panel_probability": 0.5}], ids=str)
@pytest.mark.parametrize("interval_s", [5.0, 600.0])
def test_large_change_is_published_within_the_download_interval(change, interval_s):
    models = [create_model(0, interval_s), *(create_model(time_s, interval_s, **change) for time_s in range(1, 700))]
    assert list_publication_times_s(models)[1] <= interval_s


def test_unchanged_model_is_published_about_twice_an_hour():
    times_s = list_publication_times_s(create_model(time_s, 600.0) for time_s in range(0, int(DAY_S), 60))
    assert np.diff(times_s) == pytest.approx(HOUR_S / 2, rel=0.3)


def test_model_that_always_changes_stays_within_the_token_bucket():
    rates = np.random.default_rng(0).uniform(0.01, 0.5, 2 * 2_880)
    times_s = list_publication_times_s(create_model(30 * index, 5.0, rate) for index, rate in enumerate(rates))
    limit = publication_policy.MAX_PUBLICATIONS_PER_DAY
    assert np.count_nonzero(times_s >= DAY_S) == pytest.approx(limit, abs=1)
