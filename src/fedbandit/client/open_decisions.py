"""Decisions that can still take an outcome, at 7 bytes per checkout, and the path from them to the local learner.

Invariants:
- The learner takes each decision and its first outcome once, also across a crash. It is saved less often than the
  decisions, so a block keeps the states that the saved learner has seen, and a restart replays the difference.
- A checkout without an offer has an entry too. The sizes of blocks and their eviction therefore depend only on the
  times of checkouts and of terminals' offline decisions.
- Closing outcome windows changes no block. It moves a block's watermark, with array operations over the whole block,
  on a schedule that assumes the catalogue's longest window. Its work depends on no offer served and no outcome.

A terminal that reports only redemptions would show the learner a rate of 100% until the first windows close. While
many recent decisions have no outcome, each outcome is therefore held until its decision's window closes.
"""

import heapq
import itertools
import math
import struct

import msgspec
import numpy as np

from fedbandit.client.coupon_codes import MAX_BLOCK_ENTRY_COUNT, draw_block_tags
from fedbandit.client.offer_codes import NO_OFFER_CODE, OfferCodes
from fedbandit.client.offline_decisions import OfflineDecision
from fedbandit.client.records import Records, Section, Table
from fedbandit.client.results import OutcomeResult
from fedbandit.learning.store_learner import StoreLearner
from fedbandit.protocol.clock import DAY_S

RETENTION_S = 35 * DAY_S
"""How long a decision takes a late outcome after the catalogue's longest window has closed."""
MAX_ENTRY_COUNT = 3_000_000
MAX_BLOCK_COUNT = 16_384
"""Above either count, the oldest blocks whose windows have closed are evicted early."""
MAX_OPEN_BLOCK_COUNT = 160_000
"""Above it, blocks with open windows are evicted too. It holds `MAX_OUTCOME_WINDOW_S` at 2.5 checkouts a second."""
BLOCK_ENTRY_COUNT = 256
"""A block is complete when it is saved with this many entries or more, which bounds the size of the next write."""
MAX_SCANNED_BLOCK_COUNT = 16
"""Bounds the work of one `close_windows` call."""
MAX_UNANSWERED_FRACTION = 0.25
MIN_UNANSWERED_COUNT = 8
_END_SLACK_S = 1.0
"""Added to `_Block.end_s`, so that most checkouts of a busy store need not update it."""
_RECORDED = OutcomeResult.RECORDED  # Looking up an enum's member takes 2% of a decision.
_ENTRY = struct.Struct("<Hf")
_ENTRY_DTYPE = np.dtype([("offer_code", "<u2"), ("deadline_s", "<f4")])
_STATE_COUNT = 6
_ABSENT, _PENDING, _HELD_NOT_REDEEMED, _HELD_REDEEMED, _NOT_REDEEMED, _REDEEMED = range(_STATE_COUNT)


class _Block(msgspec.Struct, array_like=True, gc=False):
    """The decision with the ID "PREFIX-INDEX" is element INDEX of `entries` and `states`.

    Deadlines and watermarks are relative to `start_s`. A window is closed if its deadline is below the block's
    watermark. That is a whole number of seconds, so rounding to 32 bits never moves a new deadline below it.
    """

    row_id: int
    prefix: str
    """Partly random, so that IDs stay unique after a crash or a restore of the state directory."""
    start_s: float
    end_s: float = -math.inf
    """The time by which every window ends, whichever offers were served."""
    entries: bytearray = bytearray()
    states: bytearray = bytearray()
    learned_states: bytes | None = None
    """The states that the saved learner has seen, if they differ from `states`."""
    learner_save_count: int = 0
    """The save of the learner that `learned_states` refers to. A later save includes all of `states`."""

    def get_age_s(self, time_s: float) -> float:
        """Return the whole seconds from `start_s` to `time_s`."""
        return (time_s - self.start_s) // 1.0


class _LearnerSave(msgspec.Struct, array_like=True):
    count: int = 0
    time_s: float = 0.0
    watermarks_s: dict[str, float] = {}
    """By prefix. The watermark of any other block is its age at `time_s`."""


