"""A yardstick for tuning the store side alone: stores whose prior is computed from the hidden rates."""

import numpy as np

from fedbandit.learning.prior import Prior
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.engine import Learner
from fedbandit.simulation.population import StorePopulation


class OraclePriorLearner(Learner):
    """Each store is told its segment's true mean rates and the true variance components, but no factors."""

    def __init__(self, workload, campaign, settings):
        self._workload, self._phase = workload, -1
        self._population = StorePopulation(campaign, settings)
        self._members = [np.flatnonzero(campaign.segment == label) for label in np.unique(campaign.segment)]
        self._chain_drift = self._store_drift = 0.0
        if len(workload.phase_start_s) > 1:
            changes = np.diff(np.log(np.maximum(workload.redemption_rate[:, :500], 1e-3)), axis=0)
            chain_changes = changes.mean(axis=1, keepdims=True)
            phases_per_day = len(changes) * DAY_S / workload.duration_s
            self._chain_drift = phases_per_day * chain_changes.var(axis=2).mean()
            self._store_drift = phases_per_day * (changes - chain_changes).var(axis=2).mean()

    def run_step(self, step):
        phase = np.searchsorted(self._workload.phase_start_s, step.start_s, "right") - 1
        if phase != self._phase:
            self._phase = phase
            rates = np.maximum(self._workload.redemption_rate[phase].astype(float), 1e-4)
            for stores in self._members:
                residual = np.log(rates[stores]) - np.log(rates[stores]).mean(axis=0)
                level = residual.mean(axis=1, keepdims=True)
                ones = np.ones(rates.shape[1])
                prior = Prior(
                    time_s=step.start_s,
                    mean_rate=rates[stores].mean(axis=0),
                    mean_variance=0 * ones,
                    store_variance=(residual - level).var() * ones,
                    drift_variance_per_day=self._chain_drift * ones,
                    loadings=np.zeros((0, len(ones))),
                    level_variance=level.var(),
                    store_drift_variance_per_day=self._store_drift,
                )
                self._population.set_prior(stores, prior)
        self._population.run_private_decisions(step)
