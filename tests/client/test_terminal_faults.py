"""A real terminal and agent, whose store saves and synchronizes only when the test runs its steps."""

import errno
import json
import multiprocessing.connection
import os
import resource
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import threading
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from fedbandit import StoreClient, TerminalClient
from fedbandit.cli.main import main
from fedbandit.client.agent import api
from fedbandit.client.agent.server import AgentServer
from fedbandit.client.coupons.coupon_codes import format_coupon_code
from fedbandit.client.terminal.terminal_state import TerminalStateFile
from fedbandit.coordinator.holdout.assignment import HoldoutDesign
from fedbandit.coordinator.operator_changes.changes import SetExcluded, SetHoldout, UpdateOffers, UpsertOffers
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import StorageError
from fedbandit.protocol.limits import MAX_ID_LENGTH, MAX_OFFER_COUNT
from tests.client.harness import OFFER_IDS, STORE_ID, Store, create_config, fail_writes
from tests.client.test_agent import EXAMPLE_PATH
from tests.waiting import wait_until

CHECKOUT_SCRIPT = """
import sys, time
from fedbandit import TerminalClient
terminal = TerminalClient(sys.argv[1], state_path=sys.argv[2], timeout_s=60)
while not terminal.get_status().is_connected:
    time.sleep(0.01)
terminal.select_offer()
"""


@pytest.fixture
def agent(store):
    with AgentServer(store.client, "127.0.0.1", 0, None, None) as server:

        class Handler(server.RequestHandlerClass):
            def do_GET(self):
                server.on_request(self)
                self.send_error(503) if server.is_down else super().do_GET()

            do_POST = do_GET

        server.RequestHandlerClass, server.is_down, server.on_request = Handler, False, lambda handler: None
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def open_terminal(agent, tmp_path):
    return lambda: TerminalClient(agent.url, state_path=tmp_path / "terminal", timeout_s=60)


def wait_for_delivery(terminal):
    wait_until(lambda: terminal.get_status().is_connected and not terminal.get_status().queued_report_count)


@pytest.mark.parametrize("count", [None, 2])
def test_offline_decision_is_as_new_as_the_last_one(store, agent, open_terminal, count):
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        store.skip_time(61)
        decision = terminal.select_offer() if count is None else terminal.select_offers(count)[0]
        agent.is_down = True
        offline = terminal.select_offer(["bread"])
    assert (offline.offer_id, offline.view_version) == (None, decision.view_version)


def test_terminal_does_not_follow_an_agent_to_an_older_view(store, agent, open_terminal):
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        version = terminal.select_offer().view_version
        store.client.close()
        (store.directory / "store.sqlite3").unlink()
        store.link.is_down = True
        store.start_client()
        agent.client = store.client
        assert terminal.select_offer().view_version == version


def test_report_stays_on_disk_until_the_agent_has_synced_it(store, agent, open_terminal):
    decision_id = store.client.select_offer().decision_id
    store.run_for(1)
    with open_terminal() as terminal:
        terminal.record_outcome(decision_id, True)
        wait_for_delivery(terminal)
    store.restart_after_crash()
    agent.client = store.client
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        assert store.client.record_outcome(decision_id, True) == "duplicate"
        store.run_for(35)
        wait_until(lambda: not terminal._queue.get_changes(range(0))[0])


def test_failed_write_confirms_nothing(store, agent, open_terminal, tmp_path):
    decision = store.client.select_offer()
    progress = store.client.get_save_progress()
    with fail_writes():
        store.run_for(40)
    assert not store.client.get_save_progress().has_written(progress)
    assert not store.client.get_save_progress().has_synced(progress)
    with open_terminal() as terminal:
        wait_until(lambda: "the agent cannot save" in terminal.get_status().last_error)

    def fill_disk(handler):
        if handler.path == api.REPORTS_PATH:
            (store.directory / "store.sqlite3").unlink()
            store.run_for(40)

    store.run_for(1)
    agent.on_request = fill_disk
    (tmp_path / "coupons.csv").write_text(f"coupon_code\n{decision.coupon_code}\n")
    result = CliRunner().invoke(main, ["coupons", "import", str(tmp_path / "coupons.csv"), "--agent", agent.url])
    assert result.exit_code == 1 and "repeat the import" in result.output
    with pytest.raises(StorageError):
        store.client.close()


def test_terminal_survives_replies_that_close_the_connection(store, agent, open_terminal):
    decision_id = store.client.select_offer().decision_id
    agent.on_request = lambda handler: setattr(handler, "close_connection", True)
    with open_terminal() as terminal:
        terminal.record_outcome(decision_id, True)
        agent.on_request = lambda handler: None
        wait_for_delivery(terminal)
    assert store.client.record_outcome(decision_id, True) == "duplicate"


