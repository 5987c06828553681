"""No upload and no operator change stops the estimator or the reports, and no single store moves a rate far."""

import asyncio
import functools
from unittest import mock

import msgspec
import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedbandit.coordinator.admin import dashboard
from fedbandit.coordinator.admin.schema import ResultsQuery
from fedbandit.coordinator.estimates.estimation_job import JobBuilder
from fedbandit.coordinator.estimates.estimator_process import JobRunner
from fedbandit.coordinator.operator_changes import changes
from fedbandit.coordinator.results import recorder
from fedbandit.learning.view.model import decode_model
from fedbandit.protocol import limits
from fedbandit.protocol.catalogue import Offer
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.increment import Increment, pack_values
from fedbandit.protocol.messages import UploadReply
from tests.coordinator.harness import START_S, Sealed
from tests.coordinator.test_estimates import SLOT_ID, create_pilot, rank_offers

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

OFFER_IDS = ("tea", "coffee", "cocoa")
STORE_IDS = tuple(map(str, range(100)))


def draw_extremes(*values):
    """The first value is the usual one, so that most fields of an example pass the estimator's checks."""
    return st.one_of(st.just(values[0]), st.sampled_from(values))


TIMES_S = draw_extremes(START_S, 0.0, 1e-300, 1.0, START_S - 60, START_S + 1, START_S + 700, 10 * START_S, 1e11)
DURATIONS_S = draw_extremes(30.0, 0.0, 1e-300, 86_400.0, limits.MAX_TIME_S)
COUNTS = draw_extremes(10**9, 0, 1, 2, limits.MIN_PERIOD_LIMIT, 2**53)
VALUES = draw_extremes(1.0, 1e-300, limits.MIN_OFFER_VALUE, limits.MAX_OFFER_VALUE)
SEGMENTS = st.sampled_from(["city", "rural", "coast"])
OFFER_SUBSETS = st.lists(st.sampled_from(OFFER_IDS), min_size=1, unique=True).map(tuple)
STORE_SUBSETS = st.sampled_from([STORE_IDS[:1], STORE_IDS[:60], (*STORE_IDS, "a", "b", "c")])


@st.composite
def draw_increment_fields(draw):
    offer_ids = draw(OFFER_SUBSETS)
    decision_counts = tuple(draw(draw_extremes(100, 0, 1, 150, limits.MAX_DECISION_COUNT)) for _ in offer_ids)
    values = draw_extremes(100, 0, -1, -(2**31), 2**31 - 1)
    return {
        "count_cost": draw(draw_extremes(6 * 10**7, 1, 2**48)),
        "sum_cost": draw(draw_extremes(94 * 10**7, 1, 2**48)),
        "evidence_start_s": draw(TIMES_S),
        "evidence_end_s": draw(TIMES_S),
        "checkouts_per_day": draw(draw_extremes(3_000, 0, 2**53)),
        "offer_ids": offer_ids,
        "decision_counts": decision_counts,
        "noised_values": pack_values((draw(values), draw(values)) for _ in offer_ids),
        "keyless_count": draw(st.sampled_from([0, sum(decision_counts)])),
        "wait_s": draw(DURATIONS_S),
        "slot_id": draw(draw_extremes(SLOT_ID, 0, 1, SLOT_ID + 2**13, 2**52, 2**53)),
    }


@st.composite
def draw_offer(draw):
    start_s, end_s = draw(TIMES_S), draw(st.none() | TIMES_S)
    return Offer(
        draw(st.sampled_from([*OFFER_IDS, "new"])),
        value=draw(VALUES),
        start_s=start_s,
        end_s=end_s if end_s and end_s > start_s else None,
        outcome_window_s=draw(DURATIONS_S),
        is_paused=draw(st.booleans()),
        segments=tuple(draw(st.lists(SEGMENTS, max_size=1))),
        prior_rate=draw(st.sampled_from([None, 1e-300, 0.5, 1 - 1e-16])),
    )


