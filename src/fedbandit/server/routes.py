"""Routes that run in the core, for infrequent requests: operators, probes and other services."""

import logging
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.replication.group_commit import GroupCommit
from fedbandit.replication.log import LogUnavailableError
from fedbandit.server.http import CONTINUE_STATUS, UNAVAILABLE, HttpRequest, Response, encode_json_refusal

logger = logging.getLogger(__name__)

HEALTH_PATH = "/healthz"
READY_PATH = "/readyz"
LEADER_READY_TEXT = "ready: leader\n"

_TEXT_HEADERS = [("content-type", "text/plain; charset=utf-8"), ("x-content-type-options", "nosniff")]


class RouteContext(Protocol):
    @property
    def group_commit(self) -> GroupCommit[Any]: ...

    @property
    def is_ready(self) -> bool: ...

    def is_authorized(self, token_hash: bytes) -> bool:
        """Return whether the token opens the routes that are not public. The state is loaded."""


ContextT = TypeVar("ContextT", bound=RouteContext)


@dataclass(frozen=True)
class Route(Generic[ContextT]):
    handler: Callable[[ContextT, HttpRequest], Awaitable[Response]]
    """May raise `RefusedError`, `InputError`, `ProtocolError` or `LogUnavailableError`."""
    is_public: bool = False
    """A public route takes no body, and can run before the state is loaded."""
    needs_quorum: bool = True
    """If False, the handler and the token check see a state that may be stale."""


Routes = Mapping[tuple[str, str], Route[ContextT]]
"""By method and path. The path `/NAME/*` stands for those below `/NAME/` that have no route of their own."""


def build_text_response(status: int, text: str) -> Response:
    return Response(status, text.encode(), _TEXT_HEADERS)


async def check_health(context: RouteContext, request: HttpRequest) -> Response:
    return build_text_response(200, "ok\n")


async def check_readiness(context: RouteContext, request: HttpRequest) -> Response:
    status = context.group_commit.log.get_status()
    if not (status.is_available and context.is_ready):
        return build_text_response(503, f"not ready: {status.detail or 'catching up with the log'}\n")
    await context.group_commit.confirm_state()
    return build_text_response(200, LEADER_READY_TEXT if status.is_leader else "ready: follower\n")


PROBE_ROUTES: Routes[Any] = {
    ("GET", HEALTH_PATH): Route(check_health, is_public=True, needs_quorum=False),
    ("GET", READY_PATH): Route(check_readiness, is_public=True, needs_quorum=False),
}


async def dispatch_request(routes: Routes[ContextT], context: ContextT, request: HttpRequest) -> Response:
    try:
        return await _run_route(routes, context, request)
    except RefusedError as error:
        return encode_json_refusal(error.refusal)
    except (InputError, ProtocolError) as error:
        return encode_json_refusal(Refusal(RefusalCode.MALFORMED, str(error)))
    except LogUnavailableError:
        return encode_json_refusal(UNAVAILABLE)
    except Exception:
        logger.exception("the handler of %s %r failed", request.method, request.path)
        return build_text_response(500, "internal error\n")


async def _run_route(routes: Routes[ContextT], context: ContextT, request: HttpRequest) -> Response:
    route = routes.get((request.method, request.path))
    route = route or routes.get((request.method, "/".join([*request.path.split("/", 2)[:2], "*"])))
    if route is None:
        raise RefusedError(Refusal(RefusalCode.NOT_FOUND, f"there is no route {request.method} {request.path[:100]!r}"))
    if route.needs_quorum:
        if not context.group_commit.is_available:
            raise RefusedError(UNAVAILABLE)
        await context.group_commit.confirm_state()
    if not route.is_public:
        if not context.group_commit.has_state:
            raise RefusedError(UNAVAILABLE)
        if not context.is_authorized(request.token_hash):
            raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, "the token is missing or wrong"))
        if request.body is None:
            return Response(CONTINUE_STATUS)
    return await route.handler(context, request)
