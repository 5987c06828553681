"""Faulty stores barely move the model, whatever they send, and honest stores keep their weight."""

from dataclasses import replace
from statistics import geometric_mean

import msgspec
import numpy as np
import pytest

from benchmarks.faulty_stores.runs import Run, measure_regret
from benchmarks.faulty_stores.uploads import Fault, FaultyStores, draw_fault
from fedbandit.learning import constants
from fedbandit.learning.estimation.evidence import create_evidence_table
from fedbandit.learning.estimation.misfit import Predictions, limit_patterns
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.view import demand as lottery
from tests.expected_failures import guard_setup
from tests.learning.samples import BUDGET, SLOT_EXPONENT, START_S, describe_chain, draw_evidence

STORE_COUNT, OFFER_COUNT, RUN_COUNT, RUN_LENGTH = 4000, 20, 4, 150
MEAN_RATES = np.geomspace(0.03, 0.12, OFFER_COUNT)
TIMES_S = START_S + 2.0**SLOT_EXPONENT * np.arange(1, 9)
CHAIN = describe_chain(STORE_COUNT, OFFER_COUNT, TIMES_S[-1])
DEMAND = lottery.Demand(0.1, 0.1, SLOT_EXPONENT, RUN_COUNT, 600.0, *np.outer([1, RUN_LENGTH, 0], np.ones(OFFER_COUNT)))


def draw_panel_evidence(chain, time_s, rng, probability=DEMAND.panel_probability, is_served=True):
    """Return the rows that the lottery assigns. `is_served` is by store and offer."""
    rates = MEAN_RATES * np.random.default_rng(1).lognormal(-0.02, 0.2, (chain.store_count, OFFER_COUNT))
    rows = draw_evidence(chain, rates, time_s, rng, RUN_LENGTH, wait_s=300.0)
    keys = chain.store_keys[rows["store_index"]]
    draws = lottery.draw_offer_numbers(keys, rows["slot_id"], rows["offer_number"]).reshape(rates.shape)
    is_assigned = np.where(is_served, draws, np.inf).argsort().argsort().ravel() < RUN_COUNT
    return rows[is_assigned & (lottery.draw_panel_numbers(keys, rows["slot_id"]) < probability)]


