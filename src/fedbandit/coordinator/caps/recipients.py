"""Which stores serve an offer, and which of those share its next tranche."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedbandit.coordinator.caps.records import SETTLED_FLAG
from fedbandit.coordinator.holdout.assignment import uses_existing_system
from fedbandit.coordinator.holdout.consequences import is_before_release
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning.arrays import BoolArray, IndexArray
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile

MAX_SILENCE_MS = round(3 * DAY_S * 1000)
"""A store gets no quota if it is silent for so much longer than the median of the offer's stores, or could have
claimed for so long."""
MAX_CLOSURE_MS = round(14 * DAY_S * 1000)
"""A store whose last contact precedes the last one of the offer's stores by more does not count for that median."""
MAX_CLASSES_ABOVE_MEDIAN = 10
"""A store's weight is at most 32 times the median, whatever rate it reports."""
STORES_PER_STEP = 1_000
MAX_CACHED_COUNT = 16
FIRST_RELEASE_WITH_CAPS = (0, 4)


class StoreSelector:
    """Finds the stores that an offer's segments, tags and store IDs allow, as indexes into the added accounts."""

    def __init__(self, store_count: int) -> None:
        self._is_added = np.zeros(store_count, bool)
        self._indexes: dict[str, int] = {}
        self._lists: defaultdict[tuple[str, str], list[int]] = defaultdict(list)
        self._arrays: dict[tuple[str, str], IndexArray] = {}

    def add_store(self, index: int, account: Account) -> None:
        self._is_added[index], self._indexes[account.store_id] = True, index
        self._lists["segment", account.segment].append(index)
        for tag in account.profile.tags if account.profile else ():
            self._lists["tag", tag].append(index)

    def select_stores(self, offer: Offer) -> BoolArray:
        is_selected = self._is_added.copy()
        if offer.segments:
            is_selected &= self._build_mask("segment", offer.segments)
        if offer.has_store_limit:
            is_listed = self._build_mask("tag", offer.tags)
            is_listed[[self._indexes[each] for each in offer.store_ids if each in self._indexes]] = True
            is_selected &= is_listed
        return is_selected

    def _build_mask(self, kind: str, names: Sequence[str]) -> BoolArray:
        mask = np.zeros(len(self._is_added), bool)
        for name in names:
            if (kind, name) not in self._arrays:
                self._arrays[kind, name] = np.array(self._lists[kind, name], np.intp)
            mask[self._arrays[kind, name]] = True
        return mask


class Recipients(NamedTuple):
    """The stores that serve an offer now or later. The shares are among all of those."""

    indexes: IndexArray
    """Without the silent ones."""
    connected_share: float
    settled_share: float
    opening_ms: float
    """Since when some of them could have claimed."""
    local_period_s: tuple[float, float] | None
    """For an offer with local dates, its period in the time zone in which half of it has passed first."""


