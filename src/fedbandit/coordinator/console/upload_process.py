"""Parses an uploaded spreadsheet in a process of its own, so that no file takes the GIL or the memory of a replica."""

import asyncio
import functools
import logging
import logging.handlers
import resource
import socket
import sys

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.console.dates import load_time_zones
from fedbandit.coordinator.console.offer_texts import format_cells
from fedbandit.coordinator.console.uploads import Upload, name_fields
from fedbandit.coordinator.holdout.assignment import decode_blocks
from fedbandit.coordinator.holdout.comparison import Comparison, compare_groups, describe_omitted_stores
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.operator_changes.offer_import import plan_import
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.host_tuning import ignore_refusal, lower_priority
from fedbandit.server.channel import Channel
from fedbandit.server.children import run_child
from fedbandit.spreadsheets import readers
from fedbandit.spreadsheets.store_totals import read_store_totals

PARSE_TIMEOUT_S = 45.0
"""It includes the wait for earlier uploads, and is below the timeout of a report."""
MAX_MEMORY_BYTES = 1024**3
NICENESS = 10

_lock = asyncio.Lock()


class FlyerJob(msgspec.Struct, frozen=True, tag=True):
    upload: Upload
    catalogue: Catalogue
    retires_others: bool
    time_zone_names: list[str]
    """The zones in which the differences show dates, after the file's own unless that is UTC."""

    def run(self) -> "UploadResult":
        file, options = self.upload.file, self.upload.build_options()
        offers, copied_fields, locations = readers.read_offer_updates(file, options, self.catalogue.offers)
        own_names = {self.upload.time_zone_name} - {"UTC"}
        describe = functools.partial(format_cells, time_zones=load_time_zones([*own_names, *self.time_zone_names]))
        plan = plan_import(offers, self.catalogue, retires_others=self.retires_others, describe=describe)
        return UploadResult(replace(plan.change, copied_fields=copied_fields), plan.differences, locations=locations)


class TotalsJob(msgspec.Struct, frozen=True, tag=True):
    upload: Upload
    encoded_blocks: bytes

    def run(self) -> "UploadResult":
        totals = read_store_totals(self.upload.file, self.upload.build_options(), has_value=True)
        blocks = decode_blocks(self.encoded_blocks)
        warnings = describe_omitted_stores(blocks, totals)
        return UploadResult(comparison=compare_groups(blocks, totals), warnings=warnings)


class UploadResult(msgspec.Struct, frozen=True):
    """It has either errors, or a flyer's `change`, or the `comparison` of a holdout's totals."""

    change: UpsertOffers | None = None
    differences: list[tuple[str, str, str]] = []
    comparison: Comparison | None = None
    errors: list[str] = []
    warnings: list[str] = []
    locations: dict[str, str] = {}
    """Those of `readers.OfferUpdates`."""


async def parse_upload(job: FlyerJob | TotalsJob) -> UploadResult:
    """One process runs at a time."""
    results: list[UploadResult] = []
    file = job.upload.file

    def receive_result(result: UploadResult) -> None:
        results.append(result)
        channel.close()

    channel: Channel = Channel(UploadResult, receive_result)
    try:
        async with asyncio.timeout(PARSE_TIMEOUT_S), _lock, run_child(f"{__name__}:run_parser", None, channel):
            channel.send(job)
            await channel.closed.wait()
    except TimeoutError:
        return UploadResult(errors=[f"{file} was not read within {PARSE_TIMEOUT_S:.0f} s; save its rows as CSV"])
    return results[0] if results else UploadResult(errors=[f"the process that reads {file} exited; try again"])


async def run_parser(connection: socket.socket, settings: None) -> None:
    lower_priority(NICENESS)
    with ignore_refusal("limit the memory"):
        resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    channel: Channel = Channel(FlyerJob | TotalsJob, lambda job: channel.send(_run_job(job)))
    await channel.connect(connection)
    await channel.closed.wait()


def _run_job(job: FlyerJob | TotalsJob) -> UploadResult:
    handler = logging.handlers.BufferingHandler(sys.maxsize)
    readers.logger.addHandler(handler)
    readers.logger.propagate = False
    try:
        result = job.run()
    except InputError as error:
        result = UploadResult(errors=list(map(name_fields, str(error).splitlines())))
    return replace(result, warnings=[record.getMessage() for record in handler.buffer] + result.warnings)
