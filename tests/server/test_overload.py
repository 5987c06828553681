import contextlib
import os
import socket
import time
from types import SimpleNamespace

import pytest

from fedbandit.server.overload import (
    BACKLOG,
    CORE_CPU_AVERAGING_S,
    MAX_BUSY_CONNECTION_COUNT,
    MAX_QUEUED_COUNT,
    OVERLOAD_BACKLOG,
    SAMPLING_STEP,
    AdmissionControl,
    choose_limits,
    estimate_descriptor_count,
    set_syn_filter,
)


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
    assert choose_limits(cpu_fraction, connection_count, 0.0, 0.0, 0) == (expected_backlog, False)


def test_requests_with_heartbeats_cause_no_drop_until_the_queue_is_long():
    assert choose_limits(1.0, 0, 1.0, 0.0, MAX_QUEUED_COUNT) == (BACKLOG, False)
    assert choose_limits(1.0, 0, 1.0, 0.0, MAX_QUEUED_COUNT + 1) == (BACKLOG, True)


def test_admission_starts_earlier_only_while_the_core_uses_its_cpu():
    """A core that waits for an election has the same queue, but no CPU time."""
    core = SimpleNamespace(
        get_queue_share=lambda: 0.9, get_held_count=lambda: 0, get_queued_count=lambda: 0, read_core_cpu_s=lambda: 0.0
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for core.read_core_cpu_s, is_limiting in ((lambda: 0.0, False), (time.monotonic, True)):
            admission = AdmissionControl(listener, core)
            time.sleep(CORE_CPU_AVERAGING_S)
            admission.update_limits()
            assert admission.is_limiting == is_limiting


def test_descriptor_estimate_follows_the_open_files():
    initial_count = estimate_descriptor_count(8_192)
    with contextlib.ExitStack() as stack:
        for _ in range(640):
            stack.enter_context(open(os.devnull))
        assert estimate_descriptor_count(8_192) - initial_count == pytest.approx(640, abs=2 * SAMPLING_STEP)


def test_syn_filter_drops_new_connections_and_passes_accepted_ones():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        set_syn_filter(listener, is_dropping=True)
        with pytest.raises(TimeoutError):
            socket.create_connection(listener.getsockname(), timeout=0.2)
        with listener.accept()[0] as accepted:
            client.sendall(b"x")
            assert accepted.recv(1) == b"x"
        set_syn_filter(listener, is_dropping=False)
        socket.create_connection(listener.getsockname()).close()
