"""A short, seeded run of `benchmarks.privacy_audit`, and its statistics against closed forms."""

import json
import math
import subprocess
import sys

import numpy as np
import pytest
from scipy.stats import norm

from benchmarks.privacy_audit.bounds import compute_epsilon_bounds, estimate_bound
from benchmarks.privacy_audit.cases import CASES, run_case
from benchmarks.privacy_audit.virtual_time import ONE_CHECKOUT, REPEAT_CUSTOMER, compute_exact_values, find_worst_case
from fedbandit import StoreClient
from fedbandit.privacy.budget import NANORHO_PER_RHO, compute_noise_variance
from tests.client.harness import BUDGET

CLAIMED_SEPARATION = math.sqrt(2 * BUDGET / NANORHO_PER_RHO)


def create_seeded_sampler():
    generator = np.random.default_rng(0)
    return lambda values, cost: [round(generator.normal(each, compute_noise_variance(cost) ** 0.5)) for each in values]


def draw_gaussian_trials(separation, trial_count, seed=0):
    generator = np.random.default_rng(seed)
    return [[{"x": x} for x in generator.normal(mean, 1, trial_count)] for mean in (0, separation)]


def test_bound_for_a_certain_event_has_the_closed_form():
    lower = 0.025 ** (1 / 100)
    (epsilon,) = compute_epsilon_bounds(np.array([100]), np.array([0]), 100, 0.0, 0.05)
    assert epsilon == pytest.approx(math.log(lower / (1 - lower)))


def test_bound_is_positive_and_valid_for_the_claimed_gaussian():
    epsilon = estimate_bound(draw_gaussian_trials(CLAIMED_SEPARATION, 40_000), 1e-6, 0.05).epsilon
    assert 0.2 < epsilon < math.log(norm.sf(4 - CLAIMED_SEPARATION) / norm.sf(4)) < 1


def test_equal_distributions_rarely_get_a_positive_bound():
    bounds = [estimate_bound(draw_gaussian_trials(0, 400, seed), 1e-6, 0.05).epsilon for seed in range(60)]
    assert np.count_nonzero(bounds) <= 3


@pytest.mark.parametrize("scenario", [ONE_CHECKOUT, REPEAT_CUSTOMER])
def test_scenario_spends_the_whole_budget_on_the_customer_and_no_more(scenario):
    _, _, distance = compute_exact_values(find_worst_case(scenario, StoreClient), StoreClient)
    assert distance == pytest.approx(CLAIMED_SEPARATION)


@pytest.mark.parametrize("name", ["one-checkout", "repeat-customer"])
def test_real_client_stays_within_the_claim(name):
    result = run_case(CASES[name], create_seeded_sampler(), 100)
    assert not result.exceeds_claim
    assert result.metadata_epsilon == 0
    assert result.separation == pytest.approx(CLAIMED_SEPARATION, abs=3 * math.sqrt(2 / 100))


@pytest.mark.parametrize("name", ["planted-private-upload", "planted-outcome-trigger"])
def test_planted_client_is_caught(name):
    assert run_case(CASES[name], create_seeded_sampler(), 160).exceeds_claim


def test_reduced_noise_is_caught():
    """With so few trials, the noise must be a sixteenth of the claimed standard deviation."""
    sampler = create_seeded_sampler()
    result = run_case(CASES["planted-quarter-noise"], lambda values, cost: sampler(values, 16 * cost), 80)
    assert result.values_epsilon > 1


def test_command_runs_with_real_noise_and_the_real_clock(tmp_path, pytestconfig):
    """Six held-out trials cannot give a bound above the claim, so the exit status does not depend on the noise."""
    names = ("one-checkout", "sampler-time", "learner-time")
    options = [f"--case={name}" for name in names] + ["--trials=8", "--processes=2", f"--json={tmp_path / 'out.json'}"]
    subprocess.run([sys.executable, "-m", "benchmarks.privacy_audit", *options], check=True, cwd=pytestconfig.rootpath)
    assert tuple(json.loads((tmp_path / "out.json").read_text())) == names