def test_busy_terminal_reconnects(agent, open_terminal):
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        agent.is_down = True
        decision_id = terminal.select_offer().decision_id
        agent.on_request, agent.is_down = lambda handler: terminal.record_outcome(decision_id, True), False
        try:
            wait_until(lambda: terminal.get_status().is_connected)
        finally:
            agent.on_request = lambda handler: None


def test_hyphens_in_a_coupon_code_are_ignored(store, open_terminal):
    code = store.client.select_offer().coupon_code
    with open_terminal() as terminal:
        assert terminal.record_outcome(f"{code[:10]}-{code[11:]}", True) == "unknown"
        assert terminal.record_outcome(f"{code[:10]}-{code[10:]}", True) is None
        wait_for_delivery(terminal)
    assert store.client.record_outcome(code, True) == "duplicate"


@pytest.mark.parametrize(("prefix", "id_count"), [("", 10_001), ("\N{GRAPES}" * 60, 9_000)], ids=["count", "bytes"])
def test_agent_counts_a_checkout_with_any_number_of_eligible_ids(store, open_terminal, prefix, id_count):
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        decision = terminal.select_offer([*(f"{prefix}{index}" for index in range(id_count)), "bread"])
    assert (decision.offer_id, store.status.decision_count) == ("bread", 1)


@pytest.mark.parametrize("count", [None, 2])
def test_recall_without_a_new_version_reaches_offline_decisions(store, agent, open_terminal, count):
    """The agent obeys a recall before it has saved the view, and so under the previous version."""
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        with fail_writes():
            store.skip_time(61)
        assert not (terminal.select_offers(count, ["bread"]) if count else terminal.select_offer(["bread"]).offer_id)
        agent.is_down = True
        assert terminal.select_offer(["bread"]).offer_id is None


@pytest.mark.parametrize("can_write", [True, False])
def test_version_does_not_go_backward_after_a_crash(store, agent, open_terminal, tmp_path, monkeypatch, can_write):
    def write_slowly(file, ranking):
        time.sleep(0.2)
        return save_state(file, ranking) if can_write else setattr(file, "error", "the disk is full")

    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        first_version, save_state = terminal.select_offer().view_version, TerminalStateFile.save_state
        monkeypatch.setattr(TerminalStateFile, "save_state", write_slowly)
        store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        store.skip_time(61)
        version = terminal.select_offer().view_version
        shutil.copy(tmp_path / "terminal", tmp_path / "crashed")
        monkeypatch.undo()
    agent.is_down = True
    with TerminalClient(agent.url, state_path=tmp_path / "crashed") as terminal:
        decision = terminal.select_offer(["bread"])
    assert decision.view_version == version
    assert (version > first_version, decision.offer_id is None) == (can_write, can_write)


@pytest.mark.parametrize("late_part", ["request", "reply"])
def test_checkout_that_times_out_is_not_uploaded(store, agent, tmp_path, late_part):
    may_continue, has_finished = threading.Event(), threading.Event()

    def delay_checkout(handler):
        if handler.path == api.DECISIONS_PATH:
            send_reply = handler._send_reply

            def send_late_reply(*arguments):
                may_continue.wait()
                has_finished.set()
                send_reply(*arguments)

            handler._send_reply = send_late_reply
            if late_part == "request":
                may_continue.wait()

    with TerminalClient(agent.url, state_path=tmp_path / "terminal") as terminal:
        wait_for_delivery(terminal)
        agent.on_request = delay_checkout
        assert terminal.select_offer().decision_id.startswith("t")
        wait_for_delivery(terminal)
        may_continue.set()
        wait_until(has_finished.is_set)
    served_count = 4 - store.status.unreleased_decision_count
    store.serve_customers(served_count)
    store.skip_time(601)
    assert [list(each.unpack_values()) for each in store.link.list_increments()] == [[(served_count, served_count)]]


def test_checkout_of_a_killed_terminal_counts_as_one_unredeemed_coupon(store, agent, open_terminal, tmp_path):
    """A stated limit: no file shows whether the coupon was printed."""

    def kill_terminal(handler):
        if handler.path == api.DECISIONS_PATH:
            handler._send_reply = lambda *arguments: process.kill()

    agent.on_request = kill_terminal
    process = subprocess.Popen([sys.executable, "-c", CHECKOUT_SCRIPT, agent.url, tmp_path / "terminal"])
    if process.wait() != -signal.SIGKILL:
        pytest.fail(f"the terminal exited with {process.returncode}")
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    store.serve_customers(3)
    store.skip_time(601)
    assert [list(each.unpack_values()) for each in store.link.list_increments()] == [[(4, 3)]]


