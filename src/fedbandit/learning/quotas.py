"""How a chain-wide cap becomes store quotas.

A cap is granted in tranches, each of which is split by the stores' public checkout rates. No quota is ever returned.

Invariant: the quotas of a tranche sum to at most its count, whatever the weights.
"""

import bisect
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedbandit.learning.arrays import FloatArray, IntArray
from fedbandit.protocol.clock import DAY_S

LEAD_TIME_S = 2 * DAY_S
"""The first tranche precedes an offer's start by this much, so that an offline store can start on time."""
UNDATED_LIFE_S = DAY_S
"""Takes the place of the life of an offer without an end."""
STAGE_PROGRESS = (0.0, 1 / 64, 1 / 16, 1 / 4, 1 / 2)
STAGE_PERCENTS = (4, 15, 40, 80, 100)
"""The part of the cap that is granted from each progress on. It stays ahead of an even pace."""
SETTLED_STORE_SHARE = 0.9
"""If so many stores report a settled rate, waiting for better weights gains nothing."""
SETTLED_PERCENT = 80
"""The rest is kept for new and wiped stores."""
LATE_QUOTA_PER_WINDOW, MAX_LATE_QUOTA = 10.0, 40.0
"""The redemptions that a store needs to learn its rate in time: per outcome window in the offer's life, and at most."""
MAX_QUOTA_PER_CHECKOUT = 0.005
"""A cap is concentrated no further, because a store might lack the customers for its quota."""
MIN_PAIRED_QUOTA = 3.0
"""The mean redemption quota beside a print quota, which is of no use in a store that rounding has left none."""

_GOLDEN_GAMMA, _FIRST_MULTIPLIER, _SECOND_MULTIPLIER = 0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB


class Apportionment(NamedTuple):
    scale: float
    """The argument of `compute_quotas`."""
    quota_sum: int


def compute_granted_percent(progress: float, *, has_end: bool, connected_share: float, settled_share: float) -> int:
    """Return the part of a cap that is due.

    Args:
        progress: The elapsed share of the offer's life, from the time at which a store could first print it.
        has_end: Without an end, every connected store uses its quota in time, so the weights hardly matter.
        connected_share: The share of the stores that ask for quotas.
        settled_share: The share of the stores whose checkout rate covers a day.
    """
    if progress >= STAGE_PROGRESS[-1] or (not has_end and connected_share == 1):
        return 100
    if not has_end or settled_share >= SETTLED_STORE_SHARE:
        return SETTLED_PERCENT
    return STAGE_PERCENTS[max(0, bisect.bisect_right(STAGE_PROGRESS, progress) - 1)]


def count_due_tranche(cap: int, granted_count: int, base_count: int, percent: int) -> int:
    """Return what is missing to `percent` of the cap above `base_count`, which was granted before its last raise."""
    base_count = min(base_count, granted_count, cap)
    return max(0, base_count - (base_count - cap) * percent // 100 - granted_count)


def compute_offsets(seeds: NDArray[np.uint64], store_indexes: NDArray[np.uint64]) -> FloatArray:
    """Return a pseudorandom number in [0, 1) for each pair, by the SplitMix64 generator. The arguments broadcast."""
    state = seeds + store_indexes * np.uint64(_GOLDEN_GAMMA)
    state = (state ^ state >> np.uint64(30)) * np.uint64(_FIRST_MULTIPLIER)
    state = (state ^ state >> np.uint64(27)) * np.uint64(_SECOND_MULTIPLIER)
    offsets: FloatArray = (state >> np.uint64(12)) / 2.0**52
    return offsets


def compute_ranks(offer_numbers: NDArray[np.uint64], store_indexes: NDArray[np.uint64]) -> FloatArray:
    """Return the order in [0, 1) in which stores take part in an offer's small cap. It is the same in every tranche."""
    return compute_offsets(offer_numbers * np.uint64(_FIRST_MULTIPLIER), store_indexes)


def compute_min_quota(*, has_print_cap: bool, window_s: float, life_s: float, checkouts_per_day: float) -> float:
    """Return the mean redemption quota below which a cap goes to fewer stores.

    Args:
        window_s: The offer's outcome window.
        life_s: Infinite without an end. A store can then wait for its reports.
        checkouts_per_day: The stores' mean, or infinity while none has reported one.
    """
    late_quota = min(LATE_QUOTA_PER_WINDOW * window_s / life_s, MAX_LATE_QUOTA)
    usable_quota = MAX_QUOTA_PER_CHECKOUT * checkouts_per_day * life_s / DAY_S
    return max(min(late_quota, usable_quota), MIN_PAIRED_QUOTA * has_print_cap)


def find_max_rank(ranks: FloatArray, redemption_cap: float, min_quota: float) -> float:
    """Return the highest of `ranks` that takes part, or 1 for all. A `redemption_cap` of 0 stands for none."""
    if not 0 < redemption_cap < min_quota * len(ranks) or min_quota <= 1:
        return 1.0
    index = max(0, int(redemption_cap / min_quota) - 1)
    return float(np.partition(ranks, index)[index])


def compute_quotas(scales: FloatArray | float, weights: FloatArray | float, offsets: FloatArray) -> IntArray:
    """Round at random, so that a count below the number of stores works. One store's quota needs no other's weight."""
    return (scales * weights + offsets).astype(np.int64)


def apportion_tranche(count: int, weights: FloatArray, offsets: FloatArray) -> Apportionment:
    """Bisect for a scale at which the quotas sum to `count`, or to less after a tie. Some weight is positive."""
    weight_sum, fixed_sum = float(weights.sum()), 0
    margin = 1 + 2 * math.sqrt(len(weights))  # Four standard deviations of the rounding.
    while True:
        low, high = max(0, count - margin) / weight_sum, (count + margin) / weight_sum
        low_quotas, high_quotas = (compute_quotas(scale, weights, offsets) for scale in (low, high))
        if low_quotas.sum() <= count < high_quotas.sum():
            break
        margin *= 2
    while (low_sum := fixed_sum + int(low_quotas.sum())) < count and low < (middle := (low + high) / 2) < high:
        quotas = compute_quotas(middle, weights, offsets)
        if fixed_sum + int(quotas.sum()) <= count:
            low, low_quotas = middle, quotas
        else:
            high, high_quotas = middle, quotas
        is_open = low_quotas != high_quotas
        if 2 * np.count_nonzero(is_open) < len(weights):  # The other quotas are the same for every scale that is left.
            fixed_sum += int(low_quotas[~is_open].sum())
            weights, offsets = weights[is_open], offsets[is_open]
            low_quotas, high_quotas = low_quotas[is_open], high_quotas[is_open]
    return Apportionment(low, low_sum)
