"""Whatever the timing of reports, a store learns about as well as one that waits for every window to close."""

from dataclasses import replace

import numpy as np
import pytest

from fedbandit.protocol.clock import DAY_S
from tests.client.report_timing import TIMINGS, Case, Timing, run_store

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
def test_store_serves_its_best_offer_in_the_last_week(tmp_path, name, seed):
    case = replace(Case(seed, VALUES, RATES, [TIMINGS["immediate"]] * 6), **SCENARIOS[name])
    assert run_store(case, tmp_path)[-7:].mean() > 0.93 * RATES[0] * case.checkouts_per_day
