"""The offers that a change of the catalogue would stop, postpone or leave unserved."""

import enum
import functools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedbandit.coordinator.caps.report import build_caps_report, describe_suspended_grants
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.changes import Change, Consequence, format_ids
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, Offer, ServedShares
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.store_profile import StoreProfile, convert_local_time, load_time_zone

START_TOLERANCE_S = 60.0
"""Logged time lags the operator's clock, so a start that is at most this far ahead means "now"."""
END_TOLERANCE_S = HOUR_S
"""An end that is at most this far back means "now"."""


class _Effect(enum.Enum):
    POSTPONED = (
        "Active offers that stop until their new start: {ids}. An offer has one period: to continue it, keep its start "
        "and change only its end. Give a separate run another offer_id, or import it once the present one has ended."
    )
    STOPPED = (
        "Active or scheduled offers that stop now, because their new dates have ended or lie outside the campaign: "
        "{ids}. Check that these dates are not an earlier flyer's. To stop an offer, pause or retire it."
    )
    REPLACED = (
        "Scheduled offers that lose their planned period: {ids}. An offer has one period, so give a separate run "
        "another offer_id, or import it once the planned one has ended."
    )
    SHORTENED = (
        "Offers that end sooner, as they would with an earlier flyer's dates: {ids}. Check the file. To end an offer "
        "sooner, change only its end, or pause it."
    )
    ENDED = "Offers that are not served, because they have ended: {ids}. Correct their dates, or omit them."
    OUTSIDE_CAMPAIGN = (
        "Offers that are not served, because they lie outside the campaign: {ids}. Correct their dates, or first "
        "extend the campaign."
    )
    PAUSED = "Offers that are not served, because they are still paused: {ids}. Resume them to serve them."
    NO_STORES = (
        "Offers that no store serves, because none with a valid token matches their segments and also their tags or "
        "store_ids: {ids}. The first has {limits}. Correct these, or first import the stores."
    )
    CUT_BY_CAMPAIGN = "Offers that stop at the campaign's end, before their own: {ids}. Extend it to serve them longer."
    RETIRED_EARLY = (
        "Active offers that are retired now, although the file is of another period: {ids}. Import it without retiring "
        "the others, or once its offers have started."
    )
    CAMPAIGN_POSTPONED = (
        "Active offers that no store would serve before the campaign's new start: {ids}. Keep its start and set only "
        "its end now. Move the start once that time has come."
    )
    CAMPAIGN_EXCLUDED = (
        "Offers that no store would serve any more, because the campaign's end has passed or they lie outside its new "
        "dates: {ids}. Choose dates that include them, or first retire them."
    )


class _Period(NamedTuple):
    """What is left of the time in which a store serves an offer, unless that is paused."""

    start_s: float
    end_s: float


