"""A terminal's queue and its file."""

import socket
import threading
import time

import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit import TerminalClient
from fedbandit.client.agent import api
from fedbandit.client.agent.terminal_state import EMPTY_RANKING, SavedRanking, TerminalStateFile
from fedbandit.client.results import RankedOffer, SaveProgress
from fedbandit.protocol.errors import StorageError
from tests.client.harness import fail_writes
from tests.waiting import wait_until


@pytest.fixture
def closed_url():
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{closed_socket.getsockname()[1]}"


@given(actions=st.lists(st.sampled_from(["add", "add", "send", "confirm", "fail", "save", "restart"]), max_size=30))
def test_file_holds_exactly_the_unconfirmed_reports(tmp_path_factory, actions):
    path = tmp_path_factory.mktemp("terminal") / "state"
    file, unsent, retained, saved = TerminalStateFile(path), [], [], []
    for index, action in enumerate(actions):
        if action == "add":
            unsent.append(api.Report(str(index), True))
            file.queue.add_report(unsent[-1])
        elif action == "send":
            file.queue.mark_sent(file.queue.get_batch()[1], SaveProgress("agent", index))
            retained, unsent = retained + unsent, []
        elif action == "confirm":
            file.queue.confirm_deliveries(SaveProgress("agent", index, index, index))
            retained = []
        elif action == "fail":
            file.queue.requeue_retained()
            retained, unsent = [], retained + unsent
        elif action == "save":
            file.save_state(EMPTY_RANKING)
            saved = retained + unsent
        else:
            file.close()
            file, unsent, retained = TerminalStateFile(path), list(saved), []
        assert file.queue.get_batch()[0] == unsent
    file.close()


def test_new_report_does_not_rewrite_the_queue(tmp_path):
    file = TerminalStateFile(tmp_path / "state")
    for index in range(20_000):
        file.queue.add_report(api.Report(f"0123456789abcdef-{index}", False))
    file.save_state(EMPTY_RANKING)
    start_bytes = psutil.Process().io_counters().write_chars
    file.queue.add_report(api.Report("new", True))
    file.save_state(EMPTY_RANKING)
    assert 0 < psutil.Process().io_counters().write_chars - start_bytes < 50_000
    file.close()


def test_reports_are_saved_while_the_network_thread_waits(tmp_path, closed_url, monkeypatch):
    def resolve_name(*arguments):
        is_waiting.set()
        may_return.wait()
        raise socket.gaierror

    is_waiting, may_return, path = threading.Event(), threading.Event(), tmp_path / "state"
    with TerminalClient(closed_url, state_path=path) as terminal:
        monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
        try:
            wait_until(is_waiting.is_set)
            terminal.record_outcome("0123456789abcdef-7", True)
            wait_until(lambda: b"0123456789abcdef-7" in path.read_bytes())
        finally:
            may_return.set()


def test_close_raises_if_reports_cannot_be_saved(tmp_path, closed_url):
    terminal = TerminalClient(closed_url, state_path=tmp_path / "state")
    with fail_writes(), pytest.raises(StorageError, match="1 reports are lost"):
        terminal.record_outcome("0123456789abcdef-1", True)
        terminal.close()


@pytest.mark.parametrize(("age_s", "expected"), [(10, "ending"), (2000, "regular"), (-1e9, "regular")])
def test_saved_ranking_is_not_served_past_an_end(tmp_path, closed_url, age_s, expected):
    file = TerminalStateFile(tmp_path / "state")
    ranking = api.Ranking([RankedOffer("ending", 1000.0), RankedOffer("regular", None)], None, None)
    file.save_state(SavedRanking(ranking, time.time() - age_s))
    file.close()
    with TerminalClient(closed_url, state_path=tmp_path / "state") as terminal:
        assert terminal.select_offer().offer_id == expected
