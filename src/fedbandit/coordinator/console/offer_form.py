"""The form that adds or edits one offer. Its fields are the columns of a flyer, and are parsed like them.

Invariant: only the fields that the user has edited are written, and only if the offer has not changed since the form
was shown.
"""

import re
from collections.abc import Mapping
from typing import Any

import msgspec

from fedbandit.coordinator.admin.handlers import check_key, parse_query
from fedbandit.coordinator.audit.reports import AuditQuery, convert_entry, select_entries
from fedbandit.coordinator.console.date_fields import StoredDate, format_date_fields, list_moved_dates, read_date_edits
from fedbandit.coordinator.console.dates import list_time_zones
from fedbandit.coordinator.console.edits import build_fields, read_edits
from fedbandit.coordinator.console.forms import Form
from fedbandit.coordinator.console.offer_texts import format_cells
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.submissions import (
    RejectedFormError,
    build_basis_fields,
    describe_consequences,
    redirect_to_offers,
    submit_form,
)
from fedbandit.coordinator.operator_changes.changes import Change
from fedbandit.coordinator.operator_changes.offer_import import describe_offer, plan_import
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.server.http import HttpRequest, Response
from fedbandit.spreadsheets.readers import parse_offer_update

SHOWN_CHANGE_COUNT = 5

_CONFLICT_MESSAGE = "the offer may have changed since you opened it; check its current values, and save again"
_OFFER_PREFIX = re.compile(r"\Aoffer_id (['\"]).*?\1: ")
"""The coordinator names the offer before the invalid field."""


class OfferQuery(msgspec.Struct, frozen=True):
    offer_id: str = ""
    """Empty for a new offer."""


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return await _render_form(coordinator, request, parse_query(request, OfferQuery).offer_id, {})


async def save_offer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    edited_id = form.fields.get("edited_id", "")

    def is_retired() -> bool:
        return bool(edited_id) and all(each.offer_id != edited_id for each in coordinator.state.catalogue.offers)

    def build_change() -> Change:
        if is_retired():
            raise InputError("the offer has been retired since you opened it; to serve it with these values, add it")
        catalogue, listed = coordinator.state.catalogue, [_find_offer(coordinator, edited_id)] if edited_id else []
        date_edits, time_zone = read_date_edits(form.fields)
        edits = read_edits(form.fields, describe_offer(Offer("")), is_new=not edited_id) | date_edits
        cells = (edits | {"offer_id": edited_id}) if edited_id else edits
        offer, copied_fields = parse_offer_update(cells, None, time_zone, listed)
        if not edited_id and any(each.offer_id == offer.offer_id for each in catalogue.offers):
            raise InputError(f"offer_id {offer.offer_id!r} exists; edit that offer, or choose another ID")
        change = plan_import([offer], catalogue, retires_others=False).change
        return msgspec.structs.replace(change, copied_fields=copied_fields)

    try:
        return redirect_to_offers(
            request, await submit_form(coordinator, request, form, build_change, _CONFLICT_MESSAGE)
        )
    except RejectedFormError as error:
        if not is_retired():
            return await _render_form(coordinator, request, edited_id, form.fields, error)
        texts = {name: text for name, text in form.fields.items() if not name.startswith("shown_")}
        return await _render_form(coordinator, request, "", texts | {"offer_id": edited_id}, error)


def _find_offer(coordinator: Coordinator, offer_id: str) -> Offer:
    offers = {each.offer_id: each for each in coordinator.state.catalogue.offers}
    check_key(offers, "offer_id", offer_id)
    return offers[offer_id]


def _format_texts(offer: Offer) -> dict[str, str]:
    texts = {name: "" if value is None else str(value) for name, value in format_cells(offer).items()}
    return texts if offer.offer_id else texts | {"value": ""}


async def _render_form(
    coordinator: Coordinator,
    request: HttpRequest,
    edited_id: str,
    submitted: Mapping[str, str],
    error: RejectedFormError | None = None,
) -> Response:
    state, message = coordinator.state, _OFFER_PREFIX.sub("", error.refusal.message) if error else ""
    position, trail = state.change_position, state.audit_trail
    offer = _find_offer(coordinator, edited_id) if edited_id else Offer("")
    entries = await select_entries(trail, AuditQuery(id=edited_id, limit=SHOWN_CHANGE_COUNT)) if edited_id else []
    dates = StoredDate(offer.start_s, offer.local_start_s), StoredDate(offer.end_s, offer.local_end_s)
    texts = _format_texts(offer) | format_date_fields(state, request, *dates, submitted)
    values: dict[str, Any] = {
        "edited_id": edited_id,
        "fields": build_fields(texts, submitted, message, list_moved_dates(submitted)),
        "segment_names": state.list_populated_segments(),
        "time_zones": list_time_zones(state, request),
        "message": message,
        **describe_consequences(error.consequences if error else ()),
        "entries": [convert_entry(each, edited_id) for each in reversed(entries)],
        "basis": build_basis_fields(position),
        "is_refreshed": False,
    }
    status = error.status if error else 200
    return render_page("offer_form.html", status=status, **(describe_visit(coordinator, request) | values))
