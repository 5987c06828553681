"""The form that adds or edits one offer. Its fields are the columns of a flyer, and are parsed like them.

Invariant: only the fields that the user has edited are written, and only if the offer has not changed since the form
was shown. After a conflict, the form has the user's edits on top of the current values.
"""

from collections.abc import Mapping
from typing import Any

import msgspec

from fedbandit.coordinator.admin.handlers import check_key, parse_query
from fedbandit.coordinator.audit.reports import AuditQuery, convert_entry, select_entries
from fedbandit.coordinator.console.forms import Form
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.submissions import build_basis_fields, submit_form
from fedbandit.coordinator.operator_changes.changes import Change
from fedbandit.coordinator.operator_changes.offer_import import describe_offer, plan_import
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.refusals import RefusalCode, RefusedError
from fedbandit.server.http import HttpRequest, Response
from fedbandit.spreadsheets.readers import parse_offer_update
from fedbandit.spreadsheets.time_cells import load_time_zone

SHOWN_CHANGE_COUNT = 5

_MULTILINE_NAMES = ("payload",)
_HINTS = {
    "value": "What one redemption earns.",
    "start": "Such as 2027-03-01 or 2027-03-01 08:00. Empty for now.",
    "end": "A date without a time includes that whole day.",
    "outcome_window_s": "How long a redemption counts, such as 30, 2h or 7d.",
    "min_delay_s": "The shortest time until a redemption is reported, such as 12h. Empty if it can be at once.",
    "max_view_age_s": "A store that has been offline for longer withholds the offer, such as 12h.",
    "segments": "Only these segments serve it, separated by commas. Empty for all.",
    "tags": "Only stores with one of these tags, or those in store_ids, serve it. Separated by commas.",
    "store_ids": "Separated by commas.",
    "payload": "Text that each decision returns, such as what a terminal prints.",
    "prior_rate": "The expected redemption rate, such as 4.5%.",
}


class OfferQuery(msgspec.Struct, frozen=True):
    offer_id: str = ""
    """Empty for a new offer."""


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return await _render_form(coordinator, request, parse_query(request, OfferQuery).offer_id, {})


async def save_offer(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    fields, edited_id = form.fields, form.fields.get("edited_id", "")
    edits = {
        name: _normalize_line_breaks(fields[name]) if name in _MULTILINE_NAMES else fields[name].strip()
        for name in describe_offer(Offer(""))
        if name in fields and (not edited_id or fields[name] != fields.get(f"shown_{name}"))
    }

    def build_change() -> Change:
        catalogue, time_zone = coordinator.state.catalogue, load_time_zone(fields.get("time_zone", "").strip() or "UTC")
        listed = [each for each in catalogue.offers if each.offer_id == edited_id]
        cells = (edits | {"offer_id": edited_id}) if edited_id else edits
        offer, copied_fields = parse_offer_update(cells, None, time_zone, listed)
        if not edited_id and any(each.offer_id == offer.offer_id for each in catalogue.offers):
            raise InputError(f"offer_id {offer.offer_id!r} exists; edit that offer, or choose another ID")
        change = plan_import([offer], catalogue, retires_others=False).change
        return msgspec.structs.replace(change, copied_fields=copied_fields)

    try:
        if edited_id:
            _find_offer(coordinator, edited_id)
        return await submit_form(coordinator, request, form, build_change)
    except InputError as error:
        return await _render_form(coordinator, request, edited_id, edits, form, status=400, message=str(error))
    except RefusedError as error:
        if error.refusal.code is not RefusalCode.CONFLICT:
            raise
        message = "the offer may have changed since you opened it; check its current values, and save again"
        return await _render_form(coordinator, request, edited_id, edits, form, status=409, message=message)


def _find_offer(coordinator: Coordinator, offer_id: str) -> Offer:
    offers = {each.offer_id: each for each in coordinator.state.catalogue.offers}
    check_key(offers, "offer_id", offer_id)
    return offers[offer_id]


def _format_cells(offer: Offer) -> dict[str, str]:
    """A browser drops the line breaks from a single-line field, which must not count as an edit."""
    cells = {name: "" if value is None else str(value) for name, value in describe_offer(offer).items()}
    return {
        name: _normalize_line_breaks(text) if name in _MULTILINE_NAMES else " ".join(text.splitlines())
        for name, text in cells.items()
    }


def _normalize_line_breaks(text: str) -> str:
    """A browser submits each as CRLF."""
    return text.replace("\r\n", "\n").replace("\r", "\n")


async def _render_form(
    coordinator: Coordinator,
    request: HttpRequest,
    edited_id: str,
    edits: Mapping[str, str],
    form: Form | None = None,
    *,
    status: int = 200,
    message: str = "",
) -> Response:
    """It shows the current value beside each of `edits`, so the next submission may be based on the present."""
    state = coordinator.state
    position, trail = state.change_position, state.audit_trail
    cells = _format_cells(_find_offer(coordinator, edited_id) if edited_id else Offer(""))
    entries = await select_entries(trail, AuditQuery(id=edited_id, limit=SHOWN_CHANGE_COUNT)) if edited_id else []
    fields = {} if form is None else form.fields
    shown = {name: _normalize_line_breaks(fields.get(f"shown_{name}", text)) for name, text in cells.items()}
    values: dict[str, Any] = {
        "edited_id": edited_id,
        "cells": cells if edited_id else cells | {"value": ""},
        "edits": edits,
        "changed_names": [name for name in cells if edited_id and shown[name] != cells[name]],
        "multiline_names": _MULTILINE_NAMES,
        "hints": _HINTS,
        "time_zone": fields.get("time_zone", "UTC"),
        "message": message,
        "entries": [convert_entry(each, edited_id) for each in reversed(entries)],
        "basis": build_basis_fields(position),
        "is_refreshed": False,
    }
    return render_page("offer_form.html", status=status, **(describe_visit(coordinator, request) | values))
