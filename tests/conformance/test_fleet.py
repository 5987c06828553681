"""Store processes on a real cluster against the simulator: a small version of `benchmarks.fleet_agreement`."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fleet_agreement import FIGURES, compare_campaign, create_workload
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Settings

TIME_SCALES = (6_000, 1_500)
MAX_LAG_S = 1.0
"""Stores that lag by more have too few cores for the clock's speed, so the run is repeated on a slower clock."""
MAX_RATIOS = {"value lost (%)": 1.6, "uploads per store": 2.0, "shared decisions (%)": 3.0}
"""In either direction. The figures of one run vary by 10% to 20%."""


@pytest.mark.slow
def test_rotating_campaign_with_late_redemptions_agrees_with_the_simulator(tmp_path):
    workload = create_workload(store_count=24, offer_count=6, day_count=14, seed=0, has_contexts=False)
    days_per_week = 2
    workload = replace(
        workload,
        duration_s=2 * days_per_week * DAY_S,
        offer_start_s=workload.offer_start_s * days_per_week / 7,
        offer_end_s=workload.offer_end_s * days_per_week / 7,
    )
    for time_scale in TIME_SCALES:
        comparison = compare_campaign(workload, Settings(redemption_delay_s=3 * HOUR_S), time_scale, 4, tmp_path)
        if comparison.max_lag_s <= MAX_LAG_S:
            break
    ratios = dict(zip(FIGURES, comparison.real / np.mean(comparison.simulated, axis=0), strict=True))
    for name, max_ratio in MAX_RATIOS.items():
        assert 1 / max_ratio < ratios[name] < max_ratio, (name, comparison)
