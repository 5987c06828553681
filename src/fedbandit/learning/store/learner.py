"""One store's personalized learner.

A decision or a redemption touches one offer's counters. Everything that involves all offers happens in `advance`.
A decision without a redemption is censored evidence, so the learner needs no report of "not redeemed".

Invariant: when a refresh runs, and which operations it executes, depend on no outcome and on no eligibility.
"""

import math
from dataclasses import replace
from typing import NamedTuple, Self

import msgspec
import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import migration, posterior
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.ranking import Ranking
from fedbandit.learning.view import delay
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import HOUR_S
from fedbandit.protocol.errors import ProtocolError

STATE_FORMAT_VERSION = 5
MIN_RELATIVE_VALUE = 1e-4
"""The posterior sees at least this share of the highest value, which keeps its logarithms and quotients finite."""
RETIRED_OFFER_COUNT = 1000
"""At least this many of the offers that last left the catalogue keep their evidence. Each adds time to a refresh."""
_NO_OFFER_NUMBER = -1
_MIN_DOWNTIME_S = HOUR_S  # A smaller step is a correction of the clock.
_TIME_ENTRIES = [layout.REFRESH_TIME_S, *range(layout.BUCKET_START_S, layout.BUCKET_CHECKOUT_COUNT)]


class _Downtime(NamedTuple):
    """The last time that the clock of decisions has missed. `end_s` is on that clock."""

    end_s: float = 0.0
    duration_s: float = 0.0

    def get_middle_s(self, clock_offset_s: float) -> float:
        """Return a campaign time that separates the times before it from those after it."""
        return self.end_s + clock_offset_s - self.duration_s / 2


class _StoredState(msgspec.Struct, array_like=True):
    format_version: int
    offer_ids: list[str]
    table: bytes
    store: bytes
    delay_histograms: bytes = b""
    """Only format 4 has them."""
    clock_offset_s: float | None = None
    downtime: _Downtime = _Downtime()


class _OfferGroup(NamedTuple):
    """Columns that are refreshed together, and the arguments of `refresh_posterior` that describe them."""

    columns: IntArray
    prior: FloatArray
    scalars: FloatArray
    values: FloatArray
    end_s: FloatArray


