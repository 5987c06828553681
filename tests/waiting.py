"""Polling for tests of threads and processes."""

import time

import psutil

TIMEOUT_S = 120
POLL_INTERVAL_S = 0.02


def wait_until(get_result, describe_failure=lambda: ""):
    """Return the first truthy result of `get_result`, or fail after `TIMEOUT_S`."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (result := get_result()):
        assert time.monotonic() < deadline_s, f"{get_result} is still false after {TIMEOUT_S} s\n{describe_failure()}"
        time.sleep(POLL_INTERVAL_S)
    return result


def wait_for_processes(processes):
    """Wait until each `psutil.Process` in `processes` has exited."""

    def list_running():
        return [process for process in processes if _is_running(process)]

    wait_until(lambda: not list_running(), lambda: f"still running: {list_running()}")


def _is_running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
