"""Options of the commands that read a CSV file or a date."""

import dataclasses
import functools
from collections.abc import Callable
from datetime import tzinfo
from pathlib import Path
from typing import Any

import click

from fedbandit.protocol.errors import InputError
from fedbandit.spreadsheets.readers import CsvOptions
from fedbandit.spreadsheets.time_cells import DATE_ORDERS, load_time_zone

INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
TIME_ZONE_VARIABLE = "FEDBANDIT_TIME_ZONE"


def _load_time_zone(_context: click.Context, _parameter: click.Parameter, name: str) -> tzinfo:
    try:
        return load_time_zone(name)
    except InputError as error:
        raise click.BadParameter(str(error)) from error


encoding_option = click.option(
    "--encoding", default="utf-8", show_default=True, help="Text encoding of the CSV file, such as cp1252 or utf-16."
)
decimal_mark_option = click.option(
    "--decimal-mark", type=click.Choice([".", ","]), help="Needed only for a value such as 1.234."
)
date_order_option = click.option(
    "--date-order", type=click.Choice(DATE_ORDERS), help="Needed only for a date such as 01/02/2027."
)
_sheet_option = click.option(
    "--sheet", "sheet_name", metavar="NAME", help="Needed only if several sheets of an XLSX file hold offers."
)
_time_zone_option = click.option(
    "--time-zone",
    default="UTC",
    show_default=True,
    envvar=TIME_ZONE_VARIABLE,
    show_envvar=True,
    callback=_load_time_zone,
    help="IANA time zone of the dates and times that have no offset. For offers, `local` is each store's own.",
)


def add_date_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the parameters `date_order` and `time_zone`. Every command that reads a date has them."""
    return date_order_option(_time_zone_option(command))


def add_csv_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the options of `CsvOptions`, and pass them to `command` as the keyword argument `csv_options`."""

    @encoding_option
    @decimal_mark_option
    @add_date_options
    @functools.wraps(command)
    def run_command(
        encoding: str, decimal_mark: str | None, date_order: str | None, time_zone: tzinfo, **arguments: Any
    ) -> None:
        command(csv_options=CsvOptions(encoding, decimal_mark, date_order, time_zone), **arguments)

    return run_command


def add_flyer_options(command: Callable[..., None]) -> Callable[..., None]:
    """Like `add_csv_options`, for a file of offers, which can also be a workbook."""

    @_sheet_option
    @add_csv_options
    @functools.wraps(command)
    def run_command(sheet_name: str | None, csv_options: CsvOptions, **arguments: Any) -> None:
        command(csv_options=dataclasses.replace(csv_options, sheet_name=sheet_name), **arguments)

    return run_command
