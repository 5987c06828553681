import contextlib
import itertools
import os

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.aggregation.batches import ClosedBatch, build_request, interpret_reply
from fedbandit.coordinator.aggregation.closing import choose_cohorts
from fedbandit.coordinator.estimates.evidence_copy import EvidenceCopy, EvidenceSender
from fedbandit.coordinator.operator_changes.changes import SetExcluded
from fedbandit.coordinator.state.evidence import EVIDENCE_ROW_DTYPE
from fedbandit.learning.demand.cohorts import CohortRule
from fedbandit.privacy.masking import create_mask
from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol.aggregation import BatchReply, BatchRequest
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ConfigurationError, ProtocolError
from fedbandit.protocol.increment import Increment, compute_digest
from fedbandit.protocol.refusals import RefusalCode, RefusedError
from fedbandit.simulation.cohort_audit import audit_cohorts
from tests.aggregator.harness import (
    MASK,
    MEMO_KEY,
    PRIVATE_KEY,
    InMemoryAggregator,
    add_no_noise,
    close_batch,
    merge_pending,
    request_batch,
)
from tests.coordinator.harness import InMemoryCoordinator, seal_increment

TEA, COFFEE = 0, 1
add_noise = NoisePool().add_noise


def get_totals(coordinator, segment="city"):
    """Return (increment count, decision count, noised count, noised sum) by offer number."""
    rows = coordinator.state.get_totals(segment).values()
    return {coordinator.state.offer_numbers[offer_id]: tuple(sums) for offer_id, *sums in rows}


def upload_masked(coordinator, store_id, sequence=1, values=None, mask=MASK, **options):
    sealed = seal_increment(store_id, sequence, values, mask=mask, **options)
    assert coordinator.exchange(sealed).code is RefusalCode.PENDING
    return sealed


def close_two_member_batch():
    coordinator = InMemoryCoordinator()
    sealed = [upload_masked(coordinator, store_id) for store_id in "ab"]
    coordinator.advance_time()
    return coordinator, close_batch(coordinator.state, coordinator.apply), sealed


def test_increment_is_pending_until_its_cohort_is_merged():
    coordinator = InMemoryCoordinator()
    first = upload_masked(coordinator, "a", values={"tea": (10, 3), "coffee": (9, -2)})
    upload_masked(coordinator, "b", values={"tea": (7, 1)})
    assert coordinator.upload(first).code is RefusalCode.PENDING
    assert get_totals(coordinator) == {}
    merge_pending(coordinator, InMemoryAggregator())
    reply = coordinator.upload(first)
    assert reply.acknowledgement.merged_version <= reply.view.version
    assert get_totals(coordinator) == {TEA: (2, 24, 17, 4), COFFEE: (1, 12, 9, -2)}
    rows = np.frombuffer(coordinator.state.evidence, EVIDENCE_ROW_DTYPE)
    assert rows["effective_store_count"].tolist() == [1, 2]
    assert rows["noise_variance_factor"].tolist() == pytest.approx([2.01, 2.02])


def test_one_chain_mixes_both_modes():
    coordinator = InMemoryCoordinator()
    upload_masked(coordinator, "a")
    assert coordinator.exchange(seal_increment("b", 1)).acknowledgement.sequence == 1
    merge_pending(coordinator, InMemoryAggregator())
    assert get_totals(coordinator) == {TEA: (2, 24, 20, 6)}


def test_cohort_closes_by_size_or_by_deadline():
    coordinator = InMemoryCoordinator()
    coordinator.state.aggregation.cohort_rules = dict.fromkeys(("city", "rural"), CohortRule(size=2, deadline_s=60))
    for store_id in "abc":
        upload_masked(coordinator, store_id)
    coordinator.advance_time(59)
    assert list(map(len, choose_cohorts(coordinator.state))) == [2]
    coordinator.advance_time(1)
    assert list(map(len, choose_cohorts(coordinator.state))) == [2, 1]


def test_each_party_adds_the_noise_of_the_lowest_costs():
    coordinator, costs = InMemoryCoordinator(), []

    def add_constant(values, cost):
        costs.append(cost)
        return [value + 1000 * len(costs) for value in values]

    upload_masked(coordinator, "a", cost=121)
    upload_masked(coordinator, "b", cost=101)
    merge_pending(coordinator, InMemoryAggregator(add_constant), add_constant)
    assert costs == [50, 51, 50, 51]
    assert get_totals(coordinator) == {TEA: (2, 24, 20 + 1000 - 3000, 6 + 2000 - 4000)}


def test_much_lower_cost_gets_its_own_cohort():
    coordinator = InMemoryCoordinator()
    upload_masked(coordinator, "a", cost=800)
    upload_masked(coordinator, "b", cost=2)
    coordinator.advance_time()
    assert list(map(len, choose_cohorts(coordinator.state))) == [1, 1]


