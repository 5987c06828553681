import pytest

from fedbandit.coordinator.operator_changes.changes import (
    Enrolment,
    RetireOffers,
    SetBudgets,
    SetStoreToken,
    UpsertOffers,
    UpsertStores,
)
from fedbandit.coordinator.serving.store_api import parse_upload_request
from fedbandit.coordinator.state import evidence, uploads
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import decode_message, encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.messages import Grant, UploadReply, UploadRequest
from fedbandit.protocol.refusals import RefusalCode
from fedbandit.protocol.view import Checksum, KnownSections, compute_checksum, compute_tag
from tests.coordinator.harness import BUDGET, INTERVAL_S, START_S, InMemoryCoordinator, Sealed, seal_increment

DAY_S = 86_400


@pytest.fixture
def coordinator():
    return InMemoryCoordinator()


def upload_increments(coordinator, count, first_sequence=1, **options):
    increments = [seal_increment("a", first_sequence + index, **options) for index in range(count)]
    for sealed in increments:
        assert isinstance(coordinator.exchange(sealed), UploadReply)
        coordinator.advance_time()
    return increments


def test_repeated_requests_are_charged_and_merged_once(coordinator):
    sealed = seal_increment("a", 1, {"coffee": (10, -3)})
    first, second = coordinator.exchange(sealed), coordinator.exchange(sealed)
    assert first.acknowledgement == second.acknowledgement
    assert second.view.version >= first.acknowledgement.merged_version
    assert second.view.checksum == compute_checksum([("coffee", 1, 12, 10, -3)])
    assert (second.ledger.lifetime_cost, second.ledger.merged_count) == (100, 1)


def test_view_holds_only_its_own_segment(coordinator):
    coordinator.exchange(seal_increment("a", 1))
    assert coordinator.download("b").view.checksum.row_count == 1
    assert coordinator.download("c").view.checksum == Checksum()


def test_known_sections_are_omitted(coordinator):
    view = coordinator.download("a").view
    known = KnownSections(compute_tag(view.catalogue), compute_tag(view.estimates))
    view = coordinator.download("a", known).view
    assert (view.catalogue, view.estimates) == (None, None)


def test_other_bytes_for_a_granted_sequence_conflict(coordinator):
    coordinator.reserve(seal_increment("a", 1))
    other = seal_increment("a", 1)
    assert coordinator.reserve(other).code == coordinator.upload(other).code == RefusalCode.CONFLICT
    assert coordinator.state.merged_count == 0


def test_upload_needs_a_grant(coordinator):
    assert coordinator.upload(seal_increment("a", 1)).code == RefusalCode.NOT_RESERVED


def test_cost_must_equal_the_reserved_cost(coordinator):
    understated = Sealed("a", 1, 1, seal_increment("a", 1, cost=500).sealed_bytes)
    assert coordinator.exchange(understated).code == RefusalCode.MALFORMED
    assert coordinator.state.merged_count == 0


def test_increment_must_name_the_requesting_store():
    body = encode_message(UploadRequest("a", seal_increment("b", 1).sealed_bytes, KnownSections()))
    with pytest.raises(ProtocolError, match="store_id 'b' differs"):
        parse_upload_request(b"", body)


def test_interval_runs_from_the_last_grant(coordinator):
    coordinator.exchange(seal_increment("a", 1))
    coordinator.advance_time(INTERVAL_S - 1)
    refusal = coordinator.reserve(seal_increment("a", 2))
    assert (refusal.code, refusal.retry_after_s) == (RefusalCode.TOO_EARLY, 1)
    coordinator.advance_time(1)
    assert isinstance(coordinator.reserve(seal_increment("a", 2)), Grant)


