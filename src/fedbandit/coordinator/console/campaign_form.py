"""The form that sets the campaign's dates, as `fedbandit offers set-campaign` does."""

from collections.abc import Mapping
from typing import Any

from fedbandit.coordinator.console.date_fields import StoredDate, format_date_fields, list_moved_dates, read_date_edits
from fedbandit.coordinator.console.dates import format_date
from fedbandit.coordinator.console.edits import build_fields
from fedbandit.coordinator.console.forms import Form
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.submissions import (
    RejectedFormError,
    build_basis_fields,
    describe_consequences,
    redirect_to_offers,
    submit_form,
)
from fedbandit.coordinator.operator_changes.changes import SetCampaign
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.errors import InputError
from fedbandit.server.http import HttpRequest, Response
from fedbandit.spreadsheets.readers import parse_period
from fedbandit.spreadsheets.time_cells import LOCAL_TIME

_CONFLICT_MESSAGE = "the campaign may have changed since you opened it; check its current dates, and save again"


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return _render_form(coordinator, request, {})


async def save_campaign(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    try:
        change = await submit_form(
            coordinator, request, form, lambda: _build_change(coordinator.state, form.fields), _CONFLICT_MESSAGE
        )
    except RejectedFormError as error:
        return _render_form(coordinator, request, form.fields, error)
    return redirect_to_offers(request, change)


def _build_change(state: CoordinatorState, submitted: Mapping[str, str]) -> SetCampaign:
    (edits, time_zone), catalogue = read_date_edits(submitted), state.catalogue
    if time_zone is LOCAL_TIME:
        raise InputError("only an offer's dates can be local; enter a time zone such as Europe/Berlin")
    start_s, end_s = parse_period(edits.get("start", ""), edits.get("end", ""), None, time_zone)
    start_s, end_s = start_s or catalogue.campaign_start_s, end_s if "end" in edits else catalogue.campaign_end_s
    if end_s is not None and end_s <= start_s:
        start, end = (
            format_date(start_s, time_zones=[time_zone]),
            format_date(end_s, is_end=True, time_zones=[time_zone]),
        )
        raise InputError(f"the end, {end}, is not after the start, {start}")
    return SetCampaign(start_s, end_s, limits_offers=True)


def _render_form(
    coordinator: Coordinator, request: HttpRequest, submitted: Mapping[str, str], error: RejectedFormError | None = None
) -> Response:
    state = coordinator.state
    catalogue, message = state.catalogue, error.refusal.message if error else ""
    dates = StoredDate(catalogue.campaign_start_s), StoredDate(catalogue.campaign_end_s)
    texts = format_date_fields(state, request, *dates, submitted)
    values: dict[str, Any] = {
        "fields": build_fields(texts, submitted, message, list_moved_dates(submitted)),
        "message": message,
        **describe_consequences(error.consequences if error else ()),
        "basis": build_basis_fields(state.change_position),
        "is_refreshed": False,
    }
    values = describe_visit(coordinator, request) | values
    return render_page("campaign_form.html", status=error.status if error else 200, **values)
