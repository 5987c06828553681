"""The read-only dashboard: one page without scripts, rendered from privatized and public data only."""

import jinja2

from fedbandit.coordinator.admin import formatting, schema
from fedbandit.coordinator.admin.offer_reports import iterate_rankings
from fedbandit.coordinator.admin.store_reports import build_chain_status
from fedbandit.coordinator.state import CoordinatorState
from fedbandit.server.replica_status import ReplicaStatus

REFRESH_INTERVAL_S = 30
MAX_MISSED_TICK_COUNT = 4
"""A healthy replica reports its clock to the log once a second. It counts as down after this many missed reports."""
CONTENT_SECURITY_POLICY = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'"

_ENVIRONMENT = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__, "."),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_TEMPLATE = _ENVIRONMENT.get_template("dashboard.html")


async def render_dashboard(
    state: CoordinatorState, segment_name: str | None, replica: ReplicaStatus, replica_names: list[str]
) -> bytes:
    """Show the ranking of `segment_name`, or of the first segment if that is None."""
    best_offers, ranking = {}, None
    async for estimates in iterate_rankings(state, state.list_populated_segments()):
        if estimates:
            best_offers[estimates[0].segment] = estimates[0]
            if ranking is None and segment_name in (None, estimates[0].segment):
                ranking = estimates
    page = _TEMPLATE.render(
        chain=await build_chain_status(state),
        replica=replica,
        is_reporting_by_name=_check_reports(state, replica_names),
        best_offers=best_offers,
        ranking=ranking or [],
        axis_limit=max((item.value * (item.rate_upper or 0) for item in ranking or ()), default=0),
        refresh_interval_s=REFRESH_INTERVAL_S,
        formatting=formatting,
        schema=schema,
    )
    return page.encode()


def _check_reports(state: CoordinatorState, replica_names: list[str]) -> dict[str, bool]:
    """Replicas that were added after this one started are known only from their reports."""
    logged_time = state.logged_time
    replica_names = sorted({*replica_names, *logged_time.reports})
    oldest_index = logged_time.tick_count - MAX_MISSED_TICK_COUNT * len(replica_names)
    reporting_names = {name for name, report in logged_time.reports.items() if report.tick_index >= oldest_index}
    return {name: name in reporting_names for name in replica_names}
