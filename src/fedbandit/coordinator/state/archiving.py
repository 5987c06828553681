"""Removes retired offers from the state. It runs only with the estimator's results, and so only from log format 5 on.

An increment that names an archived offer gives it a new number and a new row in the totals, until a later pass.
"""

from msgspec.structs import replace

from fedbandit.coordinator.results.periods import DAY_MS
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.offer_archive import fold_totals
from fedbandit.protocol.catalogue import Offer

RETIRED_RETENTION_MS = 90 * DAY_MS
MAX_RETIRED_COUNT = 20_000
"""Beyond it, the first retired go early, also if late evidence could change their results. Their grants stay."""
PASS_INTERVAL_MS = DAY_MS // 4
MAX_PASS_OFFER_COUNT = 4_000
MAX_PASS_ROW_COUNT = 32_000
"""With the number of offers, it limits one pass to about 50 ms."""


def archive_retired_offers(state: CoordinatorState) -> None:
    archive, time_ms = state.offer_archive, state.time_ms
    excess_count = len(state.offer_numbers) - len(state.catalogue.offers) - MAX_RETIRED_COUNT
    if excess_count <= 0 and abs(time_ms - archive.pass_ms) < PASS_INTERVAL_MS:
        return
    listed_ids, known_ms = {offer.offer_id for offer in state.catalogue.offers}, archive.retirements_ms
    retirements_ms = archive.retirements_ms = {
        offer_id: known_ms.get(offer_id, time_ms) for offer_id in state.offer_numbers if offer_id not in listed_ids
    }
    open_starts_ms = (period.start_ms for period in state.results.periods if period.runs)
    limit_ms = min(time_ms - RETIRED_RETENTION_MS, next(open_starts_ms, time_ms))
    max_count = min(MAX_PASS_OFFER_COUNT, MAX_PASS_ROW_COUNT // len(state.segments) + 1)
    offer_ids: list[str] = []
    for offer_id in sorted(retirements_ms, key=retirements_ms.__getitem__):
        is_excess = len(offer_ids) < excess_count
        if len(offer_ids) == max_count or (retirements_ms[offer_id] >= limit_ms and not is_excess):
            break
        # It can have been added and retired again between two passes.
        limits = state.past_segment_limits.get(state.offer_numbers[offer_id])
        if is_excess or not limits or limits[-1].end_ms < limit_ms:
            offer_ids.append(offer_id)
    if len(offer_ids) < max_count:
        archive.pass_ms = time_ms
    if state.log_format_version >= 6:
        _expire_grants(state, offer_ids)
    elif offer_ids:
        _remove_grants(state, state.offer_grants.keys() & offer_ids)
    if offer_ids:
        _remove_offers(state, offer_ids)


def limit_archive_times(state: CoordinatorState) -> None:
    """Call it when logged time is set back. A later retirement counts from now on, as it does in the stores."""
    if state.log_format_version < 6:
        return
    archive, time_ms = state.offer_archive, state.time_ms
    archive.pass_ms = min(archive.pass_ms, time_ms)
    archive.retirements_ms = {key: min(each, time_ms) for key, each in archive.retirements_ms.items()}
    expiries_ms = archive.grant_expiries_ms.items()
    archive.grant_expiries_ms = {key: min(each, time_ms + RETIRED_RETENTION_MS) for key, each in expiries_ms}


def _expire_grants(state: CoordinatorState, archived_ids: list[str]) -> None:
    """Stores keep a retired offer's quotas for almost `RETIRED_RETENTION_MS`, however early it is archived."""
    archive, capped_ids = state.offer_archive, state.offer_grants | state.cap_histories
    default_ms = state.time_ms + RETIRED_RETENTION_MS  # For a grant from a copy of the settings.
    expiries_ms = {
        each: archive.grant_expiries_ms.get(each, default_ms) for each in capped_ids if each not in state.offer_numbers
    }
    for offer_id in filter(capped_ids.__contains__, archived_ids):
        limits = state.past_segment_limits.get(state.offer_numbers[offer_id])
        retirement_ms = max(archive.retirements_ms[offer_id], limits[-1].end_ms if limits else 0)
        expiries_ms[offer_id] = retirement_ms + RETIRED_RETENTION_MS
    archive.grant_expiries_ms = {key: each for key, each in expiries_ms.items() if each >= state.time_ms}
    if expired_ids := expiries_ms.keys() - archive.grant_expiries_ms.keys():
        _remove_grants(state, expired_ids)
        state.record_settings_change(())


def _remove_grants(state: CoordinatorState, offer_ids: set[str]) -> None:
    if offer_ids:
        state.offer_grants = {key: each for key, each in state.offer_grants.items() if key not in offer_ids}
        state.cap_histories = {key: each for key, each in state.cap_histories.items() if key not in offer_ids}


def _remove_offers(state: CoordinatorState, offer_ids: list[str]) -> None:
    for totals in [*map(state.get_totals, state.segments), *(state.aggregation.totals or {}).values()]:
        fold_totals(totals, offer_ids)
    for offer_id in offer_ids:
        state.past_segment_limits.pop(state.offer_numbers.pop(offer_id), None)
        del state.offer_archive.retirements_ms[offer_id]
    confirmed_epochs = {
        key: each for key, each in state.cap_confirmations.offer_epochs.items() if key in state.offer_numbers
    }
    state.cap_confirmations = replace(state.cap_confirmations, offer_epochs=confirmed_epochs)
    state.offer_archive.freed_count += len(offer_ids)
    state.offer_archive.add_ids(offer_ids)
    # The group "listing" stays, or a late copy of the settings would undo the retirement.
    for group, epochs in state.recovery.write_epochs.items() if state.recovery else ():
        if group.partition("/")[0] in Offer.__struct_fields__:
            for offer_id in offer_ids:
                epochs.pop(offer_id, None)
    state.record_settings_change(())
