"""Who leads after a failure, and with slow disks."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.leadership import choose_faster_voter, transfer_leadership
from fedbandit.replication.supervisor.messages import DiskLatency, Report
from tests.faults.syscalls import SYNC_CALLS, can_inject_into_syscalls, inject_into_syscalls
from tests.waiting import wait_until

needs_strace = pytest.mark.skipif(not can_inject_into_syscalls(), reason="strace cannot attach to a process")


def delay_fsync(cluster, names, delay_ms, *, includes_supervisor=False, paths=()):
    """With `includes_supervisor`, the etcd processes that start later are delayed too."""
    pids = [process.pid for name in names for process in cluster.get_etcd_processes(name)]
    pids += [cluster.processes[name].pid for name in names if includes_supervisor]
    return inject_into_syscalls(pids, SYNC_CALLS, f"delay_enter={delay_ms}ms", paths)


@given(st.lists(st.floats(0, 10), min_size=1, max_size=5))
def test_leadership_moves_at_most_once_while_the_disks_stay_the_same(durations_s):
    disks = [DiskLatency(index, duration_s) for index, duration_s in enumerate(durations_s)]
    if target := choose_faster_voter(disks[0], disks[1:]):
        assert target.fsync_s < disks[0].fsync_s / 2
        assert choose_faster_voter(target, [disk for disk in disks if disk is not target]) is None


@pytest.mark.parametrize("action", ["kill", "suspend"])
def test_followers_elect_a_leader_without_waiting_for_the_raft_timer(create_cluster, action):
    cluster = create_cluster(3, has_stable_leader=True)
    leader = cluster.wait_for_leader()
    followers = [name for name in cluster.members if name != leader]
    (etcd,) = cluster.get_etcd_processes(leader)
    port = cluster.members[leader].peer_port

    def is_probing(name):
        return any(item.raddr and item.raddr.port == port for item in cluster.processes[name].net_connections())

    wait_until(lambda: all(map(is_probing, followers)))
    cluster.append(leader, 20)
    getattr(etcd, action)()
    cluster.append(followers[0])
    assert "the leader does not answer" in "".join(map(cluster.read_output, followers))
    cluster.assert_acknowledged_records(*followers)


@needs_strace
def test_leader_with_a_slow_disk_transfers_the_leadership(create_cluster):
    cluster = create_cluster(3, election_timeout_s=2.0)  # An election must not replace the leader first.
    leader = cluster.wait_for_leader()

    def has_transferred():
        cluster.append(leader)
        return "transferring the leadership" in cluster.read_output(leader) and cluster.wait_for_leader() != leader

    with delay_fsync(cluster, [leader], 400):
        wait_until(has_transferred, cluster.describe)
    cluster.assert_acknowledged_records()


@needs_strace
def test_leader_with_a_slow_disk_is_replaced_at_the_default_election_timeout(create_cluster):
    """A transfer or an election may come first."""
    cluster = create_cluster(3)
    leader = cluster.wait_for_leader()

    def is_replaced():
        cluster.append(leader)
        return cluster.wait_for_leader() != leader

    with delay_fsync(cluster, [leader], 400):
        wait_until(is_replaced, cluster.describe)
    cluster.assert_acknowledged_records()


def test_leadership_is_never_transferred_to_a_damaged_voter():
    async def collect_replies(*_):
        return [Report(name="b", epoch=1, member_names=frozenset("abc"), voter_id=2, is_damaged=True)]

    local = SimpleNamespace(epoch=1, get_leader_client=lambda: SimpleNamespace(move_leader=lambda _: asyncio.sleep(0)))
    with pytest.raises(LogUnavailableError, match="no other voter"):
        asyncio.run(transfer_leadership(local, SimpleNamespace(collect_replies=collect_replies)))


def test_leadership_stays_when_all_disks_are_slow_and_noisy():
    assert choose_faster_voter(DiskLatency(1, 1.7), [DiskLatency(2, 0.7), DiskLatency(3, 1.2)]) is None


@pytest.mark.slow
@needs_strace
def test_fsync_above_the_raft_timer_on_every_replica_delays_appends_until_the_disks_recover(create_cluster):
    """etcd sends heartbeats from the loop that waits for fsync, so elections can repeat meanwhile."""
    cluster = create_cluster(3)
    leader = cluster.wait_for_leader()
    cluster.append(leader, 3)

    def is_append_refused():
        with suppress(LogUnavailableError):
            position = cluster.call(leader, "append", "record")
            cluster.acknowledged[position] = "record"
            return False
        return True

    with delay_fsync(cluster, cluster.members, 5_000):
        wait_until(is_append_refused, cluster.describe)  # strace attaches in the background.
    cluster.append(leader, 3)
    cluster.assert_acknowledged_records()


@needs_strace
@pytest.mark.slow
def test_slow_fsync_on_every_replica_causes_no_election(create_cluster):
    cluster = create_cluster(3, election_timeout_s=2.0, request_timeout_s=24.0)
    leader = cluster.wait_for_leader()
    term = cluster.read_state(leader).term

    def is_append_delayed():
        start_s = time.monotonic()
        cluster.append(leader)
        return time.monotonic() > start_s + 2.5

    with delay_fsync(cluster, cluster.members, 2_500):
        wait_until(is_append_delayed)  # strace attaches in the background.
        cluster.append(leader, 3)
        # Afterwards the disks recover one by one, which may rightly move the leadership.
        assert cluster.read_state(leader).term == term, cluster.describe()
    cluster.assert_acknowledged_records()
