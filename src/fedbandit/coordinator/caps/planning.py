"""Plans the next round of tranches on the leader. It yields after each step of a few milliseconds.

The state can change between two steps. That only costs accuracy: a round holds every input of its quotas, and is
checked against the caps when it is applied.
"""

import functools
import hashlib
import math
from collections import defaultdict
from collections.abc import Generator, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedbandit.coordinator.caps.records import (
    BATCH_FACTOR,
    SETTLED_FLAG,
    TRANCHE_ROW,
    WEIGHTS,
    GrantRound,
    OfferGrant,
    ReclaimQuotas,
    Round,
    get_caps,
    pack_mask,
    unpack_mask,
)
from fedbandit.coordinator.caps.suspension import is_offer_suspended
from fedbandit.coordinator.holdout.assignment import uses_existing_system
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning import quotas as schedule
from fedbandit.learning.arrays import BoolArray, IndexArray
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.clock import DAY_S

MAX_SILENCE_MS = round(3 * DAY_S * 1000)
"""A store gets no quota if it is silent for so much longer than the median, or could have claimed for so long."""
MAX_CLOSURE_MS = round(14 * DAY_S * 1000)
"""A store whose last contact precedes the chain's by more does not count for that median."""
MAX_CLASSES_ABOVE_MEDIAN = 10
"""A store's weight is at most 32 times the median, whatever rate it reports."""
MAX_ROUND_MASK_BYTES = 500_000
MAX_ROUND_TRANCHE_COUNT = 2_000
STORES_PER_STEP = 1_000


class _DueTranche(NamedTuple):
    offer: Offer
    percent: int
    counts: tuple[int, int]
    is_final: bool
    """Whether half of the offer's life has passed. The stores that have never claimed then lose their part."""
    is_served_by_holdout: bool
    life_s: float
    """Infinite without an end."""


def plan_grants(state: CoordinatorState) -> Iterator[GrantRound | ReclaimQuotas | None]:
    """End after at most one command. An offer's life starts no earlier than the chain's first claim."""
    quotas, epoch = state.quotas, state.version.epoch
    if not quotas.reports or state.logged_time.is_provisional:
        return
    tranches = _list_tranches(state, 1.0)
    final_numbers = {each.offer.number for each in tranches if each.is_final}
    for old in quotas.rounds:
        rows = old.rows
        if not final_numbers.isdisjoint(rows["offer_number"][rows["includes_unclaimed"]].tolist()):
            yield from _plan_reclaim(state, old)
            return
    if not any(any(each.counts) for each in tranches):
        return
    number, stores = quotas.round_count + 1, _StoreTable(state)
    yield from stores.read_accounts(state)
    for tranche in tranches:
        if any(tranche.counts):
            yield None
            if stores.select_stores(tranche).any():
                break
    else:
        return
    due = [each for each in _list_tranches(state, BATCH_FACTOR) if any(each.counts)]
    if (new_round := (yield from _build_round(stores, due, epoch, number))).tranches:
        yield GrantRound(epoch, new_round)


