"""Uploads a flyer as CSV or XLSX, shows its errors or its differences from the catalogue, and then applies it.

The preview carries the planned change, so any replica can apply it, and none stores an upload.
"""

import asyncio
import re
from typing import Any

import msgspec

from fedbandit.coordinator.console.flyer_process import FlyerJob, ParsedFlyer, parse_flyer
from fedbandit.coordinator.console.flyer_warnings import list_warnings
from fedbandit.coordinator.console.forms import Form, parse_form
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.submissions import build_basis_fields, redirect_to_offers, submit_form
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.server.http import HttpRequest, Response
from fedbandit.spreadsheets.table import UploadedFile

MAX_FLYER_BYTES = 8 * 1024 * 1024
MAX_FILE_NAME_LENGTH = 100

_CHOICES = {
    "decimal_mark": {"": "as the file shows", ".": ". as in 1,234.50", ",": ", as in 1.234,50"},
    "date_order": {"": "as the file shows", "dmy": "dmy: 31/01/27", "mdy": "mdy: 01/31/27", "ymd": "ymd: 27/01/31"},
    "encoding": {"utf-8": "utf-8: CSV UTF-8", "cp1252": "cp1252: Excel's plain CSV", "utf-16": "utf-16: Unicode Text"},
}
"""The label of each value. The first is the default."""
_OPTION = re.compile(r"(pass )?--(encoding|decimal-mark|date-order|sheet)\b")
_CONFLICT_MESSAGE = "nothing was changed, because offers have changed since the preview; upload the flyer again"


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return _render_flyer(coordinator, request, {})


async def preview_flyer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    return await _build_preview(coordinator, request)


@register_report()
async def _build_preview(context: ReportContext, request: HttpRequest) -> Response:
    form = await asyncio.to_thread(parse_form, request)
    catalogue, position = context.state.catalogue, context.state.change_position
    flyer = ParsedFlyer()
    try:
        flyer = await parse_flyer(_build_job(form, catalogue))
        if flyer.change is None:
            raise InputError("\n".join(map(_name_fields, flyer.errors)))
        check_new_change(context.state, flyer.change)
        summary = plan_change(context.state, flyer.change).summary
    except InputError as error:
        return _render_flyer(
            context, request, form.fields, 400, errors=str(error).splitlines(), warnings=flyer.warnings
        )
    fields = build_basis_fields(position) | {"change": msgspec.json.encode(flyer.change).decode()}
    warnings = flyer.warnings + list_warnings(context.state, flyer.change)
    values = {"differences": flyer.differences, "summary": summary, "basis": fields, "warnings": warnings}
    return _render_flyer(context, request, form.fields, 200, **values)


async def apply_flyer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    def decode_change() -> UpsertOffers:
        try:
            return msgspec.json.decode(form.fields.get("change", ""), type=UpsertOffers)
        except (msgspec.DecodeError, RecursionError) as error:
            raise ProtocolError(f"invalid form: {error}") from error

    return redirect_to_offers(await submit_form(coordinator, request, form, decode_change, _CONFLICT_MESSAGE))


def _build_job(form: Form, catalogue: Catalogue) -> FlyerJob:
    name, content = form.files.get("file", ("", b""))
    if not name:
        raise InputError("choose a file")
    if len(content) > MAX_FLYER_BYTES:
        raise InputError(f"the file has {len(content):,} bytes, and the limit is {MAX_FLYER_BYTES:,}")
    choices = {key: form.fields.get(key, next(iter(labels))) for key, labels in _CHOICES.items()}
    for key, value in choices.items():
        if value not in _CHOICES[key]:
            raise InputError(f"{key} {value[:20]!r} is not one of {list(_CHOICES[key])}")
    return FlyerJob(
        UploadedFile("".join(filter(str.isprintable, name[:MAX_FILE_NAME_LENGTH])), content),
        catalogue,
        "retires_others" in form.fields,
        choices["encoding"],
        choices["decimal_mark"] or None,
        choices["date_order"] or None,
        form.fields.get("time_zone", "").strip() or "UTC",
        form.fields.get("sheet") or None,
    )


def _name_fields(error: str) -> str:
    """Replace each option of the command line by its field of the form."""
    return _OPTION.sub(
        lambda match: f"{'choose ' if match[1] else ''}\u201c{match[2].replace('-', ' ').capitalize()}\u201d", error
    )


def _render_flyer(
    context: ReportContext, request: HttpRequest, fields: dict[str, str], status: int = 200, **values: Any
) -> Response:
    defaults = {"errors": (), "warnings": (), "summary": None, "is_refreshed": False}
    values = describe_visit(context, request) | defaults | values
    return render_page("flyer.html", status=status, fields=fields, choices=_CHOICES, **values)
