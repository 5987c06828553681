"""Measures the latest holdout's gain from an uploaded file of totals. No replica stores the file or the result."""

import asyncio
from typing import Any

from fedbandit.coordinator.console.forms import Form, parse_form
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.upload_process import TotalsJob, UploadResult, parse_upload
from fedbandit.coordinator.console.uploads import CHOICES, build_upload
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.errors import InputError
from fedbandit.server.http import HttpRequest, Response


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return _render_holdout(coordinator, request, {}, UploadResult())


async def compare_totals(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    return await _build_comparison(coordinator, request)


@register_report()
async def _build_comparison(context: ReportContext, request: HttpRequest) -> Response:
    form, design = await asyncio.to_thread(parse_form, request), context.state.holdout_design
    try:
        if design is None or not design.encoded_blocks:
            raise InputError("the chain has no record of a draw; use `fedbandit holdout compare`")
        if form.fields.get("start_s") != str(design.start_s):
            raise InputError("another holdout has started since the page was opened; check its dates")
        result = await parse_upload(TotalsJob(build_upload(form), design.encoded_blocks))
    except InputError as error:
        result = UploadResult(errors=[str(error)])
    return _render_holdout(context, request, form.fields, result)


def _render_holdout(
    context: ReportContext, request: HttpRequest, fields: dict[str, str], result: UploadResult
) -> Response:
    values: dict[str, Any] = describe_visit(context, request) | {
        "design": context.state.holdout_design,
        "fields": fields,
        "choices": {name: CHOICES[name] for name in ("decimal_mark", "encoding")},
        "result": result,
        "is_refreshed": False,
    }
    return render_page("holdout.html", status=400 if result.errors else 200, **values)
