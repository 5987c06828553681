"""P3: a spent budget is reported, and uploads are refused, exactly when what is left cannot pay."""

import bisect
import itertools
from collections.abc import Iterator

from fedbandit.protocol.messages import ReserveRequest
from fedbandit.protocol.refusals import RefusalCode
from tests.faults.checkers.privacy import compute_cost_limit
from tests.faults.history import History, ProcessRecord
from tests.faults.planner import MAX_INCREMENT_COST, has_customer_keys

MIN_INCREMENT_COST = 50_000_000
"""Or a tenth of the store's own limit, if that is less."""


def check_exhaustion_is_reported(history: History) -> Iterator[str]:
    """At every decision, `is_budget_exhausted` says whether less is left than the least cost of an increment."""
    for processes in history.lineages.values():
        store = history.stores[processes[0].header.store_id]
        if store.store_id in history.copied_store_ids:
            continue
        if has_customer_keys(store.store_id):
            if any(decision.is_budget_exhausted for process in processes for decision in process.decisions):
                yield f"{store.store_id} reported an exhausted budget although it has new customer keys"
        elif store.renew_every_days is None:
            limit = compute_cost_limit(min(store.store_epsilon, store.coordinator_epsilon))
            min_cost = min(MIN_INCREMENT_COST, compute_cost_limit(store.store_epsilon) // 10)
            yield from itertools.islice(_find_wrong_flags(processes, limit, min_cost), 1)


def check_budget_refusals_are_justified(history: History) -> Iterator[str]:
    """A reservation is refused for its cost only if the ledger cannot pay for it."""
    for exchange in history.exchanges:
        if exchange.refusal_code is RefusalCode.BUDGET_EXHAUSTED:
            ledger = exchange.reply.ledger
            cost = exchange.request.cost + ledger.period_cost * exchange.request.has_keyless
            if cost <= ledger.period_limit and ledger.period_increment_count < ledger.max_increment_count:
                yield f"{exchange} was refused although its cost was within the limit"


def _find_wrong_flags(processes: list[ProcessRecord], limit: int, min_cost: int) -> Iterator[str]:
    """The store has paid for every increment that it had reserved, and for at most one more, which it had sealed."""
    reservations = {}
    for exchange in (exchange for process in processes for exchange in process.exchanges):
        if isinstance(exchange.request, ReserveRequest):
            reservations.setdefault(exchange.request.sequence, exchange)
    times_s = [exchange.sent.time_s for exchange in reservations.values()]
    costs = [*(exchange.request.cost for exchange in reservations.values()), MAX_INCREMENT_COST]
    spent_costs = [0, *itertools.accumulate(costs)]
    for process in processes:
        for decision in process.decisions:
            max_left = limit - spent_costs[bisect.bisect(times_s, decision.status_time_s)]
            min_left = limit - spent_costs[bisect.bisect(times_s, decision.time_s) + 1]
            if decision.status_view_version is None:
                continue  # The store does not know the coordinator's limit yet.
            if min_left >= min_cost if decision.is_budget_exhausted else max_left < min_cost:
                yield (
                    f"{process.header.store_id} reported is_budget_exhausted={decision.is_budget_exhausted} at "
                    f"{decision.time_s:.3f}, with {min_left} to {max_left} nanoepsilon left and {min_cost} needed"
                )
