"""fedbandit offers"""

from collections.abc import Callable, Sequence
from datetime import tzinfo
from pathlib import Path

import click
from msgspec.structs import replace

from fedbandit.admin.session import AdminSession
from fedbandit.cli.admin_options import confirm_option, dry_run_option, parse_argument_id, session_option
from fedbandit.cli.csv_options import INPUT_FILE, add_date_options, add_flyer_options
from fedbandit.cli.offer_caps import confirm_caps, list_caps, resume_caps
from fedbandit.cli.offer_results import list_campaigns, rank_offers
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.admin.formatting import (
    format_minute,
    get_offer_state,
)
from fedbandit.coordinator.operator_changes.changes import (
    Change,
    ChangeSummary,
    RetireOffers,
    SetCampaign,
    SetLevelLifts,
    UpdateOffers,
)
from fedbandit.coordinator.operator_changes.offer_import import describe_offer, plan_import
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MATCH_LEVEL_COUNT, MAX_LEVEL_LIFT, MIN_LEVEL_LIFT
from fedbandit.protocol.refusals import RefusedError
from fedbandit.spreadsheets.readers import (
    CsvOptions,
    index_offers,
    locate_offer_error,
    parse_offer_cells,
    parse_period,
    read_offer_updates,
    read_offers,
)
from fedbandit.spreadsheets.table import normalize_cell

_END_HELP = "A date without a time includes that whole day."

_offer_ids_argument = click.argument(
    "offer_ids", metavar="OFFER_ID...", nargs=-1, required=True, type=parse_argument_id
)


@click.group()
def command() -> None:
    """Check, import and change the offers."""


@command.command("check")
@click.argument("csv_path", metavar="FILE", type=INPUT_FILE)
@json_option
@add_flyer_options
def check_offers(csv_path: Path, json_path: Path | None, csv_options: CsvOptions) -> None:
    """Show how a CSV or XLSX file is read. Needs no cluster.

    Columns: offer_id, name, value, and optionally start, end, outcome_window_s, min_delay_s, max_view_age_s,
    segments, tags, store_ids, prior_rate, category, brand, print_cap, redemption_cap and payload. An end date without
    a time includes that whole day. A date such as "2027-03-01 local" is in each store's time zone.
    """
    _report_offers([describe_offer(offer) for offer in read_offers(csv_path, csv_options)], json_path)


@command.command("list")
@session_option
@json_option
def list_offers(session: AdminSession, json_path: Path | None) -> None:
    """Show the catalogue."""
    time_s, catalogue = session.client.get_status().time_s, session.client.get_catalogue()
    rows = [describe_offer(offer) | {"state": get_offer_state(offer, catalogue, time_s)} for offer in catalogue.offers]
    _report_offers(rows, json_path, level_lifts=catalogue.level_lifts)
    if catalogue.level_lifts:
        click.echo(_describe_level_lifts(catalogue.level_lifts))


command.add_command(rank_offers)
command.add_command(list_campaigns)
command.add_command(list_caps)
command.add_command(resume_caps)
command.add_command(confirm_caps)


@command.command("import")
@click.argument("csv_path", metavar="FILE", type=INPUT_FILE)
@session_option
@dry_run_option
@confirm_option
@click.option("--retire-missing", is_flag=True, help="Also retire the offers that the file does not list.")
@add_flyer_options
def import_offers(
    csv_path: Path, session: AdminSession, is_dry_run: bool, retire_missing: bool, csv_options: CsvOptions
) -> None:
    """Add and update the offers of a CSV or XLSX file, all or none.

    A column that the file lacks changes nothing. An empty cell removes the date or limit.
    """
    locations: dict[str, str] = {}

    def build_offers(listed: Sequence[Offer]) -> tuple[list[Offer], tuple[str, ...]]:
        updates = read_offer_updates(csv_path, csv_options, listed)
        locations.update(updates.locations)
        return updates.offers, updates.copied_fields

    try:
        _upsert_offers(session, build_offers, is_dry_run, retire_missing)
    except RefusedError as error:
        message = locate_offer_error(error.refusal.message, locations)
        raise RefusedError(replace(error.refusal, message=message)) from error


