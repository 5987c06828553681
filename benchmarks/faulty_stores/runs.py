"""One simulated campaign with faulty stores.

Runs with one seed use common random numbers: a fault changes no draw of a store whose plans it does not change.
"""

from typing import NamedTuple, cast

import numpy as np

from benchmarks.faulty_stores.uploads import FAULT_CHOICES, Fault, FaultyStores, choose_faulty_stores
from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.learning.estimation.evidence import EvidenceTable
from fedbandit.learning.view.demand import draw_offer_numbers
from fedbandit.protocol.limits import DEFAULT_UPLOAD_INTERVAL_S
from fedbandit.simulation.coordinator_model import MAX_ROW_COUNT, CoordinatorModel
from fedbandit.simulation.engine import Settings, Step, run_learner
from fedbandit.simulation.learners.federated import FederatedLearner
from fedbandit.simulation.sampling import draw_store_weights
from fedbandit.simulation.scenarios import generate_workload
from fedbandit.simulation.workload import Campaign


class Run(NamedTuple):
    """Private decisions affect no other store, so only about `sample_size` stores make them, busy ones more often."""

    workload: str
    store_count: int
    seed: int
    faulty_count: int = 0
    fault: Fault = Fault()
    redemption_delay_s: float = 0.0
    sample_size: int = 1500


class _RowGenerator:
    """Draws for each row from a hash of its store, its offer and the number of earlier draws for that pair."""

    def __init__(self, coordinator: CoordinatorModel, offer_count: int) -> None:
        self._keys = coordinator.store_keys
        self._draw_counts = np.zeros((len(self._keys), offer_count), np.int64)
        self.rows = coordinator.table

    def geometric(self, probability: FloatArray) -> IntArray:
        cells = stores, offers = self.rows["store_index"], self.rows["offer_number"]
        self._draw_counts[cells] += 1
        draws = draw_offer_numbers(self._keys[stores], -self._draw_counts[cells], offers)
        return np.asarray(np.ceil(np.log(draws) / np.log1p(-probability)), np.int64)


class _Coordinator(CoordinatorModel):
    def __init__(self, campaign: Campaign, settings: Settings, faulty_stores: IntArray) -> None:
        super().__init__(campaign, settings, np.random.default_rng(settings.seed))
        self._faulty_stores, self._row_generator = faulty_stores, _RowGenerator(self, campaign.offer_count)
        self._rng = cast(np.random.Generator, self._row_generator)

    def merge_rows(self, rows: EvidenceTable, now_s: float) -> None:
        self._row_generator.rows = rows = rows[~np.isin(rows["store_index"], self._faulty_stores)]
        super().merge_rows(rows, now_s)

    def merge_faulty_rows(self, rows: EvidenceTable) -> None:
        """The real table evicts from the stores that hold the most rows, which are the faulty ones."""
        if len(self.table) + len(rows) > 0.8 * MAX_ROW_COUNT:
            evicted = np.flatnonzero(np.isin(self.table["store_index"], self._faulty_stores))[: MAX_ROW_COUNT // 2]
            self.table = self._buffer = np.delete(self.table, evicted)
        self._append_rows(rows)


class _Chain(FederatedLearner):
    coordinator: _Coordinator

    def __init__(self, campaign: Campaign, settings: Settings, run: Run) -> None:
        super().__init__(campaign, settings)
        stores = choose_faulty_stores(run.fault.stores, campaign.segment, run.faulty_count)
        self.coordinator = coordinator = _Coordinator(campaign, settings, stores)
        self._faulty_stores = FaultyStores(
            run.fault, stores, coordinator.store_keys, campaign.segment, coordinator.budget_limit, run.seed
        )
        self._has_faulty_stores, self._next_upload_s, self._step_count = bool(len(stores)), 0.0, 0

    def run_step(self, step: Step) -> None:
        if self._has_faulty_stores and (estimate := self.coordinator.estimate):
            model = estimate.models[0]
            self._faulty_stores.record_demands(model.demands, model.offer_numbers, step.start_s)
            rates = step.customers.rates.mean(axis=0)
            revenues = rates * self._campaign.offer_value * step.active
            while self._next_upload_s <= step.start_s:
                self.coordinator.merge_faulty_rows(self._faulty_stores.create_rows(rates, revenues, step.start_s))
                self._next_upload_s += DEFAULT_UPLOAD_INTERVAL_S
        super().run_step(step)

    def _make_shared_decisions(self, step: Step) -> None:
        self._step_count += 1
        self._rng = np.random.default_rng([self._settings.seed, 5, self._step_count])
        super()._make_shared_decisions(step)


def measure_regret(run: Run) -> float:
    """Return the mean regret of the stores that no fault can choose, so that all faults share one baseline."""
    workload = generate_workload(run.workload, run.store_count, run.seed)
    store_weights = draw_store_weights(workload, run.sample_size, run.seed)
    settings = Settings(seed=run.seed, redemption_delay_s=run.redemption_delay_s, store_weights=store_weights)
    regret = run_learner(workload, lambda *arguments: _Chain(*arguments, run), settings).regret
    max_faulty_count = -(-run.store_count // 100)
    chosen = [choose_faulty_stores(each, workload.segment, max_faulty_count) for each in FAULT_CHOICES["stores"]]
    return float(np.delete(regret, np.concatenate(chosen)).mean())
