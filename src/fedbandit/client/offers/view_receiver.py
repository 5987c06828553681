"""Assembles views from replies that each carry only some sections, or a part of one.

Invariants:
- The received sections never return to those of an older version.
- A view is complete only if it has the catalogue and the model of its version.
- Every reply yields the offers that the store may serve as of its version, also while the view is incomplete.
- The requests' `KnownSections` depend only on replies and on their loss.
"""

from typing import NamedTuple

from fedbandit.client.offers.views import DecodedView, ReceivedCatalogue, ReceivedModel
from fedbandit.client.offers.withholding import restrict_catalogue
from fedbandit.learning.view.model import FORMAT_VERSION as MODEL_FORMAT
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT, encode_catalogue
from fedbandit.protocol.codec import decompress_bytes
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import MAX_REPLY_BYTES
from fedbandit.protocol.offer_state import apply_offer_state
from fedbandit.protocol.patches import apply_patch
from fedbandit.protocol.store_profile import EMPTY_PROFILE, StoreProfile, compute_profile_tag
from fedbandit.protocol.view import (
    MAX_PART_BYTES,
    MIN_PART_BYTES,
    KnownSections,
    OfferStatePart,
    PatchPart,
    Section,
    View,
    ViewVersion,
    Witness,
    compute_tag,
    compute_urls_tag,
    encode_page_cursor,
    read_page_cursor,
)
from fedbandit.protocol.withdrawals import KeyType, Rule, apply_rules, decode_page


class Reception(NamedTuple):
    view: DecodedView | None
    """None if it is incomplete."""
    allowed_catalogue: Catalogue | None
    """The store may serve only what it allows. None only if the store has no offers."""


