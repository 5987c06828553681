"""One store's refresh, on copies of its state, so that decisions can go on while it runs."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.learning.store import cohorts, pacing, parameters, posterior
from fedbandit.learning.store import state as layout
from fedbandit.learning.store.active_offers import ActiveOffers
from fedbandit.learning.store.matching import parameters as match_parameters
from fedbandit.learning.store.matching.exploration import find_top_lifts
from fedbandit.learning.store.matching.ranking import MatchedRanking
from fedbandit.learning.store.matching.refresh import create_initial_lifts, refresh_lifts
from fedbandit.learning.store.matching.state import MatchState
from fedbandit.learning.store.paced_ranking import PacedRanking
from fedbandit.learning.store.pacing import Quota
from fedbandit.learning.store.point_masses import NO_LIFTS
from fedbandit.learning.store.priors import StorePriors
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT

MAX_CONCURRENT_CHECKOUT_COUNT = 200
"""A caller that never blocks would take the GIL for 5 ms after each numpy call, so it waits after this many."""
MAX_WAIT_S = 0.2
_SLOTS = np.zeros(1, np.int64)


@dataclass
class RefreshJob:
    """`run` updates `evidence`, `schedule` and `lifts`, and sets `ranking` and `rates`.

    Attributes:
        lifts: None in a store that has no match levels.
        quotas: By column, for the active offers that have one.
        calls: The learner's updates since the job was created, which it repeats on the job's result.
    """

    now_s: float
    offer_ids: list[str]
    evidence: layout.Table
    schedule: FloatArray
    lifts: MatchState | None
    level_lifts: tuple[float, ...]
    active: ActiveOffers | None
    priors: StorePriors | None
    quotas: dict[int, Quota] = field(default_factory=dict)
    blocked_ids: frozenset[str] = frozenset()
    ranking: MatchedRanking | None = None
    rates: FloatArray = field(default_factory=lambda: np.zeros(0))
    calls: list[Callable[[], None]] = field(default_factory=list)
    _checkout_count: int = 0
    _report_count: int = 0
    _is_running: bool = False

    def run(self) -> None:
        self._is_running = True
        try:
            self._refresh_state()
        finally:
            self._is_running = False

    def count_checkout(self) -> None:
        self._checkout_count += 1
        if not self._checkout_count % MAX_CONCURRENT_CHECKOUT_COUNT:
            self._wait_for_end()

    def count_report(self) -> None:
        """Call it without the lock of decisions. The refresh's duration must not show a burst of outcomes."""
        self._report_count += 1
        if self._report_count >= MAX_CONCURRENT_CHECKOUT_COUNT:
            self._wait_for_end()

    def _wait_for_end(self) -> None:
        end_s = time.monotonic() + MAX_WAIT_S
        while self._is_running and time.monotonic() < end_s:
            time.sleep(0.001)

    def _refresh_state(self) -> None:
        evidence, times_s, active, priors = self.evidence, np.array([self.now_s]), self.active, self.priors
        index_table, values = np.zeros((layout.INDEX_ROW_COUNT, evidence.shape[2])), np.zeros(evidence.shape[2])
        factors = np.ones((MATCH_LEVEL_COUNT, evidence.shape[2]))
        if active is None or priors is None:
            cohorts.end_cohort(self.schedule, times_s)
            cohorts.merge_evidence(evidence, cohorts.merge_times(self.schedule, times_s, np.ones(1), np.ones(1))[0])
        else:
            columns, has_inactive_offers = active.columns, len(active.columns) < len(values)
            active_evidence = evidence.take(columns, axis=2) if has_inactive_offers else evidence
            lifts, match = self.lifts, match_parameters.MATCHING
            active_lifts = lifts and lifts._replace(cells=lifts.cells.take(columns, axis=-1))
            top_lifts = NO_LIFTS if active_lifts is None else find_top_lifts(active_lifts)
            refresh = posterior.refresh_posterior(
                active_evidence, self.schedule, priors, _SLOTS, active.facts, times_s, parameters.STORE, top_lifts
            )
            if lifts is not None and active_lifts is not None:
                initial_lifts = create_initial_lifts(self.level_lifts, MATCH_LEVEL_COUNT, match)
                arguments = active_evidence, refresh, priors, _SLOTS, initial_lifts, match
                factors[:, columns] = refresh_lifts(active_lifts, *arguments)[0]
                lifts.cells[..., columns] = active_lifts.cells
            if has_inactive_offers:
                cohorts.merge_evidence(evidence, refresh.merge)
                evidence[layout.REPORT_COUNT :] *= refresh.report_retention
                evidence[..., columns] = active_evidence
            index_table[:, columns], values[columns] = refresh.index_table[:, 0], active.values
            self.rates = refresh.rates[0].astype(float)
            if self.quotas:
                matched_shares = 0.0 if lifts is None else lifts.compute_matched_shares()
                summary = np.zeros((pacing.SUMMARY_ROW_COUNT, 1, len(values)))
                summary[..., columns] = pacing.summarize_offers(
                    active_evidence, self.schedule, refresh, active.facts.values, priors.delay_size, matched_shares
                )
                paced = self.quotas, summary[:, 0], self.blocked_ids, self.now_s
                self.ranking = PacedRanking(self.offer_ids, index_table, values, factors, *paced)
                return
        self.ranking = MatchedRanking(self.offer_ids, index_table, values, factors)
