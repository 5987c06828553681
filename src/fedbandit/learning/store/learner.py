"""One store's personalized learner.

A decision or a redemption touches one offer's counters. Everything that involves all offers happens in a refresh.
A decision without a redemption is censored evidence, so the learner needs no report of "not redeemed".

Invariant: when a refresh runs, and which operations it executes, depend on no outcome, eligibility or match level.
"""

import bisect
import math
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from typing import Self

import numpy as np

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.store import cohorts
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.active_offers import ActiveOffers, Selection
from fedbandit.learning.store.matching import state as match_layout
from fedbandit.learning.store.matching.ranking import MatchedRanking
from fedbandit.learning.store.matching.state import MatchState
from fedbandit.learning.store.matching.store_lifts import StoreLifts
from fedbandit.learning.store.paced_ranking import PacedRanking
from fedbandit.learning.store.pacing import Quota
from fedbandit.learning.store.priors import StorePriors
from fedbandit.learning.store.refresh_job import RefreshJob
from fedbandit.learning.store.saved_state import SavedState, decode_state, encode_state
from fedbandit.learning.view.model import SegmentModel
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT, NO_MATCH_LEVEL

RETIRED_OFFER_COUNT = 1000
"""At least this many of the offers that last left the catalogue keep their evidence."""
_NEW_ROWS = [layout.EXPOSURE + layout.LAST, layout.REDEEMED + layout.LAST]


