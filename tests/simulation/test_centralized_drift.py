import numpy as np
import pytest

from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.learners.centralized.drift import DriftFilter

STEP_S = 1200.0


def track_log_rates(log_rates, expected_count, seed=0):
    """Feed Poisson counts for each row of `log_rates`. Return the filter and its estimates."""
    rng, drift_filter = np.random.default_rng(seed), DriftFilter((1, log_rates.shape[1]))
    estimate, estimates = np.zeros((1, log_rates.shape[1])), []
    for row in log_rates:
        expected = expected_count * np.exp(estimate)
        score = rng.poisson(expected_count * np.exp(row)) - expected
        estimate = estimate + drift_filter.estimate_shift(score, expected, STEP_S)
        estimates.append(estimate[0])
    return drift_filter, np.array(estimates)


def test_daily_steps_are_tracked_and_their_variance_is_learned():
    daily_steps = np.random.default_rng(1).normal(0, 0.1, (14, 30))
    log_rates = np.repeat(daily_steps.cumsum(axis=0), int(DAY_S / STEP_S), axis=0)
    drift_filter, estimates = track_log_rates(log_rates, 5000.0)
    assert np.abs(estimates[-1] - log_rates[-1]).max() < 0.04
    assert 0.007 < drift_filter.drift_variance_per_day < 0.02


def test_jump_of_a_rarely_shown_offer_is_found():
    log_rates = np.zeros((300, 5))
    log_rates[200:, 0] = np.log(4)
    _, estimates = track_log_rates(log_rates, 0.3)
    assert np.abs(estimates[199]).max() < 0.3
    assert estimates[-1] == pytest.approx(log_rates[-1], abs=0.45)


def test_two_lucky_redemptions_do_not_multiply_a_rate():
    shift = DriftFilter((1, 1)).estimate_shift(np.full((1, 1), 2.0), np.full((1, 1), 0.001), STEP_S)
    assert 0 < shift < np.log(2.1)


def test_a_large_jump_does_not_erase_the_learned_variance():
    daily_steps = np.random.default_rng(1).normal(0, 0.1, (14, 30))
    daily_steps[10, 0] = 1.0
    log_rates = np.repeat(daily_steps.cumsum(axis=0), int(DAY_S / STEP_S), axis=0)
    drift_filter, _ = track_log_rates(log_rates, 5000.0)
    assert 0.007 < drift_filter.drift_variance_per_day < 0.02


@pytest.mark.parametrize(("step_sd", "expected_count"), [(0.06, 50.0), (0.03, 200.0), (0.02, 1000.0)])
def test_variance_of_steps_too_small_for_the_jump_test_is_unbiased(step_sd, expected_count):
    steps = np.random.default_rng(1).normal(0, step_sd, (10, 60))
    log_rates = np.repeat(steps.cumsum(axis=0), int(3 * DAY_S / STEP_S), axis=0)
    drift_filter, _ = track_log_rates(log_rates, expected_count)
    assert drift_filter.drift_variance_per_day == pytest.approx((steps**2).mean() / 3, rel=0.15)


def test_constant_rates_give_no_drift():
    drift_filter, _ = track_log_rates(np.zeros((500, 30)), 1000.0)
    assert drift_filter.drift_variance_per_day < 2e-5


@pytest.mark.parametrize(
    ("expected_count", "observed_count", "variance", "has_alarm"),
    [(5000, 6100, 0.06, False), (5000, 2000, 0.2, True), (20, 3, 0.0, False)],
    ids=["small", "large", "barely-significant"],
)
def test_certain_jump_raises_the_variance_of_unobserved_offers(expected_count, observed_count, variance, has_alarm):
    drift_filter = DriftFilter((1, 3))
    score, information = np.array([[observed_count - expected_count, 0, 0]]), np.array([[expected_count, 0.0, 5000]])
    shift = drift_filter.estimate_shift(score, information, STEP_S)
    assert abs(shift[0, 0]) > 0.15
    assert drift_filter.variance[0, 1] == pytest.approx(variance, abs=0.005)
    assert drift_filter.variance[0, 2] < 0.001
    assert drift_filter.has_alarm == has_alarm


def test_only_an_unconfirmed_rise_has_a_rise_deviance():
    drift_filter = DriftFilter((1, 3))
    expected, observed = np.array([[0.2, 5.0, 10.0]]), np.array([[2.0, 0.0, 50.0]])
    drift_filter.estimate_shift(observed - expected, expected, STEP_S)
    assert drift_filter.rise_deviance[0] == pytest.approx([2 * (2 * np.log(10) - 1.8), 0, 0], rel=1e-3)
