"""Applies the commands and the operator's changes that concern grants. `records` states the invariants."""

from collections.abc import Callable, Iterable, Mapping

import numpy as np
from msgspec.structs import replace

from fedbandit.coordinator.caps.records import (
    CAP_NAMES,
    MAX_LEAD_TIME_S,
    MAX_ROUND_AGE_MS,
    CapHistory,
    ClaimGeneration,
    ClaimQuotas,
    GrantRound,
    HolderRange,
    OfferGrant,
    QuotaState,
    ReclaimQuotas,
    Round,
    RoundDetails,
    encode_report,
    get_caps,
    unpack_mask,
)
from fedbandit.coordinator.caps.suspension import is_granting_suspended, is_offer_suspended, merge_confirmations
from fedbandit.coordinator.restore.settings import Settings
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.uploads import UNAUTHENTICATED, authenticate_settings
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.quotas import HOLDER_ID_BYTES
from fedbandit.protocol.refusals import Refusal

MAX_RETAINED_ROUND_COUNT = 256
MAX_RETAINED_BYTES = 32 * 1024 * 1024
"""Beyond either, rounds whose offers have ended or retired are dropped, and then those above `MAX_ROUND_AGE_MS`."""
MAX_HOLDER_RANGE_COUNT = 4
MAX_LATE_CLAIM_COUNT = 500
"""Of the stores in a reclaim. Correcting it for so many takes about 50 ms."""


def check_claim(state: CoordinatorState, claim: ClaimQuotas) -> Account | Refusal | None:
    """Return the account's settings if `claim` would change the state."""
    if (account := authenticate_settings(state, claim.store_id, claim.token_hash)) is None:
        return UNAUTHENTICATED
    return None if is_claim_recorded(state.quotas, account.index, claim) else account


def is_claim_recorded(quotas: QuotaState, store_index: int, claim: ClaimQuotas) -> bool:
    holder = claim.holder
    is_known = quotas.is_holder(store_index, holder.holder_id) and quotas.reports[store_index] == encode_report(holder)
    return is_known and _get_generation(claim) <= quotas.generations.get(store_index, 0)


def apply_quota_command(state: CoordinatorState, command: ClaimQuotas | GrantRound | ReclaimQuotas) -> None:
    if isinstance(command, ClaimQuotas):
        apply_claim(state, command)
    elif command.epoch != state.version.epoch:
        return
    elif isinstance(command, GrantRound):
        _apply_round(state, command.round)
    else:
        _apply_reclaim(state, command)


