"""One store's personalized learner.

A decision or a redemption touches one offer's counters. Everything that involves all offers happens in `advance`.
A decision without a redemption is censored evidence, so the learner needs no report of "not redeemed".

Invariant: when a refresh runs, and which operations it executes, depend on no outcome, eligibility or match level.
"""

import bisect
import math
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import NamedTuple, Self

import numpy as np

from fedbandit.learning import constants
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import cohorts, parameters, posterior
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.matching import parameters as match_parameters
from fedbandit.learning.store.matching import state as match_layout
from fedbandit.learning.store.matching.ranking import MatchedRanking
from fedbandit.learning.store.matching.refresh import create_initial_lifts, refresh_lifts
from fedbandit.learning.store.matching.state import MatchState
from fedbandit.learning.store.matching.store_lifts import StoreLifts
from fedbandit.learning.store.priors import Offers, StorePriors
from fedbandit.learning.store.saved_state import SavedState, decode_state, encode_state
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT, NO_MATCH_LEVEL

MIN_RELATIVE_VALUE = 1e-4
"""The posterior sees at least this share of the highest value, which keeps its logarithms and quotients finite."""
RETIRED_OFFER_COUNT = 1000
"""At least this many of the offers that last left the catalogue keep their evidence."""
_NEW_ROWS = [layout.EXPOSURE + layout.LAST, layout.REDEEMED + layout.LAST]
_SLOTS = np.zeros(1, np.int64)


class _ActiveOffers(NamedTuple):
    """Their columns, their values, and the arguments of `refresh_posterior` that describe them."""

    columns: IntArray
    values: FloatArray
    priors: StorePriors
    offers: Offers


