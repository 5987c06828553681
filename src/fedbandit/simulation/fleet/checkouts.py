"""A store's Poisson checkouts, and a clock that does not pass an unserved one."""

import bisect
import itertools
import math
import random
import struct
import threading
from collections.abc import Iterator
from dataclasses import dataclass

from fedbandit.protocol.clock import HOUR_S, Clock
from fedbandit.simulation.fleet.messages import Start, StorePlan

MIN_WAIT_S = 0.03


@dataclass(frozen=True)
class Period:
    """An interval of campaign time in which the traffic, the active offers and their rates are constant."""

    start_s: float
    end_s: float
    decisions_per_s: float
    redemption_rates: dict[str, float]
    expected_values: dict[str, float]


def generate_periods(plan: StorePlan, start: Start) -> Iterator[Period]:
    offers, end_s = start.catalogue.offers, start.start_s + start.duration_s
    hour_starts_s = [start.start_s + hour * HOUR_S for hour in range(math.ceil(start.duration_s / HOUR_S))]
    phase_starts_s = [start.start_s + offset_s for offset_s in plan.phase_start_s]
    offer_times_s = {time_s for offer in offers for time_s in (offer.start_s, offer.end_s or end_s)}
    boundaries_s = sorted({*hour_starts_s, *phase_starts_s, *offer_times_s, end_s})
    rate_row = struct.Struct(f"<{len(offers)}f")
    for period_start_s, period_end_s in itertools.pairwise(boundaries_s):
        if not start.start_s <= period_start_s < end_s:
            continue
        hour = bisect.bisect(hour_starts_s, period_start_s) - 1
        phase = bisect.bisect(phase_starts_s, period_start_s) - 1
        rates = rate_row.unpack_from(plan.redemption_rates, phase * rate_row.size)
        active = [(offer, rate) for offer, rate in zip(offers, rates, strict=True) if offer.is_active(period_start_s)]
        decisions_per_s = plan.hourly_decisions_per_s[hour % len(plan.hourly_decisions_per_s)]
        if active and decisions_per_s > 0:
            yield Period(
                period_start_s,
                period_end_s,
                decisions_per_s,
                {offer.offer_id: rate for offer, rate in active},
                {offer.offer_id: rate * offer.value for offer, rate in active},
            )


def generate_checkout_times(period: Period, random_source: random.Random) -> Iterator[float]:
    time_s = period.start_s
    while (time_s := time_s + random_source.expovariate(period.decisions_per_s)) < period.end_s:
        yield time_s


class CheckoutCursor:
    """Lets the client's background thread ask the checkout thread to serve what is due, and wait for it."""

    def __init__(self, time_s: float) -> None:
        self.time_s = time_s
        """The scheduled time of the first checkout or redemption that the client has not seen."""
        self._condition = threading.Condition()

    def wait_for_request(self, timeout_s: float) -> None:
        """Sleep on the checkout thread, which has served all that is due, until another thread needs more."""
        with self._condition:
            self._condition.notify_all()
            self._condition.wait(timeout_s)

    def wait_until_served(self, time_s: float, timeout_s: float) -> bool:
        """Return whether the client has seen everything before `time_s`."""
        with self._condition:
            if self.time_s < time_s:
                self._condition.notify_all()
                self._condition.wait(timeout_s)
            return self.time_s >= time_s


@dataclass(frozen=True, slots=True, kw_only=True)
class StoreClock(Clock):
    """Shows the client each checkout at its scheduled time, also when the process is behind the campaign's clock.

    It runs before the campaign too. A step's padding ends by this clock, so a store would otherwise send no request.
    """

    cursor: CheckoutCursor

    def get_time_s(self) -> float:
        return min(Clock.get_time_s(self), self.cursor.time_s)

    def get_monotonic_s(self) -> float:
        return self.get_time_s()

    def to_real_s(self, duration_s: float) -> float:
        """The clock stands still between batches of checkouts, so a very short wait would become a busy loop."""
        return max(duration_s / self.scale, MIN_WAIT_S) if duration_s > 0 else 0.0