def record_mirrored_rounds(state: CoordinatorState, replica_name: str, round_count: int, replica_count: int) -> None:
    quotas = state.quotas
    if round_count <= quotas.mirrored_counts.get(replica_name, 0):
        return
    quotas.mirrored_counts[replica_name] = round_count
    counts = sorted(quotas.mirrored_counts.values(), reverse=True)
    if len(counts) > replica_count // 2 and counts[replica_count // 2] > quotas.released_count:
        quotas.released_count = counts[replica_count // 2]
        state.record_settings_change(())  # It ends the holds.


def list_round_counts(state: CoordinatorState) -> dict[int, int]:
    quotas = state.quotas
    return quotas.earlier_round_counts | ({state.version.epoch: quotas.round_count} if quotas.round_count else {})


def list_copy_names(state: CoordinatorState) -> tuple[str, ...] | None:
    """Return `Settings.grant_copy_names`. A lost round proves that the merged copies were old."""
    if not is_granting_suspended(state):
        return None
    return () if state.quotas.has_lost_rounds else state.quotas.copy_names


def record_merged_copy(state: CoordinatorState, replica_name: str, settings: Settings) -> None:
    """A replica that has lost its copy writes a new one, which proves nothing about the earlier grants."""
    names = settings.grant_copy_names
    if (names is None or replica_name in names) and replica_name not in state.quotas.copy_names:
        state.quotas.copy_names += (replica_name,)


def suspend_grants(state: CoordinatorState) -> None:
    """Call it before the epoch changes. The lost history can have other rounds and other holders."""
    state.cap_histories = {
        key: each if is_offer_suspended(state, key) else replace(each, highest_caps=(0, 0))
        for key, each in state.cap_histories.items()
    }
    old, new = state.quotas, QuotaState(earlier_round_counts=list_round_counts(state))
    if state.log_format_version >= 6:
        rounds = tuple(each for each in old.rounds if each.number <= old.released_count)
        details = {each.number: RoundDetails(state.time_ms, bytes(8 * len(each.rows))) for each in rounds}
        earlier = replace(old, rounds=rounds, round_details=details | old.round_details, earlier_states={})
        new.earlier_states = old.earlier_states | {state.version.epoch: earlier}
        _drop_earlier_states(new, state.time_ms)
    state.quotas, state.grant_status = new, "suspended"


def move_grant_times(state: CoordinatorState, move_time: Callable[[int], int]) -> None:
    """Call it when logged time is set back."""
    if state.log_format_version < 6:
        return
    state.offer_grants = {
        key: each._replace(first_ms=move_time(each.first_ms)) for key, each in state.offer_grants.items()
    }
    for quotas in (state.quotas, *state.quotas.earlier_states.values()):
        quotas.first_claim_ms = move_time(quotas.first_claim_ms)
        for number, details in quotas.round_details.items():
            quotas.round_details[number] = replace(details, time_ms=move_time(details.time_ms))


def merge_grants(state: CoordinatorState, settings: Settings) -> None:
    """Include what a copy of the settings has recorded."""
    merged, counts = state.offer_grants.copy(), state.quotas.earlier_round_counts
    archived_ids = settings.offer_grants.keys() - settings.offer_ids  # None before log format 6.
    for offer_id, grant in settings.offer_grants.items():
        if offer_id in state.offer_numbers or offer_id in archived_ids:
            own = merged.get(offer_id, grant)
            merged[offer_id] = own.raise_counts(*grant[:2])._replace(first_ms=min(own.first_ms, grant.first_ms))
    state.offer_grants, state.cap_confirmations = merged, merge_confirmations(state, settings.cap_confirmations)
    for epoch, count in settings.round_counts.items():
        if epoch != state.version.epoch:
            counts[epoch] = max(count, counts.get(epoch, 0))


def check_lowered_caps(state: CoordinatorState, offers: Iterable[Offer], listed: Mapping[str, Offer]) -> None:
    """An offline store keeps its quota, so a cap below the grants could be exceeded."""
    for offer in offers:
        if (grant := state.offer_grants.get(offer.offer_id)) is None:
            continue
        old_caps = get_caps(listed.get(offer.offer_id, Offer("")))
        for name, cap, old_cap, count in zip(CAP_NAMES, get_caps(offer), old_caps, grant[:2], strict=True):
            if 0 < cap < count and cap != old_cap:
                raise InputError(
                    f"offer_id {offer.offer_id!r}: {name} {cap:,} is below the {count:,} that stores have been granted "
                    "under this ID; set at least that, pause the offer, or use a new offer_id"
                )


def check_suspended_caps(state: CoordinatorState, offer: Offer, listed: Offer) -> None:
    """Until the operator resumes grants, stores can hold all of the highest caps, whatever the record shows."""
    if not (is_granting_suspended(state) and is_offer_suspended(state, offer.offer_id)):
        return
    highest_caps = state.cap_histories.get(offer.offer_id, CapHistory()).highest_caps
    for name, cap, *old_caps in zip(CAP_NAMES, get_caps(offer), get_caps(listed), highest_caps, strict=True):
        if 0 < cap < (old_cap := max(old_caps)) and cap != old_caps[0]:
            raise InputError(
                f"offer_id {offer.offer_id!r}: {name} {old_cap:,} cannot be lowered to {cap:,}, because the restore "
                "may have lost grants; pause the offer, or first run `fedbandit offers resume-caps`"
            )


def check_new_period(state: CoordinatorState, offer: Offer, listed: Offer | None) -> None:
    """Refuse a later run of an offer for which no quota is left to grant, as in a flyer that repeats an ID."""
    if (grant := state.offer_grants.get(offer.offer_id)) is None:
        return
    now_s, dated = state.time_ms / 1000, state.catalogue.limit_to_time_zones(offer)
    if listed is None:  # Its earlier dates are unknown, but it started soon after its first tranche.
        earliest_s = max(grant.first_ms / 1000 + MAX_LEAD_TIME_S, now_s - DAY_S)
        is_new_period = dated.end_s is not None and dated.start_s > earliest_s
    else:
        ends_s = [each for each in (listed.end_s, listed.local_end_s) if each is not None]
        has_started = state.catalogue.limit_to_time_zones(listed).start_s <= now_s
        start_s = max(offer.start_s, offer.local_start_s or 0.0)
        is_new_period = has_started and bool(ends_s) and start_s >= min(ends_s)
    for name, cap, count in zip(CAP_NAMES, get_caps(offer), grant[:2], strict=True):
        if is_new_period and 0 < cap <= count:
            raise InputError(
                f"offer_id {offer.offer_id!r}: its {name} of {cap:,} is a total for this ID, and was wholly granted "
                f"for its earlier dates; use a new offer_id, or add the new budget to {name}"
            )


def _get_generation(claim: ClaimQuotas) -> int:
    return claim.generation if type(claim) is ClaimGeneration else 0


def apply_claim(state: CoordinatorState, claim: ClaimQuotas) -> None:
    if type(account := check_claim(state, claim)) is not Account:
        return
    quotas, index = state.quotas, account.index
    if not quotas.reports:
        quotas.first_claim_ms = state.time_ms
    if (added_count := index + 1 - len(quotas.reports)) > 0:
        quotas.reports += bytes(added_count)
        quotas.holder_ids += bytes(added_count * HOLDER_ID_BYTES)
    id_range = slice(index * HOLDER_ID_BYTES, (index + 1) * HOLDER_ID_BYTES)
    if quotas.reports[index] and not quotas.is_holder(index, claim.holder.holder_id):
        quotas.generations.pop(index, None)
        start_count, quotas.forfeited_counts[index] = quotas.forfeited_counts.get(index, 0), quotas.released_count
        if state.log_format_version >= 6 and start_count < quotas.released_count:
            added = HolderRange(bytes(quotas.holder_ids[id_range]), start_count, quotas.released_count)
            quotas.holder_ranges[index] = (*quotas.holder_ranges.get(index, ()), added)[-MAX_HOLDER_RANGE_COUNT:]
    quotas.holder_ids[id_range] = claim.holder.holder_id
    quotas.reports[index] = encode_report(claim.holder)
    if (generation := _get_generation(claim)) > quotas.generations.get(index, 0):
        quotas.generations[index] = generation
    epoch, round_count = claim.cursor
    # Only the last such epoch is kept, so that a faulty store cannot make the state grow.
    if state.recovery is not None and quotas.earlier_round_counts.get(epoch, 0) < round_count:
        seen = quotas.seen_round_counts
        if epoch < state.version.epoch:
            quotas.seen_round_counts = {epoch: max(round_count, seen.get(epoch, 0))}
            if not seen:
                state.record_settings_change(())  # The store's cursor moves on, so only the copies can show it later.


def _apply_round(state: CoordinatorState, new_round: Round) -> None:
    quotas = state.quotas
    if new_round.number != quotas.round_count + 1:
        return
    offers = {offer.number: offer for offer in state.catalogue.offers if offer.has_cap}
    grants, rows, print_totals = state.offer_grants.copy(), new_round.rows, []
    for number, counts in zip(rows["offer_number"].tolist(), rows["counts"].tolist(), strict=True):
        if (offer := offers.get(number)) is None or is_offer_suspended(state, offer.offer_id):
            return
        old = grants.get(offer.offer_id, OfferGrant(first_ms=state.time_ms))
        grant = grants[offer.offer_id] = OfferGrant(old[0] + counts[0], old[1] + counts[1], old.first_ms)
        if any(count and total > cap for count, total, cap in zip(counts, grant[:2], get_caps(offer), strict=True)):
            return
        print_totals.append(grant.print_count)
    live_numbers = {number for number, offer in offers.items() if 1000 * (offer.end_s or np.inf) > state.time_ms}
    if state.log_format_version >= 6:
        quotas.round_details[new_round.number] = RoundDetails(state.time_ms, np.array(print_totals, "<i8").tobytes())
        rounds = _retain_rounds(state, [*quotas.rounds, new_round], live_numbers)
        quotas.round_details = {key: each for key, each in quotas.round_details.items() if key in rounds}
        _drop_earlier_states(quotas, state.time_ms)
    else:
        rounds = {each.number: each for each in quotas.rounds if _has_offer(each, live_numbers)}
        rounds[new_round.number] = new_round
        _drop_excess_rounds(rounds, list(rounds.values()))
    state.offer_grants, quotas.rounds, quotas.round_count = grants, tuple(rounds.values()), new_round.number
    state.record_settings_change(())


def _retain_rounds(state: CoordinatorState, all_rounds: list[Round], live_numbers: set[int]) -> dict[int, Round]:
    """An offer that has ended or retired can return, and its grants then still count."""
    numbers, details = set(state.offer_numbers.values()), state.quotas.round_details
    rounds = {each.number: each for each in all_rounds if _has_offer(each, numbers)}
    _drop_excess_rounds(rounds, (each for each in list(rounds.values()) if not _has_offer(each, live_numbers)))
    limit_ms = state.time_ms - MAX_ROUND_AGE_MS
    _drop_excess_rounds(
        rounds, [rounds[key] for key, each in details.items() if each.time_ms < limit_ms and key in rounds]
    )
    return rounds


def _has_offer(checked: Round, offer_numbers: set[int]) -> bool:
    return not offer_numbers.isdisjoint(checked.rows["offer_number"].tolist())


def _drop_excess_rounds(rounds: dict[int, Round], candidates: Iterable[Round]) -> None:
    byte_count, remaining = sum(each.byte_count for each in rounds.values()), iter(candidates)
    while len(rounds) > MAX_RETAINED_ROUND_COUNT or byte_count > MAX_RETAINED_BYTES:
        if (dropped := next(remaining, None)) is None:
            return
        byte_count -= rounds.pop(dropped.number).byte_count


def _drop_earlier_states(quotas: QuotaState, time_ms: int) -> None:
    quotas.earlier_states = {
        epoch: earlier
        for epoch, earlier in quotas.earlier_states.items()
        if any(each.time_ms >= time_ms - MAX_ROUND_AGE_MS for each in earlier.round_details.values())
    }


def _apply_reclaim(state: CoordinatorState, command: ReclaimQuotas) -> None:
    quotas = state.quotas
    old = next((each for each in quotas.rounds if each.number == command.round_number), None)
    if old is None or not old.rows["includes_unclaimed"].any():
        return
    is_reclaimed = unpack_mask(command.mask, len(old.rate_classes))
    late_indexes = np.flatnonzero(is_reclaimed & (quotas.list_reports(len(old.rate_classes)) > 0))
    if len(late_indexes) > MAX_LATE_CLAIM_COUNT * (state.log_format_version >= 6):
        return
    is_reclaimed[late_indexes], all_counts = False, np.array(command.counts, np.int64)
    for is_included, late_counts in filter(None, map(old.compute_store_quotas, late_indexes.tolist())):
        all_counts[is_included] -= late_counts.T
    offer_ids = {offer.number: offer.offer_id for offer in state.catalogue.offers}
    if state.log_format_version >= 6:  # Also the retired ones.
        offer_ids = {number: offer_id for offer_id, number in state.offer_numbers.items()}
    grants, rows = state.offer_grants.copy(), old.rows.copy()
    for number, counts in zip(rows["offer_number"].tolist(), all_counts.tolist(), strict=True):
        if (offer_id := offer_ids.get(number)) is not None and (grant := grants.get(offer_id)) is not None:
            grants[offer_id] = OfferGrant(grant[0] - counts[0], grant[1] - counts[1], grant.first_ms)
    rows["includes_unclaimed"] = False
    rate_classes = np.frombuffer(old.rate_classes, np.uint8) * ~is_reclaimed
    new = replace(old, rate_classes=rate_classes.tobytes(), tranches=rows.tobytes())
    state.offer_grants, quotas.rounds = grants, tuple(new if each is old else each for each in quotas.rounds)
