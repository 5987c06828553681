"""Downloads that real replicas hold."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from fedbandit import StoreClient
from fedbandit.admin.client import AdminClient
from fedbandit.client.http.transport import HEARTBEAT_REPLY, HttpsTransport
from fedbandit.coordinator.operator_changes.changes import SetHoldout, SetStoreToken, UpdateOffers, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.limits import MAX_HOLD_S
from fedbandit.protocol.messages import VIEW_PATH, Hold, UploadReply, ViewReply, ViewRequest
from fedbandit.protocol.view import KnownSections, compute_tag
from fedbandit.server.ingress import MAX_REQUESTS_PER_TOKEN
from fedbandit.server.local_cluster import LocalCluster
from tests.client.test_held_downloads import RarePlanner
from tests.coordinator.harness import CATALOGUE, seal_increment
from tests.coordinator.live import ReplicaClient, create_test_deployment
from tests.waiting import wait_until

OFFER_ID = CATALOGUE.offers[-1].offer_id
LONG_HOLD = Hold(MAX_HOLD_S, MAX_HOLD_S)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    deployment = create_test_deployment(tmp_path_factory.mktemp("deployment"))
    with LocalCluster(deployment.replica_config_paths):
        yield deployment


@contextlib.contextmanager
def hold_download(client, store_id, hold=LONG_HOLD):
    """The store lacks the estimates. Yields once a later request has been answered."""
    known = KnownSections(compute_tag(client.download(store_id).view.catalogue))
    with client.connect() as connection:
        body = encode_message(ViewRequest(store_id, known, hold=hold))
        connection.request("POST", VIEW_PATH, body, client.get_headers(store_id))
        client.download(store_id)
        yield connection


def read_reply(connection):
    return decode_message(connection.getresponse().read(), ViewReply)


def pause_offer(deployment, is_paused=True):
    AdminClient(deployment.admin_config).submit_change(UpdateOffers((OFFER_ID,), is_paused=is_paused))


def test_hold_outlasts_an_upload_and_ends_with_a_new_catalogue(deployment):
    client = ReplicaClient(deployment)
    with hold_download(client, "store-0") as connection:
        upload = client.exchange(seal_increment("store-0", 1))
        assert isinstance(upload, UploadReply)
        pause_offer(deployment)
        reply = read_reply(connection)
    assert reply.view.catalogue is not None and reply.held_s > 0
    assert reply.view.version > upload.view.version and reply.ledger.merged_sequence == 1


@pytest.mark.parametrize("hold", [Hold(2, MAX_HOLD_S), Hold(2, 2), Hold(MAX_HOLD_S, 2)])
def test_hold_ends_at_its_timeout_or_when_estimates_are_due(deployment, hold):
    with hold_download(ReplicaClient(deployment), "store-1", hold) as connection:
        reply = read_reply(connection)
    assert reply.view.catalogue is None and (reply.view.estimates is None) == (hold.estimates_delay_s == MAX_HOLD_S)
    assert reply.held_s > 1.9


@contextlib.contextmanager
def hold_with_heartbeats(deployment, store_id):
    """Yield a function that waits for the reply, once a heartbeat has arrived."""

    def poll_reply():
        return transport.poll_reply(30, lambda: None)

    config, view = deployment.store_configs[store_id], ReplicaClient(deployment).download(store_id).view
    known = KnownSections(compute_tag(view.catalogue), catalogue_format=CATALOGUE_FORMAT, served_epoch=1)
    body = encode_message(ViewRequest(store_id, known, hold=Hold(MAX_HOLD_S, MAX_HOLD_S, heartbeat_s=1)))
    with contextlib.closing(HttpsTransport(config)) as transport:
        transport.send_request(config.replica_urls[0], VIEW_PATH, body, 30, lambda: None)
        assert wait_until(poll_reply) == HEARTBEAT_REPLY
        yield lambda: wait_until(lambda: (reply := poll_reply()) != HEARTBEAT_REPLY and reply)


def test_stores_of_a_segment_share_one_notice_of_a_recall(deployment):
    pause_offer(deployment, False)
    with hold_with_heartbeats(deployment, "store-4") as first, hold_with_heartbeats(deployment, "store-6") as second:
        pause_offer(deployment)
        replies = [first(), second()]
    notices = [decode_message(body, ViewReply) for _, body in replies]
    assert notices[0].view == notices[1].view and notices[0].view.patch_part and notices[0].ledger is None
    assert all(status == 200 and len(body) < 200 for status, body in replies) and notices[0].held_s > notices[1].held_s


def test_revoked_token_ends_its_hold_and_no_other(deployment):
    pause_offer(deployment, False)
    with hold_with_heartbeats(deployment, "store-5") as revoked, hold_with_heartbeats(deployment, "store-7") as other:
        AdminClient(deployment.admin_config).submit_change(SetStoreToken("store-5", None))
        assert revoked()[0] == 401
        pause_offer(deployment)
        assert decode_message(other()[1], ViewReply).view.patch_part


def test_store_that_joins_the_holdout_gets_its_own_catalogue(deployment):
    with hold_with_heartbeats(deployment, "store-8") as wait_for_reply:
        AdminClient(deployment.admin_config).submit_change(SetHoldout(("store-8",)))
        assert decode_message(wait_for_reply()[1], ViewReply).ledger is not None


def test_abandoned_holds_do_not_exhaust_the_token_limit(deployment):
    client = ReplicaClient(deployment)
    for _ in range(2 * MAX_REQUESTS_PER_TOKEN):
        with hold_download(client, "store-2"):
            pass
    with hold_download(client, "store-2") as first, hold_download(client, "store-2"):
        assert read_reply(first).view.catalogue is None


def test_end_of_an_abandoned_hold_does_not_replace_a_newer_report(deployment):
    def post_download(version, hold=None):
        request = ViewRequest("store-9", known, version, hold, is_budget_exhausted=hold is not None)
        return client.post(VIEW_PATH, "store-9", encode_message(request))

    client, admin = ReplicaClient(deployment), AdminClient(deployment.admin_config)
    known = KnownSections(compute_tag(client.download("store-9").view.catalogue))
    with ThreadPoolExecutor() as executor:
        abandoned = executor.submit(post_download, "0.3.0", LONG_HOLD)
        wait_until(lambda: admin.get_store("store-9").client_version == "0.3.0")
        post_download("0.4.0")
        wait_until(lambda: admin.get_store("store-9").client_version == "0.4.0")
        expected = admin.get_store("store-9")
        admin.submit_change(UpdateOffers((OFFER_ID,), value=9.0))
        abandoned.result()
    client.download("store-11")
    wait_until(lambda: admin.get_store("store-11").last_contact_s)
    assert admin.get_store("store-9") == replace(expected, has_current_catalogue=False)


def test_change_that_clears_a_confirmation_ends_the_hold_although_the_catalogue_is_equal(deployment):
    admin = AdminClient(deployment.admin_config)
    admin.submit_change(UpsertOffers((Offer("local", segments=("segment-0",)),)))
    with hold_with_heartbeats(deployment, "store-10") as wait_for_reply:
        wait_until(lambda: admin.get_store("store-10").has_current_catalogue)
        admin.submit_change(UpsertOffers((Offer("local", segments=("segment-0", "segment-1")),)))
        assert not admin.get_store("store-10").has_current_catalogue
        assert not decode_message(wait_for_reply()[1], ViewReply).view.has_sections


def test_store_follows_recalls_through_the_loss_of_each_replica(tmp_path):
    def is_offer_active():
        return OFFER_ID in [offer.offer_id for offer in store.get_ranking()]

    deployment = create_test_deployment(tmp_path, replica_count=3, store_count=1)
    config = deployment.store_configs["store-0"]
    with (
        LocalCluster(deployment.replica_config_paths) as cluster,
        StoreClient(config, tmp_path / "state", planner=RarePlanner()) as store,
    ):
        wait_until(lambda: store.get_status().view_version)
        for index in range(3):
            cluster.kill_replica(index)
            cluster.start_replica(index)
            cluster.wait_until_ready()
            pause_offer(deployment, is_paused=index != 1)
            wait_until(lambda index=index: is_offer_active() == (index == 1))


def test_replica_without_a_quorum_refuses_its_held_downloads(tmp_path):
    deployment = create_test_deployment(tmp_path, replica_count=3, store_count=1)
    client = ReplicaClient(deployment)
    with LocalCluster(deployment.replica_config_paths) as cluster, hold_download(client, "store-0") as connection:
        cluster.kill_replica(1)
        cluster.kill_replica(2)
        assert connection.getresponse().status == 503


def test_store_is_current_only_once_it_has_confirmed_the_catalogue(deployment):
    def wait_for_contact(store_id):
        """An earlier contact is logged in the same tick or before."""
        client.download(store_id)
        wait_until(lambda: admin.get_store(store_id).last_contact_s)

    client, admin = ReplicaClient(deployment), AdminClient(deployment.admin_config)
    pause_offer(deployment, False)
    first_tag = compute_tag(client.download("store-30").view.catalogue)
    wait_for_contact("store-31")
    assert not admin.get_store("store-30").has_current_catalogue
    with client.connect() as connection:
        body = encode_message(ViewRequest("store-30", KnownSections(first_tag), hold=LONG_HOLD))
        connection.request("POST", VIEW_PATH, body, client.get_headers("store-30"))
        wait_until(lambda: admin.get_store("store-30").has_current_catalogue)
        pause_offer(deployment)
        assert read_reply(connection).view.catalogue is not None
    wait_for_contact("store-32")
    assert not admin.get_store("store-30").has_current_catalogue
    pause_offer(deployment, False)  # The store may now hold either catalogue.
    assert not admin.get_store("store-30").has_current_catalogue
