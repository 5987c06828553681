"""Compare variants of the federated learner, each a list of overrides of module constants in `fedbandit.learning`.

    python experiments/sharing_variants.py --workloads week drift --seeds 0 1 \
        --variants default demand.SPEED=2 mean_requirement.RUN_SCALE=0.5,epsilon=4 learner=centralized

A name without a module is a field of `Settings`, or `learner`, `stores`, `clock_s` (see `ClockPlanner`) or `sample`
(see `sample_private_decisions`). Each run prints one line of JSON.
"""

import argparse
import ast
import importlib
import itertools
import json
import multiprocessing
import time

import numpy as np

from fedbandit.learning.planner import Planner
from fedbandit.simulation.engine import Settings, summarize_regret
from fedbandit.simulation.learners import federated, simulate_learner
from fedbandit.simulation.population import StorePopulation
from fedbandit.simulation.scenarios import STANDARD_SCENARIOS, generate_workload


class ClockPlanner(Planner):
    """The rejected design: seal whatever a plan holds once it is `clock_s` old (journal/sharing.md)."""

    clock_s = 600.0

    def evaluate_triggers(self, is_mature, may_upload, **public_state):
        _, discarding = super().evaluate_triggers(is_mature, np.zeros_like(may_upload), **public_state)
        is_due = (self._plan_age_s >= self.clock_s) & self.shared_counts.any(axis=1) & is_mature & may_upload
        return np.setdiff1d(np.flatnonzero(is_due), discarding), discarding


def sample_private_decisions(stride):
    """Simulate private decisions at every `stride`-th store only, and scale their regret.

    The chain never sees a private decision, so it learns as before. Only `regret_per_store` stays meaningful.
    """
    run_private_decisions = StorePopulation.run_private_decisions

    def run_sample(population, step):
        step.decision_count[np.arange(len(step.decision_count)) % stride > 0] = 0
        regret_before = step.customers.regret.copy()
        outcomes = run_private_decisions(population, step)
        step.customers.regret += (stride - 1) * (step.customers.regret - regret_before)
        return outcomes

    StorePopulation.run_private_decisions = run_sample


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
    if "clock_s" in options:
        federated.Planner, ClockPlanner.clock_s = ClockPlanner, options.pop("clock_s")
    if "sample" in options:
        sample_private_decisions(options.pop("sample"))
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


def main(run_job=run_variant, description=__doc__):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workloads", nargs="+", default=list(STANDARD_SCENARIOS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--variants", nargs="+", default=["default"])
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--shard", nargs=2, type=int, default=[0, 1], metavar=("INDEX", "COUNT"))
    arguments = parser.parse_args()
    jobs = list(itertools.product(arguments.workloads, arguments.seeds, arguments.variants))
    # One process per run, because a variant changes module constants.
    with multiprocessing.Pool(arguments.processes, maxtasksperchild=1) as pool:
        for line in pool.imap_unordered(run_job, jobs[arguments.shard[0] :: arguments.shard[1]]):
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
