"""Amounts and durations in cells. An amount with two readings is refused unless its column excludes one."""

import re
import unicodedata
from collections.abc import Iterable

_AMOUNT_PATTERNS = {
    ".": re.compile(r"[+-]?(?:(?:\d+|[1-9]\d{0,2}([, '\u2019])\d{3}(?:\1\d{3})*)(?:\.\d*)?|\.\d+)(?:[eE][+-]?\d+)?"),
    ",": re.compile(r"[+-]?(?:(?:\d+|[1-9]\d{0,2}([. '\u2019])\d{3}(?:\1\d{3})*)(?:,\d*)?|,\d+)(?:[eE][+-]?\d+)?"),
}
_FULL_WIDTH_MARKS = str.maketrans("\uff0e\uff0c", ".,")
_SUBUNIT_SYMBOLS = ("\u00a2", "\uffe0", "\u20a5", "\u20b0")
_DURATION_PATTERN = re.compile(r"(\d{1,12})(?:[.,]0{1,2})? ?([a-z]*)")
_GROUPED_PATTERN = re.compile(r"[1-9]\d{0,2}([,. '\u2019])\d{3}(?:\1\d{3}){0,2}")
_COUNT_PATTERN = re.compile(r"(\d{1,18}|[1-9]\d{0,2}([,. '\u2019])\d{3}(?:\2\d{3}){0,4})(?:(?!\2)[.,]0{1,2})?")
_UNIT_SECONDS = {
    name: seconds
    for names, seconds in [
        (("", "s", "sec", "second", "seconds"), 1),
        (("min", "minute", "minutes"), 60),
        (("h", "hour", "hours"), 3600),
        (("d", "day", "days"), 86400),
    ]
    for name in names
}
_COUNT_UNIT = re.compile("x|\u00d7|pcs?|pieces|units|coupons|prints|redemptions|stk?|st\u00fcck|stuks|pz|uds|szt")
_CURRENCY_NAME = re.compile(
    "aed|ars|aud|bgn|brl|cad|chf|clp|cny|cop|czk|dkk|egp|eur|gbp|hkd|huf|idr|ils|inr|isk|jpy|krw|mxn|myr|ngn|nok|nzd|"
    "pen|php|pln|ron|rsd|rub|sar|sek|sgd|thb|try|twd|uah|usd|vnd|zar|euros?|dollars|s?fr|kr|ft|lei|rm|rp|rs|tl|"
    "amd|azn|bam|bdt|bhd|bob|byn|crc|dop|dzd|gel|ghs|gtq|hnl|jod|kes|kwd|kzt|lkr|mad|mdl|mkd|npr|omr|pkr|pyg|qar|tnd|"
    "tzs|ugx|uyu|uzs|xaf|xof|b/|br|bs|dh|din|gs|km|ksh|lek\u00eb|q|r|s/|\u0434\u0435\u043d|\u0434\u0438\u043d|\u0440|"
    r"[\u0621-\u064a]\.[\u0621-\u064a]|"  # Arabic currencies are abbreviated to two initials.
    "z\u0142|k\u010d|\u043b\u0432|\u0433\u0440\u043d|\u0440\u0443\u0431|\u5186|\u5143|\uc6d0"
)
_DOLLAR_PREFIX = re.compile(r"\A(?:A|AU|BZ|C|CA|EC|HK|J|MOP|MX|N|NT|NZ|R|RD|S|TT|US)(?=\$)")
GENERIC_CURRENCY_SIGN = "\u00a4"


class NumberText(str):
    """A workbook's numeric cell. Its point is the decimal mark, whatever mark the text cells have."""

    unit = ""
    """The text that its number format displays beside the number."""


