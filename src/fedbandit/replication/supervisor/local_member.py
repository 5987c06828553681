"""This replica's etcd member: its disk, its process and whether it may serve. It executes, and never plans.

Invariant: the member starts only with the `start_token` under which the permission to start was obtained.
"""

import asyncio
import logging
import math
import secrets
import shutil
import socket
import ssl
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import ParamSpec, TypeVar

from msgspec.structs import replace

from fedbandit.protocol.errors import ConfigurationError
from fedbandit.replication.certificates import read_validity
from fedbandit.replication.checksums import DamagedDataError
from fedbandit.replication.configuration import ReplicationConfiguration, find_etcd
from fedbandit.replication.data_directory import BootstrapMarker, DataDirectory, Identity
from fedbandit.replication.etcd import log_image, wal
from fedbandit.replication.etcd.client import BUSY_POLL_INTERVAL_S, EtcdClient
from fedbandit.replication.etcd.http_api import EtcdMember, PeerPort
from fedbandit.replication.etcd.offline import read_etcd_directory
from fedbandit.replication.etcd.process import (
    EtcdProcess,
    build_member_settings,
    compute_founder_id,
    get_cluster_token,
    get_peer_listen_address,
)
from fedbandit.replication.etcd.versions import EtcdVersion, read_etcd_version, validate_upgrade
from fedbandit.replication.etcd.wal import RaftState, advance_hard_state, list_wal_files, read_raft_state
from fedbandit.replication.log import LogUnavailableError
from fedbandit.replication.supervisor.control import create_tls_context
from fedbandit.replication.supervisor.messages import Report

logger = logging.getLogger(__name__)

# etcd preallocates the current and the next WAL file, at 64 MB each.
MIN_FREE_BYTES = 140_000_000
MAX_FAILURE_COUNT = 2
# A failure may have another cause than the disk, so a disk that could not be replaced is tried again.
FAILURE_MEMORY_S = 60.0
SLOW_SYNC_S = 0.25
MAX_ENTRY_BATCH_BYTES = 2_000_000
HUNG_DISK_TIMEOUT_FACTOR = 4
"""Times `request_timeout_s`. By then, every request that waits for the operation has timed out."""

P = ParamSpec("P")
T = TypeVar("T")


