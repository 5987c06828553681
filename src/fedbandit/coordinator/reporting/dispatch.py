"""Chooses the process in which a report runs. The core has already checked the request's token and quorum."""

import asyncio
import functools
from collections.abc import Awaitable, Callable

from fedbandit.coordinator.reporting.forwarding import ReportProcessError
from fedbandit.coordinator.reporting.messages import ReportContext, ReportRequest
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import HttpRequest, Response

REPORT_TIMEOUT_S = 55.0
ESSENTIAL_TIMEOUT_S = 5.0

ReportHandler = Callable[[ReportContext, HttpRequest], Awaitable[Response]]
RouteHandler = Callable[[Coordinator, HttpRequest], Awaitable[Response]]

REPORT_HANDLERS: dict[str, ReportHandler] = {}
"""By module and name, which are the same in both processes."""


def register_report(*, is_essential: bool = False) -> Callable[[ReportHandler], RouteHandler]:
    """The core answers an essential report itself if the process does not, so that no recall depends on the process."""

    def wrap_handler(handler: ReportHandler) -> RouteHandler:
        REPORT_HANDLERS[name := f"{handler.__module__}:{handler.__name__}"] = handler

        @functools.wraps(handler)
        async def handle_request(coordinator: Coordinator, request: HttpRequest) -> Response:
            if not coordinator.reports.is_enabled:
                return await handler(coordinator, request)
            counts = coordinator.round_count, dict(coordinator.response_counts)
            report = ReportRequest(name, request, coordinator.build_status(), *counts)
            timeout_s = ESSENTIAL_TIMEOUT_S if is_essential else REPORT_TIMEOUT_S
            try:
                async with asyncio.timeout(timeout_s):
                    reply = await coordinator.reports.forward_request(report)
            except (TimeoutError, ReportProcessError) as error:
                if is_essential:
                    return await handler(coordinator, request)
                message = str(error) or f"the report process has not answered within {timeout_s:.0f} s"
                raise RefusedError(Refusal(RefusalCode.UNAVAILABLE, message)) from error
            if reply.refusal is not None:
                raise RefusedError(reply.refusal)
            return reply.response

        return handle_request

    return wrap_handler
