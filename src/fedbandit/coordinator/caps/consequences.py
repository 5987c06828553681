"""The changes after which a cap would not be delivered, or could be exceeded.

A store never reports its use, so a quota that it has received cannot go to another store.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.caps.recipients import StoreSelector
from fedbandit.coordinator.caps.records import CAP_NAMES, WEIGHTS, CapHistory, OfferGrant, Round, get_caps
from fedbandit.coordinator.caps.suspension import is_offer_suspended
from fedbandit.coordinator.holdout.assignment import uses_existing_system
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change, Consequence, format_ids
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning.arrays import BoolArray, FloatArray
from fedbandit.learning.quotas import compute_ranks
from fedbandit.protocol.catalogue import Catalogue, Offer

MAX_STRANDED_SHARE = 0.1
"""Of a cap. A change that leaves this much of it unusable needs confirmation, and a smaller part gives a warning."""
MAX_SAMPLE_COUNT = 2_000
"""The quotas of more stores are estimated from so many."""
_NOUNS = ("prints", "redemptions")

_Tranches = list[tuple[Round, Any]]
"""Each round with an offer's row in it."""


def list_cap_consequences(state: CoordinatorState, change: Change, catalogue: Catalogue) -> Iterator[Consequence]:
    if isinstance(change, changes.UpsertOffers | changes.SetCampaign):
        listed = {offer.offer_id: offer for offer in state.catalogue.offers}
        pairs = [(listed.get(offer.offer_id), offer) for offer in catalogue.offers if offer.has_cap]
        yield from _describe_added_caps(state, pairs)
        yield from _describe_returning_offers(
            state, [new.offer_id for old, new in pairs if old is None and new.print_cap]
        )
        yield from _describe_used_caps(state, catalogue, pairs)
        yield from _describe_offer_changes(state, catalogue, pairs)
    elif isinstance(change, changes.UpsertStores | changes.SetHoldout):
        yield from _describe_store_changes(state, change)


def _get_period_s(catalogue: Catalogue, offer: Offer) -> tuple[float, float]:
    if catalogue.limits_offers:
        offer = offer.limit_period(catalogue.campaign_start_s, catalogue.campaign_end_s)
    offer = catalogue.limit_to_time_zones(offer)
    return offer.start_s, offer.end_s or math.inf


def _describe_added_caps(state: CoordinatorState, pairs: list[tuple[Offer | None, Offer]]) -> Iterator[Consequence]:
    now_s, ids = state.time_ms / 1000, defaultdict(list)
    for old, new in pairs if state.contacts else ():
        if old is not None and old.print_cap is None and new.print_cap is not None:
            start_s, end_s = _get_period_s(state.catalogue, old)
            if now_s < end_s:
                ids[start_s <= now_s].append(new.offer_id)
    for has_started, offer_ids in sorted(ids.items()):
        earlier = "their earlier prints, or " * has_started
        yield Consequence(
            f"Offers that can exceed their new print_cap: {format_ids(offer_ids)}. It does not count {earlier}the "
            "prints of stores that are offline now. For an exact cap, pause the offer and add one with a new offer_id.",
            needs_confirmation=has_started,
        )


def _describe_returning_offers(state: CoordinatorState, offer_ids: list[str]) -> Iterator[Consequence]:
    """An offer without a `CapHistory` had no cap at its retirement, or retired before cluster version 6."""
    offer_ids = [each for each in offer_ids if each in state.offer_numbers and each not in state.cap_histories]
    confirmations = state.cap_confirmations
    lost_ids = [
        each
        for each in offer_ids
        if confirmations.offer_epochs.get(each, 0) < confirmations.forfeit_epoch and not is_offer_suspended(state, each)
    ]
    if lost_ids:
        yield Consequence(
            f"Retired offers whose print_cap can be granted twice: {format_ids(lost_ids)}. A restore has lost grants, "
            "and no record shows whether these offers had a cap then. Use a new offer_id.",
            needs_confirmation=True,
        )
    if state.contacts and (uncounted_ids := set(offer_ids).difference(lost_ids, state.offer_grants)):
        yield Consequence(
            f"Retired offers that can exceed their print_cap: {format_ids(uncounted_ids)}. It does not count the "
            "prints of a time without a cap. For an exact total, use a new offer_id."
        )


