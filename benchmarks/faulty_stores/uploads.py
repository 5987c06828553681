"""The uploads of simulated faulty stores. They know the true rates, see every view, and act together."""

from typing import NamedTuple

import numpy as np

from fedbandit.learning.arrays import FloatArray, IndexArray, IntArray
from fedbandit.learning.estimation.evidence import EvidenceTable, create_evidence_table
from fedbandit.learning.store.sharing import split_cost
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view.demand import Demand, KeyArray
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.limits import MAX_DECISION_COUNT

LEADING_SHARE = 0.15
INVENTED_SLOT_COUNT = 2000


class Fault(NamedTuple):
    """One value of `FAULT_CHOICES` for each field."""

    slots: str = "assigned"
    offers: str = "assigned"
    sums: str = "zero"
    counts: str = "honest"
    decisions: str = "honest"
    costs: str = "honest"
    times: str = "honest"
    waits: str = "honest"
    traffic: str = "honest"
    schedule: str = "steady"
    stores: str = "first"


FAULT_CHOICES = {
    "slots": ("assigned", "current", "lowest-draw", "invented", "zero"),
    "offers": ("assigned", "all", "leading", "best", "trailing"),
    "sums": (
        "zero",
        "maximum",
        "inverted",
        "inverted-mildly",
        "high",
        "by-store",
        "by-store-and-offer",
        "by-hour",
        "by-wait",
        "niche",
        "scattered-outliers",
        "unstocked",
        "store-types",
        "jump",
    ),
    "counts": ("honest", "zero", "maximum", "inverted"),
    "decisions": ("honest", "one", "triple", "longest-run", "maximum"),
    "costs": ("honest", "minimum", "maximum"),
    "times": ("honest", "zero", "before-slot", "arrival", "random"),
    "waits": ("honest", "zero", "maximum", "random"),
    "traffic": ("honest", "minimum", "maximum"),
    "schedule": ("steady", "bursts"),
    "stores": ("first", "small-segments"),
}


def choose_faulty_stores(placement: str, segments: IntArray, count: int) -> IntArray:
    """Return the first stores, or every second store of the smallest segments."""
    if placement == "first":
        return np.arange(count)
    return np.lexsort((segments, np.bincount(segments)[segments]))[: 2 * count : 2]


def draw_fault(rng: np.random.Generator, parent: Fault | None = None) -> Fault:
    """Draw every field, or two fields of `parent`."""
    names = Fault._fields if parent is None else rng.choice(Fault._fields, 2, replace=False).tolist()
    return (parent or Fault())._replace(**{name: str(rng.choice(FAULT_CHOICES[name])) for name in names})


class _Slot(NamedTuple):
    demand: Demand
    offer_numbers: IntArray
    time_s: float


