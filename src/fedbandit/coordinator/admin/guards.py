"""Enforces a route's permission before its handler runs.

Invariants:
- The API takes only a token. A page takes a session too, and a form only a session with its CSRF token. With an
  outdated token, a form that has `Sec-Fetch-Site: same-origin` is shown again, and only signing out takes effect.
- A credential is checked after a quorum read, so a removal applies at once. Without a quorum, a page is still shown
  from the replica's last state for `MAX_CREDENTIAL_AGE_S`, and no form changes anything.
- After a restore, no credential is checked before the replicas' copies of the settings can have revoked it.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from urllib.parse import urlencode

from msgspec.structs import replace

from fedbandit.coordinator.console import paths, sign_in
from fedbandit.coordinator.console.cookies import get_cookie, hash_cookie
from fedbandit.coordinator.console.forms import Form, has_csrf_token, parse_form
from fedbandit.coordinator.console.rendering import build_redirect, describe_visit, render_page
from fedbandit.coordinator.reporting.dispatch import RouteHandler
from fedbandit.coordinator.restore.readiness import has_merged_copies
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.users.access import Permission, check_permission, find_principal
from fedbandit.coordinator.users.sessions import find_session_principal
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.replication.log import LogUnavailableError
from fedbandit.server.http import BASIC_CHALLENGE, CONTINUE_STATUS, HttpRequest, Response
from fedbandit.server.routes import Route

PAGE_QUORUM_TIMEOUT_S = 3.0
PROBE_QUORUM_TIMEOUT_S = 1.0
MAX_PUBLIC_FORM_BYTES = 8_192
MAX_CREDENTIAL_AGE_S = 30.0
"""Since the last quorum. The admin token and the metrics token are exempt, because they serve to diagnose an outage."""

FormHandler = Callable[[Coordinator, HttpRequest, Form], Awaitable[Response]]

# A reload, a double-click or "Submit again" repeats a submission, so none of these can say that nothing was changed.
_NO_QUORUM = Refusal(
    RefusalCode.UNAVAILABLE,
    "this replica has no quorum, so this submission was not taken; an earlier one of the same form may still apply; "
    "submitted again, the change applies once",
)
_UNKNOWN_OUTCOME = Refusal(
    RefusalCode.UNAVAILABLE,
    "no quorum answered in time, so the change may or may not have been applied; submitted again, it applies once",
)
_FORGED_FORM = Refusal(
    RefusalCode.FORBIDDEN,
    "this submission was not taken, because it is from another site or an earlier sign-in; open its page again",
)
_OUTDATED_FORM = Refusal(RefusalCode.FORBIDDEN, "this submission was not taken, because it is from an earlier sign-in")


def guard_api(handler: RouteHandler, permission: Permission, *, needs_quorum: bool = True) -> Route[Coordinator]:
    async def handle_request(coordinator: Coordinator, request: HttpRequest) -> Response:
        if permission is not Permission.PUBLIC:
            _check_state(coordinator)
            is_admin_token = request.token_hash == coordinator.state.admin_token_hash
            if not (needs_quorum or is_admin_token or permission is Permission.METRICS):
                await _confirm_state(coordinator, PROBE_QUORUM_TIMEOUT_S)  # A user may have just been added or removed.
            if needs_quorum or not (is_admin_token or permission is Permission.METRICS):
                _check_credentials_current(coordinator, request)
            check_permission(find_principal(coordinator.state, request.token_hash), permission)
            if request.body is None:
                return Response(CONTINUE_STATUS)
        return await handler(coordinator, request)

    return Route(handle_request, is_public=True, needs_quorum=needs_quorum)


def guard_page(handler: RouteHandler, permission: Permission) -> Route[Coordinator]:
    """Every answer, errors included, is a page or a redirect."""

    async def handle_request(coordinator: Coordinator, request: HttpRequest) -> Response:
        try:
            _check_state(coordinator)
            if permission is Permission.PUBLIC:
                return await handler(coordinator, request)
            await _confirm_state(coordinator, PAGE_QUORUM_TIMEOUT_S)
            request, has_session = _resolve_session(coordinator, request)
            _check_credentials_current(coordinator, request)
            check_permission(find_principal(coordinator.state, request.token_hash), permission)
            if permission in (Permission.EDIT, Permission.ADMINISTER) and not has_session:
                return _redirect_to_sign_in(request)
            return await handler(coordinator, request)
        except (RefusedError, InputError, ProtocolError) as error:
            refusal = _get_refusal(error)
        if refusal.code is not RefusalCode.UNAUTHENTICATED:
            return _render_refusal(coordinator, request, refusal)
        site = request.headers.get("sec-fetch-site")  # Only a browser sends it.
        takes_password = permission is Permission.DASHBOARD or (request.token_hash and site is None)
        if get_cookie(request) or site in ("cross-site", "same-site") or not takes_password:
            return _redirect_to_sign_in(request)
        # Scripts and wall displays send the viewer token only after this challenge.
        target = _get_target(request)
        return render_page("error.html", BASIC_CHALLENGE, status=401, refusal=refusal, fields=None, target=target)

    return Route(handle_request, is_public=True, needs_quorum=False)


def guard_form(handler: FormHandler, permission: Permission) -> Route[Coordinator]:
    async def handle_request(coordinator: Coordinator, request: HttpRequest) -> Response:
        form, is_public = Form(), permission is Permission.PUBLIC
        try:
            if request.body is not None and len(request.body) <= MAX_PUBLIC_FORM_BYTES:
                with contextlib.suppress(RefusedError, ProtocolError):  # Any refusal's page can then keep the form.
                    form = await _read_form(request)
            _check_state(coordinator)
            has_quorum = await _confirm_state(coordinator, PAGE_QUORUM_TIMEOUT_S if is_public else None)
            request, has_session = _resolve_session(coordinator, replace(request, token_hash=b""))
            _check_copies_merged(coordinator, request)
            if is_public and (request.body is None or len(request.body) > MAX_PUBLIC_FORM_BYTES):
                raise RefusedError(Refusal(RefusalCode.TOO_LARGE, f"the limit is {MAX_PUBLIC_FORM_BYTES} bytes"))
            if not is_public:
                check_permission(
                    find_principal(coordinator.state, request.token_hash if has_session else b""), permission
                )
            if request.body is None:
                return Response(CONTINUE_STATUS)
            form = form if form.fields else await _read_form(request)
            if not (is_public or has_csrf_token(request, form)):
                raise RefusedError(_OUTDATED_FORM)
            if not (has_quorum or is_public):
                raise RefusedError(_NO_QUORUM)
            return await handler(coordinator, request, form)
        except LogUnavailableError:
            refusal = _UNKNOWN_OUTCOME
        except (RefusedError, InputError, ProtocolError) as error:
            refusal = _get_refusal(error)
        fields = {} if form.files or is_public else form.fields
        if refusal.code is RefusalCode.UNAUTHENTICATED:
            return sign_in.render_expired_session(request, fields)
        is_repeatable = refusal.code.is_retryable or refusal is _OUTDATED_FORM
        return _render_refusal(coordinator, request, refusal, fields if is_repeatable else None)

    return Route(handle_request, is_public=True, needs_quorum=False)


def _check_state(coordinator: Coordinator) -> None:
    if not coordinator.group_commit.has_state:
        name, detail = coordinator.config.name, coordinator.group_commit.log.get_status().detail
        raise RefusedError(Refusal(RefusalCode.UNAVAILABLE, f"{name} has not loaded the chain's state: {detail}"))


def _check_copies_merged(coordinator: Coordinator, request: HttpRequest) -> None:
    """The restore itself has the last admin token, from changes.sqlite, so that one waits only for a majority."""
    state = coordinator.state
    if not has_merged_copies(state, waits_for_minority=request.token_hash != state.admin_token_hash):
        message = "the restored cluster waits for the other replicas' settings.backup; start them"
        raise RefusedError(Refusal(RefusalCode.UNAVAILABLE, message, 1.0))


def _check_credentials_current(coordinator: Coordinator, request: HttpRequest) -> None:
    _check_copies_merged(coordinator, request)
    age_s = time.monotonic() - coordinator.group_commit.confirmed_at_s
    if age_s > MAX_CREDENTIAL_AGE_S and request.token_hash != coordinator.state.admin_token_hash:
        message = (
            f"{coordinator.config.name} has had no quorum for over {MAX_CREDENTIAL_AGE_S:.0f} s, so it accepts only "
            "the admin token; use another replica"
        )
        raise RefusedError(Refusal(RefusalCode.UNAVAILABLE, message))


async def _confirm_state(coordinator: Coordinator, timeout_s: float | None) -> bool:
    """Return whether a quorum has answered."""
    if coordinator.group_commit.is_available:
        with contextlib.suppress(LogUnavailableError, TimeoutError):
            async with asyncio.timeout(timeout_s):
                await coordinator.group_commit.confirm_state()
            return True
    return False


def _resolve_session(coordinator: Coordinator, request: HttpRequest) -> tuple[HttpRequest, bool]:
    """Return the request with its session's credential, if it has one, and whether that session is replicated."""
    cookie_hash = hash_cookie(request)
    if (principal := find_session_principal(coordinator.state, cookie_hash)) is not None:
        return replace(request, token_hash=principal.token_hash), True
    token_hash = coordinator.sign_ins.find_local_token_hash(cookie_hash)
    return replace(request, token_hash=token_hash or request.token_hash), False


