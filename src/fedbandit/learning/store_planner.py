"""One store's `Planner`, in terms of offer IDs, with a constant-time call for each checkout."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated, Literal, Self

import msgspec
import numpy as np
from msgspec import Meta

from fedbandit.learning.model import SegmentModel
from fedbandit.learning.planner import MAX_PLAN_OFFER_COUNT, NO_OFFER, SHARED_DECISION_BURST, Planner
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_DECISION_COUNT

MIN_ADVANCE_INTERVAL_S = 4.0
"""An evaluation is some 60 numpy calls, which would be half of a store's CPU time at one a second."""
URGENT_START_PROBABILITY = 0.25
"""A store evaluates sooner if its checkouts since the last evaluation start a plan with about this probability."""

_STORE = np.zeros(1, dtype=np.intp)


@dataclass(frozen=True, slots=True)
class SharingStatus:
    """Public facts about the store. None of them may depend on an outcome.

    Attributes:
        shared_counts: The unreleased shared decisions by offer ID, immature ones included.
        is_mature: Whether the outcome windows of all those decisions have closed.
        budget_left: The highest cost that a key without charges can pay, in nanoepsilon. 0 once a limit is reached.
        earliest_seal_s: Infinite while an increment is pending.
        keyless_budget_left: The same for checkouts without a key.
        min_cost: The store refuses a `Seal` that costs less.
        last_decision_s: The time of the latest unreleased shared decision.
        keyless_end_s: The time from which the increment takes no keyless decision. Infinite before the first.
        checkout_count: All checkouts of the store so far, whether or not they could contribute.
        checkouts_per_day: The coarse rate that an increment reports.
    """

    now_s: float
    shared_counts: Mapping[str, int]
    is_mature: bool
    budget_left: int
    earliest_seal_s: float
    view_age_s: float
    keyless_budget_left: int = 0
    min_cost: int = 2
    last_decision_s: float = -np.inf
    keyless_end_s: float = np.inf
    checkout_count: int = 0
    checkouts_per_day: int = 0


@dataclass(frozen=True, slots=True)
class Seal:
    """Release the shared decisions of `offer_ids`, and make all other unreleased ones local-only."""

    offer_ids: tuple[str, ...]
    count_cost: int
    sum_cost: int
    slot_id: int = 0


@dataclass(frozen=True, slots=True)
class Discard:
    """Make all unreleased shared decisions local-only. It costs no budget."""