def compute_relative_values(values: FloatArray) -> FloatArray:
    return np.asarray(np.maximum(values / values.max(), MIN_RELATIVE_VALUE))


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
        ranking: Selects offers.
        prior_values: By active offer, the expected value under the view alone, which is public.
    """

    def __init__(self, now_s: float) -> None:
        self._schedule, self._evidence = layout.create_schedule(1, now_s), layout.create_evidence(1, 0)
        self._clock_offset_s: float | None = None
        self._new_checkout_count = self._checked_count = 0
        self._checked_hour = self._next_check_count = 0.0
        self._checked_s = now_s
        self._active: _ActiveOffers | None = None
        self._has_new_offers = False
        self._rates = np.zeros(0)
        self._lifts = StoreLifts(MatchState.create(1, MATCH_LEVEL_COUNT))
        self._level_lifts: tuple[float, ...] = ()
        self.prior_values: dict[str, float] = {}
        self._reset_ranking([])
        self._update_cohort_starts()

    @property
    def offer_ids(self) -> list[str]:
        """The catalogue's offers, then the retired ones, latest first. It depends only on the catalogues so far."""
        return list(self.ranking.columns)

    @property
    def rates(self) -> dict[str, float]:
        """The posterior mean of each active offer's redemption rate at the last refresh, without its cycle."""
        return dict(zip(self.prior_values, self._rates.tolist(), strict=False))

    def set_clock_offset(self, offset_s: float, downtime_end_s: float | None = None) -> None:
        """Set campaign time minus the clock of `decision_s`. Evidence keeps its age when that corrects a clock.

        With `downtime_end_s`, a larger offset is time that this clock has missed, so evidence gets older.
        """
        if offset_s == self._clock_offset_s:
            return
        self._date_checkouts()
        if self._clock_offset_s is None:
            self._schedule[layout.DECISION_START_S : layout.START_S] -= offset_s
        elif offset_s < self._clock_offset_s:
            cohorts.limit_clock_offset(self._schedule, offset_s)
        elif downtime_end_s is None:
            self._schedule[layout.START_S :] += offset_s - self._clock_offset_s
        self._clock_offset_s, self._checked_s = offset_s, self._schedule[layout.LAST_CHECKOUT_S, 0]
        self._update_cohort_starts()

    def set_offers(self, catalogue: Catalogue, model: SegmentModel | None, now_s: float) -> None:
        """Replace the offers and their prior, and call `advance` before selecting one.

        Call it again when an offer starts or ends. An absent offer is treated as paused, and keeps its evidence.
        """
        self._copy_counts()
        offer_ids, old_columns = self._list_offer_ids(catalogue), self.ranking.columns
        kept = {new: old_columns[offer_id] for new, offer_id in enumerate(offer_ids) if offer_id in old_columns}
        evidence = layout.create_evidence(1, len(offer_ids))
        evidence[..., list(kept)] = self._evidence[..., list(kept.values())]
        old_active_ids, self._level_lifts = self.prior_values, catalogue.level_lifts
        self._evidence, self._active, self.prior_values, self._rates = evidence, None, {}, np.zeros(0)
        if columns := [column for column, offer in enumerate(catalogue.offers) if offer.is_active(now_s)]:
            self._active = active = self._describe_offers(columns, catalogue, model, now_s)
            values = active.priors.rate[0] * (1 - active.priors.zero_probability[0]) * active.offers.values
            self.prior_values = dict(zip(map(offer_ids.__getitem__, columns), values.tolist(), strict=True))
        live_ids = {offer.offer_id for offer in catalogue.offers if offer.end_s is None or offer.end_s > now_s}
        self._lifts.set_offers(
            np.array([old_columns.get(offer_id, -1) for offer_id in offer_ids], np.int64),
            [old_columns[offer_id] for offer_id in old_active_ids if offer_id not in live_ids],
            has_new_offers=not self.prior_values.keys() <= old_active_ids.keys(),
        )
        self._reset_ranking(offer_ids)
        self._has_new_offers = True

    def sample_levels(self, match_levels: Mapping[str, int], eligible_offer_ids: Collection[str] | None) -> None:
        """Call it once for each checkout with levels. The view's rate is a mean over the eligible customers."""
        lifts = self._lifts
        lifts.sample_countdown -= 1
        if not lifts.sample_countdown:
            active_ids = self.prior_values.keys()
            offer_ids = active_ids if eligible_offer_ids is None else active_ids & eligible_offer_ids
            lifts.add_sample(match_levels, offer_ids, self.ranking.columns)

    def add_checkout(self, offer_id: str | None, level: int = NO_MATCH_LEVEL) -> None:
        """Register a checkout, and its private or shared decision if it has one."""
        self._new_checkout_count += 1
        if offer_id is None:
            return
        if level == NO_MATCH_LEVEL:
            self.ranking.add_decision(offer_id)
        elif (column := self.ranking.columns.get(offer_id)) is not None:
            self.ranking.add_exposure(column, self._lifts.add_decision(level, column))

    def add_decision(self, offer_id: str, level: int = NO_MATCH_LEVEL) -> None:
        """Register a decision of a terminal or of an earlier process, which is no checkout and makes no refresh due."""
        self.add_checkout(offer_id, level)
        self._new_checkout_count -= 1

    def remove_decision(self, offer_id: str, decision_s: float, level: int = NO_MATCH_LEVEL) -> None:
        """Forget a decision that was never served. Its checkout still counts."""
        if (column := self.ranking.columns.get(offer_id)) is None:
            return
        lift = 1.0 if level == NO_MATCH_LEVEL else self._lifts.remove_decision(level, column)
        if (cohort := bisect.bisect_right(self._cohort_starts_s, decision_s)) == layout.LAST:
            self.ranking.remove_decision(column, lift)
        else:
            exposure, redeemed = self._evidence[[layout.EXPOSURE + cohort, layout.REDEEMED + cohort], 0, column]
            self._evidence[layout.EXPOSURE + cohort, 0, column] = max(exposure - lift, min(exposure, redeemed))

    def add_redemption(
        self, offer_id: str, decision_s: float, delay_bin: int | None, level: int = NO_MATCH_LEVEL
    ) -> None:
        """`delay_bin` is the bin of `view.delay` that holds the time from the decision to this report, if known."""
        if (column := self.ranking.columns.get(offer_id)) is None:
            return
        if level != NO_MATCH_LEVEL:
            self._lifts.add_redemption(level, column)
        if delay_bin is not None:
            self._evidence[layout.REPORT_COUNT + layout.DELAY_BINS[delay_bin], 0, column] += 1.0
            self._schedule[layout.NEW_REPORT_COUNT, 0] += 1.0
        if (cohort := bisect.bisect_right(self._cohort_starts_s, decision_s)) == layout.LAST:
            self.ranking.add_redemption(column)
        else:
            self._evidence[layout.REDEEMED + cohort, 0, column] += 1.0

    def advance(self, now_s: float) -> None:
        """Refresh the posterior if that is due. Call it about once a second."""
        count, hour = self._new_checkout_count, now_s // HOUR_S
        self._date_checkouts()
        self._checked_s = now_s
        if hour == self._checked_hour and count < self._next_check_count and not self._has_new_offers:
            return
        self._schedule[layout.NEW_CHECKOUT_COUNT], self._checked_hour = count, hour
        has_cycles = self._active is not None and self._active.priors.has_cycles
        if self._has_new_offers or cohorts.is_refresh_due(self._schedule, now_s, has_cycles)[0]:
            self._refresh_posterior(now_s)
        count = self._checked_count = self._new_checkout_count
        self._next_check_count = count + cohorts.count_checkouts_until_refresh(self._schedule)[0]
        if count < cohorts.HOURLY_REFRESH_CHECKOUT_COUNT:
            self._next_check_count = min(self._next_check_count, cohorts.HOURLY_REFRESH_CHECKOUT_COUNT)

    def _date_checkouts(self) -> None:
        """Date new checkouts by the call of `advance` before them, because a downtime may follow them."""
        if self._new_checkout_count == self._checked_count:
            return
        schedule = self._schedule[:, 0]
        if not (self._checked_count or schedule[layout.CHECKOUT_COUNT]):  # The checkout rate counts from here on.
            schedule[layout.OBSERVED_S] = -min(max(self._checked_s - schedule[layout.REFRESH_TIME_S], 0.0), DAY_S)
        schedule[layout.LAST_CHECKOUT_S] = self._checked_s
        self._checked_count = self._new_checkout_count

    def _refresh_posterior(self, now_s: float) -> None:
        self._copy_counts()
        evidence, times_s, active = self._evidence, np.array([now_s]), self._active
        index_table, values = np.zeros((layout.INDEX_ROW_COUNT, evidence.shape[2])), np.zeros(evidence.shape[2])
        factors = np.ones((MATCH_LEVEL_COUNT, evidence.shape[2]))
        if active is None:
            cohorts.end_cohort(self._schedule, times_s)
            cohorts.merge_evidence(evidence, cohorts.merge_times(self._schedule, times_s, np.ones(1), np.ones(1))[0])
        else:
            active_evidence = evidence.take(active.columns, axis=2)
            refresh = posterior.refresh_posterior(
                active_evidence, self._schedule, active.priors, _SLOTS, active.offers, times_s, parameters.STORE
            )
            if self._lifts.is_used or self._level_lifts:
                factors[:, active.columns] = self._refresh_lifts(active, active_evidence, refresh)
            cohorts.merge_evidence(evidence, refresh.merge)
            evidence[layout.REPORT_COUNT :] *= refresh.report_retention
            evidence[..., active.columns], self._rates = active_evidence, refresh.rates[0].astype(float)
            index_table[:, active.columns], values[active.columns] = refresh.index_table[:, 0], active.values
        self._new_checkout_count, self._has_new_offers = 0, False
        self._schedule[layout.DECISION_START_S + layout.LAST] -= self._clock_offset_s or 0.0
        self._update_cohort_starts()
        self.ranking: MatchedRanking = MatchedRanking(self.offer_ids, index_table, values, factors)

    def _refresh_lifts(self, active: _ActiveOffers, evidence: layout.Table, refresh: posterior.Refresh) -> FloatArray:
        state, match = self._lifts.get_state(), match_parameters.MATCHING
        state.totals[match_layout.CHECKOUT_COUNT] += self._new_checkout_count
        active_state = state._replace(cells=state.cells.take(active.columns, axis=-1))
        initial_lifts = create_initial_lifts(self._level_lifts, MATCH_LEVEL_COUNT, match)
        factors = refresh_lifts(active_state, evidence, refresh, active.priors, _SLOTS, initial_lifts, match)
        state.cells[..., active.columns] = active_state.cells
        return np.asarray(factors[0])

    def dump(self) -> bytes:
        """Return the evidence, in a size that depends on no outcome and no level. The prior is not included."""
        self._copy_counts()
        self._date_checkouts()
        self._schedule[layout.NEW_CHECKOUT_COUNT] = self._new_checkout_count
        lifts = self._lifts.get_state() if self._lifts.is_used or self._level_lifts else None
        return encode_state(SavedState(self.offer_ids, self._evidence, self._schedule, self._clock_offset_s, lifts))

    @classmethod
    def load(cls, data: bytes) -> Self:
        """Restore a `dump`. The learner selects offers after `set_offers` and `advance`."""
        learner = cls(0.0)
        offer_ids, learner._evidence, learner._schedule, learner._clock_offset_s, lifts = decode_state(data)
        learner._lifts.set_state(lifts or learner._lifts.get_state().select_columns(np.full(len(offer_ids), -1)))
        learner._new_checkout_count = learner._checked_count = int(learner._schedule[layout.NEW_CHECKOUT_COUNT, 0])
        learner._checked_s = learner._schedule[layout.LAST_CHECKOUT_S, 0]
        learner._update_cohort_starts()
        learner._reset_ranking(offer_ids)
        return learner

    def _list_offer_ids(self, catalogue: Catalogue) -> list[str]:
        """Only new offers displace retired ones, so retiring any number of offers at once loses no evidence."""
        current_ids, old_ids = dict.fromkeys(offer.offer_id for offer in catalogue.offers), self.offer_ids
        retired_ids = [offer_id for offer_id in old_ids if offer_id not in current_ids]
        return [*current_ids, *retired_ids[: max(RETIRED_OFFER_COUNT, len(old_ids) - len(current_ids))]]

    def _describe_offers(
        self, columns: list[int], catalogue: Catalogue, model: SegmentModel | None, now_s: float
    ) -> _ActiveOffers:
        offers = [catalogue.offers[column] for column in columns]
        values = np.array([offer.value for offer in offers], float)
        relative_values = compute_relative_values(values)
        prior_rates = np.array([offer.prior_rate or np.nan for offer in offers], float)
        known_since_s = max(self._schedule[layout.START_S, 0], *(offer.start_s for offer in offers))
        prior = create_default_prior(relative_values, prior_rates, min(known_since_s, now_s))
        error_probability = constants.PRIOR_RATE_ERROR_PROBABILITY * np.isfinite(prior_rates)
        prior = replace(prior, outlier_probability=prior.outlier_probability + error_probability)
        if model is not None:
            prior = model.get_prior(np.array([offer.number for offer in offers], np.int64), prior)
        campaign_end_s = catalogue.campaign_end_s or math.inf
        horizon_end_s = campaign_end_s if campaign_end_s > now_s else math.inf
        end_s = np.array([min(offer.end_s or math.inf, horizon_end_s) for offer in offers])
        facts = Offers.create(relative_values, end_s, np.array([offer.outcome_window_s for offer in offers], float))
        return _ActiveOffers(np.array(columns), values, StorePriors.pack(prior, facts), facts)

    def _reset_ranking(self, offer_ids: list[str]) -> None:
        """Count decisions and redemptions, but select no offer."""
        index_table = np.zeros((layout.INDEX_ROW_COUNT, len(offer_ids)))
        index_table[[layout.NEW_COUNT, layout.NEW_REDEEMED]] = self._evidence[_NEW_ROWS, 0]
        factors = np.ones((MATCH_LEVEL_COUNT, len(offer_ids)))
        self.ranking = MatchedRanking(offer_ids, index_table, np.zeros(len(offer_ids)), factors)

    def _update_cohort_starts(self) -> None:
        self._cohort_starts_s: list[float] = self._schedule[layout.DECISION_START_S + 1 : layout.START_S, 0].tolist()

    def _copy_counts(self) -> None:
        self._evidence[_NEW_ROWS, 0] = self.ranking.list_counts()
