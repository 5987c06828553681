"""Stores that speak the protocol, but keep only the tags of their sections, so that one process runs thousands."""

import asyncio
import random
import zlib
from collections import Counter
from collections.abc import Callable
from urllib.parse import urlsplit

from msgspec.structs import replace

from benchmarks.storm.connection import Connection, encode_request
from fedbandit.learning.view.model import FORMAT_VERSION as MODEL_FORMAT
from fedbandit.protocol import messages
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.quotas import HOLDER_ID_BYTES, QuotaCursor, QuotaHolder, classify_rate
from fedbandit.protocol.store_profile import compute_profile_tag
from fedbandit.protocol.view import TAG_BYTES, KnownSections, View, compute_tag, encode_page_cursor

TIMEOUT_S = 120.0
RETRY_STATUSES = (202, 429, 503)
RETRY_DELAY_S = 0.1
HOLD = messages.Hold(900, 900, 24)
_TARGET_TAG_OFFSET = 3
"""In a patch, after the headers of an array and of the bytes."""


class Link:
    """A kept connection to one replica. It repeats a request until that has an answer."""

    def __init__(self, url: str, ca_certificate: str, counts: Counter[str]) -> None:
        self._address, self._counts = (urlsplit(url).hostname, urlsplit(url).port, ca_certificate), counts
        self._connection: Connection | None = None

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    async def post(self, path: str, token: str, message: messages.Message) -> bytes:
        request = encode_request(path, token, encode_message(message))
        while True:
            try:
                if self._connection is None:
                    self._connection = Connection(TIMEOUT_S)
                    await self._connection.connect(*self._address)
                status, body = await self._connection.post(request)
            except OSError as error:
                self.close()
                self._counts[type(error).__name__] += 1
            else:
                self._counts[str(status)] += 1
                if status == 200:
                    self._counts["reply_bytes"] += len(body)
                    return body
                if status not in RETRY_STATUSES:
                    raise RuntimeError(f"{path} got status {status}: {body!r}")
            await asyncio.sleep(RETRY_DELAY_S * random.uniform(1, 2))


class ProtocolStore:
    __slots__ = ("_holder", "_is_claim_due", "_target_tag", "known", "sequence", "store_id", "token")

    def __init__(self, store_id: str, token: str) -> None:
        self.store_id, self.token, self.sequence = store_id, token, 0
        self.known = KnownSections(
            catalogue_format=CATALOGUE_FORMAT, model_format=MODEL_FORMAT, profile_tag=b"", quota_cursor=QuotaCursor()
        )
        source = random.Random(store_id)
        rate_class = classify_rate(source.lognormvariate(7.0, 0.8))
        self._holder, self._is_claim_due = QuotaHolder(source.randbytes(HOLDER_ID_BYTES), rate_class, True), True
        self._target_tag = b""

    def adopt_sections(self, other: "ProtocolStore") -> None:
        """As if store.toml had the present offers. `other` is in the same segment."""
        self.known = replace(self.known, catalogue_tag=other.known.catalogue_tag, served_epoch=other.known.served_epoch)

    async def download_view(
        self, link: Link, hold: messages.Hold | None = None, on_reply: Callable[[View], None] = lambda view: None
    ) -> None:
        """Return once it has the catalogue and its quotas."""
        while True:
            known = replace(self.known, quota_holder=self._holder if self._is_claim_due else None)
            body = await link.post(
                messages.VIEW_PATH, self.token, messages.ViewRequest(self.store_id, known, hold=hold)
            )
            self._receive_view(view := decode_message(body, messages.ViewReply).view)
            on_reply(view)
            self._is_claim_due = view.lacks_quotas
            if not (view.lacks_catalogue or view.lacks_quotas):
                return
            hold = hold and messages.Hold(0, 0)

    async def upload_increment(self, link: Link, increment: Increment) -> None:
        """Return once a complete view has acknowledged it."""
        sealed = encode_message(increment)
        reserve = messages.ReserveRequest(self.store_id, increment.sequence, compute_digest(sealed), increment.cost)
        await link.post(messages.RESERVE_PATH, self.token, reserve)
        while True:
            upload = messages.UploadRequest(self.store_id, sealed, self.known)
            body = await link.post(messages.UPLOAD_PATH, self.token, upload)
            self._receive_view(view := decode_message(body, messages.UploadReply).view)
            if not (view.lacks_catalogue or view.lacks_estimates):
                return

    def _receive_view(self, view: View) -> None:
        fields: dict[str, object] = {"awaits_estimates": view.lacks_estimates and not view.lacks_catalogue}
        if (state := view.offer_state) is not None:
            fields["offer_state_tag"] = encode_page_cursor(state.state_tag, state.first_index + len(state.pages))
        if (part := view.patch_part) is not None:
            if not part.offset:
                start = zlib.decompressobj().decompress(part.data, _TARGET_TAG_OFFSET + TAG_BYTES)
                self._target_tag = start[_TARGET_TAG_OFFSET:]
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
        self.known = replace(self.known, **fields)