def test_repeated_batch_number_gets_the_stored_reply_whatever_it_asks():
    _, batch, _ = close_two_member_batch()
    aggregator, request = InMemoryAggregator(add_noise), build_request(batch, MEMO_KEY, add_noise)
    reply = aggregator.ask(request)
    aggregator.restart()
    assert aggregator.ask(request) == reply
    assert aggregator.ask(replace(request, cohorts=(request.cohorts[0][:1],), memo=b"other")) == reply
    assert aggregator.ask(BatchRequest(1)) == reply
    with pytest.raises(RefusedError, match="batch 3 was requested"):
        aggregator.ask(BatchRequest(3))


def test_increment_enters_only_one_cohort():
    _, batch, _ = close_two_member_batch()
    aggregator, ((first, second),) = InMemoryAggregator(), build_request(batch, MEMO_KEY, add_no_noise).cohorts
    assert aggregator.ask(BatchRequest(1, ((first,), (first,)))) == BatchReply(invalid_indexes=(1,))
    assert aggregator.ask(BatchRequest(1, ((first,),))).mask_sums
    aggregator.restart()
    assert aggregator.ask(BatchRequest(2, ((second, first),))) == BatchReply(used_indexes=(1,))


@pytest.mark.parametrize(
    "change", [{"store_id": "b"}, {"sequence": 2}, {"count_cost": 51}, {"sum_cost": 51}, {"offer_ids": ("coffee",)}]
)
def test_coordinator_cannot_alter_the_terms(change):
    member = build_request(close_two_member_batch()[1], MEMO_KEY, add_no_noise).cohorts[0][0]
    request = BatchRequest(1, ((replace(member, terms=replace(member.terms, **change)),),))
    assert InMemoryAggregator().ask(request) == BatchReply(invalid_indexes=(0,))


def test_aggregator_receives_no_masked_value():
    _, batch, sealed = close_two_member_batch()
    request = encode_message(build_request(batch, MEMO_KEY, add_no_noise))
    assert not any(decode_message(item.sealed_bytes, Increment).noised_values in request for item in sealed)


def test_memo_is_valid_only_for_its_batch_number():
    _, batch, _ = close_two_member_batch()
    reply = InMemoryAggregator().ask(build_request(batch, MEMO_KEY, add_no_noise))
    with pytest.raises(ProtocolError, match="memo of batch 2"):
        interpret_reply(ClosedBatch(2), reply, MEMO_KEY)


def test_envelope_for_another_key_is_refused_and_blocks_no_other_increment():
    coordinator = InMemoryCoordinator()
    other_mask = create_mask(X25519PrivateKey.generate().public_key().public_bytes_raw().hex())
    sealed = upload_masked(coordinator, "a", mask=other_mask)
    upload_masked(coordinator, "b")
    merge_pending(coordinator, InMemoryAggregator())
    assert coordinator.upload(sealed).code is RefusalCode.MALFORMED
    assert get_totals(coordinator) == {TEA: (1, 12, 10, 3)}


def test_garbage_vector_leaves_only_its_cohort_out():
    """At this cost, random bytes are plausible with a probability below 1e-14."""

    def mask_with_garbage(increment):
        return replace(MASK(increment), noised_values=os.urandom(8))

    coordinator = InMemoryCoordinator(budget=10**9)
    masks = {"a": mask_with_garbage, "b": MASK, "c": MASK}
    sealed = [upload_masked(coordinator, store_id, mask=mask, cost=10**9) for store_id, mask in masks.items()]
    merge_pending(coordinator, InMemoryAggregator())
    assert all("not counted" in coordinator.upload(item).message for item in sealed[:2])
    assert coordinator.state.merged_count == 1
    assert coordinator.state.aggregation.out_of_range_cohort_count == 1
    assert (get_totals(coordinator), get_totals(coordinator, "rural")) == ({}, {TEA: (1, 12, 10, 3)})
    assert np.frombuffer(coordinator.state.evidence, EVIDENCE_ROW_DTYPE)["segment_index"].tolist() == [1]


def test_excluded_store_is_in_the_totals_but_not_in_the_evidence_until_it_is_included():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(SetExcluded("a", True))
    upload_masked(coordinator, "a")
    upload_masked(coordinator, "b", values={"tea": (5, 1)})
    merge_pending(coordinator, InMemoryAggregator())
    assert get_totals(coordinator) == {TEA: (2, 24, 15, 4)}
    for is_excluded, expected_counts in ((True, [5]), (False, [10, 5])):
        coordinator.apply_change(SetExcluded("a", is_excluded))
        rows = EvidenceCopy().apply_update(EvidenceSender().build_update(coordinator.state))
        assert rows["noised_count"].tolist() == expected_counts


