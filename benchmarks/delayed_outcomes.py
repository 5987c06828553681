"""Compares a lone store's learner with Thompson sampling that is told the distribution of redemption delays.

Only redemptions are reported, after a delay that is uniform between 0.2 and 5 days. The sampler weights each decision
by the probability that its redemption would have been reported (Vernade, Cappé and Perchet, 2017). It starts from the
Beta prior that matches the true rates' mean and variance, or from the uniform one.
"""

import functools
import heapq
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np

from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.view.delay import get_delay_bins
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S

DELAY_RANGE_S = (0.2 * DAY_S, 5 * DAY_S)
MEDIAN_RATE, LOG_RATE_SD = 0.04, 0.5


class StorePolicy:
    def __init__(self, offer_count: int, duration_s: float, seed: int, window_days: float) -> None:
        offers = (Offer(str(number), number, outcome_window_s=window_days * DAY_S) for number in range(offer_count))
        self._learner = StoreLearner(0.0)
        self._learner.set_offers(Catalogue(tuple(offers), 0.0, duration_s), None, 0.0)

    def select_offer(self, now_s: float) -> int:
        self._learner.advance(now_s)
        self._learner.add_checkout(offer_id := self._learner.ranking.leader_id)
        return int(offer_id)

    def add_redemption(self, offer: int, decision_s: float, now_s: float) -> None:
        self._learner.add_redemption(str(offer), decision_s, get_delay_bins(now_s - decision_s))


class InformedSampler:
    def __init__(self, offer_count: int, duration_s: float, seed: int, knows_prior: bool) -> None:
        self._rng, self._hour = np.random.default_rng([seed, 1]), -1
        self._counts = np.zeros((int(duration_s // HOUR_S) + 1, offer_count))
        size, mean_rate = 1 / np.expm1(LOG_RATE_SD**2), MEDIAN_RATE * np.exp(LOG_RATE_SD**2 / 2)
        self._successes = np.full(offer_count, size if knows_prior else 1.0)
        self._prior_trials = size / mean_rate if knows_prior else 2.0

    def select_offer(self, now_s: float) -> int:
        if (hour := int(now_s // HOUR_S)) != self._hour:
            ages_s = (hour - np.arange(len(self._counts))) * HOUR_S
            self._hour, self._trials = (
                hour,
                self._prior_trials + np.interp(ages_s, DELAY_RANGE_S, (0, 1)) @ self._counts,
            )
        offer = int(self._rng.beta(self._successes, np.maximum(self._trials - self._successes, 1.0)).argmax())
        self._counts[hour, offer] += 1
        return offer

    def add_redemption(self, offer: int, decision_s: float, now_s: float) -> None:
        self._successes[offer] += 1


POLICIES: dict[str, Callable[..., StorePolicy | InformedSampler]] = {
    "fedbandit, window of 5 days": functools.partial(StorePolicy, window_days=5),
    "fedbandit, window of 14 days": functools.partial(StorePolicy, window_days=14),
    "Thompson sampling, uniform prior": functools.partial(InformedSampler, knows_prior=False),
    "Thompson sampling, true prior": functools.partial(InformedSampler, knows_prior=True),
}


def measure_value_shares(seed: int, offer_count: int, checkouts_per_day: int, day_count: int) -> list[float]:
    """Return each policy's expected value over that of always serving the best offer, for the same customers."""
    rng, checkout_count = np.random.default_rng(seed), checkouts_per_day * day_count
    rates = MEDIAN_RATE * rng.lognormal(0, LOG_RATE_SD, offer_count)
    times_s = np.sort(rng.uniform(0, day_count * DAY_S, checkout_count))
    customers = np.column_stack([times_s, rng.random(checkout_count), rng.uniform(*DELAY_RANGE_S, checkout_count)])
    shares = []
    for create_policy in POLICIES.values():
        policy, reports, value = create_policy(offer_count, day_count * DAY_S, seed), [], 0.0
        for now_s, threshold, delay_s in customers.tolist():
            while reports and reports[0][0] <= now_s:
                report_s, offer, decision_s = heapq.heappop(reports)
                policy.add_redemption(offer, decision_s, report_s)
            offer = policy.select_offer(now_s)
            value += rates[offer]
            if threshold < rates[offer]:
                heapq.heappush(reports, (now_s + delay_s, offer, now_s))
        shares.append(value / checkout_count / rates.max())
    return shares


@click.command(help=__doc__)
@click.option("--offers", "offer_count", default=60, show_default=True)
@click.option("--checkouts-per-day", default=1_500, show_default=True)
@click.option("--days", "day_count", default=28, show_default=True)
@click.option("--seeds", "seed_count", type=click.IntRange(min=2), default=48, show_default=True)
@click.option("--processes", "process_count", type=int, help="[default: one per core]")
@json_option
def main(seed_count: int, process_count: int | None, json_path: Path | None, **sizes: int) -> None:
    with ProcessPoolExecutor(process_count) as pool:
        percent = 100 * np.array(list(pool.map(functools.partial(measure_value_shares, **sizes), range(seed_count))))
    errors = (percent - percent[:, :1]).std(axis=0, ddof=1) / np.sqrt(seed_count)
    rows = zip(POLICIES, percent.mean(axis=0), errors, strict=True)
    titles = ["policy", "share of the optimum", "standard error of its difference from the first"]
    print_table(titles, [(name, f"{mean:.1f}%", f"{error:.1f}") for name, mean, error in rows])
    write_json(json_path, {"value_percent": dict(zip(POLICIES, percent.mean(axis=0).tolist(), strict=True))})


if __name__ == "__main__":
    main()
