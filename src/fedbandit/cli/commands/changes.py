"""fedbandit changes"""

from collections.abc import Iterator
from datetime import tzinfo
from pathlib import Path

import click

from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import parse_argument_id, session_option
from fedbandit.cli.csv_options import add_date_options
from fedbandit.cli.output import format_option, json_option, print_table, write_json
from fedbandit.coordinator.admin.formatting import format_minute
from fedbandit.coordinator.admin.schema import AUDIT_PATH
from fedbandit.coordinator.audit.reports import ChangeEntry, describe_difference, describe_omission
from fedbandit.spreadsheets.readers import parse_period

MAX_PRINTED_DIFFERENCE_COUNT = 10
MAX_PRINTED_LENGTH = 300


@click.group()
def command() -> None:
    """Read the audit trail."""


@command.command("list")
@click.option("--user", type=parse_argument_id, metavar="NAME", help="Only this user's changes, or '(admin token)'.")
@click.option("--action", type=parse_argument_id, metavar="TYPE", help="Such as update_offers or restore.")
@click.option("--id", "object_id", type=parse_argument_id, metavar="ID", help="Only this offer, store or user.")
@click.option("--start", default="", metavar="DATE", help="Only changes from this time on.")
@click.option("--end", default="", metavar="DATE", help="A date without a time includes that whole day.")
@click.option("--limit", type=click.IntRange(1, 2**31), metavar="COUNT", help="Only this many of the newest.")
@add_date_options
@session_option
@format_option
@json_option
def list_changes(
    user: str | None,
    action: str | None,
    object_id: str | None,
    start: str,
    end: str,
    limit: int | None,
    date_order: str | None,
    time_zone: tzinfo,
    session: AdminSession,
    output_format: str,
    json_path: Path | None,
) -> None:
    """Show each change with its user, time, and old and new values, oldest first."""
    start_s, end_s = parse_period(start, end, date_order, time_zone)
    filters = {"user": user, "action": action, "id": object_id, "start_s": start_s, "end_s": end_s, "limit": limit}
    query = {name: str(value) for name, value in filters.items() if value is not None}
    if output_format != "table":
        click.echo(session.client.export_records(AUDIT_PATH, format=output_format, **query), nl=False)
        if json_path is None:
            return
    entries = session.client.get_changes(**query)
    if output_format == "table":
        rows = (row for entry in entries for row in _format_entry(entry, time_zone))
        print_table(("time", "user", "interface", "action", "old and new values"), rows)
    write_json(json_path, {"changes": entries})


def _format_entry(entry: ChangeEntry, time_zone: tzinfo) -> Iterator[tuple[str, ...]]:
    lines = list(map(describe_difference, entry.differences[:MAX_PRINTED_DIFFERENCE_COUNT]))
    lines = [line if len(line) <= MAX_PRINTED_LENGTH else f"{line[:MAX_PRINTED_LENGTH]}..." for line in lines]
    if hidden_count := len(entry.differences) - len(lines):
        lines.append(f"{hidden_count:,} more; see --format csv")
    if entry.omitted_count:
        lines.append(describe_omission(entry))
    cells: tuple[str, ...] = (format_minute(entry.time_s, time_zone), entry.user, entry.interface, entry.action)
    for line in lines:
        yield *cells, line
        cells = ("",) * len(cells)
