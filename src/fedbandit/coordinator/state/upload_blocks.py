"""The common case of `uploads`, for a block of stores at once: each one's next sequence number, without a mask.

Invariant: a record of a block either has no effect, or exactly that of its `Reserve` or `Merge`. A record without an
effect proves nothing, and its request is repeated as that command. tests/coordinator/test_blocks.py compares the two.

A replica logs a record only if it has compared the whole token's hash and, for a merge, `matches_grant`. A grant never
changes, so the record needs only enough of the hash to detect another token.
"""

import numpy as np

from fedbandit.coordinator.restore.reused_sequences import RETAINED_SEQUENCE_COUNT
from fedbandit.coordinator.state import evidence
from fedbandit.coordinator.state.commands import Merge, MergeBlock, Reserve, ReserveBlock
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.records import RecordFormat, Records, take_records
from fedbandit.coordinator.state.row_buffer import OFFER_COLUMNS_DTYPE, join_columns
from fedbandit.coordinator.state.uploads import MAX_LIFETIME_COST, record_spending
from fedbandit.learning.arrays import BoolArray, IndexArray

_HEADER_FIELDS = {"store_index": "i", "sequence": "I", "token_prefix": "Q"}
RESERVE_RECORD = RecordFormat(_HEADER_FIELDS | {"digest": "32s", "cost": "q", "period_index": "q", "has_keyless": "?"})
MERGE_RECORD = RecordFormat(
    _HEADER_FIELDS
    | dict.fromkeys(("count_cost", "sum_cost", "start_ms", "end_ms", "checkouts_per_day", "slot_id"), "q")
    | {"fingerprint": "q", "keyless_share": "f", "wait_s": "f", "row_count": "H", "has_keyless": "?", "has_keyed": "?"}
)
"""Both are part of the stored format."""

_TOKEN_PREFIX_BYTES = 8
_FINGERPRINT_HALF_BITS = 31
"""A float64 holds the sum of 2**22 such halves exactly."""


def pack_reserve(command: Reserve) -> bytes:
    """`command` is no resend. Its `store_index` is left to the core."""
    prefix = int.from_bytes(command.token_hash[:_TOKEN_PREFIX_BYTES], "little")
    return RESERVE_RECORD.pack(
        0, command.sequence, prefix, command.digest, command.cost, command.period_index, command.has_keyless
    )


def pack_merge(command: Merge) -> bytes:
    """`command` is no resend, and has no envelope. Its `store_index` is left to the core."""
    keyless_share = command.keyless_share
    return MERGE_RECORD.pack(
        0,
        command.sequence,
        int.from_bytes(command.token_hash[:_TOKEN_PREFIX_BYTES], "little"),
        command.count_cost,
        command.sum_cost,
        command.evidence_start_ms,
        command.evidence_end_ms,
        command.checkouts_per_day,
        command.slot_id,
        command.fingerprint,
        keyless_share,
        command.mean_wait_ms / 1000,
        len(command.offer_ids),
        command.keyless_count != 0,
        keyless_share < 1.0,
    )


def compute_period_indexes(state: CoordinatorState, rows: Records) -> IndexArray:
    """See `CoordinatorState.get_period_index`."""
    renewal_ms, offsets = rows["renewal_ms"], rows["period_offset"]
    renewal_counts = (state.time_ms - state.created_ms - rows["period_origin_ms"]) // np.maximum(renewal_ms, 1)
    return np.where(renewal_ms > 0, np.maximum(rows["period_index"], offsets + renewal_counts), offsets)


def charge_reserves(state: CoordinatorState, records: Records, rows: Records) -> BoolArray:
    """Add each record's cost to its row, which is a copy. Return which records are granted, as `check_reserve` does."""
    sequences, costs, periods = records["sequence"], records["cost"], records["period_index"]
    is_valid: BoolArray = _can_write(records, rows) & (sequences == rows["sequence"] + 1)
    is_valid &= (rows["is_merged"] | (sequences == 1)) & (rows["next_grant_ms"] <= state.time_ms)
    if state.recovery is not None:  # `record_grant` changes the others.
        is_valid &= rows["first_new_epoch"] == state.version.epoch
        is_valid &= sequences >= rows["first_new_sequence"] + RETAINED_SEQUENCE_COUNT
    if (periods != rows["period_index"]).any():
        current_periods = compute_period_indexes(state, rows)
        is_valid &= (periods <= current_periods) | (rows["renewal_ms"] == 0)
        charged_periods = np.minimum(periods, current_periods)
        is_new = charged_periods > rows["period_index"]
        rows["period_index"][is_new] = charged_periods[is_new]
        rows["period_cost"][is_new] = rows["period_increment_count"][is_new] = 0
    keyless_costs = costs * records["has_keyless"]
    rows["period_cost"] += keyless_costs
    rows["keyed_cost"] += costs - keyless_costs
    rows["lifetime_cost"] += costs
    rows["period_increment_count"] += 1
    is_valid &= np.where(records["has_keyless"], rows["period_cost"], costs) <= rows["period_limit"]
    is_valid &= rows["period_increment_count"] <= rows["max_increment_count"]
    is_valid &= rows["lifetime_cost"] <= MAX_LIFETIME_COST
    return is_valid


