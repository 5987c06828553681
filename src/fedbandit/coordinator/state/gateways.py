"""The registered gateways, and the URLs that stores learn from their views."""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedbandit.protocol.limits import Digest
from fedbandit.protocol.store_config import ReplicaUrl

ADDRESSES_PATH = "/admin/v2/addresses"
MAX_GATEWAY_COUNT = 64
MAX_URL_LENGTH = 300

StoreUrl = Annotated[ReplicaUrl, Meta(max_length=MAX_URL_LENGTH)]
StoreUrls = Annotated[tuple[StoreUrl, ...], Meta(max_length=MAX_GATEWAY_COUNT)]


class Gateway(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    url: StoreUrl
    token_hash: Digest


class Addresses(msgspec.Struct, frozen=True):
    """`store_urls` are those that stores learn: the operator's if `is_explicit`, and otherwise the gateways'."""

    gateway_urls: dict[str, str]
    store_urls: tuple[str, ...]
    is_explicit: bool
