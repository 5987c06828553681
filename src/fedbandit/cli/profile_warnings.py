"""Warnings about offers that depend on the stores' time zones and tags."""

import click

from fedbandit.admin.session import AdminSession
from fedbandit.coordinator.operator_changes.offer_consequences import describe_missing_time_zones
from fedbandit.spreadsheets.text_cells import split_identifiers


def warn_about_time_zones(session: AdminSession) -> None:
    if not any(offer.has_local_dates for offer in session.client.get_catalogue().offers):
        return
    if store_ids := [each.store_id for each in session.client.get_stores() if each.token_hash and not each.time_zone]:
        click.echo(f"Warning: {describe_missing_time_zones(store_ids)}", err=True)


def warn_about_unused_tags(session: AdminSession) -> None:
    if not (offers := [offer for offer in session.client.get_catalogue().offers if offer.tags]):
        return
    tags = {tag for text in {record.tags for record in session.client.get_stores()} for tag in split_identifiers(text)}
    for offer in offers:
        if unused := sorted(set(offer.tags) - tags):
            click.echo(f"Warning: offer {offer.offer_id!r} is limited to tags without stores: {unused}", err=True)