def apply_reserve_block(state: CoordinatorState, block: ReserveBlock) -> None:
    if block.epoch != state.version.epoch:
        return
    records = RESERVE_RECORD.view_records(block.records)
    rows = state.accounts.read_rows(records["store_index"], state.segments)
    is_granted = select_first_records(records, charge_reserves(state, records, rows))
    if not is_granted.all():
        records, rows = take_records(records, is_granted), take_records(rows, is_granted)
    if not len(records):
        return
    rows["older_grants"] = rows["newer_grants"]
    for name in ("sequence", "digest", "cost", "has_keyless"):
        rows[name] = records[name]
    rows["is_merged"], rows["next_grant_ms"] = False, state.time_ms + state.upload_interval_ms
    state.accounts.write_rows(records["store_index"], rows)
    is_keyless_store = records["has_keyless"] & ~rows["has_customer_keys"]
    costs = np.where(is_keyless_store, records["cost"], rows["period_limit"] // rows["max_increment_count"])
    record_spending(state, sum(costs.tolist()))


def matches_grant(records: Records, rows: Records) -> BoolArray:
    """Return which merges are as their rows' highest grants have reserved them, apart from the digests."""
    is_match: BoolArray = records["count_cost"] + records["sum_cost"] == rows["cost"]
    is_match &= rows["has_keyless"] | ~records["has_keyless"]
    return is_match


def can_merge(records: Records, rows: Records) -> BoolArray:
    is_open: BoolArray = (records["sequence"] == rows["sequence"]) & ~rows["is_merged"]
    return is_open & _can_write(records, rows)


def apply_merge_block(state: CoordinatorState, block: MergeBlock) -> None:
    if (block.epoch, block.freed_offer_count) != (state.version.epoch, state.offer_archive.freed_count):
        return
    records, offers = MERGE_RECORD.view_records(block.records), np.frombuffer(block.offers, OFFER_COLUMNS_DTYPE)
    rows = state.accounts.read_rows(records["store_index"], state.segments)
    is_merged = select_first_records(records, can_merge(records, rows))
    if not is_merged.all():
        offers = take_records(offers, np.repeat(is_merged, records["row_count"]))
        records, rows = take_records(records, is_merged), take_records(rows, is_merged)
    if not len(records):
        return
    # These reservations were taken for the spending of a store without keys.
    if (is_corrected := records["has_keyed"] & records["has_keyless"] & ~rows["has_customer_keys"]).any():
        record_spending(state, -sum(rows["cost"][is_corrected].tolist()))
    rows["has_customer_keys"] |= records["has_keyed"]
    rows["is_merged"], (rows["merged_epoch"], rows["merged_position"]) = True, state.version
    rows["merged_sequence"] = np.maximum(rows["merged_sequence"], records["sequence"])
    rows["merged_count"] += 1
    state.accounts.write_rows(records["store_index"], rows)
    state.merged_count += len(records)
    _add_checksums(state, records, rows["segment_index"])
    _add_evidence(state, _build_increment_columns(state, records, rows), records["row_count"], offers)


def select_first_records(records: Records, is_valid: BoolArray) -> BoolArray:
    """Clear `is_valid` for all but the first valid record of each store, and return it."""
    store_indexes = records["store_index"][is_valid]
    ordered = np.sort(store_indexes)
    if (ordered[1:] == ordered[:-1]).any():
        first_indexes = np.flatnonzero(is_valid)[np.unique(store_indexes, return_index=True)[1]]
        is_valid[:] = False
        is_valid[first_indexes] = True
    return is_valid


def _can_write(records: Records, rows: Records) -> BoolArray:
    is_authenticated: BoolArray = rows["has_sole_token"] & (records["token_prefix"] == rows["token_prefix"])
    is_authenticated &= rows["is_regular"]
    return is_authenticated


def _add_checksums(state: CoordinatorState, records: Records, segment_indexes: IndexArray) -> None:
    segment_indexes, halves = (
        segment_indexes.astype(np.intp),
        np.divmod(records["fingerprint"], 1 << _FINGERPRINT_HALF_BITS),
    )
    sums = (np.bincount(segment_indexes, column).tolist() for column in (records["row_count"], *halves))
    for segment, row_count, high, low in zip(state.segments.values(), *sums, strict=False):
        if row_count:
            segment.add_checksum(int(row_count), (int(high) << _FINGERPRINT_HALF_BITS) + int(low))


def _build_increment_columns(state: CoordinatorState, records: Records, rows: Records) -> Records:
    columns = np.empty(len(records), evidence.INCREMENT_COLUMNS_DTYPE)
    for name in ("sequence", "count_cost", "sum_cost", "checkouts_per_day", "keyless_share", "wait_s", "slot_id"):
        columns[name] = records[name]
    columns["store_index"] = columns["owner_index"] = records["store_index"]
    columns["segment_index"] = rows["segment_index"]
    columns["effective_store_count"] = columns["noise_variance_factor"] = 1.0
    end_ms = np.minimum(records["end_ms"], state.time_ms)
    columns["time_ms"] = np.maximum((np.minimum(records["start_ms"], end_ms) + end_ms) >> 1, state.created_ms)
    return columns


def _add_evidence(state: CoordinatorState, columns: Records, row_counts: IndexArray, offers: Records) -> None:
    """Evict after the same increments as `apply_merge` would."""
    rows, ends, start = join_columns(columns, row_counts, offers), np.cumsum(row_counts, dtype=np.intp), 0
    while start < len(rows):
        last_index = int(np.searchsorted(ends, start + max(0, state.count_free_evidence_rows()), "right"))
        end = ends[min(last_index, len(ends) - 1)]
        state.row_buffer.add_rows(rows[start:end])
        state.trim_evidence()
        start = end
