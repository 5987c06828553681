"""Faults of replicas: their processes, disks, network and clocks."""

import contextlib
import functools
import http.client
import itertools
import os
import re
import signal
import time
from pathlib import Path

from fedbandit.client.http.transport import create_tls_context
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import VIEW_PATH, ViewRequest
from fedbandit.protocol.view import KnownSections
from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.etcd.wal import get_database_path, read_raft_state
from fedbandit.server.https import raise_file_limit
from fedbandit.server.overload import MAX_CORE_QUEUE_LENGTH
from tests.faults import events
from tests.faults.cluster import Part
from tests.faults.fault import Fault, Requirement, define_fault, enter_all
from tests.faults.schedule import RECOVERY_TIMEOUT_S
from tests.faults.syscalls import DATABASE_WRITE_CALLS, SYNC_CALLS, inject_into_syscalls
from tests.faults.waiting import wait_until

REPLICA_FAULTS: list[Fault] = []
CLOCK_JUMPS_S = (-3e7, -86_400, -60, 60, 86_400, 3e7)
DIVERGENCE_S = 2.0
ELECTION_TIMEOUT_S = 8.0
PROCESS_START_TIMEOUT_S = 20.0
OVERLOAD_TIMEOUT_S = 2.0
FENCE_TIMEOUT_S = 30.0
HANG_DURATION_RANGE_S = (5, 25)
DAMAGED_PAIR_BYTES = 40

define_replica_fault = functools.partial(define_fault, REPLICA_FAULTS, Requirement.REPLICAS)
define_disk_loss = define_replica_fault(Requirement.PEERS, exclusion_group="disk loss")
define_partition = define_replica_fault(Requirement.PEERS, Requirement.NAMESPACES)


def _shuffle_replicas(system, random_source):
    """Return the replicas in random order. The leader comes first at least half of the time."""
    replicas = random_source.sample(system.cluster.replicas, len(system.cluster.replicas))
    if random_source.random() < 0.5:
        replicas.sort(key=lambda replica: not replica.is_leader)
    return replicas


def _choose_replica(system, random_source):
    return _shuffle_replicas(system, random_source)[0]


def _wait_for_progress(system, is_done, timeout_s: float, requirement: str) -> bool:
    """Unless `requirement` is empty or the round has another fault of the replicas, a timeout is a violation."""
    is_required = requirement and not any(Requirement.REPLICAS in each.requirements for each in system.active_faults)
    has_progressed = wait_until(is_done, RECOVERY_TIMEOUT_S if is_required else timeout_s)
    if is_required and not has_progressed:
        system.writer.write(events.ProgressMissed(time.time(), f"expected {requirement} within {RECOVERY_TIMEOUT_S} s"))
    return has_progressed


def _wait_until_serving(system, replica, requirement: str = "") -> bool:
    start_s, url = time.time(), replica.config.url
    return _wait_for_progress(
        system, lambda: url not in system.probes.find_silent_urls(start_s), ELECTION_TIMEOUT_S, requirement
    )


@define_replica_fault()
def kill_replica(system, random_source):
    replica = _choose_replica(system, random_source)
    with replica.stop():
        yield str(replica)


@define_replica_fault()
def terminate_replica(system, random_source):
    replica = _choose_replica(system, random_source)
    replica.send_signal(Part.CORE, signal.SIGTERM)
    yield str(replica)


@define_replica_fault(Requirement.PEERS)
def kill_several_replicas(system, random_source):
    replicas = _shuffle_replicas(system, random_source)
    replicas = replicas[: random_source.randint(2, len(replicas) - 1)]
    with enter_all(replica.stop() for replica in replicas):
        yield ", ".join(map(str, replicas))


@define_replica_fault()
def restart_all_replicas(system, random_source):
    with enter_all(replica.stop() for replica in _shuffle_replicas(system, random_source)):
        yield ""


def _define_part_faults(part: Part, *requirements: Requirement) -> None:
    def kill_part(system, random_source):
        replica = _choose_replica(system, random_source)
        replica.send_signal(part, signal.SIGKILL)
        yield str(replica)

    def pause_part(system, random_source):
        replica = _choose_replica(system, random_source)
        with replica.pause(part):
            yield str(replica)

    for generator in (kill_part, pause_part):
        generator.__name__ = generator.__name__.replace("part", part.name.lower())
        define_replica_fault(*requirements)(generator)


_define_part_faults(Part.CORE)
_define_part_faults(Part.WORKERS)
_define_part_faults(Part.ETCD, Requirement.PEERS)


