"""Terminals poll a large ranking without building, receiving or saving it again."""

import json
import shutil
from contextlib import ExitStack, closing

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from fedbandit.client.agent import api, ranking_cache
from fedbandit.client.results import RankedOffer, SaveProgress
from fedbandit.client.terminal.terminal_state import EMPTY_RANKING, SavedRanking, TerminalStateFile
from fedbandit.coordinator.operator_changes.changes import UpdateOffers, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from tests.client import test_terminal_faults
from tests.client.test_terminal_faults import run_javascript
from tests.client.test_three_clients import NodeAdapter, PythonAdapter, needs_node

agent = test_terminal_faults.agent


@pytest.fixture(autouse=True)
def keep_rankings(monkeypatch):
    monkeypatch.setattr(ranking_cache, "MAX_AGE_S_PER_OFFER", 1_000.0)


def list_ends_s(offers):
    return {each.offer_id: each.ends_in_s and round(each.ends_in_s, 3) for each in offers}


def test_cached_ranking_has_the_current_offers_and_ends(store):
    offers = Offer("apple", end_s=store.clock.true_s + 900), Offer("bread", max_view_age_s=300.0)
    store.coordinator.apply_change(UpsertOffers(offers))
    store.skip_time(61)
    cache, known, unchanged_flags = ranking_cache.RankingCache(), EMPTY_RANKING.ranking, []
    for action in ("wait", "wait", "confirm view", "wait", "pause", "wait"):
        if action == "pause":
            store.coordinator.apply_change(UpdateOffers(("cheese",), is_paused=True))
        store.clock.advance_time(5) if action == "wait" else store.skip_time(61)
        reply, _ = cache.get_ranking(store.client, known.ranking_tag)
        known, expected = reply.restore_omitted(known), list_ends_s(store.client.get_ranking())
        assert list_ends_s(known.offers) == list_ends_s(cache.get_ranking(store.client, None)[0].offers) == expected
        assert len(known.level_ranks) == len(expected)
        unchanged_flags.append(reply.is_unchanged and not reply.offers)
    assert unchanged_flags == [False, True, False, True, False, True]


@needs_node
def test_node_terminal_keeps_its_offers_after_an_unchanged_reply(store, agent, tmp_path):
    tags = []
    agent.on_request = lambda handler: tags.append(handler.fields.get(api.RANKING_TAG_HEADER.lower()))
    script = """
await terminal.synchronizeAgent();
terminal.isConnected = false;
console.log(JSON.stringify(await terminal.selectOffer()));
"""
    assert json.loads(run_javascript(agent, tmp_path, script))["decision_id"].startswith("t")
    assert agent.rankings.get_ranking(store.client, None)[0].ranking_tag in tags


def test_terminal_saves_neither_a_new_order_nor_unchanged_payloads(tmp_path):
    offers = [RankedOffer(f"offer-{index}", None) for index in range(600)]
    payloads = {each.offer_id: each.offer_id * 100 for each in offers}
    ranking, file = api.Ranking(offers, None, None, payloads=payloads), TerminalStateFile(tmp_path / "state")
    byte_counts = []
    for saved in (ranking, replace(ranking, offers=offers[::-1]), replace(ranking, offers_revision=("agent", 2))):
        start_bytes = psutil.Process().io_counters().write_chars
        file.save_state(SavedRanking(saved, 0.0))
        byte_counts.append(psutil.Process().io_counters().write_chars - start_bytes)
    file.close()
    assert byte_counts[0] > 500_000 and byte_counts[1] < 4_096 and 4_096 < byte_counts[2] < 30_000
    file = TerminalStateFile(tmp_path / "state")
    assert file.ranking.ranking == saved
    file.close()