def test_budget_can_be_spent_exactly_and_not_exceeded(coordinator):
    upload_increments(coordinator, 2, cost=BUDGET // 2)
    refusal = coordinator.reserve(seal_increment("a", 3, cost=2), period_index=7)
    assert (refusal.code, refusal.ledger.lifetime_cost) == (RefusalCode.BUDGET_EXHAUSTED, BUDGET)


def test_budget_renews_only_by_logged_time():
    coordinator = InMemoryCoordinator(renewal_ms=DAY_S * 1000)
    upload_increments(coordinator, 1, cost=BUDGET)
    sealed = seal_increment("a", 2, cost=BUDGET)
    assert coordinator.reserve(sealed, period_index=1).code == RefusalCode.TOO_EARLY
    coordinator.advance_time(DAY_S)
    assert coordinator.reserve(sealed, period_index=0).code == RefusalCode.BUDGET_EXHAUSTED
    ledger = coordinator.reserve(sealed, period_index=1).ledger
    assert (ledger.period_index, ledger.period_cost, ledger.lifetime_cost) == (1, BUDGET, 2 * BUDGET)


def test_old_sequence_is_superseded(coordinator):
    oldest, *_ = upload_increments(coordinator, 5)
    assert coordinator.reserve(oldest).code == coordinator.upload(oldest).code == RefusalCode.SUPERSEDED
    assert coordinator.state.merged_count == 5


def test_revoked_token_cannot_merge_a_granted_increment(coordinator):
    sealed = seal_increment("a", 1)
    coordinator.reserve(sealed)
    coordinator.apply_change(SetStoreToken("a", None))
    refusal = coordinator.upload(sealed)
    assert (refusal.code, refusal.ledger) == (RefusalCode.UNAUTHENTICATED, None)


def test_retired_offer_is_merged_and_unknown_offer_is_not(coordinator):
    coordinator.apply_change(RetireOffers(("tea",)))
    assert isinstance(coordinator.exchange(seal_increment("a", 1)), UploadReply)
    assert coordinator.exchange(seal_increment("b", 1, {"unknown": (1, 1)})).code == RefusalCode.MALFORMED


def test_evidence_time_is_clamped_to_logged_time(coordinator):
    coordinator.exchange(seal_increment("a", 1, evidence_s=START_S + 365 * DAY_S))
    row = dict(zip(evidence.EVIDENCE_COLUMNS, evidence.EVIDENCE_ROW.unpack(coordinator.state.evidence), strict=True))
    assert row["time_ms"] == START_S * 1000


def test_resends_recover_what_a_backup_lacked_even_after_a_newer_grant(coordinator):
    increments = upload_increments(coordinator, 2)
    backup = coordinator.create_backup()
    increments += upload_increments(coordinator, 6, first_sequence=3)
    coordinator.restore_backup(backup)
    pending = seal_increment("a", 9)
    assert coordinator.reserve(pending).version.epoch > 1
    for sealed in increments * 2:
        reply = coordinator.exchange(sealed, granted_epoch=1)
        assert isinstance(reply, UploadReply) or reply.code == RefusalCode.SUPERSEDED
    ledger = coordinator.upload(pending).ledger
    assert (ledger.merged_count, ledger.lifetime_cost, coordinator.state.merged_count) == (9, 900, 9)


def test_unmerged_grants_and_gaps_in_a_backup_survive_newer_grants(coordinator):
    increments = [seal_increment("a", sequence, cost=2) for sequence in range(1, 21)]
    for sealed in increments[1::2]:
        coordinator.reserve(sealed)
        coordinator.advance_time()
    coordinator.restore_backup(coordinator.create_backup())
    upload_increments(coordinator, 4, first_sequence=21, cost=2)
    for sealed in increments:
        reply = coordinator.exchange(sealed, granted_epoch=1)
        coordinator.advance_time()
    assert (reply.ledger.merged_count, reply.ledger.lifetime_cost) == (24, 48)


@pytest.mark.parametrize("step", [1, 2], ids=["unmerged-grants", "gaps"])
def test_forgotten_sequence_is_not_reported_as_merged(coordinator, step):
    for index in range(1, 100):
        (coordinator.reserve if step == 1 else coordinator.exchange)(seal_increment("a", index * step, cost=2))
        coordinator.advance_time()
    coordinator.restore_backup(coordinator.create_backup())
    account = coordinator.state.accounts["a"]
    assert len(account.grants) + len(account.gaps) < 70
    assert coordinator.reserve(seal_increment("a", 1), granted_epoch=1).code == RefusalCode.CONFLICT


def test_resend_of_a_closed_period_is_not_charged_to_the_current_one():
    coordinator = InMemoryCoordinator(renewal_ms=DAY_S * 1000)
    backup = coordinator.create_backup()
    (lost,) = upload_increments(coordinator, 1, cost=BUDGET)
    coordinator.advance_time(DAY_S)
    coordinator.restore_backup(backup)
    coordinator.exchange(seal_increment("a", 3, cost=BUDGET), period_index=1)
    assert coordinator.exchange(lost, granted_epoch=1).ledger.lifetime_cost == 2 * BUDGET
    assert coordinator.download("a").ledger.period_cost == BUDGET


def test_false_resends_of_a_closed_period_obey_the_budget_beyond_the_allowance():
    coordinator = InMemoryCoordinator(renewal_ms=DAY_S * 1000)
    coordinator.advance_time(DAY_S)
    coordinator.restore_backup(coordinator.create_backup())
    coordinator.exchange(seal_increment("a", 1, cost=BUDGET), period_index=1)
    grant, refusal = (coordinator.reserve(seal_increment("a", number, cost=2), granted_epoch=1) for number in (2, 3))
    assert isinstance(grant, Grant)  # No upload interval was lost, so the allowance is 1.
    assert refusal.code == RefusalCode.BUDGET_EXHAUSTED


@pytest.mark.parametrize(("is_restored", "expected_count"), [(False, 1), (True, 4)])
def test_false_resends_gain_only_the_intervals_that_were_lost(coordinator, is_restored, expected_count):
    backup = coordinator.create_backup()
    coordinator.advance_time(2 * INTERVAL_S)
    if is_restored:
        coordinator.restore_backup(backup)
    replies = [coordinator.reserve(seal_increment("a", number, cost=2), granted_epoch=1) for number in range(1, 20)]
    assert sum(isinstance(reply, Grant) for reply in replies) == expected_count


def test_two_restores_of_one_backup_have_different_epochs(coordinator):
    backup = coordinator.create_backup()
    coordinator.restore_backup(backup)
    first_epoch = coordinator.state.version.epoch
    coordinator.advance_time(1)
    coordinator.restore_backup(backup)
    assert coordinator.state.version.epoch > first_epoch > 1


def test_offer_that_the_backup_lacked_keeps_its_evidence_outside_the_catalogue(coordinator):
    coordinator.restore_backup(coordinator.create_backup())
    reply = coordinator.exchange(seal_increment("a", 1, {"new": (7, 2)}), granted_epoch=1)
    assert len(coordinator.state.catalogue.offers) == 3
    coordinator.apply_change(UpsertOffers((Offer("other"), Offer("new"))))
    numbers = {offer.offer_id: offer.number for offer in coordinator.state.catalogue.offers}
    assert reply.view.checksum == compute_checksum([coordinator.state.get_totals("city")["new"]])
    assert "new" in numbers


def test_too_many_unlisted_offers_wait_for_the_operator(coordinator):
    coordinator.restore_backup(coordinator.create_backup())
    values = {f"new-{index}": (1, 1) for index in range(uploads.MAX_UNLISTED_OFFERS_PER_STORE + 1)}
    sealed = seal_increment("a", 1, values)
    assert coordinator.exchange(sealed, granted_epoch=1).code.is_retryable
    assert len(coordinator.state.offer_numbers) == 3
    coordinator.apply_change(UpsertOffers(tuple(map(Offer, values))))
    assert isinstance(coordinator.upload(sealed), UploadReply)


def test_keyed_increments_do_not_spend_the_keyless_account():
    coordinator = InMemoryCoordinator(upload_interval_s=0)
    coordinator.exchange(seal_increment("a", 1, cost=BUDGET))
    ledger = coordinator.exchange(seal_increment("a", 2, cost=BUDGET, is_keyed=True), has_keyless=False).ledger
    assert (ledger.period_cost, ledger.lifetime_cost, ledger.period_increment_count) == (BUDGET, 2 * BUDGET, 2)
    assert "keyless account" in coordinator.reserve(seal_increment("a", 3)).message
    assert "per customer" in coordinator.reserve(seal_increment("a", 3, cost=BUDGET + 1), has_keyless=False).message


def test_keyless_increment_needs_a_keyless_reservation():
    refusal = InMemoryCoordinator().exchange(seal_increment("a", 1), has_keyless=False)
    assert (refusal.code, refusal.ledger.merged_count) == (RefusalCode.MALFORMED, 0)


def test_increment_limit_renews_and_a_year_of_uploads_does_not_grow_the_account():
    coordinator, sizes = InMemoryCoordinator(renewal_ms=91 * DAY_S * 1000), []
    for period_index in range(4):
        fields = {"has_keyless": False, "period_index": period_index}
        for sequence in range(2_000 * period_index + 1, 2_000 * period_index + 2_001):
            coordinator.exchange(seal_increment("a", sequence, cost=BUDGET, is_keyed=True), **fields)
            coordinator.advance_time()
        refusal = coordinator.reserve(seal_increment("a", sequence + 1, is_keyed=True), **fields)
        assert (refusal.code, refusal.ledger.merged_count) == (RefusalCode.BUDGET_EXHAUSTED, sequence)
        assert "2000 increments" in refusal.message
        sizes.append(len(encode_message(coordinator.state.accounts["a"])))
        coordinator.advance_time(91 * DAY_S - 2_000 * INTERVAL_S)
    assert max(sizes) < 400


def test_change_of_renewal_continues_the_current_period():
    coordinator = InMemoryCoordinator(renewal_ms=DAY_S * 1000)
    coordinator.advance_time(10 * DAY_S)
    coordinator.exchange(seal_increment("a", 1, cost=BUDGET), period_index=10)
    for renewal_days in (0, 0.5, 7):
        coordinator.apply_change(SetBudgets(("a",), renewal_ms=int(renewal_days * DAY_S * 1000)))
        ledger = coordinator.download("a").ledger
        assert (ledger.period_index, ledger.period_cost) == (10, BUDGET)
    coordinator.advance_time(7 * DAY_S - 1)
    assert coordinator.reserve(seal_increment("a", 2, cost=BUDGET), period_index=11).code == RefusalCode.TOO_EARLY
    coordinator.advance_time(1)
    assert coordinator.exchange(seal_increment("a", 2, cost=BUDGET), period_index=11).ledger.period_index == 11


def test_increment_of_format_2_is_merged_as_keyless():
    coordinator, sealed = InMemoryCoordinator(), seal_increment("a", 1)
    fields = decode_message(sealed.sealed_bytes, list)
    ledger = coordinator.exchange(Sealed("a", 1, sealed.cost, encode_message([2, *fields[1:13]]))).ledger
    assert (ledger.period_cost, ledger.merged_count) == (100, 1)


def test_view_includes_the_increments_of_a_store_that_has_moved():
    coordinator, expected = InMemoryCoordinator(), Checksum()
    for sequence, segment in enumerate(["rural", "coast", "city", "rural"], 1):
        coordinator.exchange(seal_increment("a", sequence))
        expected = expected.add(compute_checksum([("tea", 1, 12, 10, 3)]))
        coordinator.apply_change(UpsertStores((Enrolment("a", segment, None, None),)))
        coordinator.advance_time()
        assert coordinator.download("a").view.checksum == expected
    assert coordinator.download("b").view.checksum.row_count == 2
