"""The effects that a random chain combines, each with a random size. All magnitudes are assumptions.

A chain's seed fixes its arrays, so the order of the effects and of their draws must not change.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.protocol.clock import DAY_S, HOUR_S

MAX_PERIODIC_DAYS = 10
Weight = NDArray[Any] | float


class Term(NamedTuple):
    """The product of the three weights is added to the logit of each store and offer."""

    store_weight: Weight
    offer_weight: FloatArray
    get_time_weight: Callable[[float], Weight]


@dataclass
class Chain:
    """The state that effects modify. `logit` has one row per store, and `offer_logit` is its chain-wide part."""

    duration_s: float
    segment: IntArray
    time_zone: IntArray
    log_traffic: FloatArray
    offer_start_s: FloatArray
    offer_value: FloatArray
    offer_logit: FloatArray
    logit: FloatArray
    terms: list[Term] = field(default_factory=list)
    phase_start_s: list[float] = field(default_factory=lambda: [0.0])
    outages: list[tuple[int, float, float]] = field(default_factory=list)
    coordinator_outages: list[tuple[float, float]] = field(default_factory=list)
    store_count: int = field(init=False)
    offer_count: int = field(init=False)

    def __post_init__(self) -> None:
        self.store_count, self.offer_count = self.logit.shape

    @property
    def log_revenue(self) -> FloatArray:
        return self.offer_logit + np.log(self.offer_value)

    def add_term(self, store_weight: Weight, offer_weight: FloatArray, start_s: float, end_s: float = np.inf) -> None:
        self.terms.append(Term(store_weight, offer_weight, lambda time_s: start_s <= time_s < end_s))
        self.phase_start_s += [start_s, end_s]

    def draw_poor_offers(self, rng: Generator, count: int) -> IntArray:
        return rng.choice(np.argsort(self.log_revenue)[: self.offer_count // 2], count, replace=False)

    def get_logit_gap(self, offers: IntArray) -> FloatArray:
        """Return the increase of the logit that makes `offers` as good as the chain's best."""
        return float(self.log_revenue.max()) - self.log_revenue[offers]

    def compute_rates(self, time_s: float) -> FloatArray:
        logit = self.logit.copy()
        for store_weight, offer_weight, get_time_weight in self.terms:
            if np.any(time_weight := get_time_weight(time_s)):
                logit += np.reshape(store_weight, (-1, 1)) * (offer_weight * time_weight)
        return np.asarray(1 / (1 + np.exp(-logit)))


class Effect(NamedTuple):
    add_to_chain: Callable[[Chain, Generator], None]
    probability: float


def draw_zipf_labels(rng: Generator, label_count: int, store_count: int) -> IntArray:
    shares = 1 / np.arange(1, label_count + 1) ** rng.uniform(0, 1.3)
    return rng.choice(label_count, store_count, p=shares / shares.sum())


def _add_segment_effects(chain: Chain, rng: Generator) -> None:
    effects = rng.normal(0, rng.uniform(0.08, 0.3), (chain.segment.max() + 1, chain.offer_count))
    chain.logit += effects[chain.segment]


def _add_store_types(chain: Chain, rng: Generator) -> None:
    type_count = int(rng.integers(2, 13))
    store_type = draw_zipf_labels(rng, type_count, chain.store_count)
    chain.logit += rng.normal(0, rng.uniform(0.12, 0.35), (type_count, chain.offer_count))[store_type]
    chain.log_traffic += rng.normal(0, 0.4, type_count)[store_type]


def _add_niches(chain: Chain, rng: Generator) -> None:
    """Small groups of stores, some of them very busy, whose best offer is poor elsewhere."""
    for offer in chain.draw_poor_offers(rng, int(rng.integers(1, 5))):
        is_member = rng.random(chain.store_count) < rng.uniform(0.005, 0.05)
        chain.logit[is_member, offer] += chain.get_logit_gap(offer) + rng.uniform(0.3, 0.9)
        chain.log_traffic[is_member] += rng.uniform(0, 2)


def _add_category_tastes(chain: Chain, rng: Generator) -> None:
    category_count = rng.integers(4, 16)
    category = rng.integers(category_count, size=chain.offer_count)
    chain.logit += rng.normal(0, rng.uniform(0.1, 0.3), (chain.store_count, category_count))[:, category]


def _add_heavy_tails(chain: Chain, rng: Generator) -> None:
    scale = rng.lognormal(np.log(0.08), 0.6, chain.offer_count)
    chain.logit += np.clip(scale * rng.standard_t(3, chain.logit.shape), -2, 2)


def _add_unstocked_offers(chain: Chain, rng: Generator) -> None:
    offer_count = chain.offer_count
    missing_share = (rng.random(offer_count) < 0.25) * rng.uniform(0.05, 0.6, offer_count)
    chain.logit[rng.random(chain.logit.shape) < missing_share] = -30


