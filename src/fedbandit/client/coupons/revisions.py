"""The column `revision` of a store's totals, by which a sum recognizes the events that several files have.

    rSERIES-EVENTS[/FINGERPRINTS] rSERIES-EVENTS:PRINTS:REDEMPTIONS[/FINGERPRINTS] ...

A row lists each series of its day that has its offer. The first has the part of the row's counts that the others lack.
"""

import base64
import hashlib
import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from fedbandit.client.coupons.coupon_codes import Coupon
from fedbandit.client.coupons.daily_totals import SERIES_ID_BYTES

FINGERPRINT_LENGTH = 12
MAX_CELL_LENGTH = 30_000
"""Excel's limit is 32,767."""
_MAX_PART_FINGERPRINT_LENGTH = 2_000 * FINGERPRINT_LENGTH
_PART_PATTERN = re.compile(
    rf"[rR]([0-9a-fA-F]{{{2 * SERIES_ID_BYTES}}})-([0-9]{{1,18}})(?::(-?[0-9]{{1,15}}):(-?[0-9]{{1,15}}))?"
    rf"(?:/((?:[MPRrW][A-Za-z0-9_-]{{{FINGERPRINT_LENGTH - 1}}})++))?"
)
"""No spreadsheet program takes it for a number or a date."""


class Part(NamedTuple):
    """One series' counts of one offer on one day."""

    series_id: str
    event_count: int
    """Of all offers in the series on that day."""
    prints: int
    redemptions: int
    fingerprints: str = ""


def compute_fingerprint(secret: bytes, store_tag: str, decision_id: str, is_redemption: bool, step: int) -> str:
    """Return a letter and 66 bits of a hash. R is a redemption, and r its correction.

    P is a print, M a moved terminal's, and W a withdrawal.
    Without the store's `secret`, a redemption cannot be matched with a coupon code or a customer. A print's hash has no
    key, because it must be the same in two stores, and whoever has the code has the printed offer too.
    """
    if is_redemption:
        letter = "R" if step > 0 else "r"
    elif step < 0:
        letter = "W"
    else:
        letter = "M" if (coupon := Coupon.parse_reference(decision_id)) and coupon.store_tag != store_tag else "P"
    digest = hashlib.blake2b(decision_id.encode(), key=secret * is_redemption, person=b"totals", digest_size=9).digest()
    return letter + base64.urlsafe_b64encode(digest)[: FINGERPRINT_LENGTH - 1].decode()


def split_fingerprints(text: str) -> list[str]:
    return [text[start : start + FINGERPRINT_LENGTH] for start in range(0, len(text), FINGERPRINT_LENGTH)]


def format_revisions(parts: Iterable[Part]) -> Iterator[tuple[int, int, str]]:
    """Yield the prints, the redemptions and the cell of each row. There is one, unless its cell would be too long."""
    prints, redemptions, cell = 0, 0, ""
    for part in (piece for each in parts for piece in _split_part(each)):
        name, suffix = f"r{part.series_id}-{part.event_count}", part.fingerprints and f"/{part.fingerprints}"
        if cell and len(cell) + len(suffix) > MAX_CELL_LENGTH:
            yield prints, redemptions, cell
            prints, redemptions, cell = 0, 0, ""
        cell += f" {name}:{part.prints}:{part.redemptions}{suffix}" if cell else name + suffix
        prints, redemptions = prints + part.prints, redemptions + part.redemptions
    yield prints, redemptions, cell


def parse_revisions(cell: str, prints: int, redemptions: int) -> list[Part]:
    """Take a row's cell and counts. Raises `ValueError`."""
    parts = []
    for index, text in enumerate(cell.split(" ")):
        match = _PART_PATTERN.fullmatch(text)
        if match is None or (match[3] is None) != (index == 0):
            raise ValueError("is not one that a store has written; keep the cell as it was exported")
        counts = (int(match[3]), int(match[4])) if index else (prints, redemptions)
        parts.append(Part(match[1].lower(), int(match[2]), *counts, match[5] or ""))
        if index:
            prints, redemptions = prints - counts[0], redemptions - counts[1]
    if len(parts) > 1:
        parts[0] = parts[0]._replace(prints=prints, redemptions=redemptions)
    return parts


def _split_part(part: Part) -> Iterator[Part]:
    """Only the last piece has the counts."""
    text = part.fingerprints
    while len(text) > _MAX_PART_FINGERPRINT_LENGTH:
        yield Part(part.series_id, part.event_count, 0, 0, text[:_MAX_PART_FINGERPRINT_LENGTH])
        text = text[_MAX_PART_FINGERPRINT_LENGTH:]
    yield part._replace(fingerprints=text)
