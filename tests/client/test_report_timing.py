"""Whatever the timing of reports, a store learns about as well as one that waits for every window to close."""

from dataclasses import replace

import numpy as np
import pytest

from fedbandit.protocol.clock import DAY_S
from tests.client.report_timing import TIMINGS, Case, Timing, draw_case, run_baseline, run_store

VALUES, RATES = np.array([1.0, 3, 1, 1, 1, 1]), np.array([0.08, 0.01, 0.03, 0.035, 0.04, 0.045])
SCENARIOS = {
    **{name: {"timings": [TIMINGS[name]] * 6} for name in ("nightly", "mostly nightly", "weekly")},
    "nightly, after the window": {"timings": [replace(TIMINGS["nightly"], window_s=30.0)] * 6},
    "slow best offer": {"timings": [Timing(7 * DAY_S, 2 * DAY_S, 0.0), *[Timing(7 * DAY_S)] * 5]},
    "no redemptions for two days": {"outage_days": range(2, 4)},
    "no redemptions at the launch": {"outage_days": range(2)},
    "few redemptions for two days": {"outage_days": range(2, 4), "outage_factor": 0.1},
    "valuable offer is never redeemed": {"values": VALUES**10, "rates": RATES * (VALUES == 1)},
}


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in (1, 2))])
@pytest.mark.parametrize("name", SCENARIOS)
@pytest.mark.slow
def test_store_serves_its_best_offer_in_the_last_week(tmp_path, name, seed):
    case = replace(Case(seed, VALUES, RATES, [TIMINGS["immediate"]] * 6), **SCENARIOS[name])
    assert run_store(case, tmp_path)[-7:].mean() > 0.93 * RATES[0] * case.checkouts_per_day


@pytest.mark.parametrize("seed", [0, 1, 2, 9])
@pytest.mark.slow
def test_weekends_with_higher_rates_do_not_erase_the_evidence_of_weekdays(tmp_path, seed):
    rates, factors = np.append(np.linspace(0.02, 0.05, 59), 0.09), (0.5,) * 120 + (2.5,) * 48
    case = Case(seed, np.ones(60), rates, [TIMINGS["immediate"]] * 60, hourly_factors=factors)
    assert run_store(case, tmp_path)[-14:].mean() > 0.93 * rates.max() * np.mean(factors) * case.checkouts_per_day


COUNTEREXAMPLE_SEEDS = [50010, 50031, 50068, 50259, 90194, 124609]
"""Failed once: three cases with weekly reports, two late outages, and a busy store with an outage at its launch."""


@pytest.mark.parametrize(
    "seed",
    [
        0,
        *(pytest.param(seed, marks=pytest.mark.slow) for seed in [*range(1, 8), *COUNTEREXAMPLE_SEEDS]),
    ],
)
def test_store_earns_as_much_as_a_learner_that_counts_only_closed_windows(tmp_path, seed):
    case = draw_case(seed)
    assert run_store(case, tmp_path)[-7:].sum() >= 0.9 * run_baseline(case)[-7:].sum()


@pytest.mark.slow
def test_store_finds_its_best_offer_after_a_launch_at_a_fifth_of_the_rates(tmp_path):
    """A case that has failed."""
    timings = [TIMINGS["immediate"]] * 6
    case = Case(229, VALUES, RATES, timings, checkouts_per_day=2000, outage_days=range(2), outage_factor=0.2)
    assert run_store(case, tmp_path)[9:16].mean() > 0.9 * RATES[0] * case.checkouts_per_day


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in (1, 2))])
@pytest.mark.slow
def test_store_keeps_its_best_offer_while_a_nightly_import_is_a_day_late(tmp_path, seed):
    timing = replace(TIMINGS["nightly"], window_s=7 * DAY_S, skipped_batches=range(10, 11))
    case = Case(seed, VALUES, RATES, [timing] * 6, open_hour_count=14)
    assert run_store(case, tmp_path)[10:14].min() > 0.85 * RATES[0] * case.checkouts_per_day


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in (1, 2))])
@pytest.mark.slow
def test_store_with_nightly_reports_returns_to_its_best_offer_after_three_days_without_redemptions(tmp_path, seed):
    case = Case(seed, VALUES, RATES, [TIMINGS["nightly"]] * 6, open_hour_count=14, outage_days=range(10, 13))
    assert run_store(case, tmp_path)[13:20].mean() > 0.9 * RATES[0] * case.checkouts_per_day
