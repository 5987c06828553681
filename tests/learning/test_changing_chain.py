"""What the chain learned does not depend on stores and offers that have no part in the evidence."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from fedbandit.learning.estimation.trust import compute_trust
from fedbandit.learning.estimator import estimate_models, summarize_estimate
from fedbandit.learning.past_rates import summarize_past_rates
from fedbandit.learning.view import demand as lottery
from fedbandit.protocol.clock import DAY_S, HOUR_S
from tests.learning.samples import START_S, create_catalogue, describe_chain, draw_evidence

PILOT_S, ROLLOUT_S = START_S + HOUR_S, START_S + DAY_S


@pytest.fixture
def rng():
    return np.random.default_rng(0)


def draw_single_runs(chain, rates, time_s, rng, decision_count=300):
    """Return each store's run of the first offer that the lottery assigns to it."""
    table = draw_evidence(chain, rates, time_s, rng, decision_count)
    draws = lottery.draw_offer_numbers(chain.store_keys[table["store_index"]], table["slot_id"], table["offer_number"])
    return table.reshape(rates.shape)[np.arange(len(rates)), draws.reshape(rates.shape).argmin(axis=1)]


def describe_rollout():
    """The first 100 of 4,000 stores connect a day before the others."""
    starts_s = np.where(np.arange(4000) < 100, START_S, ROLLOUT_S)
    spans_s = np.column_stack([starts_s, np.full(4000, np.inf)])
    return replace(describe_chain(4000, 2, ROLLOUT_S + HOUR_S), connected_spans_s=spans_s)


def get_trusted_rows(table, chain):
    return estimate_models(table, chain, None).fit.prepared.rows


def test_pilot_keeps_its_weight_after_the_rollout_also_in_rows_that_arrive_late(rng):
    chain = describe_rollout()
    pilot = draw_single_runs(chain, np.full((100, 2), 0.3), PILOT_S, rng)
    rollout = draw_single_runs(chain, np.full((4000, 2), 0.3), chain.now_s, rng)
    rows = get_trusted_rows(np.concatenate([pilot[:50], rollout, pilot[50:]]), chain)
    assert rows.trust[rows.times_s == PILOT_S].sum() > 95


def test_pilot_keeps_its_weight_if_it_is_resent_after_the_rollout(rng):
    chain = describe_rollout()
    pilot = draw_single_runs(chain, np.full((100, 2), 0.3), PILOT_S, rng)
    rollout = draw_single_runs(chain, np.full((4000, 2), 0.3), chain.now_s, rng)
    rows = get_trusted_rows(np.concatenate([rollout, pilot]), chain)
    assert rows.trust[rows.times_s == PILOT_S].sum() > 95


@pytest.mark.parametrize(("first_store", "time_s"), [(100, PILOT_S), (0, PILOT_S + 5 * HOUR_S)])
def test_faulty_stores_cannot_backdate_rows_into_the_pilot(rng, first_store, time_s):
    chain = describe_rollout()
    pilot = draw_single_runs(chain, np.full((100, 2), 0.3), PILOT_S, rng)
    rollout = draw_single_runs(chain, np.full((4000, 2), 0.3), chain.now_s, rng)
    faulty = draw_single_runs(chain, np.zeros((140, 2)), time_s, rng)[first_store : first_store + 40]
    assert get_trusted_rows(np.concatenate([pilot, rollout, faulty]), chain).sums.min() > 30


@pytest.mark.parametrize(("store_count", "expected_trust"), [(3, 0), (300, 285)])
def test_rows_that_precede_their_slots_count_if_more_stores_have_them_than_can_be_faulty(
    rng, store_count, expected_trust
):
    chain = describe_chain(300, 2, PILOT_S)
    table = draw_single_runs(chain, np.full((300, 2), 0.3), PILOT_S + 400 * DAY_S, rng)
    draws = lottery.draw_panel_numbers(chain.store_keys, table["slot_id"])
    table, fit = table[np.argsort(draws)[:store_count]], None
    table["time_s"] = PILOT_S
    for count in (2, store_count):
        fit = estimate_models(table[:count], chain, fit).fit
    assert fit.prepared.rows.trust.sum() == pytest.approx(expected_trust, rel=0.06)