@define_replica_fault(Requirement.PEERS)
def crash_etcd_repeatedly(system, random_source):
    """Unlike SIGKILL, SIGABRT gives the exit code of a panic, which counts as a failure of the member."""
    replica = _choose_replica(system, random_source)
    for _ in range(crash_count := random_source.randint(1, 3)):
        wait_until(lambda: bool(replica.send_signal(Part.ETCD, signal.SIGABRT)), ELECTION_TIMEOUT_S)
        time.sleep(random_source.uniform(0.3, 2))
    yield f"{replica}, {crash_count} times"


@define_replica_fault()
def hang_one_process(system, random_source):
    """Pause the core or a single child for longer than the timeouts that replace it."""
    replica = _choose_replica(system, random_source)
    pids = replica.get_pids(random_source.choice([Part.CORE, Part.WORKERS]))
    with contextlib.suppress(ProcessLookupError):
        for pid in random_source.sample(pids, min(1, len(pids))):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(random_source.uniform(*HANG_DURATION_RANGE_S))
            os.kill(pid, signal.SIGCONT)
    yield str(replica)


@define_replica_fault()
def pause_replica(system, random_source):
    replica = _choose_replica(system, random_source)
    with replica.pause(Part.ALL):
        yield str(replica)


@define_replica_fault()
def overload_core(system, random_source):
    """Queue requests for a paused core until its workers drop new connections, and then let the core answer them."""
    replica, body = _choose_replica(system, random_source), encode_message(ViewRequest("unknown", KnownSections()))
    context = create_tls_context(Path(replica.config.replication.ca_path).read_text())
    address, request_count = (replica.config.host, replica.config.port), 0
    raise_file_limit()
    with contextlib.ExitStack() as connections:
        with replica.pause(Part.CORE), contextlib.suppress(OSError):
            while request_count < 1.25 * MAX_CORE_QUEUE_LENGTH:
                connection = http.client.HTTPSConnection(*address, timeout=OVERLOAD_TIMEOUT_S, context=context)
                connections.callback(connection.close)
                connection.request("POST", VIEW_PATH, body, {"authorization": f"Bearer token-{request_count}"})
                request_count += 1
        yield f"{replica} with {request_count} requests"


@define_disk_loss
def roll_back_disk(system, random_source):
    """Restore a disk from before the first start, an early one that may hold a removed member's ID, or a recent one."""
    replica = _choose_replica(system, random_source)
    replica.back_up_disk()
    backup_index = random_source.choice([0, 1, -1, -1])
    yield f"{replica} to backup {backup_index}"
    with replica.stop():
        replica.restore_disk(backup_index)


@define_disk_loss
def start_majority_without_newest_log(system, random_source):
    """Commit on a bare majority, roll one of it back, and start that one with the minority that missed the commits."""
    replicas = _shuffle_replicas(system, random_source)
    minority_size = len(replicas) // 2
    rolled_back, lagging, current = replicas[0], replicas[1 : 1 + minority_size], replicas[1 + minority_size :]
    with contextlib.ExitStack() as current_stack:
        with enter_all(replica.stop() for replica in lagging):
            rolled_back.back_up_disk()
            _wait_until_serving(system, rolled_back)
            time.sleep(DIVERGENCE_S)
            current_stack.enter_context(enter_all(replica.stop() for replica in current))
            with rolled_back.stop():
                rolled_back.restore_disk(-1)
        urls = [replica.config.url for replica in (rolled_back, *lagging)]
        wait_until(lambda: all("ready" in system.probes.read_readiness(url) for url in urls), PROCESS_START_TIMEOUT_S)
        _wait_until_serving(system, rolled_back)  # Only a replica that starts without the gate does.
        yield f"{rolled_back} rolled back, {', '.join(map(str, lagging))} lagging"


@define_disk_loss
def wipe_disk(system, random_source):
    replica = _choose_replica(system, random_source)
    with replica.stop():
        replica.wipe_disk()
    yield str(replica)


@define_disk_loss
def interrupt_replacement(system, random_source):
    """Kill the wiped replica again, alone or with all others, at a random step of its replacement."""
    replicas = _shuffle_replicas(system, random_source)
    with replicas[0].stop():
        replicas[0].wipe_disk()
    time.sleep(delay_s := random_source.uniform(0.5, 6))
    killed = random_source.choice([replicas[:1], replicas])
    with enter_all(replica.stop() for replica in killed):
        yield f"{replicas[0]} wiped, {len(killed)} killed after {delay_s:.1f} s"


def _is_fenced_pair(replicas) -> bool:
    with contextlib.suppress(OSError, DamagedDataError):
        states = [read_raft_state(replica.data_directory / "etcd") for replica in replicas]
        return all(state and len(state.previous_voter_ids | state.latest_voter_ids) == 2 for state in states)
    return False


