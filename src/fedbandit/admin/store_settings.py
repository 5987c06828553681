"""Keeps what was edited in a store.toml when the file is written again."""

import functools
import logging
import re
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from fedbandit.protocol.store_config import StoreConfig

logger = logging.getLogger(__name__)

GENERATED_FIELDS = ("format_version", "store_id", "token", "replica_urls", "ca_certificate", "catalogue")
_IDENTITY_LINES = re.compile(rb'\Astore_id = ".*"\ntoken = ".*"\n')


def keep_own_settings(config: StoreConfig, path: Path) -> StoreConfig:
    """Return `config` with the settings of the file at `path`, including its budget and privacy mode."""
    content = path.read_bytes() if path.is_file() else b""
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
    return replace(config, **own_fields)


@functools.lru_cache(1024)
def _decode_config(content: bytes) -> StoreConfig:
    return msgspec.toml.decode(content.decode("utf-8-sig"), type=StoreConfig)
