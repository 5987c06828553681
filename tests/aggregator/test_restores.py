"""The replay of batches after a restore, and the deletion of old batches."""

import itertools
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.aggregator import service
from fedbandit.aggregator.machine import AggregatorMachine
from fedbandit.coordinator.aggregation import batches
from fedbandit.coordinator.aggregation.batches import ClosedBatch, build_request, interpret_reply
from fedbandit.coordinator.state import evidence
from fedbandit.protocol.aggregation import BatchReply, BatchRequest, CohortMember, MaskTerms
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.increment import Increment
from fedbandit.protocol.messages import ResendReply, UploadReply
from fedbandit.protocol.refusals import RefusalCode, RefusedError
from fedbandit.protocol.sequence_ranges import MAX_RANGE_COUNT, contains_sequence, merge_ranges
from fedbandit.replication.log import Snapshot
from fedbandit.replication.state_machine import encode_genesis
from tests.aggregator.harness import MASK, MEMO_KEY, InMemoryAggregator, InMemoryDriver, add_no_noise, close_batch
from tests.aggregator.test_cohorts import TEA, add_noise, get_totals, upload_masked
from tests.coordinator.harness import InMemoryCoordinator, seal_increment

LARGE_BUDGET = 10**12


def set_checkpoint_interval(row_count):
    return mock.patch.object(batches, "CHECKPOINT_INTERVAL_ROW_COUNT", row_count)


def create_parties(sampler=add_no_noise):
    return InMemoryCoordinator(upload_interval_s=0, budget=LARGE_BUDGET), InMemoryAggregator(sampler)


def merge_increments(coordinator, aggregator, sequences, store_id="a"):
    """Each gets a batch of its own."""
    sealed = []
    for sequence in sequences:
        sealed.append(upload_masked(coordinator, store_id, sequence))
        InMemoryDriver(coordinator, aggregator, aggregator.sampler).run_steps()
    return sealed


def test_replay_reads_many_batches_with_one_request_and_resends_need_none():
    coordinator, aggregator = create_parties(add_noise)
    backup = coordinator.create_backup()
    sealed = merge_increments(coordinator, aggregator, range(1, 65))
    expected = get_totals(coordinator)
    coordinator.restore_backup(backup)
    assert coordinator.resend(*sealed[:32]).code is RefusalCode.PENDING
    assert InMemoryDriver(coordinator, aggregator).run_steps().request_count == 2
    assert [len(coordinator.resend(*part).acknowledgements) for part in (sealed[:32], sealed[32:])] == [32, 32]
    assert (get_totals(coordinator), coordinator.state.accounts["a"].lifetime_cost) == (expected, 6_400)


def test_neither_state_grows_with_the_number_of_increments(monkeypatch):
    monkeypatch.setattr(evidence, "MAX_EVIDENCE_ROW_COUNT", 20)
    (coordinator, aggregator), sizes = create_parties(), []
    with set_checkpoint_interval(20):
        for first in range(1, 400, 100):
            merge_increments(coordinator, aggregator, range(first, first + 100))
            aggregator.restart()
            sizes.append((len(encode_genesis(aggregator.replicated.machine)), len(coordinator.create_backup())))
    assert all(last < 1.1 * first for first, last in zip(sizes[0], sizes[-1], strict=True))
    assert (len(aggregator.replicated.machine.batches), aggregator.replicated.machine.increment_count) == (40, 400)


@set_checkpoint_interval(2)
def test_seed_of_a_deleted_batch_is_never_unmasked_again():
    coordinator, aggregator = create_parties()
    sealed = merge_increments(coordinator, aggregator, range(1, 4))
    merge_increments(coordinator, aggregator, range(1, 8), "b")
    aggregator.restart()
    increments = [decode_message(item.sealed_bytes, Increment) for item in sealed]
    members = tuple(CohortMember(MaskTerms.from_increment(each), each.envelope) for each in increments)
    assert aggregator.ask(BatchRequest(11, (members,))) == BatchReply(used_indexes=(2,), invalid_indexes=(0, 1))
    with pytest.raises(RefusedError, match="batch 1 was deleted"):
        aggregator.ask(BatchRequest(1, (members,)))


