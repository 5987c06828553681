"""Exactly once, noised once."""

import gc
import itertools
import shutil
import sqlite3
from contextlib import closing

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.client.budget.audit import read_increments
from fedbandit.client.budget.sealed_increments import IncrementState, SealedIncrement
from fedbandit.coordinator.operator_changes.changes import SetStoreToken
from fedbandit.coordinator.state.commands import Reserve
from fedbandit.privacy.noise import NoisePool
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import RESEND_PATH, RESERVE_PATH, UPLOAD_PATH, VIEW_PATH, Grant, UploadReply, ViewReply
from fedbandit.protocol.store_config import PrivacyConfig
from fedbandit.server.http import hash_token
from tests.client.harness import (
    BUDGET,
    INCREMENT_COST,
    STORE_ID,
    TOKEN,
    Coordinator,
    ManualClock,
    SnapshotClient,
    Store,
    create_config,
    fail_writes,
)


def list_paths(store):
    return [exchange.path for exchange in store.link.exchanges if exchange.path != VIEW_PATH]


def test_increment_is_reserved_uploaded_and_acknowledged(store, coordinator):
    store.serve_customers(3, redeemed=True)
    store.serve_customers(5, redeemed=False)
    store.run_for(32)
    (increment,) = store.link.list_increments()
    (sealed,) = read_increments(store.directory)
    assert list_paths(store) == [RESERVE_PATH, UPLOAD_PATH]
    assert (increment.decision_counts, list(increment.unpack_values())) == ((4,), [(4, 3)])
    assert sealed.state is IncrementState.ACKNOWLEDGED
    assert store.client.select_offer().view_version >= sealed.acknowledgement.merged_version
    assert store.status.lifetime_cost == coordinator.account.lifetime_cost == INCREMENT_COST


def test_default_planner_uploads_on_demand(coordinator, tmp_path):
    coordinator.publish_demand()
    store = Store(coordinator, tmp_path, create_planner=lambda: None)
    for _ in range(300):
        store.serve_customers(1)
        store.run_for(1)
    assert store.status.acknowledged_sequence == coordinator.account.merged_count == 1


@pytest.mark.parametrize("path", [RESERVE_PATH, UPLOAD_PATH])
def test_lost_replies_and_a_crash_change_neither_bytes_nor_cost(coordinator, tmp_path, path):
    store = Store(coordinator, tmp_path, sampler=NoisePool().add_noise)
    store.link.lost_reply_paths = {path}
    store.upload_increment()
    assert store.status.pending_sequence == 1
    assert "the reply was lost" in store.status.last_error
    store.link.lost_reply_paths = set()
    request_count = len(store.link.exchanges)
    store.restart_after_crash()
    assert [exchange.path for exchange in store.link.exchanges[request_count:]] == [RESERVE_PATH, UPLOAD_PATH]
    assert set(store.link.list_sent_bytes()) == {read_increments(tmp_path)[0].sealed_bytes}
    assert (store.status.acknowledged_sequence, store.status.last_error) == (1, None)
    assert store.status.lifetime_cost == coordinator.account.lifetime_cost == INCREMENT_COST


def test_increments_are_an_upload_interval_apart_across_a_restart(store):
    store.serve_customers(4)
    store.run_for(32)
    store.restart_after_crash()
    store.serve_customers(4)
    store.run_for(640)
    first_s, second_s = (exchange.time_s for exchange in store.link.exchanges if exchange.path == RESERVE_PATH)
    assert second_s - first_s >= 600


def test_store_waits_for_the_coordinators_longer_interval(coordinator, tmp_path):
    store = Store(coordinator, tmp_path, config=create_config(upload_interval_s=0))
    for _ in range(2):
        store.serve_customers(4)
        store.run_for(32)
    assert "too_early" in store.status.last_error
    store.run_for(600)
    assert store.status.acknowledged_sequence == 2
    assert list_paths(store).count(RESERVE_PATH) <= 4


