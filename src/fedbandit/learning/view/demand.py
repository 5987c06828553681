"""The chain's request for evidence, and the public lottery that assigns it to stores.

A store's time is divided into slots. It is on the panel in a slot if its panel draw is below the demand's
probability, and it then measures offers in the order of its offer draws over their weights. The draws are hashes of
public values, so the estimator can check that a row was assigned and not chosen by a faulty store.
"""

import hashlib
from dataclasses import dataclass, replace
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, IntArray
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT

KeyArray = NDArray[np.uint64]

FIRST_ANCHOR_INDEX = 2
"""The demands from this index on are anchors: each member waits for all of `wait_s`, whatever later views say."""
FIRST_LEVEL_INDEX = 4
"""From this index on, each demand's runs serve only the customers with one match level, from level 0 up."""
MAX_DEMAND_COUNT = FIRST_LEVEL_INDEX + MATCH_LEVEL_COUNT
_ANCHOR_SHIFT = 48
MAX_RUN_COUNT = 64
MAX_RUN_LENGTH = 20_000
MAX_WAIT_S = 35 * 86_400.0
MIN_SLOT_EXPONENT = 4
MAX_SLOT_EXPONENT = 22
_MAX_PUBLICATION_DELAY_S = 900.0
_PHASE_SALT, _PANEL_SALT, _WAIT_SALT, _FIRST_OFFER_SALT = range(4)


@dataclass(frozen=True, slots=True)
class Demand:
    """A run is a store's shared decisions of one offer in one increment. Arrays run over the offers.

    Attributes:
        panel_probability: That a store measures offers in a slot.
        final_probability: The same for a store that has the budget for only one more increment.
        slot_exponent: A slot lasts 2 ** slot_exponent seconds.
        slot_run_count: The most runs of one store in one slot.
        plan_duration_s: An increment holds the runs that the store's traffic completes in this time, and at least one.
        weight: Proportional to how often each offer is measured.
        run_length: The decisions in a run.
        wait_s: The typical time that redemptions get to arrive before the seal.
        round_start_s: If set, all stores share one slot, which starts then. Stores of release 0.3 ignore it.
        min_unspent_share: A store with less of its keyed checkouts unspent, and no keyless budget, joins less often.
    """

    panel_probability: float
    final_probability: float
    slot_exponent: int
    slot_run_count: int
    plan_duration_s: float
    weight: FloatArray
    run_length: FloatArray
    wait_s: FloatArray
    round_start_s: float | None = None
    min_unspent_share: float = 0.0

    def is_open(self, time_s: float) -> bool:
        """Return whether a plan may start at `time_s`. A round expires before its rows would be outside its slot."""
        age_s = 0.0 if self.round_start_s is None else time_s - self.round_start_s
        max_age_s: float = 3 * 2**self.slot_exponent + _MAX_PUBLICATION_DELAY_S
        return bool(self.panel_probability or self.final_probability) and 0 <= age_s < max_age_s

    def get_next_draw_s(self, store_keys: KeyArray, time_s: float) -> FloatArray:
        """Return the time after `time_s` at which each store's next slot starts."""
        if self.round_start_s is not None:
            return np.full(len(store_keys), self.round_start_s if time_s < self.round_start_s else np.inf)
        slot_s, phase = 2.0**self.slot_exponent, _draw_phases(store_keys)
        return np.asarray((np.floor(time_s / slot_s + phase) + 1 - phase) * slot_s)

    def get_slot_ids(self, store_keys: KeyArray, time_s: float, demand_index: int = 0) -> IntArray:
        if self.round_start_s is None:
            return get_slot_ids(store_keys, time_s, self.slot_exponent, demand_index)
        return np.full(len(store_keys), get_round_slot_id(self.round_start_s, self.slot_exponent))

    def select_offers(self, offer_indexes: IndexArray) -> Self:
        return replace(self, **{name: getattr(self, name)[offer_indexes] for name in OFFER_FIELDS})


OFFER_FIELDS = ("weight", "run_length", "wait_s")


def compute_store_key(store_id: str) -> int:
    return int.from_bytes(hashlib.blake2b(store_id.encode(), digest_size=8).digest())


def get_slot_ids(store_keys: KeyArray, time_s: float, slot_exponent: int, demand_index: int = 0) -> IntArray:
    """Return odd multiples of the slot's length, so that an ID gives both length and time. Stores differ in phase.

    The highest bits tell an anchor's slots from those of the other demands.
    """
    tag = max(demand_index + 1 - FIRST_ANCHOR_INDEX, 0) << _ANCHOR_SHIFT
    phase = _draw_phases(store_keys)
    return np.asarray(((2 * (max(time_s, 0.0) / 2**slot_exponent + phase).astype(np.int64) + 1) << slot_exponent) + tag)


def get_round_slot_id(start_s: float, slot_exponent: int) -> int:
    """Return the ID of the last slot that any store is in at `start_s`."""
    return (2 * int(start_s / 2**slot_exponent) + 3) << slot_exponent


def is_anchor_slot(slot_ids: IntArray) -> BoolArray:
    return slot_ids >> _ANCHOR_SHIFT > 0


def get_slot_levels(slot_ids: IntArray) -> IntArray:
    """Return the match level that each slot's runs name, or -1."""
    levels = (slot_ids >> _ANCHOR_SHIFT) - (FIRST_LEVEL_INDEX + 1 - FIRST_ANCHOR_INDEX)
    return np.where((levels >= 0) & (levels < MATCH_LEVEL_COUNT), levels, -1)


def get_slot_spans_s(slot_ids: IntArray) -> tuple[FloatArray, FloatArray]:
    """Return the earliest and the latest time at which any store is in each slot."""
    tags = np.clip(slot_ids >> _ANCHOR_SHIFT, 0, MAX_DEMAND_COUNT - FIRST_ANCHOR_INDEX)
    slot_ids = slot_ids - (tags << _ANCHOR_SHIFT)
    length_s = slot_ids & -slot_ids
    return (slot_ids - 3 * length_s) / 2, (slot_ids + length_s) / 2


def _draw_phases(store_keys: KeyArray) -> FloatArray:
    return _draw_uniform(store_keys, np.zeros(1, np.int64), _PHASE_SALT)


def draw_panel_numbers(store_keys: KeyArray, slot_ids: IntArray) -> FloatArray:
    return _draw_uniform(store_keys, slot_ids, _PANEL_SALT)


def draw_wait_numbers(store_keys: KeyArray, slot_ids: IntArray) -> FloatArray:
    return _draw_uniform(store_keys, slot_ids, _WAIT_SALT)


def draw_offer_numbers(store_keys: KeyArray, slot_ids: IntArray, offer_numbers: IntArray) -> FloatArray:
    return _draw_uniform(store_keys, slot_ids, offer_numbers + _FIRST_OFFER_SALT)


def _draw_uniform(store_keys: KeyArray, slot_ids: IntArray, salt: IntArray | int) -> FloatArray:
    """Hash to (0, 1) with two rounds of SplitMix64's finalizer (Steele, Lea and Flood, 2014). Arguments broadcast."""
    bits = store_keys
    for word in (slot_ids, np.atleast_1d(salt)):
        bits = bits + (word.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        bits = bits ^ (bits >> np.uint64(31))
    return np.asarray(((bits >> np.uint64(12)).astype(float) + 0.5) * 2.0**-52)
