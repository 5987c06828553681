"""Builds what withdraws offers from a store before the patch of its catalogue arrives.

Only the pauses differ between segments. The other rules are encoded once for all of them.
"""

import zlib
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedbandit.coordinator.serving.section_caches import GenerationalCache
from fedbandit.coordinator.state.store_catalogues import EncodedOffers, StoreCatalogue
from fedbandit.learning.arrays import IndexArray
from fedbandit.protocol import withdrawals
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.offer_state import encode_offer_state, hash_offer_id
from fedbandit.protocol.view import OfferStatePart, Section, compute_tag, encode_page_cursor, read_page_cursor
from fedbandit.protocol.withdrawals import KeyType

PAGE_OVERHEAD_BYTES = 3


class OfferState(NamedTuple):
    tag: bytes
    key_type: KeyType
    pages: list[bytes]
    """Empty if nothing is withdrawn."""

    def select_part(self, cursor: bytes, first_max_bytes: int, max_bytes: int) -> OfferStatePart | None:
        """Return the pages after the store's `offer_state_tag`, at least one, or None if it has them all."""
        if not self.pages or cursor == encode_page_cursor(self.tag, len(self.pages)):
            return None
        start = read_page_cursor(cursor, self.tag) % len(self.pages)
        end, free_bytes = start + 1, (max_bytes if start else first_max_bytes) - len(self.pages[start])
        while end < len(self.pages) and (free_bytes := free_bytes - len(self.pages[end]) - PAGE_OVERHEAD_BYTES) >= 0:
            end += 1
        return OfferStatePart(self.tag, self.key_type, len(self.pages), start, self.pages[start:end])


class OfferStateBuilder:
    def __init__(self, cache: GenerationalCache) -> None:
        self._cache = cache

    def compare_catalogues(self, base: StoreCatalogue, catalogue: StoreCatalogue) -> OfferState:
        def build_state() -> tuple[OfferState, int]:
            old, new = base.offers, catalogue.offers
            indexes, pages = self._cache.ensure_value(("changes", old.key, new.key), lambda: _compare_offers(old, new))
            is_paused = base.find_served_offers() & ~np.append(catalogue.find_served_offers(), False)[indexes]
            has_switched = catalogue.uses_existing_system and not base.uses_existing_system
            rules = withdrawals.list_pause_rules(np.flatnonzero(is_paused).tolist(), uses_existing_system=has_switched)
            return _join_pages(KeyType.INDEX, rules, pages)

        return self._cache.ensure_value(("offer state", base.key, catalogue.key), build_state)

    def count_new_bytes(self, old: EncodedOffers, new: EncodedOffers) -> int:
        """Return about the size of each segment's patch before its compression."""
        return self._cache.ensure_value(
            ("new bytes", old.key, new.key), lambda: (sum(map(len, set(new.items).difference(old.items))), 0)
        )

    def describe_catalogue(self, catalogue: StoreCatalogue, key_type: KeyType) -> OfferState:
        """For a store whose catalogue is unknown."""

        def build_state() -> tuple[OfferState, int]:
            offers = catalogue.offers
            keys, pages = self._cache.ensure_value((key_type, offers.key), lambda: _describe_offers(offers, key_type))
            served_keys = np.unique(keys[catalogue.find_served_offers()]).tolist()
            rules = withdrawals.list_served_rules(served_keys, uses_existing_system=catalogue.uses_existing_system)
            return _join_pages(key_type, rules, pages)

        return self._cache.ensure_value(("offer state", key_type, catalogue.tag), build_state)

    def encode_format_2(self, catalogue: StoreCatalogue, *, is_by_number: bool) -> Section:
        def build_state() -> tuple[Section, int]:
            offers = decode_message(catalogue.encoded, Catalogue)
            encoded = zlib.compress(encode_offer_state(offers, is_by_number=is_by_number))
            return Section.from_bytes(encoded), len(encoded)

        return self._cache.ensure_value(("format 2", is_by_number, catalogue.tag), build_state)


def _join_pages(key_type: KeyType, pauses: list[withdrawals.Rule], shared_pages: list[bytes]) -> tuple[OfferState, int]:
    pages = withdrawals.encode_pages(pauses) + shared_pages
    content = b"".join([bytes([key_type]), *pages])
    return OfferState(compute_tag(content), key_type, pages), len(content)


def _compare_offers(old: EncodedOffers, new: EncodedOffers) -> tuple[tuple[IndexArray, list[bytes]], int]:
    """Return the new index of each old offer, the pages of the rules other than pauses, and the bytes of both."""
    indexes = new.find_indexes(old)

    def iterate_changes() -> Iterator[tuple[int, Offer, Offer]]:
        for old_index, index in enumerate(indexes.tolist()):
            is_changed = index >= 0 and old.items[old_index] != new.items[index]
            if is_changed and not old.is_paused[old_index] and not new.is_paused[index]:
                yield old_index, old.decode_offer(old_index), new.decode_offer(index)

    pages = withdrawals.encode_pages(withdrawals.list_limit_rules(iterate_changes()))
    return (indexes, pages), indexes.nbytes + sum(map(len, pages))


def _describe_offers(offers: EncodedOffers, key_type: KeyType) -> tuple[tuple[IndexArray, list[bytes]], int]:
    """The same with each offer's key, as changes of an offer without any limit."""
    keys = offers.numbers if key_type is KeyType.NUMBER else np.array([*map(hash_offer_id, offers.offer_ids)], np.intp)
    unlimited, indexes = Offer("unlimited"), np.flatnonzero(~offers.is_paused).tolist()
    changes = ((int(keys[index]), unlimited, offers.decode_offer(index)) for index in indexes)
    pages = withdrawals.encode_pages(withdrawals.list_limit_rules(changes))
    return (keys, pages), keys.nbytes + sum(map(len, pages))
