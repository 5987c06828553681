"""Writes XLSX files for tests."""

import io
from typing import Any, NamedTuple

import xlsxwriter


class Styled(NamedTuple):
    value: Any
    number_format: str


class Formula(NamedTuple):
    text: str
    result: Any


def write_workbook(sheets, hidden_names=(), **options):
    """`sheets` is a list of rows, or such lists by sheet name."""
    output = io.BytesIO()
    with xlsxwriter.Workbook(output, {"in_memory": True, "strings_to_formulas": False} | options) as workbook:
        for name, rows in (sheets if isinstance(sheets, dict) else {"Offers": sheets}).items():
            sheet = workbook.add_worksheet(name)
            if name in hidden_names:
                sheet.hide()
            for row_index, row in enumerate(rows):
                for index, cell in enumerate(row):
                    if isinstance(cell, Formula):
                        sheet.write_formula(row_index, index, cell.text, None, cell.result)
                    elif isinstance(cell, Styled):
                        sheet.write(row_index, index, cell.value, workbook.add_format({"num_format": cell[1]}))
                    else:
                        sheet.write(row_index, index, cell)
    return output.getvalue()
