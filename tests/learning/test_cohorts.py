import numpy as np
import pytest

from fedbandit.learning.cohorts import COHORT_NOISE_DRAW_COUNT, STORE_NOISE_SHARE, CohortRule, pool_cohort_rows
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.evidence import COHORT_STORE_INDEX, create_evidence_table
from fedbandit.learning.model import decode_model
from fedbandit.learning.pooling import COHORT_SIZE
from tests.learning.evidence_samples import BUDGET, SEGMENT_COUNT, SampleChain, describe_chain, estimate_first_model


def test_a_cohort_has_one_row_per_offer():
    rows = create_evidence_table(
        store_index=[7, 7, 9],
        offer_number=[5, 2, 5],
        time_s=[10, 10, 50],
        decision_count=[30, 20, 10],
        noised_sum=[3, 2, -1],
        count_cost=[10, 10, 8],
        sum_cost=[90, 90, 95],
    )
    alone, pooled = pool_cohort_rows(rows)
    assert (alone["offer_number"], alone["store_index"], alone["effective_store_count"]) == (2, 7, 1)
    assert (pooled["store_index"], pooled["decision_count"], pooled["noised_sum"]) == (COHORT_STORE_INDEX, 40, 2)
    assert (pooled["count_cost"], pooled["sum_cost"]) == (8, 90)
    assert pooled["time_s"] == pytest.approx(20)
    assert pooled["effective_store_count"] == pytest.approx(40**2 / (30**2 + 10**2))
    assert pooled["noise_variance_factor"] == pytest.approx(COHORT_NOISE_DRAW_COUNT + 2 * STORE_NOISE_SHARE)


def test_a_pooled_row_weighs_as_much_as_its_stores():
    chain = SampleChain.create(10)
    table = chain.draw_rows(800, offers_per_store=1, decision_count=5000)
    cohorts = [pool_cohort_rows(table[table["segment_index"] == segment]) for segment in range(SEGMENT_COUNT)]
    model = estimate_first_model(np.concatenate(cohorts), describe_chain(10, 3600.0, is_aggregated=True))
    assert np.sqrt(model.prior.mean_variance[:-1]).max() < 0.1
    assert np.abs(chain.compute_log_errors(model)).max() < 0.2


@pytest.mark.parametrize("epsilon", [1, 0.25])
@pytest.mark.parametrize(("store_count", "expected_size"), [(0, COHORT_SIZE), (3000, 1)])
def test_cohorts_pool_stores_only_until_the_means_are_known(store_count, expected_size, epsilon):
    table = SampleChain.create(10).draw_rows(store_count)
    chain = describe_chain(10, 3600.0, is_aggregated=True, budget_limit=int(epsilon * BUDGET))
    assert [rule.size for rule in estimate_models(table, chain).cohort_rules] == [expected_size] * SEGMENT_COUNT


@pytest.mark.parametrize("budget_left_fraction", [1.0, 0.9, 0.85, 0.8])
def test_a_chain_of_one_segment_measures_the_spread_at_a_small_epsilon(budget_left_fraction):
    table = SampleChain.create(10, segment_sd=0).draw_rows(600, offers_per_store=1)
    table["segment_index"] = 0
    chain = describe_chain(
        10,
        3600.0,
        segment_store_counts=[12_000],
        is_aggregated=True,
        budget_limit=BUDGET // 4,
        budget_left_fraction=budget_left_fraction,
    )
    estimate = estimate_models(table, chain)
    assert estimate.cohort_rules == [CohortRule(1, 0.0)]
    # A contrast needs two runs. Monitoring plans are shorter, and lower the mean slightly.
    assert decode_model(estimate.models[0]).demand.min_run_count == pytest.approx(2, abs=0.01)


def test_a_change_between_pooled_cohorts_is_not_taken_for_spread():
    chain, cohorts = SampleChain.create(10), []
    base_rates = chain.rates
    for _ in range(10):
        chain.rates = base_rates * chain.random_source.lognormal(0, 0.15, base_rates.shape)
        table = chain.draw_rows(2000, offers_per_store=1)
        cohorts += [pool_cohort_rows(table[table["segment_index"] == segment]) for segment in range(SEGMENT_COUNT)]
    chain.rates = base_rates
    table = np.concatenate([*cohorts, chain.draw_rows(200, offers_per_store=1)])
    fit = estimate_models(table, describe_chain(10, 3600.0, is_aggregated=True)).fit
    assert fit.spread.total_variance == pytest.approx(chain.store_sd**2 + chain.level_sd**2, rel=0.4)
