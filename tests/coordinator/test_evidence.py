"""The bounded evidence table, and the estimator's copy of it."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.evidence_copy import EvidenceCopy, EvidenceSender
from fedbandit.coordinator.operator_changes.changes import Enrolment, SetExcluded, UpsertOffers, UpsertStores
from fedbandit.coordinator.state import coordinator_state as state
from fedbandit.coordinator.state import evidence
from fedbandit.coordinator.state.commands import Merge
from fedbandit.coordinator.state.evidence import EQUAL_ROW_COUNT, EVIDENCE_ROW_DTYPE, evict_rows, view_rows
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.view import compute_checksum
from fedbandit.server.http import hash_token
from tests.aggregator.harness import MASK, InMemoryAggregator, merge_pending
from tests.coordinator.harness import InMemoryCoordinator, seal_increment

MAX_ROW_COUNT = 2_000
OFFER_IDS = [f"offer-{number}" for number in range(60)]


@pytest.fixture
def coordinator(monkeypatch):
    monkeypatch.setattr(evidence, "MAX_EVIDENCE_ROW_COUNT", MAX_ROW_COUNT)
    coordinator = InMemoryCoordinator(upload_interval_s=0)
    enrol_stores(coordinator, dict.fromkeys(map(str, range(200)), "city"))
    coordinator.apply_change(UpsertOffers(tuple(map(Offer, OFFER_IDS))))
    return coordinator


def enrol_stores(coordinator, segments):
    enrolments = (Enrolment(store_id, name, hash_token(store_id), 10**9) for store_id, name in segments.items())
    return coordinator.apply_change(UpsertStores(tuple(enrolments)))


def upload_rows(coordinator, store_id, row_count, **options):
    sequence = coordinator.state.accounts[store_id].granted_sequence + 1
    coordinator.exchange(seal_increment(store_id, sequence, dict.fromkeys(OFFER_IDS[:row_count], (5, 1)), **options))


@given(st.lists(st.tuples(st.integers(-1, 5), st.integers(1, 30)), min_size=1, max_size=40), st.integers(0, 400))
def test_eviction_equals_removing_the_oldest_increment_of_the_largest_store(increments, kept_count):
    def build_table(kept):
        rows = np.zeros(sum(size for _, size in kept.values()), EVIDENCE_ROW_DTYPE)
        rows["sequence"] = [sequence for sequence, (_, size) in kept.items() for _ in range(size)]
        rows["owner_index"] = [owner for owner, size in kept.values() for _ in range(size)]
        return bytearray(rows.tobytes())

    kept = dict(enumerate(increments))
    evict_rows(actual := build_table(kept), kept_count)
    while sum(size for _, size in kept.values()) > kept_count:
        held_counts = Counter(owner for owner, size in kept.values() for _ in range(size))
        del kept[max(kept, key=lambda sequence: max(held_counts[kept[sequence][0]], EQUAL_ROW_COUNT))]
    assert actual == build_table(kept)


@pytest.mark.parametrize("row_count", [1, 8, 60])
def test_one_percent_of_the_stores_evict_only_their_own_rows(coordinator, row_count):
    for index in range(2, 200):
        upload_rows(coordinator, str(index), 8)
    honest_rows = bytes(coordinator.state.evidence)
    coordinator.apply_change(SetExcluded("0", True))
    sender, copy = EvidenceSender(), EvidenceCopy()
    while coordinator.state.eviction_count < 3:
        for store_id in "01":
            upload_rows(coordinator, store_id, row_count)
        rows = copy.apply_update(sender.build_update(coordinator.state))
        assert copy.evidence == coordinator.state.evidence
        assert len(view_rows(copy.evidence)) <= MAX_ROW_COUNT
    assert coordinator.state.evidence.startswith(honest_rows)
    assert coordinator.state.accounts["0"].index not in rows["store_index"]
    assert decode_state(coordinator.create_backup()).evidence == coordinator.state.evidence


def test_colluding_stores_evict_only_their_own_cohorts(coordinator):
    aggregator = InMemoryAggregator()

    def merge_cohort(store_ids):
        for store_id in store_ids:
            upload_rows(coordinator, store_id, 60, mask=MASK, cost=10**5)
        merge_pending(coordinator, aggregator)

    for index in range(2, 22):
        merge_cohort(["0", str(index)])
    honest_rows = bytes(coordinator.state.evidence)
    assert set(view_rows(honest_rows)["store_index"]) == {-1}
    while coordinator.state.eviction_count < 3:
        merge_cohort("01")
    first_cohort_bytes = 60 * EVIDENCE_ROW_DTYPE.itemsize  # Store 0 owns it, because neither member had uploaded yet.
    assert honest_rows[first_cohort_bytes:] in coordinator.state.evidence


@given(st.lists(st.tuples(st.integers(0, 3), st.integers(1, 60), st.booleans()), max_size=60), st.integers(1, 200))
@settings(max_examples=25, deadline=None)
def test_state_is_the_same_whenever_its_rows_are_flushed(uploads, max_buffered_count):
    """The second replica also gets the commands as in log format 2, without the worker's fingerprint."""
    coordinator = InMemoryCoordinator(upload_interval_s=0)
    enrol_stores(coordinator, {str(index): f"segment-{index % 2}" for index in range(4)})
    coordinator.apply_change(UpsertOffers(tuple(map(Offer, OFFER_IDS))))
    mirror, apply_commands = CoordinatorMachine(decode_state(coordinator.create_backup())), coordinator.apply

    def apply_on_both(*commands):
        apply_commands(*commands)
        coordinator.state.flush_rows()
        commands = [replace(each, fingerprint=None) if isinstance(each, Merge) else each for each in commands]
        mirror.apply_commands(coordinator.state.version.position, commands)

    coordinator.apply = apply_on_both
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(evidence, "MAX_EVIDENCE_ROW_COUNT", 300)
        monkeypatch.setattr(state, "MAX_BUFFERED_ROW_COUNT", max_buffered_count)
        for index, (store_index, row_count, is_read) in enumerate(uploads):
            store_id = str(store_index)
            values = dict.fromkeys(OFFER_IDS[index:][:row_count], (2**31 - 1 - index, index - 2**31))
            sequence = coordinator.state.accounts[store_id].granted_sequence + 1
            coordinator.exchange(seal_increment(store_id, sequence, values))
            if is_read:
                mirror.state.get_totals("segment-0")
    for name, segment in mirror.state.segments.items():
        assert segment.checksum == coordinator.state.segments[name].checksum
        assert segment.checksum == compute_checksum(mirror.state.get_totals(name).values())
    assert encode_state(mirror.state) == encode_state(coordinator.state)
    assert mirror.state.merged_count == len(uploads)


