"""The rejected design: Gaussian noise with zCDP accounting at delta = 1e-6 (journal/noise-mechanism.md).

    python -m experiments.gaussian_noise --workloads launch-day similar-stores --seeds 0 1 2

Prints where it breaks even with the discrete Laplace mechanism, and then the regret per store of both.
"""

import argparse
import functools
import itertools
import math
import multiprocessing
import sys

import numpy as np
import opendp.prelude as dp

from experiments.compare_learners import run_variant
from fedbandit.learning import demand, planner
from fedbandit.privacy import budget
from fedbandit.simulation import coordinator_model
from fedbandit.simulation.learners import federated  # noqa: F401  `replace_function` must find it loaded.

DELTA = 1e-6
COUNT_COST_SHARE = 0.03
MAX_INCREMENT_RHO = 0.1
PLAUSIBLE_NOISE_SD = 6.0

dp.enable_features("contrib")


def convert_rho_to_epsilon(rho):
    space = dp.atom_domain(T=int), dp.absolute_distance(T=int)
    return dp.c.make_zCDP_to_approxDP(dp.m.make_gaussian(*space, (2 * rho) ** -0.5)).map(1).epsilon(DELTA)


@functools.cache
def convert_epsilon_to_rho(epsilon):
    return dp.binary_search(lambda rho: convert_rho_to_epsilon(rho) <= epsilon, (1e-9, 50.0))


def replace_function(original, replacement):
    for name, module in list(sys.modules.items()):
        if name.startswith("fedbandit.") and getattr(module, original.__name__, None) is original:
            setattr(module, original.__name__, replacement)


def use_gaussian_noise(epsilon):
    """Make a cost stand for the same fraction of the budget's rho as it is of the budget's epsilon."""
    rho_per_cost = convert_epsilon_to_rho(epsilon) / budget.convert_to_nanoepsilon(epsilon)

    def compute_variance(cost):
        return 1 / (2 * rho_per_cost * cost)

    replace_function(budget.compute_noise_variance, compute_variance)
    replace_function(budget.compute_share_cost, lambda cost, variance_share: cost / variance_share)
    replace_function(
        budget.compute_noise_bound, lambda cost, factor: PLAUSIBLE_NOISE_SD * np.sqrt(factor * compute_variance(cost))
    )
    coordinator_model.draw_noise = lambda costs, rng: np.rint(rng.normal(0, np.sqrt(compute_variance(costs))))
    planner.COUNT_COST_SHARE = COUNT_COST_SHARE
    demand.MAX_INCREMENT_COST = round(MAX_INCREMENT_RHO / rho_per_cost)


def run_mechanism(job):
    mechanism, epsilon, *workload_job = job
    if mechanism == "gaussian":
        use_gaussian_noise(epsilon)
    return run_variant((f"federated:epsilon={epsilon}", *workload_job))["regret_per_store"]


def compute_laplace_variance(epsilon):
    return budget.compute_noise_variance(epsilon * (1 - planner.COUNT_COST_SHARE) * budget.NANOEPSILON_PER_EPSILON)


def print_break_even(epsilon):
    rho = convert_epsilon_to_rho(epsilon)
    gaussian_variance = 1 / (2 * rho * (1 - COUNT_COST_SHARE))
    print("uploads per budget, and the variance of a sum's noise: Laplace, Gaussian")
    for count in (1, 2, 4, 8, 9, 16):
        print(f"{count:3} {compute_laplace_variance(epsilon / count):7.1f} {gaussian_variance * count:7.1f}")
    equal_epsilon = math.acosh(1 + 1 / gaussian_variance) / (1 - planner.COUNT_COST_SHARE)
    print(f"periods, and lifetime epsilon: Laplace, Laplace at the Gaussian's noise ({equal_epsilon:.3f}), Gaussian")
    for count in (1, 2, 4, 13, 14, 15, 26, 65):
        print(
            f"{count:3} {epsilon * count:7.1f} {equal_epsilon * count:7.2f} {convert_rho_to_epsilon(rho * count):7.2f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workloads", nargs="*", default=["launch-day", "similar-stores"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--epsilon", type=float, default=1.0)
    parser.add_argument("--stores", type=int, default=12_000)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    print_break_even(arguments.epsilon)
    mechanisms = ("laplace", "gaussian")
    jobs = list(
        itertools.product(mechanisms, [arguments.epsilon], arguments.workloads, arguments.seeds, [arguments.stores])
    )
    with multiprocessing.get_context("spawn").Pool(arguments.processes, maxtasksperchild=1) as pool:
        regrets = pool.imap(run_mechanism, jobs)
        for mechanism, workload in itertools.product(mechanisms, arguments.workloads):
            print(mechanism, workload, *(f"{next(regrets):.4g}" for _ in arguments.seeds), flush=True)


if __name__ == "__main__":
    main()