def test_retiring_most_offers_keeps_the_evidence_of_the_others(rng):
    chain = describe_chain(300, 60, PILOT_S)
    table = draw_single_runs(chain, np.full((300, 60), 0.4), PILOT_S, rng)
    before = get_trusted_rows(table, chain)
    after = estimate_models(table, replace(chain, catalogue=create_catalogue(2)), None)
    assert after.fit.prepared.rows.trust.tolist() == before.trust[before.offers < 2].tolist()
    assert after.models[0].prior.mean_rate == pytest.approx(0.4, rel=0.3)


def test_offer_that_the_lottery_rarely_assigns_keeps_its_rows(rng):
    chain, trust = describe_chain(185, 60, START_S + 3 * DAY_S), []
    for hour in range(0, 60, 3):
        table = draw_single_runs(chain, np.full((185, 60), 0.4), START_S + hour * HOUR_S, rng)
        is_rare = np.bincount(table["offer_number"])[table["offer_number"]] == 1
        trust += list(compute_trust(table, table["time_s"], chain)[0][is_rare])
    assert np.mean(trust) > 0.95


@pytest.mark.parametrize("later_factor", [1.0, 0.3])
def test_end_of_an_offer_with_few_rows_does_not_move_its_rate(rng, later_factor):
    """Its estimate rests on the level of the other offers at that time."""
    chain, rates = describe_chain(200, 20, PILOT_S), np.full((200, 20), 0.15)
    table = draw_single_runs(chain, rates, PILOT_S, rng, decision_count=10)
    before = summarize_estimate(estimate_models(table, chain, None), chain)
    later = draw_single_runs(chain, later_factor * rates, ROLLOUT_S, rng)
    table = np.concatenate([table, later[later["offer_number"] > 2]])
    after = summarize_past_rates(table, replace(chain, now_s=ROLLOUT_S), np.tile([START_S, PILOT_S], (20, 1)))
    assert after.rate[:, 1:3] == pytest.approx(before.rate[:, 1:3], rel=0.02)


@pytest.mark.parametrize("wait_s", [-1.0, -2.0, -50 * DAY_S])
def test_negative_wait_gives_a_row_no_more_weight(rng, wait_s):
    chain = describe_chain(30, 2, PILOT_S)
    table = draw_evidence(chain, np.full((30, 2), 0.3), PILOT_S, rng, wait_s=60.0)
    table["wait_s"][:2], table["noised_sum"][:2] = wait_s, 0
    estimate = estimate_models(table, chain, None)
    assert estimate.fit.prepared.rows.trust.max() <= 1
    assert estimate.models[0].prior.mean_rate == pytest.approx(0.3, rel=0.25)


@pytest.mark.parametrize("decision_count", [60, 300])
@pytest.mark.parametrize("has_own_segment", [True, False])
def test_offer_that_a_fifth_of_the_stores_sell_has_its_rate_there(rng, has_own_segment, decision_count):
    rates, is_seller = np.array([0.12, 0.2, 0.16, 0.1]), np.arange(600) % 5 == 0
    is_eligible = is_seller[:, None] | (np.arange(4) > 0)
    chain = describe_chain(600, 4, PILOT_S)
    table = draw_evidence(chain, rates * is_eligible, PILOT_S, rng, decision_count)
    table["noised_count"] -= decision_count * ~is_eligible.ravel()
    if has_own_segment:
        chain = replace(chain, segment_store_counts=np.array([480, 120]))
        table["segment_index"] = is_seller[table["store_index"]]
    prior = estimate_models(table, chain, None).models[-1].prior
    assert np.exp(prior.log_path[-1]) == pytest.approx(rates, rel=0.2)


