"""fedbandit coupons"""

import itertools
import os
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from datetime import date, datetime
from http.client import HTTPConnection
from pathlib import Path

import click

from fedbandit.cli.csv_options import INPUT_FILE, date_order_option, decimal_mark_option, encoding_option
from fedbandit.client.agent import api
from fedbandit.client.coupons import settlement, totals_files
from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.client.coupons.kept_outcomes import read_kept_outcomes
from fedbandit.client.coupons.totals_export import read_store_rows
from fedbandit.client.coupons.totals_sum import TotalsSum
from fedbandit.client.decisions.decision_log import read_decision_log_path
from fedbandit.client.results import OutcomeResult, SaveProgress
from fedbandit.client.storage.database import FILE_NAME
from fedbandit.client.store_client import StoreClient, load_store_config
from fedbandit.client.terminal.connection import AgentEndpoint, AgentError
from fedbandit.protocol.files import create_directory_durably, has_file, sync_paths, write_private_file
from fedbandit.spreadsheets.readers import CsvOptions, read_stores

AGENT_TIMEOUT_S = 30.0
SYNC_TIMEOUT_S = 120.0
"""The agent syncs its disk every 30 s."""
SAVE_POLL_INTERVAL_S = 0.1

_config_argument = click.argument(
    "config_path", metavar="[STORE_TOML]", type=click.Path(dir_okay=False, path_type=Path), default="store.toml"
)


@click.group()
def command() -> None:
    """Settle coupons between stores, and count them for billing. The coordinator takes no part."""


@command.command("export")
@_config_argument
def export_coupons(config_path: Path) -> None:
    """Print the outcomes that this store took for other stores' coupons, as CSV. The store may be running."""
    config, state_directory = load_store_config(config_path)
    store_tag, kept = compute_store_tag(config.store_id), read_kept_outcomes(state_directory)
    outcomes = (each for each in kept if Coupon.parse_code(each.coupon_code).store_tag != store_tag)
    click.echo(settlement.format_settlement((each.coupon_code, each.redeemed) for each in outcomes), nl=False)


@command.command("split")
@click.argument("csv_paths", metavar="FILE.csv...", type=INPUT_FILE, nargs=-1, required=True)
@click.option("--stores", "stores_path", type=INPUT_FILE, required=True, help="The chain's stores.csv.")
@click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="A new or empty directory, which gets one store-STORE_ID.csv for each printing store.",
)
@encoding_option
def split_coupons(csv_paths: tuple[Path, ...], stores_path: Path, output_directory: Path, encoding: str) -> None:
    """Split exports or settlement files by printing store.

    Columns: coupon_code, and optionally redeemed. Without it, every row is a redemption.
    """
    if has_file(output_directory) and any(output_directory.iterdir()):
        raise click.UsageError(f"--output {output_directory} is not empty, and its files may not be imported yet")
    coupons = (coupon for path in csv_paths for coupon in settlement.read_settlement(path, encoding))
    files = settlement.split_settlement(coupons, read_stores(stores_path, CsvOptions(encoding)))
    create_directory_durably(output_directory, 0o700)
    for name, outcomes in files.items():
        write_private_file(output_directory / name, settlement.format_settlement(outcomes.items()).encode())
    sync_paths([*(output_directory / name for name in files), output_directory], output_directory)
    click.echo(f"Wrote {sum(map(len, files.values())):,} coupons to {len(files):,} files in {output_directory}.")
    if unknown := files.get(settlement.UNKNOWN_STORES_FILE_NAME):
        name = settlement.UNKNOWN_STORES_FILE_NAME
        click.echo(f"No store of {stores_path} printed the {len(unknown):,} coupons in {name}.", err=True)


