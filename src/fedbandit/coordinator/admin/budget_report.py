"""How much privacy budget the chain has left, and when it runs out.

A store often spends much of its budget on one increment, so only the chain's spending has a rate to extrapolate.
The forecast and the fraction left omit the stores that cannot spend: those of a holdout, and those that are not
connected. If no store can spend, the fraction is that of all stores.
"""

import math
from collections import Counter
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedbandit.coordinator.admin.schema import BudgetSummary
from fedbandit.coordinator.estimates.store_table import CONNECTED_MS
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.uploads import HOUR_MS, SPENDING_HOUR_COUNT
from fedbandit.protocol.limits import MAX_TIME_S

BUDGET_LEFT_LIMITS = {"under_1%": 0.01, "1%_to_25%": 0.25, "25%_to_50%": 0.5, "50%_to_75%": 0.75, "over_75%": math.inf}
_LIMITS = list(BUDGET_LEFT_LIMITS.values())


class BudgetTally:
    def __init__(self, state: CoordinatorState) -> None:
        self._state = state
        self._cost_per_ms = _compute_cost_per_ms(state)
        self._counts = np.zeros(len(_LIMITS), np.int64)
        self._limit_sum = self._left_sum = self._sharing_limit_sum = self._spendable_sum = 0.0
        self._sharing_counts = np.zeros_like(self._counts)
        self._renewal_schedules: Counter[tuple[int, int]] = Counter()
        self._unrenewed_count = self._unreported_count = 0

    def add_accounts(self, accounts: Sequence[Account]) -> None:
        left_fractions = np.array(list(map(self._state.compute_left_fraction, accounts)))
        limits = np.array([account.period_limit for account in accounts], np.float64)
        self._counts += count_in_ranges(left_fractions, _LIMITS)
        self._limit_sum += float(limits.sum())
        self._left_sum += float(left_fractions @ limits)
        is_sharing = np.array(list(map(self._is_sharing, accounts)), bool)
        self._sharing_counts += count_in_ranges(left_fractions[is_sharing], _LIMITS)
        self._sharing_limit_sum += float(limits @ is_sharing)
        self._spendable_sum += float(left_fractions @ (limits * is_sharing))
        for account in accounts:
            own_budget = self._state.get_own_budget(account.store_id)
            self._unreported_count += own_budget is None
            if own_budget is not None and not own_budget.permits_period(account.renewal_ms):
                self._unrenewed_count += 1
            elif account.renewal_ms:
                self._renewal_schedules[account.renewal_ms, account.period_origin_ms] += 1

    def build_summary(self) -> BudgetSummary:
        state, renewal_s = self._state, self._find_renewal_s()
        is_spending = self._cost_per_ms > 0 and self._sharing_counts.any()
        duration_ms = self._spendable_sum / self._cost_per_ms if is_spending else math.inf
        is_exhausted = sum(self._sharing_counts) == self._sharing_counts[0] > 0
        exhaustion_s = (state.time_ms + (0 if is_exhausted else duration_ms)) / 1000
        chain_fraction = self._left_sum / self._limit_sum if self._limit_sum else 1.0
        return BudgetSummary(
            left_fraction=self._spendable_sum / self._sharing_limit_sum if self._sharing_limit_sum else chain_fraction,
            store_counts_by_left=dict(zip(BUDGET_LEFT_LIMITS, self._counts.tolist(), strict=True)),
            exhaustion_s=exhaustion_s if exhaustion_s < (renewal_s or MAX_TIME_S) else None,
            renewal_s=renewal_s,
            unrenewed_count=self._unrenewed_count,
            unreported_count=self._unreported_count,
        )

    def _is_sharing(self, account: Account) -> bool:
        """Before the chain's first contact, every store is expected to connect."""
        state = self._state
        contact = state.contacts.get(account.store_id)
        is_connected = not state.contacts if contact is None else contact.time_ms + CONNECTED_MS >= state.time_ms
        return is_connected and not account.is_holdout

    def _find_renewal_s(self) -> float | None:
        """Return the time by which more than half of the stores have renewed."""
        ends = sorted((self._state.get_period_end_ms(*each), count) for each, count in self._renewal_schedules.items())
        renewed_count = 0
        for end_ms, count in ends:
            renewed_count += count
            if 2 * renewed_count > self._counts.sum():
                return end_ms / 1000
        return None


def count_in_ranges(values: ArrayLike, upper_limits: Sequence[float]) -> NDArray[np.int64]:
    """Each range excludes its upper limit."""
    return np.bincount(np.searchsorted(upper_limits, np.asarray(values), "right"), minlength=len(upper_limits))


def _compute_cost_per_ms(state: CoordinatorState) -> float:
    """Return the chain's spending over the last day, or since its creation."""
    age_ms = state.time_ms - state.created_ms
    first_hour = max(0, age_ms // HOUR_MS - SPENDING_HOUR_COUNT + 1)
    cost = sum(cost for hour, cost in state.granted_cost_by_hour.items() if hour >= first_hour)
    return max(0, cost) / max(1, age_ms - first_hour * HOUR_MS)
