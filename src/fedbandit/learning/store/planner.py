"""One store's `SharingPolicy`, in terms of offer IDs, with a constant-time call for each checkout.

Invariant: whatever the views say, shared decisions never exceed `SHARED_DECISION_BURST` plus `MAX_SHARED_FRACTION` of
the checkouts.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Annotated, Literal

import msgspec
import numpy as np
from msgspec import Meta

from fedbandit.learning import constants
from fedbandit.learning.store import sharing
from fedbandit.learning.store.downloads import DownloadIntervals
from fedbandit.learning.store.migrations import migrate_plan_times
from fedbandit.learning.store.sharing import SharingPolicy, split_cost
from fedbandit.learning.view.demand import (
    FIRST_LEVEL_INDEX,
    MAX_DEMAND_COUNT,
    MAX_RUN_COUNT,
    MAX_RUN_LENGTH,
    compute_store_key,
    get_slot_levels,
)
from fedbandit.learning.view.model import MAX_DOWNLOAD_INTERVAL_S, SegmentModel
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import Count

EVALUATION_INTERVAL_S = 4.0
"""A store with checkouts counts them this often, and after each new model."""
CLOSED_GAP_S = 1200.0
"""After so long without a checkout, the store is taken to have been closed."""

_STORE = np.zeros(1, dtype=np.int64)


@dataclass(frozen=True, slots=True)
class SharingStatus:
    """Public facts about the store. None of them may depend on an outcome.

    Attributes:
        shared_counts: The unsealed shared decisions by offer ID.
        budget_left: The highest cost that a key without charges can pay, in nanoepsilon. 0 once a limit is reached.
        earliest_seal_s: Infinite while an increment is pending.
        keyless_budget_left: The same for checkouts without a key.
        min_cost: The store refuses a `Seal` that costs less.
        last_decision_s: The time of the latest unsealed shared decision.
        checkout_count: The checkouts since the previous status.
        keyless_count: Those that have no key and are not private.
        unspent_count: Those whose key could contribute.
        accepts_keyless: False once the unsealed increment takes no more keyless decisions, as after a restart.
        report_lag_s: Terminals may still hold reports from this long ago, so a seal is later by as much.
        has_levels: Whether the store serves the demands of match levels.
        shared_limits: By capped offer's ID, the shared decisions that its reserve has left.
    """

    now_s: float
    shared_counts: Mapping[str, int]
    budget_left: int
    earliest_seal_s: float
    view_age_s: float
    keyless_budget_left: int = 0
    min_cost: int = 2
    last_decision_s: float = -math.inf
    checkout_count: int = 0
    keyless_count: int = 0
    unspent_count: int = 0
    accepts_keyless: bool = True
    report_lag_s: float = 0.0
    has_levels: bool = False
    shared_limits: Mapping[str, int] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Seal:
    """Seal the shared decisions of `offer_ids`, and make all other unsealed ones local-only."""

    offer_ids: tuple[str, ...]
    count_cost: int
    sum_cost: int
    slot_id: int = 0


@dataclass(frozen=True, slots=True)
class Discard:
    """Make all unsealed shared decisions local-only. It costs no budget."""


class _SavedPanel(msgspec.Struct, frozen=True, array_like=True):
    slot_id: Annotated[int, Meta(ge=0, le=2**62)]
    measured_offers: Annotated[list[Count], Meta(max_length=MAX_RUN_COUNT)]


class _SavedPlanner(msgspec.Struct, frozen=True, array_like=True):
    """Format 1 ends after `allowance`, and its plan is dropped. `migrate_plan_times` reads the times of format 2."""

    format_version: Literal[1, 2, 3]
    offer_ids: Annotated[list[str], Meta(max_length=MAX_RUN_COUNT)]
    unused: bool
    allowance: Annotated[float, Meta(le=sharing.SHARED_DECISION_BURST)]
    run_lengths: Annotated[list[Annotated[int, Meta(ge=0, le=MAX_RUN_LENGTH + 1)]], Meta(max_length=MAX_RUN_COUNT)] = []
    served_count: Count = 0
    cost: int = 0
    start_s: float = 0.0
    deadline_s: float = 0.0
    wait_s: float = 0.0
    slot_id: Annotated[int, Meta(ge=0, le=2**62)] = 0
    panels: Annotated[list[_SavedPanel], Meta(max_length=MAX_DEMAND_COUNT)] = []
    mean_s: float = 0.0
    last_s: float = 0.0


class StorePlanner:
    """Not thread-safe. It shares nothing until `set_model` is called with a model."""

    cost = 0
    """Of the present or next plan, in nanoepsilon. The store offers only checkouts whose account can pay it."""
    next_event_s = math.inf
    """When `advance` expects to start, complete or seal a plan, as of its last call. A prediction from public data."""

    def __init__(
        self, random_source: np.random.Generator, min_download_interval_s: float = 0.0, store_id: str = ""
    ) -> None:
        self._policy = SharingPolicy(np.array([compute_store_key(store_id)], np.uint64))
        self._downloads = DownloadIntervals(random_source, min_download_interval_s)
        self._download_s = -math.inf
        self._model: SegmentModel | None = None
        self._catalogue = Catalogue()
        self._has_new_model = False
        self._idle_span_s = (0.0, 0.0)
        """The times between which the store is on no panel of the model."""
        self._plan_offer_ids: list[str] = []
        self._queue: list[str] = []
        """The plan's remaining decisions, last first."""
        self._open_count = self._served_count = 0
        self._start_s = self._next_offer_end_s = self._seal_s = self._deadline_s = 0.0
        self._checkout_count = self._keyless_count = self._unspent_count = 0
        self._counted_until_s = self._last_advance_s = -math.inf
        self._saved: bytes | None = None

    @property
    def can_download_early(self) -> bool:
        """Whether a new model may end the delay that `draw_download_delay_s` last returned."""
        return self._downloads.can_download_early

    @property
    def match_level(self) -> int | None:
        """The only level that the present plan serves. A customer with another one is treated as ineligible."""
        level = int(get_slot_levels(self._policy.slot_id)[0])
        return None if level < 0 else level

    def set_model(self, model: SegmentModel | None, catalogue: Catalogue) -> None:
        self._model, self._catalogue, self._has_new_model = model, catalogue, True
        self._idle_span_s = (0.0, 0.0)

    def select_shared_offer(self) -> str | None:
        """Return the offer of the shared decision of a checkout that could contribute, if it has one."""
        if self._open_count <= 0:
            return None
        self._open_count -= 1
        return self._queue.pop()

    def advance(self, status: SharingStatus) -> Seal | Discard | None:
        """Start, continue or end a plan. A `Seal` or a `Discard` ends it."""
        now_s, has_new_model = status.now_s, self._has_new_model
        self._has_new_model, self.next_event_s = False, math.inf
        has_new_checkouts = self._count_checkouts(status, is_urgent=has_new_model)
        if not self._plan_offer_ids:
            if any(status.shared_counts.values()):
                return Discard()
            self.cost = self._select_cost(status)
            if has_new_checkouts and sharing.may_start_plan(status.view_age_s, status.earliest_seal_s - now_s):
                self._start_plan(status)
            if not self._plan_offer_ids:
                self._predict_first_plan(now_s)
                return None
        if status.budget_left < self.cost or now_s < self._start_s - HOUR_S:  # The budget fell, or the clock was ahead.
            self.cancel_plan()
            return Discard()
        if has_new_model and self._model is not None:
            self._update_wait(self._model, now_s)
        if has_new_model or now_s >= self._next_offer_end_s:
            self._build_queue(status)
        if (served_count := sum(status.shared_counts.values())) != self._served_count:
            self._add_shared_decisions(served_count - self._served_count, status)
        if has_new_checkouts and not status.accepts_keyless:
            self._policy.stop_keyless_plans(_STORE, np.array([status.last_decision_s]))
            self._deadline_s = float(self._policy.deadline_s[0])
            self._add_shared_decisions(0, status)
        is_serving = now_s < self._deadline_s
        self._open_count = min(len(self._queue), int(self._policy.allowance[0])) if is_serving else 0
        if not served_count:
            if not (is_serving and self._queue):
                self.cancel_plan()
            return None
        if now_s < max(self._seal_s + status.report_lag_s, status.earliest_seal_s):
            if is_serving and self._queue:
                self.next_event_s = now_s + len(self._queue) * (now_s - self._start_s) / served_count
            elif now_s < self._seal_s:
                self.next_event_s = self._seal_s
            return None
        offer_ids = tuple(offer_id for offer_id in self._plan_offer_ids if status.shared_counts.get(offer_id))
        self.cancel_plan()
        return Seal(offer_ids, *split_cost(self.cost, self.match_level is not None), int(self._policy.slot_id[0]))

    def cancel_plan(self) -> None:
        self._policy.end_plans(_STORE)
        self._plan_offer_ids, self._queue, self._open_count, self._served_count, self._saved = [], [], 0, 0, None

    def draw_download_delay_s(self, now_s: float) -> float:
        """Return the time until the next download. Call it once after each download."""
        starts_s = (max(offer.start_s, self._catalogue.campaign_start_s) for offer in self._catalogue.offers)
        next_start_s = min((start_s for start_s in starts_s if start_s > now_s), default=math.inf)
        interval_s = MAX_DOWNLOAD_INTERVAL_S if self._model is None else self._model.download_interval_s
        self._downloads.record_download(now_s - self._download_s)
        self._download_s = now_s
        return self._downloads.draw_delay_s(interval_s, next_start_s - now_s)

    def dump(self) -> bytes:
        if self._saved is None:
            policy = self._policy
            saved = _SavedPlanner(
                3,
                self._plan_offer_ids,
                False,
                float(policy.allowance[0]),
                policy.run_lengths[0, : len(self._plan_offer_ids)].tolist(),
                self._served_count,
                self.cost,
                self._start_s,
                self._deadline_s,
                float(policy.wait_s[0]),
                int(policy.slot_id[0]),
                [
                    _SavedPanel(int(slot_id), numbers[numbers != sharing.NO_OFFER].tolist())
                    for slot_id, numbers in zip(policy.panel_slot_ids[0], policy.measured_offers[0], strict=True)
                ],
                float(policy.mean_s[0]),
                float(policy.last_s[0]),
            )
            self._saved = encode_message(saved)
        return self._saved

    def restore_state(self, data: bytes) -> None:
        """Continue from a `dump`."""
        saved, policy = decode_message(data, _SavedPlanner), self._policy
        self._plan_offer_ids = saved.offer_ids[: len(saved.run_lengths)]
        self._served_count, self.cost, self._start_s = saved.served_count, saved.cost, saved.start_s
        self._deadline_s = policy.deadline_s[0] = saved.deadline_s
        policy.allowance[0], policy.slot_id[0], policy.start_s[0] = saved.allowance, saved.slot_id, saved.start_s
        times_s = saved.wait_s, saved.mean_s, saved.last_s
        if saved.format_version == 2:
            times_s = migrate_plan_times(saved.start_s, saved.wait_s, plan_s=saved.mean_s)
        policy.wait_s[0], policy.mean_s[0], policy.last_s[0] = times_s
        policy.run_lengths[0, : len(saved.run_lengths)] = saved.run_lengths
        for index, panel in enumerate(saved.panels):
            policy.panel_slot_ids[0, index] = panel.slot_id
            policy.measured_offers[0, index, : len(panel.measured_offers)] = panel.measured_offers

    def _count_checkouts(self, status: SharingStatus, *, is_urgent: bool) -> bool:
        """Return whether the policy was given new checkouts."""
        now_s = status.now_s
        if not self._checkout_count and not 0 <= now_s - self._counted_until_s < CLOSED_GAP_S:
            # The new checkouts span the whole time since the last call, also if that is long.
            start_s = self._last_advance_s if -math.inf < self._last_advance_s <= now_s else now_s
            self._counted_until_s = start_s if status.checkout_count else -math.inf
        self._last_advance_s = now_s
        self._checkout_count += status.checkout_count
        self._keyless_count += status.keyless_count
        self._unspent_count += status.unspent_count
        duration_s = now_s - self._counted_until_s
        # A launch waits for the first plans, so they start as soon as the policy allows.
        is_urgent |= 0 < sharing.MIN_OBSERVED_CHECKOUT_COUNT - self._policy.checkout_count[0] <= self._checkout_count
        if not self._checkout_count or (0 <= duration_s < EVALUATION_INTERVAL_S and not is_urgent):
            return False
        counts = np.array([[self._checkout_count], [self._checkout_count - self._keyless_count], [self._unspent_count]])
        if self._policy.allowance[0] < sharing.SHARED_DECISION_BURST:
            self._saved = None
        self._policy.add_checkouts(_STORE, counts[0], counts[1], counts[2], min(max(duration_s, 0.0), HOUR_S))
        self._checkout_count = self._keyless_count = self._unspent_count = 0
        self._counted_until_s = now_s
        return True

    def _predict_first_plan(self, now_s: float) -> None:
        missing_count = sharing.MIN_OBSERVED_CHECKOUT_COUNT - self._policy.checkout_count[0] - self._checkout_count
        if self._checkout_count and missing_count > 0:
            self.next_event_s = now_s + float(missing_count) * (now_s - self._counted_until_s) / self._checkout_count

    def _select_cost(self, status: SharingStatus) -> int:
        """A store with hardly any keys spends what its keyless account has left."""
        checkout_count, _, keyed_count, _ = self._policy.traffic[:, 0].tolist()
        lacks_keys = not keyed_count or keyed_count < constants.MIN_UNSPENT_SHARE * checkout_count
        can_pay_keyless = status.keyless_budget_left >= status.min_cost
        return status.keyless_budget_left if lacks_keys and can_pay_keyless else status.budget_left

    def _start_plan(self, status: SharingStatus) -> None:
        model, policy, now_s = self._model, self._policy, status.now_s
        if (
            model is None
            or status.budget_left < status.min_cost
            or self._idle_span_s[0] <= now_s < self._idle_span_s[1]
        ):
            return
        if not status.has_levels:
            model = replace(model, demands=model.demands[:FIRST_LEVEL_INDEX])
        self._idle_span_s = now_s, policy.find_next_draw_s(0, model.demands, now_s)
        if now_s < self._idle_span_s[1]:
            return
        cost = self._select_cost(status)
        offer_ids = {offer.number: offer.offer_id for offer in self._catalogue.offers if offer.is_active(now_s)}
        numbers = np.fromiter(offer_ids, np.int64)
        has_keyless_budget = np.array([status.keyless_budget_left >= cost])
        limits = np.array([[max(status.shared_limits.get(each, math.inf), 0) for each in offer_ids.values()]], float)
        if len(policy.start_plans(_STORE, model.get_demands(numbers), numbers, has_keyless_budget, now_s, limits)):
            self._plan_offer_ids = [
                offer_ids[number] for number in policy.offers[0].tolist() if number != sharing.NO_OFFER
            ]
            self.cost, self._start_s, self._deadline_s = cost, now_s, float(policy.deadline_s[0])
            self._build_queue(status)

    def _update_wait(self, model: SegmentModel, now_s: float) -> None:
        numbers = {offer.offer_id: offer.number for offer in self._catalogue.offers}
        planned_numbers = [numbers.get(offer_id, sharing.NO_OFFER) for offer_id in self._plan_offer_ids]
        self._policy.offers[0, : len(planned_numbers)] = planned_numbers  # A dump has only their IDs.
        self._policy.update_waits(_STORE, model.demands, model.offer_numbers, now_s)
        self._deadline_s = float(self._policy.deadline_s[0])

    def _build_queue(self, status: SharingStatus) -> None:
        """Interleave what is left of the runs of active offers, so that all advance in proportion to their lengths."""
        planned_ids = set(self._plan_offer_ids)
        offers = [each for each in self._catalogue.offers if each.offer_id in planned_ids]
        ends_s = {offer.offer_id: offer.end_s or math.inf for offer in offers if offer.is_active(status.now_s)}
        self._next_offer_end_s = min(ends_s.values(), default=math.inf)
        positions = [
            np.arange(status.shared_counts.get(offer_id, 0) + 0.5, length * (offer_id in ends_s)) / max(length, 1)
            for offer_id, length in zip(self._plan_offer_ids, self._policy.run_lengths[0].tolist(), strict=False)
        ]
        runs = np.repeat(np.arange(len(positions)), [len(each) for each in positions])
        order = np.argsort(np.concatenate(positions), kind="stable")[::-1]
        self._queue = [self._plan_offer_ids[run] for run in runs[order].tolist()]
        self._add_shared_decisions(sum(status.shared_counts.values()) - self._served_count, status)

    def _add_shared_decisions(self, count: int, status: SharingStatus) -> None:
        policy = self._policy
        policy.remaining_count[0] = len(self._queue) + count
        policy.add_shared_decisions(_STORE, np.array([count]), np.array([status.last_decision_s]))
        self._served_count += count
        self._seal_s, self._saved = float(policy.seal_s[0]), None
