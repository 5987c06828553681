"""Closed-loop scenarios in which redemptions are reported late, and the coverage of the reported intervals in them.

python -m tests.learning.late_scenarios [SEED_COUNT [NAME...]]
"""

import functools
import multiprocessing
import sys
from typing import NamedTuple

import numpy as np
from scipy import stats

from fedbandit.learning.estimator import summarize_estimate
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.closed_loop import RATES, iterate_estimates, summarize_at_evidence_time
from tests.learning.samples import START_S


class Scenario(NamedTuple):
    get_factor: object
    window_s: float
    duration_s: float
    max_step_s: float
    options: dict = {}  # noqa: RUF012
    get_rate_factor: object = lambda age_s: 1.0
    """The true rates over `RATES`."""
    max_width: float | None = 4.0
    """Of the last interval at its evidence's time: its upper limit over its lower one. With None, it is not checked."""


def delay_by(median_s, sd, offers=None, early_share=0.0, start_s=0.0):
    """Delay the redemptions of `offers`, or of all, that are shown from `start_s` on."""

    def get_factor(numbers, decision_s, seal_s):
        share = early_share + (1 - early_share) * stats.lognorm(sd, scale=median_s).cdf(seal_s - decision_s)
        return np.where((offers is None or np.isin(numbers, offers)) & (decision_s >= start_s), share, 1.0)

    return get_factor


def import_nightly(offers, decision_s, seal_s):
    return seal_s >= decision_s // DAY_S * DAY_S + 16 * HOUR_S


def import_weekly(offers, decision_s, seal_s):
    return seal_s // (7 * DAY_S) > decision_s // (7 * DAY_S)


JUMP_S = 14 * DAY_S


def scale_after_jump(factor):
    return lambda age_s: np.where(age_s >= JUMP_S, factor, 1.0)


CLOSED_S = (5 * DAY_S, 9 * DAY_S)


def redeem_on_a_later_open_day(offers, decision_s, seal_s):
    open_s = seal_s - np.clip(seal_s - CLOSED_S[0], 0, np.ptp(CLOSED_S)) * (decision_s <= CLOSED_S[0] + HOUR_S)
    return stats.lognorm(0.5, scale=DAY_S).cdf(open_s - decision_s)


def redeem_on_a_weekly_visit(offers, decision_s, seal_s):
    """A fifth of the redemptions come within days, and then none until the customers' next two visits."""
    days = (seal_s - decision_s) / DAY_S
    return 0.2 * stats.expon.cdf(days / 2) + 0.6 * stats.norm.cdf(days, 7, 0.5) + 0.2 * stats.norm.cdf(days, 14, 0.5)


SCENARIOS = {
    "immediate": Scenario(delay_by(1e-3, 0.1), 30.0, 2 * DAY_S, 2 * HOUR_S),
    "immediate-in-a-long-window": Scenario(delay_by(1e-3, 0.1), 7 * DAY_S, 10 * DAY_S, 6 * HOUR_S),
    "no-window-150-s": Scenario(delay_by(150.0, 0.01), 30.0, 6 * HOUR_S, HOUR_S / 4),
    "no-window-a-fifth-at-once": Scenario(delay_by(150.0, 0.01, early_share=0.2), 30.0, 6 * HOUR_S, HOUR_S / 4),
    "no-window-one-day": Scenario(delay_by(DAY_S, 1.0), 30.0, 20 * DAY_S, 12 * HOUR_S),
    "closed-days": Scenario(redeem_on_a_later_open_day, 7 * DAY_S, 14 * DAY_S, 6 * HOUR_S, {"closed_s": CLOSED_S}),
    "weekly-rotation": Scenario(delay_by(DAY_S, 0.5), 7 * DAY_S, 28 * DAY_S, 12 * HOUR_S, {"lifetime_s": 7 * DAY_S}),
    "weekly-rotation-of-day-stores": Scenario(
        delay_by(DAY_S, 1.0), 7 * DAY_S, 21 * DAY_S, 6 * HOUR_S, {"lifetime_s": 7 * DAY_S, "open_s": 12 * HOUR_S}
    ),
    "almost-no-redemptions": Scenario(
        lambda _, decision_s, __: 1 + 0 * decision_s, 30.0, 6 * DAY_S, 6 * HOUR_S, {}, lambda age_s: 0.003
    ),
    "one-slow-offer": Scenario(delay_by(4 * HOUR_S, 0.4, [0]), DAY_S / 2, 2 * DAY_S, HOUR_S),
    "three-slow-offers": Scenario(delay_by(4 * HOUR_S, 0.4, [0, 1, 2]), DAY_S / 2, 2 * DAY_S, HOUR_S),
    "one-partly-late-offer": Scenario(delay_by(9 * HOUR_S, 0.01, [0], 0.4), DAY_S / 2, 2 * DAY_S, HOUR_S),
    "one-offer-becomes-slow": Scenario(delay_by(4 * HOUR_S, 0.01, [0], 0, 3 * DAY_S), DAY_S / 2, 7 * DAY_S, 3 * HOUR_S),
    "delay-of-a-week": Scenario(delay_by(7 * DAY_S, 0.5), 30 * DAY_S, 42 * DAY_S, DAY_S),
    "window-of-the-median-delay": Scenario(delay_by(2 * DAY_S, 1.0), 2 * DAY_S, 21 * DAY_S, 12 * HOUR_S),
    "weekly-visits": Scenario(redeem_on_a_weekly_visit, 21 * DAY_S, 35 * DAY_S, DAY_S),
    "nightly-imports": Scenario(import_nightly, 2 * DAY_S, 5 * DAY_S, 2 * HOUR_S, {"open_s": 12 * HOUR_S}),
    "weekly-imports": Scenario(import_weekly, 8 * DAY_S, 36 * DAY_S, 12 * HOUR_S),
    **{  # Only the ladder's few rows show these rates, so only the intervals are checked.
        name: Scenario(get_share, 30.0, *times_s, {"open_s": 12 * HOUR_S}, max_width=None)
        for name, get_share, *times_s in (
            ("no-window-nightly-imports", import_nightly, 10 * DAY_S, 4 * HOUR_S),
            ("no-window-weekly-imports", import_weekly, 24 * DAY_S, 12 * HOUR_S),
        )
    },
    **{  # Until closed rows show it, a jump could also be a change of the delays.
        name: Scenario(delay_by(DAY_S, 1.0), 7 * DAY_S, 26 * DAY_S, 12 * HOUR_S, {}, scale_after_jump(factor), 10.0)
        for name, factor in (("all-rates-fall", 0.4), ("all-rates-rise", 2.0))
    },
}


