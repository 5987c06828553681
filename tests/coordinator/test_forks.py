"""Two histories of one epoch: each confirmed change is applied, or named as skipped."""

import os
import random
import sqlite3

import hypothesis
import pytest
from hypothesis import given, strategies

from fedbandit.admin.operator_records import ChangeRecords
from fedbandit.coordinator.audit.id_lists import pack_ids, unpack_ids
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.operator_commands import plan_change
from fedbandit.coordinator.restore import settings_report
from fedbandit.coordinator.restore.epochs import capture_settings, get_store_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.restore.settings_file import encode_settings
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.coordinator.state.commands import ApplyChange
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.store_profile import StoreProfile
from fedbandit.server.http import hash_token
from tests.coordinator.harness import START_S, InMemoryCoordinator, seal_increment
from tests.coordinator.test_restore_histories import describe_state
from tests.expected_failures import guard_setup


def draw_change(source, index):
    """Each one is valid in both histories, and sets values that depend on no earlier change."""
    store_id, offer_id, token_hash = source.choice("abc"), source.choice(["tea", "coffee"]), source.randbytes(32)
    return source.choice(
        [
            changes.UpdateOffers((offer_id,), is_paused=source.random() < 0.5),
            changes.UpdateOffers((offer_id,), value=index + 2.0),
            changes.RetireOffers(("cocoa",)),
            changes.UpsertOffers((Offer(f"new-{index}"),)),
            changes.UpsertStores((changes.Enrolment(f"new-{index}", "port", token_hash, 1_000),)),
            changes.SetStoreToken(store_id, source.choice([None, token_hash])),
            changes.SetExcluded(store_id, source.random() < 0.5),
            changes.SetBudgets((store_id,), period_limit=2_000 + index),
            changes.SetDefaultBudget(Budget(2_000 + index)),
            changes.SetCampaign(START_S, START_S + 1 + index),
            changes.SetLevelLifts((1.0, index + 2.0)),
            changes.SetAdminToken(token_hash),
            changes.AddUser(f"new-{index}", "editor", token_hash),
            changes.RemoveUser("maria"),
            changes.SetGateway("west", source.choice([None, Gateway("https://west.invalid", token_hash)])),
            changes.SetStoreUrls((f"https://{index}.invalid",)),
        ]
    )


class Fork:
    """`reference` gets the changes of both histories, in their order."""

    def __init__(self, directory, cluster_version=None):
        self.chain, self.reference = InMemoryCoordinator(), InMemoryCoordinator()
        for state in (self.chain.state, self.reference.state) if cluster_version else ():
            state.cluster_version = cluster_version
        self.records = ChangeRecords(directory / "changes.sqlite")
        self.apply_change(changes.AddUser("maria", "admin", hash_token("maria")))
        self.image = self.chain.create_backup()

    def apply_change(self, change, *, is_recorded=True):
        command_id = os.urandom(8).hex()
        for coordinator in (self.chain, self.reference):
            coordinator.advance_time(1)
            state, command = (
                coordinator.state,
                ApplyChange(command_id, coordinator.state.admin_token_hash, change, True),
            )
            coordinator.machine.apply_batch(
                state.version.position + 1, encode_message([command]), state.cluster_version
            )
        if is_recorded:
            self.records.add_change(command_id, self.chain.state.change_position, change)
            self.records.confirm_change(command_id, self.chain.state.change_receipts[command_id])

    def save_settings(self):
        self.records.save_settings(encode_settings(capture_settings(self.chain.state), "chain"))

    def roll_back(self):
        """Return the copy of the settings that the lost history had."""
        copy, self.chain.machine = capture_settings(self.chain.state), CoordinatorMachine(decode_state(self.image))
        return copy

    def start_epoch(self, snapshot=None, copies=()):
        state = decode_state(snapshot or self.chain.create_backup())
        settings = [*self.records.list_settings("chain"), *copies]
        report = restore_state(state, RestoreSources(settings=settings, records=self.records.list_changes()), START_S)
        self.chain.machine = CoordinatorMachine(decode_state(encode_state(state)))
        return report

    def report_copy(self, copy):
        while settings_report.needs_report(self.chain.state, "replica-2", copy):
            for command in filter(None, settings_report.plan_report(self.chain.state, "replica-2", 3, copy)):
                self.chain.apply(command)

    def check_settings(self, *, may_skip=False):
        actual, expected = describe_state(self.chain.state), describe_state(self.reference.state)
        actual_trail, expected_trail = sorted(actual.pop("audit_trail")), sorted(expected.pop("audit_trail"))
        assert actual == expected
        assert may_skip or actual_trail == expected_trail
        return len(expected_trail) - len(actual_trail)


