"""A terminal's queue and its file."""

import itertools
import shutil
import socket
import sqlite3
import sys
import threading
import time
from contextlib import suppress
from sqlite3 import connect

import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import TerminalClient
from fedbandit.client.agent import api
from fedbandit.client.arguments import ClosedError
from fedbandit.client.results import RankedOffer, SaveProgress
from fedbandit.client.terminal.report_queue import MAX_DELIVERY_COUNT, ReportQueue
from fedbandit.client.terminal.terminal_state import EMPTY_RANKING, SavedRanking, TerminalStateFile
from fedbandit.protocol.errors import StorageError
from tests.client.harness import fail_writes
from tests.waiting import wait_until

QUEUE_ACTIONS = ("add", "add", "send", "write", "confirm", "fail", "restart agent", "save", "restart")


@pytest.fixture
def closed_url():
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{closed_socket.getsockname()[1]}"


@given(actions=st.lists(st.sampled_from(QUEUE_ACTIONS), max_size=30))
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
        elif action == "write":
            file.queue.confirm_deliveries(SaveProgress("agent", index, index, 0))
            assert file.queue.unwritten_count == len(unsent)
        elif action == "restart agent":
            file.queue.confirm_deliveries(SaveProgress("other", index, index, index))
            retained, unsent = [], retained + unsent
            assert file.queue.unwritten_count == len(unsent)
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


@settings(max_examples=30, deadline=None, derandomize=True)
@given(
    downtime_s=st.sampled_from([10, 5_000]), boot_errors_s=st.lists(st.sampled_from([-1e9, -5_000, 1e6]), max_size=2)
)
def test_corrected_clock_gives_the_true_age(tmp_path_factory, downtime_s, boot_errors_s):
    path, read_time_s = tmp_path_factory.mktemp("terminal") / "state", time.time
    file, start_s = TerminalStateFile(path), time.time()
    ranking = api.Ranking([RankedOffer("ending", 1000.0), RankedOffer("regular", None)], None, 0.0)
    file.save_state(SavedRanking(ranking, start_s - downtime_s))
    file.close()
    with socket.socket() as closed_socket, pytest.MonkeyPatch.context() as monkeypatch:
        closed_socket.bind(("127.0.0.1", 0))
        for error_s in [*boot_errors_s, 0]:
            monkeypatch.setattr(time, "time", lambda error_s=error_s: read_time_s() + error_s)
            with TerminalClient(f"http://127.0.0.1:{closed_socket.getsockname()[1]}", state_path=path) as terminal:
                monkeypatch.undo()
                decision = terminal.select_offer()
            assert decision.offer_id == ("ending" if downtime_s < 1000 else "regular")
            assert downtime_s <= decision.view_age_s <= downtime_s + time.time() - start_s + 1


def test_clock_that_is_behind_the_measured_age_withholds_ending_offers(tmp_path, closed_url):
    file = TerminalStateFile(tmp_path / "state")
    ranking = api.Ranking([RankedOffer("ending", 1000.0), RankedOffer("regular", None)], None, 0.0)
    file.save_state(SavedRanking(ranking, time.time() - 10, measured_age_s=900))
    file.close()
    with TerminalClient(closed_url, state_path=tmp_path / "state") as terminal:
        decision = terminal.select_offer()
    assert decision.offer_id == "regular" and decision.view_age_s >= 900


def test_deleted_file_is_written_anew_and_a_replaced_one_is_an_error(tmp_path):
    file = TerminalStateFile(path := tmp_path / "state")
    for name in ("first", "second"):
        file.queue.add_report(api.Report(name, True))
        path.unlink()
        file.save_state(EMPTY_RANKING)
    shutil.copy(path, tmp_path / "copy").replace(path)
    file.save_state(EMPTY_RANKING)
    assert "was replaced" in file.error
    file.close()
    file = TerminalStateFile(path)
    assert [each.decision_id for each in file.queue.get_batch()[0]] == ["first", "second"]
    file.close()


def test_file_that_was_opened_read_only_is_saved_later(tmp_path, monkeypatch):
    TerminalStateFile(path := tmp_path / "state").close()
    monkeypatch.setattr(sqlite3, "connect", lambda *_, **options: connect(f"file:{path}?mode=ro", uri=True, **options))
    file = TerminalStateFile(path)
    monkeypatch.undo()
    file.queue.add_report(api.Report("report", True))
    for _ in range(2):
        file.save_state(EMPTY_RANKING)
    assert file.error is None and b"report" in path.read_bytes()
    file.close()


