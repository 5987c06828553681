"""The rules for adding and removing a user."""

import unicodedata

from fedbandit.coordinator.operator_changes.changes import AddUser, ChangeSummary, RemoveUser
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.coordinator.users.access import find_principal
from fedbandit.coordinator.users.records import MAX_USER_COUNT, MAX_USER_NAME_COUNT, User
from fedbandit.protocol.errors import InputError


def list_user_names(state: CoordinatorState) -> list[str]:
    return sorted(name for name, record in state.users.items() if record.user.role is not None)


def check_user_change(state: CoordinatorState, change: AddUser | RemoveUser) -> None:
    """Call it before `change` is logged. Unicode's tables differ between replicas, so no replay may depend on them."""
    name, names = change.name, list_user_names(state)
    other = next((each for each in names if each != name and normalize_name(each) == normalize_name(name)), None)
    if isinstance(change, RemoveUser):
        if other is not None and name not in names:
            raise InputError(f"there is no user {name!r}, but {other!r} is active; give that spelling to remove it")
        if name not in state.users:
            raise InputError(f"user {name!r} is unknown; see `fedbandit users list`")
        return
    if not name.isprintable() or name != name.strip() or normalize_name(name).startswith("("):
        raise InputError(f"name {name!r} must be printable, without outer spaces, and not start with '('")
    if other is not None:
        raise InputError(f"name {name!r} differs from the existing {other!r} only in case or Unicode form")
    if len(names) >= MAX_USER_COUNT or len(state.users.keys() | {name}) > MAX_USER_NAME_COUNT:
        raise InputError(f"the limit is {MAX_USER_COUNT:,} users, and {MAX_USER_NAME_COUNT:,} names with removed ones")


def plan_user_change(state: CoordinatorState, change: AddUser | RemoveUser) -> tuple[ChangeSummary, dict[str, User]]:
    """A restore can repeat the removal of a name that it lacks, and that a late copy of the settings then adds."""
    is_present = change.name in state.users and state.users[change.name].user.role is not None
    if isinstance(change, RemoveUser):
        return ChangeSummary(retired_count=int(is_present), unchanged_count=int(not is_present)), {change.name: User()}
    if is_present:
        raise InputError(f"user {change.name!r} exists; for another role or a new token, remove the user first")
    if find_principal(state, change.token_hash) is not None:
        raise InputError("token_hash belongs to another credential")
    return ChangeSummary(added_count=1), {change.name: User(change.role, change.token_hash)}


def normalize_name(name: str) -> str:
    return unicodedata.normalize("NFKC", name).strip().casefold()