def run_histories(fork, source, *, is_recorded, is_saved):
    for index in range(source.randint(1, 6)):
        fork.apply_change(draw_change(source, index), is_recorded=is_recorded)
    if is_saved:
        fork.save_settings()
    lost_copy = fork.roll_back()
    for index in range(source.randint(1, 6)):
        fork.apply_change(draw_change(source, 10 + index), is_recorded=is_recorded)
        if is_saved:
            fork.save_settings()
    return lost_copy


@pytest.mark.parametrize("seed", range(40))
def test_restore_merges_both_copies_of_the_operator_however_often_it_runs(tmp_path, seed):
    fork, source = Fork(tmp_path), random.Random(seed)
    lost_copy = run_histories(fork, source, is_recorded=source.random() < 0.5, is_saved=True)
    assert fork.records.list_lost_changes(1)
    for index in range(3):
        report = fork.start_epoch(source.choice([None, fork.image]), [lost_copy] * source.randrange(2))
        assert not report.skipped and (index or report.forks)
        fork.check_settings()
        fork.apply_change(draw_change(source, 20 + index))
        fork.save_settings()
        assert len(fork.records.list_settings("chain")) == 1


@pytest.mark.parametrize("seed", range(40))
def test_late_copy_of_the_other_history_is_merged(tmp_path, seed, monkeypatch):
    monkeypatch.setattr(settings_report, "STORES_PER_PART", 1 + seed % 4)
    fork, source = Fork(tmp_path), random.Random(seed)
    copy = run_histories(fork, source, is_recorded=False, is_saved=False)
    fork.start_epoch()
    for index in range(source.randrange(3)):
        fork.apply_change(draw_change(source, 20 + index), is_recorded=False)
    fork.report_copy(copy)
    fork.check_settings()


@pytest.mark.parametrize("seed", range(40))
def test_records_without_a_copy_are_repeated_or_named(tmp_path, seed):
    fork, source = Fork(tmp_path), random.Random(seed)
    run_histories(fork, source, is_recorded=True, is_saved=False)
    report = fork.start_epoch(source.choice([None, fork.image]))
    assert fork.check_settings(may_skip=True) == len(report.skipped)


def test_rotation_in_the_other_history_does_not_undo_a_revocation(tmp_path):
    fork = Fork(tmp_path)
    fork.apply_change(changes.SetStoreToken("a", None))
    fork.chain.exchange(seal_increment("b", 1))
    fork.save_settings()
    fork.roll_back()
    fork.apply_change(changes.RotateStoreTokens({key: hash_token(f"new-{key}") for key in "abc"}))
    fork.start_epoch()
    accounts = fork.chain.state.accounts
    assert [accounts[key].token_hash for key in "ab"] == [None, hash_token("new-b")]
    assert accounts["b"].missing_count == 1


def merge_histories(directory, common, lost, later, cluster_version=None, *, is_recorded=True):
    fork = Fork(directory, cluster_version)
    for change in common:
        fork.apply_change(change)
    fork.image = fork.chain.create_backup()
    fork.apply_change(lost, is_recorded=is_recorded)
    fork.save_settings()
    fork.roll_back()
    fork.apply_change(later, is_recorded=is_recorded)
    fork.report = report = fork.start_epoch()
    assert not (report.overridden or report.skipped)
    return fork


def set_profiles(store_ids, profile):
    enrolments = tuple(changes.Enrolment(each, "city", hash_token(each), 1_000) for each in store_ids)
    return changes.UpsertStores(enrolments, dict.fromkeys(store_ids, profile))


MANY_IDS = [f"store-{index}" for index in range(3_000)]


