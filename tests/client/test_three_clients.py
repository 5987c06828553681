"""One table of scenarios for `StoreClient`, `TerminalClient` and examples/terminal.mjs."""

import json
import multiprocessing.connection
import os
import shutil
import subprocess
import time
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from fedbandit import TerminalClient
from fedbandit.client.terminal.report_queue import MAX_QUEUED_REPORT_COUNT
from fedbandit.client.terminal.terminal_state import TerminalStateFile
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.errors import InputError
from tests.client import test_terminal_faults
from tests.client.harness import OFFER_IDS, Coordinator, Store, create_config
from tests.client.test_agent import EXAMPLE_PATH
from tests.client.test_terminal_faults import wait_for_delivery
from tests.waiting import wait_until

agent = test_terminal_faults.agent
needs_node = pytest.mark.skipif(shutil.which("node") is None, reason="Node.js is not installed")
NODE_PROGRAM = f"""
import {{ createInterface }} from "node:readline";
import {{ Terminal }} from "{EXAMPLE_PATH.as_uri()}";
const [url, statePath] = process.argv.slice(1);
const terminal = new Terminal({{ url, statePath, timeoutMs: 60000 }});
terminal.recordOutcomes = (ids) => ids.forEach((each) => terminal.recordOutcome(each, true));
terminal.getStatus = () => [terminal.isConnected, terminal.droppedReportCount];
for await (const line of createInterface({{ input: process.stdin }})) {{
  const [name, ...parameters] = JSON.parse(line);
  try {{
    console.log(JSON.stringify({{ result: await terminal[name](...parameters) }}));
  }} catch (error) {{
    console.log(JSON.stringify({{ error: error.name }}));
  }}
}}
"""


class StoreAdapter:
    """Each adapter raises `InputError` for bad arguments. `record_outcome` returns whether the scan was taken."""

    def __init__(self, store, agent, state_path, stack):
        self.client = store.client

    def select_offer(self, customer_key=None, match_levels=None):
        decision = self.client.select_offer(customer_key=customer_key, match_levels=match_levels)
        return decision.decision_id, decision.offer_id

    def record_outcome(self, scan, redeemed=True):
        return self.client.record_outcome(scan, redeemed) != "unknown"

    def synchronize_state(self):
        self.client._engine.store.poll_blocklist()  # A step would also find that the database's directory is gone.

    def deliver_reports(self):
        pass


class PythonAdapter(StoreAdapter):
    def __init__(self, store, agent, state_path, stack):
        self.client = stack.enter_context(TerminalClient(agent.url, state_path=state_path, timeout_s=60))
        self.deliver_reports()

    def synchronize_state(self):
        self.client._blocklist_task.wait_for_step(60)

    def deliver_reports(self):
        wait_for_delivery(self.client)


class NodeAdapter:
    def __init__(self, store, agent, state_path, stack):
        command = ["node", "--input-type=module", "--eval", NODE_PROGRAM, agent.url, state_path]
        self.process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        stack.callback(self.process.kill)
        wait_until(lambda: self.synchronize_state() or agent.is_down or self.call_method("getStatus")[0])

    def call_method(self, *arguments):
        self.process.stdin.write(f"{json.dumps(arguments)}\n".encode())
        self.process.stdin.flush()
        if (reply := json.loads(self.process.stdout.readline())).get("error") == "TypeError":
            raise InputError(arguments[0])
        assert "error" not in reply
        return reply.get("result")

    def select_offer(self, customer_key=None, match_levels=None):
        decision = self.call_method("selectOffer", customer_key, match_levels)
        return decision["decision_id"], decision["offer_id"]

    def record_outcome(self, scan, redeemed=True):
        return self.call_method("recordOutcome", scan, redeemed)

    def synchronize_state(self):
        self.call_method("synchronizeAgent")

    def deliver_reports(self):
        self.call_method("close")


@pytest.fixture
def start_client(store, agent, tmp_path):
    with ExitStack() as stack:
        yield lambda adapter_class: adapter_class(store, agent, tmp_path / "terminal", stack)


@pytest.fixture(params=[StoreAdapter, PythonAdapter, pytest.param(NodeAdapter, marks=needs_node)])
def client(request, start_client):
    return start_client(request.param)


def assert_connected(client):
    assert not client.select_offer()[0].startswith("t")


