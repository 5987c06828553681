"""Stores that speak the protocol, but keep only the tags of their sections, so that one process runs thousands."""

import asyncio
import random
from collections import Counter
from collections.abc import Callable
from urllib.parse import urlsplit

from benchmarks.storm.connection import Connection, encode_request
from benchmarks.storm.sections import StoreSections
from fedbandit.protocol import messages
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.view import View

TIMEOUT_S = 120.0
RETRY_STATUSES = (202, 429, 503)
RETRY_DELAY_S = 0.1
HOLD = messages.Hold(900, 900, 24)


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
    __slots__ = ("sections", "sequence", "store_id", "token")

    def __init__(self, store_id: str, token: str, catalogue_tag: bytes = b"") -> None:
        """With `catalogue_tag`, it starts as if store.toml had those offers."""
        self.store_id, self.token, self.sequence = store_id, token, 0
        self.sections = StoreSections.create_claiming(store_id, catalogue_tag)

    async def download_view(
        self, link: Link, hold: messages.Hold | None = None, on_reply: Callable[[View], None] = lambda view: None
    ) -> None:
        """Return once it has the catalogue and its quotas."""
        while True:
            known = self.sections.build_download_sections()
            body = await link.post(
                messages.VIEW_PATH, self.token, messages.ViewRequest(self.store_id, known, hold=hold)
            )
            reply = decode_message(body, messages.ViewReply)
            self.sections.receive_view(view := reply.view, is_notice=reply.ledger is None)
            on_reply(view)
            if not (view.lacks_catalogue or view.lacks_quotas):
                return
            hold = hold and messages.Hold(0, 0)

    async def upload_increment(self, link: Link, increment: Increment) -> None:
        """Return once a complete view has acknowledged it."""
        sealed = encode_message(increment)
        reserve = messages.ReserveRequest(self.store_id, increment.sequence, compute_digest(sealed), increment.cost)
        await link.post(messages.RESERVE_PATH, self.token, reserve)
        while True:
            upload = messages.UploadRequest(self.store_id, sealed, self.sections.known)
            body = await link.post(messages.UPLOAD_PATH, self.token, upload)
            self.sections.receive_view(view := decode_message(body, messages.UploadReply).view)
            if not (view.lacks_catalogue or view.lacks_estimates):
                return
