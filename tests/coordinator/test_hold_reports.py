"""The core's reports about held downloads, in a chain whose segments all have different offers."""

import asyncio
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.coordinator.serving import held_downloads, sections, store_api
from fedbandit.coordinator.state import store_catalogues
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT, WHOLE_CATALOGUE_FORMAT
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import Hold
from fedbandit.protocol.view import MIN_PART_BYTES, KnownSections
from fedbandit.server.hold_messages import HoldQuery, HoldReport, HoldTicket
from fedbandit.server.http import hash_token
from tests.client.harness import TOKEN, Coordinator, ManualClock

SEGMENTS = [f"segment-{index}" for index in range(8)]
RECALL = UpdateOffers(("offer-0",), is_paused=True)


@pytest.fixture
def coordinator(monkeypatch):
    monkeypatch.setattr(store_api, "_section_cache", sections.SectionCache())
    offers = [Offer(f"offer-{index}") for index in range(300)] + [Offer(each, segments=(each,)) for each in SEGMENTS]
    return Coordinator(ManualClock(), catalogue=Catalogue(tuple(offers)), segments={each: each for each in SEGMENTS})


def build_query(state, catalogue_format):
    groups = []
    for store_id, account in state.accounts.items():
        catalogue = store_api.get_catalogue(state, account)
        tag = sections.get_catalogue_tag(catalogue, KnownSections(catalogue_format=catalogue_format))
        known = KnownSections(tag, catalogue_format=catalogue_format, served_epoch=state.version.epoch)
        request = store_api.StoreRequest(store_id, hash_token(TOKEN), None, known, hold=Hold(60, 60))
        groups.append(decode_message(held_downloads.issue_ticket(state, request).body, HoldTicket).group)
    return HoldQuery(held_downloads.get_revision(state), groups, may_wait=True)


def request_report(coordinator, query, on_read=lambda: None):
    """`on_read` is called during the quorum read."""

    def enqueue(command, callback):
        on_read()
        callback(True)

    async def run_reporter():
        reporter, responses = held_downloads.HoldReporter(group_commit, lambda: None, b""), []
        reporter.add_query(query, responses.append)
        task = asyncio.create_task(reporter.run())
        while not responses:
            assert not task.done(), task.exception()
            await asyncio.sleep(0)
        task.cancel()
        return decode_message(responses[0].body, HoldReport)

    group_commit = SimpleNamespace(replicated=coordinator, enqueue=enqueue)
    return asyncio.run(run_reporter())


def record_calls(monkeypatch, name, module=sections):
    calls, function = [], getattr(module, name)
    monkeypatch.setattr(module, name, lambda *arguments: calls.append(name) or function(*arguments))
    return calls


@pytest.mark.parametrize("is_during_read", [False, True])
@pytest.mark.parametrize("changes_again", [False, True])
def test_each_report_has_the_notices_for_which_its_round_has_time(
    coordinator, monkeypatch, changes_again, is_during_read
):
    """Other work runs between any two patches, because each has a round of its own, and none is built before it."""

    def start_read():
        assert len(calls) == index
        if is_during_read:
            coordinator.apply_change(change)

    monkeypatch.setattr(held_downloads, "MAX_CHECK_S", 0.0)
    query, calls = build_query(coordinator.machine.state, CATALOGUE_FORMAT), record_calls(monkeypatch, "compute_patch")
    for index in range(len(SEGMENTS)):
        change = UpdateOffers((f"offer-{index * changes_again}",), is_paused=True)
        if not is_during_read:
            coordinator.apply_change(change)
        report = request_report(coordinator, query, start_read)
        assert len(calls) == index + 1
        assert [bool(each.notice) for each in report.groups if each.has_ended] == [True]
        open_groups = [group for group, each in zip(query.groups, report.groups, strict=True) if not each.has_ended]
        query = replace(query, revision=report.revision, groups=open_groups)
    assert not query.groups


def test_group_that_has_waited_longest_is_checked_first(coordinator, monkeypatch):
    monkeypatch.setattr(held_downloads, "MAX_CHECK_S", 0.0)
    oldest = build_query(coordinator.machine.state, CATALOGUE_FORMAT).groups[-1]
    coordinator.apply_change(RECALL)
    query = build_query(coordinator.machine.state, CATALOGUE_FORMAT)
    coordinator.apply_change(UpdateOffers(("offer-1",), is_paused=True))
    assert request_report(coordinator, replace(query, groups=[*query.groups, oldest])).groups[-1].notice


