import numpy as np
import pytest

from fedbandit.learning.traffic_effect import MAX_TRAFFIC_OFFSET
from fedbandit.protocol.clock import DAY_S
from tests.learning.evidence_samples import TYPICAL_CHECKOUTS_PER_DAY, SampleChain, describe_chain, estimate_first_model

OFFER_COUNT = 20
SLOPE = np.linspace(-0.5, 0.5, OFFER_COUNT)


def draw_day(chain, day, mean_offset, store_count=800):
    traffic = TYPICAL_CHECKOUTS_PER_DAY * chain.random_source.lognormal(mean_offset, 0.5, store_count)
    return chain.draw_rows(store_count, day * DAY_S, (day + 1) * DAY_S, checkouts_per_day=traffic)


def estimate_prior(*days):
    return estimate_first_model(np.concatenate(days), describe_chain(OFFER_COUNT, len(days) * DAY_S)).prior


@pytest.fixture(scope="module")
def chain_and_prior():
    """Busy stores upload on the first day, and quiet ones on the second."""
    chain = SampleChain.create(OFFER_COUNT, traffic_slope=SLOPE)
    return chain, estimate_prior(draw_day(chain, 0, 0.8), draw_day(chain, 1, -0.8))


@pytest.mark.parametrize("offset", [-1.0, 0.0, 1.0])
def test_a_store_gets_the_rates_of_its_own_traffic(chain_and_prior, offset):
    chain, prior = chain_and_prior
    mean_rate = prior.adjust_to_traffic(TYPICAL_CHECKOUTS_PER_DAY * np.exp(offset)).mean_rate[:-1]
    assert np.std(np.log(mean_rate / chain.rates[0]) - SLOPE * offset) < 0.08


def test_the_order_of_uploads_is_neither_drift_nor_spread(chain_and_prior):
    _, prior = chain_and_prior
    assert prior.drift_variance_per_day.max() < 0.003
    assert np.median(prior.store_variance) == pytest.approx(0.04, rel=0.3)


def test_unknown_traffic_changes_nothing_and_extreme_traffic_is_bounded(chain_and_prior):
    _, prior = chain_and_prior
    assert np.array_equal(prior.adjust_to_traffic(0).mean_rate, prior.mean_rate)
    shift = np.log(prior.adjust_to_traffic(1).mean_rate / prior.mean_rate)
    assert shift == pytest.approx(-MAX_TRAFFIC_OFFSET * prior.traffic_slope)


@pytest.mark.parametrize("seed", range(3))
def test_a_change_over_time_gives_no_slopes(seed):
    chain = SampleChain.create(OFFER_COUNT, seed)
    first_day = draw_day(chain, 0, 0.8)
    chain.rates *= np.exp(SLOPE)
    assert estimate_prior(first_day, draw_day(chain, 1, -0.8)).traffic_slope is None


def test_a_few_false_reports_give_no_slopes():
    rows = draw_day(SampleChain.create(OFFER_COUNT), 0, 0.0)
    is_faulty = rows["store_index"] < 8
    rows["checkouts_per_day"][is_faulty] = 2**53
    rows["noised_sum"][is_faulty] = rows["decision_count"][is_faulty]
    assert estimate_prior(rows).traffic_slope is None


def test_an_error_in_all_stores_reports_is_no_drift():
    chain = SampleChain.create(OFFER_COUNT, traffic_slope=SLOPE)
    days = [draw_day(chain, day, 0.0) for day in range(4)]
    for rows in days:
        rows["checkouts_per_day"] *= 0.5 ** (rows["time_s"] / (len(days) * DAY_S))
    prior = estimate_prior(*days)
    mean_rate = prior.adjust_to_traffic(TYPICAL_CHECKOUTS_PER_DAY / 2).mean_rate[:-1]
    assert prior.drift_variance_per_day.max() < 0.002
    assert np.std(np.log(mean_rate / chain.rates[0])) < 0.08