def _describe_used_caps(
    state: CoordinatorState, catalogue: Catalogue, pairs: list[tuple[Offer | None, Offer]]
) -> Iterator[Consequence]:
    """Stores spend a quota until the offer's end, so a later end finds only what was left by the pace."""
    now_s, ids = state.time_ms / 1000, defaultdict(list)
    for old, new in pairs:
        grant = state.offer_grants.get(new.offer_id, OfferGrant())
        names = [name for name, cap, count in zip(CAP_NAMES, get_caps(new), grant[:2], strict=True) if 0 < cap <= count]
        if not names or (period_s := _get_period_s(catalogue, new))[1] <= now_s:
            continue
        if old is None:
            end_s = state.cap_histories.get(new.offer_id, CapHistory()).retired_end_s
            ids[end_s is not None and end_s <= now_s, names[0]].append(new.offer_id)
        elif (old_period_s := _get_period_s(state.catalogue, old))[0] <= now_s and old_period_s[1] < period_s[1]:
            ids[old_period_s[1] <= now_s or period_s[0] > old_period_s[0], names[0]].append(new.offer_id)
    for (is_new_period, name), offer_ids in sorted(ids.items()):
        yield Consequence(
            f"Offers whose {name} is wholly granted, so that stores print only what they have left of it, which may be "
            f"nothing: {format_ids(offer_ids)}. Use a new offer_id, or add the new budget to {name}.",
            needs_confirmation=is_new_period,
        )


def _describe_offer_changes(
    state: CoordinatorState, catalogue: Catalogue, pairs: list[tuple[Offer | None, Offer]]
) -> Iterator[Consequence]:
    """The rounds show who holds the quotas of an offer that returns from its retirement too."""
    now_s, limited, paired = state.time_ms / 1000, [], []
    for old, new in pairs:
        if new.offer_id in state.offer_grants and now_s < _get_period_s(catalogue, new)[1]:
            if _get_limits(new) not in (old and _get_limits(old), ((), (), ())):
                limited.append((old, new))
            if (
                all(get_caps(new))
                and not all(state.offer_grants[new.offer_id][:2])
                and not (old and all(get_caps(old)))
            ):
                paired.append(new)
    if not (limited or paired):
        return
    tranches, index, counts = _list_tranches(state), state.get_store_index(), {}
    for old, new in limited:
        is_lost = index.select_stores(old or Offer("")) & ~index.select_stores(new)
        counts[new] = _count_quotas(tranches[new.number], is_lost)
    yield from _describe_stranded_quotas(
        counts,
        "in stores that would no longer serve the offer",
        "Keep its segments, tags and store_ids, or retire it and add the corrected offer with a new offer_id.",
    )
    yield from _describe_stranded_quotas(
        {offer: _count_unpaired_quotas(tranches[offer.number], offer) for offer in paired},
        "in stores that would lack a quota of the offer's other cap",
        "Retire it, and add an offer with both caps and a new offer_id.",
    )


