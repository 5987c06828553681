"""What `backup restore` and `replicas force-start` share."""

from collections.abc import Callable
from pathlib import Path

import click
import msgspec

from fedbandit.admin.recovery import Recovery
from fedbandit.cli.csv_options import INPUT_FILE
from fedbandit.coordinator.admin.formatting import format_minute
from fedbandit.coordinator.caps.report import SUSPENSION_WARNING
from fedbandit.coordinator.restore.forks import describe_uncertain_fields
from fedbandit.server.config import ReplicaConfig
from fedbandit.server.http import generate_token

MAX_LISTED_ID_COUNT = 20


def _parse_change_numbers(text: str) -> tuple[int, ...]:
    return () if text == "none" else tuple(map(int, text.split(",")))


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
_OPTIONS = (
    admin_token_option,
    click.option(
        "--assume-stopped",
        "stopped_names",
        metavar="NAME",
        multiple=True,
        help="A replica whose host does not answer, and which you know to be stopped or lost.",
    ),
    click.option(
        "--assume-local",
        "is_host_confirmed",
        is_flag=True,
        help="This is the replica's host, although it lacks the replica's address, as behind NAT.",
    ),
    click.option(
        "--min-epoch",
        type=click.IntRange(0, 2**52),
        default=0,
        help="Give one above the epoch that a store has seen, if `status` or a store's last_error names one.",
    ),
    click.option(
        "--applied-changes",
        "applied_numbers",
        metavar="N,...|none",
        type=_parse_change_numbers,
        help="If the command lists changes that release 0.1 or 0.2 recorded: the numbers of those that took effect.",
    ),
)


def add_recovery_options(function: Callable[..., None]) -> Callable[..., None]:
    """Add an option for each field of `RecoveryOptions`."""
    for option in reversed(_OPTIONS):
        function = option(function)
    return function


def describe_unconfirmed_stores(store_count: int) -> str:
    return (
        f"Warning: {store_count:,} stores may have lost their grants in a restore. If one starts without a state "
        "directory, it shares nothing in that budget period. Run `stores confirm-new` for those that have never run; "
        "`stores list --condition unconfirmed` shows the candidates."
    )


def print_recovery(recovery: Recovery, config: ReplicaConfig, admin_token: str | None) -> None:
    state, report = recovery.state, recovery.report
    for warning in recovery.warnings:
        click.echo(f"Warning: {warning}", err=True)
    for record, reason in report.skipped:
        click.echo(
            f"Skipped the recorded change {msgspec.json.encode(record.change).decode()[:200]}: {reason}", err=True
        )
    for record in report.deferred:
        click.echo(f"Applied the deferred recall {msgspec.json.encode(record.change).decode()[:200]}.")
    if report.forks:
        epoch, number = min(report.forks)
        click.echo(
            f"Warning: from change {number} on, epoch {epoch} had two histories. Both are merged, and where they set "
            "the same value, the later change holds; see `fedbandit changes list`.",
            err=True,
        )
    for description in describe_uncertain_fields(report.uncertain_fields):
        click.echo(f"Warning: {description}", err=True)
    for entry in report.overridden:
        click.echo(
            f"Warning: {entry.action} by {entry.user} at {format_minute(entry.time_ms / 1000)} may be lost, because a "
            f"later epoch had set the same value; repeat it. It changed {entry.head.decode()[:200].strip()}",
            err=True,
        )
    if report.missing_change_count:
        click.echo(f"Warning: {report.missing_change_count:,} operator changes have no record here.", err=True)
    if overlap_count := sum(account.previous_token_hash is not None for account in state.accounts.values()):
        click.echo(
            f"Warning: the previous tokens of {overlap_count:,} stores are valid until their new ones are used.",
            err=True,
        )
    if store_ids := report.revoked_store_ids:
        missing_count = sum(state.accounts[store_id].missing_count for store_id in store_ids)
        click.echo(
            f"Warning: {len(store_ids):,} revoked stores cannot resend their increments, of which at least "
            f"{missing_count:,} are missing, until `stores rotate-token` gives them a new token: "
            f"{', '.join(store_ids[:MAX_LISTED_ID_COUNT])}{', ...' if store_ids[MAX_LISTED_ID_COUNT:] else ''}",
            err=True,
        )
    if unconfirmed_count := sum(each.is_unconfirmed and bool(each.token_hash) for each in state.accounts.values()):
        click.echo(f"{describe_unconfirmed_stores(unconfirmed_count)} `status` shows if that remains so.", err=True)
    if any(offer.has_cap for offer in state.catalogue.offers):
        click.echo(f"Warning: {SUSPENSION_WARNING}", err=True)
    click.echo(
        f"Epoch {recovery.epoch} starts from the state of {format_minute(state.time_ms / 1000)}, with "
        f"{state.merged_count:,} increments and {report.recovered_change_count:,} repeated operator changes.\n"
        f"A change that was made after {format_minute(recovery.settings_time_s)} through the API or from another "
        "directory is lost, unless another replica still has its settings.backup.\n"
        f"The new log is in {Path(config.replication.data_directory).absolute()}, which must be on {config.host}.\n"
        f"Start {config.name}, then the others, before any new change. Stores send the missing increments again."
    )
    if admin_token is not None:
        click.echo(f'Put this line into admin.toml:\ntoken = "{admin_token}"')