def test_renamed_segments_keep_their_evidence_and_leave_the_limit(coordinator):
    sender, copy = EvidenceSender(), EvidenceCopy()
    upload_rows(coordinator, "7", 1)
    for year in (2026, 2027):
        summary = enrol_stores(coordinator, {str(index): f"{year}-{index}" for index in range(200)})
        assert summary.updated_count == 200
        names = [segment.name for segment in JobBuilder(False).build_job(coordinator.state).segments]
        (row,) = copy.apply_update(sender.build_update(coordinator.state))
        assert (len(names), names[row["segment_index"]]) == (202, f"{year}-7")
    assert coordinator.state.segments["city"].checksum.row_count == 1
    assert "257 segments" in enrol_stores(coordinator, {f"new-{index}": str(index) for index in range(55)})


def test_view_does_not_grow_with_retired_offers(coordinator):
    sizes = []
    for sequence in range(1, 21):
        values = {f"{sequence:02}-{offer_id}": (5, 1) for offer_id in OFFER_IDS}
        coordinator.apply_change(UpsertOffers(tuple(map(Offer, values)), retires_others=True))
        view = coordinator.exchange(seal_increment("0", sequence, values)).view
        sizes.append(len(encode_message(view)))
    assert view.checksum.row_count == 20 * 60
    assert sizes[-1] <= sizes[0] + 2 * 60 + 8  # Larger offer numbers and positions take more bytes.


def test_rows_hold_the_conditions_of_their_increments(coordinator):
    def upload_increment(store_id, row_count, mask=lambda increment: increment, **fields):
        upload_rows(coordinator, store_id, row_count, mask=lambda increment: mask(replace(increment, **fields)))

    upload_increment("0", 1, keyless_count=3, wait_s=45.0, slot_id=2**53)
    upload_increment("1", 1, MASK, keyless_count=12, wait_s=10.0, slot_id=7)
    upload_increment("2", 2, MASK, keyless_count=0, wait_s=30.0, slot_id=8)
    merge_pending(coordinator, InMemoryAggregator())
    rows = view_rows(coordinator.state.evidence)[["keyless_share", "wait_s", "slot_id"]]
    assert rows.tolist() == [(0.25, 45, 2**53), (0.5, 20, 0), (0, 30, 8)]
