"""Selects the shared sections of a view that a reply carries. Each patch and offer state is compressed once.

Invariants:
- Every cached value is keyed by its inputs' tags or identities, so none can be stale. An eviction only costs bytes.
- A reply that lacks a section gives the store something that it lacked.
- A store that may serve a recalled offer learns that before it receives anything large.
"""

import bisect
import itertools
from typing import NamedTuple

import msgspec

from fedbandit.coordinator.serving.offer_states import OfferStateBuilder
from fedbandit.coordinator.serving.section_caches import BaseCatalogues, GenerationalCache
from fedbandit.coordinator.state.store_catalogues import StoreCatalogue
from fedbandit.protocol.catalogue_formats import WHOLE_CATALOGUE_FORMAT, WHOLE_STATE_FORMAT
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.patches import compress_chunks, compute_patch, deflate_chunk
from fedbandit.protocol.view import MAX_PART_BYTES, KnownSections, OfferStatePart, PatchPart, Section, compute_tag
from fedbandit.protocol.withdrawals import KeyType

MAX_CACHE_BYTES = 32 * 1024 * 1024
"""For earlier catalogues, and again for patches and offer states."""
RESERVED_COPY_COUNT = 4
"""The cache may grow by so many copies of each current catalogue: two patches, with their uncompressed chunks."""
MAX_HELD_RECALL_BYTES = 600
"""Of sections. With the rest of the reply and its headers, a recall to a held download stays below 1 kB."""
MAX_POLLED_RECALL_BYTES = 8_000
"""One second at 64 kbit/s. The store of any other request needs the rest of the view at once."""
MAX_NOTICE_CHANGE_BYTES = 32_000
"""With more bytes of new offers, a patch hardly fits into a notice."""
MAX_NOTICE_HASHED_BYTES = 64 * 1024 * 1024
"""Of all segments' catalogues. Their patches take about 0.1 s, which is worth saving each store a second request."""
EMPTY_SECTION = Section.from_bytes(b"")


class ReplySections(NamedTuple):
    """The fields of `View` with these names."""

    catalogue: bytes | None = None
    estimates: bytes | None = None
    offer_state: OfferStatePart | bytes | None = None
    patch_part: PatchPart | None = None
    lacks_catalogue: bool = False
    lacks_estimates: bool = False


class _ModelHeader(msgspec.Struct, array_like=True):
    format_version: int


class _Patch(NamedTuple):
    """It is compressed, and shares pieces with other patches."""

    tag: bytes
    pieces: list[bytes]
    starts: list[int]
    """Of each piece, and then the length."""

    def read_part(self, offset: int, max_bytes: int) -> PatchPart:
        first, end = bisect.bisect(self.starts, offset) - 1, bisect.bisect_left(self.starts, offset + max_bytes)
        data = b"".join(self.pieces[first:end])[offset - self.starts[first] :][:max_bytes]
        return PatchPart(self.tag, self.starts[-1], offset, data)