async def _read_form(request: HttpRequest) -> Form:
    """Return a form of this site. Its CSRF token can be from before the last sign-in."""
    site = request.headers.get("sec-fetch-site")
    if not get_cookie(request) or site not in (None, "same-origin", "none"):
        raise RefusedError(_FORGED_FORM)
    form = await asyncio.to_thread(parse_form, request)
    if site != "same-origin" and not has_csrf_token(request, form):
        raise RefusedError(_FORGED_FORM)
    return form


def _get_refusal(error: Exception) -> Refusal:
    return error.refusal if isinstance(error, RefusedError) else Refusal(RefusalCode.MALFORMED, str(error))


def _get_target(request: HttpRequest) -> str:
    return f"{request.path}?{request.query}".removesuffix("?")


def _redirect_to_sign_in(request: HttpRequest) -> Response:
    return build_redirect(f"{paths.SIGN_IN}?{urlencode({'next': _get_target(request)})}")


def _render_refusal(
    coordinator: Coordinator, request: HttpRequest, refusal: Refusal, fields: dict[str, str] | None = None
) -> Response:
    """With `fields`, the page can submit them again."""
    values = describe_visit(coordinator, request) if coordinator.group_commit.has_state else {}
    values |= {"refusal": refusal, "fields": fields, "path": request.path, "is_refreshed": request.method == "GET"}
    return render_page("error.html", status=refusal.code.http_status, **values)