def _list_tranches(state: CoordinatorState, time_factor: float) -> list[_DueTranche]:
    """Return one for each capped offer that can be served now or soon. Its counts are 0 if nothing is due."""
    catalogue, now_s, tranches = state.catalogue, state.time_ms / 1000, []
    store_count = max(1, sum(each.store_count - each.revoked_count for each in state.segments.values()))
    reports = np.frombuffer(bytes(state.quotas.reports), np.uint8)
    compute_percent = functools.partial(
        schedule.compute_granted_percent,
        connected_share=min(1.0, np.count_nonzero(reports) / store_count),
        settled_share=np.count_nonzero(reports & SETTLED_FLAG) / store_count,
    )
    fixed_ids, claiming_s = set(state.holdout_offer_ids), now_s - state.quotas.first_claim_ms / 1000
    offers = tuple(offer for offer in catalogue.offers if offer.has_cap or offer.offer_id in fixed_ids)
    offers = replace(catalogue, offers=offers).limit_to_campaign().offers
    fixed_end_s = _find_fixed_end_s([offer for offer in offers if offer.offer_id in fixed_ids], now_s)
    for offer in offers:
        if not offer.has_cap or offer.is_paused or (offer.end_s or math.inf) <= now_s:
            continue
        if is_offer_suspended(state, offer.offer_id):
            continue
        start_s, end_s = catalogue.get_cap_period(offer)
        if offer.start_s - now_s > schedule.LEAD_TIME_S * time_factor:
            continue
        grant = state.offer_grants.get(offer.offer_id, OfferGrant(first_ms=state.time_ms))
        start_s = max(start_s, grant.first_ms / 1000)
        has_end = start_s < end_s < math.inf  # A campaign that does not limit its offers can have ended.
        life_s = end_s - start_s if has_end else schedule.UNDATED_LIFE_S
        progress = (now_s - start_s) / life_s
        percent = compute_percent(progress * time_factor, has_end=has_end)
        print_count, redemption_count = (
            max(0, -(-cap * percent // 100) - count) for cap, count in zip(get_caps(offer), grant[:2], strict=True)
        )
        claiming_progress = claiming_s / min(life_s, schedule.UNDATED_LIFE_S)  # After a restore, stores claim again.
        is_final = min(progress, claiming_progress) * time_factor >= schedule.STAGE_PROGRESS[-1]
        is_served_by_holdout = offer.offer_id in fixed_ids or (offer.end_s or math.inf) > fixed_end_s
        counts, life_s = (print_count, redemption_count), life_s if has_end else math.inf
        tranches.append(_DueTranche(offer, percent, counts, is_final, is_served_by_holdout, life_s))
    return tranches


def _find_fixed_end_s(fixed_offers: list[Offer], now_s: float) -> float:
    """Return the time until which every holdout store is sure to serve only `fixed_offers`."""
    end_s = now_s
    for offer in sorted(fixed_offers, key=lambda offer: offer.start_s):
        if offer.is_active(end_s) and not (offer.segments or offer.has_store_limit or offer.has_cap):
            end_s = offer.end_s or math.inf
    return end_s


class _StoreTable:
    """The facts by which a tranche selects and weighs stores, by store index."""

    def __init__(self, state: CoordinatorState) -> None:
        self._accounts = state.accounts.settings.copy()
        self._reports = state.quotas.list_reports(len(self._accounts))
        self._is_reachable = np.zeros(len(self._accounts), bool)
        self._is_holdout = self._is_reachable.copy()
        self._indexes: dict[str, int] = {}
        self._indexes_by_segment: defaultdict[str, list[int]] = defaultdict(list)
        self._indexes_by_tag: defaultdict[str, list[int]] = defaultdict(list)
        self._masks: dict[tuple[bool, str], BoolArray] = {}

    def read_accounts(self, state: CoordinatorState) -> Iterator[None]:
        excludes_holdout, reports = uses_existing_system(state.holdout_design), self._reports.tolist()
        contacts_ms = np.full(len(reports), -np.inf)
        for index, account in enumerate(self._accounts):
            if index % STORES_PER_STEP == 0:
                yield None
            if account.token_hash is None or (account.is_holdout and excludes_holdout):
                continue
            if reports[index]:
                contact = state.contacts.get(account.store_id)
                contacts_ms[index] = state.time_ms if contact is None else contact.time_ms
            elif state.time_ms - max(account.enrolment_ms, state.quotas.first_claim_ms) <= MAX_SILENCE_MS:
                self._is_reachable[index] = True
            if account.is_holdout:
                self._is_holdout[index] = True
            self._indexes[account.store_id] = index
            self._indexes_by_segment[account.segment].append(index)
            for tag in account.profile.tags if account.profile else ():
                self._indexes_by_tag[tag].append(index)
        # Silence is relative, or the first store to open after a holiday would get the whole tranche.
        if len(recent_ms := np.sort(contacts_ms[contacts_ms > contacts_ms.max() - MAX_CLOSURE_MS])):
            self._is_reachable |= contacts_ms >= recent_ms[len(recent_ms) // 2] - MAX_SILENCE_MS

    def includes_unclaimed(self, is_selected: BoolArray) -> bool:
        return not self._reports[is_selected].all()

    def select_stores(self, tranche: _DueTranche) -> BoolArray:
        offer = tranche.offer
        is_selected = self._is_reachable & (self._reports > 0) if tranche.is_final else self._is_reachable.copy()
        if not tranche.is_served_by_holdout:
            is_selected &= ~self._is_holdout
        if offer.segments:
            is_selected &= np.logical_or.reduce([self._get_mask(name, is_tag=False) for name in offer.segments])
        if offer.has_store_limit:
            is_listed = np.zeros(len(is_selected), bool)
            is_listed[[self._indexes[each] for each in offer.store_ids if each in self._indexes]] = True
            is_selected &= np.logical_or.reduce([is_listed, *(self._get_mask(tag, is_tag=True) for tag in offer.tags)])
        return is_selected

    def compute_rate_classes(self) -> NDArray[np.uint8]:
        """A store that has not reported a rate has had few checkouts, so it gets the lower quartile."""
        classes = np.maximum(self._reports & ~np.uint8(SETTLED_FLAG), 1) - 1
        if not len(known := np.sort(classes[classes > 0])):
            return np.ones(len(classes), np.uint8)
        max_class = int(known[len(known) // 2]) + MAX_CLASSES_ABOVE_MEDIAN
        return np.asarray(np.where(classes > 0, np.minimum(classes, max_class), known[len(known) // 4]), np.uint8)

    def limit_stores(
        self, tranche: _DueTranche, indexes: IndexArray, rate_classes: NDArray[np.uint8]
    ) -> tuple[IndexArray, float]:
        """Return those of `indexes` that share a small redemption cap, and their highest rank."""
        offer, has_rates = tranche.offer, bool((rate_classes > 1).any())
        min_quota = schedule.compute_min_quota(
            has_print_cap=offer.print_cap is not None,
            window_s=offer.outcome_window_s,
            life_s=tranche.life_s,
            checkouts_per_day=WEIGHTS[rate_classes[indexes]].mean() if has_rates else math.inf,
        )
        ranks = schedule.compute_ranks(np.array([offer.number], np.uint64), indexes.astype(np.uint64))
        max_rank = schedule.find_max_rank(ranks, offer.redemption_cap or 0, min_quota)
        return indexes[ranks <= max_rank], max_rank

    def _get_mask(self, name: str, *, is_tag: bool) -> BoolArray:
        if (mask := self._masks.get((is_tag, name))) is None:
            mask = self._masks[is_tag, name] = np.zeros(len(self._reports), bool)
            mask[(self._indexes_by_tag if is_tag else self._indexes_by_segment)[name]] = True
        return mask


def _build_round(stores: _StoreTable, due: list[_DueTranche], epoch: int, number: int) -> Generator[None, None, Round]:
    """The tranches that do not fit stay due."""
    rate_classes, rows = stores.compute_rate_classes(), []
    mask_indexes: dict[bytes, int] = {}
    for tranche in due:
        yield None
        if not (is_selected := stores.select_stores(tranche)).any():
            continue
        if (mask := pack_mask(is_selected)) not in mask_indexes and len(mask_indexes) * len(
            mask
        ) > MAX_ROUND_MASK_BYTES:
            continue
        digest = hashlib.blake2b(f"{epoch}/{number}/{tranche.offer.offer_id}".encode(), digest_size=8).digest()
        seed = int.from_bytes(digest)
        indexes, max_rank = stores.limit_stores(tranche, np.flatnonzero(is_selected), rate_classes)
        offsets = schedule.compute_offsets(np.array([seed], np.uint64), indexes.astype(np.uint64))
        weights = WEIGHTS[rate_classes[indexes]]
        scales, counts = zip(
            *(schedule.apportion_tranche(count, weights, offsets) if count else (0.0, 0) for count in tranche.counts),
            strict=True,
        )
        if any(counts):
            mask_index, is_open = (
                mask_indexes.setdefault(mask, len(mask_indexes)),
                stores.includes_unclaimed(is_selected),
            )
            rows.append((tranche.offer.number, mask_index, tranche.percent, is_open, seed, scales, counts, max_rank))
        if len(rows) == MAX_ROUND_TRANCHE_COUNT:
            break
    return Round(number, rate_classes.tobytes(), tuple(mask_indexes), np.array(rows, TRANCHE_ROW).tobytes())


def _plan_reclaim(state: CoordinatorState, old: Round) -> Iterator[ReclaimQuotas | None]:
    """No view has carried the quota of a store without a claim, so taking it back reveals no use."""
    epoch, store_count, counts = state.version.epoch, len(old.rate_classes), []
    is_unclaimed = state.quotas.list_reports(store_count) == 0
    weights = WEIGHTS[np.frombuffer(old.rate_classes, np.uint8)]
    for row in old.rows:
        yield None
        indexes = np.flatnonzero(is_unclaimed & unpack_mask(old.masks[row["mask_index"]], store_count))
        ranks = schedule.compute_ranks(np.array([row["offer_number"]]), indexes.astype(np.uint64))
        indexes = indexes[ranks <= row["max_rank"]]
        offsets = schedule.compute_offsets(np.array([row["seed"]]), indexes.astype(np.uint64))
        prints, redemptions = schedule.compute_quotas(row["scales"][:, None], weights[indexes], offsets).sum(axis=1)
        counts.append((int(prints), int(redemptions)))
    yield ReclaimQuotas(epoch, old.number, pack_mask(is_unclaimed), counts)
