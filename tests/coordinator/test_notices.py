"""Notices that carry only the offer state, because the patches are large or slow to build."""

import random

import pytest

from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.coordinator.serving import sections, store_api
from fedbandit.coordinator.state import store_catalogues
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT, WHOLE_STATE_FORMAT
from fedbandit.protocol.view import KnownSections
from tests.client.test_partial_views import create_store, list_offer_ids, record_sizes
from tests.coordinator.harness import InMemoryCoordinator

AUDIENCE = store_api.Audience("city", is_holdout=False)
RECALL = UpdateOffers(("tea",), is_paused=True)
NEW_OFFERS = tuple(Offer(f"new-{index}", payload=random.Random(index).randbytes(200).hex()) for index in range(100))


def build_notice(change, catalogue_format=CATALOGUE_FORMAT):
    """Also return whether the new catalogue was hashed for it."""
    coordinator = InMemoryCoordinator()
    state = coordinator.state
    known = KnownSections(store_api.get_catalogue(state, AUDIENCE).tag, b"", catalogue_format, served_epoch=1)
    coordinator.apply_change(change)
    notice = store_api.build_notice(state, AUDIENCE, known)
    return notice and notice.view, "tag" in vars(state.get_segment_catalogue(*AUDIENCE))


@pytest.fixture(autouse=True)
def clear_caches(monkeypatch):
    monkeypatch.setattr(store_api, "_section_cache", sections.SectionCache())
    encoder_name = "fedbandit.coordinator.state.coordinator_state._catalogue_encoder"
    monkeypatch.setattr(encoder_name, store_catalogues.CatalogueEncoder())


def test_notice_of_a_flyer_needs_no_hash_and_equals_the_one_after_its_patch(monkeypatch):
    flyer = UpsertOffers(NEW_OFFERS, retires_others=True)
    view, is_hashed = build_notice(flyer)
    assert view.offer_state.pages and view.lacks_catalogue and not is_hashed
    monkeypatch.setattr(sections, "MAX_NOTICE_CHANGE_BYTES", 10**9)
    assert build_notice(flyer) == (view, True)


def test_recall_carries_its_patch_unless_the_chains_catalogues_are_large(monkeypatch):
    view, _ = build_notice(RECALL)
    assert view.patch_part and not view.lacks_catalogue
    monkeypatch.setattr(sections, "MAX_NOTICE_HASHED_BYTES", 0)
    view, is_hashed = build_notice(RECALL)
    assert view.offer_state.pages and view.lacks_catalogue and not is_hashed
    assert build_notice(RECALL, WHOLE_STATE_FORMAT)[0].patch_part


def test_large_change_that_withdraws_nothing_has_no_notice():
    assert build_notice(UpsertOffers(NEW_OFFERS))[0] is None


def test_store_applies_a_notice_without_a_patch_and_then_fetches_the_patch(tmp_path, monkeypatch):
    monkeypatch.setattr(sections, "MAX_NOTICE_HASHED_BYTES", 0)
    store = create_store(tmp_path)
    store.link.sends_notices, sizes = True, record_sizes(store, max_reply_count=1)
    store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
    store.run_for(1)
    assert len(sizes) == 1 and list_offer_ids(store) == {"apple", "cheese"}
    record_sizes(store)
    store.run_for(60)
    state = store.coordinator.machine.state
    assert store.status.view_version == state.version and store.status.last_error is None
    assert list_offer_ids(store) == {"apple", "cheese"}
