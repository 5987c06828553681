"""The chain's evidence on match levels, and its demand for it."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from fedbandit.learning.demand.revenue import summarize_revenue
from fedbandit.learning.estimation.match_levels import fit_levels
from fedbandit.learning.estimation.rows import prepare_table, select_offers
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.store.sharing import split_cost
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view.demand import FIRST_LEVEL_INDEX
from fedbandit.learning.view.model import decode_model, encode_model
from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.coordinator_model import draw_noise
from tests.learning.samples import BUDGET, SLOT_EXPONENT, START_S, create_catalogue, describe_chain, draw_evidence

STORE_COUNT, RUN_LENGTH = 400, 400
RATES = np.array([0.06, 0.05, 0.05, 0.04])
SHARES = np.array([0.6, 0.3, 0.1])
LIFTS = np.array([[0.3, 1.4, 0.5, 1.0], [1.4, 0.4, 1.0, 1.0], [4.0, 0.4, 4.0, 1.0]])
CHAIN = describe_chain(STORE_COUNT, len(RATES), START_S + HOUR_S, outcome_window_s=30.0)
CHAIN = replace(CHAIN, catalogue=Catalogue(CHAIN.catalogue.offers, START_S, START_S + 28 * DAY_S))
MEAN_ROWS = draw_evidence(CHAIN, np.tile(RATES, (STORE_COUNT, 1)), START_S, np.random.default_rng(0), wait_s=60.0)


def draw_level_rows(lifts=LIFTS, panel_probability=0.25, shares=SHARES):
    """Each level's panel measures every offer."""
    rng, tables = np.random.default_rng(1), []
    for level, share in enumerate(shares):
        rows = MEAN_ROWS.copy()
        keys = CHAIN.store_keys[rows["store_index"]]
        rows["slot_id"] = lottery.get_slot_ids(keys, START_S, SLOT_EXPONENT, FIRST_LEVEL_INDEX + level)
        rows["count_cost"], rows["sum_cost"] = split_cost(BUDGET, names_level=True)
        counts = rng.binomial(RUN_LENGTH, share, len(rows))
        sums = rng.binomial(counts, (RATES * lifts[level])[rows["offer_number"]])
        rows["decision_count"], rows["noised_count"] = RUN_LENGTH, counts + draw_noise(rows["count_cost"], rng)
        rows["noised_sum"] = sums + draw_noise(rows["sum_cost"], rng)
        tables.append(rows[lottery.draw_panel_numbers(keys, rows["slot_id"]) < panel_probability])
    return np.concatenate(tables)


def estimate_model(*tables, chain=CHAIN):
    return decode_model(encode_model(estimate_models(np.concatenate([MEAN_ROWS, *tables]), chain, None).models[0]))


def compute_lifts(model):
    redeemed, expected = model.prior.level_counts[:, : len(SHARES)]
    return redeemed / expected


def test_named_runs_give_the_lifts_and_leave_the_mean_rates_alone():
    model, without_levels = estimate_model(draw_level_rows()), estimate_model()
    assert compute_lifts(model) == pytest.approx(LIFTS, rel=0.2, abs=0.15)
    assert np.array_equal(model.prior.log_path, without_levels.prior.log_path)
    assert not without_levels.prior.level_counts.any() and not model.prior.level_counts[:, len(SHARES) :].any()