def test_payload_outlives_a_revoked_token(store, coordinator):
    store.link.lost_reply_paths = {RESERVE_PATH}
    store.upload_increment()
    store.link.lost_reply_paths = set()
    coordinator.apply_change(SetStoreToken(STORE_ID, None))
    store.run_for(60)
    assert "unauthenticated" in store.status.last_error
    coordinator.apply_change(SetStoreToken(STORE_ID, hash_token(TOKEN)))
    store.run_for(10)
    assert store.status.acknowledged_sequence == 1


def test_restored_store_adopts_the_ledger_and_drops_its_evidence(store, coordinator, tmp_path):
    store.serve_customers(4)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "backup")
    store.start_client()
    store.skip_time(601)
    restored = Store(coordinator, tmp_path / "backup", seed=1, client_class=SnapshotClient)
    restored.skip_time(601)
    assert restored.link.list_sent_bytes() == []
    assert restored.status.lifetime_cost == INCREMENT_COST
    restored.upload_increment()
    assert [increment.sequence for increment in restored.link.list_increments()] == [2]


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_restored_store_resends_the_increment_that_was_pending_in_its_copy(store, coordinator, tmp_path, is_in_backup):
    """The original has uploaded it since, and so many later ones that the copy is told `superseded`."""
    backup = coordinator.create_backup()
    store.link.lost_reply_paths = {UPLOAD_PATH}
    store.upload_increment()
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "copy")
    store.link.lost_reply_paths = set()
    store.start_client()
    for _ in range(4):
        store.skip_time(601)
        store.upload_increment()
    backup = coordinator.create_backup() if is_in_backup else backup
    restored = Store(coordinator, tmp_path / "copy", seed=1)
    restored.run_for(60)
    assert "superseded" in read_increments(restored.directory)[0].refusal
    expected_count = coordinator.account.merged_count if is_in_backup else 1
    for _ in range(2):
        coordinator.restore_backup(backup)
        restored.restart_after_crash()
        restored.skip_time(3_600)
        restored.run_for(60)
        assert (coordinator.account.merged_count, restored.status.pending_sequence) == (expected_count, None)


def test_clone_never_reveals_its_second_noise(store, coordinator, tmp_path):
    store.serve_customers(4)
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "clone")
    store.start_client()
    clone = Store(coordinator, tmp_path / "clone", seed=1, client_class=SnapshotClient)
    store.run_for(32)
    clone.run_for(2)
    (sealed,) = read_increments(clone.directory)
    assert (sealed.state, sealed.granted_epoch) == (IncrementState.REFUSED, 0)
    assert "conflict" in clone.status.last_error
    assert clone.link.list_sent_bytes() == []
    assert coordinator.account.merged_count == 1


def test_copy_of_a_stores_memory_reuses_no_draw(coordinator, tmp_path):
    """Both copies start with the same block, as after a snapshot of a virtual machine. Later blocks are zeros."""

    def start_copy(seed):
        block_indexes = itertools.count()

        class CopiedClient(StoreClient):
            @staticmethod
            def noise_pool_class():
                return NoisePool(draw_block=lambda count: np.arange(count) * 10**9 * (next(block_indexes) == 0))

        return Store(coordinator, tmp_path / str(seed), client_class=CopiedClient, sampler=None, seed=seed)

    copies = [start_copy(seed) for seed in range(2)]
    for copy in copies:
        copy.skip_time(61)
        copy.upload_increment()
    first, second = (list(copy.link.list_increments()[0].unpack_values()) for copy in copies)
    assert first != [(4, 4)]
    assert second == [(4, 4)]


def test_wiped_store_regains_no_budget(store, coordinator, tmp_path):
    for _ in range(5):
        store.upload_increment()
    wiped = Store(coordinator, tmp_path / "wiped", seed=1)
    wiped.upload_increment()
    assert wiped.status.lifetime_cost == 5 * INCREMENT_COST
    assert list_paths(wiped) == []


