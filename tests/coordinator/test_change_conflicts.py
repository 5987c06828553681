"""Commands with a base position, in any order of arrival."""

import random

import pytest
from msgspec.structs import replace

from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.operator_changes.change_api import build_change_reply
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ApplyChange, ReportSettings
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.refusals import RefusedError
from tests.coordinator.harness import ADMIN_HASH, InMemoryCoordinator


def build_command(coordinator, command_id, change):
    base_position = changes.ChangePosition(coordinator.state.version.epoch, coordinator.state.change_count)
    return ApplyChange(command_id, ADMIN_HASH, change, base_position=base_position)


@pytest.mark.parametrize("seed", range(20))
def test_each_confirmed_increase_of_a_value_counts_once(seed):
    source, coordinator = random.Random(seed), InMemoryCoordinator()
    commands, confirmed_ids = [], set()
    for index in range(60):
        offer = source.choice(coordinator.state.catalogue.offers)
        change = changes.UpsertOffers((replace(offer, value=offer.value + 1),))
        commands.append(build_command(coordinator, str(index), change))
        command = source.choice(commands[-4:])
        coordinator.apply(command)
        if source.random() < 0.2:
            coordinator.machine = CoordinatorMachine(decode_state(coordinator.create_backup()))
        if command.command_id in coordinator.state.change_receipts:
            confirmed_ids.add(command.command_id)
            with pytest.raises(InputError, match="another change"):
                build_change_reply(coordinator.state, replace(command, change=changes.RevokePreviousTokens()))
        else:
            with pytest.raises(RefusedError, match="conflict"):
                build_change_reply(coordinator.state, command)
    assert sum(offer.value - 1 for offer in coordinator.state.catalogue.offers) == len(confirmed_ids) > 10


def test_recall_does_not_conflict_with_changes_of_other_offers_and_stores():
    coordinator = InMemoryCoordinator()
    recall = build_command(coordinator, "recall", changes.UpdateOffers(("tea",), is_paused=True))
    coordinator.apply_change(changes.UpdateOffers(("coffee",), value=2))
    coordinator.apply_change(changes.RevokePreviousTokens())
    coordinator.apply(recall)
    assert build_change_reply(coordinator.state, recall).updated_count == 1


def test_command_conflicts_with_a_restore_and_with_recovered_changes():
    coordinator, resume = InMemoryCoordinator(), changes.UpdateOffers(("tea",), is_paused=False)
    backup, before_restore = coordinator.create_backup(), build_command(coordinator, "first", resume)
    coordinator.apply_change(changes.UpdateOffers(("tea",), is_paused=True))
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    before_report = build_command(coordinator, "second", resume)
    coordinator.apply(before_restore, ReportSettings("replica-2", 3, settings), before_report)
    assert coordinator.state.catalogue.offers[0].is_paused
    coordinator.apply(build_command(coordinator, "third", resume))
    assert not coordinator.state.catalogue.offers[0].is_paused


@pytest.mark.parametrize(
    "change",
    [changes.UpdateOffers(("tea",), True), changes.RetireOffers(("tea",)), changes.SetHoldout(("a",), ("tea",))],
)
def test_command_id_without_a_receipt_confirms_only_a_change_that_is_in_effect(change):
    coordinator = InMemoryCoordinator()
    coordinator.apply(command := build_command(coordinator, "first", change))
    coordinator.state.change_receipts.clear()  # As in a snapshot of an earlier release.
    assert build_change_reply(coordinator.state, command).receipt is None
    with pytest.raises(InputError, match="before the upgrade"):
        build_change_reply(coordinator.state, replace(command, change=replace(change, offer_ids=("coffee",))))
