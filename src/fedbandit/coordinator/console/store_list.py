"""The pages of the stores: a list with a search, one store, and the stores that lack the current offers."""

from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

from fedbandit.coordinator.admin.handlers import check_key, parse_query
from fedbandit.coordinator.admin.schema import Condition
from fedbandit.coordinator.admin.store_reports import build_store_record, count_revoked_stores, select_store_ids
from fedbandit.coordinator.console.paging import PageNumber, select_page
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.limits import MAX_NAME_LENGTH
from fedbandit.server.http import HttpRequest, Response


class StoreListQuery(msgspec.Struct, frozen=True):
    store_id: str = ""
    search: Annotated[str, Meta(max_length=MAX_NAME_LENGTH)] = ""
    condition: Condition | Literal[""] = ""
    outdated: bool = False
    """Stands for the condition `outdated`."""
    page: PageNumber = 1


class Delivery(NamedTuple):
    """Revoked stores are only in `revoked_count`."""

    store_count: int
    outdated_ids: list[str]
    recall_pending_count: int
    """Of `outdated_ids`, those that have not confirmed a change that withdrew an offer."""
    revoked_count: int


async def measure_delivery(state: CoordinatorState) -> Delivery:
    store_count = sum(segment.store_count - segment.revoked_count for segment in state.segments.values())
    outdated_ids = await select_store_ids(state, "outdated")
    pending_count = len(await select_store_ids(state, "recall-pending")) if outdated_ids else 0
    return Delivery(store_count, outdated_ids, pending_count, count_revoked_stores(state))


@register_report()
async def get_stores(context: ReportContext, request: HttpRequest) -> Response:
    query, state = parse_query(request, StoreListQuery), context.state
    condition, delivery = "outdated" if query.outdated else query.condition or None, None
    if query.store_id:
        store_ids = await _find_store(state, query.store_id)
    elif condition == "outdated" and not query.search.strip():
        store_ids = (delivery := await measure_delivery(state)).outdated_ids
    else:
        store_ids = await select_store_ids(state, condition, query.search)
    page = select_page(store_ids, query.page)
    return render_page(
        "stores.html",
        filters={name: text for name, text in (("search", query.search), ("condition", condition)) if text},
        page=page,
        records=[build_store_record(state, state.accounts[each]) for each in page.rows],
        is_single=len(store_ids) == 1 and bool(query.store_id or query.search),
        delivery=delivery,
        time_s=state.time_ms / 1000,
        **describe_visit(context, request),
    )


async def _find_store(state: CoordinatorState, store_id: str) -> list[str]:
    """Without an exact match, return the stores whose IDs differ only in case or in outer spaces."""
    key = store_id.strip().casefold()
    if store_id not in state.accounts:
        matches = [each for each in await select_store_ids(state, None, key) if each.casefold() == key]
        if matches:
            return matches
    check_key(state.accounts, "store_id", store_id)
    return [store_id]
