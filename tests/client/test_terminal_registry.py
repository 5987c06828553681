"""The agent seals an increment only after its terminals could deliver their redemptions."""

import errno
import math
import signal
import threading

import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit import TerminalClient
from fedbandit.cli.commands import agent
from fedbandit.client.agent import terminal_registry
from fedbandit.client.agent.server import AgentServer
from fedbandit.client.agent.terminal_registry import (
    CATCH_UP_DURATION_S,
    MAX_HOLD_S,
    MAX_TOTAL_HOLD_S,
    REPORT_LAG_S,
    SILENCE_TIMEOUT_S,
    TerminalRegistry,
)
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S
from tests.client.harness import Coordinator, ManualClock, Store, create_config
from tests.waiting import wait_until


@settings(deadline=None, derandomize=True)
@given(spans=st.lists(st.tuples(st.sets(st.sampled_from("ab")), st.integers(1, 90), st.booleans()), max_size=12))
def test_lag_is_constant_unless_a_terminal_was_recently_silent(tmp_path_factory, spans):
    clock, directory = ManualClock(), tmp_path_factory.mktemp("state")
    registry = TerminalRegistry(directory, clock.get_monotonic_s)
    contact_times_s, last_outage_s = {}, clock.monotonic_s
    for connected_ids, duration_s, has_restart in spans:
        if has_restart:
            registry.save_ids()
            registry = TerminalRegistry(directory, clock.get_monotonic_s)
            contact_times_s, last_outage_s = dict.fromkeys(contact_times_s, -math.inf), clock.monotonic_s
        for _ in range(duration_s):
            clock.advance_time(1)
            if any(clock.monotonic_s - each > SILENCE_TIMEOUT_S for each in contact_times_s.values()):
                last_outage_s = clock.monotonic_s
            for terminal_id in connected_ids:
                registry.record_contact(terminal_id)
                contact_times_s[terminal_id] = clock.monotonic_s
            is_held = clock.monotonic_s < last_outage_s + CATCH_UP_DURATION_S
            assert registry.get_report_lag_s() == (math.inf if is_held else REPORT_LAG_S)


@pytest.mark.parametrize(("interval_s", "expected_hold_s"), [(1, MAX_HOLD_S), (10, MAX_TOTAL_HOLD_S)])
def test_silent_or_flapping_terminal_holds_seals_for_a_limited_time(tmp_path, interval_s, expected_hold_s):
    clock, lags_s = ManualClock(), []
    registry = TerminalRegistry(tmp_path, clock.get_monotonic_s)
    registry.record_contact("silent")
    for second in range(int(expected_hold_s) + 2):
        if second % interval_s == 0:
            registry.record_contact("flapping")
        lags_s.append(registry.get_report_lag_s())
        clock.advance_time(1)
    assert lags_s == [math.inf] * (int(expected_hold_s) + 1) + [REPORT_LAG_S]


def test_restarted_agent_uploads_the_redemptions_that_a_terminal_queued(store, tmp_path, monkeypatch):
    """The real command, whose store has the test's clock and link."""
    serve_forever, state_path = AgentServer.serve_forever, tmp_path / "terminal"
    registry_path = store.directory / terminal_registry.FILE_NAME

    def open_client(config, directory, **options):
        store.client = store.create_client(planner=store.create_planner(), **options)
        return store.client

    def run_agent(scenario):
        def serve_scenario(server):
            threading.Thread(target=serve_forever, args=(server, 0.01), daemon=True).start()
            try:
                scenario(server.url)
            finally:
                server.shutdown()

        monkeypatch.setattr(AgentServer, "serve_forever", serve_scenario)
        CliRunner().invoke(
            agent.command, [str(store.directory.with_name("store.toml")), "--port=0"], catch_exceptions=False
        )

    def serve_customers(url):
        store.run_for(1)
        terminals.append(TerminalClient(url, state_path=state_path, timeout_s=60))
        wait_until(lambda: terminals[0].get_status().is_connected)
        decisions.extend(terminals[0].select_offer(customer_key=str(index)) for index in range(4))
        wait_until(registry_path.exists)

    def deliver_reports(url):
        store.run_for(2 * CATCH_UP_DURATION_S)
        assert store.link.list_increments() == []
        TerminalClient(url, state_path=state_path).close()
        store.run_for(2 * CATCH_UP_DURATION_S)

    monkeypatch.setattr(agent, "load_store_config", lambda path: (create_config(), store.directory))
    monkeypatch.setattr(agent, "StoreClient", open_client)
    monkeypatch.setattr(agent, "TerminalRegistry", lambda path: TerminalRegistry(path, store.clock.get_monotonic_s))
    monkeypatch.setattr(signal, "signal", lambda *arguments: None)
    terminals, decisions = [], []
    store.client.close()
    run_agent(serve_customers)
    with terminals[0] as terminal:
        assert terminal.select_offer().decision_id.startswith("t")
        for decision in decisions:
            terminal.record_outcome(decision.decision_id, True)
    store.clock.advance_time(3_600)
    run_agent(deliver_reports)
    assert [list(each.unpack_values()) for each in store.link.list_increments()] == [[(4, 4)]]


