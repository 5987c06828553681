"""Computes stores' quotas from the rounds, with a few vector operations for each round that they lack.

The core only selects the inputs. For a block, the ingress worker computes the quotas, which grow with the offers.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedbandit.coordinator.caps.records import MAX_ROUND_AGE_MS, TRANCHE_ROW, QuotaState, Round, compute_row_quotas
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.records import take_records
from fedbandit.learning.arrays import BoolArray, IndexArray, IntArray
from fedbandit.protocol.quotas import QuotaCursor, QuotaGrant
from fedbandit.protocol.view import KnownSections

Claimant = tuple[int, bytes, QuotaCursor]
"""A store's index, the ID of its holder, and its outdated cursor."""


class RoundInputs(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What some stores' quotas in one round depend on."""

    tranches: bytes
    """The round's rows that have any of the stores."""
    totals: bytes
    """`QuotaGrant.end_totals` and `start_totals` by tranche, as far as a grant has them, as int64."""
    rate_classes: bytes
    """By store."""
    memberships: bytes
    """A bool by store and mask. It is false unless the store's holder owns the round, and lacks it."""


class GrantInputs(msgspec.Struct, frozen=True, array_like=True, gc=False):
    cursor: QuotaCursor
    store_indexes: list[int]
    rounds: list[RoundInputs]

    def compute_grants(self) -> list[QuotaGrant]:
        """Return one for each of `store_indexes`."""
        store_indexes, columns = np.array(self.store_indexes), []
        for each in self.rounds:
            rows = np.frombuffer(each.tranches, TRANCHE_ROW)
            memberships = np.frombuffer(each.memberships, bool).reshape(len(store_indexes), -1)
            stores, tranches = np.nonzero(memberships[:, rows["mask_index"]])
            rate_classes = np.frombuffer(each.rate_classes, np.uint8)[stores]
            counts = compute_row_quotas(rows, tranches, store_indexes[stores], rate_classes)
            totals = np.frombuffer(each.totals, np.int64).reshape(-1, len(rows))[:, tranches]
            values = rows["offer_number"][tranches], *counts, rows["percent"][tranches], *totals
            columns.append(
                (stores.searchsorted(np.arange(len(store_indexes) + 1)).tolist(), [x.tolist() for x in values])
            )
        grants = []
        for index in range(len(store_indexes)):
            lists: list[list[int]] = [[] for _ in range(6)]
            for bounds, round_lists in columns:
                start, end = bounds[index : index + 2]
                for joined, added in zip(lists, round_lists, strict=False):
                    joined += added[start:end]
            grants.append(QuotaGrant(self.cursor, *lists))  # type: ignore[arg-type]
        return grants


class _SelectedRound(NamedTuple):
    round: Round
    totals: IntArray
    rate_classes: bytes
    memberships: BoolArray


class GrantSelection:
    """The rounds that some stores lack."""

    def __init__(self, state: CoordinatorState, claimants: Sequence[Claimant]) -> None:
        self._cursor = QuotaCursor(state.version.epoch, state.quotas.released_count)
        self._store_indexes = [each[0] for each in claimants]
        self._rounds: list[_SelectedRound] = []
        indexes = np.array(self._store_indexes)
        for epoch, source in (*state.quotas.earlier_states.items(), (state.version.epoch, state.quotas)):
            for added, is_lacked in _select_rounds(source, epoch, claimants):
                if (totals := _list_totals(state, source, added)) is not None:
                    self._add_round(added, totals, indexes, is_lacked & (indexes < len(added.rate_classes)))

    def extract_inputs(self, start: int, end: int) -> GrantInputs:
        """For a range of the stores."""
        rounds = []
        for added, totals, rate_classes, memberships in self._rounds:
            rows = added.rows
            if (is_used := np.take(memberships[start:end].any(axis=0), rows["mask_index"])).any():
                shared = take_records(rows, is_used).tobytes(), totals[:, is_used].tobytes()
                rounds.append(RoundInputs(*shared, rate_classes[start:end], memberships[start:end].tobytes()))
        return GrantInputs(self._cursor, self._store_indexes[start:end], rounds)

    def _add_round(self, added: Round, totals: IntArray, indexes: IndexArray, is_lacked: BoolArray) -> None:
        if is_lacked.any():
            indexes = indexes * is_lacked
            rate_classes = np.frombuffer(added.rate_classes, np.uint8)[indexes].tobytes()
            memberships = added.find_memberships(indexes) & is_lacked[:, None]
            self._rounds.append(_SelectedRound(added, totals, rate_classes, memberships))


def has_current_quotas(state: CoordinatorState, known: KnownSections) -> bool:
    return known.quota_cursor is None or known.quota_cursor >= (state.version.epoch, state.quotas.released_count)


def find_newer_generation(state: CoordinatorState, store_index: int, holder_id: bytes, generation: int) -> int:
    """Return 0 unless a later state of the same holder has had leases, which that of `generation` cannot know."""
    highest = 0
    for each in (*state.quotas.earlier_states.values(), state.quotas):
        if (logged := each.generations.get(store_index, 0)) > generation > 0 and each.is_holder(store_index, holder_id):
            highest = max(highest, logged)
    return highest


def report_newer_generation(state: CoordinatorState, store_index: int, known: KnownSections) -> QuotaGrant | None:
    if (holder := known.quota_holder) is None or known.quota_cursor is None:
        return None
    generation = find_newer_generation(state, store_index, holder.holder_id, holder.generation)
    return QuotaGrant(known.quota_cursor, generation=generation) if generation else None


def build_quota_grant(state: CoordinatorState, store_index: int, known: KnownSections) -> QuotaGrant | None:
    """Return None unless the request is from the store's holder, and that lacks a round."""
    holder, cursor = known.quota_holder, known.quota_cursor
    if holder is None or cursor is None or has_current_quotas(state, known):
        return None
    if not state.quotas.is_holder(store_index, holder.holder_id):
        return None
    return GrantSelection(state, [(store_index, holder.holder_id, cursor)]).extract_inputs(0, 1).compute_grants()[0]


def _select_rounds(source: QuotaState, epoch: int, claimants: Sequence[Claimant]) -> Iterator[tuple[Round, BoolArray]]:
    """Yield the rounds of `source`, each with the claimants that own it and have not received it."""
    ranges: list[int] = []
    for row, (store_index, holder_id, cursor) in enumerate(claimants):
        if cursor.epoch <= epoch:
            received_count = cursor.round_count if cursor.epoch == epoch else 0
            for start, end in source.list_owned_ranges(store_index, holder_id):
                ranges += row, max(start, received_count), end
    rows, starts, ends = np.array(ranges, np.intp).reshape(-1, 3).T
    min_start = min(ranges[1::3], default=source.released_count)
    for each in source.rounds:
        if min_start < each.number:
            is_lacked = np.zeros(len(claimants), bool)
            is_lacked[rows[(starts < each.number) & (each.number <= ends)]] = True
            yield each, is_lacked


def _list_totals(state: CoordinatorState, source: QuotaState, added: Round) -> IntArray | None:
    """Return `RoundInputs.totals`, or None if the round is no longer served."""
    details, is_earlier, rows = source.round_details.get(added.number), source is not state.quotas, added.rows
    if is_earlier and (details is None or details.time_ms < state.time_ms - MAX_ROUND_AGE_MS):
        return None  # The lost history can have archived its offers, and given them new budgets.
    if state.cluster_version < 6:
        return np.zeros((0, len(rows)), np.int64)
    totals = np.zeros(len(rows), np.int64) if details is None else np.frombuffer(details.print_totals, "<i8")
    if state.recovery is None:  # Only a round of this epoch can repeat a lost one.
        return totals[None]
    return np.stack([totals, totals if is_earlier or details is None else totals - rows["counts"][:, 0]])
