"""Two copies of a store that have used the same sequence numbers, before and after a restore."""

import random

import pytest

from fedbandit.coordinator.restore.reused_sequences import RETAINED_SEQUENCE_COUNT
from fedbandit.protocol.increment import compute_digest
from fedbandit.protocol.messages import ResendReply
from fedbandit.protocol.refusals import RefusalCode
from tests.coordinator.harness import InMemoryCoordinator, seal_increment
from tests.expected_failures import guard_setup


def upload_increments(coordinator, count, offer_id):
    """Each increment's count is its sequence number."""
    increments = [seal_increment("a", number, {offer_id: (number, 1)}) for number in range(1, count + 1)]
    for sealed in increments:
        assert coordinator.exchange(sealed).acknowledgement
        coordinator.advance_time()
    return increments


def resend_increment(coordinator, sealed, granted_epoch):
    """Return whether the reply says that it is merged."""
    reply = coordinator.resend(sealed, granted_epoch=granted_epoch)
    if not isinstance(reply, ResendReply):
        assert reply.code in (RefusalCode.CONFLICT, RefusalCode.SUPERSEDED)
        return reply.code is RefusalCode.SUPERSEDED
    assert compute_digest(sealed.sealed_bytes) in [
        *reply.superseded_digests,
        *(x.digest for x in reply.acknowledgements),
    ]
    return True


def get_noised_count(coordinator, offer_id):
    return coordinator.state.get_totals("city")[offer_id][3]


@pytest.mark.parametrize("seed", range(20))
def test_both_copies_increments_count_once_through_further_restores(seed):
    source, coordinator = random.Random(seed), InMemoryCoordinator(budget=10**6)
    counts, backups = {"tea": source.randint(1, 20), "coffee": source.randint(1, 20)}, [coordinator.create_backup()]
    resends = [(sealed, 1) for sealed in upload_increments(coordinator, counts["tea"], "tea")]
    backups.append(coordinator.create_backup())
    coordinator.restore_backup(backups[0])
    epoch = coordinator.state.version.epoch
    later_resends = [(sealed, epoch) for sealed in upload_increments(coordinator, counts["coffee"], "coffee")]
    for _ in range(3):
        for _ in range(2):
            assert all(resend_increment(coordinator, *resend) for resend in resends)
            backups.append(coordinator.create_backup())
        assert coordinator.state.merged_count == sum(counts.values())
        assert coordinator.state.accounts["a"].lifetime_cost == 100 * sum(counts.values())
        for offer_id, count in counts.items():
            assert get_noised_count(coordinator, offer_id) == count * (count + 1) // 2
        coordinator.advance_time()
        coordinator.restore_backup(source.choice([backups[0], *backups[2:]]))
        resends = source.sample([*{*resends, *later_resends}], sum(counts.values()))


def test_resend_whose_fate_is_forgotten_is_refused():
    coordinator, count = InMemoryCoordinator(budget=10**6), RETAINED_SEQUENCE_COUNT + 10
    backup = coordinator.create_backup()
    lost = upload_increments(coordinator, count, "tea")
    coordinator.restore_backup(backup)
    upload_increments(coordinator, count, "coffee")
    merged = [sealed.sequence for sealed in lost if resend_increment(coordinator, sealed, 1)]
    assert merged[:RETAINED_SEQUENCE_COUNT] == list(range(1, RETAINED_SEQUENCE_COUNT + 1))
    assert RETAINED_SEQUENCE_COUNT + 1 not in merged
    assert {sealed.sequence for sealed in lost if resend_increment(coordinator, sealed, 1)} <= set(merged)
    assert get_noised_count(coordinator, "tea") == sum(merged)


def test_false_resends_of_one_sequence_number_end_with_the_allowance():
    coordinator = InMemoryCoordinator()
    coordinator.restore_backup(coordinator.create_backup())
    upload_increments(coordinator, 1, "tea")
    merged_count = sum(resend_increment(coordinator, seal_increment("a", 1), 1) for _ in range(10))
    assert merged_count == coordinator.state.resend_allowance == 2


@pytest.mark.parametrize("seed", range(20))
def test_no_resend_is_taken_as_merged_unless_it_is_after_further_restores(seed):
    source, coordinator = random.Random(seed), InMemoryCoordinator(budget=10**6)
    backups, resends = [coordinator.create_backup()], {}
    for offer_id in ("tea", "coffee"):
        count, epoch = RETAINED_SEQUENCE_COUNT + source.randint(5, 20), coordinator.state.version.epoch
        resends[offer_id] = upload_increments(coordinator, count, offer_id), epoch
        backups.append(coordinator.create_backup())
        coordinator.restore_backup(backups[0])
    coordinator.advance_time()
    coordinator.restore_backup(source.choice(backups))
    coordinator.advance_time(10**6)
    if (granted_sequence := coordinator.state.accounts["a"].granted_sequence) and source.random() < 0.7:
        assert coordinator.exchange(seal_increment("a", granted_sequence + 1, {"cocoa": (1, 1)})).acknowledgement
    refused_counts = []
    for offer_id in source.sample(list(resends), 2):
        increments, epoch = resends[offer_id]
        merged = [sealed.sequence for sealed in increments if resend_increment(coordinator, sealed, epoch)]
        assert coordinator.state.get_totals("city").get(offer_id, (0,) * 4)[3] == sum(merged)
        refused_counts.append(len(increments) - len(merged))
    assert min(refused_counts) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an account retains the digests of only 32 sequences")
def test_all_resends_are_merged_if_two_copies_share_40_sequence_numbers():
    with guard_setup():
        coordinator = InMemoryCoordinator(budget=10**6)
        backup = coordinator.create_backup()
        lost_increments = upload_increments(coordinator, 40, "tea")
        coordinator.restore_backup(backup)
        upload_increments(coordinator, 40, "coffee")
        for sealed in lost_increments:
            resend_increment(coordinator, sealed, 1)
    assert coordinator.state.merged_count == 80
