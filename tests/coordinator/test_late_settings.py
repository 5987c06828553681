"""A replica's copy of the settings arrives after the restored epoch has made changes."""

import random

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.restore.restoration import RestoreSources, restore_state
from fedbandit.coordinator.state.commands import ReportSettings, Tick
from fedbandit.coordinator.state.gateways import Gateway
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Offer
from fedbandit.server.http import hash_token
from tests.coordinator.harness import InMemoryCoordinator, seal_increment
from tests.coordinator.settings_reports import report_copy
from tests.coordinator.test_change_conflicts import build_command


def restore_with_late_copy(coordinator, backup, new_changes):
    """Return the report of the copy, which is not yet applied."""
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    for change in new_changes:
        coordinator.apply_change(change)
    coordinator.machine = CoordinatorMachine(decode_state(coordinator.create_backup()))
    return ReportSettings("replica-3", 3, settings)


def apply_around_restore(lost_changes, new_changes):
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    for change in lost_changes:
        coordinator.apply_change(change)
    coordinator.apply(restore_with_late_copy(coordinator, backup, new_changes))
    return coordinator.state


def draw_change(source):
    store_id, offer_id, flag = source.choice("ab"), source.choice(["tea", "coffee"]), source.random() < 0.5
    return source.choice(
        [
            changes.SetStoreToken(store_id, source.randbytes(32) if flag else None),
            changes.RevokePreviousTokens(),
            changes.SetExcluded(store_id, flag),
            changes.SetBudgets(("a", "b"), period_limit=source.randint(1, 9)),
            changes.SetBudgets((store_id,), max_increment_count=source.randint(1, 9)),
            changes.UpsertStores((changes.Enrolment(store_id, "city" if flag else "rural", None, None),)),
            changes.SetHoldout((store_id,)),
            changes.UpdateOffers((offer_id,), is_paused=flag),
            changes.UpdateOffers((offer_id,), value=source.randint(1, 9)),
            changes.RetireOffers((offer_id,)),
        ]
    )


@pytest.mark.parametrize("seed", range(40))
def test_result_equals_that_of_all_changes_without_a_restore(seed):
    source, reference = random.Random(seed), InMemoryCoordinator()
    drawn = [draw_change(source) for _ in range(12)]
    for change in drawn:
        reference.apply_change(change)
    state = apply_around_restore(drawn[:6], drawn[6:])
    assert state.catalogue == reference.state.catalogue
    assert {key: replace(each, recovery=None) for key, each in state.accounts.items()} == reference.state.accounts


@pytest.mark.parametrize(
    "change",
    [
        changes.RevokePreviousTokens(),
        changes.SetExcluded("a", is_excluded=True),
        changes.ConfirmNewStores(("a", "b", "c")),
        changes.RotateStoreTokens({"a": hash_token("new")}),
    ],
)
def test_revocation_survives_another_change_of_its_store(change):
    assert apply_around_restore([changes.SetStoreToken("a", None)], [change]).accounts["a"].token_hash is None


@pytest.mark.parametrize("retires_others", [False, True])
def test_recalls_survive_an_import_of_prices(retires_others):
    recalls = [changes.UpdateOffers(("tea",), is_paused=True), changes.RetireOffers(("coffee",))]
    prices = changes.UpsertOffers(tuple(Offer(each, value=2) for each in ("tea", "coffee", "new")), retires_others)
    state = apply_around_restore([*recalls, changes.UpsertOffers((Offer("lost"),))], [prices])
    expected = {"tea": (2, True), "new": (2, False)}
    expected |= {} if retires_others else {"cocoa": (1, False), "lost": (1, False)}
    assert {offer.offer_id: (offer.value, offer.is_paused) for offer in state.catalogue.offers} == expected


def test_command_that_was_planned_before_the_copy_does_not_undo_its_recall():
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.apply_change(changes.UpdateOffers(("tea",), is_paused=True))
    report = restore_with_late_copy(coordinator, backup, [changes.SetExcluded("a", is_excluded=True)])
    coordinator.apply(report, build_command(coordinator, "import", changes.UpsertOffers((Offer("tea", value=2),))))
    assert coordinator.state.catalogue.offers[0].is_paused


def test_confirmation_of_a_new_store_holds_unless_the_copy_shows_a_grant():
    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    coordinator.reserve(seal_increment("b", 1))
    coordinator.apply(restore_with_late_copy(coordinator, backup, [changes.ConfirmNewStores(("a", "b"))]))
    assert [account.recovery is None for account in coordinator.state.accounts.values()] == [True, False, False]


@pytest.mark.parametrize("is_finished, expected_previous", [(False, "replaced"), (True, "first")])
def test_rotation_keeps_the_token_that_the_store_has_and_not_a_replaced_one(is_finished, expected_previous):
    first, second = (changes.RotateStoreTokens({"a": hash_token(token)}) for token in ("first", "second"))
    new_changes = [first, changes.RevokePreviousTokens(), second] if is_finished else [first, second]
    account = apply_around_restore([changes.SetStoreToken("a", hash_token("replaced"))], new_changes).accounts["a"]
    assert (account.token_hash, account.previous_token_hash) == (hash_token("second"), hash_token(expected_previous))


