"""The leases within which a store's decisions use its quotas without touching the disk.

Invariants:
- An offer's prints never exceed its two limits in the last durable record, and those never exceed its quota. A start
  counts both limits as used. Only `close` saves the exact use.
- Together the two leases are at most `MAX_LEASE_SHARE` of the quota, or one print. An inactive offer has none,
  and the private one ends where the pace would reach 0, because many stores lose their leases every night. A scarce
  quota has no private lease around the time at which that usually happens.
- A record takes effect only after the markers of all earlier ones are deleted, so an older one is taken for a copy.
  A copy forfeits its quotas, and asks for later ones as another holder.
- The private counters are secret. The reserve, its counters, and the time and size of each record depend only on
  views, times and the number of checkouts. Those counters are read and their limits change only in `start_step`,
  because the time of anything later in a step depends on outcomes.
"""

import logging
import math
import secrets
import zlib
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.client.quotas.power_offs import PowerOffHistory
from fedbandit.client.quotas.quota_table import ROW, QuotaRecord, QuotaTable, RedemptionCounter, list_counts
from fedbandit.client.results import Decision
from fedbandit.client.storage.records import Records, Section
from fedbandit.learning.arrays import BoolArray, IntArray
from fedbandit.learning.store import pacing
from fedbandit.privacy.padding import find_next_slot_s
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.quotas import HOLDER_ID_BYTES, QuotaCursor

logger = logging.getLogger(__name__)

LEASE_DURATION_REAL_S = 20.0
MIN_LEASE_COUNT = 8
"""A lease covers the checkouts of that duration, and at least so many. It is renewed after half of them."""
MAX_LEASE_SHARE = 1 / 8
"""Of a quota. A lease that it limits is renewed sooner, but no faster than for `MAX_PACE_FACTOR` times an even pace."""
MAX_PACE_FACTOR = 100
IDLE_DURATION_REAL_S = 300.0
"""A lease that is not due by then shrinks to one print, because many stores switch their machines off at night."""
REQUEST_CHECKOUT_COUNT = 100
"""A small quota has a shared lease only for so many checkouts after a plan has named its offer."""
SCHEDULE_STEP_COUNT = 128
"""In the shortest period, at least. The schedule's limits rise only at these public times."""
GENERATION_REAL_S = 3_600.0
MAX_REFUNDABLE_COUNT = 10_000
BURST_LEASE_COUNT = 8
"""A burst is enough checkouts between two renewals to use up so many leases."""

MAX_SMALL_DAILY_COUNT = 20 * MIN_LEASE_COUNT
"""Above this quota a day, a lease that is lost every night costs no more than a closing period without one."""

_LEASE_NAMES = ["reserve", "shared_limit", "planned_count", "listed_s"]
_LEASE_ROW = np.dtype([(name, ROW[name]) for name in _LEASE_NAMES])
"""Of each listed offer. A renewal writes only these and `private_limit`, which replace those of the `QuotaRecord`.
These are public, so they can be compressed."""


class Step(NamedTuple):
    """The public facts at the start of a background step."""

    checkout_count: int
    real_s: float
    campaign_s: float
    clock_scale: float = 1.0


