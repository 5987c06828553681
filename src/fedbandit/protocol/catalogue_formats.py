"""The catalogue as stores of different versions decode it.

A new field of `Offer` or `Catalogue` needs no change here if a store may ignore it. If a store that ignores it would
serve an offer wrongly, as with a cap, raise `CATALOGUE_FORMAT` and make `convert_catalogue` pause such offers.
"""

from collections.abc import Collection
from typing import Any

import msgspec

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.store_profile import EMPTY_PROFILE

WHOLE_CATALOGUE_FORMAT = 1
"""That of version 0.3.0, which takes no patch and refuses unknown fields."""
WHOLE_STATE_FORMAT = 2
"""That of version 0.4.0. It has the same catalogue as format 3, but takes the offer state whole."""
CATALOGUE_FORMAT = 3

_FORMAT_1_CATALOGUE_FIELDS = frozenset(
    ("offers", "campaign_start_s", "campaign_end_s", "limits_offers", "is_holdout", "fixed_offer_ids")
)
FORMAT_1_OFFER_FIELDS = frozenset(
    ("offer_id", "number", "name", "value", "start_s", "end_s", "outcome_window_s", "is_paused")
) | {"max_view_age_s", "segments", "prior_rate"}


class _EncodedOffers(msgspec.Struct, frozen=True):
    offers: tuple[msgspec.Raw, ...] = ()


def encode_catalogue(catalogue: Catalogue) -> bytes:
    """msgspec gives a struct of 16 or more fields a longer header even if it omits them, which would change the tag."""
    return encode_message(msgspec.to_builtins(catalogue))


def encode_offer(offer: Offer) -> bytes:
    """As within `encode_catalogue`."""
    return encode_message(msgspec.to_builtins(offer))


def frame_offers(encoded_settings: bytes, offer_count: int) -> tuple[bytes, bytes]:
    """Return the bytes before and after the offers of a catalogue that is `encoded_settings` without any."""
    if not offer_count:
        return encoded_settings, b""
    fields = decode_message(encoded_settings, dict[str, msgspec.Raw])
    encoded, tail = encode_message({"offers": [None] * offer_count, **fields}), encoded_settings[1:]  # Under 16 fields.
    return encoded[: -offer_count - len(tail)], tail


def split_offers(encoded: bytes) -> list[bytes]:
    return list(map(bytes, decode_message(encoded, _EncodedOffers).offers))


def convert_catalogue(encoded: bytes, catalogue_format: int) -> bytes:
    """Return the encoded catalogue as a store that states `catalogue_format` receives it."""
    if catalogue_format > WHOLE_CATALOGUE_FORMAT:
        return encoded
    catalogue = decode_catalogue(encoded)
    limited = catalogue.limit_to_profile("", EMPTY_PROFILE).pause_capped_offers()  # That store cannot filter it.
    if limited is not catalogue:
        encoded = encode_message(limited)
    return encode_message(_select_fields(encoded, _FORMAT_1_CATALOGUE_FIELDS, FORMAT_1_OFFER_FIELDS))


def remove_later_fields(catalogue: Catalogue) -> Catalogue:
    """Keep the fields of format 1, which suffice once `limit_to_profile` has been applied."""
    offers = tuple(Offer(**{name: getattr(each, name) for name in FORMAT_1_OFFER_FIELDS}) for each in catalogue.offers)
    return Catalogue(offers, **{name: getattr(catalogue, name) for name in _FORMAT_1_CATALOGUE_FIELDS - {"offers"}})


def decode_catalogue(encoded: bytes) -> Catalogue:
    """Ignore the fields that a later version has added. Raises `ProtocolError`."""
    fields = _select_fields(encoded, frozenset(Catalogue.__struct_fields__), frozenset(Offer.__struct_fields__))
    try:
        return msgspec.convert(fields, Catalogue)
    except msgspec.ValidationError as error:
        raise ProtocolError(f"invalid Catalogue message: {error}") from error


def _select_fields(encoded: bytes, catalogue_names: Collection[str], offer_names: frozenset[str]) -> dict[str, Any]:
    raw_fields = decode_message(encoded, dict[str, msgspec.Raw])
    fields: dict[str, Any] = {
        name: decode_message(memoryview(raw), list[dict[str, Any]] if name == "offers" else object)
        for name, raw in raw_fields.items()
        if name in catalogue_names
    }
    for offer in fields.get("offers", ()):
        if not offer_names.issuperset(offer):
            for name in offer.keys() - offer_names:
                del offer[name]
    return fields
