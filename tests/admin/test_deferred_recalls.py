"""A replica that knows of its rollback confirms nothing, and yet no recall is refused or lost."""

import contextlib
import shutil

import pytest

from fedbandit.admin.health import probe_replicas
from fedbandit.admin.session import AdminSession
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.operator_changes.changes import RetireOffers, SetStoreToken, UpdateOffers
from fedbandit.coordinator.serving.witnesses import ROLLBACK_TEXT
from fedbandit.coordinator.state import genesis
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError, RecallDeferredError
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.refusals import RefusedError
from fedbandit.protocol.view import KnownSections
from tests.admin.harness import run_chain
from tests.console.harness import FormClient, create_user
from tests.coordinator.live import ReplicaClient
from tests.waiting import wait_until

DEFERRED_TEXT = "Recorded, but NOT in effect"


def replace_disk(chain, source_directory, saved_directory=None):
    chain.cluster.stop_replica(0)
    directory = chain.directory / "replica-1"
    shutil.move(directory, saved_directory) if saved_directory else shutil.rmtree(directory)
    shutil.move(source_directory, directory)
    chain.cluster.start_replica(0)


@contextlib.contextmanager
def lose_changes(chain, directory):
    """The replica loses the changes of the block, and a store's witness shows that."""

    def send_witness():
        with contextlib.suppress(OSError), client.connect() as connection:
            body = encode_message(ViewRequest("001", KnownSections(witness=witness)))
            connection.request("POST", VIEW_PATH, body, client.get_headers("001"))
            return ROLLBACK_TEXT.encode() in connection.getresponse().read()

    chain.cluster.stop_replica(0)
    shutil.copytree(chain.directory / "replica-1", directory / "image")
    chain.cluster.start_replica(0)
    chain.cluster.wait_until_ready()
    yield
    client = ReplicaClient(chain.deployment)
    witness = client.download("001").view.witness
    replace_disk(chain, directory / "image", directory / "present")
    wait_until(send_witness)


def start_epoch(chain, *command):
    chain.cluster.stop_replica(0)
    output = chain.run_command(*command, chain.cluster.config_paths[0], "--changes", chain.directory / "changes.sqlite")
    chain.cluster.start_replica(0)
    assert "rollback" not in chain.run_command("status", "--wait", 120)
    return output


def list_paused_ids(chain):
    return sorted(offer.offer_id for offer in chain.admin.get_catalogue().offers if offer.is_paused)


