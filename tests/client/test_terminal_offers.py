"""Match levels, payloads and totals through both terminals, with and without the agent."""

import itertools
import json
import shutil

import pytest
from msgspec.structs import replace

from fedbandit.client.agent import api
from fedbandit.coordinator.operator_changes.changes import SetLevelLifts, UpsertOffers
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import InputError
from tests.client import test_terminal_faults
from tests.client.harness import CATALOGUE, OFFER_IDS
from tests.client.test_match_levels import get_level
from tests.client.test_terminal_faults import run_javascript, wait_for_delivery
from tests.client.test_totals import get_day, read_counts
from tests.waiting import wait_until

PAYLOAD = '=1+1  <b>"Caf\u00e9"</b> \U0001f347\n8110\x1d01 '
agent, open_terminal = test_terminal_faults.agent, test_terminal_faults.open_terminal
needs_node = pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")


def set_payload(store, payload):
    store.coordinator.apply_change(UpsertOffers(tuple(replace(each, payload=payload) for each in CATALOGUE.offers)))
    store.skip_time(100)


def test_payload_is_returned_online_offline_and_after_a_restart(store, agent, open_terminal):
    set_payload(store, "old")
    tags = []
    agent.on_request = lambda handler: tags.append(handler.fields.get(api.PAYLOADS_TAG_HEADER.lower()))
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        assert terminal.select_offer().payload == "old"
        set_payload(store, PAYLOAD)
        assert [each.payload for each in terminal.select_offers(2)] == [PAYLOAD] * 2
        wait_until(lambda: tags.count(store.client.get_terminal_ranking().payloads.tag) > 1)
        agent.is_down = True
        assert terminal.select_offer().payload == PAYLOAD
    with open_terminal() as terminal:
        assert [each.payload for each in terminal.select_offers(2)] == [PAYLOAD] * 2
        assert terminal.select_offer([]).payload is None


def test_offline_decision_keeps_its_level_and_its_day(store, agent, open_terminal):
    day = get_day(store.clock.true_s)
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        with pytest.raises(InputError, match="not 8"):
            terminal.select_offer(match_levels={"bread": 8})
        online = terminal.select_offer(["bread"], match_levels={"bread": 2})
        agent.is_down = True
        offline = terminal.select_offer(["bread"], match_levels={"bread": 3})
        terminal.record_outcome(offline.coupon_code, True)
    store.skip_time(2 * DAY_S)
    agent.is_down = False
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    assert offline.decision_id.startswith("t")
    assert [get_level(store, each.decision_id) for each in (online, offline)] == [2, 3]
    assert read_counts(store) == {(day, "bread"): (2, 1)}


@needs_node
def test_offline_terminals_choose_by_level(store, agent, open_terminal, tmp_path):
    store.coordinator.apply_change(SetLevelLifts((1.0, 30.0, 900.0)))
    store.skip_time(100)
    cases = [({first: 2, second: 1}, [first, second]) for first, second in itertools.permutations(OFFER_IDS, 2)]
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    agent.is_down = True
    with open_terminal() as terminal:
        for levels, expected in cases:
            assert [each.offer_id for each in terminal.select_offers(2, match_levels=levels)] == expected
            assert terminal.select_offer(set(OFFER_IDS) - {expected[0]}, match_levels=levels).offer_id == expected[1]
        agent.is_down = False
    script = f"""
terminal.isConnected = false;
for (const [levels, [expected]] of {json.dumps(cases)}) {{
  assert.equal((await terminal.selectOffer("card", levels)).offer_id, expected);
}}
"""
    run_javascript(agent, tmp_path, script)


def test_agent_counts_a_checkout_with_any_number_of_levels(store, open_terminal):
    offer_ids = [*(f"{index:\x01>64}" for index in range(20_000)), "\ud800", "x" * 2**20, "bread"]
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        decision = terminal.select_offer(offer_ids, match_levels=dict.fromkeys(offer_ids, 4))
    assert (store.status.decision_count, get_level(store, decision.decision_id)) == (1, 4)


@needs_node
def test_javascript_terminal_passes_levels_and_returns_payloads(store, agent, tmp_path):
    set_payload(store, PAYLOAD)
    script = """
for (const level of [8, -1, 1.5, "2", true, null]) {
  await assert.rejects(terminal.selectOffer("card", { tea: level }), (error) => error.message.includes(String(level)));
}
const many = Array.from({ length: 20000 }, (_, index) => [String(index).padStart(64, "x"), 1]);
const levels = new Map([...many, ["\\ud800", 1], ["apple", 6], ["bread", 6], ["cheese", 6]]);
const online = await terminal.selectOffer("card", levels);
await terminal.synchronizeAgent();
terminal.isConnected = false;
const offline = await terminal.selectOffer("card", { apple: 2, bread: 2, cheese: 2 });
terminal.recordOutcome(offline.coupon_code, true);
console.log(JSON.stringify([online, offline]));
"""
    decisions = json.loads(run_javascript(agent, tmp_path, script))
    assert [(each["decision_id"][0] == "t", each["payload"]) for each in decisions] == [
        (False, PAYLOAD),
        (True, PAYLOAD),
    ]
    assert [get_level(store, each["decision_id"]) for each in decisions] == [6, 2]
    assert list(map(sum, zip(*read_counts(store).values(), strict=True))) == [3, 1]