@define_disk_loss
def restart_second_replica(system, random_source):
    """Keep one replica down until it is fenced, and restart another. With a good disk, those two serve again."""
    absent, second, *others = random_source.sample(system.cluster.replicas, len(system.cluster.replicas))
    is_paused, disk = random_source.random() < 0.5, random_source.choice(["intact", "intact", "old", "early", "empty"])
    with absent.pause(Part.ALL) if is_paused else absent.stop():
        is_fenced = len(others) == 1 and _wait_for_progress(
            system, lambda: _is_fenced_pair([second, *others]), FENCE_TIMEOUT_S, f"a fence of {absent}"
        )
        second.back_up_disk()
        time.sleep(DIVERGENCE_S)
        with second.stop():
            if disk == "empty":
                second.wipe_disk()
            elif disk != "intact":
                second.restore_disk(-1 if disk == "old" else 0)
        must_serve = disk == "intact" and (is_fenced or len(others) > 1)
        requirement = f"{second} to serve without {absent}" * must_serve
        result = "serves" if _wait_until_serving(system, second, requirement) else "does not serve"
        absence = f"{'paused' if is_paused else 'stopped'}{', fenced' * is_fenced}"
        yield f"{absent} {absence}; {second} with {disk} disk {result}"


def _flip_bytes(path, random_source) -> None:
    data = path.read_bytes().rstrip(b"\0")  # The write-ahead log is preallocated with zeros.
    with open(path, "r+b") as file:
        for offset in random_source.sample(range(len(data)), min(len(data), random_source.choice([1, 10, 300]))):
            os.pwrite(file.fileno(), bytes([data[offset] ^ random_source.randrange(1, 256)]), offset)


def _truncate_file(path, random_source) -> None:
    os.truncate(path, int(len(path.read_bytes().rstrip(b"\0")) * random_source.random()))


def _delete_file(path, _) -> None:
    path.unlink()


@define_disk_loss
def corrupt_disk(system, random_source):
    replica = _choose_replica(system, random_source)
    damage_file = random_source.choice([_flip_bytes, _flip_bytes, _truncate_file, _delete_file])
    pattern = random_source.choice(["*.wal", "db", "db", "*"])
    with replica.stop():
        paths = sorted(path for path in replica.data_directory.rglob(pattern) if path.is_file())
        for path in (damaged_paths := random_source.sample(paths, min(1, len(paths)))):
            damage_file(path, random_source)
    yield f"{replica}: {damage_file.__name__.strip('_')} {[path.name for path in damaged_paths]}"


@define_disk_loss
def flip_bit_on_running_leader(system, random_source):
    """Damage a key, its revisions or its value. A follower is then wiped and copies the log, or all restart."""
    leader, follower, *_ = sorted(_shuffle_replicas(system, random_source), key=lambda replica: not replica.is_leader)
    offsets = []
    with contextlib.suppress(FileNotFoundError), get_database_path(leader.data_directory / "etcd").open("r+b") as file:
        content, key = file.read(), random_source.choice([b"1/entry", b"1/chunk/", b"1/manifest", b"1/barrier/"])
        starts = [match.start() for match in re.finditer(key, content[:-DAMAGED_PAIR_BYTES])]
        for start in random_source.sample(starts, min(1, len(starts))):
            offsets.append(offset := start + random_source.randrange(DAMAGED_PAIR_BYTES))
            os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << random_source.randrange(8)]), offset)
    is_copied = random_source.random() < 0.5
    with enter_all(replica.stop() for replica in ([follower] if is_copied else system.cluster.replicas)):
        if is_copied:
            follower.wipe_disk()
    yield f"{leader}: {key.decode()} at {offsets}, {f'{follower} wiped' if is_copied else 'all restarted'}"


@define_replica_fault(Requirement.STRACE, exclusion_group="strace")
def slow_down_disk(system, random_source):
    replica, delay_ms = _choose_replica(system, random_source), random_source.choice([50, 400, 2_000])
    with inject_into_syscalls(replica.get_pids(Part.ALL), SYNC_CALLS, f"delay_enter={delay_ms}ms"):
        yield f"{replica}: {delay_ms} ms per fsync"


@define_replica_fault(Requirement.STRACE, exclusion_group="strace")
def restart_beside_slow_disk(system, random_source):
    replicas, delay_ms = _shuffle_replicas(system, random_source), random_source.choice([700, 1_500, 3_000])
    with inject_into_syscalls(replicas[-1].get_pids(Part.ALL), SYNC_CALLS, f"delay_enter={delay_ms}ms"):
        time.sleep(DIVERGENCE_S)
        replicas[0].send_signal(Part.CORE, signal.SIGTERM)
        yield f"{replicas[0]} restarted; {replicas[-1]}: {delay_ms} ms per fsync"


