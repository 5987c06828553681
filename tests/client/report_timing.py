"""One store's month in virtual time under a random timing of reports, and a baseline that waits for closed windows."""

import heapq
import math
from dataclasses import dataclass, replace

import numpy as np

from fedbandit.coordinator.state.commands import PublishEstimates, SegmentEstimates
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, SegmentModel, encode_model
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.client.harness import START_S, Coordinator, ManualClock, Store, create_config

DAY_COUNT = 30
MAX_STEP_S = 600.0
MAX_STEP_CHECKOUT_COUNT = 500


@dataclass(frozen=True)
class Timing:
    """A lognormal delay. After it, `batch_share` of the reports wait for the next multiple of `batch_interval_s`.

    The batches whose numbers are in `skipped_batches` come with the next one.
    """

    window_s: float
    median_s: float = 0.0
    log_sd: float = 1.0
    batch_share: float = 0.0
    batch_interval_s: float = DAY_S
    skipped_batches: range = range(0)

    def draw_report_s(self, decision_s, rng):
        report_s = decision_s + self.median_s * rng.lognormal(0, self.log_sd)
        if rng.random() < self.batch_share:
            batch = math.ceil(report_s / self.batch_interval_s)
            return (self.skipped_batches.stop if batch in self.skipped_batches else batch) * self.batch_interval_s
        return report_s


TIMINGS = {
    "immediate": Timing(30.0),
    "seconds": Timing(30.0, 2.0),
    "hours": Timing(DAY_S, 3 * HOUR_S),
    "days": Timing(7 * DAY_S, DAY_S),
    "fixed delay": Timing(3 * DAY_S, 2 * DAY_S, 0.0),
    "nightly": Timing(2 * DAY_S, batch_share=1.0),
    "partly nightly": Timing(2 * DAY_S, 2.0, batch_share=0.3),
    "mostly nightly": Timing(2 * DAY_S, 2.0, batch_share=0.9),
    "days, then nightly": Timing(7 * DAY_S, DAY_S, batch_share=1.0),
    "weekly": Timing(8 * DAY_S, batch_share=1.0, batch_interval_s=7 * DAY_S),
    "partly weekly": Timing(8 * DAY_S, 2.0, batch_share=0.5, batch_interval_s=7 * DAY_S),
}


