"""Uploads a flyer as CSV, shows its errors or its differences from the catalogue, and then applies it.

The preview carries the planned change, so any replica can apply it, and none stores an upload.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Iterator
from typing import Any

import msgspec

from fedbandit.coordinator.console.forms import Form, parse_form
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.submissions import build_basis_fields, submit_form
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.changes import UpsertOffers
from fedbandit.coordinator.operator_changes.offer_import import OfferImport, plan_import
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.limits import MAX_OFFER_COUNT
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import HttpRequest, Response
from fedbandit.spreadsheets import readers
from fedbandit.spreadsheets.table import UploadedFile
from fedbandit.spreadsheets.time_cells import DATE_ORDERS, load_time_zone

MAX_FLYER_BYTES = 8 * 1024 * 1024
MAX_FILE_NAME_LENGTH = 100

_CHOICES = {"encoding": ("utf-8", "cp1252", "utf-16"), "decimal_mark": ("", ".", ","), "date_order": ("", *DATE_ORDERS)}
_CONFLICT = Refusal(
    RefusalCode.CONFLICT, "nothing was changed, because offers have changed since the preview; upload the flyer again"
)


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return _render_flyer(coordinator, request, {})


async def preview_flyer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    return await _build_preview(coordinator, request)


@register_report()
async def _build_preview(context: ReportContext, request: HttpRequest) -> Response:
    form = await asyncio.to_thread(parse_form, request)
    catalogue, position = context.state.catalogue, context.state.change_position
    warnings: list[str] = []
    try:
        plan = await asyncio.to_thread(_read_flyer, form, catalogue, warnings)
        check_new_change(context.state, plan.change)
        summary = plan_change(context.state, plan.change).summary
    except InputError as error:
        return _render_flyer(context, request, form.fields, 400, errors=str(error).splitlines(), warnings=warnings)
    fields = build_basis_fields(position) | {"change": msgspec.json.encode(plan.change).decode()}
    values = {"differences": plan.differences, "summary": summary, "basis": fields, "warnings": warnings}
    return _render_flyer(context, request, form.fields, 200, **values)


async def apply_flyer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    def decode_change() -> UpsertOffers:
        try:
            return msgspec.json.decode(form.fields.get("change", ""), type=UpsertOffers)
        except (msgspec.DecodeError, RecursionError) as error:
            raise ProtocolError(f"invalid form: {error}") from error

    try:
        return await submit_form(coordinator, request, form, decode_change)
    except RefusedError as error:
        raise RefusedError(_CONFLICT) if error.refusal.code is RefusalCode.CONFLICT else error from None


def _read_flyer(form: Form, catalogue: Catalogue, warnings: list[str]) -> OfferImport:
    name, content = form.files.get("file", ("", b""))
    if not name:
        raise InputError("choose a file")
    if len(content) > MAX_FLYER_BYTES:
        raise InputError(f"the file has {len(content):,} bytes, and the limit is {MAX_FLYER_BYTES:,}")
    choices = {key: form.fields.get(key, values[0]) for key, values in _CHOICES.items()}
    for key, value in choices.items():
        if value not in _CHOICES[key]:
            raise InputError(f"{key} {value[:20]!r} is not one of {_CHOICES[key]}")
    options = readers.CsvOptions(
        choices["encoding"],
        choices["decimal_mark"] or None,
        choices["date_order"] or None,
        load_time_zone(form.fields.get("time_zone", "").strip() or "UTC"),
        max_error_count=MAX_OFFER_COUNT + 1,
    )
    file = UploadedFile("".join(filter(str.isprintable, name[:MAX_FILE_NAME_LENGTH])), content)
    with _capture_warnings(warnings):
        offers, copied_fields = readers.read_offer_updates(file, options, catalogue.offers)
    plan = plan_import(offers, catalogue, retires_others="retires_others" in form.fields)
    return OfferImport(msgspec.structs.replace(plan.change, copied_fields=copied_fields), plan.differences)


@contextlib.contextmanager
def _capture_warnings(warnings: list[str]) -> Iterator[None]:
    """Divert what the reader logs in this thread, which the command line prints, to `warnings`."""
    thread_id = threading.get_ident()

    def divert_record(record: logging.LogRecord) -> bool:
        if record.thread == thread_id:
            warnings.append(record.getMessage())
        return record.thread != thread_id

    readers.logger.addFilter(divert_record)
    try:
        yield
    finally:
        readers.logger.removeFilter(divert_record)


def _render_flyer(
    context: ReportContext, request: HttpRequest, fields: dict[str, str], status: int = 200, **values: Any
) -> Response:
    defaults = {"errors": (), "warnings": (), "summary": None, "is_refreshed": False}
    values = describe_visit(context, request) | defaults | values
    return render_page("flyer.html", status=status, fields=fields, choices=_CHOICES, **values)