@command.command("import")
@click.argument("csv_path", metavar="FILE.csv", type=INPUT_FILE)
@_config_argument
@click.option("--agent", "agent_url", metavar="URL", help="Import through the running agent instead of STORE_TOML.")
@click.option("--token-file", "token_path", type=INPUT_FILE, help="The agent's bearer token.")
@click.option("--ca-file", "ca_path", type=click.Path(exists=True, dir_okay=False), help="The agent's certificate.")
@encoding_option
def import_coupons(
    csv_path: Path,
    config_path: Path,
    agent_url: str | None,
    token_path: Path | None,
    ca_path: str | None,
    encoding: str,
) -> None:
    """Record the outcomes of this store's coupons, and skip those of other stores. Repeating it changes nothing."""
    coupons = settlement.read_settlement(csv_path, encoding)
    if agent_url is None:
        config, state_directory = load_store_config(config_path)
        outcomes, skipped_count = _select_outcomes(coupons, config.store_id)
        log_path = _find_decision_log(state_directory)
        with StoreClient(config, state_directory, decision_log_path=log_path, start_thread=False) as client:
            _check_storage(client.get_status().storage_error)
            results = [client.record_outcome(each.decision_id, bool(each.redeemed)) for each in outcomes]
            refused_ids = [
                each.decision_id for each in outcomes if each.redeemed and client.is_not_redeemed(each.decision_id)
            ]
    else:
        token = None if token_path is None else token_path.read_text(encoding="utf-8-sig")
        endpoint = AgentEndpoint(agent_url, token, ca_path)
        with closing(endpoint.open_connection(AGENT_TIMEOUT_S)) as connection:
            status = endpoint.send_request(connection, api.STATUS_PATH, None, dict)
            _check_storage(status["storage_error"])
            outcomes, skipped_count = _select_outcomes(coupons, status["store_id"])
            try:
                results, refused_ids = _send_outcomes(endpoint, connection, outcomes)
            except AgentError as error:
                raise click.ClickException(
                    f"the agent has not saved the outcomes, so repeat the import: {error}"
                ) from error
    counts = Counter(results)
    counts[OutcomeResult.DUPLICATE] -= len(refused_ids)
    click.echo(
        f"Coupons: {counts[OutcomeResult.RECORDED]:,} recorded, {counts[OutcomeResult.DUPLICATE]:,} already recorded, "
        f"{counts[OutcomeResult.UNKNOWN]:,} unknown or expired, {skipped_count:,} of other stores."
    )
    if refused_ids:
        click.echo(
            f"{len(refused_ids):,} redemptions are in no total, because their coupons were reported as not redeemed "
            f"before, such as {refused_ids[0]}.",
            err=True,
        )


@command.command("totals")
@click.argument(
    "paths", metavar="[STORE_TOML | FILE.csv | DIRECTORY]...", type=click.Path(exists=True, path_type=Path), nargs=-1
)
@click.option(
    "--by",
    "key_names",
    type=click.Choice(totals_files.KEY_NAMES),
    multiple=True,
    help="Sum by these columns; repeatable. [default: date and offer_id, and for stores also store_id and revision]",
)
@click.option("--first-day", type=click.DateTime(["%Y-%m-%d"]), metavar="DATE", help="Such as 2027-03-01.")
@click.option("--last-day", type=click.DateTime(["%Y-%m-%d"]), metavar="DATE", help="It is included.")
@encoding_option
@decimal_mark_option
@date_order_option
def print_totals(
    paths: tuple[Path, ...],
    key_names: tuple[str, ...],
    first_day: datetime | None,
    last_day: datetime | None,
    encoding: str,
    decimal_mark: str | None,
    date_order: str | None,
) -> None:
    """Print a store's exact daily prints and redemptions per offer as CSV, or sum such files.

    A directory stands for every .csv file below it. The store may be running.
    The totals have no noise, so they are outside the privacy budget.
    """
    if first_day and last_day and last_day < first_day:
        raise click.UsageError(f"--last-day {last_day.date()} is before --first-day {first_day.date()}")
    paths = tuple({path.resolve(): path for path in paths or [Path("store.toml")]}.values())
    has_files, options = not all(map(_is_store_config, paths)), CsvOptions(encoding, decimal_mark, date_order)
    first, last = first_day.date() if first_day else date.min, last_day.date() if last_day else date.max
    if not (has_files or key_names):
        rows = itertools.chain(*map(_read_store_rows, paths))
        _print_csv(totals_files.EXPORT_NAMES, (row for row in rows if row.date and first <= row.date <= last))
        return
    key_names = tuple(dict.fromkeys(key_names)) or totals_files.KEY_NAMES[1:]
    with closing(TotalsSum(key_names, first, last)) as totals:
        for path in itertools.chain(*(_list_csv_files(each) if each.is_dir() else [each] for each in paths)):
            if _is_store_config(path):
                totals.add_file(path, [_read_store_rows(path)])
            else:
                totals.add_file(path, totals_files.read_file_parts(path, options, totals.register_text))
        if not totals.file_count:
            raise click.ClickException(f"there is no .csv file in {', '.join(map(str, paths))}")
        _print_csv((*key_names, *totals_files.COUNT_NAMES), totals.compute_sums())
        if has_files:
            click.echo(f"Summed {totals.file_count:,} files, which name {totals.store_count:,} stores.", err=True)
        if totals.repeated_count:
            click.echo(f"{totals.repeated_count:,} events that were reported twice count once.", err=True)


