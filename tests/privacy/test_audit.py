"""A short, seeded run of `benchmarks.privacy_audit`, and its statistics against closed forms."""

import functools
import json
import math
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.privacy_audit import virtual_time
from benchmarks.privacy_audit.bounds import compute_epsilon_bounds, estimate_bound
from benchmarks.privacy_audit.cases import Case, create_cases, run_case
from fedbandit.protocol.messages import VIEW_PATH
from fedbandit.simulation.coordinator_model import draw_noise
from tests.client.harness import Exchange, FakeLink, add_no_noise


def create_seeded_cases(cost_factor=1):
    generator = np.random.default_rng(0)
    return create_cases(
        lambda values, cost: (values + draw_noise(np.full(len(values), cost_factor * cost), generator)).tolist()
    )


def draw_laplace_trials(shift, trial_count, seed=0):
    generator = np.random.default_rng(seed)
    return [[{"x": x} for x in mean + draw_noise(np.full(trial_count, 1e9), generator)] for mean in (0, shift)]


def test_bound_for_a_certain_event_has_the_closed_form():
    lower = 0.025 ** (1 / 100)
    (epsilon,) = compute_epsilon_bounds(np.array([100]), np.array([0]), 100, 0.05)
    assert epsilon == pytest.approx(math.log(lower / (1 - lower)))


def test_bound_is_sharp_for_the_laplace_mechanism():
    assert 0.95 < estimate_bound(draw_laplace_trials(1, 40_000), 0.05).epsilon < 1


def test_equal_distributions_rarely_get_a_positive_bound():
    bounds = [estimate_bound(draw_laplace_trials(0, 400, seed), 0.05).epsilon for seed in range(60)]
    assert np.count_nonzero(bounds) <= 3


def compute_exact_loss(name):
    scenario, client_class, _ = create_cases()[name].run_trial.args
    return virtual_time.compute_exact_values(virtual_time.find_worst_case(scenario, client_class), client_class)[2]


@pytest.mark.parametrize(
    "name",
    [
        "one-checkout",
        "repeat-customer",
        "dishonest-coordinator",
        "regular",
        "restored-regular",
        "upgraded-regular",
        "replayed-checkout",
        "matched-checkout",
        "matched-regular",
        "first-match",
        "capped-regular",
    ],
)
def test_scenario_spends_the_whole_budget_on_the_customer_and_no_more(name):
    assert compute_exact_loss(name) == pytest.approx(1.0)


@pytest.mark.parametrize("name", ["uncharged-keys", "early-renewal", "lost-keys", "upgrade", "replay", "level-charges"])
def test_planted_bug_in_the_filter_at_least_doubles_the_loss(name):
    assert compute_exact_loss(f"planted-{name}") > 1.99


@pytest.mark.parametrize(
    "name", ["one-checkout", "repeat-customer", "first-match", "dishonest-coordinator", "dishonest-aggregator"]
)
def test_real_client_stays_within_the_claim(name):
    assert not run_case(create_seeded_cases()[name], 60).exceeds_claim


@pytest.mark.parametrize(
    "name", ["planted-private-upload", "planted-outcome-trigger", "planted-level-trigger", "planted-collusion"]
)
def test_planted_fault_is_caught(name):
    assert run_case(create_seeded_cases()[name], 60).exceeds_claim


@pytest.mark.parametrize("name", ["capped-regular", "planted-private-quota", "planted-reserve-refund"])
def test_use_of_a_quota_shows_in_the_metadata_only_with_a_planted_leak(name):
    scenario, client_class, _ = create_cases()[name].run_trial.args
    absent, present = (
        virtual_time.describe_metadata(virtual_time.run_history(scenario, client_class, add_no_noise, each).link)
        for each in (False, True)
    )
    assert (absent != present) == name.startswith("planted")


@pytest.mark.parametrize("name", ["lease-time", "planted-lease-start", "planted-lease-size"])
def test_duration_of_a_renewal_shows_in_the_metadata_only_with_a_planted_leak(name):
    short, long = map(create_cases()[name].run_trial, (False, True))
    assert (short != long) == name.startswith("planted")


def test_different_number_of_values_distinguishes_the_histories_although_the_first_values_agree(monkeypatch):
    def run_history(scenario, client_class, sampler, is_eligible):
        link, count = FakeLink(None, close_times_s=[0.0]), 4 if is_eligible else 2
        return virtual_time.Observation(link, np.zeros(count), np.ones(count))

    monkeypatch.setattr(virtual_time, "run_history", run_history)
    client_class = type("UncachedClient", (), {})
    assert virtual_time.compute_exact_values(virtual_time.ONE_CHECKOUT, client_class)[2] == math.inf
    case = Case(functools.partial(virtual_time.run_trial, virtual_time.ONE_CHECKOUT, client_class, add_no_noise), 60)
    assert run_case(case, 60).values_epsilon > 1


def test_metadata_includes_the_content_of_a_download_request():
    links = [FakeLink(None, exchanges=[Exchange(0.0, "url", VIEW_PATH, body)]) for body in (b"a", b"b")]
    assert virtual_time.describe_metadata(links[0]) != virtual_time.describe_metadata(links[1])


def test_reduced_noise_is_caught():
    """With so few trials, the noise must have a sixth of the claimed scale."""
    assert run_case(create_seeded_cases(cost_factor=4)["planted-low-noise"], 60).values_epsilon > 1


def test_command_runs_with_real_noise_and_the_real_clock(tmp_path, pytestconfig):
    """Six held-out trials cannot give a positive bound, so the exit status does not depend on the noise."""
    names = ("one-checkout", "sampler-time", "learner-time", "window-time-unpadded", "hold-time", "block-time")
    options = [f"--case={name}" for name in names] + ["--trials=8", "--cores=2", f"--state-root={tmp_path}"]
    options.append(f"--json={tmp_path / 'out.json'}")
    subprocess.run([sys.executable, "-m", "benchmarks.privacy_audit", *options], check=True, cwd=pytestconfig.rootpath)
    assert tuple(json.loads((tmp_path / "out.json").read_text())) == names
