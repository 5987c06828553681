"""Stores expose a log that was rolled back, and cannot make an intact one look so."""

import shutil

import pytest
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.admin import recovery
from fedbandit.admin.client import AdminClient
from fedbandit.admin.deployment import CHANGES_FILE_NAME
from fedbandit.admin.health import probe_replicas
from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.coordinator.admin.backup_file import decode_backup
from fedbandit.coordinator.admin.schema import BACKUP_PATH
from fedbandit.coordinator.operator_changes.change_api import build_change_reply
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.coordinator.serving.witnesses import (
    build_witness,
    derive_witness_key,
    find_rollback,
    load_witness_key,
    sign_witness,
)
from fedbandit.coordinator.state.commands import ApplyChange, ReportRollback
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.messages import VIEW_PATH, ViewReply, ViewRequest
from fedbandit.protocol.view import KnownSections, ViewVersion
from fedbandit.replication.certificates import create_authority
from fedbandit.server.config import load_replica_config
from fedbandit.server.deployment import issue_certificates
from fedbandit.server.local_cluster import LocalCluster
from tests.admin.harness import run_chain
from tests.client.harness import FixedPlanner
from tests.console.harness import submit_change
from tests.coordinator.harness import InMemoryCoordinator, seal_increment
from tests.coordinator.live import ReplicaClient, create_test_deployment
from tests.waiting import wait_until

KEY = derive_witness_key("cluster")
PROGRESS = {
    "of its increments": lambda coordinator: coordinator.exchange(seal_increment("a", 1)),
    "ends at change": lambda coordinator: coordinator.apply_change(UpdateOffers(("tea",), is_paused=True)),
    "epoch": lambda coordinator: coordinator.restore_backup(coordinator.create_backup()),
}


def take_witness(coordinator):
    return build_witness(coordinator.state, coordinator.state.accounts["a"], KEY)


@pytest.mark.parametrize("expected", PROGRESS)
def test_witness_exposes_an_old_log_even_after_its_position_has_caught_up(expected):
    current, old = InMemoryCoordinator(), InMemoryCoordinator()
    PROGRESS[expected](current)
    witness = take_witness(current)
    for _ in range(10):
        old.advance_time(1)
    assert old.state.version.position > witness.version.position
    assert expected in find_rollback(old.state, "a", witness, KEY)
    assert find_rollback(current.state, "a", witness, KEY) is None


def test_witness_exposes_a_shorter_log_only_in_its_own_epoch():
    current, old = InMemoryCoordinator(), InMemoryCoordinator()
    current.advance_time(1)
    assert "position" in find_rollback(old.state, "a", take_witness(current), KEY)
    old.restore_backup(old.create_backup())
    assert find_rollback(old.state, "a", take_witness(current), KEY) is None


def test_witness_of_a_later_epoch_names_the_option_without_which_a_restore_can_stop_again():
    current = InMemoryCoordinator()
    current.restore_backup(current.create_backup())
    evidence = find_rollback(InMemoryCoordinator().state, "a", take_witness(current), KEY)
    assert f"--min-epoch {current.state.version.epoch + 1}" in evidence


def test_witness_of_another_store_or_cluster_proves_nothing():
    coordinator = InMemoryCoordinator()
    coordinator.exchange(seal_increment("a", 1))
    assert find_rollback(coordinator.state, "b", take_witness(coordinator), KEY) is None
    assert find_rollback(InMemoryCoordinator().state, "a", take_witness(coordinator), derive_witness_key("x")) is None


def test_faulty_stores_cannot_stop_the_cluster(tmp_path):
    deployment = create_test_deployment(tmp_path, store_count=4)
    client = ReplicaClient(deployment)
    claims = [
        {"version": ViewVersion(1, 2**40)},
        {"version": ViewVersion(9, 0)},
        {"merged_count": 9},
        {"change_count": 9},
    ]
    with LocalCluster(deployment.replica_config_paths):
        for store_id, claim in zip(deployment.store_configs, claims, strict=True):
            known = KnownSections(witness=replace(client.download(store_id).view.witness, **claim))
            assert isinstance(client.download(store_id, known), ViewReply)
        assert (
            "store 'store-0' has seen position"
            in probe_replicas(AdminClient(deployment.admin_config))[0].status.suspected_rollback
        )


@pytest.mark.parametrize("has_shared_key", [True, False])
def test_holder_of_a_backup_cannot_stop_the_cluster(tmp_path, has_shared_key):
    """A deployment from 0.4.0 lacks the key until its certificates are renewed. A store's token is needed then."""
    deployment = create_test_deployment(tmp_path, store_count=1)
    if not has_shared_key:
        deployment.replica_config_paths[0].with_name("shared.key").unlink()
    client, admin = ReplicaClient(deployment), AdminClient(deployment.admin_config)
    with LocalCluster(deployment.replica_config_paths):
        key = derive_witness_key(decode_backup(admin.send_request(BACKUP_PATH), tmp_path)[0])
        known = KnownSections(witness=sign_witness(key, "store-0", ViewVersion(1, 10**9), 0, 0))
        with client.connect() as connection:
            body = encode_message(ViewRequest("store-0", known))
            connection.request("POST", VIEW_PATH, body, {"Authorization": "Bearer removed"})
            assert connection.getresponse().status == 401
        assert probe_replicas(admin)[0].status.suspected_rollback is None
        assert isinstance(client.download("store-0", known if has_shared_key else None), ViewReply)
        assert probe_replicas(admin)[0].status.lacks_shared_key != has_shared_key


