"""fedbandit holdout"""

import random
from pathlib import Path

import click
from msgspec.structs import replace

from fedbandit.admin.deployment_directory import lock_directory
from fedbandit.admin.holdout import FILE_NAME, draw_blocks, load_assignment, save_assignment
from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import (
    confirm_option,
    create_config_option,
    deployment_session_option,
    find_deployment_config,
    parse_argument_id,
)
from fedbandit.cli.csv_options import INPUT_FILE, decimal_mark_option, encoding_option
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.coordinator.admin.formatting import format_gain, format_minute, format_value
from fedbandit.coordinator.admin.schema import StoreRecord
from fedbandit.coordinator.holdout.assignment import Assignment, HoldoutDesign, encode_blocks
from fedbandit.coordinator.holdout.comparison import compare_groups, describe_omitted_stores
from fedbandit.coordinator.holdout.consequences import EXISTING_SYSTEM_RELEASE, is_before_release
from fedbandit.coordinator.operator_changes.changes import SetHoldout
from fedbandit.coordinator.operator_changes.consequences import check_consequences
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import has_file
from fedbandit.spreadsheets.readers import CsvOptions
from fedbandit.spreadsheets.store_totals import read_store_totals


@click.group()
def command() -> None:
    """Measure the gain against a random holdout of stores that do not learn."""


@command.command("start")
@click.argument("csv_path", metavar="TRAFFIC.csv", type=INPUT_FILE)
@click.option("--share", type=float, default=0.05, show_default=True, help="The holdout's share of the stores.")
@click.option(
    "--offer",
    "offer_ids",
    metavar="OFFER_ID",
    multiple=True,
    type=parse_argument_id,
    help="The holdout serves this offer, or one of several at random.  [default: any offer at random]",
)
@click.option(
    "--existing-system",
    "uses_existing_system",
    is_flag=True,
    help="The holdout serves no offer. Its decisions tell the terminals to ask the chain's existing system.",
)
@confirm_option
@deployment_session_option
@encoding_option
@decimal_mark_option
def start_holdout(
    csv_path: Path,
    share: float,
    offer_ids: tuple[str, ...],
    uses_existing_system: bool,
    session: AdminSession,
    encoding: str,
    decimal_mark: str | None,
) -> None:
    """Draw the holdout from the listed stores, stratified by segment and traffic.

    Columns: store_id, and checkouts in any past period. Repeating the command applies the same draw again.
    """
    if not 1e-6 <= share <= 0.5:
        raise InputError(f"--share must be above 0 and at most 0.5, not {share:g}")
    if offer_ids and uses_existing_system:
        raise InputError("--offer and --existing-system exclude each other")
    click.get_current_context().with_resource(lock_directory(session.config_path.parent))
    path = session.config_path.with_name(FILE_NAME)
    assignment = load_assignment(path) if has_file(path) else None
    if assignment is not None and assignment.end_s is None:
        click.echo(f"Keeping the draw and the offers in {path}. For others, run `fedbandit holdout stop` first.")
    else:
        totals = read_store_totals(csv_path, CsvOptions(encoding, decimal_mark), has_value=False)
        records = [record for record in session.client.get_stores() if record.token_hash]
        segments = {record.store_id: record.segment for record in records}
        if unknown_ids := sorted(totals.keys() - segments.keys()):
            raise InputError(
                f"{csv_path}: {len(unknown_ids):,} stores are unknown or revoked, such as {unknown_ids[0]!r}"
            )
        if uses_existing_system:
            _check_client_versions(csv_path, [record for record in records if record.store_id in totals])
        blocks = draw_blocks({key: row[0] for key, row in totals.items()}, segments, share, random.SystemRandom())
        drawn_ids = tuple(store_id for block in blocks for store_id in block.holdout_ids)
        start_s = session.client.get_status().time_s
        preview = session.client.preview_change(
            SetHoldout(drawn_ids, offer_ids, HoldoutDesign(start_s, uses_existing_system))
        )
        check_consequences(preview.consequences, session.is_confirmed)
        if assignment is not None:
            click.echo(
                f"The last holdout is now in {path.replace(path.with_stem(f'holdout-{assignment.start_s:.0f}'))}."
            )
        assignment = Assignment(
            start_s=start_s, offer_ids=offer_ids, uses_existing_system=uses_existing_system, blocks=blocks
        )
        save_assignment(path, assignment)
    design = HoldoutDesign(assignment.start_s, assignment.uses_existing_system, encode_blocks(assignment.blocks))
    session.apply_change(SetHoldout(assignment.holdout_ids, assignment.offer_ids, design))
    policy = f"serve {' or '.join(assignment.offer_ids) or 'random offers'}"
    click.echo(
        f"{len(assignment.holdout_ids):,} stores {'use the existing system' if design.uses_existing_system else policy}"
        " from their next download. Start counting once `fedbandit stores list --outdated` names none of them."
    )