def test_agent_that_restarts_without_unsealed_decisions_awaits_a_silent_terminal(store, monkeypatch):
    def open_client(config, directory, **options):
        store.client = store.create_client(planner=store.create_planner(), **options)
        return store.client

    def serve_scenario(server):
        store.run_for(1)
        decisions = [store.client.select_offer() for _ in range(4)]
        store.skip_time(2 * CATCH_UP_DURATION_S)
        for decision in decisions:
            store.client.record_outcome(decision.decision_id, True)
        server.terminals.remove_terminal("silent")
        store.skip_time(2 * CATCH_UP_DURATION_S)

    monkeypatch.setattr(agent, "load_store_config", lambda path: (create_config(), store.directory))
    monkeypatch.setattr(agent, "StoreClient", open_client)
    monkeypatch.setattr(agent, "TerminalRegistry", lambda path: TerminalRegistry(path, store.clock.get_monotonic_s))
    monkeypatch.setattr(signal, "signal", lambda *arguments: None)
    monkeypatch.setattr(AgentServer, "serve_forever", serve_scenario)
    store.client.close()
    (store.directory / terminal_registry.FILE_NAME).write_text("silent")
    CliRunner().invoke(
        agent.command, [str(store.directory.with_name("store.toml")), "--port=0"], catch_exceptions=False
    )
    assert [list(each.unpack_values()) for each in store.link.list_increments()] == [[(4, 4)]]


def list_values(store):
    return [list(each.unpack_values()) for each in store.link.list_increments()]


def open_store(coordinator, directory, **options):
    registry = TerminalRegistry(directory, coordinator.clock.get_monotonic_s)
    return Store(coordinator, directory / "state", terminals=registry, **options), registry


@pytest.mark.parametrize(("silence_s", "expected"), [(MAX_HOLD_S / 2, [[(4, 4)]]), (2 * MAX_HOLD_S, [])])
def test_increment_has_the_redemptions_of_a_terminal_that_was_cut_off_or_is_discarded(
    coordinator, tmp_path, silence_s, expected
):
    store, registry = open_store(coordinator, tmp_path)
    with store.client:
        registry.record_contact("terminal")
        decisions = [store.client.select_offer() for _ in range(4)]
        for _ in range(10):
            store.skip_time(silence_s / 10)
        registry.record_contact("terminal")
        for decision in decisions:
            store.client.record_outcome(decision.decision_id, True)
        registry.remove_terminal("terminal")
        store.skip_time(2 * CATCH_UP_DURATION_S)
    assert list_values(store) == expected
    assert (store.status.lifetime_cost > 0) == bool(expected)


def serve_before_long_silence(directory, terminal_id="terminal"):
    """Return a store with four shared decisions whose window is open, after its terminal's hold has timed out."""
    coordinator = Coordinator(ManualClock(), catalogue=Catalogue((Offer("apple", outcome_window_s=DAY_S),)))
    store, registry = open_store(coordinator, directory)
    registry.record_contact(terminal_id)
    decisions = [store.client.select_offer() for _ in range(4)]
    for _ in range(10):
        store.skip_time(MAX_HOLD_S / 5)
    assert registry.get_report_lag_s() == REPORT_LAG_S
    return store, registry, decisions


