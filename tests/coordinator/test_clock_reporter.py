import asyncio
from types import SimpleNamespace

from fedbandit.coordinator.clock_reporter import MAX_LAG_S, ClockReporter
from fedbandit.coordinator.logged_time import LoggedTime
from tests.client.harness import ManualClock


class FakeGroupCommit:
    is_leading = False
    quorum_timeout_s = 3_600.0

    def __init__(self):
        self.state = SimpleNamespace(logged_time=LoggedTime(0), time_ms=0, catalogue_revision=0)
        self.replicated = SimpleNamespace(machine=self)
        self.has_committed = asyncio.Event()

    async def wait_for_state(self):
        pass

    async def commit(self, tick):
        self.state.logged_time = self.state.logged_time.apply_tick(tick)
        self.has_committed.set()


async def check_time_after_first_tick(replica_count):
    """Return `is_time_current` after the first tick, and again when logged time lags by more than `MAX_LAG_S`."""
    clock, group_commit = ManualClock(), FakeGroupCommit()
    reporter = ClockReporter(group_commit, clock, "a", replica_count)
    task = asyncio.create_task(reporter.run())
    await group_commit.has_committed.wait()
    task.cancel()
    was_current = reporter.is_time_current
    clock.advance_time(2 * MAX_LAG_S)
    return was_current, reporter.is_time_current


def test_time_stays_current_while_the_second_tick_is_slow():
    assert asyncio.run(check_time_after_first_tick(replica_count=1)) == (True, True)


def test_time_is_stale_until_a_majority_has_reported():
    assert asyncio.run(check_time_after_first_tick(replica_count=3)) == (False, False)
