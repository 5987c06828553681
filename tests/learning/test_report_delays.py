"""The chain's rates while stores follow its demand, and their reports are late or stop for a while."""

import functools

import numpy as np
import pytest
from scipy import stats

from fedbandit.learning.estimation.fit import fit_chain
from fedbandit.learning.estimator import summarize_estimate
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.expected_failures import guard_setup
from tests.learning import late_scenarios
from tests.learning.closed_loop import RATES, iterate_estimates


def record_ratios(estimates, start_s):
    """Return the ages from `start_s`, and the first offer's lower limit, rate and upper limit over the truth."""
    summaries = [(age_s, summarize_estimate(*arguments)) for age_s, *arguments in estimates if age_s >= start_s]
    ratios = np.array([[each.lower[0, 0], each.rate[0, 0], each.upper[0, 0]] for _, each in summaries]) / RATES[0]
    return np.array([age_s for age_s, _ in summaries]), *ratios.T


@functools.cache
def run_nightly_imports(duration_s=66 * HOUR_S, max_step_s=HOUR_S, seed_count=6):
    """Stores open for 12 hours, and get the day's reports at hour 16. The first axis is the seed."""

    def is_reported(offers, decision_s, seal_s):
        return seal_s >= decision_s // DAY_S * DAY_S + 16 * HOUR_S

    runs = (
        iterate_estimates(is_reported, 2 * DAY_S, duration_s, max_step_s, np.random.default_rng(seed), 12 * HOUR_S)
        for seed in range(seed_count)
    )
    return np.array([record_ratios(each, 18 * HOUR_S) for each in runs]).transpose(1, 0, 2)


@pytest.mark.slow
def test_nightly_import_does_not_inflate_the_rate():
    """The median has a standard error of 0.023."""
    ages_s, _, rates, _ = run_nightly_imports(36 * HOUR_S, seed_count=12)
    assert np.median(rates[(ages_s > DAY_S) & (ages_s < 36 * HOUR_S)]) == pytest.approx(1, abs=0.1)


@pytest.mark.slow
def test_lower_limit_assumes_no_redemptions_beyond_those_of_the_longest_waits():
    """Short steps also show the estimates from the first few rows after the import."""
    _, lower, _, _ = run_nightly_imports(28 * HOUR_S, HOUR_S / 3)
    assert lower.max() < 1.2


@pytest.mark.slow
def test_first_rows_after_an_import_are_not_extrapolated_to_an_impossible_rate():
    """The walks reach a rate of 1 in about one launch of twenty."""
    for rng in map(np.random.default_rng, range(40)):
        steps = iterate_estimates(late_scenarios.import_nightly, 2 * DAY_S, 18 * HOUR_S, HOUR_S / 3, rng, 12 * HOUR_S)
        for summary in (summarize_estimate(*arguments) for age_s, *arguments in steps if age_s > 16 * HOUR_S):
            if summary.has_evidence[0, 0]:
                assert summary.lower[0, 0] < RATES[0] and summary.rate[0, 0] < 4 * RATES[0]


@pytest.mark.slow
def test_rows_that_are_sealed_around_a_nightly_import_are_no_jump():
    _, lower, _, upper = run_nightly_imports()
    assert lower.max() < 1.2 and upper.min() > 0.8


@pytest.mark.parametrize("median_s", [3 * HOUR_S, 4 * HOUR_S, 5 * HOUR_S])
def test_slow_offer_among_fast_ones_has_its_rate_after_four_windows(median_s):
    def get_factor(offers, decision_s, seal_s):
        return np.where(offers == 0, stats.lognorm(0.4, scale=median_s).cdf(seal_s - decision_s), 1)

    estimates = iterate_estimates(get_factor, DAY_S / 2, 2.2 * DAY_S, HOUR_S, np.random.default_rng(0))
    _, _, rates, _ = record_ratios(estimates, 2 * DAY_S)
    assert rates == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize(
    "get_share",
    [
        pytest.param(lambda wait_s: wait_s > 9 * HOUR_S, id="before-the-first-redemption"),
        pytest.param(
            stats.lognorm(0.4, scale=4 * HOUR_S).cdf,
            id="after-the-first-redemptions",
        ),
    ],
)
def test_interval_of_an_offer_without_early_redemptions_includes_its_rate(get_share):
    def get_factor(offers, decision_s, seal_s):
        return np.where(offers == 0, get_share(seal_s - decision_s), 1)

    for rng in map(np.random.default_rng, range(4)):
        _, _, _, upper = record_ratios(iterate_estimates(get_factor, DAY_S / 2, 11 * HOUR_S, HOUR_S, rng), 5 * HOUR_S)
        assert upper.min() >= 1


