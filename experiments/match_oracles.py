"""`federated` on a workload with contexts, with parts of its view replaced by the truth (journal/design/campaigns.md).

    python -m benchmarks.regret campaigns -l experiments.match_oracles:with_means,sample=60 --figure probes ...

`probes`, `survey`, `anchors` and `levels` are the regret of each demand's shared decisions, in percent of the
attainable value.
"""

import functools
from dataclasses import replace

import numpy as np

from fedbandit.learning.estimation.match_levels import MAX_CELL_COUNT
from fedbandit.learning.view.demand import FIRST_ANCHOR_INDEX, FIRST_LEVEL_INDEX
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT
from fedbandit.simulation.learners.federated import FederatedLearner

DEMAND_NAMES = ("probes", "survey", "anchors", "levels")


class OracleLearner(FederatedLearner):
    def __init__(self, campaign, settings, knows_means=False, knows_lifts=False):
        super().__init__(campaign, settings)
        self._knows_means, self._knows_lifts = knows_means, knows_lifts
        self._losses, self._best_value, self._rates = np.zeros(len(DEMAND_NAMES)), 0.0, None

    def _update_models(self, step):
        estimate, customers = self.coordinator.estimate, step.customers
        super()._update_models(step)
        if customers.rates is not self._rates:
            segments = np.arange(self._campaign.segment_count)[:, None] == self._campaign.segment
            self._rates, self._means = customers.rates, segments @ customers.rates / segments.sum(axis=1)[:, None]
            is_level = customers.contexts.context_match == np.arange(MATCH_LEVEL_COUNT)[:, None, None]
            self._counts = np.array(
                [(is_level * customers.contexts.context_multiplier).sum(axis=1), is_level.sum(axis=1)]
            )
        if self.coordinator.estimate is not estimate:
            models = self.coordinator.estimate.models
            models[:] = [replace(model, prior=self._correct_prior(model, index)) for index, model in enumerate(models)]

    def _correct_prior(self, model, segment):
        prior, offers = model.prior, model.offer_numbers
        if self._knows_means:
            log_path, errors = np.log(self._means[segment, offers]) + 0 * prior.log_path, np.zeros(len(offers))
            prior = replace(prior, log_path=log_path, mean_variance=errors + 0.002, pending_variance=errors)
        if self._knows_lifts:
            counts = self._counts[..., offers]
            prior = replace(prior, level_counts=counts * MAX_CELL_COUNT / (counts[0] + 1e-9))
        return prior

    def _make_shared_decisions(self, step):
        customers, policy = step.customers, self._policy
        self._best_value += step.decision_count @ customers.best_value.mean(axis=1)
        previous_regret = customers.regret.copy()
        super()._make_shared_decisions(step)
        indexes = (policy.panel_slot_ids == policy.slot_id[:, None]).argmax(axis=1)
        kinds = np.minimum(indexes, FIRST_ANCHOR_INDEX) + (indexes >= FIRST_LEVEL_INDEX)
        self._losses += np.bincount(kinds, customers.regret - previous_regret, len(DEMAND_NAMES))

    def get_statistics(self):
        return super().get_statistics() | dict(zip(DEMAND_NAMES, 100 * self._losses / self._best_value, strict=True))


create_learner = OracleLearner
with_means = functools.partial(OracleLearner, knows_means=True)
with_lifts = functools.partial(OracleLearner, knows_lifts=True)
with_both = functools.partial(OracleLearner, knows_means=True, knows_lifts=True)
