"""Handlers of the admin routes. They run in the core, except for a large chain's reports."""

import asyncio
import logging
from collections.abc import AsyncIterator, Container, Sequence
from typing import TypeVar
from urllib.parse import parse_qsl

import msgspec

from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.admin.backup_file import encode_backup
from fedbandit.coordinator.admin.exports import encode_csv, encode_json_array
from fedbandit.coordinator.admin.metrics import Scrape
from fedbandit.coordinator.admin.offer_reports import build_chain_totals, iterate_estimates, iterate_gains
from fedbandit.coordinator.admin.store_reports import (
    build_chain_status,
    count_revoked_stores,
    iterate_store_records,
    select_store_ids,
)
from fedbandit.coordinator.audit import reports as audit
from fedbandit.coordinator.operator_changes.change_api import check_author, check_new_command
from fedbandit.coordinator.operator_changes.changes import ChangeReply, ChangeSummary, SetTime
from fedbandit.coordinator.operator_changes.consequences import Confirmation, list_consequences
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.restore.settings_file import encode_settings
from fedbandit.coordinator.restore.settings_mirror import capture_in_steps
from fedbandit.coordinator.results.tables import CHAIN
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.state.time_correction import check_clock_agrees
from fedbandit.coordinator.users.access import Permission, find_principal
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import (
    JSON_TYPE,
    HttpRequest,
    Response,
    build_json_response,
    build_operator_response,
)

logger = logging.getLogger(__name__)

T = TypeVar("T")

MAX_CHANGE_COMMA_COUNT = 500_000
"""It bounds the number of JSON values before they are decoded, which blocks the core for about 1 µs each."""
CSV_TYPE = "text/csv; charset=utf-8"
BINARY_TYPE = "application/octet-stream"
METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8"


@register_report(is_essential=True)
async def get_status(context: ReportContext, request: HttpRequest) -> Response:
    return build_json_response(await build_chain_status(context.state, context.clock.scale))


@register_report(is_essential=True)
async def get_offer_delivery(context: ReportContext, request: HttpRequest) -> Response:
    outdated_count, state = len(await select_store_ids(context.state, "outdated")), context.state
    active_ids = {offer.offer_id for offer in state.catalogue.offers if offer.is_active(state.time_ms / 1000)}
    inactive_ids = sorted(set(state.holdout_offer_ids) - active_ids)
    return build_json_response(schema.OfferDelivery(outdated_count, inactive_ids, count_revoked_stores(state)))


async def get_position(coordinator: Coordinator, request: HttpRequest) -> Response:
    return build_json_response(coordinator.state.change_position)


async def get_replica(coordinator: Coordinator, request: HttpRequest) -> Response:
    return build_json_response(coordinator.build_status())


async def get_offers(coordinator: Coordinator, request: HttpRequest) -> Response:
    return build_json_response(coordinator.state.catalogue)


@register_report()
async def get_totals(context: ReportContext, request: HttpRequest) -> Response:
    return build_json_response(await build_chain_totals(context.state))


@register_report()
async def get_stores(context: ReportContext, request: HttpRequest) -> Response:
    query, state = parse_query(request, schema.StoresQuery), context.state
    check_key(state.accounts, "store_id", query.store_id)
    principal = find_principal(state, request.token_hash)
    is_admin = principal is not None and principal.has_permission(Permission.ADMINISTER)
    records = iterate_store_records(state, query, has_token_hashes=is_admin and request.path == schema.STORES_PATH)
    return await _export_records("stores", query.format, schema.StoreRecord, records)


@register_report()
async def get_estimates(context: ReportContext, request: HttpRequest) -> Response:
    query, state = parse_query(request, schema.ResultsQuery), context.state
    check_key([CHAIN, *state.segments], "segment", query.segment)
    return await _export_records("estimates", query.format, schema.OfferEstimate, iterate_estimates(state, query))


@register_report()
async def get_gains(context: ReportContext, request: HttpRequest) -> Response:
    query, state = parse_query(request, schema.ResultsQuery), context.state
    check_key([CHAIN, *state.segments], "segment", query.segment)
    return await _export_records("gains", query.format, schema.GainEstimate, iterate_gains(state, query))


@register_report()
async def get_audit_trail(context: ReportContext, request: HttpRequest) -> Response:
    query, trail = parse_query(request, audit.AuditQuery), context.state.audit_trail
    if query.format == "json":
        return await _export_records("changes", "json", audit.ChangeEntry, audit.iterate_entries(trail, query))
    return await _export_records("changes", "csv", audit.ChangeRow, audit.iterate_rows(trail, query))


