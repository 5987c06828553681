import contextlib
import os
import socket
import time
from types import SimpleNamespace

import pytest

from fedbandit.admin.priority_connection import open_marked_socket
from fedbandit.server.descriptors import SAMPLING_STEP, estimate_descriptor_count
from fedbandit.server.overload import (
    AVERAGING_S,
    BACKLOG,
    MAX_BUSY_CONNECTION_COUNT,
    MAX_QUEUED_COUNT,
    MAX_TLS_LAG_S,
    MIN_TLS_LAG_S,
    OVERLOAD_BACKLOG,
    AdmissionControl,
    LagMeter,
    Utilization,
    choose_limits,
    read_accept_count,
    set_syn_filter,
)
from tests.waiting import TIMEOUT_S


@pytest.mark.parametrize(
    ("cpu_fraction", "connection_count", "expected_backlog"),
    [
        (1.0, MAX_BUSY_CONNECTION_COUNT + 1, OVERLOAD_BACKLOG),
        (1.0, MAX_BUSY_CONNECTION_COUNT, BACKLOG),
        (0.01, 10 * MAX_BUSY_CONNECTION_COUNT, BACKLOG),
    ],
    ids=["overloaded", "busy", "stalled-connections"],
)
def test_backlog_is_short_only_when_busy_with_many_connections(cpu_fraction, connection_count, expected_backlog):
    assert choose_limits(Utilization(cpu_fraction, connection_count)) == (expected_backlog, 0)


def test_requests_with_heartbeats_cause_no_drop_until_the_queue_is_long():
    assert choose_limits(Utilization(1.0, core_cpu_fraction=1.0, queued_count=MAX_QUEUED_COUNT)) == (BACKLOG, 0)
    assert choose_limits(Utilization(1.0, queued_count=MAX_QUEUED_COUNT + 1)) == (BACKLOG, 1)


@pytest.mark.parametrize(
    ("load", "expected_share"),
    [
        (Utilization(1.0, 500, MIN_TLS_LAG_S, 2_000), 0),
        (Utilization(1.0, 500, (MIN_TLS_LAG_S + MAX_TLS_LAG_S) / 2, 2_000), 0.5),
        (Utilization(1.0, 500, 9.0, 2_000), 1),
        (Utilization(0.01, 500, 9.0, 2_000), 0),
        (Utilization(1.0, 5, 9.0, 2_000), 0),
        (Utilization(1.0, 500, 9.0, 10), 0),
    ],
    ids=["no-lag", "some-lag", "long-lag", "stalled-bodies", "few-connections", "no-new-connections"],
)
def test_share_of_dropped_connections_follows_the_lag_of_a_busy_worker(load, expected_share):
    assert choose_limits(load) == (BACKLOG, expected_share)


def test_lag_ignores_a_few_slow_bodies_and_grows_while_no_read_ends():
    meter = LagMeter()
    for duration_s in (0.001, 0.002, 5.0):
        meter.record_end(duration_s)
    assert meter.take_lag_s(10.0) == 0.002
    meter.record_start(10.0)
    assert meter.take_lag_s(10.08) == pytest.approx(0.08)
    meter.record_end(0.001)
    lags_s = [meter.take_lag_s(11.0) for _ in range(20)]
    assert lags_s[0] > MIN_TLS_LAG_S > lags_s[-1]


def test_admission_starts_earlier_only_while_the_core_uses_its_cpu():
    """A core that waits for an election has the same queue, but no CPU time."""
    core = SimpleNamespace(
        get_queue_share=lambda: 0.9, get_held_count=lambda: 0, get_queued_count=lambda: 0, read_core_cpu_s=lambda: 0.0
    )
    core.get_queued_weight, core.is_closing = core.get_queued_count, False
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for core.read_core_cpu_s, is_limiting in ((lambda: 0.0, False), (time.monotonic, True)):
            admission = AdmissionControl(listener, core)
            time.sleep(AVERAGING_S)
            admission.update_limits()
            assert admission.is_limiting == is_limiting


def test_descriptor_estimate_follows_the_open_files():
    initial_count = estimate_descriptor_count(8_192)
    with contextlib.ExitStack() as stack:
        for _ in range(640):
            stack.enter_context(open(os.devnull))
        assert estimate_descriptor_count(8_192) - initial_count == pytest.approx(640, abs=2 * SAMPLING_STEP)


def test_accept_count_includes_new_connections():
    initial_count = read_accept_count()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for _ in range(20):
            with socket.create_connection(listener.getsockname()):
                listener.accept()[0].close()
    assert read_accept_count() >= initial_count + 20


def test_syn_filter_drops_new_connections_and_passes_accepted_ones():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        set_syn_filter(listener, 1.0)
        with pytest.raises(TimeoutError):
            socket.create_connection(listener.getsockname(), timeout=0.2)
        with listener.accept()[0] as accepted:
            client.sendall(b"x")
            assert accepted.recv(1) == b"x"
        set_syn_filter(listener, 0.0)
        socket.create_connection(listener.getsockname()).close()


def test_syn_filter_passes_an_operator():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        set_syn_filter(listener, 1.0)
        with open_marked_socket(*listener.getsockname(), TIMEOUT_S) as client:
            assert client.getpeername() == listener.getsockname()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a browser cannot mark its connection attempts")
def test_browser_can_connect_while_the_queue_of_stores_is_long():
    core = SimpleNamespace(get_queue_share=lambda: 2.0, read_core_cpu_s=lambda: 0.0, is_closing=False)
    core.get_held_count = core.get_queued_count = core.get_queued_weight = lambda: 0
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as browser:
        AdmissionControl(listener, core).update_limits()
        browser.settimeout(0.2)
        assert browser.connect_ex(listener.getsockname()) == 0


def test_operator_tries_each_address_and_reports_a_refusal(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        with pytest.raises(ConnectionRefusedError):
            open_marked_socket(*closed.getsockname(), TIMEOUT_S)
        addresses = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", each.getsockname()) for each in (closed, listener)]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: addresses)
        with open_marked_socket("replica", 1, TIMEOUT_S) as client:
            assert client.getpeername() == listener.getsockname()


def test_syn_filter_drops_the_given_share():
    """Five standard deviations are 50. The kernel sends a dropped SYN again only after a second."""
    with socket.create_server(("127.0.0.1", 0), backlog=BACKLOG) as listener, contextlib.ExitStack() as stack:
        set_syn_filter(listener, 0.5)
        connected_count = 0
        for _ in range(400):
            client = stack.enter_context(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
            client.connect_ex(listener.getsockname())
            connected_count += client.connect_ex(listener.getsockname()) == 0
    assert connected_count == pytest.approx(200, abs=50)