def test_restore_recovers_the_same_noised_sums():
    coordinator, aggregator = InMemoryCoordinator(), InMemoryAggregator(add_noise)
    backup = coordinator.create_backup()
    first, _ = upload_masked(coordinator, "a"), upload_masked(coordinator, "b")
    merge_pending(coordinator, aggregator, add_noise)
    expected = get_totals(coordinator)
    coordinator.restore_backup(backup)
    assert coordinator.exchange(first, granted_epoch=1).code is RefusalCode.PENDING
    merge_pending(coordinator, aggregator, add_noise)
    assert coordinator.upload(first).acknowledgement.sequence == 1
    assert get_totals(coordinator) == expected


@given(st.lists(st.sampled_from(["a", "b", "close", "ask", "deliver", "backup", "restore"]), max_size=30), st.randoms())
def test_each_increment_counts_once_through_stale_leaders_and_restores(steps, random_source):
    coordinator, aggregator = InMemoryCoordinator(upload_interval_s=0), InMemoryAggregator()
    sealed, batches, commands, backup = [], [], [], coordinator.create_backup()
    sequences = itertools.count(1)
    for step in steps:
        if step in ("a", "b") and sum(item.store_id == step for item in sealed) < 3:
            sequence = 1 + sum(item.store_id == step for item in sealed)
            sealed.append(seal_increment(step, sequence, {"tea": (2 ** next(sequences), 1)}, mask=MASK))
            coordinator.exchange(sealed[-1])
        elif step == "close":
            coordinator.advance_time()
            batches.append(close_batch(coordinator.state, coordinator.apply))
        elif step == "ask" and batches:
            commands.append(request_batch(random_source.choice(batches), aggregator))
        elif step == "deliver" and commands:
            coordinator.apply(random_source.choice(commands))
        elif step == "backup":
            backup = coordinator.create_backup()
        elif step == "restore":
            coordinator.restore_backup(backup)
    for item in sealed:
        coordinator.exchange(item, granted_epoch=1)
    merge_pending(coordinator, aggregator)
    assert all(coordinator.upload(item).acknowledgement.sequence == item.sequence for item in sealed)
    count = len(sealed)
    assert get_totals(coordinator).get(TEA, (0, 0, 0, 0)) == (count, 12 * count, 2 ** (count + 1) - 2, count)


@given(st.binary(max_size=120), st.lists(st.binary(max_size=16), max_size=2), st.lists(st.integers(0, 3), max_size=2))
def test_arbitrary_reply_is_interpreted_or_raises_protocol_error(memo, mask_sums, indexes):
    coordinator, batch, _ = close_two_member_batch()
    real_memo = build_request(batch, MEMO_KEY, add_no_noise).memo
    for reply in (BatchReply(memo, tuple(mask_sums), tuple(indexes)), BatchReply(real_memo, tuple(mask_sums))):
        with contextlib.suppress(ProtocolError):
            coordinator.apply(interpret_reply(batch, reply, MEMO_KEY))
    rejected_count = 2 * coordinator.state.aggregation.out_of_range_cohort_count
    assert coordinator.state.merged_count + len(coordinator.state.aggregation.pending) + rejected_count == 2


@given(st.binary(max_size=128))
def test_arbitrary_envelope_is_reported_as_invalid(envelope):
    member = build_request(close_two_member_batch()[1], MEMO_KEY, add_no_noise).cohorts[0][0]
    for candidate in (envelope, bytes(32) + envelope):
        request = BatchRequest(1, ((replace(member, envelope=candidate),),))
        assert InMemoryAggregator().ask(request) == BatchReply(invalid_indexes=(0,))


def test_unusable_aggregator_key_is_a_configuration_error():
    with pytest.raises(ConfigurationError, match="aggregator_key"):
        create_mask("00" * 32)


def test_audit_catches_a_repeated_member_a_wrong_sum_and_a_missing_noise_draw():
    _, batch, sealed = close_two_member_batch()
    increments = {compute_digest(item.sealed_bytes): decode_message(item.sealed_bytes, Increment) for item in sealed}
    (cohort,) = request_batch(batch, InMemoryAggregator(add_noise), add_noise).cohorts
    assert audit_cohorts([cohort], increments, PRIVATE_KEY).violations == []
    assert "in two cohorts" in audit_cohorts([cohort, cohort], increments, PRIVATE_KEY).violations[0]
    wrong_cohort = replace(cohort, values=b"\x00\x00\x00\x40" * 2)
    assert "differs from its members" in audit_cohorts([wrong_cohort], increments, PRIVATE_KEY).violations[0]
    cohorts = [request_batch(batch, InMemoryAggregator(), add_noise).cohorts[0] for _ in range(500)]
    assert "times the variance of two draws" in audit_cohorts(cohorts, increments, PRIVATE_KEY).violations[-1]


def test_segment_without_estimates_has_cohorts_of_one_store():
    """A pooled row would escape the checks against faulty stores."""
    coordinator = InMemoryCoordinator()
    coordinator.state.aggregation.cohort_rules = {}
    for store_id in "ab":
        upload_masked(coordinator, store_id)
    assert list(map(len, choose_cohorts(coordinator.state))) == [1, 1]
