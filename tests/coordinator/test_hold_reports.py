"""The core's reports about held downloads, in a chain whose segments all have different offers."""

import asyncio
from types import SimpleNamespace

import pytest

from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.coordinator.serving import held_downloads, sections, store_api
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.catalogue_formats import CATALOGUE_FORMAT, WHOLE_CATALOGUE_FORMAT
from fedbandit.protocol.codec import decode_message
from fedbandit.protocol.messages import Hold
from fedbandit.protocol.view import KnownSections
from fedbandit.replication import pacing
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
        tag = store_api.get_catalogue(state, account, KnownSections(catalogue_format=catalogue_format)).tag
        known = KnownSections(tag, catalogue_format=catalogue_format, served_epoch=state.version.epoch)
        request = store_api.StoreRequest(store_id, hash_token(TOKEN), None, known, hold=Hold(60, 60))
        groups.append(decode_message(held_downloads.issue_ticket(state, request).body, HoldTicket).group)
    return HoldQuery(held_downloads.get_revision(state), groups, may_wait=True)


def request_report(coordinator, query, on_read=lambda: None, on_turn=lambda: None):
    """`on_read` is called during each quorum read, and `on_turn` in each turn of the event loop."""

    def enqueue(command, callback):
        on_read()
        callback(True)

    async def run_reporter():
        reporter, responses = held_downloads.HoldReporter(group_commit, lambda: None, b""), []
        reporter.add_query(query, responses.append)
        task = asyncio.create_task(reporter.run())
        while not responses:
            assert not task.done(), task.exception()
            on_turn()
            await asyncio.sleep(0)
        task.cancel()
        return decode_message(responses[0].body, HoldReport)

    group_commit = SimpleNamespace(replicated=coordinator, enqueue=enqueue)
    return asyncio.run(run_reporter())


def record_calls(monkeypatch, name):
    calls, function = [], getattr(sections, name)
    monkeypatch.setattr(sections, name, lambda *arguments: calls.append(name) or function(*arguments))
    return calls


@pytest.mark.parametrize("is_during_read", [False, True])
def test_other_work_runs_between_the_patches_of_a_recall(coordinator, monkeypatch, is_during_read):
    monkeypatch.setattr(pacing, "SLICE_S", -1.0)
    query, call_counts = build_query(coordinator.machine.state, CATALOGUE_FORMAT), set()
    calls = record_calls(monkeypatch, "compute_patch")
    if not is_during_read:
        coordinator.apply_change(RECALL)
    report = request_report(
        coordinator, query, lambda: coordinator.apply_change(RECALL), lambda: call_counts.add(len(calls))
    )
    assert all(group.notice for group in report.groups)
    assert call_counts == set(range(len(SEGMENTS) + 1))


def test_cache_holds_the_current_catalogues_although_they_exceed_its_limit(coordinator, monkeypatch):
    monkeypatch.setattr(store_api, "_section_cache", sections.SectionCache(max_bytes=10_000))
    query = build_query(coordinator.machine.state, WHOLE_CATALOGUE_FORMAT)
    request_report(coordinator, query)
    calls = record_calls(monkeypatch, "convert_catalogue")
    report = request_report(coordinator, query)
    assert not calls and not any(group.has_ended for group in report.groups)
