"""One damaged, old or failing disk, combined with crashes and fences, loses no acknowledged record."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess

import msgspec
import pytest

from fedbandit.replication.etcd import store
from fedbandit.replication.lifecycle import initialize_data_directory, read_log_offline
from fedbandit.replication.log import LogUnavailableError
from tests.replication.cluster import retry_until, write_etcd_wrapper
from tests.waiting import wait_until

RAFT_SNAPSHOT_COUNT = 2_000
MAX_RETAINED_WRITE_COUNT = RAFT_SNAPSHOT_COUNT + 5_000
MAX_INFLIGHT_MESSAGE_COUNT = 512


def get_database_path(cluster, name):
    return cluster.directory / name / "etcd/member/snap/db"


def replace_matches(file, old, new):
    """Return whether `file` had `old`. bbolt keeps stale copies in free pages, which are replaced too."""
    file.seek(0)
    matches = list(re.finditer(re.escape(old), file.read()))
    for match in matches:
        os.pwrite(file.fileno(), new, match.start())
    return bool(matches)


def replace_in_place(path, old, new):
    """No commit of the database may be in progress."""
    wait_until(lambda: old in path.read_bytes())
    with path.open("r+b") as file:
        replace_matches(file, old, new)


def damage_database(cluster, name, old, new):
    """Repeat the replacement, because a commit in progress writes the intact pages that it has already copied."""
    path = get_database_path(cluster, name)
    wait_until(lambda: old in path.read_bytes())
    with path.open("r+b", buffering=0) as file:
        while replace_matches(file, old, new):
            with contextlib.suppress(LogUnavailableError):
                cluster.call(name, "read")  # It waits for the commit's end.


def fence_member(cluster, name):
    def count_fences():
        return sum(cluster.read_output(other).count("the third replica is fenced") for other in cluster.members)

    fence_count = count_fences()
    cluster.kill(name)
    wait_until(lambda: count_fences() > fence_count, cluster.describe)


def take_raft_snapshot(cluster, name):
    """From then on, a new member receives the leader's database file."""
    while not all(list(get_database_path(cluster, item).parent.glob("*.snap")) for item in cluster.processes):
        cluster.append_padding(name, RAFT_SNAPSHOT_COUNT // 10)


def break_etcd(directory, name, shell_command):
    """Replace every later start of the member `name` by `shell_command`."""
    return str(write_etcd_wrapper(directory, f'[ "$ETCD_NAME" = {name} ] && {shell_command}'))


@pytest.mark.parametrize("shell_command", ["exit 2", pytest.param("exec sleep 600", marks=pytest.mark.slow)])
def test_newest_log_counts_although_its_etcd_does_not_start(create_cluster, tmp_path, shell_command):
    cluster = create_cluster(3, etcd_path=str(write_etcd_wrapper(tmp_path, "")))
    cluster.kill("a")
    restore_disk = cluster.save_disk("a")
    cluster.start("a")
    cluster.assert_acknowledged_records()
    cluster.kill("b")
    cluster.append("c", 5)
    break_etcd(tmp_path, "c", shell_command)
    cluster.get_etcd_processes("c")[0].send_signal(signal.SIGABRT)
    cluster.kill("a")
    restore_disk()
    cluster.start("a", "b")
    cluster.assert_acknowledged_records("a", "b")


def test_replaced_log_is_kept_until_its_copy_is_verified(create_cluster, tmp_path):
    cluster = create_cluster(3, etcd_path=str(write_etcd_wrapper(tmp_path, "")))
    break_etcd(tmp_path, "c", "exit 2")
    cluster.get_etcd_processes("c")[0].kill()
    wait_until(lambda: cluster.read_output("c").count("joining as a new member") >= 2, cluster.describe)
    cluster.kill("c")
    write_etcd_wrapper(tmp_path, "")
    _, *entries = asyncio.run(read_log_offline(cluster.get_configuration("c")))
    assert cluster.acknowledged.items() <= {entry.position: entry.record.decode() for entry in entries}.items()
    cluster.start("c")
    cluster.assert_acknowledged_records()
    assert not (tmp_path / "c/etcd.replaced").exists()


@pytest.mark.slow
def test_damaged_leader_is_replaced_instead_of_copied(create_cluster):
    cluster = create_cluster(3, fence_delay_s=1.0, election_timeout_s=0.5, has_stable_leader=True)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    take_raft_snapshot(cluster, "a")
    fence_member(cluster, "c")
    leader = cluster.wait_for_leader()
    damage_database(cluster, leader, record, record.upper())
    cluster.start("c")
    cluster.assert_acknowledged_records("c")
    assert "the disk is damaged" in cluster.read_output(leader)
    assert "the disk is damaged" not in cluster.read_output("c").replace("refused: the disk is damaged", "")
    cluster.kill(*"abc")
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()


@pytest.mark.parametrize("role", ["leader", pytest.param("follower", marks=pytest.mark.slow)])
@pytest.mark.slow
def test_voter_of_a_fenced_pair_that_skips_writes_is_not_confirmed_by_its_own_copy(create_cluster, role):
    cluster = create_cluster(3, fence_delay_s=1.0)
    take_raft_snapshot(cluster, "a")
    fence_member(cluster, "c")
    damaged, intact = sorted("ab", key=lambda name: (name == cluster.wait_for_leader()) != (role == "leader"))
    path = get_database_path(cluster, damaged)
    while True:
        cluster.append(damaged, 20)
        cluster.kill(intact, damaged)
        index = max(map(int.from_bytes, re.findall(rb"(?s)consistent_index(\0{4}.{4})", path.read_bytes())))
        if index + 15 < (commit_index := cluster.read_state(damaged).commit_index):
            break
        cluster.start("a", "b")  # etcd had just committed its database, and has too few writes to replay.
    damage_database(cluster, damaged, *(b"consistent_index" + value.to_bytes(8) for value in (index, commit_index - 5)))
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()
    assert "the database differs from the writes in its WAL" in cluster.read_output(damaged)


@pytest.mark.slow
def test_damaged_removal_key_is_found_before_the_member_serves(create_cluster):
    cluster = create_cluster(3, fence_delay_s=1.0)
    fence_member(cluster, "c")
    cluster.settings["fence_delay_s"] = 3600.0
    cluster.kill("a", "b")
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()
    path = get_database_path(cluster, "b")
    wait_until(lambda: store.REMOVAL_KEY in path.read_bytes())
    cluster.append("b")
    cluster.kill("b")
    member_id = cluster.read_state("b").member_id
    damage_database(cluster, "b", store.REMOVAL_KEY, b"0/removal")
    cluster.start("b")
    cluster.assert_acknowledged_records()
    assert cluster.read_state("b").member_id != member_id


@pytest.mark.slow
def test_scrub_replaces_a_running_member_with_a_damaged_entry(create_cluster):
    cluster = create_cluster(3)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    damage_database(cluster, "b", record, record.upper())
    wait_until(lambda: "joining as a new member" in cluster.read_output("b"), cluster.describe)
    cluster.assert_acknowledged_records()


def test_old_disk_does_not_repeat_a_forced_start(create_cluster):
    cluster = create_cluster(3)
    cluster.kill(*"abc")
    initialize_data_directory(cluster.get_configuration("a"), msgspec.json.encode([]), epoch=2, force=True)
    cluster.acknowledged, restore_disk = {}, cluster.save_disk("a")
    cluster.start("a", "b")
    cluster.append("b", 3)
    cluster.kill("a", "b")
    restore_disk()
    cluster.start("a", "c")
    cluster.wait_for_detail("c", "can begin only on a, b")
    cluster.assert_unavailable("a")
    cluster.start("b")
    cluster.assert_acknowledged_records()


@pytest.mark.slow
def test_damaged_leader_keeps_only_its_vote_until_an_absent_member_returns(create_cluster):
    cluster = create_cluster(3)
    with pause_replica(cluster, "c"):
        cluster.append("a")
        leader = cluster.wait_for_leader()
        (intact,) = {"a", "b"} - {leader}
        record = cluster.acknowledged[max(cluster.acknowledged)].encode()
        damage_database(cluster, leader, record, record.upper())
        wait_until(lambda: "an entry fails its checksum" in cluster.read_output(leader), cluster.describe)
        retry_until(lambda: cluster.call(intact, "get_status")["is_leader"], cluster.describe)
        cluster.append(intact, 3)
    wait_until(lambda: "joining as a new member" in cluster.read_output(leader), cluster.describe)
    cluster.assert_acknowledged_records()


@pytest.mark.parametrize("file_name", ["identity", "identity.copy"])
def test_lost_identity_file_on_every_disk_loses_no_log(create_cluster, file_name):
    cluster = create_cluster(3)
    cluster.kill(*"abc")
    contents = [(cluster.directory / name / "identity").read_bytes() for name in "abc"]
    (cluster.directory / "a" / file_name).unlink(missing_ok=True)
    for name in "bc":
        (cluster.directory / name / file_name).write_bytes(contents[1].replace(b'"epoch":1', b'"epoch":3'))
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()
    assert not list(cluster.directory.glob("*/superseded-*"))
    assert [(cluster.directory / name / file_name).read_bytes() for name in "abc"] == contents


def test_forced_start_reads_the_replaced_log_if_its_copy_is_shorter(create_cluster):
    cluster = create_cluster(3)
    cluster.kill("c")
    cluster.append("a", 5)
    cluster.kill("a", "b")
    longest = max("ab", key=lambda name: cluster.read_state(name).last_entry)
    (cluster.directory / longest / "etcd").rename(cluster.directory / "c/etcd.replaced")
    _, *entries = asyncio.run(read_log_offline(cluster.get_configuration("c")))
    assert cluster.acknowledged.items() <= {entry.position: entry.record.decode() for entry in entries}.items()


def test_copy_of_another_disk_never_starts_under_the_id_of_its_source(create_cluster):
    cluster = create_cluster(3)
    cluster.kill("c")
    cluster.append("a", 5)
    cluster.kill("a", "b")
    cluster.wipe_disk("b")
    subprocess.run(["cp", "--archive", "--sparse=always", cluster.directory / "a", cluster.directory / "b"], check=True)
    cluster.start(*"abc")
    cluster.assert_acknowledged_records()
    assert len({cluster.read_state(name).member_id for name in "abc"}) == 3
    assert not re.search(r"starting (a, b|b, .|c, b)\n", "".join(map(cluster.read_output, "abc")))


def commit_more_than_etcd_retains(cluster, name):
    """A member that missed these writes receives the leader's database."""

    async def write_barriers(client):
        for _ in range(MAX_INFLIGHT_MESSAGE_COUNT):  # A paused member still finds these in its socket.
            await write_barrier(client)
        for _ in range(MAX_RETAINED_WRITE_COUNT // 100 + 1):
            await asyncio.gather(*(write_barrier(client) for _ in range(100)))

    async def write_barrier(client):
        while True:
            with contextlib.suppress(LogUnavailableError):
                return await store.write_barrier(client, "@test")

    cluster.run_etcd_client(name, write_barriers)


@contextlib.contextmanager
def pause_replica(cluster, name):
    processes = [cluster.processes[name], *cluster.get_etcd_processes(name)]
    for process in processes:
        process.suspend()
    yield
    for process in processes:
        process.resume()


def test_running_member_that_receives_the_database_is_not_damaged(create_cluster):
    cluster = create_cluster(3)
    cluster.append("c", 3)  # etcd repeats only the events that followed the watch's catch-up.
    cluster.assert_acknowledged_records()
    with pause_replica(cluster, "c"):
        cluster.append("a", 3)
        commit_more_than_etcd_retains(cluster, "a")
    cluster.assert_acknowledged_records()
    assert "damaged" not in cluster.read_output("c")


@pytest.mark.slow
def test_damage_that_etcd_has_copied_is_repaired_while_a_quorum_remains(create_cluster):
    cluster = create_cluster(3)
    with pause_replica(cluster, "c"):
        cluster.append("a", 3)
        record = cluster.acknowledged[max(cluster.acknowledged)].encode()
        commit_more_than_etcd_retains(cluster, "a")
        leader = cluster.wait_for_leader()
        damage_database(cluster, leader, record, record.upper())
    wait_until(lambda: "joining as a new member" in cluster.read_output(leader), cluster.describe)
    cluster.assert_acknowledged_records()
    assert not any("voters with a log are required" in cluster.read_output(name) for name in "abc")


def assert_intact_copy(cluster, name, damaged_content):
    """Wait until `name` has caught up. Its database must never have had `damaged_content`."""

    def read_current_database():
        with contextlib.suppress(FileNotFoundError):
            content = get_database_path(cluster, name).read_bytes()
            return content if cluster.acknowledged[max(cluster.acknowledged)].encode() in content else None

    def has_reported_damage():
        return f"{name}: the disk is damaged" in cluster.read_output(name)

    content = wait_until(lambda: has_reported_damage() or read_current_database(), cluster.describe)
    is_damaged = has_reported_damage() or damaged_content in content
    assert not is_damaged, cluster.describe()


@pytest.mark.slow
def test_damage_after_the_leaders_last_scrub_is_copied_but_detected_and_loses_no_record(create_cluster, monkeypatch):
    """etcd has no hook before it sends its database."""
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "3600")  # No periodic scrub runs between the damage and the transfer.
    cluster = create_cluster(3, has_stable_leader=True)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    with pause_replica(cluster, "c"):
        cluster.append("a")
        damage_database(cluster, cluster.wait_for_leader(), record, record.upper())
        commit_more_than_etcd_retains(cluster, "a")
        cluster.append("a")
    wait_until(lambda: "c: the disk is damaged" in cluster.read_output("c"), cluster.describe)
    cluster.append("a")
    cluster.assert_acknowledged_records()


@pytest.mark.slow
def test_damaged_key_name_is_not_copied(create_cluster, monkeypatch):
    monkeypatch.setenv("TEST_SCRUB_INTERVAL_S", "1")
    cluster = create_cluster(3)
    with pause_replica(cluster, "c"):
        cluster.append("a")
        (follower,) = {"a", "b"} - {leader := cluster.wait_for_leader()}
        path = get_database_path(cluster, leader)
        key = wait_until(lambda: re.search(rb"1/chunk/\d{20}/[0-9a-f]{16}/0", path.read_bytes()))[0]
        damage_database(cluster, leader, key, key.upper())
        retry_until(lambda: cluster.call(follower, "get_status")["is_leader"], cluster.describe)  # After a scrub.
        commit_more_than_etcd_retains(cluster, "a")
        cluster.append("a")
    assert_intact_copy(cluster, "c", key.upper())


@pytest.mark.slow
def test_lagging_member_joins_although_the_only_follower_is_damaged(create_cluster):
    cluster = create_cluster(3)
    record = cluster.acknowledged[max(cluster.acknowledged)].encode()
    cluster.kill("c")
    take_raft_snapshot(cluster, "a")
    (follower,) = {"a", "b"} - {cluster.wait_for_leader()}
    damage_database(cluster, follower, record, record.upper())
    cluster.start("c")
    wait_until(lambda: "joining as a new member" in cluster.read_output(follower), cluster.describe)
    cluster.assert_acknowledged_records()
