import numpy as np
import pytest

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.model import decode_model
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.evidence_samples import SampleChain, describe_chain

OFFER_COUNT = 30
MEASURED_COUNT = 10
NOW_S = 4 * DAY_S + HOUR_S


def estimate_after_change(log_change, seed):
    """After the change, only the first `MEASURED_COUNT` offers have rows."""
    chain = SampleChain.create(OFFER_COUNT, seed)
    before = chain.draw_rows(3000, 0, 3 * DAY_S)
    chain.rates = chain.rates * np.exp(log_change)
    after = chain.draw_rows(150, 4 * DAY_S, NOW_S, decision_count=300)
    table = np.concatenate([before, after[after["offer_number"] < MEASURED_COUNT]])
    estimate = estimate_models(table, describe_chain(OFFER_COUNT, NOW_S))
    return estimate.fit, decode_model(estimate.models[0])


@pytest.mark.parametrize("seed", range(3))
def test_a_shift_in_the_measured_offers_makes_the_others_uncertain_and_downloads_frequent(seed):
    fit, model = estimate_after_change(np.resize([0.5, -0.5], OFFER_COUNT), seed)
    _, constant_model = estimate_after_change(0, seed)
    assert fit.shifts.confirmed_variance.max() > 0.05
    assert fit.chain_variance[MEASURED_COUNT:].min() > 0.05
    assert model.download_interval_s < constant_model.download_interval_s
    assert model.demand.start_probability > 5 * constant_model.demand.start_probability


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("jump", [0, -1.2])
def test_constant_rates_or_the_jump_of_one_offer_are_no_shift(jump, seed):
    fit, _ = estimate_after_change(jump * (np.arange(OFFER_COUNT) == 0), seed)
    assert not fit.shifts.confirmed_variance.any()
    assert fit.chain_variance[MEASURED_COUNT:].max() < 0.02


@pytest.mark.parametrize("rate_factor", [0, 2, 3, 5, 20])
@pytest.mark.parametrize("honest_store_count", [0, 3, 10])
def test_one_faulty_store_confirms_no_shift(rate_factor, honest_store_count):
    chain = SampleChain.create(OFFER_COUNT)
    tables = [chain.draw_rows(3000, 0, 3 * DAY_S)]
    tables.append(chain.draw_rows(honest_store_count, 4 * DAY_S, NOW_S, offers_per_store=20, decision_count=50))
    chain.rates = chain.rates * np.resize([rate_factor, 1], OFFER_COUNT)
    tables.append(chain.draw_rows(1, 4 * DAY_S, NOW_S, offers_per_store=OFFER_COUNT, decision_count=300))
    fit = estimate_models(np.concatenate(tables), describe_chain(OFFER_COUNT, NOW_S)).fit
    assert not fit.shifts.is_confirmed.any()
