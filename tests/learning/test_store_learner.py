import doctest
import subprocess
import sys
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.learning import store_learner
from fedbandit.learning.prior import DEFAULT_OUTLIER_PROBABILITY, create_default_prior
from fedbandit.learning.store_learner import Offer, StoreLearner
from fedbandit.protocol.clock import DAY_S
from fedbandit.protocol.errors import ProtocolError

OFFER_IDS = ["a", "b", "c", "d"]


def create_prior(mean_rate, time_s=0.0, **changes):
    ones = np.ones(len(mean_rate))
    prior = replace(
        create_default_prior(ones, time_s),
        mean_rate=np.array(mean_rate),
        mean_variance=0.001 * ones,
        store_variance=0.02 * ones,
        drift_variance_per_day=0 * ones,
        level_variance=0.02,
        outlier_probability=DEFAULT_OUTLIER_PROBABILITY,
    )
    return replace(prior, **changes)


def create_offers(count):
    return [Offer(str(column), end_s=7 * DAY_S) for column in range(count)]


def create_learner(mean_rate, **changes):
    learner = StoreLearner(0.0)
    learner.set_offers(create_offers(len(mean_rate)), 0.0, create_prior(mean_rate, **changes))
    return learner


def serve_customers(learner, rates, start_s, count, interval_s=5.0):
    """Return how often each offer was shown in the second half of `count` checkouts."""
    rng, shown = np.random.default_rng(int(start_s)), np.zeros(len(rates), int)
    for position, uniform in enumerate(rng.random(count).tolist()):
        learner.advance(start_s + position * interval_s)
        offer_id = learner.select_offer()
        learner.add_decision(offer_id)
        learner.add_outcome(offer_id, uniform < rates[int(offer_id)])
        shown[int(offer_id)] += position >= count // 2
    return shown


def add_evidence(learner, offer_id, count, redeemed_count):
    for position in range(count):
        learner.add_decision(offer_id)
        learner.add_outcome(offer_id, position < redeemed_count)


def test_docstring_example_runs():
    assert doctest.testmod(store_learner) == (0, 4)


def test_import_does_not_load_numba():
    code = "import sys, fedbandit.learning.store_learner; sys.exit('numba' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_selection_respects_value_dates_and_eligibility():
    learner = StoreLearner(0.0)
    assert learner.select_offer() is None
    offers = [Offer("a", 1.0, end_s=300), Offer("b", 2.0, end_s=300), Offer("c", 9.0, start_s=100, end_s=200)]
    learner.set_offers(offers, 0.0)
    assert learner.select_offer() == "b"
    assert learner.select_offer(["a", "c", "unknown"]) == "a"
    assert learner.select_offer(["c"]) is None
    assert learner.select_offer([]) is None
    for now_s, expected in [(100, ["c", "b", "a"]), (200, ["b", "a"]), (300, []), (150, ["c", "b", "a"])]:
        learner.advance(now_s)
        assert learner.get_ranking() == expected


def test_evidence_follows_offer_ids_when_the_catalogue_changes():
    learner = StoreLearner(0.0)
    learner.set_offers([Offer(each) for each in "abc"], 0.0)
    for offer_id, redeemed_count in zip("abc", (200, 20, 100), strict=True):
        add_evidence(learner, offer_id, 1000, redeemed_count)
    learner.set_offers([Offer(each) for each in "cb"], 1.0)
    learner.add_outcome("a", True)
    assert learner.get_ranking() == ["c", "b"]


def test_duplicate_offer_ids_are_refused_and_change_nothing():
    learner = create_learner([0.1, 0.05])
    with pytest.raises(ValueError, match="distinct IDs"):
        learner.set_offers([Offer("a"), Offer("a")], 0.0)
    assert learner.get_ranking() == ["0", "1"]


def test_pending_decisions_spread_exploration():
    learner = StoreLearner(0.0)
    learner.set_offers([Offer(each) for each in OFFER_IDS], 0.0)
    selected = []
    for _ in range(40):
        selected.append(learner.select_offer())
        learner.add_decision(selected[-1])
    assert [selected.count(each) for each in OFFER_IDS] == [10] * 4


