"""fedbandit stores"""

import itertools
from collections.abc import Sequence
from pathlib import Path

import click

from fedbandit.admin import stores
from fedbandit.admin.chain_budget import BudgetUpdate
from fedbandit.admin.enrolment import convert_to_budget
from fedbandit.admin.session import AdminSession
from fedbandit.admin.store_urls import check_store_url
from fedbandit.cli.admin_options import (
    confirm_option,
    deployment_session_option,
    dry_run_option,
    parse_argument_id,
    session_option,
)
from fedbandit.cli.csv_options import INPUT_FILE, encoding_option
from fedbandit.cli.output import format_option, json_option, print_table, write_json
from fedbandit.cli.profile_warnings import warn_about_time_zones, warn_about_unused_tags
from fedbandit.cli.recovery_options import describe_unconfirmed_stores
from fedbandit.coordinator.admin import schema
from fedbandit.coordinator.admin.formatting import CONDITION_TITLES, describe_store, format_budget
from fedbandit.coordinator.operator_changes.changes import (
    Change,
    ConfirmNewStores,
    SetExcluded,
    SetStoreToken,
    format_ids,
)
from fedbandit.protocol import limits
from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.readers import CsvOptions, read_store_file, unify_segments

MAX_PRINTED_CHANGE_COUNT = 20

_store_id_argument = click.argument("store_id", type=parse_argument_id)
_store_ids_argument = click.argument("store_ids", metavar="[STORE_ID]...", nargs=-1, type=parse_argument_id)


@click.group()
def command() -> None:
    """Enrol stores, and manage their tokens and budgets."""


@command.command("import")
@click.argument("csv_path", metavar="FILE.csv", type=INPUT_FILE)
@deployment_session_option
@confirm_option
@dry_run_option
@json_option
@encoding_option
def import_stores(
    csv_path: Path, session: AdminSession, is_dry_run: bool, json_path: Path | None, encoding: str
) -> None:
    """Enrol the new stores of a CSV file and update the others: all or none.

    Above 25,000 stores or 250,000 new tags, it checks the whole file first, and then applies it in parts.

    Columns: store_id, segment, and optionally time_zone and tags, which stay as they are without their column.
    Writes stores/STORE_ID/store.toml beside admin.toml for each listed store that has none. Enrolled stores keep
    their token and their budget. Repeat the command if it was interrupted.
    """
    store_file = read_store_file(csv_path, CsvOptions(encoding))
    segments = store_file.segments
    plan, populated = stores.StoreImport({}, {}, 0, []), set[str]()
    budget = convert_to_budget(session.client.config.privacy)

    def plan_change(status: schema.ChainStatus) -> Change | None:
        nonlocal plan, populated, budget
        budget = status.default_budget or budget
        enrolled = session.client.get_stores()
        unified = unify_segments(csv_path, segments, {record.segment for record in enrolled})
        remaining = stores.plan_import(unified, enrolled, store_file.update_profiles(stores.list_profiles(enrolled)))
        # Parts of a larger plan can be applied already.
        if len(plan.added) + len(plan.moved) + len(plan.updated_ids) <= limits.MAX_STORES_PER_CHANGE:
            plan = remaining
        populated = {*unified.values(), *(record.segment for record in enrolled if record.store_id not in unified)}
        return stores.prepare_import(session, remaining, unified, budget, is_dry_run=is_dry_run)

    session.run_transaction(plan_change)
    _print_changes(plan)
    click.echo(
        f"{'Dry run, nothing was changed. ' if is_dry_run else ''}Stores: {len(plan.added):,} added, "
        f"{len(plan.moved):,} moved, {plan.unchanged_count:,} unchanged, {len(plan.absent_ids):,} not in the file."
    )
    if plan.profiles:
        click.echo(f"Stores with a new time zone or new tags: {len(plan.profiles):,}.")
    if plan.added:
        click.echo(f"Budget of new stores: {format_budget(budget)}.")
    for offer in session.client.get_catalogue().offers:
        if empty_names := sorted(set(offer.segments) - populated):
            click.echo(
                f"Warning: offer {offer.offer_id!r} is limited to segments without stores: {empty_names}", err=True
            )
    if not is_dry_run:
        warn_about_time_zones(session)
        warn_about_unused_tags(session)
    if not is_dry_run and (store_ids := plan.added.keys() | stores.list_ids_without_file(session, segments)):
        records = [record for record in session.client.get_stores() if record.store_id in store_ids]
        if unconfirmed_count := _write_configs(session, records).unconfirmed_count:
            click.echo(describe_unconfirmed_stores(unconfirmed_count), err=True)
    write_json(json_path, plan)