def _add_drift(chain: Chain, rng: Generator) -> None:
    """Random walks of every offer, chain-wide or separately in each segment."""
    step_s = max(DAY_S / 2, chain.duration_s / 12)
    step_sd = rng.uniform(0.02, 0.08) * np.sqrt(step_s / DAY_S)
    group = np.minimum(chain.segment, 3) * (rng.random() < 0.5)
    for start_s in np.arange(step_s, chain.duration_s, step_s):
        for label in np.unique(group):
            chain.add_term(group == label, rng.normal(0, step_sd, chain.offer_count), start_s)


def _add_fatigue(chain: Chain, rng: Generator) -> None:
    boost, lifetime_s = rng.uniform(0, 0.6, chain.offer_count), rng.uniform(2, 7) * DAY_S
    chain.phase_start_s += list(np.linspace(0, chain.duration_s, 9))
    chain.terms.append(
        Term(1.0, boost, lambda time_s: np.exp(-np.maximum(time_s - chain.offer_start_s, 0) / lifetime_s))
    )


def _add_cycles(chain: Chain, rng: Generator) -> None:
    """Mornings and evenings in a short campaign, and weekends in a long one."""
    offer_weight = rng.normal(0, rng.uniform(0.15, 0.4), chain.offer_count) + rng.normal(0, 0.3)
    if chain.duration_s <= MAX_PERIODIC_DAYS * DAY_S:
        first_s, length_s, period_s = 15 * HOUR_S, 12 * HOUR_S, DAY_S
    else:
        first_s, length_s, period_s = 5 * DAY_S, 2 * DAY_S, 7 * DAY_S
    for start_s in np.arange(first_s, chain.duration_s, period_s):
        chain.add_term(1.0, offer_weight, start_s, start_s + length_s)


def _add_jumps(chain: Chain, rng: Generator) -> None:
    """The best offer collapses, and at another time a poor one becomes the best."""
    offer_weight = np.zeros((2, chain.offer_count))
    offer_weight[0, np.argmax(chain.log_revenue)] = -rng.uniform(0.5, 4)
    rising_offer = chain.draw_poor_offers(rng, 1)
    offer_weight[1, rising_offer] = chain.get_logit_gap(rising_offer) + rng.uniform(0.2, 0.6)
    for row in offer_weight:
        chain.add_term(1.0, row, rng.uniform(0.2, 0.8) * chain.duration_s)


def _add_regional_events(chain: Chain, rng: Generator) -> None:
    """Some stores of a few segments prefer other offers for a while. Half of the events also cut their links."""
    for _ in range(rng.integers(1, 4)):
        is_affected = (rng.random(chain.segment.max() + 1) < 0.3) | (np.arange(chain.segment.max() + 1) == 0)
        severity = is_affected[chain.segment] * (rng.random(chain.store_count) < rng.uniform(0.2, 0.9))
        offers, offer_weight = chain.draw_poor_offers(rng, 3), np.full(chain.offer_count, -rng.uniform(0, 0.5))
        offer_weight[offers] = chain.get_logit_gap(offers) + rng.uniform(0, 0.6, 3)
        start_s, length_s = rng.uniform([0.15, 0.1], [0.7, 0.25]) * chain.duration_s
        chain.add_term(severity * rng.uniform(0.6, 1, len(severity)), offer_weight, start_s, start_s + length_s)
        if rng.random() < 0.5:
            outage_start_s = start_s + rng.uniform(0, 0.8) * length_s
            stores = np.flatnonzero(severity).tolist()
            chain.outages += [(store, outage_start_s, outage_start_s + length_s) for store in stores]


def _add_stockouts(chain: Chain, rng: Generator) -> None:
    """Each of the ten best offers runs out in some stores, for a sixth of the campaign."""
    for offer in np.argsort(-chain.log_revenue)[:10]:
        start_s = rng.integers(1, 6) * chain.duration_s / 6
        offer_weight = -2.5 * (np.arange(chain.offer_count) == offer)
        is_affected = rng.random(chain.store_count) < rng.uniform(0.05, 0.3)
        chain.add_term(is_affected, offer_weight, start_s, start_s + chain.duration_s / 6)


def _add_launch_outage(chain: Chain, rng: Generator) -> None:
    """The coordinator is down in the first trading hours."""
    start_s = rng.uniform(6, 8) * HOUR_S
    chain.coordinator_outages.append((start_s, start_s + rng.uniform(0.5, 3) * HOUR_S))


EFFECTS = {
    "segments": Effect(_add_segment_effects, 0.6),
    "store-types": Effect(_add_store_types, 0.4),
    "niches": Effect(_add_niches, 0.3),
    "categories": Effect(_add_category_tastes, 0.4),
    "heavy-tails": Effect(_add_heavy_tails, 0.3),
    "unstocked": Effect(_add_unstocked_offers, 0.25),
    "drift": Effect(_add_drift, 0.5),
    "fatigue": Effect(_add_fatigue, 0.3),
    "cycles": Effect(_add_cycles, 0.35),
    "jumps": Effect(_add_jumps, 0.25),
    "regional-events": Effect(_add_regional_events, 0.35),
    "stockouts": Effect(_add_stockouts, 0.25),
    "launch-outage": Effect(_add_launch_outage, 0.2),
}
