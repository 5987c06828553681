"""Decisions that can still take an outcome, and the path from them to the local learner.

Invariants:
- The learner takes each decision and its first outcome once, also across a crash. It is saved less often than the
  decisions, so a block keeps the states that the saved learner has seen, and a restart replays the difference.
- A checkout without an offer has an entry too. The sizes of blocks and their eviction therefore depend only on the
  times of checkouts, and on the decisions that terminals report or that a start replays.
"""

import bisect

from fedbandit.client.coupons.coupon_codes import MAX_BLOCK_ENTRY_COUNT, draw_block_tags
from fedbandit.client.coupons.daily_totals import DailyTotals
from fedbandit.client.decisions.decision_blocks import (
    ABSENT,
    ENTRY,
    FIRST_DELAY_BIN,
    NOT_REDEEMED,
    PENDING,
    REDEEMED,
    Block,
    LearnerSave,
)
from fedbandit.client.decisions.offer_codes import NO_OFFER_CODE, OfferCodes
from fedbandit.client.decisions.offline_decisions import OfflineDecision
from fedbandit.client.decisions.window_history import WindowHistory
from fedbandit.client.results import OutcomeResult
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.view.delay import BIN_END_S
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.limits import MAX_OUTCOME_WINDOW_S, NO_MATCH_LEVEL

RETENTION_S = 35 * DAY_S
"""How long a decision takes a late outcome after the catalogue's longest window has closed."""
OFFLINE_RETENTION_S = RETENTION_S + MAX_OUTCOME_WINDOW_S
"""Another store exports a coupon for that much longer. An evicted offline decision looks like an unreported one."""
MAX_ENTRY_COUNT = 3_000_000
"""Above it, the oldest blocks whose windows have closed are evicted early."""
MAX_OPEN_BLOCK_COUNT = 160_000
"""Above it, blocks with open windows are evicted too. It holds `MAX_OUTCOME_WINDOW_S` at 2.5 checkouts a second."""
BLOCK_ENTRY_COUNT = 256
"""A block is complete when it is saved with this many entries or more, which bounds the size of the next write."""
_END_SLACK_S = 1.0
"""Added to `Block.end_s`, so that most checkouts of a busy store need not update it."""
_RECORDED = OutcomeResult.RECORDED  # Looking up an enum's member takes 2% of a decision.
_DELAY_BIN_END_S = BIN_END_S[:-1].tolist()
_pack_entry = ENTRY.pack