@pytest.mark.parametrize("catalogue_format", [WHOLE_CATALOGUE_FORMAT, CATALOGUE_FORMAT])
def test_change_encodes_each_offer_once_for_all_segments(coordinator, monkeypatch, catalogue_format):
    query = build_query(coordinator.machine.state, catalogue_format)
    calls = record_calls(monkeypatch, "encode_offer", store_catalogues)
    monkeypatch.setattr(held_downloads, "MAX_CHECK_S", 1_000.0)
    coordinator.apply_change(RECALL)
    assert all(group.has_ended for group in request_report(coordinator, query).groups)
    assert len(calls) == 300 + 2 * len(SEGMENTS)


def test_cache_holds_the_current_catalogues_although_they_exceed_its_limit(coordinator, monkeypatch):
    monkeypatch.setattr(store_api, "_section_cache", sections.SectionCache(max_bytes=10_000))
    query = build_query(coordinator.machine.state, WHOLE_CATALOGUE_FORMAT)
    request_report(coordinator, query)
    calls = record_calls(monkeypatch, "convert_catalogue", store_catalogues)
    report = request_report(coordinator, query)
    assert not calls and not any(group.has_ended for group in report.groups)


def poll_patch_part(state, store_id, **fields):
    known = KnownSections(catalogue_format=CATALOGUE_FORMAT, **fields)
    request = store_api.StoreRequest(store_id, hash_token(TOKEN), None, known)
    return store_api.build_view(state, state.accounts[store_id], request, b"").patch_part


def test_polling_stores_get_small_patches_although_the_catalogues_exceed_the_cache(coordinator, monkeypatch):
    monkeypatch.setattr(store_api, "_section_cache", sections.SectionCache(max_bytes=10_000))
    state = coordinator.machine.state
    tags = {each: store_api.get_catalogue(state, state.accounts[each]).tag for each in SEGMENTS}
    coordinator.apply_change(RECALL)
    assert all(poll_patch_part(state, each, catalogue_tag=tags[each]).patch_bytes < 150 for each in SEGMENTS)


def test_segments_share_the_compression_of_a_flyer_and_keep_their_patches(coordinator, monkeypatch):
    monkeypatch.setattr(store_api, "_section_cache", sections.SectionCache(max_bytes=10_000))
    source, state = random.Random(0), coordinator.machine.state
    offers = (Offer(f"new-{index}", payload=source.randbytes(1_000).hex()) for index in range(500))
    coordinator.apply_change(UpsertOffers(tuple(offers)))
    patch_calls, chunk_calls = record_calls(monkeypatch, "compute_patch"), record_calls(monkeypatch, "deflate_chunk")
    parts = {each: poll_patch_part(state, each, max_part_bytes=MIN_PART_BYTES) for each in SEGMENTS}
    for store_id, part in parts.items():
        assert poll_patch_part(state, store_id, patch_tag=part.patch_tag, patch_offset=1_000).offset == 1_000
    assert len(patch_calls) == len(SEGMENTS) and len(chunk_calls) < 20 + 2 * len(SEGMENTS)


def test_another_epoch_ends_every_hold(coordinator):
    query = build_query(coordinator.machine.state, CATALOGUE_FORMAT)
    coordinator.restore_backup(coordinator.create_backup())
    assert all(group.has_ended for group in request_report(coordinator, query).groups)


def test_segments_whose_catalogues_have_one_tag_are_each_retained_once(coordinator, monkeypatch):
    coordinator.apply_change(UpdateOffers(tuple(SEGMENTS), is_paused=True))
    state, calls = coordinator.machine.state, record_calls(monkeypatch, "add_catalogue", sections.BaseCatalogues)
    assert len({store_api.get_catalogue(state, state.accounts[each]).tag for each in SEGMENTS * 3}) == 1
    assert len(calls) == len(SEGMENTS)


def test_oldest_catalogues_are_evicted_but_never_the_last_two(coordinator, monkeypatch):
    monkeypatch.setattr(store_api, "_section_cache", sections.SectionCache(max_bytes=1))
    state, store_id, tags = coordinator.machine.state, SEGMENTS[0], []
    for index in range(4):
        coordinator.apply_change(UpdateOffers((f"offer-{index}",), is_paused=True))
        tags.append(store_api.get_catalogue(state, state.accounts[store_id]).tag)
    sizes = [poll_patch_part(state, store_id, catalogue_tag=tag).patch_bytes for tag in tags[:-1]]
    assert [size < 150 for size in sizes] == [False, False, True]