def test_late_redemption_equals_a_timely_one():
    timely, late = create_learner([0.1, 0.1]), create_learner([0.1, 0.1])
    add_evidence(timely, "1", 10, 1)
    add_evidence(late, "1", 10, 0)
    late.add_late_redemption("1")
    assert late.dump() == timely.dump()


def test_restored_learner_does_not_explore_as_if_untrained():
    rates = [0.06, 0.08, 0.15, 0.1]  # Offers without a redemption would tie.
    learner = StoreLearner(0.0)
    learner.set_offers(create_offers(4), 0.0)
    serve_customers(learner, rates, 0.0, 4000)
    restored = StoreLearner.load(learner.dump())
    restored.advance(30_000.0)
    assert restored.select_offer() is None
    for each in (learner, restored):
        each.set_offers(create_offers(4), 20_000.0)
    assert restored.get_ranking() == learner.get_ranking()
    assert restored.checkouts_per_day == pytest.approx(DAY_S / 5, rel=0.02)


def test_unsupported_state_version_is_refused():
    fields = msgspec.msgpack.decode(create_learner([0.1]).dump())
    with pytest.raises(ProtocolError, match="format version is 99"):
        StoreLearner.load(msgspec.msgpack.encode([99, *fields[1:]]))


@given(st.binary(max_size=40), st.integers(0, 300))
def test_truncated_or_arbitrary_state_is_refused(data, size):
    valid = create_learner([0.1, 0.2, 0.3, 0.4]).dump()
    for invalid in (data, valid[:size]):
        with pytest.raises(ProtocolError):
            StoreLearner.load(invalid)


@pytest.mark.filterwarnings("error")
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["view", "outcomes", "late", "pending"]),
            st.integers(0, 3),
            st.sampled_from([0, 1, 30, 2000]),
            st.sampled_from([0.0, 0.05, 1.0]),
            st.sampled_from([-1e8, 0.0, 1.0, 1e3, 1e5, 1e9]),
            st.lists(st.floats(), min_size=8, max_size=8),
        ),
        max_size=12,
    )
)
def test_any_view_clock_and_outcomes_leave_a_consistent_ranking(operations):
    learner, now_s, offers = StoreLearner(0.0), 0.0, [Offer(each) for each in OFFER_IDS]
    learner.set_offers(offers, now_s)
    for operation, column, count, rate, elapsed_s, numbers in operations:
        if operation == "view":
            values = np.array(numbers)
            prior = replace(
                create_default_prior(np.ones(4), now_s),
                mean_rate=values[:4],
                mean_variance=values[1:5],
                store_variance=values[2:6],
                drift_variance_per_day=values[3:7],
                pending_variance=values[4:],
                loadings=values.reshape(2, 4),
                level_variance=numbers[7],
                outlier_probability=numbers[0],
            )
            learner.set_offers(offers, now_s, prior)
        elif operation == "outcomes":
            add_evidence(learner, OFFER_IDS[column], count, rate * count)
        else:
            for _ in range(count):
                (learner.add_late_redemption if operation == "late" else learner.add_decision)(OFFER_IDS[column])
        assert learner.select_offer() == learner.get_ranking()[0]
        now_s += elapsed_s
        learner.advance(now_s)
        assert sorted(learner.get_ranking()) == OFFER_IDS
        StoreLearner.load(learner.dump())  # Raises if a value is not finite.


def test_accurate_view_spares_poor_offers():
    rates = [0.12, 0.1, *[0.03] * 18]
    shown = serve_customers(create_learner(rates), rates, 0.0, 6000)
    assert shown[2:].sum() == 0


def test_store_overrules_a_view_with_the_reverse_ranking():
    rates = np.geomspace(0.01, 0.15, 20)
    shown = serve_customers(create_learner(rates[::-1]), rates, 0.0, 10_000)
    assert shown[-3:].sum() > 0.75 * shown.sum()


def test_store_finds_an_outlier_when_the_view_says_that_outliers_occur():
    view_rates, rates = [0.1, *[0.03] * 9], [0.1, *[0.03] * 8, 0.3]
    assert serve_customers(create_learner(view_rates), rates, 0.0, 6000)[-1] == 0
    assert serve_customers(create_learner(view_rates, outlier_probability=0.01), rates, 0.0, 6000)[-1] > 2700


