"""How far each row counts, so that `FAULTY_SHARE` of the stores get little more than that share of the influence.

Honest stores report where the lottery of `view.demand` sends them, so their draws crowd below the demand's probability.
Other draws are uniform, and a minority cannot make them dense. A slot's panel then shows which times, waits, run
lengths and costs the demand asked for, so no past demand is needed.

A panel is judged by the stores that were connected when its rows arrived. Later growth cannot lower its weight, and a
faulty store cannot backdate a row to a time at which the chain was small. An exception to these rules of time holds
only if more stores claim it than can be faulty.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray, IntArray
from fedbandit.learning.estimation.evidence import COHORT_STORE_INDEX, ChainDescription, EvidenceTable
from fedbandit.learning.view import demand as lottery
from fedbandit.protocol.catalogue import compute_segment_shares
from fedbandit.protocol.clock import DAY_S, HOUR_S

_FALSE_PANEL_INTERVAL_S = 1000 * 365 * DAY_S
"""Faulty stores can search all slot IDs. Those of one length hold a panel of them about once in this time."""
MIN_PANEL_DENSITY = 2 * constants.FAULTY_ROW_SHARE
"""The share of assigned stores that must answer for a slot to count, and twice it for its full weight."""
DECAY_POWER = 6
_WAIT_RESOLUTION_S = 1.0


def number_groups(*columns: IndexArray) -> tuple[IndexArray, IndexArray]:
    """Return each row's group of equal non-negative values, and one row of each group."""
    keys = np.ravel_multi_index(columns, [int(column.max(initial=0)) + 1 for column in columns])
    unique_keys, groups = np.unique(keys, return_inverse=True)
    members = np.empty(len(unique_keys), np.intp)
    members[groups] = np.arange(len(groups))
    return groups, members


class TimeClaims(NamedTuple):
    """What more stores claim than can be faulty.

    Attributes:
        lead_days: By how much rows precede their slots. A correction of the clock moves only their times.
        size_exponents: The binary exponents of earlier sizes of the chain, whose rows arrived after it had grown, as
            those do that are resent after a restore.
    """

    lead_days: tuple[int, ...] = ()
    size_exponents: tuple[int, ...] = ()


def find_time_claims(table: EvidenceTable, chain: ChainDescription) -> TimeClaims:
    """`table` is in the order of arrival."""
    stores, times_s = table["store_index"], table["time_s"].copy()

    def confirm_values(values: IntArray) -> tuple[int, ...]:
        indexes = np.flatnonzero((values > 0) & (stores != COHORT_STORE_INDEX))
        unique_values, groups = np.unique(values[indexes], return_inverse=True)
        store_counts = np.bincount(groups[number_groups(groups, stores[indexes])[1]])
        return tuple(unique_values[store_counts > count_faulty_stores(chain.store_count)].tolist())

    lead_s = lottery.get_slot_spans_s(table["slot_id"])[0] - HOUR_S - times_s
    claims = TimeClaims(confirm_values(np.ceil(lead_s / DAY_S).astype(np.int64)))
    if chain.connected_spans_s is None:
        return claims
    exponents = np.frexp(chain.count_connected_stores(np.maximum(times_s, chain.connected_spans_s[stores, 0])))[1]
    return claims._replace(size_exponents=confirm_values(exponents * (exponents < np.maximum.accumulate(exponents))))


def compute_trust(
    rows: EvidenceTable, arrival_s: FloatArray, chain: ChainDescription, claims: TimeClaims | None = None
) -> tuple[FloatArray, FloatArray]:
    """Return weights from 0 to 1, judged from public fields alone, and the rows' times within their panel's range.

    `rows` must hold all rows of the slots in it, also those of retired offers. `arrival_s` is a lower bound on the
    time at which each was merged.
    """
    claims = claims or TimeClaims()
    if claims.size_exponents:
        is_confirmed = np.isin(np.frexp(chain.count_connected_stores(rows["time_s"]))[1], claims.size_exponents)
        arrival_s = np.where(is_confirmed, rows["time_s"], arrival_s)
    offers, connected_s = np.unique(rows["offer_number"], return_inverse=True)[1], arrival_s
    if chain.connected_spans_s is not None:
        connected_s = chain.connected_spans_s[rows["store_index"], 0]
        connected_s = np.where(np.isfinite(connected_s), connected_s, arrival_s)
        arrival_s = np.maximum(arrival_s, connected_s)
    store_counts = chain.count_connected_stores(arrival_s)
    is_single, slot_ids, times_s = rows["store_index"] != COHORT_STORE_INDEX, rows["slot_id"], rows["time_s"].copy()
    trust = 1.0 - is_single
    if len(unassigned := np.flatnonzero(is_single & (slot_ids == 0))):
        trust[unassigned] = _weigh_unassigned_rows(rows[unassigned], offers[unassigned], store_counts[unassigned])
    start_s, end_s = lottery.get_slot_spans_s(slot_ids)
    leads_s = DAY_S * np.unique([0, *(days + step for days in claims.lead_days for step in (-1, 0, 1)), np.inf])
    is_in_slot = times_s + leads_s[np.searchsorted(leads_s, start_s - HOUR_S - times_s)] <= 2 * end_s - start_s + DAY_S
    is_valid_slot = (slot_ids > 0) & (slot_ids % 2**lottery.MIN_SLOT_EXPONENT == 0)
    assigned = np.flatnonzero(is_single & is_valid_slot & is_in_slot)
    columns = slot_ids[assigned], connected_s[assigned], arrival_s[assigned], store_counts[assigned]
    for is_judged, slot_store_counts in _iterate_chain_sizes(*columns):
        judged = assigned[is_judged]
        weight, clipped_s = _weigh_assigned_rows(rows[judged], offers[judged], slot_store_counts, chain)
        times_s[judged] = np.where(weight >= trust[judged], clipped_s, times_s[judged])
        trust[judged] = np.maximum(weight, trust[judged])
    return np.clip(trust, 0.0, 1.0), times_s


