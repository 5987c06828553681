"""Users, roles and sessions in the state machine, and across restores."""

import itertools
from contextlib import suppress
from typing import get_args

import pytest

from fedbandit.coordinator.audit.trail import MAX_ENTRY_COUNT, PROTECTED_DAY_COUNT
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import build_change_reply
from fedbandit.coordinator.restore.change_record import ChangeRecord
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.restore.settings_file import decode_settings, encode_settings, encode_update
from fedbandit.coordinator.state.commands import ApplyChange, EndSession, StartSession
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.users import access, sessions, sign_ins
from fedbandit.coordinator.users.user_changes import list_user_names
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.refusals import RefusalCode, RefusedError
from fedbandit.server.http import hash_token
from tests.console.harness import add_user, list_entries, submit_change
from tests.coordinator.harness import InMemoryCoordinator
from tests.coordinator.settings_reports import report_copy
from tests.expected_failures import guard_setup

PAUSE = changes.UpdateOffers(("tea",), is_paused=True)


@pytest.fixture
def coordinator():
    coordinator = InMemoryCoordinator()
    for name, role in {"vera": "viewer", "eda": "editor", "ada": "admin"}.items():
        add_user(coordinator, name, role)
    return coordinator


def find_name(state, token):
    principal = access.find_principal(state, hash_token(token))
    return principal and principal.name


def test_each_role_makes_exactly_its_changes(coordinator):
    def list_permitted(token):
        types = get_args(changes.Change)
        blanks = (each(*[None] * len(each.__struct_fields__)) for each in types)
        return {type(each) for each in blanks if access.find_author(coordinator.state, hash_token(token), each)}

    offer_changes = {changes.UpsertOffers, changes.UpdateOffers, changes.RetireOffers, changes.SetCampaign}
    assert list_permitted("vera") == list_permitted("a") == set()
    assert list_permitted("eda") == offer_changes | {changes.SetLevelLifts}
    assert list_permitted("ada") == set(get_args(changes.Change)) - {changes.SetAdminToken}
    assert list_permitted("admin") == set(get_args(changes.Change))


@pytest.mark.parametrize(("removed_name", "active_name"), [("Zoë", "zoë"), ("Zoë", "Zoe\u0308"), ("STRASSE", "straße")])
def test_removal_under_another_spelling_names_the_active_user(coordinator, removed_name, active_name):
    add_user(coordinator, removed_name, "viewer")
    submit_change(coordinator, changes.RemoveUser(removed_name))
    add_user(coordinator, active_name, "editor")
    with pytest.raises(InputError, match=f"{active_name!r} is active"):
        submit_change(coordinator, changes.RemoveUser(removed_name))
    assert submit_change(coordinator, changes.RemoveUser(active_name)).retired_count == 1


def test_editor_cannot_evict_the_recent_audit_trail(coordinator):
    state, revaluation = coordinator.state, changes.UpdateOffers(("tea",), value=2.0)
    submit_change(coordinator, revaluation, "eda")
    state.audit_trail += (state.audit_trail[-1],) * (MAX_ENTRY_COUNT - len(state.audit_trail))
    assert submit_change(coordinator, PAUSE, "eda").updated_count == 1
    for change in (revaluation, PAUSE):
        with pytest.raises(InputError, match="audit trail is full"):
            submit_change(coordinator, change, "eda")
    add_user(coordinator, "edgar", "editor")
    assert submit_change(coordinator, revaluation, "edgar") and submit_change(coordinator, revaluation, "ada")
    coordinator.advance_time(PROTECTED_DAY_COUNT * 86_400)
    assert submit_change(coordinator, revaluation, "eda")


def test_change_that_is_logged_after_the_removal_of_its_user_has_no_effect(coordinator):
    submit_change(coordinator, changes.RemoveUser("eda"), "ada")
    coordinator.apply(command := ApplyChange("late", hash_token("eda"), PAUSE))
    assert not coordinator.state.catalogue.offers[0].is_paused
    assert list_entries(coordinator.state)[-1].action == "remove_user"
    with pytest.raises(RefusedError) as error:
        build_change_reply(coordinator.state, command)
    assert error.value.refusal.code is RefusalCode.UNAUTHENTICATED


@pytest.mark.parametrize("name", ["(admin token)", "\uff08restore)", "EDA", " x", "a\nb", "a\u202eb"])
def test_name_that_can_pass_for_another_is_refused(coordinator, name):
    with pytest.raises(InputError, match="name"):
        add_user(coordinator, name, "viewer", "new")


def test_name_and_token_belong_to_one_user(coordinator):
    assert "exists" in add_user(coordinator, "eda", "admin", "new")
    for token in ("vera", "admin"):
        assert "another credential" in add_user(coordinator, "new", "admin", token)
    with pytest.raises(InputError, match="unknown"):
        submit_change(coordinator, changes.RemoveUser("new"))