@command.command("add")
@click.argument("offer_id", type=parse_argument_id)
@click.option("--name", required=True)
@click.option("--value", required=True, metavar="AMOUNT", help="What one redemption earns.")
@click.option("--start", default="", metavar="DATE", help="Such as 2027-03-01 or 2027-03-01T08:00+01:00; default: now.")
@click.option("--end", default="", metavar="DATE", help=_END_HELP)
@click.option("--outcome-window", "outcome_window_s", default="30", show_default=True, help="Such as 30, 2h or 7d.")
@click.option("--max-view-age", "max_view_age_s", default="", help="Withhold it in a store whose view is older: 12h.")
@click.option("--segments", default="", help="Serve it only in these segments, separated by commas.")
@click.option("--tags", default="", help="Serve it only in stores with one of these tags, or in those of --store-ids.")
@click.option("--store-ids", default="", help="Separated by commas.")
@click.option("--payload", default="", help="Text that each decision returns, such as what a terminal prints.")
@click.option("--print-cap", default="", metavar="COUNT", help="The chain never prints more.")
@click.option("--redemption-cap", default="", metavar="COUNT", help="Stores pace their prints to this total.")
@click.option("--prior-rate", default="", metavar="RATE", help="The expected redemption rate, such as 4.5%.")
@click.option("--category", default="", help="A label. The chain learns from other offers with the same one.")
@click.option("--brand", default="", help="The same for the brand.")
@add_date_options
@session_option
@confirm_option
def add_offer(session: AdminSession, date_order: str | None, time_zone: tzinfo, **cells: str) -> None:
    """Add one offer."""
    offer = parse_offer_cells(cells, date_order, time_zone)

    def build_offers(listed: Sequence[Offer]) -> tuple[list[Offer], tuple[str, ...]]:
        if offer.offer_id in index_offers(listed):
            raise InputError(f"offer_id {offer.offer_id!r} exists; change it with `offers revalue` or `offers import`")
        return [offer], ()

    _upsert_offers(session, build_offers, is_dry_run=False, retires_others=False)


@command.command("pause")
@_offer_ids_argument
@session_option
def pause_offers(offer_ids: tuple[str, ...], session: AdminSession) -> None:
    """Stop showing offers until they are resumed."""
    _apply_change(session, UpdateOffers(_resolve_ids(session, offer_ids), is_paused=True))


@command.command("resume")
@_offer_ids_argument
@session_option
def resume_offers(offer_ids: tuple[str, ...], session: AdminSession) -> None:
    """Show paused offers again."""
    _apply_change(session, UpdateOffers(_resolve_ids(session, offer_ids), is_paused=False))


@command.command("retire")
@_offer_ids_argument
@session_option
def retire_offers(offer_ids: tuple[str, ...], session: AdminSession) -> None:
    """Remove offers from the catalogue. Their evidence returns if they are added again within 90 days."""
    _apply_change(session, RetireOffers(_resolve_ids(session, offer_ids)))


@command.command("revalue")
@click.argument("offer_id", type=parse_argument_id)
@click.argument("value")
@session_option
def revalue_offer(offer_id: str, value: str, session: AdminSession) -> None:
    """Set what one redemption earns. What is known about the redemption rate stays."""
    offer = parse_offer_cells({"offer_id": offer_id, "name": offer_id, "value": value})
    _apply_change(session, UpdateOffers(_resolve_ids(session, (offer_id,)), value=offer.value))


@command.command("set-campaign")
@click.option("--start", default="", metavar="DATE", help="[default: unchanged]")
@click.option("--end", required=True, metavar="DATE", help=_END_HELP)
@add_date_options
@session_option
@confirm_option
def set_campaign(start: str, end: str, date_order: str | None, time_zone: tzinfo, session: AdminSession) -> None:
    """Set the period in which offers are served, and over which exploration and the privacy budget are planned."""
    given_start_s, end_s = parse_period(start, end, date_order, time_zone)
    start_s = given_start_s

    def plan_change(_status: schema.ChainStatus) -> Change:
        nonlocal start_s
        start_s = given_start_s or session.client.get_catalogue().campaign_start_s
        if end_s is not None and end_s <= start_s:
            raise InputError(f"--end {end} is not after the campaign's start, {format_minute(start_s, time_zone)}")
        return SetCampaign(start_s, end_s, limits_offers=True)

    session.run_transaction(plan_change)
    end_text = "without an end" if end_s is None else f"to {format_minute(end_s, time_zone)}"
    click.echo(f"The campaign runs from {format_minute(start_s, time_zone)} {end_text}.")


