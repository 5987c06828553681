"""The messages between the leader's core and its estimator process."""

import itertools
from collections import Counter

import msgspec

from fedbandit.coordinator.commands import EstimationBasis, PublishEstimates
from fedbandit.coordinator.evidence_copy import EvidenceSender, EvidenceUpdate
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.protocol.catalogue import Catalogue

BUDGET_SAMPLE_SIZE = 1_000


class SegmentInput(msgspec.Struct, frozen=True):
    name: str
    store_count: int


class BudgetSample(msgspec.Struct, frozen=True):
    """The budgets of at most about `BUDGET_SAMPLE_SIZE` stores."""

    median_limit: int
    period_end_s: float | None


class EstimationJob(msgspec.Struct, frozen=True):
    previous_revision: int
    basis: EstimationBasis
    catalogue: Catalogue
    segments: list[SegmentInput]
    """Those that have stores."""
    budget: BudgetSample
    is_aggregated: bool
    """Whether at least half of the increments are masked."""
    evidence: EvidenceUpdate
    new_store_ids: list[str]
    """The stores that no earlier job named, in the order of their indexes."""


class EstimationResult(msgspec.Struct, frozen=True):
    command: PublishEstimates
    cpu_time_s: float


class JobBuilder:
    """Builds the successive jobs of one estimator process, in one epoch."""

    def __init__(self, has_aggregator: bool) -> None:
        self._has_aggregator = has_aggregator
        self._evidence_sender = EvidenceSender()
        self._change_count, self._sent_store_count = -1, 0
        self._store_counts: Counter[str] = Counter()

    def build_job(self, state: CoordinatorState) -> EstimationJob:
        new_store_ids: list[str] = []
        if self._change_count != state.change_count:
            new_store_ids, self._sent_store_count = list(state.accounts)[self._sent_store_count :], len(state.accounts)
            self._change_count = state.change_count
            accounts = state.accounts.values()
            self._store_counts = Counter(
                [item.segment for item in accounts if not (item.is_excluded or item.is_holdout)]
            )
        return EstimationJob(
            state.estimates_revision,
            EstimationBasis(state.time_ms, state.merged_count, state.change_count),
            state.catalogue.limit_to_campaign(),
            [SegmentInput(name, self._store_counts[name]) for name in state.list_populated_segments()],
            _sample_budgets(state),
            self._has_aggregator and 2 * state.aggregation.received_count >= state.merged_count,
            self._evidence_sender.build_update(state),
            new_store_ids,
        )


def _sample_budgets(state: CoordinatorState) -> BudgetSample:
    step = len(state.accounts) // BUDGET_SAMPLE_SIZE + 1
    accounts = sorted(itertools.islice(state.accounts.values(), 0, None, step), key=lambda item: item.period_limit)
    median = accounts[len(accounts) // 2]
    period_end_s = state.get_period_end_ms(median.renewal_ms) / 1000 if median.renewal_ms else None
    return BudgetSample(median.period_limit, period_end_s)
