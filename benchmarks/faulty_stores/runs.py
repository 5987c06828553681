"""One simulated campaign with faulty stores."""

from typing import NamedTuple

import numpy as np

from benchmarks.faulty_stores.uploads import Fault, FaultyStores
from fedbandit.learning.estimation.evidence import EvidenceTable
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S
from fedbandit.simulation.coordinator_model import MAX_ROW_COUNT, CoordinatorModel
from fedbandit.simulation.engine import Settings, Step, run_learner
from fedbandit.simulation.learners.federated import FederatedLearner
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import Campaign

SAMPLE_SIZE = 400
"""Private decisions affect no other store, so only this many stores make them."""


class Run(NamedTuple):
    workload: str
    store_count: int
    seed: int
    faulty_count: int = 0
    fault: Fault = Fault()
    redemption_delay_s: float = 0.0


class _Coordinator(CoordinatorModel):
    faulty_count = 0

    def merge_rows(self, rows: EvidenceTable, now_s: float) -> None:
        super().merge_rows(rows[rows["store_index"] >= self.faulty_count], now_s)

    def merge_faulty_rows(self, rows: EvidenceTable) -> None:
        """The real table evicts from the stores that hold the most rows, which are the faulty ones."""
        if len(self.table) + len(rows) > 0.8 * MAX_ROW_COUNT:
            evicted = np.flatnonzero(self.table["store_index"] < self.faulty_count)[: MAX_ROW_COUNT // 2]
            self.table = self._buffer = np.delete(self.table, evicted)
        self._append_rows(rows)


class _Chain(FederatedLearner):
    coordinator: _Coordinator

    def __init__(self, campaign: Campaign, settings: Settings, run: Run) -> None:
        super().__init__(campaign, settings)
        self.coordinator = coordinator = _Coordinator(campaign, settings, self._rng)
        coordinator.faulty_count = run.faulty_count
        keys = coordinator.store_keys[: run.faulty_count]
        self._faulty_stores = FaultyStores(run.fault, keys, campaign.segment, coordinator.budget_limit, run.seed)
        self._next_upload_s = 0.0
        self._shared_regret = np.zeros(campaign.store_count)
        self._first_sampled = max(campaign.store_count - SAMPLE_SIZE, -(-campaign.store_count // 100))

    def run_step(self, step: Step) -> None:
        if self.coordinator.faulty_count and (estimate := self.coordinator.estimate):
            self._faulty_stores.record_demands(estimate.request.demands, estimate.fit.offers.numbers, step.start_s)
            rates = step.customers.rates.mean(axis=0)
            revenues = rates * self._campaign.offer_value * step.active
            while self._next_upload_s <= step.start_s:
                self.coordinator.merge_faulty_rows(self._faulty_stores.create_rows(rates, revenues, step.start_s))
                self._next_upload_s += DEFAULT_UPLOAD_INTERVAL_S
        super().run_step(step)
        self._regret = step.customers.regret

    def get_statistics(self) -> dict[str, float]:
        private_regret = (self._regret - self._shared_regret)[self._first_sampled :].mean()
        return {"regret": private_regret + self._shared_regret[self.coordinator.faulty_count :].mean()}

    def _make_shared_decisions(self, step: Step) -> None:
        self._shared_regret -= step.customers.regret
        super()._make_shared_decisions(step)
        self._shared_regret += step.customers.regret
        step.decision_count[: self._first_sampled] = 0


def measure_regret(run: Run) -> float:
    """Return the mean regret of the honest stores."""
    workload = generate_workload(run.workload, run.store_count, run.seed)
    settings = Settings(seed=run.seed, redemption_delay_s=run.redemption_delay_s)
    result = run_learner(workload, lambda *arguments: _Chain(*arguments, run), settings)
    return result.statistics["regret"]
