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


def reverse_some_rankings(workload: Workload, random_source: Generator) -> Workload:
    """A tenth of the stores rank the offers in the reverse of the chain's order."""
    rates = workload.redemption_rate.copy()
    ranking = _rank_offers(rates[0])
    stores = _sample_stores(workload, 0.1, random_source)[:, None]
    rates[:, stores, ranking] = rates[:, stores, ranking[::-1]]
    return _replace_rates(workload, rates)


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


def add_store_drift(workload: Workload, random_source: Generator) -> Workload:
    """Each store's rates follow their own random walks, while the chain's means stay the same."""
    steps = random_source.normal(0, 0.08, workload.redemption_rate.shape).astype(np.float32)
    return _replace_rates(workload, workload.redemption_rate * np.exp(steps.cumsum(axis=0)))


def add_opposed_store_types(workload: Workload, random_source: Generator) -> Workload:
    """Four unlabelled types of stores each assign the rates from 2% to 90% to the offers in their own random order."""
    type_rates = random_source.permuted(np.tile(np.geomspace(0.02, MAX_RATE, workload.offer_count), (4, 1)), axis=1)
    return _replace_rates(workload, type_rates[None, random_source.integers(4, size=workload.store_count)])
