"""A slow or hung file stops neither saves, recalls nor `close`, and the status reports it. The threads are real."""

import os
import shutil
import threading
import time
from contextlib import suppress
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import OutcomeResult, StoreClient
from fedbandit.client import store_client
from fedbandit.client.background import commits, components, engine
from fedbandit.client.budget.audit import read_increments
from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.coupons.kept_outcomes import read_kept_outcomes
from fedbandit.client.offers import blocklist
from fedbandit.client.storage import state_writer
from fedbandit.client.storage.copy_detector import CopyDetector
from fedbandit.client.storage.database import FILE_NAME, Database
from fedbandit.client.storage.records import Records, Section, Table
from fedbandit.client.storage.state_writer import StateWriter
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.protocol.errors import StorageError
from tests.client.harness import Coordinator, FakeLink, FixedPlanner, ManualClock, Store, create_config
from tests.client.holding_link import HoldingLink
from tests.waiting import wait_until


class Gate:
    """Blocks its callers while it is closed."""

    def __init__(self):
        self.opened, self.reached = threading.Event(), threading.Event()
        self.opened.set()

    def pass_through(self):
        if not self.opened.is_set():
            self.reached.set()
        self.opened.wait()

    def block_next_call(self):
        self.opened.clear()
        wait_until(self.reached.is_set)


@pytest.fixture
def gate():
    yield (gate := Gate())
    gate.opened.set()


@pytest.fixture
def open_client(coordinator, tmp_path, gate, monkeypatch):
    monkeypatch.setattr(engine, "PERSIST_INTERVAL_REAL_S", 0.1)
    clients = []

    def open_client(client_class=StoreClient, **options):
        options |= {"transport": FakeLink(coordinator), "planner": FixedPlanner(0)}
        clients.append(client := client_class(create_config(), tmp_path / "state", **options))
        wait_until(lambda: client.get_status().view_version)
        return client

    yield open_client
    gate.opened.set()
    for client in clients:
        with suppress(StorageError):
            client.close()


def create_gated_class(gate):
    class GatedDatabase(Database):
        def commit_records(self, records, *, is_durable):
            gate.pass_through()
            super().commit_records(records, is_durable=is_durable)

    return type("GatedClient", (StoreClient,), {"database_class": GatedDatabase})


def record_redemption(client):
    decision_id = client.select_offer().decision_id
    assert client.record_outcome(decision_id, True) is OutcomeResult.RECORDED
    return decision_id


def wait_until_outcome_survives_a_crash(client):
    def is_saved():
        directory = client.state_directory.with_name("after-crash")
        shutil.rmtree(directory, ignore_errors=True)
        with suppress(shutil.Error):  # A temporary file has been renamed.
            shutil.copytree(client.state_directory, directory)
        options = {"transport": FakeLink(Coordinator(ManualClock())), "start_thread": False}
        with suppress(StorageError), StoreClient(create_config(), directory, **options) as restarted:
            return restarted.record_outcome(decision_id, True) is OutcomeResult.DUPLICATE

    decision_id = record_redemption(client)
    wait_until(is_saved)


def wait_until_recall_applies(client, coordinator):
    coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
    client.request_sync()
    wait_until(lambda: client.select_offer(["bread"]).offer_id is None)


def test_slow_commit_delays_neither_outcomes_nor_the_blocklist(open_client, gate, monkeypatch):
    monkeypatch.setattr(state_writer, "DISK_TIMEOUT_S", 1_000.0)
    client = open_client(create_gated_class(gate))
    gate.opened.clear()
    client.request_sync()
    wait_until(gate.reached.is_set)
    wait_until_outcome_survives_a_crash(client)
    (client.state_directory / blocklist.FILE_NAME).write_text("apple\n")
    wait_until(lambda: client.select_offer(["apple"]).offer_id is None)
    decision_id = record_redemption(client)
    gate.opened.set()
    client.close()
    assert not list(client.state_directory.glob("*overflow*"))
    assert open_client().record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


