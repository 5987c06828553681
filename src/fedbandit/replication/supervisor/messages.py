"""Requests and replies between supervisors."""

import msgspec

from fedbandit.replication.configuration import Member
from fedbandit.replication.data_directory import BootstrapMarker
from fedbandit.replication.etcd import integrity
from fedbandit.replication.etcd.http_api import EtcdMember
from fedbandit.replication.etcd.wal import EntryBatch, RaftState

PROTOCOL_VERSION = 3


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Report(Message, frozen=True, kw_only=True):
    """What a supervisor knows about its own replica."""

    name: str
    epoch: int
    """0 until an empty replica has learned the epoch from another."""
    member_names: frozenset[str]
    reachable_names: frozenset[str] = frozenset()
    start_token: str = ""
    """Changes with every `Stop` and every start, which invalidates earlier permissions to start."""
    is_running: bool = False
    voter_id: int = 0
    """The member's ID while it is a running voter that knows a leader and does not suspect it; otherwise 0."""
    is_leader: bool = False
    term: int = 0
    applied_index: int = 0
    """Both are of a running member."""
    raft_state: RaftState | None = None
    """Of a stopped member, even if it fails to start. None only if its WAL is missing or fails its checksums."""
    replaced_entry: tuple[int, int] | None = None
    """The last entry of the log that the member has set aside for a copy."""
    is_failing: bool = False
    """Whether etcd has repeatedly exited or stalled. The log may be intact."""
    is_damaged: bool = False
    """Whether the database has failed a verification. The WAL may be intact."""
    has_foreign_log: bool = False
    """Whether the disk is a copy of another replica's, which counts as damage too."""
    has_slow_disk: bool = False
    is_coordinating: bool = False
    """Whether it is executing a cold start."""
    cold_start_count: int = 0
    """How often a cold start has chosen the member since it last served."""
    marker: BootstrapMarker | None = None
    """Present if the member has a genesis and has never started."""
    host_problem: str = ""
    """Why etcd cannot start on this host, whatever its data."""
    padding: bytes = b""
    """That of the request."""


class GetReport(Message, frozen=True):
    padding: bytes = b""
    """It tests the path for large packets, in both directions."""
    is_serving: bool = False
    """Whether the sender's log is available. A replica with an embedded log then knows that its own is superseded."""


class Stop(Message, frozen=True):
    """Stop the member unless it knows a leader. The reply is a `Report`."""


class RaiseTerm(Message, frozen=True):
    start_token: str
    term: int


class ReadEntries(Message, frozen=True):
    """The reply is `Entries`."""

    start_token: str
    after_index: int


class Entries(Message, frozen=True):
    batch: EntryBatch


class AppendEntries(Message, frozen=True):
    start_token: str
    batch: EntryBatch


class ReadLogImage(Message, frozen=True):
    """Read a part of the database and log, in order. The reply is `LogImagePart`."""

    start_token: str
    offset: int


class LogImagePart(Message, frozen=True):
    content: bytes
    """Empty at the end of the image."""


class WriteLogImage(Message, frozen=True):
    """An empty `content` completes the image, which then replaces the member's data."""

    start_token: str
    offset: int
    content: bytes


class VerifyStoppedLog(Message, frozen=True):
    start_token: str


class Start(Message, frozen=True):
    start_token: str


class Rejoin(Message, frozen=True):
    """Start without data, under the ID that the running members have for this replica's address."""

    start_token: str
    peer_urls: dict[str, str]


class GetMembers(Message, frozen=True):
    """Wait until the member has applied the membership with which it started. The reply is `Members`."""


class Members(Message, frozen=True):
    members: list[EtcdMember]


class Campaign(Message, frozen=True):
    """Start an election for the term after `term`."""

    term: int


class MeasureDisk(Message, frozen=True):
    """The reply is `DiskLatency`."""


class DiskLatency(Message, frozen=True):
    member_id: int
    fsync_s: float


class Admit(Message, frozen=True):
    """Asks the leader to let a stopped member start. The reply is `Resume` or `Join`."""

    member: Member
    member_id: int | None
    """None if the disk is empty or damaged."""
    last_index: int = 0
    needs_other_source: bool = False
    """Whether its last copy of the log has failed. Some damage shows only when etcd opens a database."""


class VerifySource(Message, frozen=True):
    """Asks the next leader to verify its database, if a member whose log ends at `last_index` may receive it."""

    last_index: int


class Resume(Message, frozen=True):
    """The other members have committed a barrier in the new `term`. The member stores it before it starts, so that
    it cannot vote again in an earlier one."""

    term: int


class Join(Message, frozen=True):
    """The member has a new ID, as a learner, and starts without data."""

    peer_urls: dict[str, str]
    member_id: int
    cluster_id: int


class Promote(Message, frozen=True):
    member_id: int


class GetFingerprint(Message, frozen=True):
    barrier: integrity.Barrier
    verifies_checksums: bool = False


class Fingerprint(Message, frozen=True):
    value: integrity.Fingerprint
    is_damaged: bool = False


class Propose(Message, frozen=True):
    """Asks the leader to include `record` in its next write. It has no reply, and the connection stays open."""

    name: str
    record: bytes


class Done(Message, frozen=True):
    pass


class Refusal(Message, frozen=True):
    reason: str


Request = (
    GetReport
    | Stop
    | RaiseTerm
    | ReadEntries
    | AppendEntries
    | ReadLogImage
    | WriteLogImage
    | VerifyStoppedLog
    | Start
    | Rejoin
    | GetMembers
    | Campaign
    | MeasureDisk
    | Admit
    | VerifySource
    | Promote
    | GetFingerprint
)
Reply = Report | Entries | LogImagePart | Members | DiskLatency | Resume | Join | Fingerprint | Done | Refusal


class Envelope(msgspec.Struct, frozen=True, kw_only=True):
    version: int = PROTOCOL_VERSION
    cluster_id: str
    epoch: int
    recipient: str
    request: Request | Propose
