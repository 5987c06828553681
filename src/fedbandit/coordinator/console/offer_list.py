"""The page of the catalogue, and its buttons: pause, resume and retire."""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedbandit.coordinator.admin.formatting import get_offer_state
from fedbandit.coordinator.admin.handlers import parse_query
from fedbandit.coordinator.admin.store_reports import count_stores
from fedbandit.coordinator.audit.reports import AuditQuery, ChangeEntry, convert_entry, select_entries
from fedbandit.coordinator.audit.trail import AuditTrail
from fedbandit.coordinator.console.forms import Form
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.console.submissions import build_basis_fields, submit_form
from fedbandit.coordinator.operator_changes.changes import Change, RetireOffers, UpdateOffers
from fedbandit.coordinator.operator_changes.offer_import import describe_offer
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import HttpRequest, Response

OFFERS_PER_PAGE = 100
MAX_SHOWN_DIFFERENCE_COUNT = 10

_CONFLICT = Refusal(
    RefusalCode.CONFLICT,
    "nothing was changed, because the offer may have changed since the page was shown; open it again",
)


class OffersQuery(msgspec.Struct, frozen=True):
    search: str = ""
    page: Annotated[int, Meta(ge=1, le=1_000_000)] = 1
    applied: str = ""
    """The command ID of the change that led here."""


@register_report()
async def get_offers(context: ReportContext, request: HttpRequest) -> Response:
    query, state = parse_query(request, OffersQuery), context.state
    entry = outdated_count = None
    if query.applied in state.change_receipts:
        entry = next((each for each in reversed(state.audit_trail) if each.command_id == query.applied), None)
        outdated_count = await count_stores(state, "outdated")
    shown_entry = entry and convert_entry(entry, max_count=MAX_SHOWN_DIFFERENCE_COUNT)
    later_entries = await _list_later_entries(state.audit_trail, shown_entry) if shown_entry else []
    state, text, start = context.state, query.search.strip().casefold(), (query.page - 1) * OFFERS_PER_PAGE
    catalogue, time_s = state.catalogue, state.time_ms / 1000
    offers = [each for each in catalogue.offers if text in each.offer_id.casefold() or text in each.name.casefold()]
    return render_page(
        "offers.html",
        query=query,
        rows=[(each, get_offer_state(each, catalogue, time_s)) for each in offers[start : start + OFFERS_PER_PAGE]],
        describe_period=_describe_period,
        describe_scope=_describe_scope,
        offer_count=len(offers),
        page_count=-(-len(offers) // OFFERS_PER_PAGE),
        entry=shown_entry,
        later_entries=later_entries,
        difference_count=entry and entry.difference_count,
        outdated_count=outdated_count,
        basis=build_basis_fields(state.change_position),
        **describe_visit(context, request),
    )


async def _list_later_entries(trail: AuditTrail, entry: ChangeEntry) -> list[ChangeEntry]:
    """Return the last change since `entry` of each of its offers. A repeated submission leads to an old entry."""
    return [
        convert_entry(each, difference.id)
        for difference in entry.differences
        if difference.kind == "offer"
        for each in await select_entries(trail, AuditQuery(id=difference.id, limit=1))
        if each.key > (entry.epoch, entry.number)
    ]


def _describe_period(offer: Offer) -> str:
    cells = describe_offer(offer)
    return " ".join(f"{word} {cells[name]}" for name, word in (("start", "from"), ("end", "until")) if cells[name])


def _describe_scope(offer: Offer) -> str:
    cells = describe_offer(offer)
    return (
        "; ".join(f"{name} {cells[name]}" for name in ("segments", "tags", "store_ids") if cells[name]) or "all stores"
    )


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

    try:
        return await submit_form(coordinator, request, form, build_change)
    except RefusedError as error:
        raise RefusedError(_CONFLICT) if error.refusal.code is RefusalCode.CONFLICT else error from None
