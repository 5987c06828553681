import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.learning.chain_drift import ChainDrift
from fedbandit.learning.estimator import estimate_models
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.evidence_samples import SampleChain, describe_chain

OFFER_COUNT = 12
DAY_COUNT = 6
STEP_AT_NINE = ChainDrift(0.01, 0.0, 0.9 * np.eye(24)[9])


def estimate_drift(compute_step_sd, seed):
    """`compute_step_sd` maps an hour of the campaign to the standard deviation of the step at its start."""
    chain, tables = SampleChain.create(OFFER_COUNT, seed), []
    for hour in range(24 * DAY_COUNT):
        chain.rates = chain.rates * np.exp(chain.random_source.normal(0, compute_step_sd(hour), OFFER_COUNT))
        tables.append(chain.draw_rows(60, hour * HOUR_S, (hour + 1) * HOUR_S))
    return estimate_models(np.concatenate(tables), describe_chain(OFFER_COUNT, DAY_COUNT * DAY_S)).fit.drift


@pytest.mark.parametrize("step_hour", [0, 15])
def test_the_hour_of_a_daily_step_is_learned(step_hour):
    drift = estimate_drift(lambda hour: 0.1 * (hour % 24 == step_hour), seed=step_hour)
    assert drift.step_share[step_hour] > 0.8
    assert 0.005 < drift.variance_per_day < 0.02


def test_steady_drift_has_no_daily_step():
    drift = estimate_drift(lambda hour: 0.1 / 24**0.5, seed=1)
    assert drift.step_share.sum() < 0.2
    assert 0.005 < drift.variance_per_day < 0.02


def test_constant_rates_have_no_drift():
    assert estimate_drift(lambda hour: 0.0, seed=2).variance_per_day < 2e-4


@given(st.integers(-(10**7), 10**7), st.integers(0, 10**6))
def test_drift_never_decreases_and_adds_one_day_per_day(time_s, later_s):
    now, later, next_day = STEP_AT_NINE.count_days(time_s + np.array([0, later_s, DAY_S]))
    assert later >= now - 1e-9
    assert next_day - now == pytest.approx(1)


def test_plans_start_right_after_a_daily_step_and_not_while_they_run():
    def compute_factor(drift, hour):
        return drift.compute_start_factor(hour * HOUR_S, np.array([3.0 * HOUR_S]), np.array([0.01]))[0]

    assert compute_factor(STEP_AT_NINE, 9.1) > 5
    assert compute_factor(STEP_AT_NINE, 10) < 0.2
    assert compute_factor(STEP_AT_NINE, 14) == pytest.approx(1)
    assert compute_factor(ChainDrift(0.01), 9.1) == pytest.approx(1)