def test_recalls_are_deferred_until_a_forced_start_and_applied_once(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        with lose_changes(chain, tmp_path):
            chain.run_command("offers", "add", "cheese", "--name", "Cheese", "--value", 1)
        for arguments in (
            ("offers", "pause", "apple"),
            ("offers", "pause", "cheese"),
            ("stores", "revoke-token", "003"),
        ):
            output = chain.run_command(*arguments)
            assert output.startswith(DEFERRED_TEXT) and "force-start" in output and len(output.splitlines()) == 1
        assert chain.admin.submit_command("api", UpdateOffers(("bread",), is_paused=True), None).is_deferred
        assert "'chese'" in chain.run_command("offers", "pause", "chese", exit_code=1)
        assert "nothing was changed" in chain.run_command("offers", "resume", "apple", exit_code=1)

        assert start_epoch(chain, "replicas", "force-start").count("Applied the deferred recall") == 4
        assert list_paused_ids(chain) == ["apple", "bread", "cheese"]
        assert chain.admin.get_store("003").token_hash is None
        chain.run_command("offers", "resume", "cheese")
        assert "deferred recall" not in start_epoch(chain, "backup", "restore", backup_path)
        assert list_paused_ids(chain) == ["apple", "bread"]


def test_deferred_pause_survives_a_restore_on_an_empty_disk(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        chain.run_command("backup", "create", backup_path := tmp_path / "chain.backup")
        with lose_changes(chain, tmp_path):
            chain.run_command("offers", "revalue", "bread", 2)
        assert DEFERRED_TEXT in chain.run_command("offers", "pause", "apple")
        chain.cluster.stop_replica(0)
        shutil.rmtree(chain.directory / "replica-1" / "data")
        (chain.directory / "replica-1" / "settings.backup").unlink()
        chain.cluster.start_replica(0)
        start_epoch(chain, "backup", "restore", backup_path)
        assert list_paused_ids(chain) == ["apple"]


def copy_user_config(chain, name, directory):
    """Outside the deployment directory, a user's commands write no changes.sqlite."""
    (directory := directory / "home" / name).mkdir(parents=True)
    return shutil.copy(chain.directory / "users" / f"{name}.toml", directory / "admin.toml")


def test_editor_without_records_recalls_offers_that_the_log_has_lost(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        create_user(chain, "maria", "editor")
        session = AdminSession(copy_user_config(chain, "maria", tmp_path))
        assert not session.is_recording
        with lose_changes(chain, tmp_path):
            for offer_id in ("beer", "wine"):
                chain.run_command("offers", "add", offer_id, "--name", offer_id, "--value", 1)
            chain.run_command("stores", "import", chain.write_file("stores.csv", "store_id,segment\n900,city\n"))
        for change in (UpdateOffers(("beer", "apple"), is_paused=True), RetireOffers(("wine",))):
            with pytest.raises(RecallDeferredError, match=DEFERRED_TEXT):
                session.apply_change(change)
        assert chain.admin.submit_command("api", SetStoreToken("900", None), None).is_deferred
        with pytest.raises(RefusedError, match="role admin"):
            session.apply_change(SetStoreToken("001", None))
        start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == ["apple", "beer"]
        assert "wine" not in [offer.offer_id for offer in chain.admin.get_catalogue().offers]
        assert chain.admin.get_store("900").token_hash is None and chain.admin.get_store("001").token_hash
        chain.admin.submit_change(UpdateOffers(("beer",), is_paused=False))
        assert "deferred recall" not in start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == ["apple"]


def test_unauthenticated_pause_changes_nothing_and_names_the_rollback(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        with lose_changes(chain, tmp_path):
            create_user(chain, "nora", "editor")
            chain.run_command("token", "rotate")
        assert ROLLBACK_TEXT in probe_replicas(chain.admin)[0].error
        for path in (chain.directory / "users" / "nora.toml", chain.directory / "admin.toml"):
            with pytest.raises(RefusedError, match=r"nothing was changed.*rolled back.*force-start.*blocklist_path"):
                AdminSession(path).apply_change(UpdateOffers(("apple",), is_paused=True))
        start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == []


@pytest.mark.slow
@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the replica cannot authenticate a token that it has lost"
)
def test_pause_with_a_token_that_the_log_has_lost_is_deferred(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        with lose_changes(chain, tmp_path):
            chain.run_command("token", "rotate")
        assert DEFERRED_TEXT in chain.run_command("offers", "pause", "apple")


def test_recall_of_lost_offers_before_the_finalization(tmp_path, monkeypatch):
    monkeypatch.setattr(genesis, "FORMAT_VERSION", 5)
    with run_chain(tmp_path / "chain") as chain:
        create_user(chain, "maria", "editor")
        session = AdminSession(copy_user_config(chain, "maria", tmp_path))
        with lose_changes(chain, tmp_path):
            for offer_id in ("beer", "wine"):
                chain.run_command("offers", "add", offer_id, "--name", offer_id, "--value", 1)
        with pytest.raises(InputError, match=r"rolled back, and its log lacks 'beer'\. The other offers are recorded"):
            session.apply_change(UpdateOffers(("beer", "apple"), is_paused=True))
        assert DEFERRED_TEXT in chain.run_command("offers", "pause", "wine")
        start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == ["apple", "wine"]


@pytest.mark.slow
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="release 0.4.0 must replay the log with the same outcome")
def test_api_defers_the_pause_of_a_lost_offer_before_the_finalization(tmp_path, monkeypatch):
    monkeypatch.setattr(genesis, "FORMAT_VERSION", 5)
    with run_chain(tmp_path / "chain") as chain:
        with lose_changes(chain, tmp_path):
            chain.run_command("offers", "add", "beer", "--name", "Beer", "--value", 1)
        with contextlib.suppress(RefusedError):
            chain.admin.submit_change(UpdateOffers(("beer",), is_paused=True))
        start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == ["beer"]


@pytest.mark.parametrize(("cluster_version", "runs_status"), [(5, False), (5, True), (6, False)])
def test_forced_start_with_older_records_leaves_no_recall_for_the_next_restore(
    tmp_path, monkeypatch, cluster_version, runs_status
):
    monkeypatch.setattr(genesis, "FORMAT_VERSION", cluster_version)
    with run_chain(tmp_path / "chain") as chain:
        with lose_changes(chain, tmp_path):
            chain.run_command("offers", "revalue", "bread", 2)
        old_path = shutil.copy(chain.directory / "changes.sqlite", tmp_path / "old.sqlite")
        assert DEFERRED_TEXT in chain.run_command("offers", "pause", "apple")
        chain.cluster.stop_replica(0)
        chain.run_command("replicas", "force-start", chain.cluster.config_paths[0], "--changes", old_path)
        chain.cluster.start_replica(0)
        chain.cluster.wait_until_ready()
        assert not runs_status or "recalls" not in chain.run_command("status", "--wait", 120)
        assert list_paused_ids(chain) == ["apple"]
        chain.admin.submit_change(UpdateOffers(("apple",), is_paused=False))
        assert "deferred recall" not in start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == []


def test_status_names_a_deferred_pause_if_the_present_disk_returns(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        with lose_changes(chain, tmp_path):
            chain.run_command("offers", "revalue", "bread", 2)
        assert DEFERRED_TEXT in chain.run_command("offers", "pause", "apple")
        replace_disk(chain, tmp_path / "present")
        output = chain.run_command("status", "--wait", 120)
        assert "without 1 recalls" in output and '"apple"' in output
        chain.run_command("offers", "pause", "apple")
        assert "recalls" not in chain.run_command("status")


def test_later_change_replaces_its_part_of_a_deferred_pause(tmp_path):
    with run_chain(tmp_path / "chain") as chain:
        with lose_changes(chain, tmp_path):
            chain.run_command("offers", "revalue", "bread", 2)
        assert DEFERRED_TEXT in chain.run_command("offers", "pause", "apple", "bread")
        chain.run_command("status", exit_code=1)  # It saves the settings of the rolled-back log.
        replace_disk(chain, tmp_path / "present")
        chain.cluster.wait_until_ready()
        for action in ("pause", "resume"):
            chain.run_command("offers", action, "apple")
        chain.run_command("offers", "revalue", "bread", 3)
        start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == ["bread"]


@pytest.mark.parametrize("has_lost_epoch", [False, True])
def test_pause_on_the_pages_wins_over_the_lost_history(tmp_path, has_lost_epoch):
    with run_chain(tmp_path / "chain") as chain:
        token = create_user(chain, "maria", "editor")
        with lose_changes(chain, tmp_path):
            if has_lost_epoch:
                start_epoch(chain, "replicas", "force-start")
            for action in ("pause", "resume"):
                chain.run_command("offers", action, "apple")
        client = FormClient(chain).start_session("maria", token)
        page = client.post(paths.OFFER_STATE, {"pause": "apple", "base_epoch": 0, "base_number": 0, "nonce": "a"})
        text = client.get(page.headers["location"]).text
        assert "recorded, but not in effect" in text and "force-start" in text
        assert "is applied" not in text and "have confirmed" not in text
        assert "may be lost" not in start_epoch(chain, "replicas", "force-start")
        assert list_paused_ids(chain) == ["apple"]