class _SavedPlanner(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    offer_ids: Annotated[tuple[str, ...], Meta(max_length=MAX_PLAN_OFFER_COUNT)]
    is_maturing: bool
    shared_allowance: Annotated[float, Meta(le=SHARED_DECISION_BURST)]


class StorePlanner:
    """Not thread-safe. It shares nothing until `set_model` is called."""

    cost = 0
    """Of the present or next plan, in nanoepsilon. The store offers only checkouts whose account can pay it."""
    accepts_keyless = True

    def __init__(self, random_source: np.random.Generator, min_download_interval_s: float = 0.0) -> None:
        self._planner = Planner(1, random_source, min_download_interval_s)
        self._offers: tuple[Offer, ...] | None = None
        self._campaign_start_s = 0.0
        self._plan_offer_ids: tuple[str, ...] = ()
        self._queue: list[str] = []
        self._queued_count = 0
        self._checkout_count = 0
        self._counted_until_s = np.inf
        self._has_new_model = False
        self._start_probability = 0.0
        self._demanded_cost = 0

    def set_model(self, model: SegmentModel, catalogue: Catalogue) -> None:
        self._offers, self._has_new_model = catalogue.offers, True
        self._campaign_start_s = catalogue.campaign_start_s
        indexes = {offer.offer_id: index for index, offer in enumerate(catalogue.offers)}
        for slot, offer_id in enumerate(self._plan_offer_ids):
            self._planner.offers[0, slot] = indexes.get(offer_id, NO_OFFER)
        demand = model.get_demand([offer.number for offer in catalogue.offers])
        self._planner.set_demand(_STORE, demand, model.download_interval_s)
        self._start_probability, self._demanded_cost = demand.start_probability, demand.increment_cost
        self._clear_queue()

    def select_shared_offer(self) -> str | None:
        """Count one checkout that could contribute, and return the offer of its shared decision, if any."""
        self._checkout_count += 1
        return self._queue.pop() if self._queue else None

    def advance(self, status: SharingStatus) -> Seal | Discard | None:
        """Evaluate the trigger and plan the next checkouts. A `Seal` or a `Discard` ends the plan."""
        if not self._is_advance_due(status.now_s):
            return None
        self._has_new_model = False
        self._clear_queue()
        if self._offers is None:
            return None
        planner = self._planner
        self.cost = max(status.min_cost, min(self._demanded_cost, status.budget_left))
        planner.limit_plans(_STORE, self.cost, is_closed=status.now_s >= status.keyless_end_s)
        counts = [status.shared_counts.get(offer_id, 0) for offer_id in self._plan_offer_ids]
        planner.shared_counts[0, : len(counts)] = counts
        if not self._plan_offer_ids and any(status.shared_counts.values()):
            return Discard()
        view_age_s, budget_left = np.array([status.view_age_s]), np.array([min(status.budget_left, 2**62)])
        may_upload = np.array([status.now_s >= status.earliest_seal_s])
        is_active = np.array([offer.is_active(status.now_s) for offer in self._offers], dtype=np.bool_)
        sealing, discarding = planner.evaluate_triggers(
            np.array([status.is_mature]), may_upload, view_age_s, budget_left, is_active
        )
        if len(sealing) or len(discarding):
            offer_ids = tuple(offer_id for offer_id, count in zip(self._plan_offer_ids, counts, strict=True) if count)
            count_cost, sum_cost = planner.choose_costs(_STORE, budget_left)
            self.cancel_plan()
            return Seal(offer_ids, int(count_cost[0]), int(sum_cost[0])) if len(sealing) and offer_ids else Discard()

        elapsed_s = max(status.now_s - self._counted_until_s, 0.0)
        planner.add_checkouts(np.array([self._checkout_count]), elapsed_s, view_age_s, budget_left, is_active)
        self._checkout_count, self._counted_until_s = 0, status.now_s
        if planner.has_plan[0]:
            self._plan_offer_ids = self._plan_offer_ids or tuple(
                self._offers[index].offer_id for index in planner.offers[0] if index != NO_OFFER
            )
            allocation = planner.allocate_decisions(_STORE, np.array([MAX_DECISION_COUNT]), is_active)[0]
            for offer_id, count in zip(self._plan_offer_ids, allocation.tolist(), strict=False):
                self._queue[:0] = [offer_id] * count
            self._queued_count = len(self._queue)
        return None

    def cancel_plan(self) -> None:
        self._clear_queue()
        self._planner.end_plans(_STORE)
        self._plan_offer_ids = ()

    def draw_download_delay_s(self, now_s: float) -> float:
        """Return the time until the next download. Call it once after each download."""
        starts_s = (max(offer.start_s, self._campaign_start_s) for offer in self._offers or ())
        next_start_s = min((start_s for start_s in starts_s if start_s > now_s), default=np.inf)
        return float(self._planner.draw_download_delays_s(_STORE, next_start_s - now_s)[0])

    def dump(self) -> bytes:
        allowance = float(self._planner.shared_allowance[0]) - (self._queued_count - len(self._queue))
        return encode_message(_SavedPlanner(1, self._plan_offer_ids, bool(self._planner.is_maturing[0]), allowance))

    @classmethod
    def load(cls, data: bytes, random_source: np.random.Generator, min_download_interval_s: float = 0.0) -> Self:
        saved = decode_message(data, _SavedPlanner)
        restored = cls(random_source, min_download_interval_s)
        restored._plan_offer_ids = saved.offer_ids
        restored._planner.has_plan[0] = bool(saved.offer_ids)
        restored._planner.is_maturing[0] = saved.is_maturing and bool(saved.offer_ids)
        restored._planner.shared_allowance[0] = saved.shared_allowance
        return restored

    def _is_advance_due(self, now_s: float) -> bool:
        """At a launch every second costs regret, so a plan starts and ends without waiting for the interval."""
        if self._has_new_model or not 0 <= now_s - self._counted_until_s < MIN_ADVANCE_INTERVAL_S:
            return True
        if self._plan_offer_ids:
            return self._queued_count > 0 and not self._queue
        return self._checkout_count * self._start_probability >= URGENT_START_PROBABILITY

    def _clear_queue(self) -> None:
        """Charge the decisions that were taken from the queue to the allowance, and drop the others."""
        self._planner.shared_allowance[0] -= self._queued_count - len(self._queue)
        self._queue, self._queued_count = [], 0
