"""Every documented limit works, what exceeds one is refused before it is logged, and small changes stay small."""

import asyncio
import functools
import itertools
import random
from types import SimpleNamespace
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks import command_limits
from fedbandit.coordinator.admin.handlers import MAX_CHANGE_COMMA_COUNT, decode_change_request
from fedbandit.coordinator.admin.schema import ChangeRequest
from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.restore import settings_report
from fedbandit.coordinator.restore.epochs import capture_settings, get_store_settings
from fedbandit.coordinator.restore.settings_report import needs_report, plan_report
from fedbandit.coordinator.service import Coordinator
from fedbandit.coordinator.state.account_table import AccountTable
from fedbandit.coordinator.state.accounts import MAX_GAP_COUNT, Budget
from fedbandit.coordinator.state.commands import ApplyChange, Tick
from fedbandit.coordinator.state.store_changes import StoreChangeCursor
from fedbandit.protocol import limits
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.refusals import RefusedError
from tests.coordinator.harness import ADMIN_HASH, START_S, InMemoryCoordinator, seal_increment
from tests.coordinator.settings_reports import report_copy

STORE_IDS = tuple(map(str, range(limits.MAX_STORES_PER_CHANGE + 1)))


class UnscannableDict(dict):
    def refuse_scan(self):
        raise AssertionError("all stores were scanned")

    __iter__ = keys = values = items = copy = refuse_scan


class UnscannableTable(AccountTable):
    __iter__ = iterate_accounts = copy = UnscannableDict.refuse_scan


def test_benchmark_applies_every_type_of_change(monkeypatch):
    def check_command(state, command):
        applied_types.add(type(command.change))

    applied_types = set()
    monkeypatch.setattr(command_limits, "check_new_command", check_command)
    monkeypatch.setattr(limits, "MAX_STORES_PER_CHANGE", 10)
    assert not any(measurement.refusal for measurement in command_limits.measure_commands(30, 20))
    assert applied_types == set(get_args(changes.Change))


@pytest.mark.parametrize(
    "build_change",
    [
        lambda ids: changes.UpsertStores(tuple(changes.Enrolment(each, "city", bytes(32), 10**9) for each in ids)),
        lambda ids: changes.RotateStoreTokens(dict.fromkeys(ids, bytes(32))),
        changes.SetBudgets,
        changes.SetHoldout,
        changes.ConfirmNewStores,
        changes.RevokePreviousTokens,
    ],
)
def test_change_of_too_many_stores_is_refused(build_change):
    state = InMemoryCoordinator().state
    check_new_change(
        state, decode_change_request(msgspec.json.encode(ChangeRequest("1", build_change(STORE_IDS[1:])))).change
    )
    with pytest.raises(InputError, match="names 25,001 stores"):
        check_new_change(state, build_change(STORE_IDS))


def test_chain_above_the_store_limit_may_change_but_not_grow(monkeypatch):
    state = InMemoryCoordinator().state
    monkeypatch.setattr(limits, "MAX_ENROLLED_STORE_COUNT", 2)
    check_new_change(state, changes.UpsertStores((changes.Enrolment("a", "port", None, None),)))
    with pytest.raises(InputError, match="would make 4 stores"):
        check_new_change(state, changes.UpsertStores((changes.Enrolment("d", "port", bytes(32), 10**9),)))


@pytest.mark.parametrize(
    "build_change",
    [
        lambda name: changes.UpsertStores((changes.Enrolment(name, "city", name.encode().ljust(32), 10**9),)),
        lambda name: changes.UpsertOffers((Offer(name, name="x" * 200),)),
    ],
)
def test_concurrent_changes_cannot_exceed_a_limit_together(build_change, monkeypatch):
    coordinator = InMemoryCoordinator()
    monkeypatch.setattr(limits, "MAX_ENROLLED_STORE_COUNT", len(coordinator.state.accounts) + 2)
    monkeypatch.setattr(limits, "MAX_CATALOGUE_BYTES", len(encode_message(coordinator.state.catalogue.offers)) + 650)

    async def commit_command(command):
        await asyncio.sleep(0)
        coordinator.apply(command)

    async def submit_changes():
        wait = functools.partial(asyncio.sleep, 0, True)
        service = SimpleNamespace(
            state=coordinator.state,
            group_commit=SimpleNamespace(confirm_state=wait, commit=commit_command),
            _settings_mirror=SimpleNamespace(wait_for_majority=wait),
        )
        commands = [ApplyChange(name, ADMIN_HASH, build_change(name)) for name in "wxyz"]
        submissions = (Coordinator.submit_change(service, command) for command in commands)
        return await asyncio.gather(*submissions, return_exceptions=True)

    replies = asyncio.run(submit_changes())
    assert [type(each) for each in replies] == [changes.ChangeReply] * 2 + [InputError] * 2
    assert "the limit is" in str(replies[-1])


