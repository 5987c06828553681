"""What a report reads, and the messages between the core and its report process."""

from collections import Counter
from typing import Protocol

import msgspec

from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.clock import Clock
from fedbandit.protocol.refusals import Refusal
from fedbandit.replication.log import Entry
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import HttpRequest, Response
from fedbandit.server.replica_status import ReplicaStatus


class ReportContext(Protocol):
    """The core and the report process both provide it, so each report is written once."""

    config: ReplicaConfig
    clock: Clock
    response_counts: Counter[int]

    @property
    def state(self) -> CoordinatorState:
        """It changes at every `await`."""

    @property
    def round_count(self) -> int: ...

    def build_status(self) -> ReplicaStatus: ...


class ReportRequest(msgspec.Struct, frozen=True, array_like=True):
    """A request that has passed its route's quorum read and token check, with the values that only the core has."""

    handler_name: str
    request: HttpRequest
    replica: ReplicaStatus
    round_count: int
    response_counts: dict[int, int]


class ReportJob(msgspec.Struct, frozen=True, array_like=True):
    """It brings the process to `position`. With `report`, that was the core's after the request arrived."""

    job_id: int
    has_snapshot: bool
    """Whether the attachment is the state of a snapshot at `position`."""
    entries: list[Entry]
    position: int
    report: ReportRequest | None
    """None is answered with an empty response."""


class ReportReply(msgspec.Struct, frozen=True, array_like=True):
    job_id: int
    response: Response = Response(200)
    """Its body is the attachment."""
    refusal: Refusal | None = None
    """It replaces `response`."""
