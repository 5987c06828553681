"""Drops the rows of a store that reports several times the redemptions of comparable stores.

The fit's robust weights compare a row with the fit. In a small chain one such store moves the fit to itself and
inflates every variance, so this test compares it with the other stores' pooled rows instead.
"""

import numpy as np

from fedbandit.learning.arrays import BoolArray, FloatArray, IndexArray
from fedbandit.learning.observations import Observations, renumber_indexes, sum_by_index

MAX_RATE_RATIO = 5.0  # An honest store's rate over that of comparable stores.
NOISE_MARGIN_SD = 4.0  # The margin for the noise in a store's total.
CHAIN_MARGIN_SD = 2.0  # The margin for the noise in the other stores' total.
POOL_PRIOR_REDEMPTIONS = 6.0  # Shrinks a pool's rate towards the chain's.
MAX_EXPOSURE_RATIO = 4.0  # A store's largest weight in a pool, over the median store's.
NEIGHBOUR_COUNT = 8  # The stores on each side in time that form a store's pool.


def find_faulty_rows(rows: Observations) -> BoolArray:
    """Return, by row, whether its store is faulty.

    A row's reference rate is the highest among the other stores' on its offer, in its segment and at its time. The
    store's highest row is left out, because one offer may well be an outlier in one store.
    """
    if not len(rows.group):
        return np.zeros(0, np.bool_)
    store = renumber_indexes(rows.group)
    noise_variance = sum_by_index(store, rows.noise_variance * rows.exposure**2)
    row_excess = (rows.rate - MAX_RATE_RATIO * _compute_reference_rate(rows, store, noise_variance)) * rows.exposure
    largest_excess = np.zeros(len(noise_variance))
    np.maximum.at(largest_excess, store, row_excess)
    excess = sum_by_index(store, row_excess) - largest_excess
    is_faulty: BoolArray = (excess > NOISE_MARGIN_SD * np.sqrt(noise_variance))[store]
    return is_faulty


def _compute_reference_rate(rows: Observations, store: IndexArray, noise_variance: FloatArray) -> FloatArray:
    """Return each row's reference rate. `store` holds consecutive indexes into `noise_variance`."""
    store_exposure = sum_by_index(store, rows.exposure)
    weight = np.minimum(MAX_EXPOSURE_RATIO * np.median(store_exposure) / store_exposure, 1)
    exposure, store_exposure = weight[store] * rows.exposure, weight * store_exposure
    redeemed = rows.rate * exposure
    store_redeemed, store_noise = sum_by_index(store, redeemed), weight**2 * noise_variance
    other_redeemed = np.maximum(store_redeemed.sum() - store_redeemed, 0)
    margin = CHAIN_MARGIN_SD * np.sqrt(other_redeemed + np.maximum(store_noise.sum() - store_noise, 0) + 1)
    chain_rate = ((other_redeemed + margin) / np.maximum(store_exposure.sum() - store_exposure, 1))[store]
    order = np.argsort(sum_by_index(store, rows.time_s) / np.bincount(store))

    def sum_pools(row_values: FloatArray, store_values: FloatArray) -> FloatArray:
        window_sum = np.empty(len(order))
        window = np.ones(2 * NEIGHBOUR_COUNT + 1)
        window_sum[order] = np.convolve(store_values[order], window)[NEIGHBOUR_COUNT:-NEIGHBOUR_COUNT]
        return np.array(
            [
                sum_by_index(rows.offer, row_values)[rows.offer] - row_values,
                sum_by_index(rows.segment, row_values)[rows.segment] - store_values[store],
                (window_sum - store_values)[store],
            ]
        )

    pool_exposure = np.maximum(sum_pools(exposure, store_exposure), 0) + POOL_PRIOR_REDEMPTIONS / chain_rate
    pool_rate = (sum_pools(redeemed, store_redeemed) + POOL_PRIOR_REDEMPTIONS) / pool_exposure
    reference_rate: FloatArray = np.maximum(pool_rate.max(axis=0), chain_rate)
    return reference_rate
