"""Signing in and out."""

import math
import re
from urllib.parse import parse_qs

from fedbandit.coordinator.admin.schema import DASHBOARD_PATH
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.console.cookies import build_cookie_header, compute_csrf_token, get_cookie, hash_cookie
from fedbandit.coordinator.console.forms import Form
from fedbandit.coordinator.console.rendering import Visitor, build_redirect, render_page
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.commands import EndSession, StartSession
from fedbandit.coordinator.users.access import Permission, find_principal
from fedbandit.coordinator.users.sessions import find_session_principal
from fedbandit.coordinator.users.user_changes import normalize_name
from fedbandit.protocol.limits import MAX_ID_LENGTH
from fedbandit.protocol.refusals import RefusedError
from fedbandit.replication.log import LogUnavailableError
from fedbandit.server.http import HttpRequest, Response, generate_token, hash_token

_TARGET = re.compile(rf"{DASHBOARD_PATH}([/?][!-~]{{0,2000}})?")
"""Only a page of this site, so that a link to the sign-in page cannot lead elsewhere."""


async def get_root(coordinator: Coordinator, request: HttpRequest) -> Response:
    is_known = request.token_hash or find_session_principal(coordinator.state, hash_cookie(request))
    return Response(302, b"", [("location", DASHBOARD_PATH if is_known else paths.SIGN_IN)])


async def get_form(coordinator: Coordinator, request: HttpRequest) -> Response:
    return render_form(request, target=parse_qs(request.query).get("next", [""])[0])


def render_form(
    request: HttpRequest, *headers: tuple[str, str], target: str, status: int = 200, message: str = "", name: str = ""
) -> Response:
    if not (cookie := get_cookie(request)):
        headers += (build_cookie_header(cookie := generate_token()),)
    visitor = Visitor(csrf_token=compute_csrf_token(cookie))
    values = {"target": target, "message": message, "name": name, "is_refreshed": False}
    return render_page("sign_in.html", *headers, status=status, visitor=visitor, **values)


async def sign_in(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    """A user gives their own name. The admin token and the viewer token take any."""
    name, target = form.fields.get("name", "")[: 2 * MAX_ID_LENGTH], form.fields.get("next", "")
    host, tracker = request.client_address.rpartition(":")[0], coordinator.sign_ins
    principal = find_principal(coordinator.state, hash_token(form.fields.get("token", "").strip()))
    try:
        # The relay hides the address, so a stranger's failures would lock every user out.
        if principal is None or not coordinator.config.listener.needs_relay:
            tracker.check_rate(host, name)
    except RefusedError as error:
        retry_after = ("retry-after", str(math.ceil(error.refusal.retry_after_s or 0)))
        return render_form(request, retry_after, target=target, status=429, message=error.refusal.message, name=name)
    if (
        principal is None
        or not principal.has_permission(Permission.DASHBOARD)
        or (principal.is_user and normalize_name(principal.name) != normalize_name(name))
    ):
        tracker.record_failure(host, name)
        return render_form(request, target=target, status=401, message="the name or the token is wrong", name=name)
    cookie = generate_token()
    tracker.end_local_session(hash_cookie(request))
    if not await _try_commit(coordinator, StartSession(hash_token(cookie), principal.token_hash, hash_cookie(request))):
        tracker.start_local_session(hash_token(cookie), principal.token_hash)
    return build_redirect(target if _TARGET.fullmatch(target) else DASHBOARD_PATH, build_cookie_header(cookie))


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