class StoreLearner:
    """Ranks offers from the view's prior and all of the store's own redemptions. Not thread-safe.

    `now_s` is campaign time. An offer ID that is not in `offer_ids` is ignored by every method.

    >>> learner = StoreLearner(now_s=0.0)
    >>> learner.set_offers(Catalogue((Offer("coffee", 0), Offer("tea", 1))), model=None, now_s=0.0)
    >>> for second in range(500):
    ...     learner.advance(float(second))
    ...     offer_id = learner.ranking.leader_id
    ...     learner.add_checkout(offer_id)
    ...     if offer_id == "tea" and second % 4 == 0:
    ...         learner.add_redemption(offer_id, decision_s=float(second), delay_bin=0)
    >>> learner.ranking.sort_offers()
    ['tea', 'coffee']

    Attributes:
        ranking: Selects offers. Its `add_decision` registers a decision of a terminal or of an earlier process, which
            is no checkout and makes no refresh due.
        prior_values: By active offer, the expected value under the view alone, which is public.
    """

    def __init__(self, now_s: float) -> None:
        self._store, self._table = layout.create_store_vector(now_s), layout.create_offer_table(0)
        self._clock_offset_s: float | None = None
        self._downtime = _Downtime()
        self._new_checkout_count = 0
        self._last_bucket_start_s = now_s
        self._groups: list[_OfferGroup] = []
        self._active_values = np.zeros(0)
        self._has_new_offers = False
        self.ranking = Ranking([], self._table, self._active_values)
        self.prior_values: dict[str, float] = {}

    @property
    def offer_ids(self) -> list[str]:
        """The catalogue's offers, then the retired ones, latest first. It depends only on the catalogues so far."""
        return list(self.ranking.columns)

    @property
    def rates(self) -> dict[str, float]:
        """The posterior mean of each offer's redemption rate at the last refresh, without its cycle."""
        return dict(zip(self.ranking.columns, self._table[layout.RATE].tolist(), strict=True))

    def set_clock_offset(self, offset_s: float, downtime_end_s: float | None = None) -> None:
        """Set campaign time minus the clock of `decision_s`. Evidence keeps its age when that corrects a clock.

        With `downtime_end_s`, on that clock, a larger offset is time that it has missed, so evidence keeps its date.
        """
        if self._clock_offset_s is not None and (step_s := offset_s - self._clock_offset_s):
            if downtime_end_s is not None and step_s >= _MIN_DOWNTIME_S:
                self._downtime = _Downtime(downtime_end_s, step_s)
            else:
                # A step back first undoes the downtime, which a wrong wall clock may have shown.
                undone_s = min(-step_s, self._downtime.duration_s) if step_s <= -_MIN_DOWNTIME_S else 0.0
                is_earlier = self._store[_TIME_ENTRIES] < self._downtime.get_middle_s(self._clock_offset_s)
                self._store[_TIME_ENTRIES] += step_s + undone_s * is_earlier
                self._downtime = _Downtime(self._downtime.end_s, self._downtime.duration_s - undone_s)
        self._clock_offset_s = offset_s
        self._update_last_bucket_start()

    def set_offers(self, catalogue: Catalogue, model: SegmentModel | None, now_s: float) -> None:
        """Replace the offers and their prior, and call `advance` before selecting one.

        Call it again when an offer starts or ends. An absent offer is treated as paused, and keeps its evidence.
        """
        catalogue = self._add_retired_offers(catalogue)
        offers, old_columns = catalogue.offers, self.ranking.columns
        self._copy_counts()
        kept = {new: old_columns[each.offer_id] for new, each in enumerate(offers) if each.offer_id in old_columns}
        table = layout.create_offer_table(len(offers))
        table[:, list(kept)] = self._table[:, list(kept.values())]
        table[layout.LOG_VALUE] = np.log([offer.value for offer in offers])
        self._table = table

        is_active = np.array([offer.is_active(now_s) for offer in offers], bool)
        self._active_values = is_active * np.array([offer.value for offer in offers], float)
        self._groups = [
            self._create_group(np.flatnonzero(mask), catalogue, model, now_s)
            for mask in (~is_active, is_active)
            if mask.any()
        ]
        windows_s = np.array([offer.outcome_window_s for offer in offers], float)
        for group in self._groups:
            layout.set_windows(table, group.columns, windows_s[group.columns])
        self.prior_values = {}
        if is_active.any():
            group = self._groups[-1]
            rates = group.prior[layout.PRIOR_RATE] * (1 - group.prior[layout.PRIOR_ZERO_PROBABILITY])
            active_ids = [offers[column].offer_id for column in group.columns.tolist()]
            self.prior_values = dict(zip(active_ids, (rates * group.values).tolist(), strict=True))
        self.ranking = Ranking([offer.offer_id for offer in offers], table, np.zeros(len(offers)))
        self._has_new_offers = True

    def add_checkout(self, offer_id: str | None) -> None:
        """Register a checkout, and its private or shared decision if it has one."""
        self._new_checkout_count += 1
        if offer_id is not None:
            self.ranking.add_decision(offer_id)

    def remove_decision(self, offer_id: str, decision_s: float) -> None:
        """Forget a decision that was never served. Its checkout still counts."""
        if (column := self.ranking.columns.get(offer_id)) is None:
            return
        if decision_s >= self._last_bucket_start_s:
            self.ranking.remove_decision(column)
        else:
            layout.remove_decision(self._table, self._store, column, self._get_campaign_s(decision_s))

    def add_redemption(self, offer_id: str, decision_s: float, delay_bin: int | None) -> None:
        """`delay_bin` is the bin of `view.delay` that holds the time from the decision to this report, if known."""
        if (column := self.ranking.columns.get(offer_id)) is None:
            return
        if delay_bin is not None:
            self._table[layout.REPORT_COUNT + delay_bin, column] += 1.0
        if decision_s >= self._last_bucket_start_s:
            self.ranking.add_redemption(column)
        else:
            campaign_s = np.array([self._get_campaign_s(decision_s)])
            layout.add_redemptions(self._table[None], self._store[None], np.array([0]), np.array([column]), campaign_s)

    def advance(self, now_s: float) -> None:
        """Refresh the posterior if that is due. Call it about once a second."""
        self._store[layout.NEW_CHECKOUT_COUNT] = self._new_checkout_count
        if not (self._has_new_offers or posterior.is_refresh_due(self._store, now_s)):
            return
        self._copy_counts()
        table, old_store = self._table, self._store
        for columns, *arguments in self._groups:  # Equal store vectors make the groups merge the same buckets.
            self._store, group_table = old_store.copy(), table.take(columns, axis=1)
            scratch = np.zeros((posterior.SCRATCH_ROW_COUNT, len(columns)))
            posterior.refresh_posterior(group_table, self._store, *arguments, scratch, now_s, constants.STORE)  # type: ignore[call-arg, arg-type]
            table[:, columns] = group_table
        if not self._groups:
            posterior.record_refresh(self._store, now_s)
        self._new_checkout_count, self._has_new_offers = 0, False
        self._update_last_bucket_start()
        self.ranking = Ranking(self.offer_ids, table, self._active_values)

    def dump(self) -> bytes:
        """Return the evidence, in a size that depends only on the offer IDs. The prior is not included."""
        self._copy_counts()
        table, store = self._table.astype("<f4").tobytes(), self._store.astype("<f8").tobytes()
        return msgspec.msgpack.encode(
            _StoredState(STATE_FORMAT_VERSION, self.offer_ids, table, store, b"", self._clock_offset_s, self._downtime)
        )

    @classmethod
    def load(cls, data: bytes) -> Self:
        """Restore a `dump`. The learner selects offers after `set_offers` and `advance`."""
        try:
            state = msgspec.msgpack.decode(data, type=_StoredState)
            offer_count = len(state.offer_ids)
            if len(set(state.offer_ids)) != offer_count:
                raise ValueError("an offer ID is repeated")
            if state.format_version == STATE_FORMAT_VERSION:
                table = _decode_array(state.table, "<f4", layout.OFFER_ROW_COUNT, offer_count)
                store = _decode_array(state.store, "<f8", layout.STORE_ENTRY_COUNT)
            elif state.format_version == migration.HISTOGRAM_FORMAT_VERSION:
                store = _decode_array(state.store, "<f8", layout.STORE_ENTRY_COUNT)
                table = migration.migrate_histograms(
                    _decode_array(state.table, "<f4", layout.REPORT_COUNT, offer_count),
                    _decode_array(state.delay_histograms, "<f4", delay.BIN_COUNT, offer_count),
                )
            elif state.format_version == migration.RELEASED_FORMAT_VERSION:
                table, store = migration.migrate_state(
                    _decode_array(state.table, "<f4", migration.RELEASED_ROW_COUNT, offer_count),
                    _decode_array(state.store, "<f8", migration.RELEASED_ENTRY_COUNT),
                )
            else:
                raise ValueError(f"format version is {state.format_version}, expected {STATE_FORMAT_VERSION}")
        except (msgspec.DecodeError, ValueError) as error:
            raise ProtocolError(f"invalid learner state: {error}") from error
        learner = cls(0.0)
        learner._table, learner._store = table, store
        learner._clock_offset_s, learner._downtime = state.clock_offset_s, state.downtime
        learner._new_checkout_count = int(store[layout.NEW_CHECKOUT_COUNT])
        learner._update_last_bucket_start()
        learner.ranking = Ranking(state.offer_ids, table, np.zeros(offer_count))
        return learner

    def _add_retired_offers(self, catalogue: Catalogue) -> Catalogue:
        """Only new offers displace retired ones, so retiring any number of offers at once loses no evidence."""
        current_ids, old_ids = {offer.offer_id for offer in catalogue.offers}, self.offer_ids
        values, windows_s = np.exp(self._table[layout.LOG_VALUE]).tolist(), self._table[layout.WINDOW_S].tolist()
        retired = [
            Offer(offer_id, _NO_OFFER_NUMBER, value=value, outcome_window_s=window_s, is_paused=True)
            for offer_id, value, window_s in zip(old_ids, values, windows_s, strict=True)
            if offer_id not in current_ids
        ]
        kept_count = max(RETIRED_OFFER_COUNT, len(old_ids) - len(current_ids))
        return msgspec.structs.replace(catalogue, offers=(*catalogue.offers, *retired[:kept_count]))

    def _create_group(
        self, columns: IntArray, catalogue: Catalogue, model: SegmentModel | None, now_s: float
    ) -> _OfferGroup:
        offers = [catalogue.offers[column] for column in columns.tolist()]
        values = np.array([offer.value for offer in offers], float)
        values = np.maximum(values / values.max(), MIN_RELATIVE_VALUE)
        prior_rates = np.array([offer.prior_rate or np.nan for offer in offers], float)
        known_since_s = max(self._store[layout.BUCKET_START_S], *(offer.start_s for offer in offers))
        prior = create_default_prior(values, prior_rates, min(known_since_s, now_s))
        error_probability = constants.PRIOR_RATE_ERROR_PROBABILITY * np.isfinite(prior_rates)
        prior = replace(prior, outlier_probability=prior.outlier_probability + error_probability)
        if model is not None:
            prior = model.get_prior(np.array([offer.number for offer in offers], np.int64), prior)
        campaign_end_s = catalogue.campaign_end_s or math.inf
        horizon_end_s = campaign_end_s if campaign_end_s > now_s else math.inf
        end_s = np.array([min(offer.end_s or math.inf, horizon_end_s) for offer in offers])
        return _OfferGroup(columns, *layout.pack_prior(prior, values), values, end_s)

    def _update_last_bucket_start(self) -> None:
        start_s = float(self._store[layout.BUCKET_START_S + layout.BUCKET_COUNT - 1])
        offset_s, downtime = self._clock_offset_s or 0.0, self._downtime
        self._last_bucket_start_s = (
            start_s - offset_s + downtime.duration_s * (start_s < downtime.get_middle_s(offset_s))
        )

    def _get_campaign_s(self, decision_s: float) -> float:
        missed_s = self._downtime.duration_s * (decision_s < self._downtime.end_s)
        return decision_s + (self._clock_offset_s or 0.0) - missed_s

    def _copy_counts(self) -> None:
        self._store[layout.NEW_CHECKOUT_COUNT] = self._new_checkout_count
        self.ranking.copy_counts(self._table)


def _decode_array(data: bytes, dtype: str, *shape: int) -> FloatArray:
    array: FloatArray = np.frombuffer(data, dtype).reshape(shape).astype(float)
    if not np.isfinite(array).all():
        raise ValueError("a value is not finite")
    return array