@pytest.mark.parametrize("has_pending", [False, True])
@pytest.mark.parametrize("kept_count", [0, 1, 3])
def test_new_epoch_recovers_what_the_backup_lacked(store, coordinator, kept_count, has_pending):
    backups = [coordinator.create_backup()]
    for _ in range(3):
        store.upload_increment()
        backups.append(coordinator.create_backup())
    if has_pending:
        store.link.lost_reply_paths = {RESERVE_PATH}
        store.upload_increment()
        store.link.lost_reply_paths = set()
    coordinator.restore_backup(backups[kept_count])

    def check_view(path, status, body):
        if store.status.view_version.epoch == 2:
            assert coordinator.account.merged_count >= 3
        return status, body

    store.link.rewrite_reply = check_view
    store.run_for(70)
    assert store.status.view_version.epoch == 2
    assert coordinator.account.merged_count == len(store.link.list_increments()) == 3 + has_pending
    assert coordinator.account.lifetime_cost == store.status.lifetime_cost


def test_view_of_a_new_epoch_is_rejected_until_the_resends_finish(store, coordinator):
    backup = coordinator.create_backup()
    store.upload_increment()
    coordinator.restore_backup(backup)
    store.link.lost_reply_paths = {RESEND_PATH}
    store.run_for(70)
    store.restart_after_crash()
    assert store.status.view_version.epoch == 1
    store.link.lost_reply_paths = set()
    store.run_for(10)
    assert (store.status.view_version.epoch, coordinator.account.merged_count) == (2, 1)


def create_store_with_long_history(directory, increment_count):
    coordinator = Coordinator(ManualClock(), period_limit=100 * BUDGET)
    backup = coordinator.create_backup()
    store = Store(coordinator, directory, config=create_config(privacy=PrivacyConfig(epsilon=100.0)))
    for _ in range(increment_count):
        store.upload_increment()
    return store, backup


def count_increments_in_memory():
    gc.collect()
    return sum(type(each) is SealedIncrement for each in gc.get_objects())


def test_long_history_stays_on_disk_and_is_resent_in_few_requests(tmp_path):
    initial_count, counts = count_increments_in_memory(), []
    store, backup = create_store_with_long_history(tmp_path, 150)
    assert count_increments_in_memory() == initial_count
    store.restart_after_crash()
    assert (count_increments_in_memory(), store.status.acknowledged_sequence) == (initial_count, 150)

    store.coordinator.restore_backup(backup)
    store.link.exchanges.clear()
    store.link.rewrite_reply = lambda path, *reply: counts.append(count_increments_in_memory() - initial_count) or reply
    store.run_for(62)
    assert list_paths(store) == [RESEND_PATH] * 5
    assert max(counts) <= 64
    assert (store.status.view_version.epoch, store.status.last_error) == (2, None)
    assert store.coordinator.account.lifetime_cost == store.status.lifetime_cost == 150 * INCREMENT_COST


def test_second_restore_during_resends_loses_nothing(tmp_path):
    store, backup = create_store_with_long_history(tmp_path, 70)
    store.coordinator.restore_backup(backup)

    def restore_again(path, *reply):
        if path == RESEND_PATH and store.coordinator.machine.state.version.epoch == 2:
            store.coordinator.restore_backup(backup)
        return reply

    store.link.rewrite_reply = restore_again
    store.run_for(62)
    assert (store.status.view_version.epoch, store.status.last_error) == (3, None)
    assert store.coordinator.account.merged_count == 70


def test_new_epoch_on_a_full_disk_keeps_the_resends(store, coordinator):
    backup = coordinator.create_backup()
    store.upload_increment()
    coordinator.restore_backup(backup)
    with fail_writes():
        store.serve_customers(1)
        store.run_for(130)
        assert "being sent again" in store.status.last_error
    store.run_for(70)
    assert (store.status.view_version.epoch, coordinator.account.merged_count) == (2, 1)


