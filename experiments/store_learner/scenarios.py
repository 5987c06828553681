"""The share of seeds on which one store passes each scenario of its tests, and the scenario's mean figure.

    python -m experiments.store_learner.scenarios [--seeds 20] [--match REGEX] [PARAMETER=VALUE]...

A test has one to eight seeds, which says little about the next seed. These runs use seeds from 1000, and call
`StoreLearner` without a client. `random-timing` is the property of tests/client/test_report_timing.py.
"""

import argparse
import heapq
import re
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np

from fedbandit.learning.store import parameters
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.view.delay import get_delay_bins
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.client import test_report_timing as timing_tests
from tests.client.report_timing import DAY_COUNT, TIMINGS, Case, draw_case, run_baseline
from tests.learning.samples import START_S, create_catalogue
from tests.learning.test_store_learner import LoneStore

FIRST_SEED = 1000
MAX_CHECKOUTS_PER_DAY = 8000
DAY = {"count": 1080, "interval_s": 80.0}
RATES = [0.09, 0.06, 0.04, 0.03]


def create_store(rates, median_days, log_sd, window_days, seed):
    store = LoneStore(rates, median_days * DAY_S, seed, outcome_window_s=max(window_days * DAY_S, 30.0))
    store.delay_log_sd = log_sd
    return store


def serve_days(store, day_count, is_nightly=False):
    """Return the first offer's share of each day."""
    shares = []
    for _ in range(day_count):
        if is_nightly:
            store.min_report_s = store.now_s + DAY_S
        shares.append((store.serve_checkouts(**DAY) == 0).mean())
    return np.array(shares)


def run_fall(seed, median_days, log_sd, window_days, fallen_rate, days, is_nightly=False):
    store = create_store(RATES, median_days, log_sd, window_days, seed)
    serve_days(store, 6, is_nightly)
    store.rates[0] = fallen_rate
    return 1 - serve_days(store, days.stop, is_nightly)[days].mean()


def run_common_change(seed, rate_factor, median_days):
    store = create_store(RATES, 1, 0.3, 14, seed)
    serve_days(store, 6)
    store.rates, store.median_delay_s = rate_factor * store.rates, median_days * DAY_S
    return serve_days(store, 10).mean()


def run_interruption(seed):
    store = create_store([0.09, 0.04, 0.03], 1.5, 0.3, 7, seed)
    serve_days(store, 6)
    store.min_report_s = store.now_s + 2 * DAY_S
    return serve_days(store, 4).mean()


def run_growing_delays(seed, old_window_days, counts, interval_s, first_index=0):
    store = create_store([0.09, 0.03, 0.04, 0.05], 0, 0.4, old_window_days, seed)
    store.serve_checkouts(counts[0], interval_s)
    store.catalogue, store.median_delay_s = create_catalogue(4, outcome_window_s=7 * DAY_S), 2.2 * DAY_S
    store.pause_offers()
    return (store.serve_checkouts(counts[1], interval_s)[first_index:] == 0).mean()


def run_weekend_redemptions(seed):
    store, served = create_store([0.09, 0.04, 0.03], 0, 0, 30, seed), []
    for _ in range(21 * 1080):
        week_s = (store.now_s - START_S) % (7 * DAY_S)
        store.median_delay_s = store.rng.uniform(max(week_s, 5 * DAY_S), 7 * DAY_S) - week_s
        served.extend(store.serve_checkouts(1, interval_s=80.0))
    return (np.reshape(served, (21, -1)) == 0).mean(axis=1)[8:].min()


def run_late_arrival(seed, first_count, offers, count):
    store = LoneStore([0.0, 0.03, 0.035, 0.04, 0.045], seed=seed)
    store.serve_checkouts(first_count, interval_s=30.0, offers=offers)
    store.rates[0] = 0.08
    return (store.serve_checkouts(count, interval_s=30.0)[-1000:] == 0).mean()


def run_wrong_prior_rate(seed):
    store = LoneStore([0.09, 0.06, 0.05, 0.04], seed=seed)
    offers = zip(store.catalogue.offers, [0.01, 0.06, 0.05, 0.04], strict=True)
    offers = tuple(msgspec.structs.replace(offer, prior_rate=rate) for offer, rate in offers)
    store.learner.set_offers(msgspec.structs.replace(store.catalogue, offers=offers), None, store.now_s)
    return (store.serve_checkouts(4000, interval_s=60.0)[-1000:] == 0).mean()


def run_month(case):
    """Return the expected value that a learner earns on each day."""
    learner, rng, catalogue = (
        StoreLearner(0.0),
        np.random.default_rng([case.seed, 2]),
        case.create_catalogue(),
    )
    learner.set_offers(catalogue, None, 0.0)
    learner.advance(0.0)
    reports, earned, next_view_s = [], np.zeros(DAY_COUNT), 0.0
    for day, rates, times_s, end_s in case.generate_steps():
        for time_s in [*times_s, end_s]:
            while reports and reports[0][0] <= time_s:
                report_s, offer_id, decision_s = heapq.heappop(reports)
                learner.add_redemption(offer_id, decision_s, get_delay_bins(report_s - decision_s))
            if time_s < end_s:
                learner.add_checkout(offer_id := learner.ranking.leader_id)
                offer = int(offer_id)
                earned[day] += rates[offer] * case.values[offer]
                if rng.random() < rates[offer]:
                    heapq.heappush(reports, (case.timings[offer].draw_report_s(time_s, rng), offer_id, time_s))
        if case.view_rates is not None and end_s >= next_view_s:
            learner.set_offers(catalogue, case.create_model(end_s), end_s)
            next_view_s = end_s + 3 * HOUR_S
        learner.advance(end_s)
    return earned