def test_warm_fit_agrees_with_a_cold_one_in_a_segment_without_evidence(rng):
    chain = replace(describe_chain(180, 5, PILOT_S), segment_store_counts=np.array([60, 60, 60, 180]))
    rates = 0.1 * rng.lognormal(0, 0.15, (180, 5)) * rng.lognormal(0, 0.3, (3, 5))[np.arange(180) % 3]
    table = draw_evidence(chain, rates[:60], PILOT_S, rng, 100, wait_s=60.0)
    table["segment_index"] = table["store_index"] % 3
    warm = cold = estimate_models(table, chain, None)
    for _ in range(200):
        warm = estimate_models(table, chain, warm.fit)
    for actual, expected in zip(warm.models, cold.models, strict=True):
        assert actual.prior.mean_rate == pytest.approx(expected.prior.mean_rate, rel=0.03)


def test_memory_does_not_grow_with_the_square_of_the_catalogue(rng):
    chain = describe_chain(24, 3000, START_S + 30 * DAY_S)
    tables = [draw_evidence(chain, np.full((24, 10), 0.05), time_s, rng) for time_s in (PILOT_S, chain.now_s)]
    tracemalloc.start()
    try:
        estimate = estimate_models(np.concatenate(tables), chain, None)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert estimate.models[0].prior.mean_rate[:10] == pytest.approx(0.05, rel=0.25)
    assert peak_bytes < 8 * 3000**2


RESTOCKED_RATES = np.array([0.18, 0.2, 0.12, 0.1])


def draw_rounds(chain, stocked_shares, rng, decision_count):
    """Return one table for every second hour. In each, that share of the stores has the first offer."""
    tables = []
    for hour, share in enumerate(stocked_shares):
        is_eligible = (rng.random(chain.store_count) < share)[:, None] | (np.arange(4) > 0)
        table = draw_evidence(chain, RESTOCKED_RATES * is_eligible, START_S + hour * 2 * HOUR_S, rng, decision_count)
        table["noised_count"] -= decision_count * ~is_eligible.ravel()
        tables.append(table)
    return tables


@pytest.mark.parametrize("decision_count", [30, 300])
@pytest.mark.parametrize(
    "stocked_shares",
    [(1, 0, 0, 1), (1, 1, 0, 0), (0, 0, 0, 1), (1, 0.5, 0.5, 1), (0.2, 0.2, 1, 1), (1, 1, 0.3, 0.3), (0.5,) * 4],
    ids=str,
)
def test_changes_of_eligibility_do_not_move_a_rate(rng, stocked_shares, decision_count):
    chain, warm = describe_chain(150, 4, START_S), None
    tables = draw_rounds(chain, stocked_shares, rng, decision_count)
    for count in range(1, len(tables) + 1):
        chain, table = replace(chain, now_s=START_S + (2 * count - 1) * HOUR_S), np.concatenate(tables[:count])
        for _ in range(3):
            warm = estimate_models(table, chain, warm and warm.fit)
    for estimate in (warm, estimate_models(table, chain, None)):
        assert estimate.models[0].prior.mean_rate == pytest.approx(RESTOCKED_RATES, rel=0.12)


def test_offer_that_was_never_eligible_is_measured_again_but_not_at_once(rng):
    def count_daily_runs(now_s):
        demands = estimate_models(table, replace(chain, now_s=now_s), None).request.demands
        demands = [each for each in demands if each.weight.any()]
        assert all(each.run_length[0] < 2 * each.run_length[1:].max() for each in demands)
        shares = [each.slot_run_count * each.weight[0] / each.weight.sum() for each in demands]
        panels = [300 * each.panel_probability * DAY_S / 2**each.slot_exponent for each in demands]
        return np.dot(shares, panels)

    chain = describe_chain(300, 4, START_S)
    table = np.concatenate(draw_rounds(chain, (0, 0, 0), rng, 100))
    assert count_daily_runs(START_S + 4 * HOUR_S + 60) < 3 < 15 < count_daily_runs(START_S + 12 * HOUR_S)


