"""The memory of `SectionCache`. An eviction costs only time, or bytes on a store's link."""

from collections import OrderedDict
from collections.abc import Callable, Hashable
from typing import Any, TypeVar

from fedbandit.coordinator.state.store_catalogues import EncodedOffers, StoreCatalogue

ENTRY_OVERHEAD_BYTES = 400

T = TypeVar("T")


class BaseCatalogues:
    """The catalogues that stores can hold, by tag. Beyond `max_bytes` it evicts the oldest, except the last two."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._catalogues: dict[bytes, StoreCatalogue] = {}
        self._by_offers: dict[EncodedOffers, set[StoreCatalogue]] = {}
        self.find_catalogue = self._catalogues.get

    def has_catalogue(self, catalogue: StoreCatalogue) -> bool:
        """By identity. Segments whose own offers are all paused have different objects with one tag."""
        return catalogue in self._by_offers.get(catalogue.offers, ())

    def add_catalogue(self, catalogue: StoreCatalogue) -> bool:
        """Return whether it is the first with its `offers`."""
        is_first = catalogue.offers not in self._by_offers
        self._catalogues[catalogue.tag] = catalogue
        self._by_offers.setdefault(catalogue.offers, set()).add(catalogue)
        if is_first:
            self._evict_catalogues()
        return is_first

    def _evict_catalogues(self) -> None:
        sizes = [offers.byte_count + len(each) * ENTRY_OVERHEAD_BYTES for offers, each in self._by_offers.items()]
        excess_bytes = sum(sizes) - self._max_bytes
        for offers, size in zip(list(self._by_offers)[:-2], sizes, strict=False):
            if excess_bytes <= 0:
                return
            excess_bytes -= size
            for catalogue in self._by_offers.pop(offers):
                if self._catalogues.get(catalogue.tag) is catalogue:
                    del self._catalogues[catalogue.tag]


class GenerationalCache:
    """Evicts the least recently used values beyond `max_bytes`, but those of this generation only beyond the reserve.

    Stores of all segments ask in turn, so in less space than their patches take, each would evict the next.
    """

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._byte_count = self._generation = self.reserved_bytes = 0
        self._entries: OrderedDict[Hashable, tuple[Any, int, int]] = OrderedDict()
        """A value, its bytes, and the generation of its last use."""

    def start_generation(self) -> None:
        self._generation, self.reserved_bytes = self._generation + 1, 0

    def find_value(self, key: Hashable) -> Any:
        if (entry := self._entries.get(key)) is None:
            return None
        self._entries.move_to_end(key)
        if entry[2] != self._generation:
            self._entries[key] = *entry[:2], self._generation
        return entry[0]

    def ensure_value(self, key: Hashable, compute_value: Callable[[], tuple[T, int]]) -> T:
        """`compute_value` also returns the value's bytes."""
        value: T | None = self.find_value(key)
        if value is None:
            value, byte_count = compute_value()
            self._entries[key] = value, byte_count + ENTRY_OVERHEAD_BYTES, self._generation
            self._byte_count += byte_count + ENTRY_OVERHEAD_BYTES
            self._evict_values()
        return value

    def _evict_values(self) -> None:
        while self._byte_count > self._max_bytes:
            _, byte_count, generation = next(iter(self._entries.values()))
            if generation == self._generation and self._byte_count <= self._max_bytes + self.reserved_bytes:
                return
            self._entries.popitem(last=False)
            self._byte_count -= byte_count
