"""A store that reaches a replica obeys a recall, whatever the state of its uploads, resends, disk or model."""

import random
from contextlib import nullcontext
from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from fedbandit.client.http.transport import TransportError
from fedbandit.client.offers.views import LatestCatalogue
from fedbandit.client.storage import database_reader
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.storage.recall_file import RecallFile
from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.coordinator.state.commands import PublishEstimates, SegmentEstimates
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.messages import RESEND_PATH, RESERVE_PATH, UPLOAD_PATH, ViewReply
from fedbandit.protocol.view import ViewVersion
from tests.client.harness import (
    CATALOGUE,
    START_S,
    STORE_ID,
    Coordinator,
    ManualClock,
    Store,
    create_config,
    fail_writes,
)
from tests.client.holding_link import HoldingLink

MAX_RECALL_DELAY_S = 30


@dataclass
class FailingLink(HoldingLink):
    failing_path: str | None = None
    failure_count: int = 0

    def post(self, replica_url, path, *arguments):
        if path == self.failing_path:
            self.failure_count += 1
            raise TransportError("a proxy dropped the request")
        return super().post(replica_url, path, *arguments)


@pytest.fixture
def store(coordinator, tmp_path):
    return Store(coordinator, tmp_path, link_class=FailingLink)


def list_served_ids(store):
    return sorted(offer.offer_id for offer in store.client.get_ranking())


def recall_offer(store, offer_id):
    store.coordinator.apply_change(UpdateOffers((offer_id,), is_paused=True))
    store.run_for(MAX_RECALL_DELAY_S)


@pytest.mark.parametrize("path", [RESERVE_PATH, UPLOAD_PATH])
def test_failing_upload_does_not_starve_downloads(store, path):
    store.link.failing_path = path
    store.upload_increment()
    recall_offer(store, "bread")
    assert list_served_ids(store) == ["apple", "cheese"]
    store.run_for(1_000)
    failure_count = store.link.failure_count
    recall_offer(store, "cheese")
    assert list_served_ids(store) == ["apple"]
    assert "dropped the request" in store.status.last_error
    assert store.link.failure_count <= failure_count + 1
    store.link.failing_path = None
    store.run_for(120)
    assert (store.status.acknowledged_sequence, store.status.last_error) == (1, None)


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_recall_applies_while_a_resend_is_open(store, coordinator, is_disk_full):
    backup = coordinator.create_backup()
    store.upload_increment()
    version, store.link.failing_path = store.status.view_version, RESEND_PATH
    coordinator.restore_backup(backup)
    with fail_writes() if is_disk_full else nullcontext():
        store.run_for(200)
        recall_offer(store, "bread")
        served_ids, status = list_served_ids(store), store.status
    assert (served_ids, status.view_version) == (["apple", "cheese"], version)
    assert status.view_age_s > 200
    store.link.is_down = True
    store.run_for(1)
    store.restart_after_crash()
    assert list_served_ids(store) == ["apple", "cheese"]
    coordinator.apply_change(UpdateOffers(("bread",), is_paused=False))
    store.link.is_down, store.link.failing_path = False, None
    store.run_for(120)
    assert list_served_ids(store) == ["apple", "bread", "cheese"]


@pytest.mark.parametrize("model", [b"\xc1", encode_message([1_000])], ids=["invalid", "later format"])
def test_model_that_does_not_decode_counts_as_absent(store, coordinator, model):
    decision, state = store.client.select_offer(), coordinator.machine.state
    update = SegmentEstimates("all", model)
    coordinator.apply_command(PublishEstimates(state.estimates_revision, state.estimation_basis, (update,)))
    recall_offer(store, "bread")
    store.restart_after_crash()
    assert list_served_ids(store) == ["apple", "cheese"]
    assert "model does not decode" in store.status.last_error
    assert store.client.record_outcome(decision.decision_id, True) == "recorded"
    coordinator.publish_prior([0.1, 0.1, 0.1])
    store.run_for(61)
    assert store.status.last_error is None


@pytest.mark.parametrize("seed", range(5))
def test_unsaved_catalogue_restricts_dates_and_adds_nothing(tmp_path, seed):
    generator = random.Random(seed)

    def draw_offer(number):
        start_s, end_s = sorted(START_S + 1_000 * each for each in generator.sample(range(1, 10), 2))
        fields = {"start_s": start_s, "end_s": end_s, "max_view_age_s": 1_000.0 * generator.randrange(1, 10)}
        fields = {name: value for name, value in fields.items() if generator.random() < 0.4}
        return Offer(f"offer-{number}", number, is_paused=generator.random() < 0.1, **fields)

    saved, latest = (Catalogue(tuple(draw_offer(n) for n in range(40) if generator.random() < 0.9)) for _ in range(2))
    store = Store(Coordinator(ManualClock(), catalogue=saved), tmp_path)

    def replace_catalogue(path, status, body):
        reply = decode_message(body, ViewReply)
        return status, encode_message(replace(reply, view=replace(reply.view, catalogue=encode_message(latest))))

    def find_active_ids(catalogue):
        now_s = store.clock.true_s
        offers = [each for each in catalogue.offers if now_s - START_S < (each.max_view_age_s or float("inf"))]
        return {each.offer_id for each in offers if each.is_active(now_s)}

    store.link.rewrite_reply = replace_catalogue
    with fail_writes():
        store.run_for(61)
    for _ in range(10):
        served_ids = {each.offer_id for each in store.client.get_ranking()}
        assert served_ids == find_active_ids(saved) & find_active_ids(latest)
        store.clock.advance_time(1_000)


