"""A real store learner whose customers have match levels."""

import heapq
from dataclasses import replace

import numpy as np

from fedbandit.learning.store.learner import StoreLearner
from fedbandit.learning.store.matching import state as layout
from fedbandit.learning.view.delay import get_delay_bins
from fedbandit.learning.view.model import SegmentModel
from fedbandit.learning.view.prior import create_default_prior
from fedbandit.protocol.limits import NO_MATCH_LEVEL
from tests.learning.samples import START_S, create_catalogue

LEVEL_SHARES = [0.4, 0.4, 0.15, 0.05]


def score_levels(ranking, offer_ids):
    """Return the scores by which `ranking` selects among these active offers, by offer and level."""
    return (ranking._factors * ranking._list_indexes())[:, [ranking.columns[each] for each in offer_ids]].T


class MatchedStore:
    """`rates` are by level and offer. Each checkout draws each offer's level from `level_shares`.

    Those are by level, or by level and offer.
    """

    def __init__(
        self,
        rates,
        catalogue=None,
        median_delay_s=0.0,
        level_shares=LEVEL_SHARES,
        seed=0,
        has_view=False,
        **prior_fields,
    ):
        self.rates, self.median_delay_s, self.rng = np.array(rates, float), median_delay_s, np.random.default_rng(seed)
        self.level_shares, self.now_s, self._reports = level_shares, START_S, []
        self.print_counts = np.zeros(self.rates.shape[1], int)
        self.learner, self._has_view = StoreLearner(START_S), has_view
        self._prior_fields = prior_fields
        self.set_catalogue(catalogue or create_catalogue(self.rates.shape[1]))

    def set_catalogue(self, catalogue):
        self.catalogue = catalogue
        self.learner.set_offers(catalogue, self._create_model() if self._has_view else None, self.now_s)
        self.learner.advance(self.now_s)

    def _create_model(self):
        """Return a model that knows each offer's mean rate to about 10%."""
        ones = np.ones(self.rates.shape[1])
        prior = create_default_prior(ones, self._compute_mean_rates(), self.now_s)
        prior = replace(prior, mean_variance=0.01 * ones, level_variance=0.03, **self._prior_fields)
        return SegmentModel(np.arange(len(ones)), prior, (), 600.0)

    def _compute_mean_rates(self):
        return (np.reshape(self.level_shares, (len(self.rates), -1)) * self.rates).sum(axis=0)

    def _draw_levels(self, count):
        """Return them by checkout and offer."""
        limits = np.reshape(self.level_shares, (len(self.rates), 1, -1)).cumsum(axis=0)[:-1]
        return (self.rng.random((count, self.rates.shape[1])) >= limits).sum(axis=0)

    def get_lifts(self):
        """Return the estimates by level and offer, in the learner's order."""
        return self.learner._lifts.get_state().cells[layout.LIFT, 0, : len(self.rates)]

    def serve_checkouts(self, count, interval_s=40.0, matched_share=1.0):
        """Return the share of the attainable value that is lost. Without levels, that is the best mean's."""
        offers = np.array([int(offer_id) for offer_id in self.learner.prior_values])
        mean_rates, earned, attainable = self._compute_mean_rates(), 0.0, 0.0
        for levels in self._draw_levels(count):
            self.now_s += interval_s
            while self._reports and self._reports[0][0] <= self.now_s:
                report_s, offer_id, decision_s, level = heapq.heappop(self._reports)
                self.learner.add_redemption(offer_id, decision_s, get_delay_bins(report_s - decision_s), level)
            self.learner.advance(self.now_s)
            rates = self.rates[levels, np.arange(len(levels))]
            if self.rng.random() < matched_share:
                match_levels = {str(offer): level for offer, level in enumerate(levels.tolist()) if level}
                self.learner.sample_levels(match_levels, None)
                offer_id = self.learner.ranking.select_matched_offer(match_levels, None)
                level, known_rates = match_levels.get(offer_id, 0), rates
            else:
                offer_id, level, known_rates = self.learner.ranking.leader_id, NO_MATCH_LEVEL, mean_rates
            self.learner.add_checkout(offer_id, level)
            self.print_counts[int(offer_id)] += 1
            earned, attainable = earned + known_rates[int(offer_id)], attainable + known_rates[offers].max()
            if self.rng.random() < rates[int(offer_id)]:
                report_s = self.now_s + self.median_delay_s * self.rng.lognormal()
                heapq.heappush(self._reports, (report_s, offer_id, self.now_s, level))
        return 1 - earned / attainable
