"""What `StoreClient.get_status` returns."""

import msgspec

from fedbandit.protocol.view import ViewVersion


class StoreStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Costs are in nanorho. No field depends on an outcome. docs/client.md describes each one."""

    store_id: str
    view_version: ViewVersion | None
    view_age_s: float | None
    epsilon_spent: float
    epsilon_limit: float
    lifetime_epsilon: float
    delta: float
    lifetime_cost: int
    period_cost: int
    period_limit: int
    remaining_cost: int
    is_budget_exhausted: bool
    pending_sequence: int | None
    acknowledged_sequence: int
    decision_count: int
    shared_decision_count: int
    unreleased_decision_count: int
    last_error: str | None
    storage_error: str | None
