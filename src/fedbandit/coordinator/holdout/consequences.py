"""The changes after which a holdout's stores could print no coupon or another one, which distorts the measured gain."""

import re
from collections.abc import Iterator

from fedbandit.coordinator.holdout.assignment import uses_existing_system
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change, Consequence, format_ids
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.store_profile import EMPTY_PROFILE

EXISTING_SYSTEM_RELEASE = (0, 4)
"""The first whose decisions have `uses_existing_system`."""
SUBSTITUTE_RELEASE = (0, 5)
"""The first whose holdout serves another offer when the quota of a fixed one is used."""


def is_before_release(client_version: str | None, release: tuple[int, int]) -> bool:
    """Return False if the version is unknown."""
    match = re.match(r"(\d{1,9})\.(\d{1,9})\.", client_version or "")
    return match is not None and (int(match[1]), int(match[2])) < release


def list_holdout_consequences(state: CoordinatorState, change: Change, catalogue: Catalogue) -> Iterator[Consequence]:
    if isinstance(change, changes.SetHoldout):
        if uses_existing_system(change.design or None):
            yield from _check_existing_system(state, change.store_ids)
        if capped_ids := _find_capped_ids(catalogue, change.offer_ids):
            yield _describe_caps(state, capped_ids, change.store_ids)
        if unserved_ids := _find_unserved_stores(state, catalogue, change.offer_ids, change.store_ids):
            yield Consequence(_describe_unserved_stores(unserved_ids), needs_confirmation=True)
    elif _list_fixed_limits(state, catalogue) != _list_fixed_limits(state, state.catalogue):
        old_ids, new_ids = (_find_capped_ids(each, state.holdout_offer_ids) for each in (state.catalogue, catalogue))
        store_ids = tuple(each.store_id for each in state.accounts.settings if each.is_holdout)
        if capped_ids := new_ids - old_ids:
            yield _describe_caps(state, capped_ids, store_ids)
        old_ids, new_ids = (
            _find_unserved_stores(state, each, state.holdout_offer_ids, store_ids)
            for each in (state.catalogue, catalogue)
        )
        if unserved_ids := new_ids - old_ids:
            yield Consequence(_describe_unserved_stores(unserved_ids))


def _list_fixed_limits(state: CoordinatorState, catalogue: Catalogue) -> list[tuple[object, ...]]:
    """Return what the checks read of the holdout's offers. If that stays, they need not read its stores."""
    fixed_ids = set(state.holdout_offer_ids)
    offers = (each for each in catalogue.offers if each.offer_id in fixed_ids) if fixed_ids else ()
    return [(each.offer_id, each.has_cap, each.segments, each.tags, each.store_ids) for each in offers]


def _find_capped_ids(catalogue: Catalogue, offer_ids: tuple[str, ...]) -> set[str]:
    return {offer.offer_id for offer in catalogue.offers if offer.has_cap}.intersection(offer_ids)


def _find_unserved_stores(
    state: CoordinatorState, catalogue: Catalogue, offer_ids: tuple[str, ...], store_ids: tuple[str, ...]
) -> set[str]:
    """Return the stores that the segments, tags and store IDs of all these offers leave out."""
    fixed_ids = set(offer_ids)
    if not (offers := [offer for offer in catalogue.offers if offer.offer_id in fixed_ids]):
        return set()
    limits = [(offer, set(offer.store_ids), set(offer.tags)) for offer in offers]
    return {
        account.store_id
        for account in filter(None, map(state.accounts.get_settings, store_ids))
        if not any(
            offer.is_in_segment(account.segment)
            and (
                not offer.has_store_limit
                or account.store_id in ids
                or tags.intersection((account.profile or EMPTY_PROFILE).tags)
            )
            for offer, ids, tags in limits
        )
    }


def _describe_unserved_stores(store_ids: set[str]) -> str:
    return (
        f"The holdout's stores {format_ids(store_ids)} serve none of its offers, because of their segments, tags or "
        "store_ids. They serve random offers, which changes what `holdout compare` measures. Give the holdout an offer "
        "that all of its stores serve."
    )


def _find_old_stores(state: CoordinatorState, store_ids: tuple[str, ...], release: tuple[int, int]) -> list[str]:
    return [each for each in store_ids if is_before_release(state.get_client_version(each), release)]


def _describe_caps(state: CoordinatorState, capped_ids: set[str], store_ids: tuple[str, ...]) -> Consequence:
    message = f"The holdout's offers {format_ids(capped_ids)} have a cap. "
    if old_ids := _find_old_stores(state, store_ids, SUBSTITUTE_RELEASE):
        message += (
            f"Its stores {format_ids(old_ids)} run a release before 0.5, and print no coupon once their quota is used, "
            "which inflates the measured gain. Upgrade them, or give the holdout offers without a cap."
        )
        return Consequence(message, needs_confirmation=True)
    return Consequence(
        f"{message}Once its quota is used, a store serves random other offers, which changes what `holdout compare` "
        "measures. A store of a release before 0.5 prints no coupon instead. To avoid both, give the holdout offers "
        "without a cap."
    )


def _check_existing_system(state: CoordinatorState, store_ids: tuple[str, ...]) -> Iterator[Consequence]:
    effect = "their terminals would print no coupon, which inflates the measured gain"
    if old_ids := _find_old_stores(state, store_ids, EXISTING_SYSTEM_RELEASE):
        message = f"The holdout's stores {format_ids(old_ids)} run a release before 0.4, so {effect}. Upgrade them."
        yield Consequence(message, needs_confirmation=True)
    if unknown_ids := [each for each in store_ids if state.get_client_version(each) is None]:
        yield Consequence(
            f"The holdout's stores {format_ids(unknown_ids)} have reported no release. With one before 0.4, {effect}. "
            "Check `fedbandit stores list` before you start counting."
        )
