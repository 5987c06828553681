"""fedbandit upgrade"""

import click

from fedbandit.admin import upgrade
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import dry_run_option, session_option


@click.group()
def command() -> None:
    """End a rolling upgrade."""


@command.command("finalize")
@session_option
@dry_run_option
def finalize_upgrade(session: AdminSession, is_dry_run: bool) -> None:
    """Turn on the formats and commands of the release that every replica and gateway now runs.

    Until then, any of them can go back to the previous release. Afterwards, that release refuses to start.
    """
    old_version, new_version = upgrade.finalize_upgrade(session, is_dry_run=is_dry_run)
    if old_version >= new_version:
        click.echo(f"The cluster version is {old_version} already.")
    elif is_dry_run:
        click.echo(f"Dry run, nothing was changed. The cluster version would rise from {old_version} to {new_version}.")
    else:
        click.echo(f"The cluster version rose from {old_version} to {new_version}.")