def _is_store_config(path: Path) -> bool:
    return path.suffix == ".toml"


def _read_store_rows(config_path: Path) -> Iterator[totals_files.TotalsRow]:
    config, state_directory = load_store_config(config_path)
    return read_store_rows(config.store_id, state_directory)


def _list_csv_files(directory: Path) -> Iterator[Path]:
    """Skip hidden names, such as those of files that are being copied. Unlike `rglob`, raise for an unreadable one."""
    with os.scandir(directory) as entries:
        for entry in (each for each in entries if not each.name.startswith(".")):
            if entry.is_dir():
                yield from _list_csv_files(Path(entry.path))
            elif entry.name.lower().endswith(".csv"):
                yield Path(entry.path)
            else:
                click.echo(f"Skipped {entry.path}, whose name does not end with .csv.", err=True)


def _print_csv(names: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for content in totals_files.format_csv(names, rows):
        click.echo(content, nl=False)


def _find_decision_log(state_directory: Path) -> Path | None:
    """Also refuses a missing state. A new one would know no coupon, and would hide the loss from the agent."""
    if not has_file(path := state_directory / FILE_NAME):
        raise click.ClickException(f"nothing was imported, because the store's state {path} does not exist")
    log_path = read_decision_log_path(state_directory)
    if log_path is not None:
        try:  # With `O_NONBLOCK`, a pipe without a reader fails too.
            os.close(os.open(log_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_NONBLOCK, 0o600))
        except OSError as error:
            _check_storage(f"cannot write the decision log {log_path}: {error.strerror}")
    return log_path


def _select_outcomes(coupons: Sequence[settlement.SettledCoupon], store_id: str) -> tuple[list[api.Report], int]:
    """Return the store's own outcomes, and the number of the others. Redemptions come first, so that they count."""
    store_tag = compute_store_tag(store_id)
    own = sorted((each for each in coupons if each.store_tag == store_tag), key=lambda each: not each.redeemed)
    return [api.Report(each.coupon_code, each.redeemed) for each in own], len(coupons) - len(own)


def _send_outcomes(
    endpoint: AgentEndpoint, connection: HTTPConnection, outcomes: list[api.Report]
) -> tuple[list[OutcomeResult], list[str]]:
    """Return once they survive a power cut at the agent, because the operator may then delete the file."""
    batches = (
        outcomes[start : start + api.MAX_REPORT_COUNT] for start in range(0, len(outcomes), api.MAX_REPORT_COUNT)
    )
    replies = [
        endpoint.send_request(connection, api.REPORTS_PATH, api.Reports(each), api.ReportsReply) for each in batches
    ]
    if replies:
        click.echo("Waiting up to 30 s for the agent to sync its disk.", err=True)
        _wait_for_save(endpoint, connection, [each.save_progress for each in replies])
    results = [result for reply in replies for result in reply.results if result is not None]
    return results, [each for reply in replies for each in reply.refused_ids]


def _wait_for_save(endpoint: AgentEndpoint, connection: HTTPConnection, deliveries: Sequence[SaveProgress]) -> None:
    end_s = time.monotonic() + SYNC_TIMEOUT_S
    while deliveries:
        ranking = endpoint.send_request(connection, api.RANKING_PATH, None, api.Ranking)
        if ranking.save_progress is not None and all(map(ranking.save_progress.has_synced, deliveries)):
            return
        if ranking.storage_error is not None or time.monotonic() > end_s:
            raise AgentError(ranking.storage_error or f"no confirmation within {SYNC_TIMEOUT_S:.0f} s")
        time.sleep(SAVE_POLL_INTERVAL_S)


def _check_storage(storage_error: str | None) -> None:
    if storage_error is not None:
        raise click.ClickException(f"nothing was imported, because the store cannot save it: {storage_error}")
