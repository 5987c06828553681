"""Uploads a flyer as CSV or XLSX, shows its errors or its differences from the catalogue, and then applies it.

The preview carries the planned change, so any replica can apply it, and none stores an upload.
"""

import asyncio
from typing import Any

import msgspec

from fedbandit.coordinator.console.dates import get_default_time_zone_name, list_time_zones
from fedbandit.coordinator.console.forms import Form, parse_form
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.submissions import (
    RejectedFormError,
    build_basis_fields,
    describe_consequences,
    redirect_to_offers,
    submit_form,
)
from fedbandit.coordinator.console.upload_process import FlyerJob, UploadResult, parse_upload
from fedbandit.coordinator.console.uploads import CHOICES, build_upload
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.operator_changes.consequences import list_consequences
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.server.http import HttpRequest, Response
from fedbandit.spreadsheets.readers import locate_offer_error

_CONFLICT_MESSAGE = "nothing was changed, because offers have changed since the preview; upload the flyer again"


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return _render_flyer(coordinator, request, {})


async def preview_flyer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    return await _build_preview(coordinator, request)


@register_report()
async def _build_preview(context: ReportContext, request: HttpRequest) -> Response:
    form = await asyncio.to_thread(parse_form, request)
    catalogue, position = context.state.catalogue, context.state.change_position
    flyer = UploadResult()
    try:
        zone_names = list(map(str, list_time_zones(context.state, request)))
        flyer = await parse_upload(FlyerJob(build_upload(form), catalogue, "retires_others" in form.fields, zone_names))
        if flyer.change is None:
            raise InputError("\n".join(flyer.errors))
        check_new_change(context.state, flyer.change)
        summary = plan_change(context.state, flyer.change).summary
    except InputError as error:
        errors = locate_offer_error(str(error), flyer.locations).splitlines()
        return _render_flyer(context, request, form.fields, 400, errors=errors, warnings=flyer.warnings)
    fields = build_basis_fields(position) | {"change": msgspec.json.encode(flyer.change).decode()}
    consequences = list_consequences(context.state, flyer.change)
    warnings = flyer.warnings + [each.message for each in consequences]
    values = {"differences": flyer.differences, "summary": summary, "basis": fields, "warnings": warnings}
    return _render_flyer(context, request, form.fields, 200, **values, **describe_consequences(consequences))


async def apply_flyer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    def decode_change() -> UpsertOffers:
        try:
            return msgspec.json.decode(form.fields.get("change", ""), type=UpsertOffers)
        except (msgspec.DecodeError, RecursionError) as error:
            raise ProtocolError(f"invalid form: {error}") from error

    try:
        return redirect_to_offers(
            request, await submit_form(coordinator, request, form, decode_change, _CONFLICT_MESSAGE)
        )
    except RejectedFormError as error:
        if not error.consequences:
            raise
        errors = [each.message for each in error.consequences if each.needs_confirmation]
        return _render_flyer(coordinator, request, {}, error.status, errors=errors)


def _render_flyer(
    context: ReportContext, request: HttpRequest, fields: dict[str, str], status: int = 200, **values: Any
) -> Response:
    defaults = {"errors": (), "warnings": (), "summary": None, "is_refreshed": False}
    values = describe_visit(context, request) | defaults | values
    fields = {"time_zone": get_default_time_zone_name(request)} | fields
    return render_page("flyer.html", status=status, fields=fields, choices=CHOICES, **values)
