"""An etcd child process. Its client API listens only on a Unix socket in a private directory."""

import asyncio
import hashlib
import io
import logging
import os
import subprocess
import threading
from collections.abc import Mapping
from pathlib import Path

from fedbandit.replication.configuration import Member, ReplicationConfiguration, format_address
from fedbandit.replication.etcd.versions import VERSION_ERROR_PATTERN, get_inherited_settings
from fedbandit.replication.processes import start_process

logger = logging.getLogger(__name__)

# etcd 3.4 accepts only host:port after unix://, and uses it as a relative file name.
SOCKET_NAME = "client:0"

TIMER_SLACK_NS = 1_000_000
"""After each write, Go's runtime polls with sleeps of 20 µs, and the wake-ups cost a quarter of etcd's CPU time."""

# Settings are passed in the environment, where etcd ignores those that its version does not know.
_COMMON_SETTINGS = {
    # More threads only spin between small writes (journal/design/etcd-log.md).
    "GOMAXPROCS": "2",
    "ETCD_LISTEN_CLIENT_URLS": f"unix://{SOCKET_NAME}",
    "ETCD_ADVERTISE_CLIENT_URLS": f"unix://{SOCKET_NAME}",
    "ETCD_ENABLE_GRPC_GATEWAY": "false",
    "ETCD_LOGGER": "zap",
    "ETCD_LOG_OUTPUTS": "stderr",
    "ETCD_LOG_LEVEL": "error",
    "ETCD_PRE_VOTE": "true",
    # No quota: it would also refuse the snapshot that lets the history be compacted.
    "ETCD_QUOTA_BACKEND_BYTES": "-1",
    # The Raft log since the last Raft snapshot stays in memory and is replayed at a start.
    "ETCD_SNAPSHOT_COUNT": "2000",
    # The write-ahead log makes a write durable. A commit of the database blocks all requests for two more fsyncs.
    "ETCD_BACKEND_BATCH_INTERVAL": "10s",
    "ETCD_MAX_SNAPSHOTS": "2",
    "ETCD_MAX_WALS": "2",
    # The check refuses to add a member while another is down. `membership` enforces its own rules.
    "ETCD_STRICT_RECONFIG_CHECK": "false",
}


def get_cluster_token(cluster_id: str, epoch: int) -> str:
    """etcd derives its member and cluster IDs from the token, and rejects messages that carry another cluster ID."""
    return f"{cluster_id}/{epoch}"


def compute_founder_id(member: Member, cluster_token: str) -> int:
    """Return the ID that etcd's `membership.NewMember` gives to a member of the initial cluster."""
    return int.from_bytes(hashlib.sha1((member.peer_url + cluster_token).encode()).digest()[:8])


def get_peer_listen_address(configuration: ReplicationConfiguration) -> tuple[str, int]:
    return configuration.effective_listen_host, configuration.listen_peer_port or configuration.local_member.peer_port


def build_member_settings(
    configuration: ReplicationConfiguration,
    epoch: int,
    listen_ip: str,
    joined_peer_urls: Mapping[str, str] | None,
) -> dict[str, str]:
    """`joined_peer_urls` lists a running cluster that has just added this member. A member with data ignores it."""
    peer_urls = joined_peer_urls or {member.name: member.peer_url for member in configuration.members}
    return {
        # A peer is authenticated by its certificate, not by its source address, which NAT changes.
        "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
        "ETCD_NAME": configuration.name,
        "ETCD_LISTEN_PEER_URLS": f"https://{format_address(listen_ip, get_peer_listen_address(configuration)[1])}",
        "ETCD_INITIAL_ADVERTISE_PEER_URLS": configuration.local_member.peer_url,
        "ETCD_INITIAL_CLUSTER": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "ETCD_INITIAL_CLUSTER_STATE": "existing" if joined_peer_urls else "new",
        "ETCD_INITIAL_CLUSTER_TOKEN": get_cluster_token(configuration.cluster_id, epoch),
        "ETCD_ELECTION_TIMEOUT": str(round(configuration.raft_timeout_s * 1000)),
        # Until a returning follower has answered, the leader sends it the same megabyte again after each heartbeat.
        "ETCD_HEARTBEAT_INTERVAL": str(round(configuration.raft_timeout_s * 100)),
        "ETCD_PEER_CLIENT_CERT_AUTH": "true",
        "ETCD_PEER_TRUSTED_CA_FILE": os.path.abspath(configuration.ca_path),
        "ETCD_PEER_CERT_FILE": os.path.abspath(configuration.certificate_path),
        "ETCD_PEER_KEY_FILE": os.path.abspath(configuration.key_path),
    }


class EtcdProcess:
    """Create it on the event loop's thread: the kernel kills etcd when the thread that started it exits."""

    def __init__(
        self, executable: Path, etcd_directory: Path, socket_directory: Path, settings: Mapping[str, str]
    ) -> None:
        socket_directory.mkdir(mode=0o700, exist_ok=True)
        (socket_directory / SOCKET_NAME).unlink(missing_ok=True)
        self.last_error = ""
        self.version_error = ""
        self._process = start_process(
            [str(executable)],
            TIMER_SLACK_NS,
            cwd=socket_directory,
            env={**get_inherited_settings(), **_COMMON_SETTINGS, **settings, "ETCD_DATA_DIR": str(etcd_directory)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        # The path of a Unix socket is limited to 107 bytes, which `socket_directory` alone may exceed.
        self._directory_descriptor = os.open(socket_directory, os.O_RDONLY | os.O_DIRECTORY)
        self.socket_path = f"/proc/self/fd/{self._directory_descriptor}/{SOCKET_NAME}"
        self._output_thread = threading.Thread(target=self._forward_output, name="etcd-output", daemon=True)
        self._output_thread.start()

    def get_exit_code(self) -> int | None:
        """Return None until etcd has exited and all of its output has been read."""
        return None if self._output_thread.is_alive() else self._process.poll()

    async def kill(self) -> None:
        """etcd's graceful shutdown takes seconds without a quorum, and makes nothing more durable."""
        self._process.kill()
        await asyncio.to_thread(self._wait_for_exit)

    def _wait_for_exit(self) -> None:
        self._process.wait()
        self._output_thread.join()
        os.close(self._directory_descriptor)

    def _forward_output(self) -> None:
        assert self._process.stderr is not None
        with io.TextIOWrapper(self._process.stderr, errors="replace") as lines:
            for line in lines:
                if "pkg/flags" in line:
                    continue  # etcd 3.4 echoes its environment at any log level.
                logger.debug("etcd: %s", line.rstrip())
                if line.startswith(("{", "panic", "fatal")) or not self.last_error:
                    self.last_error = line.strip()[:400]
                if VERSION_ERROR_PATTERN.search(line) and not self.version_error:
                    self.version_error = line.strip()[:400]
