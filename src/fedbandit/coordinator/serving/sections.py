"""Selects the shared sections of a view that a reply carries. Each patch and offer state is compressed once.

Invariants:
- Every cached value is keyed by the tags of its inputs, so none can be stale. An eviction only costs bytes.
- A reply that lacks a section gives the store something that it lacked.
- A store that may serve a recalled offer learns that before it receives anything large.
"""

import zlib
from collections import OrderedDict
from collections.abc import Hashable, Iterable
from typing import NamedTuple

import msgspec

from fedbandit.protocol.catalogue_formats import (
    CATALOGUE_FORMAT,
    WHOLE_CATALOGUE_FORMAT,
    convert_catalogue,
    decode_catalogue,
)
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.offer_state import apply_offer_state, encode_offer_state
from fedbandit.protocol.patches import compute_patch, decode_changed_offers
from fedbandit.protocol.view import KnownSections, PatchPart, Section

MAX_CACHE_BYTES = 32 * 1024 * 1024
COPIES_PER_CATALOGUE = 4
"""The current one and its predecessor, each in two formats."""
ENTRY_OVERHEAD_BYTES = 400
MAX_HELD_RECALL_BYTES = 600
"""Of sections. With the rest of the reply and its headers, a recall to a held download stays below 1 kB."""
MAX_POLLED_RECALL_BYTES = 8_000
"""One second at 64 kbit/s. The store of any other request needs the rest of the view at once."""
EMPTY_SECTION = Section.from_bytes(b"")


class ReplySections(NamedTuple):
    """The fields of `View` with these names."""

    catalogue: bytes | None = None
    estimates: bytes | None = None
    offer_state: bytes | None = None
    patch_part: PatchPart | None = None
    lacks_catalogue: bool = False
    lacks_estimates: bool = False


class _ModelHeader(msgspec.Struct, array_like=True):
    format_version: int


