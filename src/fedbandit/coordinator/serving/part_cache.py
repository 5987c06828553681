"""An ingress worker's parts of patches, so that the core sends each once to a worker, and not with every block."""

from collections.abc import Iterable

from fedbandit.protocol.view import KnownSections, PatchPart

MAX_CACHE_BYTES = 32 * 1024 * 1024
ENTRY_OVERHEAD_BYTES = 400

Parts = dict[bytes, PatchPart]
"""By `PatchPart.key`."""
_Position = tuple[bytes, bytes, int, int]


class PartCache:
    """Keeps the last part that stores got at each position of a download. It evicts the oldest."""

    def __init__(self, max_bytes: int = MAX_CACHE_BYTES) -> None:
        self._free_bytes = max_bytes
        self._entries: dict[_Position, tuple[bytes, PatchPart]] = {}

    def select_parts(self, knowns: Iterable[KnownSections]) -> Parts:
        """Return those that these stores probably lack. The core decides whether they do."""
        return dict(filter(None, map(self._entries.get, map(_get_position, knowns)))) if self._entries else {}

    def add_part(self, known: KnownSections, part: PatchPart) -> None:
        if (replaced := self._entries.pop(position := _get_position(known), None)) is not None:
            self._free_bytes += len(replaced[1].data) + ENTRY_OVERHEAD_BYTES
        self._entries[position] = part.key, part
        self._free_bytes -= len(part.data) + ENTRY_OVERHEAD_BYTES
        while self._free_bytes < 0:
            self._free_bytes += len(self._entries.pop(next(iter(self._entries)))[1].data) + ENTRY_OVERHEAD_BYTES


def _get_position(known: KnownSections) -> _Position:
    return known.catalogue_tag, known.patch_tag, known.patch_offset, known.max_part_bytes
