"""The page of the catalogue, and its buttons: pause, resume and retire."""

from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta

from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.admin.handlers import parse_query
from fedbandit.coordinator.audit.reports import AuditQuery, ChangeEntry, convert_entry, select_entries
from fedbandit.coordinator.audit.trail import AuditTrail
from fedbandit.coordinator.caps.report import build_caps_report
from fedbandit.coordinator.console.change_warnings import decode_warnings, list_mirror_warnings
from fedbandit.coordinator.console.dates import list_time_zones
from fedbandit.coordinator.console.forms import Form
from fedbandit.coordinator.console.paging import PageNumber, select_page
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.store_list import measure_delivery
from fedbandit.coordinator.console.submissions import build_basis_fields, redirect_to_offers, submit_form
from fedbandit.coordinator.operator_changes.changes import Change, ChangePosition, RetireOffers, UpdateOffers
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.serving.witnesses import describe_rollback
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.limits import MAX_NAME_LENGTH
from fedbandit.server.http import HttpRequest, Response

MAX_SHOWN_DIFFERENCE_COUNT = 10

_CONFLICT_MESSAGE = "nothing was changed, because the offer may have changed since the page was shown; open it again"

OfferState = Literal["active", "paused", "scheduled", "ended", "outside-campaign"]


class OffersQuery(msgspec.Struct, frozen=True):
    search: Annotated[str, Meta(max_length=MAX_NAME_LENGTH)] = ""
    state: OfferState | Literal[""] = ""
    page: PageNumber = 1
    applied: str = ""
    """The command ID of the change that led here."""
    warnings: str = ""
    """Of `encode_warnings`."""


@register_report()
async def get_offers(context: ReportContext, request: HttpRequest) -> Response:
    query, state = parse_query(request, OffersQuery), context.state
    entry = delivery = None
    if query.applied in state.change_receipts:
        entry = next((each for each in reversed(state.audit_trail) if each.command_id == query.applied), None)
        delivery = await measure_delivery(state)
    shown_entry = entry and convert_entry(entry, max_count=MAX_SHOWN_DIFFERENCE_COUNT)
    later_entries = await _list_later_entries(state.audit_trail, shown_entry) if shown_entry else []
    mirror_warnings = list_mirror_warnings(context, ChangePosition(*entry.key)) if entry else []
    state = context.state
    catalogue, time_s = state.catalogue, state.time_ms / 1000
    return render_page(
        "offers.html",
        filters={name: text for name in ("search", "state") if (text := getattr(query, name))},
        page=select_page(_select_offers(catalogue, time_s, query), query.page),
        catalogue=catalogue,
        caps=(caps := build_caps_report(state)),
        grants={each.offer_id: each for each in caps.offers},
        time_s=time_s,
        time_zones=list_time_zones(state, request),
        state_names=get_args(OfferState),
        entry=shown_entry,
        later_entries=later_entries,
        is_rolled_back=describe_rollback(state) is not None,
        warnings=decode_warnings(request, query.applied, query.warnings) + mirror_warnings,
        difference_count=entry and entry.difference_count,
        delivery=delivery,
        basis=build_basis_fields(state.change_position),
        **describe_visit(context, request),
    )


async def _list_later_entries(trail: AuditTrail, entry: ChangeEntry) -> list[ChangeEntry]:
    """Return the last change since `entry` of each of its offers, or of its campaign.

    A repeated submission leads to an old entry.
    """
    return [
        convert_entry(each, difference.id)
        for difference in entry.differences
        if difference.kind in ("offer", "campaign")
        for each in await select_entries(
            trail, AuditQuery(id=difference.id, action=None if difference.id else entry.action, limit=1)
        )
        if each.key > (entry.epoch, entry.number)
    ]


def _select_offers(catalogue: Catalogue, time_s: float, query: OffersQuery) -> list[Offer]:
    """An offer matches if its texts contain every word of the search, in any case."""
    words = query.search.casefold().split()

    def is_match(offer: Offer) -> bool:
        text = " ".join((offer.offer_id, offer.name, *offer.segments, *offer.tags)).casefold()
        return all(word in text for word in words)

    offers = filter(is_match, catalogue.offers) if words else catalogue.offers
    return [each for each in offers if not query.state or get_offer_state(each, catalogue, time_s) == query.state]


async def change_offer_state(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    """The name of the pressed button is the action, and its value the offer's ID."""

    def build_change() -> Change:
        fields = form.fields
        if "retire" in fields:
            if "is_confirmed" not in fields:
                raise InputError("nothing was changed; tick the box to confirm the retirement")
            return RetireOffers((fields["retire"],))
        for action in fields.keys() & {"pause", "resume"}:
            return UpdateOffers((fields[action],), is_paused=action == "pause")
        raise ProtocolError("invalid form: expected one of the fields pause, resume and retire")

    change = await submit_form(coordinator, request, form, build_change, _CONFLICT_MESSAGE)
    return redirect_to_offers(request, change, form.fields.get("list_query", ""))