def test_backlog_drains_and_recalls_arrive_on_a_slow_link(store, agent, open_terminal):
    def limit_bandwidth(handler):
        """A body that would outlast any timeout is dropped at once."""
        if (byte_count := int(handler.fields.get("content-length", 0))) > 40_000:
            raise ConnectionResetError
        time.sleep(byte_count / 20_000)

    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        agent.is_down = True
        decisions = [terminal.select_offer(["bread"]) for _ in range(2_000)]
        store.coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        store.skip_time(61)
        agent.on_request, agent.is_down = limit_bandwidth, False
        wait_until(lambda: terminal.get_status().is_connected)
        assert terminal.get_status().queued_report_count > 0
        assert terminal.select_offer(["bread"]).offer_id is None
        wait_for_delivery(terminal)
    assert store.client.record_outcome(decisions[-1].coupon_code, True) == "recorded"


def test_close_raises_if_the_agent_has_not_saved_the_only_copy(store, agent, monkeypatch):
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.FLUSH_TIMEOUT_S", 0.3)
    terminal = TerminalClient(agent.url)
    terminal.record_outcome(store.client.select_offer().decision_id, True)
    wait_for_delivery(terminal)
    with pytest.raises(StorageError, match="1 reports are lost: the agent has not confirmed"):
        terminal.close()


@pytest.mark.parametrize("has_state_path", [True, False])
def test_close_saves_or_reports_its_queue_when_the_agent_is_silent(store, agent, tmp_path, monkeypatch, has_state_path):
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.NETWORK_CLOSE_TIMEOUT_S", 0.1)
    decision_id, may_answer = store.client.select_offer().decision_id, threading.Event()
    terminal = TerminalClient(agent.url, state_path=tmp_path / "terminal" if has_state_path else None)
    agent.on_request = lambda handler: may_answer.wait()
    terminal.record_outcome(decision_id, True)
    try:
        if has_state_path:
            terminal.close()
            with closing(TerminalStateFile(tmp_path / "terminal")) as file:
                assert [report.decision_id for report in file.queue.get_batch()[0]] == [decision_id]
        else:
            with pytest.raises(StorageError, match="1 reports are lost"):
                terminal.close()
    finally:
        may_answer.set()


def test_import_ends_only_after_the_agent_has_synced(store, agent, tmp_path):
    def run_step(handler):
        store.run_for(2 if handler.path == api.RANKING_PATH else 0)

    (tmp_path / "coupons.csv").write_text(f"coupon_code\n{store.client.select_offer().coupon_code}\n")
    progress, agent.on_request = store.client.get_save_progress(), run_step
    result = CliRunner().invoke(main, ["coupons", "import", str(tmp_path / "coupons.csv"), "--agent", agent.url])
    assert "1 recorded" in result.stdout
    assert store.client.get_save_progress().has_synced(progress)


def test_decision_log_has_an_offline_decision_once(coordinator, agent, open_terminal, tmp_path):
    agent.client = Store(coordinator, tmp_path / "logged", decision_log_path=tmp_path / "log").client
    with agent.client, open_terminal() as terminal:
        wait_for_delivery(terminal)
        agent.is_down = True
        terminal.record_outcome(terminal.select_offer().decision_id, True)
        agent.is_down = False
        wait_for_delivery(terminal)
    assert [json.loads(each)["event"] for each in (tmp_path / "log").read_text().splitlines()] == [
        "decision",
        "outcome",
    ]


def test_reports_are_delivered_while_every_reply_closes_the_connection(store, agent, open_terminal):
    decision_id = store.client.select_offer().decision_id
    agent.on_request = lambda handler: setattr(handler, "close_connection", True)
    with open_terminal() as terminal:
        terminal.record_outcome(decision_id, True)
        wait_until(lambda: not terminal.get_status().queued_report_count)
        wait_until(lambda: "Connection: close" in terminal.get_status().last_error)
    assert store.client.record_outcome(decision_id, True) == "duplicate"


def test_hung_blocklist_withholds_every_offer(agent, open_terminal, monkeypatch):
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.DISK_STALL_TIMEOUT_S", 0.1)
    may_return = threading.Event()
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        agent.is_down = True
        try:
            monkeypatch.setattr(
                "fedbandit.client.terminal.terminal_client.Blocklist.reload_file", lambda _: may_return.wait()
            )
            wait_until(lambda: terminal.select_offer().offer_id is None)
        finally:
            may_return.set()
        wait_until(lambda: terminal.select_offer().offer_id)