def test_hung_disk_is_reported_obeys_recalls_and_recovers(open_client, gate, coordinator, monkeypatch):
    client = open_client(create_gated_class(gate))
    monkeypatch.setattr(state_writer, "DISK_TIMEOUT_S", 0.5)
    gate.opened.clear()
    record_redemption(client)
    wait_until(lambda: client.get_status().storage_error)
    version = client.get_status().view_version
    wait_until_recall_applies(client, coordinator)
    wait_until_outcome_survives_a_crash(client)
    assert client.get_status().view_version == version
    gate.opened.set()
    wait_until(lambda: client.get_status().storage_error is None and client.get_status().view_version > version)


def test_close_raises_on_a_hung_disk(open_client, gate, monkeypatch):
    client = open_client(create_gated_class(gate))
    monkeypatch.setattr(state_writer, "DISK_TIMEOUT_S", 0.5)
    monkeypatch.setattr(store_client, "CLOSE_TIMEOUT_S", 1.0)
    gate.opened.clear()
    with pytest.raises(StorageError, match=r"has not saved.* in _run_call"):
        client.close()


def test_close_wakes_rarely_while_it_waits(open_client, gate, monkeypatch):
    """12,000 stores that polled every 2 ms left their background threads no core, and none of them closed."""
    client, sleep = open_client(create_gated_class(gate)), Mock(wraps=time.sleep)
    monkeypatch.setattr(store_client, "CLOSE_TIMEOUT_S", 1.0)
    monkeypatch.setattr(store_client, "time", Mock(monotonic=time.monotonic, sleep=sleep))
    gate.opened.clear()
    with pytest.raises(StorageError):
        client.close()
    assert 0 < sleep.call_count < 20


@pytest.mark.parametrize("method_name", ["commit_records", "close"])
def test_close_waits_for_a_slow_disk_and_unlocks_the_directory(open_client, monkeypatch, method_name):
    def call_slowly(*arguments, **options):
        time.sleep(0.5)
        method(*arguments, **options)

    client, method = open_client(), getattr(Database, method_name)
    with monkeypatch.context() as patch:
        patch.setattr(state_writer, "DISK_TIMEOUT_S", 0.01)
        patch.setattr(Database, method_name, call_slowly)
        decision_id = record_redemption(client)
        client.close()
    assert open_client().record_outcome(decision_id, True) is OutcomeResult.DUPLICATE


def test_recalls_arrive_while_a_commit_waits_for_the_disk(coordinator, tmp_path, gate, monkeypatch):
    monkeypatch.setattr(engine, "PERSIST_INTERVAL_REAL_S", 0.05)
    monkeypatch.setattr(state_writer, "DISK_TIMEOUT_S", 1_000.0)
    monkeypatch.setattr(store_client, "HttpsTransport", lambda config: FakeLink(coordinator))
    with create_gated_class(gate)(create_config(), tmp_path) as client:
        wait_until(lambda: client.get_status().view_version)
        version = client.get_status().view_version
        gate.opened.clear()
        try:
            client.request_sync()
            wait_until(gate.reached.is_set)
            for offer_id in ("apple", "bread"):
                coordinator.apply_change(UpdateOffers((offer_id,), is_paused=True))
                wait_until(lambda offer_id=offer_id: client.select_offer([offer_id]).offer_id is None)
            assert client.get_status().view_version == version
        finally:
            gate.opened.set()
        wait_until(lambda: client.get_status().view_version > version)  # The view from before both recalls.
        assert client.select_offer(["apple", "bread"]).offer_id is None
    with StoreClient(create_config(), tmp_path, start_thread=False) as client:
        assert client.select_offer(["apple", "bread"]).offer_id is None


def test_step_that_does_not_complete_is_reported_and_close_raises(open_client, gate, monkeypatch):
    class BlockedClient(StoreClient):
        def run_step(self):
            gate.pass_through()
            return super().run_step()

    client = open_client(BlockedClient)
    monkeypatch.setattr(commits, "MAX_SAVE_DELAY_REAL_S", 0.5)
    monkeypatch.setattr(store_client, "CLOSE_TIMEOUT_S", 0.5)
    gate.block_next_call()
    wait_until(lambda: "has saved nothing" in (client.get_status().storage_error or ""))
    with pytest.raises(StorageError, match=r"has not saved.* in pass_through"):
        client.close()