class ViewReceiver:
    """Its attributes are immutable values, so a shallow copy is independent."""

    def __init__(
        self,
        initial_catalogue: Catalogue,
        view: DecodedView | None,
        store_id: str = "",
        allowed_catalogue: Catalogue | None = None,
    ) -> None:
        """`allowed_catalogue` is that of the last reception before a restart."""
        self._store_id, self._profile = store_id, EMPTY_PROFILE if view is None else view.profile
        self.decoded_byte_count = 0
        """The total size of what it has decompressed or patched, which a reply's size does not bound."""
        self._version = ViewVersion(0, 0) if view is None else view.version
        self._witness = None if view is None else view.witness
        self._store_urls = b"" if view is None else view.store_urls
        self._notice_witness: Witness | None = None
        self._catalogue: ReceivedCatalogue | None = None
        self._model: ReceivedModel | None = None
        self._served, self._served_epoch = initial_catalogue.limit_to_profile(store_id, EMPTY_PROFILE), 0
        self._allowed = allowed_catalogue
        self._rules: tuple[Rule, ...] = ()
        """Of the pages that `_offer_state_tag` counts."""
        self._key_type = KeyType.INDEX
        self._offer_state_tag = self._patch_tag = self._patch = b""
        self._max_part_bytes = MAX_PART_BYTES
        self._awaits_estimates = False
        if view is not None:
            self._catalogue, self._model = view.received_catalogue, view.received_model
            self.accept_view(view)
        elif initial_catalogue.offers:  # As a base, they spare a chain's first contacts the whole catalogue.
            self._catalogue = ReceivedCatalogue(Section.from_bytes(encode_catalogue(initial_catalogue)), self._served)

    def build_known_sections(self, time_correction_number: int | None = None) -> KnownSections:
        return KnownSections(
            b"" if self._catalogue is None else self._catalogue.section.tag,
            b"" if self._model is None else self._model.section.tag,
            catalogue_format=CATALOGUE_FORMAT,
            model_format=MODEL_FORMAT,
            served_epoch=self._served_epoch if self._served.offers else None,
            offer_state_tag=self._offer_state_tag,
            patch_tag=self._patch_tag,
            patch_offset=len(self._patch),
            max_part_bytes=self._max_part_bytes,
            awaits_estimates=self._awaits_estimates,
            time_correction_number=time_correction_number,
            witness=self._witness,
            notice_witness=self._notice_witness,
            profile_tag=compute_profile_tag(self._profile),
            urls_tag=compute_urls_tag(self._store_urls),
        )

    def accept_view(self, view: DecodedView) -> None:
        """Record that the store serves the offers of `view`."""
        self._served, self._served_epoch = view.catalogue, view.version.epoch
        self._max_part_bytes = min(2 * self._max_part_bytes, MAX_PART_BYTES)

    def postpone_estimates(self) -> None:
        """Record that the store does not need the model before its next download is due."""
        self._awaits_estimates = False

    def record_lost_reply(self) -> None:
        """The link may end every connection before a reply of that size has arrived."""
        self._max_part_bytes, self._awaits_estimates = max(self._max_part_bytes // 2, MIN_PART_BYTES), False

    def receive_view(self, view: View, confirmed_s: float, *, is_notice: bool = False) -> Reception:
        """Raises `ProtocolError`."""
        if view.version < self._version:
            raise ProtocolError(f"the reply's {view.version} is older than {self._version}")
        self._version, self._notice_witness = view.version, view.witness if is_notice else None
        self._witness = self._witness if is_notice else view.witness
        if view.store_urls is not None:
            self._store_urls = view.store_urls
        if view.profile is not None and view.profile != self._profile:
            self._set_profile(view.profile)
        if isinstance(view.offer_state, OfferStatePart):
            self._receive_pages(view.offer_state)
        elif view.offer_state is not None:
            self._allowed = apply_offer_state(self._served, self._decompress_section(view.offer_state))
            self._allowed = self._allowed.limit_to_profile(self._store_id, self._profile)
            self._offer_state_tag, self._rules = compute_tag(view.offer_state), ()
        if view.catalogue is not None:
            self._catalogue = ReceivedCatalogue.decode(view.catalogue, self._store_id, self._profile)
        elif view.patch_part is not None:
            self._receive_part(view.patch_part, lacks_catalogue=view.lacks_catalogue)
        elif view.lacks_catalogue and view.offer_state is None:
            raise ProtocolError("the view lacks the catalogue, and has neither a part of it nor the offer state")
        if view.estimates is not None:
            self._model = ReceivedModel.decode(view.estimates)
        self._awaits_estimates = view.lacks_estimates and not view.lacks_catalogue
        if view.lacks_catalogue:
            return Reception(None, self._allowed)
        if self._catalogue is None:
            raise ProtocolError("the first view has no catalogue")
        self._allowed, self._rules = self._catalogue.catalogue, ()
        self._offer_state_tag = b""
        if not (view.patch_part and view.patch_part.is_model):
            self._patch_tag = self._patch = b""
        if view.lacks_estimates:
            return Reception(None, self._allowed)
        if self._model is None:
            raise ProtocolError("the first view has no estimates")
        decoded_view = DecodedView(
            view.version, confirmed_s, self._catalogue, self._model, self._witness, self._store_urls
        )
        return Reception(decoded_view, self._allowed)

    def _set_profile(self, profile: StoreProfile) -> None:
        self._profile = profile
        if self._allowed is not None:
            self._allowed = self._allowed.limit_to_profile(self._store_id, profile)
        if self._catalogue is not None:
            self.decoded_byte_count += len(encoded := self._catalogue.section.encoded)
            self._catalogue = ReceivedCatalogue.decode(encoded, self._store_id, profile)
        self._restrict_offers(self._apply_rules(self._rules, self._key_type))

    def _receive_pages(self, part: OfferStatePart) -> None:
        """Until the last page, what an earlier offer state has withdrawn stays so. After an error, it starts again."""
        cursor, rules = self._offer_state_tag, self._rules if part.first_index else ()
        self._offer_state_tag, page_count = b"", part.first_index + len(part.pages)
        if part.first_index not in (0, read_page_cursor(cursor, part.state_tag)) or page_count > part.page_count:
            raise ProtocolError(
                f"{len(part.pages)} pages at index {part.first_index} do not continue the offer state "
                f"of {part.page_count} pages"
            )
        max_count = self.decoded_byte_count + MAX_REPLY_BYTES
        for page in part.pages:
            rules += tuple(decode_page(self._decompress_section(page, max(max_count - self.decoded_byte_count, 1))))
        self._rules, self._key_type = rules, KeyType(part.key_type)
        allowed = self._apply_rules(rules, self._key_type)
        if page_count == part.page_count:
            self._allowed = allowed
        else:
            self._restrict_offers(allowed)
        self._offer_state_tag = encode_page_cursor(part.state_tag, page_count)

    def _apply_rules(self, rules: tuple[Rule, ...], key_type: KeyType) -> Catalogue:
        if key_type is KeyType.INDEX and self._catalogue is not None:
            catalogue = self._catalogue.catalogue
        else:
            catalogue = self._served.limit_to_profile(self._store_id, self._profile)
        return apply_rules(catalogue, rules, key_type, self._store_id, self._profile)

    def _restrict_offers(self, catalogue: Catalogue) -> None:
        self._allowed = catalogue if self._allowed is None else restrict_catalogue(self._allowed, catalogue)

    def _receive_part(self, part: PatchPart, *, lacks_catalogue: bool) -> None:
        """After an error, the next request asks for the patch from its start."""
        received = self._patch if part.offset and part.patch_tag == self._patch_tag else b""
        self._patch_tag = self._patch = b""
        if part.offset != len(received) or not 0 < len(part.data) <= part.patch_bytes - part.offset:
            raise ProtocolError(
                f"the patch's part of {len(part.data)} bytes at offset {part.offset} does not continue "
                f"the {len(received)} received bytes of {part.patch_bytes}"
            )
        if len(patch := received + part.data) < part.patch_bytes:
            self._patch_tag, self._patch = part.patch_tag, patch
            return
        if part.is_model:
            if compute_tag(patch) != part.patch_tag:
                raise ProtocolError(f"the parts of the model do not have the tag {part.patch_tag.hex()}")
            self.decoded_byte_count += len(patch)
            self._model = ReceivedModel.decode(patch)
            return
        base = b"" if self._catalogue is None else self._catalogue.section.encoded
        encoded = apply_patch(base, self._decompress_section(patch))
        self.decoded_byte_count += len(encoded)
        self._catalogue = ReceivedCatalogue.decode(encoded, self._store_id, self._profile)
        self._offer_state_tag, self._rules = b"", ()
        if lacks_catalogue:  # The next offer state withdraws only what this catalogue allows.
            self._restrict_offers(self._catalogue.catalogue)

    def _decompress_section(self, compressed: bytes, max_bytes: int = MAX_REPLY_BYTES) -> bytes:
        content = decompress_bytes(compressed, max_bytes)
        self.decoded_byte_count += len(content)
        return content
