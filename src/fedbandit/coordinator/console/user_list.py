"""The page on which an admin adds and removes users.

Invariant: a new user's token is a keyed hash of the form's random field under the admin's cookie. No replica stores
either, and a repeated submission shows the same token on any of them.
"""

import hmac
from collections.abc import Mapping
from typing import Any
from urllib.parse import urlencode

import msgspec

from fedbandit.coordinator.admin.handlers import list_users, parse_query
from fedbandit.coordinator.console import paths
from fedbandit.coordinator.console.change_warnings import list_mirror_warnings
from fedbandit.coordinator.console.cookies import get_cookie
from fedbandit.coordinator.console.forms import Form
from fedbandit.coordinator.console.rendering import build_redirect, describe_visit, render_page
from fedbandit.coordinator.console.submissions import RejectedFormError, build_basis_fields, submit_form
from fedbandit.coordinator.operator_changes.changes import AddUser, RemoveUser
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.users.access import find_principal
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.limits import MAX_ID_LENGTH
from fedbandit.server.http import HttpRequest, Response, generate_token, hash_token

_CONFLICT_MESSAGE = "the users may have changed since the page was shown; check the list, and submit again"


class UsersQuery(msgspec.Struct, frozen=True):
    remove: str = ""
    """The name whose removal the page asks to confirm."""
    removed: str = ""


async def get_users(coordinator: Coordinator, request: HttpRequest) -> Response:
    query = parse_query(request, UsersQuery)
    return _render_users(coordinator, request, confirmed_name=query.remove, removed_name=query.removed)


async def add_user(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    """The answer is not a redirect, because a URL that leads to the token would stay in the browser's history."""
    name, role = form.fields.get("name", "").strip(), form.fields.get("role", "")
    message = msgspec.json.encode(["user token", form.fields.get("nonce"), name, role])
    token = hmac.new(get_cookie(request).encode(), message, "sha256").hexdigest()[: len(generate_token())]
    fields = {"name": name, "role": role, "token_hash": hash_token(token)}
    try:
        await submit_form(coordinator, request, form, lambda: _convert_change(fields, AddUser), _CONFLICT_MESSAGE)
    except RejectedFormError as error:
        return _render_users(coordinator, request, error.status, message=error.refusal.message, submitted=form.fields)
    is_valid = find_principal(coordinator.state, hash_token(token)) is not None
    return _render_users(coordinator, request, added_name=name, token=token if is_valid else "")


async def remove_user(coordinator: Coordinator, request: HttpRequest, form: Form) -> Response:
    fields = {"name": form.fields.get("name", "")}
    try:
        await submit_form(coordinator, request, form, lambda: _convert_change(fields, RemoveUser), _CONFLICT_MESSAGE)
    except RejectedFormError as error:
        values = {"message": error.refusal.message, "confirmed_name": fields["name"]}
        return _render_users(coordinator, request, error.status, **values)
    return build_redirect(f"{paths.USERS}?{urlencode({'removed': fields['name']})}")


def _convert_change(fields: Mapping[str, Any], change_type: type[AddUser | RemoveUser]) -> AddUser | RemoveUser:
    if not 0 < len(fields["name"]) <= MAX_ID_LENGTH:
        raise InputError(f"enter a name of 1 to {MAX_ID_LENGTH} characters")
    try:
        return msgspec.convert(fields, change_type)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid user: {error}") from error


def _render_users(coordinator: Coordinator, request: HttpRequest, status: int = 200, **values: Any) -> Response:
    state = coordinator.state
    defaults = dict.fromkeys(("message", "confirmed_name", "removed_name", "added_name", "token"), "")
    values = describe_visit(coordinator, request) | defaults | {"submitted": {}, "is_refreshed": False} | values
    has_change = values["added_name"] or values["removed_name"] in state.users
    values["warnings"] = list_mirror_warnings(coordinator, state.change_position) if has_change else []
    users = {each.name: each for each in list_users(state)}
    basis = build_basis_fields(state.change_position)
    return render_page("users.html", status=status, users=users, known_names=state.users, basis=basis, **values)
