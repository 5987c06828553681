import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import create_evidence_table
from fedbandit.learning.model import decode_model
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.evidence_samples import (
    BUDGET,
    SEGMENT_COUNT,
    SampleChain,
    create_catalogue,
    describe_chain,
    estimate_first_model,
)

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

OFFER_COUNT = 20


def test_without_evidence_every_offer_is_in_demand():
    model = estimate_first_model(create_evidence_table(), describe_chain(OFFER_COUNT, 0.0))
    assert model.demand.start_probability > 0
    assert (model.demand.weight > 0).all()
    assert np.isinf(model.evidence_age_s).all()


@pytest.mark.parametrize("segment_store_counts", [[], [0], [0, 5]])
@pytest.mark.parametrize("offer_count", [0, 1, 3])
def test_an_empty_chain_gets_one_model_per_segment(offer_count, segment_store_counts):
    chain = describe_chain(offer_count, 0.0, segment_store_counts=segment_store_counts)
    models = [decode_model(data) for data in estimate_models(create_evidence_table(), chain).models]
    assert [len(model.offer_numbers) for model in models] == [offer_count] * len(segment_store_counts)


def test_error_variances_are_calibrated():
    scores = []
    for seed in range(10):
        chain = SampleChain.create(OFFER_COUNT, seed)
        model = estimate_first_model(chain.draw_rows(400), describe_chain(OFFER_COUNT, HOUR_S))
        scores.append(chain.compute_log_errors(model) / np.sqrt(model.prior.mean_variance[:-1]))
    assert abs(np.mean(scores)) < 0.3
    assert 0.8 < np.std(scores) < 1.2


@pytest.mark.parametrize(("store_sd", "level_sd", "segment_sd"), [(0.0, 0.3, 0.0), (0.2, 0.2, 0.15), (0.5, 0.1, 0.4)])
def test_variance_components_are_learned(store_sd, level_sd, segment_sd):
    chain = SampleChain.create(OFFER_COUNT, segment_sd=segment_sd, store_sd=store_sd, level_sd=level_sd)
    estimate = estimate_models(chain.draw_rows(3000, decision_count=1500), describe_chain(OFFER_COUNT, HOUR_S))
    prior = decode_model(estimate.models[0]).prior
    assert prior.store_variance.mean() == pytest.approx(store_sd**2, rel=0.15, abs=0.004)
    assert np.log1p(estimate.fit.spread.level_variance) == pytest.approx(level_sd**2, rel=0.15, abs=0.02)
    assert estimate.fit.components.segment_variance == pytest.approx(segment_sd**2, rel=0.5, abs=0.002)
    assert len(prior.loadings) == 0


def test_long_runs_measure_a_small_spread_despite_wide_store_levels():
    table = SampleChain.create(OFFER_COUNT, store_sd=0.04, level_sd=0.4).draw_rows(400, decision_count=3000)
    spread = estimate_models(table, describe_chain(OFFER_COUNT, HOUR_S)).fit.spread
    assert spread.store_variance_error < 0.0007
    assert spread.store_variance == pytest.approx(0.04**2, abs=2 * spread.store_variance_error)


def test_offers_that_do_well_in_the_same_stores_get_a_common_factor():
    loadings = np.resize([0.3, -0.3], OFFER_COUNT)
    table = SampleChain.create(OFFER_COUNT, loadings=loadings).draw_rows(3000)
    prior = estimate_first_model(table, describe_chain(OFFER_COUNT, HOUR_S)).get_prior(range(OFFER_COUNT))
    assert np.abs(prior.loadings.T @ prior.loadings - np.outer(loadings, loadings)).mean() < 0.025
    assert prior.store_variance.mean() == pytest.approx(0.04, abs=0.02)


def test_rates_are_per_eligible_customer():
    chain = SampleChain.create(OFFER_COUNT, eligibility=np.resize([0.3, 1.0], OFFER_COUNT))
    model = estimate_first_model(chain.draw_rows(3000), describe_chain(OFFER_COUNT, HOUR_S))
    assert np.abs(chain.compute_log_errors(model)).max() < 0.2


def test_faulty_stores_have_bounded_influence():
    table = SampleChain.create(OFFER_COUNT).draw_rows(2000)
    clean = estimate_first_model(table, describe_chain(OFFER_COUNT, HOUR_S)).prior
    kind = table["store_index"] // 4 % 100
    table["noised_sum"][kind == 0] = table["decision_count"][kind == 0]
    table["noised_sum"][kind == 1] = 2**31 - 1
    for name, value in {"decision_count": 2**24, "noised_count": 2**24, "noised_sum": 2**23, "sum_cost": 2**53}.items():
        table[name][kind == 2] = value
    faulty = estimate_first_model(table, describe_chain(OFFER_COUNT, HOUR_S)).prior
    np.testing.assert_allclose(faulty.mean_rate, clean.mean_rate, rtol=0.06)
    assert faulty.store_variance.mean() < 1.5 * clean.store_variance.mean()


