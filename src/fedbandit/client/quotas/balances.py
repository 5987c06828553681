"""The quotas that a store holds, and the leases within which its decisions use them without touching the disk.

Invariants:
- An offer's prints never exceed its two limits in the last durable record, and those never exceed its quota. A start
  counts both limits as used. Only `close` saves the exact use.
- A record takes effect only after the markers of all earlier ones are deleted, so an older one is taken for a copy.
  A copy forfeits its quotas, and asks for later ones as another holder.
- The private counters are secret. The reserve, its counters, and the time and size of each record depend only on
  views, times and the number of checkouts.
"""

import logging
import math
import secrets
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedbandit.client.storage.records import Records, Section
from fedbandit.learning.store import pacing
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.quotas import HOLDER_ID_BYTES, QuotaCursor, QuotaGrant

logger = logging.getLogger(__name__)

LEASE_DURATION_REAL_S = 20.0
MIN_LEASE_COUNT = 8
"""A lease covers the checkouts of that duration, and at least so many. It is renewed after half of them."""
MAX_LEASE_SHARE, MAX_SMALL_LEASE_COUNT = 1 / 8, 32
"""The larger of the two bounds the part of a quota that a crash wastes."""
IDLE_DURATION_REAL_S = 300.0
"""A lease that is not due by then shrinks to one print, because many stores switch their machines off at night."""
BURST_LEASE_COUNT = 8
"""A burst is enough checkouts between two renewals to use up so many leases."""
RETENTION_S = 30 * DAY_S
"""Of a quota that no view lists under the same offer number. The coordinator forgets its grant later than that."""

_COUNT_NAMES = ("prints", "redemptions", "reserve", "private_limit", "shared_limit", "planned_count")
_ROW = np.dtype(
    [*((name, "<i8") for name in _COUNT_NAMES), ("percent", "u1"), ("number", "<u8")]
    + [(name, "<f8") for name in ("first_s", "start_s", "end_s", "listed_s")]
)
"""`reserve` is the part of `prints` that only shared decisions use. Times are campaign times."""


class _Record(msgspec.Struct, frozen=True, array_like=True):
    holder_id: bytes
    cursor: QuotaCursor
    offer_ids: list[str]
    rows: bytes


