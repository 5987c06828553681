"""How far each row counts, so that `FAULTY_SHARE` of the stores get little more than that share of the influence.

Honest stores report where the lottery of `view.demand` sends them, so their draws crowd below the demand's probability.
Other draws are uniform, and a minority cannot make them dense. A slot's panel then shows which times, waits, run
lengths and costs the demand asked for, so no past demand is needed.
"""

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IndexArray, IntArray
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, ChainDescription, EvidenceTable
from fedbandit.learning.view import demand as lottery
from fedbandit.protocol.clock import DAY_S, HOUR_S

_MIN_SURPRISE = 13.0
"""The logarithm of about the number of slot IDs in a month, among which faulty stores can choose."""
DECAY_POWER = 6
_WAIT_RESOLUTION_S = 1.0


def number_groups(*columns: IndexArray) -> tuple[IndexArray, IndexArray]:
    """Return each row's group of equal non-negative values, and one row of each group."""
    keys = np.ravel_multi_index(columns, [int(column.max(initial=0)) + 1 for column in columns])
    unique_keys, groups = np.unique(keys, return_inverse=True)
    members = np.empty(len(unique_keys), np.intp)
    members[groups] = np.arange(len(groups))
    return groups, members


def compute_trust(rows: EvidenceTable, offers: IndexArray, chain: ChainDescription) -> tuple[FloatArray, FloatArray]:
    """Return weights from 0 to 1, judged from public fields alone, and the rows' times within their panel's range.

    `rows` must hold all rows of the slots in it, and `offers` indexes their offers.
    """
    is_single, slot_ids, times_s = rows["store_index"] != COHORT_STORE_INDEX, rows["slot_id"], rows["time_s"].copy()
    trust = 1.0 - is_single
    if len(unassigned := np.flatnonzero(is_single & (slot_ids == 0))):
        trust[unassigned] = _weigh_unassigned_rows(rows[unassigned], offers[unassigned], chain.store_count)
    start_s, end_s = lottery.get_slot_spans_s(slot_ids)
    is_in_slot = (start_s - HOUR_S <= times_s) & (times_s <= 2 * end_s - start_s + DAY_S)
    is_valid_slot = (slot_ids > 0) & (slot_ids % 2**lottery.MIN_SLOT_EXPONENT == 0)
    if len(assigned := np.flatnonzero(is_single & is_valid_slot & is_in_slot)):
        trust[assigned], times_s[assigned] = _weigh_assigned_rows(rows[assigned], offers[assigned], chain)
    return trust, times_s


def _weigh_assigned_rows(
    rows: EvidenceTable, offers: IndexArray, chain: ChainDescription
) -> tuple[FloatArray, FloatArray]:
    slot_ids, slots = np.unique(rows["slot_id"], return_inverse=True)
    members, member_rows = number_groups(slots, rows["store_index"])
    member_slots, keys = slots[member_rows], chain.store_keys[rows["store_index"]]
    draws = lottery.draw_panel_numbers(keys[member_rows], slot_ids[member_slots])
    member_weight, faulty_share = _weigh_panel_members(member_slots, draws, chain.store_count)
    panel_size = np.bincount(member_slots, member_weight) + 1e-9

    runs, _ = number_groups(members, offers)
    weight = 1 / np.bincount(runs)[runs]
    run_counts, votes = np.bincount(members, weight)[members], (member_weight / np.bincount(members))[members]
    # Information grows at most with the square of each. A short plan is no fault, but wide noise could hide others'.
    for values, has_lower_limit in (
        (run_counts.astype(float), False),
        (rows["decision_count"], False),
        (rows["sum_cost"], True),
        (rows["count_cost"], True),
        (rows["wait_s"] + _WAIT_RESOLUTION_S, True),
    ):
        lower, upper = _find_honest_range(slots, values, votes, faulty_share)
        ratio = np.minimum(upper / values, values / lower) if has_lower_limit else upper / values
        weight *= np.minimum(constants.PANEL_RANGE_SLACK * ratio, 1.0) ** 2
    weight *= member_weight[members]

    cells, _ = number_groups(slots, offers)
    offer_draws = lottery.draw_offer_numbers(keys, rows["slot_id"], rows["offer_number"])
    serving_count = panel_size[slots] * _compute_serving_shares(rows["offer_number"], chain)
    trust = weight
    for _ in range(2):  # Rows that fail the first pass do not make their offer look frequent in the second.
        frequency = np.bincount(cells, trust)[cells] / serving_count
        trust = weight * np.minimum(constants.OFFER_DRAW_SLACK * frequency / offer_draws, 1.0) ** DECAY_POWER
    # Faulty stores can all claim the latest time, so several times as many honest ones are moved there with them.
    first_s, last_s = _find_honest_range(slots, rows["time_s"], votes, faulty_share)
    _, earlier_s = _find_honest_range(slots, rows["time_s"], votes, np.minimum(6 * faulty_share, 0.5))
    return trust, np.clip(rows["time_s"], first_s, np.maximum(earlier_s, last_s - HOUR_S / 2))


