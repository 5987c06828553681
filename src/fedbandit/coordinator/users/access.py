"""Who a credential belongs to, and what it permits.

`GRANTS` is the only place that gives a role its permissions. `admin.routes` names the permission of every route, and
`get_change_permission` that of every change.
"""

import enum
from typing import Literal, NamedTuple

from fedbandit.coordinator.admin.tokens import derive_token
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.users.records import Role
from fedbandit.protocol.refusals import Refusal, RefusalCode, RefusedError
from fedbandit.server.http import hash_token

ADMIN_TOKEN_NAME = "(admin token)"
"""No user's name starts with a parenthesis."""


class Permission(enum.Enum):
    PUBLIC = "anybody"
    METRICS = "the metrics token"
    DASHBOARD = "the viewer token or any role"
    READ = "the role viewer, editor or admin"
    EDIT = "the role editor or admin"
    ADMINISTER = "the role admin"
    ROTATE_ADMIN_TOKEN = "the admin token"


_VIEWER = frozenset((Permission.DASHBOARD, Permission.READ))
_EDITOR = _VIEWER | {Permission.EDIT}
_ADMIN = _EDITOR | {Permission.ADMINISTER}
GRANTS: dict[str, frozenset[Permission]] = {
    "metrics token": frozenset([Permission.METRICS]),
    "viewer token": frozenset([Permission.DASHBOARD]),
    "viewer": _VIEWER,
    "editor": _EDITOR,
    "admin": _ADMIN,
    "admin token": _ADMIN | {Permission.ROTATE_ADMIN_TOKEN},
}
"""By role, or by the kind of a token that belongs to no user."""

_CHANGE_PERMISSIONS: dict[type[changes.OperatorChange], Permission] = {
    changes.UpsertOffers: Permission.EDIT,
    changes.UpdateOffers: Permission.EDIT,
    changes.RetireOffers: Permission.EDIT,
    changes.SetCampaign: Permission.EDIT,
    changes.SetLevelLifts: Permission.EDIT,
    changes.SetAdminToken: Permission.ROTATE_ADMIN_TOKEN,
}


class Principal(NamedTuple):
    name: str
    role: Role | Literal["metrics token", "viewer token", "admin token"]
    token_hash: bytes

    @property
    def is_user(self) -> bool:
        return not self.role.endswith("token")

    def has_permission(self, permission: Permission) -> bool:
        return permission in GRANTS[self.role]


def find_principal(state: CoordinatorState, token_hash: bytes) -> Principal | None:
    if token_hash == state.admin_token_hash:
        return Principal(ADMIN_TOKEN_NAME, "admin token", token_hash)
    if token_hash == hash_token(derive_token(state.admin_token_hash, "viewer")):
        return Principal("(viewer token)", "viewer token", token_hash)
    if token_hash == hash_token(derive_token(state.admin_token_hash, "metrics")):
        return Principal("(metrics token)", "metrics token", token_hash)
    for name, record in state.users.items():
        if record.user.token_hash == token_hash and record.user.role is not None:
            return Principal(name, record.user.role, token_hash)
    return None


def get_change_permission(change: changes.Change) -> Permission:
    """A change that the table does not list needs the role admin."""
    return _CHANGE_PERMISSIONS.get(type(change), Permission.ADMINISTER)


def find_author(state: CoordinatorState, token_hash: bytes, change: changes.Change) -> Principal | None:
    """Return None unless the credential may make `change`."""
    principal = find_principal(state, token_hash)
    return principal if principal and principal.has_permission(get_change_permission(change)) else None


def check_permission(principal: Principal | None, permission: Permission) -> Principal:
    """Raise `RefusedError` with 403 for a user whose role lacks `permission`, and with 401 for any other credential."""
    if principal is not None and principal.has_permission(permission):
        return principal
    if principal is not None and principal.is_user:
        message = f"user {principal.name!r} has the role {principal.role}, and this needs {permission.value}"
        raise RefusedError(Refusal(RefusalCode.FORBIDDEN, message))
    message = f"the token is missing, wrong or no longer valid; this needs {permission.value}"
    raise RefusedError(Refusal(RefusalCode.UNAUTHENTICATED, message))
