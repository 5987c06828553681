"""Optimistic concurrency control of operator changes.

Invariant: a change with a base position takes effect only if no change after that position named one of its offers,
stores or settings. IDs are hashed into a fixed number of stripes, so unrelated changes rarely conflict.
The retry of a recall conflicts only with the changes that reinstate one of its IDs.
"""

import zlib
from collections.abc import Iterable
from typing import assert_never

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue

_OFFER_STRIPES = range(1_024)
_STORE_STRIPES = range(1_024, 2_048)
_CAMPAIGN_STRIPE, _HOLDOUT_STRIPE, _ADMIN_TOKEN_STRIPE, _AGGREGATOR_STRIPE = range(2_048, 2_052)
_REINSTATEMENT_OFFSET = 2_052
"""From the stripe of an offer or store to the one of its reinstatements."""


def has_conflict(state: CoordinatorState, command: ApplyChange) -> bool:
    if (base := command.base_position) is None:
        return False
    # A replica's copy of the settings can add the changes of an earlier epoch after this one has begun.
    recovered = {} if state.recovery is None else state.recovery.change_counts
    _, recovered_count = max(recovered.items(), default=(0, 0))
    if base.epoch != state.version.epoch or not recovered_count <= base.number <= state.change_count:
        return True
    offset = _REINSTATEMENT_OFFSET if command.is_retry and changes.is_recall(command.change) else 0
    return any(state.stripe_positions.get(offset + stripe, base) > base for stripe in _list_stripes(command.change))


def record_stripes(state: CoordinatorState, change: Change | None, previous_catalogue: Catalogue) -> None:
    """Call it after `change` took effect. None stands for a late copy of the settings, which can change anything."""
    position = ChangePosition(state.version.epoch, state.change_count)
    stripes: Iterable[int] = range(_REINSTATEMENT_OFFSET + _STORE_STRIPES.stop)
    if change is not None:
        reinstated_stripes = _list_reinstated_stripes(change, previous_catalogue)
        stripes = [*_list_stripes(change), *(_REINSTATEMENT_OFFSET + stripe for stripe in reinstated_stripes)]
    state.stripe_positions.update(dict.fromkeys(stripes, position))


def _list_reinstated_stripes(change: Change, previous_catalogue: Catalogue) -> Iterable[int]:
    """Return the stripes of the IDs whose recall `change` can undo."""
    match change:
        case changes.UpsertOffers():
            active_ids = {offer.offer_id for offer in previous_catalogue.offers if not offer.is_paused}
            paused_ids = {offer.offer_id for offer in previous_catalogue.offers} - active_ids
            offer_ids = {
                each.offer_id for each in change.offers if not (each.is_paused and each.offer_id in paused_ids)
            }
            return _hash_ids(offer_ids - active_ids, _OFFER_STRIPES)
        case changes.UpsertStores():
            return _hash_ids((each.store_id for each in change.stores if each.token_hash), _STORE_STRIPES)
        case (
            changes.UpdateOffers(is_paused=False)
            | changes.SetStoreToken(token_hash=bytes())
            | changes.SetExcluded(is_excluded=False)
        ):
            return _list_stripes(change)
        case _:
            return ()


def _list_stripes(change: Change) -> Iterable[int]:
    match change:
        case changes.UpsertOffers():
            offer_ids = (offer.offer_id for offer in change.offers)
            return _OFFER_STRIPES if change.retires_others else _hash_ids(offer_ids, _OFFER_STRIPES)
        case changes.UpdateOffers() | changes.RetireOffers():
            return _hash_ids(change.offer_ids, _OFFER_STRIPES)
        case changes.ResumeGrants() | changes.ConfirmCaps():
            return _OFFER_STRIPES
        case changes.UpsertStores():
            return _hash_ids((enrolment.store_id for enrolment in change.stores), _STORE_STRIPES)
        case changes.SetStoreToken() | changes.SetExcluded():
            return _hash_ids([change.store_id], _STORE_STRIPES)
        case changes.SetBudgets() | changes.ConfirmNewStores():
            return _hash_ids(change.store_ids, _STORE_STRIPES)
        case changes.RotateStoreTokens():
            return _hash_ids(change.token_hashes, _STORE_STRIPES)
        case changes.RevokePreviousTokens() | changes.SetDefaultBudget():
            return _STORE_STRIPES
        case changes.SetCampaign() | changes.SetTime() | changes.FinalizeUpgrade() | changes.SetLevelLifts():
            return [_CAMPAIGN_STRIPE]
        case changes.SetHoldout():
            return [_HOLDOUT_STRIPE]
        case changes.SetAdminToken() | changes.AddUser() | changes.RemoveUser():
            return [_ADMIN_TOKEN_STRIPE]
        case changes.SetAggregator() | changes.SetGateway() | changes.SetStoreUrls():
            return [_AGGREGATOR_STRIPE]
        case _:
            assert_never(change)


def _hash_ids(ids: Iterable[str], stripes: range) -> list[int]:
    return sorted({stripes[zlib.crc32(each.encode()) % len(stripes)] for each in ids})
