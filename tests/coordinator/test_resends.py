"""Many increments in one request, after a restore."""

import pytest

from fedbandit.coordinator.operator_changes.changes import SetBudgets
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.state.commands import ReportSettings
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.increment import compute_digest
from fedbandit.protocol.refusals import RefusalCode
from tests.coordinator.harness import START_S, InMemoryCoordinator, seal_increment


def restore_after_uploads(count, kept_count=0):
    coordinator, backups = InMemoryCoordinator(budget=10_000), []
    sealed = [seal_increment("a", sequence) for sequence in range(1, count + 1)]
    for item in sealed:
        backups.append(coordinator.create_backup())
        coordinator.exchange(item)
        coordinator.advance_time()
    coordinator.restore_backup(backups[kept_count])
    return coordinator, sealed


def test_repeated_resend_gets_the_same_acknowledgements_and_charges_once():
    coordinator, sealed = restore_after_uploads(32, kept_count=10)
    reply = coordinator.resend(*sealed)
    assert [each.sequence for each in reply.acknowledgements] == list(range(9, 33))
    assert reply.superseded_digests == tuple(compute_digest(item.sealed_bytes) for item in sealed[:8])
    assert (reply.ledger.merged_count, reply.ledger.lifetime_cost, reply.view.checksum.row_count) == (32, 3_200, 32)
    assert coordinator.resend(*sealed) == reply


def test_conflict_shows_the_other_digest_and_delays_later_increments_by_one_request():
    coordinator, sealed = restore_after_uploads(3)
    other_digest = coordinator.exchange(seal_increment("a", 1)).acknowledgement.digest
    reply = coordinator.resend(*sealed)
    assert (reply.acknowledgements, reply.ledger.granted_digest) == ((), other_digest)
    assert reply.superseded_digests == (compute_digest(sealed[0].sealed_bytes),)
    assert [each.sequence for each in coordinator.resend(*sealed[1:]).acknowledgements] == [2, 3]
    coordinator.resend(sealed[0])
    assert coordinator.state.merged_count == 4


def test_resend_without_a_restore_obeys_the_upload_interval():
    coordinator = InMemoryCoordinator()
    sealed = [seal_increment("a", sequence) for sequence in (1, 2, 3)]
    assert coordinator.resend(*sealed).ledger.merged_count == 1
    assert coordinator.resend(*sealed[1:]).code is RefusalCode.TOO_EARLY


@pytest.mark.parametrize(
    ("members", "message"),
    [
        ([("a", 2), ("a", 1)], "not ascending"),
        ([("a", 1), ("a", 1)], "not ascending"),
        ([("a", 1), ("b", 2)], "store_id 'b' differs"),
        ([("a", sequence) for sequence in range(1, 34)], "length <= 32"),
    ],
)
def test_malformed_resend_is_refused(members, message):
    with pytest.raises(ProtocolError, match=message):
        InMemoryCoordinator().resend(*(seal_increment(*member) for member in members))


@pytest.mark.parametrize("limits", [{"period_limit": 50}, {"period_limit": 150}, {"max_increment_count": 1}])
def test_resends_are_charged_but_not_refused_under_lower_limits(limits):
    coordinator, sealed = restore_after_uploads(3)
    coordinator.apply_change(SetBudgets(("a",), **limits))
    ledger = coordinator.resend(*sealed).ledger
    assert (ledger.merged_count, ledger.period_cost, ledger.period_increment_count) == (3, 300, 3)
    assert coordinator.reserve(seal_increment("a", 4)).code is RefusalCode.BUDGET_EXHAUSTED


def test_false_resends_beyond_the_allowance_obey_the_limits():
    coordinator, sealed = restore_after_uploads(3)
    coordinator.apply_change(SetBudgets(("a",), period_limit=300))
    coordinator.resend(*sealed, seal_increment("a", 4))
    assert coordinator.resend(seal_increment("a", 5)).code is RefusalCode.BUDGET_EXHAUSTED


def test_resend_of_a_period_that_the_restored_state_has_not_reached_is_merged():
    coordinator, (sealed,) = restore_after_uploads(1)
    coordinator.apply_change(SetBudgets(("a",), renewal_ms=10**10))
    assert coordinator.exchange(sealed, granted_epoch=1, period_index=3).ledger.merged_count == 1


def test_resends_under_a_slow_clock_are_charged_to_their_own_periods():
    coordinator = InMemoryCoordinator(renewal_ms=600_000)
    backup, sealed = coordinator.create_backup(), [seal_increment("a", sequence) for sequence in (1, 2, 3)]
    for item in sealed:
        coordinator.advance_time()
        expected = coordinator.exchange(item, period_index=item.sequence).ledger
    settings, time_s, coordinator.time_s = capture_settings(coordinator.state), coordinator.time_s, START_S
    coordinator.restore_backup(backup)
    coordinator.apply(ReportSettings("replica", 1, settings))
    for item in sealed:
        assert coordinator.exchange(item, granted_epoch=1, period_index=item.sequence).ledger.period_cost == 100
    coordinator.advance_time(time_s - START_S)
    ledger = coordinator.download("a").ledger
    assert (ledger.period_index, ledger.period_cost) == (expected.period_index, expected.period_cost) == (3, 100)


def test_allowance_grows_when_a_clock_that_was_slow_at_the_restore_is_corrected():
    coordinator = InMemoryCoordinator()
    coordinator.restore_backup(coordinator.create_backup())
    coordinator.advance_time(5 * 600)
    assert coordinator.resend(*(seal_increment("a", sequence) for sequence in range(1, 7))).ledger.merged_count == 6


def test_resends_fill_more_gaps_than_an_account_otherwise_retains():
    coordinator = InMemoryCoordinator(budget=10**6)
    backup = coordinator.create_backup()
    coordinator.advance_time(200 * 600)
    coordinator.restore_backup(backup)
    for sequence in [*range(2, 201, 2), *range(1, 201, 2)]:
        coordinator.resend(seal_increment("a", sequence))
    assert coordinator.state.merged_count == 200
