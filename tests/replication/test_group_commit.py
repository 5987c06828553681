"""Group commit on an in-memory log whose appends can be lost, duplicated, delayed or left unanswered."""

import asyncio
import contextlib
import random
import time
import tracemalloc
from types import SimpleNamespace

import msgspec
import pytest

from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.replication import group_commit
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import MAX_RECORD_BYTES, Entry, LogStatus, LogUnavailableError, Snapshot
from fedbandit.replication.state_machine import FORMAT_VERSION, Record, ReplicatedState, encode_genesis, encode_record


class ListMachine:
    def __init__(self):
        self.commands = []

    cluster_version = FORMAT_VERSION

    def apply_batch(self, position, encoded_commands, format_version):
        self.commands += msgspec.msgpack.decode(encoded_commands)

    def capture_state(self):
        return iter([encode_message(self.commands)])

    def restore_state(self, parts):
        self.commands = msgspec.msgpack.decode(parts[0])


class MemoryLog:
    def __init__(self, seed=None):
        self.records = []
        self.snapshot = Snapshot(0, encode_genesis(ListMachine()))
        self.has_quorum = True
        self._random = None if seed is None else random.Random(seed)
        self._delayed = []

    async def append(self, record):
        assert len(record) <= MAX_RECORD_BYTES
        await self.read_commit_position()
        fault = self._random and self._random.choice(["none", "none", "lost", "unanswered", "delayed"])
        if self._delayed and self._random.random() < 0.5:
            self.records.append(self._random.choice(self._delayed))
        if fault == "delayed":
            self._delayed.append(record)
        elif fault != "lost":
            self.records.append(record)
        if fault in ("lost", "unanswered", "delayed"):
            raise LogUnavailableError(fault)
        return len(self.records)

    def propose(self, record):
        return False

    async def follow(self):
        position = -1
        while True:
            if position < self.snapshot.position:
                position = self.snapshot.position
                yield self.snapshot
            elif position < len(self.records):
                position += 1
                yield Entry(position, self.records[position - 1])
            else:
                await asyncio.sleep(0.001)

    async def read_commit_position(self):
        if not self.has_quorum:
            await asyncio.Event().wait()
        return len(self.records)

    async def save_snapshot(self, snapshot):
        self.snapshot = max(self.snapshot, snapshot, key=lambda item: item.position)

    async def read_snapshot_info(self):
        return self.snapshot.info

    def get_status(self):
        return LogStatus(self.has_quorum, True, "")


@contextlib.asynccontextmanager
async def run_replica(log, name, min_snapshot_interval_bytes=10**9, quorum_timeout_s=60):
    replica = GroupCommit(log, ListMachine(), name, min_snapshot_interval_bytes, quorum_timeout_s)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(replica.run())
        yield replica
        task.cancel()


def get_commands(replica):
    return replica.replicated.machine.commands


@pytest.mark.parametrize("seed", range(3))
def test_each_command_is_applied_once_in_one_order(seed):
    async def commit_all(replica, commands):
        for command in commands:
            await replica.commit(command)
            assert command in get_commands(replica)

    async def run():
        log = MemoryLog(seed)
        async with run_replica(log, "a") as first, run_replica(log, "b") as second:
            await asyncio.gather(commit_all(first, range(25)), commit_all(second, range(25, 50)))
            await asyncio.gather(first.confirm_state(), second.confirm_state())
            assert get_commands(first) == get_commands(second)
            assert sorted(get_commands(first)) == list(range(50))
            assert len(log.records) > 50

    asyncio.run(run())


def test_concurrent_commands_share_a_record_and_reads_need_none():
    async def run():
        log = MemoryLog()
        async with run_replica(log, "a") as replica:
            await asyncio.gather(*map(replica.commit, range(1_000)))
            await replica.confirm_state()
        assert len(log.records) == 1

    asyncio.run(run())


@pytest.mark.parametrize(("command_bytes", "share"), [(10, 1), (900_000, 0.5)])
def test_rounds_are_short_only_while_the_log_grows_fast(monkeypatch, command_bytes, share):
    async def run():
        async with run_replica(MemoryLog(), "a") as replica:
            await replica.commit(bytes(command_bytes))
            await replica.confirm_state()
            clock.now_s += 1
            await replica.confirm_state()

    clock, intervals_s = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s), []
    monkeypatch.setattr(group_commit, "time", clock)
    monkeypatch.setattr(group_commit, "get_next_interval_start_s", lambda each: intervals_s.append(each) or 0)
    asyncio.run(run())
    assert intervals_s == [each * group_commit.ROUND_INTERVAL_S for each in (1, share, 1)]