@command.command("set-level-lifts", context_settings={"ignore_unknown_options": True})
@click.argument("level_lifts", metavar="LIFT...", nargs=-1, type=float)
@click.option("--clear", is_flag=True, help="Remove them.")
@session_option
def set_level_lifts(level_lifts: tuple[float, ...], clear: bool, session: AdminSession) -> None:
    """Set the expected redemption rates of the match levels from 0 on, relative to each other, such as 1 2 4 8.

    Stores start from them, and evidence overrules them.
    """
    if bool(level_lifts) == clear:
        raise InputError("give either lifts or --clear")
    if len(level_lifts) > MATCH_LEVEL_COUNT:
        raise InputError(f"{len(level_lifts)} lifts were given, but the match levels are 0 to {MATCH_LEVEL_COUNT - 1}")
    for level, lift in enumerate(level_lifts):
        if not MIN_LEVEL_LIFT <= lift <= MAX_LEVEL_LIFT:
            raise InputError(
                f"the lift {lift:g} of level {level} must be from {MIN_LEVEL_LIFT:g} to {MAX_LEVEL_LIFT:g}"
            )
    session.apply_change(SetLevelLifts(level_lifts))
    click.echo(_describe_level_lifts(level_lifts))


def _describe_level_lifts(level_lifts: Sequence[float]) -> str:
    return f"Initial lifts of the match levels: {' '.join(f'{lift:g}' for lift in level_lifts) or 'none'}."


def _report_offers(rows: list[dict[str, object]], json_path: Path | None, **other_fields: object) -> None:
    titles = [title for title in rows[0] if any(row[title] is not None for row in rows)] if rows else ["no offers"]
    print_table(titles, ([row[title] for title in titles] for row in rows))
    write_json(json_path, {"offers": rows} | other_fields)


def _upsert_offers(
    session: AdminSession,
    build_offers: Callable[[Sequence[Offer]], tuple[list[Offer], tuple[str, ...]]],
    is_dry_run: bool,
    retires_others: bool,
) -> None:
    """`build_offers` gets the listed offers, and returns those to add or replace with their `copied_fields`."""
    differences: list[tuple[str, str, str]] = []

    def plan_change() -> Change:
        nonlocal differences
        catalogue = session.client.get_catalogue()
        offers, copied_fields = build_offers(catalogue.offers)
        plan = plan_import(offers, catalogue, retires_others=retires_others)
        differences = plan.differences
        return replace(plan.change, copied_fields=copied_fields)

    summary = session.preview_change(plan_change()) if is_dry_run else session.run_transaction(lambda _: plan_change())
    if differences:
        print_table(("action", "offer_id", "detail"), differences)
    if is_dry_run:
        click.echo(f"Dry run, nothing was changed. Offers: {_format_summary(summary)}.")
    else:
        _report_change(session, summary)


def _resolve_ids(session: AdminSession, texts: tuple[str, ...]) -> tuple[str, ...]:
    """A text is normalized as in `offers add`, unless an offer has exactly that ID."""
    cells = tuple(normalize_cell(text, is_verbatim=False) for text in texts)
    if cells == texts:
        return texts
    listed_ids = {offer.offer_id for offer in session.client.get_catalogue().offers}
    return tuple(text if text in listed_ids else cell for text, cell in zip(texts, cells, strict=True))


def _apply_change(session: AdminSession, change: Change) -> None:
    _report_change(session, session.apply_change(change))


def _report_change(session: AdminSession, summary: ChangeSummary) -> None:
    delivery = session.client.get_offer_delivery()
    click.echo(
        f"Offers: {_format_summary(summary)}. "
        f"Stores that have not confirmed the current offers yet: {delivery.outdated_catalogue_count:,}."
        + (f" Revoked stores, which get no change: {delivery.revoked_count:,}." if delivery.revoked_count else "")
    )
    if inactive_ids := delivery.inactive_holdout_offer_ids:
        click.echo(
            f"Warning: the holdout's offers {inactive_ids} are not active. Its stores serve random offers where "
            "none is left, which changes what `holdout compare` measures.",
            err=True,
        )


def _format_summary(summary: ChangeSummary) -> str:
    return (
        f"{summary.added_count} added, {summary.updated_count} updated, "
        f"{summary.retired_count} retired, {summary.unchanged_count} unchanged"
    )
