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

    assert stall_meter.StallMeter(stalls_s.append).run_call(run_slow_call) == "result"
    assert stalls_s == expected


def test_kernel_reports_this_threads_wait_without_its_sleep():
    thread_id, start_s = str(threading.get_native_id()), time.monotonic()
    before_s = stall_meter.read_core_waits_s()[thread_id]
    time.sleep(0.2)
    assert 0 <= stall_meter.read_core_waits_s()[thread_id] - before_s < time.monotonic() - start_s - 0.1


def test_waits_before_a_call_do_not_hide_its_stall(monkeypatch):
    clock, waits_s, stalls_s = [10.0], {"1": 0.0, "2": 0.0}, []
    monkeypatch.setattr(stall_meter, "time", type("Time", (), {"monotonic": lambda: clock[0]}))
    monkeypatch.setattr(stall_meter, "read_core_waits_s", waits_s.copy)

    def advance_time(duration_s, core_wait_s):
        clock[0] += duration_s
        waits_s.update({thread_id: wait_s + core_wait_s for thread_id, wait_s in waits_s.items()})

    meter = stall_meter.StallMeter(stalls_s.append)
    meter.run_call(advance_time, 0.0, 0.0)
    advance_time(2.0, 2.0)
    meter.run_call(advance_time, 4.0, 0.0)
    meter.run_call(advance_time, 6.0, 6.0)
    assert (stalls_s, meter.max_duration_s) == ([4.0], 6.0)
