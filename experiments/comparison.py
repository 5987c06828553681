"""Paired comparison of variants of `federated`, with the private decisions simulated for a sample of the stores.

The sample is valid because no shared decision and no upload depends on a private decision.
"""

import argparse
import math
import multiprocessing
import statistics
from collections.abc import Callable, Mapping
from pathlib import Path

import numpy as np

from benchmarks.regret.worker import compute_sampling_probabilities
from fedbandit.simulation.engine import Settings, run_learner
from fedbandit.simulation.workload import load_workload


def measure_regret(workload, create_learner, settings: Settings, sample_size: int) -> dict[str, float]:
    """Return the learner's statistics, its regret per store, and the shared decisions' part of that regret."""
    probability = compute_sampling_probabilities(workload.peak_decisions_per_s, sample_size)
    is_sampled = np.random.default_rng(settings.seed).random(len(probability)) < probability
    private_regret = np.zeros(len(probability))

    def create_sampled_learner(*arguments):
        learner = create_learner(*arguments)
        run_private_decisions = learner.population.run_private_decisions

        def run_sampled_decisions(step):
            step.decision_count[~is_sampled] = 0
            private_regret[:] -= step.customers.regret
            run_private_decisions(step)
            private_regret[:] += step.customers.regret

        learner.population.run_private_decisions = run_sampled_decisions
        return learner

    result = run_learner(workload, create_sampled_learner, settings)
    shared_regret = float((result.regret - private_regret).mean())
    regret = shared_regret + float((private_regret[is_sampled] / probability[is_sampled]).sum() / len(probability))
    return {"regret": regret, "shared_regret": shared_regret, **result.statistics}


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+", type=Path)
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--sample-size", type=int, default=300, help="stores whose private decisions are simulated")
    parser.add_argument("--processes", type=int, default=1)
    return parser


def _run_job(job) -> dict[str, float]:
    measure_variant, path, seed, sample_size = job
    return measure_variant(load_workload(path), Settings(seed=seed), sample_size)


def compare_variants(variants: Mapping[str, Callable], arguments: argparse.Namespace) -> None:
    """Print each run, and then each variant's geometric mean of regret over the first variant's.

    A variant is called with a workload, the settings and the sample size, and returns what `measure_regret` does.
    """
    keys = [(name, path, seed) for seed in arguments.seeds for path in arguments.workloads for name in variants]
    jobs = [(variants[name], path, seed, arguments.sample_size) for name, path, seed in keys]
    log_ratios, regrets, baseline = {name: [] for name in variants}, {}, next(iter(variants))
    with multiprocessing.get_context("spawn").Pool(arguments.processes) as pool:
        for (name, path, seed), result in zip(keys, pool.imap(_run_job, jobs), strict=True):
            regrets[name] = result["regret"]
            log_ratios[name].append(math.log(regrets[name] / regrets[baseline]))
            print(
                f"{path.stem} seed={seed} {name} regret={regrets[name]:.1f} ratio={math.exp(log_ratios[name][-1]):.3f}",
                f"shared_regret={result['shared_regret']:.1f} shared_percent={result['shared_decision_percent']:.2f}",
                f"uploads={result['uploads_per_store']:.1f}",
                flush=True,
            )
    for name, values in log_ratios.items():
        error = statistics.stdev(values) / math.sqrt(len(values)) if len(values) > 1 else math.nan
        print(f"{name}: {math.exp(statistics.fmean(values)):.3f}, standard error of the logarithm {error:.3f}")
