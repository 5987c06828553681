"""A planner that seals several increments per second, and marks each with the shared decisions that it holds.

Invariant: a plan's ID is stored in the state directory before its first decision, so backups and clones carry the ID
along with the decisions. The ID is added to the increment's `count_cost`. Two different increments with equal
`count_cost` therefore release the same decisions.
"""

import os
import random
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from fedbandit.learning.store.planner import Seal, SharingStatus, StorePlanner

BASE_COST = 41_000_000
"""In nanoepsilon. The noise has a standard deviation of 34."""
MAX_INCREMENT_COST = 5 * BASE_COST
"""The last increment of a budget costs less than two ordinary ones."""
MAX_PLAN_OFFER_COUNT = 3
MAX_DECISIONS_PER_OFFER = 2


class EagerPlanner(StorePlanner):
    def __init__(
        self,
        offer_ids: Sequence[str],
        state_directory: Path,
        random_source: random.Random,
        *,
        create_plan_id: Callable[[], int],
        may_plan: Callable[[], bool],
        download_interval_s: float,
        must_survive_power_loss: bool = False,
    ) -> None:
        super().__init__(np.random.default_rng(0))
        self._offer_ids = offer_ids
        self._plan_id_path = state_directory / "plan-id"
        self._open_flags = os.O_WRONLY | os.O_CREAT | (os.O_DSYNC if must_survive_power_loss else 0)
        self._random = random_source
        self._create_plan_id = create_plan_id
        self._may_plan = may_plan
        self._download_interval_s = download_interval_s
        self._planned_offer_ids: list[str] = []
        self._is_plan_due = False

    def select_shared_offer(self) -> str | None:
        if self._is_plan_due and self._may_plan():
            self._start_plan()
        return self._planned_offer_ids.pop() if self._planned_offer_ids else None

    def advance(self, status: SharingStatus) -> Seal | None:
        """Order seals after the budget is spent too: the client must refuse them."""
        if status.now_s >= status.keyless_end_s:
            self._planned_offer_ids = []
        if self._planned_offer_ids:
            return None
        if not any(status.shared_counts.values()):
            self._is_plan_due = True
            return None
        if not (status.is_mature and status.now_s >= status.earliest_seal_s):
            return None
        count_cost = BASE_COST + int.from_bytes(self._plan_id_path.read_bytes())
        sum_cost = BASE_COST
        budget_left = status.keyless_budget_left
        if 2 <= budget_left < 2 * (count_cost + sum_cost):  # The last increment spends all that is left.
            count_cost = min(count_cost, budget_left - 1)
            sum_cost = budget_left - count_cost
        self._is_plan_due = True
        return Seal(tuple(status.shared_counts), count_cost, sum_cost)

    def cancel_plan(self) -> None:
        self._planned_offer_ids, self._is_plan_due = [], True

    def set_model(self, *_) -> None:
        pass

    def draw_download_delay_s(self, *_) -> float:
        return self._download_interval_s * self._random.uniform(0.5, 1.5)

    def _start_plan(self) -> None:
        descriptor = os.open(self._plan_id_path, self._open_flags)
        os.write(descriptor, self._create_plan_id().to_bytes(8))
        os.close(descriptor)
        offer_ids = self._random.sample(self._offer_ids, self._random.randint(1, MAX_PLAN_OFFER_COUNT))
        self._planned_offer_ids = offer_ids * self._random.randint(1, MAX_DECISIONS_PER_OFFER)
        self._is_plan_due = False
