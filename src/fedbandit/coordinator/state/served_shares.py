"""Which share of each segment's stores serves an offer that is limited to tags or store IDs."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from fedbandit.coordinator.state.accounts import Account
from fedbandit.learning.arrays import BoolArray
from fedbandit.protocol.catalogue import Offer, ServedShares

_Names = tuple[str, ...]


class StoreIndex:
    """The segments and tags of the stores that are not revoked. It holds until one of those facts changes."""

    def __init__(self, accounts: Mapping[str, Account]) -> None:
        served = [account for account in accounts.values() if account.token_hash is not None]
        self._indexes = {account.store_id: index for index, account in enumerate(served)}
        self._segment_names = sorted({account.segment for account in served})
        segment_indexes = {name: index for index, name in enumerate(self._segment_names)}
        self._segments = np.array([segment_indexes[account.segment] for account in served], np.intp)
        self._segment_sizes = np.bincount(self._segments)
        self.indexes_by_tag: defaultdict[str, list[int]] = defaultdict(list)
        for index, account in enumerate(served):
            for tag in account.profile.tags if account.profile else ():
                self.indexes_by_tag[tag].append(index)
        self._shares: dict[tuple[_Names, _Names], ServedShares] = {}

    def compute_shares(self, offers: Iterable[Offer]) -> dict[str, ServedShares]:
        """Return them by offer ID, for the offers that have such a limit. Each list of tags costs a pass."""
        limits = {offer.offer_id: (offer.tags, offer.store_ids) for offer in offers if offer.has_store_limit}
        shares = {key: self._shares[key] for key in limits.values() if key in self._shares}
        id_lists_by_tags = defaultdict(list)
        for tags, store_ids in set(limits.values()) - shares.keys():
            id_lists_by_tags[tags].append(store_ids)
        used_tags = {tag for tags in id_lists_by_tags for tag in tags} & self.indexes_by_tag.keys()
        arrays_by_tag = {tag: np.array(self.indexes_by_tag[tag]) for tag in used_tags}
        for tags, id_lists in id_lists_by_tags.items():
            has_tag = np.zeros(len(self._segments), bool)
            for tag in used_tags.intersection(tags):
                has_tag[arrays_by_tag[tag]] = True
            shares.update(zip(((tags, each) for each in id_lists), self._list_shares(has_tag, id_lists), strict=True))
        self._shares = shares
        return {offer_id: shares[key] for offer_id, key in limits.items()}

    def _list_shares(self, has_tag: BoolArray, id_lists: list[_Names]) -> Iterator[ServedShares]:
        segment_count = len(self._segment_names)
        tagged_counts = np.bincount(self._segments[has_tag], minlength=segment_count)
        for store_ids in id_lists:
            listed = np.array([self._indexes[each] for each in set(store_ids) if each in self._indexes], np.intp)
            counts = tagged_counts + np.bincount(self._segments[listed[~has_tag[listed]]], minlength=segment_count)
            served = np.flatnonzero(counts)
            names = map(self._segment_names.__getitem__, served.tolist())
            yield tuple(zip(names, (counts[served] / self._segment_sizes[served]).tolist(), strict=True))


def has_same_group(first: Account | None, second: Account) -> bool:
    if first is None or (first.token_hash is None) != (second.token_hash is None):
        return False
    return (first.segment, first.profile) == (second.segment, second.profile)
