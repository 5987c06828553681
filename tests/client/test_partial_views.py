"""A store whose catalogue takes several replies."""

import random
import zlib

import pytest
from msgspec.structs import replace

from fedbandit.client.http.transport import LostReplyError, TransportError
from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpdateOffers, UpsertOffers
from fedbandit.coordinator.serving import store_api
from fedbandit.coordinator.serving.sections import SectionCache
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.view import MAX_PART_BYTES
from tests.client.harness import CATALOGUE, START_S, Coordinator, ManualClock, Store, create_config
from tests.client.holding_link import HoldingLink
from tests.client.test_held_downloads import RarePlanner

RECALLS = {
    "pause": UpdateOffers(("bread",), is_paused=True),
    "retirement": RetireOffers(("bread",)),
    "end": UpsertOffers((Offer("bread", end_s=START_S),)),
    "postponement": UpsertOffers((Offer("bread", start_s=2 * START_S),)),
}


def draw_offers(count, prefix="offer"):
    source = random.Random(prefix)
    return tuple(Offer(f"{prefix}-{index}", name=source.randbytes(100).hex()) for index in range(count))


def list_offer_ids(store):
    return {offer.offer_id for offer in store.client.get_ranking()}


def record_sizes(store, max_reply_count=1_000_000, max_bytes=1_000_000):
    """Return the list to which each delivered reply's size is added."""

    def record_size(path, status, body):
        if len(sizes) >= max_reply_count:
            raise TransportError("the link is down")
        if len(body) > max_bytes:
            raise LostReplyError("the connection closed")
        sizes.append(len(body))
        return status, body

    sizes, store.link.rewrite_reply = [], record_size
    return sizes


def create_store(directory, catalogue=CATALOGUE, **config_fields):
    coordinator = Coordinator(ManualClock(), catalogue=catalogue)
    options = {"create_planner": RarePlanner, "link_class": HoldingLink, "config": create_config(**config_fields)}
    store = Store(coordinator, directory, **options)
    store.run_for(5)
    return store


@pytest.mark.parametrize("is_new_epoch", [False, True])
@pytest.mark.parametrize("download_mode", ["held", "polling"])
@pytest.mark.parametrize("recall", RECALLS)
def test_recall_applies_with_one_small_reply_before_a_large_catalogue(tmp_path, recall, download_mode, is_new_epoch):
    store = create_store(tmp_path, download_mode=download_mode)
    if is_new_epoch:
        store.coordinator.restore_backup(store.coordinator.create_backup())
    store.coordinator.apply_change(UpsertOffers(draw_offers(400)))
    store.coordinator.apply_change(RECALLS[recall])
    store.coordinator.publish_demand()
    sizes = record_sizes(store, max_reply_count=1)
    store.run_for(1) if download_mode == "held" else store.skip_time(600)
    assert list_offer_ids(store) == {"apple", "cheese"} and sizes[0] < (2_000 if is_new_epoch else 300)
    store.restart_after_crash()
    assert list_offer_ids(store) == {"apple", "cheese"}
    record_sizes(store)
    store.run_for(20)
    assert len(list_offer_ids(store)) == 402 and "bread" not in list_offer_ids(store)


def test_recall_applies_to_initial_offers_that_have_other_numbers(tmp_path):
    coordinator = Coordinator(ManualClock(), catalogue=Catalogue((*draw_offers(400), Offer("apple"))))
    store = Store(coordinator, tmp_path, link_class=lambda each: HoldingLink(each, is_down=True))
    store.link.is_down, _ = False, record_sizes(store, max_reply_count=1)
    store.run_for(5)
    assert list_offer_ids(store) == {"apple"} and store.status.view_version is None


def test_recall_in_a_large_catalogue_takes_under_1_kb_and_no_model(tmp_path, monkeypatch):
    monkeypatch.setattr(RarePlanner, "can_download_early", False)
    store = create_store(tmp_path, Catalogue((*CATALOGUE.offers, *draw_offers(2_000))))
    store.run_for(20)
    store.coordinator.publish_estimates(bytes(12_000))
    store.coordinator.apply_change(RECALLS["pause"])
    sizes = record_sizes(store)
    store.run_for(60)
    assert len(list_offer_ids(store)) == 2_002 and sum(sizes) < 500


