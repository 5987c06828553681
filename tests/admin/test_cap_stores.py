"""A print cap through moves, re-enrolment and the JavaScript terminal, on a running cluster."""

import contextlib
import json
import shutil
import signal
import subprocess
import sys

import pytest

from fedbandit.coordinator.operator_changes.changes import Enrolment, UpsertOffers, UpsertStores
from fedbandit.protocol.catalogue import Offer
from fedbandit.server.deployment import find_free_ports
from tests.admin.harness import run_chain, wait_for_sync
from tests.admin.test_caps import import_cap, print_coupons
from tests.client.test_agent import EXAMPLE_PATH
from tests.waiting import wait_until

TERMINAL_PROGRAM = f"""
import {{ Terminal }} from "{EXAMPLE_PATH.as_uri()}";
const [url, statePath] = process.argv.slice(1);
const terminal = new Terminal({{ url, statePath, timeoutMs: 30_000 }});
await terminal.synchronizeAgent();
const offerIds = [];
for (let index = 0; index < 20; index++) offerIds.push((await terminal.selectOffer(null, {{ cheese: 7 }})).offer_id);
console.log(JSON.stringify(offerIds));
await terminal.close();
"""


def wait_for_view(chain, store):
    position = chain.admin.get_status().position
    wait_for_sync(store, lambda status: status.view_version and status.view_version.position >= position)


@pytest.mark.slow
def test_cap_holds_and_is_delivered_through_moves_and_re_enrolment(tmp_path):
    def set_cap(print_cap):
        chain.admin.submit_change(UpsertOffers((Offer("cheese", segments=("city",), print_cap=print_cap),)))
        wait_until(lambda: chain.admin.get_caps().offers[0].granted_print_count == print_cap)
        wait_until(lambda: not chain.admin.get_caps().unreleased_round_count)

    def move_stores(segments):
        change = UpsertStores(tuple(Enrolment(*each, None, None) for each in segments.items()))
        chain.admin.submit_change(change, is_confirmed=True)

    with (
        run_chain(tmp_path / "chain", stores={"001": "city", "002": "rural"}) as chain,
        contextlib.ExitStack() as stack,
    ):
        first, second = (stack.enter_context(chain.open_store(each, is_sealing=False)) for each in ("001", "002"))
        set_cap(10)
        wait_for_view(chain, first)
        move_stores({"001": "rural", "002": "city"})
        for store in (first, second):
            wait_for_view(chain, store)
        print_coupons([first, second], 0)
        set_cap(15)
        print_coupons([first, second], 5)
        move_stores({"001": "city", "002": "rural"})
        print_coupons([first, second], 10)

        set_cap(20)
        wait_for_view(chain, first)
        for loses_state, expected_count in ((False, 5), (True, 0)):
            first.close()
            chain.run_command("stores", "revoke-token", "001")
            chain.run_command("stores", "rotate-token", "001")
            if loses_state:
                (database_path,) = chain.get_store_path("001").parent.rglob("store.sqlite3")
                shutil.rmtree(database_path.parent)
            first = stack.enter_context(chain.open_store("001", is_sealing=False))
            wait_for_view(chain, first)
            print_coupons([first], expected_count)
        set_cap(25)
        print_coupons([first, second], 5)


@pytest.mark.slow
@pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")
def test_javascript_terminal_keeps_the_cap_through_crashes_of_its_agent(tmp_path):
    @contextlib.contextmanager
    def run_agent(stop_signal):
        command = [sys.executable, "-m", "fedbandit", "agent", f"--port={port}"]
        with subprocess.Popen(command, cwd=chain.get_store_path("001").parent, stdout=subprocess.PIPE) as agent:
            try:
                agent.stdout.readline()
                yield
            finally:
                agent.send_signal(stop_signal)

    def serve_checkouts():
        """Return the capped prints so far. Without the agent, the terminal decides from its saved ranking."""
        arguments = [TERMINAL_PROGRAM, f"http://127.0.0.1:{port}", tmp_path / "terminal.json"]
        new_ids = json.loads(subprocess.check_output(["node", "--input-type=module", "--eval", *arguments]))
        assert None not in new_ids
        offer_ids.extend(new_ids)
        return offer_ids.count("cheese")

    offer_ids, port = [], find_free_ports(1)
    with run_chain(tmp_path / "chain", stores={"001": "city"}) as chain:
        for print_cap, stop_signal in ((10, signal.SIGKILL), (20, signal.SIGTERM)):
            import_cap(chain, print_cap)
            with run_agent(stop_signal):
                wait_until(lambda expected=print_cap: serve_checkouts() >= expected)
                assert serve_checkouts() == print_cap
            assert serve_checkouts() == print_cap
        import_cap(chain, 30)
        with run_agent(signal.SIGKILL):
            wait_until(lambda: serve_checkouts() > 20)
        online_count = offer_ids.count("cheese")
        assert serve_checkouts() == online_count
        with run_agent(signal.SIGTERM):
            for _ in range(3):
                serve_checkouts()
    assert 20 < offer_ids.count("cheese") <= 30
