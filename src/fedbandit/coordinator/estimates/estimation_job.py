"""The messages between the leader's core and its estimator process."""

from collections.abc import Iterator
from typing import Self

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.estimates.evidence_copy import EvidenceSender, EvidenceUpdate
from fedbandit.coordinator.results.inputs import InputBuilder, ResultsInput
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import EstimationBasis, PublishEstimates, PublishEstimatesWithMix
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning.estimation.mix_record import MixRecord
from fedbandit.protocol.catalogue import Catalogue, SegmentLimit, ServedShares

BUDGET_SAMPLE_SIZE = 1_000


class SegmentInput(msgspec.Struct, frozen=True):
    name: str
    index: int
    store_count: int


class BudgetSample(msgspec.Struct, frozen=True):
    """The budgets of at most about `BUDGET_SAMPLE_SIZE` stores."""

    median_limit: int
    period_end_s: float | None
    period_s: float | None = None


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
    connected_spans_s: bytes
    """`ChainDescription.connected_spans_s` as float64, or empty before the first contact."""
    results: ResultsInput
    past_segment_limits: dict[int, tuple[SegmentLimit, ...]]
    previous_basis: EstimationBasis
    """Of the last logged run."""
    publication_bucket_full_s: float
    served_shares: dict[str, ServedShares] = {}
    mix_record: MixRecord | None = None
    """None before cluster version 6, which cannot log it."""

    def replace_rows(self, new_rows: bytes) -> Self:
        return replace(self, evidence=replace(self.evidence, new_rows=new_rows))


class EstimationResult(msgspec.Struct, frozen=True):
    command: PublishEstimates | PublishEstimatesWithMix
    cpu_time_s: float


class JobBuilder:
    """Builds the successive jobs of one estimator process, in one epoch."""

    def __init__(self, has_aggregator: bool) -> None:
        self._has_aggregator = has_aggregator
        self._evidence_sender = EvidenceSender()
        self._input_builder = InputBuilder()
        self._sent_store_count = 0

    def prepare_job(self, state: CoordinatorState) -> Iterator[None]:
        """Do the part of `build_job` that grows with the stores, in steps between which `state` can change."""
        return self._evidence_sender.stores.iterate_updates(state)

    def build_job(self, state: CoordinatorState) -> EstimationJob:
        evidence, stores = self._evidence_sender.build_update(state), self._evidence_sender.stores
        new_store_ids, self._sent_store_count = stores.store_ids[self._sent_store_count :], len(stores.store_ids)
        store_counts = stores.count_expected_stores(state)
        return EstimationJob(
            state.estimates_revision,
            EstimationBasis(state.time_ms, state.merged_count, state.change_count),
            state.catalogue.limit_to_campaign(),
            [
                SegmentInput(name, state.segments[name].index, store_counts[state.segments[name].index])
                for name in state.list_populated_segments()
            ],
            _sample_budgets(state),
            self._has_aggregator and 2 * state.aggregation.received_count >= state.merged_count,
            evidence,
            new_store_ids,
            stores.encode_spans(),
            self._input_builder.build_input(state),
            state.past_segment_limits,
            state.estimation_basis,
            state.publication_bucket_full_s,
            served_shares=state.get_served_shares(),
            mix_record=state.mix_record if state.cluster_version >= 6 else None,
        )


def _sample_budgets(state: CoordinatorState) -> BudgetSample:
    step = len(state.accounts) // BUDGET_SAMPLE_SIZE + 1

    def get_limit(account: Account) -> int:
        return min(account.period_limit, (state.get_own_budget(account.store_id) or account).period_limit)

    accounts = sorted(state.accounts.settings[::step], key=get_limit)
    median = accounts[len(accounts) // 2]
    period_end_s = (
        state.get_period_end_ms(median.renewal_ms, median.period_origin_ms) / 1000 if median.renewal_ms else None
    )
    return BudgetSample(get_limit(median), period_end_s, median.renewal_ms / 1000 if median.renewal_ms else None)