class SectionCache:
    def __init__(self, max_bytes: int = MAX_CACHE_BYTES) -> None:
        self._bases, self._cache = BaseCatalogues(max_bytes), GenerationalCache(max_bytes)
        self._offer_states = OfferStateBuilder(self._cache)

    def retain_catalogue(self, catalogue: StoreCatalogue) -> None:
        """Keep the current `catalogue` as a base for later patches."""
        if not self._bases.has_catalogue(catalogue):
            if self._bases.add_catalogue(catalogue):
                self._cache.start_generation()
            self._cache.reserved_bytes += RESERVED_COPY_COUNT * catalogue.offers.encoded_bytes

    def is_prepared(self, known: KnownSections, catalogue: StoreCatalogue) -> bool:
        """Return whether a reply to `known` needs neither a hash of `catalogue` nor a new patch."""
        is_whole = known.catalogue_format == WHOLE_CATALOGUE_FORMAT
        if "tag" not in vars(catalogue) or (is_whole and "format_1_tag" not in vars(catalogue)):
            return False
        if is_whole or known.catalogue_tag == catalogue.tag:
            return True
        base = self._bases.find_catalogue(known.catalogue_tag)
        keys = ("patch", base and base.tag, catalogue.tag), ("begun", known.patch_tag)
        return any(self._cache.find_value(key) is not None for key in keys)

    def convert_model(self, model: Section, known: KnownSections) -> Section:
        """A store that cannot decode `model` gets only its format version, reports that, and learns alone."""
        if (model_format := _read_model_format(model)) <= known.model_format:
            return model
        return Section.from_bytes(encode_message(_ModelHeader(model_format)))

    def select_sections(
        self, known: KnownSections, catalogue: StoreCatalogue, model: Section, epoch: int, *, is_held: bool
    ) -> ReplySections:
        """`model` is in the store's format."""
        estimates = None if known.estimates_tag == model.tag else model.encoded
        takes_parts = known.catalogue_format > WHOLE_STATE_FORMAT and known.max_part_bytes < MAX_PART_BYTES
        is_model_split = takes_parts and len(estimates or b"") > known.max_part_bytes
        if known.catalogue_tag == get_catalogue_tag(catalogue, known):
            return _select_model_part(known, model) if is_model_split else ReplySections(None, estimates)
        if known.catalogue_format == WHOLE_CATALOGUE_FORMAT:
            return ReplySections(catalogue.encode_format_1(), estimates)
        patch, offset, is_current = self._select_patch(known, catalogue)
        remaining_bytes, max_bytes = patch.starts[-1] - offset, known.max_part_bytes
        recall_bytes = min(max_bytes, MAX_HELD_RECALL_BYTES if is_held else MAX_POLLED_RECALL_BYTES)
        is_small = is_current and remaining_bytes + len(estimates or b"") <= recall_bytes
        if not is_small and (state := self._select_offer_state(known, catalogue, epoch, recall_bytes)) is not None:
            state_bytes = len(state) if isinstance(state, bytes) else sum(map(len, state.pages))
            max_bytes = min(max_bytes, max(recall_bytes, state_bytes))
            if not is_current or remaining_bytes > max_bytes:
                return ReplySections(None, None, state, None, True, estimates is not None)
        part = patch.read_part(offset, max_bytes)
        lacks_catalogue = not is_current or remaining_bytes > max_bytes
        has_space = remaining_bytes + len(estimates or b"") <= max_bytes
        has_space |= known.awaits_estimates and not is_model_split
        if estimates is not None and (lacks_catalogue or not has_space):
            return ReplySections(None, None, None, part, lacks_catalogue, True)
        return ReplySections(None, estimates, None, part, lacks_catalogue)

    def select_notice_without_patch(
        self, known: KnownSections, catalogue: StoreCatalogue, segment_count: int
    ) -> ReplySections | None:
        """Return the offer state alone if the patches are large or slow to build. It needs no hash of `catalogue`."""
        if known.catalogue_format <= WHOLE_STATE_FORMAT or known.served_epoch is None:
            return None
        if (base := self._bases.find_catalogue(known.catalogue_tag)) is None or base.offers is catalogue.offers:
            return None
        if (
            catalogue.offers.encoded_bytes * segment_count <= MAX_NOTICE_HASHED_BYTES
            and self._offer_states.count_new_bytes(base.offers, catalogue.offers) <= MAX_NOTICE_CHANGE_BYTES
        ):
            return None
        state = self._offer_states.compare_catalogues(base, catalogue)
        part = state.select_part(known.offer_state_tag, MAX_HELD_RECALL_BYTES, known.max_part_bytes)
        return None if part is None else ReplySections(offer_state=part, lacks_catalogue=True, lacks_estimates=True)

    def select_notice(self, known: KnownSections, catalogue: StoreCatalogue, epoch: int) -> ReplySections | None:
        """Return None unless `catalogue` may withhold an offer, and the store takes it without a model."""
        if known.catalogue_format == WHOLE_CATALOGUE_FORMAT:
            return None
        base = self._bases.find_catalogue(known.catalogue_tag)
        if base is not None and not self._offer_states.compare_catalogues(base, catalogue).pages:
            return None
        known = msgspec.structs.replace(known, estimates_tag=EMPTY_SECTION.tag)
        sections = self.select_sections(known, catalogue, EMPTY_SECTION, epoch, is_held=True)
        return sections._replace(lacks_estimates=True)

    def _select_offer_state(
        self, known: KnownSections, catalogue: StoreCatalogue, epoch: int, recall_bytes: int
    ) -> OfferStatePart | bytes | None:
        """Return None if the store lacks nothing of it."""
        if known.served_epoch is None:
            return None
        is_by_number = known.served_epoch == epoch
        if known.catalogue_format == WHOLE_STATE_FORMAT:
            # Also above `max_part_bytes`, which every lost reply lowers, even if the link can carry the state.
            whole = self._offer_states.encode_format_2(catalogue, is_by_number=is_by_number)
            return None if whole.tag == known.offer_state_tag else whole.encoded
        if (base := self._bases.find_catalogue(known.catalogue_tag)) is not None:
            state = self._offer_states.compare_catalogues(base, catalogue)
        else:
            key_type = KeyType.NUMBER if is_by_number else KeyType.ID_HASH
            state = self._offer_states.describe_catalogue(catalogue, key_type)
        return state.select_part(known.offer_state_tag, recall_bytes, known.max_part_bytes)

    def _select_patch(self, known: KnownSections, catalogue: StoreCatalogue) -> tuple[_Patch, int, bool]:
        """Return the patch, the offset from which the store lacks it, and whether its result is `catalogue`.

        A store finishes the patch that it has begun, or frequent changes would restart a slow download for ever.
        """
        base = self._bases.find_catalogue(known.catalogue_tag)
        key = ("patch", base and base.tag, catalogue.tag)
        begun: _Patch | None = self._cache.find_value(("begun", known.patch_tag))
        if begun is not None and known.patch_offset < begun.starts[-1]:
            current = self._cache.find_value(key)
            return begun, known.patch_offset, current is not None and current.tag == begun.tag
        patch = self._cache.ensure_value(key, lambda: self._build_patch(base, catalogue))
        self._cache.ensure_value(("begun", patch.tag), lambda: (patch, 0))
        is_begun = known.patch_tag == patch.tag and known.patch_offset < patch.starts[-1]
        return patch, known.patch_offset if is_begun else 0, True

    def _build_patch(self, base: StoreCatalogue | None, catalogue: StoreCatalogue) -> tuple[_Patch, int]:
        """Also return its bytes outside the shared chunks."""

        def deflate_once(chunk: bytes) -> bytes:
            return self._cache.ensure_value(chunk, lambda: (piece := deflate_chunk(chunk), len(chunk) + len(piece)))

        chunks = compute_patch(base.list_items() if base else (), catalogue.list_items(), catalogue.tag)
        pieces = compress_chunks(chunks, deflate_once)
        starts = list(itertools.accumulate(map(len, pieces), initial=0))
        return _Patch(compute_tag(b"".join(pieces)), pieces, starts), len(pieces[0]) + 48 * len(pieces)


def _select_model_part(known: KnownSections, model: Section) -> ReplySections:
    is_begun = known.patch_tag == model.tag and known.patch_offset < len(model.encoded)
    offset = known.patch_offset if is_begun else 0
    end = offset + known.max_part_bytes
    part = PatchPart(model.tag, len(model.encoded), offset, model.encoded[offset:end], is_model=True)
    return ReplySections(patch_part=part, lacks_estimates=end < len(model.encoded))


def get_catalogue_tag(catalogue: StoreCatalogue, known: KnownSections) -> bytes:
    """Return that of `catalogue` in the store's format."""
    return catalogue.format_1_tag if known.catalogue_format == WHOLE_CATALOGUE_FORMAT else catalogue.tag


def _read_model_format(model: Section) -> int:
    """Return 0 for a model that is empty or damaged, which the store reports."""
    try:
        return decode_message(model.encoded, _ModelHeader).format_version if model.encoded else 0
    except ProtocolError:
        return 0