@pytest.mark.parametrize("adapter_class", [PythonAdapter, pytest.param(NodeAdapter, marks=needs_node)])
@pytest.mark.parametrize("change", ["none", "pause", "end", "payload"])
def test_restarted_terminal_has_the_ends_and_payloads_of_its_last_revision(
    store, agent, tmp_path, adapter_class, change
):
    """The second save of a large ranking writes only what has changed."""
    offer = Offer("apple", end_s=store.clock.true_s + 1_000, payload="old" * 600, value=1e3)
    store.coordinator.apply_change(UpsertOffers((offer, *(Offer(each, payload="x" * 2_000) for each in "bcd"))))
    store.skip_time(61)
    with ExitStack() as stack:
        terminal = adapter_class(store, agent, tmp_path / "terminal", stack)
        terminal.select_offer()
        fields = {"pause": {"is_paused": True}, "end": {"end_s": offer.end_s + 50}, "payload": {"payload": "new"}}
        store.coordinator.apply_change(UpsertOffers((offer := replace(offer, **fields.get(change, {})),)))
        store.skip_time(200)
        assert terminal.select_offer()[0][0] != "t"
        shutil.copy(tmp_path / "terminal", path := tmp_path / "crashed")
        if adapter_class is NodeAdapter:
            agent.is_down = True
            assert adapter_class(store, agent, path, stack).call_method("saveState")
            ranking = msgspec.convert(json.loads(path.read_text())["ranking"], api.Ranking)
        else:
            ranking = stack.enter_context(closing(TerminalStateFile(path))).ranking.ranking
    ends_s = {each.offer_id: each.ends_in_s and ranking.time_s + each.ends_in_s for each in ranking.offers}
    expected = (None, None) if offer.is_paused else (pytest.approx(offer.end_s, abs=0.02), offer.payload)
    assert (ends_s.get("apple"), ranking.payloads.get("apple")) == expected
    assert (ranking.view_version, len(ranking.level_ranks)) == (store.status.view_version, len(ends_s))


@pytest.mark.parametrize("cause", ["redemption", "restart of the agent", "close"])
def test_delivered_outcome_without_a_redemption_is_saved_only_with_a_cause(tmp_path, cause):
    file = TerminalStateFile(path := tmp_path / "state")
    file.queue.add_report(api.Report("not redeemed", False))
    file.queue.mark_sent(file.queue.get_batch()[1], SaveProgress("agent"))
    file.save_state(EMPTY_RANKING)
    assert b"not redeemed" not in path.read_bytes()
    if cause == "redemption":
        file.queue.add_report(api.Report("other", True))
        file.queue.mark_sent(file.queue.get_batch()[1], SaveProgress("agent"))
    elif cause == "restart of the agent":
        file.queue.confirm_deliveries(SaveProgress("other"))
    file.is_closing = cause == "close"
    file.save_state(EMPTY_RANKING)
    file.close()
    assert b"not redeemed" in path.read_bytes()


@pytest.mark.parametrize("adapter_class", [PythonAdapter, pytest.param(NodeAdapter, marks=needs_node)])
@pytest.mark.parametrize("holdout_flags", [(False, True), (True, True), (True, False)])
def test_restarted_terminal_has_the_order_of_a_changed_holdout(
    store, agent, tmp_path, monkeypatch, adapter_class, holdout_flags
):
    def get_terminal_ranking(client):
        ranking = get_original_ranking(client)
        offers = sorted(ranking.offers, key=lambda each: each.offer_id, reverse=bool(step_index))
        return ranking._replace(offers=offers, level_scores=ranking.level_scores[: 0 if is_holdout else None])

    get_original_ranking, step_index, is_holdout = type(store.client).get_terminal_ranking, 0, holdout_flags[0]
    monkeypatch.setattr(type(store.client), "get_terminal_ranking", get_terminal_ranking)
    store.coordinator.apply_change(UpsertOffers(tuple(Offer(each, payload="x" * 2_000) for each in "bcd")))
    store.skip_time(61)
    with ExitStack() as stack:
        terminal = adapter_class(store, agent, tmp_path / "terminal", stack)
        terminal.select_offer()
        step_index, is_holdout = 1, holdout_flags[1]
        store.coordinator.apply_change(UpsertOffers((Offer("b", payload="new"),)))
        store.skip_time(200)
        assert terminal.select_offer()[0][0] != "t"
        shutil.copy(tmp_path / "terminal", path := tmp_path / "crashed")
        if adapter_class is NodeAdapter:
            agent.is_down = True
            assert adapter_class(store, agent, path, stack).call_method("saveState")
            ranking = msgspec.convert(json.loads(path.read_text())["ranking"], api.Ranking)
        else:
            ranking = stack.enter_context(closing(TerminalStateFile(path))).ranking.ranking
    offer_ids = [each.offer_id for each in ranking.offers]
    assert (offer_ids, not ranking.level_ranks) == (sorted(offer_ids, reverse=True), is_holdout)
