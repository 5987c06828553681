"""The admin routes. One table defines both their dispatch and their OpenAPI description."""

from fedbandit.coordinator.admin import dashboard, handlers, schema
from fedbandit.coordinator.admin.dashboard import HTML_TYPE
from fedbandit.coordinator.admin.handlers import BINARY_TYPE, CSV_TYPE, METRICS_TYPE
from fedbandit.coordinator.admin.openapi import PROBE_OPERATIONS, STORE_OPERATIONS, Operation, build_document
from fedbandit.coordinator.operator_changes.changes import ChangePosition, ChangeReply
from fedbandit.coordinator.restore.settings import SETTINGS_PATH
from fedbandit.coordinator.service import Coordinator
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.server.http import JSON_TYPE, HttpRequest, Response, build_json_response
from fedbandit.server.replica_status import REPLICA_PATH, ReplicaStatus
from fedbandit.server.routes import Route, Routes


async def get_openapi(coordinator: Coordinator, request: HttpRequest) -> Response:
    return build_json_response(_DOCUMENT)


_TABLE: list[tuple[Route[Coordinator], Operation]] = [
    (
        Route(handlers.get_status),
        Operation("GET", schema.STATUS_PATH, "Summarize the chain", {JSON_TYPE: schema.ChainStatus}),
    ),
    (
        Route(handlers.get_replica, needs_quorum=False),
        Operation("GET", REPLICA_PATH, "Describe this replica", {JSON_TYPE: ReplicaStatus}),
    ),
    (
        Route(handlers.get_offers),
        Operation("GET", schema.OFFERS_PATH, "Get the catalogue", {JSON_TYPE: Catalogue}),
    ),
    (
        Route(handlers.get_totals),
        Operation("GET", schema.TOTALS_PATH, "Get the sums of all increments", {JSON_TYPE: schema.ChainTotals}),
    ),
    (
        Route(handlers.get_stores),
        Operation(
            "GET",
            schema.STORES_PATH,
            "List the stores with their ledgers",
            {JSON_TYPE: list[schema.StoreRecord], CSV_TYPE: str},
            query=schema.StoresQuery,
        ),
    ),
    (
        Route(handlers.get_estimates),
        Operation(
            "GET",
            schema.ESTIMATES_PATH,
            "Rank the offers of the present, of a campaign or of some days",
            {JSON_TYPE: list[schema.OfferEstimate], CSV_TYPE: str},
            query=schema.ResultsQuery,
        ),
    ),
    (
        Route(handlers.get_gains),
        Operation(
            "GET",
            schema.GAINS_PATH,
            "List the campaigns with their estimated gains",
            {JSON_TYPE: list[schema.GainEstimate], CSV_TYPE: str},
            query=schema.ResultsQuery,
        ),
    ),
    (
        Route(handlers.post_change),
        Operation(
            "POST",
            schema.CHANGES_PATH,
            "Apply one change atomically",
            {JSON_TYPE: ChangeReply},
            request=(JSON_TYPE, schema.ChangeRequest),
        ),
    ),
    (
        Route(handlers.get_position),
        Operation("GET", schema.POSITION_PATH, "Get the base_position for a change", {JSON_TYPE: ChangePosition}),
    ),
    (
        Route(handlers.get_backup),
        Operation("GET", schema.BACKUP_PATH, "Download the replicated state", {BINARY_TYPE: str}),
    ),
    (
        Route(handlers.get_settings),
        Operation("GET", SETTINGS_PATH, "Download the settings that a restore keeps", {BINARY_TYPE: str}),
    ),
    (
        Route(dashboard.get_overview, is_public=True, needs_quorum=False),
        Operation(
            "GET",
            schema.DASHBOARD_PATH,
            "Show the dashboard",
            {HTML_TYPE: str},
            query=schema.DashboardQuery,
            token="viewerToken",
        ),
    ),
    (
        Route(handlers.get_metrics, is_public=True, needs_quorum=False),
        Operation("GET", schema.METRICS_PATH, "Get Prometheus metrics", {METRICS_TYPE: str}, token="metricsToken"),
    ),
    (
        Route(get_openapi, is_public=True, needs_quorum=False),
        Operation("GET", schema.OPENAPI_PATH, "Get this description", {JSON_TYPE: dict}, token=None),
    ),
]

_BROWSER_HANDLERS = {
    "/": handlers.redirect_to_dashboard,
    f"{schema.DASHBOARD_PATH}/": handlers.redirect_to_dashboard,
    f"{schema.DASHBOARD_PATH}/*": dashboard.refuse_unknown_page,
    schema.DASHBOARD_STORES_PATH: dashboard.get_stores,
    schema.DASHBOARD_STORES_EXPORT_PATH: dashboard.serve_viewers(handlers.get_stores),
    schema.DASHBOARD_ESTIMATES_EXPORT_PATH: dashboard.serve_viewers(handlers.get_estimates),
    schema.DASHBOARD_GAINS_EXPORT_PATH: dashboard.serve_viewers(handlers.get_gains),
}

ROUTES: Routes[Coordinator] = {
    **{("GET", path): Route(item, is_public=True, needs_quorum=False) for path, item in _BROWSER_HANDLERS.items()},
    **{(operation.method, operation.path): route for route, operation in _TABLE},
}
_DOCUMENT = build_document([*STORE_OPERATIONS, *(operation for _, operation in _TABLE), *PROBE_OPERATIONS])