@define_replica_fault(Requirement.STRACE, exclusion_group="strace")
def slow_down_all_disks(system, random_source):
    pids = [pid for replica in system.cluster.replicas for pid in replica.get_pids(Part.ALL)]
    with inject_into_syscalls(pids, SYNC_CALLS, "delay_enter=600ms"):
        yield ""


@define_replica_fault(Requirement.STRACE, exclusion_group="strace")
def fail_disk_writes(system, random_source):
    replica, error = _choose_replica(system, random_source), random_source.choice(["ENOSPC", "EIO"])
    with inject_into_syscalls(replica.get_pids(Part.ALL), DATABASE_WRITE_CALLS, f"error={error}"):
        yield f"{replica}: {error}"


@define_replica_fault(Requirement.NAMESPACES, exclusion_group="disk loss")
def fill_disk(system, random_source):
    """Fill the file system. Preallocated files hide that from a running replica, so half of the time it restarts."""
    replica, is_restarted = _choose_replica(system, random_source), random_source.random() < 0.5
    with contextlib.ExitStack() as stack:
        with replica.stop() if is_restarted else contextlib.nullcontext():
            stack.enter_context(replica.fill_disk())
        yield f"{replica}{', restarted' * is_restarted}"


def _cut_links(system, side, other_side):
    pairs = [(a.index, b.index) for a, b in itertools.product(side, other_side)]
    return enter_all(system.cluster.network.drop_packets(*link) for pair in pairs for link in (pair, pair[::-1]))


@define_partition
def partition_minority(system, random_source):
    """Stores still reach both sides."""
    replicas = _shuffle_replicas(system, random_source)
    size = random_source.randint(1, len(replicas) // 2)
    with _cut_links(system, replicas[:size], replicas[size:]):
        yield ", ".join(map(str, replicas[:size]))


@define_partition
def partition_all_replicas(system, random_source):
    pairs = itertools.combinations(system.cluster.replicas, 2)
    with enter_all(_cut_links(system, [a], [b]) for a, b in pairs):
        yield ""


@define_partition
def partition_one_way(system, random_source):
    replica, *others = _shuffle_replicas(system, random_source)
    network = system.cluster.network
    drop = random_source.choice([network.drop_packets, network.drop_connections])
    direction = random_source.choice([1, -1])
    with enter_all(drop(*(replica.index, other.index)[::direction]) for other in others):
        yield f"{drop.__name__} {'from' if direction == 1 else 'to'} {replica}"


@define_partition
def partition_partially(system, random_source):
    """Split the replicas into two sides, except for one that still reaches both."""
    *replicas, bridge = _shuffle_replicas(system, random_source)
    size = random_source.randint(1, len(replicas) // 2)
    with _cut_links(system, replicas[:size], replicas[size:]):
        yield f"{', '.join(map(str, replicas[:size]))}, bridged by {bridge}"


@define_replica_fault(Requirement.NAMESPACES)
def partition_from_clients(system, random_source):
    replica = _choose_replica(system, random_source)
    with system.cluster.network.drop_packets_to_clients(replica.index):
        yield str(replica)


@define_replica_fault(Requirement.PEERS, exclusion_group="replica clock")
def jump_replica_clock(system, random_source):
    replica, offset_s = _choose_replica(system, random_source), random_source.choice(CLOCK_JUMPS_S)
    with replica.shift_clock(offset_s):
        yield f"{replica} by {offset_s:+.0f} s"


@define_replica_fault(Requirement.PEERS, exclusion_group="replica clock")
def restart_all_with_wrong_clock(system, random_source):
    replicas, offset_s = _shuffle_replicas(system, random_source), random_source.choice([-60, 60]) * 86_400
    with replicas[0].shift_clock(offset_s):
        with enter_all(replica.stop() for replica in replicas):
            pass
        _wait_until_serving(system, replicas[0], f"{replicas[0]} to serve with its clock off by {offset_s:+} s")
        yield f"{replicas[0]} by {offset_s:+} s"


@define_partition
def cut_power_silently(system, random_source):
    """No peer or store receives a reset."""
    replica, *others = _shuffle_replicas(system, random_source)
    with (
        _cut_links(system, [replica], others),
        system.cluster.network.drop_packets_to_clients(replica.index),
        replica.stop(),
    ):
        yield str(replica)
