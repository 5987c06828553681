"""Planners that seal several increments per second, and mark each with the shared decisions that it holds.

Invariant: a plan's ID is stored in the state directory before its first decision, so backups and clones carry the ID
along with the decisions. It is the increment's `slot_id`, so two different increments with equal `slot_id` contain the
same decisions. At a store with customer keys, each kind of customer gets an offer of its own, so the public decision
counts show whose checkouts an increment holds.
"""

import itertools
import math
import os
import random
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import ClassVar

import numpy as np

from fedbandit.learning.store.planner import Discard, Seal, SharingStatus, StorePlanner
from fedbandit.learning.store.sharing import MAX_KEYLESS_SPAN_S
from fedbandit.learning.view.demand import Demand
from fedbandit.learning.view.model import SegmentModel

BASE_COST = 41_000_000
"""In nanoepsilon. The noise has a standard deviation of 34."""
MAX_INCREMENT_COST = 5 * BASE_COST
"""The last increment of a budget costs less than two ordinary ones."""
MAX_PLAN_OFFER_COUNT = 3
MAX_DECISIONS_PER_OFFER = 2
KEYED_STORE_SUFFIX = "-keyed"
REGULAR_KEY = "regular"
REGULAR_OFFER_ID, KEYLESS_OFFER_ID, ONE_TIME_OFFER_ID = "offer-00", "offer-02", "offer-03"
MARKER_OFFER_IDS = (REGULAR_OFFER_ID, KEYLESS_OFFER_ID, ONE_TIME_OFFER_ID)


def has_customer_keys(store_id: str) -> bool:
    return store_id.endswith(KEYED_STORE_SUFFIX)


class Customers:
    """The checkouts of one store. With keys, a regular makes every third."""

    def __init__(self, store_id: str) -> None:
        self.has_keys = has_customer_keys(store_id)
        self._offer_ids = itertools.cycle(MARKER_OFFER_IDS)
        self.offer_id = KEYLESS_OFFER_ID
        """The one that marks the current customer."""

    def draw_key(self) -> str | None:
        if self.has_keys:
            self.offer_id = next(self._offer_ids)
        return {REGULAR_OFFER_ID: REGULAR_KEY, ONE_TIME_OFFER_ID: os.urandom(8).hex()}.get(self.offer_id)


class PlanIdFile:
    """The planner runs under the decider's lock, where a read from a busy disk would stall decisions for seconds."""

    _write_intervals_s: ClassVar[deque[tuple[float, float]]] = deque(maxlen=16)

    def __init__(self, state_directory: Path, create_plan_id: Callable[[], int], must_survive_power_loss: bool) -> None:
        self._path, self._create_plan_id = state_directory / "plan-id", create_plan_id
        self._open_flags = os.O_WRONLY | os.O_CREAT | (os.O_DSYNC if must_survive_power_loss else 0)
        self.plan_id = int.from_bytes(self._path.read_bytes()) if self._path.exists() else 0

    def write_new_id(self) -> None:
        start_s = time.time()
        descriptor, self.plan_id = os.open(self._path, self._open_flags), self._create_plan_id()
        os.write(descriptor, self.plan_id.to_bytes(8))
        os.close(descriptor)
        self._write_intervals_s.append((start_s, time.time()))

    @classmethod
    def sum_write_durations_s(cls, since_s: float) -> float:
        """Of this process's writes that ended after `since_s`."""
        return sum(end_s - start_s for start_s, end_s in list(cls._write_intervals_s) if end_s > since_s)


