"""The admin routes. Their tables define the dispatch, the permission of each, and the OpenAPI description."""

import dataclasses
from typing import NamedTuple

from fedbandit.coordinator.admin import dashboard, handlers, schema
from fedbandit.coordinator.admin.addresses import get_addresses
from fedbandit.coordinator.admin.caps import get_caps
from fedbandit.coordinator.admin.guards import FormHandler, guard_api, guard_form, guard_page
from fedbandit.coordinator.admin.handlers import BINARY_TYPE, CSV_TYPE, METRICS_TYPE
from fedbandit.coordinator.admin.openapi import PROBE_OPERATIONS, STORE_OPERATIONS, Operation, build_document
from fedbandit.coordinator.audit.reports import AuditQuery, ChangeEntry
from fedbandit.coordinator.caps.report import CAPS_PATH, CapsReport
from fedbandit.coordinator.console import (
    audit_page,
    campaign_form,
    flyer,
    holdout_page,
    offer_form,
    offer_list,
    paths,
    sign_in,
    store_list,
    trend_page,
    user_list,
)
from fedbandit.coordinator.console.rendering import HTML_TYPE
from fedbandit.coordinator.operator_changes.changes import ChangePosition, ChangeReply
from fedbandit.coordinator.reporting.dispatch import RouteHandler
from fedbandit.coordinator.restore.settings import SETTINGS_PATH
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.gateways import ADDRESSES_PATH, Addresses
from fedbandit.coordinator.users.access import Permission
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.server.http import JSON_TYPE, HttpRequest, Response, build_json_response
from fedbandit.server.replica_status import REPLICA_PATH, ReplicaStatus
from fedbandit.server.routes import Routes


class ApiRoute(NamedTuple):
    permission: Permission
    handler: RouteHandler
    operation: Operation
    needs_quorum: bool = True


async def get_openapi(coordinator: Coordinator, request: HttpRequest) -> Response:
    return build_json_response(_DOCUMENT)


_API_ROUTES = [
    ApiRoute(
        Permission.READ,
        handlers.get_status,
        Operation("GET", schema.STATUS_PATH, "Summarize the chain", {JSON_TYPE: schema.ChainStatus}),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_replica,
        Operation("GET", REPLICA_PATH, "Describe this replica", {JSON_TYPE: ReplicaStatus}),
        needs_quorum=False,
    ),
    ApiRoute(
        Permission.READ,
        get_addresses,
        Operation("GET", ADDRESSES_PATH, "Get the gateways, and the URLs that stores learn", {JSON_TYPE: Addresses}),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_offers,
        Operation("GET", schema.OFFERS_PATH, "Get the catalogue", {JSON_TYPE: Catalogue}),
    ),
    ApiRoute(
        Permission.READ,
        get_caps,
        Operation("GET", CAPS_PATH, "List the caps, and what stores have been granted", {JSON_TYPE: CapsReport}),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_totals,
        Operation("GET", schema.TOTALS_PATH, "Get the sums of all increments", {JSON_TYPE: schema.ChainTotals}),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_stores,
        Operation(
            "GET",
            schema.STORES_PATH,
            "List the stores with their ledgers",
            {JSON_TYPE: list[schema.StoreRecord], CSV_TYPE: str},
            query=schema.StoresQuery,
        ),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_estimates,
        Operation(
            "GET",
            schema.ESTIMATES_PATH,
            "Rank the offers of the present, of a campaign or of some days",
            {JSON_TYPE: list[schema.OfferEstimate], CSV_TYPE: str},
            query=schema.ResultsQuery,
        ),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_gains,
        Operation(
            "GET",
            schema.GAINS_PATH,
            "List the campaigns with their estimated gains",
            {JSON_TYPE: list[schema.GainEstimate], CSV_TYPE: str},
            query=schema.ResultsQuery,
        ),
    ),
    ApiRoute(
        Permission.EDIT,
        handlers.post_change,
        Operation(
            "POST",
            schema.CHANGES_PATH,
            "Apply one change atomically. An editor can change only offers and the campaign",
            {JSON_TYPE: ChangeReply},
            request=(JSON_TYPE, schema.ChangeRequest),
        ),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_audit_trail,
        Operation(
            "GET",
            schema.AUDIT_PATH,
            "List the audit trail, oldest first",
            {JSON_TYPE: list[ChangeEntry], CSV_TYPE: str},
            query=AuditQuery,
        ),
    ),
    ApiRoute(
        Permission.ADMINISTER,
        handlers.get_users,
        Operation("GET", schema.USERS_PATH, "List the users", {JSON_TYPE: list[schema.UserSummary]}),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_offer_delivery,
        Operation(
            "GET", schema.DELIVERY_PATH, "Count the stores with outdated offers", {JSON_TYPE: schema.OfferDelivery}
        ),
    ),
    ApiRoute(
        Permission.READ,
        handlers.get_position,
        Operation("GET", schema.POSITION_PATH, "Get the base_position for a change", {JSON_TYPE: ChangePosition}),
    ),
    ApiRoute(
        Permission.ADMINISTER,
        handlers.get_backup,
        Operation("GET", schema.BACKUP_PATH, "Download the replicated state", {BINARY_TYPE: str}),
    ),
    ApiRoute(
        Permission.ADMINISTER,
        handlers.get_settings,
        Operation("GET", SETTINGS_PATH, "Download the settings that a restore keeps", {BINARY_TYPE: str}),
    ),
    ApiRoute(
        Permission.METRICS,
        handlers.get_metrics,
        Operation("GET", schema.METRICS_PATH, "Get Prometheus metrics", {METRICS_TYPE: str}, token="metricsToken"),
        needs_quorum=False,
    ),
    ApiRoute(
        Permission.PUBLIC,
        get_openapi,
        Operation("GET", schema.OPENAPI_PATH, "Get this description", {JSON_TYPE: dict}, token=None),
        needs_quorum=False,
    ),
]

