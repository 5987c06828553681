"""One replica that hangs, is slow or fails to join does not stop the others."""

import asyncio
import contextlib
import errno
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedbandit.replication.data_directory import DataDirectory
from fedbandit.replication.etcd import store
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor import learner_timeout, progress
from fedbandit.replication.supervisor.local_member import LocalMember
from fedbandit.replication.supervisor.progress import track_progress
from fedbandit.replication.supervisor.supervisor import INITIAL_STALL_TIMEOUT_S
from tests.faults.syscalls import inject_into_syscalls
from tests.replication.cluster import Deployment
from tests.replication.test_leadership import delay_fsync, needs_strace
from tests.waiting import TIMEOUT_S, wait_until


def test_leader_whose_core_hangs_is_replaced(create_cluster):
    cluster = create_cluster(3)
    leader = cluster.wait_for_leader()
    followers = [name for name in cluster.members if name != leader]
    cluster.processes[leader].suspend()
    wait_until(lambda: any(cluster.call(name, "get_status")["is_leader"] for name in followers), cluster.describe)
    cluster.append(followers[0])
    cluster.processes[leader].resume()
    cluster.assert_acknowledged_records()


@pytest.mark.slow
def test_followers_serve_after_a_pause_of_all_replicas_while_the_leader_stays_paused(create_cluster):
    cluster = create_cluster(3)
    leader = cluster.wait_for_leader()
    followers = [name for name in cluster.members if name != leader]
    processes = {name: [cluster.processes[name], *cluster.get_etcd_processes(name)] for name in cluster.members}
    time.sleep(2 * progress.POLL_INTERVAL_S)  # An idle log: an earlier write would count as progress after the pause.
    for name in (*followers, leader):
        for process in processes[name]:
            process.suspend()
    time.sleep(INITIAL_STALL_TIMEOUT_S + 1)  # The fault's duration.
    for process in (each for name in followers for each in processes[name]):
        process.resume()
    cluster.append(followers[0])
    cluster.assert_acknowledged_records(*followers)
    assert not any("made no progress" in cluster.read_output(name) for name in followers)


@pytest.mark.slow
@needs_strace
@pytest.mark.parametrize("delay_ms", [700, 1_500, 3_000])
def test_replica_restarts_while_another_has_a_slow_disk(create_cluster, delay_ms):
    cluster = create_cluster(3)
    leader = cluster.wait_for_leader()
    restarted, slow = (name for name in cluster.members if name != leader)
    with delay_fsync(cluster, [slow], delay_ms, includes_supervisor=True):
        cluster.append(leader, 200)
        cluster.terminate(restarted)
        cluster.start(restarted)
        cluster.append(restarted)
        cluster.assert_acknowledged_records(leader, restarted)
    cluster.assert_acknowledged_records()


@pytest.mark.slow
@needs_strace
def test_four_replicas_restart_while_the_disk_of_the_former_leader_hangs(create_cluster):
    cluster = create_cluster(5)
    leader = cluster.wait_for_leader()
    others = [name for name in cluster.members if name != leader]

    def has_new_leader():
        cluster.append(others[0])
        return any(cluster.call(name, "get_status")["is_leader"] for name in others)

    with delay_fsync(cluster, [leader], 900_000, paths=list((cluster.directory / leader).rglob("*.wal"))):
        wait_until(has_new_leader, cluster.describe)
        cluster.kill(*others)
        cluster.start(*others)
        cluster.assert_acknowledged_records(*others)


