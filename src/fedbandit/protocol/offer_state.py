"""The offer state of catalogue format 2: which offers a store may serve, and when, whatever catalogue it has.

Invariant: it only withholds offers. An offer that it does not name is paused, and so is one whose tags, store IDs or
local dates have changed, or that has gained a cap.
"""

import itertools
from collections import defaultdict
from typing import Annotated

import msgspec
from msgspec.structs import replace

from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_TIME_S, MIN_VIEW_AGE_LIMIT_S, Count, Seconds
from fedbandit.protocol.view import compute_tag

ID_HASH_BYTES = 4


class _Group(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """The offers that are not paused, and have these limits."""

    start_s: Seconds
    end_s: Seconds | None
    max_view_age_s: Annotated[float, msgspec.Meta(ge=MIN_VIEW_AGE_LIMIT_S, le=MAX_TIME_S)] | None
    key_gaps: list[Count]
    """The differences between their ascending keys, from 0."""
    filter_tag: bytes | None = None
    """A hash, because a list of stores would delay the recall."""


class _OfferState(msgspec.Struct, frozen=True, array_like=True):
    is_by_number: bool
    groups: list[_Group]


def encode_offer_state(catalogue: Catalogue, *, is_by_number: bool) -> bytes:
    """Numbers compress to under a byte an offer, but hold only within an epoch. The other key is the ID's hash."""
    keys_by_limits = defaultdict(list)
    for offer in catalogue.offers:
        if not offer.is_paused:
            keys_by_limits[offer.start_s, offer.end_s, offer.max_view_age_s, _hash_filter(offer)].append(
                _get_key(offer, is_by_number)
            )
    groups = [
        _Group(*limits[:3], [later - earlier for earlier, later in itertools.pairwise([0, *sorted(keys)])], limits[3])
        for limits, keys in keys_by_limits.items()
    ]
    return encode_message(_OfferState(is_by_number, groups))


def apply_offer_state(catalogue: Catalogue, encoded_state: bytes) -> Catalogue:
    """Return `catalogue` with each offer active only where the state allows it too. Raises `ProtocolError`."""
    state = decode_message(encoded_state, _OfferState)
    groups = {key: group for group in state.groups for key in itertools.accumulate(group.key_gaps)}
    offers = []
    for offer in catalogue.offers:
        group = groups.get(_get_key(offer, state.is_by_number))
        if group is None or group.filter_tag not in (None, _hash_filter(offer)):
            offers.append(replace(offer, is_paused=True))
        else:
            offers.append(offer.limit_serving(group.start_s, group.end_s, group.max_view_age_s))
    return replace(catalogue, offers=tuple(offers))


def _hash_filter(offer: Offer) -> bytes | None:
    if not (offer.has_store_limit or offer.has_local_dates or offer.has_cap):
        return None
    caps = offer.print_cap is None, offer.redemption_cap is None
    return compute_tag(encode_message((offer.tags, offer.store_ids, offer.local_start_s, offer.local_end_s, caps)))[:6]


def _get_key(offer: Offer, is_by_number: bool) -> int:
    return offer.number if is_by_number else hash_offer_id(offer.offer_id)


def hash_offer_id(offer_id: str) -> int:
    return int.from_bytes(compute_tag(offer_id.encode())[:ID_HASH_BYTES])