@pytest.mark.parametrize("previous_limit_s", [None, 3_600.0])
def test_online_store_keeps_serving_an_offer_whose_max_view_age_s_is_lowered(tmp_path, previous_limit_s):
    store = create_store(tmp_path, Catalogue((Offer("bread", max_view_age_s=previous_limit_s),)))
    store.link.sends_notices = True
    store.run_for(100)
    store.coordinator.apply_change(UpsertOffers((Offer("bread", max_view_age_s=60.0),)))
    for _ in range(20):
        store.run_for(5)
        assert list_offer_ids(store) == {"bread"}


@pytest.mark.parametrize("seed", range(6))
def test_store_converges_through_lost_replies_changes_and_evictions(tmp_path, monkeypatch, seed):
    source, store = random.Random(seed), create_store(tmp_path)
    store.link.sends_notices = seed % 2 == 1
    record_sizes(store, max_bytes=source.choice([3_000, 20_000, 100_000]))
    for index in range(12):
        offer_ids = [offer.offer_id for offer in store.coordinator.machine.state.catalogue.offers]
        changes = [
            UpsertOffers(draw_offers(source.choice([1, 150]), f"week-{index}")),
            UpdateOffers(tuple(source.sample(offer_ids, len(offer_ids) // 2)), is_paused=source.random() < 0.5),
            RetireOffers(tuple(source.sample(offer_ids, len(offer_ids) // 3))),
        ]
        store.coordinator.apply_change(source.choice(changes))
        if source.random() < 0.3:  # As on another replica.
            monkeypatch.setattr(store_api, "_section_cache", SectionCache())
        store.run_for(source.choice([0.3, 1, 3]))
    store.run_for(120)
    expected = {offer.offer_id for offer in store.coordinator.machine.state.catalogue.offers if not offer.is_paused}
    assert list_offer_ids(store) == expected and store.status.last_error is None


def test_catalogue_and_model_arrive_although_a_price_changes_before_every_request(tmp_path):
    def change_price(path, status, body):
        store.coordinator.apply_change(UpdateOffers(("apple",), value=1.0 + len(store.link.exchanges)))
        return status, body

    store, offers = create_store(tmp_path), draw_offers(1_000)
    assert len(zlib.compress(encode_message(offers))) > 3 * MAX_PART_BYTES
    store.coordinator.apply_change(UpsertOffers(offers))
    store.coordinator.publish_estimates(bytes(MAX_PART_BYTES))
    store.link.rewrite_reply = change_price
    store.run_for(20)
    assert len(list_offer_ids(store)) == 1_003


def test_acknowledgement_counts_only_with_a_complete_view(tmp_path):
    store = create_store(tmp_path, download_mode="polling")
    store.serve_customers(4)
    store.coordinator.apply_change(UpsertOffers(draw_offers(400)))
    record_sizes(store, max_reply_count=2)
    store.run_for(60)
    assert store.coordinator.account.merged_sequence == 1
    store.restart_after_crash()
    assert store.status.acknowledged_sequence == 0
    record_sizes(store)
    store.run_for(60)
    assert store.status.acknowledged_sequence == store.coordinator.account.merged_count == 1
    assert store.status.view_version >= store.coordinator.account.grants[-1].merged_version


def test_first_view_needs_no_catalogue_if_the_initial_offers_are_current(tmp_path):
    coordinator = Coordinator(ManualClock(), catalogue=Catalogue(draw_offers(400)))
    config = replace(create_config(), catalogue=coordinator.machine.state.catalogue)
    store = Store(coordinator, tmp_path, config=config, link_class=lambda each: HoldingLink(each, is_down=True))
    store.link.is_down, sizes = False, record_sizes(store, max_reply_count=1)
    store.run_for(5)
    assert store.status.view_version and sizes[0] < 300
    store.restart_after_crash()
    assert len(list_offer_ids(store)) == 400


@pytest.mark.parametrize("download_mode", ["held", "polling"])
@pytest.mark.parametrize("max_bytes", [1_500, 9_000])
def test_view_and_acknowledgement_arrive_on_a_link_that_loses_every_whole_model(tmp_path, download_mode, max_bytes):
    store = create_store(tmp_path, download_mode=download_mode)
    record_sizes(store, max_bytes=max_bytes)
    store.serve_customers(4)
    store.coordinator.apply_change(UpsertOffers(draw_offers(1)))
    store.coordinator.publish_estimates(random.Random(0).randbytes(20_000))
    store.run_for(120)
    assert "offer-0" in list_offer_ids(store) and store.status.acknowledged_sequence == 1