class _Comparison:
    def __init__(self, state: CoordinatorState, catalogue: Catalogue) -> None:
        self._state, self._old, self._new = state, state.catalogue, catalogue
        self._time_s = state.time_ms / 1000
        self._old_offers = {offer.offer_id: offer for offer in self._old.offers}
        self._periods: dict[tuple[object, ...], list[_Period | None]] = {}

    def list_import_effects(self, change: changes.UpsertOffers) -> Iterator[tuple[str, _Effect, bool]]:
        """Yield (offer ID, effect, whether it needs confirmation)."""
        is_current = any(any(self._list_periods(offer, self._new)) for offer in change.offers)
        for offer in change.offers:
            old = self._old_offers.get(offer.offer_id)
            if offer.is_paused and not (old and old.is_paused):
                continue
            is_rescheduled = old is None or _get_dates(old) != _get_dates(offer)
            is_ended_early = old is not None and self._is_deliberately_earlier_end(old, offer, change, is_current)
            has_new_run = is_rescheduled and not is_ended_early
            if old and has_new_run and not old.is_paused and (effect := self._find_loss(old, offer)):
                yield offer.offer_id, effect, True
            elif effect := self._find_unserved_reason(offer):
                is_moved = old is not None and _get_limits(old) != _get_limits(offer)
                yield offer.offer_id, effect, has_new_run or (is_moved and effect is _Effect.NO_STORES)
            elif is_rescheduled and self._is_cut_by_campaign(offer):
                yield offer.offer_id, _Effect.CUT_BY_CAMPAIGN, False
        if change.retires_others:
            yield from ((offer_id, _Effect.RETIRED_EARLY, True) for offer_id in self._list_early_retirements(change))

    def list_resumption_effects(self, offer_ids: Sequence[str]) -> Iterator[tuple[str, _Effect, bool]]:
        for offer_id in set(offer_ids):
            if effect := self._find_unserved_reason(replace(self._old_offers[offer_id], is_paused=False)):
                yield offer_id, effect, False

    def list_campaign_effects(self, change: changes.SetCampaign) -> Iterator[tuple[str, _Effect, bool]]:
        has_same_start = change.start_s == self._old.campaign_start_s
        starts_later = not self._is_started(_Period(change.start_s, math.inf))
        is_ended_now = has_same_start and (change.end_s or 0.0) >= self._time_s - END_TOLERANCE_S
        for offer in (each for each in self._old.offers if not each.is_paused):
            pairs = self._pair_periods(offer, offer)
            if starts_later and any(self._is_started(old) and not self._is_started(new) for old, new in pairs):
                yield offer.offer_id, _Effect.CAMPAIGN_POSTPONED, True
            elif excluded := [old for old, new in pairs if new is None]:
                yield offer.offer_id, _Effect.CAMPAIGN_EXCLUDED, not (is_ended_now and self._is_started(min(excluded)))

    def _is_deliberately_earlier_end(
        self, old: Offer, offer: Offer, change: changes.UpsertOffers, is_current: bool
    ) -> bool:
        """The start stays, and the change cannot be an earlier flyer. With `is_current`, some of it has time left."""
        old_end_s, end_s = (each.local_end_s or each.end_s or math.inf for each in (old, offer))
        if _get_dates(old)[:2] != _get_dates(offer)[:2] or end_s >= old_end_s:
            return False
        if not (copied := change.copied_fields) or "name" in copied or "value" in copied:  # It is no flyer's whole row.
            return True
        if "start_s" in copied or not (offer.start_s or offer.local_start_s):
            return False
        has_passed = (self._new.limit_to_time_zones(offer).end_s or 0.0) < self._time_s - END_TOLERANCE_S
        has_other_edits = replace(offer, number=old.number, end_s=old.end_s, local_end_s=old.local_end_s) != old
        return not has_passed or (is_current and not has_other_edits)

    def _find_loss(self, old_offer: Offer, offer: Offer) -> _Effect | None:
        for old, new in self._pair_periods(old_offer, offer):
            if new and self._is_started(old) and not self._is_started(new):
                return _Effect.POSTPONED
            if new and not self._is_started(old) and _is_mostly_outside(old, new):
                return _Effect.REPLACED
            if new and new.end_s < old.end_s and self._is_started(old):
                return _Effect.SHORTENED
            if new is None:
                return _Effect.STOPPED
        return None

    def _find_unserved_reason(self, offer: Offer) -> _Effect | None:
        if not any(self._list_periods(offer, self._new)):
            has_own_period = any(self._list_periods(offer, Catalogue()))
            return _Effect.OUTSIDE_CAMPAIGN if has_own_period else _Effect.ENDED
        if offer.is_paused:
            return _Effect.PAUSED
        return None if self._has_stores(offer) else _Effect.NO_STORES

    def _is_cut_by_campaign(self, offer: Offer) -> bool:
        end_s = self._new.campaign_end_s if self._new.limits_offers else None
        own_periods = filter(None, self._list_periods(offer, Catalogue()))
        return any((end_s or math.inf) < each.end_s < math.inf for each in own_periods)

    def _list_early_retirements(self, change: changes.UpsertOffers) -> list[str]:
        """A file is of another period if none of its offers is served now, or if it schedules some and starts none."""
        is_served = starts_offer = schedules_offer = False
        for offer in change.offers:
            old, periods = self._old_offers.get(offer.offer_id), self._list_periods(offer, self._new)
            is_started, has_new_start = (
                any(map(self._is_started, periods)),
                old is None or _get_dates(old)[:2] != _get_dates(offer)[:2],
            )
            was_started = (
                old is not None and is_started and any(map(self._is_started, self._list_periods(old, self._old)))
            )
            is_served |= is_started
            starts_offer |= is_started and (has_new_start or not was_started)
            schedules_offer |= has_new_start and any(periods) and not is_started
        if not change.offers or starts_offer or (is_served and not schedules_offer):
            return []
        retired = map(self._old_offers.__getitem__, self._old_offers.keys() - {each.offer_id for each in change.offers})
        return [
            offer.offer_id
            for offer in retired
            if not offer.is_paused and any(map(self._is_started, self._list_periods(offer, self._old)))
        ]

    def _has_stores(self, offer: Offer) -> bool:
        if not (self._state.accounts and (offer.segments or offer.has_store_limit)):
            return True
        if offer.has_store_limit:
            return any(offer.is_in_segment(name) for name, _ in self._served_shares[offer.offer_id])
        segments = filter(None, map(self._state.segments.get, offer.segments))
        return any(segment.store_count > segment.revoked_count for segment in segments)

    @functools.cached_property
    def _served_shares(self) -> dict[str, ServedShares]:
        return self._state.get_store_index().compute_shares(self._new.offers)

    @functools.cached_property
    def _outer_profiles(self) -> list[StoreProfile]:
        """The stores' time zones that are furthest ahead and behind, and that of the stores without one."""
        names = self._state.get_store_index().list_time_zones()
        time_zones = {name: time_zone for name in names if (time_zone := load_time_zone(name))}
        ordered = sorted(time_zones, key=lambda name: (convert_local_time(self._time_s, time_zones[name]), name))
        outer_names = {*ordered[:1], *ordered[-1:], *([""] if len(time_zones) < max(len(names), 1) else [])}
        return [StoreProfile(name) for name in sorted(outer_names)]

    def _pair_periods(self, old_offer: Offer, offer: Offer) -> list[tuple[_Period, _Period | None]]:
        """Return the periods before and after the change, in each outer time zone in which some time was left."""
        is_local = old_offer.has_local_dates or offer.has_local_dates
        old_periods = self._list_periods(old_offer, self._old, is_local)
        new_periods = self._list_periods(offer, self._new, is_local)
        return [(old, new) for old, new in zip(old_periods, new_periods, strict=True) if old]

    def _list_periods(self, offer: Offer, catalogue: Catalogue, is_local: bool = False) -> list[_Period | None]:
        """A flyer's offers share a few dates."""
        key = (
            *_get_dates(offer),
            is_local,
            catalogue.limits_offers,
            catalogue.campaign_start_s,
            catalogue.campaign_end_s,
        )
        if key not in self._periods:
            self._periods[key] = self._compute_periods(offer, catalogue, is_local)
        return self._periods[key]

    def _compute_periods(self, offer: Offer, catalogue: Catalogue, is_local: bool) -> list[_Period | None]:
        dates, periods = Offer("", start_s=offer.start_s, end_s=offer.end_s), []
        if is_local or offer.has_local_dates:
            dates = replace(dates, local_start_s=offer.local_start_s, local_end_s=offer.local_end_s)
            candidates = [dates.limit_to_profile("", profile) for profile in self._outer_profiles]
        else:
            candidates = [dates]
        for candidate in candidates:
            if catalogue.limits_offers:
                candidate = candidate.limit_period(catalogue.campaign_start_s, catalogue.campaign_end_s)
            period = _Period(max(candidate.start_s, self._time_s), candidate.end_s or math.inf)
            periods.append(None if candidate.is_paused or period.end_s <= period.start_s else period)
        return periods

    def _is_started(self, period: _Period | None) -> bool:
        return period is not None and period.start_s <= self._time_s + START_TOLERANCE_S