def test_one_store_counts_once_however_often_it_uploads():
    chain = SampleChain.create(OFFER_COUNT)
    table = chain.draw_rows(2000)
    repeated = np.repeat(table[:1], 2000)
    repeated["noised_sum"] = 1.7 * 600 * chain.rates[0, repeated["offer_number"]]
    model = estimate_first_model(np.concatenate([table, repeated]), describe_chain(OFFER_COUNT, HOUR_S))
    assert abs(chain.compute_log_errors(model)[repeated["offer_number"][0]]) < 0.1


@pytest.mark.parametrize(("daily_sd", "low", "high"), [(0.0, 0.0, 4e-4), (0.1, 0.005, 0.02)])
def test_drift_is_learned_and_tracked(daily_sd, low, high):
    chain, tables = SampleChain.create(OFFER_COUNT), []
    for day in range(8):
        chain.rates = chain.rates * np.exp(chain.random_source.normal(0, daily_sd, OFFER_COUNT))
        tables.append(chain.draw_rows(600, day * DAY_S, day * DAY_S + HOUR_S))
    model = estimate_first_model(np.concatenate(tables), describe_chain(OFFER_COUNT, 7 * DAY_S + HOUR_S))
    assert low < model.prior.drift_variance_per_day[0] < high
    assert chain.compute_log_errors(model).std() < 0.06


def test_a_few_rows_reveal_that_the_worst_offer_has_become_the_best():
    chain = SampleChain.create(OFFER_COUNT)
    before = chain.draw_rows(3000, 0, 3 * DAY_S)
    worst = chain.rates.mean(axis=0).argmin()
    chain.rates[:, worst] *= 1.5 * chain.rates.mean(axis=0).max() / chain.rates[:, worst].mean()
    after = chain.draw_rows(40, 4 * DAY_S, 4 * DAY_S + HOUR_S, decision_count=200)
    fit = estimate_models(np.concatenate([before, after]), describe_chain(OFFER_COUNT, 4 * DAY_S + HOUR_S)).fit
    assert fit.log_path[:, -1].argmax() == worst


def test_a_dropped_offer_is_checked_again():
    chain = SampleChain.create(OFFER_COUNT)
    chain.rates[:, 0] = 0.005
    table = chain.draw_rows(4500)  # Enough rows to end the survey, which also requires poor offers.
    assert estimate_first_model(table, describe_chain(OFFER_COUNT, HOUR_S)).demand.run_length[0] == 0
    later = estimate_first_model(table, describe_chain(OFFER_COUNT, 2 * DAY_S)).demand
    assert later.start_probability * later.weight[0] > 0


@pytest.mark.parametrize(("start_s", "end_s"), [(0.0, 14 * DAY_S), (1.8e9, None)], ids=["dated", "undated"])
def test_demand_falls_when_the_budget_runs_ahead_of_the_campaign(start_s, end_s):
    table = SampleChain.create(OFFER_COUNT).draw_rows(100, start_s, start_s + HOUR_S)
    catalogue = create_catalogue(OFFER_COUNT, end_s)

    def compute_start_probability(budget_left_fraction):
        chain = describe_chain(
            OFFER_COUNT, start_s + HOUR_S, catalogue=catalogue, budget_left_fraction=budget_left_fraction
        )
        return estimate_first_model(table, chain).demand.start_probability

    # Without pacing it would rise, to make up for the stores that have no budget left.
    assert compute_start_probability(0.2) < compute_start_probability(1.0)


def test_runs_stay_in_demand_however_high_the_rates():
    chain = SampleChain.create(OFFER_COUNT)
    chain.rates[:] = 0.9
    table = chain.draw_rows(5, end_s=10.0, decision_count=20)
    demand = estimate_first_model(table, describe_chain(OFFER_COUNT, 10.0)).demand
    assert (demand.run_length[demand.weight > 0] > 0).all() and demand.weight.any()


def test_runs_are_short_while_a_segments_own_effects_are_unknown():
    def compute_run_redemptions(segment_sd):
        chain = SampleChain.create(OFFER_COUNT, segment_sd=segment_sd)
        description = describe_chain(OFFER_COUNT, HOUR_S, segment_store_counts=[2400] * (SEGMENT_COUNT + 1))
        model = decode_model(estimate_models(chain.draw_rows(600), description).models[SEGMENT_COUNT])
        best = model.prior.mean_rate[:-1].argmax()
        return model.demand.run_length[best] * model.prior.mean_rate[best]

    # The last segment has no rows.
    assert 0 < compute_run_redemptions(0.5) < 0.5 * compute_run_redemptions(0.1)


