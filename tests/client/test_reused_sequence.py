"""After a restore without a copy of the settings, a running clone can take a sequence number of the original."""

import shutil

import pytest

from fedbandit.coordinator.serving.store_api import parse_resend_request
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import ResendRequest, ResentIncrement
from fedbandit.protocol.view import KnownSections
from fedbandit.server.http import hash_token
from tests.client.harness import SnapshotClient
from tests.client.test_customer_filter import list_sums, open_store, upload_round
from tests.coordinator.harness import InMemoryCoordinator, seal_increment


@pytest.mark.parametrize("has_seen_epoch", [False, True])
@pytest.mark.parametrize(("original_count", "clone_count"), [(5, 1), (5, 4), (5, 5), (36, 1), (36, 34)])
def test_original_charges_a_grant_under_its_own_sequence_number(
    coordinator, tmp_path, has_seen_epoch, original_count, clone_count
):
    store, backup = open_store(tmp_path / "state", coordinator), coordinator.create_backup()
    store.client.close()
    shutil.copytree(store.directory, tmp_path / "clone")
    store.start_client()
    clone = open_store(tmp_path / "clone", coordinator, client_class=SnapshotClient, seed=1)
    for _ in range(original_count):
        upload_round(store, "other")
    coordinator.restore_backup(backup)
    while has_seen_epoch and "sent again" not in (store.status.last_error or ""):
        store.clock.advance_time(store.client.run_step() + 1e-6)
    clone.skip_time(601)
    for _ in range(clone_count):
        upload_round(clone)
    store.run_for(600)
    upload_round(store)
    assert list_sums(clone) == [1] + [0] * (clone_count - 1)
    assert sum(list_sums(store)[original_count:]) == 0
    assert coordinator.account.merged_count == original_count
    assert coordinator.machine.state.merged_count == original_count + clone_count


@pytest.mark.parametrize(("field_count", "expected_merged_count"), [(1, 3), (2, 2)])
def test_only_a_resend_with_stops_at_conflict_skips_later_increments(field_count, expected_merged_count):
    coordinator = InMemoryCoordinator()
    coordinator.restore_backup(coordinator.create_backup())
    coordinator.advance_time(3_600)
    increments = tuple(ResentIncrement(seal_increment("a", sequence).sealed_bytes, 0, 1) for sequence in (1, 2, 3))
    request = parse_resend_request(hash_token("a"), encode_message(ResendRequest("a", increments, KnownSections())))
    coordinator.exchange(seal_increment("a", 2, {"coffee": (7, 2)}))
    coordinator.apply(decode_message(encode_message(request.command), list)[: 1 + field_count])
    assert coordinator.state.accounts["a"].merged_count == expected_merged_count
