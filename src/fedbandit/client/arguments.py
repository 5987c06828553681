"""Checks that `StoreClient` and `TerminalClient` make before a call changes anything."""

from collections.abc import Collection

from fedbandit.protocol.errors import FedbanditError, InputError


class ClosedError(FedbanditError):
    def __init__(self) -> None:
        super().__init__("the client is closed")


def check_checkout(eligible_offer_ids: Collection[str] | None, customer_key: str | None) -> Collection[str] | None:
    """Return `eligible_offer_ids` as a collection with constant-time look-up."""
    if customer_key is not None and not (isinstance(customer_key, str) and customer_key):
        raise InputError("customer_key must be a non-empty string or None")
    if eligible_offer_ids is None or isinstance(eligible_offer_ids, set | frozenset):
        return eligible_offer_ids
    try:
        if not isinstance(eligible_offer_ids, str | bytes):
            return dict.fromkeys(eligible_offer_ids)
    except TypeError:
        pass
    raise InputError(f"eligible_offer_ids must be a collection of strings or None, not {eligible_offer_ids!r:.100}")


def check_outcome(redeemed: bool) -> None:
    if redeemed not in (True, False):
        raise InputError(f"redeemed must be True or False, not {redeemed!r:.100}")
