"""Keeps what was edited in a store.toml when the file is written again."""

import functools
import logging
import re
from collections.abc import Collection
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import asdict, replace

from fedbandit.protocol.files import has_file
from fedbandit.protocol.store_config import StoreConfig

logger = logging.getLogger(__name__)

GENERATED_FIELDS = ("format_version", "store_id", "token", "replica_urls", "ca_certificate", "catalogue", "time_zone")
_IDENTITY_LINES = re.compile(rb'\Astore_id = ".*"\ntoken = ".*"\n')


def keep_own_settings(config: StoreConfig, path: Path, public_names: Collection[str]) -> StoreConfig:
    """Return `config` with the settings of the file at `path`, including its budget and privacy mode.

    The file's URLs of `public_names` stay too. Any others stand for the replicas, and become those of `config`.
    """
    content = path.read_bytes() if has_file(path) else b""
    if not content:
        return config
    try:
        # Decoding TOML is slow, and most files differ only in their first two lines.
        existing = _decode_config(_IDENTITY_LINES.sub(b'store_id = "any"\ntoken = "0000000000000000"\n', content))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        invalid_path = path.replace(path.with_name(f"{path.name}.invalid"))
        logger.warning(
            "%s is invalid, so it is kept as %s and its settings are not: %s", path, invalid_path.name, error
        )
        return config
    own_fields = {name: value for name, value in asdict(existing).items() if name not in GENERATED_FIELDS}
    public_urls = tuple(url for url in existing.replica_urls if _has_public_name(url, public_names))
    other_urls = () if public_urls == existing.replica_urls else config.replica_urls
    return replace(config, **own_fields, replica_urls=tuple(dict.fromkeys((*public_urls, *other_urls))))


def _has_public_name(url: str, public_names: Collection[str]) -> bool:
    try:
        return urlsplit(url).hostname in public_names
    except ValueError:  # An edited URL can have an invalid IPv6 address.
        return False


@functools.lru_cache(1024)
def _decode_config(content: bytes) -> StoreConfig:
    return msgspec.toml.decode(content.decode("utf-8-sig"), type=StoreConfig)