class QuotaBalances:
    """Not thread-safe.

    Attributes:
        holder_id: None until a durable record has it.
        capped_offers: Those of the catalogue that decisions use, by ID.
        shared_limits: For each of them, how many more shared decisions the planner may make.
        may_unblock_many: Public. It follows a start, a grant, the end of a reserve, or a burst. The owner clears it.
    """

    def __init__(self, saved: Records, checkout_count: int, *, is_original: bool) -> None:
        record = saved.decode_section(Section.QUOTAS, _Record)
        self.holder_id = self._new_holder_id = None if record is None else record.holder_id
        self.cursor = QuotaCursor() if record is None else record.cursor
        self._offer_ids = [] if record is None else record.offer_ids
        self._rows = np.frombuffer(b"" if record is None else record.rows, _ROW).copy()
        self._private_left = dict.fromkeys(self._offer_ids, 0)
        self._shared_left = self._private_left.copy()
        self._planned_counts = dict(zip(self._offer_ids, self._rows["planned_count"].tolist(), strict=True))
        self.capped_offers: dict[str, Offer] = {}
        self.shared_limits: dict[str, int] = {}
        self.may_unblock_many = False
        self._min_lease_size = self._burst_checkout_count = 0
        self._view_catalogue: Catalogue | None = None
        self._listed_indexes: list[int] = []
        self._pending: NDArray[Any] | None = None
        """The rows of the record that awaits its commit."""
        self._has_changes, self._is_closed = record is not None, False
        self._renewal_s, self._renewal_checkout_count, self._due_checkout_count = -math.inf, checkout_count, math.inf
        self._idle_s = math.inf
        if record is not None and not is_original:
            self.forfeit_quotas()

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
        if self.shared_limits.get(offer_id, 0) <= 0:
            return False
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

    def set_catalogue(self, catalogue: Catalogue) -> None:
        self.capped_offers = {offer.offer_id: offer for offer in catalogue.offers if offer.has_cap}

    def build_pacing_quotas(self) -> dict[str, pacing.Quota]:
        use_counts = sum(self._count_use()).tolist()  # type: ignore[union-attr]
        columns = (self._rows[name].tolist() for name in ("prints", "redemptions", "start_s", "end_s", "percent"))
        rows = dict(zip(self._offer_ids, zip(*columns, use_counts, strict=True), strict=True))
        quotas = {}
        for offer_id, offer in self.capped_offers.items():
            prints, redemptions, start_s, end_s, percent, use_count = rows.get(offer_id, (0, 0, 0.0, math.inf, 100, 0))
            quotas[offer_id] = pacing.Quota(
                math.inf if offer.print_cap is None else prints,
                math.inf if offer.redemption_cap is None else redemptions,
                start_s,
                end_s,
                print_count=use_count,
                granted_share=percent / 100,
            )
        return quotas

    def update_shared_limits(self, prior_values: Mapping[str, float], campaign_s: float) -> None:
        """`prior_values` has the view's expected value per print of each active offer."""
        rows, offers = self._rows, [self.capped_offers.get(each) for each in self._offer_ids]
        rates = [prior_values.get(each.offer_id, 0.0) / each.value if each else 0.0 for each in offers]
        has_print_cap = [each is not None and each.print_cap is not None for each in offers]
        has_redemption_cap = [each is not None and each.redemption_cap is not None for each in offers]
        share = pacing.compute_shared_share(rows["start_s"], rows["end_s"], campaign_s)
        redemptions = np.where(has_redemption_cap, rows["redemptions"], pacing.UNLIMITED)
        counts = pacing.count_shared_decisions(
            np.full(len(rows), pacing.UNLIMITED), redemptions, np.array(rates), share
        )
        counts = counts - self._list_counts(self._planned_counts)
        counts = np.minimum(counts, np.where(has_print_cap, rows["reserve"] - self._count_use()[1], np.inf))
        limits = dict(zip(self._offer_ids, counts.astype(np.int64).tolist(), strict=True))
        self.shared_limits = {offer_id: max(0, limits.get(offer_id, 0)) for offer_id in self.capped_offers}

    def accept_view(self, catalogue: Catalogue, grant: QuotaGrant | None, campaign_s: float) -> None:
        """`grant` must answer a request with the present `holder_id` and `cursor`."""
        if grant is None and catalogue is self._view_catalogue:
            self._rows["listed_s"][self._listed_indexes] = campaign_s
            return
        self._view_catalogue = catalogue
        offers = {offer.number: offer for offer in catalogue.offers if offer.has_cap}
        # An offer that returns from the archive has a new number and a new budget, which the old quota would exceed.
        numbered_ids = zip(self._rows["number"].tolist(), self._offer_ids, strict=True)
        is_listed = np.array([key in offers and offers[key].offer_id == each for key, each in numbered_ids], bool)
        if not (is_kept := is_listed | (self._rows["listed_s"] > campaign_s - RETENTION_S)).all():
            self._keep_rows(is_kept)
        if offers and self._new_holder_id is None:
            self._new_holder_id, self._has_changes = secrets.token_bytes(HOLDER_ID_BYTES), True
        if grant is not None and (self.holder_id is None or grant.cursor <= self.cursor):
            grant = None
        offer_ids = {offer.number: offer.offer_id for offer in catalogue.offers}
        tranches = [] if grant is None else list(zip(*msgspec.structs.astuple(grant)[1:], strict=True))
        tranches = [(offer_ids[number], *counts) for number, *counts in tranches if number in offer_ids]
        self._add_rows([offer_id for offer_id, *_ in tranches], campaign_s)
        rows, indexes = self._rows, {offer_id: index for index, offer_id in enumerate(self._offer_ids)}
        listed = [offer for offer in offers.values() if offer.offer_id in indexes]
        listed_indexes = self._listed_indexes = [indexes[offer.offer_id] for offer in listed]
        rows["number"][listed_indexes] = [offer.number for offer in listed]
        starts_s, ends_s = np.array([catalogue.get_cap_period(offer) for offer in listed]).reshape(-1, 2).T
        rows["start_s"][listed_indexes] = np.maximum(starts_s, rows["first_s"][listed_indexes])
        rows["end_s"][listed_indexes], rows["listed_s"][listed_indexes] = ends_s, campaign_s
        if grant is not None:
            shares, old_prints = (
                pacing.compute_shared_share(rows["start_s"], rows["end_s"], campaign_s),
                rows["prints"].copy(),
            )
            prints, redemptions, percents = rows["prints"], rows["redemptions"], rows["percent"]
            for offer_id, print_count, redemption_count, percent in tranches:
                prints[indexes[offer_id]] += print_count
                redemptions[indexes[offer_id]] += redemption_count
                percents[indexes[offer_id]] = percent
            rows["reserve"] += (shares * prints).astype(np.int64) - (shares * old_prints).astype(np.int64)
            self.cursor, self._has_changes = grant.cursor, True

    def forfeit_quotas(self) -> None:
        """Call it when another state of this store may have used them."""
        if self._new_holder_id is None:
            return
        if self._offer_ids:
            logger.warning("this state is a copy or a backup, so it forfeits its quotas of %d offers", len(self._rows))
        self._keep_rows(np.zeros(len(self._rows), bool))
        self.holder_id, self._new_holder_id, self.cursor = None, secrets.token_bytes(HOLDER_ID_BYTES), QuotaCursor()
        self.shared_limits = dict.fromkeys(self.shared_limits, 0)

    def is_renewal_due(self, checkout_count: int, real_s: float, *, is_closing: bool = False) -> bool:
        """A record whose commit has failed is repeated unchanged, because it names the same marker."""
        if is_closing and len(self._rows) and not self._is_closed:
            return True
        is_due = checkout_count >= self._due_checkout_count or real_s >= self._idle_s
        return self._has_changes or (is_due and bool(self.capped_offers) and self._pending is None)

    def prepare_leases(
        self, unsaved: Records, checkout_count: int, real_s: float, campaign_s: float, *, is_closing: bool
    ) -> None:
        """Add the next record to `unsaved`. A limit that it lowers applies at once."""
        assert self._new_holder_id is not None
        rate = (checkout_count - self._renewal_checkout_count) / max(real_s - self._renewal_s, 1.0)
        rows, (private_counts, shared_counts) = self._rows, self._count_use()
        max_sizes = np.maximum((MAX_LEASE_SHARE * rows["prints"]).astype(np.int64), MAX_SMALL_LEASE_COUNT)
        is_idle = real_s >= self._idle_s and checkout_count < self._due_checkout_count
        size = 1 if is_idle else max(MIN_LEASE_COUNT, round(rate * LEASE_DURATION_REAL_S))
        sizes = np.minimum(max_sizes, size) * (not is_closing)
        reserves = (pacing.compute_shared_share(rows["start_s"], rows["end_s"], campaign_s) * rows["prints"]).astype(
            int
        )
        reserves = np.maximum(shared_counts, np.minimum(rows["reserve"], reserves))
        self.may_unblock_many |= self._has_changes or bool((reserves < rows["reserve"]).any())
        rows["reserve"] = reserves
        rows["planned_count"] = self._list_counts(self._planned_counts)
        pending = self._pending = rows.copy()
        pending["private_limit"] = np.minimum(private_counts + sizes, rows["prints"] - rows["reserve"])
        pending["shared_limit"] = np.minimum(shared_counts + sizes, rows["reserve"])
        self._set_limits(*(np.minimum(rows[name], pending[name]) for name in ("private_limit", "shared_limit")))
        unsaved.put_section(
            Section.QUOTAS, _Record(self._new_holder_id, self.cursor, self._offer_ids, pending.tobytes())
        )
        self._renewal_s, self._renewal_checkout_count = real_s, checkout_count
        min_size = int(sizes.min(initial=size))
        self._min_lease_size = max(min_size, MIN_LEASE_COUNT)
        self._due_checkout_count = checkout_count + max(1, min_size // 2) if len(rows) else math.inf
        self._idle_s = real_s + IDLE_DURATION_REAL_S if len(rows) and not is_idle else math.inf
        self._has_changes, self._is_closed = False, is_closing

    def activate_leases(self, checkout_count: int) -> bool:
        """Call it after each commit. Return whether that had a record of `prepare_leases`."""
        pending, self._pending = self._pending, None
        if pending is not None:
            self._set_limits(pending["private_limit"], pending["shared_limit"])
            self.holder_id = self._new_holder_id
            self.may_unblock_many |= checkout_count > self._burst_checkout_count
            self._burst_checkout_count = checkout_count + BURST_LEASE_COUNT * self._min_lease_size
        return pending is not None

    def _list_counts(self, counts: dict[str, int]) -> NDArray[np.int64]:
        return np.fromiter(counts.values(), np.int64, len(counts))

    def _count_use(self) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the private and the shared use of each print quota. Transfers can make the first negative."""
        return (
            self._rows["private_limit"] - self._list_counts(self._private_left),
            self._rows["shared_limit"] - self._list_counts(self._shared_left),
        )

    def _set_limits(self, private_limits: NDArray[np.int64], shared_limits: NDArray[np.int64]) -> None:
        private_counts, shared_counts = self._count_use()
        self._private_left = dict(zip(self._offer_ids, (private_limits - private_counts).tolist(), strict=True))
        self._shared_left = dict(zip(self._offer_ids, (shared_limits - shared_counts).tolist(), strict=True))
        self._rows["private_limit"], self._rows["shared_limit"] = private_limits, shared_limits

    def _add_rows(self, offer_ids: list[str], campaign_s: float) -> None:
        new_counts = dict.fromkeys((each for each in offer_ids if each not in self._private_left), 0)
        rows = np.zeros(len(new_counts), _ROW)
        rows["first_s"] = rows["listed_s"] = campaign_s
        self._rows, self._offer_ids = np.concatenate([self._rows, rows]), [*self._offer_ids, *new_counts]
        for counts in (self._private_left, self._shared_left, self._planned_counts):
            counts.update(new_counts)

    def _keep_rows(self, is_kept: NDArray[np.bool_]) -> None:
        self._rows, self._pending, self._has_changes, self._listed_indexes = self._rows[is_kept], None, True, []
        self._offer_ids = [each for each, keeps in zip(self._offer_ids, is_kept.tolist(), strict=True) if keeps]
        self._private_left, self._shared_left, self._planned_counts = (
            {offer_id: counts[offer_id] for offer_id in self._offer_ids}
            for counts in (self._private_left, self._shared_left, self._planned_counts)
        )
