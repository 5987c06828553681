"""Checkpoints that take several batches."""

import random

import pytest

from fedbandit.coordinator.aggregation import checkpoints
from fedbandit.coordinator.aggregation.batches import ClosedBatch, build_request
from fedbandit.coordinator.operator_changes.changes import Enrolment, UpsertOffers, UpsertStores
from fedbandit.coordinator.state import archiving
from fedbandit.coordinator.state.commands import CheckpointPart
from fedbandit.protocol.aggregation import MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.limits import MAX_ID_LENGTH, MAX_OFFER_COUNT, MAX_OFFERS_PER_INCREMENT
from fedbandit.server.http import hash_token
from fedbandit.server.ingress import MAX_AUTHORIZED_BODY_BYTES
from tests.aggregator.harness import MEMO_KEY, InMemoryDriver, add_no_noise, close_batch
from tests.aggregator.test_cohorts import add_noise, upload_masked
from tests.aggregator.test_restores import LARGE_BUDGET, create_parties, merge_increments, set_checkpoint_interval

STORE_IDS = [f"店舗-{index}" for index in range(6)]


def create_chain():
    """Each store is in a segment of its own."""
    coordinator, aggregator = create_parties(add_noise)
    stores = tuple(Enrolment(each, each, hash_token(each), LARGE_BUDGET) for each in STORE_IDS)
    coordinator.apply_change(UpsertStores(stores))
    return coordinator, aggregator


def list_totals(state):
    return {name: (state.get_totals(name).copy(), each.checksum) for name, each in state.segments.items()}


@pytest.mark.parametrize("seed", range(20))
def test_backup_of_any_age_recovers_the_totals_from_parts_through_a_second_restore(monkeypatch, seed):
    source, (coordinator, aggregator) = random.Random(seed), create_chain()
    monkeypatch.setattr(checkpoints, "MAX_PART_BYTES", source.choice([1, 60]))
    monkeypatch.setattr("fedbandit.aggregator.service.MAX_RANGE_BYTES", 1)
    backups, sealed = [coordinator.create_backup()], {each: [] for each in STORE_IDS}
    with set_checkpoint_interval(source.choice([1, 7])):
        for _ in range(40):
            store_id, offer_id = source.choice(STORE_IDS), source.choice(["tea", "coffee"])
            sequence = len(sealed[store_id]) + 1
            sealed[store_id].append(upload_masked(coordinator, store_id, sequence, {offer_id: (9, 2)}))
            InMemoryDriver(coordinator, aggregator, add_noise).run_steps()
            backups.append(coordinator.create_backup())
    assert len(aggregator.replicated.machine.batches) <= 15
    expected = list_totals(coordinator.state)
    coordinator.restore_backup(source.choice(backups))
    InMemoryDriver(coordinator, aggregator, add_noise).run_steps(source.randrange(4))
    coordinator.restore_backup(coordinator.create_backup())
    InMemoryDriver(coordinator, aggregator, add_noise).run_steps()
    for increments in filter(None, sealed.values()):
        assert coordinator.resend(*increments).ledger.merged_count == len(increments)
    assert list_totals(coordinator.state) == expected and not coordinator.state.aggregation.unclaimed_row_count


def create_long_id(index):
    return f"{index:05}".translate({ord(str(digit)): 0x20000 + digit for digit in range(10)}).ljust(MAX_ID_LENGTH, "𠮷")


def fill_totals(state, offer_count):
    rows = {each: (each, 2**30, 2**40, 2**40, 2**40) for each in map(create_long_id, range(offer_count))}
    state.aggregation.totals, state.aggregation.row_count_since_checkpoint = dict.fromkeys(STORE_IDS, rows), 10**9


@pytest.mark.parametrize("cluster_version", [5, 6])
def test_parts_are_bounded_in_bytes_and_wait_for_the_finalization(cluster_version):
    state = create_chain()[0].state
    state.cluster_version = cluster_version
    fill_totals(state, 3_000)
    checkpoint = ClosedBatch.from_state(state).checkpoint
    assert isinstance(checkpoint, CheckpointPart) if cluster_version == 6 else checkpoint is None
    assert len(encode_message(checkpoint)) <= checkpoints.MAX_PART_BYTES


def test_largest_batch_with_the_largest_segment_fits_a_request_and_a_reply():
    coordinator, _ = create_chain()
    offer_ids = list(map(create_long_id, range(MAX_OFFERS_PER_INCREMENT // 4)))
    coordinator.apply_change(UpsertOffers(tuple(map(Offer, offer_ids))))
    store_ids = [f"store-{index}" for index in range(MAX_BATCH_ROW_COUNT // len(offer_ids))]
    coordinator.apply_change(UpsertStores(tuple(Enrolment(x, x, hash_token(x), LARGE_BUDGET) for x in store_ids)))
    for store_id in store_ids:
        upload_masked(coordinator, store_id, 1, dict.fromkeys(offer_ids, (9, 2)))
    fill_totals(coordinator.state, MAX_OFFER_COUNT + archiving.MAX_RETIRED_COUNT)
    request = build_request(close_batch(coordinator.state, coordinator.apply), MEMO_KEY, add_no_noise)
    assert len(request.list_members()) == len(store_ids) and request.is_checkpoint
    assert 8 * 2**20 < len(request.memo) < len(encode_message(request)) < MAX_AUTHORIZED_BODY_BYTES < MAX_BATCH_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a checkpoint has only the totals of deleted batches")
@set_checkpoint_interval(2)
def test_old_backup_recovers_the_evidence_of_deleted_batches():
    coordinator, aggregator = create_parties()
    backup = coordinator.create_backup()
    merge_increments(coordinator, aggregator, range(1, 9))
    expected_byte_count = len(coordinator.state.evidence)
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert len(coordinator.state.evidence) == expected_byte_count