def _weigh_panel_members(slots: IndexArray, draws: FloatArray, store_count: int) -> tuple[FloatArray, FloatArray]:
    """Return each member's weight, and the share of each slot's panel that may be faulty.

    The density is the share of the stores up to a draw that answered. The panel ends where it falls below
    `MIN_PANEL_DENSITY`.
    """
    order = np.argsort(slots + draws)
    slots, expected_count = slots[order], draws[order] * store_count
    starts = np.flatnonzero(np.diff(slots, prepend=-1))
    rank = np.arange(1, len(slots) + 1) - starts[slots]
    gain = rank - constants.MIN_PANEL_DENSITY * expected_count
    size = np.maximum.reduceat(rank * (gain == np.maximum.reduceat(gain, starts)[slots]), starts)
    faulty_count = constants.FAULTY_SHARE * expected_count[starts + size - 1]
    # A Chernoff bound on the log probability that faulty stores alone have so many low draws.
    ratio = np.maximum(size / faulty_count, 1.0)
    is_proven = (size * (np.log(ratio) - 1 + 1 / ratio) > _MIN_SURPRISE) | (size > count_faulty_stores(store_count))
    density = size / (expected_count[starts + size - 1] + 1)
    slot_weight = is_proven * np.clip(density / constants.MIN_PANEL_DENSITY - 1, 0.0, 1.0)
    weight = np.empty(len(slots))
    weight[order] = slot_weight[slots] * (rank <= size[slots])
    faulty_count = np.minimum(faulty_count + 3 * np.sqrt(faulty_count) + 0.5, count_faulty_stores(store_count))
    return weight, np.minimum(faulty_count / size, 0.5)


def _find_honest_range(
    slots: IndexArray, values: FloatArray, votes: FloatArray, faulty_share: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return, for each row, the range of its slot's `values` without the slot's `faulty_share` at either end.

    If nothing is left, as in a panel of two, the range is the lower value.
    """
    order = np.lexsort((values, slots))
    cumulative, ends = (votes[order] + 1e-6).cumsum(), np.bincount(slots).cumsum()
    totals = np.diff(cumulative[ends - 1], prepend=0.0)
    trimmed = faulty_share * totals + 1e-7
    lower = order[np.searchsorted(cumulative, cumulative[ends - 1] - totals + trimmed)]
    upper = order[np.searchsorted(cumulative, cumulative[ends - 1] - trimmed)]
    return np.minimum(values[lower], values[upper])[slots], values[upper][slots]


def _compute_serving_shares(offer_numbers: IntArray, chain: ChainDescription) -> FloatArray:
    """Return the share of the stores whose segment serves each offer."""
    numbers, indexes = np.unique(offer_numbers, return_inverse=True)
    counts = dict(zip(chain.segment_names, chain.segment_store_counts.tolist(), strict=False))
    segments = {offer.number: offer.segments for offer in chain.catalogue.offers}
    serving_counts = [sum(counts.get(name, 0) for name in segments[number]) for number in numbers.tolist()]
    return np.array([count / chain.store_count or 1.0 for count in serving_counts])[indexes]


def count_faulty_stores(store_count: int) -> int:
    return max(int(constants.FAULTY_SHARE * store_count), 1)


def _weigh_unassigned_rows(rows: EvidenceTable, offers: IndexArray, store_count: int) -> FloatArray:
    """Stores of an earlier release know no lottery. Their rows count as far as many stores send them on one day."""
    days, hours = np.divmod(((rows["time_s"] - rows["time_s"].min()) // HOUR_S).astype(np.intp), 24)
    _, members = number_groups(days, rows["store_index"])
    store_share = np.maximum(np.bincount(days[members]) - count_faulty_stores(store_count), 0)[days] / store_count
    runs, _ = number_groups(days, rows["store_index"], offers)
    weight = 1 / np.bincount(runs)[runs]
    cells, _ = number_groups(days, hours, offers)
    limit = constants.UNASSIGNED_ROW_COUNT * store_share
    return np.asarray(weight * np.minimum(limit / np.bincount(cells, weight)[cells], 1.0))
