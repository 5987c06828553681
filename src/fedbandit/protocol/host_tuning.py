"""Settings of the host that only improve performance. A container or a system call filter may refuse any of them."""

import contextlib
import logging
import os
import resource
from collections.abc import Iterator

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def ignore_refusal(description: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:  # `resource.setrlimit` raises ValueError for EPERM.
        logger.info("cannot %s, which only costs performance: %s", description, error)


def lower_priority(niceness: int) -> None:
    with ignore_refusal("lower the scheduling priority"):
        os.nice(niceness)


def disable_wakeup_preemption() -> None:
    """On Linux, a thread of this process that wakes then lets the running one finish its time slice."""
    with ignore_refusal("select batch scheduling"):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def raise_file_limit() -> int:
    """Raise the limit on open files to the hard limit, and return the limit in force."""
    with ignore_refusal("raise the limit on open files"):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]