def run_case(seed, days=slice(-7, None), reduce=np.mean, timing="immediate", **fields):
    timings = [TIMINGS.get(timing, timing)] * len(fields.get("rates", timing_tests.RATES))
    case = replace(Case(seed, timing_tests.VALUES, timing_tests.RATES, timings), **fields)
    best_value = (case.rates * case.values).max() * np.mean(case.hourly_factors) * case.checkouts_per_day
    return reduce(run_month(case)[days]) / best_value


def run_random_timing(seed):
    case = draw_case(seed)
    case = replace(case, checkouts_per_day=min(case.checkouts_per_day, MAX_CHECKOUTS_PER_DAY))
    return run_month(case)[-7:].sum() / run_baseline(case)[-7:].sum()


LATE_IMPORT = replace(TIMINGS["nightly"], window_s=7 * DAY_S, skipped_batches=range(10, 11))
WEEKENDS = {"values": np.ones(60), "rates": np.append(np.linspace(0.02, 0.05, 59), 0.09)}
SCENARIOS = {
    "K233 fall": (0.7, lambda seed: run_fall(seed, 1.5, 0.3, 7, 0.02, slice(4, 6))),
    "K233 fall to 0": (0.7, lambda seed: run_fall(seed, 1, 1, 14, 0.0, slice(6, 10))),
    "K233 long window": (0.7, lambda seed: run_fall(seed, 1, 1, 14, 0.02, slice(6, 10))),
    "K233 nightly": (0.7, lambda seed: run_fall(seed, 1.5, 0.3, 7, 0.02, slice(5, 6), is_nightly=True)),
    "K234 delays grow": (0.95, lambda seed: run_growing_delays(seed, 7, (100_000, 60_000), 10.0)),
    "closed evidence": (0.95, lambda seed: run_growing_delays(seed, 7, (70_000, 61_000), 10.0, 26_000)),
    "K242 unredeemable": (0.5, lambda seed: run_late_arrival(seed, 1000, range(5), 12_000)),
    "late arrival": (0.75, lambda seed: run_late_arrival(seed, 8640, None, 28_800)),
    "windows grow": (0.8, lambda seed: run_growing_delays(seed, 0, (6000, 15_000), 60.0)),
    "all fall": (0.75, lambda seed: run_common_change(seed, 1 / 3, 1)),
    "all slow down": (0.75, lambda seed: run_common_change(seed, 1, 6)),
    "interruption": (0.95, run_interruption),
    "weekend reports": (0.8, run_weekend_redemptions),
    "wrong prior_rate": (0.5, run_wrong_prior_rate),
    **{
        f"month: {name}": (0.93, lambda seed, fields=fields: run_case(seed, **fields))
        for name, fields in timing_tests.SCENARIOS.items()
    },
    "month: fivefold weekends": (
        0.93,
        lambda seed: run_case(seed, slice(-14, None), hourly_factors=(0.5,) * 120 + (2.5,) * 48, **WEEKENDS),
    ),
    "month: low launch": (
        0.9,
        lambda seed: run_case(seed, slice(9, 16), checkouts_per_day=2000, outage_days=range(2), outage_factor=0.2),
    ),
    "month: late import": (0.85, lambda seed: run_case(seed, slice(10, 14), np.min, LATE_IMPORT, open_hour_count=14)),
    "month: nightly outage": (
        0.9,
        lambda seed: run_case(seed, slice(13, 20), timing="nightly", open_hour_count=14, outage_days=range(10, 13)),
    ),
    "random-timing": (0.9, run_random_timing),
}
"""By name, the limit that the figure must exceed, and the function of the seed that returns it."""


def run_scenario(name, seed, overrides):
    parameters.STORE = parameters.STORE._replace(**overrides)
    return SCENARIOS[name][1](seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("overrides", nargs="*")
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--first-seed", type=int, default=FIRST_SEED)
    parser.add_argument("--match", default="")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    overrides = {name: float(value) for name, value in (each.split("=") for each in options.overrides)}
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.processes) as pool:
        names = [name for name in SCENARIOS if re.search(options.match, name)]
        futures = {name: [pool.submit(run_scenario, name, seed, overrides) for seed in seeds] for name in names}
        for name in names:
            figures, limit = np.array([each.result() for each in futures[name]]), SCENARIOS[name][0]
            passed, worst = (figures > limit).mean(), f"{figures.min():.2f} (seed {seeds[figures.argmin()]})"
            print(f"{name:42} limit {limit:.2f}  passed {passed:4.0%}  mean {figures.mean():.3f}  worst {worst}")


if __name__ == "__main__":
    main()
