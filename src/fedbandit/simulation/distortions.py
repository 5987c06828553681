"""Changes to a workload, each of which violates one assumption of the learner's model."""

from dataclasses import replace

import numpy as np
from numpy.random import Generator

from fedbandit.protocol.clock import DAY_S, HOUR_S
from fedbandit.simulation.workload import Workload

MAX_RATE = 0.9


def _replace_rates(workload: Workload, rates: np.ndarray) -> Workload:
    return replace(workload, redemption_rate=np.minimum(rates, MAX_RATE).astype(np.float32))


def _sample_stores(workload: Workload, share: float, random_source: Generator) -> np.ndarray:
    return random_source.choice(workload.store_count, max(1, round(share * workload.store_count)), replace=False)


def _rank_offers(rates: np.ndarray) -> np.ndarray:
    """Return offer indexes by descending mean of `rates`, which has one row per store."""
    return np.argsort(-rates.mean(axis=0))


def _add_favourites(workload: Workload, rates: np.ndarray, store_share: float, random_source: Generator) -> np.ndarray:
    stores = _sample_stores(workload, store_share, random_source)
    favourites = random_source.integers(workload.offer_count, size=len(stores))
    rates[:, stores, favourites] = 2 * rates[:, stores].max(axis=2)
    return rates


def _reverse_rankings(workload: Workload, store_share: float, random_source: Generator) -> Workload:
    rates = workload.redemption_rate.copy()
    ranking = _rank_offers(rates[0])
    stores = _sample_stores(workload, store_share, random_source)[:, None]
    rates[:, stores, ranking] = rates[:, stores, ranking[::-1]]
    return _replace_rates(workload, rates)


def divide_rates_by_value(workload: Workload, random_source: Generator) -> Workload:
    """Valuable offers are redeemed less often, so value alone does not identify the best offer."""
    return _replace_rates(workload, workload.redemption_rate / workload.offer_value)