def list_offer_consequences(state: CoordinatorState, change: Change, catalogue: Catalogue) -> Iterator[Consequence]:
    comparison = functools.partial(_Comparison, state, catalogue)
    match change:
        case changes.UpsertOffers():
            effects = comparison().list_import_effects(change)
        case changes.UpdateOffers(is_paused=False):
            effects = comparison().list_resumption_effects(change.offer_ids)
        case changes.SetCampaign():
            effects = comparison().list_campaign_effects(change)
        case _:
            return
    offer_ids = defaultdict(list)
    for offer_id, effect, needs_confirmation in effects:
        offer_ids[effect, needs_confirmation].append(offer_id)
    for key in ((effect, needs_confirmation) for effect in _Effect for needs_confirmation in (True, False)):
        if key in offer_ids:
            first_id = min(offer_ids[key])
            limits = next((_describe_limits(each) for each in catalogue.offers if each.offer_id == first_id), "")
            yield Consequence(key[0].value.format(ids=format_ids(offer_ids[key]), limits=limits), key[1])
    if isinstance(change, changes.UpsertOffers):
        yield from map(Consequence, _list_import_warnings(state, change, catalogue))


def _list_import_warnings(state: CoordinatorState, change: changes.UpsertOffers, catalogue: Catalogue) -> Iterator[str]:
    if any(offer.has_local_dates for offer in change.offers) and catalogue != state.catalogue:
        indexes = state.get_store_index().find_stores_without_time_zone().tolist()
        if store_ids := list(map(state.accounts.store_ids.__getitem__, indexes)):
            yield describe_missing_time_zones(store_ids)
    has_caps = any(offer.has_cap for offer in change.offers)
    if has_caps and (message := describe_suspended_grants(build_caps_report(replace(state, catalogue=catalogue)))):
        yield message


def describe_missing_time_zones(store_ids: Sequence[str]) -> str:
    return (
        f"{len(store_ids):,} stores, such as {store_ids[0]!r}, have no time_zone. They serve an offer with local dates "
        "only while it is valid in every time zone, which is 26 hours less."
    )


def _get_dates(offer: Offer) -> tuple[float | None, ...]:
    return offer.start_s, offer.local_start_s, offer.end_s, offer.local_end_s


def _get_limits(offer: Offer) -> tuple[tuple[str, ...], ...]:
    return offer.segments, offer.tags, offer.store_ids


def _describe_limits(offer: Offer) -> str:
    pairs = zip(("segments", "tags", "store_ids"), _get_limits(offer), strict=True)
    return " and ".join(f"{name} {list(values[:5])}" for name, values in pairs if values)


def _is_mostly_outside(old: _Period, new: _Period) -> bool:
    """Return whether they share less than half of the shorter one."""
    shared_s = min(old.end_s, new.end_s) - max(old.start_s, new.start_s)
    return shared_s < min(old.end_s - old.start_s, new.end_s - new.start_s) / 2
