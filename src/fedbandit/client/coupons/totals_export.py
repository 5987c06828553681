"""The rows of a store's totals, from its saved state."""

import logging
from collections import defaultdict
from collections.abc import Iterator, Mapping
from datetime import date
from pathlib import Path

from fedbandit.client.coupons.count_history import read_history
from fedbandit.client.coupons.coupon_codes import compute_store_tag
from fedbandit.client.coupons.daily_totals import DailyTotals, DaySeries
from fedbandit.client.coupons.revisions import Part, compute_fingerprint, format_revisions
from fedbandit.client.coupons.totals_files import TotalsRow
from fedbandit.client.storage.records import Records, Section
from fedbandit.client.storage.saved_state import read_saved_state
from fedbandit.spreadsheets.table import normalize_cell

logger = logging.getLogger(__name__)

_Fingerprints = Mapping[tuple[str, int, str], list[str]]
"""By series, day and offer."""


def read_store_rows(store_id: str, state_directory: Path) -> Iterator[TotalsRow]:
    """Return them by day and offer. The store may be running. Raises `StorageError`."""
    records, events = read_saved_state(state_directory)
    if any(event.counts is None for event in events):
        logger.warning(
            "%s: the last seconds of events are missing until the store restarts with this release", store_id
        )
    totals, changes = DailyTotals(records), Records()
    for count in (count for event in events for count in event.counts or ()):
        totals.apply_count(count)
    totals.save_state(changes)
    records.apply_changes(changes)
    fingerprints = _compute_fingerprints(records, compute_store_tag(store_id))
    return (
        row for day, series in totals.list_days().items() for row in _list_rows(store_id, day, series, fingerprints)
    )


def _compute_fingerprints(records: Records, store_tag: str) -> _Fingerprints:
    secret, fingerprints = records.decode_section(Section.KEY_SECRET, bytes), defaultdict(list)
    for series_id, day, offer_id, is_redemption, step, decision_id in read_history(records):
        if secret and decision_id:
            fingerprint = compute_fingerprint(secret, store_tag, decision_id, is_redemption, step)
            fingerprints[series_id, day, offer_id].append(fingerprint)
    return fingerprints


def _list_rows(store_id: str, day: date, series: DaySeries, fingerprints: _Fingerprints) -> Iterator[TotalsRow]:
    """A series whose counts were all corrected to 0 is listed too, because it replaces its earlier revisions."""
    parts: defaultdict[str, dict[str, Part]] = defaultdict(dict)
    for series_id, totals in series.items():
        empty = Part(series_id, totals.event_count, 0, 0)
        for offer_id in totals.prints | totals.redemptions:
            by_series = parts[offer_id if offer_id.isprintable() else normalize_cell(offer_id, False)]
            part = by_series.get(series_id, empty)
            by_series[series_id] = part._replace(
                prints=part.prints + totals.prints.get(offer_id, 0),
                redemptions=part.redemptions + totals.redemptions.get(offer_id, 0),
                fingerprints=part.fingerprints + "".join(fingerprints.get((series_id, day.toordinal(), offer_id), ())),
            )
    rows = {offer_id: [*each.values()] for offer_id, each in sorted(parts.items())}
    nonzero = {offer_id: each for offer_id, each in rows.items() if _has_counts(each)}
    listed_ids = {part.series_id for each in nonzero.values() for part in each}
    for offer_id, offer_parts in rows.items():
        if offer_id in nonzero or any(part.series_id not in listed_ids for part in offer_parts):
            listed_ids.update(part.series_id for part in offer_parts)
            yield from (TotalsRow(store_id, day, offer_id, *each) for each in format_revisions(offer_parts))


def _has_counts(parts: list[Part]) -> bool:
    return any(part.prints or part.redemptions for part in parts)