def test_request_with_too_many_values_is_refused_before_it_is_decoded():
    with pytest.raises(RefusedError, match="commas"):
        decode_change_request(b"[" + b"0," * (MAX_CHANGE_COMMA_COUNT + 1))


def test_largest_accepted_catalogue_fits_a_reply():
    def build_change(name):
        offer_ids = (f"{index:064}" for index in range(limits.MAX_OFFER_COUNT))
        return changes.UpsertOffers(tuple(Offer(each, name=name * limits.MAX_NAME_LENGTH) for each in offer_ids), True)

    coordinator, change = InMemoryCoordinator(), build_change("\N{LATIN SMALL LETTER E WITH ACUTE}")
    with pytest.raises(InputError, match="catalogue of"):
        check_new_change(coordinator.state, build_change("\N{TEACUP WITHOUT HANDLE}"))
    check_new_change(coordinator.state, change)
    coordinator.apply_change(change)
    coordinator.apply_change(changes.SetCampaign(START_S, START_S + 1, limits_offers=True))
    coordinator.apply_change(changes.SetHoldout(("a",), tuple(offer.offer_id for offer in change.offers)))
    catalogue = coordinator.state.get_store_catalogue(coordinator.state.accounts["a"])
    assert limits.MAX_CATALOGUE_BYTES < len(catalogue.encoded) < limits.MAX_REPLY_BYTES * 7 / 8


@pytest.mark.parametrize(("format_version", "expected_count"), [(4, MAX_GAP_COUNT + 128), (5, MAX_GAP_COUNT)])
def test_resends_cannot_make_an_account_grow_without_a_bound_except_in_an_older_log(format_version, expected_count):
    coordinator = InMemoryCoordinator(budget=10**6)
    coordinator.restore_backup(coordinator.create_backup())
    coordinator.machine.apply_batch = functools.partial(coordinator.machine.apply_batch, format_version=format_version)
    coordinator.advance_time(365 * 86_400)
    for start in range(2, 2 * MAX_GAP_COUNT + 200, 64):
        coordinator.resend(*(seal_increment("a", sequence) for sequence in range(start, start + 64, 2)))
    assert len(coordinator.state.accounts["a"].gaps) == expected_count


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    ("change", "expected_ids"),
    [
        (changes.UpdateOffers(("tea",), is_paused=True), []),
        (changes.UpsertOffers((Offer("soap", segments=("city",)),)), []),
        (changes.RetireOffers(("tea",)), []),
        (changes.SetCampaign(START_S, START_S + 9, limits_offers=True), []),
        (changes.SetStoreToken("b", None), ["b"]),
        (changes.SetExcluded("b", True), ["b"]),
        (changes.SetBudgets(("b",), 10**9), ["b"]),
        (changes.UpsertStores((changes.Enrolment("d", "rural", bytes(32), 10**9),)), ["d"]),
    ],
)
def test_change_of_one_record_and_a_first_contact_scan_no_stores(change, expected_ids, is_restored):
    coordinator, cursor, builder = InMemoryCoordinator(), StoreChangeCursor(), JobBuilder(has_aggregator=False)
    if is_restored:
        coordinator.restore_backup(coordinator.create_backup())
    state = coordinator.state
    coordinator.apply_change(changes.SetDefaultBudget(Budget(10**9)))  # As `init` does.
    cursor.read_store_ids(state)
    builder.build_job(state)
    state.accounts, state.contacts = UnscannableTable(state.accounts.values()), UnscannableDict(state.contacts)
    check_new_change(state, change)
    assert isinstance(coordinator.apply_change(change), changes.ChangeSummary)
    coordinator.apply(Tick("replica", 1, state.time_ms, ("a",)))
    store_ids = cursor.read_store_ids(state)
    assert [account.store_id for account in capture_settings(state, store_ids).accounts] == [*expected_ids, "a"]
    job = builder.build_job(state)
    state.accounts, state.contacts = AccountTable(state.accounts.settings), dict(dict.items(state.contacts))
    expected = JobBuilder(has_aggregator=False).build_job(state)
    assert job.new_store_ids == expected.new_store_ids[3:]
    assert (job.segments, job.evidence, job.connected_spans_s) == (
        expected.segments,
        expected.evidence,
        expected.connected_spans_s,
    )


def test_report_of_a_copy_logs_only_the_stores_to_which_it_adds_something():
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.exchange(seal_increment("a", 1))
    coordinator.apply_change(changes.SetStoreToken("b", None))
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    ledgers, report = report_copy(coordinator, settings, "replica-1")
    assert [[each.store_id for each in part.accounts] for part in (ledgers, report.settings)] == [["a"], ["b"]]
    assert [each.settings.accounts for each in report_copy(coordinator, settings, "replica-2")] == [[]]
    assert not needs_report(coordinator.state, "replica-1", settings)


