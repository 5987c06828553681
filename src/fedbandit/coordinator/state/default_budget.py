"""The budget of new stores."""

from collections import Counter

from fedbandit.coordinator.state.accounts import Budget
from fedbandit.coordinator.state.coordinator_state import CoordinatorState


def get_default_budget(state: CoordinatorState) -> Budget | None:
    """A chain from 0.3.0 or earlier has not recorded one, and uses that of most stores."""
    if state.default_budget is not None:
        return state.default_budget
    accounts = (account for account in state.accounts.settings if account.token_hash is not None)
    counts = Counter((each.period_limit, each.renewal_ms, each.max_increment_count) for each in accounts)
    return Budget(*counts.most_common(1)[0][0]) if counts else None
