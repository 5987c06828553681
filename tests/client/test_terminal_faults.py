"""A real terminal and agent, whose store saves and synchronizes only when the test runs its steps."""

import threading

import pytest
from click.testing import CliRunner

from fedbandit import TerminalClient
from fedbandit.cli.main import main
from fedbandit.client.agent import api
from fedbandit.client.agent.server import AgentServer
from fedbandit.coordinator.changes import UpdateOffers
from fedbandit.protocol.errors import StorageError
from tests.client.harness import fail_writes
from tests.waiting import wait_until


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