def test_two_replacements_at_new_addresses_join_after_an_interrupted_one(create_cluster):
    cluster = create_cluster(5)
    cluster.kill("d", "e")
    cluster.append("a")
    member_id = cluster.read_state("d").member_id

    async def remove_member(client):
        while member_id in [member.ID for member in await client.list_members()]:
            with contextlib.suppress(LogUnavailableError):
                await client.remove_member(member_id)

    cluster.run_etcd_client("a", remove_member)
    for name in "de":
        cluster.wipe_disk(name)
        cluster.members[name] = cluster.create_member(name)
    cluster.start("d", "e")
    cluster.assert_acknowledged_records()
    cluster.append("a")  # It may have lagged behind the last promotion.
    assert cluster.read_state("a").latest_voter_ids == {cluster.read_state(name).member_id for name in "abcde"}


def test_client_reconnects_after_its_last_stream_id_and_a_failed_comparison_takes_a_revision(create_cluster):
    async def exhaust_stream_ids(client):
        client._channel._protocol.connection._connection.highest_outbound_stream_id = 2**31 - 1
        with contextlib.suppress(LogUnavailableError):
            await client.read_local(store.ENTRY_KEY)
        await client.refresh_status()
        while not client.leader_id:
            await asyncio.sleep(0.01)
        revision = (await client.put(store.REMOVAL_KEY, b"0")).revision
        assert not await client.compare_and_put(store.REMOVAL_KEY, None, b"1")
        assert (await client.put(store.REMOVAL_KEY, b"0")).revision >= revision + 2
        await client.refresh_status()
        assert client.revision >= revision + 2

    create_cluster(3, has_stable_leader=True).run_etcd_client("a", exhaust_stream_ids)


def test_replacement_joins_although_the_name_of_another_lost_replica_does_not_resolve(create_cluster):
    cluster = create_cluster(5, has_stable_leader=True)
    cluster.kill("d", "e")
    cluster.append("a")
    member_id = cluster.read_state("e").member_id
    # A label has at most 63 characters, so a resolver rejects this name without sending a query.
    cluster.run_etcd_client("a", lambda client: client.update_member(member_id, [f"https://{'e' * 64}.invalid:1"]))
    cluster.wipe_disk("d")
    cluster.start("d")
    cluster.append("d")
    cluster.assert_acknowledged_records()


def test_received_bytes_count_as_progress(tmp_path):
    async def receive_database():
        task = asyncio.create_task(track_progress(local))
        while not local.last_progress_s:
            path.write_bytes(path.read_bytes() + b"x")
            await asyncio.sleep(0.1)
        task.cancel()

    local = SimpleNamespace(client=None, last_progress_s=0, directory=SimpleNamespace(etcd_directory=tmp_path))
    (path := tmp_path / "member/snap/tmp123").parent.mkdir(parents=True)
    path.touch()
    asyncio.run(asyncio.wait_for(receive_database(), TIMEOUT_S))
    assert local.last_progress_s > 0


def test_stopped_learner_and_an_even_voter_count_block_no_other_copy(create_cluster):
    async def add_learner(client):
        while not any(member.isLearner for member in await client.list_members()):
            with contextlib.suppress(LogUnavailableError):
                await client.add_learner(cluster.members["d"].peer_url)

    cluster = create_cluster(3)
    cluster.members.update({name: cluster.create_member(name) for name in "de"})
    cluster.run_etcd_client("a", add_learner)
    cluster.start("e")
    cluster.assert_acknowledged_records()
    cluster.kill("a")
    cluster.wipe_disk("a")
    cluster.start("a")
    cluster.append("a")
    assert len(cluster.read_state("a").latest_voter_ids) == 5  # The size of a quorum did not shrink.
    cluster.start("d")
    cluster.assert_acknowledged_records()
    cluster.append("d")
    assert cluster.read_state("d").latest_voter_ids == {cluster.read_state(name).member_id for name in "abcde"}


