"""One store's personalized learner.

A decision or an outcome touches one offer's counters. Everything that involves all offers happens in `advance`,
`set_offers` and `add_outcome_counts`.

Invariant: when a refresh runs, and which operations it executes, depend on no outcome and on no eligibility.
"""

import math
from collections.abc import Collection, Sequence
from typing import Self

import msgspec
import numpy as np

from fedbandit.learning import store_state as layout
from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.index import DEFAULT_TUNING, compute_index
from fedbandit.learning.posterior import get_checkouts_per_s, is_refresh_due, record_refresh, refresh_posterior
from fedbandit.learning.prior import Prior, create_default_prior
from fedbandit.learning.ranking import INACTIVE, OfferCounters, Ranking
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import ProtocolError

STATE_FORMAT_VERSION = 3
_TUNING = DEFAULT_TUNING._replace(is_constant_time=True)
_COUNTER_ROWS = (
    layout.NEW_REDEEMED,
    layout.NEW_EXPOSURE,
    layout.PENDING,
    layout.SUCCESSES,
    layout.TRIALS,
    layout.HORIZON,
)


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
        self._prior = layout.pack_prior(create_default_prior(np.zeros(0), now_s))
        self._values = self._start_s = self._end_s = self._learning_end_s = np.zeros(0)
        self._is_active = np.zeros(0, dtype=bool)
        self._catalogue_span_s = (-math.inf, math.inf)  # The active offers stay the same within this span.
        self._new_decision_count = self._new_checkout_count = 0
        self._schedule = layout.create_store_vector(now_s)
        """Like `_store`, but it counts checkouts, which are public, instead of decisions. It is not saved."""
        self._counters: dict[str, OfferCounters] = {}
        self._ranking = Ranking({}, np.zeros(0))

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
        values = np.array([offer.value for offer in offers], dtype=float)
        packed_prior = layout.pack_prior(prior or create_default_prior(values, now_s))
        offer_ids = list(dict.fromkeys(offer.offer_id for offer in offers))
        if not len(offers) == len(offer_ids) == packed_prior.shape[1]:
            raise ValueError(
                f"{len(offers)} offers have {len(offer_ids)} distinct IDs and a prior for {packed_prior.shape[1]}"
            )
        self._flush_counters()
        table = layout.create_offer_table(len(offers))
        kept = {new: self._counters[each].column for new, each in enumerate(offer_ids) if each in self._counters}
        table[:, list(kept)] = self._table[:, list(kept.values())]
        self._table, self._prior = table, packed_prior
        self._values = values
        self._start_s = np.array([offer.start_s for offer in offers], dtype=float)
        self._end_s = np.array([offer.end_s for offer in offers], dtype=float)
        planning_end_s = np.minimum(self._end_s, campaign_end_s if campaign_end_s > now_s else math.inf)
        self._learning_end_s = planning_end_s - [offer.outcome_delay_s for offer in offers]
        self._refresh(offer_ids, now_s)

    def select_offer(self, eligible_offer_ids: Collection[str] | None = None) -> str | None:
        """Return the active, eligible offer with the highest index, or None if there is none. Changes nothing."""
        if eligible_offer_ids is None:
            return self._ranking.leader_id
        return self._ranking.select_best_offer(eligible_offer_ids)

    def get_ranking(self) -> list[str]:
        """Return the active offers, highest index first."""
        return self._ranking.sort_offers()

    def add_decision(self, offer_id: str) -> None:
        """Register a checkout, and its private or shared decision, whose outcome is pending."""
        self._new_checkout_count += 1
        self.add_past_decision(offer_id)

    def add_checkout_without_offer(self) -> None:
        self._new_checkout_count += 1

    def add_past_decision(self, offer_id: str) -> None:
        """Register a pending decision that a terminal or an earlier process made. It makes no refresh due."""
        self._new_decision_count += 1
        counters = self._counters.get(offer_id)
        if counters is not None:
            counters.pending_count += 1.0
            counters.slack -= 1.0
            if counters.slack < 0.0:
                self._ranking.update_offer(counters)

    def add_outcome(self, offer_id: str, redeemed: bool) -> None:
        """Resolve one pending decision."""
        counters = self._counters.get(offer_id)
        if counters is not None:
            counters.new_exposure += 1.0
            if redeemed:
                counters.new_redeemed += 1.0
            if counters.pending_count > 0.0:
                counters.pending_count -= 1.0
            counters.slack -= 1.0
            if counters.slack < 0.0:
                self._ranking.update_offer(counters)

    def add_late_redemption(self, offer_id: str) -> None:
        """Turn a decision that `add_outcome` counted as not redeemed into a redeemed one."""
        counters = self._counters.get(offer_id)
        if counters is not None:
            counters.new_redeemed += 1.0
            self._ranking.update_offer(counters)

    def add_outcome_counts(self, outcome_counts: FloatArray, redeemed_counts: FloatArray) -> None:
        """Resolve pending decisions, with the same operations for all counts. The arrays follow `set_offers`."""
        self._flush_counters()
        self._table[layout.NEW_EXPOSURE] += outcome_counts
        self._table[layout.NEW_REDEEMED] += redeemed_counts
        self._table[layout.PENDING] = np.maximum(self._table[layout.PENDING] - outcome_counts, 0.0)
        self._rank_offers(list(self._counters))

    def advance(self, now_s: float) -> None:
        """Apply drift, the horizon and offer start and end times. Call it about once a second."""
        self._schedule[layout.NEW_DECISION_COUNT] = self._new_checkout_count
        is_due = self._ranking.leader_id is not None and is_refresh_due(self._schedule, now_s)
        if is_due or not self._catalogue_span_s[0] <= now_s < self._catalogue_span_s[1]:
            self._flush_counters()
            self._refresh(list(self._counters), now_s)

    def dump(self) -> bytes:
        """Return the evidence and the pending counts. Offers and the prior are not included."""
        self._flush_counters()
        table, store = self._table.astype("<f4").tobytes(), self._store.astype("<f8").tobytes()
        return msgspec.msgpack.encode(_StoredState(STATE_FORMAT_VERSION, list(self._counters), table, store))

    @classmethod
    def load(cls, data: bytes) -> Self:
        """Restore a `dump`. The learner takes outcomes at once, and selects offers after `set_offers`."""
        try:
            state = msgspec.msgpack.decode(data, type=_StoredState)
            if state.format_version != STATE_FORMAT_VERSION:
                raise ValueError(f"format version is {state.format_version}, expected {STATE_FORMAT_VERSION}")
            table = np.frombuffer(state.table, "<f4").reshape(layout.OFFER_ROW_COUNT, len(state.offer_ids))
            if len(set(state.offer_ids)) != len(state.offer_ids):
                raise ValueError("an offer ID is repeated")
            store = np.frombuffer(state.store, "<f8").reshape(layout.STORE_ENTRY_COUNT)
            if not (np.isfinite(table).all() and np.isfinite(store).all()):
                raise ValueError("a value is not finite")
        except (msgspec.DecodeError, ValueError) as error:
            raise ProtocolError(f"invalid learner state: {error}") from error
        learner = cls(0.0)
        learner._table, learner._store = table.astype(float), store.astype(float)
        learner._new_decision_count = int(store[layout.NEW_DECISION_COUNT])
        learner._create_counters(state.offer_ids, np.zeros(len(state.offer_ids)))
        return learner

    def _flush_counters(self) -> None:
        """Copy what the decision path has changed into the arrays."""
        all_counters = self._counters.values()
        self._store[layout.NEW_DECISION_COUNT] = self._new_decision_count
        self._table[layout.NEW_REDEEMED] = [counters.new_redeemed for counters in all_counters]
        self._table[layout.NEW_EXPOSURE] = [counters.new_exposure for counters in all_counters]
        self._table[layout.PENDING] = [counters.pending_count for counters in all_counters]

    def _create_counters(self, offer_ids: list[str], active_values: FloatArray) -> None:
        rows = [self._table[row].tolist() for row in _COUNTER_ROWS]
        all_counters = map(OfferCounters, range(len(offer_ids)), *rows, active_values.tolist())
        self._counters = dict(zip(offer_ids, all_counters, strict=True))

    def _rank_offers(self, offer_ids: list[str]) -> None:
        table = self._table.compress(self._is_active, axis=1)
        indexes = np.full(len(offer_ids), INACTIVE)
        indexes[self._is_active] = self._values[self._is_active] * compute_index(
            table[layout.SUCCESSES] + table[layout.NEW_REDEEMED],
            table[layout.TRIALS] + table[layout.NEW_EXPOSURE],
            table[layout.PENDING],
            table[layout.HORIZON],
            _TUNING,
        )
        self._create_counters(offer_ids, self._values * self._is_active)
        self._ranking = Ranking(self._counters, indexes)

    def _refresh(self, offer_ids: list[str], now_s: float) -> None:
        self._is_active = is_active = (self._start_s <= now_s) & (now_s < self._end_s)
        if is_active.any():
            table, prior = self._table.compress(is_active, axis=1), self._prior.compress(is_active, axis=1)
            refresh_posterior(table, self._store, prior, self._learning_end_s[is_active], now_s, _TUNING)
            self._schedule[layout.NEW_DECISION_COUNT] = self._new_checkout_count
            record_refresh(self._schedule, now_s)
            self._table[:, is_active], self._new_decision_count, self._new_checkout_count = table, 0, 0
        self._rank_offers(offer_ids)
        changes_s = np.concatenate([self._start_s, self._end_s])
        self._catalogue_span_s = (now_s, float(changes_s[changes_s > now_s].min(initial=math.inf)))
