"""Random histories against a model: determinism, snapshots, totals and the budget."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, precondition, rule

from fedbandit.coordinator.operator_changes.changes import SetExcluded, UpdateOffers
from fedbandit.coordinator.serving.store_api import PARSERS
from fedbandit.coordinator.state.commands import PublishEstimates, SegmentEstimates
from fedbandit.coordinator.state.genesis import decode_state, encode_state
from fedbandit.coordinator.state.machine import CoordinatorMachine
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.errors import ProtocolError
from fedbandit.protocol.messages import Grant, UploadReply, UploadRequest
from fedbandit.protocol.view import KnownSections, compute_checksum
from tests.coordinator.harness import BUDGET, InMemoryCoordinator, seal_increment

STORE_IDS = st.sampled_from("abc")
OFFER_IDS = st.sampled_from(["tea", "coffee", "cocoa"])
INT32 = st.integers(-(2**31), 2**31 - 1)


class MirroredCoordinator(InMemoryCoordinator):
    """Applies every batch to a second machine too, which the test reloads from snapshots."""

    def __init__(self):
        super().__init__()
        self.mirror = CoordinatorMachine(decode_state(self.create_backup()))

    def apply(self, *commands):
        super().apply(*commands)
        self.mirror.apply_batch(self.state.version.position, encode_message(commands))


class History(RuleBasedStateMachine):
    @initialize()
    def create_coordinator(self):
        self.coordinator = MirroredCoordinator()
        self.values = {}
        self.granted = {}
        self.acknowledgements = {}
        self.estimations = []

    @rule(
        store_id=STORE_IDS,
        step=st.integers(0, 2),
        values=st.dictionaries(OFFER_IDS, st.tuples(INT32, INT32), min_size=1),
        cost=st.integers(2, 400),
        duration_s=st.sampled_from([0, 599, 600, 600]),
    )
    def seal_and_reserve(self, store_id, step, values, cost, duration_s):
        self.coordinator.advance_time(duration_s)
        sequence = max(1, self.coordinator.state.accounts[store_id].granted_sequence + step)
        sealed = seal_increment(store_id, sequence, values, cost)
        self.values[sealed] = values
        self.reserve(sealed)

    @precondition(lambda self: self.values)
    @rule(index=st.integers(0), is_reserved_again=st.booleans())
    def upload(self, index, is_reserved_again):
        sealed = list(self.values)[-1 - index % len(self.values)]
        if is_reserved_again:
            self.reserve(sealed)
        reply = self.coordinator.upload(sealed)
        if isinstance(reply, UploadReply):
            assert self.granted[sealed.store_id, sealed.sequence] == sealed
            assert self.acknowledgements.setdefault(sealed, reply.acknowledgement) == reply.acknowledgement

    def reserve(self, sealed):
        if isinstance(self.coordinator.reserve(sealed), Grant):
            assert self.granted.setdefault((sealed.store_id, sealed.sequence), sealed) == sealed

    @rule()
    def start_estimation(self):
        state = self.coordinator.state
        segments = tuple(SegmentEstimates(name, encode_message(state.version)) for name in state.segments)
        self.estimations.append(PublishEstimates(state.estimates_revision, state.estimation_basis, segments))

    @precondition(lambda self: self.estimations)
    @rule(index=st.integers(0))
    def publish_any_estimation(self, index):
        self.coordinator.apply(self.estimations[-1 - index % len(self.estimations)])

    @rule(store_id=STORE_IDS, offer_id=OFFER_IDS, flag=st.booleans())
    def apply_changes(self, store_id, offer_id, flag):
        self.coordinator.apply_change(SetExcluded(store_id, flag))
        self.coordinator.apply_change(UpdateOffers((offer_id,), is_paused=flag))

    @rule()
    def reload_mirror(self):
        self.coordinator.mirror = CoordinatorMachine(decode_state(encode_state(self.coordinator.mirror.state)))

    @invariant()
    def check_replicas_agree(self):
        assert encode_state(self.coordinator.mirror.state) == encode_state(self.coordinator.state)

    @invariant()
    def check_totals_equal_the_acknowledged_increments(self):
        state, expected, actual = self.coordinator.state, Counter(), Counter()
        for sealed in self.acknowledgements:
            for offer_id, (count, total) in self.values[sealed].items():
                key = state.accounts[sealed.store_id].segment, offer_id
                expected.update({(key, "increments"): 1, (key, "count"): count, (key, "sum"): total})
        for name, segment in state.segments.items():
            assert segment.checksum == compute_checksum(state.get_totals(name).values())
            for offer_id, increment_count, _, count, total in state.get_totals(name).values():
                key = name, offer_id
                actual.update({(key, "increments"): increment_count, (key, "count"): count, (key, "sum"): total})
        assert actual == expected

    @invariant()
    def check_each_grant_is_charged_within_the_budget(self):
        for store_id, account in self.coordinator.state.accounts.items():
            charged = sum(sealed.cost for sealed in self.granted.values() if sealed.store_id == store_id)
            assert account.lifetime_cost == charged <= BUDGET


TestHistory = History.TestCase
TestHistory.settings = settings(max_examples=60, stateful_step_count=40)


def test_captured_state_ignores_later_commands():
    coordinator = InMemoryCoordinator()
    expected = list(coordinator.machine.capture_state())
    parts = coordinator.machine.capture_state()
    coordinator.exchange(seal_increment("a", 1))
    assert list(parts) == expected


@pytest.mark.parametrize("backup", [b"", b"not a snapshot", InMemoryCoordinator().create_backup()[:-1]])
def test_damaged_snapshot_is_refused(backup):
    with pytest.raises(ProtocolError):
        decode_state(backup)


def test_snapshot_of_a_later_format_is_refused_by_version():
    with pytest.raises(ProtocolError, match="format version 99"):
        CoordinatorMachine().restore_state([memoryview(encode_message([99, "future"])), memoryview(b"")])


@given(st.sampled_from(sorted(PARSERS)), st.integers(0, 120), st.binary(max_size=4), st.integers(0, 4))
def test_mutated_request_parses_or_raises_protocol_error(path, offset, inserted, removed_count):
    body = encode_message(UploadRequest("a", seal_increment("a", 1).sealed_bytes, KnownSections()))
    coordinator = InMemoryCoordinator()
    try:
        status, _ = coordinator.post(path, "a", body[:offset] + inserted + body[offset + removed_count :])
    except ProtocolError:
        status = 400
    assert status in (200, 400, 401, 409)
    assert coordinator.state.merged_count == 0
