"""The share of stores that pass each scenario of the store's tests, and the scenario's mean figure.

    python -m experiments.store_learner.scenarios [--stores 100] [--seed 0] [--match REGEX] [PARAMETER=VALUE]...

A test has one to eight seeds, which says little about the next seed. Here each scenario runs in many independent
stores of a `StorePopulation`, in steps of an hour. The figure is the share of the decisions that the first offer gets,
or of those that it does not get, or of the attainable value that is earned.
"""

import argparse
import re
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from types import SimpleNamespace

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.store import parameters
from fedbandit.learning.store.priors import Offers
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.engine import Customers, Settings, Step
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import Campaign


@dataclass(frozen=True)
class Scenario:
    """Times are in days.

    Attributes:
        get_factors: The factors of `rates` at a time.
        draw_reports: The times of the reports, from the decisions' times and offers and a random source.
        forced_hours: The first hours, in which every offer gets the same number of decisions.
    """

    limit: float
    figure: str
    days: tuple[float, float]
    rates: tuple = (0.08, 0.01, 0.03, 0.035, 0.04, 0.045)
    values: tuple | float = (1, 3, 1, 1, 1, 1)
    checkouts_per_day: int = 3000
    open_hour_count: int = 24
    get_window: Callable = lambda day: 30 / DAY_S
    get_factors: Callable = lambda day: 1.0
    draw_reports: Callable | None = None
    forced_hours: int = 0
    prior_rates: tuple = field(default=())


def delay_by(median, log_sd):
    return lambda days, offers, rng: days + median * rng.lognormal(0, log_sd, len(days))


def change_delays(day, before, after):
    return lambda days, *arguments: np.where(days < day, before(days, *arguments), after(days, *arguments))


def batch_reports(draw_reports=lambda days, *_: days, interval=1, share=1.0):
    def draw_batches(days, offers, rng):
        reports = draw_reports(days, offers, rng)
        return np.where(rng.random(len(days)) < share, np.ceil(reports / interval) * interval, reports)

    return draw_batches


def hold_reports(draw_reports, start, end):
    return lambda *arguments: np.where((start <= (days := draw_reports(*arguments))) & (days < end), end, days)


def report_at_weekends(days, offers, rng):
    return days // 7 * 7 + rng.uniform(np.maximum(days % 7, 5), 7)


def scale_all(start, end, factor):
    return lambda day: factor if start <= day < end else 1.0


def scale_first(start, end, factor, offer_count=4):
    return lambda day: np.append(factor if start <= day < end else 1.0, np.ones(offer_count - 1))


def with_window(window, scenario, **fields):
    return replace(scenario, get_window=lambda day: window, **fields)


PRINTED, SLOW, NIGHTLY = delay_by(1.5, 0.3), delay_by(2.2, 0.4), batch_reports()
FALL = Scenario(0.7, "others", (10, 12), (0.09, 0.06, 0.04, 0.03), 1, 1080, get_factors=scale_first(6, 99, 2 / 9))
LONG_FALL = with_window(14, FALL, days=(12, 16), draw_reports=delay_by(1, 1))
COMMON = with_window(14, FALL, limit=0.75, figure="first", days=(6, 16), get_factors=lambda day: 1.0)
GROWTH = Scenario(0.95, "first", (11.6, 18.5), (0.09, 0.03, 0.04, 0.05), 1, 8640, get_window=lambda day: 7)
ARRIVAL = Scenario(0.5, "first", (4.2, 4.55), (0.08, 0.03, 0.035, 0.04, 0.045), 1, 2880)
THREE = replace(COMMON, rates=(0.09, 0.04, 0.03))
MONTH = Scenario(0.93, "value", (23, 30))
SCENARIOS = {
    "K233 fall": with_window(7, FALL, draw_reports=PRINTED),
    "K233 to 0": replace(LONG_FALL, get_factors=scale_first(6, 99, 0.0)),
    "K233 long window": LONG_FALL,
    "K233 nightly": with_window(7, FALL, days=(11, 12), draw_reports=batch_reports(PRINTED)),
    "K234 delays grow": replace(GROWTH, draw_reports=change_delays(11.6, delay_by(0, 0), SLOW)),
    "windows grow": replace(
        GROWTH,
        limit=0.8,
        days=(4.2, 14.6),
        checkouts_per_day=1440,
        get_window=lambda day: 30 / DAY_S if day < 4.2 else 7,
        draw_reports=change_delays(4.2, delay_by(0, 0), SLOW),
    ),
    "K242 unredeemable": replace(ARRIVAL, forced_hours=8, get_factors=scale_first(0, 1 / 3, 0.0, 5)),
    "late arrival": replace(ARRIVAL, limit=0.75, days=(12.65, 13), get_factors=scale_first(0, 3, 0.0, 5)),
    "all fall": replace(COMMON, get_factors=scale_all(6, 99, 1 / 3), draw_reports=delay_by(1, 0.3)),
    "all slow down": replace(COMMON, draw_reports=change_delays(6, delay_by(1, 0.3), delay_by(6, 0.3))),
    "interruption": with_window(7, THREE, limit=0.95, days=(6, 10), draw_reports=hold_reports(PRINTED, 6, 8)),
    "weekend reports": with_window(30, THREE, limit=0.9, days=(8, 21), draw_reports=report_at_weekends),
    "wrong prior_rate": Scenario(
        0.5, "first", (2.1, 2.8), (0.09, 0.06, 0.05, 0.04), 1, 1440, prior_rates=(0.01, 0.06, 0.05, 0.04)
    ),
    "nightly": with_window(2, MONTH, draw_reports=NIGHTLY),
    "mostly nightly": with_window(2, MONTH, draw_reports=batch_reports(share=0.9)),
    "weekly": with_window(8, MONTH, draw_reports=batch_reports(interval=7)),
    "nightly, after the window": replace(MONTH, draw_reports=NIGHTLY),
    "slow best offer": with_window(7, MONTH, draw_reports=lambda days, offers, rng: days + 2 * (offers == 0)),
    "outage": replace(MONTH, get_factors=scale_all(2, 4, 0.0)),
    **{  # The outage ends at each position within a cohort.
        f"launch outage of {hours} h": replace(MONTH, days=(8, 12), get_factors=scale_all(0, hours / 24, 0.0))
        for hours in (47, 48, 49)
    },
    "never redeemed": replace(MONTH, rates=(0.08, 0, 0.03, 0.035, 0.04, 0.045), values=(1, 3**10, 1, 1, 1, 1)),
    "fivefold weekends": Scenario(
        0.93,
        "value",
        (16, 30),
        (0.09, *np.linspace(0.02, 0.05, 59)),
        1,
        get_factors=lambda day: 0.5 + 2 * (day % 7 >= 5),
    ),
    "low launch": replace(MONTH, limit=0.9, days=(9, 16), checkouts_per_day=2000, get_factors=scale_all(0, 2, 0.2)),
    "late import": with_window(
        7, MONTH, limit=0.85, days=(10, 12), open_hour_count=14, draw_reports=hold_reports(NIGHTLY, 9.5, 11)
    ),
    "nightly outage": with_window(
        2, MONTH, limit=0.9, days=(13, 20), open_hour_count=14, get_factors=scale_all(10, 13, 0.0), draw_reports=NIGHTLY
    ),
}


