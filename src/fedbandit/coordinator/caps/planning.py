"""Plans the next round of tranches on the leader. It yields after each step of a few milliseconds.

The state can change between two steps. That only costs accuracy: a round holds every input of its quotas, and is
checked against the caps when it is applied.
"""

import hashlib
import math
from collections.abc import Generator, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedbandit.coordinator.caps.recipients import Recipients, StoreTable
from fedbandit.coordinator.caps.records import (
    BATCH_FACTOR,
    TRANCHE_ROW,
    WEIGHTS,
    CapHistory,
    GrantRound,
    OfferGrant,
    ReclaimQuotas,
    Round,
    get_caps,
    pack_indexes,
    pack_mask,
)
from fedbandit.coordinator.caps.suspension import is_offer_suspended
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning import quotas as schedule
from fedbandit.learning.arrays import IndexArray
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.store_profile import ALL_UTC_OFFSETS_S

MAX_ROUND_MASK_BYTES = 500_000
MAX_ROUND_TRANCHE_COUNT = 2_000


class _Candidate(NamedTuple):
    """A capped offer that can be served now or soon. Its dates are limited to the campaign."""

    offer: Offer
    is_served_by_holdout: bool


class _DueTranche(NamedTuple):
    percent: int
    counts: tuple[int, ...]
    """They are 0 if nothing is due."""
    is_final: bool
    """Whether half of the offer's life has passed. The stores that have never claimed then lose their part."""
    life_s: float
    """Infinite without an end."""


def plan_grants(state: CoordinatorState) -> Iterator[GrantRound | ReclaimQuotas | None]:
    """End after at most one command. An offer's life starts no earlier than its first tranche."""
    quotas, epoch = state.quotas, state.version.epoch
    if not quotas.reports or state.logged_time.is_provisional:
        return
    open_rounds: dict[int, Round] = {}
    for old in reversed(quotas.rounds):
        open_rounds |= dict.fromkeys(old.rows["offer_number"][old.rows["includes_unclaimed"]].tolist(), old)

    def is_due(offer: Offer, tranche: _DueTranche) -> bool:
        return any(tranche.counts) or (tranche.is_final and offer.number in open_rounds)

    # Reading the stores takes long, so the most favourable ones first show whether anything can be due.
    candidates, earliest = _list_candidates(state), Recipients(np.zeros(0, np.intp), 1, 1, quotas.first_claim_ms, None)
    due = [each for each in candidates if is_due(each.offer, _find_tranche(state, each.offer, earliest, 1.0))]
    if not due:
        return
    number, stores, has_tranche = quotas.round_count + 1, StoreTable(state), False
    yield from stores.read_accounts(state)
    for offer, is_served_by_holdout in due:
        if has_tranche and offer.number not in open_rounds:
            continue
        yield None
        recipients = stores.find_recipients(offer, includes_holdout=is_served_by_holdout)
        tranche = _find_tranche(state, offer, recipients, 1.0)
        if tranche.is_final and offer.number in open_rounds:
            yield from _plan_reclaim(state, open_rounds[offer.number])
            return
        has_tranche |= any(tranche.counts) and len(_select_stores(stores, recipients, tranche)) > 0
    if not has_tranche:
        return
    due = [each for each in candidates if any(_find_tranche(state, each.offer, earliest, BATCH_FACTOR).counts)]
    if (new_round := (yield from _build_round(state, stores, due, epoch, number))).tranches:
        yield GrantRound(epoch, new_round)


def _list_candidates(state: CoordinatorState) -> list[_Candidate]:
    catalogue, now_s, fixed_ids = state.catalogue, state.time_ms / 1000, set(state.holdout_offer_ids)
    offers = [offer for offer in catalogue.offers if offer.has_cap or offer.offer_id in fixed_ids]
    if catalogue.limits_offers:
        offers = [offer.limit_period(catalogue.campaign_start_s, catalogue.campaign_end_s) for offer in offers]
    widest = list(map(catalogue.limit_to_time_zones, offers))
    fixed_end_s = _find_fixed_end_s([offer for offer in widest if offer.offer_id in fixed_ids], now_s)
    return [
        _Candidate(offer, offer.offer_id in fixed_ids or (dated.end_s or math.inf) > fixed_end_s)
        for offer, dated in zip(offers, widest, strict=True)
        if offer.has_cap
        and not dated.is_paused
        and (dated.end_s or math.inf) > now_s
        and not is_offer_suspended(state, offer.offer_id)
    ]


def _find_tranche(state: CoordinatorState, offer: Offer, recipients: Recipients, time_factor: float) -> _DueTranche:
    now_s = state.time_ms / 1000
    if (period_s := recipients.local_period_s) is not None:
        offer = replace(offer, start_s=period_s[0], end_s=None if period_s[1] == math.inf else period_s[1])
    elif offer.has_local_dates:  # No store has it earlier.
        offer = offer.limit_to_offsets(ALL_UTC_OFFSETS_S[1], ALL_UTC_OFFSETS_S[1])
    if offer.start_s - now_s > schedule.LEAD_TIME_S * time_factor:
        return _DueTranche(0, (0, 0), False, math.inf)
    start_s, end_s = state.catalogue.get_cap_period(offer)
    grant = state.offer_grants.get(offer.offer_id, OfferGrant(first_ms=state.time_ms))
    start_s = max(start_s, grant.first_ms / 1000)
    has_end = start_s < end_s < math.inf  # A campaign that does not limit its offers can have ended.
    life_s = end_s - start_s if has_end else schedule.UNDATED_LIFE_S
    progress = (now_s - start_s) / life_s
    percent = schedule.compute_granted_percent(
        progress * time_factor,
        has_end=has_end,
        connected_share=recipients.connected_share,
        settled_share=recipients.settled_share,
    )
    base_counts = state.cap_histories.get(offer.offer_id, CapHistory()).base_counts
    counts = tuple(map(schedule.count_due_tranche, get_caps(offer), grant[:2], base_counts, (percent, percent)))
    claiming_s = now_s - recipients.opening_ms / 1000  # After a restore, stores claim again.
    claiming_progress = claiming_s / min(life_s, schedule.UNDATED_LIFE_S)
    is_final = min(progress, claiming_progress) * time_factor >= schedule.STAGE_PROGRESS[-1]
    return _DueTranche(percent, counts, is_final, life_s if has_end else math.inf)


