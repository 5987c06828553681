"""Names and identifiers in cells."""

import re
from collections.abc import Iterable

from fedbandit.protocol.limits import MAX_ID_LENGTH, MAX_PAYLOAD_LENGTH
from fedbandit.spreadsheets.table import Row

_ROUNDED_NUMBER = re.compile(r"\d([.,]\d+)?[Ee]\+\d+")
_TEXT_MARKER = re.compile(r"['\u2018\u2019].*|=\".*\"")
_ESCAPED_FORMULA = re.compile(r"'[=+\-@]")
_FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r", "\n")
_TOTAL_LABEL = re.compile(r"((grand|sub) ?)?totals?:?|sum:?", re.IGNORECASE)
_LIST_ITEM = re.compile(r'[,;|]\s*("(?:[^"]|"")*"(?=\s*(?:[,;|]|$))|[^,;|]*)')
_LIST_DELIMITERS = (",", ";", "|")
_LIST_SYNTAX = re.compile('[,;|"]')
_SURROGATE = re.compile(r"[\ud800-\udfff]")
_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]")


def parse_text(text: str, max_length: int) -> str:
    if not text:
        raise ValueError("is empty; fill in the cell or delete the row")
    if len(text) > max_length:
        raise ValueError(f"has {len(text)} characters; the limit is {max_length}")
    if match := _CONTROL_CHARACTER.search(text):
        raise ValueError(f"contains the control character U+{ord(match[0]):04X}; remove it")
    if _ESCAPED_FORMULA.match(text):
        raise ValueError("has a spreadsheet's marker for text; remove the '")
    return text


def parse_payload(text: str) -> str:
    if len(text) > MAX_PAYLOAD_LENGTH:
        raise ValueError(f"has {len(text):,} characters; the limit is {MAX_PAYLOAD_LENGTH:,}")
    if _SURROGATE.search(text):
        raise ValueError("is not valid Unicode")
    if _ROUNDED_NUMBER.fullmatch(text):
        raise ValueError("was rounded by the spreadsheet program; format the column as text and enter it again")
    return text


def parse_identifier(text: str) -> str:
    parse_text(text, MAX_ID_LENGTH)
    if not text.isprintable():
        raise ValueError("contains an invisible character; type the cell again")
    if _ROUNDED_NUMBER.fullmatch(text):
        raise ValueError("was rounded by the spreadsheet program; format the column as text and enter it again")
    return text


def check_new_identifier(text: str) -> None:
    if text.startswith(_LIST_DELIMITERS) or text.endswith(_LIST_DELIMITERS):
        raise ValueError("starts or ends with a delimiter; delete that character")


def parse_identifiers(text: str) -> list[str]:
    return list(map(parse_identifier, split_identifiers(text)))


def split_identifiers(text: str) -> tuple[str, ...]:
    """Split at each `,`, `;` and `|`, except in an identifier that is quoted as by `format_identifiers`."""
    identifiers = []
    for item in map(str.strip, _LIST_ITEM.findall(f"|{text}") if text else ()):
        unquoted = item[1:-1].replace('""', '"')
        identifiers.append(unquoted if format_identifiers([unquoted]) == item else item)
    return tuple(identifiers)


def format_identifiers(identifiers: Iterable[str], separator: str = "|") -> str:
    return separator.join(
        '"' + each.replace('"', '""') + '"' if _LIST_SYNTAX.search(each) else each for each in identifiers
    )


def escape_formula(cell: object) -> object:
    """Prefix an apostrophe to text that a spreadsheet program would evaluate."""
    return f"'{cell}" if isinstance(cell, str) and cell.lstrip(" ").startswith(_FORMULA_PREFIXES) else cell


def unescape_formula(text: str) -> str:
    return text[1:] if _ESCAPED_FORMULA.match(text) else text


def is_total_label(text: str) -> bool:
    return _TOTAL_LABEL.fullmatch(text) is not None


class KeyColumn:
    """A column of unique identifiers. Two that differ only in case count as duplicates."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._line_numbers: dict[str, int] = {}

    def parse_key(self, row: Row) -> str:
        key = row.parse_cell(self._name, parse_identifier)
        if _TEXT_MARKER.fullmatch(key):
            raise ValueError(f"{self._name} {key!r} has a spreadsheet's marker for text; remove the ' or the =\"\"")
        if is_total_label(key):
            raise ValueError(f"{self._name} {key!r} marks a totals row; delete the row")
        first_line_number = self._line_numbers.setdefault(key.casefold(), row.line_number)
        if first_line_number != row.line_number:
            raise ValueError(f"{self._name} {key!r} is already on line {first_line_number}; keep one of the rows")
        return key