def test_reports_reach_an_agent_with_an_older_view(store, agent, open_terminal):
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        store.client.close()
        (store.directory / "store.sqlite3").unlink()
        store.link.is_down = True
        store.start_client()
        agent.client = store.client
        wait_until(lambda: "is older" in (terminal.get_status().last_error or ""))
        decision = terminal.select_offer()
        terminal.record_outcome(decision.decision_id, True)
    assert store.client.record_outcome(decision.coupon_code, True) == "duplicate"


@pytest.fixture(params=["blocked", "refused"])
def failing_reports(request, agent):
    """Fails each batch that has a report. Yields the paths of those, of later refreshes and of the departure."""
    paths, may_continue = [], threading.Event()

    def fail_batch(handler):
        if handler.path == api.REPORTS_PATH and int(handler.fields["content-length"]) > len('{"reports":[]}'):
            paths.append(handler.path)
            if request.param == "blocked":
                may_continue.wait()
            raise ConnectionResetError
        if handler.path == api.DEPARTURES_PATH:
            paths.append(handler.path)
            may_continue.set()
        elif paths and api.TERMINAL_ID_HEADER.lower() in handler.fields:
            paths.append(handler.path)

    agent.on_request = fail_batch
    yield paths
    may_continue.set()


def test_reports_affect_neither_refreshes_checkouts_nor_the_departure(store, open_terminal, failing_reports):
    """The agent times its seals by refreshes and departures, and the coordinator sees the number of checkouts."""
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        terminal.record_outcome(terminal.select_offer().decision_id, True)
        checkout_count = 1
        while failing_reports.count(api.RANKING_PATH) < 2:
            assert not terminal.select_offer().decision_id.startswith("t")
            checkout_count += 1
            time.sleep(0.01)
    assert (api.DEPARTURES_PATH in failing_reports, store.status.decision_count) == (True, checkout_count)


def run_javascript(agent, directory, script):
    preamble = f"""
import assert from "node:assert/strict";
import {{ setTimeout as sleep }} from "node:timers/promises";
import {{ Terminal }} from "{EXAMPLE_PATH.as_uri()}";
const terminal = new Terminal({{ url: "{agent.url}", statePath: "terminal.json", timeoutMs: 60000 }});
while (!terminal.isConnected) await terminal.synchronizeAgent();
const decision = await terminal.selectOffer("card");
"""
    command = ["node", "--input-type=module", "--eval", f"{preamble}{script}await terminal.close();"]
    return subprocess.check_output(command, cwd=directory, text=True, timeout=100).strip()


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_reports_affect_neither_refreshes_checkouts_nor_the_departure(agent, tmp_path, failing_reports):
    script = """
terminal.recordOutcome(decision.decision_id, true);
for (let index = 0; index < 5; index++) {
  await terminal.synchronizeAgent();
  await sleep(100);
  assert(!(await terminal.selectOffer()).decision_id.startsWith("t"));
}
"""
    run_javascript(agent, tmp_path, script)
    assert api.DEPARTURES_PATH in failing_reports


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_example_queues_no_report_that_the_agent_would_refuse(store, agent, tmp_path):
    script = """
for (const text of ["x".repeat(129), "\\ud800", null]) assert.equal(terminal.recordOutcome(text, true), false);
assert(terminal.recordOutcome(`t0123456789abcdef-7:${"\\u{1f347}".repeat(108)}`, true));
for (const value of [undefined, 7]) {
  assert.throws(() => terminal.recordOutcome(value, true), TypeError);
  assert.throws(() => terminal.recordOutcome(decision.decision_id, value), TypeError);
}
await assert.rejects(terminal.selectOffer(""), TypeError);
terminal.recordOutcome(decision.decision_id, true);
console.log(decision.decision_id);
"""
    assert store.client.record_outcome(run_javascript(agent, tmp_path, script), True) == "duplicate"


def test_terminal_decides_without_a_free_file_descriptor(open_terminal):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            decision = terminal.select_offer()
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert not decision.decision_id.startswith("t")


def recall_at_an_agent_without_a_view(store, agent, offer_ids):
    store.client.close()
    shutil.rmtree(store.directory)
    store.coordinator.apply_change(UpdateOffers(offer_ids, is_paused=True))
    with fail_writes():
        store.start_client()
    agent.client = store.client
    assert store.status.view_version is None


