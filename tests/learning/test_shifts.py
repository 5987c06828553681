import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.model import decode_model
from fedbandit.learning.shifts import MAX_SHIFT_COUNT, Shifts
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
    assert [shift.variance > 0.05 for shift in fit.shifts.confirmed] == [True]
    assert fit.chain_variance[MEASURED_COUNT:].min() > 0.05
    assert model.download_interval_s < constant_model.download_interval_s
    assert model.demand.start_probability > 5 * constant_model.demand.start_probability
    rows_per_checkout, constant_rows_per_checkout = (
        each.demand.start_probability * each.demand.weight[MEASURED_COUNT:].clip(max=1).sum()
        for each in (model, constant_model)
    )
    assert rows_per_checkout > 30 * constant_rows_per_checkout


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("jump", [0, -1.2])
def test_constant_rates_or_the_jump_of_one_offer_are_no_shift(jump, seed):
    fit, _ = estimate_after_change(jump * (np.arange(OFFER_COUNT) == 0), seed)
    assert not fit.shifts.confirmed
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
    assert not fit.shifts.confirmed


class ShiftingChain:
    """A chain with constant rates for three days, and a warm-started estimator."""

    def __init__(self, seed):
        self.sample = SampleChain.create(OFFER_COUNT, seed)
        self.weekday_rates = self.sample.rates
        self.weekend_step = self.sample.random_source.normal(0, 0.4, OFFER_COUNT)
        self.table = self.sample.draw_rows(3000, 0, 3 * DAY_S)
        self.fit = None

    def run_period(self, log_step, start_s, duration_s, store_count, measured_count=OFFER_COUNT):
        self.sample.rates = self.weekday_rates * np.exp(log_step)
        rows = self.sample.draw_rows(store_count, start_s, start_s + duration_s, decision_count=300)
        self.table = np.concatenate([self.table, rows[rows["offer_number"] < measured_count]])
        estimate = estimate_models(self.table, describe_chain(OFFER_COUNT, start_s + duration_s), self.fit)
        self.fit = estimate.fit
        return decode_model(estimate.models[0])

    def run_weekend(self):
        self.run_period(self.weekend_step, 4 * DAY_S, HOUR_S, 100)
        return self.run_period(self.weekend_step, 4 * DAY_S + HOUR_S, 40 * HOUR_S, 2000)


@pytest.mark.parametrize("seed", range(3))
def test_a_shift_stays_announced_with_its_steps_and_counts_as_neither_drift_nor_spread(seed):
    chain = ShiftingChain(seed)
    prior = chain.run_weekend().prior
    assert 3 * DAY_S <= prior.shift_time_s < 4 * DAY_S + HOUR_S
    np.testing.assert_allclose(prior.shift_step[:-1], chain.weekend_step, atol=0.12)
    assert prior.drift_variance_per_day.max() < 0.002
    assert prior.store_variance.mean() == pytest.approx(0.04, rel=0.25)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_return", [True, False])
def test_only_a_return_to_an_earlier_epoch_restores_the_rates_of_unmeasured_offers(is_return, seed):
    chain = ShiftingChain(seed)
    chain.run_weekend()
    model = chain.run_period(0 if is_return else -chain.weekend_step, 6 * DAY_S, HOUR_S, 150, MEASURED_COUNT)
    assert [shift.is_return for shift in chain.fit.shifts.confirmed] == [False, is_return]
    if is_return:
        assert np.abs(chain.sample.compute_log_errors(model)[MEASURED_COUNT:]).max() < 0.15
    assert (model.prior.mean_variance[MEASURED_COUNT:-1].min() > 0.05) != is_return


def test_a_shift_that_further_rows_contradict_is_retracted():
    chain = ShiftingChain(0)
    chain.run_period(2 * chain.weekend_step, 4 * DAY_S, 60, 12)
    assert chain.fit.shifts.confirmed
    model = chain.run_period(0, 4 * DAY_S + 60, 60, 400)
    assert model.shift_history == ()


def test_a_new_leader_takes_over_the_shifts_of_the_last_model():
    chain = ShiftingChain(0)
    model = chain.run_weekend()
    description = describe_chain(OFFER_COUNT, model.prior.time_s, shift_history=model.shift_history)
    prior = decode_model(estimate_models(chain.table, description).models[0]).prior
    assert prior.shift_time_s == model.prior.shift_time_s > 0
    np.testing.assert_allclose(prior.shift_step, model.prior.shift_step, atol=0.05)


@given(st.sets(st.integers(1, 60), max_size=30), st.sets(st.integers(0, 60)), st.data())
def test_the_knots_form_a_tree_whichever_rows_are_left(shift_times, row_times, data):
    times_s = sorted(map(float, shift_times))
    history = tuple((time_s, data.draw(st.sampled_from(times_s[: index + 1]))) for index, time_s in enumerate(times_s))
    row_time_s = np.array(sorted(row_times)) + 0.5
    shifts = Shifts.from_history(history).select_observed(row_time_s)
    epoch = shifts.find_epochs(row_time_s)
    knot_s = np.array([*(row_time_s[epoch == each].mean() for each in np.unique(epoch)), 100.0])
    parent = shifts.find_parents(knot_s)
    assert len(set(shifts.find_intervals(knot_s))) == len(shifts.confirmed) <= MAX_SHIFT_COUNT
    assert ((parent >= 0) & (parent <= np.arange(len(parent)))).all()
