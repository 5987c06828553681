"""Regret per store of several learner variants on built-in workloads, one process per run.

    python -m experiments.compare_learners --workloads week drift --variants oracle-prior oracle-prior:skew=0

A variant is a learner's name, then optional overrides. A lower-case name is a field of `Tuning` or `Settings`.
An upper-case name is a module constant of the centralized learner or of `population`. `sharing_variants.py` overrides
those of the federated learner.
"""

import argparse
import dataclasses
import functools
import itertools
import multiprocessing
import sys
import time

import numpy as np

from experiments.oracle_prior import OraclePriorLearner
from fedbandit.learning.index import Tuning
from fedbandit.simulation import population
from fedbandit.simulation.engine import Settings, run_learner, summarize_regret
from fedbandit.simulation.learners import load_learner_factory
from fedbandit.simulation.learners.centralized import drift, hierarchy, learner
from fedbandit.simulation.scenarios import STANDARD_SCENARIOS, generate_workload


def run_variant(job):
    variant, workload_name, seed, store_count = job
    name, _, text = variant.partition(":")
    overrides = {key: float(value) for key, value in (item.split("=") for item in text.split(",") if item)}
    settings_fields = {field.name for field in dataclasses.fields(Settings)}
    settings = Settings(seed, **{key: overrides.pop(key) for key in settings_fields & set(overrides)})
    population.DEFAULT_TUNING = Tuning(**{key: overrides.pop(key) for key in set(Tuning._fields) & set(overrides)})
    for key, value in overrides.items():
        (module,) = [each for each in (drift, hierarchy, learner, population) if hasattr(each, key)]
        setattr(module, key, value)
    workload = generate_workload(workload_name, 12_000, seed).select_first_stores(store_count)
    factory = functools.partial(OraclePriorLearner, workload) if name == "oracle-prior" else load_learner_factory(name)
    start_s = time.process_time()
    result = run_learner(workload, factory, settings)
    print(f"# {workload_name} {seed} {variant} {result.regret.mean():.4g}", file=sys.stderr, flush=True)
    return {
        **summarize_regret(result.regret, result.best_value),
        **result.statistics,
        "cpu_s": time.process_time() - start_s,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--variants", nargs="+", required=True)
    parser.add_argument("--workloads", nargs="+", default=list(STANDARD_SCENARIOS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--stores", type=int, default=12_000)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--keys", nargs="+", default=["regret_per_store"], help="figures to print, as means over seeds")
    arguments = parser.parse_args()
    run_variant(("local-only", "launch-day", 0, 10))  # Compiles the kernels once, before the workers need them.
    jobs = itertools.product(arguments.variants, arguments.workloads, arguments.seeds, [arguments.stores])
    print(*(f"{name[:9]:>9}" for name in [*arguments.workloads, "geo-mean"]))
    with multiprocessing.get_context("spawn").Pool(arguments.processes, maxtasksperchild=1) as pool:
        results = pool.imap(run_variant, jobs)
        for variant in arguments.variants:
            runs = [[next(results) for _ in arguments.seeds] for _ in arguments.workloads]
            for key in arguments.keys:
                means = np.array([np.mean([run.get(key, np.nan) for run in seeds]) for seeds in runs])
                geometric_mean = np.exp(np.log(np.maximum(means, 1e-12)).mean())
                print(*(f"{mean:9.4g}" for mean in [*means, geometric_mean]), variant, key, flush=True)


if __name__ == "__main__":
    main()
