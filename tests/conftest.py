import os

import pytest
from hypothesis import HealthCheck, settings

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # xdist already runs one worker per core.
settings.register_profile("seeded", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("seeded")


def pytest_xdist_auto_num_workers():
    """xdist's default counts every core of the machine, including those outside the CPU affinity."""
    return len(os.sched_getaffinity(0))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """In CI, a test that is skipped for a missing tool fails. pytest also marks expected failures as skipped."""
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("FEDBANDIT_FAIL_ON_SKIP"):
        report.outcome, report.longrepr = "failed", f"FEDBANDIT_FAIL_ON_SKIP is set: {report.longrepr}"
    return report