class QuotaBalances(QuotaTable):
    """Not thread-safe.

    Attributes:
        holder_id: None until a durable record has it.
        generation: That of the last durable record. See `ReportedHolder`.
        shared_limits: For each capped offer, how many more shared decisions the planner may make.
        may_unblock_many: Public. It follows a start, a grant, an offer's start, a step of the schedule, the end of a
            reserve, a burst, or either end of a closing period. The owner clears it.
    """

    def __init__(
        self,
        saved: Records,
        catalogue: Catalogue | None,
        step: Step,
        count_redemptions: RedemptionCounter,
        *,
        is_original: bool,
    ) -> None:
        """`catalogue` is that of the saved view."""
        record = saved.decode_section(Section.QUOTAS, QuotaRecord)
        super().__init__(record, count_redemptions)
        rows = self._rows
        lease_record = saved.decode_section(Section.LEASES, tuple[int, tuple[bytes, bytes], PowerOffHistory])
        self.generation, leases, power_offs = lease_record or (1, None, PowerOffHistory())
        self._power_offs, self._is_closing_period = power_offs.record_start(step.campaign_s), False
        self._new_generation, self._generation_end_s = self.generation, -math.inf
        if leases is not None:
            rows[_LEASE_NAMES][rows["is_listed"]] = np.frombuffer(zlib.decompress(leases[0]), _LEASE_ROW)
            rows["private_limit"][rows["is_listed"]] = np.frombuffer(leases[1], ROW["private_limit"])
        rows["durable_shared_limit"] = rows["step_shared_count"] = rows["shared_limit"]
        rows["step_planned_count"] = rows["planned_count"]
        self._planned_counts = dict(zip(self._offer_ids, rows["planned_count"].tolist(), strict=True))
        self.holder_id = None if record is None else record.holder_id
        self._new_holder_id = self.holder_id
        self.shared_limits: dict[str, int] = {}
        self.may_unblock_many = self._is_closed = self._is_activation_due = False
        self._has_changes = bool(self._offer_ids)
        self._step, self._requested_ids = step, set[str]()
        self._pending: NDArray[Any] | None = None
        """The rows of the record that awaits its commit."""
        self._lower_limits: dict[str, int] = {}
        """The shared limits that the next step lowers."""
        self._renewal, self._is_idle = step._replace(real_s=-math.inf), False
        self._due_checkout_count = self._early_checkout_count = self._early_real_s = self._idle_s = math.inf
        self._unchanged_s = -math.inf, math.inf
        """The campaign times between which no offer starts or ends."""
        self._schedule_s = -math.inf
        self._min_lease_size = self._burst_checkout_count = 0
        if record is not None and not is_original:
            self.forfeit_quotas()
        if catalogue is not None:
            self._apply_catalogue(catalogue, -math.inf)

    def use_private_print(self, offer_id: str) -> bool:
        """Return False if the capped offer must not be printed."""
        if self.capped_offers[offer_id].print_cap is not None:
            if not self.has_private_print(offer_id):
                return False
            self._private_left[offer_id] -= 1
        return True

    def has_private_print(self, offer_id: str) -> bool:
        return self._private_left.get(offer_id, 0) > 0 or self.capped_offers[offer_id].print_cap is None

    def use_shared_print(self, offer_id: str) -> bool:
        """Call it for each planned decision of a capped offer, before eligibility is read."""
        if self.shared_limits.get(offer_id, 0) <= 0 or offer_id not in self._planned_counts:
            return False
        self._requested_ids.add(offer_id)
        if self.capped_offers[offer_id].print_cap is not None:
            if self._shared_left[offer_id] <= 0:
                return False
            self._shared_left[offer_id] -= 1
        self.shared_limits[offer_id] -= 1
        self._planned_counts[offer_id] += 1
        return True

    def transfer_shared_print(self, offer_id: str) -> None:
        """The planned decision was not printed. Only private decisions may know that, so they get its print."""
        if self.capped_offers[offer_id].print_cap is not None:
            self._private_left[offer_id] += 1

    def record_checkout(self, decisions: Iterable[Decision]) -> None:
        """Call it for the decisions that a terminal can withdraw."""
        for each in decisions:
            if (offer := self.capped_offers.get(each.offer_id or "")) is not None and offer.print_cap is not None:
                self._refundable_ids[each.decision_id] = offer.offer_id
                if len(self._refundable_ids) > MAX_REFUNDABLE_COUNT:
                    self._refundable_ids.popitem(last=False)

    def refund_print(self, decision_id: str) -> str | None:
        """The decision was not printed. Return its offer's ID if the private lease gets the print back.

        That needs a decision of this process, because the last record can include the refund of an earlier one.
        """
        if (offer_id := self._refundable_ids.pop(decision_id, None)) is not None:
            self._private_left[offer_id] += 1
        return offer_id

    def set_catalogue(self, catalogue: Catalogue) -> None:
        super().set_catalogue(catalogue)
        self.shared_limits = {offer_id: self.shared_limits.get(offer_id, 0) for offer_id in self.capped_offers}

    def start_step(self, step: Step) -> None:
        """Call it only at a public time."""
        self._step, rows = step, self._rows
        if self._requested_ids:
            is_requested = np.array([each in self._requested_ids for each in self._offer_ids], bool)
            rows["request_expiry_count"][is_requested] = step.checkout_count + REQUEST_CHECKOUT_COUNT
            rows["step_shared_count"] = self._count_use()[1]
            rows["step_planned_count"] = list_counts(self._planned_counts)
            self._requested_ids.clear()
        if self._lower_limits:
            limits = np.array([self._lower_limits.get(each, np.iinfo(np.int64).max) for each in self._offer_ids], int)
            np.clip(limits, rows["step_shared_count"], rows["durable_shared_limit"], out=rows["durable_shared_limit"])
            self._lower_limits, self._has_changes, self._is_activation_due = {}, True, True
        if self._is_activation_due:
            self._is_activation_due = False
            self._shared_left = self._index_counts(rows["durable_shared_limit"] - rows["step_shared_count"])
            rows["shared_limit"] = rows["durable_shared_limit"]

    def update_shared_limits(self, prior_values: Mapping[str, float]) -> None:
        """Call it with `start_step`. `prior_values` has the view's expected value per print of each active offer."""
        rows, offers = self._rows, [self.capped_offers.get(each) for each in self._offer_ids]
        rates = [prior_values.get(each.offer_id, 0.0) / each.value if each else 0.0 for each in offers]
        has_print_cap = [each is not None and each.print_cap is not None for each in offers]
        has_redemption_cap = [each is not None and each.redemption_cap is not None for each in offers]
        share = pacing.compute_shared_share(rows["start_s"], rows["end_s"], self._step.campaign_s)
        redemptions = np.where(
            has_redemption_cap, rows["redemptions"] - rows["base_redemption_quota"], pacing.UNLIMITED
        )
        counts = pacing.count_shared_decisions(
            np.full(len(rows), pacing.UNLIMITED), redemptions, np.array(rates), share
        )
        counts = counts - rows["step_planned_count"]
        counts = np.minimum(counts, np.where(has_print_cap, rows["reserve"] - rows["step_shared_count"], np.inf))
        limits = self._index_counts(counts.astype(np.int64))
        self.shared_limits = {offer_id: max(0, limits.get(offer_id, 0)) for offer_id in self.capped_offers}

    def ensure_holder_id(self) -> None:
        if self._new_holder_id is None:
            self._new_holder_id, self._has_changes = secrets.token_bytes(HOLDER_ID_BYTES), True

    def forfeit_quotas(self) -> None:
        """Call it when another state of this store may have used them."""
        if self._new_holder_id is None:
            return
        if self._offer_ids:
            logger.warning("this state is a copy or a backup, so it forfeits its quotas of %d offers", len(self._rows))
        self.holder_id, self._new_holder_id = None, secrets.token_bytes(HOLDER_ID_BYTES)
        self._load_record(QuotaRecord(self._new_holder_id, QuotaCursor(), [], b"", self._epoch, []))
        self._pending, self._has_changes = None, True

    def is_renewal_due(self, *, is_closing: bool = False) -> bool:
        """A record whose commit has failed is repeated unchanged, because it names the same marker."""
        if self._has_changes or (is_closing and len(self._rows) and not self._is_closed):
            return True
        step, (since_s, until_s) = self._step, self._unchanged_s
        is_due = step.checkout_count >= self._due_checkout_count or step.real_s >= self._idle_s
        is_due |= step.checkout_count >= self._early_checkout_count and step.real_s >= self._early_real_s
        return (is_due or not since_s <= step.campaign_s < until_s) and self._pending is None

    def prepare_leases(self, unsaved: Records, campaign_s: float, *, is_closing: bool) -> None:
        """Add the next record to `unsaved`. A private limit that it lowers applies at once.

        `campaign_s` can be later than the step's. With `is_closing`, no decision follows `start_step`.
        """
        assert self._new_holder_id is not None
        rows, step = self._rows, self._step._replace(campaign_s=campaign_s)
        checkout_count = step.checkout_count - self._renewal.checkout_count
        is_idle = (step.real_s >= self._idle_s or (self._is_idle and not checkout_count)) and not self._is_busy()
        rate = checkout_count / max(step.real_s - self._renewal.real_s, 1.0)
        size = max(MIN_LEASE_COUNT, round(rate * LEASE_DURATION_REAL_S))
        is_active = (rows["active_s"][:, 0] <= campaign_s) & (campaign_s < rows["active_s"][:, 1]) & (not is_closing)
        quotas, old_reserves = self._compute_print_quotas(), rows["reserve"].copy()
        max_sizes = np.maximum((MAX_LEASE_SHARE * quotas).astype(np.int64), 1) * is_active
        if is_closing:
            rows["durable_shared_limit"] = rows["step_shared_count"]
        if not is_active.any():
            self._power_offs = self._power_offs._replace(is_observing=False)
        elif checkout_count:
            self._power_offs = self._power_offs.record_checkout(campaign_s, step.clock_scale)
        closing_s = self._power_offs.find_next_closing_s(campaign_s, step.clock_scale)
        self.may_unblock_many |= self._is_closing_period != (closing_s <= campaign_s)
        self._is_closing_period = closing_s <= campaign_s
        is_suspended = self._find_small_quotas(quotas, campaign_s) & self._is_closing_period
        max_shared_sizes = np.where(is_suspended, np.minimum(max_sizes, 1), max_sizes)
        shared_limits = self._plan_shared_limits(quotas, max_shared_sizes, 1 if is_idle else size, step)
        sizes = np.clip(max_sizes - (shared_limits - rows["step_shared_count"]), 0, 1 if is_idle else size)
        private_counts, rows["planned_count"] = self._count_use()[0], rows["step_planned_count"]
        pending = self._pending = rows.copy()
        due_counts = self._count_due_prints(is_active, step)
        left_counts = np.minimum(quotas - rows["reserve"] - private_counts, due_counts)
        left_counts *= ~is_suspended | self._find_surplus_quotas(quotas, due_counts)
        pending["private_limit"] = private_counts + np.clip(left_counts, 0, sizes)
        pending["shared_limit"] = shared_limits
        self._set_private_limits(np.minimum(rows["private_limit"], pending["private_limit"]))
        if self._has_changes:
            columns = self._offer_ids, pending.tobytes(), self._epoch, self._unlisted_tranches
            unsaved.put_section(Section.QUOTAS, QuotaRecord(self._new_holder_id, self.cursor, *columns))
        if checkout_count and (is_active & (quotas > 0)).any() and step.real_s >= self._generation_end_s:
            self._new_generation, self._generation_end_s = self.generation + 1, step.real_s + GENERATION_REAL_S
        listed = pending[pending["is_listed"]]
        leases = zlib.compress(listed[_LEASE_NAMES].astype(_LEASE_ROW).tobytes(), 1), listed["private_limit"].tobytes()
        unsaved.put_section(Section.LEASES, (self._new_generation, leases, self._power_offs))
        has_other_offers = not self._unchanged_s[0] <= campaign_s < self._unchanged_s[1]
        self.may_unblock_many |= self._has_changes or has_other_offers or bool((rows["reserve"] < old_reserves).any())
        is_leased = is_active & (quotas > 0)
        self._schedule_renewal(step, 1 if is_idle else size, np.maximum(sizes, 1)[is_leased], rows[is_leased])
        if (
            is_leased.any() and not self._is_closing_period
        ):  # Only a checkout ends the period, so it can last all night.
            self._unchanged_s = self._unchanged_s[0], min(self._unchanged_s[1], closing_s)
        if not is_active.any():
            self._due_checkout_count = self._idle_s = math.inf
        elif is_idle:
            self._idle_s = math.inf
        self._has_changes, self._is_closed, self._is_idle = False, is_closing, is_idle

    def activate_leases(self) -> bool:
        """Call it after each commit. Return whether that had a record of `prepare_leases`."""
        pending, self._pending = self._pending, None
        if pending is not None:
            self._set_private_limits(pending["private_limit"])
            self._rows["durable_shared_limit"], self._is_activation_due = pending["shared_limit"], True
            self.holder_id, self.generation = self._new_holder_id, self._new_generation
            checkout_count = self._step.checkout_count
            self.may_unblock_many |= checkout_count > self._burst_checkout_count
            self._burst_checkout_count = checkout_count + BURST_LEASE_COUNT * self._min_lease_size
        return pending is not None

    def _is_busy(self) -> bool:
        return self._step.checkout_count >= self._due_checkout_count

    def _count_due_prints(self, is_active: BoolArray, step: Step) -> IntArray:
        """Return how many more prints the pace allows until the next time on a public grid."""
        rows, quotas = self._rows, self._compute_print_quotas()
        is_paced = is_active & (quotas > 0) & (rows["start_s"] < rows["end_s"]) & np.isfinite(rows["end_s"])
        if not is_paced.any():
            return quotas
        min_duration_s = float((rows["end_s"] - rows["start_s"])[is_paced].min())
        interval_s = 2.0 ** math.floor(math.log2(min_duration_s / SCHEDULE_STEP_COUNT))
        time_s = find_next_slot_s(0.0, interval_s, step.campaign_s)
        self.may_unblock_many |= time_s != self._schedule_s
        self._schedule_s, base_counts = time_s, rows["base_counts"][:, 0]
        columns = quotas - base_counts, rows["redemptions"], rows["start_s"], rows["end_s"], rows["percent"] / 100
        limits = base_counts + pacing.Schedule.create(*columns).compute_print_limits(time_s)
        due_counts: IntArray = np.where(is_paced, limits - sum(self._count_use()), quotas)
        return due_counts

    def _find_small_quotas(self, quotas: IntArray, campaign_s: float) -> BoolArray:
        """Return for which a lease lost tonight matters. It is public."""
        rows = self._rows
        daily_counts = quotas * DAY_S / np.maximum(rows["end_s"] - rows["start_s"], DAY_S)
        is_small: BoolArray = (daily_counts < MAX_SMALL_DAILY_COUNT) & (rows["end_s"] > campaign_s + DAY_S)
        return is_small

    def _find_surplus_quotas(self, quotas: IntArray, due_counts: IntArray) -> BoolArray:
        """Return which have used less than half of their schedule, so that they can spare a lease. It is secret."""
        used_counts = sum(self._count_use()) - self._rows["base_counts"][:, 0]
        has_surplus: BoolArray = due_counts - pacing.PACING.max_lead * quotas > used_counts + MIN_LEASE_COUNT
        return has_surplus

    def _plan_shared_limits(self, quotas: IntArray, max_sizes: IntArray, size: int, step: Step) -> IntArray:
        """Also release the reserves that are no longer needed."""
        rows = self._rows
        shares = pacing.compute_shared_share(rows["start_s"], rows["end_s"], step.campaign_s)
        reserves = np.minimum(rows["reserve"], (shares * quotas).astype(np.int64))
        is_requested = step.checkout_count < rows["request_expiry_count"]
        sizes = np.minimum(np.where(max_sizes == 1, 1, max_sizes // 2), size)
        sizes *= is_requested | (max_sizes >= MIN_LEASE_COUNT)
        sizes = np.clip(reserves - rows["step_shared_count"], 0, sizes)
        limits, old_limits = rows["step_shared_count"] + sizes, rows["durable_shared_limit"]
        lowered = np.flatnonzero((limits < old_limits) & (sizes <= 1)).tolist()
        self._lower_limits = {self._offer_ids[index]: int(limits[index]) for index in lowered}
        saved_limits: IntArray = np.maximum(limits, old_limits)
        rows["reserve"] = np.maximum(reserves, saved_limits)
        return saved_limits

    def _schedule_renewal(self, step: Step, size: int, sizes: IntArray, rows: NDArray[Any]) -> None:
        """`sizes` and `rows` are those of the active offers with a print quota."""
        self._renewal, min_size = step, int(sizes.min(initial=size))
        self._due_checkout_count = step.checkout_count + max(1, size // 2)
        self._early_checkout_count = step.checkout_count + max(1, min_size // 2) if len(rows) else math.inf
        remaining_s = np.where(np.isfinite(rows["end_s"]), rows["end_s"] - step.campaign_s, 0.0) / step.clock_scale
        intervals_s = remaining_s * sizes / (MAX_PACE_FACTOR * rows["prints"])
        self._early_real_s = step.real_s + float(intervals_s.min(initial=LEASE_DURATION_REAL_S / 2))
        self._idle_s = step.real_s + IDLE_DURATION_REAL_S
        self._min_lease_size = max(min_size, MIN_LEASE_COUNT // 2)
        times_s = self._rows["active_s"]
        self._unchanged_s = (
            float(times_s[times_s <= step.campaign_s].max(initial=-math.inf)),
            float(times_s[times_s > step.campaign_s].min(initial=math.inf)),
        )

    def _set_private_limits(self, limits: IntArray) -> None:
        self._private_left = self._index_counts(limits - self._count_use()[0])
        self._rows["private_limit"] = limits

    def _index_counts(self, counts: IntArray) -> dict[str, int]:
        return dict(zip(self._offer_ids, counts.tolist(), strict=True))