class OpenDecisions:
    """Not thread-safe. Times are elapsed times.

    Attributes:
        windows_s: The outcome window of each offer in the catalogue. The owner keeps it current.
        totals: Counts each decision and redemption once. The owner saves it with each snapshot.
        campaign_offset_s: Campaign time minus elapsed time, for `totals`. The owner keeps it current.
        window_history: The owner records the longest of `windows_s` in it with each snapshot.
        late_redemption_count: The redemptions that were taken after their window.
    """

    def __init__(
        self,
        learner: StoreLearner,
        offer_codes: OfferCodes,
        windows_s: dict[str, float],
        saved: Records,
        store_tag: str,
    ) -> None:
        self._learner, self._offer_codes, self.windows_s = learner, offer_codes, windows_s
        self._store_tag = store_tag
        self.totals, self.campaign_offset_s = DailyTotals(saved), 0.0
        self._blocks = {block.prefix: block for block in saved.decode_rows(Table.DECISION_BLOCKS, Block)}
        self._last_row_id = max((block.row_id for block in self._blocks.values()), default=0)
        self._current: Block | None = None
        self.window_history = WindowHistory(saved, RETENTION_S)
        self._unsaved: dict[str, Block] = {}
        self.late_redemption_count = saved.decode_section(Section.LATE_REDEMPTION_COUNT, int) or 0
        self._saved_late_count = self.late_redemption_count
        learner_save = saved.decode_section(Section.LEARNER_SAVE, LearnerSave) or LearnerSave()
        self._learner_save_count = learner_save.count
        for block in self._blocks.values():
            if block.learner_save_count < learner_save.count:
                block.learned_states = None
        self._unlearned = {prefix: each for prefix, each in self._blocks.items() if each.learned_states is not None}
        for block in self._unlearned.values():
            self._replay_block(block, block.learned_states or b"")

    def add_checkout(
        self, offer_id: str | None, now_s: float, max_window_s: float, match_levels: dict[str, int] | None = None
    ) -> str | None:
        """Return the new decision's ID, or None without `offer_id`. No offer's window exceeds `max_window_s`."""
        block = self._current
        if block is None or len(block.states) == MAX_BLOCK_ENTRY_COUNT:
            while (prefix := draw_block_tags(self._store_tag)) in self._blocks:
                pass
            block = self._current = self._create_block(prefix, now_s)
        if block.prefix not in self._unsaved:
            self._mark_changed(block)
        if now_s + max_window_s > block.end_s:
            block.end_s = now_s + max_window_s + _END_SLACK_S
        level = NO_MATCH_LEVEL if match_levels is None or offer_id is None else match_levels.get(offer_id, 0)
        self._learner.add_checkout(offer_id, level)
        block.levels.append(level)
        if offer_id is None:
            block.entries.extend(_pack_entry(NO_OFFER_CODE, 0.0))
            block.states.append(ABSENT)
            return None
        index = len(block.states)
        block.entries.extend(_pack_entry(self._offer_codes.codes[offer_id], now_s - block.start_s))
        block.states.append(PENDING)
        self.totals.add_print(offer_id, now_s + self.campaign_offset_s)
        return f"{block.prefix}-{index}"

    def has_decision(self, decision: OfflineDecision) -> bool:
        block = self._blocks.get(decision.prefix)
        return block is not None and decision.number < len(block.states) and block.states[decision.number] != ABSENT

    def find_day(self, time_s: float) -> int:
        return self.totals.find_day(time_s + self.campaign_offset_s)

    def import_decision(
        self,
        decision: OfflineDecision,
        now_s: float,
        max_window_s: float,
        age_s: float = 0.0,
        is_provisional: bool = False,
    ) -> str:
        """Register `decision` unless it is known, and return its ID for `record_outcome`.

        The print of a provisional one does not count, because the store may have counted and then forgotten it.
        """
        decision_id = f"{decision.prefix}-{decision.number}"
        if not self.has_decision(decision):
            block = self._add_entry(decision, now_s, max_window_s)
            if is_provisional:
                block.provisional_counts[decision.number] = None
            else:
                self.totals.add_count(self.find_day(now_s - age_s), decision.offer_id, False, 1, decision_id)
        return decision_id

    def confirm_decision(self, decision: OfflineDecision, time_s: float) -> bool:
        """Count the print of a provisional decision by its own report. Return False if it is not provisional."""
        block, decision_id = self._blocks[decision.prefix], f"{decision.prefix}-{decision.number}"
        if decision.number not in block.provisional_counts:
            return False
        self._mark_changed(block)
        self.totals.add_count(self.find_day(time_s), decision.offer_id, False, 1, decision_id)
        redemption = block.provisional_counts.pop(decision.number)
        if redemption is not None and redemption[1] != decision.offer_id:  # The outcome's ID was misread.
            self.totals.add_count(redemption[0], decision.offer_id, True, 1, decision_id)
            self.totals.add_count(*redemption, True, -1, decision_id)
        return True

    def add_foreign_print(self, decision: OfflineDecision, now_s: float, age_s: float) -> bool:
        """Count, once, what a terminal has printed for its previous store. Return whether it is new.

        Its block has another prefix and no offer, so it takes no outcome and teaches the learner nothing.
        """
        if self.has_decision(marker := OfflineDecision(f"{decision.prefix}m", decision.number, "")):
            return False
        self._add_entry(marker, now_s, 0.0)
        decision_id = f"{decision.prefix}-{decision.number}"
        self.totals.add_count(self.find_day(now_s - age_s), decision.offer_id, False, 1, decision_id)
        return True

    def _add_entry(self, decision: OfflineDecision, now_s: float, max_window_s: float) -> Block:
        prefix, index, offer_id, level = decision
        block = self._blocks.get(prefix) or self._create_block(prefix, now_s)
        self._mark_changed(block)
        block.end_s = max(block.end_s, now_s + max_window_s + _END_SLACK_S)
        added_count = max(0, index + 1 - len(block.states))
        block.entries += bytes(added_count * ENTRY.size)
        block.states += bytes(added_count)
        block.levels += bytes(added_count)
        offer_code = self._offer_codes.codes.get(offer_id, NO_OFFER_CODE)
        if offer_code == NO_OFFER_CODE:
            block.uncoded_offer_ids[index] = offer_id
        ENTRY.pack_into(block.entries, index * ENTRY.size, offer_code, now_s - block.start_s)
        block.states[index], block.levels[index] = PENDING, level
        self._learner.add_decision(offer_id, level)
        return block

    def record_outcome(
        self, decision_id: str, redeemed: bool, now_s: float, age_s: float = 0.0, day: int = 0
    ) -> OutcomeResult:
        """A redemption counts on `day`, or by default on that of `age_s` before `now_s`."""
        prefix, _, index_text = decision_id.partition("-")
        try:
            block, index = self._blocks[prefix], int(index_text)
            state = block.states[index]
        except (LookupError, ValueError):
            return OutcomeResult.UNKNOWN
        if state == ABSENT or index < 0 or f"{index}" != index_text:
            return OutcomeResult.UNKNOWN
        if state != PENDING:
            return OutcomeResult.DUPLICATE
        if prefix not in self._unsaved:
            self._mark_changed(block)
        if not redeemed:
            block.states[index] = NOT_REDEEMED
            return _RECORDED
        offer_id, decision_s = self._decode_entry(block, index)
        delay_s = now_s - decision_s
        delay_bin = bisect.bisect_left(_DELAY_BIN_END_S, delay_s)
        block.states[index] = FIRST_DELAY_BIN + delay_bin
        self._learner.add_redemption(offer_id, decision_s, delay_bin, block.levels[index])
        day = day or self.totals.find_day(now_s - age_s + self.campaign_offset_s)
        billed_id = offer_id or block.uncoded_offer_ids.get(index, "")
        self.totals.add_count(day, billed_id, True, 1, f"{prefix}-{index_text}")  # No subclass of `str` is encoded.
        if index in block.provisional_counts:
            block.provisional_counts[index] = day, billed_id
        self.late_redemption_count += delay_s - age_s > self.windows_s.get(offer_id, delay_s)
        return _RECORDED

    def is_not_redeemed(self, decision_id: str) -> bool:
        """Return whether the decision, which `Coupon.decision_id` names, has that outcome."""
        prefix, _, index_text = decision_id.partition("-")
        block, index = self._blocks.get(prefix), int(index_text)
        return block is not None and index < len(block.states) and block.states[index] == NOT_REDEEMED

    def withdraw_decision(self, decision_id: str, day: int = 0) -> bool:
        """Forget an unserved decision of `add_checkout`. Return False if it is evicted or has an outcome."""
        prefix, _, index_text = decision_id.partition("-")
        block, index = self._blocks.get(prefix), int(index_text)
        if block is None or block.states[index] != PENDING:
            return False
        self._mark_changed(block)
        block.states[index] = ABSENT
        offer_id, decision_s = self._decode_entry(block, index)
        self._learner.remove_decision(offer_id, decision_s, block.levels[index])
        offer_id = offer_id or block.uncoded_offer_ids.get(index, "")
        self.totals.add_count(day or self.find_day(decision_s), offer_id, False, -1, decision_id)
        return True

    def evict_blocks(self, now_s: float, unsaved: Records, excess_s: float = 0.0) -> None:
        """The caller must save the learner in the same snapshot. `now_s` overstates an age by at most `excess_s`."""
        current_window_s = max(self.windows_s.values(), default=0.0)
        evicted: list[Block] = []
        block_count, entry_count = len(self._blocks), sum([len(block.states) for block in self._blocks.values()])
        for block in self._blocks.values():
            end_s, max_window_s, retention_s = block.end_s, current_window_s, 0.0
            if entry_count <= MAX_ENTRY_COUNT:
                max_window_s = self.window_history.get_max_window_s(block.start_s)
                retention_s = (OFFLINE_RETENTION_S if block.prefix[0] == "t" else RETENTION_S) + excess_s
            if block.start_s + max_window_s > end_s:  # A window has become longer since the block's checkouts.
                end_s = min(end_s, block.start_s + DAY_S) + max_window_s
            if block_count > MAX_OPEN_BLOCK_COUNT or now_s > end_s + retention_s:
                evicted.append(block)
                block_count, entry_count = block_count - 1, entry_count - len(block.states)
        for block in evicted:
            if block is self._current:
                self._current = None
            for blocks in (self._blocks, self._unsaved, self._unlearned):
                blocks.pop(block.prefix, None)
            unsaved.delete_row(Table.DECISION_BLOCKS, block.row_id)

    def mark_learner_saved(self, unsaved: Records) -> None:
        """Writes one row, because the number of blocks that changed since the last save depends on outcomes."""
        for block in self._unlearned.values():
            block.learned_states = None
        self._unlearned.clear()
        self._learner_save_count += 1
        unsaved.put_section(Section.LEARNER_SAVE, LearnerSave(self._learner_save_count))

    def save_state(self, now_s: float, unsaved: Records) -> None:
        for block in self._unsaved.values():
            unsaved.put_row(Table.DECISION_BLOCKS, block.row_id, block)
        self._unsaved.clear()
        if self.late_redemption_count != self._saved_late_count:
            unsaved.put_section(Section.LATE_REDEMPTION_COUNT, self.late_redemption_count)
            self._saved_late_count = self.late_redemption_count
        current = self._current
        if current is not None and (len(current.states) >= BLOCK_ENTRY_COUNT or now_s - current.start_s > DAY_S):
            self._current = None

    def _create_block(self, prefix: str, now_s: float) -> Block:
        self._last_row_id += 1
        block = self._blocks[prefix] = Block(self._last_row_id, prefix, now_s)
        return block

    def _mark_changed(self, block: Block) -> None:
        """Call it before the change."""
        self._unsaved[block.prefix] = self._unlearned[block.prefix] = block
        if block.learned_states is None:
            block.learned_states, block.learner_save_count = bytes(block.states), self._learner_save_count

    def _decode_entry(self, block: Block, index: int) -> tuple[str, float]:
        offer_code, time_s = ENTRY.unpack_from(block.entries, index * ENTRY.size)
        return self._offer_codes.offer_ids.get(offer_code, ""), block.start_s + time_s

    def _replay_block(self, block: Block, learned_states: bytes) -> None:
        if learned_states == block.states:
            return
        old_states = learned_states.ljust(len(block.states), bytes([ABSENT]))
        for index, (old_state, state) in enumerate(zip(old_states, block.states, strict=True)):
            if old_state == state:
                continue
            (offer_id, decision_s), level = self._decode_entry(block, index), block.levels[index]
            if old_state == ABSENT:
                self._learner.add_decision(offer_id, level)
            if state == ABSENT:
                self._learner.remove_decision(offer_id, decision_s, level)
            if state >= REDEEMED:
                self._learner.add_redemption(
                    offer_id, decision_s, None if state == REDEEMED else state - FIRST_DELAY_BIN, level
                )
