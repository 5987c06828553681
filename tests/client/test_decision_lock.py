"""P4: nothing that can block runs under the lock that decisions take."""

import functools
import gc
import sys
from pathlib import Path

import numpy as np
import pytest

from fedbandit import StoreClient
from fedbandit.coordinator.operator_changes.changes import UpdateOffers
from fedbandit.learning.store.planner import StorePlanner
from tests.client.harness import Coordinator, ManualClock, Store

BLOCKING_MODULES = {
    "posix",
    "io",
    "_io",
    "_imp",
    "_sqlite3",
    "sqlite3",
    "_socket",
    "_ssl",
    "select",
    "fcntl",
    "_thread",
}
NON_BLOCKING_CALLS = {"posix.urandom", "posix.getpid", "_thread.__exit__"}


class ReadingPlanner(StorePlanner):
    def advance(self, status):
        Path(__file__).read_bytes()
        return super().advance(status)


@pytest.mark.parametrize(("planner_class", "is_blocking"), [(StorePlanner, False), (ReadingPlanner, True)])
def test_lock_is_never_held_during_file_access_imports_or_waits(tmp_path, planner_class, is_blocking):
    coordinator, calls = Coordinator(ManualClock()), set()
    backup = coordinator.create_backup()
    store = Store(
        coordinator,
        tmp_path / "state",
        client_class=functools.partial(StoreClient, decision_log_path=tmp_path / "decisions.jsonl"),
        create_planner=lambda: planner_class(np.random.default_rng(0)),
        sampler=None,
    )

    journal = store.client._dependencies.journal

    def record_call(frame, event, function):
        """A snapshot takes the journal's lock under that of the decisions, so nothing may block under either."""
        if event != "c_call" or getattr(function, "__self__", None) is journal._lock:
            return
        if store.client._decider._lock._is_owned() or journal._lock.locked():
            calls.add((function.__module__ or type(function.__self__).__module__, function.__name__))

    coordinator.publish_demand()
    gc.collect()  # The finalizers of earlier tests' clients close their pipes.
    sys.setprofile(record_call)
    try:
        for index in range(200):
            store.serve_customers(3, customer_key=str(index))
            store.client.select_offers(2)
            store.client.get_ranking()
            journal.write_events()
            store.skip_time(10)
        coordinator.restore_backup(backup)
        coordinator.apply_change(UpdateOffers(("bread",), is_paused=True))
        store.run_for(70)
    finally:
        sys.setprofile(None)
    assert (store.status.view_version.epoch, coordinator.account.merged_count > 0) == (2, True)
    names = {f"{module}.{name}" for module, name in calls if module in BLOCKING_MODULES or name == "sleep"}
    assert bool(names - NON_BLOCKING_CALLS) == is_blocking, names
