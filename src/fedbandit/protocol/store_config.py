"""The file `store.toml`: all that a store needs, written at enrolment. The optional `offers.initial` lies beside it."""

import logging
import zlib
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.catalogue_formats import decode_catalogue
from fedbandit.protocol.codec import decode_message, decompress_bytes, encode_message, load_toml
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S, MAX_REPLY_BYTES, Identifier, Seconds

logger = logging.getLogger(__name__)

OFFERS_FILE_NAME = "offers.initial"

MIN_EPSILON, MAX_EPSILON = 1e-3, 1e6
MAX_RENEWAL_DAYS = 1e5

ReplicaUrl = Annotated[str, Meta(pattern=r"\Ahttps://([\w.-]+|\[[0-9A-Fa-f:]+\])(:[0-9]{1,5})?/?\Z")]
Token = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_-]{16,128}\Z")]
HexKey = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class PrivacyConfig(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The budget for the whole campaign, or for each period if `renew_every_days` is set."""

    epsilon: Annotated[float, Meta(ge=MIN_EPSILON, le=MAX_EPSILON)]
    renew_every_days: Annotated[float, Meta(gt=0, le=MAX_RENEWAL_DAYS)] | None = None
    aggregator_key: HexKey | None = None
    """The aggregator's public key. It selects distributed privacy; without it, the store adds all noise itself."""


class StoreConfig(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    format_version: Literal[2]
    store_id: Identifier
    token: Token
    replica_urls: Annotated[tuple[ReplicaUrl, ...], Meta(min_length=1)]
    ca_certificate: str
    """The PEM certificates that may sign a replica's certificate."""
    state_directory: str = "state"
    """Relative to the directory of the configuration file."""
    upload_interval_s: Seconds = DEFAULT_UPLOAD_INTERVAL_S
    min_download_interval_s: Seconds = 0.0
    """A lower bound on the time between two downloads. It delays a recall too."""
    download_mode: Literal["held", "polling"] = "held"
    """Polling keeps no connection open, which saves a replica memory, but takes up to ten minutes to learn of a recall
    and more bytes. Use it where connections are charged by time (journal/design/held-downloads.md)."""
    privacy: PrivacyConfig
    catalogue: Catalogue = Catalogue()
    """Used until the first view arrives. Without it, `read_store_config` takes that of `OFFERS_FILE_NAME`."""
    time_zone: str = ""
    """For the totals until the first view. Enrolment writes it to `OFFERS_FILE_NAME`, where 0.4.0 ignores it."""


class _OffersFile(msgspec.Struct):
    """The fields besides the catalogue's."""

    time_zone: str = ""


def read_store_config(path: Path) -> StoreConfig:
    """A store starts also with a missing or damaged file of offers, because its first view replaces that."""
    config, offers_path = load_toml(path, StoreConfig), path.with_name(OFFERS_FILE_NAME)
    if config.catalogue.offers:
        return config
    try:
        content = decompress_bytes(offers_path.read_bytes(), MAX_REPLY_BYTES)
        catalogue, time_zone = decode_catalogue(content), decode_message(content, _OffersFile).time_zone
    except FileNotFoundError:
        return config
    except (OSError, ProtocolError) as error:
        logger.warning("ignoring %s, so the store has no offers before its first view: %s", offers_path, error)
        return config
    return msgspec.structs.replace(config, catalogue=catalogue, time_zone=config.time_zone or time_zone)


def encode_offers_file(catalogue: Catalogue, time_zone: str = "") -> bytes:
    return zlib.compress(encode_message(msgspec.to_builtins(catalogue) | {"time_zone": time_zone}))