def test_status_shows_a_failed_or_hung_save_and_the_thread_survives(tmp_path, closed_url, monkeypatch):
    monkeypatch.setattr("fedbandit.client.terminal.terminal_client.DISK_STALL_TIMEOUT_S", 0.1)
    may_return, path = threading.Event(), tmp_path / "state"
    with TerminalClient(closed_url, state_path=path) as terminal:
        try:
            monkeypatch.setattr(TerminalStateFile, "save_state", lambda *_: 1 / 0)
            wait_until(lambda: "ZeroDivisionError" in terminal.get_status().last_error)
            monkeypatch.setattr(TerminalStateFile, "save_state", lambda *_: may_return.wait())
            wait_until(lambda: "storage thread has not completed" in terminal.get_status().last_error)
        finally:
            monkeypatch.undo()
            may_return.set()
        terminal.record_outcome("0123456789abcdef-7", True)
        wait_until(lambda: b"0123456789abcdef-7" in path.read_bytes())


def test_close_saves_from_any_line_of_record_outcome(tmp_path, closed_url):
    """The trace function runs between two lines, as a signal handler does."""

    def trace_line(frame, event, argument):
        if event == "line" and next(line_indexes) == index:
            terminal.close()
        return trace_line

    for index in itertools.count():
        terminal, line_indexes = TerminalClient(closed_url, state_path=tmp_path / str(index)), itertools.count()
        terminal.record_outcome("0123456789abcdef-7", True)
        previous_trace, is_accepted = sys.gettrace(), False
        sys.settrace(trace_line)
        try:
            with suppress(ClosedError):
                is_accepted = terminal.record_outcome("0123456789abcdef-8", True) is None
        finally:
            sys.settrace(previous_trace)
        terminal.close()
        content = (tmp_path / str(index)).read_bytes()
        assert b"0123456789abcdef-7" in content and (b"0123456789abcdef-8" in content or not is_accepted)
        if next(line_indexes) <= index:
            break


def test_transient_read_error_at_the_start_loses_nothing(tmp_path, monkeypatch):
    def fail_once(file):
        monkeypatch.undo()
        error = sqlite3.OperationalError("disk I/O error")
        error.sqlite_errorcode = sqlite3.SQLITE_IOERR_READ
        raise error

    file = TerminalStateFile(tmp_path / "state")
    file.queue.add_report(api.Report("report", True))
    file.save_state(EMPTY_RANKING)
    file.close()
    monkeypatch.setattr(TerminalStateFile, "_load_state", fail_once)
    file = TerminalStateFile(tmp_path / "state")
    assert (file.error, len(file.queue)) == (None, 1)
    file.close()


def test_deliveries_are_bounded_while_the_agent_cannot_save():
    queue, batch_count = ReportQueue(0, ()), 3 * MAX_DELIVERY_COUNT
    for index in range(batch_count):
        queue.add_report(api.Report(str(index), True))
        queue.mark_sent(queue.get_batch()[1], SaveProgress("agent", index))
    assert len(queue._deliveries) == MAX_DELIVERY_COUNT
    queue.confirm_deliveries(SaveProgress("agent", batch_count, batch_count - 1, batch_count - 1))
    assert batch_count - 1 in queue.get_changes(range(0))[0]
    queue.confirm_deliveries(SaveProgress("agent", batch_count, batch_count, batch_count))
    assert not queue.get_changes(range(0))[0]


def test_no_file_keeps_a_confirmed_report(tmp_path):
    file = TerminalStateFile(tmp_path / "state")
    for index in range(500):
        file.queue.add_report(api.Report(f"confirmed-{index}", True))
    file.save_state(EMPTY_RANKING)
    file.queue.mark_sent(file.queue.get_batch()[1], SaveProgress("agent"))
    file.queue.confirm_deliveries(SaveProgress("agent", 1, 1, 1))
    file.save_state(EMPTY_RANKING)
    assert not any(b"confirmed" in path.read_bytes() for path in tmp_path.iterdir())
    file.close()