@pytest.mark.parametrize("has_released_batches", [False, True])
@pytest.mark.parametrize("backup_index", [0, 1, 3, 6, 11])
@set_checkpoint_interval(2)
def test_backup_of_any_age_recovers_the_same_noised_totals(backup_index, has_released_batches):
    """Each backup holds a pending increment. A coordinator of release 0.1.0 sends no checkpoint."""
    (coordinator, aggregator), backups, sealed = create_parties(add_noise), [], []
    for sequence in range(1, 13):
        sealed.append(upload_masked(coordinator, "a", sequence, {"tea": (9, 2), "coffee": (sequence, 1)}))
        coordinator.exchange(seal_increment("b", sequence))
        backups.append(coordinator.create_backup())
        is_released = has_released_batches and sequence < 4
        with mock.patch.object(
            batches, "build_checkpoint", (lambda *_: None) if is_released else batches.build_checkpoint
        ):
            InMemoryDriver(coordinator, aggregator, add_noise).run_steps()
    expected = get_totals(coordinator)
    coordinator.restore_backup(backups[backup_index])
    InMemoryDriver(coordinator, aggregator, add_noise).run_steps()
    reply = coordinator.resend(*sealed)
    for sequence in range(backup_index + 2, 13):
        coordinator.exchange(seal_increment("b", sequence))
    assert len(reply.acknowledgements) + len(reply.superseded_digests) == reply.ledger.merged_count == 12
    assert get_totals(coordinator) == expected


@set_checkpoint_interval(1)
def test_only_the_first_batch_of_an_epoch_can_skip_to_a_checkpoint():
    """Otherwise each skip would let a dishonest aggregator substitute one more unused memo."""
    (coordinator, aggregator), commands = create_parties(), []
    backup = coordinator.create_backup()
    for sequence in range(1, 6):
        upload_masked(coordinator, "a", sequence)
        coordinator.advance_time()
        batch = close_batch(coordinator.state, coordinator.apply)
        reply = aggregator.ask(build_request(batch, MEMO_KEY, add_no_noise))
        commands.append(interpret_reply(ClosedBatch(sequence), reply, MEMO_KEY))
        coordinator.apply(commands[-1])
    coordinator.restore_backup(backup)
    coordinator.apply(commands[2], commands[4])
    assert (coordinator.state.aggregation.batch_count, get_totals(coordinator)[TEA][0]) == (3, 3)


class MaskingStore:
    """Sends what the client would: its resends first, and then its pending increment."""

    def __init__(self, store_id):
        self.store_id, self.acknowledged, self.pending, self.resends = store_id, [], None, []

    def send_request(self, coordinator):
        if self.resends:
            if isinstance(reply := coordinator.resend(*self.resends), ResendReply):
                sequences = {each.sequence for each in reply.acknowledgements}
                is_done = len(sequences) + len(reply.superseded_digests) == len(self.resends)
                self.resends = [] if is_done else [each for each in self.resends if each.sequence not in sequences]
        elif self.pending and isinstance(coordinator.exchange(self.pending, granted_epoch=1), UploadReply):
            self.acknowledged, self.pending = [*self.acknowledged, self.pending], None


@given(
    st.lists(st.sampled_from([*["a", "b", "merge"] * 3, "step", "backup", "restore"]), min_size=30, max_size=80),
    st.randoms(),
)
def test_each_increment_counts_once_through_deletions_and_restores(steps, random_source):
    with set_checkpoint_interval(1):
        run_history(steps, random_source)


def run_history(steps, random_source):
    coordinator, aggregator = create_parties()
    stores, backups, exponents = (
        {name: MaskingStore(name) for name in "ab"},
        [coordinator.create_backup()],
        itertools.count(),
    )
    for step in steps:
        if store := stores.get(step):
            store.send_request(coordinator)
            if not (store.pending or store.resends) and len(store.acknowledged) < 12:
                values = {"tea": (2 ** next(exponents), 1)}
                store.pending = seal_increment(step, len(store.acknowledged) + 1, values, mask=MASK, cost=1_000)
                store.send_request(coordinator)
        elif step == "backup":
            backups.append(coordinator.create_backup())
        elif step == "restore":
            coordinator.restore_backup(random_source.choice(backups))
            for store in stores.values():
                store.resends = store.acknowledged
        else:
            InMemoryDriver(coordinator, aggregator).run_steps(1 if step == "step" else 1_000)
            aggregator.restart()
    for store in [*stores.values()] * 4:
        InMemoryDriver(coordinator, aggregator).run_steps()
        store.send_request(coordinator)
    count = next(exponents)
    assert sum(len(store.acknowledged) + len(store.resends) for store in stores.values()) == count
    assert coordinator.state.merged_count == count
    assert get_totals(coordinator).get(TEA, (0, 0, 0, 0)) == (count, 12 * count, 2**count - 1, count)


