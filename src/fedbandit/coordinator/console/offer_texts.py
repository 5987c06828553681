"""An offer's fields as the pages show them. The parsers of a flyer read each date and duration back."""

from collections.abc import Sequence

from fedbandit.protocol.catalogue import Offer
from fedbandit.spreadsheets.time_cells import format_offer_time

MAX_LISTED_NAME_COUNT = 20

_DURATION_UNITS_S = {"d": 86_400, "h": 3_600, "min": 60, "s": 1}


def format_date(time_s: float | None, local_s: float | None = None) -> str:
    """Return a text such as `2027-03-01 08:00 UTC`, or an empty one for no date."""
    text = (format_offer_time(time_s, local_s) or "").replace("T", " ").replace("Z", " UTC")
    return text.replace(":00 ", " ")


def format_exact_duration(duration_s: float) -> str:
    units = (f"{duration_s // size:.0f}{name}" for name, size in _DURATION_UNITS_S.items() if duration_s % size == 0)
    return next(units, str(duration_s)) if duration_s else "0"


def list_dates(offer: Offer) -> list[str]:
    dates = {
        "from": format_date(offer.start_s, offer.local_start_s),
        "until": format_date(offer.end_s, offer.local_end_s),
    }
    return [f"{word} {text}" for word, text in dates.items() if text]


def list_caps(offer: Offer) -> list[str]:
    caps = {"print": offer.print_cap, "redemption": offer.redemption_cap}
    return [f"{cap:,} {noun}{'s' * (cap != 1)}" for noun, cap in caps.items() if cap is not None]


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
