import errno
import socket
from collections import defaultdict
from types import SimpleNamespace

import pytest

from fedbandit.server import overload, run_queue


class IdleCore(SimpleNamespace):
    is_closing = False

    def __getattr__(self, name):
        return lambda: 0


@pytest.fixture
def machine(monkeypatch):
    state = SimpleNamespace(now_s=1_000.0, cpu_s=0.0, waits_s=defaultdict(float, {"1": 50.0, "2": 70.0}))
    clock = SimpleNamespace(monotonic=lambda: state.now_s, process_time=lambda: state.cpu_s)
    for module in (overload, run_queue):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(run_queue, "read_core_waits_s", lambda: dict(state.waits_s))
    return state


@pytest.mark.parametrize(("wait_fraction", "is_limiting"), [(0.8, True), (0.05, False)])
def test_worker_that_waits_for_a_cpu_limits_its_connections(machine, monkeypatch, wait_fraction, is_limiting):
    monkeypatch.setattr(overload, "estimate_descriptor_count", lambda end: 2 * overload.MAX_BUSY_CONNECTION_COUNT)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        admission = overload.AdmissionControl(listener, IdleCore())
        for _ in range(3):
            machine.now_s += 1
            machine.cpu_s += 0.15
            machine.waits_s["2"] += wait_fraction
            admission.update_limits()
        assert admission.is_limiting == is_limiting


def test_wait_fraction_ignores_threads_that_start_or_exit(machine):
    meter = run_queue.RunQueueMeter()
    assert meter.measure_wait_fraction() == 0
    machine.now_s, machine.waits_s = machine.now_s + 2, {"2": 71.0, "3": 9.0}
    assert meter.measure_wait_fraction() == 0.5


def test_wait_fraction_stays_without_a_free_descriptor(machine, monkeypatch):
    def refuse_descriptor():
        raise OSError(errno.EMFILE, "Too many open files")

    meter = run_queue.RunQueueMeter()
    meter.measure_wait_fraction()
    machine.now_s, machine.waits_s["1"] = machine.now_s + 1, 51.0
    assert meter.measure_wait_fraction() == 1
    monkeypatch.setattr(run_queue, "read_core_waits_s", refuse_descriptor)
    machine.now_s += 1
    assert meter.measure_wait_fraction() == 1
