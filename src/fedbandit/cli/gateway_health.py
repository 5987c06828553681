"""The table of gateways in `fedbandit status` and `fedbandit gateways list`."""

from collections.abc import Sequence

import click

from fedbandit.admin.health import has_expired
from fedbandit.cli.output import print_table
from fedbandit.coordinator.admin.formatting import format_minute
from fedbandit.server.replica_status import GatewayLinks


def print_gateways(gateways: Sequence[GatewayLinks]) -> None:
    titles = ("gateway", "name", "state", "version", "workers", "held downloads", "certificate expires")
    print_table(titles, map(_format_gateway, gateways))
    for gateway in gateways:
        if has_expired(gateway):
            click.echo(
                f"Warning: stores refuse the expired certificate of {gateway.name}. Run `fedbandit certificates "
                f"renew`, copy gateways/{gateway.name}/ to its host, and restart it."
            )
        if gateway.stalled_count:
            click.echo(
                f"Warning: {gateway.stalled_count} of the workers of {gateway.name} cannot keep up. Check the "
                "bandwidth of its link to the replicas, its CPUs and its file limit."
            )
        if gateway.missing_replica_count:
            click.echo(
                f"Warning: the gateway.toml of {gateway.name} lacks {gateway.missing_replica_count} of the replicas, "
                f"so it cannot fail over to them. Copy gateways/{gateway.name}/ to its host again, and restart it."
            )


def _format_gateway(gateway: GatewayLinks) -> list[object]:
    if gateway.certificate_expiry_s is None:
        return [gateway.url, gateway.name, "down", None, None, None, None]
    counts = gateway.worker_count, f"{gateway.held_count:,}"
    return [
        gateway.url,
        gateway.name,
        "expired" if has_expired(gateway) else "stalled" if gateway.stalled_count else "connected",
        gateway.version,
        *counts,
        format_minute(gateway.certificate_expiry_s),
    ]
