import time
from collections.abc import Callable

POLL_INTERVAL_S = 0.02


def wait_until(is_done: Callable[[], object], timeout_s: float) -> bool:
    """Return whether `is_done` became true within `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True