@pytest.mark.parametrize("max_view_age_s", [None, 600.0])
def test_recall_that_no_write_has_saved_is_forgotten_until_a_view_or_max_view_age_s(tmp_path, max_view_age_s):
    """A stated limit: the files are those of a store that never got the recall."""
    catalogue = Catalogue((Offer("apple", 0), Offer("bread", 1, max_view_age_s=max_view_age_s)))
    store = Store(Coordinator(ManualClock(), catalogue=catalogue), tmp_path)
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
    with fail_writes():
        store.skip_time(61)
    served_ids = [store.client.select_offer(["bread"]).offer_id]
    store.link.is_down = True
    store.restart_after_crash()
    for store.link.is_down, duration_s in [(True, 0), (True, 540), (False, 100)]:
        store.skip_time(duration_s)
        served_ids.append(store.client.select_offer(["bread"]).offer_id)
    assert served_ids == [None, "bread", None if max_view_age_s else "bread", None]


def test_recall_that_no_commit_has_saved_survives_an_offline_restart(store):
    version = store.status.view_version
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
    with fail_writes(4_096):
        store.skip_time(61)
    store.link.is_down = True
    for _ in range(2):
        store.restart_after_crash()
        decision = store.client.select_offer(["bread"])
        assert (decision.offer_id, decision.view_version) == (None, version)
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=False))
    for store.link.is_down in (False, True):
        store.restart_after_crash()
        assert store.client.select_offer(["bread"]).offer_id == "bread"


def test_recall_file_that_is_damaged_or_of_another_chain_is_ignored(tmp_path):
    latest, recall_file = LatestCatalogue(ViewVersion(1, 2), CATALOGUE), RecallFile(tmp_path, create_config())
    recall_file.save_catalogue(latest, is_durable=False)
    assert recall_file.load_catalogue() == latest
    for config in (create_config(ca_certificate="other"), create_config(store_id="other")):
        assert RecallFile(tmp_path, config).load_catalogue() is None
    (path,) = tmp_path.iterdir()
    content = path.read_bytes().rstrip(b"\0") + bytes(8)
    for index, byte in enumerate(content):
        for damaged in (content[:index], content[:index] + bytes([byte ^ 1]) + content[index + 1 :]):
            path.write_bytes(damaged)
            assert recall_file.load_catalogue() in (None, latest)


def test_recall_survives_a_catalogue_that_outgrows_the_recall_file(store):
    store.coordinator.apply_change(UpdateOffers(("apple",), is_paused=True))
    with fail_writes(4_096):
        store.skip_time(61)
        offers = tuple(Offer(random.Random(index).randbytes(30).hex()) for index in range(300))
        store.coordinator.apply_change(UpsertOffers(offers))
        store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        store.skip_time(61)
    store.link.is_down = True
    store.restart_after_crash()
    assert [each.offer_id for each in store.client.get_ranking()] == ["cheese"]


@pytest.mark.parametrize("is_recall_first", [True, False])
def test_store_with_a_damaged_state_keeps_a_recall(store, monkeypatch, is_recall_first):
    monkeypatch.setattr(database_reader, "READ_RETRY_DELAYS_S", ())
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
    store.skip_time(61 * is_recall_first)
    store.client.close()
    (store.directory / FILE_NAME).write_bytes(b"damaged" * 1_000)
    for store.link.is_down in (is_recall_first, True):
        store.restart_after_crash()
    assert store.client.select_offer(["bread"]).offer_id is None


def test_recall_survives_the_recovery_from_a_damaged_state(store):
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
    store.skip_time(61)
    store.client.close()
    for path in store.directory.glob(f"{FILE_NAME}*"):
        path.unlink()
    store.link.is_down = True
    for _ in range(2):
        store.restart_after_crash()
        assert (list_served_ids(store), store.status.view_version) == (["apple", "cheese"], None)
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=False))
    store.link.is_down = False
    store.skip_time(61)
    assert list_served_ids(store) == ["apple", "bread", "cheese"]


def test_recall_file_keeps_a_capped_offer_active(tmp_path):
    catalogue = Catalogue((Offer("apple", 0, print_cap=100), Offer("bread", 1, is_paused=True)))
    latest, recall_file = LatestCatalogue(ViewVersion(1, 2), catalogue), RecallFile(tmp_path, create_config())
    recall_file.save_catalogue(latest, is_durable=False)
    assert recall_file.load_catalogue() == latest


def test_recall_of_another_stores_offer_keeps_the_recall_version_through_a_restart(tmp_path):
    catalogue = Catalogue((*CATALOGUE.offers, Offer("wash", 3, store_ids=("other",))))
    coordinator = Coordinator(ManualClock(), catalogue=catalogue, segments={STORE_ID: "all", "other": "all"})
    store = Store(coordinator, tmp_path, link_class=HoldingLink)

    def omit_model(path, status, body):
        reply = decode_message(body, ViewReply)
        return status, encode_message(replace(reply, view=replace(reply.view, estimates=None, lacks_estimates=True)))

    store.link.rewrite_reply = omit_model
    for offer_id in ("bread", "wash"):
        coordinator.apply_change(UpdateOffers((offer_id,), is_paused=True))
        store.run_for(5)
    recall_version, store.link.is_down = store.client.get_recall_version(), True
    assert recall_version > store.status.view_version
    (tmp_path / "recalls.backup").unlink()
    store.restart_after_crash()
    assert store.client.get_recall_version() >= recall_version