def test_error_in_the_wait_between_steps_stops_neither_saves_nor_close(open_client, monkeypatch, caplog):
    """A repeated traceback could fill a pipe that nobody reads, and block the thread."""
    client = open_client()
    monkeypatch.setattr(client._wakeup, "wait", wait := Mock(side_effect=AttributeError("no poll")))
    wait_until(lambda: wait.call_count > 2)
    progress = client.get_save_progress()
    wait_until(lambda: client.get_save_progress().has_written(progress))
    assert "no poll" in client.get_status().last_error
    client.close()
    assert [record.message for record in caplog.records] == ["a background step failed"]


@pytest.mark.parametrize("has_reader", [False, True], ids=["no reader", "reader exits"])
def test_decision_log_on_a_pipe_stops_nothing(open_client, coordinator, tmp_path, monkeypatch, has_reader):
    monkeypatch.setattr(commits, "DECISION_LOG_CLOSE_TIMEOUT_S", 0.1)
    os.mkfifo(path := tmp_path / "log")
    reader = os.open(path, os.O_RDONLY | os.O_NONBLOCK) if has_reader else None
    client = open_client(decision_log_path=path)
    for _ in range(2_000):
        client.select_offer()
    wait_until(lambda: "cannot write the decision log" in (client.get_status().last_error or ""))
    if has_reader:
        os.close(reader)
    wait_until_outcome_survives_a_crash(client)
    wait_until_recall_applies(client, coordinator)
    client.close()
    os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))  # Ends the blocked thread.


def test_blocked_blocklist_withholds_every_offer_and_stops_no_save(open_client, gate, monkeypatch):
    def reload_slowly(self):
        gate.pass_through()
        return reload_file(self)

    reload_file = blocklist.Blocklist.reload_file
    monkeypatch.setattr(blocklist.Blocklist, "reload_file", reload_slowly)
    client = open_client()
    gate.block_next_call()
    wait_until(lambda: client.select_offer().offer_id is None)
    progress = client.get_save_progress()
    assert "every offer is withheld" in client.get_status().last_error
    wait_until(lambda: client.get_save_progress().has_written(progress))
    gate.opened.set()
    wait_until(lambda: client.select_offer().offer_id)


def test_store_starts_although_its_blocklist_hangs(open_client, gate, monkeypatch):
    def reload_slowly(self):
        assert threading.current_thread() is not test_thread
        gate.pass_through()
        return reload_file(self)

    reload_file, test_thread = blocklist.Blocklist.reload_file, threading.current_thread()
    monkeypatch.setattr(blocklist.Blocklist, "reload_file", reload_slowly)
    monkeypatch.setattr(components, "BLOCKLIST_START_TIMEOUT_S", 0.1)
    gate.opened.clear()
    client = open_client()
    assert client.select_offer().offer_id is None
    assert "every offer is withheld" in client.get_status().last_error
    gate.opened.set()
    wait_until(lambda: client.select_offer().offer_id)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.lists(
        st.tuples(
            st.dictionaries(st.integers(0, 3), st.none() | st.integers(0, 99), max_size=3),
            st.sampled_from(["commit", "overflow", "late commit", "failed commit", "crash"]),
        ),
        max_size=12,
    )
)
def test_restart_loads_the_last_saved_snapshot(tmp_path_factory, steps):
    directory, rows, saved_rows = tmp_path_factory.mktemp("state"), {}, {}

    class FaultyDatabase(Database):
        def commit_records(self, records, *, is_durable):
            if action != "failed commit":
                super().commit_records(records, is_durable=False)
            if action != "commit":
                raise StorageError("timeout")

    def open_writer():
        writer = StateWriter(
            create_config(), directory, FaultyDatabase(directory), CopyDetector(directory), is_threaded=False
        )
        loaded = writer.load_records()
        assert list(loaded.decode_rows(Table.KEY_CHARGES, int)) == [saved_rows[key] for key in sorted(saved_rows)]
        return writer

    writer = open_writer()
    for changes, action in [*steps, ({}, "crash")]:
        unsaved = writer.recovered
        for row_id, value in changes.items():
            if value is None:
                unsaved.delete_row(Table.KEY_CHARGES, row_id)
            else:
                unsaved.put_row(Table.KEY_CHARGES, row_id, value)
        rows = {key: value for key, value in (rows | changes).items() if value is not None}
        if action == "crash":
            writer.close()
            writer, rows = open_writer(), saved_rows
        elif action == "overflow":
            assert writer.write_overflow(unsaved)
        else:
            with suppress(StorageError):
                writer.commit_records(unsaved, lambda: 0.0, is_durable=False)
        saved_rows = saved_rows if action == "failed commit" else rows
    writer.close()