def test_terminal_obeys_the_recalls_of_an_agent_with_an_older_view(store, agent, open_terminal):
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        version = terminal.select_offer().view_version
    recall_at_an_agent_without_a_view(store, agent, ("apple", "bread"))
    for agent.is_down in (False, True):
        with open_terminal() as terminal:
            wait_until(lambda: len(terminal.select_offers(3)) == 1)
            decision = terminal.select_offer()
        assert (decision.offer_id, decision.view_version) == ("cheese", version)


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_offline_decision_obeys_recalls_and_has_an_age_and_a_code(store, agent, tmp_path):
    command = ["node", EXAMPLE_PATH, agent.url, tmp_path / "terminal.json"]
    store.run_for(30)
    first = json.loads(subprocess.check_output(command))
    recall_at_an_agent_without_a_view(store, agent, (first["offer_id"],))
    for agent.is_down in (False, True):
        decision = json.loads(subprocess.check_output(command))
        assert decision["offer_id"] not in (None, first["offer_id"])
        assert decision["coupon_code"] == format_coupon_code(decision["decision_id"])
        assert decision["view_age_s"] >= 30


@pytest.fixture(params=["python", "javascript"])
def run_terminal(request, agent, open_terminal, tmp_path):
    """Starts a terminal from its saved state, and returns its first offer."""

    def run_python():
        with open_terminal() as terminal:
            wait_until(
                lambda: terminal.get_status().is_connected or "older" in (terminal.get_status().last_error or "")
            )
            return terminal.select_offer().offer_id

    def run_node():
        return json.loads(subprocess.check_output(["node", EXAMPLE_PATH, agent.url, tmp_path / "terminal"]))["offer_id"]

    if request.param == "javascript" and shutil.which("node") is None:
        pytest.skip("Node.js is not installed")
    return run_python if request.param == "python" else run_node


def test_terminal_obeys_the_blocklist_of_an_offline_agent_with_an_older_view(store, agent, run_terminal):
    offer_id = run_terminal()
    store.client.close()
    store.link.is_down = True
    (directory := store.directory.with_name("unknown-to-the-terminal")).mkdir()
    (directory / "blocklist.txt").write_text(offer_id)
    with StoreClient(create_config(), directory, **store.create_client.keywords) as agent.client:
        assert run_terminal() not in (None, offer_id)


def test_terminal_keeps_a_recall_that_its_agent_has_forgotten(store, agent, run_terminal):
    assert run_terminal() is not None
    directory = shutil.copytree(store.directory, store.directory.with_name("backup"))
    recall_at_an_agent_without_a_view(store, agent, OFFER_IDS)
    assert run_terminal() is None
    with StoreClient(create_config(), directory, **store.create_client.keywords) as agent.client:
        assert run_terminal() is None


def test_offline_terminal_of_a_holdout_has_substitutes_for_its_fixed_offer(store, agent, run_terminal):
    store.coordinator.apply_change(SetHoldout((STORE_ID,), ("cheese",)))
    store.skip_time(61)
    assert run_terminal() == "cheese"
    recall_at_an_agent_without_a_view(store, agent, ("cheese", "apple"))
    assert run_terminal() == "bread"


@pytest.mark.parametrize("count", [None, 2])
def test_terminal_refers_to_the_existing_system_online_and_offline(store, agent, open_terminal, count):
    store.coordinator.apply_change(SetHoldout((STORE_ID,), (), HoldoutDesign(0.0, uses_existing_system=True)))
    store.skip_time(601)
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        for agent.is_down in (False, True):
            decisions = terminal.select_offers(count) if count else [terminal.select_offer()]
            assert [(each.offer_id, each.uses_existing_system) for each in decisions] == [(None, True)]


def test_terminal_keeps_a_recall_that_its_agent_could_not_save(store, agent, run_terminal):
    assert run_terminal() is not None
    store.coordinator.apply_change(UpdateOffers(OFFER_IDS, is_paused=True))
    with fail_writes():
        store.skip_time(61)
    assert run_terminal() is None
    store.link.is_down = True
    store.restart_after_crash()
    agent.client = store.client
    assert run_terminal() is None
    store.link.is_down = False
    store.coordinator.apply_change(UpdateOffers(("apple",), is_paused=False))
    store.skip_time(61)
    assert run_terminal() == "apple"


def test_terminal_stays_with_an_agent_that_obeys_an_unsaved_recall(store, open_terminal):
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
        for is_paused in (True, True, False, True):
            store.coordinator.apply_change(UpdateOffers(("apple",), is_paused=is_paused))
            with fail_writes():
                store.skip_time(61)
            decision_ids = [each.decision_id for each in terminal.select_offers(3)]
            assert [each.startswith("t") for each in decision_ids] == [False] * (3 - is_paused)


