"""Retail chains: thin traffic, low rates, offers that rotate weekly, and customers who differ by their purchases.

Each `_sd` is the standard deviation of a logarithm or a probit. The magnitudes of the offers' and customers' effects
are calibrated on dunnhumby's Complete Journey data. Traffic, links, outages and the median rate are assumptions.
"""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.attainable_value import compute_demand
from fedbandit.simulation.customers import DEFAULT_KEYED_SHARE
from fedbandit.simulation.distortions import MAX_RATE
from fedbandit.simulation.workload import Caps, Workload, build_workload

Arrays = dict[str, NDArray[Any]]

HOURLY_TRAFFIC = np.array([0.4, 0.55, 0.7, 0.9, 0.8, 0.7, 0.75, 0.9, 1, 1, 0.8, 0.5, 0.25, *[0] * 9, 0.1, 0.25])
"""Relative to the peak, starting at 09:00 local time."""
TIME_ZONE_COUNT = 3
CATEGORY_COUNT, MIN_BRAND_COUNT, CONTEXT_COUNT, AUDIENCE_COUNT, SEGMENT_COUNT = 60, 150, 256, 8, 8
LEVEL_LIFT = (1.0, 3.0, 8.5, 16.0)
"""By match level: no purchase, one of the category, one of the brand, and the brand on three or more visits."""
LEVEL_LIFT_SD = np.array([0.45, 0.33, 0.14, 0.14])
BRAND_IN_BASKET_PROBABILITY = np.array([0.0, 0.0, 0.068, 0.19])
ACTIVITY_SD = 0.55
"""Between customers, of the probability that they bought a category."""
CATEGORY_SD, BRAND_SD, AUDIENCE_SD = 0.3, 0.35, 0.05
STORE_LEVEL_SD, SEGMENT_OFFER_SD, STORE_OFFER_SD = 0.15, 0.08, 0.13
DISCOUNT_ELASTICITY = 0.05
LABEL_SD, LABEL_OFFER_SD = 0.6, 0.4


@dataclass(frozen=True)
class RetailChain:
    day_count: int
    store_count: int = 1000
    checkouts_per_day: tuple[float, float] = (600.0, 2000.0)
    """The range of the stores' log-uniform traffic."""
    active_offer_count: int = 60
    new_offers_per_week: int = 30
    median_rate: float = 0.02
    value_sd: float = 0.46
    offer_sd: float = 0.35
    seed_offset: int = 0
    has_contexts: bool = False
    """Without them, every customer has the mean rates."""
    level_lifts: tuple[float, ...] = LEVEL_LIFT
    lift_sd_scale: float = 1.0
    """Multiplies the spread of the offers' log lifts around `level_lifts`."""
    label_count: int = 0
    """If positive, each offer gives every customer one of this many labels, with random frequencies and lifts."""
    cap_counts: tuple[int, int] = (0, 0)
    """The offers with a print cap, and those with a redemption cap. They are drawn from the most printed ones."""
    cap_shares: tuple[float, float] = (0.3, 0.9)
    """The range of a cap over the offer's use when every checkout gets its best offer."""

    @property
    def brand_count(self) -> int:
        return max(MIN_BRAND_COUNT, self.active_offer_count + self.new_offers_per_week)


_MATCHES = RetailChain(28, 12_000, (600.0, 3000.0), new_offers_per_week=0, has_contexts=True)
_CAPS = replace(_MATCHES, cap_counts=(4, 4))
RETAIL_CHAINS = {
    "retail": RetailChain(21, 2000),
    "retail-long": RetailChain(42, seed_offset=10),
    "retail-hard": RetailChain(
        28, active_offer_count=84, new_offers_per_week=42, median_rate=0.01, value_sd=0.15, offer_sd=0.6, seed_offset=20
    ),
    "retail-119-days": RetailChain(119, seed_offset=30),
    "retail-weekly": RetailChain(28, new_offers_per_week=60, seed_offset=40),
    "retail-thin": RetailChain(28, 2000, (250.0, 700.0), seed_offset=50),
    "retail-contexts": RetailChain(21, 2000, has_contexts=True),
    "matches": _MATCHES,
    "matches-useless": replace(_MATCHES, level_lifts=(1.0,) * 4, lift_sd_scale=0.0),
    "matches-reversed": replace(_MATCHES, level_lifts=tuple(1 / each for each in LEVEL_LIFT)),
    "matches-weak": replace(_MATCHES, level_lifts=(1.0, 1.2, 1.5, 1.8), lift_sd_scale=0.3),
    "matches-by-offer": replace(_MATCHES, level_lifts=(1.0,) * 4, lift_sd_scale=3.0),
    "matches-labels": replace(_MATCHES, label_count=8),
    "matches-weekly": replace(_MATCHES, new_offers_per_week=30),
    "matches-thin": replace(_MATCHES, checkouts_per_day=(100.0, 400.0)),
    "matches-600": replace(_MATCHES, active_offer_count=600),
    "caps": _CAPS,
    "caps-small": replace(_CAPS, cap_shares=(0.005, 0.05)),
    "caps-weekly": replace(_CAPS, new_offers_per_week=60, cap_counts=(16, 16)),
    "flyer": RetailChain(7, 150, (15_000.0, 45_000.0), 20, 0, has_contexts=True, cap_counts=(2, 2)),
    "caps-no-contexts": replace(_CAPS, has_contexts=False, new_offers_per_week=60, cap_counts=(2, 2)),
}


