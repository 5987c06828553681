"""The route that lists the caps, and what has been granted of them."""

from fedbandit.coordinator.caps.report import build_caps_report
from fedbandit.coordinator.service import Coordinator
from fedbandit.server.http import HttpRequest, Response, build_json_response


async def get_caps(coordinator: Coordinator, request: HttpRequest) -> Response:
    return build_json_response(build_caps_report(coordinator.state))