@pytest.mark.parametrize("checkpoint_interval", [1, 1_000])
def test_resend_of_a_batch_that_the_aggregator_lost_is_refused(checkpoint_interval):
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    with set_checkpoint_interval(checkpoint_interval):
        sealed = merge_increments(coordinator, aggregator, range(1, 6))
        snapshot = Snapshot(0, encode_genesis(aggregator.replicated.machine))
        sealed += merge_increments(coordinator, aggregator, [6])
    aggregator.replicated.restore_snapshot(snapshot)
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert [each.sequence for each in coordinator.resend(*sealed).acknowledgements] == [1, 2, 3, 4, 5]
    refusal = coordinator.resend(sealed[-1])
    assert (refusal.code, refusal.ledger.lifetime_cost) == (RefusalCode.CONFLICT, 600)
    assert coordinator.state.merged_count == get_totals(coordinator)[TEA][0] == 5
    assert coordinator.state.aggregation.uncounted_resend_count == 1


def test_out_of_range_increment_is_not_acknowledged_as_used_after_a_restore():
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    sealed = upload_masked(coordinator, "a", values={"tea": (10, 500)}, cost=10**9)
    InMemoryDriver(coordinator, aggregator).run_steps()
    coordinator.restore_backup(backup)
    coordinator.exchange(sealed, granted_epoch=1)
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert (coordinator.state.merged_count, get_totals(coordinator)) == (0, {})
    assert coordinator.upload(sealed).code is RefusalCode.MALFORMED


@pytest.mark.parametrize("page_store_count", [1, 1_000])
@set_checkpoint_interval(1)
def test_checkpoint_acknowledges_only_its_members_through_two_restores(monkeypatch, page_store_count):
    """The lost increments are resent first. In the second restore, later ones of their stores are deleted too."""
    monkeypatch.setattr(service, "MAX_PAGE_STORE_COUNT", page_store_count)
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    counted = [item for store_id in "ab" for item in merge_increments(coordinator, aggregator, range(1, 5), store_id)]
    snapshot = Snapshot(0, encode_genesis(aggregator.replicated.machine))
    lost = merge_increments(coordinator, aggregator, [5]) + merge_increments(coordinator, aggregator, [1], "c")
    aggregator.replicated.restore_snapshot(snapshot)
    for later_sequences in (range(6, 12), ()):
        coordinator.restore_backup(backup)
        InMemoryDriver(coordinator, aggregator).run_steps()
        assert [getattr(coordinator.resend(item), "code", None) for item in lost] == [RefusalCode.CONFLICT] * 2
        assert all(isinstance(coordinator.resend(item), ResendReply) for item in counted)
        assert coordinator.state.merged_count == get_totals(coordinator)[TEA][0] == len(counted)
        counted += merge_increments(coordinator, aggregator, later_sequences)
        aggregator.restart()


@pytest.mark.parametrize("is_upgraded", [False, True])
@set_checkpoint_interval(1)
def test_resends_are_acknowledged_if_release_0_2_deleted_their_batches(monkeypatch, is_upgraded):
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    sealed = merge_increments(coordinator, aggregator, range(1, 7))
    aggregator.replicated.machine._deleted.sequences.clear()
    if is_upgraded:
        sealed += merge_increments(coordinator, aggregator, range(7, 10))
    else:
        monkeypatch.setattr(AggregatorMachine, "list_deleted_sequences", lambda *_: None)
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert len(coordinator.resend(*sealed).acknowledgements) == len(sealed)


@given(st.lists(st.integers(1, 80)))
def test_ranges_contain_every_sequence_and_others_only_at_the_limit(sequences):
    ranges = merge_ranges((sequence, sequence) for sequence in sequences)
    extra = {each for each in range(82) if contains_sequence(ranges, each)} ^ set(sequences)
    assert len(ranges) <= MAX_RANGE_COUNT
    assert all(len(ranges) == MAX_RANGE_COUNT and each not in sequences and each < ranges[0][1] for each in extra)
