"""Decisions that can still take an outcome, at 6 or 7 bytes each, and the path from them to the local learner.

Invariants:
- The learner takes each decision and its first outcome once, also across a crash. It is saved less often than the
  decisions, so a block keeps the states that the saved learner has seen, and a restart replays the difference.
- Blocks are evicted by age and count, never by whether an outcome arrived.
- A snapshot closes the windows of at most `MAX_DUE_BLOCK_COUNT` blocks that no call has changed. The coordinator sets
  each offer's window and outcomes choose the offers, so unbounded work would show outcomes in a request's time.

A terminal that reports only redemptions would show the learner a rate of 100% until the first windows close. While
many recent decisions have no outcome, each outcome is therefore held until its decision's window closes.
"""

import heapq
import itertools
import math
import secrets
import struct

import msgspec

from fedbandit.client.offline_decisions import OfflineDecision
from fedbandit.client.records import Records, Section, Table
from fedbandit.client.results import OutcomeResult
from fedbandit.learning.store_learner import StoreLearner
from fedbandit.protocol.clock import DAY_S

RETENTION_S = 35 * DAY_S
MAX_OPEN_DECISION_COUNT = 3_000_000
MAX_BLOCK_COUNT = 16_384
BLOCK_DECISION_COUNT = 256
"""A block is closed when it is saved with this many decisions or more, which bounds the size of the next write."""
MAX_DUE_BLOCK_COUNT = 4
MAX_UNANSWERED_FRACTION = 0.25
MIN_UNANSWERED_COUNT = 8
_MAX_BLOCK_OFFER_COUNT = 256
_DEADLINE = struct.Struct("<f")
_ABSENT, _PENDING, _EXPIRED, _NOT_REDEEMED, _REDEEMED, _HELD_NOT_REDEEMED, _HELD_REDEEMED = range(7)
_STATE_AT_DEADLINE = {_PENDING: _EXPIRED, _HELD_NOT_REDEEMED: _NOT_REDEEMED, _HELD_REDEEMED: _REDEEMED}
_LEARNER_STATES = bytes(_PENDING if state in _STATE_AT_DEADLINE else state for state in range(256))
"""A table for `bytes.translate`: to the learner, a decision with a held outcome is still pending."""


class _Block(msgspec.Struct, array_like=True, gc=False):
    """The decision with the ID "PREFIX-INDEX" is entry INDEX of the three byte arrays."""

    row_id: int
    prefix: str
    """Random, so that IDs stay unique after a crash or a restore of the state directory."""
    start_s: float
    offer_ids: list[str] = []
    offer_indexes: bytearray = bytearray()
    deadlines: bytearray = bytearray()
    """The end of each outcome window, relative to `start_s`."""
    states: bytearray = bytearray()
    learned_states: bytes | None = None
    """The states that the saved learner has seen, if they differ from `states`."""
    learner_save_count: int = 0
    """The save of the learner that `learned_states` refers to. A later save includes all of `states`."""