@command.command("list")
@session_option
@click.option("--condition", type=click.Choice(list(CONDITION_TITLES)), help="Show only the stores in this condition.")
@click.option("--outdated", is_flag=True, help="The same as --condition outdated.")
@format_option
def list_stores(session: AdminSession, condition: str | None, outdated: bool, output_format: str) -> None:
    """Show each store's last contact, client version, increments and budget."""
    query = {"condition": "outdated" if outdated else condition}
    if output_format != "table":
        click.echo(session.client.export_records(schema.STORES_PATH, format=output_format, **query), nl=False)
        return
    records, time_s = session.client.get_stores(**query), session.client.get_status().time_s
    rows = [{"store_id": record.store_id} | describe_store(record, time_s) for record in records]
    print_table(list(rows[0]) if rows else ["no stores"], (list(row.values()) for row in rows))


@command.command("write-configs")
@_store_ids_argument
@click.option("--url", "urls", multiple=True, help="Use this URL instead of the replicas'. Repeat it for each.")
@deployment_session_option
def write_configs(store_ids: tuple[str, ...], urls: tuple[str, ...], session: AdminSession) -> None:
    """Write store.toml again, by default for every store.

    The files get the current replica addresses, certificate authorities, offers and budgets. They keep their
    tokens, their URLs with a public name and the settings that were edited in them.
    """
    for url in urls:
        check_store_url(url, session.client.config, ())
    _write_configs(session, _get_stores(session, store_ids), stores.ConfigEdits(urls=urls))


@command.command("set-privacy")
@click.argument("mode", type=click.Choice(["local", "distributed"]))
@_store_ids_argument
@click.option("--all", "includes_local", is_flag=True, help="In a chain that mixes the modes, also the local stores.")
@deployment_session_option
def set_privacy(mode: str, store_ids: tuple[str, ...], includes_local: bool, session: AdminSession) -> None:
    """Write store.toml with another privacy mode, by default for every store. Tokens and budgets stay.

    In a chain that mixes the modes, `distributed` without IDs only gives the masking stores the present key.
    """
    aggregator_key = session.client.config.privacy.aggregator_key if mode == "distributed" else None
    if mode == "distributed" and aggregator_key is None:
        raise InputError("the chain has no aggregator; run `fedbandit aggregator connect LINK.toml` first")
    records = _get_stores(session, store_ids)
    if mode == "distributed" and not (store_ids or includes_local):
        masking_ids = stores.list_masking_ids(session, records)
        if masking_ids and (local_ids := [each.store_id for each in records if each.store_id not in masking_ids]):
            records = [each for each in records if each.store_id in masking_ids]
            click.echo(f"Local privacy stays, unless you name the stores or add --all: {format_ids(local_ids)}")
    stores.set_aggregator_key(session, records, aggregator_key)
    _write_configs(session, records)
    click.echo(f"A store uses {mode} privacy once it has its new file and has restarted its client.")


@command.command("set-budget")
@_store_ids_argument
@click.option("--epsilon", type=float, help="The budget per customer and period.")
@click.option("--renew-every-days", type=float, help="The length of a period, or 0 for no renewal.")
@click.option("--max-increments", "max_increment_count", type=click.IntRange(1, 2**31 - 1), help="Per period.")
@deployment_session_option
def set_budget(
    store_ids: tuple[str, ...],
    epsilon: float | None,
    renew_every_days: float | None,
    max_increment_count: int | None,
    session: AdminSession,
) -> None:
    """Change the budget at the coordinator and in store.toml, by default for every store and for future ones.

    Charges stay, and the current period continues. A store follows a stricter budget at once, and a higher or more
    often renewed one only with its new file.
    """
    if (epsilon, renew_every_days, max_increment_count) == (None, None, None):
        raise InputError("give at least one of --epsilon, --renew-every-days and --max-increments")
    update = BudgetUpdate(epsilon, renew_every_days, max_increment_count)
    if not store_ids:
        update.apply_to_default(session)
    records = _get_stores(session, store_ids)
    update.apply_to_stores(session, [record.store_id for record in records])
    click.echo(f"Set the coordinator's limits for {len(records):,} stores{'' if store_ids else ', and for new ones'}.")
    if update.file_fields:
        report = stores.write_configs(session, records, stores.ConfigEdits(budget_fields=update.file_fields))
        _print_write_report(session, report)
        if report.unknown_ids:
            click.echo(f"Warning: {_describe_unknown_tokens(session, report)}.", err=True)
        click.echo(
            "A store spends more or renews sooner only once it has its new file and has restarted its client. "
            "`fedbandit status` counts the stores whose own budget differs."
        )


@command.command("confirm-new")
@_store_ids_argument
@click.option("--all", "confirms_all", is_flag=True, help="Every store in `stores list --condition unconfirmed`.")
@session_option
def confirm_new_stores(store_ids: tuple[str, ...], confirms_all: bool, session: AdminSession) -> None:
    """Let stores share that were enrolled before a restore, but first started after it.

    Never name a store that has lost its state directory: it would charge its customers twice.
    """
    if bool(store_ids) == confirms_all:
        raise InputError("give either store IDs or --all")
    store_ids = store_ids or tuple(record.store_id for record in session.client.get_stores(condition="unconfirmed"))
    summary = session.apply_change(ConfirmNewStores(store_ids))
    click.echo(f"Confirmed {summary.updated_count:,} stores as new; {summary.unchanged_count:,} were already.")


