"""Computes one store's quotas from the rounds. It takes a few vector operations for each round that the store lacks."""

import numpy as np

from fedbandit.coordinator.caps.records import MAX_ROUND_AGE_MS, QuotaState, Round
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant
from fedbandit.protocol.view import KnownSections


def has_current_quotas(state: CoordinatorState, known: KnownSections) -> bool:
    return known.quota_cursor is None or known.quota_cursor >= (state.version.epoch, state.quotas.released_count)


def report_newer_generation(state: CoordinatorState, store_index: int, known: KnownSections) -> QuotaGrant | None:
    """Return None unless a later state of the same holder has had leases, which the request's state cannot know."""
    if (holder := known.quota_holder) is None or known.quota_cursor is None:
        return None
    sources = (
        each
        for each in (*state.quotas.earlier_states.values(), state.quotas)
        if each.is_holder(store_index, holder.holder_id)
    )
    generation = max((each.generations.get(store_index, 0) for each in sources), default=0)
    return QuotaGrant(known.quota_cursor, generation=generation) if generation > holder.generation > 0 else None


def build_quota_grant(state: CoordinatorState, store_index: int, known: KnownSections) -> QuotaGrant | None:
    """Return None unless the request is from the store's holder, and that lacks a round."""
    quotas, holder, cursor = state.quotas, known.quota_holder, known.quota_cursor
    if holder is None or cursor is None or has_current_quotas(state, known):
        return None
    if not quotas.is_holder(store_index, holder.holder_id):
        return None
    grant = QuotaGrant(QuotaCursor(state.version.epoch, quotas.released_count))
    for epoch, source in (*quotas.earlier_states.items(), (state.version.epoch, quotas)):
        if epoch < cursor.epoch:
            continue
        received_count = cursor.round_count if cursor.epoch == epoch else 0
        for each in source.list_owned_rounds(store_index, holder.holder_id, received_count):
            _add_round(state, grant, source, each, store_index)
    return grant


def _add_round(state: CoordinatorState, grant: QuotaGrant, source: QuotaState, added: Round, store_index: int) -> None:
    details, is_earlier = source.round_details.get(added.number), source is not state.quotas
    if is_earlier and (details is None or details.time_ms < state.time_ms - MAX_ROUND_AGE_MS):
        return  # The lost history can have archived its offers, and given them new budgets.
    if (quotas := added.compute_store_quotas(store_index)) is None:
        return
    is_included, counts = quotas
    rows = added.rows
    grant.offer_numbers.extend(rows["offer_number"][is_included].tolist())
    grant.print_counts.extend(counts[0].tolist())
    grant.redemption_counts.extend(counts[1].tolist())
    grant.granted_percents.extend(rows["percent"][is_included].tolist())
    if state.cluster_version < 6:
        return
    totals = np.zeros(len(rows), np.int64) if details is None else np.frombuffer(details.print_totals, "<i8")
    grant.end_totals.extend(totals[is_included].tolist())
    if state.recovery is not None:  # Only a round of this epoch can repeat a lost one.
        start_totals = totals if is_earlier or details is None else totals - rows["counts"][:, 0]
        grant.start_totals.extend(start_totals[is_included].tolist())