@dataclass(frozen=True)
class Case:
    """Arrays and `timings` are by offer. On `outage_days`, every rate is multiplied by `outage_factor`.

    `hourly_factors` multiply every rate too, and repeat.
    """

    seed: int
    values: np.ndarray
    rates: np.ndarray
    timings: list
    checkouts_per_day: int = 3000
    open_hour_count: int = 24
    outage_days: range = range(0)
    outage_factor: float = 0.0
    view_rates: np.ndarray | None = None
    hourly_factors: tuple = (1.0,)

    def create_catalogue(self):
        fields = enumerate(zip(self.values.tolist(), self.timings, strict=True))
        return Catalogue(
            tuple(
                Offer(str(index), index, "", value, outcome_window_s=each.window_s) for index, (value, each) in fields
            )
        )

    def create_model(self, time_s):
        prior = create_default_prior(np.ones(len(self.rates)), self.view_rates, time_s)
        prior = replace(prior, mean_variance=np.full(len(self.rates), 0.01), level_variance=0.08, is_from_view=True)
        return SegmentModel(np.arange(len(self.rates)), prior, (), MAX_DOWNLOAD_INTERVAL_S)

    def generate_steps(self):
        """Yield the day, the true rates, the checkouts' times and the end of each interval between background steps."""
        rng, checkout_count = np.random.default_rng([self.seed, 1]), 0
        checkouts_per_s = self.checkouts_per_day / (self.open_hour_count * HOUR_S)
        for start_s in np.arange(0, DAY_COUNT * DAY_S, MAX_STEP_S).tolist():
            day, is_open = int(start_s // DAY_S), (start_s / HOUR_S - 7) % 24 < self.open_hour_count
            rates = self.rates * (self.outage_factor if day in self.outage_days else 1.0)
            rates = rates * self.hourly_factors[int(start_s // HOUR_S) % len(self.hourly_factors)]
            count = rng.poisson(is_open * checkouts_per_s * MAX_STEP_S)
            times_s = np.sort(rng.uniform(start_s, start_s + MAX_STEP_S, count)).tolist()
            while len(times_s) > (size := min(8 + checkout_count // 20, MAX_STEP_CHECKOUT_COUNT)):
                yield day, rates, times_s[:size], times_s[size]
                times_s, checkout_count = times_s[size:], checkout_count + size
            checkout_count += len(times_s)
            yield day, rates, times_s, start_s + MAX_STEP_S


def draw_case(seed):
    rng = np.random.default_rng(seed)
    offer_count = rng.choice([3, 6, 20, 60])
    values = rng.lognormal(0, 0.6, offer_count)
    rates = (rng.uniform(0.015, 0.08) * values**-0.7 * rng.lognormal(0, 0.5, offer_count)).clip(max=0.8)
    timings = [
        replace(each, window_s=rng.choice([each.window_s, 10 * DAY_S], p=[0.8, 0.2]).item())
        for each in rng.choice(list(TIMINGS.values()), rng.choice([1, 1, 2, 4]))
    ]
    if rng.random() < 0.5:
        timings = [replace(each, window_s=max(timing.window_s for timing in timings)) for each in timings]
    outage_start = max(0, rng.integers(-2, 24))
    return Case(
        seed,
        values,
        rates,
        rng.choice(timings, offer_count).tolist(),
        checkouts_per_day=round(600 * 360 ** rng.random()),
        open_hour_count=rng.choice([8, 14, 24]).item(),
        outage_days=range(outage_start, outage_start + rng.choice([0, 0, 1, 2, 3])),
        outage_factor=rng.choice([0.0, 0.0, 0.1]),
        view_rates=(rates * rng.lognormal(rng.normal(0, 0.28), 0.22, offer_count)) if rng.random() < 0.5 else None,
    )


def run_store(case, directory):
    """Return the expected value that a `StoreClient` earns on each day. Odd seeds report every outcome."""
    clock, rng, catalogue = ManualClock(), np.random.default_rng([case.seed, 2]), case.create_catalogue()
    coordinator = Coordinator(clock, catalogue=catalogue)
    store = Store(coordinator, directory, config=create_config(catalogue=catalogue), create_planner=lambda: None)
    store.link.is_down = case.view_rates is None
    client, reports, earned, next_view_s = store.client, [], np.zeros(DAY_COUNT), 0.0

    def advance_clock(time_s):
        while reports and reports[0][0] <= time_s:
            report_s, decision_id, redeemed = heapq.heappop(reports)
            clock.advance_time(max(0.0, START_S + report_s - clock.true_s))
            client.record_outcome(decision_id, redeemed)
        clock.advance_time(max(0.0, START_S + time_s - clock.true_s))

    with client:
        for day, rates, times_s, end_s in case.generate_steps():
            offers, rate_list = [], rates.tolist()
            for time_s, draw in zip(times_s, rng.random(len(times_s)).tolist(), strict=True):
                advance_clock(time_s)
                decision = client.select_offer()
                offers.append(offer := int(decision.offer_id))
                if (redeemed := draw < rate_list[offer]) or case.seed % 2:
                    report_s = case.timings[offer].draw_report_s(time_s, rng)
                    heapq.heappush(reports, (report_s, decision.decision_id, redeemed))
            earned[day] += (rates * case.values)[offers].sum()
            advance_clock(end_s)
            if case.view_rates is not None and end_s >= next_view_s:
                state, next_view_s = coordinator.machine.state, end_s + 3 * HOUR_S
                update = SegmentEstimates("all", encode_model(case.create_model(clock.true_s)))
                coordinator.apply_command(PublishEstimates(state.estimates_revision, state.estimation_basis, (update,)))
            client.run_step()
    return earned


def run_baseline(case):
    """Return the same for a UCB with a Bernstein bound, whose means count only decisions with a closed window."""
    rng, earned, open_batches = np.random.default_rng([case.seed, 3]), np.zeros(DAY_COUNT), []
    served, closed, redeemed = np.zeros((3, len(case.rates)))
    for day, rates, times_s, end_s in case.generate_steps():
        if not times_s:
            continue
        while open_batches and open_batches[0][0] <= times_s[0]:
            _, offer, decision_count, redeemed_count = heapq.heappop(open_batches)
            closed[offer] += decision_count
            redeemed[offer] += redeemed_count
        means, width = (redeemed + 0.04) / (closed + 1), math.log(served.sum() + 2) / (served + 1)
        offer = int((case.values * (means + np.sqrt(2 * means * width) + width)).argmax())
        served[offer] += len(times_s)
        earned[day] += len(times_s) * rates[offer] * case.values[offer]
        outcomes = offer, len(times_s), rng.binomial(len(times_s), rates[offer])
        heapq.heappush(open_batches, (end_s + case.timings[offer].window_s, *outcomes))
    return earned