class OpenDecisions:
    """Not thread-safe. Times are elapsed times."""

    def __init__(self, learner: StoreLearner, saved: Records) -> None:
        self._learner = learner
        self._blocks = {block.prefix: block for block in saved.decode_rows(Table.DECISION_BLOCKS, _Block)}
        self._last_row_id = max((block.row_id for block in self._blocks.values()), default=0)
        self._decision_count = sum(len(block.states) for block in self._blocks.values())
        self._current: _Block | None = None
        self._offer_indexes: dict[str, int] = {}
        self._unsaved: dict[str, _Block] = {}
        self._unlearned: dict[str, _Block] = {}
        self._next_deadlines_s: dict[str, float] = {}
        self._learner_save_count = saved.decode_section(Section.LEARNER_SAVE_COUNT, int) or 0
        self._is_holding = False
        for block in self._blocks.values():
            if block.learner_save_count < self._learner_save_count:
                block.learned_states = None
            if block.learned_states is not None:
                self._unlearned[block.prefix] = block
                self._replay_block(block)
            self._expire_decisions(block, -math.inf)  # Only finds the block's next deadline.

    def add_decision(self, offer_id: str, now_s: float, window_s: float) -> str:
        """Return the new decision's ID."""
        block, offer_index = self._current, self._offer_indexes.get(offer_id)
        if block is None or offer_index is None:
            block, offer_index = self._list_offer(offer_id, now_s)
        if block.prefix not in self._unsaved:
            self._mark_changed(block)
        index = len(block.states)
        block.offer_indexes.append(offer_index)
        block.deadlines += _DEADLINE.pack(now_s - block.start_s + window_s)
        block.states.append(_PENDING)
        self._decision_count += 1
        self._learner.add_decision(offer_id)
        return f"{block.prefix}-{index}"

    def import_decision(self, decision: OfflineDecision, now_s: float, window_s: float) -> str:
        """Register `decision` unless it is known, and return its ID for `record_outcome`."""
        prefix, index, offer_id = decision
        decision_id = f"{prefix}-{index}"
        block = self._blocks.get(prefix) or self._create_block(prefix, now_s)
        if index < len(block.states) and block.states[index] != _ABSENT:
            return decision_id
        self._mark_changed(block)
        added_count = max(0, index + 1 - len(block.states))
        block.offer_indexes += bytes(added_count)
        block.deadlines += bytes(added_count * _DEADLINE.size)
        block.states += bytes(added_count)
        self._decision_count += added_count
        if offer_id not in block.offer_ids:
            block.offer_ids.append(offer_id)
        block.offer_indexes[index] = block.offer_ids.index(offer_id)
        _DEADLINE.pack_into(block.deadlines, index * _DEADLINE.size, now_s - block.start_s + window_s)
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
        if state > _EXPIRED:
            return OutcomeResult.DUPLICATE
        if prefix not in self._unsaved:
            self._mark_changed(block)
        if self._is_holding and state == _PENDING:
            block.states[index] = _HELD_REDEEMED if redeemed else _HELD_NOT_REDEEMED
        else:
            block.states[index] = new_state = _REDEEMED if redeemed else _NOT_REDEEMED
            self._update_learner(block.offer_ids[block.offer_indexes[index]], state, new_state)
        return OutcomeResult.RECORDED

    def close_windows(self, now_s: float) -> None:
        """Count each pending decision whose outcome window has closed as not redeemed, the longest overdue first."""
        due = [(deadline_s, prefix) for prefix, deadline_s in self._next_deadlines_s.items() if deadline_s <= now_s]
        due_prefixes = [prefix for _, prefix in heapq.nsmallest(MAX_DUE_BLOCK_COUNT, due)]
        with self._learner.defer_ranking():
            for prefix in {*due_prefixes, *self._unsaved}:
                self._expire_decisions(self._blocks[prefix], now_s)
        recent_states = b"".join(block.states for block in itertools.islice(reversed(self._blocks.values()), 2))
        unanswered_count = recent_states.count(_PENDING) + recent_states.count(_EXPIRED)
        self._is_holding = unanswered_count > max(MIN_UNANSWERED_COUNT, MAX_UNANSWERED_FRACTION * len(recent_states))

    def evict_blocks(self, now_s: float, unsaved: Records) -> bool:
        """Return True if a block was evicted. The caller must then save the learner."""
        block_count = len(self._blocks)
        while self._blocks:
            oldest = next(iter(self._blocks.values()))
            is_full = len(self._blocks) > MAX_BLOCK_COUNT or self._decision_count > MAX_OPEN_DECISION_COUNT
            if not (is_full or now_s - oldest.start_s > RETENTION_S + DAY_S):
                break
            if oldest is self._current:
                self._current = None
            self._expire_decisions(oldest, math.inf)
            for blocks in (self._blocks, self._unsaved, self._unlearned):
                blocks.pop(oldest.prefix, None)
            self._decision_count -= len(oldest.states)
            unsaved.delete_row(Table.DECISION_BLOCKS, oldest.row_id)
        return len(self._blocks) < block_count

    def mark_learner_saved(self, unsaved: Records) -> None:
        """Writes one row, because the number of blocks that changed since the last save depends on outcomes."""
        for block in self._unlearned.values():
            block.learned_states = None
        self._unlearned.clear()
        self._learner_save_count += 1
        unsaved.put_section(Section.LEARNER_SAVE_COUNT, self._learner_save_count)

    def save_state(self, now_s: float, unsaved: Records) -> None:
        for block in self._unsaved.values():
            unsaved.put_row(Table.DECISION_BLOCKS, block.row_id, block)
        self._unsaved.clear()
        current = self._current
        if current is not None and (len(current.states) >= BLOCK_DECISION_COUNT or now_s - current.start_s > DAY_S):
            self._current = None

    def _list_offer(self, offer_id: str, now_s: float) -> tuple[_Block, int]:
        block = self._current
        if block is None or len(block.offer_ids) == _MAX_BLOCK_OFFER_COUNT:
            block = self._current = self._create_block(secrets.token_hex(8), now_s)
            self._offer_indexes = {}
        offer_index = self._offer_indexes[offer_id] = len(block.offer_ids)
        block.offer_ids.append(offer_id)
        return block, offer_index

    def _create_block(self, prefix: str, now_s: float) -> _Block:
        self._last_row_id += 1
        block = self._blocks[prefix] = _Block(self._last_row_id, prefix, now_s)
        return block

    def _mark_changed(self, block: _Block) -> None:
        """Call it before the change."""
        self._unsaved[block.prefix] = self._unlearned[block.prefix] = block
        if block.learned_states is None:
            block.learned_states, block.learner_save_count = bytes(block.states), self._learner_save_count

    def _expire_decisions(self, block: _Block, now_s: float) -> None:
        next_deadline_s, index = math.inf, -1
        learner_states = block.states.translate(_LEARNER_STATES)
        while (index := learner_states.find(_PENDING, index + 1)) >= 0:
            deadline_s = block.start_s + _DEADLINE.unpack_from(block.deadlines, index * _DEADLINE.size)[0]
            if deadline_s > now_s:
                next_deadline_s = min(next_deadline_s, deadline_s)
                continue
            self._mark_changed(block)
            block.states[index] = state = _STATE_AT_DEADLINE[block.states[index]]
            self._update_learner(block.offer_ids[block.offer_indexes[index]], _PENDING, state)
        if next_deadline_s < math.inf:
            self._next_deadlines_s[block.prefix] = next_deadline_s
        else:
            self._next_deadlines_s.pop(block.prefix, None)

    def _replay_block(self, block: _Block) -> None:
        old_states = (block.learned_states or b"").ljust(len(block.states), bytes([_ABSENT])).translate(_LEARNER_STATES)
        states = block.states.translate(_LEARNER_STATES)
        for offer_index, old_state, state in zip(block.offer_indexes, old_states, states, strict=True):
            if old_state == state:
                continue
            offer_id = block.offer_ids[offer_index]
            if old_state == _ABSENT:
                self._learner.add_past_decision(offer_id)
            if state != _PENDING:
                self._update_learner(offer_id, max(old_state, _PENDING), state)

    def _update_learner(self, offer_id: str, old_state: int, state: int) -> None:
        if old_state == _PENDING:
            self._learner.add_outcome(offer_id, state == _REDEEMED)
        elif state == _REDEEMED:
            self._learner.add_late_redemption(offer_id)
