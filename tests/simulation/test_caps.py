"""Caps in the simulator: attainable and earned value, and every learner's delivery."""

import json
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner
from scipy.optimize import linprog

from fedbandit.cli.main import main
from fedbandit.learning.constants import DEFAULT_RATE
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.errors import InputError
from fedbandit.simulation.attainable_value import compute_attainable_values, compute_demand
from fedbandit.simulation.engine import Learner, Settings, run_learner, summarize_regret
from fedbandit.simulation.learners import list_learner_names, simulate_learner
from fedbandit.simulation.learners.local_only import LocalOnlyLearner
from fedbandit.simulation.retail_chains import RETAIL_CHAINS, RetailChain, generate_retail_chain
from fedbandit.simulation.workload import Caps, build_workload, save_workload

CHAIN = RetailChain(4, 12, (300.0, 900.0), 6, 0, median_rate=0.05, has_contexts=True, cap_counts=(1, 1))
SETTINGS = Settings(max_step_s=HOUR_S, step_scale=3.0)


def set_caps(workload, prints=None, redemptions=None):
    caps = np.full((2, workload.offer_count), np.inf)
    for row, values in zip(caps, (prints or {}, redemptions or {}), strict=True):
        row[list(values)] = list(values.values())
    return replace(workload, caps=Caps(*caps))


