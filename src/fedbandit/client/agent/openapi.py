"""Generates the agent's OpenAPI description from the types that it encodes and decodes."""

import functools
from typing import Any, NamedTuple

from fedbandit.client.agent import api
from fedbandit.client.results import AllowedOffers, StoreStatus
from fedbandit.protocol.json_schemas import convert_patterns, describe_content
from fedbandit.protocol.version import VERSION


class _Operation(NamedTuple):
    operation_id: str
    summary: str
    request_type: type | None
    """None for a request without a body."""
    reply_type: Any
    headers: tuple[str, ...] = ()


_OPERATIONS = {
    api.DECISIONS_PATH: _Operation(
        "select_offer",
        "Decide one checkout. Never repeat it",
        api.Checkout,
        api.DecisionReply,
        (api.CHECKOUT_ID_HEADER,),
    ),
    api.RECEIPTS_PATH: _Operation(
        "select_offers",
        "Decide one checkout with several offers",
        api.ReceiptCheckout,
        api.Receipt,
        (api.CHECKOUT_ID_HEADER,),
    ),
    api.OUTCOMES_PATH: _Operation(
        "record_outcome", "Report an outcome. The first counts", api.Outcome, api.OutcomeReply
    ),
    api.REPORTS_PATH: _Operation(
        "record_reports", "Report outcomes, offline decisions and withdrawals", api.Reports, api.ReportsReply
    ),
    api.RANKING_PATH: _Operation(
        "get_ranking",
        "Get what a terminal serves offline",
        None,
        api.Ranking,
        (api.TERMINAL_ID_HEADER, api.PAYLOADS_TAG_HEADER, api.RANKING_TAG_HEADER),
    ),
    api.ALLOWED_OFFERS_PATH: _Operation(
        "get_allowed_offers", "Get what the newest catalogue allows", api.AllowedOffersRequest, AllowedOffers
    ),
    api.DEPARTURES_PATH: _Operation(
        "record_departure", "Stop waiting for a terminal", None, dict[str, str], (api.TERMINAL_ID_HEADER,)
    ),
    api.STATUS_PATH: _Operation("get_status", "Get the store's status", None, StoreStatus),
    api.HEALTH_PATH: _Operation("check_health", "503 while the state cannot be saved", None, dict[str, str]),
    api.METRICS_PATH: _Operation("get_metrics", "Get metrics for Prometheus", None, str),
    api.OPENAPI_PATH: _Operation("get_openapi", "Get this description", None, dict[str, Any]),
}
_TOKEN_SCHEME = {"type": "http", "scheme": "bearer", "description": "`agent-token`, unless the agent is on loopback."}


@functools.cache
def build_document(methods: tuple[tuple[str, str], ...]) -> dict[str, Any]:
    """`methods` has each path of the server with its HTTP method."""
    schemas: dict[str, Any] = {}
    paths = {path: {method.lower(): _describe_operation(path, schemas)} for path, method in methods}
    for name in ("Decision", "DecisionReply"):  # A property of theirs, which the server adds.
        schemas[name]["properties"]["coupon_code"] = schemas[name]["properties"]["decision_id"]
        schemas[name]["required"] = list(schemas[name]["properties"])
    del schemas["Ranking"]["properties"]["allowed_offers"]  # Only a terminal sets it.
    document = {
        "openapi": "3.1.0",
        "info": {"title": "fedbandit agent", "version": VERSION},
        "servers": [{"url": f"http://{api.DEFAULT_HOST}:{api.DEFAULT_PORT}"}],
        "security": [{}, {"agentToken": []}],
        "paths": paths,
        "components": {"schemas": schemas, "securitySchemes": {"agentToken": _TOKEN_SCHEME}},
    }
    convert_patterns(document)
    _convert_tuples(document)
    return document


def _describe_operation(path: str, schemas: dict[str, Any]) -> dict[str, Any]:
    operation_id, summary, request_type, reply_type, headers = _OPERATIONS[path]
    reply = describe_content({"text/plain" if reply_type is str else api.CONTENT_TYPE: reply_type}, schemas)
    error = {
        "description": "Nothing has changed",
        "content": describe_content({api.CONTENT_TYPE: api.ErrorReply}, schemas),
    }
    description = {
        "operationId": operation_id,
        "summary": summary,
        "parameters": [{"name": name, "in": "header", "schema": {"type": "string"}} for name in headers],
        "responses": {"200": {"description": "Success", "content": reply}, "default": error},
    }
    if request_type is not None:
        content = describe_content({api.CONTENT_TYPE: request_type}, schemas)
        description["requestBody"] = {"required": True, "content": content}
    return description


def _convert_tuples(node: object) -> None:
    """Describe each tuple as an array of any of its items' types, because few generators take `prefixItems`."""
    if isinstance(node, dict):
        if items := node.pop("prefixItems", None):
            node["items"] = items[0] if all(each == items[0] for each in items) else {}
        node = list(node.values())
    for child in node if isinstance(node, list) else ():
        _convert_tuples(child)
