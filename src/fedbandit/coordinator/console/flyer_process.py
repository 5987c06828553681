"""Parses an uploaded flyer in a process of its own, so that no file takes the GIL or the memory of a replica."""

import asyncio
import logging
import logging.handlers
import resource
import socket
import sys

import msgspec

from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.operator_changes.offer_import import plan_import
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.host_tuning import ignore_refusal, lower_priority
from fedbandit.protocol.limits import MAX_OFFER_COUNT
from fedbandit.server.channel import Channel
from fedbandit.server.children import run_child
from fedbandit.spreadsheets import readers
from fedbandit.spreadsheets.table import UploadedFile
from fedbandit.spreadsheets.time_cells import load_time_zone

PARSE_TIMEOUT_S = 45.0
"""It includes the wait for earlier flyers, and is below the timeout of a report."""
MAX_MEMORY_BYTES = 1024**3
NICENESS = 10

_lock = asyncio.Lock()


class FlyerJob(msgspec.Struct, frozen=True):
    file: UploadedFile
    catalogue: Catalogue
    retires_others: bool
    encoding: str
    decimal_mark: str | None
    date_order: str | None
    time_zone_name: str
    sheet_name: str | None


class ParsedFlyer(msgspec.Struct, frozen=True):
    """`change` is None if there are errors."""

    change: UpsertOffers | None = None
    differences: list[tuple[str, str, str]] = []
    errors: list[str] = []
    warnings: list[str] = []


async def parse_flyer(job: FlyerJob) -> ParsedFlyer:
    """One process runs at a time."""
    results: list[ParsedFlyer] = []

    def receive_result(result: ParsedFlyer) -> None:
        results.append(result)
        channel.close()

    channel: Channel = Channel(ParsedFlyer, receive_result)
    try:
        async with asyncio.timeout(PARSE_TIMEOUT_S), _lock, run_child(f"{__name__}:run_parser", None, channel):
            channel.send(job)
            await channel.closed.wait()
    except TimeoutError:
        return ParsedFlyer(errors=[f"{job.file} was not read within {PARSE_TIMEOUT_S:.0f} s; save its rows as CSV"])
    return results[0] if results else ParsedFlyer(errors=[f"the process that reads {job.file} exited; try again"])


async def run_parser(connection: socket.socket, settings: None) -> None:
    lower_priority(NICENESS)
    with ignore_refusal("limit the memory"):
        resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    channel: Channel = Channel(FlyerJob, lambda job: channel.send(_run_job(job)))
    await channel.connect(connection)
    await channel.closed.wait()


def _run_job(job: FlyerJob) -> ParsedFlyer:
    handler = logging.handlers.BufferingHandler(sys.maxsize)
    readers.logger.addHandler(handler)
    readers.logger.propagate = False
    try:
        time_zone = load_time_zone(job.time_zone_name)
        options = readers.CsvOptions(
            job.encoding, job.decimal_mark, job.date_order, time_zone, MAX_OFFER_COUNT + 1, job.sheet_name
        )
        offers, copied_fields = readers.read_offer_updates(job.file, options, job.catalogue.offers)
        plan = plan_import(offers, job.catalogue, retires_others=job.retires_others)
        result = ParsedFlyer(msgspec.structs.replace(plan.change, copied_fields=copied_fields), plan.differences)
    except InputError as error:
        result = ParsedFlyer(errors=str(error).splitlines())
    return msgspec.structs.replace(result, warnings=[record.getMessage() for record in handler.buffer])
