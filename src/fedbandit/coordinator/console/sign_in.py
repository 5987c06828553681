"""Signing in and out."""

import functools
import math
import re
from collections.abc import Mapping
from urllib.parse import parse_qs, parse_qsl, quote_plus, urlencode

from msgspec.structs import replace

from fedbandit.coordinator.admin.schema import DASHBOARD_PATH
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.console.cookies import (
    COOKIE_NAME,
    build_cookie_header,
    compute_csrf_token,
    get_cookie,
    hash_cookie,
)
from fedbandit.coordinator.console.forms import Form, has_csrf_token
from fedbandit.coordinator.console.rendering import Visitor, build_redirect, describe_visit, render_page
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.commands import EndSession, StartSession
from fedbandit.coordinator.users.access import Permission, find_principal
from fedbandit.coordinator.users.sessions import find_session_principal
from fedbandit.coordinator.users.user_changes import normalize_name
from fedbandit.protocol.limits import MAX_ID_LENGTH
from fedbandit.protocol.refusals import RefusedError
from fedbandit.replication.log import LogUnavailableError
from fedbandit.server.http import HttpRequest, Response, generate_token, hash_token

MAX_PENDING_FORM_BYTES = 6_000
"""As the sign-in form sends it, which has a limit of its own."""

_TARGET = re.compile(rf"{DASHBOARD_PATH}([/?][!-~]{{0,2000}})?")
"""Only a page of this site, so that a link to the sign-in page cannot lead elsewhere."""


async def get_root(coordinator: Coordinator, request: HttpRequest) -> Response:
    """A proxy in front can forward Basic credentials of its own."""
    state = coordinator.state
    is_known = find_principal(state, request.token_hash) or find_session_principal(state, hash_cookie(request))
    return Response(302, b"", [("location", DASHBOARD_PATH if is_known else paths.SIGN_IN)])


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return render_form(request, target=parse_qs(request.query).get("next", [""])[0])


def render_form(
    request: HttpRequest,
    *headers: tuple[str, str],
    target: str,
    status: int = 200,
    message: str = "",
    name: str = "",
    pending: str = "",
) -> Response:
    """`pending` has the encoded fields of a form, which the page after the sign-in can submit to `target`."""
    if not (cookie := get_cookie(request)):
        headers += (build_cookie_header(cookie := generate_token()),)
    visitor = Visitor(csrf_token=compute_csrf_token(cookie))
    values = {"target": target, "message": message, "name": name, "pending": pending, "is_refreshed": False}
    return render_page("sign_in.html", *headers, status=status, visitor=visitor, **values)


def render_expired_session(request: HttpRequest, fields: Mapping[str, str]) -> Response:
    """Answer a form whose session has ended. `fields` is empty if they have not been read."""
    message = "you are not signed in any more, so this submission was not taken"
    if fields and len(quote_plus(pending := urlencode(fields))) <= MAX_PENDING_FORM_BYTES:
        message = f"{message}; after signing in, you can submit it again"
        return render_form(request, target=request.path, status=401, message=message, pending=pending)
    message = f"{message}; to keep the form, sign in from another tab, and then reload this one"
    return render_form(request, target="", status=401, message=message)


async def sign_in(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    """A user gives their own name. The admin token and the viewer token take any."""
    name, target = form.fields.get("name", "")[: 2 * MAX_ID_LENGTH], form.fields.get("next", "")
    pending = form.fields.get("pending", "")
    render_again = functools.partial(render_form, request, target=target, name=name, pending=pending)
    host, tracker = request.client_address.rpartition(":")[0], coordinator.sign_ins
    principal = find_principal(coordinator.state, hash_token(form.fields.get("token", "").strip()))
    try:
        # The relay hides the address, so a stranger's failures would lock every user out.
        if principal is None or not coordinator.config.listener.needs_relay:
            tracker.check_rate(host, name)
    except RefusedError as error:
        retry_after = ("retry-after", str(math.ceil(error.refusal.retry_after_s or 0)))
        return render_again(retry_after, status=429, message=error.refusal.message)
    if (
        principal is None
        or not principal.has_permission(Permission.DASHBOARD)
        or (principal.is_user and normalize_name(principal.name) != normalize_name(name))
    ):
        tracker.record_failure(host, name)
        return render_again(status=401, message="the name or the token is wrong")
    if not has_csrf_token(request, form):  # It can be a double-click, or a request from the history after a sign-out.
        if request.token_hash == principal.token_hash:
            return _leave_sign_in(coordinator, request, form, principal.token_hash, get_cookie(request))
        return render_again(status=403, message="this page was from an earlier sign-in; enter the token again")
    cookie = generate_token()
    tracker.end_local_session(hash_cookie(request))
    if not await _try_commit(coordinator, StartSession(hash_token(cookie), principal.token_hash, hash_cookie(request))):
        tracker.start_local_session(hash_token(cookie), principal.token_hash)
    return _leave_sign_in(coordinator, request, form, principal.token_hash, cookie)


def _leave_sign_in(
    coordinator: Coordinator, request: HttpRequest, form: Form, token_hash: bytes, cookie: str
) -> Response:
    target = text if _TARGET.fullmatch(text := form.fields.get("next", "")) else DASHBOARD_PATH
    if not (fields := dict(parse_qsl(form.fields.get("pending", ""), keep_blank_values=True))):
        return build_redirect(target, build_cookie_header(cookie))
    signed_in = replace(request, token_hash=token_hash, headers={"cookie": f"{COOKIE_NAME}={cookie}"})
    values = describe_visit(coordinator, signed_in)
    return render_page("resubmission.html", build_cookie_header(cookie), path=target, fields=fields, **values)


async def sign_out(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    """Without a quorum only the browser forgets the cookie, and the session lasts until it expires."""
    coordinator.sign_ins.end_local_session(cookie_hash := hash_cookie(request))
    if cookie_hash in coordinator.state.sessions:
        await _try_commit(coordinator, EndSession(cookie_hash))
    return build_redirect(paths.SIGN_IN, build_cookie_header(generate_token()))


async def _try_commit(coordinator: Coordinator, command: StartSession | EndSession) -> bool:
    if not coordinator.group_commit.is_available:
        return False
    try:
        await coordinator.group_commit.commit(command)
    except LogUnavailableError:
        return False
    return True
