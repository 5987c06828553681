"""Generate twelve held-out retail campaigns as workload files.

A model wrote this module without knowledge of the learner or of the other generators. Its
workloads are for reports, never for tuning: do not read past this docstring if you work on the
learner. All figures are assumptions about retail, not fits to data.

    python -m benchmarks.held_out_workloads --output-directory DIR --seed N [--stores N]

DIR/manifest.json gives each file's --redemption-delay (0 means immediate) and --keyed-share.
"""

import json
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Generator = np.random.Generator

HOUR_S = 3600.0
DAY_S = 86400.0
CATEGORY_COUNT = 24
BRANDS_PER_CATEGORY = 6
CONTEXT_COUNT = 512
MAXIMUM_RATE = 0.3

# Hourly traffic shapes, each a sequence of (peak hour, width in hours, height).
GROCERY_PEAKS = ((11.5, 2.2, 0.75), (17.5, 2.0, 1.0))
COMMUTER_PEAKS = ((7.5, 1.3, 1.0), (12.5, 1.3, 0.75), (17.5, 2.5, 0.9))
PHARMACY_PEAKS = ((11.0, 2.0, 0.9), (16.5, 2.0, 1.0))

# Columns: round trip (ms), bandwidth (kbit/s), reply loss, outages per day, median outage (h).
# Rows: fibre, DSL, cellular, satellite.
LINK_TYPES = np.array(
    [
        [18.0, 10000.0, 0.0005, 0.008, 0.7],
        [55.0, 768.0, 0.004, 0.035, 1.5],
        [110.0, 384.0, 0.015, 0.12, 0.5],
        [680.0, 96.0, 0.04, 0.2, 1.2],
    ]
)


@dataclass(frozen=True)
class Stores:
    """Hidden store attributes. `position` is in the unit square; the others are standardized."""

    position: Array
    urbanity: Array
    income: Array
    age: Array
    size: Array

    def __len__(self) -> int:
        return len(self.position)


@dataclass(frozen=True)
class Offers:
    """Offer attributes, with `appeal` as the chain-wide relative redemption rate."""

    start_day: Array
    end_day: Array
    category: Array
    brand: Array
    discount: Array
    value: Array
    appeal: Array

    def __len__(self) -> int:
        return len(self.value)


@dataclass(frozen=True)
class Scenario:
    """A campaign's result. `relative_rate` broadcasts to (phase, store, offer)."""

    offers: Offers
    segment: Array
    phase_start_day: Array
    relative_rate: Array
    traffic_profile: Array
    profile_index: Array
    extra_outages: tuple[tuple[int, float, float], ...] = ()


@dataclass(frozen=True)
class Campaign:
    """The parameters of one workload file. `link_shares` follows the rows of LINK_TYPES."""

    name: str
    build_scenario: Callable[[Generator, Stores, int], Scenario]
    day_count: int
    store_count: int
    daily_checkouts: float
    median_rate: float
    link_shares: tuple[float, float, float, float]
    keyed_share: float
    redemption_delay_hours: float = 0.0
    has_context: bool = False


def compute_bump(offset: Array, width: float | Array) -> Array:
    """Return a Gaussian curve that is 1 at `offset` 0."""
    return np.asarray(np.exp(-0.5 * (offset / width) ** 2))


def compute_logistic(argument: Array) -> Array:
    return np.asarray(0.5 + 0.5 * np.tanh(argument / 2))


def compute_distances(position: Array, centres: Array) -> Array:
    return np.asarray(np.linalg.norm(position[:, None] - centres[None], axis=2))