SCANS = [
    (lambda decision: decision.decision_id, True),
    (lambda decision: f"{decision.decision_id}\r\n", True),
    (lambda decision: f" {decision.coupon_code.lower()}\r", True),
    (lambda decision: "   -   ".join(decision.coupon_code), True),
    (lambda decision: decision.coupon_code[:-1], False),
    (lambda decision: decision.coupon_code[:-1] + "01"[decision.coupon_code[-1] == "0"], False),
    (lambda decision: f"{decision.coupon_code}\udcff", False),
    (lambda decision: f"https://example.com/{'x' * 150}", False),
    (lambda decision: "x" * 2_000_000, False),
    (lambda decision: "\N{GRAPES}" * 20, False),
    (lambda decision: "\0", False),
    (lambda decision: "", False),
    (lambda decision: None, False),
]


def test_scans(store, client):
    decisions = [store.client.select_offer() for _ in SCANS]
    expected = [is_valid for _, is_valid in SCANS]
    assert [client.record_outcome(scan(each)) for each, (scan, _) in zip(decisions, SCANS, strict=True)] == expected
    assert_connected(client)
    client.deliver_reports()
    assert [store.client.record_outcome(each.decision_id, True) == "duplicate" for each in decisions] == expected


def test_odd_keys_and_levels_are_decided_by_the_store(store, client):
    arguments = [(key, None) for key in ("card\udcff", "\ud800", "\0\r\n", "\N{GRAPES}", "\x01" * 2_000_000)]
    arguments += [("card", {"\udcff": 1, "x" * 2_000_000: 2, "apple": 3}), ("card", {})]
    assert not any(client.select_offer(*each)[0].startswith("t") for each in arguments)
    assert store.status.decision_count == len(arguments)


def test_bad_arguments_raise_and_change_nothing(store, client):
    for arguments in [("",), (7,), ("card", {"apple": 8}), ("card", {"apple": 1.5}), ("card", ["apple"])]:
        with pytest.raises(InputError):
            client.select_offer(*arguments)
    for arguments in [(7, True), ("0123456789abcdef-7", "yes"), ("0123456789abcdef-7", None)]:
        with pytest.raises(InputError):
            client.record_outcome(*arguments)
    assert store.status.decision_count == 0
    assert_connected(client)


def replace_with_directory(path):
    path.unlink()
    path.mkdir()


def link_missing_file(path):
    path.unlink()
    path.symlink_to(path.with_name("missing"))


def link_missing_directory(path):
    path.parent.rename(path.parent.with_name("unmounted"))
    path.parent.symlink_to(path.parent.with_name("missing"))


BLOCKLIST_CHANGES = {
    "line endings": (lambda path: path.write_bytes(b"\xef\xbb\xbfapple \r\nbread"), {"cheese"}),
    "deleted": (lambda path: path.unlink(), set(OFFER_IDS)),
    "UTF-16": (lambda path: path.write_text("\n".join(OFFER_IDS), encoding="utf-16"), {None}),
    "too large": (lambda path: path.write_bytes(b"\n" * (2**20 + 1)), {None}),
    "directory": (replace_with_directory, {None}),
    "missing target": (link_missing_file, {None}),
    "missing target of the directory": (link_missing_directory, {None}),
}


