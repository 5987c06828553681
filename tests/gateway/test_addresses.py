"""Stores learn URLs from their views, and never depend on them."""

import contextlib
import random
import socket
import threading
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from fedbandit.client.http.https_connection import RESOLUTION_TIMEOUT_S
from fedbandit.client.http.transport import HttpsTransport
from fedbandit.client.offers.view_receiver import ViewReceiver
from fedbandit.client.sync.failover import MAX_LEARNED_URL_COUNT, Failover, select_learned_urls
from fedbandit.client.sync.recall_poller import RecallPoller
from fedbandit.coordinator.operator_changes.changes import SetStoreUrls
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.view import KnownSections
from fedbandit.server.deployment import find_free_ports
from tests.admin.harness import OFFERS, run_chain, upload_increments, wait_for_sync
from tests.gateway.harness import create_gateway_client, open_store_at, request_once, run_gateways
from tests.waiting import wait_until

URLS = [f"https://gateway-{index}.example.com" for index in range(9)]
STORE_IDS = [f"store-{index}" for index in range(8_000)]


def get_first_urls(urls):
    return [select_learned_urls(encode_message(urls), store_id)[0] for store_id in STORE_IDS]


def test_stores_spread_evenly_and_a_new_url_moves_only_its_share():
    before, after = get_first_urls(URLS[:8]), get_first_urls(URLS)
    assert all(900 < count < 1_100 for count in Counter(before).values())
    assert {new for old, new in zip(before, after, strict=True) if new != old} == {URLS[8]}


@pytest.mark.parametrize("encoded", [b"", b"\xc1", encode_message(["http://plain"]), encode_message([1])])
def test_invalid_list_is_ignored(encoded):
    assert select_learned_urls(encoded, "store") == []


def test_configured_url_follows_at_most_three_learned_ones():
    failover = Failover(["https://configured"], random.Random(0), 1.0)
    failover.set_learned_urls(select_learned_urls(encode_message(URLS), "store"))
    for _ in range(MAX_LEARNED_URL_COUNT):
        assert failover.replica_url in URLS
        failover.record_failure(1.0, 0.0)
        assert (failover.list_spare_urls()[0] == "https://configured") == (failover.replica_url in URLS)
    assert failover.replica_url == "https://configured"


def test_store_keeps_learned_urls_across_a_restart_and_survives_a_wrong_list(tmp_path):
    first_port = find_free_ports(6)
    dead_url, *wrong_urls = (f"https://127.0.0.1:{first_port + index}" for index in range(6))
    with run_chain(tmp_path) as chain, run_gateways(chain.deployment) as gateways:
        with chain.open_store("001") as store:
            upload_increments(store)
        with open_store_at(chain, "001", dead_url) as store:
            upload_increments(store)
        chain.admin.submit_change(SetStoreUrls(tuple(wrong_urls)))
        with open_store_at(chain, "001", *chain.admin.config.replica_urls) as store:
            upload_increments(store, 3)
            assert chain.run_command("addresses", "reset").split() == [gateways.configs[0].url]
            position = chain.admin.get_status().position
            wait_for_sync(store, lambda status: status.view_version[1] >= position)
        with open_store_at(chain, "001", dead_url) as store:
            upload_increments(store)


def test_store_whose_disk_hangs_receives_a_recall_although_its_gateway_refuses(tmp_path):
    def poll_catalogue():
        poller.count_blocked_slot(time.monotonic(), urls, receiver, is_budget_exhausted=False)
        return poller.latest_catalogue

    with run_chain(tmp_path) as chain, run_gateways(chain.deployment) as gateways:
        client = create_gateway_client(chain.deployment, gateways)
        chain.run_command("gateways", "remove", "gateway-1")
        wait_until(lambda: request_once(client, "GET", "/readyz")[0] == 503)
        chain.run_command("offers", "pause", "bread")
        config = replace(chain.deployment.store_configs["001"], min_download_interval_s=0)
        urls, receiver = [gateways.configs[0].url, *config.replica_urls], ViewReceiver(Catalogue(OFFERS), None)
        with contextlib.closing(RecallPoller(config, HttpsTransport(config))) as poller:
            offers = wait_until(poll_catalogue).catalogue.offers
        assert [offer.offer_id for offer in offers if not offer.is_paused] == ["apple"]


def test_addresses_must_be_in_a_certificate(tmp_path):
    with run_chain(tmp_path) as chain:
        assert "set-public-names" in chain.run_command("addresses", "set", URLS[0], exit_code=1)
        assert "is not a URL" in chain.run_command("addresses", "set", "gateway:443", exit_code=1)
        assert "only the URLs of their store.toml" in chain.run_command("addresses", "list")
        (url,) = chain.admin.config.replica_urls
        assert chain.run_command("addresses", "set", url, url).split() == [url]


def test_store_whose_file_is_outdated_survives_wrong_lists_and_restarts(tmp_path):
    """The replica has moved, so only a learned URL works. It stays until another one has delivered a view."""

    def publish_urls(store, *urls):
        chain.admin.submit_change(SetStoreUrls(urls))
        position = chain.admin.get_status().position
        wait_for_sync(store, lambda status: status.view_version[1] >= position)

    first_port = find_free_ports(7)
    dead_url, *wrong_urls = (f"https://127.0.0.1:{first_port + index}" for index in range(7))
    with run_chain(tmp_path) as chain, run_gateways(chain.deployment) as gateways:
        (replica_url,) = chain.admin.config.replica_urls
        with chain.open_store("001") as store:
            upload_increments(store)
            publish_urls(store, replica_url, *wrong_urls[:2])
        with open_store_at(chain, "001", dead_url) as store:
            publish_urls(store, *wrong_urls[:3])
            publish_urls(store, *wrong_urls[3:])
        with open_store_at(chain, "001", dead_url) as store:
            upload_increments(store)
            publish_urls(store, gateways.configs[0].url)
            upload_increments(store, 2)
        with open_store_at(chain, "001", dead_url) as store:
            assert set(store._engine.store.failover.list_urls()) == {dead_url, gateways.configs[0].url}


@pytest.mark.parametrize(
    "wrong_urls",
    [
        [f"https://gateway-{index}.test" for index in range(3)],
        ["https://é.test", "https://[:]", "https://a.test:99999"],
    ],
    ids=["unanswered-names", "malformed"],
)
def test_one_request_passes_learned_urls_that_allow_no_connection_attempt(tmp_path, monkeypatch, wrong_urls):
    """The resolver stays silent for the whole test, as when the name servers of one zone are down."""

    def resolve_name(host, *arguments, resolve=socket.getaddrinfo, **options):
        if not host.endswith(".test"):
            return resolve(host, *arguments, **options)
        is_finished.wait()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    is_finished = threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    monkeypatch.setenv("no_proxy", "*")
    with run_chain(tmp_path) as chain, contextlib.ExitStack() as stack:
        stack.callback(is_finished.set)
        config = chain.deployment.store_configs["001"]
        transport = stack.enter_context(contextlib.closing(HttpsTransport(config)))
        transport.set_spare_urls([*wrong_urls, *config.replica_urls])
        body, start_s = encode_message(ViewRequest("001", KnownSections())), time.monotonic()
        assert transport.post(wrong_urls[0], VIEW_PATH, body, 30.0, lambda: None)[0] == 200
        assert time.monotonic() - start_s < RESOLUTION_TIMEOUT_S