def compute_quantile_labels(values: Array, label_count: int) -> Array:
    return np.asarray(values.argsort().argsort() * label_count // len(values))


def compute_midpoints(phase_start_day: Array, day_count: int) -> Array:
    return np.asarray((phase_start_day + np.append(phase_start_day[1:], day_count)) / 2)


def draw_regions(rng: Generator, stores: Stores, region_count: int) -> Array:
    """Return the index of each store's nearest centre, out of `region_count` random centres."""
    centres = stores.position[rng.permutation(len(stores))[:region_count]]
    return np.asarray(compute_distances(stores.position, centres).argmin(axis=1))


def draw_spatial_fields(rng: Generator, position: Array, count: int, scale: float) -> Array:
    """Return `count` unit-variance fields, as columns, with correlation length `scale`."""
    angles = position @ rng.normal(0, 1 / scale, (2, 48)) + rng.uniform(0, 2 * np.pi, 48)
    return np.asarray(np.cos(angles) @ rng.normal(0, np.sqrt(2 / 48), (48, count)))


def draw_autoregression(rng: Generator, shape: tuple[int, ...], correlation: float) -> Array:
    """Return unit-variance AR(1) series along axis 0."""
    series = rng.normal(size=shape)
    for index in range(1, shape[0]):
        series[index] *= np.sqrt(1 - correlation**2)
        series[index] += correlation * series[index - 1]
    return series


def draw_stores(rng: Generator, store_count: int) -> Stores:
    cities = rng.uniform(0.05, 0.95, (30, 2))
    city_weights = 1 / np.arange(1, 31)
    city = rng.choice(30, store_count, p=city_weights / city_weights.sum())
    urbanity, income, age, size = rng.normal(size=(4, store_count))
    offset = rng.normal(size=(store_count, 2)) * 0.035 * np.exp(-0.7 * urbanity[:, None])
    return Stores(
        position=np.clip(cities[city] + offset, 0, 1),
        urbanity=urbanity,
        income=0.8 * income + 0.25 * urbanity + 0.55 * rng.normal(size=30)[city],
        age=0.9 * age - 0.4 * urbanity,
        size=0.95 * size - 0.3 * urbanity,
    )


def draw_schedule(rng: Generator, day_count: int, slot_count: int, lifetimes: list[float], step: float) -> Array:
    """Return (start day, end day) rows that keep exactly `slot_count` offers active.

    Each slot's first offer is already running, and ends on a multiple of `step` days.
    """
    intervals = []
    for _ in range(slot_count):
        start = 0.0
        end = step * int(rng.integers(1, round(rng.choice(lifetimes) / step) + 1))
        while start < day_count:
            intervals.append((start, min(end, day_count)))
            start, end = end, end + float(rng.choice(lifetimes))
    return np.array(intervals)


def build_fixed_schedule(day_count: int, offer_count: int) -> Array:
    return np.tile([0.0, day_count], (offer_count, 1))


def draw_offers(rng: Generator, schedule: Array, value_sigma: float = 0.25) -> Offers:
    """Draw offers in random order. Expensive products pay more and are redeemed less often."""
    schedule = rng.permutation(schedule)
    offer_count = len(schedule)
    category = rng.integers(CATEGORY_COUNT, size=offer_count)
    brand = category * BRANDS_PER_CATEGORY + rng.integers(BRANDS_PER_CATEGORY, size=offer_count)
    discount = rng.choice([0.1, 0.15, 0.2, 0.25, 0.33, 0.5], offer_count, p=[0.15, 0.2, 0.25, 0.2, 0.12, 0.08])
    log_price = value_sigma * (0.8 * rng.normal(size=CATEGORY_COUNT)[category] + 0.6 * rng.normal(size=offer_count))
    log_appeal = (
        rng.normal(0, 0.2, CATEGORY_COUNT)[category]
        + rng.normal(0, 0.18, CATEGORY_COUNT * BRANDS_PER_CATEGORY)[brand]
        + 0.5 * np.log(discount / 0.2)
        - 0.55 * log_price
        + rng.normal(0, 0.15, offer_count)
    )
    return Offers(
        start_day=schedule[:, 0],
        end_day=schedule[:, 1],
        category=category,
        brand=brand,
        discount=discount,
        value=np.maximum(0.05, np.round(np.exp(log_price) * (1.2 - discount), 2)),
        appeal=np.exp(log_appeal),
    )


def draw_category_effect(rng: Generator, offers: Offers, sigma: float) -> Array:
    """Return one coefficient per offer, with 80% of its variance shared within a category."""
    shared = rng.normal(size=CATEGORY_COUNT)[offers.category]
    return np.asarray(sigma * (0.8**0.5 * shared + 0.2**0.5 * rng.normal(size=len(offers))))


def draw_base_rates(rng: Generator, stores: Stores, offers: Offers, spread: float) -> Array:
    """Return (store, offer) relative rates. `spread` scales the differences in preference."""
    log_preference = rng.normal(0, 0.07, (len(stores), len(offers)))
    for attribute in (stores.urbanity, stores.income, stores.age):
        log_preference += np.outer(attribute, draw_category_effect(rng, offers, 0.1))
    log_preference -= 0.1 * np.outer(stores.income, np.log(offers.discount / 0.2))
    log_preference += 0.1 * draw_spatial_fields(rng, stores.position, CATEGORY_COUNT, 0.3)[:, offers.category]
    log_coupon_use = 0.1 * stores.age - 0.08 * stores.income + rng.normal(0, 0.15, len(stores))
    return np.asarray(offers.appeal * np.exp(spread * log_preference + log_coupon_use[:, None]))


def draw_availability(rng: Generator, shape: tuple[int, ...], unavailable_share: float, persistence: float) -> Array:
    """Return a Boolean Markov chain along axis 0, with lag-one correlation `persistence`."""
    available = rng.random(shape) >= unavailable_share
    for index in range(1, shape[0]):
        unchanged = rng.random(shape[1:]) < persistence
        available[index] = np.where(unchanged, available[index - 1], available[index])
    return available


def compute_offer_age(offers: Offers, day: Array) -> Array:
    """Return days since launch, with shape (phase, 1, offer)."""
    return np.asarray(np.maximum(0, day[:, None, None] - offers.start_day))


def build_traffic(
    day_count: int,
    peaks: tuple[tuple[float, float, float], ...],
    opening_hours: tuple[int, int],
    weekend_factor: float,
    zone_count: int = 1,
) -> Array:
    """Return (zone, hour) traffic. Day 0 is a Monday, and zone z is z hours behind zone 0."""
    local_hour = np.arange(day_count * 24) - np.arange(zone_count)[:, None]
    hour = local_hour % 24
    traffic = np.full(hour.shape, 0.06)
    for peak_hour, width, height in peaks:
        traffic += height * compute_bump(hour + 0.5 - peak_hour, width)
    traffic *= (hour >= opening_hours[0]) & (hour < opening_hours[1])
    return np.asarray(traffic * np.where(local_hour // 24 % 7 >= 5, weekend_factor, 1.0))


def compute_time_zones(stores: Stores, zone_count: int) -> Array:
    return compute_quantile_labels(-stores.position[:, 0], zone_count)


def build_weekly_circular(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Supermarkets whose divisions feature brands weekly; features borrow from later demand."""
    offers = draw_offers(rng, draw_schedule(rng, day_count, 120, [14], 7))
    division = draw_regions(rng, stores, 8)
    phase_start = np.arange(0, day_count, 3.5)
    week = (phase_start // 7).astype(int)
    shape = (week[-1] + 2, 8, CATEGORY_COUNT * BRANDS_PER_CATEGORY)
    featured = (rng.random((shape[0], 1, shape[2])) < 0.06) | (rng.random(shape) < 0.06)
    log_lift = 0.5 * featured[week + 1] - 0.2 * featured[week]
    rate = draw_base_rates(rng, stores, offers, 1.0) * np.exp(log_lift[:, :, offers.brand][:, division])
    rate *= 0.8 + 0.2 * np.exp(-compute_offer_age(offers, phase_start) / 6)
    rate *= np.where(draw_availability(rng, rate.shape, 0.05, 0.2), 1.0, 0.35)
    traffic = build_traffic(day_count, GROCERY_PEAKS, (6, 23), 1.3, 3)
    return Scenario(offers, division, phase_start, rate, traffic, compute_time_zones(stores, 3))


def build_dayparts(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Convenience stores in four kinds of site, with demand that follows the time of day."""
    offers = draw_offers(rng, build_fixed_schedule(day_count, 36))
    site = compute_quantile_labels(stores.urbanity + rng.normal(0, 0.7, len(stores)), 4)
    phase_start = (np.arange(day_count)[:, None] + np.array([0, 10, 15, 20]) / 24).ravel()
    daypart_effect = np.stack([draw_category_effect(rng, offers, 0.3) for _ in range(4)])
    site_effect = np.stack([draw_category_effect(rng, offers, 0.18) for _ in range(4)])
    weekend = phase_start // 1 % 7 >= 5
    log_lift = daypart_effect[np.arange(len(phase_start)) % 4] * np.where(weekend, 0.5, 1)[:, None]
    log_lift += np.outer(weekend, draw_category_effect(rng, offers, 0.15))
    rate = draw_base_rates(rng, stores, offers, 0.8) * np.exp(log_lift[:, None] + site_effect[site])
    traffic = np.vstack([build_traffic(day_count, COMMUTER_PEAKS, (0, 24), ratio) for ratio in (1.2, 1, 0.8, 0.4)])
    segment = np.where(rng.random(len(stores)) < 0.15, rng.integers(4, size=len(stores)), site)
    return Scenario(offers, segment, phase_start, rate, traffic, site)


def build_respiratory_season(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Pharmacies with monthly offers, a spreading influenza wave and then pollen from the south."""
    months = [np.tile([start, end], (48, 1)) for start, end in ((0, 28), (28, 63), (63, day_count))]
    offers = draw_offers(rng, np.vstack([build_fixed_schedule(day_count, 22), *months]), 0.4)
    phase_start = np.arange(0, day_count, 3.5)
    day = compute_midpoints(phase_start, day_count)[:, None]
    peak_day = 18 + 35 * compute_distances(stores.position, rng.random((2, 2))).min(axis=1)
    influenza = compute_bump(day - peak_day + 2 * stores.urbanity, 11)
    pollen = compute_logistic((day - 55 - 35 * stores.position[:, 1]) / 4)
    rate = draw_base_rates(rng, stores, offers, 0.9) * (
        1
        + 1.5 * influenza[:, :, None] * (offers.category < 4)
        + 1.2 * pollen[:, :, None] * np.isin(offers.category, (4, 5))
        + 0.7 * np.exp(-day[:, :, None] / 14) * np.isin(offers.category, (6, 7, 8))
    )
    sold_out = (influenza[:, :, None] > 0.85) & (offers.category < 4)
    rate *= np.where(sold_out & (rng.random(rate.shape) < 0.2), 0.15, 1.0)
    traffic = build_traffic(day_count, PHARMACY_PEAKS, (8, 22), 0.75, 4)
    segment = draw_regions(rng, stores, 32)
    return Scenario(offers, segment, phase_start, rate, traffic, compute_time_zones(stores, 4))


def build_forecourts(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Fuel stations with a price shock, rain on car washes, and segments by legal owner."""
    offers = draw_offers(rng, build_fixed_schedule(day_count, 20), 0.45)
    phase_start = np.arange(day_count, dtype=float)
    kind = rng.permutation(len(offers)) // 4  # 0 fuel, 1 car wash, 2 hot food, 3 and 4 packaged.
    highway = stores.urbanity + rng.normal(0, 0.5, len(stores)) < -0.7
    shock_age = phase_start - rng.integers(10, 22)
    price_shock = (shock_age >= 0) * np.exp(-np.abs(shock_age) / 20)
    price_response = np.outer(np.exp(-0.3 * stores.income), np.where(kind == 0, 0.5, -0.12))
    rate = draw_base_rates(rng, stores, offers, 0.7) * np.exp(
        price_shock[:, None, None] * price_response + np.outer(highway, np.array([-0.5, -0.7, 0.35, 0.1, 0.1])[kind])
    )
    rain = draw_spatial_fields(rng, stores.position, day_count, 0.35).T > 0.7
    rate[:, :, kind == 1] *= np.where(rain, 0.3, 1.15)[:, :, None]
    rate[:, :, kind == 1] *= (rng.random(len(stores)) < 0.45)[:, None]
    rate[:, :, kind == 2] *= (stores.size > -0.6)[:, None]
    traffic = np.vstack([build_traffic(day_count, COMMUTER_PEAKS, (0, 24), ratio, 3) for ratio in (0.8, 1.35)])
    owner = rng.choice(5, len(stores), p=[0.55, 0.2, 0.12, 0.08, 0.05])
    profile_index = 3 * highway + compute_time_zones(stores, 3)
    return Scenario(offers, owner, phase_start, rate, traffic, profile_index)


def build_holiday_week(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Hypermarkets around a Friday holiday, with one-day deals that sell out."""
    schedule = [build_fixed_schedule(day_count, 48), draw_schedule(rng, day_count, 12, [1], 1)]
    offers = draw_offers(rng, np.vstack(schedule), 0.35)
    phase_start = np.arange(0, day_count, 0.25)
    day = compute_midpoints(phase_start, day_count)
    before_holiday = np.where(day < 4, np.exp(np.minimum(day - 4, 0) / 2), -0.7)
    seasonal = np.where(offers.category < 8, rng.uniform(0.4, 1.0, len(offers)), 0)
    log_lift = np.outer(before_holiday, seasonal)
    log_lift += np.outer(day > 5, draw_category_effect(rng, offers, 0.25))
    rate = draw_base_rates(rng, stores, offers, 0.7) * np.exp(log_lift[:, None])
    is_deal = offers.end_day - offers.start_day == 1
    sell_out_age = rng.lognormal(np.log(0.85), 0.25, rate.shape[1:]) / offers.appeal**0.3
    deal_factor = np.where(compute_offer_age(offers, day) < sell_out_age, 1.6, 0.0)
    rate *= np.where(is_deal, deal_factor, 1.0)
    traffic = build_traffic(day_count, GROCERY_PEAKS, (6, 24), 1.0)
    traffic *= np.repeat([0.65, 0.75, 0.9, 1.0, 0.15, 0.7, 0.55], 24)
    segment = compute_quantile_labels(stores.size, 3)
    return Scenario(offers, segment, phase_start, rate, traffic, np.zeros(len(stores), int))


def build_coupon_network(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Many retailers that share 600 offers, with regional brands and unequal distribution."""
    offers = draw_offers(rng, draw_schedule(rng, day_count, 600, [14], 7), 0.3)
    segment = draw_regions(rng, stores, 16) * 4 + rng.choice(4, len(stores), p=[0.5, 0.3, 0.1, 0.1])
    phase_start = np.arange(0, day_count, 3.5)
    brand_count = CATEGORY_COUNT * BRANDS_PER_CATEGORY
    home_distance = compute_distances(stores.position, rng.random((brand_count, 2)))
    regional = np.where(rng.random(brand_count) < 0.25, 0.5 + 1.4 * compute_bump(home_distance, 0.25), 1)
    carried = rng.random((64, brand_count)) < rng.beta(9, 1.2, brand_count)
    brand_factor = regional * (carried * rng.lognormal(0, 0.15, carried.shape))[segment]
    advertising = draw_autoregression(rng, (len(phase_start), 1, brand_count), 0.75)
    rate = draw_base_rates(rng, stores, offers, 0.8) * brand_factor[:, offers.brand]
    rate = rate * np.exp(0.12 * advertising[:, :, offers.brand])
    traffic = build_traffic(day_count, GROCERY_PEAKS, (6, 23), 1.25, 4)
    return Scenario(offers, segment, phase_start, rate, traffic, compute_time_zones(stores, 4))


def build_benefit_cycle(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Unsegmented discount stores, whose customers receive benefits on a day set by the state."""
    offers = draw_offers(rng, draw_schedule(rng, day_count, 45, [21, 28, 42], 7), 0.2)
    phase_start = np.arange(0, day_count, 2.0)
    state = draw_regions(rng, stores, 12)
    payment_day = rng.choice([0, 0, 2, 4, 9, 14], 12)
    liquidity = np.exp(-((phase_start[:, None] - payment_day[state]) % 30) / 8) - 0.28
    dependence = compute_logistic(-1.5 * stores.income)
    response = draw_category_effect(rng, offers, 0.7) - 0.7 * np.log(offers.discount / 0.2)
    rate = draw_base_rates(rng, stores, offers, 1.1) * np.exp((liquidity * dependence)[:, :, None] * (response + 0.3))
    rate *= draw_availability(rng, rate.shape, 0.08, 0.7)
    days_since_payment = (np.arange(day_count * 24) // 24 - payment_day[:, None]) % 30
    traffic = build_traffic(day_count, GROCERY_PEAKS, (8, 22), 1.1)
    traffic = traffic * (1 + 0.35 * np.exp(-days_since_payment / 5))
    return Scenario(offers, np.zeros(len(stores), int), phase_start, rate, traffic, state)


def build_hurricane(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Grocers through a hurricane: stockpiling, closures, link outages and restocking."""
    offers = draw_offers(rng, draw_schedule(rng, day_count, 80, [14, 21, 28], 7))
    phase_start = np.arange(0, day_count, 0.5)
    landfall_day = rng.uniform(8, 11)
    track = stores.position[rng.integers(len(stores)), 0]
    exposure = compute_bump(stores.position[:, 0] - track, 0.14)
    storm_age = compute_midpoints(phase_start, day_count) - landfall_day
    before = compute_bump(storm_age + 1.5, 1.3) * (storm_age < 0)
    after = np.exp(-np.abs(storm_age) / 6) * (storm_age >= 0)
    is_staple, is_perishable = offers.category < 5, offers.category >= 18
    log_lift = np.outer(before, 1.0 * is_staple - 0.6 * is_perishable - 0.15)
    log_lift += np.outer(after, 0.8 * is_perishable - 0.6 * is_staple)
    rate = draw_base_rates(rng, stores, offers, 0.9) * np.exp(log_lift[:, None] * exposure[:, None])
    rate *= rng.random(rate.shape[1:]) > 0.5 * after[:, None, None] * exposure[:, None]
    severity = np.digitize(exposure, [0.25, 0.6, 0.85])
    hourly_age = np.arange(day_count * 24) / 24 - landfall_day
    closure_days = np.array([0, 0.3, 1, 2.5])[:, None]
    traffic = build_traffic(day_count, GROCERY_PEAKS, (7, 22), 1.25)
    traffic = traffic * (1 + 0.25 * np.arange(4)[:, None] * compute_bump(hourly_age + 1.5, 1))
    traffic *= (hourly_age < 0) | (hourly_age >= closure_days)
    repair_day = landfall_day + np.ceil(rng.lognormal(0.8, 0.6, len(stores)) * exposure * 2) / 2
    outages = tuple(
        (int(store), landfall_day * DAY_S, float(repair_day[store] * DAY_S))
        for store in np.flatnonzero(rng.random(len(stores)) < exposure)
    )
    segment = draw_regions(rng, stores, 12)
    return Scenario(offers, segment, phase_start, rate, traffic, severity, outages)


def build_merger(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Two banners after a merger: acquired stores convert in waves and keep their old label."""
    offers = draw_offers(rng, draw_schedule(rng, day_count, 90, [28, 42, 56, 84], 1))
    phase_start = np.arange(0, day_count, 3.5)
    acquired = stores.position[:, 1] + rng.normal(0, 0.25, len(stores)) > 0.6
    conversion_day = rng.choice([14, 28, 42, 56, np.inf], 20)[draw_regions(rng, stores, 20)]
    converted_days = phase_start[:, None] - conversion_day
    old_preference = acquired * np.exp(-np.maximum(converted_days, 0) / 30)
    rate = draw_base_rates(rng, stores, offers, 1.0) * np.exp(
        old_preference[:, :, None] * draw_category_effect(rng, offers, 0.35)
    )
    is_private_label = offers.brand % BRANDS_PER_CATEGORY == 0
    rate[:, :, is_private_label] *= np.where(acquired, (converted_days >= 0) * (1.4 - 0.7 * old_preference), 1.4)[
        :, :, None
    ]
    traffic = build_traffic(day_count, GROCERY_PEAKS, (7, 22), 1.3, 2)
    outages = tuple(
        (int(store), conversion_day[store] * DAY_S, (conversion_day[store] + 0.75) * DAY_S)
        for store in np.flatnonzero(acquired & np.isfinite(conversion_day))
    )
    zone = compute_time_zones(stores, 2)
    return Scenario(offers, acquired.astype(int), phase_start, rate, traffic, zone, outages)


def build_summer_villages(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Small cooperative shops, where tourists arrive, students leave and heat waves pass."""
    schedule = [build_fixed_schedule(day_count, 16), draw_schedule(rng, day_count, 8, [21], 21)]
    offers = draw_offers(rng, np.vstack(schedule), 0.2)
    phase_start = np.arange(0, day_count, 2.0)
    site = rng.choice(3, len(stores), p=[0.55, 0.3, 0.15])  # 0 village, 1 resort, 2 campus.
    hourly_day = np.arange(day_count * 24) / 24
    visitors = np.stack(
        [
            np.full(len(hourly_day), 0.05),
            1.6 * compute_bump(hourly_day - 58, 20),
            1.5 * compute_logistic((25 - hourly_day) / 2),
        ]
    )
    visitor_share = (visitors / (1 + visitors))[site][:, (phase_start * 24).astype(int)].T
    visitor_effect = np.stack([draw_category_effect(rng, offers, 0.55) - 0.3 for _ in range(3)])
    mixture = 1 + visitor_share[:, :, None] * np.expm1(visitor_effect[site])
    heat = draw_autoregression(rng, (len(phase_start), 1, 1), 0.65)
    rate = draw_base_rates(rng, stores, offers, 1.6) * mixture
    rate *= np.exp(heat * draw_category_effect(rng, offers, 0.14))
    traffic = build_traffic(day_count, GROCERY_PEAKS, (7, 20), 1.1) * (1 + visitors)
    return Scenario(offers, draw_regions(rng, stores, 6), phase_start, rate, traffic, site)


def build_fresh_food(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Urban grocers with offers of one to four days, neighbourhood cuisines and uneven lots."""
    offers = draw_offers(rng, draw_schedule(rng, day_count, 50, [1, 2, 3, 4], 1), 0.2)
    phase_start = np.arange(day_count, dtype=float)
    community_share = np.exp(1.8 * draw_spatial_fields(rng, stores.position, 5, 0.06))
    community_share /= community_share.sum(axis=1, keepdims=True)
    cuisine = np.exp(np.stack([draw_category_effect(rng, offers, 0.45) for _ in range(5)]))
    lot_quality = rng.lognormal(0, 0.15, (4, len(offers)))[draw_regions(rng, stores, 4)]
    rate = draw_base_rates(rng, stores, offers, 0.7) * (community_share @ cuisine) * lot_quality
    rate = rate * np.exp(-0.08 * compute_offer_age(offers, phase_start))
    rate *= np.where(draw_availability(rng, rate.shape, 0.1, 0.3), 1.0, 0.2)
    segment = community_share.argmax(axis=1) * 3 + compute_quantile_labels(stores.income, 3)
    traffic = build_traffic(day_count, COMMUTER_PEAKS, (7, 23), 0.85)
    return Scenario(offers, segment, phase_start, rate, traffic, np.zeros(len(stores), int))


def build_standard_drugstores(rng: Generator, stores: Stores, day_count: int) -> Scenario:
    """Nearly identical drugstores with constant rates, and segments by installation batch."""
    offers = draw_offers(rng, build_fixed_schedule(day_count, 200), 0.3)
    rate = draw_base_rates(rng, stores, offers, 0.35)
    # At some stores, staff discard most printed coupons.
    rate *= np.where(rng.random(len(stores)) < 0.08, 0.3, 1.0)[:, None]
    traffic = build_traffic(day_count, PHARMACY_PEAKS, (8, 20), 1.2)
    traffic *= np.arange(day_count * 24) // 24 % 7 != 6
    segment = rng.integers(48, size=len(stores))
    return Scenario(offers, segment, np.zeros(1), rate[None], traffic, np.zeros(len(stores), int))


# The names are neutral, so that a report does not disclose the effects.
CAMPAIGNS = (
    Campaign("01_grocery", build_weekly_circular, 42, 900, 2000, 0.024, (0.6, 0.35, 0.05, 0), 0.85, 96, True),
    Campaign("02_convenience", build_dayparts, 12, 2400, 900, 0.028, (0.2, 0.5, 0.3, 0), 0.25),
    Campaign("03_pharmacy", build_respiratory_season, 91, 1500, 450, 0.018, (0.4, 0.5, 0.1, 0), 0.75, 72, True),
    Campaign("04_fuel", build_forecourts, 42, 3000, 400, 0.017, (0.05, 0.3, 0.35, 0.3), 0.3),
    Campaign("05_hypermarket", build_holiday_week, 7, 200, 60000, 0.025, (0.9, 0.1, 0, 0), 0.65),
    Campaign("06_grocery", build_coupon_network, 28, 1200, 1600, 0.019, (0.4, 0.45, 0.1, 0.05), 0.7, 48, True),
    Campaign("07_discount", build_benefit_cycle, 70, 2000, 330, 0.026, (0.05, 0.45, 0.3, 0.2), 0.15),
    Campaign("08_grocery", build_hurricane, 21, 700, 2200, 0.022, (0.45, 0.4, 0.1, 0.05), 0.8, 6),
    Campaign("09_grocery", build_merger, 84, 800, 1400, 0.021, (0.35, 0.55, 0.1, 0), 0.9, 60),
    Campaign("10_convenience", build_summer_villages, 91, 100, 250, 0.032, (0.05, 0.4, 0.35, 0.2), 0.55),
    Campaign("11_grocery", build_fresh_food, 21, 350, 3500, 0.027, (0.75, 0.15, 0.1, 0), 0.6, 0, True),
    Campaign("12_pharmacy", build_standard_drugstores, 56, 2200, 750, 0.016, (0.5, 0.45, 0.05, 0), 0.5, 24),
)


def merge_intervals(intervals: list[tuple[int, float, float]], duration_s: float) -> Array:
    """Return sorted (index, start, end) rows, disjoint per index and within `duration_s`."""
    merged: list[list[float]] = []
    for index, start, end in sorted(intervals):
        if start >= duration_s:
            continue
        if merged and merged[-1][0] == index and start <= merged[-1][2]:
            merged[-1][2] = max(merged[-1][2], min(end, duration_s))
        else:
            merged.append([index, start, min(end, duration_s)])
    return np.array(merged, dtype=float).reshape(-1, 3)


def draw_network(rng: Generator, campaign: Campaign, stores: Stores, scenario: Scenario) -> dict[str, Array]:
    """Draw link qualities, and outages of stores, of regional carriers and of the coordinator."""
    store_count, duration_s = len(stores), campaign.day_count * DAY_S
    link_type = np.empty(store_count, int)
    link_type[np.argsort(rng.normal(size=store_count) - stores.urbanity)] = np.sort(
        rng.choice(len(LINK_TYPES), store_count, p=campaign.link_shares)
    )
    link = LINK_TYPES[link_type] * rng.lognormal(0, [0.2, 0.4, 0.5, 0.9, 0.3], (store_count, 5))
    outages = list(scenario.extra_outages)
    for store in np.repeat(np.arange(store_count), rng.poisson(link[:, 3] * campaign.day_count)):
        start = rng.uniform(0, duration_s)
        outages.append((int(store), start, start + link[store, 4] * rng.lognormal(0, 1.2) * HOUR_S))
    for _ in range(1 + rng.poisson(campaign.day_count / 20)):
        distance = compute_distances(stores.position, rng.random((1, 2)))[:, 0]
        affected = distance <= np.quantile(distance, rng.uniform(0.05, 0.35))
        start = rng.uniform(0, duration_s)
        end = start + rng.lognormal(np.log(3), 0.7) * HOUR_S
        outages.extend((int(store), start, end) for store in np.flatnonzero(affected))
    coordinator_outages = [
        (0, start, start + rng.lognormal(np.log(900), 1.1))
        for start in rng.uniform(0, duration_s, rng.poisson(campaign.day_count / 25))
    ]
    return {
        "outages": merge_intervals(outages, duration_s),
        "coordinator_outages": merge_intervals(coordinator_outages, duration_s)[:, 1:],
        "round_trip_ms": link[:, 0],
        "bandwidth_kbit_s": link[:, 1],
        "reply_loss": np.minimum(link[:, 2], 0.25),
    }


def draw_contexts(rng: Generator, offers: Offers, keyed_share: float) -> dict[str, Array]:
    """Draw customers' purchase histories, and derive match levels and rate multipliers.

    Levels: 0 no history, 1 never buys the category, 2 lapsed, 3 buys another brand, 4 buys the
    brand occasionally, 5 loyal to the brand, 6 has the category in the current basket.
    """
    shape = (CONTEXT_COUNT, CATEGORY_COUNT)
    has_key = rng.permutation(CONTEXT_COUNT) < round(keyed_share * CONTEXT_COUNT)
    household = rng.integers(8, size=CONTEXT_COUNT)
    affinity = rng.normal(0, 0.7, (8, CATEGORY_COUNT))[household] + rng.normal(0, 0.8, shape)
    affinity += rng.normal(-1, 0.6, CATEGORY_COUNT) + rng.normal(0, 0.5, (CONTEXT_COUNT, 1))
    buys_category = rng.random(shape) < compute_logistic(affinity)
    brand_share = rng.dirichlet(np.full(BRANDS_PER_CATEGORY, 0.35), shape)
    brand_share = brand_share.reshape(CONTEXT_COUNT, -1)[:, offers.brand]
    history = np.where(
        buys_category[:, offers.category],
        3 + np.digitize(brand_share, [0.12, 0.55]),
        1 + (rng.random(shape) < 0.2)[:, offers.category],
    )
    in_basket = (buys_category & (rng.random(shape) < 0.2))[:, offers.category]
    level_lift = np.array([1.0, 0.5, 0.9, 1.2, 2.2, 3.2])[:, None]
    level_lift = level_lift ** rng.uniform(0.5, 1.2, len(offers))
    level_lift[3] *= (offers.discount / 0.2) ** 0.5
    multiplier = level_lift[history, np.arange(len(offers))]
    basket_lift = rng.lognormal(0, 0.4, CATEGORY_COUNT)[offers.category]
    multiplier *= np.where(in_basket, basket_lift, 1) * np.exp(0.15 * affinity[:, offers.category])
    multiplier *= (rng.lognormal(0, 0.4, CONTEXT_COUNT) * np.where(has_key, 1, 0.7))[:, None]
    return {
        "context_match": np.where(in_basket, 6, history * has_key[:, None]),
        "context_audience": (household + 1) * has_key,
        "context_has_key": has_key.astype(int),
        "context_multiplier": multiplier / multiplier.mean(axis=0),
        "offer_category": offers.category,
        "offer_brand": offers.brand,
        "offer_discount": offers.discount,
    }


def generate_workload(rng: Generator, campaign: Campaign, store_count: int) -> dict[str, Array]:
    """Return the arrays of one workload file."""
    stores = draw_stores(rng, store_count)
    scenario = campaign.build_scenario(rng, stores, campaign.day_count)
    rate = scenario.relative_rate
    rate = np.minimum(rate * campaign.median_rate / np.median(rate[rate > 0]), MAXIMUM_RATE)
    profile = scenario.traffic_profile / scenario.traffic_profile.max(axis=1, keepdims=True)
    daily_checkouts = campaign.daily_checkouts * np.exp(0.35 * stores.size - 0.35**2 / 2)
    arrays = {
        "duration_s": np.array(campaign.day_count * DAY_S),
        "offer_value": scenario.offers.value,
        "offer_start_s": scenario.offers.start_day * DAY_S,
        "offer_end_s": scenario.offers.end_day * DAY_S,
        "segment": np.unique(scenario.segment, return_inverse=True)[1],
        "phase_start_s": np.round(scenario.phase_start_day * DAY_S),
        "redemption_rate": rate.astype(np.float32),
        "peak_decisions_per_s": daily_checkouts / (profile.mean(axis=1)[scenario.profile_index] * DAY_S),
        "traffic_profile": profile,
        "time_zone": scenario.profile_index,
        **draw_network(rng, campaign, stores, scenario),
    }
    if campaign.has_context:
        arrays.update(draw_contexts(rng, scenario.offers, campaign.keyed_share))
    return arrays


@click.command()
@click.option("--output-directory", required=True, type=click.Path(file_okay=False, path_type=Path))
@click.option("--seed", required=True, type=click.IntRange(min=0))
@click.option(
    "--stores",
    "store_count",
    type=click.IntRange(min=1),
    help="Stores in every campaign. By default, each campaign has its own count, 100 to 3,000.",
)
def write_workloads(output_directory: Path, seed: int, store_count: int | None) -> None:
    """Write the held-out workloads and manifest.json. Use them for reports, never for tuning."""
    output_directory.mkdir(parents=True, exist_ok=True)
    entries = []
    for index, campaign in enumerate(CAMPAIGNS):
        rng = np.random.default_rng([seed, index])
        arrays: dict[str, Any] = generate_workload(rng, campaign, store_count or campaign.store_count)
        path = output_directory / f"held_out_{campaign.name}.npz"
        np.savez(path, **arrays)
        entries.append(
            {
                "file": path.name,
                "redemption_delay_s": campaign.redemption_delay_hours * HOUR_S,
                "keyed_share": campaign.keyed_share,
                "has_context": campaign.has_context,
            }
        )
        click.echo(f"{path}: {path.stat().st_size / 1e6:.1f} MB")
    manifest = json.dumps({"seed": seed, "workloads": entries}, indent=2)
    (output_directory / "manifest.json").write_text(manifest + "\n", encoding="utf-8")


if __name__ == "__main__":
    write_workloads()