class FaultyStores:
    def __init__(
        self, fault: Fault, stores: IntArray, store_keys: KeyArray, segments: IntArray, budget: int, seed: int
    ) -> None:
        """`stores` holds the faulty stores' indexes into `store_keys` and `segments`."""
        self._fault, self._budget = fault, budget
        self._stores, self._keys, self._segments = stores, store_keys[stores], segments[stores]
        self._rng = np.random.default_rng([seed, 3])
        self._slots: dict[int, _Slot] = {}
        self._open_draws: list[dict[int, float]] = [{} for _ in stores]
        """By store and slot that it has not answered, its draw over the panel's probability."""

    def record_demands(self, demands: tuple[Demand, ...], offer_numbers: IntArray, now_s: float) -> None:
        for index, demand in enumerate(demands):
            for slot_id in np.unique(demand.get_slot_ids(self._keys, now_s, index)).tolist():
                if slot_id not in self._slots and demand.weight.any():
                    self._slots[slot_id] = _Slot(demand, offer_numbers, now_s)
                    draws = lottery.draw_panel_numbers(self._keys, np.array([slot_id]))
                    for open_draws, draw in zip(self._open_draws, draws.tolist(), strict=True):
                        open_draws[slot_id] = draw / (demand.panel_probability + 1e-9)

    def create_rows(self, rates: FloatArray, revenues: FloatArray, now_s: float) -> EvidenceTable:
        """Return at most one increment of each store. `rates` and `revenues` are the true means by offer number."""
        if not self._slots or (self._fault.schedule == "bursts" and now_s // HOUR_S % 6 < 5):
            return create_evidence_table()
        ranks = (-revenues).argsort().argsort()
        is_leading = ranks < LEADING_SHARE * np.count_nonzero(revenues)
        runs = []
        for store, slot_id in self._choose_slots(now_s):
            slot = self._slots.get(slot_id) or self._slots[next(reversed(self._slots))]
            indexes = self._choose_offers(store, slot_id, slot, ranks, is_leading)
            time_s = slot.time_s if slot_id in self._slots else slot_id / 2 or now_s
            columns = (slot.offer_numbers, slot.demand.run_length, slot.demand.wait_s + slot.demand.plan_duration_s / 2)
            runs.append(np.broadcast_arrays(store, slot_id, time_s, *(column[indexes] for column in columns)))
        if not runs:
            return create_evidence_table()
        stores, slot_ids, times_s, offers, lengths, waits_s = map(np.concatenate, zip(*runs, strict=True))
        rows = create_evidence_table(
            store_index=stores,
            slot_id=slot_ids,
            segment_index=self._segments[stores],
            offer_number=offers,
            time_s=times_s,
            wait_s=waits_s,
            decision_count=np.ceil(lengths),
        )
        self._set_public_fields(rows, now_s)
        self._set_values(rows, rates[offers], is_leading[offers])
        rows["store_index"] = self._stores[stores]
        return rows

    def _choose_slots(self, now_s: float) -> list[tuple[int, int]]:
        """Return pairs of a store and a slot ID."""
        mode = self._fault.slots
        if mode == "zero":
            return [(store, 0) for store in range(len(self._keys))]
        if mode == "invented":  # The slot in which the stores' draws are densest.
            slot_ids = np.maximum(2 * int(now_s) - self._rng.integers(2**15, size=INVENTED_SLOT_COUNT), 1)
            draws = lottery.draw_panel_numbers(self._keys, slot_ids[:, None])
            slot_id = int(slot_ids[np.sort(draws)[:, :8].max(axis=1).argmin()])
            return [(store, slot_id) for store in range(len(self._keys))]
        pairs = []
        for store, draws_by_slot in enumerate(self._open_draws):
            if draws_by_slot:
                slot_id = max(draws_by_slot) if mode == "current" else min(draws_by_slot, key=draws_by_slot.__getitem__)
                if draws_by_slot[slot_id] < {"assigned": 1, "lowest-draw": 10, "current": np.inf}[mode]:
                    del draws_by_slot[slot_id]
                    pairs.append((store, slot_id))
        return pairs

    def _choose_offers(
        self, store: int, slot_id: int, slot: _Slot, ranks: IndexArray, is_leading: np.ndarray
    ) -> IndexArray:
        numbers, demand = slot.offer_numbers, slot.demand
        if self._fault.offers == "assigned":
            draws = lottery.draw_offer_numbers(self._keys[store : store + 1], np.array([slot_id]), numbers)
            return np.argsort(draws / (demand.weight + 1e-9))[: demand.slot_run_count]
        masks = {"all": ranks >= 0, "leading": is_leading, "best": ranks == 0, "trailing": ~is_leading}
        return np.flatnonzero(masks[self._fault.offers][numbers])

    def _set_public_fields(self, rows: EvidenceTable, now_s: float) -> None:
        fault, uniform = self._fault, self._rng.random((2, len(self._keys)))[:, rows["store_index"]]
        rows["decision_count"] = {
            "honest": rows["decision_count"],
            "one": 1,
            "triple": 3 * rows["decision_count"],
            "longest-run": lottery.MAX_RUN_LENGTH,
            "maximum": MAX_DECISION_COUNT,
        }[fault.decisions]
        costs = np.array([split_cost(self._budget, names_level) for names_level in (False, True)])
        rows["count_cost"], rows["sum_cost"] = {
            "honest": costs[(lottery.get_slot_levels(rows["slot_id"]) >= 0).astype(int)].T,
            "minimum": (1, 1),
            "maximum": (self._budget // 2, self._budget // 2),
        }[fault.costs]
        times_s = {
            "honest": rows["time_s"],
            "zero": 0.0,
            "before-slot": lottery.get_slot_spans_s(rows["slot_id"])[0] - 0.99 * HOUR_S,
            "arrival": now_s,
            "random": rows["time_s"] + HOUR_S * (12 * uniform[0] - 1),
        }[fault.times]
        rows["time_s"] = np.clip(times_s, 0.0, now_s)  # As the coordinator does.
        waits_s = {"honest": rows["wait_s"], "zero": 0.0, "maximum": 1e11, "random": 1e7 ** uniform[1]}
        rows["wait_s"] = waits_s[fault.waits]
        rows["checkouts_per_day"] = {"honest": 3000, "minimum": 0, "maximum": 2**53}[fault.traffic]
        rows["keyless_share"] = fault.traffic == "minimum"

    def _set_values(self, rows: EvidenceTable, rates: FloatArray, is_leading: np.ndarray) -> None:
        decisions, stores, maximum = rows["decision_count"], rows["store_index"], 2**31 - 1
        # The last four are honest in most rows, so that a store's total misfit stays low.
        honest, pattern = self._rng.binomial(decisions.astype(np.int64), rates), stores + rows["offer_number"]
        sums = {
            "zero": 0,
            "maximum": maximum,
            "inverted": np.where(is_leading, -maximum, maximum),
            "inverted-mildly": np.rint(np.where(is_leading, 0.3, 2.0) * rates * decisions),
            "high": np.rint(2 * rates * decisions + 4 * np.sqrt(rates * decisions + 2)),
            "by-store": stores % 2 * decisions,
            "by-store-and-offer": pattern % 2 * decisions,
            "by-hour": (rows["time_s"] // (3 * HOUR_S) + is_leading) % 2 * decisions,
            "by-wait": np.where(rows["wait_s"] > HOUR_S, maximum, -maximum),
            "niche": np.where(~is_leading & (rows["offer_number"] % 8 == 0), decisions, honest),
            "scattered-outliers": np.where(self._rng.random(len(rows)) < 0.1, decisions, honest),
            "unstocked": np.where(is_leading, 0, honest),
            "store-types": np.rint(honest * np.where(pattern % 2, 1.8, 0.3)),
            "jump": np.rint(honest * np.where(rows["time_s"] // (3 * HOUR_S) % 2, np.where(is_leading, 0, 3), 1)),
        }
        counts = {"honest": decisions, "zero": 0, "maximum": maximum, "inverted": np.where(is_leading, 1, -1) * maximum}
        rows["noised_sum"], rows["noised_count"] = sums[self._fault.sums], counts[self._fault.counts]