def test_checkout_does_not_wait_for_a_reply_that_arrives_in_small_parts(agent, tmp_path):
    def slow_down_reply(handler):
        def write_slowly(content):
            for index in range(len(content)):
                has_returned.wait(0.1)
                handler.connection.sendall(content[index : index + 1])

        if handler.path == api.DECISIONS_PATH:
            handler.wfile = SimpleNamespace(write=write_slowly, flush=lambda: None, close=lambda: None, closed=True)

    agent.on_request, has_returned = slow_down_reply, threading.Event()
    with TerminalClient(agent.url, state_path=tmp_path / "terminal", timeout_s=0.5) as terminal:
        wait_for_delivery(terminal)
        decision = terminal.select_offer()
        has_returned.set()
    assert decision.decision_id.startswith("t")


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
@pytest.mark.parametrize("text", ["\u200eapple \u200b\nbre\xadad", *(f"apple{each}bread" for each in "\v\f\x85\u2028")])
def test_javascript_terminal_reads_the_blocklist_like_the_agent(store, agent, tmp_path, text):
    command = ["node", EXAMPLE_PATH, agent.url, tmp_path / "terminal.json"]
    subprocess.check_output(command)
    agent.is_down = True
    (store.directory / "blocklist.txt").write_text(f"{text}\ncheese", encoding="utf-8")
    store.run_for(1)
    assert store.client.select_offer().offer_id is None
    assert json.loads(subprocess.check_output(command))["offer_id"] is None


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_checkout_does_not_wait_for_a_hung_disk(store, agent, tmp_path):
    command, saved_version = ["node", EXAMPLE_PATH, agent.url, tmp_path / "terminal"], store.status.view_version
    subprocess.check_output(command)
    store.coordinator.apply_change(UpdateOffers(("apple", "bread"), is_paused=True))
    store.skip_time(61)
    os.mkfifo(tmp_path / "terminal.tmp")  # Opening it blocks.
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert multiprocessing.connection.wait([process.stdout], 60)
            decision = json.loads(process.stdout.readline())
        finally:
            process.kill()
    assert (decision["offer_id"], tuple(decision["view_version"])) == ("cheese", saved_version)


def test_terminal_returns_to_a_restarted_agent_after_an_unsaved_pause_and_resume(store, agent, open_terminal):
    for is_paused in (True, False):
        store.coordinator.apply_change(UpdateOffers(("apple",), is_paused=is_paused))
        with fail_writes(4_096):
            store.skip_time(61)
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    store.link.is_down = True
    store.restart_after_crash()
    agent.client = store.client
    with open_terminal() as terminal:
        wait_until(lambda: terminal.get_status().is_connected or "older" in (terminal.get_status().last_error or ""))
        assert terminal.get_status().is_connected


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
@pytest.mark.parametrize("content", ["", '{"terminalId": ', "{}"])
def test_javascript_terminal_with_a_damaged_state_decides_and_keeps_the_file(agent, tmp_path, content):
    (path := tmp_path / "terminal").write_text(content)
    with subprocess.Popen(["node", EXAMPLE_PATH, agent.url, path], stdout=subprocess.PIPE) as process:
        line = process.stdout.readline()
        process.kill()
    assert line and json.loads(line)["offer_id"] in OFFER_IDS
    assert path.read_text() == content