def test_terminal_that_returns_just_before_the_seal_has_time_for_its_backlog(tmp_path):
    store, registry, decisions = serve_before_long_silence(tmp_path)
    store.clock.advance_time(DAY_S)
    registry.record_contact("terminal")
    store.run_for(2)
    for decision in decisions:
        store.client.record_outcome(decision.decision_id, True)
    registry.remove_terminal("terminal")
    store.skip_time(2 * CATCH_UP_DURATION_S)
    assert list_values(store) == [[(4, 4)]]


def test_increment_that_falls_due_while_its_terminal_is_off_for_the_night_is_sealed_in_the_morning(tmp_path):
    store, registry, decisions = serve_before_long_silence(tmp_path)
    store.skip_time(DAY_S)
    store.skip_time(DAY_S / 2)
    assert store.status.unreleased_decision_count == 4
    registry.record_contact("terminal")
    store.client.record_outcome(decisions[0].decision_id, True)
    registry.remove_terminal("terminal")
    store.skip_time(2 * CATCH_UP_DURATION_S)
    assert list_values(store) == [[(4, 1)]]


@pytest.mark.parametrize("has_restart", [False, True])
def test_no_increment_lacks_the_redemptions_of_a_terminal_that_stays_cut_off(tmp_path, has_restart):
    store, registry, _ = serve_before_long_silence(tmp_path)
    store.skip_time(2 * DAY_S)
    if has_restart:
        registry.save_ids()
        store.client.close()
        store, registry = open_store(store.coordinator, tmp_path)
    store.run_for(30)
    store.serve_customers(4, redeemed=False)
    store.skip_time(2 * DAY_S)
    registry.record_contact("other")
    assert list_values(store) == [] and "missing, such as terminal;" in store.status.last_error
    for terminal_id in ("terminal", "other"):
        registry.remove_terminal(terminal_id)
    store.run_for(30)
    store.serve_customers(4)
    store.skip_time(2 * DAY_S)
    assert (list_values(store), store.status.last_error) == ([[(4, 4)]], None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the agent cannot tell its cut-off from its death")
def test_no_increment_lacks_the_redemptions_of_a_temporary_terminal_that_stays_cut_off(tmp_path):
    store, _, _ = serve_before_long_silence(tmp_path, "0123456789abcdef01234567")
    store.skip_time(2 * DAY_S)
    store.run_for(30)
    store.serve_customers(4, redeemed=False)
    store.skip_time(2 * DAY_S)
    assert list_values(store) == []


@pytest.mark.parametrize("has_restart", [False, True])
def test_temporary_terminal_that_never_returns_costs_one_increment(tmp_path, has_restart):
    store, registry, _ = serve_before_long_silence(tmp_path, "0123456789abcdef01234567")
    if has_restart:
        registry.save_ids()
        store.client.close()
        store, _ = open_store(store.coordinator, tmp_path)
    store.skip_time(2 * DAY_S)
    store.run_for(30)
    assert (list_values(store), store.status.unreleased_decision_count) == ([], 0)
    store.serve_customers(4)
    store.skip_time(2 * DAY_S)
    assert list_values(store) == [[(4, 4)]]


@pytest.mark.parametrize(("silence_s", "expected_lag_s"), [(1, REPORT_LAG_S), (10, math.inf)])
def test_departure_of_a_silent_terminal_leaves_time_for_its_backlog(tmp_path, silence_s, expected_lag_s):
    clock = ManualClock()
    registry = TerminalRegistry(tmp_path, clock.get_monotonic_s)
    registry.end_catch_up()
    registry.record_contact("terminal")
    clock.advance_time(silence_s)
    registry.remove_terminal("terminal")
    assert registry.get_report_lag_s() == expected_lag_s
    clock.advance_time(CATCH_UP_DURATION_S)
    assert registry.get_report_lag_s() == REPORT_LAG_S


@pytest.mark.parametrize(("terminal_count", "expected_hold_s"), [(2, 1_700 + MAX_HOLD_S), (5, MAX_TOTAL_HOLD_S)])
def test_terminal_that_becomes_silent_during_a_hold_is_awaited_too(tmp_path, terminal_count, expected_hold_s):
    clock, hold_s = ManualClock(), 0
    registry = TerminalRegistry(tmp_path, clock.get_monotonic_s)
    while registry.get_report_lag_s() == math.inf:
        for index in range(math.ceil(hold_s / 1_700), terminal_count):
            registry.record_contact(str(index))
        clock.advance_time(1)
        hold_s += 1
    assert hold_s == expected_hold_s + 1


@pytest.mark.parametrize("is_save_first", [False, True])
def test_suspension_of_the_agent_does_not_count_towards_a_hold(tmp_path, is_save_first):
    clock, hold_s = ManualClock(), 0
    registry = TerminalRegistry(tmp_path, clock.get_monotonic_s)
    registry.record_contact("terminal")
    while registry.get_report_lag_s() == math.inf:
        registry.save_ids()
        clock.advance_time(2 * MAX_TOTAL_HOLD_S if hold_s == 100 else 1)
        if is_save_first:
            registry.save_ids()
        hold_s += 1
    assert hold_s == MAX_HOLD_S + 2


def measure_hold_s(directory, clock, max_duration_s, connected_ids=()):
    """Start a registry, and return how long it holds seals, up to `max_duration_s`."""
    registry = TerminalRegistry(directory, clock.get_monotonic_s)
    for hold_s in range(max_duration_s):
        for terminal_id in connected_ids:
            registry.record_contact(terminal_id)
        is_held = registry.get_report_lag_s() == math.inf
        clock.advance_time(1)
        registry.save_ids()
        if not is_held:
            return hold_s
    return max_duration_s


@pytest.mark.parametrize(("uptime_s", "connected_ids"), [(25, "ab"), (25, "a"), (1_000, "a")])
def test_restarts_of_the_agent_do_not_prolong_a_hold_beyond_its_limit(tmp_path, uptime_s, connected_ids):
    clock = ManualClock()
    holds_s = [measure_hold_s(tmp_path, clock, 25, "ab")]
    while sum(holds_s) < 2 * MAX_TOTAL_HOLD_S:
        clock.advance_time(MAX_TOTAL_HOLD_S)
        holds_s.append(measure_hold_s(tmp_path, clock, uptime_s, connected_ids))
        if holds_s[-1] < uptime_s:
            break
    assert MAX_TOTAL_HOLD_S <= sum(holds_s) <= MAX_TOTAL_HOLD_S + REPORT_LAG_S + 1
    assert holds_s[-1] > REPORT_LAG_S
    assert measure_hold_s(tmp_path, clock, 100, connected_ids) == CATCH_UP_DURATION_S


def test_one_restart_during_a_silence_awaits_the_terminals_anew(tmp_path):
    clock = ManualClock()
    measure_hold_s(tmp_path, clock, 100, "a")
    measure_hold_s(tmp_path, clock, int(MAX_HOLD_S) - 1)
    assert measure_hold_s(tmp_path, clock, int(MAX_TOTAL_HOLD_S)) == MAX_HOLD_S + 1


@pytest.mark.parametrize(
    "content", [b"", b"nan", b"-9", b"\xff\0", b"9" * 5_000], ids=lambda content: repr(content[:4])
)
def test_damaged_hold_duration_is_ignored(tmp_path, content):
    (tmp_path / "seal-hold.txt").write_bytes(content)
    assert measure_hold_s(tmp_path, ManualClock(), 100) == CATCH_UP_DURATION_S


def test_one_read_error_at_the_start_does_not_forget_a_silent_terminal(tmp_path, monkeypatch):
    def fail_once(*arguments):
        monkeypatch.undo()
        raise OSError(errno.EIO, "Input/output error")

    clock = ManualClock()
    measure_hold_s(tmp_path, clock, 100, "a")
    monkeypatch.setattr("pathlib.Path.read_text", fail_once)
    assert measure_hold_s(tmp_path, clock, 100) == 100


@pytest.mark.parametrize(("has_restart", "first_silence_s"), [(True, 0), (False, 8)])
def test_second_silence_of_a_terminal_during_a_hold_is_awaited(tmp_path, has_restart, first_silence_s):
    clock, hold_s = ManualClock(), 0
    registry = TerminalRegistry(tmp_path, clock.get_monotonic_s)
    for terminal_id in ("killed", "disconnected"):
        registry.record_contact(terminal_id)
    if has_restart:
        registry.save_ids()
        registry = TerminalRegistry(tmp_path, clock.get_monotonic_s)
    while registry.get_report_lag_s() == math.inf:
        if first_silence_s <= hold_s <= 1_680 or hold_s >= 1_860:
            registry.record_contact("disconnected")
        clock.advance_time(1)
        hold_s += 1
    assert hold_s == 1_680 + MAX_HOLD_S + 1