def test_new_epoch_is_not_adopted_while_the_increments_are_unreadable(store, coordinator):
    backup = coordinator.create_backup()
    store.upload_increment()
    with closing(sqlite3.connect(store.directory / "store.sqlite3")) as connection, connection:
        connection.execute("UPDATE releases SET checksum = checksum + 1")
    coordinator.restore_backup(backup)
    store.run_for(130)
    assert store.status.view_version.epoch == 1
    assert "row 1 of releases has a wrong checksum" in store.status.last_error


def test_refused_resend_is_reported_and_is_sent_to_the_next_epoch(store, coordinator):
    backup = coordinator.create_backup()
    store.upload_increment()
    coordinator.restore_backup(backup)
    coordinator.apply_command(Reserve(STORE_ID, hash_token(TOKEN), 1, bytes(32), INCREMENT_COST, 0, 0, True))
    store.run_for(130)
    assert store.status.view_version.epoch == 2
    assert "lacks 1 acknowledged" in store.status.last_error
    store.restart_after_crash()
    coordinator.restore_backup(backup)
    store.run_for(130)
    assert (coordinator.account.merged_count, store.status.last_error) == (1, None)
    assert list_paths(store).count(RESEND_PATH) == 2


def test_stale_view_is_rejected_and_the_next_replica_is_asked(store, coordinator):
    stale_reply = coordinator.answer_request(VIEW_PATH, store.link.exchanges[0].body)
    store.upload_increment()
    version = store.status.view_version
    store.link.rewrite_reply = lambda *reply: stale_reply
    store.run_for(70)
    assert store.status.view_version == version
    assert store.status.view_age_s >= 70
    assert "older than" in store.status.last_error
    assert len({exchange.replica_url for exchange in store.link.exchanges[-3:]}) == 3


def test_view_without_an_acknowledged_increment_is_rejected(store):
    def drop_increment(path, status, body):
        reply = decode_message(body, ViewReply)
        return status, encode_message(replace(reply, ledger=replace(reply.ledger, merged_sequence=0)))

    store.upload_increment()
    version = store.status.view_version
    store.link.rewrite_reply = drop_increment
    store.run_for(70)
    assert store.status.view_version == version
    assert "lacks the acknowledged sequence 1" in store.status.last_error


def test_grant_for_other_bytes_uploads_nothing(store):
    def change_digest(path, status, body):
        if path == RESERVE_PATH:
            body = encode_message(replace(decode_message(body, Grant), digest=bytes(32)))
        return status, body

    store.link.rewrite_reply = change_digest
    store.upload_increment()
    assert store.link.list_sent_bytes() == []


def test_acknowledgement_is_not_taken_without_a_usable_view(store):
    def break_view(path, status, body):
        if path == UPLOAD_PATH:
            reply = decode_message(body, UploadReply)
            body = encode_message(replace(reply, view=replace(reply.view, catalogue=b"\xc1")))
        return status, body

    store.link.rewrite_reply = break_view
    store.upload_increment()
    assert (store.status.pending_sequence, store.status.acknowledged_sequence) == (1, 0)


@given(path=st.sampled_from([VIEW_PATH, RESERVE_PATH, UPLOAD_PATH]), index=st.integers(0), byte=st.integers(0, 255))
def test_damaged_reply_never_raises_or_lowers_the_charges(tmp_path_factory, path, index, byte):
    def change_byte(reply_path, status, body):
        position = index % len(body)
        return status, body[:position] + bytes([byte]) + body[position + 1 :] if reply_path == path else body

    coordinator = Coordinator(ManualClock())
    store = Store(coordinator, tmp_path_factory.mktemp("state"))
    coordinator.publish_demand()
    store.link.rewrite_reply = change_byte
    store.upload_increment()
    assert store.status.lifetime_cost >= coordinator.account.lifetime_cost
    store.client.close()
