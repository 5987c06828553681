"""etcd's HTTP endpoints. Unlike its gRPC API, they answer without a quorum and never wait for the disk."""

import asyncio
import re
import ssl
from collections.abc import Awaitable
from contextlib import closing
from dataclasses import dataclass

import msgspec

from fedbandit.replication.etcd.protobuf import define_message
from fedbandit.replication.log import LogUnavailableError

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]

_RaftMessage = define_message("RaftMessage", type=int, recipient_id=int, sender_id=int, term=int)
_TIMEOUT_NOW_TYPE = 14
_PEER_VERSION_HEADERS = "X-Server-Version: 3.7.0\r\nX-Min-Cluster-Version: 3.0.0\r\n"
_CLUSTER_ID_PATTERN = re.compile(rb"(?im)^X-Etcd-Cluster-ID: (\w+)")
_CONTENT_LENGTH_PATTERN = re.compile(rb"(?im)^Content-Length: (\d+)")
_FSYNC_PATTERN = re.compile(rb"\netcd_disk_wal_fsync_duration_seconds_sum (\S+)\n\S+_count (\S+)")


class EtcdMember(msgspec.Struct, frozen=True, rename={"peer_urls": "peerURLs", "is_learner": "isLearner"}):
    id: int
    peer_urls: tuple[str, ...]
    is_learner: bool = False


@dataclass(frozen=True, slots=True)
class PeerPort:
    address: str
    port: int
    host: str
    """The name in the member's certificate."""
    context: ssl.SSLContext

    def connect(self) -> Awaitable[Connection]:
        return asyncio.open_connection(self.address, self.port, ssl=self.context, server_hostname=self.host)

    async def read_members(self) -> list[EtcdMember]:
        """Return the membership that the member has applied."""
        _, body = await _send_request(self.connect(), "GET /members")
        members: list[EtcdMember] | None = msgspec.json.decode(body, type=list[EtcdMember] | None)
        if not members:  # etcd answers `null` until it has replayed the first membership change.
            raise LogUnavailableError("its etcd member has not applied any membership")
        return members

    async def start_campaign(self, member_id: int, term: int) -> None:
        """Make this member a candidate in `term` + 1, unless it is already past `term`.

        This is the message that completes a transfer of leadership. The member must have applied every committed
        membership change in its log, which etcd 3.4 does not check on this path.
        """
        head, _ = await _send_request(self.connect(), "GET /members")
        cluster_id = b"".join(_CLUSTER_ID_PATTERN.findall(head)).decode()
        message = _RaftMessage(type=_TIMEOUT_NOW_TYPE, recipient_id=member_id, sender_id=member_id, term=term)
        headers = f"{_PEER_VERSION_HEADERS}X-Etcd-Cluster-ID: {cluster_id}\r\n"
        await _send_request(self.connect(), "POST /raft", headers, message.SerializeToString())


async def send_probe(connection: Connection) -> None:
    """Return when the member has answered. The connection stays open."""
    reader, writer = connection
    writer.write(b"HEAD /raft/probing HTTP/1.1\r\nHost: etcd\r\n\r\n")
    await reader.readuntil(b"\r\n\r\n")


async def read_fsync_totals(socket_path: str) -> tuple[float, float]:
    """Return the total duration in seconds, and the count, of the fsyncs of the write-ahead log."""
    _, body = await _send_request(asyncio.open_unix_connection(socket_path), "GET /metrics")
    if not (match := _FSYNC_PATTERN.search(body)):
        raise LogUnavailableError("etcd reports no fsync durations")
    return float(match[1]), float(match[2])


async def _send_request(
    connection: Awaitable[Connection], method_and_path: str, headers: str = "", body: bytes = b""
) -> tuple[bytes, bytes]:
    """Return the head and body of the response. In HTTP/1.0, the body is never chunked."""
    try:
        reader, writer = await connection
        with closing(writer):
            writer.write(f"{method_and_path} HTTP/1.0\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            head = await reader.readuntil(b"\r\n\r\n")
            if length := _CONTENT_LENGTH_PATTERN.search(head):
                body = await reader.readexactly(int(length[1]))
            else:
                body = b"" if head.startswith(b"HTTP/1.0 204") else await reader.read()
    except (OSError, EOFError) as error:
        raise LogUnavailableError(f"etcd does not answer {method_and_path}: {error}") from error
    if not re.match(rb"HTTP/1\.\d 2", head):
        raise LogUnavailableError(f"etcd refused {method_and_path}: {body[:200]!r}")
    return head, body
