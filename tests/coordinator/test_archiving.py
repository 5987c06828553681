"""Retired offers leave the state, while sums, checksums and results remain, and late increments count once."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.coordinator.operator_changes.changes import RetireOffers, UpsertOffers
from fedbandit.coordinator.restore.epochs import capture_settings
from fedbandit.coordinator.results.records import ResultsUpdate
from fedbandit.coordinator.state import archiving
from fedbandit.coordinator.state.commands import PublishEstimates
from fedbandit.coordinator.state.genesis import decode_state
from fedbandit.coordinator.state.offer_archive import ARCHIVED_ID, REMAINDER_ID, OfferArchive, fold_totals
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.messages import UploadReply
from fedbandit.protocol.refusals import RefusalCode
from fedbandit.protocol.view import compute_checksum
from tests.aggregator.harness import InMemoryDriver
from tests.aggregator.test_restores import create_parties, merge_increments, set_checkpoint_interval
from tests.coordinator.harness import InMemoryCoordinator, seal_increment
from tests.coordinator.settings_reports import report_copy
from tests.coordinator.test_results import DAY_S, RATES, run_campaign

OFFER_IDS = st.text("abc", min_size=1, max_size=3)
COUNTS = st.integers(-(2**40), 2**40)


def run_pass(coordinator, day_count=0):
    """Stands for the estimator, whose periods would otherwise stay open without rates."""
    coordinator.advance_time(day_count * DAY_S)
    state = coordinator.state
    state.results = type(state.results)(state.time_ms)
    coordinator.apply(PublishEstimates(state.estimates_revision, state.estimation_basis, None, results=ResultsUpdate()))


def archive_offers(coordinator, *offer_ids):
    coordinator.apply_change(RetireOffers(offer_ids))
    run_pass(coordinator, 1)
    run_pass(coordinator, 91)
    assert not coordinator.state.offer_numbers.keys() & set(offer_ids)


def sum_totals(state):
    rows = [row for name in state.segments for row in state.get_totals(name).values() if row[0] != REMAINDER_ID]
    return [sum(row[index] for row in rows) for index in range(1, 5)]


@given(st.dictionaries(OFFER_IDS, st.tuples(COUNTS, COUNTS, COUNTS, COUNTS)), st.lists(st.sets(OFFER_IDS), max_size=3))
def test_folding_keeps_the_checksum_and_the_archive_knows_exactly_the_folded_ids(columns, passes):
    totals, archive = {key: (key, *values) for key, values in columns.items()}, OfferArchive()
    expected, folded_ids = compute_checksum(totals.values()), set().union(*passes)
    for offer_ids in passes:
        fold_totals(totals, offer_ids)
        archive.add_ids(offer_ids)
    assert compute_checksum(totals.values()) == expected
    assert totals.keys() - {ARCHIVED_ID, REMAINDER_ID} == columns.keys() - folded_ids
    assert {key for key in columns.keys() | folded_ids if archive.contains_id(key)} == folded_ids


def test_late_upload_of_an_archived_offer_counts_once_and_an_unknown_offer_is_refused():
    coordinator, control = InMemoryCoordinator(), InMemoryCoordinator()
    first, late = (seal_increment("a", sequence, {"tea": (10, 3), "cocoa": (9, 1)}) for sequence in (1, 2))
    for each in (coordinator, control):
        each.exchange(first)
        each.advance_time()
    archive_offers(coordinator, "tea")
    assert coordinator.state.get_totals("city")[ARCHIVED_ID] == (ARCHIVED_ID, 1, 12, 10, 3)
    coordinator.apply_change(UpsertOffers((Offer("jam"),)))
    for each in (coordinator, control):
        assert isinstance(each.exchange(late), UploadReply) and isinstance(each.upload(late), UploadReply)
    assert coordinator.state.offer_numbers == {"coffee": 1, "cocoa": 2, "jam": 3, "tea": 4}
    assert coordinator.state.get_totals("city")["tea"] == ("tea", 1, 12, 10, 3)
    archive_offers(coordinator, "tea")
    for state in (coordinator.state, decode_state(coordinator.create_backup())):
        assert sum_totals(state) == sum_totals(control.state) == [4, 48, 38, 8]
        assert state.segments["city"].checksum == control.state.segments["city"].checksum
    assert coordinator.exchange(seal_increment("b", 1, {"pear": (1, 1)})).code is RefusalCode.MALFORMED


def test_resends_name_archived_offers_that_the_backup_never_had():
    """They are more than a store may add as unlisted offers."""
    coordinator, offer_ids = InMemoryCoordinator(), [f"offer-{index}" for index in range(150)]
    backup = coordinator.create_backup()
    coordinator.apply_change(UpsertOffers(tuple(map(Offer, offer_ids))))
    coordinator.exchange(sealed := seal_increment("a", 1, dict.fromkeys(offer_ids, (10, 3))))
    archive_offers(coordinator, *offer_ids)
    expected, copy = coordinator.state, capture_settings(coordinator.state)
    coordinator.restore_backup(backup)
    report_copy(coordinator, copy)
    for _ in range(2):
        coordinator.resend(sealed)
    assert sum_totals(coordinator.state) == sum_totals(expected)
    assert coordinator.state.segments["city"].checksum == expected.segments["city"].checksum


def test_offer_stays_while_late_evidence_counts_and_its_result_outlasts_it():
    chain = run_campaign()
    chain.apply_change(UpsertOffers((Offer("jam"),), retires_others=True))
    expected = chain.get_recorded(campaign=1)
    for day_count, is_archived in ((1, False), (88, False), (3, True)):
        chain.wait_days(day_count)
        assert chain.state.offer_numbers.keys() == {"jam", *(() if is_archived else RATES)}
    assert chain.get_recorded(campaign=1) == expected and not chain.state.past_segment_limits


def test_offer_that_was_listed_again_between_two_passes_stays():
    coordinator = InMemoryCoordinator()
    coordinator.apply_change(RetireOffers(("tea",)))
    run_pass(coordinator, 1)
    coordinator.advance_time(91 * DAY_S)
    coordinator.apply_change(UpsertOffers((Offer("tea"),)))
    coordinator.apply_change(RetireOffers(("tea",)))
    run_pass(coordinator)
    assert "tea" in coordinator.state.offer_numbers


@pytest.mark.parametrize("day_count", [0, 7])
def test_rotation_leaves_a_bounded_number_of_offers(monkeypatch, day_count):
    monkeypatch.setattr(archiving, "MAX_RETIRED_COUNT", 200)
    coordinator = InMemoryCoordinator(upload_interval_s=0, budget=10**6)
    for week in range(1, 60):
        offer_ids = [f"{week}-{index}" for index in range(10)]
        coordinator.apply_change(UpsertOffers(tuple(map(Offer, offer_ids)), retires_others=True))
        coordinator.exchange(seal_increment("a", week, dict.fromkeys(offer_ids, (10, 3))))
        run_pass(coordinator, day_count)
    state = coordinator.state
    assert len(state.offer_numbers) == len(state.get_totals("city")) - 2 == (140 if day_count else 210)
    assert len(state.past_segment_limits) == len(state.offer_numbers) - 10 and sum_totals(state)[0] == 590


@pytest.mark.parametrize("backup_index", [0, 1, 2])
@set_checkpoint_interval(2)
def test_checkpoint_restores_the_masked_totals_of_an_archived_offer(backup_index):
    (coordinator, aggregator), backups = create_parties(), []
    for first in (1, 8, 15):
        backups.append(coordinator.create_backup())
        merge_increments(coordinator, aggregator, range(first, first + 7))
        archive_offers(coordinator, "tea")
    merge_increments(coordinator, aggregator, range(22, 29))
    expected = coordinator.state
    assert expected.aggregation.totals["city"][ARCHIVED_ID][1] == 21
    coordinator.restore_backup(backups[backup_index])
    InMemoryDriver(coordinator, aggregator).run_steps()
    assert sum_totals(coordinator.state) == sum_totals(expected)
    assert coordinator.state.segments["city"].checksum == expected.segments["city"].checksum