def _iterate_chain_sizes(
    slot_ids: IntArray, connected_s: FloatArray, arrival_s: FloatArray, store_counts: IntArray
) -> Iterator[tuple[BoolArray, IntArray]]:
    """For each power of two of `store_counts`, select the slots that got a row at that size of the chain.

    Yield a mask of their rows from the stores that had connected by then, and the chain's size by selected slot.
    """
    unique_ids, slots = np.unique(slot_ids, return_inverse=True)
    exponents = np.frexp(store_counts)[1]
    for exponent in np.unique(exponents):
        selected = np.flatnonzero(exponents == exponent)
        latest_s, slot_store_counts = np.full(len(unique_ids), -np.inf), np.zeros(len(unique_ids), np.int64)
        np.maximum.at(latest_s, slots[selected], arrival_s[selected])
        np.maximum.at(slot_store_counts, slots[selected], store_counts[selected])
        yield connected_s <= latest_s[slots], slot_store_counts[slot_store_counts > 0]


def _weigh_assigned_rows(
    rows: EvidenceTable, offers: IndexArray, store_counts: IntArray, chain: ChainDescription
) -> tuple[FloatArray, FloatArray]:
    slot_ids, slots = np.unique(rows["slot_id"], return_inverse=True)
    members, member_rows = number_groups(slots, rows["store_index"])
    member_slots, keys = slots[member_rows], chain.store_keys[rows["store_index"]]
    draws = lottery.draw_panel_numbers(keys[member_rows], slot_ids[member_slots])
    member_weight, faulty_share = _weigh_panel_members(slot_ids, member_slots, draws, store_counts)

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

    cells, cell_rows = number_groups(slots, offers)
    weight *= _limit_run_lengths(cells, rows["decision_count"], weight)
    offer_draws = lottery.draw_offer_numbers(keys, rows["slot_id"], rows["offer_number"])
    panel_sizes = np.zeros((len(slot_ids), len(chain.segment_store_counts)))
    np.add.at(panel_sizes, (member_slots, rows["segment_index"][member_rows]), member_weight)
    serving_count = _count_serving_members(panel_sizes, slots[cell_rows], rows[cell_rows], chain)[cells]
    trust = weight
    for _ in range(2):  # Rows that fail the first pass do not make their offer look frequent in the second.
        frequency = (np.bincount(cells, trust)[cells] + 1) / serving_count  # A low count can be due to chance.
        trust = weight * np.minimum(constants.OFFER_DRAW_SLACK * frequency / offer_draws, 1.0) ** DECAY_POWER
    # Faulty stores can all claim the latest time, so several times as many honest ones are moved there with them.
    first_s, last_s = _find_honest_range(slots, rows["time_s"], votes, faulty_share)
    _, earlier_s = _find_honest_range(slots, rows["time_s"], votes, np.minimum(6 * faulty_share, 0.5))
    return trust, np.clip(rows["time_s"], first_s, np.maximum(earlier_s, last_s - HOUR_S / 2))


