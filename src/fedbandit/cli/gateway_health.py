"""The table of gateways in `fedbandit status` and `fedbandit gateways list`."""

from collections.abc import Sequence

from fedbandit.cli.output import print_table
from fedbandit.coordinator.admin.formatting import format_minute
from fedbandit.server.replica_status import GatewayLinks


def print_gateways(gateways: Sequence[GatewayLinks]) -> None:
    titles = ("gateway", "name", "state", "version", "workers", "held downloads", "certificate expires")
    print_table(titles, map(_format_gateway, gateways))


def _format_gateway(gateway: GatewayLinks) -> list[object]:
    if gateway.certificate_expiry_s is None:
        return [gateway.url, gateway.name, "down", None, None, None, None]
    counts = gateway.worker_count, f"{gateway.held_count:,}"
    return [
        gateway.url,
        gateway.name,
        "connected",
        gateway.version,
        *counts,
        format_minute(gateway.certificate_expiry_s),
    ]
