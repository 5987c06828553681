"""The rejected design: stores alone add the noise, each a share, and a sum needs a minimum number of stores.

    python -m experiments.store_noise_shares

Prints the exact zCDP cost of a sum of discrete Gaussian shares, for the stores that do not collude. For its regret:

    python -m experiments.cohort_variants --variants privacy=distributed privacy=distributed,draws=1

That is a lower bound, because it lets a sum over any number of stores carry one draw (journal/secure-aggregation.md).
"""

import numpy as np

from experiments.gaussian_noise import convert_epsilon_to_rho, convert_rho_to_epsilon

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


def compute_rho(log_pmf: np.ndarray) -> float:
    """Return the largest Renyi divergence per order between the distribution and its shift by 1."""
    orders = RENYI_ORDERS[:, None]
    log_moments = np.logaddexp.reduce(orders * log_pmf[1:] + (1 - orders) * log_pmf[:-1], axis=1)
    return float((log_moments / (RENYI_ORDERS - 1) / RENYI_ORDERS).max())


if __name__ == "__main__":
    full_variance = 1 / (2 * convert_epsilon_to_rho(1.0))
    print("minimum cohort  epsilon with all, half and one of its stores honest")
    for size in (4, 16, 64, 128, 256):
        costs = (compute_rho(compute_sum_log_pmf(full_variance / size, count)) for count in (size, size // 2, 1))
        print(f"{size:14}", *(f"{convert_rho_to_epsilon(cost):7.2f}" for cost in costs))