def _draw_offers(chain: RetailChain, rng: Generator) -> Arrays:
    """Each week's new offers replace the oldest ones. The active offers have distinct brands."""
    duration_s, active_count = chain.day_count * DAY_S, chain.active_offer_count
    replacement_s = np.repeat(np.arange(7 * DAY_S, duration_s, 7 * DAY_S), chain.new_offers_per_week)
    brands = rng.choice(chain.brand_count, active_count, replace=False).tolist()
    for _ in replacement_s:
        brands.append(rng.choice(np.setdiff1d(np.arange(chain.brand_count), brands[-active_count:])))
    return {
        "offer_start_s": np.append(np.zeros(active_count), replacement_s),
        "offer_end_s": np.append(replacement_s, np.full(active_count, duration_s)),
        "offer_brand": np.array(brands),
        "offer_category": rng.integers(CATEGORY_COUNT, size=chain.brand_count)[brands],
        "offer_value": rng.lognormal(0, chain.value_sd, chain.brand_count)[brands],
        "offer_discount": np.minimum(rng.lognormal(np.log(0.22), 0.55, len(brands)), 1.0),
    }


def _draw_contexts(chain: RetailChain, offers: Arrays, rng: Generator) -> Arrays:
    """Return the context arrays. `context_multiplier` is not normalized yet."""
    category, brand = offers["offer_category"], offers["offer_brand"]
    activity = rng.normal(0, ACTIVITY_SD, (CONTEXT_COUNT, 1))
    category_score = activity + rng.normal(0, 0.64, CATEGORY_COUNT)
    has_category = (category_score > rng.normal(size=category_score.shape))[:, category]
    brand_score = 0.5 * activity + rng.normal(-0.7, 0.4, chain.brand_count)
    brand_score = (brand_score - rng.normal(size=brand_score.shape))[:, brand]
    match: NDArray[Any] = has_category * (1 + (brand_score > 0) + (brand_score > 1))
    has_key = np.arange(CONTEXT_COUNT) < DEFAULT_KEYED_SHARE * CONTEXT_COUNT
    is_in_basket = rng.random(match.shape) < BRAND_IN_BASKET_PROBABILITY[match]
    match = np.where(has_key[:, None], match, 1 + is_in_basket)  # Level 1 has about the lift of an unknown history.
    audience = rng.integers(AUDIENCE_COUNT, size=CONTEXT_COUNT)
    log_lift = rng.normal(np.log(chain.level_lifts), chain.lift_sd_scale * LEVEL_LIFT_SD, (chain.brand_count, 4))[brand]
    if chain.label_count:
        frequencies = rng.dirichlet(np.ones(chain.label_count), len(brand))
        match = np.array([rng.choice(chain.label_count, CONTEXT_COUNT, p=each) for each in frequencies]).T
        log_lift = rng.normal(rng.normal(0, LABEL_SD, chain.label_count), LABEL_OFFER_SD, frequencies.shape)
    log_multiplier = log_lift[np.arange(len(brand)), match]
    log_multiplier += rng.normal(0, AUDIENCE_SD, (AUDIENCE_COUNT, len(brand)))[audience]
    return {
        "context_match": match,
        "context_audience": audience,
        "context_has_key": has_key.astype(np.int8),
        "context_multiplier": np.exp(log_multiplier),
    }


