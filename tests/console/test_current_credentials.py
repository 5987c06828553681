"""A replica accepts a credential only while it can know that the credential is not revoked."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from fedbandit.coordinator.admin import guards
from fedbandit.coordinator.operator_changes.changes import RemoveUser
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.users.access import Permission
from fedbandit.coordinator.users.sign_ins import SignInTracker
from fedbandit.protocol.refusals import RefusedError
from fedbandit.server.http import HttpRequest, Response, hash_token
from fedbandit.server.replica_status import ReplicaStatus
from tests.console.harness import add_user, submit_change
from tests.coordinator.harness import InMemoryCoordinator
from tests.coordinator.settings_reports import report_copy


def get_statuses(coordinator, token, quorum_age_s=0.0):
    """Return those of an API route and of a page."""

    async def handle_request(*arguments):
        return Response(200)

    def get_status(guard):
        request = HttpRequest("GET", "/dashboard", "", hash_token(token), b"")
        try:
            return asyncio.run(guard(handle_request, Permission.READ).handler(replica, request)).status
        except RefusedError as error:
            return error.refusal.code.http_status

    group_commit = SimpleNamespace(has_state=True, is_available=False, confirmed_at_s=time.monotonic() - quorum_age_s)
    replica = SimpleNamespace(
        state=coordinator.state,
        group_commit=group_commit,
        sign_ins=SignInTracker(),
        config=SimpleNamespace(name="replica-1"),
        build_status=lambda: ReplicaStatus("replica-1", False, False, "", 1, 0, 0.0),
    )
    return {get_status(guards.guard_api), get_status(guards.guard_page)}


@pytest.fixture
def restored():
    """Yield a chain whose backup predates the removal of bob, and a copy of the settings that has it."""
    coordinator = InMemoryCoordinator()
    add_user(coordinator, "bob", "admin")
    backup = coordinator.create_backup()
    submit_change(coordinator, RemoveUser("bob"))
    copy = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    coordinator.state.logged_time = coordinator.state.logged_time.restart_at(coordinator.state.time_ms)
    return coordinator, copy


def log_tick(coordinator, name):
    coordinator.apply(coordinator.create_tick(name, 3, coordinator.time_s))


def test_user_waits_after_a_restore_until_every_copy_is_merged(restored):
    coordinator, copy = restored
    assert get_statuses(coordinator, "bob") == {503}
    log_tick(coordinator, "replica-1")
    assert get_statuses(coordinator, "bob") == get_statuses(coordinator, "admin") == {503}
    log_tick(coordinator, "replica-2")
    assert (get_statuses(coordinator, "bob"), get_statuses(coordinator, "admin")) == ({503}, {200})
    report_copy(coordinator, copy)
    log_tick(coordinator, "replica-3")
    assert get_statuses(coordinator, "bob") == {401}


def test_user_does_not_wait_for_ever_for_a_lost_replica(restored):
    for name in ("replica-1", "replica-2") * 20:
        log_tick(restored[0], name)
    assert get_statuses(restored[0], "bob") == {200}


def test_replica_without_a_quorum_stops_accepting_users():
    coordinator = InMemoryCoordinator()
    add_user(coordinator, "bob", "admin")
    assert get_statuses(coordinator, "bob", quorum_age_s=1) == {200}
    assert get_statuses(coordinator, "bob", quorum_age_s=31) == {503}
    assert get_statuses(coordinator, "admin", quorum_age_s=31) == {200}