def test_store_leaves_a_favourite_that_collapses():
    learner = create_learner([0.15, 0.08, 0.03])
    serve_customers(learner, [0.15, 0.08, 0.03], 0.0, 20_000)
    shown = serve_customers(learner, [0.03, 0.08, 0.03], 100_000.0, 1200)
    assert shown[0] < 0.25 * shown.sum()
    assert shown.argmax() == 1


@pytest.mark.parametrize(
    ("drift_per_day", "mean_variance", "expected"), [(0.05, 0.001, "1"), (0.0, 0.001, "0"), (0.0, 0.2, "0")]
)
def test_view_change_moves_local_evidence_only_when_it_is_drift(drift_per_day, mean_variance, expected):
    changes = {"drift_variance_per_day": np.full(2, drift_per_day), "mean_variance": np.full(2, mean_variance)}
    learner = create_learner([0.1, 0.08], **changes)
    add_evidence(learner, "0", 50_000, 5000)
    add_evidence(learner, "1", 50_000, 4000)
    learner.advance(1.0)
    changes["mean_variance"] = np.full(2, 0.001)
    learner.set_offers(create_offers(2), DAY_S, create_prior([0.1, 0.13], DAY_S, **changes))
    assert learner.select_offer() == expected


def announce_shift(learner, now_s, shift_time_s):
    """Offer 1 rises from 0.08 to 0.13 in the view."""
    changes = {"shift_time_s": shift_time_s, "shift_step": np.log([1, 0.13 / 0.08])}
    learner.set_offers(create_offers(2), now_s, create_prior([0.1, 0.13], now_s, **changes))


@pytest.mark.parametrize(
    ("evidence_time_s", "redeemed_count", "expected"),
    [(1.0, 4000, "1"), (1.0, 2500, "0"), (2 * DAY_S, 4000, "0")],
    ids=["earlier", "earlier-and-poor-in-this-store", "later"],
)
def test_an_announced_shift_moves_only_the_evidence_from_before_it(evidence_time_s, redeemed_count, expected):
    learner = create_learner([0.1, 0.08])
    add_evidence(learner, "0", 50_000, 5000)
    add_evidence(learner, "1", 50_000, redeemed_count)
    learner.advance(evidence_time_s)
    announce_shift(learner, 2 * DAY_S + 60, shift_time_s=2 * DAY_S - 3600)
    assert learner.select_offer() == expected


def test_a_step_that_was_carried_over_as_drift_is_not_applied_again_when_it_is_announced():
    drift = {"drift_variance_per_day": np.full(2, 0.05)}
    learner = create_learner([0.1, 0.08], **drift)
    add_evidence(learner, "0", 50_000, 5000)
    add_evidence(learner, "1", 50_000, 2500)
    learner.advance(1.0)
    learner.set_offers(create_offers(2), DAY_S, create_prior([0.1, 0.13], DAY_S, **drift))
    announce_shift(learner, DAY_S + 600, shift_time_s=DAY_S - 600)
    assert learner.select_offer() == "0"


def test_a_shift_applies_once_in_spite_of_a_restart_and_a_revised_time():
    learner = create_learner([0.1, 0.08])
    add_evidence(learner, "0", 50_000, 5000)
    add_evidence(learner, "1", 50_000, 2500)
    learner.advance(1.0)
    announce_shift(learner, DAY_S, shift_time_s=DAY_S - 3600)
    learner = StoreLearner.load(learner.dump())
    announce_shift(learner, DAY_S + 60, shift_time_s=DAY_S - 600)
    assert learner.select_offer() == "0"
    announce_shift(learner, DAY_S + 600, shift_time_s=DAY_S + 300)
    assert learner.select_offer() == "1"


def test_loadings_transfer_evidence_between_offers():
    learner = create_learner([0.05] * 3, loadings=np.array([[0.5, -0.5, 0.5]]))
    add_evidence(learner, "0", 2000, 200)
    learner.advance(1.0)
    assert learner.select_offer(["1", "2"]) == "2"
