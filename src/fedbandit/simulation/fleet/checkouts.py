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
    """Serves a store's checkouts and redemptions in order, on whichever thread first needs them served.

    Waking another thread for them would take two context switches, each of which waits for a core.
    """

    def __init__(self, time_s: float) -> None:
        self.time_s = time_s
        """The scheduled time of the first event that the client has not seen. Infinite after the last."""
        self.serving_thread_id: int | None = None
        self.error: Exception | None = None
        """What an event has raised. The client's background thread would only log it."""
        self._events: Iterator[float] = iter(())
        self._lock = threading.Lock()
        self._lock.acquire()

    def start_events(self, events: Iterator[float]) -> None:
        """`events` yields the time of each event, and serves that event when it is resumed."""
        self._events = events
        self._lock.release()

    def serve_until(self, time_s: float, timeout_s: float) -> bool:
        """Return whether the client has seen all events before `time_s`. `timeout_s` limits the wait for a thread."""
        if self.time_s < time_s and self._lock.acquire(timeout=timeout_s):
            self.serving_thread_id = threading.get_ident()
            try:
                while self.time_s < time_s:
                    self.time_s = next(self._events, math.inf)
            except Exception as error:
                self.error = error
            finally:
                self.serving_thread_id = None
                self._lock.release()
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