HISTORIES = [
    ([], changes.UpdateOffers(("tea",), value=5.0), changes.UpdateOffers(("tea",), value=7.0)),
    (
        [changes.UpdateOffers(("tea",), is_paused=True)],
        changes.UpdateOffers(("tea",), is_paused=False),
        changes.UpdateOffers(("tea", "coffee"), is_paused=True),
    ),
    (
        [changes.RetireOffers(("tea",))],
        changes.UpsertOffers((Offer("tea"),)),
        changes.RetireOffers(("tea", "coffee")),
    ),
    (
        [set_profiles(MANY_IDS, StoreProfile(tags=("alcohol",)))],
        set_profiles(MANY_IDS[:1_500], StoreProfile()),
        set_profiles(MANY_IDS[1_400:], StoreProfile(tags=("deli",))),
    ),
    ([], changes.SetStoreToken("a", hash_token("new")), changes.RotateStoreTokens({"a": hash_token("newest")})),
]


@pytest.mark.parametrize(("cluster_version", "is_recorded"), [(None, True), (None, False), (5, True)])
@pytest.mark.parametrize(("common", "lost", "later"), HISTORIES)
def test_merge_equals_both_changes_in_their_order(tmp_path, common, lost, later, cluster_version, is_recorded):
    fork = merge_histories(tmp_path, common, lost, later, cluster_version, is_recorded=is_recorded)
    fork.check_settings()
    assert not fork.report.uncertain_fields


@pytest.mark.parametrize(("common", "lost", "later"), HISTORIES)
def test_merge_before_the_finalization_names_what_unrecorded_changes_can_lose(tmp_path, common, lost, later):
    def index_values(state):
        accounts = {key: get_store_settings(account) for key, account in state.accounts.items()}
        return accounts | {offer.offer_id: (offer.is_paused, offer.value) for offer in state.catalogue.offers}

    fork = merge_histories(tmp_path, common, lost, later, 5, is_recorded=False)
    actual, expected = index_values(fork.chain.state), index_values(fork.reference.state)
    wrong_ids = {key for key in actual | expected if actual.get(key) != expected.get(key)}
    named_ids = {key for _, key in fork.report.uncertain_fields}
    assert wrong_ids <= named_ids and bool(named_ids) == bool(wrong_ids) and "coffee" not in named_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an entry of format 5 omits an offer that had the value")
def test_merge_before_the_finalization_keeps_a_repeated_pause_through_the_api(tmp_path):
    with guard_setup():
        fork = merge_histories(tmp_path, *HISTORIES[1], 5, is_recorded=False)
    fork.check_settings()


@given(strategies.sets(strategies.text(min_size=1, max_size=64)))
@hypothesis.settings(derandomize=True)
def test_packed_ids_are_unpacked_whole(ids):
    assert list(unpack_ids(pack_ids(ids))) == sorted(ids)


def test_merge_keeps_the_part_of_a_value_that_the_later_change_only_copied(tmp_path):
    common, lost = [set_profiles("a", StoreProfile("UTC", ("alcohol",)))], set_profiles("a", StoreProfile("UTC"))
    fork = merge_histories(tmp_path, common, lost, set_profiles("a", StoreProfile("Asia/Tokyo", ("alcohol",))))
    assert fork.chain.state.accounts["a"].profile == StoreProfile("Asia/Tokyo")
    (tmp_path / "changes.sqlite").unlink()
    common, lost = [changes.SetDefaultBudget(Budget(2_000))], changes.SetDefaultBudget(Budget(1_000))
    fork = merge_histories(tmp_path, common, lost, changes.SetDefaultBudget(Budget(2_000, 3_600_000)))
    assert fork.chain.state.default_budget == Budget(1_000, 3_600_000)


def test_change_in_a_log_from_before_a_restore_is_named_once_if_the_later_epoch_overrides_it(tmp_path):
    fork = Fork(tmp_path)
    fork.start_epoch()
    fork.apply_change(changes.UpdateOffers(("tea",), value=2.0))
    fork.save_settings()
    fork.roll_back()
    fork.apply_change(changes.UpdateOffers(("tea",), value=3.0))
    fork.apply_change(changes.UpdateOffers(("coffee",), is_paused=True))
    (entry,) = fork.start_epoch().overridden
    assert b'"value":3.0' in entry.head and fork.chain.state.catalogue.offers[1].is_paused
    assert not fork.start_epoch().overridden


