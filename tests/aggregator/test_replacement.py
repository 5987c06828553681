"""A chain changes to another aggregator after the loss of the first one's log, or of `memo_key`."""

from unittest.mock import AsyncMock

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedbandit.coordinator.operator_changes.change_api import check_new_change
from fedbandit.coordinator.operator_changes.changes import SetAggregator
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.privacy.masking import create_mask
from fedbandit.protocol.errors import InputError, ProtocolError
from fedbandit.protocol.refusals import RefusalCode
from tests.aggregator.harness import PUBLIC_KEY, InMemoryAggregator, InMemoryDriver, close_batch, request_batch
from tests.aggregator.test_cohorts import TEA, get_totals, upload_masked
from tests.aggregator.test_restores import create_parties, merge_increments, set_checkpoint_interval

NEW_PRIVATE_KEY = X25519PrivateKey.generate()
NEW_KEY = NEW_PRIVATE_KEY.public_key().public_bytes_raw().hex()


def merge_with_new_aggregator(coordinator, sequences):
    aggregator, sealed = InMemoryAggregator(private_key=NEW_PRIVATE_KEY), []
    coordinator.apply_change(SetAggregator(PUBLIC_KEY, NEW_KEY, is_forced=True))
    for sequence in sequences:
        sealed.append(upload_masked(coordinator, "a", sequence, mask=create_mask(NEW_KEY)))
        InMemoryDriver(coordinator, aggregator).run_steps()
    return aggregator, sealed


def test_merges_continue_and_increments_for_the_previous_aggregator_are_refused():
    coordinator, previous = create_parties()
    merge_increments(coordinator, previous, [1, 2])
    pending = upload_masked(coordinator, "b")
    coordinator.advance_time()
    close_batch(coordinator.state, coordinator.apply)
    merge_with_new_aggregator(coordinator, [3])
    assert coordinator.upload(pending).code is RefusalCode.MALFORMED
    assert coordinator.state.merged_count == get_totals(coordinator)[TEA][0] == 3


def test_batches_of_an_abandoned_aggregator_are_never_merged_again():
    coordinator, previous = create_parties()
    merge_increments(coordinator, previous, [1])
    assert "--replace" in coordinator.apply_change(SetAggregator(PUBLIC_KEY, NEW_KEY))
    merge_with_new_aggregator(coordinator, [])
    assert "abandoned" in coordinator.apply_change(SetAggregator(NEW_KEY, PUBLIC_KEY, is_forced=True))
    with pytest.raises(ProtocolError, match=r"restart with the new replica\.toml"):
        merge_increments(coordinator, previous, [2])
    assert get_totals(coordinator)[TEA][0] == 1


@pytest.mark.parametrize("checkpoint_interval", [1, 1_000])
def test_earlier_backup_replays_the_new_aggregator_and_refuses_what_the_lost_one_held(checkpoint_interval):
    coordinator, previous = create_parties()
    with set_checkpoint_interval(checkpoint_interval):
        merge_increments(coordinator, previous, [1, 2])
        backup = coordinator.create_backup()
        (lost,) = merge_increments(coordinator, previous, [1], "b")
        aggregator, sealed = merge_with_new_aggregator(coordinator, range(3, 9))
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    coordinator.apply(ReportSettings("replica", 1, settings))
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert len(coordinator.resend(*sealed).acknowledgements) == 6
    assert coordinator.resend(lost).code is RefusalCode.CONFLICT
    assert coordinator.state.merged_count == get_totals(coordinator)[TEA][0] == 8


@set_checkpoint_interval(1)
def test_checkpoint_of_the_new_aggregator_does_not_acknowledge_what_the_lost_one_held():
    coordinator, previous = create_parties()
    backup = coordinator.create_backup()
    (lost,) = merge_increments(coordinator, previous, [1])
    aggregator, sealed = merge_with_new_aggregator(coordinator, range(2, 8))
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert getattr(coordinator.resend(lost), "code", None) is RefusalCode.CONFLICT
    assert len(coordinator.resend(*sealed).acknowledgements) == get_totals(coordinator)[TEA][0] == 6


