"""How far each row counts, judged from public fields alone.

Invariant: stores that choose when and what to report get about their share of the chain in total weight, at every time
and for every offer. Honest stores report where the lottery of `view.demand` sends them, so their draws crowd below
the demand's probability. Other draws are uniform, and a minority cannot make them dense. No past demand is needed.
"""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, sum_by_index
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, ChainDescription, EvidenceTable
from fedbandit.learning.view import demand as lottery
from fedbandit.protocol.clock import DAY_S, HOUR_S


def number_groups(*columns: IndexArray) -> tuple[IndexArray, IndexArray]:
    """Return each row's group of equal non-negative values, and one row of each group."""
    keys = np.ravel_multi_index(columns, [int(column.max(initial=0)) + 1 for column in columns])
    unique_keys, groups = np.unique(keys, return_inverse=True)
    members = np.empty(len(unique_keys), np.intp)
    members[groups] = np.arange(len(groups))
    return groups, members


def compute_trust(rows: EvidenceTable, offers: IndexArray, chain: ChainDescription) -> FloatArray:
    """Return weights from 0 to 1. `rows` must hold all rows of the slots in it, and `offers` indexes their offers."""
    trust = np.ones(len(rows))
    is_single = rows["store_index"] != COHORT_STORE_INDEX
    if is_single.any():
        rows, offers = rows[is_single], offers[is_single]
        assigned = _weigh_assigned_rows(rows, offers, chain)
        trust[is_single] = assigned + _weigh_unassigned_rows(rows, offers, 1 - assigned, chain.store_count)
    return trust


def _weigh_assigned_rows(rows: EvidenceTable, offers: IndexArray, chain: ChainDescription) -> FloatArray:
    slot_ids, slots = np.unique(rows["slot_id"], return_inverse=True)
    members, member_rows = number_groups(slots, rows["store_index"])
    member_slots, keys = slots[member_rows], chain.store_keys[rows["store_index"]]
    draws = lottery.draw_panel_numbers(keys[member_rows], slot_ids[member_slots])
    member_weight = _weigh_panel_members(member_slots, draws, chain.store_count)
    weight = member_weight[members]

    start_s, end_s = lottery.get_slot_spans_s(rows["slot_id"])
    weight *= (
        (rows["slot_id"] > 0) & (start_s - HOUR_S <= rows["time_s"]) & (rows["time_s"] <= 2 * end_s - start_s + DAY_S)
    )
    runs, _ = number_groups(members, offers)
    weight /= np.bincount(runs)[runs]
    cells = slots * (offers.max() + 1) + offers
    frequency = np.bincount(cells, weight)[cells] / np.maximum(np.bincount(member_slots, member_weight), 1e-9)[slots]
    offer_draws = lottery.draw_offer_numbers(keys, rows["slot_id"], rows["offer_number"])
    return np.asarray(weight * np.minimum(constants.OFFER_DRAW_SLACK * frequency / offer_draws, 1.0) ** 4)


def _weigh_panel_members(slots: IndexArray, draws: FloatArray, store_count: int) -> FloatArray:
    """A member's density is the share of the stores with a draw up to its own that have answered."""
    order = np.argsort(slots + draws)
    slots, expected_count = slots[order], draws[order] * store_count
    starts = np.flatnonzero(np.diff(slots, prepend=-1))
    rank = np.arange(1, len(slots) + 1) - starts[slots]
    honest_rank = rank - np.minimum(2 * np.sqrt(rank), constants.FAULTY_SHARE * store_count)
    peak_density = np.maximum.reduceat(honest_rank / (expected_count + np.sqrt(expected_count) + 1), starts)[slots]
    slot_weight = np.clip((peak_density - constants.FAULTY_SHARE) / constants.MIN_PANEL_DENSITY, 0.0, 1.0) ** 2
    weight = np.empty(len(slots))
    weight[order] = slot_weight * np.minimum((rank + 1) / expected_count / np.maximum(0.6 * peak_density, 1e-9), 1) ** 4
    return weight


def _weigh_unassigned_rows(rows: EvidenceTable, offers: IndexArray, weight: FloatArray, store_count: int) -> FloatArray:
    """Stores of an earlier release know no lottery. Their rows count as far as many stores send them on one day."""
    is_unassigned = rows["slot_id"] == 0
    result = np.zeros(len(rows))
    if is_unassigned.any():
        rows, offers, weight = rows[is_unassigned], offers[is_unassigned], weight[is_unassigned]
        hours = ((rows["time_s"] - rows["time_s"].min()) // HOUR_S).astype(np.intp)
        _, members = number_groups(hours // 24, rows["store_index"])
        store_share = np.bincount(hours[members] // 24)[hours // 24] / store_count
        runs, _ = number_groups(hours // 24, rows["store_index"], offers)
        weight = weight / np.bincount(runs)[runs]
        cells, _ = number_groups(hours, offers)
        limit = constants.UNASSIGNED_ROW_COUNT * store_share
        result[is_unassigned] = weight * np.minimum(limit / sum_by_index(cells, weight, cells.max() + 1)[cells], 1.0)
    return result