def test_timeout_of_a_running_learner_doubles_until_no_replica_waits(monkeypatch):
    async def send_request(*_):
        return SimpleNamespace(is_running=True)

    async def list_expiry_times_s():
        configuration = SimpleNamespace(members=[], grace_period_s=5)
        timeout = learner_timeout.LearnerTimeout(
            SimpleNamespace(configuration=configuration), SimpleNamespace(send=send_request)
        )
        times_s = []
        for clock.time_s in (*range(0, 500, 10), *range(1_000, 1_100, 10)):
            with contextlib.suppress(LogUnavailableError):
                await timeout.require_expiry("https://learner:1")
                times_s.append(clock.time_s)
        return times_s

    clock = SimpleNamespace(monotonic=lambda: clock.time_s)
    monkeypatch.setattr(learner_timeout, "time", clock)
    assert asyncio.run(list_expiry_times_s()) == [70, 210, 470, 1_070]


@pytest.mark.parametrize(("revision_step", "is_progress"), [(1, True), (0, False)], ids=["applied", "skipped"])
def test_entries_that_a_member_applies_before_it_serves_count_as_progress(
    tmp_path, monkeypatch, revision_step, is_progress
):
    async def apply_entries():
        task = asyncio.create_task(track_progress(local))
        for _ in range(100):
            client.applied_index += 1
            client.revision += revision_step
            await asyncio.sleep(0.001)
        task.cancel()

    monkeypatch.setattr(progress, "POLL_INTERVAL_S", 0)
    client, directory = SimpleNamespace(applied_index=0, revision=0), SimpleNamespace(etcd_directory=tmp_path)
    local = SimpleNamespace(client=client, is_available=False, last_progress_s=0, directory=directory)
    asyncio.run(apply_entries())
    assert (local.last_progress_s > 0) == is_progress


def test_duration_of_an_admission_does_not_count_as_a_stall(tmp_path):
    async def start_member():
        local = await open_stopped_member(tmp_path)
        admitted_s = time.monotonic()
        await local.start(local.start_token)
        await local.close()
        assert local.last_progress_s >= admitted_s

    asyncio.run(start_member())


async def open_stopped_member(directory, **settings):
    (deployment := Deployment(directory, 3, **settings)).initialize()
    local = LocalMember(deployment.get_configuration("a"), DataDirectory(directory / "a"))
    await local.refresh()
    return local


def test_stopped_member_reports_a_disk_that_hangs(tmp_path, monkeypatch):
    async def refresh_on_hung_disk():
        local, is_released = await open_stopped_member(tmp_path, request_timeout_s=0.1), threading.Event()
        monkeypatch.setattr(local.directory, "read_etcd_version", lambda: is_released.wait() and None)
        task = asyncio.create_task(local.refresh())
        try:
            assert "has not completed" in await asyncio.to_thread(wait_until, lambda: local.get_report(()).host_problem)
        finally:
            is_released.set()
        await task
        assert not local.get_report(()).host_problem

    asyncio.run(refresh_on_hung_disk())


def test_stopped_member_reports_a_disk_that_has_become_read_only(create_cluster, monkeypatch):
    def fail_unlink(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    async def start_on_read_only_disk():
        local = LocalMember(cluster.get_configuration("a"), DataDirectory(cluster.directory / "a"))
        await local.refresh()
        with monkeypatch.context() as patch:
            patch.setattr(Path, "unlink", fail_unlink)
            with pytest.raises(OSError):
                await local.start(local.start_token)
            await local.refresh()
        assert "Read-only file system" in local.get_report(()).host_problem

    (cluster := create_cluster(3)).terminate("a")
    asyncio.run(start_on_read_only_disk())


@needs_strace
def test_follower_that_cannot_write_its_wal_is_replaced(create_cluster):
    cluster = create_cluster(3)
    pids = [process.pid for process in (cluster.processes["c"], *cluster.get_etcd_processes("c"))]

    def is_replaced():
        cluster.append("a")
        return "joining as a new member" in cluster.read_output("c")

    with inject_into_syscalls(pids, "write,pwrite64", "error=EIO", (cluster.directory / "c").rglob("*.wal")):
        wait_until(is_replaced, cluster.describe)
    cluster.assert_acknowledged_records()
