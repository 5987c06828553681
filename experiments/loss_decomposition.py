"""`federated`, with its loss split into parts by oracles (journal/design/late-demand.md).

    python -m benchmarks.regret hard -l experiments.loss_decomposition:create_learner,sample=1000 --figure view ...

Each figure is in percent of the attainable value. `probes`, `survey` and `anchors` are the regret of shared decisions.
`view` is what the other checkouts would lose by always serving the newest view's best offer. It is the sum of
`spread`, which is lost even with the true segment means, `unmeasured`, which is lost while the best offer has no row,
and `error`. The rest of `value_lost_percent` is the stores' own exploration, less what they learn by it.

With late redemptions, `exact` is `view` for an estimator that knows the delays, the eligible shares and the offers'
prior, and computes exact posteriors of constant means. `expected` is the loss that it expects, which has less noise.
"""

from collections import defaultdict

import numpy as np
from scipy.special import ndtr, softmax

from experiments.ideal_chain import GRID, NOISE_VARIANCE, STORE_VARIANCE
from fedbandit.learning.view.demand import FIRST_ANCHOR_INDEX
from fedbandit.protocol.clock import HOUR_S
from fedbandit.simulation.learners.federated import FederatedLearner

IS_COARSE = False
"""Stores serve the view's best offer and estimates are rarer, which is six times faster. Use it with `sample=0`."""
DEMAND_NAMES = ("probes", "survey", "anchors")


class DecomposedLearner(FederatedLearner):
    def __init__(self, campaign, settings):
        super().__init__(campaign, settings)
        self.losses, self.best_value = defaultdict(float), 0.0
        self._rates, self._true_means, self._estimate_s, self._row_count = None, None, 0.0, 0
        self._fit, self._exact_rates = None, {}
        if IS_COARSE:
            self.population.run_private_decisions = lambda step: step.decision_count.fill(0)
            self.population.set_model = lambda stores, model: None

    def _update_models(self, step):
        row_count, elapsed_s = len(self.coordinator.table), step.start_s - self._estimate_s
        offer_age_s = step.start_s - self._campaign.offer_start_s[step.active].max(initial=0.0)
        is_recent = elapsed_s < min(offer_age_s / 8, 6 * HOUR_S) and row_count - self._row_count < 100
        if not (IS_COARSE and is_recent):
            self._estimate_s, self._row_count = step.start_s, row_count
            super()._update_models(step)

    def _make_shared_decisions(self, step):
        customers, policy = step.customers, self._policy
        self.best_value += step.decision_count @ customers.best_value.mean(axis=1)
        previous_regret = customers.regret.copy()
        super()._make_shared_decisions(step)
        demands = np.minimum((policy.panel_slot_ids == policy.slot_id[:, None]).argmax(axis=1), FIRST_ANCHOR_INDEX)
        for name, loss in zip(DEMAND_NAMES, np.bincount(demands, customers.regret - previous_regret, 3), strict=True):
            self.losses[name] += loss
        if step.decision_count.any() and self.coordinator.estimate is not None:
            self._add_view_losses(step)

    def _add_view_losses(self, step):
        campaign, customers, models = self._campaign, step.customers, self.coordinator.estimate.models
        if customers.rates is not self._rates:
            self._rates, segments = customers.rates, np.arange(len(models))[:, None] == campaign.segment
            self._true_means = segments @ customers.rates / np.maximum(segments.sum(axis=1, keepdims=True), 1)
        view = np.zeros_like(self._true_means)
        view[:, models[0].offer_numbers] = [model.prior.mean_rate for model in models]
        has_rows = np.bincount(self.coordinator.table["offer_number"], minlength=campaign.offer_count) > 0

        def compute_loss(rates):
            offers = (rates[:, None] * campaign.offer_value * customers.can_serve).argmax(axis=2)[campaign.segment]
            values = np.take_along_axis(customers.rates, offers, 1) * campaign.offer_value[offers]
            return step.decision_count @ np.maximum(customers.best_value - values, 0.0).mean(axis=1)

        spread, measured, total = map(
            compute_loss, (self._true_means, np.where(has_rows, self._true_means, view), view)
        )
        parts = {"spread": spread, "unmeasured": measured - spread, "error": total - measured, "view": total}
        if self._settings.redemption_delay_s:
            parts |= {name: compute_loss(rates) for name, rates in self._compute_exact_rates(step).items()}
            parts["expected"] = self._expected_share * step.decision_count @ customers.best_value.mean(axis=1)
        for name, loss in parts.items():
            self.losses[name] += loss
        customers.regret += IS_COARSE * total / campaign.store_count

    def _compute_exact_rates(self, step):
        fit = self.coordinator.estimate.fit
        if fit is self._fit:
            return self._exact_rates
        self._fit, rows, log_means = fit, fit.prepared.rows, np.log(self._true_means.mean(axis=0) + 1e-4)
        grid, shares = np.exp(log_means.mean() + log_means.std() * GRID), step.customers._is_eligible.mean(axis=0)
        offers, reported = (
            fit.offers.numbers[rows.offers],
            ndtr(np.log((rows.ages_s + 1) / self._settings.redemption_delay_s)),
        )
        means = (rows.decisions * reported * shares[offers]) * grid[:, None]
        variance = NOISE_VARIANCE + means + STORE_VARIANCE * means**2
        terms = rows.trust * ((rows.sums - means) ** 2 / variance + np.log(variance))
        posterior = softmax(
            -(np.array([np.bincount(offers, each, len(shares)) for each in terms]).T + GRID**2) / 2, axis=1
        )
        self._exact_rates["exact"] = np.tile(posterior @ grid, (len(self._true_means), 1))
        quantiles = np.random.default_rng(0).random((300, len(shares), 1))
        draws = grid[(posterior.cumsum(axis=1)[:, :-1] < quantiles).sum(axis=2)] * self._campaign.offer_value
        draws = draws[:, None] * step.customers.can_serve
        self._expected_share = 1 - draws.mean(axis=0).max(axis=1).sum() / draws.max(axis=2).mean(axis=0).sum()
        return self._exact_rates

    def get_statistics(self):
        return super().get_statistics() | {name: 100 * loss / self.best_value for name, loss in self.losses.items()}


create_learner = DecomposedLearner
