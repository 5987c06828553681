"""What a store infers about an offer's mean rate from the shares of its match levels, and from the chain's runs."""

import numpy as np
import pytest

from fedbandit.learning.store.matching.fit import Counts, Lifts
from fedbandit.learning.store.matching.means import infer_mean_factors
from fedbandit.learning.store.matching.parameters import MATCHING
from fedbandit.learning.store.matching.state import TOTAL_ROW_COUNT

OFFER_COUNT = 200
LOG_LIFTS = np.log([[[1.0], [8.0]]])
MATCHED_SHARES = np.geomspace(0.01, 0.9, OFFER_COUNT)
SHARES = np.array([[1 - MATCHED_SHARES, MATCHED_SHARES]])
LOG_MEAN_LIFTS = np.log(1 + 7 * MATCHED_SHARES) - np.log(1 + 7 * MATCHED_SHARES).mean()
NO_COUNTS = np.zeros((2, 1, 2, OFFER_COUNT))


def infer_log_factors(log_rates, variance, totals, own_counts=NO_COUNTS, chain_counts=NO_COUNTS):
    posterior = Lifts(LOG_LIFTS + 0 * SHARES, LOG_LIFTS, np.full((1, 1, 1), 0.01), np.zeros((1, 2, 1)))
    view = log_rates + np.zeros((1, 1, OFFER_COUNT)), np.full((1, 1, OFFER_COUNT), variance)
    counts = Counts(*own_counts, SHARES, np.ones_like(SHARES))
    return np.log(infer_mean_factors(counts, chain_counts, posterior, view, totals, MATCHING))[0, 0]


@pytest.mark.parametrize("slope", [0.0, 1.0])
def test_measured_offers_teach_the_slope_for_the_next_ones(slope):
    totals = np.zeros((TOTAL_ROW_COUNT, 1))
    log_rates = slope * LOG_MEAN_LIFTS + np.random.default_rng(0).normal(0, 0.3, OFFER_COUNT)
    assert infer_log_factors(log_rates, 1e-3, totals) == pytest.approx(0, abs=0.02)
    assert infer_log_factors(0.0, 0.3, totals) == pytest.approx(slope * LOG_MEAN_LIFTS, abs=0.15)


@pytest.mark.parametrize("slope", [0.0, 1.0])
def test_a_store_without_a_view_learns_the_slope_from_its_own_counts(slope):
    expected = SHARES * 3.0
    redeemed = expected * np.exp(LOG_LIFTS + slope * LOG_MEAN_LIFTS) / (1 + 7 * MATCHED_SHARES)
    log_factors = infer_log_factors(0.0, 0.3, np.zeros((TOTAL_ROW_COUNT, 1)), (redeemed, expected))
    assert log_factors == pytest.approx(slope * LOG_MEAN_LIFTS, abs=0.2)


def test_the_chains_runs_at_one_level_correct_an_uncertain_mean():
    chain_counts, totals = NO_COUNTS.copy(), np.zeros((TOTAL_ROW_COUNT, 1))
    chain_counts[:, 0, 1, 100] = 60.0, 30.0 * (1 + 7 * MATCHED_SHARES[100]) / 8
    assert infer_log_factors(0.0, 0.5, totals, chain_counts=chain_counts)[100] == pytest.approx(np.log(2), abs=0.1)
    assert infer_log_factors(0.0, 1e-4, totals, chain_counts=chain_counts)[100] == pytest.approx(0, abs=0.2)
