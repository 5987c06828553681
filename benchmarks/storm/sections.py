"""What a simulated store knows. It follows `ViewReceiver`, but keeps only tags, so that one process runs thousands."""

import functools
import random
import zlib

from msgspec.structs import replace

from fedbandit.learning.view.model import FORMAT_VERSION as MODEL_FORMAT
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.quotas import HOLDER_ID_BYTES, QuotaCursor, QuotaHolder, classify_rate
from fedbandit.protocol.store_profile import compute_profile_tag
from fedbandit.protocol.view import TAG_BYTES, KnownSections, View, compute_tag, encode_page_cursor

_TARGET_TAG_OFFSET = 3
"""In a patch, after the headers of an array and of the bytes."""


class StoreSections:
    __slots__ = ("_holder", "_is_claim_due", "_target_tag", "known")

    def __init__(self, known: KnownSections, holder: QuotaHolder | None = None) -> None:
        self.known, self._holder, self._is_claim_due, self._target_tag = known, holder, True, b""

    @classmethod
    def create_claiming(cls, store_id: str, catalogue_tag: bytes = b"") -> "StoreSections":
        """Return those of a store that takes a profile and claims quotas."""
        source = random.Random(store_id)
        rate_class = classify_rate(source.lognormvariate(7.0, 0.8))
        known = KnownSections(
            catalogue_tag,
            catalogue_format=CATALOGUE_FORMAT,
            model_format=MODEL_FORMAT,
            served_epoch=1 if catalogue_tag else None,
            profile_tag=b"",
            quota_cursor=QuotaCursor(),
        )
        return cls(known, QuotaHolder(source.randbytes(HOLDER_ID_BYTES), rate_class, True))

    def build_download_sections(self) -> KnownSections:
        return replace(self.known, quota_holder=self._holder) if self._is_claim_due and self._holder else self.known

    def postpone_estimates(self) -> None:
        self.known = replace(self.known, awaits_estimates=False)

    def receive_view(self, view: View, *, is_notice: bool = False) -> None:
        fields: dict[str, object] = {"awaits_estimates": view.lacks_estimates and not view.lacks_catalogue}
        fields |= {"notice_witness": view.witness} if is_notice else {"witness": view.witness, "notice_witness": None}
        if (state := view.offer_state) is not None:
            fields["offer_state_tag"] = encode_page_cursor(state.state_tag, state.first_index + len(state.pages))
        if (part := view.patch_part) is not None:
            if not part.offset:
                self._target_tag = _read_target_tag(part.data)
            fields |= {"patch_tag": part.patch_tag, "patch_offset": part.offset + len(part.data)}
            if part.offset + len(part.data) == part.patch_bytes:
                fields |= {"catalogue_tag": self._target_tag, "patch_tag": b"", "patch_offset": 0}
                fields |= {"offer_state_tag": b"", "served_epoch": view.version.epoch}
        if view.estimates is not None:
            fields["estimates_tag"] = compute_tag(view.estimates)
        if view.profile is not None:
            fields["profile_tag"] = compute_profile_tag(view.profile)
        if view.quota_grant is not None:
            fields["quota_cursor"] = view.quota_grant.cursor
        if not (view.lacks_catalogue or view.lacks_estimates):
            self._is_claim_due = view.lacks_quotas
        self.known = replace(self.known, **fields)


@functools.lru_cache(1_024)
def _read_target_tag(first_part: bytes) -> bytes:
    return zlib.decompressobj().decompress(first_part, _TARGET_TAG_OFFSET + TAG_BYTES)[_TARGET_TAG_OFFSET:]
