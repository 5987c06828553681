"""One store's personalized learner.

A decision or an outcome updates one offer's index in Python floats. Everything that involves all offers happens
in `advance` and `set_offers`.
"""

import math
from collections.abc import Collection, Sequence
from typing import Self

import msgspec
import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.index import DEFAULT_TUNING, compute_index
from fedbandit.learning.posterior import get_checkouts_per_s, is_refresh_due, refresh_posterior
from fedbandit.learning.prior import DAY_S, Prior, create_default_prior
from fedbandit.protocol.errors import ProtocolError

STATE_FORMAT_VERSION = 1
INACTIVE = -math.inf


class Offer(msgspec.Struct, frozen=True):
    """An offer that can be shown in [start_s, end_s), and whose outcomes take about `outcome_delay_s`."""

    offer_id: str
    value: float = 1.0
    start_s: float = -math.inf
    end_s: float = math.inf
    outcome_delay_s: float = 0.0


class _StoredState(msgspec.Struct, array_like=True):
    format_version: int
    offer_ids: list[str]
    table: bytes
    store: bytes


class StoreLearner:
    """Ranks offers from the view's prior and all of the store's own outcomes. Not thread-safe.

    An offer ID that `set_offers` did not name is ignored by every method.

    >>> learner = StoreLearner(now_s=0.0)
    >>> learner.set_offers([Offer("coffee"), Offer("tea")], now_s=0.0)
    >>> for second in range(500):
    ...     offer_id = learner.select_offer()
    ...     learner.add_decision(offer_id)
    ...     learner.add_outcome(offer_id, redeemed=offer_id == "tea" and second % 4 == 0)
    ...     learner.advance(float(second))
    >>> learner.get_ranking()
    ['tea', 'coffee']
    """

    def __init__(self, now_s: float) -> None:
        self._store = layout.create_store_vector(now_s)
        self._table = layout.create_offer_table(0)
        self._prior = layout.pack_prior(create_default_prior(0, now_s))
        self._offer_ids: list[str] = []
        self._columns: dict[str, int] = {}
        self._values = self._start_s = self._end_s = self._learning_end_s = np.zeros(0)
        self._next_change_s = math.inf
        self._new_decision_count = 0
        # Per column: [new redeemed, new exposure, pending, successes, trials, horizon, value or 0 if inactive].
        self._counters: list[list[float]] = []
        self._indexes: list[float] = []
        self._leader = 0
        self._leader_id: str | None = None
        self._runner_up_bound = INACTIVE  # At least the highest index other than the leader's.

    @property
    def checkouts_per_day(self) -> float:
        """The recent checkout rate, as of the last refresh."""
        return DAY_S * get_checkouts_per_s(self._store)

    def set_offers(
        self, offers: Sequence[Offer], now_s: float, prior: Prior | None = None, campaign_end_s: float = math.inf
    ) -> None:
        """Replace the offers and their `prior`, whose arrays follow `offers`. Evidence on absent offers is dropped.

        Exploration is planned up to `campaign_end_s`, unless that is before `now_s`.
        """
        packed_prior = layout.pack_prior(prior or create_default_prior(len(offers), now_s))
        columns = {offer.offer_id: column for column, offer in enumerate(offers)}
        if not len(offers) == len(columns) == packed_prior.shape[1]:
            raise ValueError(
                f"{len(offers)} offers have {len(columns)} distinct IDs and a prior for {packed_prior.shape[1]}"
            )
        self._flush_counters()
        table = layout.create_offer_table(len(offers))
        kept_ids = [offer_id for offer_id in columns if offer_id in self._columns]
        table[:, [columns[each] for each in kept_ids]] = self._table[:, [self._columns[each] for each in kept_ids]]
        self._table, self._prior, self._columns, self._offer_ids = table, packed_prior, columns, list(columns)
        self._values = np.array([offer.value for offer in offers], dtype=float)
        self._start_s = np.array([offer.start_s for offer in offers], dtype=float)
        self._end_s = np.array([offer.end_s for offer in offers], dtype=float)
        planning_end_s = np.minimum(self._end_s, campaign_end_s if campaign_end_s > now_s else math.inf)
        self._learning_end_s = planning_end_s - [offer.outcome_delay_s for offer in offers]
        self._refresh(now_s)

    def select_offer(self, eligible_offer_ids: Collection[str] | None = None) -> str | None:
        """Return the active, eligible offer with the highest index, or None if there is none. Changes nothing."""
        if eligible_offer_ids is None or self._leader_id in eligible_offer_ids:
            return self._leader_id
        best_id, best_index = None, INACTIVE
        columns, indexes = self._columns, self._indexes
        for offer_id in eligible_offer_ids:
            column = columns.get(offer_id)
            if column is not None and indexes[column] > best_index:
                best_id, best_index = offer_id, indexes[column]
        return best_id

    def get_ranking(self) -> list[str]:
        """Return the active offers, highest index first."""
        columns = sorted(range(len(self._indexes)), key=self._indexes.__getitem__, reverse=True)
        return [self._offer_ids[column] for column in columns if self._indexes[column] != INACTIVE]

    def add_decision(self, offer_id: str) -> None:
        """Register a private or shared decision whose outcome is pending."""
        self._new_decision_count += 1
        self._update_offer(offer_id, 0.0, 0.0, 1.0)

    def add_outcome(self, offer_id: str, redeemed: bool) -> None:
        """Resolve one pending decision."""
        self._update_offer(offer_id, 1.0 if redeemed else 0.0, 1.0, -1.0)

    def add_late_redemption(self, offer_id: str) -> None:
        """Turn a decision that `add_outcome` counted as not redeemed into a redeemed one."""
        self._update_offer(offer_id, 1.0, 0.0, 0.0)

    def advance(self, now_s: float) -> None:
        """Apply drift, the horizon and offer start and end times. Call it about once a second."""
        self._store[layout.NEW_DECISION_COUNT] = self._new_decision_count
        is_same_catalogue = self._store[layout.REFRESH_TIME_S] <= now_s < self._next_change_s
        if not is_same_catalogue or is_refresh_due(self._store, now_s):
            self._flush_counters()
            self._refresh(now_s)

    def dump(self) -> bytes:
        """Return the evidence and the pending counts. Offers and the prior are not included."""
        self._flush_counters()
        table, store = self._table.astype("<f4").tobytes(), self._store.astype("<f8").tobytes()
        return msgspec.msgpack.encode(_StoredState(STATE_FORMAT_VERSION, self._offer_ids, table, store))

    @classmethod
    def load(cls, data: bytes) -> Self:
        """Restore a `dump`. The learner takes outcomes at once, and selects offers after `set_offers`."""
        try:
            state = msgspec.msgpack.decode(data, type=_StoredState)
            if state.format_version != STATE_FORMAT_VERSION:
                raise ValueError(f"format version is {state.format_version}, expected {STATE_FORMAT_VERSION}")
            table = np.frombuffer(state.table, "<f4").reshape(layout.OFFER_ROW_COUNT, len(state.offer_ids))
            store = np.frombuffer(state.store, "<f8").reshape(layout.STORE_ENTRY_COUNT)
            if not (np.isfinite(table).all() and np.isfinite(store).all()):
                raise ValueError("a value is not finite")
        except (msgspec.DecodeError, ValueError) as error:
            raise ProtocolError(f"invalid learner state: {error}") from error
        learner = cls(0.0)
        learner._table, learner._store = table.astype(float), store.astype(float)
        learner._new_decision_count = int(store[layout.NEW_DECISION_COUNT])
        learner._offer_ids = state.offer_ids
        learner._columns = {offer_id: column for column, offer_id in enumerate(state.offer_ids)}
        learner._fill_counters(np.zeros(len(state.offer_ids)))
        return learner

    def _update_offer(self, offer_id: str, redeemed: float, exposure: float, pending: float) -> None:
        column = self._columns.get(offer_id)
        if column is None:
            return
        counters = self._counters[column]
        new_redeemed, new_exposure, pending_count, successes, trials, horizon, value = counters
        counters[0] = new_redeemed = new_redeemed + redeemed
        counters[1] = new_exposure = new_exposure + exposure
        pending_count += pending
        counters[2] = pending_count = pending_count if pending_count > 0.0 else 0.0
        if not value:
            return
        self._indexes[column] = index = value * compute_index(
            successes + new_redeemed, trials + new_exposure, pending_count, horizon, DEFAULT_TUNING
        )
        if (index <= self._runner_up_bound) if column == self._leader else (index > self._runner_up_bound):
            self._find_leader()

    def _find_leader(self) -> None:
        indexes = self._indexes
        best_index = max(indexes, default=INACTIVE)
        if best_index == INACTIVE:
            self._leader_id = None
            return
        self._leader = leader = indexes.index(best_index)
        self._leader_id = self._offer_ids[leader]
        indexes[leader] = INACTIVE
        self._runner_up_bound = max(indexes)
        indexes[leader] = best_index

    def _flush_counters(self) -> None:
        """Copy what the decision path has changed into the arrays."""
        self._store[layout.NEW_DECISION_COUNT] = self._new_decision_count
        for position, row in enumerate((layout.NEW_REDEEMED, layout.NEW_EXPOSURE, layout.PENDING)):
            self._table[row] = [counters[position] for counters in self._counters]

    def _fill_counters(self, active_values: np.ndarray) -> None:
        rows = [
            layout.NEW_REDEEMED,
            layout.NEW_EXPOSURE,
            layout.PENDING,
            layout.SUCCESSES,
            layout.TRIALS,
            layout.HORIZON,
        ]
        self._counters = np.vstack([self._table[rows], active_values]).T.tolist()
        self._indexes = [INACTIVE] * len(active_values)

    def _refresh(self, now_s: float) -> None:
        table = self._table
        if len(self._values) != table.shape[1]:
            return  # Loaded, and `set_offers` has not been called.
        if self._offer_ids:
            refresh_posterior(table, self._store, self._prior, self._learning_end_s, now_s, DEFAULT_TUNING)
        self._new_decision_count = 0
        is_active = (self._start_s <= now_s) & (now_s < self._end_s)
        self._fill_counters(self._values * is_active)
        bounds = compute_index(
            table[layout.SUCCESSES], table[layout.TRIALS], table[layout.PENDING], table[layout.HORIZON], DEFAULT_TUNING
        )
        self._indexes = np.where(is_active, self._values * bounds, INACTIVE).tolist()
        self._find_leader()
        changes_s = np.concatenate([self._start_s, self._end_s])
        self._next_change_s = float(changes_s[changes_s > now_s].min(initial=math.inf))
