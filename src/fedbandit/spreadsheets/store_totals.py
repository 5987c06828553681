"""Reads the retailer's own totals for each store."""

from fedbandit.protocol.limits import MAX_STORE_COUNT
from fedbandit.spreadsheets.number_cells import AmountParser
from fedbandit.spreadsheets.readers import STORE_ID_COLUMN, CsvOptions, read_columns
from fedbandit.spreadsheets.table import Column, InputFile, Row
from fedbandit.spreadsheets.text_cells import KeyColumn, is_total_label

MAX_AMOUNT = 1e18

_CHECKOUTS_COLUMN = Column("checkouts", ("checkout_count", "transactions"), is_numeric=True)
_VALUE_COLUMN = Column("value", ("redeemed_value",), is_numeric=True)


def read_store_totals(path: InputFile, options: CsvOptions, *, has_value: bool) -> dict[str, list[float]]:
    """Return each store's checkout count and, with `has_value`, its redeemed value."""
    columns = [_CHECKOUTS_COLUMN, _VALUE_COLUMN] if has_value else [_CHECKOUTS_COLUMN]
    table = read_columns(path, [STORE_ID_COLUMN, *columns], options, MAX_STORE_COUNT)
    if is_total_label(table.rows[-1].cells["store_id"]):
        table.rows.pop()
    keys = KeyColumn("store_id")
    amounts = AmountParser((row.cells[column.name] for row in table.rows for column in columns), options.decimal_mark)

    def parse_amount(text: str) -> float:
        if not 0 <= (amount := amounts.parse_amount(text)) <= MAX_AMOUNT:
            raise ValueError(f"must be from 0 to {MAX_AMOUNT:g}")
        return amount

    def parse_row(row: Row) -> tuple[str, list[float]]:
        store_id, values = keys.parse_key(row), [row.parse_cell(column.name, parse_amount) for column in columns]
        if has_value and values[1] and not values[0]:
            raise ValueError("the store has a value, but no checkouts")
        return store_id, values

    return dict(table.parse_rows(parse_row))
