"""The page of the audit trail."""

from typing import Any

import msgspec
from msgspec.structs import replace

from fedbandit.coordinator.admin.dashboard import convert_days
from fedbandit.coordinator.admin.handlers import parse_query
from fedbandit.coordinator.audit.reports import AuditQuery, convert_entry, select_entries
from fedbandit.coordinator.console.dates import list_time_zones
from fedbandit.coordinator.console.rendering import describe_visit, render_page
from fedbandit.coordinator.reporting.dispatch import register_report
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.protocol.limits import Count
from fedbandit.server.http import HttpRequest, Response

ENTRIES_PER_PAGE = 50
MAX_SHOWN_DIFFERENCE_COUNT = 10


class ChangesQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    """A form sends an empty value for a field that is not filled in."""

    user: str = ""
    action: str = ""
    id: str = ""
    first_day: str = ""
    last_day: str = ""
    before_epoch: Count | None = None
    before_number: Count = 0


@register_report()
async def get_changes(context: ReportContext, request: HttpRequest) -> Response:
    query, trail = parse_query(request, ChangesQuery), context.state.audit_trail
    start_s, end_s = convert_days(query.first_day, query.last_day)
    filters: dict[str, Any] = {name: getattr(query, name).strip() or None for name in ("user", "action", "id")}
    filters |= {"start_s": start_s, "end_s": end_s}
    page = AuditQuery(before_epoch=query.before_epoch, before_number=query.before_number, **filters)
    entries = (await select_entries(trail, replace(page, limit=ENTRIES_PER_PAGE + 1)))[::-1]
    older_query = None
    if len(entries) > ENTRIES_PER_PAGE:
        entries.pop()
        older_query = replace(query, before_epoch=entries[-1].epoch, before_number=entries[-1].number)
    return render_page(
        "changes.html",
        query=query,
        time_zones=list_time_zones(context.state, request),
        entries=[(convert_entry(each, page.id, MAX_SHOWN_DIFFERENCE_COUNT), each.difference_count) for each in entries],
        users=sorted({each.user for each in trail} | {query.user} - {""}),
        actions=sorted({each.action for each in trail} | {query.action} - {""}),
        export_query={name: value for name, value in filters.items() if value is not None},
        older_query=older_query and msgspec.to_builtins(older_query),
        **describe_visit(context, request),
    )
