"""Seeded redemption draws, one independent stream per store and offer.

The n-th decision for an offer at a store has the same outcome for every learner and every thread count
(common random numbers), until the store serves that offer in batches large enough for the normal approximation.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.simulation.compilation import compile_kernel

NORMAL_APPROXIMATION_VARIANCE = 16.0

# A stream's state: the SplitMix64 counter, and the exponential hazard that is left until the next redemption.
# It also sums its decisions and their rates, which is what caps limit.
STREAM_DTYPE = np.dtype([("counter", np.uint64), ("hazard", float), ("print_count", float), ("rate_sum", float)])


def create_streams(store_count: int, offer_count: int, rng: np.random.Generator) -> NDArray[np.void]:
    """Return the initial state of every stream."""
    streams = np.zeros((store_count, offer_count), STREAM_DTYPE)
    streams["counter"] = rng.integers(2**64, size=streams.shape, dtype=np.uint64)
    streams["hazard"] = rng.exponential(size=streams.shape)
    return streams


@compile_kernel
def draw_uniform(stream: np.void) -> float:
    """SplitMix64 (Steele, Lea and Flood, 2014), mapped to (0, 1]."""
    stream["counter"] += np.uint64(0x9E3779B97F4A7C15)
    bits = stream["counter"]
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return (float((bits ^ (bits >> np.uint64(31))) >> np.uint64(11)) + 1.0) * 2.0**-53


@compile_kernel
def draw_redemptions(stream: np.void, count: int, rate: float) -> int:
    """Return the redemptions among the next `count` decisions of `stream`."""
    stream["print_count"] += count
    stream["rate_sum"] += count * min(rate, 1.0)
    if rate <= 0.0:
        return 0
    if rate >= 1.0:
        return count
    variance = count * rate * (1.0 - rate)
    if variance > NORMAL_APPROXIMATION_VARIANCE:
        normal = math.sqrt(-2.0 * math.log(draw_uniform(stream))) * math.cos(2.0 * math.pi * draw_uniform(stream))
        return min(max(round(count * rate + normal * math.sqrt(variance)), 0), count)
    hazard_per_decision = -math.log1p(-rate)
    redeemed = 0
    while stream["hazard"] < count * hazard_per_decision:
        count -= min(int(stream["hazard"] / hazard_per_decision) + 1, count)
        redeemed += 1
        stream["hazard"] = -math.log(draw_uniform(stream))
    stream["hazard"] -= count * hazard_per_decision
    return redeemed


@compile_kernel
def draw_batch_redemptions(
    streams: NDArray[np.void], rates: FloatArray, stores: IntArray, offers: IntArray, counts: IntArray
) -> IntArray:
    """Return the redemptions of `counts[i]` decisions for `offers[i]` at `stores[i]`, at `rates[i]`."""
    redeemed = np.empty(len(stores), np.int64)
    for row in range(len(stores)):
        store, offer = stores[row], offers[row]
        redeemed[row] = draw_redemptions(streams[store, offer], counts[row], rates[row])
    return redeemed