def test_offers_that_few_customers_can_get_have_rates_before_their_redemptions_exceed_the_noise(rng):
    chain, share, rates = describe_chain(150, 12, PILOT_S), 0.15, np.repeat([0.1, 0.005], 6)
    table = draw_evidence(chain, np.tile(share * rates, (150, 1)), PILOT_S, rng, 200)
    table["noised_count"] -= 200 * (1 - share)
    estimate = estimate_models(table, chain, None)
    assert summarize_estimate(estimate, chain).has_evidence.all()
    assert estimate.models[0].prior.mean_rate[6:].max() < 0.025
    assert estimate.fit.row_weights.mean() > 0.9


def test_short_runs_before_a_stock_out_keep_their_rate():
    """Their counts are too noisy to show that the offer was eligible, but their redemptions do."""
    chain, ratios = describe_chain(80, 4, START_S + 9 * HOUR_S), []
    for rng in map(np.random.default_rng, range(8)):
        (launch,), (_, *later) = draw_rounds(chain, (1,), rng, 10), draw_rounds(chain, (1, 0, 0, 1), rng, 40)
        table = np.concatenate([launch[:80], *later[:2], later[2][:40]])
        ratios.append(estimate_models(table, chain, None).models[0].prior.mean_rate[0] / RESTOCKED_RATES[0])
    assert ratios == pytest.approx([1] * 8, abs=0.45)


@pytest.mark.parametrize("stocked_share", [1, 0])
def test_stock_out_after_the_first_runs_of_a_launch_keeps_the_rate(stocked_share):
    """20 stores finish a run of 10 decisions per offer, and then 40 others do, with or without the first offer."""
    chain, ratios = describe_chain(60, 4, START_S + 3 * HOUR_S), []
    for rng in map(np.random.default_rng, range(12)):
        launch, later = draw_rounds(chain, (1, stocked_share), rng, 10)
        table = np.concatenate([launch[:80], later[80:]])
        ratios.append(estimate_models(table, chain, None).models[0].prior.mean_rate[0] / RESTOCKED_RATES[0])
    assert np.mean(ratios) == pytest.approx(1, abs=0.2)


def test_end_of_redemptions_shows_a_stock_out_also_in_short_runs():
    """100 runs of 5 decisions cannot tell a rate of 1% from 0."""
    chain, ratios = describe_chain(200, 4, START_S + 3 * HOUR_S), []
    for rng in map(np.random.default_rng, range(24)):
        launch, later = draw_rounds(chain, (1, 0), rng, 5)
        table = np.concatenate([launch[:400], later[400:]])
        ratios.append(estimate_models(table, chain, None).models[0].prior.mean_rate[0] / RESTOCKED_RATES[0])
    assert np.mean(ratios) == pytest.approx(1, abs=0.2)


def test_offer_that_was_never_eligible_has_no_evidence(rng):
    chain = describe_chain(150, 4, START_S + 5 * HOUR_S)
    estimate = estimate_models(np.concatenate(draw_rounds(chain, (0, 0, 0), rng, 100)), chain, None)
    assert np.isfinite(summarize_estimate(estimate, chain).evidence_time_s).tolist() == [False, True, True, True]
    assert estimate.models[0].prior.mean_rate[0] > 0.1


def test_rows_of_a_segment_without_the_offer_are_not_taken_for_a_stock_out():
    chain = replace(describe_chain(130, 4, PILOT_S), segment_store_counts=np.array([104, 26]))
    for rng in map(np.random.default_rng, range(20)):
        is_seller = rng.permutation(130) < 26
        is_eligible = is_seller[:, None] | (np.arange(4) > 0)
        table = draw_evidence(chain, RESTOCKED_RATES * is_eligible, PILOT_S, rng, 100)
        table["noised_count"] -= 100 * ~is_eligible.ravel()
        table["segment_index"] = is_seller[table["store_index"]]
        summary = summarize_estimate(estimate_models(table, chain, None), chain)
        assert summary.has_evidence[1, 0]
        assert [summary.lower[1, 0], summary.upper[1, 0]] == pytest.approx([RESTOCKED_RATES[0]] * 2, rel=0.4)