def check_cold_rates_of_fast_offers(slow_offers, seed):
    is_slow = np.isin(np.arange(len(RATES)), slow_offers)

    def get_factor(offers, decision_s, seal_s):
        return np.where(is_slow[offers], stats.lognorm(0.4, scale=4 * HOUR_S).cdf(seal_s - decision_s), 1)

    *_, (_, warm, chain) = iterate_estimates(get_factor, DAY_S / 2, 3 * DAY_S, HOUR_S, np.random.default_rng(seed))
    cold = fit_chain(warm.fit.prepared.rows, warm.fit.offers, chain, None)
    assert np.exp(cold.paths.log_rate[-1, 0, ~is_slow]) == pytest.approx(RATES[~is_slow], rel=0.3)


@pytest.mark.parametrize("slow_offers", [[0], [1], [0, 1, 2]], ids=str)
def test_cold_fit_does_not_give_fast_offers_the_delay_of_slow_ones(slow_offers):
    check_cold_rates_of_fast_offers(slow_offers, 0)


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(0, 32, 4))
def test_cold_fit_beside_a_slow_offer_is_accurate_for_every_seed(first_seed):
    for seed in range(first_seed, first_seed + 4):
        check_cold_rates_of_fast_offers([0], seed)


def test_offer_with_partly_late_redemptions_has_its_rate_after_one_window():
    def get_factor(offers, decision_s, seal_s):
        return np.where((offers == 0) & (seal_s - decision_s < 9 * HOUR_S), 0.4, 1)

    estimates = iterate_estimates(get_factor, DAY_S / 2, 0.7 * DAY_S, HOUR_S, np.random.default_rng(0))
    _, _, rates, _ = record_ratios(estimates, 0.6 * DAY_S)
    assert rates == pytest.approx(1, abs=0.2)


@pytest.mark.slow
def test_delay_that_grows_within_the_same_window_is_no_fall():
    def get_factor(offers, decision_s, seal_s):
        return (offers > 0) | (decision_s < 3 * DAY_S) | (seal_s - decision_s > 4 * HOUR_S)

    for rng in map(np.random.default_rng, range(8)):
        _, _, _, upper = record_ratios(
            iterate_estimates(get_factor, DAY_S / 2, 7 * DAY_S, 2 * HOUR_S, rng), 6.8 * DAY_S
        )
        assert upper.min() > 0.8


@pytest.mark.slow
def test_delay_of_a_week_does_not_inflate_the_rate():
    def get_factor(offers, decision_s, seal_s):
        return stats.lognorm(0.5, scale=7 * DAY_S).cdf(seal_s - decision_s)

    for rng in map(np.random.default_rng, range(8)):
        _, _, rates, _ = record_ratios(iterate_estimates(get_factor, 30 * DAY_S, 42 * DAY_S, DAY_S, rng), 40 * DAY_S)
        assert rates.max() < 1.2


def test_offer_that_had_no_redemptions_for_days_is_measured_again():
    def get_factor(offers, decision_s, seal_s):
        return (offers > 0) | (decision_s < 2 * DAY_S) | (decision_s > 6 * DAY_S)

    for rng in map(np.random.default_rng, range(2)):
        _, _, rates, _ = record_ratios(iterate_estimates(get_factor, 30.0, 16 * DAY_S, 4 * HOUR_S, rng), 15 * DAY_S)
        assert rates == pytest.approx(1, abs=0.2)


def compute_mean_coverage(name, **options):
    runs = [late_scenarios.record_ratios(name, seed, **options) for seed in (100, 101)]
    return np.mean([late_scenarios.compute_coverage(ages_s, lower, upper) for ages_s, lower, _, upper in runs])


OLD_EVIDENCE_SCENARIOS = {
    "almost-no-redemptions",
    "closed-days",
    "delay-of-a-week",
    "no-window-one-day",
    "weekly-imports",
    "weekly-rotation",
    "weekly-visits",
    "window-of-the-median-delay",
}
"""Their last evidence can be days old, so the present interval may exceed `max_width`."""


@pytest.mark.slow
@pytest.mark.parametrize("name", late_scenarios.SCENARIOS)
def test_intervals_cover_the_rates_and_the_last_ones_are_close(name):
    """The last ones are compared with the present rate, so an estimator that stops taking evidence fails."""
    assert compute_mean_coverage(name, uses_evidence_time=True) >= 0.9
    max_width = late_scenarios.SCENARIOS[name].max_width
    for seed in (100, 101) if max_width else ():
        _, lower, rates, upper = late_scenarios.record_ratios(name, seed)
        summary = late_scenarios.run_scenario(name, seed)[-1]
        assert rates[-1, 0] == pytest.approx(1, abs=0.35)
        assert summary.upper[0, 0] < max_width * summary.lower[0, 0]
        evidence_age_s = late_scenarios.run_scenario(name, seed)[1][-1]
        true_rate = RATES[0] * late_scenarios.SCENARIOS[name].get_rate_factor(evidence_age_s)
        assert summary.lower[0, 0] <= true_rate <= summary.upper[0, 0]
        assert upper[-1, 0] < (2.75 if name in OLD_EVIDENCE_SCENARIOS else 1) * max_width * lower[-1, 0]


