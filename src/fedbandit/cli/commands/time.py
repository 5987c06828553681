"""fedbandit time"""

import click

from fedbandit.admin import clocks
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import dry_run_option, session_option
from fedbandit.coordinator.admin.formatting import format_duration, format_minute


@click.group()
def command() -> None:
    """Correct the time by which offers start and end."""


@command.command("correct")
@session_option
@dry_run_option
def correct_time(session: AdminSession, is_dry_run: bool) -> None:
    """Step logged time, forward or back, to the time on which this machine and a replica agree.

    Set the wrong clocks first. Stores adopt the time with their next view. No budget period moves back.
    """
    old_s, new_s = clocks.correct_time(session, is_dry_run=is_dry_run)
    click.echo(
        f"{'Dry run, nothing was changed. Logged time would move' if is_dry_run else 'Logged time moved'} "
        f"{'back' if new_s < old_s else 'forward'} by {format_duration(abs(new_s - old_s))}, "
        f"from {format_minute(old_s)} to {format_minute(new_s)}."
    )
