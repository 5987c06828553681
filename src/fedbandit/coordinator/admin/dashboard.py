"""The read-only dashboard, rendered from privatized and public data only. Every answer, errors included, is a page."""

import asyncio
import base64
import functools
import hashlib
import hmac
from collections.abc import Awaitable, Callable
from typing import Any

import jinja2
from msgspec.structs import replace

from fedbandit.coordinator.admin import formatting, handlers, history, schema
from fedbandit.coordinator.admin.offer_reports import list_estimates
from fedbandit.coordinator.admin.rankings import CHAIN, Ranking, Rankings
from fedbandit.coordinator.admin.store_reports import build_chain_status, iterate_store_records
from fedbandit.coordinator.admin.tokens import derive_token
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import BASIC_CHALLENGE, HttpRequest, Response, build_operator_response, hash_token

HTML_TYPE = "text/html; charset=utf-8"
MAX_ROW_COUNT = 100
MAX_MISSED_TICK_COUNT = 4
"""A healthy replica reports its clock to the log once a second. It counts as down after this many missed reports."""

_LOADER = jinja2.PackageLoader(__package__)
_ENVIRONMENT = jinja2.Environment(
    loader=_LOADER, autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True, lstrip_blocks=True
)
_SCRIPT = _LOADER.get_source(_ENVIRONMENT, "refresh.js")[0]
_ENVIRONMENT.globals.update(formatting=formatting, schema=schema, script=_SCRIPT)
_CONTENT_SECURITY_POLICY = (
    f"default-src 'none'; script-src 'sha256-{base64.b64encode(hashlib.sha256(_SCRIPT.encode()).digest()).decode()}'; "
    "connect-src 'self'; form-action 'self'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'"
)

Handler = Callable[[Coordinator, HttpRequest], Awaitable[Response]]


def serve_viewers(handler: Handler) -> Handler:
    """Accept the viewer token and the admin token, and turn refusals into pages."""

    @functools.wraps(handler)
    async def handle_request(coordinator: Coordinator, request: HttpRequest) -> Response:
        try:
            _check_access(coordinator, request.token_hash)
            return await handler(coordinator, request)
        except RefusedError as error:
            refusal = error.refusal
        except ProtocolError as error:
            refusal = Refusal(RefusalCode.MALFORMED, str(error))
        headers = [BASIC_CHALLENGE] if refusal.code is RefusalCode.UNAUTHENTICATED else []
        page = render_page("error.html", *headers, refusal=refusal, replica=None)
        return replace(page, status=refusal.code.http_status)

    return handle_request


@serve_viewers
async def get_overview(coordinator: Coordinator, request: HttpRequest) -> Response:
    name, state = handlers.parse_query(request, schema.DashboardQuery).segment, coordinator.state
    handlers.check_key([CHAIN, *state.list_populated_segments()], "segment", name)
    replica_names = [member.name for member in coordinator.config.replication.members]
    context = await describe_campaign(state, name, coordinator.clock.scale) | {
        "replica_states": _describe_replicas(state, replica_names)
    }
    return render_page("overview.html", replica=coordinator.build_status(), **context)


@serve_viewers
async def get_stores(coordinator: Coordinator, request: HttpRequest) -> Response:
    query, state = handlers.parse_query(request, schema.StoresQuery), coordinator.state
    if query.store_id and query.store_id not in state.accounts:
        query = replace(query, store_id=query.store_id.strip())
    handlers.check_key(state.accounts, "store_id", query.store_id)
    records = []
    async for batch in iterate_store_records(state, query):
        records += batch
        if len(records) > MAX_ROW_COUNT:
            break
    context = {"query": query, "records": records[:MAX_ROW_COUNT], "is_truncated": len(records) > MAX_ROW_COUNT}
    return render_page("stores.html", replica=coordinator.build_status(), time_s=state.time_ms / 1000, **context)


@serve_viewers
async def refuse_unknown_page(coordinator: Coordinator, request: HttpRequest) -> Response:
    raise RefusedError(Refusal(RefusalCode.NOT_FOUND, f"there is no page {request.path[:100]!r}"))


async def describe_campaign(state: CoordinatorState, name: str, clock_scale: float = 1.0) -> dict[str, Any]:
    """Return the overview's values, with the offers and the history of ranking `name`."""
    rankings, points = Rankings(state), state.history.points
    by_name = await rankings.build_all_rankings()
    selected = by_name.get(name, by_name[CHAIN])
    estimates = list_estimates(state, rankings, selected, MAX_ROW_COUNT)
    latest = history.build_point(rankings, {selected.name: selected})
    return {
        "selected": selected,
        "leaders": [(ranking, await _find_leader(rankings, ranking)) for ranking in by_name.values()],
        "served_names": {each.name for each in by_name.values() if (rankings.is_ranked & each.is_served).any()},
        "estimates": estimates,
        "axis_limit": max(
            ((item.expected_value or 0) * (item.rate_upper or 0) / item.rate for item in estimates if item.rate),
            default=0,
        )
        or 1,
        "chart": history.build_chart([*points, latest], selected.name, rankings.offers),
        "gain": rankings.estimate_gain(by_name),
        "estimated_count": len(rankings.sort_offers(by_name[CHAIN])),
        "ranked_count": int(rankings.is_ranked.sum()),
        "chain": await build_chain_status(state, clock_scale),
    }


async def _find_leader(rankings: Rankings, ranking: Ranking) -> dict[str, Any] | None:
    await asyncio.sleep(0)
    if not (ranking.has_own_evidence and len(order := rankings.sort_offers(ranking))):
        return None
    return {
        "offer": rankings.offers[order[0]],
        "value": rankings.compute_values(ranking)[order[0]],
        "probability": rankings.compute_best_probabilities(ranking)[order[0]],
    }


def _check_access(coordinator: Coordinator, token_hash: bytes) -> None:
    if not coordinator.group_commit.has_state:
        name, detail = coordinator.config.name, coordinator.group_commit.log.get_status().detail
        message = f"{name} has not loaded the chain's state, so it cannot show it: {detail}"
        raise RefusedError(Refusal(RefusalCode.UNAVAILABLE, message))
    viewer_hash = hash_token(derive_token(coordinator.state.admin_token_hash, "viewer"))
    if not (hmac.compare_digest(token_hash, viewer_hash) or coordinator.is_authorized(token_hash)):
        message = "sign in with any user name, and the output of `fedbandit token viewer` as the password"
        raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, message))


def render_page(template_name: str, *headers: tuple[str, str], **context: Any) -> Response:
    page = _ENVIRONMENT.get_template(template_name).render(context).encode()
    return build_operator_response(page, HTML_TYPE, ("content-security-policy", _CONTENT_SECURITY_POLICY), *headers)


def _describe_replicas(state: CoordinatorState, replica_names: list[str]) -> dict[str, str]:
    """Replicas that were added after this one started are known only from their reports."""
    logged_time = state.logged_time
    replica_names = sorted({*replica_names, *logged_time.reports})
    oldest_index = logged_time.tick_count - MAX_MISSED_TICK_COUNT * len(replica_names)
    reporting_names = {name for name, report in logged_time.reports.items() if report.tick_index >= oldest_index}
    roles = {name: "leader" if name == state.leader_name else "follower" for name in reporting_names}
    return {name: roles.get(name, "down") for name in replica_names}