class ProductPlanner(StorePlanner):
    """The product's planner, with its saved state, under a constant demand for short plans of a low cost."""

    def __init__(
        self,
        *arguments,
        customers: Customers,
        plan_id: PlanIdFile,
        may_plan: Callable[[], bool],
        download_interval_s: float,
        wait_s: float,
    ) -> None:
        super().__init__(*arguments)
        self._customers, self._wait_s = customers, wait_s
        self._plan_file, self._may_plan, self._download_interval_s = plan_id, may_plan, download_interval_s

    def set_model(self, model, catalogue) -> None:
        numbers = np.sort([offer.number for offer in catalogue.offers])
        ones = np.ones(len(numbers))
        weights, run_lengths = ones, MAX_DECISIONS_PER_OFFER * ones
        if self._customers.has_keys:
            marker_numbers = [offer.number for offer in catalogue.offers if offer.offer_id in MARKER_OFFER_IDS]
            weights, run_lengths = ones * np.isin(numbers, marker_numbers), ones
        demand = Demand(1.0, 1.0, 0, MAX_PLAN_OFFER_COUNT, 600.0, weights, run_lengths, self._wait_s * ones)
        super().set_model(SegmentModel(numbers, None, (demand,), self._download_interval_s), catalogue)

    def select_shared_offer(self) -> str | None:
        if self._customers.has_keys:
            if self._customers.offer_id not in self._queue:
                return None
            self._queue.sort(key=lambda offer_id: offer_id == self._customers.offer_id)
        return super().select_shared_offer()

    def advance(self, status: SharingStatus) -> Seal | Discard | None:
        budgets = {name: min(getattr(status, name), 2 * BASE_COST) for name in ("budget_left", "keyless_budget_left")}
        action = super().advance(replace(status, view_age_s=0.0, **budgets))
        return replace(action, slot_id=self._plan_file.plan_id) if isinstance(action, Seal) else action

    def draw_download_delay_s(self, now_s: float) -> float:
        return self._download_interval_s

    def _start_plan(self, status: SharingStatus) -> None:
        if self._may_plan():
            self._plan_file.write_new_id()
            super()._start_plan(status)


class EagerPlanner(StorePlanner):
    def __init__(
        self,
        offer_ids: Sequence[str],
        state_directory: Path,
        random_source: random.Random,
        *,
        customers: Customers,
        create_plan_id: Callable[[], int],
        may_plan: Callable[[], bool],
        download_interval_s: float,
        wait_s: float,
        must_survive_power_loss: bool = False,
    ) -> None:
        super().__init__(np.random.default_rng(0))
        self._offer_ids = offer_ids
        self._customers, self._wait_s = customers, wait_s
        self._plan_file = PlanIdFile(state_directory, create_plan_id, must_survive_power_loss)
        self._random = random_source
        self._may_plan = may_plan
        self._download_interval_s = download_interval_s
        self._planned_offer_ids: list[str] = []
        self._is_plan_due = False

    def select_shared_offer(self) -> str | None:
        if self._is_plan_due and self._may_plan():
            self._start_plan()
        if not self._customers.has_keys:
            return self._planned_offer_ids.pop() if self._planned_offer_ids else None
        if (offer_id := self._customers.offer_id) not in self._planned_offer_ids:
            return None
        self._planned_offer_ids.remove(offer_id)
        if ONE_TIME_OFFER_ID not in self._planned_offer_ids:  # The other accounts may be spent.
            self._planned_offer_ids = []
        return offer_id

    def advance(self, status: SharingStatus) -> Seal | None:
        """Order seals after the budget is spent too: the client must refuse them."""
        idle_s = abs(status.now_s - status.last_decision_s)
        if MAX_KEYLESS_SPAN_S <= idle_s < math.inf:
            self._planned_offer_ids = []
        if self._planned_offer_ids:
            return None
        if not any(status.shared_counts.values()):
            self._is_plan_due = True
            return None
        if idle_s < self._wait_s or status.now_s < status.earliest_seal_s:
            return None
        count_cost = sum_cost = BASE_COST
        budget_left = status.budget_left if self._customers.has_keys else status.keyless_budget_left
        if 2 <= budget_left < 2 * (count_cost + sum_cost):  # The last increment spends all that is left.
            count_cost = min(count_cost, budget_left - 1)
            sum_cost = budget_left - count_cost
        self._is_plan_due = True
        return Seal(tuple(status.shared_counts), count_cost, sum_cost, self._plan_file.plan_id)

    def cancel_plan(self) -> None:
        self._planned_offer_ids, self._is_plan_due = [], True

    def set_model(self, *_) -> None:
        pass

    def draw_download_delay_s(self, *_) -> float:
        return self._download_interval_s * self._random.uniform(0.5, 1.5)

    def _start_plan(self) -> None:
        self._plan_file.write_new_id()
        offer_ids = self._random.sample(self._offer_ids, self._random.randint(1, MAX_PLAN_OFFER_COUNT))
        self._planned_offer_ids = offer_ids * self._random.randint(1, MAX_DECISIONS_PER_OFFER)
        if self._customers.has_keys:
            self._planned_offer_ids = list(MARKER_OFFER_IDS) * MAX_DECISIONS_PER_OFFER
        self._is_plan_due = False
