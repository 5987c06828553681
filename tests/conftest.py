import os

import pytest
from hypothesis import HealthCheck, settings

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # xdist already runs one worker per core.
settings.register_profile("seeded", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("seeded")


def pytest_xdist_auto_num_workers():
    """xdist's default counts every core of the machine, including those outside the CPU affinity."""
    return len(os.sched_getaffinity(0))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Spread the tests that have their own timeout, because xdist gives consecutive tests to one worker."""
    long_items = [item for item in items if item.get_closest_marker("timeout")]
    items[:] = [item for item in items if item not in long_items]
    for index, item in enumerate(long_items):
        items.insert(index * len(items) // len(long_items), item)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """In CI, a test that is skipped for a missing tool fails. pytest also marks expected failures as skipped."""
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("FEDBANDIT_FAIL_ON_SKIP"):
        report.outcome, report.longrepr = "failed", f"FEDBANDIT_FAIL_ON_SKIP is set: {report.longrepr}"
    return report
