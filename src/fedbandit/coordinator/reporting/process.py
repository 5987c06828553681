"""The report process: applies the log entries that the core forwards, and runs the handlers of the reports."""

import asyncio
import gzip
import importlib
import logging
import socket
from collections import Counter

from msgspec.structs import replace

from fedbandit.coordinator.reporting.dispatch import REPORT_HANDLERS
from fedbandit.coordinator.reporting.forwarding import UPDATE_INTERVAL_S
from fedbandit.coordinator.reporting.messages import ReportJob, ReportReply, ReportRequest
from fedbandit.coordinator.serving.block_server import convert_accounts
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.host_tuning import lower_priority
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.replication.log import Snapshot
from fedbandit.replication.state_machine import ReplicatedState
from fedbandit.server.channel import Channel
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import Response
from fedbandit.server.overload import reduce_garbage_collection
from fedbandit.server.replica_status import ReplicaStatus

logger = logging.getLogger(__name__)

MIN_COMPRESSED_BYTES = 1_000_000
NICENESS = 5
ENCODING_PAUSE_S = 0.01
"""Between two segments' catalogues. A report yields hundreds of times, and must not wait for one each time."""
ROUTES_MODULE_NAME = "fedbandit.coordinator.admin.routes"
"""Importing it registers every report."""


class _Context:
    """The `ReportContext` of one request."""

    def __init__(self, config: ReplicaConfig, machine: CoordinatorMachine, report: ReportRequest) -> None:
        self.config, self.clock = config, config.clock
        self.round_count, self.response_counts = report.round_count, Counter(report.response_counts)
        self._machine, self._replica = machine, report.replica

    @property
    def state(self) -> CoordinatorState:
        return self._machine.state

    def build_status(self) -> ReplicaStatus:
        return self._replica


def apply_job(replicated: ReplicatedState[CoordinatorMachine], job: ReportJob, attachment: list[bytes]) -> None:
    if job.has_snapshot:
        replicated.restore_snapshot(Snapshot(job.position, b"".join(attachment)))
    for entry in job.entries:
        replicated.apply_entry(entry)
    if replicated.position != job.position:
        raise RuntimeError(f"the report process is at position {replicated.position}, expected {job.position}")


async def _run_report(job_id: int, context: _Context, report: ReportRequest) -> ReportReply:
    try:
        response = await REPORT_HANDLERS[report.handler_name](context, report.request)
        if report.request.accepts_gzip and len(response.body) >= MIN_COMPRESSED_BYTES:
            body = await asyncio.to_thread(gzip.compress, response.body, compresslevel=1)
            response = Response(response.status, body, [*(response.headers or ()), ("content-encoding", "gzip")])
        return ReportReply(job_id, response)
    except RefusedError as error:
        return ReportReply(job_id, refusal=error.refusal)
    except (InputError, ProtocolError) as error:
        return ReportReply(job_id, refusal=Refusal(RefusalCode.MALFORMED, str(error)))
    except Exception:
        logger.exception("the report %s failed", report.handler_name)
        return ReportReply(job_id, Response(500, b"internal error\n", [("content-type", "text/plain")]))


async def _encode_catalogues(machine: CoordinatorMachine) -> None:
    """A count of the outdated stores needs the tag of each segment's catalogue, which takes a hash of it."""
    while True:
        await asyncio.sleep(UPDATE_INTERVAL_S)
        for name in machine.state.list_populated_segments():
            machine.state.get_segment_catalogue(name, is_holdout=False).tag  # noqa: B018
            await asyncio.sleep(ENCODING_PAUSE_S)


async def run_reporter(connection: socket.socket, settings: ReplicaConfig) -> None:
    """An exception in `apply_job` closes the channel, and the core starts a new process."""
    lower_priority(NICENESS)
    importlib.import_module(ROUTES_MODULE_NAME)
    reduce_garbage_collection()
    replicated = ReplicatedState(CoordinatorMachine())
    preparations: list[asyncio.Task[None]] = []

    async def answer_report(job_id: int, report: ReportRequest) -> None:
        reply = await _run_report(job_id, _Context(settings, replicated.machine, report), report)
        await channel.send_with_attachment(
            replace(reply, response=replace(reply.response, body=b"")), reply.response.body
        )

    def receive_job(job: ReportJob) -> None:
        apply_job(replicated, job, channel.attachment)
        if not preparations:
            preparations.extend(
                tasks.create_task(each(replicated.machine)) for each in (convert_accounts, _encode_catalogues)
            )
        if job.report is None:
            channel.send(ReportReply(job.job_id))
        else:
            tasks.create_task(answer_report(job.job_id, job.report))

    async with asyncio.TaskGroup() as tasks:
        channel: Channel = Channel(ReportJob, receive_job)
        await channel.connect(connection)
        await channel.closed.wait()
        for task in preparations:
            task.cancel()
