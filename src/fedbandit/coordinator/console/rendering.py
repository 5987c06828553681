"""Renders a page for the credential of a request. Templates escape every value."""

import base64
import hashlib
import importlib.resources
from typing import Any, NamedTuple

import jinja2
from msgspec.structs import replace

from fedbandit.coordinator.admin import formatting, schema
from fedbandit.coordinator.audit import reports as audit
from fedbandit.coordinator.console import change_texts, date_fields, dates, edits, offer_texts, paths
from fedbandit.coordinator.console.cookies import compute_csrf_token, get_cookie, hash_cookie
from fedbandit.coordinator.reporting.messages import ReportContext
from fedbandit.coordinator.users.access import Permission, Principal, find_principal
from fedbandit.coordinator.users.sessions import find_session_principal
from fedbandit.server.http import HttpRequest, Response, build_operator_response

HTML_TYPE = "text/html; charset=utf-8"

_TEMPLATE_FILES = (importlib.resources.files("fedbandit.coordinator.admin") / "templates").iterdir()
_LOADER = jinja2.DictLoader({each.name: each.read_text("utf-8") for each in _TEMPLATE_FILES})
"""It is read at the start, because an upgrade replaces the files while the previous release still runs."""
_ENVIRONMENT = jinja2.Environment(
    loader=_LOADER, autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True, lstrip_blocks=True
)
_SCRIPT = "".join(_LOADER.get_source(_ENVIRONMENT, name)[0] for name in ("forms.js", "refresh.js"))
_CONTENT_SECURITY_POLICY = (
    f"default-src 'none'; script-src 'sha256-{base64.b64encode(hashlib.sha256(_SCRIPT.encode()).digest()).decode()}'; "
    "connect-src 'self'; form-action 'self'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'"
)


class Visitor(NamedTuple):
    """What a page shows depends on it. What a request may do depends only on `admin.guards`."""

    principal: Principal | None = None
    has_session: bool = False
    csrf_token: str = ""
    """Empty without a cookie."""

    @property
    def may_read(self) -> bool:
        return self.principal is not None and self.principal.has_permission(Permission.READ)

    @property
    def may_edit(self) -> bool:
        return self.has_session and self.principal is not None and self.principal.has_permission(Permission.EDIT)

    @property
    def may_administer(self) -> bool:
        return self.has_session and self.principal is not None and self.principal.has_permission(Permission.ADMINISTER)


_ENVIRONMENT.filters["describe_difference"] = change_texts.describe_difference
_ENVIRONMENT.filters["describe_action"] = change_texts.describe_action
_ENVIRONMENT.globals.update(
    audit=audit,
    current_path="",
    dates=schema.DashboardQuery(),
    describe_submission=edits.describe_submission,
    format_date=dates.format_date,
    formatting=formatting,
    has_own_zone=date_fields.has_own_zone,
    is_refreshed=True,
    paths=paths,
    replica=None,
    schema=schema,
    script=_SCRIPT,
    texts=offer_texts,
    visitor=Visitor(),
)


def describe_visit(context: ReportContext, request: HttpRequest) -> dict[str, Any]:
    """Return the values that every page needs. The state must be loaded."""
    state, cookie = context.state, get_cookie(request)
    has_session = find_session_principal(state, hash_cookie(request)) is not None
    visitor = Visitor(find_principal(state, request.token_hash), has_session, cookie and compute_csrf_token(cookie))
    values = {"visitor": visitor, "replica": context.build_status(), "current_path": request.path}
    return values | {"is_refreshed": request.method == "GET"}


def render_page(template_name: str, *headers: tuple[str, str], status: int = 200, **values: Any) -> Response:
    page = _ENVIRONMENT.get_template(template_name).render(values).encode()
    policy = ("content-security-policy", _CONTENT_SECURITY_POLICY)
    return replace(build_operator_response(page, HTML_TYPE, policy, *headers), status=status)


def build_redirect(location: str, *headers: tuple[str, str]) -> Response:
    return Response(303, b"", [("location", location), ("cache-control", "no-store"), *headers])