def test_repeated_command_of_the_copy_does_not_undo_a_new_recall():
    coordinator, resume = InMemoryCoordinator(), changes.UpdateOffers(("tea",), is_paused=False)
    backup = coordinator.create_backup()
    coordinator.apply_change(resume, "resume")
    coordinator.apply(restore_with_late_copy(coordinator, backup, [changes.UpdateOffers(("tea",), is_paused=True)]))
    coordinator.apply_change(resume, "resume")
    assert coordinator.state.catalogue.offers[0].is_paused


def describe_settings(state):
    return state.catalogue, [replace(each, recovery=None) for each in state.accounts.values()]


@pytest.mark.parametrize("seed", range(100))
def test_copies_of_several_epochs_give_all_changes_in_any_order(seed):
    source, coordinator, reference = random.Random(seed), InMemoryCoordinator(), InMemoryCoordinator()
    backups, copies = [coordinator.create_backup()], []
    for step in [*source.choices(["change", "backup", "restore", "report"], [5, 2, 2, 1], k=30), "restore"]:
        copies.append(capture_settings(coordinator.state))
        if step == "change":
            coordinator.apply_change(change := draw_change(source))
            reference.apply_change(change)
        elif step == "backup":
            backups.append(coordinator.create_backup())
        elif step == "restore":
            coordinator.advance_time(1)
            coordinator.restore_backup(source.choice(backups))
        elif (settings := source.choice(copies)).version.epoch != coordinator.state.version.epoch:
            report_copy(coordinator, settings)
    source.shuffle(copies)
    for index, settings in enumerate(copies):
        report_copy(coordinator, settings, f"replica-{index}")
    assert describe_settings(coordinator.state) == describe_settings(reference.state)

    coordinator.machine = CoordinatorMachine(decode_state(source.choice(backups)))
    restore_state(coordinator.state, RestoreSources(settings=copies), coordinator.time_s)
    assert describe_settings(coordinator.state) == describe_settings(reference.state)
    coordinator.apply(build_command(coordinator, "next", changes.RetireOffers(("cocoa",))))
    assert "next" in coordinator.state.change_receipts


@pytest.mark.parametrize("is_retired_first", [False, True])
def test_import_keeps_the_recovered_fields_that_it_only_copied(is_retired_first):
    prices = changes.UpsertOffers((Offer("tea", value=1),), copied_fields=("end_s",))
    new_changes = [changes.RetireOffers(("tea",))] * is_retired_first + [prices]
    offer = apply_around_restore(
        [changes.UpsertOffers((Offer("tea", value=2, end_s=9),))], new_changes
    ).catalogue.offers[0]
    assert (offer.value, offer.end_s) == (1, None if is_retired_first else 9)


def test_offer_is_paused_if_a_recovered_end_precedes_its_new_start():
    postponement = changes.UpsertOffers((Offer("tea", start_s=10),), copied_fields=("end_s",))
    state = apply_around_restore([changes.UpsertOffers((Offer("tea", end_s=9),))], [postponement])
    assert state.catalogue.offers[0].is_paused


@pytest.mark.parametrize("is_late", [False, True])
def test_copy_recovers_the_times_by_which_the_estimator_weighs_evidence(is_late):
    def record_contact(store_id):
        coordinator.advance_time()
        coordinator.apply(Tick("replica", 1, coordinator.state.time_ms, (store_id,)))

    def describe_history(state):
        first_times_ms = {store_id: contact.first_time_ms for store_id, contact in state.contacts.items()}
        return first_times_ms, state.past_segment_limits, state.accounts["d"].enrolment_ms

    coordinator = InMemoryCoordinator()
    backup = coordinator.create_backup()
    for store_id, segments in [("a", ("city",)), ("b", ("rural",))]:
        record_contact(store_id)
        coordinator.apply_change(changes.UpsertOffers((Offer("tea", segments=segments),)))
    coordinator.apply_change(changes.UpsertStores((changes.Enrolment("d", "city", hash_token("d"), 1),)))
    expected = describe_history(coordinator.state)
    report = restore_with_late_copy(coordinator, backup, [changes.SetExcluded("c", True)] * is_late)
    record_contact("a")
    coordinator.apply(report)
    assert describe_history(coordinator.state) == expected


@pytest.mark.parametrize("seed", range(30))
def test_gateways_and_addresses_are_those_of_all_changes_without_a_restore(seed):
    def draw_gateway_change():
        gateway = Gateway(f"https://host-{source.randrange(9)}", source.randbytes(32))
        named_changes = [changes.SetGateway(source.choice("abc"), each) for each in (gateway, None)]
        return source.choice([*named_changes, *named_changes, changes.SetStoreUrls((gateway.url,))])

    source, coordinator, reference = random.Random(seed), InMemoryCoordinator(), InMemoryCoordinator()
    drawn = [draw_gateway_change() for _ in range(12)]
    for index, change in enumerate(drawn[:8]):
        if index == 4:
            backup = coordinator.create_backup()
        coordinator.apply_change(change)
    coordinator.apply(restore_with_late_copy(coordinator, backup, drawn[8:]))
    for change in drawn:
        reference.apply_change(change)
    state, expected = coordinator.state, reference.state
    assert (state.gateways, state.store_urls) == (expected.gateways, expected.store_urls)