class LocalMember:
    def __init__(self, configuration: ReplicationConfiguration, directory: DataDirectory) -> None:
        self.configuration = configuration
        self.directory = directory
        self._executable = find_etcd(configuration.etcd_path)
        identity = directory.read_identity(configuration.cluster_id)
        self.epoch = identity.epoch if identity else 0
        self.client: EtcdClient | None = None
        self.start_token = secrets.token_hex(8)
        self.tls = create_tls_context(configuration, ssl.PROTOCOL_TLS_CLIENT)
        self.suspected_leader_id = 0
        self.has_served = False
        self.failure_count = 0
        self.cold_start_count = 0
        self.voter_count = 0
        self.is_coordinating = False
        self._has_slow_disk = False
        self.last_progress_s = time.monotonic()
        """When the member last started, worked, or had no leader to follow."""
        self.last_failure = ""
        self.deferred_damage = ""
        """Why the running member must be replaced once the quorum can spare it, unless a snapshot repairs it."""
        self.needs_snapshot = False
        self._is_damaged = False
        self._has_foreign_log = False
        """Whether the disk is a copy of another replica's. Its log counts, but two members must not share an ID."""
        self._last_failure_s = 0.0
        self._process: EtcdProcess | None = None
        self._is_verified = False
        self._must_stop = False
        self._is_closed = False
        self._raft_state: RaftState | None = None
        self._start_state: RaftState | None = None
        """Of the running member, when it started. None if it joined."""
        self._marker: BootstrapMarker | None = None
        self._replaced_entry: tuple[int, int] | None = None
        self._wal_signature: object = None
        self._verified_wal_signature: object = None
        self._host_problem = "the data directory has not been read yet"
        self._disk_deadline_s = math.inf
        """From this time on, the disk operation in progress counts as hung."""
        self._listen_ip = ""
        self._etcd_version = EtcdVersion(0, 0)
        self._version_errors: dict[EtcdVersion, str] = {}
        self._log_image = bytearray()
        """The image that a cold start is reading or writing."""
        self._lock = asyncio.Lock()
        self._verification_lock = asyncio.Lock()
        self._changed = asyncio.Event()

    @property
    def is_verified(self) -> bool:
        return self._is_verified

    @property
    def is_available(self) -> bool:
        return self._is_verified and self.client is not None and self.client.leader_id != 0

    def get_report(self, reachable_names: frozenset[str]) -> Report:
        client = self.client
        has_leader = client is not None and client.leader_id not in (0, self.suspected_leader_id)
        return Report(
            name=self.configuration.name,
            epoch=self.epoch,
            member_names=frozenset(member.name for member in self.configuration.members),
            reachable_names=reachable_names,
            start_token=self.start_token,
            is_running=client is not None,
            voter_id=client.member_id if client and has_leader and not client.is_learner else 0,
            is_leader=client is not None and client.is_leader,
            term=client.term if client else 0,
            applied_index=client.applied_index if client else 0,
            raft_state=None if client else self._raft_state,
            replaced_entry=None if client else self._replaced_entry,
            is_failing=self.failure_count >= MAX_FAILURE_COUNT,
            is_damaged=self._is_damaged or self._has_foreign_log or bool(self.deferred_damage),
            has_foreign_log=self._has_foreign_log,
            has_slow_disk=self._has_slow_disk,
            is_coordinating=self.is_coordinating,
            cold_start_count=self.cold_start_count,
            marker=None if client else self._marker,
            host_problem=self._get_host_problem(),
        )

    def get_leader_client(self) -> EtcdClient:
        if self.client is None or not self.client.is_leader:
            raise LogUnavailableError("it is not the leader")
        return self.client

    def get_follower_client(self) -> EtcdClient:
        if self.client is None or not self.client.leader_id:
            raise LogUnavailableError("it knows no leader")
        return self.client

    async def wait_for_members(self) -> list[EtcdMember]:
        """Wait until etcd has replayed the committed membership changes in the log with which it started."""
        process, state = self._process, self._start_state
        with suppress(TimeoutError):
            async with asyncio.timeout(self.configuration.request_timeout_s):
                while process and process.get_exit_code() is None:
                    with suppress(LogUnavailableError):
                        members = await self._get_peer_port().read_members()
                        voter_ids = {member.id for member in members if not member.is_learner}
                        if state is None or voter_ids == state.committed_voter_ids:
                            return members
                    await asyncio.sleep(BUSY_POLL_INTERVAL_S)
        raise LogUnavailableError("its etcd member has not applied the membership in its log")

    async def start_first_campaign(self, term: int) -> None:
        client, state = self.client, self._start_state
        if client and state:
            await self.wait_for_members()
            await self.start_campaign(client, state.member_id, term)

    async def start_campaign(self, client: EtcdClient, member_id: int, term: int) -> None:
        """The lock keeps the request from reaching a later process, which may still replay its log."""
        with suppress(TimeoutError):
            async with asyncio.timeout(self.configuration.probe_timeout_s), self._lock:
                if client is self.client:
                    await self._get_peer_port().start_campaign(member_id, term)

    async def wait_for_change(self) -> None:
        self._changed.clear()
        await self._changed.wait()

    def notify_change(self) -> None:
        self._changed.set()

    async def mark_verified(self, client: EtcdClient) -> None:
        async with self._lock:
            if client is self.client and not self._must_stop:
                await asyncio.to_thread(self._write_identity, self.epoch, self.configuration.name)
                await asyncio.to_thread(self.directory.write_etcd_version, self._etcd_version)
                await asyncio.to_thread(self.directory.remove_replaced_log)
        if client is self.client and not self._must_stop:
            self._is_verified = self.has_served = True
            self.cold_start_count = 0
            self.notify_change()

    def record_failure(self, client: EtcdClient, cause: str, *, is_damage: bool) -> None:
        """Stop serving from the process behind `client`. Damage, or repeated failure, leads to a replacement."""
        if client is self.client and not self._must_stop:
            self._count_failure(cause, is_damage=is_damage)
            self._is_verified, self._must_stop = False, True

    def defer_damage(self, client: EtcdClient, cause: str) -> None:
        """Record a failed checksum. Only a member that has not served from this database stops at once."""
        if client is self.client and self._is_verified:
            logger.warning("%s: %s. It serves until it is repaired or replaced", self.configuration.name, cause)
            self.deferred_damage = cause
        else:
            self.record_failure(client, cause, is_damage=True)

    async def refresh(self) -> None:
        """Notice an exited or failed process, and read the disk of a stopped member."""
        async with self._lock:
            if self.client:
                self.client.check_monitor()
            if self._process and self.client and (exit_code := self._process.get_exit_code()) is not None:
                cause = f"etcd exited with code {exit_code}: {self._process.last_error}"
                if self._process.version_error:
                    self._version_errors[self._etcd_version] = self._process.version_error
                elif (exit_code > 0 or not self._is_verified) and not self._check_free_space():
                    self.record_failure(self.client, cause, is_damage=False)
                else:
                    logger.warning("%s: %s", self.configuration.name, cause)
                self._must_stop = True
            if self._must_stop:
                await self._stop_process()
            if self._process is None:
                await self._access_disk(self._inspect_host)
            if (
                self._process is None or self.is_available
            ) and time.monotonic() > self._last_failure_s + FAILURE_MEMORY_S:
                self.failure_count, self._is_damaged = 0, False

    async def stop(self) -> None:
        async with self._lock:
            await self._stop_process()

    async def close(self) -> None:
        """Stop permanently, even if a request to start is still being handled."""
        self._is_closed = True
        await self.stop()

    async def raise_term(self, start_token: str, term: int) -> None:
        async with self._lock:
            await self._require_token(start_token)
            if self._raft_state and not self._marker:
                await self._access_disk(advance_hard_state, self.directory.etcd_directory, term=term)
                self._raft_state = replace(self._raft_state, term=max(term, self._raft_state.term))
                self._wal_signature = self._get_wal_signature()

    async def read_entries(self, start_token: str, after_index: int) -> wal.EntryBatch:
        async with self._lock:
            state, directory = await self._require_log(start_token), self.directory.etcd_directory
            return await self._access_disk(wal.read_entry_batch, directory, state, after_index, MAX_ENTRY_BATCH_BYTES)

    async def append_entries(self, start_token: str, batch: wal.EntryBatch) -> None:
        async with self._lock:
            state = await self._require_log(start_token)
            await self._access_disk(wal.append_entry_batch, self.directory.etcd_directory, state, batch)
            self._raft_state = await self._access_disk(read_raft_state, self.directory.etcd_directory)
            self._wal_signature = self._get_wal_signature()

    async def read_log_image(self, start_token: str, offset: int) -> bytes:
        async with self._lock:
            state, directory = await self._require_log(start_token), self.directory.etcd_directory
            if offset == 0:
                self._log_image[:] = await self._access_disk(log_image.read_log_image, directory, state)
            return bytes(self._log_image[offset : offset + MAX_ENTRY_BATCH_BYTES])

    async def write_log_image(self, start_token: str, offset: int, content: bytes) -> None:
        async with self._lock:
            state = await self._require_log(start_token)
            self._log_image[offset:] = content
            if not content:
                await self._access_disk(self._install_log_image, state)

    async def verify_stopped_log(self, start_token: str) -> None:
        """The result is remembered, because a large log takes longer than one request may.

        etcd can hang on a damaged database. So this blocks no other request, and counts as a failed start meanwhile.
        """
        async with self._lock:
            await self._require_log(start_token)
            signature, path = self._wal_signature, self.directory.etcd_directory
        self.cold_start_count += 1
        async with self._verification_lock:
            try:
                if self._verified_wal_signature != signature and self._is_log_unchanged(signature):
                    await read_etcd_directory(self.configuration, self.directory, path, compare_with_wal=True)
                    self._verified_wal_signature = signature
            except DamagedDataError as error:
                if self._is_log_unchanged(signature):
                    self._count_failure(f"the disk is damaged: {error}", is_damage=True)
                raise
            except (LogUnavailableError, OSError) as error:
                cause = f"the verification of its log did not complete: {str(error) or 'timeout'}"
                if self._is_log_unchanged(signature):
                    self._count_failure(cause, is_damage=False)
                    self.failure_count = MAX_FAILURE_COUNT  # A second attempt can take longer than FAILURE_MEMORY_S.
                raise LogUnavailableError(cause) from error
        if not self._is_log_unchanged(signature):
            raise LogUnavailableError("its log changed during the verification")
        self.cold_start_count -= 1

    async def start(
        self,
        start_token: str,
        joined_peer_urls: Mapping[str, str] | None = None,
        new_ids: tuple[int, int] | None = None,
    ) -> None:
        """With `new_ids`, the member and cluster IDs, a joining member does not ask its peers for them."""
        async with self._lock:
            await self._require_token(start_token)
            self.start_token = secrets.token_hex(8)
            self._log_image.clear()
            self._start_state = None if joined_peer_urls else self._raft_state
            await self._access_disk(self._prepare_disk, joined_peer_urls is not None)
            if new_ids:
                await self._access_disk(wal.create_empty_wal, self.directory.etcd_directory, *new_ids)
            settings = build_member_settings(self.configuration, self.epoch, self._listen_ip, joined_peer_urls)
            with self._monitor_disk():
                self._process = EtcdProcess(
                    self._executable, self.directory.etcd_directory, self.directory.socket_directory, settings
                )
            timeout_s = self.configuration.request_timeout_s
            self.client = EtcdClient(self._process.socket_path, timeout_s, self.notify_change)
            self.last_progress_s = time.monotonic()

    async def adopt_epoch(self, epoch: int) -> None:
        """Archive the log of an earlier epoch, and continue with an empty disk."""
        async with self._lock:
            await self._stop_process()
            await self._access_disk(self._reset_directory, epoch)
            self.epoch = epoch

    def _get_host_problem(self) -> str:
        if time.monotonic() > self._disk_deadline_s:
            return f"data_directory {self.directory.path} has not completed an operation in time"
        return self._host_problem

    async def _access_disk(self, operation: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
        with self._monitor_disk():
            return await asyncio.to_thread(operation, *arguments, **options)

    @contextmanager
    def _monitor_disk(self) -> Iterator[None]:
        """Use it with the lock. A hang or an error shows in the next report, so that no plan repeats the step."""
        self._disk_deadline_s = time.monotonic() + HUNG_DISK_TIMEOUT_FACTOR * self.configuration.request_timeout_s
        try:
            yield
        except OSError as error:
            self._count_failure(f"cannot use data_directory {self.directory.path}: {error}", is_damage=False)
            self._wal_signature = None  # The next inspection reads the log and syncs the directory again.
            raise
        finally:
            self._disk_deadline_s = math.inf

    def _count_failure(self, cause: str, *, is_damage: bool) -> None:
        logger.warning("%s: %s", self.configuration.name, cause)
        self.failure_count += MAX_FAILURE_COUNT if is_damage else 1
        self._is_damaged |= is_damage
        self.last_failure, self._last_failure_s = cause, time.monotonic()

    async def _require_log(self, start_token: str) -> RaftState:
        await self._require_token(start_token)
        if self._raft_state is None or self._marker:
            raise LogUnavailableError("it has no log")
        return self._raft_state

    def _is_log_unchanged(self, wal_signature: object) -> bool:
        return self._process is None and self._wal_signature == wal_signature

    def _install_log_image(self, state: RaftState) -> None:
        with self.directory.replace_etcd_data() as path:
            log_image.write_log_image(bytes(self._log_image), path, self.directory.etcd_directory, state)
        self.failure_count, self._is_damaged = 0, False
        self._raft_state = read_raft_state(self.directory.etcd_directory)
        self._wal_signature = self._get_wal_signature()

    def _get_peer_port(self) -> PeerPort:
        _, port = get_peer_listen_address(self.configuration)
        return PeerPort(self._listen_ip, port, self.configuration.local_member.host, self.tls)

    async def _require_token(self, start_token: str) -> None:
        if self._process is None:
            await self._access_disk(self._inspect_host)
        if start_token != self.start_token or self._process or self._host_problem or self._is_closed:
            raise LogUnavailableError("the member's state changed after it was reported")

    async def _stop_process(self) -> None:
        self.start_token = secrets.token_hex(8)
        process, client = self._process, self.client
        if process and client:
            self._host_problem = "etcd is stopping"
            self._process = self.client = self._wal_signature = None
            self._is_verified = self._must_stop = self.needs_snapshot = False
            if self.deferred_damage and not self._is_damaged:
                self._count_failure(self.deferred_damage, is_damage=True)
            self.deferred_damage = ""
            await asyncio.gather(process.kill(), client.close())

    def _reset_directory(self, epoch: int) -> None:
        self._raft_state = self._marker = self._replaced_entry = self._wal_signature = None
        self.failure_count, self._is_damaged = 0, False
        self.directory.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.directory.archive_log()
        self._write_identity(epoch, "")

    def _write_identity(self, epoch: int, name: str) -> None:
        self.directory.write_identity(Identity(cluster_id=self.configuration.cluster_id, epoch=epoch, name=name))
        self._has_foreign_log = False

    def _prepare_disk(self, is_joining: bool) -> None:
        if is_joining:
            self.directory.remove_marker()
            self.failure_count, self._is_damaged = 0, False
            self.directory.retain_etcd_data()
            self._write_identity(self.epoch, self.configuration.name)
        elif self._marker or self._raft_state is None:
            self.directory.remove_etcd_data()

    def _inspect_host(self) -> None:
        try:
            # The port is checked first: while it is in use, a previous etcd process may still write to the disk.
            self._check_peer_port()
            self._check_etcd_version()
            self._read_disk()
            self._host_problem = self._check_free_space()
            read_validity(Path(self.configuration.certificate_path), Path(self.configuration.ca_path)).check_clock()
        except ConfigurationError as error:
            self._host_problem = str(error)
        except OSError as error:
            self._host_problem = f"cannot use data_directory {self.directory.path}: {error}"

    def _read_disk(self) -> None:
        if self.epoch == 0:
            return
        identity = self.directory.read_identity(self.configuration.cluster_id)
        if identity is None or identity.epoch != self.epoch:
            self._reset_directory(self.epoch)
        elif identity.name != self.configuration.name:
            self._has_foreign_log = any(member.name == identity.name for member in self.configuration.members)
        signature = self._get_wal_signature()
        if signature == self._wal_signature:
            return
        self.start_token = secrets.token_hex(8)
        try:
            state = read_raft_state(self.directory.etcd_directory)
            marker = None if state else self.directory.read_marker()
        except DamagedDataError as error:
            logger.warning("%s: the disk is damaged: %s", self.configuration.name, error)
            state = marker = None
        if marker is None:
            start_s = time.monotonic()
            self.directory.remove_marker()  # This always syncs the directory.
            self._has_slow_disk = time.monotonic() > start_s + SLOW_SYNC_S
        self._raft_state = self._get_founder_state() if marker else state
        self._replaced_entry = None
        with suppress(DamagedDataError):
            if replaced_state := read_raft_state(self.directory.replaced_directory):
                self._replaced_entry = replaced_state.last_entry
        self._marker, self._wal_signature = marker, signature

    def _get_wal_signature(self) -> object:
        statuses = [path.stat() for path in list_wal_files(self.directory.etcd_directory)]
        return [(status.st_ino, status.st_size, status.st_ctime_ns) for status in statuses]

    def _get_founder_state(self) -> RaftState:
        """A member that has never started is equivalent to one whose disk was rolled back to the beginning."""
        token = get_cluster_token(self.configuration.cluster_id, self.epoch)
        voter_ids = frozenset(compute_founder_id(member, token) for member in self.configuration.members)
        return RaftState(
            member_id=compute_founder_id(self.configuration.local_member, token),
            term=0,
            last_entry=(0, 0),
            commit_index=0,
            committed_voter_ids=voter_ids,
            latest_voter_ids=voter_ids,
        )

    def _check_etcd_version(self) -> None:
        try:
            self._etcd_version = version = read_etcd_version(self._executable)
        except OSError as error:
            raise ConfigurationError(f"cannot run {self._executable}: {error}") from error
        validate_upgrade(self.directory.read_etcd_version(), version)
        if cause := self._version_errors.get(version):
            raise ConfigurationError(f"etcd {version} cannot open this log; install the previous version: {cause}")

    def _check_peer_port(self) -> None:
        host, port = get_peer_listen_address(self.configuration)
        try:
            # etcd listens only on an IP address. For a host name, Go dials IPv4 addresses too.
            family, _, _, _, address = min(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
            socket.create_server(address, family=family).close()
        except OSError as error:
            raise ConfigurationError(f"cannot listen on host {host}, peer_port {port}: {error}") from error
        self._listen_ip = str(address[0])

    def _check_free_space(self) -> str:
        self.directory.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        if shutil.disk_usage(self.directory.path).free >= MIN_FREE_BYTES:
            return ""
        return f"data_directory {self.directory.path} has less than {MIN_FREE_BYTES // 10**6} MB free; free some space"