def _describe_store_changes(
    state: CoordinatorState, change: changes.UpsertStores | changes.SetHoldout
) -> Iterator[Consequence]:
    now_s, catalogue = state.time_ms / 1000, state.catalogue
    offers = [each for each in catalogue.offers if each.has_cap and each.offer_id in state.offer_grants]
    offers = [each for each in offers if now_s < _get_period_s(catalogue, each)[1]]
    new_accounts: list[Account] = []
    if isinstance(change, changes.SetHoldout):
        if uses_existing_system(change.design or None):
            fixed_ids = set()
        elif not (fixed_ids := set(change.offer_ids)):
            return
        offers = [each for each in offers if each.offer_id not in fixed_ids]
        accounts = filter(None, map(state.accounts.get_settings, change.store_ids if offers else ()))
        old_accounts = [each for each in accounts if not each.is_holdout]
    else:
        offers, old_accounts = [each for each in offers if any(_get_limits(each))], []
        for enrolment in change.stores if offers else ():
            if (account := state.accounts.get_settings(enrolment.store_id)) is not None:
                profile = change.profiles.get(account.store_id, account.profile)
                if (enrolment.segment, profile) != (account.segment, account.profile):
                    old_accounts.append(account)
                    new_accounts.append(replace(account, segment=enrolment.segment, profile=profile))
    if not old_accounts:
        return
    tranches, old, new = (
        _list_tranches(state),
        _build_selector(state, old_accounts),
        _build_selector(state, new_accounts),
    )
    yield from _describe_stranded_quotas(
        {
            each: _count_quotas(tranches[each.number], old.select_stores(each) & ~new.select_stores(each))
            for each in offers
        },
        "in stores that would no longer serve the offer",
        "Make this change once the offer has ended, or raise its cap by as much afterwards.",
    )


def _get_limits(offer: Offer) -> tuple[tuple[str, ...], ...]:
    return offer.segments, offer.tags, offer.store_ids


def _build_selector(state: CoordinatorState, accounts: Sequence[Account]) -> StoreSelector:
    selector = StoreSelector(len(state.accounts))
    for account in accounts:
        if account.token_hash is not None:
            selector.add_store(account.index, account)
    return selector


def _list_tranches(state: CoordinatorState) -> defaultdict[int, _Tranches]:
    """Return them by offer number."""
    tranches: defaultdict[int, _Tranches] = defaultdict(list)
    for quotas in (*state.quotas.earlier_states.values(), state.quotas):
        for each in quotas.rounds:
            for number, row in zip(each.rows["offer_number"].tolist(), each.rows, strict=True):
                tranches[number].append((each, row))
    return tranches


def _count_quotas(tranches: _Tranches, is_counted: BoolArray) -> FloatArray:
    """Return the prints and the redemptions that these stores have been granted."""
    counts = np.zeros(2)
    for each, row in tranches if is_counted.any() else ():
        indexes = each.list_stores(row)
        if len(indexes := indexes[is_counted[indexes]]):
            sample = indexes[:: math.ceil(len(indexes) / MAX_SAMPLE_COUNT)]
            counts += each.compute_tranche_quotas(row, sample).sum(axis=1) * len(indexes) / len(sample)
    return counts


def _count_unpaired_quotas(tranches: _Tranches, offer: Offer) -> FloatArray:
    """Return the expected parts of the caps in the stores that rounding leaves no quota of the other cap."""
    if not tranches:
        return np.zeros(2)
    last, row = tranches[-1]
    indexes = last.list_stores(row)
    indexes = indexes[compute_ranks(np.array([row["offer_number"]]), indexes.astype(np.uint64)) <= row["max_rank"]]
    weights = WEIGHTS[np.frombuffer(last.rate_classes, np.uint8)[indexes]]
    quotas = np.outer(get_caps(offer), weights / max(weights.sum(), 1.0))
    counts: FloatArray = (quotas * np.maximum(1 - quotas[::-1], 0.0)).sum(axis=1)
    return counts


def _describe_stranded_quotas(counts: dict[Offer, FloatArray], cause: str, remedy: str) -> Iterator[Consequence]:
    shares = [
        (count / cap, offer.offer_id, round(count), cap, kind)
        for offer, offer_counts in counts.items()
        for kind, (count, cap) in enumerate(zip(offer_counts.tolist(), get_caps(offer), strict=True))
        if cap and round(count)
    ]
    if not shares:
        return
    share, offer_id, count, cap, kind = max(shares)
    other_ids = {each[1] for each in shares} - {offer_id}
    others = f" A smaller part of these offers' caps would too: {format_ids(other_ids)}." if other_ids else ""
    yield Consequence(
        f"Up to {count:,} {_NOUNS[kind]} of the {CAP_NAMES[kind]} of {cap:,} of {offer_id!r} would stay unused, "
        f"{cause}.{others} {remedy}",
        needs_confirmation=share >= MAX_STRANDED_SHARE,
    )