def test_terminal_starts_although_its_blocklist_hangs(agent, open_terminal, monkeypatch):
    def reload_slowly(blocklist):
        assert threading.current_thread() is not test_thread
        may_return.wait()

    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    agent.is_down, may_return, test_thread = True, threading.Event(), threading.current_thread()
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.DISK_STALL_TIMEOUT_S", 0.1)
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.Blocklist.reload_file", reload_slowly)
    with open_terminal() as terminal:
        offer_id = terminal.select_offer().offer_id
        may_return.set()
        assert offer_id is None
        wait_until(lambda: terminal.select_offer().offer_id)


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_checkout_does_not_wait_for_a_hung_blocklist(store, agent, tmp_path):
    (store.directory / "blocklist.txt").write_text("apple\nbread")
    script = """
await terminal.saveState();
const { default: fs } = await import("node:fs");
const [realFetch, lstat] = [fetch, fs.promises.lstat];
globalThis.fetch = () => Promise.reject(new Error("the agent is down"));
const offline = new Terminal({ url, statePath: "terminal.json" });
do await offline.synchronizeAgent();
while (!(await offline.selectOffer()).offer_id);
let finishRead;
fs.lstatSync = () => assert.fail("a synchronous call blocks the event loop");
fs.promises.lstat = (path) => new Promise((resolve) => (finishRead = () => resolve(lstat(path))));
const timer = setInterval(() => {}, 1000); // A real read keeps the process alive.
for (let offerId; (offerId = (await offline.selectOffer()).offer_id); await sleep(100)) assert.equal(offerId, "cheese");
fs.promises.lstat = lstat;
finishRead();
while ((await offline.selectOffer()).offer_id !== "cheese") await sleep(10);
clearInterval(timer);
globalThis.fetch = realFetch;
"""
    run_javascript(agent, tmp_path, f'const url = "{agent.url}";{script}')


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
@pytest.mark.parametrize(("error_count", "can_save"), [(1, "true"), (100, "false")])
def test_javascript_terminal_keeps_its_reports_after_read_errors_at_the_start(agent, tmp_path, error_count, can_save):
    script = """
terminal.recordOutcome(decision.decision_id, true);
await terminal.saveState();
const { default: fs } = await import("node:fs");
const { existsSync, readFileSync } = fs;
fs.existsSync = (path) => errorCount-- <= 0 && existsSync(path);
fs.readFileSync = (...parameters) => {
  if (errorCount-- > 0) throw Object.assign(new Error("i/o error"), { code: "EIO" });
  return readFileSync(...parameters);
};
const restarted = new Terminal({ url, statePath: "terminal.json" });
Object.assign(fs, { existsSync, readFileSync });
console.log(String(await restarted.saveState()));
const { reports, ranking } = JSON.parse(readFileSync("terminal.json"));
const report = { decision_id: decision.decision_id, redeemed: true, time_s: reports[0].time_s };
assert.deepEqual([reports, ranking.offers.length], [[report], 3]);
"""
    assert run_javascript(agent, tmp_path, f'let url = "{agent.url}", errorCount = {error_count};{script}') == can_save


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
@pytest.mark.parametrize(("error_code", "is_withheld"), [("EIO", "true"), ("EACCES", "false")])
def test_javascript_terminal_ignores_only_a_forbidden_blocklist(store, agent, tmp_path, error_code, is_withheld):
    (store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
    script = """
const { default: fs } = await import("node:fs");
fs.promises.access = () => Promise.reject(Object.assign(new Error(code), { code }));
const restarted = new Terminal({ url, statePath: "terminal.json", timeoutMs: 60000 });
console.log(String((await restarted.selectOffer()).offer_id === null));
"""
    assert run_javascript(agent, tmp_path, f'const url = "{agent.url}", code = "{error_code}";{script}') == is_withheld


@pytest.mark.parametrize(("error_number", "is_withheld"), [(errno.EIO, True), (errno.EACCES, False)])
def test_terminal_ignores_only_a_forbidden_blocklist(
    store, agent, open_terminal, monkeypatch, error_number, is_withheld
):
    def stat_or_fail(path, **options):
        if str(path).startswith(str(store.directory)):
            raise OSError(error_number, os.strerror(error_number))
        return stat(path, **options)

    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    agent.is_down, stat = True, os.stat
    (store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", stat_or_fail)
        patch.setattr(os, "access", lambda path, mode: False)  # Its result for every error.
        with open_terminal() as terminal:
            assert (terminal.select_offer().offer_id is None) == is_withheld


@pytest.mark.parametrize("eligible_offer_ids", [None, []])
@pytest.mark.parametrize("agent_view", ["same", "newer", "older"])
def test_requests_of_a_receipt_do_not_depend_on_eligibility(
    store, agent, open_terminal, monkeypatch, agent_view, eligible_offer_ids
):
    monkeypatch.setattr(TerminalClient, "_synchronize_agent", lambda terminal: 60.0)
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.FIRST_ATTEMPT_TIMEOUT_S", 60.0)
    paths, revision = [], store.client.get_offers_revision()
    with open_terminal() as terminal:
        if agent_view == "newer":
            store.coordinator.apply_change(SetExcluded(STORE_ID, True))
            store.skip_time(61)
            assert store.client.get_offers_revision() == revision
        elif agent_view == "older":
            recall_at_an_agent_without_a_view(store, agent, ("apple",))
        agent.on_request = lambda handler: paths.append(handler.path)
        terminal.select_offers(2, eligible_offer_ids)
        assert terminal.get_status().is_connected == (agent_view != "older")
    assert (paths.count(api.RECEIPTS_PATH), paths.count(api.RANKING_PATH)) == (1, agent_view == "newer")


def test_terminal_obeys_a_recall_in_the_largest_catalogue(store, agent, run_terminal, monkeypatch):
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.FIRST_ATTEMPT_TIMEOUT_S", 60.0)
    prefix = "\N{GRAPES}" * (MAX_ID_LENGTH - 4)
    offers = (Offer(f"{prefix}{index:04}", 0) for index in range(MAX_OFFER_COUNT - len(OFFER_IDS)))
    store.coordinator.apply_change(UpsertOffers(tuple(offers)))
    store.skip_time(61)
    assert len(store.client.get_ranking()) == MAX_OFFER_COUNT
    offer_id = run_terminal()
    assert offer_id is not None
    recall_at_an_agent_without_a_view(store, agent, (offer_id,))
    assert run_terminal() not in (None, offer_id)


@pytest.mark.parametrize(
    ("host", "is_withheld"),
    [("192.0.2.1", True), ("till-1", True), ("192.0.2.2", False), ("till-2", False)],
)
class TestAgentUrlWithoutLoopback:
    """The terminal's machine has the mock name `Till-1` and address 192.0.2.1. No request is sent to `host`."""

    @pytest.fixture(autouse=True)
    def report_remote_peers(self, monkeypatch):
        """Only the URL then shows whether the agent is local."""
        monkeypatch.setattr(api, "is_local_peer", lambda *_: False)

    def test_python_terminal_reads_only_a_local_blocklist(
        self, store, open_terminal, tmp_path, monkeypatch, host, is_withheld
    ):
        def bind_address(_, address):
            if address[0] != "192.0.2.1":
                raise OSError(errno.EADDRNOTAVAIL, "Cannot assign requested address")

        def refuse_connection(_):
            raise ConnectionRefusedError

        with open_terminal() as terminal:
            wait_for_delivery(terminal)
        (store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
        monkeypatch.setattr("socket.gethostname", lambda: "Till-1")
        monkeypatch.setattr("socket.socket.bind", bind_address)
        monkeypatch.setattr("http.client.HTTPConnection.connect", refuse_connection)
        with TerminalClient(f"http://{host}", state_path=tmp_path / "terminal") as terminal:
            assert (terminal.select_offer().offer_id is None) == is_withheld

    @pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
    def test_javascript_terminal_reads_only_a_local_blocklist(self, store, agent, tmp_path, host, is_withheld):
        (store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
        script = """
const { default: os } = await import("node:os");
Object.assign(os, { hostname: () => "Till-1", networkInterfaces: () => ({ eth0: [{ address: "192.0.2.1" }] }) });
(await import("node:module")).syncBuiltinESMExports();
const restarted = new Terminal({ url, statePath: "terminal.json", timeoutMs: 60000 });
console.log(String((await restarted.selectOffer()).offer_id === null));
"""
        assert json.loads(run_javascript(agent, tmp_path, f'const url = "http://{host}";{script}')) == is_withheld


def test_terminal_starts_after_one_error_while_it_opens_its_state(agent, open_terminal, monkeypatch):
    def fail_once(*arguments, **options):
        patch.undo()
        raise sqlite3.OperationalError("disk I/O error")

    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    agent.is_down = True
    with monkeypatch.context() as patch:
        patch.setattr(sqlite3, "connect", fail_once)
        with open_terminal() as terminal:
            assert terminal.select_offer().offer_id in OFFER_IDS


@pytest.mark.parametrize(
    ("peer_host", "own_host", "expected"),
    [
        ("127.0.0.1", "127.0.1.1", True),
        ("::ffff:127.0.0.1", "::ffff:127.0.1.1", True),
        ("192.0.2.1", "192.0.2.1", True),
        ("192.0.2.2", "192.0.2.1", False),
        ("fe80::2%eth0", "fe80::1%eth0", False),
    ],
)
def test_agent_recognizes_a_peer_on_its_own_machine(peer_host, own_host, expected):
    assert api.is_local_peer(peer_host, own_host) == expected


@pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
def test_javascript_terminal_reads_the_blocklist_of_a_local_agent_with_a_dns_alias(store, agent, tmp_path):
    """No request is sent to the alias."""
    (store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
    script = """
const restarted = new Terminal({ url: "http://agent.invalid", statePath: "terminal.json", timeoutMs: 60000 });
console.log(String((await restarted.selectOffer()).offer_id));
"""
    assert run_javascript(agent, tmp_path, script) == "null"


def test_terminal_reads_the_blocklist_of_a_local_agent_with_a_dns_alias(store, agent, tmp_path, monkeypatch):
    def open_terminal():
        return TerminalClient("http://agent.invalid", state_path=tmp_path / "terminal", token=agent.token)

    def fail_lookup(*arguments, **options):
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    agent.token = "0123456789abcdef"
    agent_addresses = socket.getaddrinfo(*agent.server_address, type=socket.SOCK_STREAM)
    monkeypatch.setattr("socket.getaddrinfo", lambda *_, **__: agent_addresses)
    with open_terminal() as terminal:
        wait_for_delivery(terminal)
    (store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
    monkeypatch.setattr("socket.getaddrinfo", fail_lookup)
    with open_terminal() as terminal:
        assert terminal.select_offer().offer_id is None