class AmountParser:
    """Parses one column. `decimal_mark` is "." or ",", or None to derive it from the column's unambiguous cells."""

    def __init__(self, column: Iterable[str], decimal_mark: str | None) -> None:
        self._decimal_mark = decimal_mark
        self._currency_symbol = ""
        texts = {text for text in column if not isinstance(text, NumberText)}
        all_readings = (_get_readings(_split_currency_symbol(text)[1]) for text in texts)
        self._proven_marks = {mark for readings in all_readings if len(readings) == 1 for mark in readings}

    def parse_amount(self, text: str) -> float:
        is_number = isinstance(text, NumberText)
        symbol, number_text = _split_currency_symbol(
            _DOLLAR_PREFIX.sub("", text.unit) if isinstance(text, NumberText) else text
        )
        if symbol in _SUBUNIT_SYMBOLS:
            raise ValueError("is in a currency's subunit; write it in the main unit, like 0.95")
        if is_number:
            _check_unit(text, _CURRENCY_NAME, number_text)
            symbol = symbol.replace(GENERIC_CURRENCY_SIGN, "")
        self._currency_symbol = self._currency_symbol or symbol
        if symbol not in ("", self._currency_symbol):
            raise ValueError(f"is not in {self._currency_symbol} like an earlier row; use one currency")
        if is_number:
            return float(text)
        readings = _get_readings(number_text)
        if not readings:
            raise ValueError("is not a number; write it like 1.80")
        if self._decimal_mark is not None:
            if self._decimal_mark not in readings:
                raise ValueError(f"is not a number with the decimal mark {self._decimal_mark!r}")
            return readings[self._decimal_mark]
        if len(set(readings.values())) == 1:
            return next(iter(readings.values()))
        if len(self._proven_marks) == 1:
            return readings[next(iter(self._proven_marks))]
        raise ValueError(
            f"is ambiguous; pass --decimal-mark . to read {readings['.']:g}, "
            f"or --decimal-mark , to read {readings[',']:g}"
        )


def parse_rate(text: str) -> float:
    """Parse a fraction or a percentage. Neither has thousands, so either mark is the decimal one."""
    if isinstance(text, NumberText) and text.unit == "%":
        text += "%"
    _check_unit(text, None)
    match = re.fullmatch(r"(\d+|\d*[.,]\d+) ?(%?)", text)
    rate = float(match[1].replace(",", ".") + ("e-2" if match[2] else "")) if match else 0.0
    if not 0 < rate < 1:
        raise ValueError("is not a rate above 0 and below 1; write it like 0.045 or 4.5%")
    return rate


def remove_grouping(text: str) -> str:
    """In a whole number, a separator before three digits groups thousands, unless they are zeros as in 30.000."""
    grouped = None if isinstance(text, NumberText) else _GROUPED_PATTERN.fullmatch(text)
    return text.replace(grouped[1], "") if grouped and not re.fullmatch(r"\d+[.,]000", text) else text


def parse_count(text: str) -> int:
    """A count has no fraction, so a separator before three digits groups thousands. Spreadsheets append ".00"."""
    _check_unit(text, _COUNT_UNIT)
    has_fraction = isinstance(text, NumberText) and "." in text
    if not has_fraction and (match := _COUNT_PATTERN.fullmatch(text.translate(_FULL_WIDTH_MARKS))):
        return int(match[1].replace(match[2] or ",", ""))
    raise ValueError("is not a whole number; write it like 50000 or 50,000")


def parse_duration_s(text: str) -> float:
    unit = text.unit if isinstance(text, NumberText) else ""
    if unit.casefold() not in _UNIT_SECONDS:
        raise ValueError(f"is displayed with the unknown unit {unit!r:.40}; enter it as text, like 15min, 2h or 7d")
    match = _DURATION_PATTERN.fullmatch((remove_grouping(text) + unit).casefold())
    if not match or match[2] not in _UNIT_SECONDS:
        raise ValueError("is not a duration; write whole seconds (30), or a whole number with a unit (15min, 2h, 7d)")
    return float(int(match[1]) * _UNIT_SECONDS[match[2]])


def _check_unit(text: str, known_name: re.Pattern[str] | None, name: str | None = None) -> None:
    """An unknown unit can be a multiplier or a subunit, like "k" or "ct". `name` is it without a currency symbol."""
    if isinstance(text, NumberText):
        name = text.unit if name is None else name
        if name and not (known_name and known_name.fullmatch(name.casefold().removesuffix("."))):
            raise ValueError(
                f"is displayed with the unknown unit {text.unit!r:.40}; enter the full value, and format it as a "
                "plain number"
            )


def _split_currency_symbol(text: str) -> tuple[str, str]:
    if text and unicodedata.category(text[0]) == "Sc":
        return text[0], text[1:].strip()
    if text and unicodedata.category(text[-1]) == "Sc":
        return text[-1], text[:-1].strip()
    return "", text


def _get_readings(text: str) -> dict[str, float]:
    """Return the value of `text` for each decimal mark under which it is a well-formed number."""
    text, readings = text.translate(_FULL_WIDTH_MARKS), {}
    for mark, pattern in _AMOUNT_PATTERNS.items():
        if match := pattern.fullmatch(text):
            ungrouped = text.replace(match[1], "") if match[1] else text
            readings[mark] = float(ungrouped.replace(mark, "."))
    return readings