def _weigh_panel_members(
    slot_ids: IntArray, slots: IndexArray, draws: FloatArray, store_counts: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return each member's weight, and the share of each slot's panel that may be faulty.

    The density is the share of the stores up to a draw that answered. The panel ends where it falls below
    `MIN_PANEL_DENSITY`.
    """
    order = np.argsort(slots + draws)
    slots, expected_count = slots[order], draws[order] * store_counts[slots[order]]
    starts = np.flatnonzero(np.diff(slots, prepend=-1))
    rank = np.arange(1, len(slots) + 1) - starts[slots]
    gain = rank - MIN_PANEL_DENSITY * expected_count
    size = np.maximum.reduceat(rank * (gain == np.maximum.reduceat(gain, starts)[slots]), starts)
    faulty_count = constants.FAULTY_SHARE * expected_count[starts + size - 1]
    # A Chernoff bound on the log probability that faulty stores alone have so many low draws.
    ratio = np.maximum(size / faulty_count, 1.0)
    # The lowest set bit of a slot's ID is its length in seconds.
    min_surprise = np.log(lottery.MAX_DEMAND_COUNT * _FALSE_PANEL_INTERVAL_S / (slot_ids & -slot_ids))
    is_proven = (size * (np.log(ratio) - 1 + 1 / ratio) > min_surprise) | (size > count_faulty_stores(store_counts))
    density = size / (expected_count[starts + size - 1] + 1)
    slot_weight = is_proven * np.clip(density / MIN_PANEL_DENSITY - 1, 0.0, 1.0)
    weight = np.empty(len(slots))
    weight[order] = slot_weight[slots] * (rank <= size[slots])
    faulty_count = np.minimum(_bound_count(faulty_count), count_faulty_stores(store_counts))
    return weight, np.minimum(faulty_count / size, 0.5)


def _bound_count(mean: FloatArray) -> FloatArray:
    """Return a count that a Poisson variable rarely exceeds."""
    return np.asarray(mean + 3 * np.sqrt(mean) + 0.5)


def _limit_run_lengths(cells: IndexArray, lengths: FloatArray, votes: FloatArray) -> FloatArray:
    """Return weights for runs that are longer than the others in their cell, which holds the runs of one offer.

    A panel's range is that of its longest runs, and admits a multiple of the short runs of its best offers.
    """
    sizes = np.bincount(cells, votes) + 1e-9
    faulty_share = np.minimum(_bound_count(constants.FAULTY_ROW_SHARE * sizes) / sizes, 0.5)
    _, upper = _find_honest_range(cells, lengths, votes, faulty_share)
    return np.asarray(np.minimum(constants.PANEL_RANGE_SLACK * upper / lengths, 1.0) ** 2)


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


def _count_serving_members(
    panel_sizes: FloatArray, slots: IndexArray, rows: EvidenceTable, chain: ChainDescription
) -> FloatArray:
    """Return, by row, the expected members that served its offer in its slot. `panel_sizes` is by slot and segment."""
    counts, order = panel_sizes.sum(axis=1)[slots], np.argsort(rows["offer_number"])
    sorted_numbers, (start_s, end_s) = rows["offer_number"][order], lottery.get_slot_spans_s(rows["slot_id"])
    for offer in chain.catalogue.offers:
        since_ms, served_shares = -np.inf, chain.served_shares.get(offer.offer_id)
        for until_ms, segments, _ in (*chain.past_segment_limits.get(offer.number, ()), (np.inf, offer.segments, 0)):
            is_limited = segments or served_shares is not None
            if is_limited and any(shares := compute_segment_shares(segments, served_shares, chain.segment_names)):
                indexes = order[slice(*np.searchsorted(sorted_numbers, [offer.number, offer.number + 1]))]
                indexes = indexes[(1000 * start_s[indexes] < until_ms) & (1000 * end_s[indexes] > since_ms)]
                counts[indexes] = np.minimum(counts[indexes], panel_sizes[slots[indexes]] @ shares)
            since_ms = until_ms
    return np.asarray(counts + 1e-9)


def count_faulty_stores(store_counts: IntArray | int) -> IntArray:
    return np.asarray(np.maximum(constants.FAULTY_SHARE * store_counts, 1), np.int64)


def _weigh_unassigned_rows(rows: EvidenceTable, offers: IndexArray, store_counts: IntArray) -> FloatArray:
    """Stores of an earlier release know no lottery. Their rows count as far as many stores send them on one day.

    No store counts more than that day's median store, and no hour more than another, which a store can choose.
    """
    days, hours = np.divmod(((rows["time_s"] - rows["time_s"].min()) // HOUR_S).astype(np.intp), 24)
    members, member_rows = number_groups(days, rows["store_index"])
    store_share = np.clip(
        (np.bincount(days[member_rows])[days] - count_faulty_stores(store_counts)) / store_counts, 0, 1
    )
    runs, _ = number_groups(days, rows["store_index"], offers)
    weight = 1 / np.bincount(runs)[runs]
    run_counts, member_days = np.bincount(members, weight).astype(float), number_groups(days[member_rows])[0]
    _, median = _find_honest_range(
        member_days, run_counts, np.ones(len(run_counts)), np.full(member_days.max() + 1, 0.5)
    )
    weight *= np.minimum(median / run_counts, 1.0)[members]
    cells, _ = number_groups(days, offers)
    weight *= _limit_run_lengths(cells, rows["decision_count"], weight)
    hour_counts = np.bincount(days[number_groups(days, hours)[1]])[days]
    limit = constants.UNASSIGNED_ROW_COUNT * hour_counts * store_share
    return np.asarray(weight * np.minimum(limit / np.bincount(cells, weight)[cells], 1.0))
