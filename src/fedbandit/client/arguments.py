"""Checks that `StoreClient` and `TerminalClient` make before a call changes anything."""

from collections.abc import Collection, Mapping
from numbers import Integral

import msgspec

from fedbandit.protocol.errors import FedbanditError, InputError
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT, NO_MATCH_LEVEL

MAX_RECEIPT_OFFER_COUNT = 10
JSON_ENCODER = msgspec.json.Encoder(enc_hook=str)
"""For checked arguments, which can be of a subclass of `str` that msgspec rejects, such as `numpy.str_`."""

_LEVEL_BYTES = bytes(range(MATCH_LEVEL_COUNT))
_encode_values = msgspec.msgpack.Encoder().encode


class ClosedError(FedbanditError):
    def __init__(self) -> None:
        super().__init__("the client is closed")


class Checkout(msgspec.Struct, gc=False):
    """The checked arguments of one checkout, which `StoreClient.select_offer` describes."""

    eligible_offer_ids: Collection[str] | None
    """With constant-time look-up."""
    customer_key: str | None
    is_private: bool
    checkout_id: str | None
    match_levels: dict[str, int] | None = None


def check_checkout(
    eligible_offer_ids: Collection[str] | None,
    customer_key: str | None,
    is_private: bool,
    checkout_id: str | None = None,
    match_levels: Mapping[str, int] | None = None,
) -> Checkout:
    if customer_key is not None and not (isinstance(customer_key, str) and customer_key):
        raise InputError("customer_key must be a non-empty string or None")
    if is_private not in (False, True):
        raise InputError(f"is_private must be True or False, not {is_private!r:.100}")
    offer_ids = None if eligible_offer_ids is None else _check_offer_ids(eligible_offer_ids)
    levels = None if match_levels is None else _check_match_levels(match_levels)
    return Checkout(offer_ids, customer_key, is_private, checkout_id, levels)


def get_match_level(match_levels: dict[str, int] | None, offer_id: str | None) -> int:
    return NO_MATCH_LEVEL if match_levels is None or offer_id is None else match_levels.get(offer_id, 0)


def _check_match_levels(match_levels: Mapping[str, int]) -> dict[str, int]:
    """The fast path runs in C. MessagePack encodes an `int` below 128 as that byte, and no other value so.

    The exception is an `Enum`, which `sum` refuses unless it is an `int`.
    """
    if type(match_levels) is dict:
        try:
            "".join(match_levels)
            sum(match_levels.values())
            values = _encode_values([*match_levels.values()])
            if not values[1 if len(match_levels) < 16 else 3 :].translate(None, _LEVEL_BYTES):
                return match_levels
        except (TypeError, ValueError, OverflowError, RecursionError):
            pass
    if not isinstance(match_levels, Mapping):
        raise InputError(f"match_levels must be a mapping from offer IDs to levels or None, not {match_levels!r:.100}")
    for offer_id, level in match_levels.items():
        if not isinstance(offer_id, str):
            raise InputError(f"the keys of match_levels must be strings, not {offer_id!r:.100}")
        if isinstance(level, bool) or not isinstance(level, Integral) or not 0 <= int(level) < MATCH_LEVEL_COUNT:
            raise InputError(
                f"match_levels[{offer_id!r:.100}] must be an integer from 0 to {MATCH_LEVEL_COUNT - 1}, "
                f"not {level!r:.100}"
            )
    return {offer_id: int(level) for offer_id, level in match_levels.items()}


def _check_offer_ids(eligible_offer_ids: Collection[str]) -> Collection[str]:
    try:
        if not isinstance(eligible_offer_ids, (str, bytes)):
            is_set = isinstance(eligible_offer_ids, (set, frozenset))
            offer_ids = eligible_offer_ids if is_set else dict.fromkeys(eligible_offer_ids)
            "".join(offer_ids)  # The fastest check that all are strings. A number would silently match no offer.
            return offer_ids
    except TypeError:
        pass
    raise InputError(f"eligible_offer_ids must be a collection of strings or None, not {eligible_offer_ids!r:.100}")


def check_offer_count(count: int) -> int:
    if isinstance(count, bool) or not isinstance(count, Integral) or not 1 <= count <= MAX_RECEIPT_OFFER_COUNT:
        raise InputError(f"count must be an integer from 1 to {MAX_RECEIPT_OFFER_COUNT}, not {count!r:.100}")
    return int(count)


def check_outcome(decision_id: str | None, redeemed: bool) -> None:
    if decision_id is not None and not isinstance(decision_id, str):
        raise InputError(f"decision_id must be the string `decision.decision_id` or None, not {decision_id!r:.100}")
    if redeemed not in (False, True):
        raise InputError(f"redeemed must be True or False, not {redeemed!r:.100}")