def swap_best_offers(workload: Workload, random_source: Generator) -> Workload:
    """In phase 1 the five best offers trade rates with poor ones. In phase 2 a poor offer becomes the best."""
    rates = workload.redemption_rate.copy()
    ranking = _rank_offers(rates[0])
    best, poor = ranking[:5], random_source.permutation(ranking[len(ranking) // 2 :])
    rates[1:, :, best], rates[1:, :, poor[:5]] = rates[1:, :, poor[:5]], rates[1:, :, best]
    rates[2:, :, poor[5]] *= 1.3 * rates[0, :, best[0]].mean() / rates[0, :, poor[5]].mean()
    return _replace_rates(workload, rates)


def add_novelty_decay(workload: Workload, random_source: Generator) -> Workload:
    """An offer starts at up to three times its lasting rate, and the excess halves every two days."""
    age_s = np.maximum(workload.phase_start_s[:, None] - workload.offer_start_s, 0)
    excess = random_source.uniform(0, 2, workload.offer_count) * 0.5 ** (age_s / (2 * DAY_S))
    return _replace_rates(workload, workload.redemption_rate * (1 + excess[:, None, :]))


def add_local_favourites(workload: Workload, random_source: Generator) -> Workload:
    """A tenth of all store-offer rates are 0, and in a fifth of the stores one offer does twice as well as the rest."""
    rates = workload.redemption_rate * (random_source.random(workload.redemption_rate.shape[1:]) >= 0.1)
    return _replace_rates(workload, _add_favourites(workload, rates, 0.2, random_source))


def reverse_some_rankings(workload: Workload, random_source: Generator) -> Workload:
    """A tenth of the stores rank the offers in the reverse of the chain's order."""
    return _reverse_rankings(workload, 0.1, random_source)


def add_faulty_stores(workload: Workload, random_source: Generator) -> Workload:
    """Of 3% of the stores, a third each report no redemption, all redeemed, or the ten worst offers redeemed."""
    rates = workload.redemption_rate.copy()
    worst = _rank_offers(rates[0])[-10:]
    never, always, selective = np.array_split(_sample_stores(workload, 0.03, random_source), 3)
    rates[:, never] = 0
    rates[:, always] = 1
    rates[:, selective[:, None], worst] = 1
    return replace(workload, redemption_rate=rates)


def add_long_outages(workload: Workload, random_source: Generator) -> Workload:
    """Half the stores are offline for one to five days; the coordinator for the first two hours and for day 4."""
    stores = _sample_stores(workload, 0.5, random_source)
    start_s = random_source.uniform(0, workload.duration_s, len(stores))
    outages = np.column_stack([stores, start_s, start_s + random_source.uniform(1, 5, len(stores)) * DAY_S])
    return replace(
        workload,
        outages=np.vstack([workload.outages, outages]),
        coordinator_outages=np.array([(0, 2 * HOUR_S), (4 * DAY_S, 5 * DAY_S)]),
    )


def tie_rates_to_traffic(workload: Workload, random_source: Generator) -> Workload:
    """Busy stores prefer other offers than quiet ones, so the first stores to upload are not representative."""
    log_size = np.log(workload.peak_decisions_per_s)
    slopes = random_source.normal(0, 0.35, workload.offer_count)
    return _replace_rates(workload, workload.redemption_rate * np.exp(np.outer(log_size - log_size.mean(), slopes)))


def add_heavy_tails(workload: Workload, random_source: Generator) -> Workload:
    """Store-offer effects follow Student's t distribution with 3 degrees of freedom."""
    effects = 0.15 * random_source.standard_t(3, workload.redemption_rate.shape[1:])
    return _replace_rates(workload, workload.redemption_rate * np.exp(np.minimum(effects, 10)))


def add_rare_favourites(workload: Workload, random_source: Generator) -> Workload:
    """In a twentieth of the stores one offer does twice as well as the rest. Nothing else is unusual."""
    return _replace_rates(workload, _add_favourites(workload, workload.redemption_rate.copy(), 0.05, random_source))


def split_into_opposite_clusters(workload: Workload, random_source: Generator) -> Workload:
    """Half the stores rank the offers in reverse order, and no segment says which."""
    return _reverse_rankings(workload, 0.5, random_source)


def mislabel_segments(workload: Workload, random_source: Generator) -> Workload:
    """A quarter of the stores carry the label of a random segment."""
    segment = workload.segment.copy()
    stores = _sample_stores(workload, 0.25, random_source)
    segment[stores] = random_source.integers(workload.segment_count, size=len(stores))
    return replace(workload, segment=segment)


def add_weekend_effects(workload: Workload, random_source: Generator) -> Workload:
    """On two days in seven, each offer's rate changes by its own factor in all stores."""
    is_weekend = workload.phase_start_s // DAY_S % 7 >= 5
    effects = np.outer(is_weekend, random_source.normal(0, 0.4, workload.offer_count))
    return _replace_rates(workload, workload.redemption_rate * np.exp(effects)[:, None, :])


def add_daily_cycles(workload: Workload, random_source: Generator) -> Workload:
    """Each offer peaks at its own time of day, at 1.5 times its median rate."""
    angle = 2 * np.pi * (workload.phase_start_s[:, None] / DAY_S + random_source.random(workload.offer_count))
    return _replace_rates(workload, workload.redemption_rate * np.exp(0.4 * np.cos(angle))[:, None, :])


def remove_unstocked_offers(workload: Workload, random_source: Generator) -> Workload:
    """A fifth of the offers are redeemed nowhere, and each store has a rate of 0 for 30% of the others."""
    is_stocked = random_source.random(workload.redemption_rate.shape[1:]) >= 0.3
    is_redeemable = random_source.random(workload.offer_count) >= 0.2
    return _replace_rates(workload, workload.redemption_rate * is_stocked * is_redeemable)


def add_store_drift(workload: Workload, random_source: Generator) -> Workload:
    """Each store's rates follow their own random walks, while the chain's means stay the same."""
    steps = random_source.normal(0, 0.08, workload.redemption_rate.shape).astype(np.float32)
    return _replace_rates(workload, workload.redemption_rate * np.exp(steps.cumsum(axis=0)))