_PAGES: dict[str, tuple[Permission, RouteHandler]] = {
    "/": (Permission.PUBLIC, sign_in.get_root),
    f"{schema.DASHBOARD_PATH}/": (Permission.PUBLIC, handlers.redirect_to_dashboard),
    paths.SIGN_IN: (Permission.PUBLIC, sign_in.get_form),
    f"{schema.DASHBOARD_PATH}/*": (Permission.DASHBOARD, dashboard.refuse_unknown_page),
    schema.DASHBOARD_PATH: (Permission.DASHBOARD, dashboard.get_overview),
    schema.DASHBOARD_STORES_PATH: (Permission.DASHBOARD, store_list.get_stores),
    schema.DASHBOARD_STORES_EXPORT_PATH: (Permission.DASHBOARD, handlers.get_stores),
    schema.DASHBOARD_ESTIMATES_EXPORT_PATH: (Permission.DASHBOARD, handlers.get_estimates),
    schema.DASHBOARD_GAINS_EXPORT_PATH: (Permission.DASHBOARD, handlers.get_gains),
    paths.TREND: (Permission.DASHBOARD, trend_page.get_trend),
    paths.HOLDOUT: (Permission.READ, holdout_page.get_form),
    paths.OFFERS: (Permission.READ, offer_list.get_offers),
    paths.OFFER: (Permission.EDIT, offer_form.get_form),
    paths.FLYER: (Permission.EDIT, flyer.get_form),
    paths.CAMPAIGN: (Permission.EDIT, campaign_form.get_form),
    paths.USERS: (Permission.ADMINISTER, user_list.get_users),
    paths.CHANGES: (Permission.READ, audit_page.get_changes),
    paths.CHANGES_EXPORT: (Permission.READ, handlers.get_audit_trail),
}

_FORMS: dict[str, tuple[Permission, FormHandler]] = {
    paths.SIGN_IN: (Permission.PUBLIC, sign_in.sign_in),
    paths.SIGN_OUT: (Permission.PUBLIC, sign_in.sign_out),
    paths.OFFER: (Permission.EDIT, offer_form.save_offer),
    paths.HOLDOUT: (Permission.EDIT, holdout_page.compare_totals),
    paths.OFFER_STATE: (Permission.EDIT, offer_list.change_offer_state),
    paths.FLYER: (Permission.EDIT, flyer.preview_flyer),
    paths.FLYER_APPLY: (Permission.EDIT, flyer.apply_flyer),
    paths.CAMPAIGN: (Permission.EDIT, campaign_form.save_campaign),
    paths.USERS: (Permission.ADMINISTER, user_list.add_user),
    paths.USER_REMOVAL: (Permission.ADMINISTER, user_list.remove_user),
}

PERMISSIONS = {
    **{(each.operation.method, each.operation.path): each.permission for each in _API_ROUTES},
    **{("GET", path): permission for path, (permission, _) in _PAGES.items()},
    **{("POST", path): permission for path, (permission, _) in _FORMS.items()},
}
ROUTES: Routes[Coordinator] = {
    **{
        (operation.method, operation.path): guard_api(handler, permission, needs_quorum=needs_quorum)
        for permission, handler, operation, needs_quorum in _API_ROUTES
    },
    **{("GET", path): guard_page(handler, permission) for path, (permission, handler) in _PAGES.items()},
    **{("POST", path): guard_form(handler, permission) for path, (permission, handler) in _FORMS.items()},
}
_DOCUMENT = build_document(
    [
        *STORE_OPERATIONS,
        *(dataclasses.replace(each.operation, description=f"For {each.permission.value}.") for each in _API_ROUTES),
        Operation(
            "GET",
            schema.DASHBOARD_PATH,
            "Show the dashboard",
            {HTML_TYPE: str},
            query=schema.DashboardQuery,
            token="viewerToken",
        ),
        *PROBE_OPERATIONS,
    ]
)