def test_recovered_seal_gets_a_new_marker(store):
    """Otherwise a backup from before the seal would count as the original, and seal its decisions again."""
    (marker_path,) = store.directory.glob("marker-*")
    changes = Records()
    changes.put_section(Section.LATE_REDEMPTION_COUNT, 7)
    store.client._writer.write_overflow(changes)
    store.restart_after_crash()
    assert (store.status.late_redemption_count, marker_path.exists()) == (7, False)


@pytest.mark.parametrize("byte_count", [0, 4, 10])
def test_incomplete_overflow_file_is_ignored(store, byte_count):
    store.client._writer.write_overflow(Records())
    os.truncate(store.directory / f"{FILE_NAME}-overflow", byte_count)
    store.restart_after_crash()
    assert store.status.last_error is None


def test_slow_read_at_the_start_keeps_the_state(open_client, coordinator, monkeypatch):
    def read_slowly(*arguments):
        time.sleep(0.3)
        return read_rows(*arguments)

    read_rows = Database.read_rows
    with open_client() as client:
        decision_id = record_redemption(client)
    with monkeypatch.context() as patch:
        patch.setattr(state_writer, "DISK_TIMEOUT_S", 0.01)
        patch.setattr(Database, "read_rows", read_slowly)
        client = StoreClient(create_config(), client.state_directory, transport=FakeLink(coordinator, is_down=True))
    with suppress(StorageError), client:
        result = client.record_outcome(decision_id, True)
    assert result is OutcomeResult.DUPLICATE


@settings(derandomize=True, deadline=None, max_examples=10)
@given(wait_s=st.floats(1, 25))
def test_outcome_during_a_wait_for_the_disk_changes_no_sync_and_no_request(tmp_path_factory, wait_s):
    """As on a slow disk, the commit after each checkpoint waits for `wait_s`, in which a heartbeat can end."""

    def observe_store(has_outcomes):
        def commit_slowly(unsaved, on_wait, **options):
            commit_records(unsaved, on_wait, **options)
            if options["is_durable"]:
                sync_times_s.append(store.clock.true_s)
            if checkpoint_log.called:
                checkpoint_log.reset_mock()
                if has_outcomes:
                    store.client.record_outcome(decisions.pop().decision_id, True)
                store.clock.advance_time(wait_s)
                on_wait()

        store = Store(Coordinator(ManualClock()), tmp_path_factory.mktemp("state"), link_class=HoldingLink)
        with store.client:
            decisions, sync_times_s = [store.client.select_offer(is_private=True) for _ in range(100)], []
            writer, commit_records = store.client._writer, store.client._writer.commit_records
            checkpoint_log = writer.checkpoint_log = Mock(wraps=writer.checkpoint_log)
            writer.commit_records = commit_slowly
            store.run_for(200)
        return sync_times_s, store.link.exchanges

    assert observe_store(has_outcomes=True) == observe_store(has_outcomes=False)


def test_export_and_audit_include_the_overflow_file_and_keep_it(store):
    def time_out_at_the_seal(unsaved, on_wait, **options):
        if Table.INCREMENTS not in unsaved.tables:
            return commit_records(unsaved, on_wait, **options)
        store.client.record_outcome(foreign_code, True)
        on_wait()
        raise StorageError("timeout")

    foreign_code = Coupon(compute_store_tag("other") + "0" * 10, False, 0).code
    commit_records, store.client._writer.commit_records = store.client._writer.commit_records, time_out_at_the_seal
    store.upload_increment()
    store.crash_client()
    for _ in range(2):
        assert [each.coupon_code for each in read_kept_outcomes(store.directory)] == [foreign_code]
        assert [each.sequence for each in read_increments(store.directory)] == [1]
    store.start_client()