class StoreTable:
    """The facts by which a tranche selects and weighs stores, by store index."""

    def __init__(self, state: CoordinatorState) -> None:
        self._accounts = state.accounts.settings.copy()
        self.reports = state.quotas.list_reports(store_count := len(self._accounts))
        self._selector, self._is_holdout = StoreSelector(store_count), np.zeros(store_count, bool)
        self._enrolments_ms, self._contacts_ms = np.zeros(store_count), np.full(store_count, -np.inf)
        self._first_contacts_ms = np.full(store_count, float(state.time_ms if state.contacts else 0))
        self._zone_numbers: dict[str, int] = {"": 0}
        self._zones = np.zeros(store_count, np.intp)
        self._time_ms, self._first_claim_ms = state.time_ms, state.quotas.first_claim_ms
        self._cache: dict[object, Recipients] = {}

    def read_accounts(self, state: CoordinatorState) -> Iterator[None]:
        excludes_holdout, reports = uses_existing_system(state.holdout_design), self.reports.tolist()
        for index, account in enumerate(self._accounts):
            if index % STORES_PER_STEP == 0:
                yield None
            if account.token_hash is None or (account.is_holdout and excludes_holdout):
                continue
            if (contact := state.contacts.get(account.store_id)) is not None:
                if not reports[index] and is_before_release(contact.client_version, FIRST_RELEASE_WITH_CAPS):
                    continue
                self._contacts_ms[index], self._first_contacts_ms[index] = contact.time_ms, contact.first_time_ms
            elif reports[index]:
                self._contacts_ms[index] = state.time_ms
            if not reports[index]:
                self._enrolments_ms[index] = account.enrolment_ms
            if account.is_holdout:
                self._is_holdout[index] = True
            if name := (account.profile or EMPTY_PROFILE).time_zone:
                self._zones[index] = self._zone_numbers.setdefault(name, len(self._zone_numbers))
            self._selector.add_store(index, account)

    def find_recipients(self, offer: Offer, *, includes_holdout: bool) -> Recipients:
        """The dates of `offer` are limited to the campaign, and not yet to any time zone."""
        dates = offer.has_local_dates and (offer.start_s, offer.end_s, offer.local_start_s, offer.local_end_s)
        key = offer.segments, offer.tags, offer.store_ids, dates, includes_holdout
        if (recipients := self._cache.pop(key, None)) is None:
            is_selected = self._selector.select_stores(offer)
            indexes = np.flatnonzero(is_selected if includes_holdout else is_selected & ~self._is_holdout)
            recipients = self._describe_stores(*self._limit_to_zones(offer, indexes))
        self._cache[key] = recipients
        if len(self._cache) > MAX_CACHED_COUNT:
            del self._cache[next(iter(self._cache))]
        return recipients

    def compute_rate_classes(self) -> NDArray[np.uint8]:
        """A store that has not reported a rate has had few checkouts, so it gets the lower quartile."""
        classes = np.maximum(self.reports & ~np.uint8(SETTLED_FLAG), 1) - 1
        if not len(known := np.sort(classes[classes > 0])):
            return np.ones(len(classes), np.uint8)
        max_class = int(known[len(known) // 2]) + MAX_CLASSES_ABOVE_MEDIAN
        return np.asarray(np.where(classes > 0, np.minimum(classes, max_class), known[len(known) // 4]), np.uint8)

    def _limit_to_zones(self, offer: Offer, indexes: IndexArray) -> tuple[IndexArray, tuple[float, float] | None]:
        """Omit the stores in which the offer has ended."""
        if not offer.has_local_dates:
            return indexes, None
        names, zones = list(self._zone_numbers), self._zones[indexes]
        offer, is_open, periods_s = replace(offer, tags=(), store_ids=()), np.zeros(len(names), bool), []
        for number in np.flatnonzero(np.bincount(zones)).tolist():
            local = offer.limit_to_profile("", StoreProfile(names[number]))
            if not local.is_paused and 1000 * (local.end_s or math.inf) > self._time_ms:
                is_open[number] = True
                periods_s.append((local.start_s, local.end_s or math.inf))
        return indexes[is_open[zones]], min(periods_s, key=lambda each: (sum(each), each), default=None)

    def _describe_stores(self, indexes: IndexArray, local_period_s: tuple[float, float] | None) -> Recipients:
        """Silence is relative, or the first store to open after a holiday would get the whole tranche."""
        if not len(indexes):
            return Recipients(indexes, 0.0, 0.0, self._time_ms, None)
        reports, contacts_ms = self.reports[indexes], self._contacts_ms[indexes]
        opening_ms = max(self._first_claim_ms, float(self._first_contacts_ms[indexes].min()))
        waits_ms = self._time_ms - np.maximum(self._enrolments_ms[indexes], opening_ms)
        is_reachable = (reports == 0) & (waits_ms <= MAX_SILENCE_MS)
        if len(recent_ms := contacts_ms[contacts_ms > contacts_ms.max() - MAX_CLOSURE_MS]):
            middle = len(recent_ms) // 2
            is_reachable |= contacts_ms >= np.partition(recent_ms, middle)[middle] - MAX_SILENCE_MS
        shares = np.count_nonzero(reports), np.count_nonzero(reports[is_reachable] & SETTLED_FLAG)
        connected_share, settled_share = (int(each) / len(indexes) for each in shares)
        return Recipients(indexes[is_reachable], connected_share, settled_share, opening_ms, local_period_s)
