import dataclasses

import numpy as np
import pytest

from fedbandit.simulation.engine import Settings
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.scenarios import generate_workload

WORKLOAD = generate_workload("launch-day", 400, seed=5)


def simulate(name="federated", workload=WORKLOAD, **settings):
    return simulate_learner(workload, name, Settings(**settings))


def test_federated_beats_local_only_within_the_traffic_and_budget_limits():
    result = simulate()
    assert result.regret.mean() < 0.7 * simulate("local-only").regret.mean()
    assert result.statistics["max_megabytes_per_store_day"] < 2
    assert 0 <= result.statistics["unspent_customer_percent"] < 100


def test_traffic_stays_limited_while_stores_wait_for_their_first_checkout():
    closed = dataclasses.replace(WORKLOAD, traffic_profile=np.zeros_like(WORKLOAD.traffic_profile))
    assert 0 < simulate(workload=closed).statistics["max_megabytes_per_store_day"] < 2


def test_uploads_are_at_least_ten_minutes_apart():
    assert 1 < simulate(epsilon=100.0, end_s=1500.0).statistics["max_uploads_per_store"] <= 3


def test_a_chain_without_a_coordinator_shares_nothing():
    workload = dataclasses.replace(WORKLOAD, coordinator_outages=np.array([[0.0, np.inf]]))
    result = simulate(workload=workload, end_s=7200.0)
    assert result.statistics["shared_decision_percent"] == result.statistics["uploads_per_store"] == 0
    assert result.regret.mean() == pytest.approx(simulate("local-only", end_s=7200.0).regret.mean(), rel=0.01)


@pytest.mark.parametrize("keyed_share", [0.7, 0.0])
def test_nothing_is_uploaded_before_the_stated_minimum_delay(keyed_share):
    settings = {"outcome_delay_s": 3600.0, "min_delay_s": 3600.0, "keyed_share": keyed_share}
    assert simulate(end_s=3600.0, **settings).statistics["uploads_per_store"] == 0
    assert simulate(end_s=4 * 3600.0, **settings).statistics["uploads_per_store"] > 0.02


@pytest.mark.parametrize(("keyed_share", "delay_s"), [(0.7, 3600.0), (0.0, 36_000.0)])
def test_most_stores_upload_nothing_before_redemptions_can_arrive(keyed_share, delay_s):
    results = [
        simulate(seed=seed, outcome_delay_s=delay_s, keyed_share=keyed_share, end_s=delay_s) for seed in range(3)
    ]
    assert np.mean([result.statistics["uploads_per_store"] for result in results]) < 0.33


@pytest.mark.slow
def test_keyless_stores_keep_their_budget_until_redemptions_can_arrive():
    early = simulate(outcome_delay_s=10 * 3600.0, keyed_share=0.0, end_s=3600.0).statistics
    assert early["keyless_budget_left_percent"] > 80
    assert simulate(outcome_delay_s=3600.0, end_s=7200.0).statistics["uploads_per_store"] > 0


def test_a_renewed_budget_is_spent_again():
    results = [simulate(renew_every_days=days, keyed_share=0.0, end_s=30_000.0) for days in (None, 0.05)]
    uploads = [result.statistics["uploads_per_store"] for result in results]
    assert uploads[1] > 1.2 * uploads[0]


def test_downloads_can_be_held_to_one_in_ten_minutes():
    workload = dataclasses.replace(WORKLOAD, reply_loss=0 * WORKLOAD.reply_loss)
    statistics = simulate(workload=workload, min_download_interval_s=600.0, keyed_share=0.0, end_s=6000.0).statistics
    assert statistics["uploads_per_store"] > 0
    assert statistics["max_megabytes_per_store_day"] < 0.08  # Eleven downloads and one upload.


def test_secure_aggregation_beats_local_only():
    assert simulate(privacy="distributed").regret.mean() < 0.7 * simulate("local-only").regret.mean()


def generate_distinct_store_types(seed):
    """Return 100 stores of four types, whose rates for ten offers are unrelated and reach 90%."""
    workload, rng = generate_workload("identical-stores", 100, seed), np.random.default_rng(seed)
    offer_arrays = {name: getattr(workload, name)[:10] for name in vars(workload) if name.startswith("offer_")}
    rates = workload.redemption_rate[..., :10].copy()
    rates[:] = rng.uniform(0.05, 0.9, (4, 10))[rng.integers(4, size=100)]
    offer_arrays["offer_value"] = np.ones(10)
    return dataclasses.replace(workload, segment=0 * workload.segment, redemption_rate=rates, **offer_arrays)


@pytest.mark.slow
@pytest.mark.parametrize("chain_seed", range(12))
def test_no_chain_of_distinct_store_types_does_worse_than_its_stores_alone(chain_seed):
    """One run varies by 7%, so the limit applies to the mean of five."""
    workload, names = generate_distinct_store_types(chain_seed), ("federated", "local-only")
    regrets = np.mean([[simulate(name, workload, seed=seed).regret.mean() for name in names] for seed in range(5)], 0)
    assert regrets[0] < 1.05 * regrets[1]