@command.command("rotate-token")
@_store_id_argument
@deployment_session_option
def rotate_token(store_id: str, session: AdminSession) -> None:
    """Replace a store's token, or issue one to a revoked store. The old token stops working at once."""
    path = stores.rotate_token(session, store_id)
    click.echo(f"Wrote {path}. Copy it to the store and restart its client; until then the store decides offline.")


@command.command("rotate-tokens")
@deployment_session_option
def rotate_tokens(session: AdminSession) -> None:
    """Issue new tokens to all stores. A store's old token works until it first uses the new one.

    While a rotation is under way, the command only writes the files again.
    """
    if waiting_count := stores.rotate_all_tokens(session):
        click.echo(f"A rotation is under way, so no token was issued. Stores on their old token: {waiting_count:,}.")
    _write_configs(session, session.client.get_stores())
    click.echo("Copy each file to its store and restart its client. Then run `fedbandit stores finish-rotation`.")


@command.command("finish-rotation")
@click.option("--force", is_flag=True, help="Also cut off the stores that have not used their new token.")
@session_option
def finish_rotation(force: bool, session: AdminSession) -> None:
    """Check that every store has used its new token, and end the overlap."""
    waiting_count = stores.finish_rotation(session, is_forced=force)
    click.echo(f"No old token is valid any more. Stores that are cut off: {waiting_count:,}.")


@command.command("revoke-token")
@_store_id_argument
@session_option
def revoke_token(store_id: str, session: AdminSession) -> None:
    """Refuse every request of a store. Its increments and its spent budget stay."""
    session.apply_change(SetStoreToken(store_id, None))
    click.echo(f"Revoked the token of store {store_id}.")


@command.command("exclude")
@_store_id_argument
@session_option
def exclude_store(store_id: str, session: AdminSession) -> None:
    """Leave a faulty store's increments out of the estimates. They stay in the totals."""
    session.apply_change(SetExcluded(store_id, is_excluded=True))
    click.echo(f"Excluded store {store_id} from the estimates.")


@command.command("include")
@_store_id_argument
@session_option
def include_store(store_id: str, session: AdminSession) -> None:
    """Undo `exclude`."""
    session.apply_change(SetExcluded(store_id, is_excluded=False))
    click.echo(f"Included store {store_id} in the estimates.")


def _get_stores(session: AdminSession, store_ids: Sequence[str]) -> list[schema.StoreRecord]:
    """Return every store if `store_ids` is empty."""
    return list(map(session.client.get_store, dict.fromkeys(store_ids))) or session.client.get_stores()


def _print_changes(plan: stores.StoreImport) -> None:
    rows = [("move", store_id, f"{old} -> {new}") for store_id, (old, new) in plan.moved.items()]
    rows += [("add", store_id, segment) for store_id, segment in plan.added.items()]
    rows += [
        ("set", store_id, f"time_zone {profile.time_zone or 'none'}, tags {'|'.join(profile.tags) or 'none'}")
        for store_id, profile in plan.profiles.items()
    ]
    if rows:
        print_table(("action", "store_id", "detail" if plan.profiles else "segment"), rows[:MAX_PRINTED_CHANGE_COUNT])
    if len(rows) > MAX_PRINTED_CHANGE_COUNT:
        click.echo(f"... and {len(rows) - MAX_PRINTED_CHANGE_COUNT:,} more; --json FILE lists all.")


def _write_configs(
    session: AdminSession, records: Sequence[schema.StoreRecord], edits: stores.ConfigEdits = stores.NO_EDITS
) -> stores.WriteReport:
    report = stores.write_configs(session, records, edits)
    _print_write_report(session, report)
    if report.unknown_ids:
        raise InputError(
            f"{_describe_unknown_tokens(session, report)}, or issue new ones with `fedbandit stores rotate-token`"
        )
    return report


def _print_write_report(session: AdminSession, report: stores.WriteReport) -> None:
    if report.file_count or not report.unknown_ids:
        click.echo(f"Wrote {report.file_count:,} store.toml files under {session.stores_directory}.")
    for store_id, privacy in itertools.islice(report.differing_budgets.items(), 1):
        click.echo(
            f"Warning: {len(report.differing_budgets):,} files have another budget than the coordinator, such as that "
            f"of {store_id!r}: {format_budget(convert_to_budget(privacy))}. The stricter one binds. Only `fedbandit "
            "stores set-budget` in this directory raises a file's budget, and never one that was edited in the file.",
            err=True,
        )


def _describe_unknown_tokens(session: AdminSession, report: stores.WriteReport) -> str:
    return (
        f"{session.tokens.path} lacks the tokens of {len(report.unknown_ids):,} stores, such as "
        f"{report.unknown_ids[0]!r}, so their files were not written; run the command where they were enrolled"
    )