def test_report_of_a_copy_that_changes_every_store_is_logged_in_parts():
    """`report_copy` allows two stores per part."""
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    for store_id in "abc":
        coordinator.apply_change(changes.SetExcluded(store_id, True))
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    assert [len(each.settings.accounts) for each in report_copy(coordinator, settings)] == [2, 1, 0]


@pytest.mark.parametrize("seed", range(40))
def test_interleaved_and_abandoned_reports_end_with_the_newest_settings(seed, monkeypatch):
    monkeypatch.setattr(settings_report, "STORES_PER_PART", 1)
    source, coordinator, copies = random.Random(seed), InMemoryCoordinator(), {}
    backup = coordinator.create_backup()
    for name in ("replica-1", "replica-2", "replica-3"):
        for store_id in "abc":
            coordinator.apply_change(changes.SetExcluded(store_id, source.random() < 0.6))
        coordinator.apply_change(changes.UpsertStores((changes.Enrolment(name, name, bytes(32), 10**9),)))
        copies[name] = capture_settings(coordinator.state)
    expected = {key: get_store_settings(each) for key, each in coordinator.state.accounts.items()}
    coordinator.restore_backup(backup)
    plans, change_step = {}, source.randrange(30)
    for step in itertools.count():
        if not (names := [name for name, copy in copies.items() if needs_report(coordinator.state, name, copy)]):
            break
        if step == change_step:
            coordinator.apply_change(changes.SetExcluded("b", is_excluded := source.random() < 0.5))
            expected["b"] = get_store_settings(replace(coordinator.state.accounts["b"], is_excluded=is_excluded))
        name = source.choice(names)
        if name not in plans or source.random() < 0.05:
            plans[name] = filter(None, plan_report(coordinator.state, name, 3, copies[name]))
            plans[name] = itertools.chain([next(plans[name])], plans[name])  # It is logged at a later step.
        elif (command := next(plans[name], None)) is None:
            del plans[name]
        else:
            coordinator.apply(command)
    assert {key: get_store_settings(each) for key, each in coordinator.state.accounts.items()} == expected


def test_report_has_no_effect_after_a_part_of_another_one(monkeypatch):
    """The newer copy agrees with the backup on every store, so its first report names none."""
    monkeypatch.setattr(settings_report, "STORES_PER_PART", 1)
    coordinator, copies = InMemoryCoordinator(), []
    backup = coordinator.create_backup()
    for is_excluded in (True, False):
        for store_id in "abc":
            coordinator.apply_change(changes.SetExcluded(store_id, is_excluded))
        copies.append(capture_settings(coordinator.state))
    coordinator.restore_backup(backup)
    delayed_commands = list(filter(None, plan_report(coordinator.state, "replica-1", 3, copies[1])))
    coordinator.apply(next(filter(None, plan_report(coordinator.state, "replica-2", 3, copies[0]))))
    assert coordinator.state.accounts["a"].is_excluded
    for command in delayed_commands:
        coordinator.apply(command)
    report_copy(coordinator, copies[1], "replica-1")
    report_copy(coordinator, copies[0], "replica-2")
    assert not any(account.is_excluded for account in coordinator.state.accounts.values())


def test_report_keeps_a_past_segment_that_only_the_copy_has():
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.exchange(seal_increment("a", 1))
    for segment in ("port", "city"):
        coordinator.apply_change(changes.UpsertStores((changes.Enrolment("a", segment, None, None),)))
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    report_copy(coordinator, settings)
    assert coordinator.state.accounts["a"].past_segments == ("port",)


def test_report_has_no_effect_after_a_concurrent_one():
    """The newer copy agrees with the backup on store `a`, so its first report omits that store."""
    coordinator, copies = InMemoryCoordinator(), []
    backup = coordinator.create_backup()
    for is_excluded in (True, False):
        coordinator.apply_change(changes.SetExcluded("a", is_excluded))
        copies.append(capture_settings(coordinator.state))
    coordinator.restore_backup(backup)
    delayed_commands = list(filter(None, plan_report(coordinator.state, "replica-1", 3, copies[1])))
    report_copy(coordinator, copies[0], "replica-2")
    coordinator.apply(*delayed_commands)
    assert report_copy(coordinator, copies[1], "replica-1")
    assert not coordinator.state.accounts["a"].is_excluded


def test_older_log_with_a_change_above_the_limit_replays():
    coordinator, store_ids = InMemoryCoordinator(), ("pilot", *(f"{index:07}" for index in range(60_000)))
    enrolments = tuple(changes.Enrolment(each, "city", bytes(32), 10**9) for each in store_ids)
    rotation = changes.RotateStoreTokens(dict.fromkeys(store_ids, b"1" * 32))
    commands = [ApplyChange("1", ADMIN_HASH, changes.UpsertStores(enrolments)), ApplyChange("2", ADMIN_HASH, rotation)]
    coordinator.machine.apply_batch(1, encode_message(commands), 4)
    assert coordinator.state.change_outcomes["2"].updated_count == len(store_ids)
