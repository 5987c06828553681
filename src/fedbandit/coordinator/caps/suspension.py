"""Which offers get no grants, because a restore may have lost some of their earlier ones.

Invariant: after such a restore, an offer gets grants only once the operator has confirmed its record. The catalogue
cannot show that a cap is new, because the lost history can have had any offer, cap and dates.
"""

from collections.abc import Iterable, Mapping

from fedbandit.coordinator.caps.records import CapConfirmations, OfferGrant, get_caps
from fedbandit.coordinator.operator_changes.changes import ConfirmCaps
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError

MAX_NAMED_OFFER_COUNT = 20


def is_granting_suspended(state: CoordinatorState) -> bool:
    """A store that has seen a lost round refutes the operator's statement that none is lost."""
    return state.grant_status == "suspended" or (state.grant_status == "active" and state.quotas.has_lost_rounds)


def get_loss_epoch(state: CoordinatorState) -> int:
    """Return the last epoch whose restore may have lost the grants of an unconfirmed offer, or 0."""
    if is_granting_suspended(state):
        return state.version.epoch
    confirmations = state.cap_confirmations
    return confirmations.forfeit_epoch if confirmations.later_caps_epoch < confirmations.forfeit_epoch else 0


def is_offer_suspended(state: CoordinatorState, offer_id: str) -> bool:
    return state.cap_confirmations.offer_epochs.get(offer_id, 0) < get_loss_epoch(state)


def list_waiting_offer_ids(state: CoordinatorState) -> list[str]:
    """Return the suspended offers that have not ended, and whose caps are not wholly granted."""
    offers = _list_unconfirmed_offers(state)
    return [offer.offer_id for offer in offers if offer.end_s is None or 1000 * offer.end_s > state.time_ms]


def _list_unconfirmed_offers(state: CoordinatorState) -> list[Offer]:
    if not get_loss_epoch(state):
        return []
    return [
        offer
        for offer in state.catalogue.limit_to_campaign().offers
        if (grant := state.offer_grants.get(offer.offer_id, OfferGrant())) != grant.raise_counts(*get_caps(offer))
        and is_offer_suspended(state, offer.offer_id)
    ]


def forfeit_caps(
    state: CoordinatorState, offers: Iterable[Offer], epoch: int, confirmed_epochs: Mapping[str, int]
) -> dict[str, OfferGrant]:
    """Return the grants with the caps of `offers` counted as wholly granted.

    So are the caps that the catalogue no longer shows, of each offer whose confirmation precedes `epoch`.
    """
    caps = [(offer.offer_id, get_caps(offer)) for offer in offers]
    caps += [
        (key, each.highest_caps) for key, each in state.cap_histories.items() if confirmed_epochs.get(key, 0) < epoch
    ]
    grants = state.offer_grants.copy()
    for offer_id, counts in caps:
        if any(counts):
            grants[offer_id] = grants.get(offer_id, OfferGrant(first_ms=state.time_ms)).raise_counts(*counts)
    return grants


def merge_confirmations(state: CoordinatorState, other: CapConfirmations) -> CapConfirmations:
    """Return the state's confirmations, with each epoch raised to that in `other`."""
    own = state.cap_confirmations
    epochs = {
        offer_id: max(epoch, own.offer_epochs.get(offer_id, 0))
        for offer_id, epoch in other.offer_epochs.items()
        if offer_id in state.offer_numbers
    }
    return CapConfirmations(
        forfeit_epoch=max(own.forfeit_epoch, other.forfeit_epoch),
        later_caps_epoch=max(own.later_caps_epoch, other.later_caps_epoch),
        offer_epochs=own.offer_epochs | epochs,
    )


def check_confirmation(state: CoordinatorState, change: ConfirmCaps) -> None:
    if not (loss_epoch := get_loss_epoch(state)):
        raise InputError("no restore has suspended any grants, so there is nothing to confirm")
    if change.loss_epoch != loss_epoch:
        raise InputError(f"loss_epoch is {change.loss_epoch}; expected {loss_epoch}, that of the last restore")
    if both_ids := set(change.new_offer_ids).intersection(change.repeated_offer_ids):
        raise InputError(f"offer_id {min(both_ids)!r} is named as both new and repeated")
    if not change.includes_later_caps:
        return
    if is_granting_suspended(state):
        raise InputError("later caps can be confirmed only after `fedbandit offers resume-caps`")
    named_ids = {*change.new_offer_ids, *change.repeated_offer_ids}
    if unnamed_ids := set(list_waiting_offer_ids(state)) - named_ids:
        raise InputError(f"offer_id {min(unnamed_ids)!r} waits for grants; first confirm it as new or as repeated")
    if ended_ids := sorted({offer.offer_id for offer in _list_unconfirmed_offers(state)} - named_ids):
        raise InputError(
            f"the offers {ended_ids[:MAX_NAMED_OFFER_COUNT]} have ended without a confirmation, and a later end would "
            "grant their caps; first confirm them as new or as repeated"
        )
