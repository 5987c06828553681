"""Which stores must confirm their offers again after a change.

A store can receive the result of a change unreported, and a later change can restore the tag that it has confirmed.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.withdrawals import may_withdraw


def clear_store_confirmations(state: CoordinatorState, accounts: Iterable[Account], has_segment_offers: bool) -> None:
    """`accounts` replace those of `state`. From log format 6 on, the revision tells earlier reports from later ones."""
    is_ordered, revision = state.log_format_version >= 6, state.catalogue_revision
    for account in accounts:
        previous = state.accounts.get(account.store_id, account)
        has_other_role = previous.is_holdout != account.is_holdout or previous.profile != account.profile
        if previous.segment == account.segment and not has_other_role:
            continue
        if is_ordered:
            state.catalogue_revision = state.store_revision = revision + 1
        if (contact := state.contacts.get(account.store_id)) and (contact.catalogue_tag or is_ordered):
            tag = b"" if has_other_role or has_segment_offers else state.get_catalogue_tag(account.store_id) or b""
            state.contacts[account.store_id] = replace(
                contact,
                catalogue_tag=tag,
                tag_revision=state.catalogue_revision,
                tag_tick_count=0,
                confirmed_revision=0,
            )


def clear_segment_confirmations(state: CoordinatorState, new: Catalogue, revision: int) -> None:
    """`new` replaces `state.catalogue` at `revision`."""
    old = state.catalogue
    changed_offers = set(old.offers) ^ set(new.offers)
    segments = _list_segments(state, changed_offers)
    has_limits = old.limits_offers or new.limits_offers or old.level_lifts != new.level_lifts
    if has_limits and replace(old, offers=(), utc_offsets_s=None) != replace(new, offers=(), utc_offsets_s=None):
        segments = sorted(state.segments)
    state.segment_revisions.update(dict.fromkeys(segments, revision))
    if state.log_format_version >= 6:
        state.recall_revisions.update(dict.fromkeys(_list_recalled_segments(state, new, changed_offers), revision))


def _list_recalled_segments(state: CoordinatorState, new: Catalogue, changed_offers: set[Offer]) -> list[str]:
    old, later_offers = state.catalogue, {offer.offer_id: offer for offer in new.offers}
    if new.limits_offers and (
        not old.limits_offers
        or (old.campaign_start_s, old.campaign_end_s) != (new.campaign_start_s, new.campaign_end_s)
    ):
        return sorted(state.segments)
    changed_ids = {offer.offer_id for offer in changed_offers}
    offers = (each for each in old.offers if each.offer_id in changed_ids)
    return _list_segments(state, (each for each in offers if may_withdraw(each, later_offers.get(each.offer_id))))


def _list_segments(state: CoordinatorState, offers: Iterable[Offer]) -> list[str]:
    return sorted({name for names in {offer.segments for offer in offers} for name in names or state.segments})