class SectionCache:
    """Evicts the least recently used entries beyond `max_bytes` and the space for the current catalogues."""

    def __init__(self, max_bytes: int = MAX_CACHE_BYTES) -> None:
        self._max_bytes = max_bytes
        self._byte_count = self._reserved_bytes = 0
        self._sections: OrderedDict[Hashable, Section] = OrderedDict()

    def fit_catalogues(self, catalogues: Iterable[Section]) -> None:
        """Every report reads all current `catalogues` in turn, so with less space, each would evict the next."""
        self._reserved_bytes = COPIES_PER_CATALOGUE * sum({each.tag: len(each.encoded) for each in catalogues}.values())

    def convert_catalogue(self, catalogue: Section, known: KnownSections) -> Section:
        """Return `catalogue` in the store's format, and retain it as a base for later patches."""
        catalogue_format = min(known.catalogue_format, CATALOGUE_FORMAT)
        if catalogue_format == CATALOGUE_FORMAT:
            return self._find_section(catalogue.tag) or self._add_section(catalogue.tag, catalogue)
        key = ("format", catalogue_format, catalogue.tag)
        return self._find_section(key) or self._add_bytes(key, convert_catalogue(catalogue.encoded, catalogue_format))

    def convert_model(self, model: Section, known: KnownSections) -> Section:
        """A store that cannot decode `model` gets only its format version, reports that, and learns alone."""
        if (model_format := _read_model_format(model)) <= known.model_format:
            return model
        return Section.from_bytes(encode_message(_ModelHeader(model_format)))

    def select_sections(
        self, known: KnownSections, catalogue: Section, model: Section, epoch: int, *, is_held: bool
    ) -> ReplySections:
        """`catalogue` and `model` are in the store's formats."""
        estimates = None if known.estimates_tag == model.tag else model.encoded
        if known.catalogue_tag == catalogue.tag:
            return ReplySections(None, estimates)
        if known.catalogue_format == WHOLE_CATALOGUE_FORMAT:
            return ReplySections(catalogue.encoded, estimates)
        patch, offset, is_current = self._select_patch(known, catalogue)
        remaining_bytes, max_bytes = len(patch.encoded) - offset, known.max_part_bytes
        recall_bytes = min(max_bytes, MAX_HELD_RECALL_BYTES if is_held else MAX_POLLED_RECALL_BYTES)
        is_small = is_current and remaining_bytes + len(estimates or b"") <= recall_bytes
        if known.served_epoch is not None and not is_small:
            state = self._encode_offer_state(catalogue, is_by_number=known.served_epoch == epoch)
            if state.tag != known.offer_state_tag:
                max_bytes = min(max_bytes, max(recall_bytes, len(state.encoded)))
                if not is_current or remaining_bytes > max_bytes:
                    return ReplySections(None, None, state.encoded, None, True, estimates is not None)
        part = PatchPart(patch.tag, len(patch.encoded), offset, patch.encoded[offset : offset + max_bytes])
        lacks_catalogue = not is_current or remaining_bytes > max_bytes
        has_space = known.awaits_estimates or remaining_bytes + len(estimates or b"") <= max_bytes
        if estimates is not None and (lacks_catalogue or not has_space):
            return ReplySections(None, None, None, part, lacks_catalogue, True)
        return ReplySections(None, estimates, None, part, lacks_catalogue)

    def select_notice(self, known: KnownSections, catalogue: Section, epoch: int) -> ReplySections | None:
        """Return None unless `catalogue` may withhold an offer, and the store takes it without a model."""
        if known.catalogue_format == WHOLE_CATALOGUE_FORMAT:
            return None
        if (base := self._find_section(known.catalogue_tag)) and not self._withholds_offers(base, catalogue):
            return None
        known = msgspec.structs.replace(known, estimates_tag=EMPTY_SECTION.tag)
        sections = self.select_sections(known, catalogue, EMPTY_SECTION, epoch, is_held=True)
        return sections._replace(lacks_estimates=True)

    def _select_patch(self, known: KnownSections, catalogue: Section) -> tuple[Section, int, bool]:
        """Return the patch, the offset from which the store lacks it, and whether its result is `catalogue`.

        A store finishes the patch that it has begun, or frequent changes would restart a slow download for ever.
        """
        base = self._find_section(known.catalogue_tag) or EMPTY_SECTION
        key = ("patch", base.tag, catalogue.tag)
        begun = self._find_section(("begun", known.patch_tag))
        patch = self._find_section(key)
        if begun is not None and known.patch_offset < len(begun.encoded):
            return begun, known.patch_offset, patch is not None and patch.tag == begun.tag
        patch = patch or self._add_bytes(key, zlib.compress(compute_patch(base.encoded, catalogue.encoded)))
        if self._find_section(("begun", patch.tag)) is None:
            self._add_section(("begun", patch.tag), patch)
        is_begun = known.patch_tag == patch.tag and known.patch_offset < len(patch.encoded)
        return patch, known.patch_offset if is_begun else 0, True

    def _withholds_offers(self, base: Section, catalogue: Section) -> bool:
        key = ("withholds", base.tag, catalogue.tag)
        if (result := self._find_section(key)) is None:
            old, new = decode_changed_offers(base.encoded, catalogue.encoded)
            allowed = apply_offer_state(old, encode_offer_state(new, is_by_number=True))
            result = self._add_bytes(key, bytes([allowed != old]))
        return any(result.encoded)

    def _encode_offer_state(self, catalogue: Section, *, is_by_number: bool) -> Section:
        key = ("offer state", is_by_number, catalogue.tag)
        return self._find_section(key) or self._add_bytes(
            key, zlib.compress(encode_offer_state(decode_catalogue(catalogue.encoded), is_by_number=is_by_number))
        )

    def _find_section(self, key: Hashable) -> Section | None:
        if (section := self._sections.get(key)) is not None:
            self._sections.move_to_end(key)
        return section

    def _add_bytes(self, key: Hashable, encoded: bytes) -> Section:
        return self._add_section(key, Section.from_bytes(encoded))

    def _add_section(self, key: Hashable, section: Section) -> Section:
        self._sections[key] = section
        self._byte_count += len(section.encoded) + ENTRY_OVERHEAD_BYTES
        while self._byte_count > self._max_bytes + self._reserved_bytes:
            self._byte_count -= len(self._sections.popitem(last=False)[1].encoded) + ENTRY_OVERHEAD_BYTES
        return section


def _read_model_format(model: Section) -> int:
    """Return 0 for a model that is empty or damaged, which the store reports."""
    try:
        return decode_message(model.encoded, _ModelHeader).format_version if model.encoded else 0
    except ProtocolError:
        return 0
