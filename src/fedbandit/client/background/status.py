"""Collects `StoreStatus` from a running store."""

from fedbandit.client.background.components import Components
from fedbandit.client.results import StoreStatus
from fedbandit.privacy.budget import convert_to_epsilon


def build_status(store: Components, acknowledged_sequence: int, storage_error: str | None) -> StoreStatus:
    """Thread-safe. `acknowledged_sequence` is that of the view which decisions use."""
    pending = store.uploader.unanswered
    latest_sequence = store.uploader.acknowledged_sequence if pending is None else pending.sequence
    accountant, view = store.accountant, store.decider.view
    reached_limit, traffic = accountant.find_reached_limit(store.decider.plan_cost), store.decider.traffic
    decision_log = store.dependencies.decision_log
    timeline, terminals = store.timeline, store.dependencies.terminals
    errors = (
        storage_error or store.dependencies.journal.error,
        store.synchronizer.last_error,
        accountant.error,
        None if terminals is None or store.decider.unsealed_count else terminals.describe_missing_terminals(),
        None if view is None else view.model_error,
        store.dependencies.blocklist.error,
        *store.decider.describe_withholding(),
        None if decision_log is None else decision_log.error,
    )
    return StoreStatus(
        store_id=store.config.store_id,
        view_version=None if view is None else view.version,
        view_age_s=None if view is None else timeline.get_elapsed_s() - view.confirmed_s + timeline.missing_s,
        epsilon_spent=convert_to_epsilon(accountant.period_cost),
        epsilon_limit=convert_to_epsilon(accountant.period_limit),
        lifetime_epsilon=convert_to_epsilon(accountant.lifetime_customer_cost),
        lifetime_cost=accountant.lifetime_cost,
        period_cost=accountant.period_cost,
        period_limit=accountant.period_limit,
        remaining_cost=accountant.keyless_budget_left,
        is_budget_exhausted=store.is_budget_exhausted(),
        reached_limit=reached_limit,
        pending_sequence=latest_sequence if latest_sequence > acknowledged_sequence else None,
        acknowledged_sequence=acknowledged_sequence,
        decision_count=traffic.checkout_count,
        shared_decision_count=traffic.shared_decision_count,
        keyless_shared_decision_count=traffic.keyless_shared_decision_count,
        unreleased_decision_count=store.decider.unsealed_count,
        late_redemption_count=store.decider.late_redemption_count,
        last_error="; ".join(filter(None, errors)) or None,
        storage_error=storage_error,
    )