def test_plans_are_short_at_launch_and_dense_once_the_budget_runs_ahead():
    launch = estimate_first_model(create_evidence_table(), describe_chain(OFFER_COUNT, 0.0)).demand
    table = SampleChain.create(OFFER_COUNT).draw_rows(100, decision_count=50)
    later = estimate_first_model(table, describe_chain(OFFER_COUNT, 6 * HOUR_S, budget_left_fraction=0.6)).demand
    assert launch.min_run_count == 1 and launch.hold_s < 10
    assert later.min_run_count > 1.3 and later.hold_s > 600


@pytest.mark.parametrize(("epsilon", "increment_count"), [(0.25, 1), (1, 1), (2, 2), (4, 3)])
def test_a_large_budget_is_split_evenly(epsilon, increment_count):
    chain = describe_chain(OFFER_COUNT, 0.0, budget_limit=int(epsilon * BUDGET))
    cost = estimate_first_model(create_evidence_table(), chain).demand.increment_cost
    assert cost == chain.budget_limit // increment_count


def test_paused_ended_and_distant_offers_are_not_in_demand():
    offers = (
        Offer("open", 0),
        Offer("paused", 1, is_paused=True),
        Offer("ended", 2, end_s=10.0),
        Offer("distant", 3, start_s=DAY_S),
        Offer("outcomes-too-late", 4, end_s=DAY_S, outcome_window_s=DAY_S),
        Offer("also-open", 5),
    )
    model = estimate_first_model(create_evidence_table(), describe_chain(0, 20.0, catalogue=Catalogue(offers)))
    assert (model.get_demand(range(6)).run_length > 0).tolist() == [True, False, False, False, False, True]


def test_downloads_are_frequent_only_around_an_offers_start():
    catalogue = create_catalogue(OFFER_COUNT)
    catalogue = msgspec.structs.replace(catalogue, offers=(*catalogue.offers, Offer("new", 99, start_s=DAY_S)))
    intervals_s = [
        estimate_first_model(create_evidence_table(), describe_chain(0, now_s, catalogue=catalogue)).download_interval_s
        for now_s in (0.0, DAY_S / 2, DAY_S + 60)
    ]
    assert intervals_s[0] <= 10 and intervals_s[1] == 600 and intervals_s[2] <= 30


def test_a_warm_start_agrees_with_a_cold_one():
    table, chain = SampleChain.create(OFFER_COUNT).draw_rows(1000), describe_chain(OFFER_COUNT, HOUR_S)
    fit = estimate_models(table[:400], describe_chain(OFFER_COUNT - 5, HOUR_S / 2)).fit
    for _ in range(3):
        fit = estimate_models(table, chain, fit).fit
    cold = estimate_models(table, chain).fit
    np.testing.assert_allclose(fit.compute_log_rates(), cold.compute_log_rates(), atol=0.02)


@pytest.mark.parametrize(("offer_count", "max_bytes"), [(60, 1000), (600, 5000)])
def test_models_are_compact(offer_count, max_bytes):
    table = SampleChain.create(offer_count).draw_rows(3000)
    assert max(map(len, estimate_models(table, describe_chain(offer_count, HOUR_S)).models)) <= max_bytes


def draw_extremes(*values):
    return st.sampled_from(values)


extreme_rows = st.fixed_dictionaries(
    {
        "store_index": st.integers(0, 3),
        "segment_index": st.integers(0, 4),
        "offer_number": st.integers(0, 6),
        "time_s": draw_extremes(0.0, 1.0, HOUR_S, DAY_S, 1e11),
        "decision_count": draw_extremes(0, 1, 100, 2**24),
        "noised_count": draw_extremes(-(2**31), -5, 0, 100, 2**24),
        "noised_sum": draw_extremes(-(2**31), -5, 0, 1, 100, 2**24),
        "count_cost": draw_extremes(1, 10**7, 2**53),
        "sum_cost": draw_extremes(1, 10**7, 2**53),
        "checkouts_per_day": draw_extremes(0, 1, 10**4, 2**53),
    }
)


@settings(max_examples=150, deadline=None)
@given(
    st.lists(extreme_rows, min_size=1, max_size=30), draw_extremes(0.0, HOUR_S, 400 * DAY_S), draw_extremes(0.0, 1.0)
)
def test_any_rows_that_the_protocol_admits_give_valid_models(rows, now_s, budget_left_fraction):
    table = create_evidence_table(**{name: [row[name] for row in rows] for name in rows[0]})
    chain = describe_chain(6, now_s, budget_left_fraction=budget_left_fraction)
    estimate = estimate_models(table, chain, estimate_models(table, chain).fit)
    assert np.isfinite(estimate.fit.compute_log_rates()).all()
    assert all(len(decode_model(data).offer_numbers) == 6 for data in estimate.models)


def test_rows_that_are_mostly_noise_do_not_bias_the_rates():
    chain = SampleChain.create(60)
    table = chain.draw_rows(1500, offers_per_store=1, decision_count=30)
    assert abs(chain.compute_log_errors(estimate_first_model(table, describe_chain(60, HOUR_S))).mean()) < 0.25
