"""The messages between the leader's core and its estimator process."""

import itertools
import math
from collections import Counter

import msgspec
import numpy as np

from fedbandit.coordinator.estimates.evidence_copy import EvidenceSender, EvidenceUpdate
from fedbandit.coordinator.results.inputs import InputBuilder, ResultsInput
from fedbandit.coordinator.state.accounts import Account
from fedbandit.coordinator.state.commands import EstimationBasis, PublishEstimates
from fedbandit.coordinator.state.coordinator_state import Contact, CoordinatorState
from fedbandit.protocol.catalogue import Catalogue, SegmentLimit

BUDGET_SAMPLE_SIZE = 1_000
CONNECTED_MS = 7 * 86_400_000
"""A store counts for this long after its last contact, so that no night or outage leaves only faulty stores."""
RECOUNT_INTERVAL_MS = 600_000


class SegmentInput(msgspec.Struct, frozen=True):
    name: str
    index: int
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
    connected_spans_s: bytes
    """`ChainDescription.connected_spans_s` as float64, or empty before the first contact."""
    results: ResultsInput
    past_segment_limits: dict[int, tuple[SegmentLimit, ...]]
    previous_basis: EstimationBasis
    """Of the last logged run."""
    publication_bucket_full_s: float


class EstimationResult(msgspec.Struct, frozen=True):
    command: PublishEstimates
    cpu_time_s: float


class JobBuilder:
    """Builds the successive jobs of one estimator process, in one epoch."""

    def __init__(self, has_aggregator: bool) -> None:
        self._has_aggregator = has_aggregator
        self._evidence_sender = EvidenceSender()
        self._input_builder = InputBuilder()
        self._change_count, self._sent_store_count = -1, 0
        self._store_counts: Counter[str] = Counter()
        self._count_inputs: object = None
        self._connected_spans_s = b""

    def build_job(self, state: CoordinatorState) -> EstimationJob:
        new_store_ids: list[str] = []
        if self._change_count != state.change_count:
            new_store_ids, self._sent_store_count = list(state.accounts)[self._sent_store_count :], len(state.accounts)
            self._change_count = state.change_count
        inputs = state.change_count, len(state.contacts), state.merged_count > 0, state.time_ms // RECOUNT_INTERVAL_MS
        if inputs != self._count_inputs:
            self._count_inputs = inputs
            self._count_stores(state)
        return EstimationJob(
            state.estimates_revision,
            EstimationBasis(state.time_ms, state.merged_count, state.change_count),
            state.catalogue.limit_to_campaign(),
            [
                SegmentInput(name, state.segments[name].index, self._store_counts[name])
                for name in state.list_populated_segments()
            ],
            _sample_budgets(state),
            self._has_aggregator and 2 * state.aggregation.received_count >= state.merged_count,
            self._evidence_sender.build_update(state),
            new_store_ids,
            self._connected_spans_s,
            self._input_builder.build_input(state),
            state.past_segment_limits,
            state.estimation_basis,
            state.publication_bucket_full_s,
        )

    def _count_stores(self, state: CoordinatorState) -> None:
        accounts, time_ms = state.accounts.values(), state.time_ms
        spans_ms = np.array([_get_connected_span_ms(each, state.contacts.get(each.store_id)) for each in accounts])
        first_ms = spans_ms.min()
        is_launch = first_ms == math.inf or not state.merged_count  # Every enrolled store is then expected.
        expected = itertools.compress(accounts, is_launch | (np.isfinite(spans_ms[:, 0]) & (spans_ms[:, 1] >= time_ms)))
        self._store_counts = Counter(
            [each.segment for each in expected if each.token_hash and not (each.is_excluded or each.is_holdout)]
        )
        self._connected_spans_s = b"" if first_ms == math.inf else (spans_ms / 1000).tobytes()


def _get_connected_span_ms(account: Account, contact: Contact | None) -> tuple[float, float]:
    if contact is None or account.is_excluded or account.is_holdout:
        return math.inf, math.inf
    return contact.first_time_ms, contact.time_ms + (CONNECTED_MS if account.token_hash else 0)


def _sample_budgets(state: CoordinatorState) -> BudgetSample:
    step = len(state.accounts) // BUDGET_SAMPLE_SIZE + 1

    def get_limit(account: Account) -> int:
        return min(account.period_limit, (state.get_own_budget(account.store_id) or account).period_limit)

    accounts = sorted(itertools.islice(state.accounts.values(), 0, None, step), key=get_limit)
    median = accounts[len(accounts) // 2]
    period_end_s = (
        state.get_period_end_ms(median.renewal_ms, median.period_origin_ms) / 1000 if median.renewal_ms else None
    )
    return BudgetSample(get_limit(median), period_end_s)
