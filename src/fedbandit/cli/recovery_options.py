"""What `backup restore` and `replicas force-start` share."""

from pathlib import Path

import click

from fedbandit.admin.recovery import Recovery
from fedbandit.cli.csv_options import INPUT_FILE
from fedbandit.coordinator.admin.formatting import format_minute

replica_argument = click.argument("replica_path", metavar="REPLICA.toml", type=INPUT_FILE)
changes_option = click.option(
    "--changes",
    "changes_path",
    required=True,
    type=INPUT_FILE,
    help="The current changes.sqlite from beside admin.toml. Its later changes, such as revoked tokens, are repeated.",
)


def print_recovery(recovery: Recovery, replica_path: Path) -> None:
    for error in recovery.change_errors:
        click.echo(f"Skipped a recorded change: {error}", err=True)
    click.echo(
        f"Epoch {recovery.epoch} starts from the state of {format_minute(recovery.source_time_s)}, with "
        f"{recovery.merged_count:,} increments and {recovery.repeated_change_count:,} repeated operator changes.\n"
        f"Start the replica of {replica_path}, then the others. Stores send the missing increments again by themselves."
    )
