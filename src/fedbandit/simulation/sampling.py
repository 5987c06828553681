"""A weighted sample of the stores, in which alone `StorePopulation` simulates private decisions.

No shared decision and no upload depends on a private decision, so the chain behaves as if all stores made theirs, and
the sample's weighted regret is an unbiased estimate. The delivery of a cap is that of the sample's quotas.
"""

import numpy as np

from fedbandit.learning.arrays import FloatArray
from fedbandit.protocol.clock import DAY_S
from fedbandit.simulation.workload import Workload

SAMPLED_LEARNERS = ("federated", "local-only")
OFFER_DAY_BUDGET = 6e6
"""Sampled stores times the days of all offers. A million take about 90 CPU-seconds."""
MIN_SAMPLE_SIZE = 100


def choose_sample_size(workload: Workload) -> int:
    """Return the number of stores whose private decisions fit into `OFFER_DAY_BUDGET`."""
    start_s, end_s = np.clip([workload.offer_start_s, workload.offer_end_s], 0.0, workload.duration_s)
    size = OFFER_DAY_BUDGET / max((end_s - start_s).sum() / DAY_S, 1e-9)
    return int(min(max(size, MIN_SAMPLE_SIZE), workload.store_count))


def draw_store_weights(workload: Workload, sample_size: int, seed: int) -> FloatArray | None:
    """Return each store's weight, which is 0 outside the sample, or None if `sample_size` is 0 or covers all stores.

    Probabilities are proportional to the traffic, up to 1. The sample is systematic in segment and traffic, so it has
    each one's share of the stores.
    """
    traffic = workload.checkouts_per_day
    if not 0 < sample_size < np.count_nonzero(traffic):
        return None
    remaining_traffic = np.sort(traffic).cumsum()[::-1][:sample_size]
    probability = np.minimum(traffic * ((sample_size - np.arange(sample_size)) / remaining_traffic).max(), 1.0)
    order, offset = np.lexsort((traffic, workload.segment)), np.random.default_rng([seed, 3]).random()
    stores = order[np.diff(np.floor(probability[order].cumsum() + offset), prepend=0.0) > 0]
    weights = np.zeros(workload.store_count)
    weights[stores] = 1 / probability[stores]
    return weights