def _check_client_versions(csv_path: Path, records: list[StoreRecord]) -> None:
    """A holdout's store that prints no coupon at all would inflate the measured gain."""
    if old_ids := [
        each.store_id for each in records if is_before_release(each.client_version, EXISTING_SYSTEM_RELEASE)
    ]:
        raise InputError(
            f"{csv_path}: {len(old_ids):,} stores, such as {old_ids[0]!r}, run a release before 0.4, whose decisions "
            "lack uses_existing_system, so their terminals would print no coupon; upgrade them, or delete their rows"
        )


@command.command("stop")
@deployment_session_option
def stop_holdout(session: AdminSession) -> None:
    """Let every store learn again. The draw stays in holdout.json for `compare`."""
    click.get_current_context().with_resource(lock_directory(session.config_path.parent))
    summary = session.apply_change(SetHoldout(()))
    path = session.config_path.with_name(FILE_NAME)
    if has_file(path) and (assignment := load_assignment(path)).end_s is None:
        save_assignment(path, replace(assignment, end_s=session.client.get_status().time_s))
    click.echo(f"{summary.updated_count:,} stores learn again from their next download.")


@command.command("compare")
@click.argument("csv_path", metavar="TOTALS.csv", type=INPUT_FILE)
@click.option("--draw", "draw_path", type=Path, help=f"The file from `start`.  [default: {FILE_NAME} beside --config]")
@create_config_option("config_path")
@json_option
@encoding_option
@decimal_mark_option
def compare_holdout(
    csv_path: Path,
    draw_path: Path | None,
    config_path: Path,
    json_path: Path | None,
    encoding: str,
    decimal_mark: str | None,
) -> None:
    """Estimate the gain, with a 95% interval. Needs no cluster.

    Columns: store_id, checkouts, and the value of the redeemed coupons that the store printed, all for one period
    within the holdout's.
    """
    if draw_path is None and config_path.is_file():
        config_path = find_deployment_config(config_path)
    assignment = load_assignment(draw_path or (config_path if config_path.is_dir() else config_path.parent) / FILE_NAME)
    totals = read_store_totals(csv_path, CsvOptions(encoding, decimal_mark), has_value=True)
    for warning in describe_omitted_stores(assignment.blocks, totals):
        click.echo(f"Warning: {warning}.", err=True)
    result = compare_groups(assignment.blocks, totals)
    write_json(json_path, result)
    end = "now" if assignment.end_s is None else format_minute(assignment.end_s)
    click.echo(f"The holdout ran from {format_minute(assignment.start_s)} until {end}.")
    rows = [
        ("learning", result.learning_store_count, format_value(result.learning_value_per_checkout)),
        ("holdout", result.holdout_store_count, format_value(result.holdout_value_per_checkout)),
    ]
    print_table(("group", "stores", "value per checkout"), rows)
    gain, lower, upper = (format_gain(each, 1) for each in (result.gain, result.gain_lower, result.gain_upper))
    click.echo(f"Gain: {gain} (95% interval {lower} to {upper})")
    if result.has_dominant_stores:
        click.echo(
            "Warning: a few stores have most of the value, which widens the interval. For a narrower one, start a new "
            "holdout without them in TRAFFIC.csv.",
            err=True,
        )
    if result.gain_lower <= 0 <= result.gain_upper:
        click.echo("The interval includes 0, so these totals show no difference.")
    else:
        click.echo(f"In the learning stores, that is a value of {format_value(result.gained_value)}.")
