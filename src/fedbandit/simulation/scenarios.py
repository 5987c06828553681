"""Built-in workloads by name: random chains, retail chains, and scenarios with log-normal rates."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.errors import InputError
from fedbandit.simulation import distortions
from fedbandit.simulation.random_chains import generate_random_chain
from fedbandit.simulation.retail_chains import HOURLY_TRAFFIC, RETAIL_CHAINS, TIME_ZONE_COUNT, generate_retail_chain
from fedbandit.simulation.workload import Workload, build_workload

_FACTOR_COUNT = 3
DEFAULT_STORE_COUNT = 12_000
RANDOM_CHAIN_NAME = "random-chain"
SMALL_CHAIN_NAME = "small-chain"


@dataclass(frozen=True)
class Scenario:
    """Each `_sd` is the standard deviation of one additive term of the log rate, or of the log value."""

    day_count: int
    peak_decisions_per_s: float = 2.5
    active_offer_count: int = 60
    new_offers_per_day: int = 0
    segment_count: int = 8
    median_rate: float = 0.035
    max_rate: float = distortions.MAX_RATE
    offer_sd: float = 0.5
    segment_sd: float = 0.15
    level_sd: float = 0.2
    store_offer_sd: float = 0.2
    factor_sd: float = 0.0
    value_sd: float = 0.0
    drift_sd: float = 0.0
    """The chain-wide step between phases. Each store adds its own step, a third as large."""
    phase_count: int = 1
    distort: Callable[[Workload, np.random.Generator], Workload] | None = None
    store_count: int = DEFAULT_STORE_COUNT
    seed_offset: int = 0
    """Distinct for each scenario, so that two scenarios with one seed are independent."""


STANDARD_SCENARIOS = {
    "launch-day": Scenario(1),
    "week": Scenario(7, seed_offset=1),
    "rotation": Scenario(14, new_offers_per_day=4, value_sd=0.4, seed_offset=2),
    "thin-traffic": Scenario(14, 0.03, seed_offset=3),
    "similar-stores": Scenario(3, segment_sd=0.03, store_offer_sd=0.04, seed_offset=4),
    "store-types": Scenario(7, 0.3, segment_sd=0.05, factor_sd=0.35, seed_offset=5),
    "drift": Scenario(14, 0.3, drift_sd=0.1, phase_count=14, seed_offset=6),
}
STRESS_SCENARIOS = {
    "identical-stores": Scenario(3, 0.5, segment_sd=0, level_sd=0, store_offer_sd=0, seed_offset=7),
    "unrelated-stores": Scenario(7, 0.5, offer_sd=0.05, segment_sd=0, store_offer_sd=0.6, seed_offset=8),
    "many-offers": Scenario(7, 0.5, active_offer_count=200, value_sd=0.6, seed_offset=10),
    "equal-offers": Scenario(3, 0.5, offer_sd=0.03, segment_sd=0.02, store_offer_sd=0.03, seed_offset=11),
    "rare-redemptions": Scenario(14, 1.0, median_rate=0.003, seed_offset=12),
    "frequent-redemptions": Scenario(3, 0.3, median_rate=0.3, offer_sd=0.35, seed_offset=13),
    "contrarian-stores": Scenario(7, 0.5, distort=distortions.reverse_some_rankings, seed_offset=18),
    "faulty-stores": Scenario(7, 0.5, distort=distortions.add_faulty_stores, seed_offset=19),
    "long-outages": Scenario(
        14, 0.3, drift_sd=0.1, phase_count=14, distort=distortions.add_long_outages, seed_offset=20
    ),
    "store-drift": Scenario(14, 0.3, phase_count=14, distort=distortions.add_store_drift, seed_offset=30),
}
"""Conditions that the random chains do not reach."""
SCENARIOS = {
    **STANDARD_SCENARIOS,
    **STRESS_SCENARIOS,
    "half-year": Scenario(180, 0.3, new_offers_per_day=1, value_sd=0.3, drift_sd=0.1, phase_count=60, seed_offset=31),
    "four-types": Scenario(
        3, 0.3, 8, segment_count=1, distort=distortions.add_opposed_store_types, store_count=100, seed_offset=33
    ),
}
WORKLOAD_NAMES = (RANDOM_CHAIN_NAME, SMALL_CHAIN_NAME, *SCENARIOS, *RETAIL_CHAINS)


def _draw_small_chain(seed: int) -> Scenario:
    """Return a scenario with 5 to 100 stores, 2 to 10 offers and rates up to 100%."""
    (random_source,) = np.random.default_rng(seed).spawn(1)

    def draw_log_uniform(low: float, high: float) -> float:
        return float(low * (high / low) ** random_source.random())

    return Scenario(
        day_count=int(random_source.choice([3, 7, 14, 28])),
        peak_decisions_per_s=draw_log_uniform(0.02, 0.5),
        active_offer_count=int(random_source.integers(2, 11)),
        segment_count=int(random_source.integers(1, 4)),
        median_rate=draw_log_uniform(0.02, 0.9),
        max_rate=1.0,
        offer_sd=random_source.uniform(0.1, 0.6),
        store_offer_sd=random_source.uniform(0.02, 0.4),
        value_sd=float(random_source.choice([0.0, 0.3])),
        store_count=round(draw_log_uniform(5, 100)),
        seed_offset=32,
    )


def _draw_rates(
    scenario: Scenario, segment: np.ndarray, offer_count: int, random_source: np.random.Generator
) -> np.ndarray:
    normal, store_count = random_source.normal, len(segment)
    log_rate = normal(np.log(scenario.median_rate), scenario.offer_sd, offer_count)
    log_rate = log_rate + normal(0, scenario.segment_sd, (scenario.segment_count, offer_count))[segment]
    log_rate += normal(0, scenario.level_sd, (store_count, 1))
    log_rate += normal(0, scenario.store_offer_sd, log_rate.shape)
    loadings = normal(0, scenario.factor_sd / np.sqrt(_FACTOR_COUNT), (_FACTOR_COUNT, offer_count))
    log_rate += normal(0, 1, (store_count, _FACTOR_COUNT)) @ loadings
    rates = np.empty((scenario.phase_count, *log_rate.shape), dtype=np.float32)
    for phase, chain_step in enumerate(normal(0, scenario.drift_sd, (scenario.phase_count, offer_count))):
        log_rate += chain_step + normal(0, scenario.drift_sd / 3, log_rate.shape)
        rates[phase] = np.minimum(np.exp(log_rate), scenario.max_rate)
    return rates


def _draw_outages(scenario: Scenario, store_count: int, random_source: np.random.Generator) -> np.ndarray:
    """Each store loses its link once in ten days, and the first third lose theirs together for four hours."""
    outage_count = int(0.1 * store_count * scenario.day_count)
    start_s = random_source.uniform(0, scenario.day_count * DAY_S, outage_count)
    store = random_source.integers(store_count, size=outage_count)
    end_s = start_s + random_source.exponential(2 * HOUR_S, outage_count)
    regional_start_s = scenario.day_count // 2 * DAY_S + HOUR_S / 2
    regional = [(index, regional_start_s, regional_start_s + 4 * HOUR_S) for index in range(store_count // 3)]
    return np.array([*zip(store, start_s, end_s, strict=True), *regional])


def generate_workload(name: str, store_count: int | None = None, seed: int = 0) -> Workload:
    """Without `store_count`, a random or small chain draws its own, and any other workload has a fixed one."""
    if name not in WORKLOAD_NAMES:
        raise InputError(f"unknown workload {name!r}; the built-in workloads are {', '.join(WORKLOAD_NAMES)}")
    if name == RANDOM_CHAIN_NAME:
        return generate_random_chain(seed, store_count)[0]
    if name in RETAIL_CHAINS:
        return generate_retail_chain(RETAIL_CHAINS[name], seed, store_count)
    scenario = _draw_small_chain(seed) if name == SMALL_CHAIN_NAME else SCENARIOS[name]
    store_count = store_count or scenario.store_count
    random_source = np.random.default_rng(1000 * seed + scenario.seed_offset)
    duration_s = scenario.day_count * DAY_S
    # Each new offer replaces the oldest active one.
    replacement_s = np.repeat(np.arange(1, scenario.day_count) * DAY_S, scenario.new_offers_per_day)
    offer_count = scenario.active_offer_count + len(replacement_s)
    segment = random_source.choice(scenario.segment_count, store_count)
    rates = _draw_rates(scenario, segment, offer_count, random_source)
    store_size = random_source.lognormal(0, 0.8, store_count)
    workload = build_workload(
        {
            "duration_s": duration_s,
            "segment": segment,
            "redemption_rate": rates,
            "phase_start_s": np.linspace(0, duration_s, scenario.phase_count, endpoint=False),
            "offer_start_s": np.append(np.zeros(scenario.active_offer_count), replacement_s),
            "offer_end_s": np.append(replacement_s, np.full(scenario.active_offer_count, duration_s)),
            "peak_decisions_per_s": store_size / store_size.mean() * scenario.peak_decisions_per_s,
            "traffic_profile": [np.roll(HOURLY_TRAFFIC, shift) for shift in range(TIME_ZONE_COUNT)],
            "time_zone": np.arange(store_count) * TIME_ZONE_COUNT // store_count,
            "outages": _draw_outages(scenario, store_count, random_source),
            "coordinator_outages": [(6 * HOUR_S, 6.25 * HOUR_S)],
            "offer_value": random_source.lognormal(0, scenario.value_sd, offer_count),
            "round_trip_ms": random_source.lognormal(np.log(120), 0.7, store_count),
            "bandwidth_kbit_s": random_source.choice([64.0, 256.0, 2000.0], store_count),
            "reply_loss": random_source.beta(1, 30, store_count),
        }
    )
    return scenario.distort(workload, random_source) if scenario.distort else workload