@functools.cache
def run_scenario(name, seed):
    """Return the ages, those of the newest evidence, by age the lower limits, rates and upper limits over `RATES`, and
    the last `summarize_at_evidence_time`.

    An offer without evidence has NaN, because the reports show no rate for it.
    """
    get_share, *arguments, options, get_rate_factor, _ = SCENARIOS[name]

    def get_factor(offers, decision_s, seal_s):
        return get_share(offers, decision_s, seal_s) * get_rate_factor(decision_s)

    steps = []
    for age_s, estimate, chain in iterate_estimates(get_factor, *arguments, np.random.default_rng(seed), **options):
        summary = summarize_estimate(estimate, chain)
        columns = np.where(summary.has_evidence, [summary.lower, summary.rate, summary.upper], np.nan)
        steps.append((age_s, summary.evidence_time_s.max() - START_S, columns[:, 0, : len(RATES)] / RATES))
    return *map(np.array, zip(*steps, strict=True)), summarize_at_evidence_time(estimate, chain)


def record_ratios(name, seed, *, uses_evidence_time=False):
    """Return the ages, and by age and offer the lower limit, the rate and the upper limit over the present rate.

    With `uses_evidence_time`, they are over the rate at the time of the newest evidence, which the reports show too.
    """
    ages_s, evidence_ages_s, factors, _ = run_scenario(name, seed)
    true_factors = SCENARIOS[name].get_rate_factor(evidence_ages_s if uses_evidence_time else ages_s)
    return ages_s, *(factors / np.reshape(true_factors, (-1, 1, 1))).transpose(1, 0, 2)


def compute_coverage(ages_s, lower, upper):
    """Return, by offer, the share of the time with a reported rate in which its interval had the true one."""
    weights = np.gradient(ages_s)[:, None] * np.isfinite(lower)
    return (weights * (lower <= 1) * (upper >= 1)).sum(axis=0) / weights.sum(axis=0)


def main():
    seed_count, names = int(sys.argv[1]) if sys.argv[1:] else 8, sys.argv[2:] or list(SCENARIOS)
    print("scenario: coverage of all offers, of the first; its last rate (range) and upper over lower limit (median)")
    with multiprocessing.Pool(5) as pool:
        for name in names:
            runs = pool.map(functools.partial(record_ratios, name), range(seed_count))
            coverage = np.array([compute_coverage(ages_s, lower, upper) for ages_s, lower, _, upper in runs])
            lower, rates, upper = np.array([[each[-1, 0] for each in run[1:]] for run in runs]).T
            print(
                f"{name:28} {coverage.mean():.2f} {coverage[:, 0].mean():.2f};"
                f" {rates.min():.2f} to {rates.max():.2f}, {np.median(upper / (lower + 1e-9)):.3g}",
                flush=True,
            )


if __name__ == "__main__":
    main()