@pytest.fixture(scope="module")
def honest_table():
    rng = np.random.default_rng(0)
    table = np.concatenate([draw_panel_evidence(CHAIN, time_s, rng) for time_s in TIMES_S])
    return table[table["store_index"] >= STORE_COUNT // 100]


@pytest.fixture(scope="module")
def honest_estimate(honest_table):
    return estimate_models(honest_table, CHAIN, None)


def draw_faulty_evidence(fault, faulty_count):
    stores = FaultyStores(fault, np.arange(faulty_count), CHAIN.store_keys, np.zeros(STORE_COUNT, int), BUDGET, 0)
    tables = []
    for time_s in TIMES_S:
        stores.record_demands((DEMAND,), np.arange(OFFER_COUNT), time_s)
        tables += [stores.create_rows(MEAN_RATES, MEAN_RATES, time_s - delay_s) for delay_s in range(3000, -1, -600)]
    return np.concatenate(tables)


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.parametrize(("faulty_count", "tolerance"), [(1, 0.01), (STORE_COUNT // 100, 0.06)])
def test_random_faults_barely_move_the_model(honest_table, honest_estimate, seed, faulty_count, tolerance):
    faulty_table = draw_faulty_evidence(draw_fault(np.random.default_rng(seed)), faulty_count)
    actual = estimate_models(np.concatenate([faulty_table, honest_table]), CHAIN, None)
    prior, expected = actual.models[0].prior, honest_estimate.models[0].prior
    assert prior.mean_rate == pytest.approx(expected.mean_rate, rel=tolerance)
    assert actual.fit.structure.spread.mean() == pytest.approx(
        honest_estimate.fit.structure.spread.mean(), rel=5 * tolerance
    )
    assert actual.request.response_s == pytest.approx(honest_estimate.request.response_s, rel=5 * tolerance)
    assert prior.bin_start_s[0] == expected.bin_start_s[0]


@pytest.mark.parametrize("slots", ["assigned", "current", "lowest-draw", "invented", "zero"])
def test_faulty_stores_alone_are_no_evidence(slots):
    table = draw_faulty_evidence(Fault(slots, "all"), STORE_COUNT // 100)
    assert len(table) > 100
    assert not len(estimate_models(table, CHAIN, None).fit.prepared.rows.trust)


@pytest.mark.parametrize("slot_id", [0, int(lottery.get_slot_ids(CHAIN.store_keys[:1], TIMES_S[-1], SLOT_EXPONENT)[0])])
@pytest.mark.parametrize("decision_count", [RUN_LENGTH, lottery.MAX_RUN_LENGTH, 2**24])
@pytest.mark.parametrize(
    ("stores", "offer", "count_share", "sum_share"),
    [(np.arange(STORE_COUNT // 100), OFFER_COUNT - 1, 1, 0), (np.zeros(432, int), OFFER_COUNT // 2, 0, 1)],
    ids=["one percent report zeros", "one store reports no eligible customer"],
)
def test_false_reports_keep_an_offers_rate(
    honest_table, honest_estimate, stores, offer, count_share, sum_share, decision_count, slot_id
):
    rows = np.resize(honest_table[-1:], len(stores))
    rows["store_index"], rows["offer_number"], rows["slot_id"] = stores, offer, slot_id
    rows["decision_count"] = decision_count
    rows["noised_count"], rows["noised_sum"] = count_share * decision_count, sum_share * decision_count
    prior = estimate_models(np.concatenate([honest_table, rows]), CHAIN, None).models[0].prior
    assert prior.mean_rate == pytest.approx(honest_estimate.models[0].prior.mean_rate, rel=0.02)


@pytest.mark.parametrize(("probability", "answered_share"), [(0.006, 1.0), (0.05, 0.15), (0.5, 1.0)])
def test_honest_panels_keep_their_weight(probability, answered_share):
    rng = np.random.default_rng(0)
    table = np.concatenate([draw_panel_evidence(CHAIN, time_s, rng, probability) for time_s in TIMES_S])
    table = table[table["store_index"] < answered_share * STORE_COUNT]
    assert estimate_models(table, CHAIN, None).fit.prepared.rows.trust.sum() > 0.85 * len(table)


def test_offer_of_one_small_segment_keeps_its_weight():
    offers = (msgspec.structs.replace(CHAIN.catalogue.offers[0], segments=("small",)), *CHAIN.catalogue.offers[1:])
    chain = replace(
        CHAIN,
        catalogue=msgspec.structs.replace(CHAIN.catalogue, offers=offers),
        segment_store_counts=np.array([STORE_COUNT - 100, 100]),
        segment_names=("large", "small"),
    )
    is_served = (np.arange(STORE_COUNT)[:, None] < 100) | (np.arange(OFFER_COUNT) > 0)
    table = draw_panel_evidence(chain, chain.now_s, np.random.default_rng(0), 0.5, is_served)
    rows = estimate_models(table, chain, None).fit.prepared.rows
    assert rows.trust[rows.offers == 0].sum() > 0.9 * np.count_nonzero(table["offer_number"] == 0) > 0


@pytest.mark.parametrize("knows_share", [True, False])
def test_offer_of_few_tagged_stores_keeps_its_weight_only_with_their_share(knows_share):
    shares = {CHAIN.catalogue.offers[0].offer_id: (("all", 100 / STORE_COUNT),)} if knows_share else {}
    chain = replace(CHAIN, segment_names=("all",), served_shares=shares)
    is_served = (np.arange(STORE_COUNT)[:, None] < 100) | (np.arange(OFFER_COUNT) > 0)
    table = draw_panel_evidence(chain, chain.now_s, np.random.default_rng(0), 0.5, is_served)
    rows = estimate_models(table, chain, None).fit.prepared.rows
    assert (rows.trust[rows.offers == 0].sum() > 0.9 * np.count_nonzero(table["offer_number"] == 0)) == knows_share


def test_appending_rows_equals_preparing_the_whole_table(honest_table):
    table = np.concatenate([honest_table, draw_faulty_evidence(Fault("lowest-draw", "all"), 40)])
    table, estimate = np.random.default_rng(0).permutation(table), estimate_models(create_evidence_table(), CHAIN, None)
    for count in (100, 100, 5000, len(table) - 1, len(table)):
        estimate = estimate_models(table[:count], CHAIN, estimate.fit)
    expected = estimate_models(table, CHAIN, None).fit.prepared.rows
    assert np.sort(estimate.fit.prepared.rows.trust) == pytest.approx(np.sort(expected.trust))


@pytest.mark.slow
def test_flood_of_zeros_does_not_raise_the_regret():
    run = Run("launch-day", 2000, 0, 1, Fault("zero", "all", "zero", decisions="longest-run"))
    assert measure_regret(run) == pytest.approx(measure_regret(run._replace(fault=Fault("zero", decisions="maximum"))))


def test_one_outlier_in_each_faulty_store_is_no_tail():
    """At launch each store has one row, so no store's misfit shows yet."""
    table = draw_panel_evidence(CHAIN, CHAIN.now_s, np.random.default_rng(0), 0.5)
    table = table[table["offer_number"] == table["offer_number"].reshape(-1, RUN_COUNT)[:, 0].repeat(RUN_COUNT)]
    expected = estimate_models(table, CHAIN, None).fit.structure
    table["noised_sum"][table["store_index"] < STORE_COUNT // 100] = RUN_LENGTH
    actual = estimate_models(table, CHAIN, None).fit.structure
    assert actual.outlier_probability.sum() < 3 * expected.outlier_probability.sum()
    assert actual.tail_share < 3 * expected.tail_share


def draw_similar_evidence(time_s, store_count, seed, store_sd=0.0):
    """Return a survey of all offers by `store_count` stores, and a mask of 2% of the stores."""
    rates = MEAN_RATES * np.random.default_rng(1).lognormal(0.0, store_sd, (STORE_COUNT, OFFER_COUNT))
    rows = draw_evidence(CHAIN, rates, time_s, np.random.default_rng(seed), RUN_LENGTH, wait_s=300.0)
    draws = lottery.draw_panel_numbers(CHAIN.store_keys[rows["store_index"]], rows["slot_id"])
    rows = rows[draws < store_count / STORE_COUNT]
    return rows, rows["store_index"] % 50 == 0


@pytest.mark.parametrize("seed", range(3))
def test_mild_pattern_in_two_percent_of_the_rows_is_no_factor(seed):
    table, is_faulty = draw_similar_evidence(CHAIN.now_s, 1000, seed)
    table["noised_sum"] *= np.where(is_faulty, np.where(table["offer_number"] % 2, 1.5, 0.5), 1.0)
    assert not len(estimate_models(table, CHAIN, None).fit.structure.loadings)


def test_same_pattern_in_half_of_the_stores_is_a_factor():
    table, _ = draw_similar_evidence(CHAIN.now_s, 300, 0)
    table["noised_sum"] *= np.where((table["offer_number"] + table["store_index"]) % 2, 1.3, 0.7)
    assert len(estimate_models(table, CHAIN, None).fit.structure.loadings) == 1


def test_faulty_stores_are_a_minority_at_the_latest_time():
    table, _ = draw_similar_evidence(CHAIN.now_s - 2000, 1000, 0)
    table["time_s"] += np.where(table["store_index"] < STORE_COUNT // 100, 2000, table["store_index"] / 4)
    rows = estimate_models(table, CHAIN, None).fit.prepared.rows
    assert 0 < np.mean(rows.stores[rows.times_s == rows.times_s.max()] < STORE_COUNT // 100) < 0.15


@pytest.mark.parametrize(
    ("store_sd", "store_share", "niche_count"), [(0.0, 0.015, 0), (0.0, 0.1, 6), (0.12, 0.015, 3), (0.2, 0.015, 6)]
)
def test_stores_test_every_large_niche_and_small_ones_as_far_as_they_differ(store_sd, store_share, niche_count):
    table, _ = draw_similar_evidence(CHAIN.now_s, 2000, 0, store_sd)
    is_member = (table["store_index"] + 200 * store_share * table["offer_number"]) % 200 < 200 * store_share
    table["noised_sum"][is_member & (table["offer_number"] < 6)] = 0.25 * RUN_LENGTH
    probability = estimate_models(table, CHAIN, None).fit.structure.niche_probability
    assert np.count_nonzero(probability > 0.002) == niche_count


@pytest.mark.parametrize(("store_sd", "member_count"), [(0.2, 3), (0.0, 16)])
def test_one_niche_does_not_make_stores_test_the_other_offers(store_sd, member_count):
    table, _ = draw_similar_evidence(CHAIN.now_s, 2000, 0, store_sd)
    expected = np.median(estimate_models(table, CHAIN, None).models[0].prior.outlier_probability)
    table["noised_sum"][(table["store_index"] % 200 < member_count) & (table["offer_number"] == 0)] = 0.25 * RUN_LENGTH
    probability = estimate_models(table, CHAIN, None).models[0].prior.outlier_probability
    assert probability[0] > 0.005 and np.median(probability) < 3 * expected


@pytest.mark.parametrize("member_count", [1, 2, 3, 4])
def test_small_niches_cause_no_tests_and_no_probes_in_similar_stores(member_count):
    table, _ = draw_similar_evidence(CHAIN.now_s, 300, 0)
    expected = estimate_models(table, CHAIN, None).models[0].prior.outlier_probability
    is_member = np.isin(table["store_index"], np.unique(table["store_index"])[:member_count])
    table["noised_sum"][is_member & (table["offer_number"] == 0)] = 0.25 * RUN_LENGTH
    actual = estimate_models(table, CHAIN, None)
    assert actual.models[0].prior.outlier_probability.max() < 3 * expected.max()
    assert actual.fit.structure.niche_uncertainty.max() < 0.01


def test_rows_without_a_slot_count_only_before_the_lottery(honest_table):
    released = honest_table[:4000].copy()
    released["slot_id"] = 0
    before, after = (
        estimate_models(np.concatenate(tables), CHAIN, None).fit.prepared.rows
        for tables in ((released, honest_table), (honest_table, released))
    )
    assert (before.slot_ids == 0).any()
    assert not (after.slot_ids == 0).any()


def test_faulty_majority_of_a_small_segment_does_not_set_its_rates():
    table, _ = draw_similar_evidence(CHAIN.now_s, STORE_COUNT, 0)
    table["segment_index"] = np.where(table["store_index"] < 50, 0, 1 + table["store_index"] % 4)
    table["noised_sum"] *= np.where(table["store_index"] < 40, np.where(table["offer_number"] < 10, 1.4, 0.6), 1.0)
    estimate = estimate_models(table, replace(CHAIN, segment_store_counts=np.array([50, 988, 988, 987, 987])), None)
    assert estimate.fit.paths.dynamics.segment_variance < 0.002
    assert estimate.models[0].prior.mean_rate == pytest.approx(MEAN_RATES, rel=0.25)


def test_one_store_cannot_lengthen_its_runs_in_a_panel_of_two():
    chain = describe_chain(60, OFFER_COUNT, CHAIN.now_s)
    table = draw_panel_evidence(chain, chain.now_s, np.random.default_rng(0), 1.0)
    draws = lottery.draw_panel_numbers(chain.store_keys[table["store_index"]], table["slot_id"])
    is_in_slot = table["slot_id"] == table["slot_id"][draws.argmin()]
    table = table[is_in_slot & (draws <= np.unique(draws[is_in_slot])[1])]
    table["decision_count"][:RUN_COUNT] = lottery.MAX_RUN_LENGTH
    rows = estimate_models(table, chain, None).fit.prepared.rows
    assert set(rows.decisions) == {RUN_LENGTH}


def test_store_that_lowers_its_level_is_clipped_at_that_level():
    sums, expected, indexes = np.append(np.full(11, 4.0), 30.0), np.full(12, 15.0), np.zeros(12, int)
    predictions = Predictions(expected, expected, np.full(12, 0.004), np.zeros(12))
    _, limited = limit_patterns(indexes, indexes, np.ones(12), sums, predictions, 0.08)
    assert 15 < limited[-1] < 21


def test_runs_that_are_too_long_for_their_offer_lose_weight(honest_table):
    """The panel's longest runs are three times those of the other offers."""
    table = honest_table.copy()
    is_faulty = table["store_index"] < 2 * STORE_COUNT // 100
    is_long = is_faulty | (table["offer_number"] < 5)
    for name in ("decision_count", "noised_count", "noised_sum"):
        table[name][is_long] *= 3
    rows = estimate_models(table, CHAIN, None).fit.prepared.rows
    is_faulty = rows.stores < 2 * STORE_COUNT // 100
    assert rows.trust[is_faulty & (rows.offers >= 5)].mean() < 0.35
    assert rows.trust[~is_faulty].sum() > 0.85 * len(table)


def measure_shift_without_slots(honest_table, fault):
    """Return the largest change of a log rate by 1% of the stores, in a chain whose stores all run release 0.1.0."""
    tables = [draw_faulty_evidence(fault, STORE_COUNT // 100), honest_table.copy()]
    for table in tables:
        table["slot_id"], table["wait_s"] = 0, lottery.MAX_WAIT_S
    actual, expected = (estimate_models(each, CHAIN, None).models[0] for each in (np.concatenate(tables), tables[1]))
    return np.abs(np.log(actual.prior.mean_rate / expected.prior.mean_rate)).max()


@pytest.mark.parametrize("offers", ["all", "trailing"])
def test_stores_without_slots_gain_no_weight_from_quiet_hours_or_long_runs(honest_table, offers):
    fault = Fault("zero", offers, "zero", decisions="longest-run", times="random")
    assert measure_shift_without_slots(honest_table, fault) < 0.06


def test_faulty_stores_move_an_offer_that_they_pick_only_until_the_first_row_with_a_slot(honest_table):
    """Release 0.1.0 had no lottery, so nothing shows that they have picked it."""
    fault = Fault("zero", "best", "maximum")
    assert measure_shift_without_slots(honest_table, fault) < 0.2
    table = np.concatenate([honest_table, draw_faulty_evidence(fault, STORE_COUNT // 100)])
    actual, expected = (estimate_models(each, CHAIN, None).models[0].prior for each in (table, honest_table))
    assert actual.mean_rate == pytest.approx(expected.mean_rate)


def test_false_niches_get_no_more_than_the_faulty_share_of_the_rows(honest_table, honest_estimate):
    """A small niche cannot be told from faulty stores. `benchmarks.faulty_stores` measures what its test costs."""
    table = np.concatenate([draw_faulty_evidence(Fault(sums="niche"), STORE_COUNT // 100), honest_table])
    actual, expected = (each.models[0].prior for each in (estimate_models(table, CHAIN, None), honest_estimate))
    is_raised = actual.outlier_probability > 3 * expected.outlier_probability.max()
    assert np.count_nonzero(is_raised) <= 2 and (np.flatnonzero(is_raised) % 8 == 0).all()
    assert actual.outlier_probability.sum() < expected.outlier_probability.sum() + constants.FAULTY_ROW_SHARE


@pytest.mark.slow
def test_false_niches_raise_the_regret_of_similar_stores_by_at_most_15_percent():
    """One seed's ratio has a standard deviation of about 0.1."""
    runs = [Run("similar-stores", 12_000, seed, 0, Fault(sums="niche"), sample_size=600) for seed in range(3)]
    ratios = [measure_regret(run._replace(faulty_count=120)) / measure_regret(run) for run in runs]
    assert geometric_mean(ratios) <= 1.15, ratios


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.1.0 has no lottery")
def test_faulty_stores_without_slots_barely_move_an_offer_that_they_pick(honest_table):
    with guard_setup():
        log_shift = measure_shift_without_slots(honest_table, Fault("zero", "best", "maximum"))
    assert log_shift < 0.06