def create_population(scenario, workload, seed):
    no_end_s = np.full(workload.offer_count, np.inf)
    campaign = Campaign(np.inf, workload.offer_value, workload.offer_start_s, no_end_s, workload.segment)
    settings = Settings(seed, redemption_delay_s=1.0 * bool(scenario.draw_reports))
    stores, rng = StorePopulation(campaign, settings, records_outcomes=True), np.random.default_rng([seed, 2])
    add_redemptions = stores._queue.add_redemptions
    stores._queue.add_redemptions = lambda batch: add_redemptions(
        batch._replace(report_s=DAY_S * scenario.draw_reports(batch.decision_s / DAY_S, batch.offers, rng))
    )
    stores._assign_columns(no_end_s > 0, 0.0)
    if scenario.prior_rates:
        prior = create_default_prior(workload.offer_value, np.array(scenario.prior_rates), 0.0)
        probability = prior.outlier_probability + constants.PRIOR_RATE_ERROR_PROBABILITY
        stores._default_prior = replace(prior, outlier_probability=probability)
    return stores


def run_scenario(scenario, store_count, seed=0):
    """Return each store's figure."""
    rates, rng, ones = np.array(scenario.rates), np.random.default_rng(seed), np.ones(store_count, np.int64)
    values, workload = np.ones(len(rates)) * scenario.values, generate_workload("launch-day", store_count)
    offer_arrays = {"offer_value": values, "offer_start_s": 0 * values, "offer_end_s": np.inf * values}
    workload = replace(workload, redemption_rate=np.outer(ones, rates)[None], **offer_arrays)
    customers, stores = Customers(workload, Settings(), rng), create_population(scenario, workload, seed)
    totals, window = SimpleNamespace(first=0.0, others=0.0, value=0.0, count=0, best_value=0.0), None
    for hour in range(round(24 * scenario.days[1])):
        day, count = hour / 24, scenario.checkouts_per_day // scenario.open_hour_count
        if (hour - 7) % 24 >= scenario.open_hour_count:
            continue
        if window != (window := scenario.get_window(day)):
            facts = stores._offer_facts
            stores._offer_facts = Offers.create(facts.values, facts.end_s, np.full(len(rates), window * DAY_S))
            stores._packed_slots.clear()
        customers.rates[:] = rates * scenario.get_factors(day + 1e-9)
        step = Step(
            hour * HOUR_S, (hour + 1) * HOUR_S, count * ones, customers.active, ones > 0, customers, workload, rng
        )
        for offer in range(len(rates) * (hour < scenario.forced_hours)):
            stores.run_shared_decisions(step, np.arange(store_count), offer * ones, (count - 1) // len(rates) * ones)
        outcomes = stores.run_private_decisions(step)
        if day >= scenario.days[0]:
            revenue = customers.rates[0] * values
            totals.first += np.bincount(outcomes.stores, outcomes.shown * (outcomes.offers == 0))
            totals.value += np.bincount(outcomes.stores, outcomes.shown * revenue[outcomes.offers])
            totals.count, totals.best_value = totals.count + count, totals.best_value + count * revenue.max()
    share = totals.first / totals.count
    return {"first": share, "others": 1 - share, "value": totals.value / totals.best_value}[scenario.figure]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("overrides", nargs="*")
    parser.add_argument("--stores", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--match", default="")
    options = parser.parse_args()
    overrides = {name: float(value) for name, value in (each.split("=") for each in options.overrides)}
    parameters.STORE = parameters.STORE._replace(**overrides)
    for name, scenario in SCENARIOS.items():
        if re.search(options.match, name):
            figures, limit = run_scenario(scenario, options.stores, options.seed), scenario.limit
            print(f"{name:26} limit {limit:.2f}  passed {(figures > limit).mean():4.0%}  mean {figures.mean():.3f}")


if __name__ == "__main__":
    main()