@pytest.mark.parametrize(("change_file", "expected"), BLOCKLIST_CHANGES.values(), ids=BLOCKLIST_CHANGES)
def test_blocklist_without_the_agent(store, agent, client, change_file, expected):
    (path := store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
    agent.is_down = True
    client.synchronize_state()
    wait_until(lambda: client.select_offer()[1] is None)
    change_file(path)
    for _ in range(2):
        client.synchronize_state()
        assert client.select_offer()[1] in expected
    if path.parent.is_symlink():
        path.parent.unlink()
        path.parent.with_name("unmounted").rename(path.parent)


needs_terminal = pytest.mark.parametrize("adapter_class", [PythonAdapter, pytest.param(NodeAdapter, marks=needs_node)])


@needs_terminal
def test_moved_terminal_serves_the_new_stores_offers_although_its_view_is_older(
    store, agent, start_client, tmp_path, adapter_class
):
    coordinator = Coordinator(store.clock, catalogue=Catalogue((Offer("dates"),)), segments={"other": "all"})
    other = Store(coordinator, tmp_path / "other", config=create_config(store_id="other"))
    store.skip_time(61)
    assert other.status.view_version < store.status.view_version
    first = start_client(adapter_class)
    first.deliver_reports() if adapter_class is NodeAdapter else first.client.close()
    with other.client as agent.client:
        moved = start_client(adapter_class)
        for agent.is_down in (False, True):
            assert moved.select_offer()[1] == "dates"


@needs_terminal
def test_level_of_a_capped_offer_survives_a_request_that_is_too_large(store, start_client, monkeypatch, adapter_class):
    store.coordinator.apply_change(UpsertOffers((Offer("dates", print_cap=1_000, end_s=store.clock.true_s + 9e4),)))
    store.skip_time(61)
    checkouts, decide_checkout = [], store.client.decide_checkout
    monkeypatch.setattr(store.client, "decide_checkout", lambda each: checkouts.append(each) or decide_checkout(each))
    start_client(adapter_class).select_offer("card", {f"{index:064}": 1 for index in range(20_000)} | {"dates": 2})
    assert checkouts[0].match_levels["dates"] == 2


@needs_terminal
def test_slow_ranking_arrives_while_each_part_is_in_time(agent, start_client, adapter_class):
    def slow_down_reply(handler):
        def write_slowly(content):
            for index in range(6, 0, -1):
                handler.connection.sendall(content[-index - 1 if index < 6 else 0 : -index])
                time.sleep(1)
            handler.connection.sendall(content[-1:])

        if handler.path == "/v2/ranking":
            handler.wfile = SimpleNamespace(write=write_slowly, flush=lambda: None, close=lambda: None, closed=True)

    agent.on_request = slow_down_reply
    assert_connected(start_client(adapter_class))


@pytest.fixture
def other_users_terminal(store, start_client, monkeypatch):
    def stat_or_fail(path, **options):
        if path == f"{store.directory}/.":
            raise PermissionError
        return stat(path, **options)

    stat = os.stat
    monkeypatch.setattr(os, "stat", stat_or_fail)
    return start_client(PythonAdapter)


def test_terminal_reports_a_blocklist_that_its_user_may_not_read(other_users_terminal):
    assert "offline decisions ignore it" in other_users_terminal.client.get_status().last_error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may not enter the state directory")
def test_terminal_of_another_user_obeys_the_blocklist_without_the_agent(store, agent, other_users_terminal):
    agent.is_down = True
    (store.directory / "blocklist.txt").write_text("\n".join(OFFER_IDS))
    other_users_terminal.synchronize_state()
    assert other_users_terminal.select_offer()[1] is None


def list_report_ids(count):
    return [f"0123456789abcdef-{index}" for index in range(count)]


def test_full_queue_of_the_python_terminal_drops_the_oldest_reports(agent, start_client, tmp_path):
    terminal, ids = start_client(PythonAdapter).client, list_report_ids(MAX_QUEUED_REPORT_COUNT + 100)
    agent.is_down = True
    for each in ids:
        terminal.record_outcome(each, True)
    wait_until(lambda: "dropped 100 reports" in terminal.get_status().last_error)
    terminal.close()
    file = TerminalStateFile(tmp_path / "terminal")
    assert [each.decision_id for each in file.queue.get_batch(len(ids))[0]] == ids[100:]
    file.close()


@needs_node
def test_full_queue_of_the_node_terminal_drops_the_oldest_reports(agent, start_client, tmp_path):
    """A save appends only the new reports, and a restart ignores an incomplete last line."""
    first, ids, path = start_client(NodeAdapter), list_report_ids(MAX_QUEUED_REPORT_COUNT + 100), tmp_path / "terminal"
    agent.is_down, contents = True, []
    for added in (ids[:-200], ids[-200:], []):
        first.call_method("recordOutcomes", added)
        assert first.call_method("saveState")
        contents.append(path.read_bytes())
    assert first.call_method("getStatus")[1] == 100
    assert contents[2] == contents[1] and contents[1].startswith(contents[0])
    assert len(contents[1]) - len(contents[0]) < 30_000
    path.write_bytes(contents[1] + b'{"reports": [{"deci')
    assert start_client(NodeAdapter).call_method("saveState")
    assert [each["decision_id"] for each in json.loads(path.read_bytes())["reports"]] == ids[100:]


@needs_node
def test_node_terminal_goes_on_while_nobody_reads_its_console():
    program = f"""
import fs from "node:fs";
import {{ Terminal }} from "{EXAMPLE_PATH.as_uri()}";
for (let index = 0; index < 300; index++) {{
  await new Terminal({{ statePath: `/dev/null/${{"x".repeat(1000)}}${{index}}` }}).saveState();
}}
fs.writeSync(1, "done\\n");
"""
    command = ["node", "--input-type=module", "--eval", program]
    descriptors = os.openpty()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=descriptors[1]) as process:
        try:
            assert multiprocessing.connection.wait([process.stdout], 60)
            assert process.stdout.readline() == b"done\n"
        finally:
            process.kill()
            for descriptor in descriptors:
                os.close(descriptor)
