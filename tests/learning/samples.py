"""Chains with planted rates and their evidence, and arbitrary models."""

import numpy as np

from fedbandit.learning.estimation.evidence import ChainDescription, create_evidence_table
from fedbandit.learning.estimator import estimate_models
from fedbandit.learning.store.sharing import split_cost
from fedbandit.learning.view import demand as lottery
from fedbandit.learning.view import model as codec
from fedbandit.learning.view.prior import HOURS_PER_WEEK, MAX_FACTOR_COUNT, MAX_TIME_BIN_COUNT, Prior
from fedbandit.privacy.budget import convert_to_nanoepsilon
from fedbandit.protocol.catalogue import Catalogue, Offer
from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.coordinator_model import draw_noise

BUDGET = convert_to_nanoepsilon(1.0)
START_S = 3000 * 7 * DAY_S
SLOT_EXPONENT = 12


def create_catalogue(offer_count, **offer_fields):
    return Catalogue(tuple(Offer(str(number), number, **offer_fields) for number in range(offer_count)), START_S)


def describe_chain(store_count, offer_count, now_s, **offer_fields):
    keys = np.array([lottery.compute_store_key(str(store)) for store in range(store_count)], np.uint64)
    return ChainDescription(now_s, create_catalogue(offer_count, **offer_fields), np.array([store_count]), keys, BUDGET)


def draw_evidence(chain, rates, time_s, rng, decision_count=300, wait_s=DAY_S):
    """Return one run of every store and offer. `rates` is by store and offer, and `wait_s` a scalar or by store."""
    stores, offers = np.indices(rates.shape).reshape(2, -1)
    count_cost, sum_cost = (np.full(len(stores), cost) for cost in split_cost(BUDGET))
    return create_evidence_table(
        store_index=stores,
        slot_id=lottery.get_slot_ids(chain.store_keys, time_s, SLOT_EXPONENT)[stores],
        offer_number=offers,
        time_s=time_s,
        wait_s=np.broadcast_to(wait_s, len(rates))[stores],
        decision_count=decision_count,
        noised_count=decision_count + draw_noise(count_cost, rng),
        noised_sum=rng.binomial(decision_count, rates.ravel().clip(max=1)) + draw_noise(sum_cost, rng),
        count_cost=count_cost,
        sum_cost=sum_cost,
        checkouts_per_day=3000,
    )


def draw_panel_evidence(mean_rates, rng, store_count, reporting_count, offers_per_store, decision_count, store_sd):
    """Return the table and the chain after one survey, in which the lottery has chosen the stores and their offers."""
    chain, shape = describe_chain(store_count, len(mean_rates), START_S + HOUR_S), (store_count, len(mean_rates))
    levels = rng.lognormal(-(0.2**2) / 2, 0.2, (store_count, 1))
    rates = mean_rates * levels * rng.lognormal(-(store_sd**2) / 2, store_sd, shape)
    table = draw_evidence(chain, rates, chain.now_s, rng, decision_count)
    keys, slot_ids = chain.store_keys[table["store_index"]], table["slot_id"]
    offer_draws = lottery.draw_offer_numbers(keys, slot_ids, table["offer_number"]).reshape(shape)
    store_ranks = lottery.draw_panel_numbers(keys, slot_ids).reshape(shape)[:, :1].argsort(axis=0).argsort(axis=0)
    is_drawn = (offer_draws.argsort().argsort() < offers_per_store) & (store_ranks < reporting_count)
    return table[is_drawn.ravel()], chain


def estimate_prior(table, chain):
    """Return the prior that a store decodes."""
    return codec.decode_model(codec.encode_model(estimate_models(table, chain, None).models[0])).prior


def draw_extreme_model(rng, offer_count, now_s):
    """Return a decoded model whose values lie mostly at the ends of their ranges."""

    def draw_values(lower, typical, upper, *shape):
        return rng.choice([lower, typical, upper], shape) if shape else float(rng.choice([lower, typical, upper]))

    def draw_variances():
        return draw_values(0.0, 0.05, 1e9, offer_count)

    bin_count, factor_count = rng.integers(1, MAX_TIME_BIN_COUNT + 1), rng.integers(MAX_FACTOR_COUNT + 1)
    prior = Prior(
        time_s=draw_values(0.0, now_s, 1e11),
        bin_start_s=np.sort(now_s - rng.lognormal(6, 3, bin_count).clip(max=now_s)),
        log_path=draw_values(-1e9, -3.0, 1e9, bin_count, offer_count),
        mean_variance=draw_variances(),
        pending_variance=draw_variances(),
        store_variance=draw_variances(),
        zero_probability=draw_values(0.0, 0.01, 1.0, offer_count),
        outlier_probability=draw_values(0.0, 0.01, 1.0, offer_count),
        loadings=draw_values(-1e9, 0.0, 1e9, factor_count, offer_count),
        cycle_profile=draw_values(-1e9, 0.0, 1e9, 2, HOURS_PER_WEEK),
        cycle_loadings=draw_values(-1e9, 0.0, 1e9, 2, offer_count),
        delay_median_share=draw_values(0.0, 0.1, 1e9, offer_count),
        delay_shape=draw_values(0.0, 1.0, 1e9, offer_count),
        level_counts=draw_values(0.0, 5.0, 1e9, 2, 8, offer_count),
        delay_size=draw_values(0.0, 5.0, 1e9, offer_count),
        **{
            name: draw_values(0.0, 1e-3, 1e9)
            for name, kind in Prior.__annotations__.items()
            if kind is float and name != "time_s"
        },
    )
    return codec.decode_model(codec.encode_model(codec.SegmentModel(np.arange(offer_count), prior, (), 5.0)))
