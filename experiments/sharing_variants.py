"""Compare variants of the federated learner, each a list of overrides of module constants in `fedbandit.learning`.

    python experiments/sharing_variants.py --workloads week drift --seeds 0 1 \
        --variants default demand.VALUE_SCALE=2 demand.RUN_SCALE=0.5,epsilon=4 learner=centralized

A name without a module is a field of `Settings`, or `learner`, or `stores`. Each run prints one line of JSON.
"""

import argparse
import ast
import importlib
import itertools
import json
import multiprocessing
import time

from fedbandit.simulation.engine import Settings, summarize_regret
from fedbandit.simulation.learners import simulate_learner
from fedbandit.simulation.scenarios import STANDARD_SCENARIOS, generate_workload


def parse_value(text):
    try:
        return ast.literal_eval(text)
    except ValueError:
        return text


def run_variant(job):
    workload_name, seed, variant = job
    options = {"learner": "federated", "stores": 12_000}
    for name, _, text in (override.partition("=") for override in variant.split(",") if override != "default"):
        module_name, _, constant = name.rpartition(".")
        if module_name:
            module = importlib.import_module(f"fedbandit.learning.{module_name}")
            setattr(module, constant, type(getattr(module, constant))(parse_value(text)))
        else:
            options[name] = parse_value(text)
    start_s = time.process_time()
    workload = generate_workload(workload_name, options.pop("stores"), seed)
    result = simulate_learner(workload, options.pop("learner"), Settings(seed=seed, **options))
    figures = summarize_regret(result.regret, result.best_value) | result.statistics
    return {
        "workload": workload_name,
        "seed": seed,
        "variant": variant,
        **figures,
        "cpu_s": time.process_time() - start_s,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workloads", nargs="+", default=list(STANDARD_SCENARIOS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--variants", nargs="+", default=["default"])
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--shard", nargs=2, type=int, default=[0, 1], metavar=("INDEX", "COUNT"))
    arguments = parser.parse_args()
    jobs = list(itertools.product(arguments.workloads, arguments.seeds, arguments.variants))
    # One process per run, because a variant changes module constants.
    with multiprocessing.Pool(arguments.processes, maxtasksperchild=1) as pool:
        for line in pool.imap_unordered(run_variant, jobs[arguments.shard[0] :: arguments.shard[1]]):
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
