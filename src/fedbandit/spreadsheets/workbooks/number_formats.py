"""Finds what a workbook's number format displays beside a number, and whether it scales that number."""

import operator
import re
import unicodedata
from decimal import Decimal

from fedbandit.spreadsheets.number_cells import GENERIC_CURRENCY_SIGN

FORMAT_LITERAL = re.compile(r'"[^"]*"|\[[^\]]*\]|[\\_*].')
_LAST_LITERALS = re.compile(r'(?:"[^"]*"|\\.|[-+() Z]){1,50}\Z')
_ZONE = re.compile(r"(?i:local(?: time)?)|(?:UTC|GMT)?[+-]\d\d?(?::?\d\d)?|\b(?:UTC|Z|[A-Z]{2,4}[TZ])\b")
_SECTION_SEPARATOR = re.compile(f"{FORMAT_LITERAL.pattern}|(;)")
_TEXT_SECTION = re.compile("@".join([f"((?:{FORMAT_LITERAL.pattern}|[-+$():/ ])*)"] * 2))
_CONDITION = re.compile(r"\[(<=|>=|<>|<|>|=) *(-?\d{1,30}(?:\.\d{1,30})?)\]")
_COMPARISONS = {
    "<=": operator.le,
    ">=": operator.ge,
    "<>": operator.ne,
    "<": operator.lt,
    ">": operator.gt,
    "=": operator.eq,
}
_TOKEN = re.compile(r'"([^"]*)"|\\(.)|\[(?:\$([^\]-]*))?[^\]]*\]|[_*].|general|e[+-]|[0#?.,@]|(.)', re.IGNORECASE)
"""The groups have the displayed text. The third is a currency."""
_LITERAL_GROUP_SEPARATOR = re.compile(r"""(?<=#)(\\[,.'\u2019]|"[,.'\u2019]"|['\u2019])(?=(?:##\1)*##[#0](?![#0?]))""")
"""As in the Indian and Swiss formats. Before other digits, it could be displayed as a decimal mark."""
_EMPTY_FRACTION = re.compile(r"[.,]?[-\u2013\u2014]+")
"""As in the price "5,-"."""
_SCALING_COMMAS = re.compile(r"[0#?]\.?(,+)(?![0#?,])")
"""Each divides the displayed number by 1,000."""
_MULTIPLIERS = {
    1: re.compile(r"\b(k|tsd|thousand)\b\.?", re.IGNORECASE),
    2: re.compile(r"\b(m|mn|mio|million)\b\.?", re.IGNORECASE),
}
"""By the number of scaling commas, the words that make up for them."""


def _split_sections(number_format: str) -> list[str]:
    ends = [match.start() for match in _SECTION_SEPARATOR.finditer(number_format) if match[1]]
    return [number_format[start + 1 : end] for start, end in zip([-1, *ends], [*ends, None], strict=True)]


def apply_text_format(number_format: str, text: str) -> str:
    """Return `text` with the literals that the last section displays around its only placeholder, as `"SKU-"@` does."""
    if "@" not in number_format or not (match := _TEXT_SECTION.fullmatch(_split_sections(number_format)[-1])):
        return text
    prefix, suffix = ("".join(map("".join, _TOKEN.findall(literals))) for literals in match.groups())
    return prefix.lstrip() + text + suffix.rstrip()


def find_displayed_zone(number_format: str) -> str:
    """Return the time zone that the last literals of a date's format display, such as `local`, or an empty string."""
    literals = _LAST_LITERALS.search(_split_sections(number_format)[0])
    match = _ZONE.search("".join(map("".join, _TOKEN.findall(literals[0]))).strip()) if literals else None
    return match[0] if match else ""


def select_section(number_format: str, number: Decimal | float) -> str:
    """Return the part of `number_format` that displays `number`."""
    sections = _split_sections(number_format)[:3]
    conditions = list(map(_CONDITION.search, sections))
    if not any(conditions):
        index = 0 if number > 0 else 1 if number < 0 else 2
        return sections[index if index < len(sections) and "@" not in sections[index] else 0]
    for section, condition in zip(sections, conditions, strict=True):
        if condition is None or _COMPARISONS[condition[1]](number, Decimal(condition[2])):
            return section
    return ""


def parse_unit(section: str) -> str:
    """Return the stored number's unit. Raises `ValueError` if `section` scales it without a matching multiplier."""
    tokens = _TOKEN.findall(_LITERAL_GROUP_SEPARATOR.sub("", section))
    text = "".join(quoted + escaped + _get_sign(currency) + plain for quoted, escaped, currency, plain in tokens)
    unit = "".join(character for character in _EMPTY_FRACTION.sub("", text) if unicodedata.category(character) != "Cf")
    if comma_count := sum(map(len, _SCALING_COMMAS.findall(FORMAT_LITERAL.sub("", section)))):
        multiplier = _MULTIPLIERS.get(comma_count)
        unit, match_count = multiplier.subn("", unit) if multiplier else (unit, 0)
        if match_count != 1:
            raise ValueError(
                f"has the number format {section!r:.40}, which divides it by {1000**comma_count:,}; "
                "format it as a plain number, and check its value"
            )
    return " ".join(unit.split()).strip(" +()")


def _get_sign(currency: str) -> str:
    """The format has declared a currency, so its name does not matter: "RD$" becomes "$", and "kr" the generic sign."""
    signs = (character for character in currency if unicodedata.category(character) == "Sc")
    return next(signs, GENERIC_CURRENCY_SIGN) if currency else ""
