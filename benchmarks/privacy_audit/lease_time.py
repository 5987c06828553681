"""Checkouts that arrive while a store renews a lease, in virtual time.

One customer's redemptions make the snapshot and the commit longer, so that more of a burst of checkouts falls into
them. The checkouts and their order are the same in both histories, and the customer is in no increment.
"""

import random
import tempfile
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

import pytest

from benchmarks.privacy_audit import virtual_time
from benchmarks.privacy_audit.bounds import Features
from fedbandit.client.decisions.decider import Decider
from fedbandit.client.quotas import balances
from fedbandit.client.storage.database import Database
from fedbandit.protocol.catalogue import Catalogue, Offer
from tests.client.harness import Coordinator, FixedPlanner, ManualClock, Store, create_config

CATALOGUE = Catalogue((Offer("apple", outcome_window_s=1.0, print_cap=1_000_000),))
BURST_COUNTS = (16, 400)
"""The first ends within the next lease, and the second uses all of it."""
OVERLAP_COUNTS = {False: 2, True: 12}
"""By whether the customer has redeemed, the checkouts during a snapshot, and as many during its commit."""


class DeadlinePlanner(FixedPlanner):
    """Shares every checkout, and seals what it has once no more arrive."""

    def __init__(self) -> None:
        super().__init__(decision_count=2 * max(BURST_COUNTS))

    def advance(self, status):
        if (count := sum(status.shared_counts.values())) and status.now_s - status.last_decision_s > 10:
            self.decision_count = count
        return super().advance(status)


def run_trial(plant_bug: Callable[[pytest.MonkeyPatch], None] | None, has_redeemed: bool) -> Features:
    bursts = {count: _run_burst(plant_bug, count, has_redeemed) for count in BURST_COUNTS}
    return {f"burst of {count}: {name}": value for count, each in bursts.items() for name, value in each.items()}


def _run_burst(
    plant_bug: Callable[[pytest.MonkeyPatch], None] | None, burst_count: int, has_redeemed: bool
) -> Features:
    with tempfile.TemporaryDirectory() as directory, pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(balances, "secrets", SimpleNamespace(token_bytes=random.Random(0).randbytes))
        if plant_bug:
            plant_bug(monkeypatch)
        coordinator = Coordinator(ManualClock(), catalogue=CATALOGUE, upload_interval_s=0)
        config, keys = create_config(catalogue=CATALOGUE, upload_interval_s=0), []
        store = Store(coordinator, Path(directory), config=config, create_planner=DeadlinePlanner)
        store.run_for(5)

        def serve_checkouts(count: int) -> None:
            for _ in range(min(count, len(keys))):
                store.client.select_offer(customer_key=keys.pop())

        def overlap_checkouts(owner: type, name: str) -> None:
            call = getattr(owner, name)

            def serve_and_call(*arguments, **options):
                serve_checkouts(OVERLAP_COUNTS[has_redeemed])
                return call(*arguments, **options)

            monkeypatch.setattr(owner, name, serve_and_call)

        overlap_checkouts(Decider, "save_state")
        overlap_checkouts(Database, "commit_records")
        keys += [f"card-{index}" for index in range(burst_count)]
        serve_checkouts(balances.MIN_LEASE_COUNT // 2)
        store.clock.advance_time(store.client.run_step() + 1e-6)
        store.client.run_step()
        serve_checkouts(min(burst_count, 2 * OVERLAP_COUNTS[True] - 2 * OVERLAP_COUNTS[has_redeemed]))
        store.clock.advance_time(store.client.run_step() + 1e-6)
        store.client.run_step()
        serve_checkouts(burst_count)
        store.run_for(60)
        store.crash_client()
    assert store.link.list_increments(), "the history must lead to an upload"
    return virtual_time.describe_metadata(store.link)
