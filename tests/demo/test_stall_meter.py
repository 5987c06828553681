import threading
import time

import pytest

from fedbandit.simulation.fleet import stall_meter


@pytest.mark.parametrize(("core_wait_s", "expected"), [(0.0, [3.0]), (0.5, [2.0]), (1.25, [])])
def test_each_threads_wait_for_a_core_is_no_stall(monkeypatch, core_wait_s, expected):
    clock, waits_s, stalls_s = [10.0], {"1": 7.0}, []
    monkeypatch.setattr(stall_meter, "time", type("Time", (), {"monotonic": lambda: clock[0]}))
    monkeypatch.setattr(stall_meter, "read_core_waits_s", waits_s.copy)

    def run_slow_call():
        clock[0] += 3
        waits_s.update({"1": 7.0 + core_wait_s, "2": core_wait_s})
        return "result"

    assert stall_meter.StallMeter(stalls_s.append, sample_interval_s=1).run_call(run_slow_call) == "result"
    assert stalls_s == expected


def test_kernel_reports_this_threads_wait_without_its_sleep():
    thread_id, start_s = str(threading.get_native_id()), time.monotonic()
    before_s = stall_meter.read_core_waits_s()[thread_id]
    time.sleep(0.2)
    assert 0 <= stall_meter.read_core_waits_s()[thread_id] - before_s < time.monotonic() - start_s - 0.1