def test_command_above_the_record_limit_is_atomic_through_faults():
    async def run():
        command = random.Random(0).randbytes(3 * MAX_RECORD_BYTES)
        async with run_replica(MemoryLog(seed=1), "a") as replica:
            await replica.commit(command)
            assert get_commands(replica) == [command]

    asyncio.run(run())


def test_follower_saves_the_snapshot_that_its_damaged_log_needs():
    class DamagedLog(MemoryLog):
        def get_status(self):
            return LogStatus(is_available=True, is_leader=False, detail="", needs_snapshot=True)

    async def run():
        log = DamagedLog()
        async with run_replica(log, "a") as replica, asyncio.timeout(60):
            await replica.commit(1)
            while log.snapshot.position == 0:
                await asyncio.sleep(0.01)
            assert log.snapshot == await replica.encode_snapshot()

    asyncio.run(run())


def test_idle_replica_repairs_its_log_with_snapshots_at_new_positions():
    class DamagedLog(MemoryLog):
        def get_status(self):
            return LogStatus(is_available=True, is_leader=False, detail="", needs_snapshot=True)

    async def run():
        log, snapshots = DamagedLog(), asyncio.Queue()
        log.save_snapshot = snapshots.put
        async with run_replica(log, "a"), asyncio.timeout(60):
            for position in (1, 2):
                assert await snapshots.get() == Snapshot(position, log.snapshot.state)

    asyncio.run(run())


def test_snapshot_waits_for_the_end_of_a_burst_up_to_a_limit(monkeypatch):
    monkeypatch.setattr(group_commit, "BURST_BYTES_PER_S", 0)  # The burst never ends.

    async def run():
        log = MemoryLog()
        async with run_replica(log, "a", min_snapshot_interval_bytes=100_000) as replica:
            await replica.commit(bytes(200_000))
            await asyncio.sleep(2 * group_commit.BURST_CHECK_INTERVAL_S)
            assert log.snapshot.position == 0
            await replica.commit(bytes(200_000))
            while log.snapshot.position == 0:
                await asyncio.sleep(0.01)

    asyncio.run(asyncio.wait_for(run(), 60))


def test_new_leader_counts_the_log_from_the_snapshot_of_its_predecessor():
    class FollowerLog(MemoryLog):
        is_leader = False

        def get_status(self):
            return LogStatus(is_available=True, is_leader=self.is_leader, detail="")

    async def run():
        log = FollowerLog()
        async with run_replica(log, "a", min_snapshot_interval_bytes=100_000) as replica:
            await replica.commit(bytes(400_000))
            log.snapshot = inherited = await replica.encode_snapshot()
            await replica.commit(bytes(200_000))
            log.is_leader = True
            deadline_s = asyncio.get_running_loop().time() + 2 * group_commit.SNAPSHOT_RETRY_DELAY_S
            while asyncio.get_running_loop().time() < deadline_s:
                await replica.commit(0)
            assert log.snapshot.position == inherited.position
            await replica.commit(bytes(250_000))  # With the follower's entries, the log now exceeds the snapshot.
            while log.snapshot.position == inherited.position:
                await replica.commit(0)

    asyncio.run(asyncio.wait_for(run(), 60))


def test_new_leader_postpones_a_due_snapshot_while_no_request_has_arrived_yet(monkeypatch):
    monkeypatch.setattr(group_commit, "TAKEOVER_S_PER_LIMIT_BYTE", 1.0)
    monkeypatch.setattr(group_commit, "MAX_TAKEOVER_S", 1.5)

    async def run():
        log, start_s = MemoryLog(), time.monotonic()
        async with run_replica(log, "a", min_snapshot_interval_bytes=100_000) as replica:
            await replica.commit(bytes(200_000))
            while log.snapshot.position == 0:
                await asyncio.sleep(0.01)
        assert time.monotonic() - start_s >= 1.5

    asyncio.run(asyncio.wait_for(run(), 60))