@pytest.mark.parametrize(
    ("earlier", "recall"),
    [
        (changes.UpdateOffers(("tea",), is_paused=False), changes.UpdateOffers(("tea", "coffee"), is_paused=True)),
        (changes.UpsertOffers((Offer("tea"),)), changes.RetireOffers(("tea",))),
        (changes.SetStoreToken("a", hash_token("new")), changes.SetStoreToken("a", None)),
        (changes.SetExcluded("a", False), changes.SetExcluded("a", True)),
    ],
)
def test_unrecorded_recall_in_a_log_from_before_a_restore_wins_over_the_later_epoch(tmp_path, earlier, recall):
    fork = Fork(tmp_path)
    fork.start_epoch()
    for change in (recall, earlier):
        fork.apply_change(change)
    fork.save_settings()
    fork.roll_back()
    fork.apply_change(recall, is_recorded=False)
    for _ in range(2):
        assert not fork.start_epoch().overridden
        summary = plan_change(fork.chain.state, recall).summary
        assert not (summary.updated_count or summary.retired_count)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two histories are ordered by their logged times")
def test_unrecorded_pause_on_an_image_with_an_old_clock_wins_over_an_earlier_resume(tmp_path):
    fork = Fork(tmp_path)
    image_time_s = fork.chain.time_s
    for is_paused in (True, False):
        fork.apply_change(changes.UpdateOffers(("tea",), is_paused=is_paused))
    fork.save_settings()
    fork.roll_back()
    fork.chain.time_s = image_time_s
    fork.apply_change(changes.UpdateOffers(("tea",), is_paused=True), is_recorded=False)
    fork.start_epoch()
    assert fork.chain.state.catalogue.offers[0].is_paused


def test_change_in_a_new_epoch_keeps_the_copy_that_the_epoch_lacks(tmp_path):
    fork = Fork(tmp_path)
    fork.apply_change(changes.UpdateOffers(("tea",), is_paused=True), is_recorded=False)
    fork.save_settings()
    fork.chain.restore_backup(fork.image)
    fork.apply_change(changes.UpdateOffers(("coffee",), value=3.0))
    fork.save_settings()
    assert [entry.action for entry in fork.records.list_lost_changes(fork.chain.state.version.epoch)] == [
        "update_offers"
    ]
    fork.start_epoch()
    fork.check_settings()
    fork.save_settings()
    assert len(fork.records.list_settings("chain")) == 1


@pytest.mark.parametrize(("clock_error_s", "expected_s"), [(0, 100), (-(10**5), 0), (10**6, 3 * 86_400)])
def test_late_copy_repeats_its_correction_of_the_time(tmp_path, clock_error_s, expected_s):
    chain = InMemoryCoordinator()
    chain.advance_time(3 * 86_400)
    backup, chain.time_s = chain.create_backup(), START_S
    chain.apply_change(changes.SetTime(START_S))
    copy = capture_settings(chain.state)
    chain.restore_backup(backup)
    if correction := settings_report.plan_time_correction(chain.state, copy, START_S + 100 + clock_error_s):
        chain.apply(correction)
        assert settings_report.plan_time_correction(chain.state, copy, START_S) is None
    assert chain.state.time_ms == (START_S + expected_s) * 1000


@pytest.mark.parametrize(
    "assignment",
    [
        "change = CAST(replace(change, 'tea', 'tee') AS BLOB)",
        "change = x'7b'",
        "change_count = 0",
        "time_ms = 5",
        "is_confirmed = 0",
        "command_id = command_id || 'x'",
    ],
)
def test_damaged_record_is_named(tmp_path, assignment):
    fork, warnings = Fork(tmp_path), []
    fork.apply_change(changes.UpdateOffers(("tea",), is_paused=True))
    assert len(fork.records.list_changes(warnings)) == 2 and not warnings
    with sqlite3.connect(fork.records.path) as connection:
        connection.execute(f"UPDATE changes SET {assignment} WHERE rowid = 2")
    connection.close()
    records = fork.records.list_changes(warnings)
    assert len(records) == 1 or "command_id" in assignment
    assert len(warnings) == 1 and "is damaged" in warnings[0]
