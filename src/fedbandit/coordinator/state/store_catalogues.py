"""The catalogues that stores receive. Each offer is encoded once for all segments, and all catalogues share the bytes.

Invariant: `StoreCatalogue.encoded` equals `encode_catalogue` of the result of `Catalogue.limit_to_store`.
"""

import functools
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import Self

import numpy as np
from msgspec.structs import replace

from fedbandit.learning.arrays import BoolArray, IndexArray
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import (
    WHOLE_CATALOGUE_FORMAT,
    convert_catalogue,
    encode_catalogue,
    encode_offer,
    frame_offers,
    split_offers,
)
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.view import compute_tag

_OVERHEAD_BYTES_PER_OFFER = 48
_NO_INDEXES = np.zeros(0, np.intp)


@dataclass(eq=False)
class EncodedOffers:
    """The offers of one catalogue of the chain, by index."""

    offer_ids: list[str]
    numbers: IndexArray
    is_paused: BoolArray
    is_limited: BoolArray
    """To some segments."""
    items: list[bytes]
    """As the stores of its segments receive each."""
    common_items: list[bytes]
    """As any other segment does."""
    byte_count: int = 0
    """The memory that it does not share with its predecessor."""
    key: object = field(default_factory=object)
    """Stands for it in a cache, without keeping it in memory."""

    @functools.cached_property
    def encoded_bytes(self) -> int:
        """About the size of each segment's catalogue."""
        return sum(map(len, self.common_items))

    @functools.cached_property
    def paused_items(self) -> list[bytes]:
        items = [encode_offer(replace(self.decode_offer(index), is_paused=True)) for index in range(len(self.items))]
        self.byte_count += sum(map(len, items))
        return items

    @functools.cached_property
    def format_1_items(self) -> dict[bytes, bytes]:
        """For each of `items` and `common_items`."""
        converted: dict[bytes, bytes] = {}
        for items in (self.items, self.common_items):
            head, tail = frame_offers(encode_catalogue(Catalogue()), len(items))
            encoded = convert_catalogue(b"".join([head, *items, tail]), WHOLE_CATALOGUE_FORMAT)
            converted.update(zip(items, split_offers(encoded), strict=True))
        self.byte_count += sum(map(len, converted.values())) + len(converted) * _OVERHEAD_BYTES_PER_OFFER
        return converted

    def decode_offer(self, index: int) -> Offer:
        return decode_message(self.items[index], Offer)

    def find_indexes(self, earlier: Self) -> IndexArray:
        """Return this one's index of each offer of `earlier`, or -1."""
        if earlier.offer_ids == self.offer_ids:
            return np.arange(len(self.offer_ids))
        indexes = dict(zip(self.offer_ids, range(len(self.offer_ids)), strict=True))
        return np.array([indexes.get(offer_id, -1) for offer_id in earlier.offer_ids], np.intp)


@dataclass(eq=False)
class StoreCatalogue:
    """Like a `Section`, but it does not keep the joined bytes."""

    offers: EncodedOffers
    encoded_settings: bytes
    """The catalogue without its offers."""
    own_indexes: IndexArray
    """Of the offers whose `segments` name the stores' segment."""
    uses_existing_system: bool
    key: object = field(default_factory=object)
    """Stands for it in a cache, without the time for its `tag`."""

    @functools.cached_property
    def tag(self) -> bytes:
        return compute_tag(self.encoded)

    @property
    def encoded(self) -> bytes:
        return b"".join(self.list_items())

    @functools.cached_property
    def format_1_tag(self) -> bytes:
        return compute_tag(self.encode_format_1())

    def list_items(self) -> list[bytes]:
        """Return the bytes before the offers, each offer, and the bytes after them."""
        head, tail = frame_offers(self.encoded_settings, len(self.offers.items))
        return [head, *self._list_offer_items(), tail]

    def encode_format_1(self) -> bytes:
        if self.uses_existing_system:
            return convert_catalogue(self.encoded, WHOLE_CATALOGUE_FORMAT)
        settings = convert_catalogue(self.encoded_settings, WHOLE_CATALOGUE_FORMAT)
        head, tail = frame_offers(settings, len(self.offers.items))
        return b"".join([head, *map(self.offers.format_1_items.__getitem__, self._list_offer_items()), tail])

    def find_served_offers(self) -> BoolArray:
        """Return by index whether the offer is not paused for these stores."""
        is_served = ~self.offers.is_limited
        is_served[self.own_indexes] = True
        return is_served & ~self.offers.is_paused & (not self.uses_existing_system)

    def _list_offer_items(self) -> Sequence[bytes]:
        if self.uses_existing_system:
            return self.offers.paused_items
        items, own_items = self.offers.common_items.copy(), self.offers.items
        for index in self.own_indexes.tolist():
            items[index] = own_items[index]
        return items


class CatalogueEncoder:
    """Keeps the work for the last catalogue that it was given. Segments with the same offers get the same object."""

    def __init__(self) -> None:
        self._catalogue = Catalogue()
        self._offers = _encode_offers(self._catalogue, ())
        self._indexes_by_segment: dict[str, IndexArray] = {}
        self._results: dict[tuple[bytes, bytes], StoreCatalogue] = {}

    def encode_for_store(
        self, catalogue: Catalogue, segment: str, holdout_offer_ids: Collection[str] | None, uses_existing_system: bool
    ) -> StoreCatalogue:
        if catalogue is not self._catalogue:
            self._set_catalogue(catalogue)
        settings = replace(catalogue, offers=()).limit_to_store(segment, holdout_offer_ids)
        indexes = self._indexes_by_segment.get(segment, _NO_INDEXES)
        if uses_existing_system:
            settings, indexes = settings.limit_to_existing_system(), _NO_INDEXES
        result = StoreCatalogue(self._offers, encode_catalogue(settings), indexes, uses_existing_system)
        return self._results.setdefault((result.encoded_settings, indexes.tobytes()), result)

    def _set_catalogue(self, catalogue: Catalogue) -> None:
        indexes_by_segment = defaultdict(list)
        for index, offer in enumerate(catalogue.offers):
            for name in offer.segments:
                indexes_by_segment[name].append(index)
        self._indexes_by_segment = {name: np.array(each, np.uint16) for name, each in indexes_by_segment.items()}
        self._offers = _encode_offers(catalogue, (*self._offers.items, *self._offers.common_items))
        self._offers.byte_count += sum(each.nbytes for each in self._indexes_by_segment.values())
        self._catalogue, self._results = catalogue, {}


def _encode_offers(catalogue: Catalogue, previous_items: Sequence[bytes]) -> EncodedOffers:
    unlimited = tuple(replace(offer, segments=()) if offer.segments else offer for offer in catalogue.offers)
    offers = replace(catalogue, offers=unlimited).limit_to_store("", None).offers
    is_limited = [bool(offer.segments) for offer in catalogue.offers]
    shared = dict(zip(previous_items, previous_items, strict=True))
    previous_count = len(shared)
    items = [shared.setdefault(item, item) for item in map(encode_offer, offers)]
    common_items = items.copy()
    for index in np.flatnonzero(is_limited).tolist():
        item = encode_offer(replace(offers[index], is_paused=True))
        common_items[index] = shared.setdefault(item, item)
    return EncodedOffers(
        [offer.offer_id for offer in offers],
        np.array([offer.number for offer in offers], np.intp),
        np.array([offer.is_paused for offer in offers], bool),
        np.array(is_limited, bool),
        items,
        common_items,
        sum(map(len, list(shared)[previous_count:])) + len(offers) * _OVERHEAD_BYTES_PER_OFFER,
    )