def test_leader_releases_a_snapshot_once_it_is_saved():
    async def save_snapshot(snapshot):
        sizes.append(len(snapshot.state))

    async def run():
        log = MemoryLog()
        log.save_snapshot = save_snapshot
        async with run_replica(log, "a", min_snapshot_interval_bytes=1) as replica:
            replica.replicated.machine.capture_state = lambda: iter([bytes(20_000_000)])
            await replica.commit(0)
            while not sizes:
                await asyncio.sleep(0.01)
            assert tracemalloc.get_traced_memory()[0] < sizes[0] / 2

    sizes = []
    tracemalloc.start()
    try:
        asyncio.run(asyncio.wait_for(run(), 60))
    finally:
        tracemalloc.stop()


def test_command_that_does_not_encode_leaves_the_batch_intact():
    async def run():
        async with run_replica(MemoryLog(), "a") as replica:
            with pytest.raises(OverflowError):
                await replica.commit([bytes(100), 2**64])
            await replica.commit("next")
            assert get_commands(replica) == ["next"]

    asyncio.run(run())


def test_late_replica_catches_up_from_a_snapshot():
    async def run():
        log = MemoryLog()
        async with run_replica(log, "a", min_snapshot_interval_bytes=1) as first:
            for command in range(10):
                await first.commit(command)
        assert log.snapshot.position > 0
        async with run_replica(log, "b") as second:
            await second.confirm_state()
            assert get_commands(second) == list(range(10))

    asyncio.run(run())


def test_requests_fail_without_a_quorum_and_succeed_after_it_returns():
    async def run():
        log = MemoryLog()
        log.has_quorum = False
        async with run_replica(log, "a", quorum_timeout_s=0.1) as replica:
            outcomes = await asyncio.gather(replica.commit(1), replica.confirm_state(), return_exceptions=True)
            assert [type(outcome) for outcome in outcomes] == [LogUnavailableError] * 2
            assert not replica.is_available
            log.has_quorum, replica.quorum_timeout_s = True, 60
            await replica.commit(2)
            assert get_commands(replica) == [2]

    asyncio.run(run())


def test_snapshot_between_fragments_keeps_the_batch_and_its_deduplication():
    batch = encode_message([1, 2])
    records = [
        Record(FORMAT_VERSION, "a", b"nonce", index, index, 2, part)
        for index, part in enumerate([batch[:1], batch[1:]])
    ]
    before, after = ReplicatedState(ListMachine()), ReplicatedState(ListMachine())
    before.apply_entry(Entry(1, encode_record(records[0])))
    after.restore_snapshot(Snapshot(1, b"".join(before.capture_state())))
    for position, index in enumerate([0, 1, 0, 1], start=2):
        after.apply_entry(Entry(position, encode_record(records[index])))
    assert after.machine.commands == [1, 2]


def test_record_of_a_later_format_stops_the_replica():
    with pytest.raises(ProtocolError, match=f"position 7 has format version {FORMAT_VERSION + 1}"):
        ReplicatedState(ListMachine()).apply_entry(Entry(7, encode_record([FORMAT_VERSION + 1])))


def test_entry_applies_the_records_of_several_replicas_and_no_copy():
    first, second = (
        encode_record(Record(FORMAT_VERSION, name, b"nonce", 0, 0, 1, encode_message([name]))) for name in "ab"
    )
    replicated = ReplicatedState(ListMachine())
    outcomes = replicated.apply_entry(Entry(1, first + second + first))
    assert [took_effect for _, took_effect in outcomes] == [True, True, False]
    assert replicated.machine.commands == ["a", "b"]


@pytest.mark.parametrize("fault", ["none", "lost", "delayed"])
def test_proposal_is_applied_once_and_a_missing_one_is_appended(fault):
    class ProposingLog(MemoryLog):
        def propose(self, record):
            proposals.append(record)
            if fault == "none":
                self.records.append(record)
            return True

    async def run():
        log = ProposingLog()
        async with run_replica(log, "a") as replica:
            await replica.commit(1)
            if fault == "delayed":
                log.records += proposals
            await replica.commit(2)
            assert get_commands(replica) == [1, 2]

    proposals = []
    asyncio.run(run())
    assert proposals