def test_replica_that_knows_of_its_rollback_confirms_no_change():
    coordinator = InMemoryCoordinator()
    coordinator.apply(ReportRollback(1, "a store has seen change 9"))
    with pytest.raises(InputError, match=r"nothing was changed.*force-start"):
        submit_change(coordinator, UpdateOffers(("tea",), value=2.0))
    command = ApplyChange("pause", coordinator.state.admin_token_hash, UpdateOffers(("coffee",), is_paused=True), True)
    submit_change(coordinator, command.change, command_id=command.command_id)
    assert build_change_reply(coordinator.state, command).is_deferred
    coordinator.restore_backup(coordinator.create_backup())
    assert not build_change_reply(coordinator.state, command).is_deferred
    assert submit_change(coordinator, UpdateOffers(("tea",), is_paused=True)).updated_count == 1


def test_single_replica_on_an_old_copy_of_its_whole_disk_stops_until_a_forced_start(tmp_path):
    def post_download():
        with client.connect() as connection:
            body = encode_message(ViewRequest("store-1", KnownSections()))
            connection.request("POST", VIEW_PATH, body, client.get_headers("store-1"))
            return connection.getresponse().read()

    catalogue = Catalogue((Offer("apple", outcome_window_s=0.1),))
    deployment = create_test_deployment(tmp_path / "chain", store_count=2, catalogue=catalogue)
    config, directory = deployment.store_configs["store-0"], deployment.replica_config_paths[0].parent
    admin, client = AdminClient(deployment.admin_config), ReplicaClient(deployment)
    old_copy = shutil.copytree(directory, tmp_path / "old")
    with (
        LocalCluster(deployment.replica_config_paths) as cluster,
        StoreClient(config, tmp_path / "state", planner=FixedPlanner(1)) as store,
    ):
        wait_until(lambda: store.select_offer() and store.get_status().acknowledged_sequence)
    shutil.rmtree(directory)
    old_copy.rename(directory)
    with (
        LocalCluster(deployment.replica_config_paths) as cluster,
        StoreClient(config, tmp_path / "state", planner=FixedPlanner(1_000)) as store,
    ):
        wait_until(lambda: "force-start" in (store.get_status().last_error or ""))
        assert b"store 'store-0' has seen" in post_download()
        cluster.stop_replica(0)
        recovery.force_start(cluster.configs[0], ChangeRecords(deployment.directory / CHANGES_FILE_NAME))
        cluster.start_replica(0)
        cluster.wait_until_ready()
        store.request_sync()
        wait_until(lambda: admin.get_status().merged_count >= store.get_status().acknowledged_sequence)
        assert isinstance(client.download("store-1"), ViewReply)


def test_image_with_the_previous_key_accepts_a_witness_but_the_previous_key_forges_none(tmp_path):
    config = load_replica_config(create_test_deployment(tmp_path, replica_count=1).replica_config_paths[0])
    config.shared_key_path.unlink()
    keys = [load_witness_key(config)[0]]
    for name in ("first", "second"):
        authority = create_authority(name)
        issue_certificates(authority, config)
        issue_certificates(authority, config)
        keys.append(load_witness_key(config)[0])
    image, coordinator = InMemoryCoordinator(), InMemoryCoordinator()
    coordinator.apply_change(UpdateOffers(("tea",), is_paused=True))
    witnesses = [build_witness(coordinator.state, coordinator.state.accounts["a"], key) for key in keys]
    accepted = [[bool(find_rollback(image.state, "a", each, key)) for each in witnesses] for key in keys]
    assert accepted == [[True, True, False], [False, True, True], [False, False, True]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a witness is signed only with the last two keys")
def test_image_from_two_keys_ago_accepts_a_witness():
    image, coordinator = InMemoryCoordinator(), InMemoryCoordinator()
    coordinator.apply_change(UpdateOffers(("tea",), is_paused=True))
    key = derive_witness_key("third") + derive_witness_key("second")
    assert find_rollback(image.state, "a", build_witness(coordinator.state, coordinator.state.accounts["a"], key), KEY)


def test_status_names_a_store_that_has_seen_a_later_state_under_an_unknown_key(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        assert "unknown key" not in chain.run_command("status", "--wait", 120)
        known = KnownSections(witness=sign_witness(derive_witness_key("later"), "001", ViewVersion(1, 1), 99, 0))
        ReplicaClient(chain.deployment).download("001", known)
        assert "store '001' has seen change 99" in chain.run_command("status", "--wait", 120)
