"""Outcomes of decisions that this store does not hold: another store's, or a terminal's that is not reported yet.

Invariant: they reach neither this store's learner nor its increments, and leave it only by an explicit export.
"""

from collections import OrderedDict
from pathlib import Path

import msgspec

from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.storage.event_journal import OutcomeEvent
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.client.storage.saved_state import read_saved_state
from fedbandit.protocol.limits import MAX_OUTCOME_WINDOW_S

MAX_KEPT_COUNT = 200_000
MAX_EVICTED_COUNT = 2
"""For each new outcome. A longer eviction would show in the duration of a step."""


class KeptOutcome(msgspec.Struct, frozen=True, array_like=True, gc=False):
    row_id: int
    coupon_code: str
    redeemed: bool
    elapsed_s: float
    day: int = 0
    """For this store's own coupon, the day on which the totals count a redemption. Release 0.4.0 counted none."""


class KeptOutcomes:
    """Not thread-safe."""

    def __init__(self, saved: Records) -> None:
        rows = saved.decode_rows(Table.KEPT_OUTCOMES, KeptOutcome)
        self._outcomes = OrderedDict((outcome.coupon_code, outcome) for outcome in rows)
        self._last_row_id = max((outcome.row_id for outcome in self._outcomes.values()), default=0)
        self._unsaved: dict[int, KeptOutcome | None] = {}

    def __len__(self) -> int:
        return len(self._outcomes)

    def is_not_redeemed(self, coupon_code: str) -> bool:
        return coupon_code in self._outcomes and not self._outcomes[coupon_code].redeemed

    def list_outcomes(self) -> list[KeptOutcome]:
        return list(self._outcomes.values())

    def set_day(self, outcome: KeptOutcome, day: int) -> None:
        self._outcomes[outcome.coupon_code] = self._unsaved[outcome.row_id] = msgspec.structs.replace(outcome, day=day)

    def add_outcome(self, coupon_code: str, redeemed: bool, now_s: float, day: int = 0) -> bool:
        """Return False if the code already has an outcome, which stays."""
        if coupon_code in self._outcomes:
            return False
        self._last_row_id += 1
        outcome = KeptOutcome(self._last_row_id, coupon_code, bool(redeemed), now_s, day)
        self._outcomes[coupon_code] = self._unsaved[outcome.row_id] = outcome
        for _ in range(MAX_EVICTED_COUNT):
            oldest = next(iter(self._outcomes.values()))
            if len(self._outcomes) > MAX_KEPT_COUNT or now_s - oldest.elapsed_s > MAX_OUTCOME_WINDOW_S:
                self.take_outcome(oldest.coupon_code)
        return True

    def take_outcome(self, coupon_code: str) -> KeptOutcome | None:
        if (outcome := self._outcomes.pop(coupon_code, None)) is not None:
            self._unsaved[outcome.row_id] = None
        return outcome

    def save_state(self, unsaved: Records) -> None:
        unsaved.update_rows(Table.KEPT_OUTCOMES, self._unsaved)
        self._unsaved.clear()


def read_kept_outcomes(state_directory: Path) -> list[KeptOutcome]:
    """Return those of other stores' coupons, oldest first. The store may be running."""
    records, events = read_saved_state(state_directory, [Table.KEPT_OUTCOMES])
    kept, store_tag = KeptOutcomes(records), compute_store_tag(records.decode_section(Section.STORE_ID, str) or "")

    def is_foreign(reference: str) -> bool:
        return (coupon := Coupon.parse_reference(reference)) is not None and coupon.store_tag != store_tag

    for event in events:
        if isinstance(event, OutcomeEvent) and is_foreign(event.reference):
            kept.add_outcome(event.reference, event.redeemed, event.time_s - event.age_s)
    return [each for each in kept.list_outcomes() if is_foreign(each.coupon_code)]
