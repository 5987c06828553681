"""What `fedbandit status` and `fedbandit aggregator status` share: the table of replicas, --wait and the exit code."""

from collections.abc import Sequence

import click

from fedbandit.admin.health import ReplicaReport, count_unlisted_replicas, is_degraded
from fedbandit.cli.output import print_table
from fedbandit.coordinator.admin.formatting import format_minute

DEGRADED_EXIT_CODE = 3

wait_option = click.option(
    "--wait",
    "timeout_s",
    type=click.FloatRange(0, 86_400),
    default=0,
    metavar="SECONDS",
    help="First wait this long for exit code 0.",
)


def print_replicas(reports: Sequence[ReplicaReport]) -> None:
    titles = ("replica", "name", "state", "position", "version", "certificate expires", "detail")
    print_table(titles, map(_format_replica, reports))
    if count := count_unlisted_replicas(reports):
        click.echo(
            f"Warning: replica_urls in this configuration does not reach {count} of the replicas, so they may be "
            "down. List each one's own address, as the deployment directory does."
        )


def exit_if_degraded(reports: Sequence[ReplicaReport]) -> None:
    if is_degraded(reports):
        raise click.exceptions.Exit(DEGRADED_EXIT_CODE)


def _format_replica(report: ReplicaReport) -> list[object]:
    if (status := report.status) is None:
        return [report.url, None, "waiting" if report.is_running else "down", None, None, None, report.error]
    state = "unavailable" if not status.is_available else "leader" if status.is_leader else "follower"
    detail = "" if status.is_available else status.detail
    expiry = format_minute(status.certificate_expiry_s)
    return [report.url, status.name, state, status.position, status.version, expiry, detail]