def cap_best_offers(workload):
    """Allow half of the prints of the most printed offer, and half of the redemptions of the next."""
    prints, redemptions = compute_demand(workload)
    first, second = np.argsort(-prints)[:2]
    return set_caps(workload, {first: prints[first] // 2}, {second: redemptions[second] // 2 + 1})


class FirstOfferLearner(Learner):
    def __init__(self, campaign, settings):
        self.print_count = 0

    def run_step(self, step):
        stores = np.flatnonzero(step.decision_count)
        self.print_count += step.serve_offers(stores, 0 * stores, step.decision_count[stores])[0].sum()

    def get_statistics(self):
        return {"print_count": self.print_count}


@pytest.mark.parametrize("seed", range(3))
def test_attainable_value_is_the_optimum_of_the_linear_program(seed):
    workload = generate_retail_chain(replace(CHAIN, store_count=2), seed)
    workload = cap_best_offers(workload)
    rates = (workload.redemption_rate[0, :, None] * workload.contexts.context_multiplier).reshape(-1, 6)
    checkout_counts = np.repeat(workload.checkouts_per_day * CHAIN.day_count / 256, 256)
    print_rows = np.tile(np.eye(6), len(rates))
    rows = np.vstack([np.kron(np.eye(len(rates)), np.ones(6)), print_rows, print_rows * rates.ravel()])
    limits = np.minimum(np.concatenate([checkout_counts, *workload.caps]), 1e9)
    optimum = -linprog(-(rates * workload.offer_value).ravel(), rows, limits).fun
    capped, uncapped = compute_attainable_values(workload, workload.duration_s, np.ones((1, 6), bool)).sum(axis=1)
    assert optimum * (1 - 1e-6) <= capped <= optimum * 1.001 < uncapped


@pytest.mark.parametrize(("print_cap", "redemption_cap"), [(1000, np.inf), (np.inf, 20), (1000, 5), (1e9, 1e9)])
def test_prints_and_redemptions_past_a_cap_earn_nothing(print_cap, redemption_cap):
    workload = generate_retail_chain(replace(CHAIN, store_count=1, has_contexts=False), 0)
    result = run_learner(set_caps(workload, {0: print_cap}, {0: redemption_cap}), FirstOfferLearner, SETTINGS)
    count, rate = result.statistics["print_count"], float(workload.redemption_rate[0, 0, 0])
    expected = workload.offer_value[0] * min(rate * min(count, print_cap), redemption_cap)
    assert (result.best_value - result.regret).sum() == pytest.approx(expected)
    assert result.statistics["max_print_delivery"] == pytest.approx(count / print_cap)
    assert result.statistics["max_redemption_delivery"] == pytest.approx(count * rate / redemption_cap)
    assert result.curve_regret_per_store[-1] == pytest.approx(result.regret.mean())


@pytest.mark.parametrize("has_contexts", [False, True])
@pytest.mark.parametrize("name", list_learner_names())
def test_every_learner_stops_when_all_offers_are_exhausted(name, has_contexts):
    workload = generate_retail_chain(replace(CHAIN, has_contexts=has_contexts, day_count=2), 1)
    workload = set_caps(workload, {0: 1, 1: 7, 2: 300, 3: 1000, 4: 500}, {5: 150})
    result = simulate_learner(workload, name, SETTINGS)
    assert 0.9 < result.statistics["median_print_delivery"] <= result.statistics["max_print_delivery"] <= 1.0
    assert result.statistics["max_redemption_delivery"] < 1.3  # The sum of the rates has a deviation of 8%.
    assert -10 < summarize_regret(result.regret, result.best_value)["value_lost_percent"] < 90


def test_simulate_reports_the_deliveries_of_a_file_with_caps(tmp_path):
    save_workload(cap_best_offers(generate_retail_chain(replace(CHAIN, day_count=2), 0)), tmp_path / "caps.npz")
    arguments = ["simulate", str(tmp_path / "caps.npz"), "--learners", "centralized", "--json", str(tmp_path / "out")]
    result = CliRunner().invoke(main, arguments)
    assert "of a print cap" in result.output
    figures = json.loads((tmp_path / "out").read_text())["learners"]["centralized"]
    assert 0.9 < figures["max_print_delivery"] <= 1.0
    assert 0.7 < figures["max_redemption_delivery"] < 1.3


def test_caps_are_validated_dropped_if_infinite_and_scaled_with_the_stores():
    workload = generate_retail_chain(CHAIN, 0)
    arrays = workload.get_arrays()
    for value in (0.0, -3.0, np.nan):
        with pytest.raises(InputError, match=f"offer_print_cap contains {value}"):
            build_workload(arrays | {"offer_print_cap": np.full(6, value)})
    assert build_workload(arrays | dict.fromkeys(Caps._fields, np.full(6, np.inf))).caps is None
    share = workload.checkouts_per_day[:5].sum() / workload.checkouts_per_day.sum()
    np.testing.assert_allclose(workload.select_first_stores(5).caps, share * np.array(workload.caps), atol=0.5)


def test_small_redemption_cap_holds_with_late_redemptions():
    workload = generate_retail_chain(replace(CHAIN, store_count=200, day_count=8, checkouts_per_day=(80.0, 200.0)), 2)
    workload = set_caps(workload, redemptions={int(compute_demand(workload)[1].argmax()): 800})
    result = simulate_learner(workload, "local-only", replace(SETTINGS, redemption_delay_s=DAY_S))
    assert 0.85 < result.statistics["max_redemption_delivery"] < 1.1  # Its deviation is 4%.


def test_small_redemption_cap_holds_if_the_prior_underrates_a_short_offer_with_late_redemptions():
    chain = replace(CHAIN, store_count=400, day_count=7, checkouts_per_day=(1200.0, 2400.0), has_contexts=False)
    workload = generate_retail_chain(replace(chain, active_offer_count=3), 0)
    rates = np.tile(np.float32([3, 0.5, 0.5]) * DEFAULT_RATE, (1, chain.store_count, 1))
    workload = set_caps(replace(workload, redemption_rate=rates, offer_value=np.ones(3)), redemptions={0: 2000})
    result = simulate_learner(workload, "local-only", replace(SETTINGS, redemption_delay_s=4 * DAY_S))
    assert 0.85 < result.statistics["max_redemption_delivery"] < 1.1  # Its deviation is 4%.


def test_small_batches_of_a_capped_offer_do_not_make_its_customers_rarer():
    """Regret is summed over the contexts that are drawn, and the attainable value over all of them.

    One run's ratio has a standard deviation of 0.03.
    """
    chain = replace(CHAIN, store_count=4, day_count=2, checkouts_per_day=(20_000.0, 30_000.0), cap_counts=(0, 0))
    workload = generate_retail_chain(chain, 0)
    workload = set_caps(workload, redemptions={int(compute_demand(workload)[1].argmax()): 750})
    customers = []

    def create_learner(campaign, settings):
        learner = LocalOnlyLearner(campaign, settings)
        run_step = learner.run_step
        learner.run_step = lambda step: (customers.append(step.customers), run_step(step))
        return learner

    ratios = []
    for seed in range(16):
        result = run_learner(workload, create_learner, replace(SETTINGS, seed=seed))
        expected = np.minimum(customers[0].streams["rate_sum"].sum(axis=0), workload.caps[1]) @ workload.offer_value
        ratios.append((result.best_value - result.regret).sum() / expected)
        customers.clear()
    assert np.mean(ratios) == pytest.approx(1, abs=0.03)


@pytest.mark.slow
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="most redemptions are reported after the offer's end")
def test_redemption_cap_of_one_week_is_delivered_with_late_redemptions():
    workload = generate_retail_chain(replace(RETAIL_CHAINS["caps"], day_count=7), 21, 100)
    result = simulate_learner(workload, "federated", Settings(max_step_s=HOUR_S, redemption_delay_s=4 * DAY_S))
    assert result.statistics["median_redemption_delivery"] >= 0.95