@pytest.mark.slow
@pytest.mark.xfail(raises=AssertionError, reason="the demand asks for no fresh evidence while the ranks are certain")
def test_present_interval_of_stable_rates_is_narrow_if_the_window_is_two_days():
    with guard_setup():
        _, lower, _, upper = late_scenarios.record_ratios("window-of-the-median-delay", 100)
    assert upper[-1, 0] < 4 * lower[-1, 0]


@pytest.mark.slow
@pytest.mark.parametrize("factor", [0.4, 3.0])
def test_intervals_cover_a_jump_of_all_rates_that_no_row_shows_for_a_week(factor):
    get_share, get_rate_factor = late_scenarios.delay_by(7 * DAY_S, 0.5), late_scenarios.scale_after_jump(factor)

    def get_factor(offers, decision_s, seal_s):
        return get_share(offers, decision_s, seal_s) * get_rate_factor(decision_s - 14 * DAY_S)

    estimates = iterate_estimates(get_factor, 30 * DAY_S, 42 * DAY_S, DAY_S, np.random.default_rng(0))
    ages_s, lower, _, upper = record_ratios(estimates, 14 * DAY_S)
    true_factors = get_rate_factor(ages_s - 14 * DAY_S)
    assert np.mean((lower <= true_factors) & (true_factors <= upper)) >= 0.9


@pytest.mark.slow
def test_intervals_cover_the_present_rates_after_all_rates_jump():
    assert all(compute_mean_coverage(name) >= 0.9 for name in ("all-rates-fall", "all-rates-rise"))


@pytest.mark.slow
def test_rates_are_not_low_from_the_second_week_of_a_rotation():
    """Release 0.3.0 has 0.62 to 0.85 of the truth."""
    runs = [late_scenarios.record_ratios("weekly-rotation-of-day-stores", seed) for seed in range(4)]
    assert np.mean([np.nanmedian(rates[ages_s > 8 * DAY_S]) for ages_s, _, rates, _ in runs]) == pytest.approx(
        1, abs=0.15
    )


@pytest.mark.slow
def test_rates_do_not_stay_low_after_closed_days():
    runs = [late_scenarios.record_ratios("closed-days", seed) for seed in range(100, 104)]
    rates = np.concatenate([each[ages_s > late_scenarios.CLOSED_S[1] + DAY_S] for ages_s, _, each, _ in runs])
    assert np.mean(np.abs(np.log(rates)) < 0.4) > 0.9


@pytest.mark.slow
def test_rates_recover_after_closed_days_that_interrupt_the_waits_of_the_newest_rows():
    ages_s, _, rates, _ = late_scenarios.record_ratios("closed-days", 2011)
    assert np.mean(np.abs(np.log(rates[ages_s > late_scenarios.CLOSED_S[1] + DAY_S])) < 0.4) > 0.9


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first rows after an import are extrapolated")
def test_no_launch_shows_an_inflated_rate_after_its_first_nightly_import():
    """About 4% of the launches do. The search ends at the first one."""

    def iterate_ratios():
        for rng in map(np.random.default_rng, range(128)):
            steps = iterate_estimates(late_scenarios.import_nightly, 2 * DAY_S, 18 * HOUR_S, HOUR_S / 3, rng, DAY_S / 2)
            summaries = (summarize_estimate(*arguments) for age_s, *arguments in steps if age_s > 16 * HOUR_S)
            yield from (each.rate[0, 0] / RATES[0] for each in summaries if each.has_evidence[0, 0])

    with guard_setup():
        inflated_ratio = next((ratio for ratio in iterate_ratios() if ratio > 1.5), None)
    assert inflated_ratio is None


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no store waits for more than 12 days")
def test_interval_includes_the_rate_if_most_redemptions_take_20_days():
    with guard_setup():
        get_factor = late_scenarios.delay_by(20 * DAY_S, 0.05, early_share=0.3)
        estimates = iterate_estimates(get_factor, 30.0, 90 * DAY_S, 2 * DAY_S, np.random.default_rng(0))
        _, _, _, upper = record_ratios(estimates, 80 * DAY_S)
    assert upper[-1] >= 1
