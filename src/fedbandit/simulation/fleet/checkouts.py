"""A store's Poisson checkouts, and a clock that does not pass an unserved one."""

import bisect
import itertools
import math
import random
import struct
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import HOUR_S, Clock
from fedbandit.simulation.fleet.messages import ContextTable, Start, StorePlan

MIN_WAIT_S = 0.03


class Context(NamedTuple):
    """What a checkout's customer adds to the store's rates."""

    has_key: bool | None
    """None without a table of contexts."""
    match_levels: dict[str, int] | None
    multipliers: Sequence[float] | None
    """By the offer's index in the catalogue."""
    best_value: float


class Period:
    """An interval of campaign time in which the traffic, the active offers and their rates are constant."""

    def __init__(
        self,
        start_s: float,
        end_s: float,
        decisions_per_s: float,
        offers: Sequence[Offer],
        rates: Sequence[float],
        contexts: ContextTable | None,
    ) -> None:
        """`offers` and `rates` follow the catalogue."""
        self.start_s, self.end_s, self.decisions_per_s = start_s, end_s, decisions_per_s
        self._offers, self._rates, self._contexts = offers, rates, contexts
        self.offer_indexes = {offer.offer_id: index for index, offer in enumerate(offers) if offer.is_active(start_s)}
        indexes = list(self.offer_indexes.values())
        if contexts is None:
            best_value = max((rates[index] * offers[index].value for index in indexes), default=0.0)
            self._mean_context = Context(None, None, None, best_value)
        else:
            multipliers = np.frombuffer(contexts.multipliers, "<f4").reshape(-1, len(offers))[:, indexes]
            values = np.minimum(multipliers * np.take(rates, indexes), 1) * [offers[index].value for index in indexes]
            self._best_values = values.max(axis=1, initial=0.0)

    def iterate_active_offers(self) -> Iterator[Offer]:
        return (self._offers[index] for index in self.offer_indexes.values())

    def draw_context(self, random_source: random.Random) -> Context:
        if (contexts := self._contexts) is None:
            return self._mean_context
        row, offer_count = random_source.randrange(len(contexts.has_keys)), len(self._offers)
        levels = contexts.match_levels[row * offer_count : (row + 1) * offer_count]
        return Context(
            contexts.has_keys[row],
            {offer_id: level for offer_id, index in self.offer_indexes.items() if (level := levels[index])},
            struct.unpack_from(f"<{offer_count}f", contexts.multipliers, 4 * row * offer_count),
            float(self._best_values[row]),
        )

    def get_rate_and_value(self, offer_id: str, context: Context) -> tuple[float, float]:
        """Return the redemption rate and the expected value, which are 0 if the offer is not active."""
        if (index := self.offer_indexes.get(offer_id)) is None:
            return 0.0, 0.0
        rate = self._rates[index]
        if context.multipliers is not None:
            rate = min(1.0, rate * context.multipliers[index])
        return rate, rate * self._offers[index].value


def generate_periods(plan: StorePlan, start: Start, contexts: ContextTable | None = None) -> Iterator[Period]:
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
        if (decisions_per_s := plan.hourly_decisions_per_s[hour % len(plan.hourly_decisions_per_s)]) > 0:
            period = Period(period_start_s, period_end_s, decisions_per_s, offers, rates, contexts)
            if period.offer_indexes:
                yield period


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