@pytest.mark.parametrize("step_count", range(3))
def test_batches_count_once_whenever_the_settings_name_their_aggregator(step_count):
    coordinator, _ = create_parties()
    backup = coordinator.create_backup()
    aggregator, _ = merge_with_new_aggregator(coordinator, [1, 2])
    settings = capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    InMemoryDriver(coordinator, aggregator).run_steps(step_count)
    coordinator.apply(ReportSettings("replica-3", 3, settings))
    upload_masked(coordinator, "b", mask=create_mask(NEW_KEY))
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert get_totals(coordinator)[TEA][0] == 3


@pytest.mark.parametrize("is_key_recorded", [False, True])
def test_aggregator_is_replaced_without_its_key(is_key_recorded):
    coordinator, previous = create_parties()
    merge_increments(coordinator, previous, [1, 2])
    coordinator.state.aggregation.merged_key = PUBLIC_KEY if is_key_recorded else ""
    assert coordinator.apply_change(SetAggregator(None, NEW_KEY, is_forced=True)).updated_count == 1
    merge_with_new_aggregator(coordinator, [3])
    assert coordinator.state.merged_count == get_totals(coordinator)[TEA][0] == 3


def test_restored_chain_does_not_take_its_aggregator_as_unused_before_the_replay():
    (coordinator, aggregator), change = create_parties(), SetAggregator(PUBLIC_KEY, NEW_KEY)
    coordinator.restore_backup(coordinator.create_backup())
    with pytest.raises(InputError, match="--replace"):
        check_new_change(coordinator.state, change)
    check_new_change(coordinator.state, SetAggregator(PUBLIC_KEY, NEW_KEY, is_forced=True))
    InMemoryDriver(coordinator, aggregator).run_steps()
    check_new_change(coordinator.state, change)


def test_epoch_that_an_old_release_began_vouches_only_for_the_increments_before_it():
    coordinator, previous = create_parties()
    backup = coordinator.create_backup()
    (replayed,) = merge_increments(coordinator, previous, [1])
    coordinator.restore_backup(backup)
    coordinator.state.recovery = None
    InMemoryDriver(coordinator, previous).run_steps()
    backup, epoch = coordinator.create_backup(), coordinator.state.version.epoch
    (lost,) = merge_increments(coordinator, previous, [1], "b")
    coordinator.restore_backup(backup)
    aggregator, _ = merge_with_new_aggregator(coordinator, [])
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert getattr(coordinator.resend(lost, granted_epoch=epoch), "code", None) is RefusalCode.CONFLICT
    assert len(coordinator.resend(replayed).acknowledgements) == get_totals(coordinator)[TEA][0] == 1


def capture_next_command(coordinator, aggregator):
    """Return the command of a replica whose commit is delayed."""
    driver = InMemoryDriver(coordinator, aggregator)
    driver.commit = AsyncMock()
    return driver.run_steps(1).commit.call_args.args[0]


def test_late_refusal_of_the_previous_aggregator_drops_no_increment():
    coordinator, previous = create_parties()
    InMemoryDriver(coordinator, previous).run_steps()
    upload_masked(coordinator, "a", mask=create_mask(NEW_KEY))
    coordinator.advance_time()
    close_batch(coordinator.state, coordinator.apply)
    refusal = capture_next_command(coordinator, previous)
    assert refusal.invalid_digests
    aggregator, _ = merge_with_new_aggregator(coordinator, [])
    merge = request_batch(close_batch(coordinator.state, coordinator.apply), aggregator)
    coordinator.apply(refusal)
    coordinator.apply(merge)
    assert coordinator.state.merged_count == get_totals(coordinator)[TEA][0] == 1


def test_late_reply_of_the_previous_aggregator_ends_no_replay():
    coordinator, previous = create_parties()
    coordinator.restore_backup(coordinator.create_backup())
    command = capture_next_command(coordinator, previous)
    merge_with_new_aggregator(coordinator, [])
    coordinator.apply(command)
    assert coordinator.state.is_replaying_batches
