"""Warnings about offers that depend on the stores' time zones and tags."""

from collections import defaultdict
from collections.abc import Sequence

import click

from fedbandit.admin.session import AdminSession
from fedbandit.protocol.catalogue import Offer
from fedbandit.spreadsheets.text_cells import split_identifiers

_LIMIT_NAMES = ("segments", "tags", "store_ids")


def warn_about_time_zones(session: AdminSession) -> None:
    if not any(offer.has_local_dates for offer in session.client.get_catalogue().offers):
        return
    if store_ids := [each.store_id for each in session.client.get_stores() if each.token_hash and not each.time_zone]:
        click.echo(
            f"Warning: {len(store_ids):,} stores, such as {store_ids[0]!r}, have no time_zone. They serve an offer "
            "with local dates only while it is valid in every time zone, which is 26 hours less.",
            err=True,
        )


def warn_about_offers_without_stores(session: AdminSession, offers: Sequence[Offer]) -> None:
    """Each segment, tag and ID exists, but a store must match both kinds of limit, and must not be revoked."""
    if not (limited := [offer for offer in offers if offer.segments or offer.has_store_limit]):
        return
    stores = [each for each in session.client.get_stores() if each.token_hash]
    segments, segments_by_tag = {each.store_id: each.segment for each in stores}, defaultdict(set)
    for segment, text in {(each.segment, each.tags) for each in stores}:
        for tag in split_identifiers(text):
            segments_by_tag[tag].add(segment)
    all_segments = set(segments.values())
    for offer in limited:
        matched = {segments[each] for each in offer.store_ids if each in segments}
        matched.update(*(segments_by_tag[tag] for tag in offer.tags))
        if not any(map(offer.is_in_segment, matched if offer.has_store_limit else all_segments)):
            limits = (f"{name} {list(getattr(offer, name)[:5])}" for name in _LIMIT_NAMES if getattr(offer, name))
            click.echo(
                f"Warning: no store serves offer {offer.offer_id!r}, because none with a valid token matches its "
                f"{' and '.join(limits)}.",
                err=True,
            )


def warn_about_unused_tags(session: AdminSession) -> None:
    if not (offers := [offer for offer in session.client.get_catalogue().offers if offer.tags]):
        return
    tags = {tag for text in {record.tags for record in session.client.get_stores()} for tag in split_identifiers(text)}
    for offer in offers:
        if unused := sorted(set(offer.tags) - tags):
            click.echo(f"Warning: offer {offer.offer_id!r} is limited to tags without stores: {unused}", err=True)