def _draw_stores(chain: RetailChain, store_count: int, rng: Generator) -> Arrays:
    """Each store loses its link once in ten days, and the first third lose theirs together for four hours."""
    duration_s, outage_count = chain.day_count * DAY_S, int(0.1 * store_count * chain.day_count)
    stores = np.append(rng.integers(store_count, size=outage_count), np.arange(store_count // 3))
    regional_start_s = np.full(store_count // 3, chain.day_count // 2 * DAY_S + HOUR_S / 2)
    start_s = np.append(rng.uniform(0, duration_s, outage_count), regional_start_s)
    length_s = np.append(rng.exponential(2 * HOUR_S, outage_count), np.full(store_count // 3, 4 * HOUR_S))
    low, high = np.log(chain.checkouts_per_day)
    return {
        "duration_s": np.array(duration_s),
        "phase_start_s": np.zeros(1),
        "segment": rng.integers(SEGMENT_COUNT, size=store_count),
        "peak_decisions_per_s": np.exp(rng.uniform(low, high, store_count)) / (HOURLY_TRAFFIC.sum() * HOUR_S),
        "traffic_profile": np.array([np.roll(HOURLY_TRAFFIC, shift) for shift in range(TIME_ZONE_COUNT)]),
        "time_zone": np.arange(store_count) * TIME_ZONE_COUNT // store_count,
        "outages": np.column_stack([stores, start_s, start_s + length_s]),
        "coordinator_outages": np.array([[6.0 * HOUR_S, 6.25 * HOUR_S]]),
        "round_trip_ms": rng.lognormal(np.log(120), 0.7, store_count),
        "bandwidth_kbit_s": rng.choice([64.0, 256.0, 2000.0], store_count),
        "reply_loss": rng.beta(1, 30, store_count),
    }


def _draw_rates(chain: RetailChain, arrays: Arrays, rng: Generator) -> Arrays:
    """Return `redemption_rate` and the normalized `context_multiplier`. Widely bought brands have higher rates."""
    mean_multiplier = arrays["context_multiplier"].mean(axis=0)
    multiplier, offer_count = arrays["context_multiplier"] / mean_multiplier, len(mean_multiplier)
    log_rate = np.log(mean_multiplier) + DISCOUNT_ELASTICITY * np.log(arrays["offer_discount"])
    log_rate += rng.normal(0, CATEGORY_SD, CATEGORY_COUNT)[arrays["offer_category"]]
    log_rate += rng.normal(0, BRAND_SD, chain.brand_count)[arrays["offer_brand"]]
    log_rate += rng.normal(0, chain.offer_sd, offer_count)
    log_rate += np.log(chain.median_rate) - np.median(log_rate)
    log_rate = log_rate + rng.normal(0, SEGMENT_OFFER_SD, (SEGMENT_COUNT, offer_count))[arrays["segment"]]
    log_rate += rng.normal(0, STORE_LEVEL_SD, (len(log_rate), 1))
    log_rate += rng.normal(0, STORE_OFFER_SD, log_rate.shape)
    rate = np.minimum(np.exp(log_rate), MAX_RATE / multiplier.max(axis=0))
    return {"redemption_rate": rate[None], "context_multiplier": multiplier}


def _draw_caps(chain: RetailChain, workload: Workload, rng: Generator) -> Caps:
    demand, count = compute_demand(workload), sum(chain.cap_counts)
    offers = rng.permutation(np.argsort(-demand[0])[: count * 3 // 2])[:count]
    cells, caps = (np.repeat([0, 1], chain.cap_counts), offers), np.full(demand.shape, np.inf)
    caps[cells] = np.maximum(np.rint(rng.uniform(*chain.cap_shares, count) * demand[cells]), 1.0)
    return Caps(*caps)


def generate_retail_chain(chain: RetailChain, seed: int, store_count: int | None = None) -> Workload:
    """The offers and the contexts do not depend on `store_count`, so that chains of two sizes are comparable."""
    offer_rng, context_rng, store_rng, rate_rng, cap_rng = np.random.default_rng(seed + chain.seed_offset).spawn(5)
    arrays = _draw_offers(chain, offer_rng)
    arrays |= _draw_contexts(chain, arrays, context_rng)
    arrays |= _draw_stores(chain, store_count or chain.store_count, store_rng)
    arrays |= _draw_rates(chain, arrays, rate_rng)
    workload = build_workload(arrays)
    workload = workload if chain.has_contexts else replace(workload, contexts=None)
    return replace(workload, caps=_draw_caps(chain, workload, cap_rng)) if any(chain.cap_counts) else workload
