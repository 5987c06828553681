"""An aggregator that deviates from the protocol, with colluding stores, sees one draw of the coordinator's noise.

Store `a` is honest. Views show the totals, and the aggregator knows every other term of them.
"""

import itertools

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.aggregation.batches import ClosedBatch, build_request, interpret_reply
from fedbandit.learning.demand.cohorts import CohortRule
from fedbandit.privacy.budget import STORE_NOISE_SHARE, compute_share_cost, convert_to_epsilon
from fedbandit.protocol.aggregation import BatchReply
from tests.aggregator.harness import (
    MEMO_KEY,
    InMemoryAggregator,
    InMemoryDriver,
    add_no_noise,
    close_batch,
    merge_pending,
)
from tests.aggregator.test_cohorts import get_totals, upload_masked
from tests.coordinator.harness import InMemoryCoordinator

COCOA = 2
HONEST_VALUES = {"cocoa": (10, 3)}


def count_honest_merges(coordinator):
    return get_totals(coordinator).get(COCOA, (0,))[0]


def answer_request(coordinator, request):
    """Answer without a record of earlier batches or seeds."""
    reply = InMemoryAggregator().ask(replace(request, number=1))
    coordinator.apply(interpret_reply(ClosedBatch(request.number), reply, MEMO_KEY))


def collect_unused_requests(coordinator, request_count):
    """Return requests for successive batch numbers that all contain `a`, which stays pending."""
    coordinator.state.aggregation.cohort_rules = {"city": CohortRule(2, 1e6), "rural": CohortRule(1, 1e6)}
    requests = []
    for sequence in range(1, request_count + 1):
        upload_masked(coordinator, "b", sequence)
        batch = close_batch(coordinator.state, coordinator.apply)
        requests.append(build_request(batch, MEMO_KEY, add_no_noise))
        coordinator.apply(interpret_reply(batch, BatchReply(invalid_indexes=(1,)), MEMO_KEY))
        upload_masked(coordinator, "c", sequence)
        batch = close_batch(coordinator.state, coordinator.apply)
        answer_request(coordinator, build_request(batch, MEMO_KEY, add_no_noise))
    return requests


def test_unused_memos_are_not_merged_later():
    coordinator = InMemoryCoordinator(upload_interval_s=0)
    upload_masked(coordinator, "a", values=HONEST_VALUES)
    for request in collect_unused_requests(coordinator, 5):
        answer_request(coordinator, request)
    assert count_honest_merges(coordinator) == 0


def test_restore_lets_at_most_one_unused_memo_be_merged():
    coordinator = InMemoryCoordinator(upload_interval_s=0)
    backup = coordinator.create_backup()
    upload_masked(coordinator, "a", values=HONEST_VALUES)
    requests = collect_unused_requests(coordinator, 5)
    coordinator.restore_backup(backup)
    for request in itertools.chain(requests, requests):
        answer_request(coordinator, request)
    assert count_honest_merges(coordinator) == 1


def test_denied_batch_is_merged_once_after_a_restore():
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    sealed = upload_masked(coordinator, "a", values=HONEST_VALUES)
    merge_pending(coordinator, InMemoryAggregator())
    coordinator.restore_backup(backup)
    for _ in range(3):
        coordinator.exchange(sealed, granted_epoch=1)
        merge_pending(coordinator, InMemoryAggregator())
    assert count_honest_merges(coordinator) == 1


@pytest.mark.parametrize("is_pending_in_backup", [False, True])
def test_restores_give_no_new_draw_of_the_coordinators_noise(is_pending_in_backup):
    """The aggregator denies every earlier batch, and adds no noise. Another increment changes each batch's layout."""
    coordinator, published_totals = InMemoryCoordinator(), set()
    backup = coordinator.create_backup()
    sealed = upload_masked(coordinator, "a", values=HONEST_VALUES, cost=1_000)
    backup = coordinator.create_backup() if is_pending_in_backup else backup
    for index in range(4):
        upload_masked(coordinator, "c", values=dict.fromkeys(["tea", "coffee"][index % 2 :], (1, 1)))
        coordinator.exchange(sealed, granted_epoch=1)
        InMemoryDriver(coordinator, InMemoryAggregator(), sampler=None).run_steps()
        published_totals.add(get_totals(coordinator)[COCOA])
        coordinator.restore_backup(backup)
    ((_, _, noised_count, noised_sum),) = published_totals
    assert (noised_count, noised_sum) != HONEST_VALUES["cocoa"]


def test_coordinators_noise_depends_on_the_memo_key_and_the_increment():
    def merge_batch(batch, memo_key):
        return interpret_reply(batch, InMemoryAggregator().ask(build_request(batch, memo_key)), memo_key).cohorts

    coordinator = InMemoryCoordinator()
    for store_id in "ac":
        upload_masked(coordinator, store_id, values=HONEST_VALUES, cost=1_000)
    coordinator.advance_time()
    batch = close_batch(coordinator.state, coordinator.apply)
    assert len({cohort.values for key in (MEMO_KEY, "cd" * 32) for cohort in merge_batch(batch, key)}) == 4


def test_documented_epsilon_if_both_servers_collude():
    def compute_epsilon(*costs):
        return sum(convert_to_epsilon(compute_share_cost(cost, STORE_NOISE_SHARE)) for cost in costs)

    assert compute_epsilon(0.08e9, 0.92e9) == pytest.approx(5.3, abs=0.05)
    assert 9.99 < compute_epsilon(*[1e6] * 1000) <= 10