def test_session_ends_with_its_user_its_lifetime_or_a_restore(coordinator):
    def list_names():
        found = (sessions.find_session_principal(coordinator.state, key) for key in (b"1", b"2", b"3"))
        return [each and each.name for each in found]

    def start_sessions():
        for key, name in {b"1": "vera", b"2": "eda", b"3": "ada"}.items():
            coordinator.apply(StartSession(key, hash_token(name), b""))

    start_sessions()
    assert list_names() == ["vera", "eda", "ada"]
    coordinator.apply(EndSession(b"1"))
    submit_change(coordinator, changes.RemoveUser("eda"))
    add_user(coordinator, "eda", "editor", "new")
    coordinator.advance_time(sessions.SESSION_LIFETIME_MS / 1000 - 1)
    assert list_names() == [None, None, "ada"]
    coordinator.advance_time(1)
    assert list_names() == [None, None, None]
    start_sessions()
    coordinator.restore_backup(coordinator.create_backup())
    assert list_names() == [None, None, None]


def test_one_user_cannot_displace_the_sessions_of_others(coordinator):
    coordinator.apply(StartSession(b"ada", hash_token("ada"), b""))
    coordinator.apply(*(StartSession(b"%d" % index, hash_token("vera"), b"") for index in range(300)))
    assert len(coordinator.state.sessions) == sessions.MAX_SESSIONS_PER_TOKEN + 1
    assert {b"ada", b"299"} <= coordinator.state.sessions.keys()


def test_failed_sign_ins_are_limited_by_host_and_name():
    time_s = 0.0
    tracker = sign_ins.SignInTracker(lambda: time_s)

    def count_attempts(host, names):
        for count, name in enumerate(names):
            try:
                tracker.check_rate(host, name)
            except RefusedError:
                return count
            tracker.record_failure(host, name)

    assert count_attempts("first", ["eda", "EDA "] * 50) == sign_ins.MAX_FAILURES_PER_NAME
    assert count_attempts("second", ["eda", *map(str, range(99))]) == sign_ins.MAX_FAILURES_PER_HOST
    time_s = sign_ins.WINDOW_S
    assert count_attempts("first", ["eda"] * 99) == sign_ins.MAX_FAILURES_PER_NAME


@pytest.mark.parametrize("source", ["copy", "late copy", "record"])
def test_removal_and_its_audit_entry_survive_a_restore_from_an_older_backup(coordinator, source):
    backup, first_copy = coordinator.create_backup(), capture_settings(coordinator.state)
    submit_change(coordinator, change := changes.RemoveUser("eda"), command_id="removal", interface="cli")
    expected, receipt = list_entries(coordinator.state), coordinator.state.change_receipts["removal"]
    content = encode_settings(first_copy, "id") + encode_update(capture_settings(coordinator.state), first_copy, "id")
    copy = decode_settings(content, "id", "the copy")
    record = ChangeRecord("removal", coordinator.state.change_position, receipt.time_ms, True, change)
    sources = RestoreSources(settings=[copy] * (source == "copy"), records=[record] * (source == "record"))
    coordinator.machine.state = state = decode_state(backup)
    restore_state(state, sources, coordinator.time_s)
    if source == "late copy":
        assert find_name(state, "eda") == "eda"
        report_copy(coordinator, copy)
    report_copy(coordinator, first_copy, "replica-2")
    assert (find_name(state, "eda"), list_user_names(state)) == (None, ["ada", "vera"])
    *entries, restore = list_entries(state)
    assert (entries, restore.action) == (expected, "restore")


def test_copies_of_diverged_epochs_give_the_same_users_and_trail_in_any_order(coordinator):
    backup, copies = coordinator.create_backup(), []
    epochs = [
        [changes.AddUser("new", "admin", hash_token("old token")), changes.RemoveUser("vera")],
        [changes.AddUser("new", "viewer", hash_token("new token")), changes.RemoveUser("new"), PAUSE],
        [changes.RemoveUser("eda"), changes.AddUser("eda", "viewer", hash_token("second"))],
    ]
    for epoch_changes in epochs:
        for change in epoch_changes:
            submit_change(coordinator, change)
        copies.append(capture_settings(coordinator.state))
        coordinator.advance_time()
        coordinator.restore_backup(backup)
    for ordered_copies in itertools.permutations(copies):
        coordinator.restore_backup(backup)
        for index, copy in enumerate(ordered_copies):
            report_copy(coordinator, copy, f"replica-{index}")
        tokens = ("old token", "new token", "vera", "eda", "second", "ada")
        assert [find_name(coordinator.state, token) for token in tokens] == [None, None, None, None, "eda", "ada"]
        actions = [entry.action for entry in coordinator.state.audit_trail[3:]]
        assert actions == [change.__struct_config__.tag for change in itertools.chain(*epochs)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the changes of editors are limited")
def test_admin_cannot_evict_the_recent_audit_trail(coordinator):
    with guard_setup():
        state, revaluation = coordinator.state, changes.UpdateOffers(("tea",), value=2.0)
        oldest_key = state.audit_trail[0].key
        submit_change(coordinator, revaluation, "ada")
        state.audit_trail += (state.audit_trail[-1],) * (MAX_ENTRY_COUNT - len(state.audit_trail))
        with suppress(InputError):
            submit_change(coordinator, revaluation, "ada")
    assert state.audit_trail[0].key == oldest_key
