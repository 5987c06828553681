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
"""Beyond it, those that were retired first go early, also if late evidence could still change their results."""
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
    if offer_ids:
        _remove_offers(state, offer_ids)


def _remove_offers(state: CoordinatorState, offer_ids: list[str]) -> None:
    for totals in [*map(state.get_totals, state.segments), *(state.aggregation.totals or {}).values()]:
        fold_totals(totals, offer_ids)
    for offer_id in offer_ids:
        state.past_segment_limits.pop(state.offer_numbers.pop(offer_id), None)
        del state.offer_archive.retirements_ms[offer_id]
    if not state.offer_grants.keys().isdisjoint(offer_ids):
        state.offer_grants = {key: each for key, each in state.offer_grants.items() if key in state.offer_numbers}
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
