"""fedbandit offers"""

from pathlib import Path

import click

from fedbandit.cli.csv_options import INPUT_FILE, add_csv_options
from fedbandit.cli.output import json_option, print_table, write_json
from fedbandit.protocol.catalogue import Offer
from fedbandit.spreadsheets.readers import CsvOptions, read_offers
from fedbandit.spreadsheets.time_cells import format_time


@click.group()
def command() -> None:
    """Check, import and change the offers."""


@command.command("check")
@click.argument("csv_path", metavar="FILE.csv", type=INPUT_FILE)
@json_option
@add_csv_options
def check_offers(csv_path: Path, json_path: Path | None, csv_options: CsvOptions) -> None:
    """Show how a CSV file is read. Needs no cluster.

    Columns: offer_id, name, value, and optionally start, end and outcome_window_s.
    An end date without a time includes that whole day.
    """
    rows = [_describe_offer(offer) for offer in read_offers(csv_path, csv_options)]
    print_table(list(rows[0]), (["-" if cell is None else cell for cell in row.values()] for row in rows))
    write_json(json_path, {"offers": rows})


def _describe_offer(offer: Offer) -> dict[str, object]:
    return {
        "offer_id": offer.offer_id,
        "name": offer.name,
        "value": offer.value,
        "start": format_time(offer.start_s) if offer.start_s else None,
        "end": None if offer.end_s is None else format_time(offer.end_s),
        "outcome_window_s": offer.outcome_window_s,
    }
