"""The chain's fit recovers what was planted in its evidence, and no rows make it fail."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from fedbandit.learning import constants
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, create_evidence_table
from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.view import delay
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view.model import decode_model, encode_model
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.samples import BUDGET, START_S, describe_chain, draw_evidence, estimate_prior

OFFER_COUNT = 12
MEAN_RATES = np.geomspace(0.03, 0.12, OFFER_COUNT)


@pytest.fixture
def rng():
    return np.random.default_rng(0)


def draw_rates(rng, store_count, level_sd=0.2, store_sd=0.15):
    level = rng.lognormal(-(level_sd**2) / 2, level_sd, (store_count, 1))
    return MEAN_RATES * level * rng.lognormal(-(store_sd**2) / 2, store_sd, (store_count, OFFER_COUNT))


def fit_one_survey(rates, rng):
    chain = describe_chain(len(rates), OFFER_COUNT, START_S + HOUR_S)
    return estimate_prior(draw_evidence(chain, rates, START_S + HOUR_S, rng), chain)


def test_means_and_variances_are_recovered(rng):
    prior = fit_one_survey(draw_rates(rng, 1000, level_sd=0.3, store_sd=0.25), rng)
    assert prior.mean_rate == pytest.approx(MEAN_RATES, rel=0.1)
    assert prior.level_variance == pytest.approx(0.3**2, rel=0.4)
    assert np.mean(prior.store_variance + (prior.loadings**2).sum(axis=0)) == pytest.approx(0.25**2, rel=0.4)


def test_factor_is_recovered(rng):
    loadings = 0.4 * np.resize([1, -1], OFFER_COUNT)
    prior = fit_one_survey(draw_rates(rng, 1000) * np.exp(rng.normal(size=(1000, 1)) * loadings), rng)
    direction = loadings / np.linalg.norm(loadings)
    assert np.linalg.norm(prior.loadings @ direction) == pytest.approx(np.linalg.norm(loadings), rel=0.3)
    assert prior.store_variance.mean() < 0.5 * 0.4**2


def test_zeros_and_outliers_are_attributed_to_their_offers(rng):
    rates = draw_rates(rng, 1000)
    rates[:200, -1], rates[200:300, 0] = 0.0, 1.2 * rates[200:300].max(axis=1)
    prior = fit_one_survey(rates, rng)
    assert 0.1 < prior.zero_probability[-1] < 0.35
    assert 0.03 < prior.outlier_probability[0] < 0.3
    assert max(np.median(prior.zero_probability), np.median(prior.outlier_probability)) < 0.02


def test_suspected_niche_is_probed_more_than_an_equal_offer_until_it_is_confirmed(rng):
    chain, rates = describe_chain(12_000, OFFER_COUNT, START_S + HOUR_S), draw_rates(rng, 12_000)
    rates[:, 1] = rates[:, 0]
    table = draw_evidence(chain, rates, chain.now_s, rng)
    draws = lottery.draw_panel_numbers(chain.store_keys[table["store_index"]], table["slot_id"])
    table = table[draws < 0.01]
    rows = np.flatnonzero(table["offer_number"] == 0)

    def estimate_with_outliers(outlier_count):
        table["noised_sum"][rows[:outlier_count]] = 0.25 * 300
        return estimate_models(table, chain, None)

    weight = estimate_with_outliers(2).request.demands[0].weight
    assert weight[0] > 3 * weight[1]
    confirmed = estimate_with_outliers(15)
    assert confirmed.models[0].prior.outlier_probability[0] > 0.03
    assert confirmed.fit.structure.niche_uncertainty[0] < 1e-4


def test_tail_share_is_high_only_if_the_variances_of_offers_differ(rng):
    equal, unequal = (
        fit_one_survey(draw_rates(rng, 12_000, store_sd=sd), rng).tail_share
        for sd in (0.2, np.resize([0.1, 0.2, 0.35], OFFER_COUNT))
    )
    assert unequal == pytest.approx(constants.TAIL_SHARE, rel=0.05)
    assert equal < unequal / 5


def test_jump_is_followed_and_kept_out_of_the_past(rng):
    rates, times_s = draw_rates(rng, 200), START_S + DAY_S * np.arange(1, 22)
    chain, is_fallen = describe_chain(200, OFFER_COUNT, times_s[-1]), np.arange(OFFER_COUNT) == 9
    tables = [
        draw_evidence(chain, rates * np.where(is_fallen & (each > times_s[-4]), 0.3, 1), each, rng) for each in times_s
    ]
    prior = estimate_prior(np.concatenate(tables), chain)
    assert prior.mean_rate == pytest.approx(MEAN_RATES * np.where(is_fallen, 0.3, 1), rel=0.15)
    assert np.exp(prior.log_path[0, 9]) == pytest.approx(MEAN_RATES[9], rel=0.15)


@pytest.mark.parametrize("amplitude", [0.0, 0.4])
def test_daily_cycle_is_recovered(rng, amplitude):
    rates, hours = draw_rates(rng, 60), np.arange(0, 5 * 24, 2)
    chain = describe_chain(60, OFFER_COUNT, START_S + 5 * DAY_S)
    cycle = amplitude * np.outer(np.sin(2 * np.pi * hours / 24), np.resize([1, -1, 0], OFFER_COUNT))
    times_s = START_S + (hours + 0.5) * HOUR_S
    tables = [draw_evidence(chain, rates * np.exp(row), each, rng) for row, each in zip(cycle, times_s, strict=True)]
    prior = estimate_prior(np.concatenate(tables), chain)
    assert np.std((prior.cycle_profile.T @ prior.cycle_loadings)[hours] - cycle) < 0.08


def draw_days(rng, daily_factors):
    """Return the prior after these days, on each of which all rates have one factor."""
    rates, times_s = draw_rates(rng, 60), START_S + np.arange(3, 24 * len(daily_factors), 6) * HOUR_S
    chain = describe_chain(60, OFFER_COUNT, times_s[-1] + 600)
    factors = np.repeat(daily_factors, 4)
    tables = [draw_evidence(chain, rates * factor, each, rng) for factor, each in zip(factors, times_s, strict=True)]
    return estimate_prior(np.concatenate(tables), chain)


@pytest.mark.parametrize("day_count", [10, 13])
def test_one_day_without_redemptions_is_no_weekly_cycle(rng, day_count):
    prior = draw_days(rng, np.arange(day_count) != 5)
    assert prior.mean_rate == pytest.approx(MEAN_RATES, rel=0.2)
    assert np.abs(prior.cycle_profile.T @ prior.cycle_loadings).max() < 0.1


def test_second_weekend_of_all_offers_is_a_weekly_cycle(rng):
    prior = draw_days(rng, np.where(np.arange(16) % 7 < 5, 1, 2))
    cycle = prior.cycle_profile.T @ prior.cycle_loadings
    assert cycle[5 * 24 + 15] - cycle[2 * 24 + 15] == pytest.approx(np.log(2), abs=0.15)


@pytest.mark.parametrize("prior_rate", [1e-4, 0.9])
def test_prior_rate_of_one_offer_does_not_move_the_others(prior_rate):
    chain = describe_chain(30, OFFER_COUNT, START_S)
    offers = (Offer("0", prior_rate=prior_rate), *chain.catalogue.offers[1:])
    prior = estimate_prior(create_evidence_table(), replace(chain, catalogue=Catalogue(offers, START_S)))
    assert prior.mean_rate[1:] == pytest.approx(estimate_prior(create_evidence_table(), chain).mean_rate[1:])


@pytest.mark.parametrize("median_delay_s", [HOUR_S, DAY_S])
def test_delays_are_recovered_from_increments_that_waited_differently(rng, median_delay_s):
    wait_s = median_delay_s * np.geomspace(1 / 4, 8, 1500)[rng.permutation(1500)]
    distribution = stats.lognorm(1.0, scale=median_delay_s)
    chain = describe_chain(1500, OFFER_COUNT, START_S + 9 * DAY_S, outcome_window_s=2 * DAY_S)
    rates = draw_rates(rng, 1500) * distribution.cdf(wait_s)[:, None]
    estimate = estimate_models(draw_evidence(chain, rates, START_S + HOUR_S, rng, wait_s=wait_s), chain, None)
    prior = estimate.models[0].prior
    shares = delay.compute_mean_share(median_delay_s, 2 * DAY_S, prior.delay_median_share, prior.delay_shape)
    # A view's curve refers to the redemptions within the window.
    assert shares * distribution.cdf(2 * DAY_S) == pytest.approx(0.5, abs=0.15)
    assert estimate.models[0].prior.mean_rate == pytest.approx(MEAN_RATES, rel=0.25)


def test_ineligible_customers_do_not_lower_a_rate(rng):
    chain, shares = describe_chain(500, OFFER_COUNT, START_S + HOUR_S), np.resize([1.0, 0.4], OFFER_COUNT)
    table = draw_evidence(chain, draw_rates(rng, 500) * shares, START_S + HOUR_S, rng)
    table["noised_count"] -= table["decision_count"] * (1 - shares[table["offer_number"]])
    assert estimate_prior(table, chain).mean_rate == pytest.approx(MEAN_RATES, rel=0.12)


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("window_s", [30.0, 7 * DAY_S])
@pytest.mark.filterwarnings("error")
def test_extreme_rows_give_a_finite_model(seed, window_s):
    """All stores send them, so that the lottery's check does not simply drop them."""
    rng, fit = np.random.default_rng(seed), None
    chain = describe_chain(30, OFFER_COUNT, START_S + 40 * DAY_S, outcome_window_s=window_s)
    table = create_evidence_table()
    extremes = {
        "decision_count": [1, 300, 40_000],
        "noised_count": [-(2**31), 0, 2**31],
        "noised_sum": [-(2**31), 0, 2**31],
        "count_cost": [1, BUDGET, 1000 * BUDGET],
        "sum_cost": [1, BUDGET, 1000 * BUDGET],
        "wait_s": [0, 1e11],
        "checkouts_per_day": [0, 2**53],
        "store_index": [COHORT_STORE_INDEX],
    }
    for time_s in np.sort(rng.choice([1e4, START_S, chain.now_s - 10, chain.now_s, 1e11], 4)):
        rows = draw_evidence(chain, draw_rates(rng, 30), time_s, rng)
        for name in rng.choice(list(extremes), 3):
            rows[name] = rng.choice(extremes[name], rng.choice([1, len(rows)]))
        table = np.concatenate([table, rows])
        estimate = estimate_models(table, chain, fit)
        fit, model = estimate.fit, estimate.models[0]
        assert np.isfinite([model.prior.log_path[-1], model.prior.mean_variance, model.prior.store_variance]).all()
        assert len(decode_model(encode_model(model)).offer_numbers) == OFFER_COUNT
        summary = summarize_estimate(estimate, chain)
        assert ((summary.lower <= summary.rate) & (summary.rate <= summary.upper)).all()
