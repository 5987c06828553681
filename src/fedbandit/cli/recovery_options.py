"""What `backup restore` and `replicas force-start` share."""

from pathlib import Path

import click

from fedbandit.admin.recovery import Recovery
from fedbandit.cli.csv_options import INPUT_FILE
from fedbandit.coordinator.admin.formatting import format_minute
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import generate_token

replica_argument = click.argument("replica_path", metavar="REPLICA.toml", type=INPUT_FILE)
changes_option = click.option(
    "--changes",
    "changes_path",
    required=True,
    type=INPUT_FILE,
    help="The current changes.sqlite from beside admin.toml. Its later changes, such as revoked tokens, are repeated.",
)
admin_token_option = click.option(
    "--new-admin-token",
    "admin_token",
    is_flag=True,
    callback=lambda _context, _parameter, is_set: generate_token() if is_set else None,
    help="Replace a lost admin token, and print the new one.",
)


def print_recovery(recovery: Recovery, config: ReplicaConfig, admin_token: str | None) -> None:
    for error in recovery.change_errors:
        click.echo(f"Skipped a recorded change: {error}", err=True)
    click.echo(
        f"Epoch {recovery.epoch} starts from the state of {format_minute(recovery.source_time_s)}, with "
        f"{recovery.merged_count:,} increments and {recovery.repeated_change_count:,} repeated operator changes.\n"
        f"It is in {Path(config.replication.data_directory).absolute()}, which must be on {config.host}.\n"
        f"Start {config.name}, then the others. Stores send the missing increments again by themselves."
    )
    if admin_token is not None:
        click.echo(f'Put this line into admin.toml:\ntoken = "{admin_token}"')
