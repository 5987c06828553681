"""Attainable and earned value under caps.

The attainable value is that of a policy that knows all rates, prints at most one offer per checkout and meets every cap
in expectation. It is computed as the Lagrangian dual, with a price for each cap, which is an upper bound at any prices.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import BoolArray, FloatArray, IntArray
from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.compilation import compile_kernel
from fedbandit.simulation.workload import Workload

PRICE_ITERATION_COUNT = 150
PRICE_CELL_COUNT = 8_000_000
"""The stores times the contexts, offers and periods of the sample on which the prices are fitted."""
STEP_GROWTH, STEP_DECAY = 1.2, 0.6


class _Period(NamedTuple):
    """An interval with constant offers and rates. `checkout_counts` are the expected ones of `stores`."""

    offers: IntArray
    values: FloatArray
    rates: NDArray[np.float32]
    multipliers: NDArray[np.float32]
    is_eligible: BoolArray
    stores: IntArray
    checkout_counts: FloatArray


class Settlement(NamedTuple):
    """
    Attributes:
        regret, best_value: By store, the attainable value minus the earned one, and the attainable value.
        deliveries: By offer, the prints and the expected redemptions over their caps. 0 without a cap.
    """

    regret: FloatArray
    best_value: FloatArray
    deliveries: FloatArray

    def get_statistics(self, caps: FloatArray) -> dict[str, float]:
        """Return the highest, the median and the lowest delivery of each kind of cap, or 0 without such a cap."""
        statistics: dict[str, float] = {}
        for kind, deliveries, row in zip(("print", "redemption"), self.deliveries, caps, strict=True):
            capped = deliveries[np.isfinite(row)] if np.isfinite(row).any() else np.zeros(1)
            figures = {"max": capped.max(), "median": np.median(capped), "min": capped.min()}
            statistics |= {f"{name}_{kind}_delivery": float(value) for name, value in figures.items()}
        return statistics


def describe_deliveries(statistics: dict[str, float]) -> str:
    parts = (f"{statistics[f'max_{kind}_delivery']:.3f} of a {kind} cap" for kind in ("print", "redemption"))
    return f"at most {' and '.join(parts)}"


@compile_kernel
def _allocate_period(period: _Period, prices: FloatArray, usage: FloatArray, store_values: FloatArray) -> None:
    """Add the use of the best decisions at `prices`, and by store their value net of the prices and the prices."""
    print_prices, redemption_prices = prices[0][period.offers], prices[1][period.offers]
    for row, store in enumerate(period.stores):
        rates = period.rates[store][period.offers]
        weight = period.checkout_counts[row] / (len(period.multipliers) * len(period.is_eligible))
        for is_eligible in period.is_eligible:
            for multipliers in period.multipliers:
                best_column, best_score = -1, 0.0
                for column in range(len(rates)):
                    rate = min(rates[column] * multipliers[column], 1.0)
                    score = rate * (period.values[column] - redemption_prices[column]) - print_prices[column]
                    if score > best_score and is_eligible[column]:
                        best_column, best_score = column, score
                if best_column >= 0:
                    rate = min(rates[best_column] * multipliers[best_column], 1.0)
                    usage[0, period.offers[best_column]] += weight
                    usage[1, period.offers[best_column]] += weight * rate
                    store_values[0, store] += weight * best_score
                    store_values[1, store] += weight * (
                        rate * redemption_prices[best_column] + print_prices[best_column]
                    )


def _list_periods(workload: Workload, end_s: float, is_eligible: BoolArray) -> Iterator[_Period]:
    profile, contexts = workload.traffic_profile, workload.contexts
    multipliers = np.ones((1, workload.offer_count), np.float32) if contexts is None else contexts.context_multiplier
    edges_s = np.concatenate([workload.phase_start_s, workload.offer_start_s, workload.offer_end_s, [end_s]])
    hours = np.arange(int(end_s // HOUR_S) + 1)
    for start_s, stop_s in itertools.pairwise(np.unique(np.clip(edges_s, 0, end_s))):
        overlaps_s = np.maximum(np.minimum((hours + 1) * HOUR_S, stop_s) - np.maximum(hours * HOUR_S, start_s), 0)
        traffic = (profile[:, hours % profile.shape[1]] @ overlaps_s)[workload.time_zone]
        offers = np.flatnonzero((workload.offer_start_s <= start_s) & (start_s < workload.offer_end_s))
        yield _Period(
            offers,
            workload.offer_value[offers],
            workload.redemption_rate[np.searchsorted(workload.phase_start_s, start_s, "right") - 1],
            multipliers.take(offers, axis=1),
            is_eligible.take(offers, axis=1),
            np.arange(workload.store_count),
            traffic * workload.peak_decisions_per_s,
        )


def _sample_stores(periods: list[_Period]) -> list[_Period]:
    """Each period gets other stores, drawn systematically in proportion to their checkouts."""
    cell_count = sum(each.multipliers.size * len(each.is_eligible) for each in periods)
    sample_size = max(2, PRICE_CELL_COUNT // max(cell_count, 1))
    samples = []
    for index, period in enumerate(periods):
        if sample_size < len(period.stores) and (total := period.checkout_counts.sum()):
            positions = (np.arange(sample_size) + (index + 0.5) / len(periods)) * total / sample_size
            stores = np.searchsorted(period.checkout_counts.cumsum(), positions)
            period = period._replace(stores=stores, checkout_counts=np.full(sample_size, total / sample_size))
        samples.append(period)
    return samples


def _allocate_offers(workload: Workload, periods: list[_Period], prices: FloatArray) -> tuple[FloatArray, FloatArray]:
    usage, store_values = np.zeros(prices.shape), np.zeros((2, workload.store_count))
    for period in periods:
        _allocate_period(period, prices, usage, store_values)
    return usage, store_values


def compute_demand(workload: Workload) -> FloatArray:
    """Return the prints and the redemptions of each offer if every checkout gets its best, from a sample of stores."""
    periods = list(_list_periods(workload, workload.duration_s, np.ones((1, workload.offer_count), bool)))
    return _allocate_offers(workload, _sample_stores(periods), np.zeros((2, workload.offer_count)))[0]


def _fit_prices(workload: Workload, periods: list[_Period], caps: FloatArray) -> FloatArray:
    """Each price follows the sign of its excess use, with a step that grows until that sign changes."""
    mean_rates = workload.redemption_rate.mean(axis=(0, 1))
    scale = workload.offer_value * np.array([mean_rates, np.ones(workload.offer_count)])
    prices, steps, directions = np.zeros(caps.shape), 0.1 * scale, np.zeros(caps.shape)
    is_capped, best_prices, best_bound = np.isfinite(caps), prices, np.inf
    for _ in range(PRICE_ITERATION_COUNT):
        usage, store_values = _allocate_offers(workload, periods, prices)
        if (bound := store_values[0].sum() + prices[is_capped] @ caps[is_capped]) < best_bound:
            best_prices, best_bound = prices, bound
        previous_directions, directions = directions, np.where(usage > caps, 1.0, -1.0)
        steps = np.minimum(steps * np.where(directions == previous_directions, STEP_GROWTH, STEP_DECAY), scale)
        prices = np.maximum(prices + directions * steps, 0.0)
    return best_prices


def compute_attainable_values(workload: Workload, end_s: float, is_eligible: BoolArray) -> FloatArray:
    """Return each store's expected attainable value until `end_s`, with the caps and without them.

    A store gets the worth of the caps in proportion to the prices that it pays.
    """
    assert workload.caps is not None
    periods, caps = list(_list_periods(workload, end_s, is_eligible)), np.array(workload.caps)
    prices, is_capped = _fit_prices(workload, _sample_stores(periods), caps), np.isfinite(caps)
    net_values, paid = _allocate_offers(workload, periods, prices)[1]
    uncapped_values = _allocate_offers(workload, periods, 0 * prices)[1][0]
    shares = paid if paid.any() else uncapped_values
    cap_values = prices[is_capped] @ caps[is_capped] * shares / max(shares.sum(), 1e-300)
    return np.array([net_values + cap_values, uncapped_values])


def settle_caps(
    workload: Workload, attainable_values: FloatArray, regret: FloatArray, best_value: FloatArray, usage: FloatArray
) -> Settlement:
    """Correct a run's `regret` and `best_value`, which ignore the caps.

    `usage` has the prints and the sum of their rates, by offer. An offer whose N prints have the sum R earns its value
    times min(R * min(1, print cap / N), redemption cap). All stores bear the excess in proportion to their value.
    """
    assert workload.caps is not None
    deliveries = usage / np.array(workload.caps)
    funded_shares = 1.0 / np.maximum(deliveries.max(axis=0), 1.0)
    unfunded_value = usage[1] @ ((1.0 - funded_shares) * workload.offer_value)
    unfunded_values = unfunded_value * best_value / max(best_value.sum(), 1e-300)
    capped_values, uncapped_values = attainable_values
    shares = np.divide(capped_values, uncapped_values, out=np.ones(len(regret)), where=uncapped_values > 0)
    return Settlement(regret + unfunded_values - (1.0 - shares) * best_value, shares * best_value, deliveries)