def move_stores(store_ids, segment):
    return changes.UpsertStores(tuple(changes.Enrolment(each, segment, None, None) for each in store_ids))


CHANGES = st.one_of(
    st.builds(changes.UpsertOffers, st.tuples(draw_offer()), st.booleans()),
    st.builds(changes.UpdateOffers, OFFER_SUBSETS, st.none() | st.booleans(), st.none() | VALUES),
    st.builds(changes.RetireOffers, OFFER_SUBSETS),
    st.builds(changes.SetCampaign, TIMES_S, st.none() | TIMES_S, st.booleans()),
    st.builds(changes.SetBudgets, STORE_SUBSETS, COUNTS, st.none() | COUNTS, st.sampled_from([1, 2**31 - 1])),
    st.builds(changes.SetHoldout, STORE_SUBSETS),
    st.builds(changes.SetExcluded, st.sampled_from(STORE_IDS), st.booleans()),
    st.builds(changes.SetStoreToken, st.sampled_from(STORE_IDS), st.none()),
    st.builds(move_stores, STORE_SUBSETS, SEGMENTS),
)


def create_estimator(coordinator):
    """Return a function that runs one job, checks its models and the reports, and returns the city's rates."""
    builder, runner = JobBuilder(False), JobRunner()

    def estimate_rates():
        with mock.patch.object(recorder.logger, "exception", side_effect=AssertionError("a past fit failed")):
            command = runner.run_job(builder.build_job(coordinator.state)).command
        coordinator.apply(command)
        context = asyncio.run(dashboard.describe_campaign(coordinator.state, ResultsQuery(segment="")))
        dashboard.render_page("overview.html", replica=None, replica_states={}, **context)
        for estimate in rank_offers(coordinator.state, "city"):
            assert estimate.rate is None or 0 <= estimate.rate_lower <= estimate.rate <= estimate.rate_upper <= 1
            assert all(np.isfinite(each) for each in msgspec.structs.astuple(estimate) if isinstance(each, float))
        return [decode_model(segment.estimates).prior.mean_rate for segment in command.segments or ()]

    return estimate_rates


@functools.cache
def estimate_honest_rates():
    return create_estimator(create_pilot())()[0]


LATER_AND_HIGHER_UPLOAD = {
    "count_cost": 6 * 10**7,
    "sum_cost": 94 * 10**7,
    "evidence_start_s": START_S - 60,
    "evidence_end_s": START_S,
    "checkouts_per_day": 3_000,
    "offer_ids": ("tea", "cocoa"),
    "decision_counts": (100, 100),
    "noised_values": pack_values([(100, 100), (0, 100)]),
    "wait_s": 30.0,
    "slot_id": SLOT_ID,
}
"""It looks like proof of a delay in the other stores."""


@settings(max_examples=60)
@example([LATER_AND_HIGHER_UPLOAD])
@given(st.lists(draw_increment_fields(), min_size=1, max_size=3))
def test_uploads_of_one_store_move_no_rate_far(uploads):
    coordinator = create_pilot()
    coordinator.apply_change(changes.SetBudgets(("7",), 2**53))
    for sequence, fields in enumerate(uploads, 1):
        increment = Increment(3, "7", sequence, bytes(16), **fields)
        sealed = Sealed("7", sequence, increment.cost, encode_message(increment))
        assert isinstance(coordinator.exchange(sealed), UploadReply)
        coordinator.advance_time()
    assert create_estimator(coordinator)()[0] == pytest.approx(estimate_honest_rates(), rel=0.1)


@settings(max_examples=60)
@given(st.lists(CHANGES, min_size=1, max_size=4))
def test_no_operator_change_stops_the_estimator_or_the_reports(sequence):
    coordinator = create_pilot()
    estimate_rates = create_estimator(coordinator)
    for change in sequence:
        coordinator.apply_change(change)
        coordinator.advance_time()
        if coordinator.state.catalogue.offers:
            estimate_rates()