class StoreLearner:
    """Ranks offers from the view's prior and all of the store's own redemptions. Not thread-safe.

    `now_s` is campaign time. An offer ID that is not in `offer_ids` is ignored by every method.

    >>> from fedbandit.protocol.catalogue import Offer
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
        has_ranking: False from a change of the offers until the next refresh. `ranking` selects none meanwhile.
        prior_values: By active offer, the expected value under the view alone, which is public.
    """

    def __init__(self, now_s: float) -> None:
        self._schedule, self._evidence = layout.create_schedule(1, now_s), layout.create_evidence(1, 0)
        self._clock_offset_s: float | None = None
        self._new_checkout_count = self._checked_count = self._job_checkout_count = 0
        self._checked_hour = self._next_check_count = 0.0
        self._checked_s = now_s
        self._selection: Selection | None = None
        self._active: ActiveOffers | None = None
        self._priors: StorePriors | None = None
        self._job: RefreshJob | None = None
        self._has_new_prior = False
        self._rates = np.zeros(0)
        self._lifts = StoreLifts(self._create_lifts(0))
        self._level_lifts: tuple[float, ...] = ()
        self._live_ids: dict[str, None] | None = None
        """The offers that have not ended, paused or not. None after a start, when any offer may have ended since."""
        self.prior_values: dict[str, float] = {}
        self._quotas: dict[str, Quota] = {}
        self._print_counts: dict[str, int] = {}
        self._blocked_ids: set[str] = set()
        self._paced: PacedRanking | None = None
        """`ranking`, if an active offer has a quota."""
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

    def compute_level_values(self, offer_ids: list[str]) -> FloatArray:
        """Return the expected values of these active offers, by offer and level. They explore nothing."""
        columns = [self.ranking.columns[offer_id] for offer_id in offer_ids]
        return (self._lifts.get_lifts()[:, columns] * self.ranking.compute_expected_values()[columns]).T

    def set_clock_offset(self, offset_s: float, downtime_end_s: float | None = None) -> None:
        """Set campaign time minus the clock of `decision_s`. Evidence keeps its age when that corrects a clock.

        With `downtime_end_s`, a larger offset is time that this clock has missed, so evidence gets older.
        """
        if offset_s == self._clock_offset_s:
            return
        self._job = None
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
        """Replace the offers and their prior, which makes a refresh due.

        Call it again when an offer starts or ends. An absent offer is treated as paused, and keeps its evidence.
        """
        selection = Selection.create(catalogue, self._schedule[layout.START_S, 0], now_s)
        if selection != self._selection:
            self._select_offers(selection, now_s)
        self._job, self._has_new_prior, self._priors, self.prior_values = None, True, None, {}
        if (active := self._active) is not None:
            self._priors = priors = active.pack_priors(model)
            values = priors.rate[0] * (1 - priors.zero_probability[0]) * active.facts.values
            self.prior_values = dict(zip(active.offer_ids, values.tolist(), strict=True))

    def _select_offers(self, selection: Selection, now_s: float) -> None:
        catalogue = selection.catalogue
        self._copy_counts()
        offer_ids, old_columns = self._list_offer_ids(catalogue), self.ranking.columns
        kept = {new: old_columns[offer_id] for new, offer_id in enumerate(offer_ids) if offer_id in old_columns}
        evidence = layout.create_evidence(1, len(offer_ids))
        evidence[..., list(kept)] = self._evidence[..., list(kept.values())]
        old_active_ids, self._level_lifts = self.prior_values, catalogue.level_lifts
        self._evidence, self._selection, self._rates = evidence, selection, np.zeros(0)
        self._active = ActiveOffers.create(selection) if selection.columns else None
        old_live_ids = old_columns if self._live_ids is None else self._live_ids
        self._live_ids = dict.fromkeys(each.offer_id for each in catalogue.offers if (each.end_s or math.inf) > now_s)
        self._lifts.set_offers(
            np.array([old_columns.get(offer_id, -1) for offer_id in offer_ids], np.int64),
            [old_columns[offer_id] for offer_id in old_live_ids if offer_id not in self._live_ids],
            has_new_offers=any(offer_ids[column] not in old_active_ids for column in selection.columns),
        )
        self._reset_ranking(offer_ids)

    def set_quotas(self, quotas: Mapping[str, Quota]) -> None:
        """Pace the private decisions of these offers. A change makes a refresh due, and resets `has_ranking`.

        The learner counts prints from `print_count` on, and ignores that field while an offer's quota is unchanged.
        """
        limits = {offer_id: quota._replace(print_count=0) for offer_id, quota in quotas.items()}
        if limits == self._quotas:
            return
        self._print_counts = {
            offer_id: self._print_counts[offer_id] if self._quotas.get(offer_id) == limit else quota.print_count
            for (offer_id, limit), quota in zip(limits.items(), quotas.values(), strict=True)
        }
        self._quotas, self._job, self._has_new_prior = limits, None, True
        self._blocked_ids &= limits.keys()
        self._copy_counts()
        self._reset_ranking(self.offer_ids)

    def count_redemptions(self, offer_ids: Sequence[str]) -> IntArray:
        """Return the redemptions in the evidence, which is 0 for an unknown offer."""
        self._copy_counts()
        counts = np.append(self._evidence[layout.get_cohort_rows(layout.REDEEMED), 0].sum(axis=0, dtype=float), 0.0)
        return np.asarray(np.rint(counts[[self.ranking.columns.get(each, -1) for each in offer_ids]]), np.int64)

    def set_blocked(self, offer_id: str, is_blocked: bool) -> None:
        """Stop or resume the selection of an offer that has a quota."""
        if self._job is not None:
            self._job.calls.append(partial(self.set_blocked, offer_id, is_blocked))
        (self._blocked_ids.add if is_blocked else self._blocked_ids.discard)(offer_id)
        if self._paced is not None and (column := self.ranking.columns.get(offer_id)) is not None:
            self._paced.set_blocked(column, is_blocked)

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
        if self._job is not None:
            self._job.count_checkout()
        if offer_id is not None:
            self.add_decision(offer_id, level)
        if self._paced is not None:
            self._paced.advance_time(self._checked_s)

    def add_decision(self, offer_id: str, level: int = NO_MATCH_LEVEL) -> None:
        """Register a decision of a terminal or of an earlier process, which is no checkout and makes no refresh due."""
        if self._job is not None:
            self._job.calls.append(partial(self._repeat_decision, offer_id, level))
        if level == NO_MATCH_LEVEL:
            self.ranking.add_decision(offer_id)
        elif (column := self.ranking.columns.get(offer_id)) is not None:
            self.ranking.add_exposure(column, self._lifts.add_decision(level, column))
        if offer_id in self._print_counts:
            self._print_counts[offer_id] += 1
            if self._paced is not None and (column := self.ranking.columns.get(offer_id)) is not None:
                self._paced.add_print(column)

    def _repeat_decision(self, offer_id: str, level: int) -> None:
        """Apply a decision to the result of a refresh. `_print_counts` has it already."""
        if offer_id in self._print_counts:
            self._print_counts[offer_id] -= 1
        self.add_decision(offer_id, level)

    def remove_print(self, offer_id: str) -> None:
        """Its quota has got a print back."""
        if offer_id in self._print_counts:
            self._print_counts[offer_id] -= 1
            self._remove_paced_print(offer_id)

    def _remove_paced_print(self, offer_id: str) -> None:
        if self._job is not None:
            self._job.calls.append(partial(self._remove_paced_print, offer_id))
        if self._paced is not None and (column := self.ranking.columns.get(offer_id)) is not None:
            self._paced.add_print(column, -1)

    def remove_decision(self, offer_id: str, decision_s: float, level: int = NO_MATCH_LEVEL) -> None:
        """Forget a decision that was never served. Its checkout still counts."""
        if self._job is not None:
            self._job.calls.append(partial(self.remove_decision, offer_id, decision_s, level))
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
        if self._job is not None:
            self._job.calls.append(partial(self.add_redemption, offer_id, decision_s, delay_bin, level))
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
        """Refresh the posterior if that is due. Call it, or `start_refresh`, about once a second."""
        if (job := self.start_refresh(now_s)) is not None:
            try:
                job.run()
            finally:
                self.finish_refresh(job)

    def start_refresh(self, now_s: float) -> RefreshJob | None:
        """Return a job if a refresh is due and none is running. Pass it to `finish_refresh` after its `run`.

        Only `run` may be concurrent with other calls.
        """
        count, hour = self._new_checkout_count, now_s // HOUR_S
        self._date_checkouts()
        self._checked_s = now_s
        if self._job or (hour == self._checked_hour and count < self._next_check_count and not self._has_new_prior):
            return None
        self._schedule[layout.NEW_CHECKOUT_COUNT] = count
        has_cycles = self._priors is not None and self._priors.has_cycles
        if not (self._has_new_prior or cohorts.is_refresh_due(self._schedule, now_s, has_cycles)[0]):
            self._schedule_check(now_s)
            return None
        self._copy_counts()
        lifts = None
        if self._lifts.is_used or self._level_lifts:
            lifts = MatchState._make(each.copy() for each in self._lifts.get_state())
            lifts.totals[match_layout.CHECKOUT_COUNT] += count
        state = self._evidence.copy(), self._schedule.copy(), lifts
        self._job_checkout_count = count
        quotas = {
            self.ranking.columns[offer_id]: quota._replace(print_count=self._print_counts[offer_id])
            for offer_id, quota in self._quotas.items()
            if offer_id in self.prior_values
        }
        self._job = RefreshJob(now_s, self.offer_ids, *state, self._level_lifts, self._active, self._priors, quotas)
        self._job.blocked_ids = frozenset(self._blocked_ids)
        return self._job

    def finish_refresh(self, job: RefreshJob) -> None:
        """Adopt the result of `job`, unless it has failed, or the offers or the clock have changed meanwhile."""
        if job is not self._job:
            return
        self._job = None
        if job.ranking is None:
            return
        self._evidence, self._schedule, self._rates, self.ranking = job.evidence, job.schedule, job.rates, job.ranking
        self._paced = job.ranking if isinstance(job.ranking, PacedRanking) else None
        self._schedule[layout.DECISION_START_S + layout.LAST] -= self._clock_offset_s or 0.0
        self._update_cohort_starts()
        self._new_checkout_count -= self._job_checkout_count
        self._checked_count, self._has_new_prior, self.has_ranking = 0, False, True
        self._schedule_check(job.now_s)
        if job.lifts is not None or self._lifts.is_used:
            self._lifts.new_matched_count = min(self._lifts.new_matched_count, 1)  # `is_used` stays true.
            self._lifts.set_state(job.lifts or self._create_lifts(len(job.offer_ids)))
        for call in job.calls:
            call()

    def _schedule_check(self, now_s: float) -> None:
        """No refresh is due before the next hour or `_next_check_count` new checkouts."""
        count = self._schedule[layout.NEW_CHECKOUT_COUNT, 0]
        self._checked_hour = now_s // HOUR_S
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
        learner._lifts.set_state(lifts or cls._create_lifts(len(offer_ids)))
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

    @staticmethod
    def _create_lifts(offer_count: int) -> MatchState:
        return MatchState.create(1, MATCH_LEVEL_COUNT).select_columns(np.full(offer_count, -1))

    def _reset_ranking(self, offer_ids: list[str]) -> None:
        """Count decisions and redemptions, but select no offer."""
        index_table = np.zeros((layout.INDEX_ROW_COUNT, len(offer_ids)))
        index_table[[layout.NEW_COUNT, layout.NEW_REDEEMED]] = self._evidence[_NEW_ROWS, 0]
        factors = np.ones((MATCH_LEVEL_COUNT, len(offer_ids)))
        self.ranking = MatchedRanking(offer_ids, index_table, np.zeros(len(offer_ids)), factors)
        self.has_ranking, self._paced = False, None

    def _update_cohort_starts(self) -> None:
        self._cohort_starts_s: list[float] = self._schedule[layout.DECISION_START_S + 1 : layout.START_S, 0].tolist()

    def _copy_counts(self) -> None:
        self._evidence[_NEW_ROWS, 0] = self.ranking.list_counts()