def _find_fixed_end_s(fixed_offers: list[Offer], now_s: float) -> float:
    """Return the time until which every holdout store is sure to serve only `fixed_offers`."""
    end_s = now_s
    for offer in sorted(fixed_offers, key=lambda offer: offer.start_s):
        if offer.is_active(end_s) and not (offer.segments or offer.has_store_limit or offer.has_cap):
            end_s = offer.end_s or math.inf
    return end_s


def _select_stores(stores: StoreTable, recipients: Recipients, tranche: _DueTranche) -> IndexArray:
    indexes = recipients.indexes
    return indexes[stores.reports[indexes] > 0] if tranche.is_final else indexes


def _build_round(
    state: CoordinatorState, stores: StoreTable, due: list[_Candidate], epoch: int, number: int
) -> Generator[None, None, Round]:
    """The tranches that do not fit stay due."""
    rate_classes, rows, mask_byte_count = stores.compute_rate_classes(), [], 0
    mask_indexes: dict[bytes, int] = {}
    last_ranks: dict[int, float] = {}
    for old in state.quotas.rounds if any(all(get_caps(each.offer)) for each in due) else ():
        yield None
        last_ranks.update(zip(old.rows["offer_number"].tolist(), old.rows["max_rank"].tolist(), strict=True))
    for offer, is_served_by_holdout in due:
        yield None
        recipients = stores.find_recipients(offer, includes_holdout=is_served_by_holdout)
        tranche = _find_tranche(state, offer, recipients, BATCH_FACTOR)
        if not any(tranche.counts) or not len(indexes := _select_stores(stores, recipients, tranche)):
            continue
        mask = pack_indexes(indexes, len(rate_classes), allows_list=state.cluster_version >= 6)
        if mask not in mask_indexes and mask_byte_count > MAX_ROUND_MASK_BYTES:
            continue
        is_open = not stores.reports[indexes].all()
        ranks = schedule.compute_ranks(np.array([offer.number], np.uint64), indexes.astype(np.uint64))
        max_rank = schedule.find_max_rank(
            ranks, offer.redemption_cap or 0, _compute_min_quota(offer, tranche, indexes, rate_classes)
        )
        if all(get_caps(offer)) and not all(tranche.counts):  # Only the stores with the other quota can use it.
            max_rank = max(last_ranks.get(offer.number, max_rank), float(ranks.min()))
        indexes = indexes[ranks <= max_rank]
        seed = int.from_bytes(hashlib.blake2b(f"{epoch}/{number}/{offer.offer_id}".encode(), digest_size=8).digest())
        offsets = schedule.compute_offsets(np.array([seed], np.uint64), indexes.astype(np.uint64))
        weights = WEIGHTS[rate_classes[indexes]]
        scales, counts = zip(
            *(schedule.apportion_tranche(count, weights, offsets) if count else (0.0, 0) for count in tranche.counts),
            strict=True,
        )
        if any(counts):
            mask_byte_count += len(mask) * (mask not in mask_indexes)
            mask_index = mask_indexes.setdefault(mask, len(mask_indexes))
            rows.append((offer.number, mask_index, tranche.percent, is_open, seed, scales, counts, max_rank))
        if len(rows) == MAX_ROUND_TRANCHE_COUNT:
            break
    return Round(number, rate_classes.tobytes(), tuple(mask_indexes), np.array(rows, TRANCHE_ROW).tobytes())


def _compute_min_quota(
    offer: Offer, tranche: _DueTranche, indexes: IndexArray, rate_classes: NDArray[np.uint8]
) -> float:
    return schedule.compute_min_quota(
        has_print_cap=offer.print_cap is not None,
        window_s=offer.outcome_window_s,
        life_s=tranche.life_s,
        checkouts_per_day=WEIGHTS[rate_classes[indexes]].mean() if (rate_classes > 1).any() else math.inf,
    )


def _plan_reclaim(state: CoordinatorState, old: Round) -> Iterator[ReclaimQuotas | None]:
    """No view has carried the quota of a store without a claim, so taking it back reveals no use."""
    epoch, is_unclaimed, counts = state.version.epoch, state.quotas.list_reports(len(old.rate_classes)) == 0, []
    for row in old.rows:
        yield None
        indexes = old.list_stores(row)
        prints, redemptions = old.compute_tranche_quotas(row, indexes[is_unclaimed[indexes]]).sum(axis=1)
        counts.append((int(prints), int(redemptions)))
    yield ReclaimQuotas(epoch, old.number, pack_mask(is_unclaimed), counts)
