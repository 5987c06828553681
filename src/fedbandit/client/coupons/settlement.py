"""Settlement files: the outcomes of coupons as CSV, on their way to the stores that printed them."""

import logging
import re
from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from fedbandit.client.coupons.coupon_codes import Coupon, compute_store_tag
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.files import limit_file_name
from fedbandit.spreadsheets.table import Column, Row, read_table
from fedbandit.spreadsheets.text_cells import is_total_label

logger = logging.getLogger(__name__)

MAX_ROW_COUNT = 2_000_000
UNKNOWN_STORES_FILE_NAME = "unknown-stores.csv"
_COLUMNS = (Column("coupon_code", ("coupon", "code", "barcode")), Column("redeemed", is_required=False))
_BOOLEANS = dict.fromkeys(("true", "yes", "y", "1"), True) | dict.fromkeys(("false", "no", "n", "0"), False)


class SettledCoupon(NamedTuple):
    store_tag: str
    coupon_code: str
    redeemed: bool


def read_settlement(path: Path, encoding: str) -> list[SettledCoupon]:
    """Without the column `redeemed`, every row is a redemption."""
    table = read_table(path, _COLUMNS, encoding, MAX_ROW_COUNT, may_be_empty=True)
    for line_number, line in enumerate(table.lines_above_header, 1):
        words, cells = re.findall(r"[\w-]+", line), re.findall(r"(?:[\w-]|[^\S\t])+", line)
        if code := next(filter(Coupon.parse_reference, map(str.strip, words + cells)), None):
            raise InputError(
                f"{path}, line {line_number}: coupon {code} is above the header; move the header to the top"
            )
    if table.rows and is_total_label(table.rows[-1].cells.get("coupon_code", "")):
        table.rows.pop()
    has_outcomes = any("redeemed" in row.cells for row in table.rows)
    if table.ignored_columns and not has_outcomes:
        logger.warning("%s: ignoring the columns %s, so every row is a redemption", path, table.ignored_columns)

    def parse_row(row: Row) -> SettledCoupon:
        coupon = row.parse_cell("coupon_code", Coupon.parse_code)
        redeemed = row.parse_cell("redeemed", _parse_boolean) if has_outcomes else True
        return SettledCoupon(coupon.store_tag, coupon.code, redeemed)

    return table.parse_rows(parse_row)


def format_settlement(outcomes: Iterable[tuple[str, bool]]) -> str:
    """`outcomes` holds coupon codes, which need no quoting."""
    return "coupon_code,redeemed\n" + "".join(f"{code},{str(redeemed).lower()}\n" for code, redeemed in outcomes)


def split_settlement(coupons: Iterable[SettledCoupon], store_ids: Collection[str]) -> dict[str, dict[str, bool]]:
    """Return each file's outcomes by coupon code. A coupon that any row lists as redeemed is redeemed."""
    file_names = defaultdict(list)
    for store_id in store_ids:
        file_names[compute_store_tag(store_id)].append(limit_file_name(f"store-{quote(store_id, safe='')}", ".csv"))
    files: defaultdict[str, dict[str, bool]] = defaultdict(dict)
    for store_tag, code, redeemed in coupons:
        for file_name in file_names.get(store_tag, (UNKNOWN_STORES_FILE_NAME,)):
            files[file_name][code] = redeemed or files[file_name].get(code, False)
    return files


def _parse_boolean(text: str) -> bool:
    if (value := _BOOLEANS.get(text.lower())) is None:
        raise ValueError(f"must be one of {', '.join(_BOOLEANS)}")
    return value