async def get_users(coordinator: Coordinator, request: HttpRequest) -> Response:
    return build_json_response(list_users(coordinator.state))


def list_users(state: CoordinatorState) -> list[schema.UserSummary]:
    records = sorted(state.users.items())
    return [schema.UserSummary(name, each.user.role, each.time_ms / 1000) for name, each in records if each.user.role]


async def get_backup(coordinator: Coordinator, request: HttpRequest) -> Response:
    snapshot = await coordinator.group_commit.encode_snapshot()
    content = await asyncio.to_thread(encode_backup, coordinator.config.replication.cluster_id, snapshot.state)
    return build_operator_response(content, BINARY_TYPE)


async def get_settings(coordinator: Coordinator, request: HttpRequest) -> Response:
    settings, cluster_id = await capture_in_steps(coordinator.state), coordinator.config.replication.cluster_id
    return build_operator_response(await asyncio.to_thread(encode_settings, settings, cluster_id), BINARY_TYPE)


def decode_change_request(content: bytes) -> schema.ChangeRequest:
    if (comma_count := content.count(b",")) > MAX_CHANGE_COMMA_COUNT:
        message = f"the request has {comma_count:,} commas, and the limit is {MAX_CHANGE_COMMA_COUNT:,}"
        raise RefusedError(Refusal(RefusalCode.TOO_LARGE, f"{message}; send the change in parts"))
    try:
        return msgspec.json.decode(content, type=schema.ChangeRequest)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"invalid change request: {error}") from error


async def post_change(coordinator: Coordinator, request: HttpRequest) -> Response:
    body = decode_change_request(request.body or b"")
    command = ApplyChange(
        body.command_id,
        request.token_hash,
        body.change,
        keeps_period_start=True,
        base_position=body.base_position,
        is_retry=body.is_retry,
        interface="cli" if request.headers.get("user-agent") == schema.CLI_USER_AGENT else "api",
    )
    if isinstance(body.change, SetTime) and body.command_id not in coordinator.state.change_outcomes:
        check_clock_agrees(body.change.time_s, coordinator.clock.get_time_s())
    if body.is_dry_run:
        check_new_command(coordinator.state, command)
        counts = msgspec.structs.asdict(plan_change(coordinator.state, body.change).summary)
        consequences = list_consequences(coordinator.state, body.change)
        return build_json_response(ChangeReply(**counts, consequences=consequences))
    return build_json_response(await submit_command(coordinator, command, body.is_confirmed))


async def submit_command(coordinator: Coordinator, command: ApplyChange, confirmation: Confirmation) -> ChangeReply:
    """Every interface makes its changes through this function."""
    check_author(coordinator.state, command)
    reply = await coordinator.submit_change(command, confirmation)
    counts = {name: getattr(reply, name) for name in ChangeSummary.__struct_fields__}
    fields = {"change": command.change.__struct_config__.tag, "command_id": command.command_id}
    logger.info("applied an operator's change", extra={"fields": fields | counts})
    return reply


async def redirect_to_dashboard(coordinator: Coordinator, request: HttpRequest) -> Response:
    return Response(302, b"", [("location", schema.DASHBOARD_PATH)])


@register_report()
async def get_metrics(context: ReportContext, request: HttpRequest) -> Response:
    state = context.state
    scrape = Scrape(
        clock_offset_s=context.clock.get_time_s() - state.time_ms / 1000,
        chain=await build_chain_status(state, context.clock.scale),
        replica=context.build_status(),
        round_count=context.round_count,
        response_counts=context.response_counts,
    )
    return build_operator_response(scrape.encode_metrics(), METRICS_TYPE)


def parse_query(request: HttpRequest, query_type: type[T]) -> T:
    try:
        return msgspec.convert(dict(parse_qsl(request.query, keep_blank_values=True)), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise ProtocolError(f"invalid query: {error}") from error


def check_key(keys: Container[str], parameter_name: str, key: str | None) -> None:
    if key is not None and key not in keys:
        raise RefusedError(Refusal(RefusalCode.NOT_FOUND, f"{parameter_name} {key[:100]!r} is unknown"))


async def _export_records(
    name: str, file_format: str, record_type: type[msgspec.Struct], batches: AsyncIterator[Sequence[msgspec.Struct]]
) -> Response:
    if file_format == "json":
        return build_operator_response(await encode_json_array(batches), JSON_TYPE)
    disposition = ("content-disposition", f'attachment; filename="{name}.csv"')
    return build_operator_response(await encode_csv(record_type, batches), CSV_TYPE, disposition)