class OpenDecisions:
    """Not thread-safe. Times are elapsed times. `offer_codes` must list the learner's offers, in its order."""

    def __init__(self, learner: StoreLearner, offer_codes: OfferCodes, saved: Records, store_tag: str) -> None:
        self._learner = learner
        self._store_tag = store_tag
        self._offer_codes = offer_codes
        self._blocks = {block.prefix: block for block in saved.decode_rows(Table.DECISION_BLOCKS, _Block)}
        self._last_row_id = max((block.row_id for block in self._blocks.values()), default=0)
        self._current: _Block | None = None
        self._unsaved: dict[str, _Block] = {}
        self._unlearned: dict[str, _Block] = {}
        self._watermarks_s: dict[str, float] = {}
        """Of the blocks that may have an open window."""
        self._is_holding = False
        learner_save = saved.decode_section(Section.LEARNER_SAVE, _LearnerSave) or _LearnerSave()
        self._learner_save_count = learner_save.count
        for prefix, block in self._blocks.items():
            self._set_watermark(block, learner_save.watermarks_s.get(prefix, block.get_age_s(learner_save.time_s)))
            if block.learner_save_count < learner_save.count:
                block.learned_states = None
            if block.learned_states is not None:
                self._unlearned[prefix] = block
                self._replay_block(block, block.learned_states)
        self._unsaved.clear()

    def add_checkout(self, offer_id: str | None, now_s: float, window_s: float, max_window_s: float) -> str | None:
        """Return the new decision's ID, or None without `offer_id`. No offer's window exceeds `max_window_s`."""
        block = self._current
        if block is None or len(block.states) == MAX_BLOCK_ENTRY_COUNT:
            while (prefix := draw_block_tags(self._store_tag)) in self._blocks:
                pass
            block = self._current = self._create_block(prefix, now_s)
        if block.prefix not in self._unsaved:
            self._mark_changed(block)
        if now_s + max_window_s > block.end_s:
            self._extend_block(block, now_s, max_window_s)
        index = len(block.states)
        if offer_id is None:
            block.entries += _ENTRY.pack(NO_OFFER_CODE, 0.0)
            block.states.append(_ABSENT)
            self._learner.add_checkout_without_offer()
            return None
        block.entries += _ENTRY.pack(self._offer_codes.codes[offer_id], now_s + window_s - block.start_s)
        block.states.append(_PENDING)
        self._learner.add_decision(offer_id)
        return f"{block.prefix}-{index}"

    def import_decision(self, decision: OfflineDecision, now_s: float, window_s: float, max_window_s: float) -> str:
        """Register `decision` unless it is known, and return its ID for `record_outcome`."""
        prefix, index, offer_id = decision
        decision_id = f"{prefix}-{index}"
        block = self._blocks.get(prefix) or self._create_block(prefix, now_s)
        if index < len(block.states) and block.states[index] != _ABSENT:
            return decision_id
        self._mark_changed(block)
        self._extend_block(block, now_s, max_window_s)
        added_count = max(0, index + 1 - len(block.states))
        block.entries += bytes(added_count * _ENTRY.size)
        block.states += bytes(added_count)
        offer_code = self._offer_codes.codes.get(offer_id, NO_OFFER_CODE)
        _ENTRY.pack_into(block.entries, index * _ENTRY.size, offer_code, now_s + window_s - block.start_s)
        block.states[index] = _PENDING
        self._learner.add_past_decision(offer_id)
        return decision_id

    def record_outcome(self, decision_id: str, redeemed: bool) -> OutcomeResult:
        prefix, _, index_text = decision_id.partition("-")
        try:
            block, index = self._blocks[prefix], int(index_text)
            state = block.states[index]
        except (LookupError, ValueError):
            return OutcomeResult.UNKNOWN
        if state == _ABSENT or index < 0 or str(index) != index_text:
            return OutcomeResult.UNKNOWN
        if state != _PENDING:
            return OutcomeResult.DUPLICATE
        if prefix not in self._unsaved:
            self._mark_changed(block)
        offer_code, deadline_s = _ENTRY.unpack_from(block.entries, index * _ENTRY.size)
        is_open = deadline_s >= self._watermarks_s.get(prefix, math.inf)
        if is_open and self._is_holding:
            block.states[index] = _HELD_REDEEMED if redeemed else _HELD_NOT_REDEEMED
            return _RECORDED
        block.states[index] = _REDEEMED if redeemed else _NOT_REDEEMED
        offer_id = self._offer_codes.offer_ids.get(offer_code, "")
        if is_open:
            self._learner.add_outcome(offer_id, redeemed)
        elif redeemed:
            self._learner.add_late_redemption(offer_id)
        return _RECORDED

    def is_window_closed(self, decision_id: str, now_s: float) -> bool:
        """`decision_id` must be one that `record_outcome` has just recorded."""
        prefix, _, index_text = decision_id.partition("-")
        block = self._blocks[prefix]
        deadline_s: float = _ENTRY.unpack_from(block.entries, int(index_text) * _ENTRY.size)[1]
        return now_s - block.start_s > deadline_s

    def close_windows(self, now_s: float) -> None:
        """Scan the blocks whose watermarks lag by the largest share of their age."""
        ages_s = {prefix: self._blocks[prefix].get_age_s(now_s) for prefix in self._watermarks_s}
        prefixes = heapq.nsmallest(
            MAX_SCANNED_BLOCK_COUNT, ages_s, key=lambda prefix: self._watermarks_s[prefix] / max(ages_s[prefix], 1.0)
        )
        self._advance_watermarks({prefix: ages_s[prefix] for prefix in prefixes})

    def evict_blocks(self, now_s: float, unsaved: Records) -> None:
        """The caller must save the learner in the same snapshot."""
        evicted: list[_Block] = []
        block_count, entry_count = len(self._blocks), sum([len(block.states) for block in self._blocks.values()])
        for block in self._blocks.values():
            is_full = block_count > MAX_BLOCK_COUNT or entry_count > MAX_ENTRY_COUNT
            retention_s = 0.0 if is_full else RETENTION_S
            if block_count > MAX_OPEN_BLOCK_COUNT or now_s > block.end_s + retention_s:
                evicted.append(block)
                block_count, entry_count = block_count - 1, entry_count - len(block.states)
        self._advance_watermarks({block.prefix: math.inf for block in evicted if block.prefix in self._watermarks_s})
        for block in evicted:
            if block is self._current:
                self._current = None
            for blocks in (self._blocks, self._unsaved, self._unlearned):
                blocks.pop(block.prefix, None)
            unsaved.delete_row(Table.DECISION_BLOCKS, block.row_id)

    def mark_learner_saved(self, now_s: float, unsaved: Records) -> None:
        """Writes one row, because the number of blocks that changed since the last save depends on outcomes.

        After a restart, elapsed time must not resume before `now_s`.
        """
        for block in self._unlearned.values():
            block.learned_states = None
        self._unlearned.clear()
        self._learner_save_count += 1
        unsaved.put_section(Section.LEARNER_SAVE, _LearnerSave(self._learner_save_count, now_s, self._watermarks_s))

    def save_state(self, now_s: float, unsaved: Records) -> None:
        for block in self._unsaved.values():
            unsaved.put_row(Table.DECISION_BLOCKS, block.row_id, block)
        self._unsaved.clear()
        current = self._current
        if current is not None and (len(current.states) >= BLOCK_ENTRY_COUNT or now_s - current.start_s > DAY_S):
            self._current = None

    def update_holding(self) -> None:
        """Hold outcomes while over `MAX_UNANSWERED_FRACTION` of the decisions in the last two blocks have none."""
        recent_states = b"".join(block.states for block in itertools.islice(reversed(self._blocks.values()), 2))
        decision_count = len(recent_states) - recent_states.count(_ABSENT)
        max_unanswered_count = max(MIN_UNANSWERED_COUNT, MAX_UNANSWERED_FRACTION * decision_count)
        self._is_holding = recent_states.count(_PENDING) > max_unanswered_count

    def _create_block(self, prefix: str, now_s: float) -> _Block:
        self._last_row_id += 1
        block = self._blocks[prefix] = _Block(self._last_row_id, prefix, now_s)
        return block

    def _extend_block(self, block: _Block, now_s: float, max_window_s: float) -> None:
        """Call it before adding an entry whose window could end after `block.end_s`."""
        self._watermarks_s.setdefault(block.prefix, block.get_age_s(now_s))
        block.end_s = max(block.end_s, now_s + max_window_s + _END_SLACK_S)

    def _mark_changed(self, block: _Block) -> None:
        """Call it before the change."""
        self._unsaved[block.prefix] = self._unlearned[block.prefix] = block
        if block.learned_states is None:
            block.learned_states, block.learner_save_count = bytes(block.states), self._learner_save_count

    def _set_watermark(self, block: _Block, watermark_s: float) -> None:
        if watermark_s > block.get_age_s(block.end_s) + 1.0:  # Rounding can raise a deadline to the next second.
            self._watermarks_s.pop(block.prefix, None)
        else:
            self._watermarks_s[block.prefix] = watermark_s

    def _advance_watermarks(self, watermarks_s: dict[str, float]) -> None:
        """Give the learner the outcomes of the windows that this closes. A missing one counts as not redeemed."""
        if not watermarks_s:
            return
        blocks = [self._blocks[prefix] for prefix in watermarks_s]
        entries = np.frombuffer(b"".join([block.entries for block in blocks]), _ENTRY_DTYPE)
        states = np.frombuffer(b"".join([block.states for block in blocks]), np.uint8)
        bounds_s = [[self._watermarks_s[prefix] for prefix in watermarks_s], list(watermarks_s.values())]
        old_s, new_s = np.repeat(bounds_s, [len(block.states) for block in blocks], axis=1)
        is_closing = (old_s <= entries["deadline_s"]) & (entries["deadline_s"] < new_s)
        cells = entries["offer_code"].astype(np.intp) * _STATE_COUNT + states * is_closing  # The rest count as absent.
        cell_counts = np.bincount(cells, minlength=self._offer_codes.code_count * _STATE_COUNT)
        counts = cell_counts.reshape(-1, _STATE_COUNT)[list(self._offer_codes.codes.values())].astype(float)
        self._learner.add_outcome_counts(counts[:, _PENDING:_NOT_REDEEMED].sum(axis=1), counts[:, _HELD_REDEEMED])
        for block in blocks:
            self._set_watermark(block, watermarks_s[block.prefix])

    def _replay_block(self, block: _Block, learned_states: bytes) -> None:
        old_states = learned_states.ljust(len(block.states), bytes([_ABSENT]))
        for index, (old_state, state) in enumerate(zip(old_states, block.states, strict=True)):
            if old_state == state:
                continue
            if old_state == _ABSENT:
                offer_code, _ = _ENTRY.unpack_from(block.entries, index * _ENTRY.size)
                self._learner.add_past_decision(self._offer_codes.offer_ids.get(offer_code, ""))
            if state >= _NOT_REDEEMED:
                block.states[index] = _PENDING
                self.record_outcome(f"{block.prefix}-{index}", state == _REDEEMED)
