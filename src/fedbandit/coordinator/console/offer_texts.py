"""An offer's fields as the pages show them. The parsers of a flyer read each duration back."""

from collections.abc import Sequence
from datetime import UTC, tzinfo

from fedbandit.coordinator.caps.report import OfferCaps
from fedbandit.coordinator.console.dates import format_date
from fedbandit.coordinator.operator_changes.offer_import import describe_offer
from fedbandit.protocol.catalogue import Offer
from fedbandit.spreadsheets.text_cells import format_identifiers

MAX_LISTED_NAME_COUNT = 10

_DURATION_UNITS_S = {"d": 86_400, "h": 3_600, "min": 60, "s": 1}


def format_exact_duration(duration_s: float) -> str:
    units = (f"{duration_s // size:.0f}{name}" for name, size in _DURATION_UNITS_S.items() if duration_s % size == 0)
    return next(units, str(duration_s)) if duration_s else "0"


def format_cells(offer: Offer, time_zones: Sequence[tzinfo] = (UTC,)) -> dict[str, object]:
    """Return `describe_offer`, with dates, durations and lists as people write them."""
    cells = describe_offer(offer)
    for name, value in cells.items():
        if name.endswith("_s") and isinstance(value, int | float):
            cells[name] = format_exact_duration(value)
    for name in ("segments", "tags", "store_ids"):
        cells[name] = format_identifiers(getattr(offer, name), ", ") or None
    start, end = _format_dates(offer, time_zones)
    return cells | {"start": start or None, "end": end or None}


def list_dates(offer: Offer, time_zones: Sequence[tzinfo]) -> list[str]:
    texts = _format_dates(offer, time_zones)
    return [f"{word} {text}" for word, text in zip(("from", "until"), texts, strict=True) if text]


def _format_dates(offer: Offer, time_zones: Sequence[tzinfo]) -> tuple[str, str]:
    start = format_date(offer.start_s, offer.local_start_s, time_zones=time_zones)
    return start, format_date(offer.end_s, offer.local_end_s, is_end=True, time_zones=time_zones)


def list_caps(caps: OfferCaps) -> list[tuple[str, str]]:
    """Return each cap, and how much of it the stores have been granted."""
    counts = {
        "print": (caps.print_cap, caps.granted_print_count),
        "redemption": (caps.redemption_cap, caps.granted_redemption_count),
    }
    return [
        (f"{cap:,} {noun}{'s' * (cap != 1)}", f"{granted_count:,} granted")
        for noun, (cap, granted_count) in counts.items()
        if cap is not None
    ]


def describe_scope(offer: Offer) -> str:
    """Return an empty text if every store serves the offer."""
    stores = " and ".join(
        f"{noun} {_join_names(names, word)}"
        for noun, names, word in (
            ("stores tagged", offer.tags, " or "),
            (_pluralize("store", offer.store_ids), offer.store_ids, ", "),
        )
        if names
    )
    segments = offer.segments and f"{_pluralize('segment', offer.segments)} {_join_names(offer.segments, ', ')}"
    return f"{stores}, within {segments}" if stores and segments else stores or segments or ""


def _pluralize(noun: str, names: Sequence[str]) -> str:
    return noun if len(names) == 1 else f"{noun}s"


def _join_names(names: Sequence[str], separator: str) -> str:
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    return separator.join(names[:MAX_LISTED_NAME_COUNT]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")
