"""Which stores serve an offer, and which share of each segment they are, without a scan of the accounts."""

import itertools
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from fedbandit.coordinator.state.account_table import AccountTable
from fedbandit.coordinator.state.accounts import Account
from fedbandit.learning.arrays import BoolArray, IndexArray
from fedbandit.protocol.catalogue import Offer, ServedShares

_Names = tuple[str, ...]

_REVOKED = 0
"""The number of the segment "", which stands for that of a revoked store."""
_NO_TIME_ZONE = 0


class StoreIndex:
    """The stores' segments, lists of tags and time zones, as numbers by index. Call `update_store` for each change."""

    def __init__(self, accounts: AccountTable) -> None:
        self._indexes = accounts.indexes
        self._segment_numbers = {"": _REVOKED}
        self._list_numbers: dict[_Names, int] = {}
        self._list_numbers_by_tag: defaultdict[str, array[int]] = defaultdict(lambda: array("q"))
        self._list_lengths = array("q")
        self._zone_numbers = {"": _NO_TIME_ZONE}
        self._zones = array("q", map(self._ensure_zone_number, accounts.settings))
        self._segments = array("q", map(self._ensure_segment_number, accounts.settings))
        self._tag_lists = array("q", map(self._ensure_list_number, accounts.settings))
        self._shares: dict[tuple[_Names, _Names], ServedShares] = {}
        self._is_list_used: BoolArray | None = None

    @property
    def is_mostly_unused(self) -> bool:
        """It keeps the lists of tags that no store has any more."""
        return len(self._list_numbers) > 2 * len(self._tag_lists)

    def update_store(self, account: Account) -> None:
        if account.index == len(self._segments):
            self._segments.append(_REVOKED)
            self._tag_lists.append(-1)
            self._zones.append(_NO_TIME_ZONE)
        self._zones[account.index] = self._ensure_zone_number(account)
        numbers = self._ensure_segment_number(account), self._ensure_list_number(account)
        if numbers != (self._segments[account.index], self._tag_lists[account.index]):
            self._segments[account.index], self._tag_lists[account.index] = numbers
            self._shares, self._is_list_used = {}, None

    def has_tag(self, tag: str) -> bool:
        """Return whether a store that is not revoked has it."""
        if self._is_list_used is None:
            self._is_list_used = np.zeros(len(self._list_numbers), bool)
            self._is_list_used[np.asarray(self._tag_lists)[np.asarray(self._segments) != _REVOKED]] = True
        return tag in self._list_numbers_by_tag and bool(self._is_list_used[self._list_numbers_by_tag[tag]].any())

    def iterate_tags(self) -> Iterator[str]:
        return filter(self.has_tag, sorted(self._list_numbers_by_tag))

    def count_tags(self) -> int:
        """Return the sum over all stores, also the revoked ones."""
        return int(np.take(self._list_lengths, self._tag_lists).sum())

    def list_time_zones(self) -> list[str]:
        """Return those of the stores that are not revoked. The name is empty for a store without one."""
        counts = np.bincount(np.asarray(self._zones)[np.asarray(self._segments) != _REVOKED])
        return list(itertools.compress(self._zone_numbers, counts.tolist()))

    def find_stores_without_time_zone(self) -> IndexArray:
        """Return the indexes of those that are not revoked."""
        return np.flatnonzero((np.asarray(self._zones) == _NO_TIME_ZONE) & (np.asarray(self._segments) != _REVOKED))

    def select_stores(self, offer: Offer) -> BoolArray:
        """Return by index whether the store is not revoked, and the offer's segments, tags and store IDs allow it."""
        is_allowed = np.array([offer.is_in_segment(name) for name in self._segment_numbers])
        is_allowed[_REVOKED] = False
        is_selected: BoolArray = is_allowed.take(self._segments)
        if offer.has_store_limit:
            is_listed = self._select_tagged_stores(offer.tags)
            is_listed[self._find_indexes(offer.store_ids)] = True
            is_selected &= is_listed
        return is_selected

    def compute_shares(self, offers: Iterable[Offer]) -> dict[str, ServedShares]:
        """Return them by offer ID, for the offers that have such a limit. Each list of tags costs a pass."""
        limits = {offer.offer_id: (offer.tags, offer.store_ids) for offer in offers if offer.has_store_limit}
        shares = {key: self._shares[key] for key in limits.values() if key in self._shares}
        id_lists_by_tags = defaultdict(list)
        for tags, store_ids in set(limits.values()) - shares.keys():
            id_lists_by_tags[tags].append(store_ids)
        sizes = self._count_stores(slice(None if id_lists_by_tags else 0))
        for tags, id_lists in id_lists_by_tags.items():
            has_tag = self._select_tagged_stores(tags)
            shares.update(
                zip(((tags, each) for each in id_lists), self._list_shares(has_tag, id_lists, sizes), strict=True)
            )
        self._shares = shares
        return {offer_id: shares[key] for offer_id, key in limits.items()}

    def _select_tagged_stores(self, tags: _Names) -> BoolArray:
        is_tagged_list = np.zeros(len(self._list_numbers), bool)
        for tag in self._list_numbers_by_tag.keys() & tags:
            is_tagged_list[self._list_numbers_by_tag[tag]] = True
        has_tag: BoolArray = is_tagged_list.take(self._tag_lists)
        return has_tag

    def _find_indexes(self, store_ids: _Names) -> IndexArray:
        return np.array([self._indexes[each] for each in set(store_ids) if each in self._indexes], np.intp)

    def _ensure_zone_number(self, account: Account) -> int:
        return self._zone_numbers.setdefault(
            account.profile.time_zone if account.profile else "", len(self._zone_numbers)
        )

    def _ensure_segment_number(self, account: Account) -> int:
        name = "" if account.token_hash is None else account.segment
        return self._segment_numbers.setdefault(name, len(self._segment_numbers))

    def _ensure_list_number(self, account: Account) -> int:
        tags = account.profile.tags if account.profile else ()
        if (number := self._list_numbers.get(tags)) is None:
            number = self._list_numbers[tags] = len(self._list_numbers)
            self._list_lengths.append(len(tags))
            for tag in tags:
                self._list_numbers_by_tag[tag].append(number)
        return number

    def _count_stores(self, selection: slice | IndexArray) -> IndexArray:
        """By segment number."""
        counts = np.bincount(np.asarray(self._segments)[selection], minlength=len(self._segment_numbers))
        counts[_REVOKED] = 0
        return counts

    def _list_shares(self, has_tag: BoolArray, id_lists: list[_Names], sizes: IndexArray) -> Iterator[ServedShares]:
        names, tagged_counts = list(self._segment_numbers), self._count_stores(np.flatnonzero(has_tag))
        for store_ids in id_lists:
            listed = self._find_indexes(store_ids)
            counts = tagged_counts + self._count_stores(listed[~has_tag[listed]])
            served = np.flatnonzero(counts)
            shares = (counts[served] / sizes[served]).tolist()
            yield tuple(sorted(zip(map(names.__getitem__, served.tolist()), shares, strict=True)))
