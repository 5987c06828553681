"""Computes one store's quotas from the rounds. It takes a few vector operations for each round that the store lacks."""

import numpy as np

from fedbandit.coordinator.caps.records import WEIGHTS
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning.quotas import compute_offsets, compute_quotas, compute_ranks
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant
from fedbandit.protocol.view import KnownSections


def has_current_quotas(state: CoordinatorState, known: KnownSections) -> bool:
    return known.quota_cursor is None or known.quota_cursor >= (state.version.epoch, state.quotas.released_count)


def build_quota_grant(state: CoordinatorState, store_index: int, known: KnownSections) -> QuotaGrant | None:
    """Return None unless the request is from the store's holder, and that lacks a round."""
    quotas, holder, cursor = state.quotas, known.quota_holder, known.quota_cursor
    if holder is None or cursor is None or has_current_quotas(state, known):
        return None
    if not quotas.is_holder(store_index, holder.holder_id):
        return None
    received_count = cursor.round_count if cursor.epoch == state.version.epoch else 0
    received_count = max(received_count, quotas.forfeited_counts.get(store_index, 0))
    grant = QuotaGrant(QuotaCursor(state.version.epoch, quotas.released_count))
    byte_index, bit_index = divmod(store_index, 8)
    for each in quotas.rounds:
        if not received_count < each.number <= quotas.released_count or store_index >= len(each.rate_classes):
            continue
        rows, is_included = each.rows, [mask[byte_index] >> bit_index & 1 for mask in each.masks]
        if not any(is_included):
            continue
        if not all(is_included):
            rows = rows[np.array(is_included, bool)[rows["mask_index"]]]
        indexes = np.array([store_index], np.uint64)
        is_selected = compute_ranks(rows["offer_number"], indexes) <= rows["max_rank"]
        weights = WEIGHTS[each.rate_classes[store_index]] * is_selected
        counts = compute_quotas(rows["scales"].T, weights, compute_offsets(rows["seed"], indexes)).tolist()
        grant.offer_numbers.extend(rows["offer_number"].tolist())
        grant.print_counts.extend(counts[0])
        grant.redemption_counts.extend(counts[1])
        grant.granted_percents.extend(rows["percent"].tolist())
    return grant
