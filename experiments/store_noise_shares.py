"""The rejected design: stores alone add the noise, each a share, and a sum needs a minimum number of stores.

Prints the exact zCDP cost of a sum of discrete Gaussian shares, for the stores that do not collude. For its regret:

    python experiments/sharing_variants.py --variants privacy=distributed \
        privacy=distributed,cohorts.COHORT_NOISE_DRAW_COUNT=1,pooling.COHORT_NOISE_DRAW_COUNT=1

That is a lower bound, because it lets a sum over any number of stores carry one draw (journal/secure-aggregation.md).
"""

import numpy as np

from fedbandit.privacy.budget import NANORHO_PER_RHO, compute_noise_variance, convert_to_epsilon, convert_to_nanoepsilon

DELTA = 1e-6
SUPPORT = np.arange(-400, 401)
RENYI_ORDERS = np.linspace(1.1, 30, 60)


def compute_sum_log_pmf(share_variance: float, share_count: int) -> np.ndarray:
    """Convolve in log space, which keeps the tails that decide the divergence."""
    share = -(SUPPORT**2) / (2 * share_variance)
    share -= np.logaddexp.reduce(share)
    differences = np.abs(SUPPORT[:, None] - SUPPORT)
    kernel = np.append(share[len(SUPPORT) // 2 :], np.full(len(SUPPORT), -np.inf))[differences]
    total = share
    for _ in range(share_count - 1):
        total = np.logaddexp.reduce(kernel + total, axis=1)
    return total


def compute_cost(log_pmf: np.ndarray) -> int:
    """Return the largest Renyi divergence per order between the distribution and its shift by 1, in nanoepsilon."""
    orders = RENYI_ORDERS[:, None]
    log_moments = np.logaddexp.reduce(orders * log_pmf[1:] + (1 - orders) * log_pmf[:-1], axis=1)
    return round(NANORHO_PER_RHO * (log_moments / (RENYI_ORDERS - 1) / RENYI_ORDERS).max())


if __name__ == "__main__":
    full_variance = compute_noise_variance(convert_to_nanoepsilon(1.0))
    print("minimum cohort  epsilon with all, half and one of its stores honest")
    for size in (4, 16, 64, 128, 256):
        costs = (compute_cost(compute_sum_log_pmf(full_variance / size, count)) for count in (size, size // 2, 1))
        print(f"{size:14}", *(f"{convert_to_epsilon(cost, DELTA):7.2f}" for cost in costs))