def test_one_percent_of_faulty_stores_move_no_lift_by_a_quarter():
    rows = draw_level_rows()
    honest = compute_lifts(estimate_model(rows))
    is_faulty = np.isin(rows["store_index"], np.argsort(-np.bincount(rows["store_index"]))[: STORE_COUNT // 100])
    rows["noised_sum"][is_faulty], rows["noised_count"][is_faulty] = RUN_LENGTH, 0
    assert compute_lifts(estimate_model(rows)) == pytest.approx(honest, rel=0.25, abs=0.2)


def test_faulty_stores_alone_cannot_start_the_demands_of_the_levels():
    rows = draw_level_rows(panel_probability=1.0)
    model = estimate_model(rows[rows["store_index"] < STORE_COUNT // 100])
    (discovery,) = model.demands[FIRST_LEVEL_INDEX:]
    assert discovery.run_length.max() < 11 and not model.prior.level_counts.any()


def test_demand_asks_for_unmeasured_levels_and_ends_once_levels_are_known_to_be_useless():
    rows = draw_level_rows()
    demands = estimate_model(rows[lottery.get_slot_levels(rows["slot_id"]) == 0]).demands[FIRST_LEVEL_INDEX:]
    assert demands[2].panel_probability > 0 and demands[2].weight.max() > 0.9
    useless = estimate_model(draw_level_rows(np.ones_like(LIFTS))).demands[FIRST_LEVEL_INDEX:]
    assert not any(each.panel_probability for each in useless[: len(SHARES)])


def test_aggregated_chain_names_no_level():
    assert len(estimate_model(chain=replace(CHAIN, is_aggregated=True)).demands) == FIRST_LEVEL_INDEX


def test_shared_decisions_are_priced_against_matched_private_ones():
    matched, plain = (
        estimate_models(np.concatenate([MEAN_ROWS, *tables]), CHAIN, None).fit for tables in ([draw_level_rows()], [])
    )
    arguments = np.log(RATES)[None], np.ones((1, len(RATES))), np.ones(1)
    regrets = [summarize_revenue(fit, *arguments).regret[0, 0] for fit in (matched, plain)]
    assert regrets[0] > 2 * regrets[1]


def test_faulty_stores_cannot_invent_a_panel_by_searching_the_slots_of_two_months():
    """For each demand and panel size, they answer the slot in which their draws are lowest."""
    keys, tables = CHAIN.store_keys[: STORE_COUNT // 100], []
    for index in range(1, lottery.MAX_DEMAND_COUNT):
        (last_id,) = lottery.get_slot_ids(keys[:1], START_S, lottery.MIN_SLOT_EXPONENT, index)
        slot_ids = last_id - np.arange(0, int(2 * 60 * DAY_S), 2**lottery.MIN_SLOT_EXPONENT)
        draws = np.sort(lottery.draw_panel_numbers(keys, slot_ids[:, None]))
        for slot_id in np.unique(slot_ids[draws.argmin(axis=0)]):
            rows = MEAN_ROWS[MEAN_ROWS["store_index"] < len(keys)]
            rows["slot_id"], rows["time_s"] = slot_id, START_S - (last_id - slot_id) / 2
            tables.append(rows)
    fit = estimate_models(np.concatenate(tables), CHAIN, None).fit
    assert not len(fit.prepared.rows.trust) and not len(fit.prepared_levels.rows.trust)


def test_false_counts_of_a_rare_level_add_nothing_to_what_false_sums_do():
    rows = draw_level_rows(shares=(0.67, 0.3, 0.03))
    honest, is_faulty = compute_lifts(estimate_model(rows)), rows["store_index"] % 20 == 0
    shifts = []
    for name, value in (("noised_sum", RUN_LENGTH), ("noised_count", -RUN_LENGTH)):
        rows[name][is_faulty] = value
        shifts.append(np.log(compute_lifts(estimate_model(rows)) / honest)[-1].mean())
    assert 0.02 < shifts[1] < 1.1 * shifts[0]


def test_noise_does_not_raise_the_lift_of_a_level_with_sparse_cells():
    """No customer with the level redeems. Each of 300 cells has four rows, so half of the cells are negative."""
    rng, chain = np.random.default_rng(0), describe_chain(1200, 300, START_S + HOUR_S, outcome_window_s=30.0)
    rows = draw_evidence(chain, np.zeros((1200, 1)), START_S, rng, wait_s=60.0)
    rows["slot_id"] = lottery.get_slot_ids(chain.store_keys, START_S, SLOT_EXPONENT, FIRST_LEVEL_INDEX)
    draws = lottery.draw_offer_numbers(chain.store_keys[:, None], rows["slot_id"][:, None], np.arange(300))
    rows["offer_number"] = draws.argmin(axis=1)
    prepared = prepare_table(rows, select_offers(rows, chain.catalogue, chain.now_s), chain, None, names_levels=True)
    levels = fit_levels(prepared.rows, np.full(len(prepared.rows.trust), 0.002), np.full(300, 0.04), np.zeros(300))
    assert levels.redeemed[0].sum() < 0.15 * levels.expected[0].sum()


def test_new_offers_inherit_the_shared_lifts_of_ended_ones():
    ended = [structs.replace(offer, end_s=CHAIN.now_s) for offer in CHAIN.catalogue.offers]
    catalogue = structs.replace(CHAIN.catalogue, offers=(*ended, *create_catalogue(104).offers[4:]))
    lifts = np.array([[0.3], [1.4], [4.0]]).repeat(len(RATES), axis=1)
    model = estimate_model(draw_level_rows(lifts), chain=replace(CHAIN, catalogue=catalogue))
    assert compute_lifts(model) == pytest.approx(lifts[:, :1].repeat(100, axis=1), rel=0.15)
    assert model.prior.level_counts.max() < 0.51


def test_large_chain_asks_for_the_shared_lifts_although_no_single_offer_is_worth_it():
    """Its 300 offers last a week and are redeemed after days, at stores with 300 checkouts a day."""
    chain = describe_chain(12_000, 300, START_S + HOUR_S, outcome_window_s=28 * DAY_S, end_s=START_S + 7 * DAY_S)
    chain, tables = replace(chain, catalogue=Catalogue(chain.catalogue.offers, START_S, START_S + 28 * DAY_S)), []
    for index in (0, FIRST_LEVEL_INDEX):
        rows = draw_evidence(chain, np.zeros((12_000, 1)), START_S, np.random.default_rng(index), 10, 60.0)
        rows["slot_id"] = lottery.get_slot_ids(chain.store_keys, START_S, SLOT_EXPONENT, index)
        rows["checkouts_per_day"] = 300
        rows = rows[lottery.draw_panel_numbers(chain.store_keys, rows["slot_id"]) < 0.003]
        keys = chain.store_keys[rows["store_index"], None]
        rows["offer_number"] = lottery.draw_offer_numbers(keys, rows["slot_id"][:, None], np.arange(300)).argmin(axis=1)
        tables.append(rows)
    demands = estimate_models(np.concatenate(tables), chain, None).models[0].demands[FIRST_LEVEL_INDEX:]
    assert len(demands) >= 4 and all(each.panel_probability * 12_000 > 100 for each in demands[1:4])
