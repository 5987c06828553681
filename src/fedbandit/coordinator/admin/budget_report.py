"""How much privacy budget the chain has left, and when it runs out.

A store often spends much of its budget on one increment, so only the chain's spending has a rate to extrapolate.
"""

import bisect
import math

import numpy as np

from fedbandit.coordinator.accounts import Account
from fedbandit.coordinator.admin.schema import BudgetSummary
from fedbandit.coordinator.evidence import EVIDENCE_ROW_DTYPE, MAX_EVIDENCE_ROW_COUNT
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.protocol.limits import MAX_TIME_S

SPENDING_WINDOW_MS = 86_400_000
BUDGET_LEFT_LIMITS = {"under_1%": 0.01, "1%_to_25%": 0.25, "25%_to_50%": 0.5, "50%_to_75%": 0.75, "over_75%": math.inf}
_LIMITS = list(BUDGET_LEFT_LIMITS.values())


class BudgetTally:
    def __init__(self, state: CoordinatorState) -> None:
        self._state = state
        self._cost_per_ms = _compute_cost_per_ms(state)
        self._counts = [0] * len(_LIMITS)
        self._limit_sum = self._left_sum = 0
        self._renewals_ms: set[int | None] = set()

    def add_account(self, account: Account) -> None:
        is_current_period = account.period_index == self._state.get_period_index(account.renewal_ms)
        left = max(0, account.period_limit - account.period_cost) if is_current_period else account.period_limit
        self._counts[bisect.bisect(_LIMITS, left / (account.period_limit or 1))] += 1
        self._limit_sum += account.period_limit
        self._left_sum += left
        self._renewals_ms.add(account.renewal_ms)

    def build_summary(self) -> BudgetSummary:
        state = self._state
        renewal_s = min((state.get_period_end_ms(each) / 1000 for each in self._renewals_ms if each), default=None)
        duration_ms = self._left_sum / self._cost_per_ms if self._cost_per_ms else math.inf
        is_exhausted = sum(self._counts) == self._counts[0] > 0
        exhaustion_s = (state.time_ms + (0 if is_exhausted else duration_ms)) / 1000
        return BudgetSummary(
            left_fraction=self._left_sum / self._limit_sum if self._limit_sum else 1.0,
            store_counts_by_left=dict(zip(BUDGET_LEFT_LIMITS, self._counts, strict=True)),
            exhaustion_s=exhaustion_s if exhaustion_s < (renewal_s or MAX_TIME_S) else None,
            renewal_s=renewal_s,
        )


def _compute_cost_per_ms(state: CoordinatorState) -> float:
    """Return the chain's spending over the last day, or over as much of it as the evidence table covers."""
    rows = np.frombuffer(state.evidence, EVIDENCE_ROW_DTYPE)
    start_ms = max(state.time_ms - SPENDING_WINDOW_MS, state.created_ms)
    if len(rows) == MAX_EVIDENCE_ROW_COUNT:
        start_ms = max(start_ms, int(rows["time_ms"][0]))
    is_first_row = np.ones(len(rows), dtype=bool)  # An increment has one row for each offer, and one cost.
    is_first_row[1:] = (np.diff(rows["store_index"]) != 0) | (np.diff(rows["sequence"]) != 0)
    is_counted = is_first_row & (rows["time_ms"] >= start_ms)
    cost = sum(float(rows[name][is_counted].sum(dtype=float)) for name in ("count_cost", "sum_cost"))
    return cost / max(1, state.time_ms - start_ms)
