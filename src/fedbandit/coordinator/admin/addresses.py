"""The route that names the gateways, and the URLs that stores learn."""

from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.gateways import Addresses
from fedbandit.server.http import HttpRequest, Response, build_json_response


async def get_addresses(coordinator: Coordinator, request: HttpRequest) -> Response:
    state = coordinator.state
    gateway_urls = {name: gateway.url for name, gateway in state.gateways.items()}
    return build_json_response(Addresses(gateway_urls, state.list_store_urls(), bool(state.store_urls)))
